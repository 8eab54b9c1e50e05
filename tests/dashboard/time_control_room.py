#!/usr/bin/env python3
"""Times the control room and its page on 12 areas, 600,000 blocks and 20,000 trains.

Usage: time_control_room.py VUMARA

The layouts are generated ones. The observers are mocks with constant reports, and the last one
reports nothing. Chromium runs without a GPU.
"""

import contextlib
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from mock_observer import MockObserver, create_report, create_train
from playwright.sync_api import sync_playwright

WEIGHTS = "20,15,12,10,9,8,7,6,5,3,3,2"
BLOCK_COUNT, TRAIN_COUNT = 600_000, 20_000
BLOCKS_PER_TRAIN = BLOCK_COUNT // TRAIN_COUNT
SAMPLE_DURATION_S = 15
TIME_FRAMES = """async (key) => {
    const durationsMs = [];
    for (let index = 0; index < 21; index++) {
        const startMs = performance.now();
        document.getElementById("map").dispatchEvent(new KeyboardEvent("keydown", { key }));
        await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
        durationsMs.push(performance.now() - startMs);
        key = key === "ArrowLeft" ? "ArrowRight" : "ArrowLeft";
    }
    return durationsMs;
}"""
TIME_SEARCH = """(query) => {
    const [input, startMs] = [document.getElementById("search"), performance.now()];
    input.value = query;
    input.dispatchEvent(new Event("input"));
    return performance.now() - startMs;
}"""


def create_area_report(cluster, block_count, first_train):
    """One train in ten waits for the previous one."""
    trains, flags = [], bytearray(block_count)
    for index in range(block_count // BLOCKS_PER_TRAIN):
        block = index * BLOCKS_PER_TRAIN + random.randrange(BLOCKS_PER_TRAIN - 4)
        flags[block : block + 4] = [5, 4, 4, 4]
        train, path = first_train + index, [2 * (block + step) for step in range(4)]
        reason = {"kind": "held", "block": block, "holder": max(0, train - 1)}
        trains.append(create_train(train, path, *(("waiting", reason) if index % 10 == 9 else ())))
    layout = {"digest": cluster["layout_digest"], "block_names": []}
    report = create_report(cluster["cluster_id"], layout, trains)
    report["railway"] |= {
        "train_count": TRAIN_COUNT,
        "train_names": [[train, f"IC {train}"] for train in range(first_train, train + 1)],
        "block_flags": flags.hex(),
    }
    return report


def read_cpu_s(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_page(page, url, process):
    start_s = time.monotonic()
    page.goto(url)
    page.locator("#standing li").first.wait_for()
    figures = {"page_load_s": time.monotonic() - start_s}
    ages, start_cpu_s, start_s = [], read_cpu_s(process), time.monotonic()
    while time.monotonic() - start_s < SAMPLE_DURATION_S:
        ages.append(page.locator("#age").text_content())
        assert page.locator("#margin").text_content() == "1 of 12 areas not live"
        page.wait_for_timeout(100)
    figures["server_core_count"] = (read_cpu_s(process) - start_cpu_s) / SAMPLE_DURATION_S
    figures["max_age_s"] = max(float(age.split()[2]) for age in ages)
    resident_page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
    figures["server_mib"] = resident_page_count * os.sysconf("SC_PAGE_SIZE") / 2**20
    figures["overview_frame_ms"] = statistics.median(page.evaluate(TIME_FRAMES, "ArrowLeft"))
    for query in ("H", "H1", "H12-3", "ic204"):
        figures[f"search_{query}_ms"] = page.evaluate(TIME_SEARCH, query)
    page.locator("#search").press("Enter")
    page.locator("#selection").get_by_text("Position").wait_for()
    figures["detail_frame_ms"] = statistics.median(page.evaluate(TIME_FRAMES, "ArrowLeft"))
    return figures


def main():
    vumara = Path(sys.argv[1]).resolve()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for arguments in (
            f"layout generate --sensor-count={BLOCK_COUNT} --through-lines --output=layout.bin",
            f"init --layout=layout.bin --weights={WEIGHTS} --train-count=1 --output=network",
        ):
            subprocess.run([vumara, *arguments.split()], cwd=directory, check=True, stdout=2)
        observers = {f"area-{index}": stack.enter_context(MockObserver()) for index in range(12)}
        command = [vumara, "control-room", "--network=network", "--listen=127.0.0.1:0"]
        command += [f"--observer={name}={mock.address}" for name, mock in observers.items()]
        start_s = time.monotonic()
        process = subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True)
        stack.callback(process.kill)
        url = process.stdout.readline().removeprefix("Dashboard: ").strip()
        figures = {"server_start_s": time.monotonic() - start_s}
        browser = stack.enter_context(sync_playwright()).chromium.launch(
            executable_path=os.environ.get("CHROMIUM") or shutil.which("chromium"),
            args=["--disable-gpu", "--disable-background-networking"],
        )
        page = browser.new_page(viewport={"width": 1280, "height": 720})
        first_train = 0
        for area in page.request.get(f"{url}api/areas").json()["areas"][:-1]:
            cluster_file = directory / "network" / area["name"] / "cluster.toml"
            cluster = tomllib.loads(cluster_file.read_text())
            report = create_area_report(cluster, area["block_count"], first_train)
            observers[area["name"]].set_body("report", report)
            first_train += len(report["railway"]["trains"])
        figures |= measure_page(page, url, process)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
