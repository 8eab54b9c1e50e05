"""One change replaces 5,000 connected blocks, and a stop passes only to the successor of its block.

The control replaces a line of one block.
"""

from rules_support import apply_command, build_line_layout, query_block, submit_change
from support import Cluster, require, run_case


def check_change(arguments):
    block_count = 1 if arguments.control else 5_000
    with Cluster(arguments, build_line_layout(block_count)) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "B0", "--id=6")
        apply_command(cluster, "close", "--prefix=B", "--id=7")
        result = submit_change(cluster, build_line_layout(block_count, "C"))
        require(result.returncode == 0, f"the change is refused: {result.stdout[-200:]}")
        require(query_block(cluster, "C0")["is_stopped"], "the track has lost its stop")
        if not arguments.control:
            require(not query_block(cluster, "C1")["is_stopped"], "the stop covers other track")


run_case(check_change)
