"""The dashboard across layout changes."""

import contextlib
import json
import re
import socket
from http.client import HTTPConnection
from urllib.parse import urlsplit

from dashboard_support import (
    apply_change,
    create_deadlock,
    fetch_api,
    open_address,
    register_trains,
    run_observer,
    run_process,
    search_for,
    split_east,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect


@with_long_lifetimes
def test_a_page_that_loads_during_a_layout_change_draws_the_new_layout(cluster, page):
    held_routes = []
    old_digest = fetch_api(page, "state").json()["layout_digest"]
    page.route("**/api/stations", lambda route: held_routes.append(route), times=1)
    page.reload()
    wait_until(lambda: page.title() and held_routes)
    split_east(cluster)
    wait_until(lambda: fetch_api(page, "state").json()["layout_digest"] != old_digest)
    held_routes[0].continue_()
    expect(page.locator("#restrictions li")).to_contain_text("Closure of East A +1#7")
    expect(page.locator("#age")).to_contain_text("Live")


@with_long_lifetimes
def test_a_change_resets_no_connection_of_a_loading_page(cluster, observer):
    def fetch_digest():
        with contextlib.closing(HTTPConnection(url.netloc, timeout=TIMEOUT_S)) as connection:
            connection.request("GET", "/api/state")
            return json.load(connection.getresponse())["layout_digest"]

    # It uses no browser: closing a page while the change reloads it can block Playwright forever.
    url = urlsplit(observer.stdout.readline().removeprefix("Dashboard: ").strip())
    old_digest = fetch_digest()
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection:
        connection.sendall(b"GET /main.js HTTP/1.1\r\n")
        split_east(cluster)
        wait_until(lambda: fetch_digest() != old_digest)
        connection.sendall(b"Host: localhost\r\n\r\n")
        assert connection.makefile("rb").readline() == b"HTTP/1.1 200 OK\r\n"


@with_long_lifetimes
def test_changes_keep_waiting_times_and_hide_retired_blocks(cluster, page):
    def fetch_since():
        return fetch_api(page, "trains/0").json()["chain"][0]["since"]

    with cluster.connect_client() as client:
        create_deadlock(client)
    expect(page.locator("#standing li")).to_contain_text(["Waiting"] * 3)
    expected_since = fetch_since()
    train_count = fetch_api(page, "state").json()["railway"]["train_count"]
    apply_change(cluster, "--add-trains=1")
    wait_until(lambda: fetch_api(page, f"trains/{train_count}").ok)
    split_east(cluster)
    expect(page.locator("#restrictions li")).to_contain_text("Closure of East A +1#7")
    assert fetch_since() == expected_since

    open_address(page, "restriction=7")
    expect(page.locator("#selection")).to_contain_text(re.compile("Blocks: East A, East B$"))
    search_for(page, "retired")
    expect(page.locator("#matches")).to_have_text("No train, station or block matches.")
    assert fetch_api(page, "blocks/7").json()["is_retired"]


@with_long_lifetimes
def test_names_a_retired_block_and_its_successors(cluster, page):
    selection = page.locator("#selection")
    open_address(page, "block=East")
    with cluster.connect_client() as client:
        (train,), _ = register_trains(client, [12])
        split_east(cluster)
        expect(selection).to_contain_text(
            re.compile("Block East.Retired.*Successors: East A, East B$")
        )
        train.send_move([12, 14])
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    expect(page.locator("#standing li")).to_contain_text("new route: it asks for East (retired)")
    search_for(page, "Siding")
    expect(selection).to_contain_text(re.compile("Block Siding.Retired.*Its track was removed"))


@with_long_lifetimes
def test_keeps_waiting_times_if_the_layout_changes_while_the_observer_is_down(
    cluster, observer, page
):
    def fetch_since_ms():
        return fetch_api(page, "trains/0").json()["chain"][0]["since"]["time_ms"]

    with cluster.connect_client() as client:
        create_deadlock(client)
    expect(page.locator("#standing li")).to_contain_text(
        [re.compile(r"Waiting \D*([89]|\d\d+) s")] * 3
    )
    expected_since_ms = fetch_since_ms()
    observer.kill()
    observer.wait()
    split_east(cluster)
    with run_observer(cluster, urlsplit(page.url).netloc):
        expect(page.locator("#restrictions li")).to_contain_text("Closure of East A +1#7")
        # The restarted observer samples its log, so the time is a little late.
        assert fetch_since_ms() - expected_since_ms < 6000


@with_long_lifetimes
def test_the_feed_names_no_retired_block(cluster, observer):
    split_east(cluster)
    wait_until(lambda: any(cluster.directory.glob("audit/*.audit")))
    with run_process(cluster.directory, "audit", "export", "--follow", "--cluster=.") as feed:
        lines = map(json.loads, feed.stdout)
        closure = next(it for it in lines if it["kind"] == "imposed" and "East A" in it["blocks"])
    assert closure["blocks"] == ["East A", "East B"]
