#!/usr/bin/env python3
"""Generates the Byzantine fault matrix at 1x, runs it, and prints one line per case.

The exit code is 0 if every selected case has its expected outcome and no wait over 1 s.
A missed latency target is printed, and does not change the exit code.
"""

from __future__ import annotations

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

DEADLINE_MS = 1000
CATCH_UP_LIMIT_MS = 3000
MAX_P50_RATIO = 1.5
MAX_WAIT_TARGETS_MS = {"one_site": 120, "four_sites": 350}
NETWORKS: dict[str, dict[str, Any]] = {
    "one_site": {},
    "four_sites": {
        "sites": [[0, 1], [2, 3], [4, 5], [6]],
        "site_round_trip_ms": 20,
        "device_round_trip_ms": 10,
    },
}
# Each kind that 2 replicas can have, with its variants.
KINDS = {
    "wrong_replies": [
        "invalid_signatures",
        "unshared_roots",
        "false_seals",
        "withheld_notifications",
        "forged_notifications",
        "flooded_notifications",
    ],
    "equivocate": [],
    "late_proposal": ["maximum", "tolerated", "withheld"],
    "partial_proposal": [],
    "adaptive": [
        "ballots",
        "exclusions",
        "abstentions",
        "rotation",
        "distance",
        "returns",
        "split",
        "bursts",
        "last_echo",
        "false_relay",
        "second_round",
        "third_round",
        "late_rejection",
        "forged_votes",
        "hidden_decision",
        "slow_exclusion",
        "period_end",
        "false_outage",
        "false_lag",
        "exclusion_bursts",
        "censorship",
    ],
    "false_input_sets": ["stall", "forge", "omit", "replay", "pad"],
    "flood": ["far_future", "requests", "oversized", "invalid_signatures", "malformed"],
    "duplicate_identity": [],
}
# Within a peer's budget.
TOLERATED_FLOOD_BYTES_PER_S = {"far_future": 4 << 20, "requests": 4 << 20, "oversized": 1 << 20}
LIES = ["throttled", "altered", "stale", "oversized"]
DEFECTS = ["double_grant", "wrong_refusal", "panic", "lost_reports"]
SWITCH_WAITS = ["switch_grants", "detection_stops"]
# One replica of each implementation, as `vumara init` assigns them.
IMPLEMENTATION_REPLICAS = [0, 1, 2, 3]


@dataclass(frozen=True)
class Case:
    """One scenario. `baseline` names the fault-free case whose p50 it is compared with."""

    name: str
    faults: list[dict[str, Any]]
    tables: dict[str, dict[str, Any]] = field(default_factory=dict)
    baseline: str | None = None
    max_wait_target_ms: int | None = None
    expects_violation: bool = False
    duration_s: float | None = None


def build_fault(kind: str, replicas: list[int], **options: Any) -> dict[str, Any]:
    return {"kind": kind, "replicas": replicas, **options}


def generate_network_cases(network: str) -> Iterator[Case]:
    def build_case(
        group: str, name: str, faults: list[dict[str, Any]], **tables: dict[str, Any]
    ) -> Case:
        baseline_group = group if tables else "plain"
        tables["network"] = NETWORKS[network] | tables.get("network", {})
        baseline = f"{network}/{baseline_group}/fault_free"
        target_ms = MAX_WAIT_TARGETS_MS[network]
        return Case(f"{network}/{group}/{name}", faults, tables, baseline, target_ms)

    yield build_case("plain", "fault_free", [])
    kinds = list(KINDS)
    devices = build_fault("faulty_devices", [], device_count=100)
    yield build_case("devices", "alone", [devices])
    for kind, next_kind in zip(kinds, kinds[1:] + kinds[:1], strict=True):
        pair = build_fault(kind, [0, 1])
        yield build_case("consecutive", kind, [pair])
        yield build_case("separate", kind, [build_fault(kind, [2, 5])])
        mixed = [build_fault(kind, [3]), build_fault(next_kind, [4])]
        yield build_case("mixed", f"{kind}+{next_kind}", mixed)
        yield build_case("devices", kind, [pair, devices])
        for variant in KINDS[kind]:
            yield build_case("variant", f"{kind}:{variant}", [pair | {"variant": variant}])
    stacked = [kind for kind in kinds if kind not in ("duplicate_identity", "adaptive")]
    yield build_case("mixed", "stacked", [build_fault(kind, [5, 6]) for kind in stacked])

    conditions: dict[str, dict[str, dict[str, Any]]] = {
        "synchronized": {"railway": {"phase": "synchronized"}},
        "100_mbit": {"network": {"replica_mbit_s": 100}},
        "partial_reach": {
            "connections": {"partial_reach_count": 40, "partial_reach_replicas": [2, 4, 6]}
        },
    }
    for group, tables in conditions.items():
        yield build_case(group, "fault_free", [], **tables)
        for kind in kinds:
            yield build_case(group, kind, [build_fault(kind, [0, 1])], **tables)

    for variant, rate in TOLERATED_FLOOD_BYTES_PER_S.items():
        flood = build_fault("flood", [0, 1], variant=variant, bytes_per_s=rate)
        yield build_case("variant", f"tolerated_flood:{variant}", [flood])
        yield build_case(
            "100_mbit", f"tolerated_flood:{variant}", [flood], **conditions["100_mbit"]
        )

    # The lag itself exceeds the latency targets, so only the deadline applies.
    for kind, option in [("slow_disk", "sync_ms"), ("slow_execution", "delay_ms")]:
        for count in (1, 2, 3, 5):
            lag = build_fault(kind, list(range(2, 2 + count)), **{option: 20})
            case = build_case("lag", f"{kind}:{count}", [build_fault("wrong_replies", [0, 1]), lag])
            yield replace(case, baseline=None, max_wait_target_ms=None)


