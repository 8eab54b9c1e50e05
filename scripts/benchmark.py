#!/usr/bin/env python3
"""Runs the cases of docs/performance.md, and prints one line of figures per case.

A case is `NETWORK` or `NETWORK:FAULT`. NETWORK is `direct`, `four_sites`, `slow_disks` (four sites
with 20 ms per sync) or `distant` (a 150 ms round trip), all at 1x with one connection set per
train, or a load factor such as `50x` (64 connection sets). FAULT is a fault kind. It hits replicas
0 and 1 a third into the run, and a crash or pause ends after another third. Kinds that are joined
by `+` follow each other, and each gets its own longest wait. `catch_up` wipes replica 2 while
replicas 0 and 1 lie in state transfer.
"""

import argparse
import json
import subprocess
import tempfile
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


def format_network(network: str) -> str:
    if network in NETWORKS:
        return NETWORKS[network]
    factor = int(network.removesuffix("x"))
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
    waits_ms = [
        max(row["requests"]["max_ms"], row["reports"]["max_ms"]) for row in report["timeline"]
    ]
    return " ".join(
        f"{kind}={max(waits_ms[start_s - 1 : start_s - 1 + length_s]):.0f}"
        for kind, start_s, length_s in list_intervals(fault, report["duration_s"])
    )


def compute_startup_timeout_s(network: str) -> int:
    """Returns a timeout that grows with the number of sessions to open."""
    return 30 + (int(network.removesuffix("x")) if network.endswith("x") else 0)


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


def summarize_report(report: dict[str, Any]) -> str:
    requests, reports, replicas = report["requests"], report["reports"], report["replicas"]
    cpu_s = max(replica["cpu_s"] for replica in replicas[2:])
    catch_ups_ms = [replica["catch_up_ms"] for replica in replicas if replica["catch_up_ms"]]
    return " ".join(
        [
            f"p50={requests['p50_ms']:.1f}",
            f"p999={max(requests['p999_ms'], reports['p999_ms']):.0f}",
            f"max={max(requests['max_ms'], reports['max_ms']):.0f}",
            f"cores={cpu_s / report['duration_s']:.2f}",
            f"us={cpu_s * 1e6 / (requests['offered'] + reports['offered']):.2f}",
            f"MiB={max(replica['peak_rss_bytes'] for replica in replicas) >> 20}",
            *format_ordering(replicas[-1]),
            *([f"catch_up={max(catch_ups_ms):.0f}"] if catch_ups_ms else []),
            *(["VIOLATION"] if report["violations"] else []),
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
            scenario.write_text(
                f"seed = {arguments.seed}\nduration_s = {arguments.duration_s}\n"
                f"startup_timeout_s = {compute_startup_timeout_s(network)}\n"
                f"{format_network(network)}"
                f"{format_faults(fault, arguments.duration_s)}{arguments.append}\n"
            )
            command = [arguments.harness, "run", scenario, "--report", report]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode in (0, 1):
                figures = json.loads(report.read_text())
                waits = format_interval_waits(fault, figures) if "+" in fault else ""
                print(network if waits else case, summarize_report(figures), waits, flush=True)
            else:
                print(case, result.stderr.strip().splitlines()[-1][-120:], flush=True)


if __name__ == "__main__":
    main()
