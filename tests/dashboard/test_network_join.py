"""What the control room derives from several areas' reports, which mock observers serve.

W0 --- W1 --- W2 | E0 --- E1 --- E2
"""

import contextlib

import pytest
from dashboard_support import (
    SMALL_SCREEN,
    fetch_api,
    open_address,
    open_page,
    run_control_room,
    search_for,
    wait_until,
)
from mock_observer import (
    CLUSTER_IDS,
    MockObserver,
    create_layout,
    create_report,
    create_train,
    write_network_file,
)
from playwright.sync_api import expect

STALE_AGE_MS = 10_000


class MockArea:
    def __init__(self, observer, name, neighbour, entering_segment):
        self.observer, self.cluster_id = observer, CLUSTER_IDS[name]
        self.layout = create_layout(name[0].upper(), 0)
        border = {"name": "border", "cluster_id": CLUSTER_IDS[neighbour], "position_dm": [0, 0]}
        self.layout["borders"] = [border | {"entering_segments": [entering_segment]}]
        self.layout["link_lengths_dm"] = [3995] * 3
        observer.set_body("layout", self.layout)
        self.set_report()

    def set_report(self, trains=(), health=None, **railway):
        report = create_report(self.cluster_id, self.layout, list(trains))
        report["health"] |= health or {}
        report["railway"] |= railway
        self.observer.set_body("report", report)


@pytest.fixture
def west():
    with MockObserver() as observer:
        yield MockArea(observer, "west", "east", 5)


@pytest.fixture
def east():
    with MockObserver() as observer:
        yield MockArea(observer, "east", "west", 0)


@pytest.fixture
def page(browser, tmp_path, west, east):
    write_network_file(tmp_path)
    addresses = {"west": west.observer.address, "east": east.observer.address}
    with contextlib.ExitStack() as stack:
        url = stack.enter_context(run_control_room(tmp_path, addresses))
        page = stack.enter_context(open_page(browser, url))
        expect(page.locator("#areas h2")).to_contain_text("2 of 2 live")
        open_address(page, "train=0")
        yield page


def create_absent_train(train, kind):
    """A train that holds nothing in the area."""
    part = create_train(train, [0], "unregistered", {"kind": kind})
    part["summary"] |= {"front": None, "permitted_count": 0}
    return part | {"path": []}


def create_failure(refusing_count=0, stalled_count=0, age_ms=STALE_AGE_MS):
    replicas = [{"is_refusing": True, "alarms": None}] * refusing_count
    replicas += [{"alarms": ["no_quorum"]}] * stalled_count
    replicas += [{"alarms": None}] * (7 - len(replicas))
    return {"age_ms": age_ms, "fault_margin": -5, "replicas": replicas}


def test_an_occupancy_beyond_a_border_is_an_alarm_once_the_train_is_known_to_be_behind(
    west, east, page
):
    alarms, east_part = page.locator("#alarms li"), create_train(0, [0, 2])
    east.observer.bodies["/v1/blocks/0"] = b'{"alarm": null, "restrictions": []}'
    # West's state is older, so the train may have advanced since.
    west.set_report([create_train(0, [2, 4])], block_flags="000504", time_ms=1900)
    east.set_report([east_part], block_flags="050400")
    expect(page.locator("#selection")).to_contain_text("Further ahead: E0 is occupied")
    assert fetch_api(page, "state").json()["railway"]["alarms"] == []

    west.set_report([create_train(0, [2, 4])], block_flags="000504")
    expect(alarms).to_have_text(["E0Occupied ahead of its train"])
    wait_until(lambda: fetch_api(page, "blocks/3").json().get("alarm") == "occupancy_ahead")
    east.set_report([east_part | {"vacated_segments": [2]}], block_flags="040400")
    expect(alarms).to_have_text([f"E{i}Was occupied ahead of a train" for i in range(2)])
    expect(page.locator("#selection")).to_contain_text("after: E1, 1,198 m beyond its block")


def test_a_removal_in_another_area_stops_a_train_once_it_is_told(west, east, page):
    selection = page.locator("#selection")
    west.set_report([create_train(0, [0, 2])], block_flags="050400")
    for kind in ("removing", "removed"):
        east.set_report([create_absent_train(0, kind)])
        expect(selection).to_contain_text("Not yet told of its removal in: east")
        expect(selection).to_contain_text("Train 0Running")
        east.set_report([create_absent_train(0, kind) | {"is_removal_told": True}])
        expect(selection).to_contain_text("Authority: none, it must not move")


