"""What the dashboard shows of a restriction's effect on trains and track."""

import pytest
from dashboard_support import (
    AUTHORITY_COLOR,
    COUNT_PIXELS,
    LAYOUT,
    RUNNING_PATH,
    create_running_train,
    fetch_api,
    impose_restrictions,
    open_address,
    register_trains,
    report_states,
    request_path,
    run_vumara,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import SensorState, commands

STOP_COLOR = [0x9C, 0x14, 0x38]


def list_permitted_links(page):
    return [link for link, flags in enumerate(fetch_api(page, "link-flags").body()) if flags & 16]


@with_long_lifetimes
@pytest.mark.parametrize("cause", ["closure", "standing_train"])
def test_a_passing_train_hides_no_lasting_cause(cluster, page, cause):
    with cluster.connect_client() as client:
        trains, sensors = register_trains(client, [0, 2, 8])
        report_states(client, {2: client.add_sensor(2)}, {2: SensorState.CLEAR})
        restriction = commands.Closure((3,)) if cause == "closure" else commands.StopTrain(2)
        impose_restrictions(client, [restriction])
        expected = {
            "closure": "is closed by restriction 0",
            "standing_train": "Yard is held by train 2",
        }[cause]
        open_address(page, "train=0")

        def is_cause_named():
            report_states(client, sensors, dict.fromkeys(sensors, SensorState.OCCUPIED))
            trains[0].send_move([0, 2, 4, 6, 8], [0, 4])
            trains[1].send_move([2])
            trains[2].send_move([8])
            client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
            return expected in page.locator("#selection").text_content()

        wait_until(is_cause_named)
    expect(page.locator("#selection")).not_to_contain_text("held by train 1")


@with_long_lifetimes
def test_green_ends_where_the_authority_does(cluster, page):
    with cluster.connect_client() as client:
        train, sensors, states = create_running_train(client)
        wait_until(lambda: list_permitted_links(page) == [0, 1, 2, 3, 4, 5])
        wait_until(lambda: page.evaluate(COUNT_PIXELS, AUTHORITY_COLOR) > 0)
        impose_restrictions(client, [commands.StopBlocks((1,))])
        request_path(client, train, sensors, RUNNING_PATH, states)
        wait_until(lambda: list_permitted_links(page) == [0])
        wait_until(lambda: page.evaluate(COUNT_PIXELS, AUTHORITY_COLOR) == 0)


@with_long_lifetimes
@pytest.mark.parametrize(
    "stop", [commands.StopTrain(0), commands.StopAll(), commands.StopBlocks((3,))], ids=repr
)
def test_a_train_shows_a_stop_that_it_has_not_received(cluster, page, stop):
    with cluster.connect_client() as client, cluster.connect_client() as console:
        train, sensors, states = create_running_train(client)
        open_address(page, "train=0")
        # `client` is not polled meanwhile, as if it were cut off.
        impose_restrictions(console, [stop])
        own_state = page.locator("#selection .own-state")
        expect(own_state).to_contain_text("Stop ordered by restriction 0, not yet received")
        assert own_state.locator(".good").count() == 0
        request_path(client, train, sensors, RUNNING_PATH, states)
        expect(own_state).not_to_contain_text("not yet received")


def create_station_throat():
    """9 tracks that are 4 m apart, each with a block of 30 m between two of 400 m."""
    positions = [0, 400, 430, 830]
    boundaries = [
        {"name": f"{track}/{step}", "x_m": x_m, "y_m": 4 * track}
        for track in range(9)
        for step, x_m in enumerate(positions)
    ]
    blocks = [
        {
            "name": f"T{track}-{step}",
            "length_m": positions[step + 1] - positions[step],
            "links": [[f"{track}/{step}", f"{track}/{step + 1}"]],
        }
        for track in range(9)
        for step in range(3)
    ]
    return {**LAYOUT, "boundaries": boundaries, "blocks": blocks}


@pytest.mark.parametrize("layout", [create_station_throat()], ids=["throat"])
@pytest.mark.parametrize("block", [12, 13], ids=["long", "short"])
def test_a_stop_between_other_tracks_is_visible_at_every_zoom(cluster, page, block):
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.StopBlocks((block,))])
    for scale in (0.1, 0.2, 0.5, 1):
        open_address(page, f"x=400&y=16&scale={scale}")
        expect(page.locator("#restrictions li")).to_have_count(1)
        page.evaluate("() => new Promise(requestAnimationFrame)")
        assert page.evaluate(COUNT_PIXELS, STOP_COLOR) >= 25, f"scale={scale}"


@with_long_lifetimes
def test_a_closure_is_not_in_force_while_a_passage_admits_a_train(cluster, page):
    row = page.locator("#restrictions li")
    with cluster.connect_client() as client:
        report_states(client, {2: client.add_sensor(2)}, {2: SensorState.CLEAR})
        run_vumara(cluster, "dispatch", "close", "Tunnel", "--id=40", "--timeout-s=60")
        expect(row).to_contain_text("In force")
        passage = ["permit-passage", "1", "--speed-kmh=40", "--closure=40", "Tunnel"]
        for dispatcher, status in [(0, 4), (1, 0)]:
            options = [f"--dispatcher={dispatcher}", "--timeout-s=60"]
            run_vumara(cluster, "dispatch", *passage, *options, expected_status=status)
        expect(row).to_contain_text("NOT IN FORCE: a passage admits train 1 to Tunnel")
