"""A layout change retires only the blocks that differ, and keeps other grants.

Trigger: the RailJSON source gets one more track at the north end of a line, and is imported again.
The importer centres its projection on the median track, so every boundary moves.
Expected: the blocks of the tracks T0 to T7, whose source is unchanged, are not retired. With the
changed block closed, the change applies while train 0 holds T0/1, 8 km away.
The control adds a detector to the last track instead, which leaves the median track the same.
"""

from rules_support import (
    OCCUPIED,
    SensorGateway,
    apply_command,
    get_block_ids,
    import_railjson,
    register_train,
    submit_change,
)
from support import Cluster, require, run_case


def build_infrastructure(track_count: int) -> dict:
    def get_position(index):
        return [2 + 0.01 * index, 48 + 0.006 * index]

    return {
        "version": "3.4.12",
        "track_sections": [
            {
                "id": f"T{i}",
                "length": 1000,
                "geo": {"coordinates": [get_position(i), get_position(i + 1)]},
            }
            for i in range(track_count)
        ],
        "switches": [
            {
                "id": f"L{i}",
                "switch_type": "link",
                "ports": {
                    "A": {"track": f"T{i - 1}", "endpoint": "END"},
                    "B": {"track": f"T{i}", "endpoint": "BEGIN"},
                },
            }
            for i in range(1, track_count)
        ],
        "detectors": [
            {"id": f"D{i}-{position_m}", "track": f"T{i}", "position": position_m}
            for i in range(track_count)
            for position_m in (250, 750)
        ],
        "buffer_stops": [],
    }


def check_unchanged_blocks_stay(arguments):
    layout = import_railjson(arguments, build_infrastructure(9))
    edited = build_infrastructure(9 if arguments.control else 10)
    if arguments.control:
        edited["detectors"].append({"id": "D8-900", "track": "T8", "position": 900})
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        with SensorGateway(cluster, {0: OCCUPIED}), cluster.connect_client() as client:
            register_train(client, 0, [0])
            old_ids = get_block_ids(cluster)
            apply_command(cluster, "close", "--prefix=T8/")
            result = submit_change(cluster, import_railjson(arguments, edited))
            lines = (result.stdout + result.stderr).splitlines()
            retired_count = sum(line.startswith("- block") for line in lines)
            require(
                result.returncode == 0,
                f"the change retires {retired_count} of {len(old_ids)} blocks: {lines[-1]}",
            )
            assert get_block_ids(cluster)["T0/1"] == old_ids["T0/1"]


run_case(check_unchanged_blocks_stay)
