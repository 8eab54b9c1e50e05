"""The dashboard in headless Chromium, on 7 replica processes.

Chromium is taken from the environment variable CHROMIUM, or else from PATH.
"""

import contextlib
import copy
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from urllib.parse import parse_qsl, urlsplit

import pytest
from local_cluster import TIMEOUT_S, LocalCluster, build_programs, reserve_ports
from playwright.sync_api import expect, sync_playwright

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
RUNNING_PATH = [0, 2, 4, 6, 8, 10]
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


@pytest.fixture(scope="module")
def browser():
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert path, "chromium is not on PATH: install it, or set CHROMIUM"
    with sync_playwright() as playwright:
        # Chromium refuses to start its sandbox as root.
        yield playwright.chromium.launch(
            executable_path=path,
            chromium_sandbox=os.geteuid() != 0,
            args=["--disable-gpu", "--disable-quic", "--disable-background-networking"],
        )


@pytest.fixture
def layout():
    return LAYOUT


@pytest.fixture
def parameters():
    return PARAMETERS


@pytest.fixture
def cluster(tmp_path, layout, parameters):
    with LocalCluster(tmp_path, layout, parameters) as cluster:
        yield cluster


@contextlib.contextmanager
def run_observer(cluster, address):
    command = [build_programs()["vumara"], "observer", f"--listen={address}", "--cluster=."]
    with subprocess.Popen(
        command, cwd=cluster.directory, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def observer(cluster):
    """Its port stays reserved, so that a test can restart it at the same address."""
    (port,), port_lock = reserve_ports(1)
    with port_lock, run_observer(cluster, f"127.0.0.1:{port}") as process:
        yield process


@pytest.fixture
def page(browser, observer):
    """The live dashboard. It must raise no error and request nothing from another origin."""
    url = observer.stdout.readline().removeprefix("Dashboard: ").strip()
    page = browser.new_page(viewport={"width": 1400, "height": 800})
    page.set_default_timeout(TIMEOUT_S * 1000)
    errors, urls, messages = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    page.add_init_script(RECORD_TEXTS)
    page.goto(url)
    expect(page.locator("#age")).to_contain_text("Live")
    yield page
    # `page.close()` waits without a timeout for a page that a change may be reloading.
    page.context.close()
    assert errors == []
    assert all(requested.startswith(url) for requested in urls)
    assert [text for text in messages if re.search("Security Policy|Trusted", text)] == []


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


def test_shows_killed_replicas_and_becomes_stale_without_a_quorum(cluster, page):
    margin, banner = page.locator("#margin"), page.locator("#stale-banner")
    expect(margin).to_have_text("Fault margin 2 of 2")
    for index, expected_margin in [(3, 1), (0, 0)]:
        cluster.processes[index].kill()
        expect(page.locator("#replicas tr").nth(1 + index)).to_contain_text("unreachable")
        expect(margin).to_have_text(f"Fault margin {expected_margin} of 2")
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


def test_shows_device_ports_that_the_observer_cannot_reach(cluster, request):
    path = cluster.directory / "cluster.toml"
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        path.write_text(re.sub('device = ".*"', f'device = "{address}"', path.read_text(), count=5))
        page = request.getfixturevalue("page")
        expect(page.locator("#margin")).to_have_text("Devices reach fewer than 3 replicas")
        expect(page.locator("#replicas td.warning")).to_have_text(["○ not serving"] * 5)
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


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_every_block_label_is_nearest_to_its_own_block(page):
    labelled_names = set()
    for screen_width, screen_height in [(1280, 720), (3840, 2160)]:
        page.set_viewport_size({"width": screen_width, "height": screen_height})
        for scale in (0.25, 0.5, 1, 2, 4):
            open_address(page, f"x=1000&y=0&scale={scale}")
            texts, ratio, width, height = page.evaluate(READ_FRAME)
            labels = [text for text in texts if text[0] in BLOCK_ENDS]
            assert labels, f"scale={scale}"
            assert ratio == pytest.approx(max(1, screen_width / 1920), rel=0.01)
            for name, x, y in labels:
                point = 1000 + complex(x - width / 2, height / 2 - y) / (scale * ratio)
                distances = {
                    other: measure_distance(point, *ends) for other, ends in BLOCK_ENDS.items()
                }
                assert distances.pop(name) < min(distances.values()), f"{name}, scale={scale}"
                labelled_names.add(name)
    # Tracks between others have labels too, and so do both tracks in each direction.
    assert {"H3-2", "H3-12", "H3-22", "H3-32", "H13-0", "H13-10", "H4-1", "H4-11"} <= labelled_names


@pytest.mark.parametrize("layout", [PARALLEL_LAYOUT], ids=["parallel"])
def test_restrictions_cover_neither_other_track_nor_each_other(cluster, page):
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.Closure((0,)), commands.SpeedLimit((0,), 40)])
    # H3-0 is in the middle of the map, and its neighbour 3 pixels above it.
    open_address(page, "x=200&y=0&scale=0.25")
    expect(page.locator("#restrictions li")).to_have_count(2)
    _, _, width, height = page.evaluate(READ_FRAME)
    columns = [page.evaluate(READ_COLUMN, width // 2 + offset) for offset in range(-18, 18, 3)]
    for color in (CLOSURE_COLOR, SPEED_LIMIT_COLOR):
        rows = [y for column in columns for y, pixel in enumerate(column) if pixel == color]
        assert len(rows) > 20
        assert min(rows) >= height / 2 - 2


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
def test_a_change_resets_no_connection_of_a_loading_page(cluster, page):
    old_digest = fetch_api(page, "state").json()["layout_digest"]
    url = urlsplit(page.url)
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection:
        connection.sendall(b"GET /main.js HTTP/1.1\r\n")
        split_east(cluster)
        wait_until(lambda: fetch_api(page, "state").json()["layout_digest"] != old_digest)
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
    assert fetch_api(page, "blocks/7").status == 404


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
def test_a_shared_address_shows_a_train_that_has_left_its_viewport(cluster, page):
    with cluster.connect_client() as client:
        create_deadlock(client)
    expect(page.locator("#standing li")).to_have_count(3)
    open_address(page, "train=0&x=2600&y=-900&scale=2")
    page.wait_for_url(re.compile(r"#train=0&x=600\.0&y=-900\.0&scale=2\.0"))


@with_long_lifetimes
def test_a_stop_hides_no_wait_for_cycle(cluster, page):
    with cluster.connect_client() as client:
        trains = create_deadlock(client)
        impose_restrictions(client, [commands.StopAll(), commands.StopBlocks((2,))])
        for train, path in zip(trains[1:], [[4, 6], [7, 5]], strict=True):
            train.send_move(path)
        client.wait_for_answers(*trains, timeout_s=TIMEOUT_S)
    expect(page.locator("#counts")).to_contain_text("2 stopped")
    assert "Trains 1 → 2 → 1" in page.locator("#cycles").inner_text()


@with_long_lifetimes
def test_stays_live_while_the_mouse_button_is_held(cluster, page):
    page.locator("#alarms .link").first.hover()
    page.mouse.down()
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.StopAll()])
    expect(page.locator("#stop-banner")).to_be_visible()
    expect(page.locator("#age")).to_contain_text("Live")
