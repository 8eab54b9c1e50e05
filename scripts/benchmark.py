#!/usr/bin/env python3
"""Runs the cases of docs/performance.md, and prints one line of figures per case.

A case is NAME or NAME:FAULT.

NAME
  direct, four_sites    1x, with one connection set per train
  slow_disks, distant   four_sites with 20 ms per sync, or with a 150 ms round trip
  stop_all              four_sites, and all trains are stopped as each fault begins
  junction              200 saturated junctions in real time; use --duration-s 120
  junction_border       the same, with a border before each junction
  junction_split        the same, with a border on either side of each junction
  idle, disk            a 1x cluster without devices, or at 1x direct, with its disk writes
  32x                   that load, on 64 connection sets
  one_core_22x          four sites and one core per replica; the devices of 10x send at 22x
  ramp_12x              the same, from 12x, and 10% more every 3 s
  overload_22x          the same: 90% of 22x for 6 s, 44x for --duration-s, then 90% for 10 s

FAULT
  A fault kind, or withheld_, forged_ or flooded_notifications. It hits replicas 0 and 1 a third
  into the run, and a crash or pause ends after another third. Kinds that are joined by `+` follow
  each other, and `by_fault` has the longest wait of each.
  attacked              pause+late_proposal+adaptive+flood
  notifications         the three faults of notifications
  catch_up              wipes replica 2 while replicas 0 and 1 lie in state transfer
  upgrade               to the release of build_second_release.py and back, beside one liar
  recover               replicas 0, 1 and 6 lose their disks and keys; the hold stays

Figures
  wait, handover, stop  median/longest in ms, and in brackets the number of events
  border                the same for the handovers of track beyond a border
  km                    the trains' distance, and its share of an earlier case without the fault
  cores, us, MiB        of the costliest replica: cores, CPU time per input, and peak memory.
                        Replicas 0 and 1 count only in the second MiB.
  load_us               the load generator's CPU time per input
  GB                    the disk's writes per replica and day, on an otherwise idle disk
  radio_up, radio_down  one train's TCP payload per second, and in brackets its writes or reads
  recovered_ms          from the loss until the installation, and until every train is accepted
  capacity              the last step of a ramp before the first with a wait over 1 s
  answered              the inputs with an answer of their own during an overload
  after_ms              the longest wait from 3 s after an overload
"""

import argparse
import json
import subprocess
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from benchmark_disk import measure_replicas
from benchmark_scenarios import (
    AFTER_OVERLOAD_S,
    BEFORE_OVERLOAD_S,
    JUNCTION_COUNT,
    RAMP_STEP_S,
    Case,
    format_scenario,
)

INPUT_CLASSES = ["requests", "reports", "commands"]
INPUTS_PER_S_AT_1X = 32_000
RECOVERY_S = 3
DEADLINE_MS = 1_000


@dataclass(frozen=True)
class Run:
    """One run's rates, as multiples of `INPUTS_PER_S_AT_1X`, and its longest waits."""

    offered_load: float
    throughput: float
    request_ms: float
    report_ms: float


def get_wait_ms(figures: dict[str, Any], field: str = "max_ms") -> float:
    return float(max(figures["requests"][field], figures["reports"][field]))


def compute_run(reports: list[dict[str, Any]]) -> Run:
    """Combines the checked `reports` of all shares of the load.

    Throughput counts inputs with an answer of their own, so not superseded ones. Its interval
    includes the last second's longest wait, because the drain answers the backlog.
    """
    offered_count = sum(report[name]["offered"] for report in reports for name in INPUT_CLASSES)
    unanswered_count = sum(report["check"]["unanswered_input_count"] for report in reports)
    duration_s = max(report["duration_s"] for report in reports)
    drain_s = max(get_wait_ms(report["timeline"][-1]) for report in reports) / 1e3
    return Run(
        offered_load=offered_count / duration_s / INPUTS_PER_S_AT_1X,
        throughput=(offered_count - unanswered_count) / (duration_s + drain_s) / INPUTS_PER_S_AT_1X,
        request_ms=max(report["requests"]["max_ms"] for report in reports),
        report_ms=max(report["reports"]["max_ms"] for report in reports),
    )


