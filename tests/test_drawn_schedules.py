"""The schedules that `scenarios/drawn/draw_schedule.py` prints."""

import subprocess
import sys
import tomllib
from itertools import pairwise
from pathlib import Path

SCRIPT = Path(__file__).parents[1] / "scenarios/drawn/draw_schedule.py"


def test_disk_is_damaged_within_1_s_of_a_repair_on_one_machine() -> None:
    command = [sys.executable, str(SCRIPT), "--seed=1", "--duration-s=3600"]
    faults = tomllib.loads(subprocess.check_output(command, text=True))["faults"]
    gaps_s = [
        damage["at_s"] - repair["at_s"] - repair["duration_s"]
        for repair, damage in pairwise(faults)
        if (repair["kind"], repair["duration_s"]) == ("crash", 0.2)
        and damage["kind"] in ("rollback_disk", "corrupt_disk")
    ]
    assert 0 < min(gaps_s) < 1
