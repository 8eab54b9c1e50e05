"""Runs all checks on one history."""

from collections.abc import Iterable
from itertools import groupby
from pathlib import Path

from .changes import check_device_lifetimes
from .commands import CommandEffects
from .deadline import check_deadline
from .epochs import iterate_lineages
from .fairness import check_grant_order
from .freshness import DetectionClaims, SensorReports, check_freshness
from .generations import check_generations, collect_rotations
from .holdings import Holdings
from .model import DeviceClass, Kind, Report
from .order import build_order
from .permissions import check_permissions
from .reader import History, read_history
from .serials import SerialChecker
from .steps import StepBounds
from .switches import SwitchChecker
from .trains import TrainChecker

DEFAULT_DEADLINE_US = 1_000_000


def check_history(
    path: Path,
    deadline_us: int | None = None,
    excluded_intervals: Iterable[tuple[int, int]] = (),
    process_count: int = 1,
    has_unregistered_trains: bool = False,
    has_operators: bool = False,
) -> Report:
    """Raises HistoryError if the file is malformed or outside the checker's limits.

    With `has_unregistered_trains`, unrecorded trains are assumed never to hold a block, so an
    answer that only such a train could explain is a violation. With `has_operators`, unrecorded
    dispatchers are assumed only to make changes, and to impose and lift their own closures.
    """
    report = Report()
    history = read_history(path, process_count, has_unregistered_trains, has_operators, report)
    header = history.header
    if header.recoveries:
        check_permissions(history, report)
    outages = [*header.excluded_intervals, *excluded_intervals]
    deadline_us = deadline_us or header.deadline_us or DEFAULT_DEADLINE_US
    for lineage in iterate_lineages(history, report):
        check_order(lineage, deadline_us, outages, report)
    report.add_statistics(certificate_count=len(history.decisions))
    return report


def check_order(
    history: History, deadline_us: int, outages: list[tuple[int, int]], report: Report
) -> None:
    """Checks a history whose answers are all in one total order."""
    order = build_order(history, report)
    header = history.header
    check_device_lifetimes(order, report)

    operations = list(order.iterate_operations())
    commands = [each for each in operations if each.kind == Kind.COMMAND]
    effects = CommandEffects(order, commands, report)
    revocations, rotations = effects.collect_revocations(), collect_rotations(order)
    effects.check_replies(rotations)
    check_generations(order, revocations, rotations, report)

    steps = StepBounds(order, outages)
    SerialChecker(order, steps, effects, report).check_commands()
    holdings, detections = Holdings(order, steps, effects, report), DetectionClaims()
    reports = SensorReports(order, steps)
    switches = SwitchChecker(holdings, reports, detections, report)
    for device, own_operations in groupby(operations, lambda operation: operation.device):
        device_class, index = header.classify_device(device)
        if device_class == DeviceClass.TRAIN:
            checker = TrainChecker(index, effects, holdings, switches, detections, report)
            checker.check_operations(own_operations)
    holdings.check_exclusion()
    holdings.check_passages()
    holdings.check_recalls(detections)
    for recall in holdings.list_unordered_recalls():
        switches.add_recall(*recall)
    holdings.check_obstacles(detections)
    for operation in operations:
        if operation.kind != Kind.COMMAND and operation.device in header.controller_blocks:
            switches.add_input(header.controller_blocks[operation.device], operation)
    switches.check_blocks()
    check_freshness(reports, detections, report)
    check_grant_order(holdings, reports, report)

    report.add_statistics(
        batch_count=len(order.heights) - 1,
        command_count=len(effects.commands),
        holding_count=sum(map(len, holdings.certain.values())),
        obstacle_claim_count=len(holdings.claims),
        detection_claim_count=len(detections),
    )
    # A report for a retired block gets no acknowledgement.
    retired_sensors = {header.get_device(DeviceClass.SENSOR, it) for it in header.retired_heights}
    check_deadline(
        order, deadline_us, outages, revocations.keys() | retired_sensors, rotations, report
    )
