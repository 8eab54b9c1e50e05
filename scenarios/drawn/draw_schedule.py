#!/usr/bin/env python3
"""Prints a scenario with randomly drawn faults, of which at most 2 replicas have one at a time."""

import argparse
import json
import math
import random
from collections.abc import Iterator
from pathlib import Path

from schedule import BYZANTINE_KINDS, DISK_DAMAGE_KINDS, REPLICAS, STOPPING_KINDS, Fault, Interval

VARIANTS: dict[str, list[str | None]] = {
    "late_proposal": [None, "maximum", "tolerated", "withheld"],
    "false_input_sets": [None, "forge", "omit", "replay", "pad", "stall"],
    "adaptive": [None, "ballots", "exclusions", "abstentions", "rotation", "distance", "returns"],
    "wrong_replies": ["contents", "invalid_signatures", "unshared_roots"],
    "lying_state_transfer": [None, "throttled", "altered", "stale", "oversized"],
    "flood": ["far_future", "requests", "oversized", "invalid_signatures", "malformed"],
    "false_statements": ["forged_upgrade", "partial_upgrade", "withheld_upgrade"],
    "implementation_bug": ["double_grant", "wrong_refusal", "panic", "lost_reports"],
}
MACHINE_KINDS = sorted(
    (BYZANTINE_KINDS | STOPPING_KINDS | {"pause", "slow_disk", "full_disk", "slow_execution"})
    - {"rollback_disk", "duplicate_identity"}
    | {"clock_offset"}
)
SUPERVISOR_KINDS = [*MACHINE_KINDS, "rollback_disk", "duplicate_identity"]
KINDS_BY_RUNNER = {
    "machine": MACHINE_KINDS,
    "supervisor": SUPERVISOR_KINDS,
    "run": [
        *SUPERVISOR_KINDS, "partition", "faulty_devices", "change_layout", "replace_replica_key",
        "upgrade",
    ],
}  # fmt: skip
SITES = [[0, 1], [2, 3], [4, 5]]
SHARED_IMPLEMENTATIONS = [[0, 4], [1, 5], [2, 6]]
CLOCK_OFFSETS_S = [-86_400, -3_600, -30, 30, 3_600, 86_400]
REPAIR_S = 0.2
# A key replacement takes 2,048 ticks, and its replica is one of the 2 faults meanwhile.
KEY_REPLACEMENT_S = 25.0
# An upgrade takes as many ticks, after its trial.
UPGRADE_S = 30.0
# The fences of a recovery keep all trains standing for 130 s, so it ends the schedule.
RECOVERY_S = 30.0
MAX_EPISODE_S = 14.0
LYING_KINDS = BYZANTINE_KINDS | {"change_layout"}
# The fault limit counts a repaired liar for 96 ticks, which take up to this long.
FAULTY_AFTER_REPAIR_S = 3.1
# A repaired liar can lack its vote history until it has rejoined, like a lost disk at 1x.
LIAR_REJOIN_S = 2.0


