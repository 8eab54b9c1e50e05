"""Switches in the control room, the console and the audit log, on replica processes.

Approach --- Junction --- Main
                      \\-- Branch
"""

import contextlib
import json
import re
import subprocess

import pytest
from dashboard_support import (
    COUNT_PIXELS,
    PARAMETERS,
    fetch_api,
    open_page,
    read_url,
    run_control_room,
    run_observer,
    run_process,
    search_for,
    wait_until,
)
from local_cluster import TIMEOUT_S, build_programs, create_network
from playwright.sync_api import expect

import vumara
from vumara import SensorState
from vumara.commands import Position, Trailed, Undetected

POSITIONS = ["normal", "reverse"]
BOUNDARIES = {"a": (0, 0), "toe": (400, 0), "b": (700, 0), "c": (700, 150)}
BOUNDARIES |= {"d": (1100, 0), "e": (1100, 150)}
LAYOUT = {
    "format": "vumara-layout",
    "version": 4,
    "boundaries": [{"name": name, "x_m": x, "y_m": y} for name, (x, y) in BOUNDARIES.items()],
    "blocks": [
        {"name": "Approach", "length_m": 400, "links": [["a", "toe"]]},
        {
            "name": "Junction",
            "length_m": 340,
            "links": [["toe", "b"], ["toe", "c"]],
            "switches": [{"name": "S 1", "positions": POSITIONS}],
            "link_details": [
                {"switch_positions": [{"switch": "S 1", "position": name}]} for name in POSITIONS
            ],
        },
        {"name": "Main", "length_m": 400, "links": [["b", "d"]]},
        {"name": "Branch", "length_m": 400, "links": [["c", "e"]]},
    ],
}
# Nothing expires on a slow machine.
LONG_PARAMETERS = PARAMETERS + "report_max_age_ms = 60000\nconfirmation_window_ms = 3600000\n"
MOVING_COLOR, CLAMPED_COLOR, FAILED_COLOR = [255, 176, 0], [77, 184, 255], [255, 61, 242]
# A thin ring may cover no pixel entirely.
COUNT_SIMILAR_PIXELS = COUNT_PIXELS.replace(
    "data[offset + channel] === value", "Math.abs(data[offset + channel] - value) <= 20"
)


class Junction:
    """Runs the devices around one switch, which moves only when the test sets `detection`."""

    def __init__(self, directory, clients, sensors):
        self.directory, self.clients, self.sensors = directory, clients, sensors
        self.controller, self.detection, self.send_request = None, Position(0), lambda: None
        self.states = {0: SensorState.OCCUPIED}

    def run_until(self, is_done):
        def run_cycle():
            for index, sensor in enumerate(self.sensors):
                sensor.report_state(self.states.get(index, SensorState.CLEAR))
            if self.controller:
                self.controller.report_detections([self.detection])
            self.send_request()
            for client in self.clients:
                client.poll(0.05)
            return is_done()

        wait_until(run_cycle)

    def wait_for_text(self, locator, expected):
        try:
            self.run_until(lambda: expected in "".join(locator.all_text_contents()))
        except AssertionError:
            pytest.fail(f"expected={expected!r} is not in {locator.all_text_contents()}")

    def wait_for_color(self, page, color):
        self.run_until(lambda: page.evaluate(COUNT_SIMILAR_PIXELS, color) > 0)

    def run_vumara(self, line, expected_status=0):
        """Runs `line` in a shell, as a dispatcher who pastes it does, while the devices run."""
        command = f"{build_programs()['vumara']} {line} --cluster=. > output.txt 2>&1"
        with subprocess.Popen(command, shell=True, cwd=self.directory) as process:
            self.run_until(lambda: process.poll() is not None)
        text = (self.directory / "output.txt").read_text()
        assert expected_status in (None, process.returncode), text
        return text

    def dispatch(self, line, expected_status=0):
        return self.run_vumara(f"dispatch --timeout-s={TIMEOUT_S} {line}", expected_status)

    def confirm_command(self, line, dispatchers=("--dispatcher=0", "--dispatcher=1")):
        proposal = self.dispatch(f"{dispatchers[0]} {line}", expected_status=4)
        assert re.search("vumara dispatch (.*)", proposal)[1] == line
        assert f"Applied: {line}." in self.dispatch(f"{dispatchers[1]} {line}")

    def begin_movement(self):
        self.run_until(self.controller.take_command)
        self.detection = Undetected()
        # The next report would supersede one that is not executed yet.
        self.run_until(lambda: self.controller.is_idle)

    def end_movement(self, detection):
        self.detection = detection
        self.controller.finish_command([detection])


