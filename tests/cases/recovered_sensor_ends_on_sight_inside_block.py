"""A train that entered a block on sight crosses all of it on sight.

Trigger: train 0 is inside the undetected block B1 by a permit. Its sensor works again, and reports
`Occupied`, which cannot tell the train from a vehicle ahead of it. No dispatcher acts.
Expected: the train may move in B1 only on sight, or not at all, since B1 was never reported clear.
In the control the sensor stays disturbed.
"""

from devices_support import DISTURBED, OCCUPIED, SensorGateway, confirm_command, request_path
from support import Cluster, require, run_case


def check_train_stays_on_sight(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        states = {0: OCCUPIED, 1: DISTURBED}
        with (
            SensorGateway(cluster.directory, states) as gateway,
            cluster.connect_client() as client,
        ):
            train = client.add_train(0)
            request_path(client, train, [0])
            confirm_command(cluster, "permit-on-sight", 0, "B1")
            request_path(client, train, [0, 2])
            assert train.get_permitted_path([2])[0].is_on_sight
            if not arguments.control:
                states[1] = OCCUPIED
                gateway.wait_for_acknowledgements()
            train.send_move([2])
            client.wait_for_answers(train)
            permitted = train.get_permitted_path([2])
            require(
                not permitted or permitted[0].is_on_sight,
                f"train 0 is not on sight in B1, which was never reported clear: {permitted}",
            )


run_case(check_train_stays_on_sight)
