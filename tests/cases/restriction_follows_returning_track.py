"""A stop stays with its track through a diversion, a restart and the track's return.

Trigger: the stopped B1 is replaced by a diversion, which the user must state, and returns as X.
Expected: the diversion is not stopped, and X is. The control only renames B1 to X.
"""

from rules_support import apply_command, build_line_layout, query_block, split_block, submit_change
from support import Cluster, require, run_case


def divert_line(cluster):
    layout = split_block(build_line_layout(3), "B1")
    layout["boundaries"][-1]["y_m"] = 200
    result = submit_change(cluster, layout)
    require('"B1" may have moved to "B1a", "B1b"' in result.stderr, "the diversion is not refused")
    (cluster.directory / "track.toml").write_text("removed.B1 = []")
    result = submit_change(cluster, layout, options=["--successors=track.toml"], ending_ids="6,7")
    assert result.returncode == 0, result
    require('the track of "B1" is removed' in result.stdout, result.stdout)
    require("! check this statement" in result.stdout, result.stdout)
    require(not query_block(cluster, "B1a")["is_stopped"], "the stop covers other track")
    for index in range(7):
        cluster.kill_replica(index)
    cluster.start_replicas()
    apply_command(cluster, "close", "B1a", "B1b", "--id=8")
    (cluster.directory / "track.toml").write_text("removed = { B1a = [], B1b = [] }")


def check_stop(arguments):
    layout = build_line_layout(3)
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "B1", "--id=6")
        apply_command(cluster, "close", "B1", "--id=7")
        if not arguments.control:
            divert_line(cluster)
        layout["blocks"][1]["name"] = "X"
        options = [] if arguments.control else ["--successors=track.toml"]
        result = submit_change(cluster, layout, options=options, ending_ids="8")
        require(result.returncode == 0, f"the track cannot return: {result}")
        require(query_block(cluster, "X")["is_stopped"], "the track has lost its stop")


run_case(check_stop)
