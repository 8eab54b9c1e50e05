"""A permitted distance over an imported layout never exceeds the track of its source."""

import json
import math
import subprocess

import pytest
from local_cluster import build_programs

from vumara import load_topology
from vumara.layout import compute_distance_m

DETECTORS_M = {"A": 20.5, "B1": 600, "B2": 40}
DIRECTIONS = {"A": (-1, 0), "B1": (1, 0), "B2": (0.6, 0.8)}
REAL_LENGTHS_M = [620.5, 60.5]


def import_turnout(directory, scales, edit_layout=None):
    """The turnout is block 0. Further tracks put the origin 8 degrees to the south."""
    tracks = [
        {"id": f"south{i}", "length": 1112, "geo": {"coordinates": [[i, 46], [i, 46.01]]}}
        for i in range(4)
    ]
    for (name, (x, y)), scale in zip(DIRECTIONS.items(), scales, strict=True):
        degrees = 1000 * (scale or 0) / 111_195
        end = [7 + x * degrees / math.cos(math.radians(54)), 54 + y * degrees]
        geometry = {"coordinates": [[7, 54], end]} if scale else None
        tracks.append({"id": name, "length": 1000, "geo": geometry})
    ports = {name: {"track": name, "endpoint": "BEGIN"} for name in DIRECTIONS}
    ranges = [{"track": "B2", "begin": 0, "end": 900, "applicable_directions": "START_TO_STOP"}]
    source = {
        "version": "3.4.12",
        "track_sections": tracks,
        "detectors": [{"id": it, "track": it, "position": at} for it, at in DETECTORS_M.items()],
        "buffer_stops": [],
        "switches": [{"id": "S", "switch_type": "point_switch", "ports": ports}],
        "speed_sections": [{"speed_limit": 10, "track_ranges": ranges}],
    }
    (directory / "source.json").write_text(json.dumps(source))

    def convert_file(name, output):
        command = [build_programs()["vumara"], "layout", "import", name, f"--output={output}"]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)

    convert_file("source.json", "layout.json")
    layout = json.loads((directory / "layout.json").read_text())
    assert layout["blocks"][0]["name"] == "S"
    if edit_layout:
        edit_layout(layout)
    (directory / "layout.json").write_text(json.dumps(layout))
    convert_file("layout.json", "layout.bin")
    return load_topology(directory / "layout.bin")


def remove_details(layout):
    for block in layout["blocks"]:
        block.pop("switches", None)
        block.pop("link_details", None)


def remove_origin(layout):
    remove_details(layout)
    del layout["origin"]


@pytest.mark.parametrize(
    ("scales", "edit_layout", "min_shares"),
    [
        ([1, 1, 1], None, [0.96, 0.96]),
        ([1, 1, 1], remove_details, [0.96, 0.8]),
        ([1, 1, 1], remove_origin, [0, 0]),
        ([1, 1, 3], None, [0, 0]),
        ([0.5, 0.5, 3], None, [0, 0]),
        ([None] * 3, None, [0, 0]),
    ],
)
def test_no_link_counts_for_more_than_its_length(tmp_path, scales, edit_layout, min_shares):
    topology = import_turnout(tmp_path, scales, edit_layout)
    for segment in range(4):
        real_m = REAL_LENGTHS_M[segment // 2]
        distance_m = compute_distance_m([(topology, segment, True)], 0)
        assert min_shares[segment // 2] * real_m <= distance_m <= real_m
    assert compute_distance_m([(topology, 4, True)], 0) == 979.5


def test_front_inside_a_junction_without_a_geometry_keeps_the_next_block(tmp_path):
    topology = import_turnout(tmp_path, [None] * 3)
    segments = [(topology, 0, True), (topology, 4, False)]
    assert compute_distance_m(segments, 600) == 979.5
    assert compute_distance_m(segments, 721) == 879.5
