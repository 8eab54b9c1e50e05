"""A change cannot draw a second line over existing track, unless that is stated to be separate.

Trigger: B0 and B2 become switches, and a new block X joins them at the positions of B1.
Expected: `prepare` names X and B1, and accepts them once stated, which both dispatchers then read.
The control draws X 4 m beside B1.
"""

from rules_support import apply_command, build_line_layout, submit_change
from support import Cluster, require, run_case


def check_duplicate(arguments):
    with Cluster(arguments, build_line_layout(3)) as cluster:
        cluster.start_replicas()
        layout = build_line_layout(3)
        y_m = 4 if arguments.control else 0
        layout["boundaries"] += [
            layout["boundaries"][index] | {"name": f"Xn{index}", "y_m": y_m} for index in (1, 2)
        ]
        layout["blocks"][0]["links"].append(["Bn0", "Xn1"])
        layout["blocks"][2]["links"].append(["Xn2", "Bn3"])
        layout["blocks"].append(layout["blocks"][1] | {"name": "X", "links": [["Xn1", "Xn2"]]})
        apply_command(cluster, "close", "B0", "B2", "--id=7")
        result = submit_change(cluster, layout)
        if arguments.control:
            require(result.returncode == 0, f"a passing loop is refused: {result.stderr}")
            return
        require(result.returncode == 1, "two blocks have the same track")
        require('"X" is new track that lies on the track of "B1"' in result.stderr, result.stderr)
        (cluster.directory / "track.toml").write_text('separate = [["X", "B1"]]')
        result = submit_change(cluster, layout, options=["--successors=track.toml"])
        require(result.returncode == 0, f"stated track is refused: {result.stderr}")
        require('"X" and "B1" are separate track' in result.stdout, result.stdout)


run_case(check_duplicate)
