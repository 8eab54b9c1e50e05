"""Runs the scripts in `cases/`. Each checks one promise on 7 replica processes."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, build_programs

CASE_TIMEOUT_S = 600
BROKEN_STATUS = 1
CASE_DIRECTORY = Path(__file__).parent / "cases"

# The cases that are expected to fail, with the reasons.
OPEN_BUGS = {
    "old_disk_votes_twice": "no peer exposes the old disk",
    "replaced_keys_forge_answer_for_offline_device": "an offline device misses the replacement",
    "third_empty_disk_halts_cluster": "a rejoin needs 5 replicas that can vote",
}
# The open bugs that a run can miss, because their trigger depends on timing.
INTERMITTENT_BUGS = {"old_disk_votes_twice", "replaced_keys_forge_answer_for_offline_device"}


class PromiseBrokenError(Exception):
    """The case reached its assertion of the promise, which failed."""


def collect_cases():
    """Yield a parameter for each script whose name does not end in `support`."""
    names = {path.stem for path in CASE_DIRECTORY.glob("*.py") if not path.stem.endswith("support")}
    unknown_names = (OPEN_BUGS.keys() | INTERMITTENT_BUGS) - names
    assert not unknown_names, f"no script exists for {unknown_names}"
    for name in sorted(names):
        mark = pytest.mark.xfail(
            name in OPEN_BUGS,
            reason=OPEN_BUGS.get(name, ""),
            raises=PromiseBrokenError,
            strict=name not in INTERMITTENT_BUGS,
        )
        yield pytest.param(name, marks=mark)


def run_case(name, temporary_directory):
    script = CASE_DIRECTORY / f"{name}.py"
    command = [sys.executable, script, build_programs()["vumara"], f"--source={REPOSITORY}"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    with subprocess.Popen(command, env=environment, start_new_session=True, **options) as process:
        try:
            output, _ = process.communicate(timeout=CASE_TIMEOUT_S)
        except BaseException:
            os.killpg(process.pid, signal.SIGKILL)
            raise
    return process.returncode, output


@pytest.mark.parametrize("name", list(collect_cases()))
def test_promise_holds(name, tmp_path):
    status, output = run_case(name, tmp_path)
    # An import error also exits with 1.
    if status == BROKEN_STATUS and "BUG: " in output:
        raise PromiseBrokenError(output)
    assert status == 0, output
