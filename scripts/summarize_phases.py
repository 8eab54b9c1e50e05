#!/usr/bin/env python3
"""Prints where the time of a run on separate machines went, as Markdown tables.

Each directory has one replica's `samples.jsonl`, from sample_replica.py, and its `replica.log`,
written with RUST_LOG=info,vumara_consensus::stage_trace=trace. The machines' clocks differ, so a
phase is always the time between two stages on one machine.
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

STAGES = ("listed", "echoed", "voted", "vote_synced", "applied", "executed")
STAGE_PATTERN = re.compile(r'^(\S+) TRACE tick=(\d+) stage="(\w+)"', re.MULTILINE)
PHASES = [*pairwise(STAGES), (STAGES[0], STAGES[-1])]
THREAD_NAMES = ("ordering", "device", "execution", "log")


@dataclass
class Machine:
    name: str
    phase_durations_ms: dict[str, list[float]]
    figures: dict[str, float]


def compute_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def read_phases(log_file: Path, start_s: float, end_s: float) -> dict[str, list[float]]:
    """Returns the phases of the ticks listed in the interval. Only a stage's first time counts."""
    ticks: dict[str, dict[str, float]] = defaultdict(dict)
    for timestamp, tick, stage in STAGE_PATTERN.findall(log_file.read_text()):
        ticks[tick].setdefault(stage, datetime.fromisoformat(timestamp).timestamp())
    selected = [it for it in ticks.values() if start_s <= it.get("listed", 0) < end_s]
    return {
        f"{first} to {last}": [
            1e3 * (it[last] - it[first]) for it in selected if first in it and last in it
        ]
        for first, last in PHASES
    }


def compute_figures(samples: list[dict[str, Any]]) -> dict[str, float]:
    """CPU times are in clock ticks of 10 ms, so their rates are percentages of a core."""
    totals: Counter[str] = Counter()
    for previous, sample in pairwise(samples):
        for thread_id, (name, user, kernel) in sample["threads"].items():
            _, previous_user, previous_kernel = previous["threads"].get(thread_id, (name, 0, 0))
            thread_name = name.rstrip("-0123456789")
            totals["kernel"] += kernel - previous_kernel
            for key in ("replica", thread_name):
                totals[key] += user + kernel - previous_user - previous_kernel
    first, last = samples[0], samples[-1]
    totals.update({name: it - first["machine"][name] for name, it in last["machine"].items()})
    rates = Counter({key: it / (last["unix_s"] - first["unix_s"]) for key, it in totals.items()})
    states: Counter[str] = sum((Counter(it["states"]) for it in samples), Counter())
    nodes = [it["status"]["node"] for it in samples if it["status"] and it["status"]["node"]]
    return {
        "Replica, % of a core": rates["replica"],
        **{f"- {name}": rates[name] for name in THREAD_NAMES},
        "- of all that, in the kernel": rates["kernel"],
        "Whole machine": sum(rates[it] for it in ("user", "nice", "system", "irq", "softirq")),
        "Withheld by the host": rates["steal"],
        "Idle": rates["idle"] + rates["iowait"],
        "Ordering runs or waits for a core, % of the time": 100
        * states["ordering R"]
        / states["all"],
        "The log waits for the disk": 100 * states["log D"] / states["all"],
        "Datagrams sent per second": rates["Udp:OutDatagrams"],
        "TCP segments sent per second": rates["Tcp:OutSegs"],
        "Tick interval, ms": compute_quantile((it["tick_interval_us"] / 1e3 for it in nodes), 0.5),
        "Hop bound, ms": compute_quantile((it["hop_bound_us"] / 1e3 for it in nodes), 0.5),
    }


def read_machine(directory: Path, start_s: float, end_s: float) -> Machine | None:
    """Returns None if the replica did not run in the interval."""
    samples = map(json.loads, (directory / "samples.jsonl").read_text().splitlines())
    selected = [it for it in samples if start_s <= it["unix_s"] <= end_s and it["threads"]]
    if len(selected) < 2:
        return None
    phases = read_phases(directory / "replica.log", start_s, end_s)
    return Machine(directory.name, phases, compute_figures(selected))


def print_row(name: str, values: Iterable[float]) -> None:
    print(f"| {name} | " + " | ".join(f"{it:,.{1 if it < 10 else 0}f}" for it in values) + " |")


def print_tables(machines: list[Machine], slowest_count: int) -> None:
    print("| Phase, ms | Typical | Slowest 1% | Typical on the median machine | 90% | Last |")
    print("|---|---|---|---|---|---|")
    for phase in machines[0].phase_durations_ms:
        lists = [it.phase_durations_ms[phase] for it in machines if it.phase_durations_ms[phase]]
        durations = [duration for it in lists for duration in it]
        medians = [compute_quantile(it, 0.5) for it in lists]
        overall = [compute_quantile(durations, share) for share in (0.5, 0.99)]
        print_row(phase, overall + [compute_quantile(medians, share) for share in (0.5, 0.9, 1)])

    # The machine that echoes last waits least for the others, so the slowest is told by its load.
    key = "Ordering runs or waits for a core, % of the time"
    slowest = sorted(machines, key=lambda it: -it.figures[key])[:slowest_count]
    names = " | ".join(it.name for it in slowest)
    print(f"\n| {len(machines)} machines | Median | 90% | Most | {names} |")
    print("|---" * (4 + len(slowest)) + "|")
    for name in machines[0].figures:
        values = [it.figures[name] for it in machines]
        quantiles = [compute_quantile(values, share) for share in (0.5, 0.9, 1)]
        print_row(name, quantiles + [it.figures[name] for it in slowest])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--start-unix-s", type=float, required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--slowest-count", type=int, default=3, help="machines to show singly")
    arguments = parser.parse_args()
    start_s, end_s = arguments.start_unix_s, arguments.start_unix_s + arguments.duration_s
    machines = [read_machine(directory, start_s, end_s) for directory in arguments.directories]
    print_tables([it for it in machines if it], arguments.slowest_count)


if __name__ == "__main__":
    main()