def test_the_authority_beyond_a_border_is_unknown_unless_a_dead_area_permits_nothing(
    west, east, page
):
    selection, east_part = page.locator("#selection"), create_train(0, [0])
    west.set_report([create_train(0, [4])], block_flags="000005")
    unknown, ended = "UnknownIts authority in east", "authority ends at the border of east"
    for trains, health, lifetime_ms, expected in [
        ([], create_failure(), 5000, unknown),
        ([], create_failure(3), 20_000, ended),
        ([east_part], create_failure(3), 3_600_000, unknown),
        ([east_part], create_failure(3), 5000, ended),
    ]:
        east.set_report(trains, health, permission_lifetime_ms=lifetime_ms)
        expect(selection).to_contain_text(expected)


def test_a_train_outside_the_live_areas_is_unknown_while_an_area_is_not_live(east, page):
    expect(page.locator("#selection")).to_contain_text("Not registered")
    east.observer.bodies.clear()
    expect(page.locator("#selection")).to_contain_text("UnknownIt holds nothing in the live areas")
    expect(page.locator("#counts")).not_to_contain_text("unknown")


def test_an_area_is_dead_only_if_its_replicas_show_that(east, page):
    for health, expected in [
        (create_failure(), "CUT OFF"),
        (create_failure(1, 2), "DEAD"),
        (create_failure(1, 1), "CUT OFF"),
        (create_failure(7, age_ms=0), "DEAD"),
        (create_failure(3, age_ms=0), "failing"),
    ]:
        east.set_report(health=health)
        expect(page.locator("#areas tr").last).to_contain_text(expected)


def test_a_train_that_queues_up_to_the_border_of_a_failed_area_waits_for_that(west, east, page):
    reason = {"kind": "held", "block": 1, "holder": 1}
    obstruction = {"reason": reason, "awaited_train": 1, "dependency": {"train": 1, "block": 1}}
    train = create_train(0, [0], "waiting", reason) | {"obstruction": obstruction}
    west.set_report([train | {"awaited_exit": 4}, create_train(1, [2])], block_flags="050500")
    expect(page.locator("#selection li")).to_contain_text(["W1 is held by train 1", "Running"])
    east.observer.bodies.clear()
    expect(page.locator("#selection li")).to_have_count(1)
    expect(page.locator("#selection li")).to_contain_text("It waits for track in east")


def test_a_closure_is_in_force_only_if_its_parts_in_all_areas_are(west, east, page):
    def set_closures(area, tracks):
        closure = {"kind": "closure", "owner": 0, "first_block": 0, "block_count": 1}
        closures = [closure | {"id": key, "track": track} for key, track in tracks.items()]
        area.set_report(restrictions=closures, restriction_count=len(closures))

    clear, rows = {"state": "clear"}, page.locator("#restrictions li")
    set_closures(west, {6: clear, 7: clear})
    set_closures(east, {7: {"state": "held", "block": 0}})
    expect(rows).to_contain_text(
        ["E0 is held", "Clear here, but in east NOT YET IN FORCE: E0 is held", "In force"]
    )
    set_closures(east, {7: clear})
    expect(rows).to_contain_text(["In force"] * 3)
    east.observer.bodies.clear()
    expect(rows).to_contain_text(["Clear here, but in east UNKNOWN", "In force"])


def test_a_train_has_the_names_of_all_areas_and_lists_a_kept_block_apart(west, east, page):
    west.set_report([create_train(1, [0])], block_flags="040000", train_names=[[1, "New"]])
    east.set_report([create_train(1, [0, 2])], block_flags="050400", train_names=[[1, "Old"]])
    selection = page.locator("#selection")

    def is_found():
        search_for(page, "New")
        return "Train 1" in selection.text_content()

    wait_until(is_found)
    expect(selection).to_contain_text("“New / Old”")
    expect(selection).to_contain_text("its rear: E0, E1Also holds, apart from that path: W0")


def test_a_permitted_train_that_does_not_advance_may_stand_before_an_obstacle(west, page):
    west.set_report([create_train(0, [0, 2, 4])], block_flags="050504", time_ms=81_000)
    expect(page.locator("#selection")).to_contain_text("It has not advanced for 80 s")
    expect(page.locator("#selection")).to_contain_text("Position: unknown, perhaps W1")