def format_interval_waits(case: Case, report: dict[str, Any]) -> list[str]:
    if "+" not in case.fault:
        return []
    waits_ms = [get_wait_ms(row) for row in report["timeline"]]
    longest_ms = [
        f"{max(waits_ms[start_s - 1 : start_s - 1 + length_s]):.0f}"
        for _, start_s, length_s in case.list_intervals()
    ]
    return ["by_fault=" + ",".join(longest_ms)]


def format_recoveries(report: dict[str, Any]) -> list[str]:
    return [
        f"recovered_ms={each['installed_ms']}/{each['accepted_ms']}({each['accepted_train_count']})"
        for each in report.get("disasters", [])
    ]


def format_reactions(report: dict[str, Any]) -> list[str]:
    """Earlier releases report none of these figures."""
    fields = []
    for name, key in [
        ("handover", "handovers"),
        ("border", "border_handovers"),
        ("stop", "stops"),
        ("stop_all", "stop_all"),
    ]:
        waits = report.get(key)
        if waits and waits["offered"]:
            missed_count = waits["offered"] - waits["answered"]
            counts = f"{waits['offered']}" + f",{missed_count}_MISSED" * bool(missed_count)
            fields.append(f"{name}={waits['p50_ms']:.0f}/{waits['max_ms']:.0f}({counts})")
    return fields


def format_distance(report: dict[str, Any], fault_free: dict[str, Any] | None) -> list[str]:
    distance_m = report["railway"].get("distance_m")
    if distance_m is None:
        return []
    share = f"({distance_m / fault_free['railway']['distance_m']:.1%})" if fault_free else ""
    return [f"km={distance_m / 1e3:.0f}{share}"]


def format_device_bytes(replica: dict[str, Any]) -> list[str]:
    """Formats the bytes per input from and to devices, since the replica's start."""
    status = replica["last_status"] or {}
    if not status.get("device_received_bytes") or not status["input_count"]:
        return []
    received, sent = (status[f"device_{name}_bytes"] for name in ("received", "sent"))
    return [f"bytes={received / status['input_count']:.1f}/{sent / status['input_count']:.1f}"]


def format_radio(report: dict[str, Any]) -> list[str]:
    traffic = report.get("train_traffic")
    if not traffic:
        return []
    train_s = report["railway"]["train_count"] * report["duration_s"]
    return [
        f"{name}={traffic[byte_field] / train_s:.0f}({traffic[count_field] / train_s:.1f})"
        for name, byte_field, count_field in [
            ("radio_up", "sent_bytes", "write_count"),
            ("radio_down", "received_bytes", "read_count"),
        ]
    ]


def format_usage(replicas: list[dict[str, Any]], duration_s: float) -> list[str]:
    def find_maximum(field: str, first_index: int = 2) -> float:
        return float(max(replica.get(field, 0) for replica in replicas[first_index:]))

    written_gb = find_maximum("written_bytes") / duration_s * 86_400 / 1e9
    memory_mib = [find_maximum("peak_rss_bytes", index) / 2**20 for index in (2, 0)]
    return [
        f"cores={find_maximum('cpu_s') / duration_s:.2f}",
        *([f"GB={written_gb:.0f}"] if written_gb else []),
        f"MiB={memory_mib[0]:.0f}/{memory_mib[1]:.0f}",
    ]


def format_costs(report: dict[str, Any]) -> list[str]:
    replicas = report["replicas"]
    input_count = sum(
        report[name]["offered"] + report[name].get("repeated", 0) for name in INPUT_CLASSES
    )
    load_cpu_s = report.get("load_cpu_s")
    catch_ups_ms = [replica["catch_up_ms"] for replica in replicas if replica["catch_up_ms"]]
    return [
        *format_usage(replicas, report["duration_s"]),
        f"us={max(replica['cpu_s'] for replica in replicas[2:]) * 1e6 / input_count:.2f}",
        *([f"load_us={load_cpu_s * 1e6 / input_count:.1f}"] if load_cpu_s else []),
        *format_device_bytes(replicas[-1]),
        *([f"catch_up={max(catch_ups_ms):.0f}"] if catch_ups_ms else []),
    ]


def format_run(report: dict[str, Any]) -> list[str]:
    if not report["check"]:
        return []
    return [f"{name}={value:.1f}" for name, value in asdict(compute_run([report])).items()]


