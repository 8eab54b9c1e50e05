"""Lengths that never exceed those of the real track, for a train's permitted distance.

An import gives a block the length of its longest link, to the nearest metre. A layout has no length
per link, so a shorter link's follows from its drawing.
"""

import itertools
import math
import re
from collections.abc import Sequence

PointDm = tuple[int, int]
"""East and north of the origin, in decimetres."""

IMPORT_NAME_PATTERN = re.compile(rb"/[0-9]+\Z")
"""Matches a name such as `TRACK/1`. The earliest imports have no other mark."""
ROUNDING_M = 0.5
SCALE_TOLERANCE = 0.02
DECIMETRES_PER_DEGREE = 1_111_950


def measure_polyline_m(points: Sequence[PointDm], origin_latitude: float) -> float:
    """Return the length on the ground. The projection is to scale only at `origin_latitude`."""
    length_dm = 0.0
    for start, end in itertools.pairwise(points):
        latitude = origin_latitude + start[1] / DECIMETRES_PER_DEGREE
        scale = math.cos(math.radians(latitude)) / math.cos(math.radians(origin_latitude))
        length_dm += math.hypot((end[0] - start[0]) * scale, end[1] - start[1])
    return length_dm / 10


def compute_safe_lengths_m(length_m: int, drawn_lengths_m: Sequence[float]) -> list[float]:
    """Return at most the real length of each link of an imported block of `length_m`.

    `drawn_lengths_m` has one entry per link, which is 0 if the block's positions are invented.
    """
    is_to_scale = (
        abs(max(drawn_lengths_m) - length_m) <= SCALE_TOLERANCE * length_m + 2 * ROUNDING_M
    )
    # An import raises any shorter block to 1 m.
    if length_m == 1 or (len(drawn_lengths_m) > 1 and not is_to_scale):
        return [0] * len(drawn_lengths_m)
    if len(drawn_lengths_m) == 1:
        return [length_m - ROUNDING_M]
    return [
        max(min(length_m, drawn_m * (1 - SCALE_TOLERANCE)) - ROUNDING_M, 0)
        for drawn_m in drawn_lengths_m
    ]
