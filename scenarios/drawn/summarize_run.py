#!/usr/bin/env python3
"""Derives the outages from the logs of `supervise_replica.py`, and lists the waits outside them.

It writes the outages into the share files, from which both history checkers take them.
"""

import argparse
import json
import math
from collections import Counter
from dataclasses import dataclass
from itertools import combinations
from pathlib import Path
from typing import Any

from draw_schedule import parse_interval
from schedule import QUORUM, REPLICAS, UNUSABLE_KINDS, Fault, Interval, get_end_s, load_schedule

Event = dict[str, Any]

HEAL_ALLOWANCE_S, START_ALLOWANCE_S = 1.0, 2.0
MIN_PARTITION_S = 1.0
# After a power loss, the silence of a machine ends this much later than its process starts.
PROBE_DELAY_S = 0.15
SLOT_S = 0.05


@dataclass(frozen=True)
class Impairment:
    """One replica does not count, or two cannot reach each other."""

    replicas: frozenset[int]
    start_s: float
    end_s: float
    allowance_s: float


def find_impairments(
    replica: int,
    events: list[Event],
    faults: list[Fault],
    reserved: list[Interval],
    rejoin_s: float,
) -> list[Impairment]:
    own, impairments = frozenset([replica]), []
    stop_s: float | None = None
    previous_s, is_damaged = None, False
    begins_s: dict[int, float] = {}
    for event in events:
        at_s = event["at_s"]
        match event["event"]:
            case "boot" if stop_s is None:
                stop_s = previous_s
            case "stop" | "exit":
                stop_s = at_s
            case "damage":
                is_damaged = True
            case "start" if stop_s is not None:
                impairments.append(Impairment(own, stop_s, at_s, START_ALLOWANCE_S))
                if is_damaged:
                    impairments.append(Impairment(own, stop_s, at_s + rejoin_s, 0))
                stop_s, is_damaged = None, False
            case "begin" if faults[event["index"]]["kind"] in UNUSABLE_KINDS | {"pause"}:
                begins_s[event["index"]] = at_s
            case "end" if event["index"] in begins_s:
                start_s = begins_s[event["index"]]
                impairments.append(Impairment(own, start_s, at_s, HEAL_ALLOWANCE_S))
            # Outside the reserved intervals, silence is no scheduled fault and excuses nothing.
            case "silence" if at_s - event["since_s"] > MIN_PARTITION_S and any(
                start_s < at_s < end_s for start_s, end_s in reserved
            ):
                link = own | {event["peer"]}
                impairments.append(Impairment(link, event["since_s"], at_s, HEAL_ALLOWANCE_S))
        previous_s = at_s
    return impairments


def has_quorum(impairments: list[Impairment], required: list[int]) -> bool:
    groups = (set(group) for group in combinations(REPLICAS, QUORUM))
    return any(
        group.issuperset(required) and not any(each.replicas <= group for each in impairments)
        for group in groups
    )


def find_outages(impairments: list[Impairment], required: list[int]) -> list[tuple[float, ...]]:
    """Returns the start, heal and end of allowance of each interval without a quorum."""
    outages: list[tuple[float, ...]] = []
    start_s = None
    for now_s in sorted({time_s for each in impairments for time_s in (each.start_s, each.end_s)}):
        active = [each for each in impairments if each.start_s <= now_s < each.end_s]
        if not has_quorum(active, required):
            start_s = now_s if start_s is None else start_s
        elif start_s is not None:
            ended = (each for each in impairments if 0 <= now_s - each.end_s < PROBE_DELAY_S)
            outages.append((start_s, now_s, max(each.end_s + each.allowance_s for each in ended)))
            start_s = None
    return outages


def describe_faults(faults: list[Fault], time_s: float) -> str:
    return "; ".join(
        f"{fault['kind']}/{fault.get('variant', '')}{fault['replicas']} "
        f"{fault['at_s']}-{get_end_s(fault)}"
        for fault in faults
        if fault["at_s"] - 1 < time_s < get_end_s(fault) + 2 and fault["kind"] != "clock_offset"
    )


