"""Keys that were issued for the sensor of one block never report for another.

Trigger: a recovery loses a change that replaced B5. It is repeated together with a replacement of
B1, which gets the lost identifier. The sensor of B5 then reports `Clear` with its earlier keys.
Expected: no train is granted the occupied B1. The control first repeats the lost change alone.
"""

from clients_support import poll_for
from devices_support import (
    OCCUPIED,
    SensorGateway,
    issue_keys,
    list_permitted_segments,
    read_single_keys,
    request_path,
)
from recovery_support import recover_from_survivors, stop_survivors
from rules_support import apply_command, get_block_ids, submit_change
from support import Cluster, build_ring_layout, require, run_case

import vumara


def replace_blocks(cluster, *indexes):
    """Give the blocks `indexes` a length of 450 m."""
    layout = build_ring_layout()
    for index in indexes:
        layout["blocks"][index]["length_m"] = 450
    apply_command(cluster, "close", *(f"B{index}" for index in indexes), "--id=7")
    result = submit_change(cluster, layout)
    assert result.returncode == 0, result
    apply_command(cluster, "lift", 7)


def start_sensor(cluster, keys):
    """Return a client, and in it the sensor that `keys` belong to."""
    config = vumara.load_cluster(cluster.directory)
    client = vumara.Client(config, {keys.device: keys})
    devices = [config.get_sensor_device(block) for block in range(config.sensor_count)]
    return client, client.add_sensor(devices.index(keys.device))


def check_keys(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        stop_survivors(cluster)
        replace_blocks(cluster, 5)
        earlier_keys = read_single_keys(cluster, issue_keys(cluster, "--sensor=B5"))
        recover_from_survivors(cluster)
        if arguments.control:
            replace_blocks(cluster, 5)
        replace_blocks(cluster, 1, 5)
        keys = read_single_keys(cluster, issue_keys(cluster, "--sensor=B1"))
        assert (keys.device == earlier_keys.device) != arguments.control

        first_client, first = start_sensor(cluster, keys)
        first.report_state(OCCUPIED)
        first_client.wait_for_answers(first, timeout_s=30)
        second_client, second = start_sensor(cluster, earlier_keys)

        def report_states():
            first.report_state(OCCUPIED)
            second.report_state(vumara.SensorState.CLEAR)

        with SensorGateway(cluster.directory, {0: OCCUPIED}), cluster.connect_client() as client:
            train = client.add_train(0)
            request_path(client, train, [0])
            poll_for(4, first_client, second_client, client, on_cycle=report_states)
            train.send_move([0, 2 * get_block_ids(cluster)["B1"]])
            client.wait_for_answers(train, timeout_s=30)
            obstacle = getattr(train.reply.outcome.end, "obstacle", None)
            require(
                list_permitted_segments(train, [0]) == [0] and "OCCUPIED" in repr(obstacle).upper(),
                f"the sensor of B5 has reported for the occupied B1: {train.reply}",
            )


run_case(check_keys)
