"""The control room with observers of other releases, or with defective ones."""

import copy
import gzip
import json
import socket
import subprocess

import pytest
from dashboard_support import (
    fetch_api,
    open_address,
    open_page,
    register_trains,
    run_control_room,
    search_for,
)
from local_cluster import build_programs
from mock_observer import (
    CLUSTER_IDS,
    MockObserver,
    create_layout,
    create_report,
    create_train,
    write_network_file,
)
from playwright.sync_api import expect


@pytest.fixture
def network_directory(tmp_path):
    write_network_file(tmp_path)
    return tmp_path


@pytest.fixture
def west():
    with MockObserver() as observer:
        layout = create_layout("W", 0)
        observer.set_body("layout", layout)
        report = create_report(CLUSTER_IDS["west"], layout, [create_train(0, [0])])
        observer.set_body("report", report)
        yield observer


def test_shows_a_later_release_and_isolates_a_defective_observer(browser, network_directory, west):
    layout = create_layout("E", 0.1) | {"later_field": 1}
    train = create_train(1, [2], "waiting", {"kind": "later_reason"}) | {"later_field": 1}
    report = create_report(CLUSTER_IDS["east"], layout, [train])
    report["railway"] |= {"alarm_count": 1, "alarms": [{"kind": "later_alarm", "block": 2}]}
    closure = {"kind": "closure", "owner": 0, "first_block": 1, "block_count": 1}
    report["railway"] |= {"restriction_count": 1, "unprotected_closure_count": 1}
    track = {"state": "occupied", "block": 1}
    report["railway"]["restrictions"] = [closure | {"id": 7, "track": track}]
    west_report = json.loads(gzip.decompress(west.bodies["/v1/report"]))
    west_report["railway"]["restriction_count"] = 20
    west_report["railway"]["restrictions"] = [
        closure | {"id": index, "track": {"state": "clear"}} for index in range(20)
    ]
    west.set_body("report", west_report)
    defects = {
        "segment=6 is not below count=6": ("railway", "trains", [create_train(1, [6])]),
        "train=2 is not below count=2": ("railway", "trains", [create_train(2, [0])]),
        "block_flags does not have block_count=3": ("railway", "block_flags", "00"),
        "cannot decode /v1/report": ("railway", "trains", "<b>text</b>"),
        "it follows cluster_id": ("health", "cluster_id", CLUSTER_IDS["west"]),
    }
    with (
        MockObserver() as east,
        run_control_room(network_directory, {"west": west.address, "east": east.address}) as url,
        open_page(browser, url) as page,
    ):
        selection = page.locator("#selection")
        search_for(page, "east")
        expect(selection).to_contain_text("its release does not serve /v1/report")
        east.set_body("layout", layout)
        east.set_body("report", report)
        expect(page.locator("#alarms li")).to_have_text("E2later_alarm")
        expect(page.locator("#standing li")).to_have_text("Train 1Waiting 1 slater_reason")
        expect(page.locator("#restrictions h2")).to_contain_text("1 NOT PROTECTED of 21")
        expect(page.locator("#restrictions li").first).to_contain_text("PROTECTED: E1 is occupied")
        search_for(page, "1")
        # 0.1 degrees are 11,119.5 m, and the middle of E1 is 600 m further.
        page.wait_for_url("**/#train=1&x=11719.5&y=0.0&*")

        search_for(page, "east")
        for expected, (section, key, value) in defects.items():
            defective_report = copy.deepcopy(report)
            defective_report[section][key] = value
            east.set_body("report", defective_report)
            expect(selection).to_contain_text(expected)
        expect(page.locator("#counts")).to_have_text(
            "1 running0 waiting0 stopped0 without contact1 unknown"
        )
        assert page.locator("aside b").count() == 0


