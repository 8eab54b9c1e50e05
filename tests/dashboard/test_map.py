"""What the dashboard's map draws, and what a click on it selects."""

import cmath
import copy
import re

import pytest
from dashboard_support import (
    BLOCK_ENDS,
    CLOSURE_COLOR,
    LAYOUT,
    PARALLEL_LAYOUT,
    READ_COLUMN,
    READ_FRAME,
    SMALL_SCREEN,
    SPEED_LIMIT_COLOR,
    impose_restrictions,
    measure_distance,
    open_address,
    register_trains,
    run_vumara,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import commands


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_every_block_label_is_nearest_to_its_own_block(page):
    labelled_names = set()
    for screen_width, screen_height in [(1280, 720), (3840, 2160)]:
        page.set_viewport_size({"width": screen_width, "height": screen_height})
        for scale in (0.25, 0.5, 1, 2, 4):
            open_address(page, f"x=1000&y=0&scale={scale}")
            texts, ratio, width, height = page.evaluate(READ_FRAME)
            labels = [text for text in texts if text[0] in BLOCK_ENDS]
            assert labels, f"scale={scale}"
            assert ratio == pytest.approx(max(1, screen_width / 1920), rel=0.01)
            for name, x, y in labels:
                point = 1000 + complex(x - width / 2, height / 2 - y) / (scale * ratio)
                distances = {
                    other: measure_distance(point, *ends) for other, ends in BLOCK_ENDS.items()
                }
                assert distances.pop(name) < min(distances.values()), f"{name}, scale={scale}"
                labelled_names.add(name)
    # Tracks between others have labels too, and so do both tracks in each direction.
    assert {"H3-2", "H3-12", "H3-22", "H3-32", "H13-0", "H13-10", "H4-1", "H4-11"} <= labelled_names


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_restrictions_cover_neither_other_track_nor_each_other(cluster, page):
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.Closure((0,)), commands.SpeedLimit((0,), 40)])
    # H3-0 is in the middle of the map, and its neighbour 3 pixels above it.
    open_address(page, "x=200&y=0&scale=0.25")
    expect(page.locator("#restrictions li")).to_have_count(2)
    _, _, width, height = page.evaluate(READ_FRAME)
    columns = [page.evaluate(READ_COLUMN, width // 2 + offset) for offset in range(-18, 18, 3)]
    for color in (CLOSURE_COLOR, SPEED_LIMIT_COLOR):
        rows = [y for column in columns for y, pixel in enumerate(column) if pixel == color]
        assert len(rows) > 20
        assert min(rows) >= height / 2 - 2


def create_curved_tracks():
    """Two concentric half circles around `CURVE_CENTER`, whose chords coincide."""
    boundaries, blocks = [], []
    for name, radius_m in [("Inner", 200), ("Outer", 230)]:
        points = [CURVE_CENTER + cmath.rect(radius_m, cmath.pi * step / 61) for step in range(62)]
        links = [[f"{name}/east", f"{name}/west"]]
        for boundary, point in zip(links[0], [points[0], points[-1]], strict=True):
            boundaries.append({"name": boundary, "x_m": point.real, "y_m": point.imag})
        details = [{"curve": [[point.real, point.imag] for point in points[1:-1]]}]
        blocks.append(
            {
                "name": name,
                "length_m": round(cmath.pi * radius_m),
                "links": links,
                "link_details": details,
            }
        )
    return {**LAYOUT, "version": 4, "boundaries": boundaries, "blocks": blocks}


CURVE_CENTER = 20_000 - 5_000_000j
RUNNING_COLOR = [0xF2, 0xF6, 0xFA]
with_curves = pytest.mark.parametrize("layout", [create_curved_tracks()], ids=["curved"])


def read_pixel(page, offset):
    """`offset` is in pixels from the centre of the map, with north as its imaginary part."""
    _, _, width, height = page.evaluate(READ_FRAME)
    return page.evaluate(READ_COLUMN, int(width / 2 + offset.real))[int(height / 2 - offset.imag)]


def expect_click_selects(page, offset, expected_title):
    _, _, width, height = page.evaluate(READ_FRAME)
    page.locator("#map").press("Escape")
    page.locator("#map").click(
        position={"x": width / 2 + offset.real, "y": height / 2 - offset.imag}
    )
    assert page.locator("#selection h2 span").inner_text() == expected_title


@with_curves
def test_draws_blocks_trains_and_restrictions_along_curves(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [2])
        impose_restrictions(client, [commands.Closure((0,))])
    expect(page.locator("#restrictions li")).to_have_count(1)
    open_address(page, f"x={CURVE_CENTER.real}&y={CURVE_CENTER.imag}&scale=1")
    for angle in (0.3, 1, 1.5, 2.6):
        assert read_pixel(page, cmath.rect(197, angle)) == CLOSURE_COLOR
        assert read_pixel(page, cmath.rect(227, angle)) != CLOSURE_COLOR
    assert read_pixel(page, 50 + 3j) != CLOSURE_COLOR
    assert read_pixel(page, 2 + 230j) == RUNNING_COLOR
    assert {"Inner", "Outer"} <= {text[0] for text in page.evaluate(READ_FRAME)[0]}
    expect_click_selects(page, cmath.rect(200, 0.8), "Block Inner")
    expect_click_selects(page, cmath.rect(230, 0.8), "Block Outer")
    expect_click_selects(page, 230j, "Train 0")


@with_curves
def test_the_address_has_the_coordinates_that_a_stop_s_rectangle_takes(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [2])
    expect(page.locator("#counts")).to_contain_text("1 running")
    # The map centres a selected train that is out of view.
    open_address(page, "train=0&x=9000&y=9000&scale=1")
    expected_x, expected_y = CURVE_CENTER.real, CURVE_CENTER.imag + 229.9
    expect(page).to_have_url(re.compile(f"&x={expected_x:.1f}&y={expected_y:.1f}&"))
    rectangle = f"{expected_x - 5},{expected_y - 5},{expected_x + 5},{expected_y + 5}"
    run_vumara(cluster, "dispatch", "stop", f"--rectangle={rectangle}", f"--timeout-s={TIMEOUT_S}")
    expect(page.locator("#restrictions li")).to_contain_text("Stop in Outer#")


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_a_flag_is_nearest_to_its_train_and_a_click_selects_what_is_on_top(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [0, 10, 20, 30])
    expect(page.locator("#counts")).to_contain_text("4 running")
    for scale in (0.25, 0.5, 0.8, 1.75):
        open_address(page, f"x=200&y=0&scale={scale}")
        texts, _, width, height = page.evaluate(READ_FRAME)
        flags = {
            int(text): complex(x - width / 2, height / 2 - y)
            for text, x, y in texts
            if text.isdigit()
        }
        for train, flag in flags.items():
            offsets = [flag - 12j * scale * other for other in range(4)]
            assert min(offsets, key=abs) == offsets[train], f"train={train}, scale={scale}"
            assert all(max(abs(offset.real), abs(offset.imag)) >= 14 for offset in offsets)
            expect_click_selects(page, flag, f"Train {train}")
        assert len(flags) == 4, f"scale={scale}"

    # The arrow of train 3 covers this point, which is nearest to the centre of train 2.
    open_address(page, "x=200&y=0&scale=0.2")
    expect_click_selects(page, -3 + 4.8j, "Train 3")


def compute_luminance(color):
    """Returns the relative luminance of an sRGB `color`, with a gamma of 2.2."""
    return sum(
        weight * (value / 255) ** 2.2
        for weight, value in zip((0.2126, 0.7152, 0.0722), color, strict=True)
    )


# The map of all these blocks is the overview, which is drawn as pixels.
LONG_LAYOUT = {
    **LAYOUT,
    "boundaries": [{"name": f"n{i}", "x_m": 400 * i, "y_m": 0} for i in range(2601)],
    "blocks": [
        {"name": f"b{i}", "length_m": 400, "links": [[f"n{i}", f"n{i + 1}"]]} for i in range(2600)
    ],
}


@pytest.mark.parametrize("layout", [LONG_LAYOUT], ids=["long"])
def test_a_train_contrasts_with_the_band_of_its_stop(cluster, page):
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.StopBlocks(tuple(range(1100, 1500)))])
        register_trains(client, [2600])
    expect(page.locator("#counts")).to_contain_text("1 stopped")
    for scale, band_offset in [(0.0005, 10 + 2j), (0.5, 30 + 4j)]:
        open_address(page, f"x=520200&y=0&scale={scale}")
        train, band = (compute_luminance(read_pixel(page, offset)) for offset in (0, band_offset))
        assert (train + 0.05) / (band + 0.05) >= 3, f"scale={scale}"


