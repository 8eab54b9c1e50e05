"""A stop from older files covers track that one change removed and another restored.

Trigger: change 1 shortens B3 to its first half, and change 2 restores the second half as X3.
A console with the original files runs `stop B3` and `stop --prefix B`.
Expected: X3 is stopped, and the console exits with 0. The control makes both edits in one change.
"""

import copy
import shutil
import subprocess

from rules_support import apply_command, build_line_layout, query_block, split_block, submit_change
from support import Cluster, require, run_case


def check_stop(arguments):
    layout = build_line_layout(4)
    with Cluster(arguments, layout) as cluster:
        original = arguments.directory / "original"
        shutil.copytree(cluster.directory, original)
        cluster.start_replicas()
        restored = copy.deepcopy(split_block(layout, "B3"))
        restored["blocks"][-2]["name"], restored["blocks"][-1]["name"] = "B3", "X3"
        shortened = restored | {
            "blocks": restored["blocks"][:-1],
            "boundaries": [it for it in restored["boundaries"] if it["name"] != "Bn4"],
        }
        layouts = [restored] if arguments.control else [shortened, restored]
        for closure_id, each in enumerate(layouts, 7):
            apply_command(cluster, "close", "B3", f"--id={closure_id}")
            result = submit_change(cluster, each)
            assert result.returncode == 0, result
            apply_command(cluster, "lift", str(closure_id))
        failures = []
        for index, options in enumerate([["B3"], ["--prefix=B"], ["B3", "--json"]]):
            console = shutil.copytree(original, arguments.directory / f"console-{index}")
            stop_id = 10 + 2 * index
            stop = ["stop", f"--id={stop_id}", *options]
            result = subprocess.run(
                [arguments.binary, "dispatch", f"--cluster={console}", *stop],
                capture_output=True,
                text=True,
            )
            is_stopped = query_block(cluster, "X3")["is_stopped"]
            print(options, result.returncode, result.stdout, result.stderr)
            if not is_stopped or result.returncode != 0:
                failures.append(f"stop {options} exits with {result.returncode}, {is_stopped=}")
            apply_command(cluster, "list")
            apply_command(cluster, "lift", str(stop_id))
        require(not failures, "; ".join(failures))


run_case(check_stop)
