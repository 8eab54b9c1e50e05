"""A running cluster of the previous release reaches this one, with its own clients and observer."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import REPOSITORY, SHOULD_CHECK_DEADLINES, TIMEOUT_S, build_programs

from checker.check import check_history

SCENARIO = """
duration_s = 20
drain_s = 120
[replicas.consensus]
min_tick_interval_us = 4000
checkpoint_interval_ms = 1000
[load]
dispatcher_interval_ms = 100
switch_failure_interval_ms = 2000
[railway]
train_count = 20
motion_speedup = 30
control_switches = true
[[faults]]
kind = "upgrade"
replicas = [6]
at_s = 6
"""


def wait_for_file(directory, pattern):
    deadline = time.monotonic() + TIMEOUT_S
    while not (paths := list(directory.glob(pattern))):
        assert time.monotonic() < deadline, f"no file matches {pattern=}"
        time.sleep(0.05)
    return paths[0]


def read_started_version(program, replica_directory):
    """Start a replica with `program`, and return the version of the release that then runs."""
    command = [program, "replica", f"--config={replica_directory / 'replica.toml'}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as replica:
        try:
            lines = (line for line in replica.stderr if "replica is starting" in line)
            return re.search(r'version="(.+?)"', next(lines))[1]
        finally:
            replica.kill()


def select_violations(violations, is_checked_height):
    """Each version's checker knows only its own rules, but some promises need no rule."""
    return [
        violation
        for violation in violations
        if violation.lower().startswith(("certificate", "exclusion", "order"))
        or not (match := re.search(r"\bheight=(\d+)", violation))
        or is_checked_height(int(match[1]))
    ]


def test_upgrade_keeps_every_safety_promise_and_the_audit_log(tmp_path, monkeypatch):
    command = [sys.executable, REPOSITORY / "scripts/build_second_release.py", "--previous"]
    previous = Path(subprocess.check_output(command, text=True).strip())
    current = Path(build_programs()["vumara"])
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [previous / "vumara-harness", "run", "scenario.toml", "--work-directory=.", "--keep"]
    command += [f"--second-release={current.parent}", f"--vumara={previous / 'vumara'}"]
    command += ["--report=report.json", "--history=history.jsonl"]
    with subprocess.Popen(command, cwd=tmp_path) as harness:
        directory = wait_for_file(tmp_path, "*/*/replica-6/data").parent.parent
        command = [previous / "vumara", "observer", "--cluster=.", "--listen=127.0.0.1:0"]
        with subprocess.Popen(command, cwd=directory) as observer:
            try:
                wait_for_file(directory, "audit/*.audit")
                command = [previous / "vumara", "upgrade", "stage", "--log=audit", current]
                subprocess.run(command, cwd=directory, check=True)
                assert harness.wait() in (0, 1, 3)
            finally:
                harness.terminate()
                observer.terminate()

    report = json.loads((tmp_path / "report.json").read_text())
    assert [it for it in report["invalid_reasons"] if "behind its schedule" not in it] == []
    assert report["deadline_met"] or not SHOULD_CHECK_DEADLINES
    # The new release starts from the previous one's last state.
    log = (directory.parent / "replica-0.log").read_text()
    upgrade_height = int(re.findall(r"is open snapshot_height=(\d+)", log)[1])
    assert select_violations(report["violations"], lambda height: height <= upgrade_height) == []
    version = subprocess.check_output([current, "--version"], text=True).split()[1]
    versions = [replica["last_status"]["version"] for replica in report["replicas"]]
    if versions[6] != version:
        # The old harness takes a replica that is starting the new program for down, and ends.
        versions[6] = read_started_version(previous / "vumara", directory / "replica-6")
    assert versions == [version] * 7
    # The old checker lists the lowest heights first, but this one could list only ignored ones.
    monkeypatch.setattr("checker.model.MAX_LISTED_VIOLATION_COUNT", 10**9)
    history = check_history(tmp_path / "history.jsonl", has_operators=True)
    violations = [it for it in history.violations if not it.startswith("deadline")]
    assert "deadline" not in history.violation_counts or not SHOULD_CHECK_DEADLINES
    assert select_violations(violations, lambda height: height > upgrade_height) == []

    # The first segment replays under the frozen rules, to a checkpoint of the current ones.
    command = [current, "audit", "verify", "--json", "--cluster=."]
    summary = json.loads(subprocess.check_output(command, cwd=directory))
    assert (summary["gaps"], summary["change_count"]) == ([], 1)
    assert summary["matched_checkpoint_count"] == summary["segment_count"] - 1 >= 1
