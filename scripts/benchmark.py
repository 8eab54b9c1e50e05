#!/usr/bin/env python3
"""Runs the cases of docs/performance.md, and prints one line of figures per case.

A case is `NETWORK` or `NETWORK:FAULT`. NETWORK is `direct`, `four_sites`, `slow_disks` (four sites
with 20 ms per sync) or `distant` (a 150 ms round trip), all at 1x with one connection set per
train, or a load factor such as `50x` (64 connection sets). FAULT is a fault kind. It hits replicas
0 and 1 a third into the run, and a crash or pause ends after another third. Kinds that are joined
by `+` follow each other, and each gets its own longest wait. `catch_up` wipes replica 2 while
replicas 0 and 1 lie in state transfer.

`one_core_22x` has four sites, one core per replica and the devices of 10x, which send at the rate
of 22x. `overload_22x` is the same for 6 s, then twice that load for --duration-s, then 22x again
for 10 s. Its `after_ms` is the longest wait of the inputs scheduled from 3 s after the overload.
"""

import argparse
import json
import subprocess
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

FOUR_SITES = """[network]
sites = [[0, 1], [2, 3], [4, 5], [6]]
site_round_trip_ms = 20
device_round_trip_ms = 10
"""
NETWORKS = {
    "direct": "",
    "four_sites": FOUR_SITES,
    "slow_disks": FOUR_SITES + '[[faults]]\nkind = "slow_disk"\nreplicas = [0, 1, 2, 3, 4, 5, 6]\n',
    "distant": FOUR_SITES.replace("= 20", "= 150"),
}
INPUT_CLASSES = ["requests", "reports", "commands"]
INPUTS_PER_S_AT_1X = 32_000
ONE_CORE_DEVICE_FACTOR = 10
BEFORE_OVERLOAD_S = 6
AFTER_OVERLOAD_S = 10
RECOVERY_S = 3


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


def parse_load_factor(network: str) -> int:
    return int(network.rpartition("_")[2].removesuffix("x"))


def format_one_core(steps: list[tuple[float, int]]) -> str:
    """Formats a scenario whose `steps` are pairs of a start time and a multiple of 1x."""
    entries = ", ".join(
        f"{{ at_s = {at_s}, factor = {load / ONE_CORE_DEVICE_FACTOR} }}" for at_s, load in steps
    )
    return (
        f"{format_gateways(ONE_CORE_DEVICE_FACTOR)}{FOUR_SITES}"
        f"[replicas]\ncores_per_replica = 1\n[load]\nsteps = [{entries}]\n"
    )


def format_network(network: str, duration_s: float) -> str:
    if network in NETWORKS:
        return NETWORKS[network]
    factor = parse_load_factor(network)
    if network.startswith("one_core_"):
        return format_one_core([(0, factor)])
    if network.startswith("overload_"):
        end_s = duration_s - AFTER_OVERLOAD_S
        return format_one_core([(0, factor), (BEFORE_OVERLOAD_S, 2 * factor), (end_s, factor)])
    return format_gateways(factor)


def format_gateways(factor: int) -> str:
    return f"""[railway]
train_count = {4_000 * factor}
sensor_count = {60_000 * factor}
[connections]
trains_per_connection = {250 * factor}
sensors_per_connection = {1_250 * factor}
"""


def list_intervals(fault: str, duration_s: float) -> list[tuple[str, int, int]]:
    """Divides the run after its first 2 s among the kinds of a joined `fault`."""
    kinds = fault.split("+")
    length_s = int(duration_s - 2) // len(kinds)
    return [(kind, 2 + index * length_s, length_s) for index, kind in enumerate(kinds)]


def format_interval_waits(fault: str, report: dict[str, Any]) -> str:
    waits_ms = [get_wait_ms(row) for row in report["timeline"]]
    return " ".join(
        f"{kind}={max(waits_ms[start_s - 1 : start_s - 1 + length_s]):.0f}"
        for kind, start_s, length_s in list_intervals(fault, report["duration_s"])
    )


def compute_startup_timeout_s(network: str) -> int:
    """Returns a timeout that grows with the number of sessions to open."""
    return 30 + (0 if network in NETWORKS else parse_load_factor(network))


def format_faults(fault: str, duration_s: float) -> str:
    if "+" in fault:
        return "".join(
            f'[[faults]]\nkind = "{kind}"\nreplicas = [0, 1]\nat_s = {start_s}\n'
            f"duration_s = {length_s - 3}\n" + 'variant = "withheld"\n' * (kind == "late_proposal")
            for kind, start_s, length_s in list_intervals(fault, duration_s)
        )
    start = f"at_s = {duration_s / 3}\n"
    if fault == "catch_up":
        return (
            '[[faults]]\nkind = "lying_state_transfer"\nreplicas = [0, 1]\n'
            f'[[faults]]\nkind = "wipe_disk"\nreplicas = [2]\n{start}duration_s = 0.5\n'
        )
    end = f"duration_s = {duration_s / 3}\n" if fault in ("crash", "pause") else ""
    return f'[[faults]]\nkind = "{fault}"\nreplicas = [0, 1]\n{start}{end}' if fault else ""


