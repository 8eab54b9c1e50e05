#!/usr/bin/env python3
"""Plots `vumara-harness` reports: waits over time, or throughput and waits against load."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

WAIT_FIELDS = [("max_ms", "longest"), ("p99_ms", "p99"), ("p50_ms", "p50")]
INPUT_CLASSES = ["requests", "reports", "commands"]
INPUTS_PER_S_AT_1X = 32_000
DEADLINE_MS = 1_000
# Runs of one scenario differ in load, because the number of changed reports depends on the seed.
SAME_LOAD_RATIO = 1.03


@dataclass(frozen=True)
class Run:
    """One run at a constant load. Rates are multiples of `INPUTS_PER_S_AT_1X`."""

    offered_load: float
    throughput: float
    max_request_wait_ms: float
    max_report_wait_ms: float


def get_wait_ms(figures: dict[str, Any], field: str) -> float:
    return float(max(figures["requests"][field], figures["reports"][field]))


def read_run(path: Path) -> Run:
    """Reads a report, or a directory with one report per share of the load.

    Throughput counts inputs with an answer of their own, so not superseded ones. Its interval
    includes the last second's longest wait, because the drain answers the backlog.
    """
    paths = sorted(path.glob("*.json")) if path.is_dir() else [path]
    reports = [json.loads(report_path.read_text()) for report_path in paths]
    if not reports or not all(report["check"] for report in reports):
        raise SystemExit(f"run={path} must consist of reports with a checked history")
    offered_count = sum(report[name]["offered"] for report in reports for name in INPUT_CLASSES)
    unanswered_count = sum(report["check"]["unanswered_input_count"] for report in reports)
    duration_s = max(report["duration_s"] for report in reports)
    drain_s = max(get_wait_ms(report["timeline"][-1], "max_ms") for report in reports) / 1e3
    return Run(
        offered_load=offered_count / duration_s / INPUTS_PER_S_AT_1X,
        throughput=(offered_count - unanswered_count) / (duration_s + drain_s) / INPUTS_PER_S_AT_1X,
        max_request_wait_ms=max(report["requests"]["max_ms"] for report in reports),
        max_report_wait_ms=max(report["reports"]["max_ms"] for report in reports),
    )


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
        plot_runs(request_axes, runs, "max_request_wait_ms", label)
        plot_runs(report_axes, runs, "max_report_wait_ms", label)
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
        help="plot against load; a RUN is a report, or a directory with one report per share",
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
            {label: [read_run(Path(path)) for path in paths] for label, *paths in arguments.series}
        )
    figure.suptitle(arguments.title)
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
