"""A block that a lost change added is fenced when the change is repeated after a recovery.

Trigger: 5 replicas that count as lost apply a change that adds B1 and B2, and grant B1 to train 1.
The dispatchers repeat the change in the new epoch, where train 0 asks for B1.
Expected: the trains are never both permitted B1. In the control, the recovery keeps the change.
"""

import contextlib
import shutil

from devices_support import SensorGateway, list_permitted_segments, request_path, run_checked
from recovery_support import lift_recovery_stop, stop_survivors
from rules_support import submit_change
from support import REPLICA_COUNT, Cluster, require, run_case

from vumara import SensorState

PARAMETERS = """report_interval_ms = 400
report_max_age_ms = 2400
permission_lifetime_ms = 8000
removal_wait_ms = 9000
"""
STATES = {0: SensorState.OCCUPIED, 1: SensorState.CLEAR, 2: SensorState.OCCUPIED}
EASTBOUND_PATH, WESTBOUND_PATH = [0, 2], [5, 3]
TIMEOUT_S = 120


def build_line_layout(block_count: int) -> dict:
    boundaries = [{"name": f"n{i}", "x_m": 400 * i, "y_m": 0} for i in range(block_count + 1)]
    blocks = [
        {"name": f"B{i}", "length_m": 400, "links": [[f"n{i}", f"n{i + 1}"]]}
        for i in range(block_count)
    ]
    return {"format": "vumara-layout", "version": 2, "boundaries": boundaries, "blocks": blocks}


def add_blocks(cluster: Cluster) -> None:
    result = submit_change(cluster, layout=build_line_layout(3))
    assert result.returncode == 0, result.stderr
    (cluster.directory / "devices/added.keys").unlink(missing_ok=True)
    options = ("--sensor=B1", "--sensor=B2", "--output=devices/added.keys")
    run_checked(cluster, "keys", "issue", *options)


def start_next_epoch(cluster: Cluster, public_directory) -> None:
    """Recover from replicas 5 and 6, at addresses that the others do not know."""
    cluster.directory, old_directory = public_directory, cluster.directory
    options = [f"--address={i}={cluster.host}:{7500 + 4 * i}" for i in range(REPLICA_COUNT)]
    options += [f"--renew-replica={index}" for index in (5, 6)]
    options += [old_directory / f"replica-{index}/data" for index in (5, 6)]
    run_checked(cluster, "recover", "--output=epoch-1", "--accept-data-loss", *options)
    for index in range(REPLICA_COUNT):
        option = f"--config=replica-{index}/replica.toml"
        run_checked(cluster, "recover", "install", option, f"epoch-1/replica-{index}")
        cluster.start_process(f"new-replica-{index}", [cluster.binary, "replica", option])
    run_checked(cluster, "recover", "install", "--cluster=cluster.toml", "epoch-1")
    lift_recovery_stop(cluster)


def check_exclusion(arguments):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(arguments, build_line_layout(1), PARAMETERS))
        cluster.start_replicas()
        if arguments.control:
            add_blocks(cluster)
        stop_survivors(cluster)
        old_directory, new_directory = cluster.directory, cluster.directory.with_name("new")
        shutil.copytree(old_directory, new_directory, ignore=shutil.ignore_patterns("replica-*"))
        if not arguments.control:
            add_blocks(cluster)
        old_client = stack.enter_context(cluster.connect_client())
        start_next_epoch(cluster, new_directory)
        if not arguments.control:
            add_blocks(cluster)
        new_client = stack.enter_context(cluster.connect_client())
        eastbound, westbound = new_client.add_train(0), old_client.add_train(1)
        with SensorGateway(old_directory, STATES):
            request_path(old_client, westbound, WESTBOUND_PATH, TIMEOUT_S)
        stack.enter_context(SensorGateway(new_directory, STATES))
        request_path(new_client, eastbound, EASTBOUND_PATH, TIMEOUT_S)
        segments = list_permitted_segments(westbound, WESTBOUND_PATH[:1])
        require(not segments, f"train 0 is permitted B1, and train 1 is permitted {segments=}")


run_case(check_exclusion)
