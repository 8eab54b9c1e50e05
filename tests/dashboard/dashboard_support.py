"""Layouts and actions that the tests of the dashboard share."""

import contextlib
import copy
import json
import re
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_S, build_programs
from playwright.sync_api import expect

from vumara import SensorState, commands

MARKUP_NAME = "<img src=x onerror=alert(1)><b>&amp;"
BLOCK_NAMES = ["West", "Bridge", "Tunnel", MARKUP_NAME, "Yard", "Siding", "Depot", "East"]
# A ring. Segment 2i runs forward through block i, and segment 2i + 1 backward.
LAYOUT = {
    "format": "vumara-layout",
    "version": 2,
    "boundaries": [{"name": f"n{i}", "x_m": 400 * i, "y_m": 900 * (i == 0)} for i in range(8)],
    "blocks": [
        {"name": name, "length_m": 400, "links": [[f"n{i}", f"n{(i + 1) % 8}"]]}
        for i, name in enumerate(BLOCK_NAMES)
    ],
}
LAYOUT["blocks"][4]["station"] = LAYOUT["blocks"][5]["station"] = "Köln Süd"
# On a slow machine no train loses contact.
PARAMETERS = "permission_lifetime_ms = 3600000\nremoval_wait_ms = 7200000\n"
# Nor does a report or a proposal expire.
with_long_lifetimes = pytest.mark.parametrize(
    "parameters",
    [PARAMETERS + "report_max_age_ms = 60000\nconfirmation_window_ms = 3600000\n"],
    ids=["long"],
)
SMALL_SCREEN = {"width": 1280, "height": 720}
RUNNING_PATH = [0, 2, 4, 6, 8, 10]
AUTHORITY_COLOR = [0x35, 0xC4, 0x6F]
CLOSURE_COLOR = [0x1F, 0x62, 0xD6]
COUNT_PIXELS = """color => {
    const canvas = document.getElementById("map");
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    let count = 0;
    for (let offset = 0; offset < data.length; offset += 4) {
        count += color.every((value, channel) => data[offset + channel] === value);
    }
    return count;
}"""
SPEED_LIMIT_COLOR = [0x85, 0x7C, 0x26]
# Keeps the centre of each text of the last frame, in the canvas's pixels.
RECORD_TEXTS = """
const { fillText, setTransform } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.setTransform = function (...values) {
    window.drawnTexts = [];
    window.pixelRatio = values[0];
    setTransform.apply(this, values);
};
CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
    const point = this.getTransform().transformPoint({ x, y });
    window.drawnTexts.push([String(text), point.x, point.y]);
    fillText.call(this, text, x, y);
};
"""
READ_FRAME = """async () => {
    await new Promise(requestAnimationFrame);
    const { width, height } = document.getElementById("map");
    return [drawnTexts, pixelRatio, width, height];
}"""
READ_COLUMN = """x => {
    const canvas = document.getElementById("map");
    const { data } = canvas.getContext("2d").getImageData(x, 0, 1, canvas.height);
    return Array.from({ length: canvas.height }, (_, y) => [...data.slice(4 * y, 4 * y + 3)]);
}"""

expect.set_options(timeout=TIMEOUT_S * 1000)


@contextlib.contextmanager
def run_process(directory, *arguments):
    command = [build_programs()["vumara"], *arguments]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def run_observer(cluster, address):
    return run_process(cluster.directory, "observer", f"--listen={address}", "--cluster=.")


def read_url(process):
    return process.stdout.readline().removeprefix("Dashboard: ").strip()


@contextlib.contextmanager
def run_control_room(directory, addresses):
    """Yields its URL. `addresses` has each area's observer, by the area's name."""
    arguments = ["control-room", "--network=.", "--listen=127.0.0.1:0"]
    arguments += [f"--observer={name}={address}" for name, address in addresses.items()]
    with run_process(directory, *arguments) as process:
        yield read_url(process)


@contextlib.contextmanager
def open_page(browser, url):
    """The live dashboard. It must raise no error and request nothing from another origin."""
    page = browser.new_page(viewport={"width": 1400, "height": 800})
    page.set_default_timeout(TIMEOUT_S * 1000)
    errors, urls, messages = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    page.add_init_script(RECORD_TEXTS)
    try:
        page.goto(url)
        expect(page.locator("#age")).to_contain_text("Live")
        yield page
    finally:
        # `page.close()` waits without a timeout for a page that a change may be reloading.
        page.context.close()
    assert errors == []
    assert all(requested.startswith(url) for requested in urls)
    assert [
        text
        for text in messages
        if re.search("Security Policy|Trusted|TypeError: (?!Failed)", text)
    ] == []


def create_deadlock(client):
    """Train 0 waits for train 1, which stands head-on with train 2. `Depot` is disturbed."""
    sensors = [client.add_sensor(block) for block in (1, 2, 3, 6)]
    for sensor in sensors[:3]:
        sensor.report_state(SensorState.OCCUPIED)
    sensors[3].report_state(SensorState.DISTURBED)
    client.wait_for_answers(*sensors, timeout_s=TIMEOUT_S)
    trains = [client.add_train(index) for index in range(3)]
    paths = [[2, 4], [4, 6], [7, 5]]
    for train, path in zip(trains, paths, strict=True):
        train.send_registration(path[:1])
    client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    for train, path in zip(trains, paths, strict=True):
        train.send_move(path)
    client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    return trains


