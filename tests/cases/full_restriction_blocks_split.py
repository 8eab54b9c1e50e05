"""A closed and released block can be replaced, and its restrictions carry over.

Trigger: `limit-speed --prefix B` on 4,100 blocks, which the console splits into restrictions of
4,096 and 4 blocks. Then the closed block B5 is split in two.
Expected: the change applies, and the new B5a has the speed limit. The control limits 11 blocks.
"""

from rules_support import apply_command, build_line_layout, query_block, split_block, submit_change
from support import Cluster, require, run_case


def check_change_applies(arguments):
    layout = build_line_layout(4100)
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        area = [f"B{i}" for i in range(11)] if arguments.control else ["--prefix=B"]
        apply_command(cluster, "limit-speed", "--speed-kmh=80", *area)
        apply_command(cluster, "close", "B5")
        result = submit_change(cluster, split_block(layout, "B5"))
        require(result.returncode == 0, (result.stdout + result.stderr).splitlines()[-1])
        block = query_block(cluster, "B5a")
        require(block["speed_limit_kmh"] == 80, f"B5a has lost its speed limit: {block}")


run_case(check_change_applies)