def format_overload(report: dict[str, Any]) -> list[str]:
    timeline, end_s = report["timeline"], round(report["duration_s"]) - AFTER_OVERLOAD_S
    phases = {"before": timeline[:BEFORE_OVERLOAD_S], "after": timeline[end_s + RECOVERY_S :]}
    fields = [f"{name}_ms={max(map(get_wait_ms, rows)):.0f}" for name, rows in phases.items()]
    if "changed_reports" in report:
        first, last = (timeline[at_s]["certified_count"] for at_s in (BEFORE_OVERLOAD_S, end_s))
        answered = (last - first) / (end_s - BEFORE_OVERLOAD_S) / INPUTS_PER_S_AT_1X
        fields.append(f"changed_ms={report['changed_reports']['max_ms']:.0f}")
        fields.append(f"answered={answered:.1f}x")
    return fields


def format_ramp(case: Case, report: dict[str, Any]) -> list[str]:
    capacity, steps = 0.0, []
    for at_s, load in case.list_steps():
        wait_ms = max(map(get_wait_ms, report["timeline"][int(at_s) : int(at_s) + RAMP_STEP_S]))
        steps.append(f"{load:.0f}x:{wait_ms:.0f}")
        if wait_ms > DEADLINE_MS:
            break
        capacity = load
    return [f"capacity={capacity:.1f}x", *steps[-4:]]


def summarize_report(
    case: Case, report: dict[str, Any], fault_free: dict[str, Any] | None
) -> list[str]:
    if case.name.startswith("one_core_"):
        fields = format_run(report)
    elif case.name.startswith("overload_"):
        fields = [*format_run(report), *format_overload(report)]
    elif case.name.startswith("ramp_"):
        fields = format_ramp(case, report)
    elif case.is_junction():
        entry_count = report["railway"]["junction_entry_count"]
        rate = entry_count / JUNCTION_COUNT / report["duration_s"] * 3600
        wait = f"wait={report['requests']['p50_ms']:.1f}/{get_wait_ms(report):.0f}"
        fields = [
            f"trains_per_hour={rate:.1f}",
            wait,
            *format_reactions(report),
            *format_radio(report),
        ]
    else:
        fields = [
            f"wait={report['requests']['p50_ms']:.1f}/{get_wait_ms(report):.0f}",
            *format_interval_waits(case, report),
            *format_recoveries(report),
            *format_reactions(report),
            *format_distance(report, fault_free),
            *format_costs(report),
            *(format_radio(report) if (case.name, case.fault) == ("direct", "") else []),
        ]
    return [
        *fields,
        *([] if report["check"] else ["UNCHECKED"]),
        *(f"VIOLATION({violation})" for violation in report["violations"][:1]),
        *(f"INVALID({reason[:32]})" for reason in report["invalid_reasons"][:1]),
    ]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--harness", type=Path, default=Path("target/release/vumara-harness"))
    parser.add_argument("--vumara", type=Path, help="default: `vumara` beside the harness")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--motion-speedup", type=float, default=5, help="1 is real time")
    parser.add_argument("--append", default="", help="TOML to add to each scenario")
    parser.add_argument("--output-directory", type=Path, help="keep scenarios and reports here")
    return parser.parse_args()


def run_cases(arguments: argparse.Namespace, directory: Path) -> None:
    binary = arguments.vumara or arguments.harness.with_name("vumara")
    fault_free_reports: dict[str, dict[str, Any]] = {}
    for text in arguments.cases:
        case = Case.parse(text, arguments.duration_s)
        if case.name in ("idle", "disk"):
            harness = arguments.harness if case.name == "disk" else None
            usages, exit_status = measure_replicas(binary, harness, case.duration_s)
            fields = format_usage(list(map(asdict, usages)), case.duration_s)
            print(text, *fields, *[f"INVALID(exit={exit_status})"] * bool(exit_status), flush=True)
            continue
        scenario_file, report_file = directory / f"{text}.toml", directory / f"{text}.json"
        scenario = format_scenario(
            case, arguments.seed, arguments.motion_speedup, directory, binary
        )
        scenario_file.write_text(f"{scenario}{arguments.append}\n")
        command = [arguments.harness, "run", scenario_file, "--report", report_file]
        command += ["--vumara", binary]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode not in (0, 1, 3):
            print(text, f"exit={result.returncode}", result.stderr.strip()[-160:], flush=True)
            continue
        report = json.loads(report_file.read_text())
        print(text, *summarize_report(case, report, fault_free_reports.get(case.name)), flush=True)
        if not case.fault:
            fault_free_reports[case.name] = report


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        run_cases(arguments, directory)


if __name__ == "__main__":
    main()
