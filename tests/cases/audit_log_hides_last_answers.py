"""An audit log among the inputs of `vumara recover` loses no answer that the intact logs hold.

Trigger: all replicas crash under load, just after a stop. The audit log often ends within a period.
Expected: the epoch begins at or after that stop. The control passes no audit log.
"""

import re

from devices_support import SensorGateway, list_ring_states
from recovery_support import kill_replicas
from support import REPLICA_COUNT, Cluster, build_ring_layout, require, run_case, wait_until

from vumara import commands

BLOCK_COUNT = 64
PARAMETERS = "report_interval_ms = 100\n"
CRASH_COUNT = 6


def crash_after_stop(cluster: Cluster, restriction_id: int) -> int:
    """Return the height of the stop's certified reply."""
    with cluster.connect_client() as client:
        dispatcher = client.add_dispatcher(0)

        def impose_stop(block: int) -> int:
            command = commands.Impose(2 * restriction_id + block, commands.StopBlocks((block,)))
            client.execute_command(dispatcher, command, timeout_s=60)
            return dispatcher.certificate.answer.height

        options = ("--log=audit", "--block=B0", f"--height={impose_stop(0)}")
        assert wait_until(lambda: cluster.run("audit", "holder", *options).returncode == 0, 90)
        height = impose_stop(1)
        kill_replicas(cluster)
    return height


def check_durability(arguments):
    inputs = [f"replica-{index}/data" for index in range(REPLICA_COUNT)]
    inputs += [] if arguments.control else ["--audit-log=audit"]
    inputs += [f"--renew-replica={index}" for index in range(REPLICA_COUNT)]
    with Cluster(arguments, build_ring_layout(BLOCK_COUNT), PARAMETERS) as cluster:
        cluster.start_observer()
        for index in range(CRASH_COUNT):
            cluster.start_replicas()
            with SensorGateway(cluster.directory, list_ring_states([], BLOCK_COUNT)):
                stop_height = crash_after_stop(cluster, index)
            result = cluster.run("recover", "--unsigned", f"--output=attempt-{index}", *inputs)
            require(result.returncode == 0, f"7 intact logs are refused: {result.stderr}")
            kept_height = int(re.search(r"begins after height (\d+)", result.stdout)[1])
            require(kept_height >= stop_height, f"{kept_height=} is below {stop_height=}")


run_case(check_durability)
