"""Two consoles' commands confirm each other only within `confirmation_window_ms`.

Trigger: dispatcher 0 runs `permit-passage` while its console is cut off. Long after the window,
dispatcher 1 runs the same command, and then the partition heals.
Expected: no passage. The control never heals the partition.
"""

import shutil
import time

from clients_support import DeviceProxies
from support import Cluster, require, run_case, wait_until

COMMAND = ["permit-passage", "0", "--speed-kmh=20", "B3", "--timeout-s=120"]
DELAY_S = 15


def check_window(arguments):
    parameters = "confirmation_window_ms = 4000"
    with Cluster(arguments, parameters=parameters) as cluster, DeviceProxies(cluster) as proxies:
        cluster.start_replicas()
        shutil.copytree(cluster.directory / "devices", proxies.directory / "devices")
        proxies.hold_traffic()
        command = [arguments.binary, "dispatch", f"--cluster={proxies.directory}", *COMMAND]
        console = cluster.start_process("console", command)
        assert wait_until(lambda: proxies.has_connections, 60)
        time.sleep(DELAY_S)
        result = cluster.run("dispatch", *COMMAND, "--dispatcher=1")
        assert result.returncode == 4, result
        if not arguments.control:
            proxies.release_traffic()
            assert console.wait(240) in (0, 4), cluster.read_log("console")
        result = cluster.run("dispatch", "list-passages", 0, "--dispatcher=1", "--timeout-s=120")
        assert result.returncode == 0, result
        require("B3" not in result.stdout, f"commands {DELAY_S} s apart gave: {result.stdout}")


run_case(check_window)
