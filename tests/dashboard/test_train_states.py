"""Where the dashboard says that a train is, and why it waits."""

import contextlib
import re
import time
from urllib.parse import urlsplit

import pytest
from dashboard_support import (
    MARKUP_NAME,
    RUNNING_PATH,
    create_deadlock,
    create_running_train,
    fetch_api,
    impose_restrictions,
    register_trains,
    report_states,
    request_path,
    run_observer,
    run_vumara,
    search_for,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import SensorState, commands


def test_shows_why_a_train_waits_and_markup_as_text(cluster, page):
    with cluster.connect_client() as client:
        create_deadlock(client)
    expect(page.locator("#cycles")).to_contain_text("Trains 1 → 2 → 1")
    expect(page.locator("#alarms li").first).to_have_text("DepotSensor disturbed")

    search_for(page, "0")
    selection = page.locator("#selection")
    expected_chain = [
        r"Train 0Waiting (≥ )?\d+ sTunnel is held by train 1",
        rf"Train 1Waiting (≥ )?\d+ s{re.escape(MARKUP_NAME)} is held by train 2",
        r"Train 2Waiting (≥ )?\d+ sTunnel is held by train 1",
    ]
    expect(selection.locator("li")).to_have_text([re.compile(text) for text in expected_chain])
    expect(selection).to_contain_text("Deadlock")
    selection.get_by_role("button", name="train 2", exact=True).click()
    expect(selection.locator("h2")).to_contain_text("Train 2")

    search_for(page, "<IMG")
    expect(selection.locator("h2")).to_contain_text(f"Block {MARKUP_NAME}")
    expect(selection).to_contain_text("Held by train 2")
    assert page.locator("img, aside b").count() == 0

    # The search has centred the map on that block, so train 2 is in the middle.
    page.locator("#map").click()
    expect(selection.locator("h2")).to_contain_text("Train 2")
    search_for(page, "99999")
    expect(page.locator("#matches")).to_have_text("No train, station or block matches.")


def test_shows_no_cycle_while_the_trains_may_still_clear_the_awaited_blocks(cluster, page):
    with cluster.connect_client() as client:
        sensors = [client.add_sensor(block) for block in range(8)]
        for sensor in sensors:
            sensor.report_state(SensorState.OCCUPIED)
        client.wait_for_answers(*sensors, timeout_s=TIMEOUT_S)
        trains = [client.add_train(index) for index in range(2)]
        paths = [[0, 2, 4, 6, 8], [8, 10, 12, 14, 0]]
        for train, path in zip(trains, paths, strict=True):
            train.send_registration(path[:-1])
        client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
        for train, path in zip(trains, paths, strict=True):
            train.send_move(path)
        client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    expect(page.locator("#standing li")).to_contain_text(["held by train", "held by train"])
    assert "None" in page.locator("#cycles").inner_text()


def test_shows_a_train_s_authority_and_keeps_its_waiting_time(cluster, observer, page):
    def fetch_since():
        return page.request.get(f"{url}api/trains/0").json()["chain"][0]["since"]

    url = page.url.partition("#")[0]
    selection = page.locator("#selection")
    with cluster.connect_client() as client:
        dispatcher = impose_restrictions(client, [commands.SpeedLimit((1,), 40)])
        train = create_deadlock(client)[0]
        search_for(page, "0")
        expect(selection).to_contain_text(
            "Position: BridgeAuthority ends after: BridgeSpeed limit: 40 km/h from Bridge"
        )
        expect(selection.locator("li").first).to_contain_text("Waiting")
        expected_since = fetch_since()
        stop = commands.Impose(1, commands.StopAll())
        for command, expected in [(stop, "Stopped"), (commands.Lift(1), "Waiting")]:
            client.execute_command(dispatcher, command, TIMEOUT_S)
            train.send_move([2, 4])
            client.wait_for_answers(train, timeout_s=TIMEOUT_S)
            expect(selection.locator("li").first).to_contain_text(expected)
    assert fetch_since() == expected_since

    expect(selection.locator("li").first).to_contain_text(re.compile(r"Waiting \D*([89]|\d\d+) s"))
    observer.kill()
    observer.wait()
    expect(page.locator("#age")).to_contain_text("Stale")
    with run_observer(cluster, urlsplit(url).netloc):
        expect(page.locator("#age")).to_contain_text("Live")
        # The restarted observer samples its log, so the time is a little late, and is not "now".
        assert fetch_since()["time_ms"] - expected_since["time_ms"] < 6000


@with_long_lifetimes
def test_shows_how_far_a_train_may_go_and_where_it_may_be(cluster, page):
    selection = page.locator("#selection")
    search_for(page, "0")
    with cluster.connect_client() as client:
        train, sensors, states = create_running_train(client)
        expect(selection).to_contain_text("ends after: Siding, 2,000 m beyond its block")
        request_path(client, train, sensors, RUNNING_PATH, states | {2: SensorState.OCCUPIED})
        expect(selection).to_contain_text("ends after: Bridge, 400 m beyond its block")

        states |= {0: SensorState.CLEAR, 3: SensorState.DISTURBED}
        request_path(client, train, sensors, RUNNING_PATH, states)
        expect(selection).to_contain_text(f"Position: unknown, perhaps {MARKUP_NAME}")
        impose_restrictions(client, [commands.StopAll()])
        request_path(client, train, sensors, RUNNING_PATH, states)
    expect(selection).to_contain_text("Authority: none, it must not move")


@pytest.mark.parametrize("parameters", ["permission_lifetime_ms = 3000"], ids=["short"])
def test_a_train_that_only_opens_sessions_has_no_contact(cluster, page):
    def fetch_view():
        return fetch_api(page, "trains/0").json()["chain"][0]

    def fetch_height():
        return fetch_api(page, "state").json()["railway"]["height"]

    with cluster.connect_client() as client:
        height = create_running_train(client)[0].certificate.answer.height
    wait_until(lambda: fetch_height() >= height and fetch_view()["state"] == "silent")
    expect(page.locator("#standing li")).to_contain_text("No contact")
    expected_view = fetch_view()
    with cluster.connect_client() as client:
        train = client.add_train(0)
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        height = train.certificate.answer.height
    wait_until(lambda: fetch_height() >= height)
    for field in ("state", "last_answer_ms"):
        assert fetch_view()[field] == expected_view[field]


@with_long_lifetimes
def test_a_stop_hides_no_wait_for_cycle(cluster, page):
    with cluster.connect_client() as client:
        trains = create_deadlock(client)
        impose_restrictions(client, [commands.StopAll(), commands.StopBlocks((2,))])
        for train, path in zip(trains, [[2, 4], [4, 6], [7, 5]], strict=True):
            train.send_move(path)
        client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    expect(page.locator("#counts")).to_contain_text("3 stopped")
    assert "Trains 1 → 2 → 1" in page.locator("#cycles").inner_text()


@with_long_lifetimes
def test_an_occupancy_ahead_of_a_train_is_an_alarm_that_outlasts_it(cluster, page):
    alarm = page.locator("#alarms li").first
    with cluster.connect_client() as client:
        _, sensors, _ = create_running_train(client)
        report_states(client, sensors, {1: SensorState.OCCUPIED, 4: SensorState.OCCUPIED})
        expect(alarm).to_have_text("YardOccupied ahead of its train")
        report_states(client, sensors, {4: SensorState.CLEAR})
    expect(alarm).to_have_text("YardWas occupied ahead of a train")
    assert "Bridge" not in page.locator("#alarms").inner_text()


@with_long_lifetimes
def test_every_short_occupancy_ahead_of_a_train_is_an_alarm(cluster, page):
    with cluster.connect_client() as client:
        _, sensors, _ = create_running_train(client)
        # Frames are 250 ms apart, and each occupancy lasts for one round trip.
        for block in range(2, 6):
            report_states(client, sensors, {block: SensorState.OCCUPIED})
            report_states(client, sensors, {block: SensorState.CLEAR})
        # The train's front enters the next block, which is no alarm.
        report_states(client, sensors, {1: SensorState.OCCUPIED})
        report_states(client, sensors, {0: SensorState.CLEAR})
    alarms = page.locator("#alarms li").filter(has_text="ahead of")
    expect(alarms).to_have_text([re.compile("Was occupied ahead of a train")] * 4)
    assert "Bridge" not in page.locator("#alarms").inner_text()


def send_move(client, train, path):
    train.send_move(path)
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)


