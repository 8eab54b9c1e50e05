"""A new session fences the earlier client of a train, which then gets only timeouts.

Trigger: the first client of train 0 starts and queues a request, but the answer to its first open
is lost in a radio outage. A second client starts, and is permitted B0 to B2. The outage ends.
Expected: the earlier client stays fenced, so train 1 is not permitted a block of the second client.
In the control the outage begins just after the session has opened.
"""

from clients_support import (
    DeviceProxies,
    get_permitted_segments,
    poll_for,
    read_all_keys,
    register_train,
)
from support import Cluster, require, run_case

import vumara


def check_fencing(arguments):
    with Cluster(arguments) as cluster, DeviceProxies(cluster) as proxies:
        cluster.start_replicas()
        config = vumara.load_cluster(proxies.directory)
        with (
            vumara.Client(config, read_all_keys(cluster)) as earlier_client,
            cluster.connect_client() as client,
        ):
            other_train = register_train(client, 1, 3)
            sensors = [client.add_sensor(1), client.add_sensor(2)]

            def report_clear():
                return [it.report_state(vumara.SensorState.CLEAR) for it in sensors]

            poll_for(0.5, earlier_client)
            if not arguments.control:
                proxies.held_answers = set(range(7))
            earlier_train = earlier_client.add_train(0)
            poll_for(1, earlier_client)
            if arguments.control:
                earlier_client.wait_for_answers(earlier_train, timeout_s=30)
            proxies.hold_traffic()
            earlier_train.send_move([0])

            train = register_train(client, 0, 0)
            poll_for(3, client, on_cycle=report_clear)
            train.send_move([0, 2, 4])
            client.wait_for_answers(train)
            assert get_permitted_segments(train, [0]) == [0, 2, 4], train.reply

            proxies.reset_connections()
            proxies.release_traffic()
            poll_for(4, earlier_client, client, on_cycle=report_clear)
            other_train.send_move([7, 5, 3])
            client.wait_for_answers(other_train)
            paths = get_permitted_segments(train, [0]), get_permitted_segments(other_train, [7])
            shared_blocks = {it // 2 for it in paths[0]} & {it // 2 for it in paths[1]}
            require(
                not shared_blocks,
                f"the earlier client has session={earlier_train.certificate.answer.session},"
                f" and trains 0 and 1 are both permitted {shared_blocks=}",
            )


run_case(check_fencing)
