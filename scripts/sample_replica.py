#!/usr/bin/env python3
"""Runs a command that starts one replica, and samples that replica and its machine (Linux only).

It writes one JSON line per second, for summarize_phases.py.
"""

import argparse
import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

STATE_INTERVAL_S = 0.02
STATE_THREAD_NAMES = ("ordering", "log", "execution")
STATUS_TIMEOUT_S = 0.2
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def iter_threads(process_id: int) -> Iterator[Path]:
    """Yields the /proc directories of the threads of all descendants of `process_id`."""
    for children_file in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in children_file.read_text().split():
            yield from Path(f"/proc/{child_id}/task").iterdir()
            yield from iter_threads(int(child_id))


def read_thread(directory: Path) -> tuple[str, list[str]]:
    """Returns a thread's name, and the fields of its `stat` file from the state on."""
    head, _, tail = (directory / "stat").read_text().rpartition(") ")
    return head.partition("(")[2], tail.split()


def read_machine() -> dict[str, int]:
    """Returns the machine's CPU time in clock ticks, and its packet counts."""
    cpu_values = Path("/proc/stat").read_text().split()[1:]
    counters = dict(zip(CPU_FIELDS, map(int, cpu_values), strict=False))
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(rows[::2], rows[1::2], strict=True):
        for name in {"OutDatagrams", "OutSegs"}.intersection(names):
            counters[names[0] + name] = int(values[names.index(name)])
    return counters


def fetch_status(url: str) -> dict[str, Any] | None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=STATUS_TIMEOUT_S) as response:
            return {name: it for name, it in json.load(response).items() if name != "peers"}
    except OSError:
        return None


def sample_second(process_id: int, status_url: str) -> dict[str, Any]:
    sample = {"unix_s": time.time(), "machine": read_machine(), "status": fetch_status(status_url)}
    threads = {directory: read_thread(directory) for directory in iter_threads(process_id)}
    sample["threads"] = {
        directory.name: [name, int(fields[11]), int(fields[12])]
        for directory, (name, fields) in threads.items()
    }
    directories = [it for it, (name, _) in threads.items() if name in STATE_THREAD_NAMES]
    states: Counter[str] = Counter()
    end_s = time.monotonic() + 1
    while time.monotonic() < end_s:
        time.sleep(STATE_INTERVAL_S)
        states.update(f"{name} {fields[0]}" for name, fields in map(read_thread, directories))
        states["all"] += 1
    return sample | {"states": states}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--status-url", required=True, help="the replica's /status")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("command", nargs="+", help="such as `vumara-harness machine ...`, after --")
    arguments = parser.parse_args()
    with subprocess.Popen(arguments.command) as process, arguments.output.open("w") as output:
        while process.poll() is None:
            try:
                print(json.dumps(sample_second(process.pid, arguments.status_url)), file=output)
            except (FileNotFoundError, ProcessLookupError):
                # A thread has ended during the sample.
                continue
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
