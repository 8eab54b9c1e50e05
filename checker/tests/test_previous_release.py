"""A running cluster of the previous release reaches this one, with its own clients and observer."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import REPOSITORY, SHOULD_CHECK_DEADLINES, TIMEOUT_S, build_programs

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


# A checker lists only its first violations, which could all be at heights that it cannot judge.
PYTHON_CHECK = """
import json, checker.model, checker.check, pathlib, sys
checker.model.MAX_LISTED_VIOLATION_COUNT = 10**9
history = checker.check.check_history(pathlib.Path(sys.argv[1]), has_operators=True)
print(json.dumps(history.violations))
"""


def list_violations(source_directory, harness, run_directory, history_file):
    """Run both checkers of the release whose source and harness are given."""
    report_file = run_directory / "check.json"
    report_file.unlink(missing_ok=True)
    subprocess.run([harness, "check", run_directory / "history", f"--report={report_file}"])
    command = [sys.executable, "-c", PYTHON_CHECK, history_file]
    violations = json.loads(subprocess.check_output(command, cwd=source_directory))
    if not SHOULD_CHECK_DEADLINES:
        violations = [it for it in violations if not it.startswith("deadline")]
    return violations + json.loads(report_file.read_text())["violations"]


def select_violations(violations, is_checked_height):
    """Each version's checker knows only its own rules, but some promises need no rule."""
    return [
        violation
        for violation in violations
        if violation.lower().startswith(("certificate", "deadline", "exclusion", "order"))
        or not (match := re.search(r"\bheight=(\d+)", violation))
        or is_checked_height(int(match[1]))
    ]


def test_upgrade_keeps_every_safety_promise_and_the_audit_log(tmp_path):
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
    source = previous.parent.parent / "previous-release" / "source"
    files = directory.parent, tmp_path / "history.jsonl"
    violations = list_violations(source, previous / "vumara-harness", *files)
    assert select_violations(violations, lambda height: height <= upgrade_height) == []
    violations = list_violations(REPOSITORY, current.with_name("vumara-harness"), *files)
    assert select_violations(violations, lambda height: height > upgrade_height) == []

    # The first segment replays under the frozen rules, to a checkpoint of the current ones.
    command = [current, "audit", "verify", "--json", "--cluster=."]
    summary = json.loads(subprocess.check_output(command, cwd=directory))
    assert (summary["gaps"], summary["change_count"]) == ([], 1)
    assert summary["matched_checkpoint_count"] == summary["segment_count"] - 1 >= 1