def create_parallel_tracks():
    """Returns a layout with 12 m between tracks, and the ends of each block by its name.

    Hub 3 has 4 tracks from the origin to the east, hub 13 has 2 that cross them diagonally, and
    hub 4 has 2 that run south.
    """
    ends, boundaries, blocks = {}, [], []
    for hub, track_count, start, direction in [
        (3, 4, 0, 1),
        (13, 2, -600j, 0.8 + 0.6j),
        (4, 2, 1800 - 100j, -1j),
    ]:
        for track in range(track_count):
            points = [start + direction * (400 * step + 12j * track) for step in range(6)]
            names = [f"{hub}/{track}/{step}" for step in range(6)]
            boundaries += [
                {"name": name, "x_m": point.real, "y_m": point.imag}
                for name, point in zip(names, points, strict=True)
            ]
            for step in range(5):
                name = f"H{hub}-{10 * track + step}"
                ends[name] = points[step : step + 2]
                blocks.append({"name": name, "length_m": 400, "links": [names[step : step + 2]]})
    return {**LAYOUT, "boundaries": boundaries, "blocks": blocks}, ends


PARALLEL_LAYOUT, BLOCK_ENDS = create_parallel_tracks()


def measure_distance(point, start, end):
    fraction = min(1, max(0, ((point - start) / (end - start)).real))
    return abs(point - start - fraction * (end - start))


def open_address(page, fragment):
    """Loads the page anew, as the recipient of a shared address does."""
    url = page.url.partition("#")[0]
    page.goto("about:blank")
    page.goto(f"{url}#{fragment}")
    expect(page.locator("#age")).to_contain_text("Live")


def impose_restrictions(client, restrictions):
    dispatcher = client.add_dispatcher(1)
    for identifier, restriction in enumerate(restrictions):
        client.execute_command(dispatcher, commands.Impose(identifier, restriction), TIMEOUT_S)
    return dispatcher


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def fetch_api(page, path):
    return page.request.get(f"{page.url.partition('#')[0]}api/{path}")


def run_vumara(cluster, *arguments, expected_status=0):
    command = [build_programs()["vumara"], *arguments, "--cluster=."]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    assert result.returncode == expected_status, result
    return result.stdout


def apply_change(cluster, *options):
    run_vumara(cluster, "change", "prepare", "--output=next.change", *options)
    for dispatcher, status in [(2, 4), (3, 0)]:
        arguments = ["next.change", f"--dispatcher={dispatcher}", f"--timeout-s={TIMEOUT_S}"]
        run_vumara(cluster, "change", "confirm", *arguments, expected_status=status)
    (cluster.directory / "next.change").unlink()


def split_east(cluster):
    """Under closure 7, removes `Siding`, and replaces `East` by `East A` and `East B`."""
    layout = copy.deepcopy(LAYOUT)
    layout["boundaries"].append({"name": "middle", "x_m": 1400, "y_m": 450})
    layout["blocks"][7:] = [
        {"name": "East A", "length_m": 200, "links": [["n7", "middle"]]},
        {"name": "East B", "length_m": 200, "links": [["middle", "n0"]]},
    ]
    del layout["blocks"][5]
    (cluster.directory / "next.json").write_text(json.dumps(layout))
    with cluster.connect_client() as client:
        closure = commands.Impose(7, commands.Closure((5, 7)))
        client.execute_command(client.add_dispatcher(0), closure, TIMEOUT_S)
    apply_change(cluster, "--layout=next.json")


def report_states(client, sensors, states):
    for block, state in states.items():
        sensors[block].report_state(state)
    client.wait_for_answers(*(sensors[block] for block in states), timeout_s=TIMEOUT_S)


def request_path(client, train, sensors, path, states):
    """Repeats the reports and the request until the reply shows each block as reported."""

    def is_current():
        report_states(client, sensors, states)
        train.send_move(path)
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        expected = [state.name.replace("DISTURBED", "UNKNOWN") for state in states.values()]
        return [held.detection.name for held in train.reply.authority] == expected

    wait_until(is_current)


def create_running_train(client):
    """Train 0 stands in `West`, and holds it and the next 5 blocks."""
    sensors = [client.add_sensor(block) for block in range(6)]
    states = dict.fromkeys(range(6), SensorState.CLEAR) | {0: SensorState.OCCUPIED}
    report_states(client, sensors, states)
    train = client.add_train(0)
    train.send_registration([0])
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    request_path(client, train, sensors, RUNNING_PATH, states)
    return train, sensors, states


def search_for(page, query):
    page.get_by_label("Train, station or block").fill(query)
    page.keyboard.press("Enter")


def register_trains(client, segments):
    """Registers train `i` on `segments[i]`. Each block must have one link."""
    sensors = {segment // 2: client.add_sensor(segment // 2) for segment in segments}
    report_states(client, sensors, dict.fromkeys(sensors, SensorState.OCCUPIED))
    trains = [client.add_train(index) for index in range(len(segments))]
    for train, segment in zip(trains, segments, strict=True):
        train.send_registration([segment])
    client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    return trains, sensors
