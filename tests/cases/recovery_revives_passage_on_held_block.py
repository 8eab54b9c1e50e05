"""After a recovery with data loss, no old permit or passage admits a train to a held block.

Trigger: at the audit log's end, train 0 holds B2 with a passage and train 2 holds B6 with a permit.
In the lost batches train 0 releases B2, and train 1 moves into it. Train 2 is inside B6.
Expected: both blocks stay stopped until 2 dispatchers have followed "Blocks held on sight" in
docs/operations.md. Train 1 then leaves B2, and train 2 continues on sight.
"""

import re

from devices_support import (
    DISTURBED,
    OCCUPIED,
    SensorGateway,
    confirm_command,
    list_permitted_segments,
    request_path,
)
from recovery_support import lift_recovery_stop, recover_from_audit_log, stop_observer_at_height
from support import Cluster, require, run_case

import vumara

CLEAR = vumara.SensorState.CLEAR
PARAMETERS = "permission_lifetime_ms=10000\nremoval_wait_ms=11000\n"
TIMEOUT_S = 90


def send_move(client, train, path):
    train.send_move(path)
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    assert isinstance(train.reply.outcome, vumara.movement.Accepted), train.reply


def run_old_epoch(cluster, states):
    with SensorGateway(cluster.directory, states) as gateway, cluster.connect_client() as client:
        trains = [client.add_train(index) for index in range(3)]
        for train, segment in zip(trains, (2, 7, 10), strict=True):
            request_path(client, train, [segment], TIMEOUT_S)
        confirm_command(cluster, "permit-passage", 0, "--speed-kmh=20", "B2")
        confirm_command(cluster, "permit-on-sight", 2, "B6")
        request_path(client, trains[0], [2, 4], TIMEOUT_S)
        request_path(client, trains[2], [10, 12], TIMEOUT_S)
        stop_observer_at_height(cluster, trains[2].certificate.answer.height)
        send_move(client, trains[0], [2])
        request_path(client, trains[1], [7, 5], TIMEOUT_S)
        states[2] = OCCUPIED
        gateway.wait_for_acknowledgements()


def check_held_blocks_are_stopped(arguments):
    with Cluster(arguments, parameters=PARAMETERS) as cluster:
        cluster.start_observer()
        cluster.start_replicas()
        states = {1: OCCUPIED, 2: CLEAR, 3: OCCUPIED, 5: OCCUPIED, 6: DISTURBED}
        run_old_epoch(cluster, states)
        output = recover_from_audit_log(cluster)
        lift_recovery_stop(cluster)

        def lift_stop(train_index, dispatcher):
            match = re.search(rf"Train {train_index} .* lift restriction (\d+)", output)
            result = cluster.run("dispatch", f"--dispatcher={dispatcher}", "lift", match[1])
            assert result.returncode in (0, 4), result.stderr

        states[3] = CLEAR
        with SensorGateway(cluster.directory, states), cluster.connect_client() as client:
            trains = [client.add_train(index) for index in range(3)]

            def is_admitted(train_index, path):
                send_move(client, trains[train_index], path)
                return path[1] in list_permitted_segments(trains[train_index], path[:1])

            admitted = {"B2": is_admitted(0, [2, 4]), "B6": is_admitted(2, [10, 12])}
            require(not any(admitted.values()), f"old permissions apply: admitted={admitted}")

            lift_stop(2, 0)
            require(not is_admitted(2, [10, 12]), "one dispatcher has admitted train 2 to B6")
            lift_stop(2, 1)
            request_path(client, trains[2], [12], TIMEOUT_S)
            (block,) = trains[2].get_permitted_path([12])
            require(block.is_on_sight, f"train 2 is not on sight inside B6: {block}")

            send_move(client, trains[0], [2])
            lift_stop(0, 0)
            lift_stop(0, 1)
            require(not is_admitted(0, [2, 4]), "train 0 is admitted to B2 after its release")
            send_move(client, trains[1], [])
            request_path(client, trains[1], [4, 6], TIMEOUT_S)


run_case(check_held_blocks_are_stopped)
