"""After a recovery that lost its passage or permit, a train inside the block stays on sight.

Trigger: a passage admits train 0 to occupied B2, and a permit admits train 2 to B6, whose sensor
has failed. The recovery loses both commands. The operator gives new passages only if the recovery
steps in docs/operations.md mention `permit-passage`. Needs `--source`.
"""

from devices_support import DISTURBED, OCCUPIED, SensorGateway, confirm_command, request_path
from recovery_support import recover_from_audit_log, stop_observer_at_height
from rules_support import apply_command
from support import Cluster, require, run_case

import vumara

CLEAR = vumara.SensorState.CLEAR
PATHS = {0: [2, 4], 2: [10, 12]}
TIMEOUT_S = 90


def run_old_epoch(cluster, states):
    with SensorGateway(cluster.directory, states) as gateway, cluster.connect_client() as client:
        for index, path in PATHS.items():
            train = client.add_train(index)
            request_path(client, train, path, TIMEOUT_S)
        stop_observer_at_height(cluster, train.certificate.answer.height)
        states.update({2: OCCUPIED, 6: DISTURBED})
        gateway.wait_for_acknowledgements()
        confirm_command(cluster, "permit-passage", 0, "--speed-kmh=20", "B2")
        confirm_command(cluster, "permit-on-sight", 2, "B6")


def check_trains_stay_on_sight(arguments):
    assert arguments.source, "--source is required"
    with Cluster(arguments) as cluster:
        cluster.start_observer()
        cluster.start_replicas()
        states = {1: OCCUPIED, 2: CLEAR, 5: OCCUPIED, 6: CLEAR}
        run_old_epoch(cluster, states)
        recover_from_audit_log(cluster)
        if "`permit-passage`" in (arguments.source / "docs" / "operations.md").read_text():
            for index, block in ((0, "B2"), (2, "B6")):
                confirm_command(cluster, "permit-passage", index, "--speed-kmh=20", block)
        for owner in (0, 1):
            apply_command(cluster, "lift", 4_000_000_002 + owner, dispatcher=owner)
        with SensorGateway(cluster.directory, states), cluster.connect_client() as client:
            for index, path in PATHS.items():
                train = client.add_train(index)
                request_path(client, train, path[1:], TIMEOUT_S)
                (block,) = train.get_permitted_path(path[1:])
                require(block.is_on_sight, f"train={index} may run at line speed: {block}")


run_case(check_trains_stay_on_sight)