def test_joins_a_path_that_returns_to_an_area(browser, network_directory, west):
    """The track is W0 | E0 E1 E2 | W2, and the train is in W0."""

    def set_area(observer, name, entering_segments, train, block_flags):
        neighbour_id = CLUSTER_IDS["east" if name == "west" else "west"]
        layout = create_layout(name[0].upper(), 0) | {"digest": f"{name} with borders"}
        layout["borders"] = [
            {
                "name": f"border {index}",
                "cluster_id": neighbour_id,
                "position_dm": [0, 0],
                "entering_segments": [segment],
            }
            for index, segment in enumerate(entering_segments)
        ]
        report = create_report(CLUSTER_IDS[name], layout, [train])
        report["railway"]["block_flags"] = block_flags
        observer.set_body("layout", layout)
        observer.set_body("report", report)

    with MockObserver() as east:
        set_area(west, "west", [1, 4], create_train(0, [0, 4]), "050004")
        set_area(east, "east", [0, 5], create_train(0, [0, 2, 4]), "040404")
        addresses = {"west": west.address, "east": east.address}
        with run_control_room(network_directory, addresses) as url, open_page(browser, url) as page:
            selection = page.locator("#selection")
            expect(page.locator("#areas h2")).to_contain_text("2 of 2 live")
            open_address(page, "train=0")
            expect(selection).to_contain_text("Holds, from its rear: W0, E0, E1, E2, W2")
            expect(selection).to_contain_text("Authority ends after: W2, 1,600 m beyond its block")
            set_area(east, "east", [0, 5], create_train(0, [0, 2, 4], "silent"), "040404")
            expect(selection).to_contain_text("Its requests do not reach the next area")
            expect(selection).to_contain_text("Authority ends after: W0")
            # It still holds the clear blocks of `east`, but is not in them.
            west.bodies.clear()
            expect(selection).to_contain_text("UnknownIt was last seen in west")
            expect(selection).not_to_contain_text("Position")


def test_an_observer_that_hangs_from_the_start_delays_nothing(browser, network_directory, west):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = {"west": west.address, "east": f"127.0.0.1:{listener.getsockname()[1]}"}
        with run_control_room(network_directory, addresses) as url, open_page(browser, url) as page:
            expect(page.locator("#counts")).to_contain_text("1 running")
            expect(page.locator("#area-banner")).to_contain_text("AREA east IS CUT OFF.")
            assert fetch_api(page, "restrictions/4294967296").json() == {"unavailable_area": 1}


@pytest.mark.parametrize(
    ("observers", "expected"),
    [
        (["west=127.0.0.1:1"], "needs --observer east=HOST:PORT"),
        (["north=127.0.0.1:1"], 'area="north", but the network has areas=["west", "east"]'),
        (["west=127.0.0.1:1", "west=127.0.0.1:2"], "twice"),
        (["west=http://127.0.0.1:1/"], "expected AREA=HOST:PORT"),
    ],
)
def test_refuses_wrong_observer_arguments(network_directory, observers, expected):
    command = [build_programs()["vumara"], "control-room", "--listen=127.0.0.1:0", "--network=."]
    command += [f"--observer={observer}" for observer in observers]
    result = subprocess.run(command, cwd=network_directory, capture_output=True, text=True)
    assert result.returncode != 0
    assert expected in result.stderr


def test_an_observer_serves_every_field_of_version_1(cluster, page):
    def fetch_body(name):
        url = f"{page.url.partition('#')[0]}v1/{name}"
        return json.loads(gzip.decompress(page.request.get(url).body()))

    def assert_fields(actual, expected):
        for key, value in expected.items():
            assert value is None or actual[key] is None or type(actual[key]) is type(value), key
            assert key in actual
            if isinstance(value, dict) and actual[key] is not None:
                assert_fields(actual[key], value)

    with cluster.connect_client() as client:
        register_trains(client, [0])
    expect(page.locator("#counts")).to_contain_text("1 running")
    layout, report = create_layout("W", 0), fetch_body("report")
    assert_fields(fetch_body("layout"), layout)
    assert_fields(report, create_report("", layout, []))
    assert_fields(report["railway"]["trains"][0], create_train(0, [0]))