def test_a_small_screen_shows_a_train_s_own_state_and_reason_first(west, page):
    page.set_viewport_size(SMALL_SCREEN)
    reason = {"kind": "held", "block": 1, "holder": 1}
    obstruction = {"reason": reason, "awaited_train": 1, "dependency": {"train": 1, "block": 1}}
    limits = [{"block": block, "speed_kmh": 40 + block} for block in range(3)]
    details = {"awaited_blocks": [1, 2], "speed_limits": limits}
    train = create_train(0, [0], "waiting", reason) | {"obstruction": obstruction}
    west.set_report([train | {"details": details}, create_train(1, [2])], block_flags="050500")
    selection = page.locator("#selection")
    expect(selection).to_contain_text("Last of 2 trains")
    own_row, chain_end = selection.locator("li").first, selection.locator(".chain-end")
    expect(own_row).to_have_text("Train 0Waiting 1 sW1 is held by train 1")
    assert own_row.bounding_box()["y"] < chain_end.bounding_box()["y"]
    for element in (own_row, chain_end):
        expect(element).to_be_in_viewport(ratio=1)


def test_a_stop_in_several_areas_takes_one_row(west, east, page):
    page.set_viewport_size(SMALL_SCREEN)
    stop = {"kind": "stop_train", "id": 5, "train": 0, "owner": 0}
    west.set_report(restrictions=[stop, stop | {"id": 6}], restriction_count=2)
    east.set_report(restrictions=[stop, stop | {"id": 6, "train": 1}], restriction_count=2)
    expect(page.locator("#restrictions h2")).to_have_text("Restrictions1 INCOMPLETE of 4")
    rows = page.locator("#restrictions li")
    assert rows.all_text_contents() == [
        "Stop of train 1#6 in east · dispatcher 0Train NOT COVERED: missing in west",
        "Stop of train 0#5 · dispatcher 0In west, east",
        "Stop of train 0#6 in west · dispatcher 0",
    ]
    expect(page.locator("#restrictions p")).to_have_count(0)
    rows.nth(1).get_by_role("button", name="east").click()
    page.wait_for_url(f"**/#restriction={2**32 + 5}&*")


def test_restrictions_take_the_space_of_an_empty_list_of_alarms(west, page):
    page.set_viewport_size(SMALL_SCREEN)
    closure = {"kind": "closure", "owner": 0, "first_block": 0, "block_count": 1}
    closures = [closure | {"id": index, "track": {"state": "clear"}} for index in range(20)]
    west.set_report(restrictions=closures, restriction_count=20)
    rows = page.locator("#restrictions li")
    expect(rows).to_have_count(20)
    expect(rows.nth(7)).to_be_in_viewport(ratio=1)
    alarms = [{"kind": "silent", "block": block} for block in range(3)]
    west.set_report(restrictions=closures, restriction_count=20, alarms=alarms, alarm_count=3)
    expect(page.locator("#alarms li").nth(2)).to_be_in_viewport(ratio=1)


def test_a_failed_area_s_alarms_and_restrictions_are_listed_as_last_known(west, east, page):
    page.set_viewport_size(SMALL_SCREEN)
    closure = {"kind": "closure", "id": 7, "owner": 0, "first_block": 1, "block_count": 1}
    railway = {"alarms": [{"kind": "disturbed", "block": 2}], "alarm_count": 1}
    railway |= {"restrictions": [closure | {"track": {"state": "clear"}}], "restriction_count": 1}
    west.set_report(alarms=[{"kind": "silent", "block": 0}], alarm_count=1)
    alarms, restrictions = page.locator("#alarms li"), page.locator("#restrictions li")
    closure_text, note = "Closure of E1#7 in east · dispatcher 0", "Last known: east is not live"
    for fail_area in (
        east.observer.bodies.clear,
        lambda: east.set_report(health=create_failure(7), **railway),
    ):
        east.set_report(**railway)
        expect(restrictions).to_have_text([f"{closure_text}In force"])
        expect(alarms).to_have_text(["E2Sensor disturbed", "W0Sensor silent"])
        fail_area()
        expect(page.locator("#alarms h2")).to_have_text("Alarms (partial)1")
        expect(restrictions).to_have_text([closure_text + note])
        expect(alarms).to_have_text(["W0Sensor silent", f"E2Sensor disturbed{note}"])


def test_search_finds_borders_and_switches(east, page):
    page.set_viewport_size(SMALL_SCREEN)
    east.layout |= {"digest": "with a switch", "switch_names": [[1, "Point 7"]]}
    east.observer.set_body("layout", east.layout)
    with page.expect_event("load"):
        east.set_report()
    expect(page.locator("#areas h2")).to_contain_text("2 of 2 live")
    search = page.get_by_label("Train, station or block")
    for query, expected_row, expected_block in [
        ("switch point 7", "Point 7 switch in E1, east", "E1"),
        ("border", "border border at W2, west", "W2"),
    ]:
        search.fill(query)
        assert page.locator("#matches p").all_text_contents() == [expected_row]
        search.press("Enter")
        page.wait_for_url(f"**/#block={expected_block}&*")


