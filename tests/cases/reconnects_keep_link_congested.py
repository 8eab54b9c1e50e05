"""A train on a slow link is answered again after an outage of that link.

Trigger: a Python train requests every 2 s on a link of 32 kbit/s, of which it needs 9, with a queue
of 15 KB. The link drops all packets for 3 s. The case runs in its own network namespace, and needs
`unshare` and `tc`.
Expected: within `RECOVERY_TIMEOUT_S`, a request is answered within 2 s. The control has no outage.
"""

import os
import subprocess
import sys
import time

if "IS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
    os.execvpe(command[0], command, os.environ | {"IS_IN_NAMESPACE": "1"})

from clients_support import poll_for
from support import Cluster, require, run_case

import vumara

QUEUE_SIZE = 15_000
RECOVERY_TIMEOUT_S = 30
PORT_SELECTORS = {1: "dport", 2: "sport"}


def run_tc(text: str) -> None:
    subprocess.run(["tc", *text.split()], check=True)


def set_queue_size(size: int) -> None:
    for index in PORT_SELECTORS:
        run_tc(f"qdisc replace dev lo parent 1:{index} handle {index}0: bfifo limit {size}")


def limit_link(cluster: Cluster) -> None:
    run_tc("qdisc add dev lo root handle 1: htb")
    for index, field in PORT_SELECTORS.items():
        run_tc(f"class add dev lo parent 1: classid 1:{index} htb rate 32kbit quantum 1500")
        for replica in vumara.load_cluster(cluster.directory).replicas:
            selector = f"match ip protocol 6 0xff match ip {field} {replica.address[1]} 0xffff"
            run_tc(f"filter add dev lo parent 1: protocol ip u32 {selector} flowid 1:{index}")
    set_queue_size(QUEUE_SIZE)


def check_recovery(arguments):
    subprocess.run(
        ["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True
    )
    with Cluster(arguments) as cluster, cluster.connect_client() as client:
        cluster.start_replicas()
        train = client.add_train(0)
        client.wait_for_answers(train, timeout_s=60)

        def send_request(duration_s=2):
            train.send_registration([0])
            poll_for(duration_s, client)
            return train.is_idle

        limit_link(cluster)
        assert all(send_request() for _ in range(2))
        if not arguments.control:
            set_queue_size(1)
            send_request(3)
            set_queue_size(QUEUE_SIZE)
        started_s = time.monotonic()
        while not (send_request() and send_request()):
            require(time.monotonic() < started_s + RECOVERY_TIMEOUT_S, "no timely answers")
        print(f"recovery_s={time.monotonic() - started_s - 4:.0f}")


run_case(check_recovery)
