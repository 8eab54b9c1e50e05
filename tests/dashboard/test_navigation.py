"""The dashboard's search, keys and address."""

import copy
import re
from urllib.parse import parse_qsl, urlsplit

import pytest
from dashboard_support import (
    LAYOUT,
    PARALLEL_LAYOUT,
    READ_FRAME,
    SMALL_SCREEN,
    create_deadlock,
    impose_restrictions,
    open_address,
    register_trains,
    search_for,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import commands


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_shared_address_restores_the_selection_and_the_viewport(page):
    page.get_by_label("Train, station or block").fill("3-1")
    expect(page.locator("#matches .link").first).to_have_text("H3-1")
    expect(page.locator("#matches .link").nth(1)).to_have_text("H3-10")
    page.keyboard.press("Enter")
    page.wait_for_url(re.compile(r"#block=H3-1&x=600\.0&y=0\.0"))
    for key in ("+", "ArrowRight", "ArrowUp"):
        page.locator("#map").press(key)
    page.wait_for_url(re.compile(r"&y=[1-9]"))
    fragment = urlsplit(page.url).fragment
    assert float(dict(parse_qsl(fragment))["x"]) > 600
    expected_texts = page.evaluate(READ_FRAME)[0]

    open_address(page, fragment)
    expect(page.locator("#selection h2 span")).to_have_text("Block H3-1")
    texts = page.evaluate(READ_FRAME)[0]
    assert "H3-1" in [text[0] for text in texts]
    assert texts == [pytest.approx(text, abs=0.5) for text in expected_texts]

    open_address(page, "block=absent&x=east&y=0&scale=-1")
    expect(page.locator("#selection")).to_contain_text("This block does not exist")


def test_works_by_keyboard_and_keeps_focus_and_rows_in_place(cluster, page):
    for key in ["/", *"koln", "ArrowDown", "Enter"]:
        page.keyboard.press(key)
    expect(page.locator("#selection")).to_contain_text(re.compile("Köln Süd.Blocks: Yard, Siding"))
    with cluster.connect_client() as client:
        create_deadlock(client)
        dispatcher = impose_restrictions(client, [commands.Closure((block,)) for block in (0, 7)])
        rows = page.locator("#restrictions li")
        expect(rows).to_have_count(2)
        for key in ["Tab"] * 3:
            page.keyboard.press(key)
        expect(page.locator("#map")).to_be_focused()
        for key in ["Tab"] * 4 + ["End"]:
            page.keyboard.press(key)
        link = rows.get_by_role("button", name="#1")
        expect(link).to_be_focused()
        expected_box = link.bounding_box()
        client.execute_command(dispatcher, commands.Lift(0), TIMEOUT_S)
    expect(rows.first).to_have_class("obsolete")
    expect(link).to_be_focused()
    page.keyboard.press("Enter")
    expect(page.locator("#selection h2")).to_contain_text("Restriction 1")

    link.hover()
    for key in ("m", "Enter"):
        page.keyboard.press(key)
    expect(page.locator("#selection h2")).to_contain_text(re.compile("Block|Train"))
    assert link.bounding_box() == expected_box
    page.locator("h1").hover()
    expect(rows).to_have_count(1)


@with_long_lifetimes
def test_a_shared_address_shows_a_train_that_has_left_its_viewport(cluster, page):
    with cluster.connect_client() as client:
        create_deadlock(client)
    expect(page.locator("#standing li")).to_have_count(3)
    open_address(page, "train=0&x=2600&y=0&scale=2")
    page.wait_for_url(re.compile(r"#train=0&x=600\.0&y=0\.0&scale=2\.0"))


def test_keys_and_back_work_after_a_search(page):
    title = page.locator("#selection h2")
    for name in ("West", "Depot"):
        search_for(page, name)
        expect(title).to_contain_text(f"Block {name}")
    page.keyboard.press("m")
    expect(page.locator("#map")).to_be_focused()
    search_for(page, "Yard")
    expect(title).to_contain_text("Block Yard")
    page.keyboard.press("Escape")
    expect(title).to_have_text("Nothing selected")
    for expected in ("Block Yard", "Block Depot", "Block West", "Nothing selected"):
        page.go_back()
        expect(title).to_contain_text(expected)
    page.go_forward()
    expect(title).to_contain_text("Block West")


def test_search_accepts_other_spellings(cluster, page):
    with cluster.connect_client() as client:
        dispatcher = client.add_dispatcher(0)
        for command in [
            commands.NameTrain(0, "IC 204"),
            commands.NameTrain(1, "Straßenbahn"),
            commands.Impose(0, commands.StopAll()),
        ]:
            client.execute_command(dispatcher, command, TIMEOUT_S)
    expect(page.locator("#stop-banner")).to_be_visible()
    for query, expected in [
        ("Koeln Sued", "Köln Süd"),
        ("koln sud", "Köln Süd"),
        ("strasse", "Straßenbahn"),
        ("ic204", "IC 204"),
        ("ic 204", "IC 204"),
    ]:
        page.get_by_label("Train, station or block").fill(query)
        assert expected in page.locator("#matches").inner_text(), f"query={query}"


def test_an_address_needs_no_scale(page):
    page.set_viewport_size(SMALL_SCREEN)
    open_address(page, "x=2600&y=-30")
    page.wait_for_url(re.compile("scale="))
    assert "#x=2600.0&y=-30.0&" in page.url
    assert "Depot" in [text[0] for text in page.evaluate(READ_FRAME)[0]]


def create_punctuated_layout():
    layout = copy.deepcopy(LAYOUT)
    for block, name in enumerate(["H26", "H2-6", "H2-60", "A1", "A-1", "B-204"]):
        layout["blocks"][block]["name"] = name
    layout["blocks"][7]["station"] = "Köln-Mülheim"
    return layout


def read_first_match(page, query):
    page.get_by_label("Train, station or block").fill(query)
    return page.locator("#matches p").first.inner_text()


with_punctuation = pytest.mark.parametrize("layout", [create_punctuated_layout()], ids=["names"])


@with_punctuation
def test_search_ignores_the_kind_of_a_separator(page):
    expected = dict.fromkeys(["Köln Mülheim", "koeln - muelheim"], "Köln-Mülheim station")
    expected |= {"köln-süd": "Köln Süd station", "h2 6": "H2-6", "h2/6": "H2-6", "h26": "H26"}
    expected |= {"a-1": "A-1 in Köln Süd", "a1": "A1"}
    assert {query: read_first_match(page, query) for query in expected} == expected


@with_punctuation
@with_long_lifetimes
def test_search_takes_a_number_for_a_restriction_or_for_a_train_s_name(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [0, 2])
        dispatcher = client.add_dispatcher(0)
        for command in [
            commands.NameTrain(0, "IC 2"),
            commands.NameTrain(2, "RE 1"),
            commands.Impose(5, commands.StopAll()),
        ]:
            client.execute_command(dispatcher, command, TIMEOUT_S)
    expect(page.locator("#stop-banner")).to_be_visible()
    # Only trains 0 and 1 are registered.
    expected = {"2": "Train 0 “IC 2”", "train 2": "Train 2", "1": "Train 1", "#1": "Train 1"}
    expected |= dict.fromkeys(["#5", "restriction 5"], "#5 restriction")
    assert {query: read_first_match(page, query) for query in expected} == expected
    search_for(page, "#5")
    expect(page.locator("#selection")).to_contain_text(re.compile("Restriction 5.Stop of all"))
