"""The dashboard while replicas or the observer fail."""

import re
import signal
import socket

import pytest
from dashboard_support import (
    SMALL_SCREEN,
    create_deadlock,
    fetch_api,
    search_for,
    wait_until,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect


def test_shows_killed_replicas_and_becomes_stale_without_a_quorum(cluster, page):
    margin, banner = page.locator("#margin"), page.locator("#stale-banner")
    expect(margin).to_have_text("Fault margin at most 2 of 2")
    for index, expected_margin in [(3, 1), (0, 0)]:
        cluster.processes[index].kill()
        expect(page.locator("#replicas tr").nth(1 + index)).to_contain_text("unreachable")
        expect(margin).to_have_text(f"Fault margin at most {expected_margin} of 2")
    expect(banner).to_be_hidden()
    # The notes must not blame the others once those report their broken links.
    wait_until(lambda: "peer_link_down" in fetch_api(page, "state").json()["replicas"][1]["alarms"])
    expect(page.locator("#replicas p")).to_have_text(
        ["Replica 0: unreachable", "Replica 3: unreachable"]
    )

    cluster.processes[5].kill()
    expect(banner).to_be_visible()
    expect(banner).to_contain_text(re.compile("STALE DATA from .* no quorum"))
    expect(margin).to_have_text("Fewer than 5 healthy replicas")
    expect(page.locator("#replicas td.warning")).to_have_text(["○ up, no quorum"] * 4)
    expect(page.locator("#replicas td.critical")).to_have_text(["✕ unreachable"] * 3)
    cluster.kill_replicas()
    cluster.start_replicas()
    expect(banner).to_be_hidden()


@pytest.mark.parametrize("liars", [(2, 5)])
def test_marks_lying_replicas_and_shows_the_true_state(cluster, page):
    def is_margin_exhausted():
        # A liar counts as failed only while it loses votes, which needs requests.
        for _ in range(10):
            trains[0].send_move([2, 4])
            client.wait_for_answers(trains[0], timeout_s=TIMEOUT_S)
        return page.locator("#margin").text_content() == "Fault margin 0 of 2"

    with cluster.connect_client() as client:
        trains = create_deadlock(client)
        wait_until(is_margin_exhausted)
    expect(page.locator("#cycles")).to_contain_text("Trains 1 → 2 → 1")
    rows = page.locator("#replicas tr")
    expect(rows.filter(has=page.locator("td.warning:last-child"))).to_have_text(
        [re.compile("^2"), re.compile("^5")]
    )
    expect(page.locator("#stale-banner")).to_be_hidden()
    # Without requests they lose no further votes.
    expect(page.locator("#margin")).to_have_text("Fault margin 2 of 2")
    expect(rows.filter(has_text="● was outvoted")).to_have_text(
        [re.compile("^2"), re.compile("^5")]
    )


def test_shows_device_ports_that_the_observer_cannot_reach(cluster, request):
    path = cluster.directory / "cluster.toml"
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        path.write_text(re.sub('device = ".*"', f'device = "{address}"', path.read_text(), count=5))
        page = request.getfixturevalue("page")
        expect(page.locator("#margin")).to_have_text("Devices reach fewer than 3 replicas")
        expect(page.locator("#replicas td.warning")).to_have_text(["○ not serving"] * 5)
        expect(page.locator("#replicas h2")).to_contain_text("7 respond, 2 serving, 3 needed")
        expect(page.locator("#replicas")).to_contain_text(f"Replica 4: device port {address}")


def test_becomes_stale_when_the_observer_hangs_or_is_gone(observer, page):
    banner = page.locator("#stale-banner")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        expect(banner).to_be_hidden()
        observer.send_signal(signal_number)
        expect(banner).to_be_visible()
        expect(banner).to_contain_text("The observer does not respond")
        expect(page.locator("#margin")).to_have_text("Fault margin unknown")
        expect(page).to_have_title(re.compile("^STALE"))
        observer.send_signal(signal.SIGCONT)


def test_a_selection_during_an_outage_names_its_item_and_the_cause(observer, page):
    page.set_viewport_size(SMALL_SCREEN)
    selection, cause = page.locator("#selection"), "The observer does not respond."
    observer.send_signal(signal.SIGSTOP)
    for query, title in [("West", "Block West"), ("1", "Train 1")]:
        search_for(page, query)
        expect(selection.locator("h2 span")).to_have_text(title)
        expect(selection.locator("p")).to_have_text(f"Its state is unknown. {cause}")
    observer.send_signal(signal.SIGCONT)
    expect(selection).to_contain_text("Train 1Not registered")