def test_the_arrow_keys_stop_once_on_each_match(page):
    page.get_by_label("Train, station or block").fill("w")
    for key, expected in [("ArrowDown", f"W{i}") for i in range(3)] + [("ArrowUp", "W1")]:
        page.keyboard.press(key)
        assert page.locator(":focus").text_content() == expected


def create_closure(restriction_id, reason=None):
    closure = {"kind": "closure", "owner": 0, "first_block": 0, "block_count": 1}
    return closure | {"id": restriction_id, "reason": reason, "track": {"state": "clear"}}


def set_restrictions(area, restrictions, unlisted_count=0, **railway):
    count = len(restrictions) + unlisted_count
    area.set_report(restrictions=restrictions, restriction_count=count, **railway)


def test_a_tagged_order_is_in_force_only_with_a_part_in_each_of_its_areas(west, east, page):
    reason, row = "[areas 0x3] [order 1f2e3d4c]", page.locator("#restrictions li").first
    set_restrictions(west, [create_closure(20, reason)])
    expect(row).to_contain_text("INCOMPLETE: missing in east")
    set_restrictions(east, [], unlisted_count=1)
    expect(row).to_contain_text("INCOMPLETE: UNKNOWN in east")
    set_restrictions(east, [create_closure(20, f"Another gang {reason}")])
    expect(page.locator("#restrictions li")).to_contain_text(["missing in east", "missing in west"])
    set_restrictions(east, [create_closure(21, reason)])
    expect(page.locator("#restrictions li")).to_contain_text(["In force"] * 2)
    east.observer.bodies.clear()
    expect(row).to_contain_text("INCOMPLETE: UNKNOWN in east")


def test_an_order_of_0_5_0_needs_another_part(west, east, page):
    closure = create_closure(20, "Flood [order 1f2e3d4c]")
    set_restrictions(west, [closure])
    expect(page.locator("#restrictions li")).to_contain_text("no other area shows its part")
    set_restrictions(east, [closure])
    expect(page.locator("#restrictions li")).to_contain_text(["In force"] * 2)


def test_a_stop_covers_its_train_only_if_no_area_without_it_is_in_reach(west, page):
    stop = {"id": 7, "kind": "stop_train", "train": 0, "owner": 0, "block_count": 0}
    row = page.locator("#restrictions li")
    for path, flags, is_covered in [([0], "050000", True), ([4], "000005", False)] * 2:
        set_restrictions(west, [stop], trains=[create_train(0, path)], block_flags=flags)
        expect(page.locator("#selection")).to_contain_text(f"Position: W{path[0] // 2}")
        expect(row.locator(".critical")).to_have_count(0 if is_covered else 1)
    set_restrictions(west, [stop])
    expect(page.locator("#selection")).to_contain_text("Not registered")
    expect(row).to_contain_text("Train NOT COVERED: missing in east")


def test_an_area_that_is_not_live_makes_only_its_own_trains_and_limits_unknown(west, east, page):
    west.set_report([create_train(0, [2, 4])], block_flags="000504", train_count=20)
    east.set_report([create_train(1, [4])], block_flags="000005", train_count=20)
    expect(page.locator("#counts")).to_contain_text("2 running")
    expect(page.locator("#selection")).to_contain_text("Speed limit: none")
    east.observer.bodies.clear()
    expect(page.locator("#counts")).to_contain_text("without contact1 unknown")
    expect(page.locator("#selection")).to_contain_text("Speed limit: unknown in east")


def test_a_control_room_that_starts_in_an_outage_claims_nothing(browser, tmp_path, west, east):
    write_network_file(tmp_path)
    addresses = {"west": west.observer.address, "east": east.observer.address}
    east.observer.bodies.clear()
    set_restrictions(west, [create_closure(6)])
    with run_control_room(tmp_path, addresses) as url, open_page(browser, url) as page:
        expect(page.locator("#restrictions li")).to_contain_text("In force")
        expect(page.locator("#counts")).to_contain_text("? unknown")
        west.observer.bodies.clear()
        with run_control_room(tmp_path, addresses) as other_url:
            other_page = page.context.browser.new_page()
            other_page.goto(f"{other_url}#train=43")
            expect(other_page.locator("#selection")).to_contain_text("Its state is unknown")
            expect(other_page.locator("#counts")).to_have_text("? unknown")
            other_page.context.close()
