"""The dashboard's lists and banners."""

import re
import signal
import time

import pytest
from dashboard_support import (
    CLOSURE_COLOR,
    COUNT_PIXELS,
    MARKUP_NAME,
    PARALLEL_LAYOUT,
    SMALL_SCREEN,
    fetch_api,
    impose_restrictions,
    open_address,
    register_trains,
    report_states,
    search_for,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import SensorState, commands


def test_shows_a_new_closure_and_a_stop_of_all_trains(cluster, page):
    expect(page.locator("#restrictions")).to_contain_text("None")
    assert page.evaluate(COUNT_PIXELS, CLOSURE_COLOR) == 0
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.Closure((3, 4)), commands.StopAll()])
    expect(page.locator("#restrictions li").first).to_have_text(
        f"Closure of {MARKUP_NAME} +1#0 · dispatcher 1"
        f"NOT PROTECTED: {MARKUP_NAME} has no valid report"
    )
    expect(page.locator("#stop-banner")).to_be_visible()
    page.evaluate("() => new Promise(requestAnimationFrame)")
    assert page.evaluate(COUNT_PIXELS, CLOSURE_COLOR) > 100

    page.locator("#restrictions").get_by_role("button", name="+1").click()
    expect(page.locator("#selection")).to_contain_text(f"Blocks: {MARKUP_NAME}, Yard")
    open_address(page, "restriction=7")
    expect(page.locator("#selection")).to_contain_text("does not exist, or was lifted")


def test_shows_names_and_reasons_as_text_and_a_reserved_block(cluster, page):
    with cluster.connect_client() as client:
        sensor, giver = client.add_sensor(0), client.add_train(1)
        sensor.report_state(SensorState.OCCUPIED)
        client.wait_for_answers(sensor, timeout_s=TIMEOUT_S)
        giver.send_registration([0])
        client.wait_for_answers(giver, timeout_s=TIMEOUT_S)
        first, second = client.add_dispatcher(0), client.add_dispatcher(1)
        handover = commands.PermitPassage(0, (0,), 20, None, 1)
        for dispatcher, command in [
            (first, handover),
            (second, handover),
            (first, commands.NameTrain(0, "<b>IC\u200b7")),
            (first, commands.ImposeWithReason(1, commands.StopAll(), MARKUP_NAME)),
        ]:
            client.execute_command(dispatcher, command, TIMEOUT_S)
        giver.send_move([])
        client.wait_for_answers(giver, timeout_s=TIMEOUT_S)
    expect(page.locator("#restrictions")).to_contain_text(f"Reason: “{MARKUP_NAME}”")
    selection = page.locator("#selection")
    search_for(page, "West")
    expect(selection).to_contain_text("Reserved for train 0")
    search_for(page, "<b>ic")
    expect(selection.locator("h2 span")).to_have_text("Train 0")
    search_for(page, "West")
    selection.get_by_role("button", name="train 0").click()
    expect(selection).to_contain_text(r"Train 0 “<b>IC\u{200b}7”")
    expect(selection).to_contain_text("Passage on: West")
    assert page.locator("img, aside b").count() == 0


def test_banners_move_no_panel(cluster, page):
    def measure_panels():
        return [page.locator(name).bounding_box() for name in ("#selection", "#restrictions")]

    expected_boxes = measure_panels()
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.StopAll()])
    expect(page.locator("#stop-banner")).to_be_visible()
    page.route("**/api/**", lambda route: route.abort())
    expect(page.locator("#stale-banner")).to_be_visible()
    assert measure_panels() == expected_boxes


@with_long_lifetimes
def test_keeps_a_row_s_elements_when_it_is_held_or_becomes_obsolete(cluster, page):
    with cluster.connect_client() as client:
        dispatcher = impose_restrictions(client, [commands.Closure((0,))])
        row = page.locator("#restrictions li")
        link = row.get_by_role("button", name="#0").element_handle()
        page.locator("#restrictions h2").hover()
        expect(row).to_have_attribute("style", re.compile("height"))
        assert link.evaluate("link => link.isConnected")
        client.execute_command(dispatcher, commands.Lift(0), TIMEOUT_S)
    expect(row).to_have_class("obsolete")
    assert link.evaluate("link => link.isConnected")


