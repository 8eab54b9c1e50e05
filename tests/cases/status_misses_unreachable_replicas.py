"""`status` shows no margin of 2 while devices reach under 3 replicas.

Trigger: a gateway's inputs reach only 2 replicas, while `status` reaches all 7.
Expected: the margin falls to 0, and returns to 2 with the routes. The control holds no input.
"""

import json

from clients_support import DeviceProxies
from devices_support import SensorGateway, list_ring_states
from support import Cluster, build_ring_layout, require, run_case, wait_until

BLOCK_COUNT = 64


def read_margin(cluster):
    return json.loads(cluster.run("status", "--json").stdout)["fault_margin"]


def check_margin(arguments):
    layout = build_ring_layout(BLOCK_COUNT)
    with Cluster(arguments, layout) as cluster, DeviceProxies(cluster) as proxies:
        cluster.start_replicas()
        (proxies.directory / "devices").symlink_to(cluster.directory / "devices")
        with SensorGateway(proxies.directory, list_ring_states([], BLOCK_COUNT)):
            if not arguments.control:
                proxies.held_inputs = set(range(2, 7))

                def is_reported():
                    output = cluster.run("status").stdout
                    return "Fault margin: 0" in output and output.count("reach too few") == 2

                require(wait_until(is_reported, 60), cluster.run("status").stdout)
                proxies.release_traffic()
            has_margin = wait_until(lambda: read_margin(cluster) == 2, 60)
            require(has_margin, cluster.run("status").stdout)


run_case(check_margin)
