"""An import replaces a layout without an origin only if every block's successors are stated.

Trigger: the cluster's layout has an import's positions, but no origin.
Expected: equal positions keep no block, the stop follows the statements, and the change records the
origin. The control keeps the origin.
"""

from rules_support import apply_command, import_railjson, query_block, submit_change
from support import Cluster, require, run_case

INFRASTRUCTURE = {
    "version": "3.4.13",
    "track_sections": [{"id": "T", "length": 1112, "geo": {"coordinates": [[2, 48], [2, 48.01]]}}],
    "detectors": [{"id": "D", "track": "T", "position": 556}],
    "switches": [],
    "buffer_stops": [],
}


def check_stop(arguments):
    imported = import_railjson(arguments, INFRASTRUCTURE)
    layout = {key: value for key, value in imported.items() if arguments.control or key != "origin"}
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "T/2", "--id=6")
        apply_command(cluster, "close", "T/1", "T/2", "--id=7")
        expected = "nothing differs" if arguments.control else "records no origin"
        require(expected in submit_change(cluster, imported).stderr, "the import is not refused")
        statements = 'removed."T/1" = []\nreplaced."T/2" = ["T/1"]'
        (cluster.directory / "track.toml").write_text(statements)
        result = submit_change(
            cluster, imported, options=["--successors=track.toml"], ending_ids="7"
        )
        require(result.returncode == 0, f"the stated change is refused: {result}")
        names = [name for name in ("T/1", "T/2") if query_block(cluster, name)["is_stopped"]]
        require(names == ["T/1"], f"the stop covers {names=}")
        require("nothing differs" in submit_change(cluster, imported).stderr, "the origin is lost")


run_case(check_stop)