@with_long_lifetimes
def test_shows_a_closure_as_in_force_only_if_its_track_is_clear(cluster, page):
    def fetch_time_ms():
        return fetch_api(page, "state").json()["railway"]["time_ms"]

    # A report counts only if its logical time is later than that of the observer's first frame.
    started_at_ms = fetch_time_ms()
    wait_until(lambda: fetch_time_ms() > started_at_ms + 2000)
    row = page.locator("#restrictions li")
    with cluster.connect_client() as client:
        sensors = [client.add_sensor(block) for block in range(2)]
        report_states(client, sensors, {0: SensorState.CLEAR, 1: SensorState.OCCUPIED})
        train = client.add_train(0)
        train.send_registration([2])
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        impose_restrictions(client, [commands.Closure((0, 1))])
        expect(row).to_contain_text("NOT YET IN FORCE: Bridge is held")
        train.send_move([])
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        expect(row).to_contain_text("NOT PROTECTED: Bridge is occupied")
        report_states(client, sensors, {0: SensorState.CLEAR, 1: SensorState.CLEAR})
        expect(row).to_have_text("Closure of West +1#0 · dispatcher 1In force")

        # A held row must show all of a warning that needs a further line.
        page.locator("#restrictions").evaluate("panel => { panel.style.width = '15rem' }")
        page.locator("#restrictions h2").hover()
        expect(row).to_have_attribute("style", re.compile("height"))
        initial_height = row.bounding_box()["height"]
        report_states(client, sensors, {1: SensorState.DISTURBED})
    expect(row).to_contain_text("NOT PROTECTED: Bridge has no valid report")
    assert row.evaluate("row => row.scrollHeight <= row.clientHeight")
    assert row.bounding_box()["height"] > initial_height


@pytest.mark.parametrize(
    "parameters", ["report_interval_ms = 500\nreport_max_age_ms = 3000"], ids=["short"]
)
def test_a_clear_from_before_an_outage_puts_no_closure_in_force(cluster, page):
    def fetch_railway():
        return fetch_api(page, "state").json()["railway"]

    def list_states(railway):
        return [restriction["track"]["state"] for restriction in railway["restrictions"]]

    def is_in_force():
        report_states(client, sensors, {0: SensorState.CLEAR})
        return list_states(fetch_railway()) == ["clear"]

    with cluster.connect_client() as client:
        sensors = [client.add_sensor(0)]
        impose_restrictions(client, [commands.Closure((0,))])
        wait_until(is_in_force)
    for process in cluster.processes:
        process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    resumed_at_ms = time.time() * 1000
    for process in cluster.processes:
        process.send_signal(signal.SIGCONT)
    wait_until(lambda: fetch_railway()["time_ms"] >= resumed_at_ms)
    assert list_states(fetch_railway()) == ["unknown"]


@with_long_lifetimes
def test_stays_live_while_the_mouse_button_is_held(cluster, page):
    page.locator("#alarms .link").first.hover()
    page.mouse.down()
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.StopAll()])
    expect(page.locator("#stop-banner")).to_be_visible()
    expect(page.locator("#age")).to_contain_text("Live")


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_a_small_screen_shows_unprotected_closures_and_the_end_of_a_chain(cluster, page):
    page.set_viewport_size({"width": 1280, "height": 720})
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.SpeedLimit((9,), 40)] * 10 + [commands.Closure((4,))])
        trains, _ = register_trains(client, [0, 2, 4, 6])
        for index, train in enumerate(trains):
            train.send_move([2 * index, 2 * index + 2])
        client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    expect(page.locator("#restrictions").get_by_text("NOT PROTECTED:")).to_be_in_viewport(ratio=1)
    expect(page.locator("#restrictions h2")).to_contain_text("1 NOT PROTECTED of 11")
    search_for(page, "0")
    expect(page.locator("#selection").get_by_text("H3-4 is closed by").first).to_be_in_viewport(
        ratio=1
    )


@with_long_lifetimes
def test_a_block_s_panel_shows_its_sensor_beside_its_alarm(cluster, page):
    page.set_viewport_size(SMALL_SCREEN)
    with cluster.connect_client() as client:
        report_states(client, [client.add_sensor(0)], {0: SensorState.OCCUPIED})
    search_for(page, "West")
    expect(page.locator("#selection")).to_contain_text("Occupied without a holder")
    assert "Sensor: occupied" in page.locator("#selection").inner_text()
