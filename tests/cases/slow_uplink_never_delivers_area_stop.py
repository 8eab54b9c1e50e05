"""A console on a slow link can stop an area, and show that stop.

Trigger: the uplink to the device ports carries 256 kbit/s with a queue of 30 KB, so 7 copies of a
stop of 4,096 blocks need 3.6 s. Then the downlink has that limit, while the stop is shown. The case
runs in its own network namespace, and needs `unshare` and `tc`.
Expected: `vumara dispatch` and the Python client each succeed within `TIMEOUTS_S`. The control has
2 Mbit/s.
"""

import os
import subprocess
import sys

if "IS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
    os.execvpe(command[0], command, os.environ | {"IS_IN_NAMESPACE": "1"})

from support import Cluster, build_ring_layout, require, run_case

import vumara
from vumara import commands

BLOCK_COUNT = 4096
PORT_SELECTORS = {"uplink": "dport", "downlink": "sport"}
# TCP's backoff after losses in the queue makes the downlink's time vary widely.
TIMEOUTS_S = {"uplink": 30, "downlink": 90}


def run_command(text: str) -> None:
    subprocess.run(text.split(), check=True)


def limit_link(cluster: Cluster, direction: str, rate_kbit_s: int) -> None:
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command(
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate_kbit_s}kbit quantum 1500"
    )
    run_command("tc qdisc add dev lo parent 1:1 bfifo limit 30000")
    for replica in vumara.load_cluster(cluster.directory).replicas:
        port = f"{PORT_SELECTORS[direction]} {replica.address[1]}"
        selector = f"match ip protocol 6 0xff match ip {port} 0xffff"
        run_command(f"tc filter add dev lo parent 1: protocol ip u32 {selector} flowid 1:1")


def execute_with_cli(cluster: Cluster, direction: str) -> bool:
    options = {"uplink": ["stop", "--prefix=B", "--id=10"], "downlink": ["show-restriction", "10"]}
    timeout = f"--timeout-s={TIMEOUTS_S[direction]}"
    return cluster.run("dispatch", *options[direction], timeout).returncode == 0


def execute_with_python(cluster: Cluster, direction: str) -> bool:
    stop = commands.StopBlocks(tuple(range(BLOCK_COUNT)))
    command = commands.Impose(20, stop) if direction == "uplink" else commands.ShowRestriction(20)
    with cluster.connect_client() as client:
        try:
            client.execute_command(
                client.add_dispatcher(1), command, timeout_s=TIMEOUTS_S[direction]
            )
        except TimeoutError:
            return False
    return True


def check_area_stop(arguments):
    run_command("ip link set lo up mtu 1500 gso_max_segs 1")
    with Cluster(arguments, build_ring_layout(BLOCK_COUNT)) as cluster:
        cluster.start_replicas()
        is_answered = {}
        for direction in PORT_SELECTORS:
            for name, execute in {"CLI": execute_with_cli, "Python": execute_with_python}.items():
                limit_link(cluster, direction, 2000 if arguments.control else 256)
                is_answered[name, direction] = execute(cluster, direction)
                run_command("tc qdisc del dev lo root")
        statuses = [cluster.run("dispatch", "show-restriction", it).returncode for it in (10, 20)]
        require(
            all(is_answered.values()) and statuses == [0, 0],
            f"within {TIMEOUTS_S=}, {is_answered=}, and showing the stops gives {statuses=}",
        )


run_case(check_area_stop)
