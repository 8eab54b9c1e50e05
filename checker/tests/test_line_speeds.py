"""A reply states the line speed of each held segment."""

from pathlib import Path

import pytest

from .builder import CLEAR, PATH_END, encode_held_block
from .test_areas import FIRST, MOVE, build_area, list_broken_promises, send_request


@pytest.mark.parametrize(
    ("speed_limit_kmh", "expected"),
    [(60, []), (None, ["rules"]), (61, ["justification", "rules"]), (59, ["justification"])],
)
def test_limit_must_be_the_line_speed(
    tmp_path: Path, speed_limit_kmh: int | None, expected: list[str]
) -> None:
    history = build_area()
    history.header_overrides["line_speeds"] = [[2, 60], [3, 40]]
    held = encode_held_block(1, CLEAR, speed_limit_kmh)
    send_request(history, 0, MOVE, [0, 2], PATH_END, FIRST, held)
    assert sorted(list_broken_promises(history, tmp_path)) == expected