class ScheduleDrawer:
    def __init__(self, seed: int, rejoin_s: float) -> None:
        self.random, self.rejoin_s = random.Random(seed), rejoin_s
        self.faults: list[Fault] = []
        self.variants = {kind: self.cycle_shuffled(names) for kind, names in VARIANTS.items()}

    def cycle_shuffled(self, names: list[str | None]) -> Iterator[str | None]:
        while True:
            yield from self.random.sample(names, len(names))

    def add_fault(
        self, kind: str, replicas: list[int], at_s: float, duration_s: float, **fields: object
    ) -> float:
        """Returns the fault's end."""
        if kind in self.variants and (variant := next(self.variants[kind])):
            fields["variant"] = variant
        times = {"at_s": round(at_s, 1), "duration_s": round(duration_s, 1)}
        self.faults.append({"kind": kind, "replicas": replicas, **times, **fields})
        return round(times["at_s"] + times["duration_s"], 1)

    def add_clock_offsets(self, at_s: float, duration_s: float) -> None:
        for replica in self.random.sample(REPLICAS, self.random.choice([2, 4, 7])):
            offset_s = self.random.choice(CLOCK_OFFSETS_S)
            self.add_fault("clock_offset", [replica], at_s, duration_s, offset_s=offset_s)

    def draw_pair(self) -> list[int]:
        if self.random.random() < 0.3:
            return list(self.random.choice(SITES))
        return sorted(self.random.sample(REPLICAS, 2))

    def add_episode(self, kind: str, at_s: float) -> float:
        """Returns when all 7 replicas count as correct and running again."""
        pair, duration_s = self.draw_pair(), self.random.randint(25, 50) / 10
        match kind:
            case "clock_offset":
                self.add_clock_offsets(at_s, duration_s)
                return self.add_fault("crash", pair, at_s + 1, duration_s - 1)
            case "slow_disk":
                self.add_fault(kind, list(REPLICAS), at_s, duration_s, sync_ms=20)
                return self.add_fault("pause", pair, at_s + 1, duration_s - 1)
            case "faulty_devices":
                self.add_fault(kind, [], at_s, duration_s, device_count=35)
                return self.add_fault("crash", pair, at_s + 1, duration_s - 1)
            case "change_layout":
                self.add_fault(kind, [], at_s, duration_s)
                return self.add_episode("adaptive", at_s)
            case "replace_replica_key":
                self.add_fault("crash", pair[1:], at_s + 1, duration_s)
                return self.add_fault(kind, pair[:1], at_s, KEY_REPLACEMENT_S)
            case "upgrade":
                # The liar may deny its trial, so it is excused.
                self.add_fault("crash", pair[1:], at_s + self.random.randint(3, 15), duration_s)
                self.add_fault("false_statements", pair[:1], at_s, UPGRADE_S)
                end_s = self.add_fault(kind, pair[:1], at_s, UPGRADE_S)
                return self.add_fault("crash", pair[:1], end_s, REPAIR_S)
            case "partition":
                is_one_way = self.random.random() < 0.5
                return self.add_fault(kind, pair, at_s, duration_s, one_way=is_one_way)
            case "adaptive":
                # Most of its variants need a correct replica that is slower than the others.
                slow_replica = self.random.choice([it for it in REPLICAS if it not in pair])
                self.add_fault("slow_disk", [slow_replica], at_s, duration_s, sync_ms=20)
            case "implementation_bug":
                pair = self.random.choice(SHARED_IMPLEMENTATIONS)
            case "lying_state_transfer":
                # The liar needs a replica that asks.
                duration_s += self.rejoin_s
                self.add_fault("wipe_disk", [pair.pop()], at_s + 0.2, REPAIR_S)
        end_s = self.add_fault(kind, pair, at_s, duration_s)
        if kind in BYZANTINE_KINDS:
            return self.add_fault("crash", pair, end_s, REPAIR_S)
        return end_s + (self.rejoin_s if kind in DISK_DAMAGE_KINDS else 0)

    def add_recovery(self, at_s: float) -> None:
        replicas = self.random.sample(REPLICAS, self.random.choice([4, 5]))
        variant = self.random.choice(["forged_manifest", "withheld_manifest"])
        self.add_fault("false_statements", replicas[:1], at_s, RECOVERY_S)
        self.faults[-1]["variant"] = variant
        self.add_fault("recover", sorted(replicas[1:]), at_s, RECOVERY_S / 2)

    def fill_interval(self, kinds: Iterator[str | None], start_s: float, end_s: float) -> None:
        """Two of three episodes begin within 1 s of the previous one's end."""
        while start_s + MAX_EPISODE_S < end_s:
            gap_s, kind = self.random.choice([(2, 9), (2, 9), (10, 30)]), str(next(kinds))
            if kind != "upgrade" or start_s + UPGRADE_S + 1 < end_s:
                start_s = self.add_episode(kind, start_s) + self.random.randint(*gap_s) / 10

    def fill_interval_with_margins(
        self, kinds: Iterator[str | None], start_s: float, end_s: float
    ) -> None:
        """For separate machines: waits for each repaired liar to rejoin and count as correct."""
        # Only time without a fault counts toward a rejoin, because a fault can stall it.
        repaired_s, rejoining_s = -math.inf, 0.0
        while start_s + MAX_EPISODE_S < end_s:
            kind = str(next(kinds))
            if kind in LYING_KINDS | DISK_DAMAGE_KINDS:
                start_s, rejoining_s = start_s + rejoining_s, 0
            if kind in LYING_KINDS | {"replace_replica_key"}:
                start_s = max(start_s, repaired_s + FAULTY_AFTER_REPAIR_S)
            start_s = self.add_episode(kind, start_s)
            if kind in LYING_KINDS:
                repaired_s, rejoining_s = start_s, LIAR_REJOIN_S
            gap_s = self.random.randint(*self.random.choice([(2, 9), (2, 9), (10, 30)])) / 10
            start_s, rejoining_s = start_s + gap_s, max(0, rejoining_s - gap_s)


def parse_interval(text: str) -> Interval:
    start, end = text.split(":")
    return float(start), float(end)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration-s", type=int, required=True)
    parser.add_argument("--runner", choices=KINDS_BY_RUNNER, default="run", help="limits the kinds")
    parser.add_argument("--rejoin-s", type=float, default=2, help="of a lost disk: 5 above 1x")
    parser.add_argument("--tables", type=Path, help="a file with the scenario's other tables")
    parser.add_argument(
        "--reserve",
        type=parse_interval,
        action="append",
        default=[],
        metavar="START_S:END_S",
        help="only wrong clocks: an interval for real power losses and partitions",
    )
    arguments = parser.parse_args()
    drawer = ScheduleDrawer(arguments.seed, arguments.rejoin_s)
    kinds = drawer.cycle_shuffled(list(KINDS_BY_RUNNER[arguments.runner]))
    is_one_machine = arguments.runner == "run"
    fill_interval = drawer.fill_interval if is_one_machine else drawer.fill_interval_with_margins
    start_s = 3.0
    for reserved_start_s, reserved_end_s in sorted(arguments.reserve):
        fill_interval(kinds, start_s, reserved_start_s)
        drawer.add_clock_offsets(reserved_start_s, reserved_end_s - reserved_start_s)
        start_s = reserved_end_s
    has_recovery = is_one_machine and start_s + 2 * RECOVERY_S < arguments.duration_s
    fill_interval(kinds, start_s, arguments.duration_s - has_recovery * RECOVERY_S)
    if has_recovery:
        drawer.add_recovery(arguments.duration_s - RECOVERY_S)
    print(f"seed = {arguments.seed}\nduration_s = {arguments.duration_s}")
    print(arguments.tables.read_text() if arguments.tables else "", end="")
    for fault in drawer.faults:
        print("\n[[faults]]")
        for name, value in fault.items():
            print(f"{name} = {json.dumps(value)}")


if __name__ == "__main__":
    main()
