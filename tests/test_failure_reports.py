"""A failed test's report has the logs of its processes."""

import os
import subprocess
import sys
from pathlib import Path

from local_cluster import REPOSITORY

FAILING_CASE = """
from support import run_case

def check_promise(arguments):
    (arguments.directory / "replica-3.log").write_text("tick=" + str(6 * 7))
    raise ValueError

run_case(check_promise)
"""
FAILING_TEST = f"""
import os, subprocess, sys

def test_case(tmp_path):
    command = [sys.executable, "-c", {FAILING_CASE!r}, "vumara"]
    subprocess.run(command, env=os.environ | {{"TMPDIR": str(tmp_path)}}, check=True)
"""


def test_log_of_a_crashed_case_is_kept_and_printed(tmp_path: Path) -> None:
    (tmp_path / "conftest.py").write_text((REPOSITORY / "conftest.py").read_text())
    (tmp_path / "test_failing.py").write_text(FAILING_TEST)
    directories = [REPOSITORY / "tests/cases", REPOSITORY / "python"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(str, directories))}
    command = [sys.executable, "-m", "pytest", f"--basetemp={tmp_path / 'runs'}", "test_failing.py"]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert result.returncode == 1, result
    assert "tick=42" in result.stdout, result
    assert [path.read_text() for path in tmp_path.rglob("replica-3.log")] == ["tick=42"]
