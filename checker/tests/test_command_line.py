"""Runs `python -m checker` on written files, and on a history from real replicas."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import build_programs

from checker import reader
from checker.check import check_history

from .builder import (
    BLOCK_COUNT,
    TRAIN_COUNT,
    build_railway,
)

ROOT_DIRECTORY = Path(__file__).parents[2]
SCENARIO = """
duration_s = 12
[railway]
train_count = 40
[load]
dispatcher_interval_ms = 50
[[faults]]
kind = "power_loss"
replicas = [0, 1, 2, 3, 4, 5, 6]
at_s = 3
duration_s = 3
"""
CHANGE_SCENARIO = """
duration_s = 4
[railway]
train_count = 40
[[faults]]
kind = "change_layout"
at_s = 1
"""


def run_checker(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "checker", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True, check=False)


def test_options_set_the_deadline_and_the_outages(tmp_path: Path) -> None:
    path = build_railway().write_history(tmp_path / "history.jsonl")
    assert run_checker(path).returncode == 0
    result = run_checker(path, "--deadline-ms", "9")
    assert result.returncode == 1
    assert json.loads(result.stdout)["violation_counts"] == {"deadline": 22}
    assert run_checker(path, "--deadline-ms", "9", "--exclude", f"0:{2**60}").returncode == 0


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('{"type": "end"}\n', "", "truncated"),
        ('"stream_count": 1', '"stream_count": 2', "stream_count=2"),
        ('"version": 3', '"version": 4', "version=4"),
        ('"starts_at_genesis": true', '"starts_at_genesis": false', "starts_at_genesis=False"),
        ('"kind": "report"', '"kind": "rumor"', "rumor"),
        ('"height": 2,', f'"height": {2**64 - 1},', f"height={2**64 - 1}"),
    ],
)
def test_unusable_file_is_not_judged(tmp_path: Path, old: str, new: str, message: str) -> None:
    path = build_railway().write_history(tmp_path / "history.jsonl")
    path.write_text(path.read_text().replace(old, new))
    result = run_checker(path)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


def test_real_history_passes_until_reports_are_altered(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scenario, path = tmp_path / "scenario.toml", tmp_path / "history.jsonl"
    scenario.write_text(SCENARIO)
    command = [build_programs()["vumara-harness"], "run", str(scenario)]
    # The exit status also says whether the load generator kept its schedule on a busy machine.
    subprocess.run([*command, "--history", str(path)], cwd=ROOT_DIRECTORY, check=False)
    deadline_us = 3_600_000_000
    report = check_history(path, deadline_us)
    assert report.violations == []
    assert report.statistics["obstacle_claim_count"] > 40
    assert report.statistics["unanswered_input_count"] > 0

    monkeypatch.setattr(reader, "CHUNK_BYTE_COUNT", 10_000)
    assert check_history(path, deadline_us, process_count=3) == report

    # As if the sensors had reported every block as occupied, and the replicas had ignored it.
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    altered = [line | {"value": 1} if line.get("kind") == "report" else line for line in lines]
    path.write_text("".join(json.dumps(line) + "\n" for line in altered))
    assert list(check_history(path, deadline_us).violation_counts) == ["freshness"]


def test_only_unregistered_trains_may_be_unrecorded(tmp_path: Path) -> None:
    path = build_railway().write_history(tmp_path / "history.jsonl")
    text = path.read_text()
    first_dispatcher = BLOCK_COUNT + TRAIN_COUNT
    for device, expected_status in [(BLOCK_COUNT - 1, 2), (BLOCK_COUNT, 0), (first_dispatcher, 2)]:
        field = f'"unrecorded_devices": [{{"start": {device}, "end": {device + 1}}}]'
        path.write_text(text.replace('"unrecorded_devices": []', field))
        assert run_checker(path).returncode == 2
        assert run_checker(path, "--unregistered-trains").returncode == expected_status


def test_real_history_with_changes_passes_until_a_change_is_postponed(tmp_path: Path) -> None:
    scenario, path = tmp_path / "scenario.toml", tmp_path / "history.jsonl"
    scenario.write_text(CHANGE_SCENARIO)
    command = [build_programs()["vumara-harness"], "run", str(scenario)]
    subprocess.run([*command, "--history", str(path)], cwd=ROOT_DIRECTORY, check=False)
    options = ["--deadline-ms", "3600000", "--operators"]
    result = run_checker(path, *options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert run_checker(path, *options[:2]).returncode == 2

    # As if the first change had been applied only with the split.
    header, remainder = path.read_text().split("\n", 1)
    line = json.loads(header)
    line["changes"][0]["height"] = line["changes"][1]["height"]
    path.write_text(f"{json.dumps(line)}\n{remainder}")
    assert "rules" in json.loads(run_checker(path, *options).stdout)["violation_counts"]