def print_waits(
    loads: list[Any],
    outages: list[tuple[float, ...]],
    faults: list[Fault],
    threshold_s: float,
    interval: Interval,
) -> None:
    histogram: Counter[int] = Counter()
    long_waits, recoveries_s, excluded_count = [], [0.0] * len(outages), 0
    for load in loads:
        for name in ("requests", "reports", "commands"):
            for slot_us, slot in load[name]["slots"].items():
                at_s = (int(slot_us) - load["start_us"]) / 1e6
                if not interval[0] <= at_s < interval[1]:
                    continue
                done_s = (slot["last_completion_us"] - load["start_us"]) / 1e6
                wait_s, is_excluded = slot["max_wait_us"] / 1e6, False
                for index, (start_s, heal_s, end_s) in enumerate(outages):
                    if at_s + SLOT_S <= end_s and start_s < done_s:
                        is_excluded = True
                        if at_s < heal_s or wait_s > 1:
                            recoveries_s[index] = max(recoveries_s[index], done_s - heal_s)
                if is_excluded:
                    excluded_count += slot["offered"]
                    continue
                histogram.update(dict(slot["histogram"]))
                long_waits.append((at_s, wait_s, name))
    total_count, running_count, median_us = histogram.total(), 0, 0
    for wait_us, count in sorted(histogram.items()):
        median_us = wait_us if running_count < total_count / 2 else median_us
        running_count += count
    late_count = sum(count for wait_us, count in histogram.items() if wait_us > 1_000_000)
    longest_s = max(wait_s for _, wait_s, _ in long_waits)
    print(f"counted={total_count} excluded={excluded_count} over_1_s={late_count}", end=" ")
    print(f"median_ms={median_us / 1e3:.0f} longest_ms={longest_s * 1e3:.0f}")
    print("outages (start, heal, recovery):", end="")
    for (start_s, heal_s, _), recovery_s in zip(outages, recoveries_s, strict=True):
        print(f" ({start_s:.1f}, {heal_s:.1f}, {recovery_s:.2f})", end="")
    print()
    episodes: list[list[tuple[float, float, str]]] = []
    for entry in sorted(entry for entry in long_waits if entry[1] > threshold_s):
        if not episodes or entry[0] > episodes[-1][-1][0] + 1:
            episodes.append([])
        episodes[-1].append(entry)
    for episode in episodes:
        at_s, wait_s, name = max(episode, key=lambda entry: entry[1])
        span = f"{episode[0][0]:.1f}-{episode[-1][0]:.1f}"
        print(f"{wait_s * 1e3:6.0f} ms {name} at {at_s:.1f} ({span}):", end=" ")
        print(describe_faults(faults, at_s))


def print_faults(faults: list[Fault], logs: list[list[Event]]) -> None:
    effective = {event["index"] for log in logs for event in log if event["event"] == "effect"}
    print("faults with an effect:", dict(Counter(faults[i]["kind"] for i in sorted(effective))))
    for index in sorted(set(range(len(faults))) - effective):
        print("no effect:", faults[index])
    for replica, log in enumerate(logs):
        for event in (event for event in log if event["event"] == "exit"):
            description = describe_faults(faults, event["at_s"])
            if "full_disk" not in description:
                print(f"replica={replica} exited: {event} {description}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", type=Path)
    parser.add_argument("--events", type=Path, nargs=len(REPLICAS), required=True)
    parser.add_argument("--shares", type=Path, nargs="+", required=True, help="share-N.json files")
    parser.add_argument("--reserve", type=parse_interval, action="append", default=[])
    parser.add_argument("--reach", type=int, nargs=3, default=[], help="all that devices reach")
    parser.add_argument("--rejoin-s", type=float, default=2, help="of a lost disk: 5 above 1x")
    parser.add_argument("--threshold-s", type=float, default=0.7, help="of the listed waits")
    parser.add_argument("--interval", type=parse_interval, action="append", help="lists it apart")
    arguments = parser.parse_args()
    faults = load_schedule(arguments.schedule)["faults"]
    logs = [list(map(json.loads, path.read_text().splitlines())) for path in arguments.events]
    impairments = [
        impairment
        for replica, events in enumerate(logs)
        for impairment in find_impairments(
            replica, events, faults, arguments.reserve, arguments.rejoin_s
        )
    ]
    outages = find_outages(impairments, arguments.reach)
    shares = [json.loads(path.read_text()) for path in arguments.shares]
    for path, share in zip(arguments.shares, shares, strict=True):
        origin_us, names = share["load"]["start_us"], ("start_us", "heal_us", "end_us")
        share["outages"] = [
            {
                name: origin_us + round(time_s * 1e6)
                for name, time_s in zip(names, outage, strict=True)
            }
            for outage in outages
        ]
        path.write_text(json.dumps(share))
    print_faults(faults, logs)
    loads = [share["load"] for share in shares]
    for interval in arguments.interval or [(0, math.inf)]:
        print_waits(loads, outages, faults, arguments.threshold_s, interval)


if __name__ == "__main__":
    main()