@with_long_lifetimes
def test_shows_the_queue_for_a_block(cluster, page):
    selection = page.locator("#selection")
    with (
        cluster.connect_client() as client,
        cluster.connect_client() as idle_client,
        cluster.connect_client() as console,
    ):
        dispatcher = impose_restrictions(console, [commands.Closure((1,))])
        trains, _ = register_trains(client, [0, 5])
        # A train whose client is polled would repeat its request after each command.
        trains[1] = idle_client.add_train(1)
        report_states(client, {1: client.add_sensor(1)}, {1: SensorState.CLEAR})

        def is_queued():
            """Renews the tickets, which last 8 s. Only train 0 asks while the block is open."""
            send_move(client, trains[0], [0])
            send_move(idle_client, trains[1], [5, 3])
            console.execute_command(dispatcher, commands.Lift(0), TIMEOUT_S)
            send_move(client, trains[0], [0, 2])
            is_shown = False
            with contextlib.suppress(AssertionError):
                expect(selection).to_contain_text(expected, timeout=4000)
                is_shown = True
            console.execute_command(
                dispatcher, commands.Impose(0, commands.Closure((1,))), TIMEOUT_S
            )
            return is_shown

        search_for(page, "0")
        expected = re.compile(
            "Bridge is queued for train 1, which asked earlier.*Position 2 in the queue for: Bridge"
        )
        wait_until(is_queued)
        search_for(page, "Bridge")
        expected = "No train holds it.Queue: train 1, train 0"
        wait_until(is_queued)


