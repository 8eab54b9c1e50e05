"""The control room of 2 areas of 7 replica processes.

W0 --- W1 --- W2 | E0 --- E1 --- E2
"""

import contextlib
import re
import signal
import subprocess

import pytest
from dashboard_support import (
    COUNT_PIXELS,
    PARAMETERS,
    READ_FRAME,
    impose_restrictions,
    open_page,
    report_states,
    run_control_room,
    run_observer,
    search_for,
    wait_until,
)
from local_cluster import TIMEOUT_S, build_programs, create_network, reserve_ports
from playwright.sync_api import expect

import vumara
from vumara import SensorState, commands

NAMES = ["W0", "W1", "W2", "E0", "E1", "E2"]
LAYOUT = {
    "format": "vumara-layout",
    "version": 2,
    "boundaries": [{"name": f"n{i}", "x_m": 400 * i, "y_m": 50 * (i % 2)} for i in range(7)],
    "blocks": [
        {"name": name, "length_m": 400, "links": [[f"n{i}", f"n{i + 1}"]]}
        for i, name in enumerate(NAMES)
    ],
}
AREAS = {"west": ["W*"], "east": ["E*"]}
OCCUPIED_COLOR = [0xFF, 0x52, 0x52]


def parse_path(text):
    """Returns the network segments of block names, which are in the direction of travel."""
    indexes = [NAMES.index(name) for name in text.split()]
    return [(index // 3, 2 * (index % 3) + (indexes[0] > indexes[-1])) for index in indexes]


class Railway:
    """The areas, their observers and sensors, and trains that repeat their requests."""

    def __init__(self, directory, stack):
        self.directory, self.stack = directory / "network", stack
        areas = create_network(directory, LAYOUT, AREAS, PARAMETERS)
        self.areas = [stack.enter_context(area) for area in areas]
        ports, port_lock = reserve_ports(2)
        stack.enter_context(port_lock)
        self.addresses = {name: f"127.0.0.1:{ports[i]}" for i, name in enumerate(AREAS)}
        self.network = vumara.load_network(self.directory)
        self.keys = vumara.load_network_keys(self.directory / "trains.keys", self.network)
        self.gateways = [stack.enter_context(area.connect_client()) for area in self.areas]
        self.sensors = {
            name: self.gateways[i // 3].add_sensor(i % 3) for i, name in enumerate(NAMES)
        }
        self.states = dict.fromkeys(NAMES, SensorState.CLEAR)
        self.trains, self.requests = {}, {}

    def start_observer(self, name):
        area = self.areas[list(AREAS).index(name)]
        return self.stack.enter_context(run_observer(area, self.addresses[name]))

    def run_until(self, is_done):
        def run_cycle():
            for name, sensor in self.sensors.items():
                sensor.report_state(self.states[name])
            for index, (path, marks) in self.requests.items():
                self.trains[index].send_move(path, marks)
            for client in (*self.gateways, *self.trains.values()):
                client.poll(0.05)
            return is_done()

        wait_until(run_cycle)

    def wait_for_text(self, locator, pattern):
        try:
            self.run_until(lambda: re.search(pattern, "".join(locator.all_text_contents())))
        except AssertionError:
            pytest.fail(f"pattern={pattern!r} is not in {locator.all_text_contents()}")

    def add_train(self, index, text):
        """Registers a train in the first block of `text`, and requests the rest up to one mark."""
        name, path = text.split()[0], parse_path(text)
        self.states[name] = SensorState.OCCUPIED
        self.run_until(lambda: self.sensors[name].acknowledged_state is SensorState.OCCUPIED)
        train = self.stack.enter_context(vumara.NetworkTrain(self.network, self.keys, index))
        self.trains[index] = train
        train.send_registration(path[:1])
        train.wait_for_answers(TIMEOUT_S)

    def request_path(self, index, text, marks=None):
        path = parse_path(text)
        self.requests[index] = (path, range(len(path)) if marks is None else marks)


@pytest.fixture
def railway(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Railway(tmp_path, stack)


@pytest.fixture
def page(browser, railway):
    """The observer of `east` has not started."""
    railway.start_observer("west")
    with (
        run_control_room(railway.directory, railway.addresses) as url,
        open_page(browser, url) as page,
    ):
        yield page


def list_map_texts(page):
    return [text for text, _, _ in page.evaluate(READ_FRAME)[0]]


def test_a_train_in_two_areas_is_one_train(railway, page):
    railway.start_observer("east")
    selection, counts = page.locator("#selection"), page.locator("#counts")
    railway.add_train(0, "W2 E0")
    railway.add_train(1, "E1 E2")
    railway.request_path(0, "W2 E0 E1")
    east = railway.gateways[1]
    dispatcher = impose_restrictions(east, [commands.SpeedLimit((0,), 40)])
    naming = commands.NameTrain(0, "<img src=x><b>")
    assert east.execute_command(dispatcher, naming, TIMEOUT_S) == commands.Applied()
    search_for(page, "0")
    # East alone would show it as waiting in E0, where it is not yet.
    railway.wait_for_text(selection, "Running.*Further ahead: E1 is held by train 1")
    railway.wait_for_text(selection, "Position: W2, west.*ends after: E0, 400 m.*40 km/h from E0")
    expect(selection).to_contain_text("Holds, from its rear: W2, E0")
    expect(counts).to_contain_text("2 running0 waiting")
    wait_until(lambda: any(text.startswith("border west/east/") for text in list_map_texts(page)))
    assert {"west", "east"} <= set(list_map_texts(page))
    assert list_map_texts(page).count("0") == 1

    railway.states["E0"] = SensorState.OCCUPIED
    railway.wait_for_text(selection, "Waiting.*E1 is held by train 1.*Position: E0, east")
    expect(counts).to_contain_text("1 running1 waiting")
    # A stop in the area of its rear applies to all of it.
    impose_restrictions(railway.gateways[0], [commands.StopTrain(0)])
    railway.wait_for_text(selection, "Ordered to stop by restriction 0 in west.*must not move")
    rows = page.locator("#restrictions li")
    expect(rows).to_contain_text(["Stop of train 0#0 in west", "40 km/h in E0#0 in east"])
    rows.get_by_role("button", name="#0 in east").click()
    expect(selection).to_contain_text(re.compile("Restriction 0 in east.*Blocks: E0"))
    search_for(page, "<IMG")
    expect(selection.locator("h2")).to_contain_text("Train 0")
    assert page.locator("img, aside b").count() == 0


def test_shows_a_wait_for_cycle_through_two_areas(railway, page):
    railway.start_observer("east")
    paths = ["W2 E0", "E0 W2"]
    for index, text in enumerate(paths):
        railway.add_train(index, text)
    for index, text in enumerate(paths):
        railway.request_path(index, text)
    railway.wait_for_text(page.locator("#cycles"), "Trains 0 → 1 → 0")
    search_for(page, "1")
    expected_chain = [
        "Train 1Waiting.*W2 is held by train 0",
        "Train 0Waiting.*E0 is held by train 1",
    ]
    expect(page.locator("#selection li")).to_have_text([re.compile(it) for it in expected_chain])
    expect(page.locator("#selection")).to_contain_text("Deadlock")


def test_shows_a_dead_area_as_dead_and_keeps_the_other_live(railway, page):
    banner, selection = page.locator("#area-banner"), page.locator("#selection")
    counts = page.locator("#counts")
    page.set_viewport_size({"width": 1280, "height": 720})
    expect(banner).to_contain_text("AREA east IS CUT OFF.")
    wait_until(lambda: "east CUT OFF" in list_map_texts(page))
    observer = railway.start_observer("east")
    railway.add_train(0, "E1 E2")
    impose_restrictions(railway.gateways[1], [commands.Closure((2,))])
    railway.wait_for_text(page.locator("#restrictions"), "Closure of E2.*In force")
    expect(banner).to_be_hidden()
    expect(page.locator("#margin")).to_contain_text("2 of 2")
    wait_until(lambda: page.evaluate(COUNT_PIXELS, OCCUPIED_COLOR) > 0)

    observer.send_signal(signal.SIGSTOP)
    expect(banner).to_contain_text("AREA east IS CUT OFF for")
    observer.send_signal(signal.SIGCONT)
    expect(banner).to_be_hidden()
    for process in railway.areas[1].processes[:3]:
        process.kill()
    expect(banner).to_contain_text("AREA east IS DEAD for")
    expect(page).to_have_title(re.compile("^1 NOT LIVE"))
    expect(page.locator("#areas .failed")).to_contain_text("east✕ DEAD")
    expect(page.locator("#restrictions p")).to_have_text(
        "None in the live areas. Unknown in the others."
    )
    wait_until(lambda: "east DEAD" in list_map_texts(page))
    assert page.evaluate(COUNT_PIXELS, OCCUPIED_COLOR) == 0
    assert "0" not in list_map_texts(page)
    for query, expected in [
        ("0", "Train 0UnknownIt was last seen in east, which is not live"),
        ("E1", "Its state is unknown: there is no current data from east."),
        ("east", "Replica 2: unreachable"),
    ]:
        search_for(page, query)
        expect(selection).to_contain_text(expected)

    railway.add_train(1, "W1 W2")
    railway.request_path(1, "W1 W2 E0", marks=[2])
    railway.wait_for_text(page.locator("#standing"), "Train 1Waiting.*waits for track in east")
    railway.request_path(1, "W1 W2")
    search_for(page, "1")
    railway.wait_for_text(selection, "from its rear: W1, W2")
    railway.states |= {"W1": SensorState.CLEAR, "W2": SensorState.OCCUPIED}
    railway.wait_for_text(page.locator("#standing"), "Train 1Waiting.*ends at the border of east")
    expect(page.locator("#age")).to_contain_text("Live")
    # Only that train was last seen in `east`.
    expect(counts).to_contain_text("contact1 unknown")
    railway.areas[1].kill_replicas()
    railway.areas[1].start_replicas()
    expect(banner).to_be_hidden()
    expect(counts).to_have_text("2 running0 waiting0 stopped0 without contact")

    page.route("**/api/**", lambda route: route.abort())
    expect(page.locator("#stale-banner")).to_contain_text("The control room does not respond")


def test_areas_report_what_the_join_needs_of_a_train_before_a_border(railway, page):
    railway.start_observer("east")
    selection, east = page.locator("#selection"), railway.gateways[1]

    def request_until(text, pattern):
        """A train asks the next area only once its newest request is answered."""

        def is_shown():
            path, train = parse_path(text), railway.trains[0]
            train.send_move(path, range(len(path)))
            train.wait_for_answers(TIMEOUT_S)
            return re.search(pattern, selection.text_content())

        railway.run_until(is_shown)

    railway.add_train(0, "W1 W2")
    search_for(page, "0")
    request_until("W1 W2 E0", "ends after: E0")
    report_states(east, railway.sensors, {"E0": SensorState.OCCUPIED})
    report_states(east, railway.sensors, {"E0": SensorState.CLEAR})
    railway.wait_for_text(page.locator("#alarms"), "E0Was occupied ahead of a train")

    request_until("W1 W2", "from its rear: W1, W2$")
    dispatchers = [east.add_dispatcher(index) for index in range(2)]

    def is_removing():
        removal = commands.BeginRemoval(0)
        return commands.Applied() in [
            east.execute_command(it, removal, TIMEOUT_S) for it in dispatchers
        ]

    wait_until(is_removing)
    railway.wait_for_text(selection, "Running.*Not yet told of its removal in: east")
    request_until("W1 W2 E0", "Stopped.*Dispatchers have begun its removal")


def run_dispatch(railway, home_area, *arguments, expected_status=0):
    """Runs the console with only the key file of a dispatcher of `home_area`."""
    options = ["--cluster=.", f"--keys={home_area}/devices/dispatcher-2.keys", "--timeout-s=60"]
    command = [build_programs()["vumara"], "dispatch", *options, *arguments]
    result = subprocess.run(command, cwd=railway.directory, capture_output=True, text=True)
    assert result.returncode == expected_status, result
    return result.stdout


def test_an_order_is_incomplete_until_each_area_s_dispatcher_has_imposed_its_part(railway, page):
    railway.start_observer("east")
    restrictions, selection = page.locator("#restrictions"), page.locator("#selection")
    railway.add_train(0, "E1 E2")
    order = ["close", "W2", "E1", "--id=80", "--reason=Bridge work"]
    run_dispatch(railway, "west", *order, expected_status=6)
    railway.wait_for_text(
        restrictions, "INCOMPLETE: missing in eastClear hereReason: “Bridge work”"
    )
    expect(restrictions.locator("h2")).to_contain_text("1 INCOMPLETE of 1")
    assert "In force" not in restrictions.text_content()
    run_dispatch(railway, "east", *order, "--area=east")
    railway.wait_for_text(restrictions, "Clear here, but in east NOT YET IN FORCE: E1 is held")
    expect(restrictions).not_to_contain_text("INCOMPLETE")

    search_for(page, "0")
    run_dispatch(railway, "west", "stop-train", "0", "--id=71", "--area=west")
    railway.wait_for_text(selection, "restriction 71 in west. NOT COVERED: missing in east")
    expect(restrictions).to_contain_text("Train NOT COVERED: missing in east")
    run_dispatch(railway, "east", "stop-train", "0", "--id=71", "--area=east")
    railway.wait_for_text(selection, "Stopped")
    expect(page.locator("body")).not_to_contain_text("NOT COVERED")