@pytest.fixture
def layout():
    return LAYOUT


@pytest.fixture
def parameters():
    return LONG_PARAMETERS


def test_a_change_begins_control_and_a_failed_switch_is_clamped(cluster, page):
    selection, alarms = page.locator("#selection"), page.locator("#alarms")
    junction = Junction(cluster.directory, [], [])
    assert "S 1 in Junction: not controlled" in junction.dispatch("show-switches Junction")
    assert "does not control" in junction.dispatch("move-switch Junction 'S 1' normal", 3)
    assert '["normal", "reverse"]' in junction.dispatch("move-switch Junction 'S 1' left", 1)
    junction.run_vumara("change prepare --output=next.change --control-switches")
    for dispatcher, status in [(0, 4), (1, 0)]:
        options = f"--dispatcher={dispatcher} --timeout-s={TIMEOUT_S}"
        junction.run_vumara(f"change confirm next.change {options}", status)
    junction.wait_for_text(alarms, "JunctionSwitch controller silent")

    junction.run_vumara("keys issue --controller Junction --output=controller.keys")
    config = vumara.load_cluster(cluster.directory)
    keys = vumara.load_device_keys(cluster.directory / "controller.keys", config)
    with vumara.Client(config, cluster.keys | keys) as client:
        junction.clients = [client]
        junction.controller = client.add_controllers(keys, TIMEOUT_S)[1]
        junction.sensors = [client.add_sensor(block) for block in range(4)]
        search_for(page, "Junction")
        junction.wait_for_text(selection, "Switch S 1: set to normal")

        junction.confirm_command("move-switch Junction 'S 1' reverse")
        junction.begin_movement()
        junction.wait_for_text(selection, "Switch S 1: moving to reverse")
        # After a stall of 30 s, the ring is that of a failure.
        junction.run_until(
            lambda: (
                page.evaluate(COUNT_SIMILAR_PIXELS, MOVING_COLOR)
                or "overdue" in alarms.text_content()
            )
        )
        junction.end_movement(Position(1))
        junction.wait_for_text(selection, "Switch S 1: set to reverse")

        # The train needs the other position, and the switch jams.
        junction.run_until(lambda: junction.sensors[0].acknowledged_state is SensorState.OCCUPIED)
        train = client.add_train(0)
        train.send_registration([0])
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        junction.send_request = lambda: train.send_move([0, 2, 6])
        junction.begin_movement()
        standing = page.locator("#standing")
        junction.wait_for_text(standing, "Switch S 1 in Junction: moving to normal")
        junction.end_movement(Undetected())
        junction.wait_for_text(alarms, "JunctionSwitch without detection")
        junction.wait_for_color(page, FAILED_COLOR)
        assert "Train 0Waiting" in standing.text_content()
        stop = "Stop by switch     S 1 in Junction: FAILED: no detection, but normal is needed"
        for query in ("show-train 0", "show-block Junction"):
            assert stop in junction.dispatch(query)
        (result,) = json.loads(junction.dispatch("--json show-train 0"))["results"]
        assert [(it["block"], it["state"]) for it in result["switch_stops"]] == [(1, "undetected")]
        metrics = page.request.get(f"{page.url.partition('#')[0]}metrics").text()
        assert "vumara_observer_failed_switches 1" in metrics

        junction.confirm_command("clamp-switch Junction 'S 1' normal")
        junction.wait_for_text(alarms, "JunctionSwitch clamped")
        junction.wait_for_color(page, CLAMPED_COLOR)
        junction.wait_for_text(page.locator("#counts"), "1 running")
        assert "Stop by switch" not in junction.dispatch("show-train 0")
        junction.confirm_command("unclamp-switch Junction 'S 1'")
        junction.detection = Trailed()
        junction.wait_for_text(alarms, "JunctionSwitch trailed")

    junction.clients, junction.sensors, junction.controller = [], [], None
    junction.send_request = lambda: None
    junction.confirm_command("revoke-keys controller Junction")
    wait_until(lambda: "keys_revoked" in junction.run_vumara("audit export"))
    events = map(json.loads, junction.run_vumara("audit export").splitlines())
    changes = [change for event in events for change in event.get("switch_changes", [])]
    texts = [f"{it['event']} {it.get('position', '')}".strip() for it in changes]
    # A pending command is repeated if the replay continues from a snapshot.
    commands = list(dict.fromkeys(text for text in texts if text.startswith("commanded")))
    assert commands == ["commanded reverse", "commanded normal"]
    assert [text for text in texts if text not in commands] == [
        *("detected normal", "undetected", "detected reverse", "undetected"),
        *("clamped normal", "unclamped", "trailed"),
    ]
    arguments = ["audit", "export", "--follow", "--from-height=1", "--cluster=."]
    with run_process(cluster.directory, *arguments) as feed:
        lines = (line for line in map(json.loads, feed.stdout) if line["kind"] == "switch")
        clamp = next(line for line in lines if line["event"] == "clamped")
    assert (clamp["block"], clamp["switch"], clamp["position"]) == ("Junction", "S 1", "normal")
    assert "Switch:       S 1: FAILED" in junction.run_vumara("audit holder --block=Junction")
    junction.run_vumara("audit verify")


