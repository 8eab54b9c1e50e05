"""Runs the scripts in `cases/`. Each checks one promise on 7 replica processes."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, build_programs

CASE_TIMEOUT_S = 600
BROKEN_STATUS, UNDECIDED_STATUS = 1, 2


class PromiseBrokenError(Exception):
    """The case reached its assertion of the promise, which failed."""


def mark_open_bug(name, reason, is_racy=False):
    mark = pytest.mark.xfail(reason=reason, raises=PromiseBrokenError, strict=not is_racy)
    return pytest.param(name, is_racy, marks=mark, id=name)


CASES = [
    pytest.param("console_hides_partly_imposed", False, id="console_hides_partly_imposed"),
    pytest.param("console_wait_extends_window", False, id="console_wait_extends_window"),
    pytest.param(
        "stalled_console_lifts_later_restriction",
        False,
        id="stalled_console_lifts_later_restriction",
    ),
    pytest.param("stale_backup_never_rejoins", False, id="stale_backup_never_rejoins"),
    pytest.param("recovery_loses_key_generations", False, id="recovery_loses_key_generations"),
    pytest.param(
        "recovery_revives_passage_on_held_block", False, id="recovery_revives_passage_on_held_block"
    ),
    pytest.param("lost_passage_gives_line_speed", False, id="lost_passage_gives_line_speed"),
    pytest.param("backup_predates_all_moves", False, id="backup_predates_all_moves"),
    pytest.param("restored_listener_never_rejoins", False, id="restored_listener_never_rejoins"),
    pytest.param(
        "earlier_client_still_retakes_session", False, id="earlier_client_still_retakes_session"
    ),
    mark_open_bug(
        "replaced_keys_forge_answer_for_offline_device",
        "an offline device cannot know that its keys were replaced",
        is_racy=True,
    ),
    pytest.param(
        "recovered_sensor_ends_on_sight_inside_block",
        False,
        id="recovered_sensor_ends_on_sight_inside_block",
    ),
    mark_open_bug("reconnects_keep_link_congested", "attempts have no backoff", is_racy=True),
    mark_open_bug("old_disk_votes_twice", "no peer exposes the old disk", is_racy=True),
    mark_open_bug("third_empty_disk_halts_cluster", "a rejoin needs 5 replicas that can vote"),
    pytest.param(
        "slow_uplink_never_delivers_area_stop", True, id="slow_uplink_never_delivers_area_stop"
    ),
    pytest.param("consecutive_pauses_misdate_grant", True, id="consecutive_pauses_misdate_grant"),
    pytest.param(
        "reimport_retires_unchanged_blocks", False, id="reimport_retires_unchanged_blocks"
    ),
    pytest.param("full_restriction_blocks_split", False, id="full_restriction_blocks_split"),
]


def run_case(name):
    script = Path(__file__).parent / "cases" / f"{name}.py"
    command = [sys.executable, script, build_programs()["vumara"], f"--source={REPOSITORY}"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, start_new_session=True, **options) as process:
        try:
            output, _ = process.communicate(timeout=CASE_TIMEOUT_S)
        except BaseException:
            os.killpg(process.pid, signal.SIGKILL)
            raise
    return process.returncode, output


@pytest.mark.parametrize(("name", "is_racy"), CASES)
def test_promise_holds(name, is_racy):
    status, output = run_case(name)
    # An import error also exits with 1.
    if status == BROKEN_STATUS and "BUG: " in output:
        raise PromiseBrokenError(output)
    if status == UNDECIDED_STATUS and is_racy:
        pytest.skip(f"the set-up lost a race:\n{output}")
    assert status == 0, output
