"""A client keeps its connections on a lossless link with a long round trip.

Trigger: two Python trains request every 2 s for 16 s, through proxies with round trips of 0.5 and
1 s. A proxy's Hello takes half a round trip, so a new connection can overtake an answer.
Expected: both are answered, after at most `MAX_ATTEMPT_COUNT` connection attempts each. The control
has no delay.
"""

import contextlib

from clients_support import DeviceProxies, poll_for, read_all_keys
from support import Cluster, require, run_case

import vumara

ROUND_TRIPS_S = (0.5, 1.0)
# Up to 4 per replica precede the first Hello, and a machine that stalls can cause a few more.
MAX_ATTEMPT_COUNT = 100


class CountingProxies(DeviceProxies):
    attempt_count = 0

    def _accept_connection(self, listener, replica):
        self.attempt_count += 1
        super()._accept_connection(listener, replica)


def check_attempts(arguments):
    with Cluster(arguments) as cluster, contextlib.ExitStack() as stack:
        cluster.start_replicas()
        links = [stack.enter_context(CountingProxies(cluster)) for _ in ROUND_TRIPS_S]
        clients = []
        for proxies, round_trip_s in zip(links, ROUND_TRIPS_S, strict=True):
            proxies.one_way_delay_s = 0 if arguments.control else round_trip_s / 2
            config = vumara.load_cluster(proxies.directory)
            clients.append(stack.enter_context(vumara.Client(config, read_all_keys(cluster))))
        trains = [client.add_train(index) for index, client in enumerate(clients)]
        for _ in range(8):
            for train in trains:
                train.send_registration([0])
            poll_for(2, *clients)
        attempt_counts = [proxies.attempt_count for proxies in links]
        print(f"{attempt_counts=}")
        require(max(attempt_counts) <= MAX_ATTEMPT_COUNT, "a client keeps reconnecting")
        for client, train in zip(clients, trains, strict=True):
            client.wait_for_answers(train, timeout_s=60)


run_case(check_attempts)