def generate_cases(controls_switches: bool) -> Iterator[Case]:
    for network in NETWORKS:
        yield from generate_network_cases(network)

    baseline, target_ms = "one_site/plain/fault_free", MAX_WAIT_TARGETS_MS["one_site"]
    for replica in IMPLEMENTATION_REPLICAS:
        for defect in DEFECTS + ["skipped_position_check"] * controls_switches:
            fault = build_fault("implementation_bug", [replica], variant=defect)
            yield Case(f"defect/{defect}:{replica}", [fault], {}, baseline, target_ms)
    double_grant = build_fault("implementation_bug", [0], variant="double_grant")
    liars = build_fault("wrong_replies", [1, 2])
    yield Case("monitor/two_liars", [double_grant, liars])
    yield Case("monitor/all_four", [double_grant | {"replicas": IMPLEMENTATION_REPLICAS}])

    # The liars finally crash, so that every quorum needs the recovered replica.
    for name, kind, absence_s in [("empty_disk", "wipe_disk", 8), ("far_behind", "crash", 75)]:
        for lie in [None, *LIES] if kind == "wipe_disk" else [None]:
            faults = [
                build_fault(kind, [3], at_s=2, duration_s=absence_s),
                build_fault("lying_state_transfer", [4, 5], at_s=0, variant=lie),
                build_fault("crash", [4, 5], at_s=absence_s + 6),
            ]
            suffix = f":{lie}" if lie else ""
            yield Case(f"catch_up/{name}{suffix}", faults, duration_s=absence_s + 9)

    for kind in ("wrong_replies", "false_input_sets"):
        yield Case(
            f"three_colluders/{kind}", [build_fault(kind, [0, 2, 4])], expects_violation=True
        )


def format_scenario(case: Case, arguments: argparse.Namespace) -> str:
    def format_table(header: str, values: dict[str, Any]) -> str:
        lines = [
            f"{key} = {json.dumps(value)}" for key, value in values.items() if value is not None
        ]
        return "\n".join([header, *lines, ""])

    top = {"seed": arguments.seed, "duration_s": case.duration_s or arguments.duration_s}
    tables = [format_table(f"# {case.name}", top)]
    railway = {
        "train_count": arguments.train_count,
        "layout": arguments.layout and str(arguments.layout.resolve()),
        "area_count": arguments.area_count,
        "control_switches": arguments.control_switches,
    } | case.tables.get("railway", {})
    connections = {
        "trains_per_connection": arguments.trains_per_connection,
        "sensors_per_connection": arguments.sensors_per_connection,
    } | case.tables.get("connections", {})
    sections = case.tables | {"railway": railway, "connections": connections}
    tables += [format_table(f"[{name}]", values) for name, values in sections.items()]
    onset = {"at_s": round(arguments.duration_s * 0.3, 3)}
    return "\n".join(tables + [format_table("[[faults]]", onset | fault) for fault in case.faults])


def run_case(case: Case, arguments: argparse.Namespace, directory: Path) -> dict[str, Any] | str:
    """Returns the report, or the harness's error if it judged nothing."""
    scenario_file = directory / f"{re.sub('[/:]', '-', case.name)}.toml"
    report_file = scenario_file.with_suffix(".json")
    scenario_file.write_text(format_scenario(case, arguments))
    command = [arguments.harness, "run", scenario_file, "--report", report_file]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode not in (0, 1, 3):
        return f"exit_code={result.returncode}: {result.stderr.strip()[-300:]}"
    report: dict[str, Any] = json.loads(report_file.read_text())
    return report