def test_a_network_shows_the_switch_beyond_a_border(browser, tmp_path):
    blocks = {"west": ["Approach"], "east": ["Junction", "Main", "Branch"]}
    directory = tmp_path / "network"
    with contextlib.ExitStack() as stack:
        areas = create_network(tmp_path, LAYOUT, blocks, LONG_PARAMETERS, ["--control-switches"])
        west, east = (stack.enter_context(stack.enter_context(it).connect_client()) for it in areas)
        addresses = {}
        for name, area in zip(blocks, areas, strict=True):
            url = read_url(stack.enter_context(run_observer(area, "127.0.0.1:0")))
            addresses[name] = url.removeprefix("http://").rstrip("/")
        url = stack.enter_context(run_control_room(directory, addresses))
        page = stack.enter_context(open_page(browser, url))
        sensors = [west.add_sensor(0), *map(east.add_sensor, range(3))]
        junction = Junction(directory, [west, east], sensors)
        keys = vumara.load_device_keys(directory / "east/devices/controllers.keys", areas[1].config)
        junction.controller = east.add_controllers(keys, TIMEOUT_S)[0]
        junction.run_until(lambda: sensors[0].acknowledged_state is SensorState.OCCUPIED)

        network = vumara.load_network(directory)
        train_keys = vumara.load_network_keys(directory / "trains.keys", network)
        train = stack.enter_context(vumara.NetworkTrain(network, train_keys, 0))
        train.send_registration([(0, 0)])
        train.wait_for_answers(TIMEOUT_S)
        junction.clients.append(train)
        junction.send_request = lambda: train.send_move([(0, 0), (1, 2), (1, 6)], [2])
        junction.begin_movement()
        junction.end_movement(Position(0))
        reason = "S 1 in Junction: FAILED: set to normal, but reverse is needed"
        junction.wait_for_text(page.locator("#standing"), reason)
        junction.wait_for_text(page.locator("#alarms"), "JunctionSwitch wrongly set")
        junction.wait_for_color(page, FAILED_COLOR)
        assert reason in junction.dispatch("show-train 0")

        keys = [f"--keys=east/devices/dispatcher-{index}.keys" for index in range(2)]
        guest = "--keys=west/devices/dispatcher-0.keys"
        assert "no authority" in junction.dispatch(f"{guest} unclamp-switch Junction 'S 1'", 6)
        junction.detection = Undetected()
        junction.wait_for_text(page.locator("#alarms"), "JunctionSwitch without detection")
        junction.confirm_command("clamp-switch Junction 'S 1' reverse", keys)
        junction.wait_for_text(page.locator("#counts"), "1 running")
        search_for(page, "Junction")
        junction.wait_for_text(page.locator("#selection"), "Switch S 1: clamped in reverse")
        # The normal leg is not set, and the reverse one has the ring.
        assert [flags & 15 for flags in fetch_api(page, "link-flags").body()[1:3]] == [1, 4]

        # Train 0 holds the junction, but the clamp is what train 1 would still wait for.
        junction.states[2] = SensorState.OCCUPIED
        junction.run_until(lambda: sensors[2].acknowledged_state is SensorState.OCCUPIED)
        other = stack.enter_context(vumara.NetworkTrain(network, train_keys, 1))
        other.send_registration([(1, 5)])
        other.wait_for_answers(TIMEOUT_S)
        junction.clients.append(other)
        junction.send_request = lambda: other.send_move([(1, 5), (1, 1)], [1])
        junction.wait_for_text(page.locator("#standing"), "Junction is clamped in another position")


def test_search_finds_a_switch_of_the_layout(page):
    page.get_by_label("Train, station or block").fill("s1")
    assert page.locator("#matches").inner_text() == "S 1 switch in Junction"
    page.keyboard.press("Enter")
    expect(page.locator("#selection")).to_contain_text("Switch S 1:")
