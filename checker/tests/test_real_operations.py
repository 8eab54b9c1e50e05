"""Real upgrades, recoveries and switches under load, each judged by both checkers.

The deadline is asserted only with VUMARA_TEST_DEADLINES=1, since it needs an idle machine.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from local_cluster import REPOSITORY, SHOULD_CHECK_DEADLINES, build_programs

from checker.check import check_history

# The long drain lets a slow machine finish.
RAILWAY = """
drain_s = 120
[replicas.consensus]
min_tick_interval_us = 4000
checkpoint_interval_ms = 1000
[load]
dispatcher_interval_ms = 100
[railway]
train_count = 20
motion_speedup = 30
"""
SHORT_FENCES = """
[parameters]
report_max_age_ms = 6000
permission_lifetime_ms = 5000
removal_wait_ms = 6000
"""
SWITCH_SCENARIO = """
duration_s = 3
drain_s = 120
[load]
switch_failure_interval_ms = 500
[railway]
train_count = 20
motion_speedup = 30
control_switches = true
[[faults]]
kind = "wrong_replies"
replicas = [0, 1]
at_s = 0.5
duration_s = 2
until = { switch_move_count = 20, repaired_switch_count = 1 }
"""


@pytest.fixture(scope="module")
def second_release() -> str:
    command = [sys.executable, REPOSITORY / "scripts/build_second_release.py"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def format_fault(kind: str, replicas: list[int], **fields: object) -> str:
    fields = {"kind": kind, "replicas": replicas, **fields}
    return "[[faults]]\n" + "".join(f"{name} = {json.dumps(it)}\n" for name, it in fields.items())


def run_harness(directory: Path, *arguments: object, **environment: str) -> Any:
    """Returns the report. The generator's lag measures the test machine, and is left out."""
    command = [build_programs()["vumara-harness"], *map(str, arguments)]
    command += ["--report=report.json", "--history=history.jsonl"]
    result = subprocess.run(command, cwd=directory, env=os.environ | environment, check=False)
    report = json.loads((directory / "report.json").read_text())
    has_passed = report["valid"] and not report["violations"]
    assert result.returncode == ((0 if report["deadline_met"] else 3) if has_passed else 1)
    assert report["deadline_met"] or not SHOULD_CHECK_DEADLINES
    assert [it for it in report["invalid_reasons"] if "behind its schedule" not in it] == []
    return report


def run_scenario(
    directory: Path, duration_s: int, tables: list[str], *options: str, **environment: str
) -> Any:
    scenario = f"duration_s = {duration_s}{RAILWAY}{''.join(tables)}"
    (directory / "scenario.toml").write_text(scenario)
    arguments = ["run", "scenario.toml", "--work-directory=.", "--keep", *options]
    return run_harness(directory, *arguments, **environment)


def list_broken_promises(path: Path, has_operators: bool = False) -> list[str]:
    report = check_history(path, has_operators=has_operators)
    print(*report.violations, sep="\n")
    return [it for it in report.violation_counts if it != "deadline" or SHOULD_CHECK_DEADLINES]


def list_versions(report: Any) -> list[str]:
    return [replica["last_status"]["version"] for replica in report["replicas"]]


def test_upgrade_there_and_back_keeps_every_safety_promise(
    tmp_path: Path, second_release: str
) -> None:
    faults = [
        format_fault("upgrade", [6], at_s=1),
        format_fault("upgrade", [], at_s=2),
        format_fault("false_statements", [0]),
        format_fault("power_loss", [3], at_s=5, duration_s=0.2, repeat_count=4, period_s=4),
    ]
    report = run_scenario(tmp_path, 20, faults, f"--second-release={second_release}")
    assert report["violations"] == []
    assert [it["last_status"]["upgrade"]["number"] for it in report["replicas"][1:]] == [2] * 6
    assert list_broken_promises(tmp_path / "history.jsonl", has_operators=True) == []


def test_conversion_that_loses_restrictions_breaks_durability(
    tmp_path: Path, second_release: str
) -> None:
    faults, option = [format_fault("upgrade", [], at_s=1)], f"--second-release={second_release}"
    report = run_scenario(tmp_path, 12, faults, option, VUMARA_LOSE_RESTRICTIONS="1")
    assert any(violation.startswith("Durability") for violation in report["violations"])
    assert "durability" in list_broken_promises(tmp_path / "history.jsonl", has_operators=True)


def test_recovery_keeps_every_safety_promise_and_misstated_ones_are_found(tmp_path: Path) -> None:
    faults = [
        SHORT_FENCES,
        format_fault("recover", [0, 1, 6], at_s=3, duration_s=8),
        format_fault("false_statements", [2], variant="forged_manifest"),
    ]
    report = run_scenario(tmp_path, 35, faults)
    assert report["violations"] == []
    assert [(it["epoch"], it["accepted_train_count"]) for it in report["disasters"]] == [(1, 20)]
    assert list_broken_promises(tmp_path / "history.jsonl") == []

    [path] = tmp_path.glob("*/history/recoveries.json")
    [recovery] = json.loads(path.read_text())
    earlier_height = recovery["last_kept_height"] - 50
    for fields in [
        {"unrecorded_lift_us": None},
        {"last_kept_height": earlier_height, "may_have_lost_answers": False},
    ]:
        path.write_text(json.dumps([recovery | fields]))
        violations = run_harness(tmp_path, "check", path.parent)["violations"]
        assert any(violation.startswith("Durability") for violation in violations), fields
        assert "durability" in list_broken_promises(tmp_path / "history.jsonl"), fields


def test_recovery_follows_a_replaced_key_and_an_upgrade(
    tmp_path: Path, second_release: str
) -> None:
    faults = [
        SHORT_FENCES,
        format_fault("replace_replica_key", [2], at_s=0.1),
        format_fault("upgrade", [], at_s=0.2),
        format_fault("recover", [0, 1, 6], at_s=0.3, duration_s=1),
    ]
    report = run_scenario(tmp_path, 1, faults, f"--second-release={second_release}")
    assert report["violations"] == []
    assert all(version.endswith("-second") for version in list_versions(report))
    assert list_broken_promises(tmp_path / "history.jsonl", has_operators=True) == []


def test_one_area_upgrades_while_its_neighbour_recovers(
    tmp_path: Path, second_release: str
) -> None:
    tables = [
        "area_count = 2",
        SHORT_FENCES,
        format_fault("upgrade", [], area=0, at_s=1),
        format_fault("recover", [2, 3, 4, 5], area=1, at_s=3, duration_s=8),
    ]
    report = run_scenario(tmp_path, 30, tables, f"--second-release={second_release}")
    assert report["violations"] == []
    assert [it.endswith("-second") for it in list_versions(report)] == [True] * 7 + [False] * 7
    for area in range(2):
        path = tmp_path / f"history.area-{area}.jsonl"
        assert list_broken_promises(path, has_operators=True) == []


def test_controlled_switches_keep_every_safety_promise_until_the_layout_is_misstated(
    tmp_path: Path,
) -> None:
    (tmp_path / "scenario.toml").write_text(SWITCH_SCENARIO)
    report = run_harness(tmp_path, "run", "scenario.toml", "--work-directory=.", "--keep")
    path = tmp_path / "history.jsonl"
    assert report["violations"] == []
    assert list_broken_promises(path) == []

    # As if every train had been permitted over switches in the other position.
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    for segment in (each for line in lines for each in line.get("segments", ())):
        for pair in segment.get("switch_positions", ()):
            pair[1] = 1 - pair[1]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    assert "rules" in list_broken_promises(path)
