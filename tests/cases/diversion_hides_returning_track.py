"""A stop follows its track when that returns between the same boundaries as its diversion.

Trigger: the stopped B1 is replaced by a longer diversion without a curve, and returns as X.
Expected: X is stopped, and B1 gets no further successor. The control has no diversion.
"""

from rules_support import apply_command, build_line_layout, query_block, submit_change
from support import Cluster, require, run_case


def change_layout(cluster, layout, statements, ending_ids):
    (cluster.directory / "track.toml").write_text(statements)
    result = submit_change(
        cluster, layout, options=["--successors=track.toml"], ending_ids=ending_ids
    )
    assert result.returncode == 0, result


def check_stop(arguments):
    layout = build_line_layout(3)
    west, middle, east = layout["blocks"]
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "B1", "--id=6")
        apply_command(cluster, "close", "B1", "--id=7")
        diversion = [] if arguments.control else [middle | {"name": "D", "length_m": 600}]
        change_layout(
            cluster, layout | {"blocks": [west, east, *diversion]}, "removed.B1 = []", "6,7"
        )
        if diversion:
            apply_command(cluster, "close", "D", "--id=8")
        restored = layout | {"blocks": [west, east, middle | {"name": "X"}]}
        change_layout(cluster, restored, "removed.D = []" if diversion else "removed = {}", "8")
        require(query_block(cluster, "X")["is_stopped"], "the track has lost its stop")
        (cluster.directory / "track.toml").write_text('replaced."#retired-1" = ["B3"]')
        extended = build_line_layout(4)
        extended["blocks"][1]["name"] = "X"
        result = submit_change(cluster, extended, options=["--successors=track.toml"])
        require("has been replaced completely" in result.stderr, f"B1 returns twice: {result}")


run_case(check_stop)