@with_long_lifetimes
def test_shows_recalls_and_yield_orders_and_a_cycle_through_one(cluster, page):
    selection, cycles = page.locator("#selection"), page.locator("#cycles")
    search_for(page, "0")
    with cluster.connect_client() as client:
        train, _, _ = create_running_train(client)
        dispatcher = client.add_dispatcher(0)
        client.execute_command(dispatcher, commands.Yield(0, 1), TIMEOUT_S)
        send_move(client, train, [0, 2])
        expect(selection).to_contain_text("Bridge is recalled, and not yet given back")
        expect(selection).to_contain_text("Yield order: Bridge until the order is withdrawn")
        send_move(client, train, [0])
        send_move(client, train, [0, 2])
        expect(selection).to_contain_text("Ordered to yield Bridge until the order is withdrawn")
        assert "None" in cycles.inner_text()

        # The leader is behind the train that yields to it.
        report_states(client, {7: client.add_sensor(7)}, {7: SensorState.OCCUPIED})
        leader = client.add_train(1)
        leader.send_registration([14])
        client.wait_for_answers(leader, timeout_s=TIMEOUT_S)
        client.execute_command(dispatcher, commands.Yield(0, 1, 1), TIMEOUT_S)
        send_move(client, leader, [14, 0, 2])
    expect(selection).to_contain_text("Ordered to yield Bridge to train 1")
    expect(cycles).to_contain_text("Trains 0 → 1 → 0")


@with_long_lifetimes
def test_a_stop_that_prevents_an_extension_is_not_shown_as_a_closure(cluster, page):
    with cluster.connect_client() as client:
        train, sensors, _ = create_running_train(client)
        impose_restrictions(client, [commands.StopBlocks((0,))])
        states = {0: SensorState.CLEAR, 1: SensorState.OCCUPIED}
        for path in ([0, 2], [0, 2, 4]):
            request_path(client, train, sensors, path, states)
    expect(page.locator("#standing li")).to_contain_text(
        "no extension under the stop of restriction 0"
    )


@with_long_lifetimes
def test_a_failed_sensor_under_a_train_hides_neither_its_front_nor_its_cycle(cluster, page):
    selection = page.locator("#selection")
    search_for(page, "0")
    with cluster.connect_client() as client:
        train, sensors, states = create_running_train(client)
        states |= {1: SensorState.DISTURBED, 2: SensorState.OCCUPIED}
        request_path(client, train, sensors, RUNNING_PATH, states)
        expect(selection).to_contain_text("unknown, perhaps TunnelAuthority ends after: Siding")
        expect(selection).to_contain_text("Train 0Running")

        states = {0: SensorState.OCCUPIED, 1: SensorState.DISTURBED}
        request_path(client, train, sensors, [0, 2], states)
        other = client.add_train(1)
        other.send_registration([5])
        client.wait_for_answers(other, timeout_s=TIMEOUT_S)
        send_move(client, train, [0, 2, 4])
        send_move(client, other, [5, 3])
    expect(page.locator("#cycles")).to_contain_text("Trains 0 → 1 → 0")


@with_long_lifetimes
def test_a_stop_ahead_is_a_stop_order_and_revoked_keys_end_no_authority(cluster, page):
    selection = page.locator("#selection")
    search_for(page, "0")
    with cluster.connect_client() as client:
        train, _, _ = create_running_train(client)
        impose_restrictions(client, [commands.StopBlocks((6,))])
        send_move(client, train, [*RUNNING_PATH, 12])
        expect(selection).to_contain_text("Depot is under a stop order, restriction 0")
    for dispatcher, status in [(2, 4), (3, 0)]:
        options = (f"--dispatcher={dispatcher}", f"--timeout-s={TIMEOUT_S}")
        run_vumara(
            cluster, "dispatch", *options, "revoke-keys", "train", "0", expected_status=status
        )
    time_ms = 1000 * time.time()
    wait_until(lambda: fetch_api(page, "state").json()["railway"]["time_ms"] > time_ms)
    assert fetch_api(page, "trains/0").json()["chain"][0]["permitted_count"] == len(RUNNING_PATH)
