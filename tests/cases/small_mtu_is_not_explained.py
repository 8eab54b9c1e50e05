"""A replica whose route cannot carry peer datagrams says so.

Trigger: the MTU is 1,200. The case runs in its own network namespace, and needs `unshare` and `ip`.
Expected: a warning names the MTU. The control has 1,280, at which the cluster works without one.
"""

import os
import subprocess
import sys

if "IS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
    os.execvpe(command[0], command, os.environ | {"IS_IN_NAMESPACE": "1"})

from support import Cluster, build_ring_layout, require, run_case, wait_until


def check_warning(arguments):
    mtu = 1280 if arguments.control else 1200
    subprocess.run(f"ip link set lo up mtu {mtu}".split(), check=True)
    with Cluster(arguments, build_ring_layout()) as cluster:

        def has_warning():
            return any("MTU is too small" in cluster.read_log(f"replica-{it}") for it in range(7))

        if arguments.control:
            cluster.start_replicas()
            require(not has_warning(), f"a replica warns of {mtu=}")
        else:
            for index in range(7):
                cluster.start_replica(index)
            require(wait_until(has_warning, 30), f"no replica warns of {mtu=}")


run_case(check_warning)
