#!/usr/bin/env python3
"""Plots `vumara-harness` reports: waits over time, or throughput and waits against load."""

import argparse
import json
import re
from dataclasses import fields
from pathlib import Path
from statistics import median
from typing import Any

from benchmark import INPUTS_PER_S_AT_1X, Run, compute_run, get_wait_ms
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

WAIT_FIELDS = [("max_ms", "longest"), ("p99_ms", "p99"), ("p50_ms", "p50")]
DEADLINE_MS = 1_000
# Runs of one scenario differ in load, because the number of changed reports depends on the seed.
SAME_LOAD_RATIO = 1.03


def parse_run(line: str) -> Run:
    """Parses the line that benchmark.py prints for a `one_core` case."""
    values = dict(re.findall(r"(\w+)=([0-9.]+)", line))
    names = [field.name for field in fields(Run)]
    if not all(name in values for name in names):
        raise SystemExit(f"line={line!r} must contain the fields {names}")
    return Run(*(float(values[name]) for name in names))


def read_runs(path: Path) -> list[Run]:
    """Reads a report, a directory with one report per share, or benchmark.py's output (.txt)."""
    if path.suffix == ".txt":
        return [parse_run(line) for line in path.read_text().splitlines() if line.strip()]
    paths = sorted(path.glob("*.json")) if path.is_dir() else [path]
    reports = [json.loads(report_path.read_text()) for report_path in paths]
    if not reports or not all(report["check"] for report in reports):
        raise SystemExit(f"run={path} must consist of reports with a checked history")
    return [compute_run(reports)]


def plot_timeline(report: dict[str, Any]) -> Figure:
    figure = Figure(figsize=(7, 3.2), layout="constrained")
    axes = figure.subplots()
    seconds = [second for second in report["timeline"] if second["requests"]["offered"]]
    for field, label in WAIT_FIELDS:
        waits_ms = [get_wait_ms(second, field) for second in seconds]
        axes.step([second["at_s"] + 0.5 for second in seconds], waits_ms, where="mid", label=label)
    axes.set(xlabel="seconds", ylabel="wait (ms)", ylim=(0, None))
    return figure


def plot_runs(axes: Axes, runs: list[Run], field: str, label: str) -> None:
    """Draws each run's `field` as a point, and a line through the median at each load."""
    points = sorted((run.offered_load, getattr(run, field)) for run in runs)
    groups: list[list[tuple[float, float]]] = []
    for point in points:
        if not groups or point[0] > groups[-1][0][0] * SAME_LOAD_RATIO:
            groups.append([])
        groups[-1].append(point)
    medians = [[median(values) for values in zip(*group, strict=True)] for group in groups]
    (line,) = axes.plot(*zip(*medians, strict=True), label=label)
    axes.plot(*zip(*points, strict=True), "o", color=line.get_color(), markersize=4)


def plot_loads(runs_by_label: dict[str, list[Run]]) -> Figure:
    figure = Figure(figsize=(10, 3.4), layout="constrained")
    throughput_axes, request_axes, report_axes = figure.subplots(1, 3, sharex=True)
    report_axes.sharey(request_axes)
    for label, runs in runs_by_label.items():
        plot_runs(throughput_axes, runs, "throughput", label)
        plot_runs(request_axes, runs, "request_ms", label)
        plot_runs(report_axes, runs, "report_ms", label)
    throughput_axes.set(ylabel="certified throughput (x)", xlim=(0, None), ylim=(0, None))
    throughput_axes.axline((0, 0), slope=1, color="black", linestyle=":", label="offered")
    for axes, input_class in [(request_axes, "request"), (report_axes, "report")]:
        axes.axhline(DEADLINE_MS, color="black", linestyle=":", label="deadline")
        axes.set(ylabel=f"longest {input_class} wait (ms)", yscale="log")
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axes.yaxis.set_minor_formatter(NullFormatter())
    figure.supxlabel(f"offered load (1x = {INPUTS_PER_S_AT_1X:,} inputs/s)", fontsize="medium")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("report", nargs="?", type=Path, help="plot this report over time")
    source.add_argument(
        "--series",
        nargs="+",
        action="append",
        metavar=("LABEL", "RUN"),
        help="plot against load; a RUN is a report, a directory with one report per share, "
        "or a .txt file with the output of benchmark.py's one_core cases",
    )
    parser.add_argument("--title", required=True)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    if arguments.report:
        figure = plot_timeline(json.loads(arguments.report.read_text()))
    elif any(len(series) < 2 for series in arguments.series):
        parser.error("--series needs a LABEL and at least one RUN")
    else:
        figure = plot_loads(
            {
                label: [run for path in paths for run in read_runs(Path(path))]
                for label, *paths in arguments.series
            }
        )
    figure.suptitle(arguments.title)
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
