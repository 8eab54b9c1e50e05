#!/usr/bin/env python3
"""Measures how long trains wait for their first answer after a radio outage.

Run it behind the radio link of a running cluster, and cut that link once during the run. Each
train has its own client. The end of the outage is the start of the first TCP connection to
replica 0 that succeeds without a retransmission.
"""

import argparse
import asyncio
import itertools
import json
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import vumara

REQUEST_PERIOD_S = 2.0
PROBE_INTERVAL_S = 0.025
PROBE_TIMEOUT_S = 0.9


async def find_outage(address: tuple[str, int], end_s: float) -> tuple[float, float]:
    """Return the longest interval of Unix time in which no connection succeeded."""
    successes: list[float] = []

    async def probe_once() -> None:
        start_s = time.time()
        try:
            _, writer = await asyncio.wait_for(asyncio.open_connection(*address), PROBE_TIMEOUT_S)
        except OSError:
            return
        writer.close()
        successes.append(start_s)

    async with asyncio.TaskGroup() as probes:
        while time.time() < end_s:
            probes.create_task(probe_once())
            await asyncio.sleep(PROBE_INTERVAL_S)
    return max(itertools.pairwise(sorted(successes)), key=lambda pair: pair[1] - pair[0])


def run_python_trains(directory: Path, indexes: range, end_s: float) -> list[list[float]]:
    """Return the Unix times of each train's answers."""
    cluster = vumara.load_cluster(directory)
    keys = vumara.load_device_keys(directory / "devices/trains.keys", cluster)
    clients = [vumara.Client(cluster, keys) for _ in indexes]
    trains = [client.add_train(index) for client, index in zip(clients, indexes, strict=True)]
    due_times = [time.time() + random.uniform(0, REQUEST_PERIOD_S) for _ in indexes]
    answer_times: list[list[float]] = [[] for _ in indexes]
    while time.time() < end_s:
        for index, (client, train) in enumerate(zip(clients, trains, strict=True)):
            if time.time() >= due_times[index]:
                train.send_move([])
                due_times[index] += REQUEST_PERIOD_S
            previous = train.certificate
            client.poll()
            if train.certificate is not previous:
                answer_times[index].append(time.time())
        time.sleep(0.005)
    return answer_times


def summarize_waits(answer_times: list[list[float]], outage_end_s: float) -> str:
    waits = [
        min((at_s - outage_end_s for at_s in times if at_s > outage_end_s), default=float("inf"))
        for times in answer_times
    ]
    return f"count={len(waits)} p50_s={statistics.median(waits):.2f} max_s={max(waits):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--first-train", type=int, default=4_000, help="of the unused trains")
    parser.add_argument("--python-count", type=int, default=50)
    parser.add_argument("--rust-count", type=int, default=200)
    parser.add_argument("--duration-s", type=int, default=70)
    parser.add_argument("--rust-example", default="target/release/examples/radio_trains")
    arguments = parser.parse_args()
    end_s = time.time() + arguments.duration_s
    indexes = range(arguments.first_train, arguments.first_train + arguments.python_count)
    command = [arguments.rust_example, arguments.cluster, indexes.stop, arguments.rust_count]
    with ThreadPoolExecutor() as threads:
        rust_output = threads.submit(
            subprocess.check_output, [*map(str, command), str(arguments.duration_s)]
        )
        address = vumara.load_cluster(arguments.cluster).replicas[0].address
        outage = threads.submit(asyncio.run, find_outage(address, end_s))
        python_times = run_python_trains(arguments.cluster, indexes, end_s)
    start_s, outage_end_s = outage.result()
    rust_times = [json.loads(line) for line in rust_output.result().splitlines()]
    print(f"outage_s={outage_end_s - start_s:.1f} end_unix_s={outage_end_s:.3f}")
    print("python", summarize_waits(python_times, outage_end_s))
    print("rust", summarize_waits(rust_times, outage_end_s))


if __name__ == "__main__":
    main()
