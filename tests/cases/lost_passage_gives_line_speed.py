"""After a recovery that lost its passage or permit, a train inside the block stays on sight.

Trigger: a passage admits train 0 to occupied B2, and a permit admits train 2 to B6, whose sensor
has failed. Train 1 enters occupied B4 by a passage. The recovery loses these commands, and the
grant of B4. The operator gives new passages only if `vumara recover` prints `permit-passage`,
and has train 1 deregister before or after that, in the printed order.
"""

from devices_support import DISTURBED, OCCUPIED, SensorGateway, confirm_command, request_path
from recovery_support import lift_recovery_stop, recover_from_audit_log, stop_observer_at_height
from support import Cluster, require, run_case

import vumara

CLEAR = vumara.SensorState.CLEAR
PATHS = {0: [2, 4], 1: [6], 2: [10, 12]}
TIMEOUT_S = 90


def run_old_epoch(cluster, states):
    with SensorGateway(cluster.directory, states) as gateway, cluster.connect_client() as client:
        trains = [client.add_train(index) for index in PATHS]
        for index, path in PATHS.items():
            request_path(client, trains[index], path, TIMEOUT_S)
        stop_observer_at_height(cluster, trains[2].certificate.answer.height)
        states.update({2: OCCUPIED, 6: DISTURBED})
        gateway.wait_for_acknowledgements()
        confirm_command(cluster, "permit-passage", 0, "--speed-kmh=20", "B2")
        confirm_command(cluster, "permit-on-sight", 2, "B6")
        confirm_command(cluster, "permit-passage", 1, "--speed-kmh=20", "B4")
        request_path(client, trains[1], [6, 8], TIMEOUT_S)


def follow_report(cluster, report, client, misplaced_train):
    steps = [step for step in ("deregister", "permit-passage") if step in report]
    for step in sorted(steps, key=report.index):
        if step == "deregister":
            misplaced_train.send_move([])
            client.wait_for_answers(misplaced_train, timeout_s=TIMEOUT_S)
        else:
            for index, block in enumerate(("B2", "B4", "B6")):
                confirm_command(cluster, "permit-passage", index, "--speed-kmh=20", block)


def check_trains_stay_on_sight(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_observer()
        cluster.start_replicas()
        states = {1: OCCUPIED, 2: CLEAR, 3: OCCUPIED, 4: OCCUPIED, 5: OCCUPIED, 6: CLEAR}
        run_old_epoch(cluster, states)
        report = recover_from_audit_log(cluster)
        with SensorGateway(cluster.directory, states), cluster.connect_client() as client:
            trains = [client.add_train(index) for index in PATHS]
            follow_report(cluster, report, client, trains[1])
            trains[1].send_registration([8])
            client.wait_for_answers(trains[1], timeout_s=TIMEOUT_S)
            lift_recovery_stop(cluster)
            for train, segment in zip(trains, (4, 8, 12), strict=True):
                request_path(client, train, [segment], TIMEOUT_S)
                (block,) = train.get_permitted_path([segment])
                require(block.is_on_sight, f"a train may run at line speed: {block}")


run_case(check_trains_stay_on_sight)