def format_ordering(replica: dict[str, Any]) -> list[str]:
    node = (replica["last_status"] or {}).get("node", {})
    if "split_tick_count" not in node:
        return []
    excluded_count = sum(peer["excluded_set_count"] for peer in node["peers"][2:])
    return [f"split={node['split_tick_count']}", f"excluded={excluded_count}"]


def format_device_bytes(replica: dict[str, Any]) -> list[str]:
    """Formats the bytes per input from and to devices, since the replica's start."""
    status = replica["last_status"] or {}
    if not status.get("device_received_bytes") or not status["input_count"]:
        return []
    return [
        f"bytes_{name}={status[field] / status['input_count']:.1f}"
        for name, field in [("in", "device_received_bytes"), ("out", "device_sent_bytes")]
    ]


def format_costs(report: dict[str, Any]) -> list[str]:
    requests, reports, replicas = report["requests"], report["reports"], report["replicas"]
    cpu_s = max(replica["cpu_s"] for replica in replicas[2:])
    catch_ups_ms = [replica["catch_up_ms"] for replica in replicas if replica["catch_up_ms"]]
    return [
        f"p50={requests['p50_ms']:.1f}",
        f"p999={get_wait_ms(report, 'p999_ms'):.0f}",
        f"max={get_wait_ms(report):.0f}",
        f"cores={cpu_s / report['duration_s']:.2f}",
        f"us={cpu_s * 1e6 / (requests['offered'] + reports['offered']):.2f}",
        f"MiB={max(replica['peak_rss_bytes'] for replica in replicas) >> 20}",
        *format_device_bytes(replicas[-1]),
        *format_ordering(replicas[-1]),
        *([f"catch_up={max(catch_ups_ms):.0f}"] if catch_ups_ms else []),
    ]


def format_run(report: dict[str, Any]) -> list[str]:
    if not report["check"]:
        return []
    return [f"{name}={value:.1f}" for name, value in asdict(compute_run([report])).items()]


def format_recovery(report: dict[str, Any]) -> list[str]:
    recovered_s = round(report["duration_s"]) - AFTER_OVERLOAD_S + RECOVERY_S
    timeline = report["timeline"]
    phases = {"before": timeline[:BEFORE_OVERLOAD_S], "after": timeline[recovered_s:]}
    return [f"{name}_ms={max(map(get_wait_ms, rows)):.0f}" for name, rows in phases.items()]


def summarize_report(case: str, report: dict[str, Any]) -> str:
    network, _, fault = case.partition(":")
    if network.startswith("one_core_"):
        fields = [case, *format_run(report)]
    elif network.startswith("overload_"):
        fields = [case, *format_run(report), *format_recovery(report)]
    elif "+" in fault:
        fields = [network, *format_costs(report), format_interval_waits(fault, report)]
    else:
        fields = [case, *format_costs(report)]
    return " ".join(
        [
            *fields,
            *([] if report["check"] else ["UNCHECKED"]),
            *(f"VIOLATION({violation})" for violation in report["violations"][:1]),
            *(f"INVALID({reason[:32]})" for reason in report["invalid_reasons"][:1]),
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--harness", type=Path, default=Path("target/release/vumara-harness"))
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--append", default="", help="TOML to add to each scenario")
    parser.add_argument("--output-directory", type=Path, help="keep scenarios and reports here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        for case in arguments.cases:
            network, _, fault = case.partition(":")
            scenario, report = directory / f"{case}.toml", directory / f"{case}.json"
            duration_s = arguments.duration_s
            if network.startswith("overload_"):
                duration_s += BEFORE_OVERLOAD_S + AFTER_OVERLOAD_S
            scenario.write_text(
                f"seed = {arguments.seed}\nduration_s = {duration_s}\n"
                f"startup_timeout_s = {compute_startup_timeout_s(network)}\n"
                f"{format_network(network, duration_s)}"
                f"{format_faults(fault, duration_s)}{arguments.append}\n"
            )
            command = [arguments.harness, "run", scenario, "--report", report]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode in (0, 1, 3):
                print(summarize_report(case, json.loads(report.read_text())), flush=True)
            else:
                print(case, result.stderr.strip().splitlines()[-1][-120:], flush=True)


if __name__ == "__main__":
    main()
