"""A new import gives a running cluster the speed limits and boundaries that earlier imports lacked.

Trigger: the cluster has a layout without line speeds, in which a detector divides a crossover
within the clearance of both turnouts. Its source is imported again, and applied as a change.
Expected: the crossover becomes one block, which inherits the closure. The other blocks stay, with
train 0 on one of them, and get the limit of an unknown speed.
The control begins with the new import's blocks, so that only speeds change.
"""

from rules_support import (
    OCCUPIED,
    SensorGateway,
    apply_command,
    export_layout,
    import_railjson,
    register_train,
    submit_change,
)
from support import Cluster, require, run_case

UNKNOWN_SPEED_KMH = 20
DEGREES_PER_METRE = 1 / 111_195
# The beginning and the end of each track, in metres east and north.
TRACKS = {
    "A1": [(0, 0), (-500, 0)],
    "A2": [(0, 0), (500, 0)],
    "B1": [(40, 4), (540, 4)],
    "B2": [(40, 4), (-460, 4)],
    "X": [(0, 0), (40, 4)],
}


def build_crossover() -> dict:
    def create_track(name, points):
        coordinates = [[value * DEGREES_PER_METRE for value in point] for point in points]
        return {
            "id": name,
            "length": 40 if name == "X" else 500,
            "geo": {"coordinates": coordinates},
        }

    def create_turnout(name, crossover_end):
        ends = {"A": (f"{name}1", "BEGIN"), "B1": (f"{name}2", "BEGIN"), "B2": ("X", crossover_end)}
        ports = {port: {"track": track, "endpoint": end} for port, (track, end) in ends.items()}
        return {"id": name, "switch_type": "point_switch", "ports": ports}

    return {
        "version": "3.4.12",
        "track_sections": [create_track(*item) for item in TRACKS.items()],
        "switches": [create_turnout("A", "BEGIN"), create_turnout("B", "END")],
        "detectors": [
            {"id": f"D{name}", "track": name, "position": 20 if name == "X" else 60}
            for name in TRACKS
        ],
        "buffer_stops": [],
    }


def check_reimport(arguments):
    options = [] if arguments.control else ["--max-merged-link-count=0"]
    layout = import_railjson(arguments, build_crossover(), options)
    for block in layout["blocks"]:
        for details in block["link_details"]:
            del details["line_speeds_kmh"]
    train_block = [block["name"] for block in layout["blocks"]].index("A1/1")
    train_segment = 2 * sum(len(block["links"]) for block in layout["blocks"][:train_block])
    with Cluster(arguments, layout) as cluster:
        cluster.start_replicas()
        with SensorGateway(cluster, {train_block: OCCUPIED}), cluster.connect_client() as client:
            register_train(client, 0, [train_segment])
            apply_command(cluster, "close", *(["A"] if arguments.control else ["A", "B"]), "--id=7")
            result = submit_change(cluster, import_railjson(arguments, build_crossover()))
            require(result.returncode == 0, result.stdout + result.stderr)
            blocks = export_layout(cluster)["blocks"]
            assert blocks[train_block]["name"] == "A1/1"
            blocks = [block for block in blocks if not block["name"].startswith("#retired")]
            link_counts = sorted(len(block["links"]) for block in blocks)
            require(link_counts == [1, 1, 1, 1, 3], f"link_counts={link_counts}")
            speeds_kmh = {
                speed_kmh
                for block in blocks
                for details in block["link_details"]
                for speed_kmh in details["line_speeds_kmh"]
            }
            require(speeds_kmh == {UNKNOWN_SPEED_KMH}, f"speeds_kmh={speeds_kmh}")
            (crossover,) = [block["name"] for block in blocks if len(block["links"]) == 3]
            output = apply_command(cluster, "show-block", crossover)
            require("restriction 7" in output, output)


run_case(check_reimport)
