#!/usr/bin/env python3
"""Prints the duration and peak memory of the commands outside the request path, by load factor.

A start lasts from launching all 7 replicas on this machine until each is ready, and its memory is
that of the largest. The checkpoint, the log and the history come from a short harness run.
Linux reports at least this script's own memory, about 20 MiB, for each command.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from benchmark_scenarios import format_gateways

START_TIMEOUT_S = 60


def start_process(*command: str | Path) -> subprocess.Popen[bytes]:
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_peak_mib(process: subprocess.Popen[bytes]) -> int:
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        print(f"exit code {process.returncode} from {process.args!r}")
    return usage.ru_maxrss >> 10


def print_result(name: str, duration_s: float, peak_mib: int) -> None:
    print(f"{name:<28} {duration_s:8.3f} s {peak_mib:6} MiB", flush=True)


def time_command(name: str, *command: str | Path) -> None:
    start = time.monotonic()
    peak_mib = wait_for_peak_mib(start_process(*command))
    print_result(name, time.monotonic() - start, peak_mib)


def is_replica_ready(address: str) -> bool:
    try:
        with urllib.request.urlopen(f"http://{address}/status", timeout=1) as response:
            return bool(json.load(response)["is_ready"])
    except OSError:
        return False


def time_start(name: str, vumara: Path, cluster_file: Path) -> None:
    """Also times `status` on the started cluster."""
    entries = tomllib.loads(cluster_file.read_text())["replicas"]
    start = time.monotonic()
    replicas = [
        start_process(vumara, "replica", "--config", path)
        for path in sorted(cluster_file.parent.glob("replica-?/replica.toml"))
    ]
    try:
        for entry in entries:
            while not is_replica_ready(entry["addresses"]["http"]):
                if time.monotonic() - start > START_TIMEOUT_S:
                    raise TimeoutError(f"replica={entry['index']} is not ready")
                time.sleep(0.005)
        duration_s = time.monotonic() - start
        time_command("status", vumara, "status", "--cluster", cluster_file)
    finally:
        for replica in replicas:
            replica.terminate()
    print_result(name, duration_s, max(map(wait_for_peak_mib, replicas)))


def time_commands(binaries: Path, directory: Path, factor: int) -> None:
    vumara, harness = binaries / "vumara", binaries / "vumara-harness"
    sensor_option = f"--sensor-count={60_000 * factor}"
    for layout in (directory / "layout.bin", directory / "layout.json"):
        generate = ("layout", "generate", sensor_option, "--output", layout)
        time_command(f"layout generate, {layout.suffix}", vumara, *generate)
        time_command(f"layout check, {layout.suffix}", vumara, "layout", "check", layout)
    time_command("init", vumara, "init", sensor_option, "--output", directory / "new")
    time_start("start from genesis", vumara, directory / "new/cluster.toml")

    # The run is longer than the checkpoint interval. After start-up, devices send at half rate.
    scenario, work_directory = directory / "scenario.toml", directory / "work"
    load = "[load]\nsteps = [{ at_s = 0, factor = 0.5 }]\n"
    timing = f"duration_s = 10\nstartup_timeout_s = {START_TIMEOUT_S}\n"
    scenario.write_text(f"{timing}{format_gateways(factor)}{load}")
    work_directory.mkdir()
    run = ("run", scenario, "--keep", "--work-directory", work_directory)
    result = subprocess.run([harness, *run], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(*(result.stdout or result.stderr).splitlines()[-12:], sep="\n")
    (run_directory,) = work_directory.iterdir()
    time_start("start from a checkpoint", vumara, next(run_directory.glob("*/cluster.toml")))
    report = directory / "report.json"
    time_command("history check", harness, "check", run_directory / "history", "--report", report)
    print(f"history: input_count={json.loads(report.read_text())['check']['input_count']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("factors", nargs="+", type=int, help="load factors, such as 1 50")
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    arguments = parser.parse_args()
    for factor in arguments.factors:
        print(f"{factor}x")
        with tempfile.TemporaryDirectory() as directory:
            time_commands(arguments.binaries, Path(directory), factor)


if __name__ == "__main__":
    main()
