#!/usr/bin/env python3
"""Runs scenarios on one machine, and prints one line for each: where a tick's time went.

A phase has the typical tick and the slowest 1% over the correct replicas, in ms, from the last
10 s of the load. `ticks` has the typical whole tick of each. Replicas 0 and 1 count as faulty.
"""

import argparse
import json
import os
import subprocess
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Any

from summarize_phases import STAGE_PATTERN, compute_quantile, read_phases

TRACE_ENVIRONMENT = {"RUST_LOG": "info,vumara_consensus::stage_trace=trace"}
CORRECT_INDICES = range(2, 7)
MEASURED_DURATION_S = 10


def summarize_run(report: dict[str, Any], work_directory: Path) -> str:
    log_files = [next(work_directory.rglob(f"replica-{it}.log")) for it in CORRECT_INDICES]
    # The run ends once the inputs of its last second are answered.
    last_timestamp = STAGE_PATTERN.findall(log_files[0].read_text())[-1][0]
    drain_s = max(report["timeline"][-1][it]["max_ms"] for it in ("requests", "reports")) / 1e3
    end_s = datetime.fromisoformat(last_timestamp).timestamp() - drain_s - 1
    replicas = [read_phases(it, end_s - MEASURED_DURATION_S, end_s) for it in log_files]
    fields = [
        f"{name}=" + "/".join(f"{report[name][it]:.0f}" for it in ("p50_ms", "p99_ms", "max_ms"))
        for name in ("requests", "reports")
    ]
    *phases, whole_tick = replicas[0]
    for phase in phases:
        durations_ms = [duration for it in replicas for duration in it[phase]]
        quantiles = (f"{compute_quantile(durations_ms, share):.0f}" for share in (0.5, 0.99))
        fields.append(phase.split()[-1] + "=" + "/".join(quantiles))
    ticks_ms = (f"{compute_quantile(it[whole_tick], 0.5):.0f}" for it in replicas)
    fields.append("ticks=" + ",".join(ticks_ms))
    near_replica = report["replicas"][CORRECT_INDICES[0]]
    fields.append(f"cores={near_replica['cpu_s'] / report['duration_s']:.2f}")
    fields.append(
        f"peer_MB_per_s={near_replica['peer_sent_bytes'] / report['duration_s'] / 1e6:.1f}"
    )
    return " ".join(fields + report["violations"][:1] + report["invalid_reasons"][:1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--harness", type=Path, default=Path("target/release/vumara-harness"))
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        with tempfile.TemporaryDirectory() as directory:
            report_file = Path(directory, "report.json")
            command = [arguments.harness, "run", scenario, "--seed", str(arguments.seed)]
            command += ["--report", report_file, "--keep", "--work-directory", directory]
            # A missed deadline fails the run, which still has a report.
            subprocess.run(
                command, env=os.environ | TRACE_ENVIRONMENT, capture_output=True, check=False
            )
            report = json.loads(report_file.read_text())
            print(scenario.stem, summarize_run(report, Path(directory)), flush=True)


if __name__ == "__main__":
    main()