def create_station_layout():
    """Adds a station in the middle of `LONG_LAYOUT`, and a block 80 km to each side of it."""
    layout = copy.deepcopy(LONG_LAYOUT)
    layout["blocks"][1300]["station"] = "Central Station"
    for name, y_m in [("north", 80_000), ("south", -80_000)]:
        ends = [{"name": f"{name}{i}", "x_m": 520_000 + 400 * i, "y_m": y_m} for i in range(2)]
        layout["boundaries"] += ends
        links = [[end["name"] for end in ends]]
        layout["blocks"].append({"name": name, "length_m": 400, "links": links})
    return layout


@pytest.mark.parametrize("layout", [create_station_layout()], ids=["station"])
def test_a_station_s_name_in_the_overview_hides_no_train(cluster, page):
    page.set_viewport_size(SMALL_SCREEN)
    with cluster.connect_client() as client:
        register_trains(client, [5200, 5202])
    expect(page.locator("#counts")).to_contain_text("2 running")
    # Each of the two positions of the name has a train in its middle.
    open_address(page, "x=520200&y=0&scale=0.0005")
    for train, offset in enumerate([40j, -40j]):
        expect_click_selects(page, offset, f"Train {train}")
        assert read_pixel(page, offset) == RUNNING_COLOR
    expect_click_selects(page, 20 + 40j, "Station Central Station")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no free position is nearest to an enclosed train"
)
@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_a_train_with_close_neighbours_on_all_sides_has_a_flag(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [12, 2, 10, 14, 22])
    expect(page.locator("#counts")).to_contain_text("5 running")
    open_address(page, "x=600&y=0&scale=0.1")
    assert "0" in [text[0] for text in page.evaluate(READ_FRAME)[0]]
