"""Rule 24: a console whose session opening stalls lifts no restriction that follows its start.

--control ends the stall before the identifier is reused.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import DeviceProxies
from support import Cluster, require, run_case, wait_until

TIMEOUT_S = 60


def check_stall(cluster, stall_s, other_id, reused_id, is_control):
    def run_dispatch(*words):
        return cluster.run("dispatch", f"--timeout-s={TIMEOUT_S}", *words)

    for identifier in (other_id, reused_id):
        assert run_dispatch("stop", "B1", f"--id={identifier}").returncode == 0
    with DeviceProxies(cluster) as proxies, ThreadPoolExecutor() as executor:
        shutil.copytree(cluster.directory / "devices", proxies.directory / "devices")
        shutil.copy(cluster.directory / "shown-serials.json", proxies.directory)
        if not is_control:
            proxies.hold_traffic()
        delayed = executor.submit(
            run_dispatch, "lift", other_id, reused_id, f"--cluster={proxies.directory}"
        )
        if is_control:
            assert delayed.result().returncode == 0
        else:
            assert wait_until(lambda: proxies.has_connections, TIMEOUT_S)
            assert run_dispatch("lift", reused_id).returncode == 0
        assert run_dispatch("stop-all", f"--id={reused_id}").returncode == 0
        time.sleep(stall_s)
        proxies.release_traffic()
        output = delayed.result().stdout
    require(
        f"Applied: lift {other_id}" in output,
        f"stall_s={stall_s} blocked an ordinary lift: {output}",
    )
    is_in_force = run_dispatch("show-restriction", reused_id).returncode == 0
    require(is_in_force, f"after stall_s={stall_s}, the later restriction was lifted: {output}")
    is_lifted = wait_until(lambda: run_dispatch("lift", reused_id).returncode == 0, TIMEOUT_S)
    require(is_lifted, "no later console can lift the restriction")


def check_stalls(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        for stall_s, other_id, reused_id in [(0, 39, 40), (3, 41, 42)]:
            check_stall(cluster, stall_s, other_id, reused_id, arguments.control)


run_case(check_stalls)
