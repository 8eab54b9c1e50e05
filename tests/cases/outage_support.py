"""Outages between a proposal and its confirmation that outlast the confirmation window."""

import signal
import time

from support import REPLICA_COUNT, require, wait_until

PARAMETERS = "confirmation_window_ms = 8000"
OUTAGE_S = 15


def pause_all(cluster, duration_s):
    for index in range(REPLICA_COUNT):
        cluster.signal_replica(index, signal.SIGSTOP)
    time.sleep(duration_s)
    for index in range(REPLICA_COUNT):
        cluster.signal_replica(index, signal.SIGCONT)


def pause_all_repeatedly(cluster, duration_s):
    for _ in range(6):
        pause_all(cluster, duration_s / 6)
        time.sleep(0.1)


def restart_three(cluster, duration_s):
    for index in range(3):
        cluster.kill_replica(index)
    time.sleep(duration_s)
    for index in range(3):
        cluster.start_replica(index)


def wait_without_outage(_cluster, duration_s):
    time.sleep(duration_s)


def check_outages(cluster, is_control, prepare_command):
    """`prepare_command` returns, for a round's index, a command that needs two dispatchers."""
    outages = [pause_all, restart_three, pause_all_repeatedly]
    for round_index, run_outage in enumerate([wait_without_outage] if is_control else outages):
        check_outage(cluster, run_outage, prepare_command(round_index))


def check_outage(cluster, run_outage, command):
    def is_confirmed_by(dispatcher):
        result = cluster.run(*command, f"--dispatcher={dispatcher}", "--timeout-s=60")
        assert result.returncode in (0, 4), result
        return result.returncode == 0

    assert not is_confirmed_by(0)
    run_outage(cluster, OUTAGE_S)
    require(not is_confirmed_by(1), f"a proposal outlived {run_outage.__name__} for {OUTAGE_S} s")
    is_repeatable = wait_until(lambda: is_confirmed_by(0) or is_confirmed_by(1), 60)
    require(is_repeatable, f"no command is confirmed after {run_outage.__name__}")