def compute_faulty_p50(case: Case, report: dict[str, Any]) -> float:
    """Returns the median of the requests' p50 per second, from the onset of the faults."""
    starts = [item["start_s"] for fault in report["faults"] for item in fault["occurrences"]]
    seconds = report["timeline"][int(min(starts, default=0)) :]
    values = sorted(item["requests"]["p50_ms"] for item in seconds if item["requests"]["offered"])
    return float(values[len(values) // 2] if case.faults else report["requests"]["p50_ms"])


def judge_report(case: Case, report: dict[str, Any], p50s: dict[str, float]) -> tuple[bool, str]:
    """Returns whether the case passed, and its figures."""
    p50_ms = p50s[case.name] = compute_faulty_p50(case, report)
    max_ms = max(report["requests"]["max_ms"], report["reports"]["max_ms"])
    catch_up_ms = max(replica["catch_up_ms"] or 0 for replica in report["replicas"])
    violations = report["violations"]
    failures = [] if case.expects_violation else report["invalid_reasons"] + violations[:1]
    if case.expects_violation and all(text.startswith("Deadline") for text in violations):
        failures.append("expected a safety violation")
    if max_ms > DEADLINE_MS and not case.expects_violation:
        failures.append(f"max_ms is over {DEADLINE_MS}")
    if catch_up_ms > CATCH_UP_LIMIT_MS:
        failures.append(f"catch_up_ms is over {CATCH_UP_LIMIT_MS}")

    baseline_ms = p50s.get(case.baseline or "")
    ratio = p50_ms / baseline_ms if baseline_ms else None
    notes = [f"catch_up_ms={catch_up_ms:.0f}"] if catch_up_ms else []
    if case.max_wait_target_ms and max_ms > case.max_wait_target_ms:
        notes.append(f"misses max_ms={case.max_wait_target_ms}")
    if ratio and ratio > MAX_P50_RATIO:
        notes.append(f"misses ratio={MAX_P50_RATIO}")
    if report["switch_reports"]["offered"]:
        notes += [f"{name}={report[name]['max_ms']:.0f}" for name in SWITCH_WAITS]
    notes += [f"FAILED: {failure[:120]}" for failure in failures]
    ratio_text = f"{ratio:.2f}" if ratio else "-"
    figures = f"{report['valid']!s:<5} {len(violations):>10} {p50_ms:>7.1f}"
    figures += f" {ratio_text:>6} {max_ms:>7.0f} {report['railway']['distance_m'] // 1000:>6}"
    return not failures, f"{figures}  {'; '.join(notes)}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    harness = Path(__file__).resolve().parent.parent / "target/release/vumara-harness"
    parser.add_argument(
        "--filter", type=re.compile, default="", help="a regular expression for case names"
    )
    parser.add_argument(
        "--duration-s", type=float, default=10, help="faults start after 30%% of it"
    )
    parser.add_argument("--train-count", type=int, help="1x, or what suits --layout, by default")
    parser.add_argument("--layout", type=Path, help="generated by default")
    parser.add_argument("--area-count", type=int, default=1, help="the first area has the faults")
    parser.add_argument("--control-switches", action="store_true")
    parser.add_argument("--trains-per-connection", type=int, default=1)
    parser.add_argument("--sensors-per-connection", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--harness", type=Path, default=harness)
    parser.add_argument("--output-directory", type=Path, help="keep the scenarios and reports here")
    parser.add_argument("--list", action="store_true", help="print the case names and run nothing")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    all_cases = generate_cases(arguments.control_switches)
    cases = [case for case in all_cases if arguments.filter.search(case.name)]
    if not cases:
        sys.exit(f"filter={arguments.filter.pattern!r} matches no case")
    if arguments.list:
        print(*(case.name for case in cases), sep="\n")
        return 0
    if not arguments.harness.is_file():
        sys.exit(f"harness={arguments.harness} does not exist: run `cargo build --release`")
    width = max(len(case.name) for case in cases)
    print(f"{'case':<{width}} valid violations  p50_ms  ratio  max_ms     km", flush=True)
    p50s: dict[str, float] = {}
    failure_count = 0
    with tempfile.TemporaryDirectory(prefix="vumara-matrix-") as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        for case in cases:
            report = run_case(case, arguments, directory)
            if isinstance(report, str):
                has_passed, line = False, f"FAILED: {report}"
            else:
                has_passed, line = judge_report(case, report, p50s)
            failure_count += not has_passed
            print(f"{case.name:<{width}} {line}".rstrip(), flush=True)
    print(f"{len(cases) - failure_count} of {len(cases)} cases passed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
