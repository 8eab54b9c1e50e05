"""Checks in real time what different epochs permit. The old one may be cut off and still grant."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from .encoding import CLEAR, DecodeError, decode_request, decode_train_reply
from .model import INFINITY, DeviceClass, Kind, Recovery, Report
from .reader import History


class Permission(NamedTuple):
    """A train may certainly enter a block at line speed from `start_us` until `end_us`."""

    start_us: int
    end_us: int
    block: int
    device: int
    epoch: int

    def describe(self) -> str:
        return (
            f"epoch={self.epoch} permits block={self.block} to device={self.device} "
            f"at time_us={self.start_us}"
        )


class TrainEvent(NamedTuple):
    time_us: int
    is_request: bool
    # The generation, session and sequence of the request.
    version: tuple[int, ...]
    message: bytes


def collect_events(history: History) -> dict[tuple[int, int], list[TrainEvent]]:
    """Returns the requests and the certificates by stream and device."""
    inputs, answers, events = history.inputs, history.answers, defaultdict(list)
    for is_request, table, mask, times_us, messages in [
        (True, inputs, inputs.kind == Kind.REQUEST, inputs.sent_us, history.payloads),
        (False, answers, answers.decision_index >= 0, answers.received_us, history.decisions),
    ]:
        columns = (column[mask].tolist() for column in (times_us, *table[-2:], *table[:4]))
        for time_us, index, stream, device, *version in zip(*columns, strict=True):
            event = TrainEvent(time_us, is_request, tuple(version), messages[index])
            events[stream, device].append(event)
    return events


def list_permitted_segments(decision: bytes) -> list[int]:
    outcome, _, stop_order, authority, _ = decode_train_reply(decision)
    if outcome[0] != "Accepted" or stop_order is not None:
        return []
    return [each[0] for each in authority if each[1] == CLEAR and not each[3]]


def iterate_permissions(
    history: History, stream: int, device: int, events: list[TrainEvent]
) -> Iterator[Permission]:
    """A permission ends with the next reply, a request that omits its block, or its lifetime."""
    header, margin_us = history.header, int(history.clock_uncertainty_us[stream])
    lifetime_ms = min(each.parameters.permission_lifetime_ms for each in header.configurations)
    epoch, stream_end_us = int(history.stream_epochs[stream]), int(history.end_us[stream])
    request: TrainEvent | None = None
    current: list[Permission] = []
    for event in sorted(events):
        segments = []
        with suppress(DecodeError):
            if event.is_request:
                request = event
                segments = decode_request(event.message)[1]
            elif request and request.version == event.version:
                segments = list_permitted_segments(event.message)
        blocks = {header.segment_blocks[it] for it in segments if it in header.segment_blocks}
        kept_blocks = blocks if event.is_request else set()
        for each in current:
            if each.block not in kept_blocks:
                yield each._replace(end_us=min(each.end_us, event.time_us - margin_us))
        current = [each for each in current if each.block in kept_blocks]
        if request and not event.is_request:
            end_us = min(request.time_us + 1000 * lifetime_ms, stream_end_us) - margin_us
            start_us = event.time_us + margin_us
            current = [Permission(start_us, end_us, block, device, epoch) for block in blocks]
    yield from current


def check_fences(
    history: History, recovery: Recovery, permissions: list[Permission], report: Report
) -> None:
    """Rule 28: a block is not clear until trains that relied on its sensor before have stopped."""
    header, inputs = history.header, history.inputs
    configuration = header.get_configuration(recovery.last_kept_height + 1)
    parameters = configuration.parameters
    duration_us = 1000 * (parameters.report_max_age_ms + parameters.removal_wait_ms)
    mask = (inputs.kind == Kind.REPORT) & (history.stream_epochs[inputs.stream] == recovery.epoch)
    sent_us = inputs.sent_us[mask] - history.clock_uncertainty_us[inputs.stream[mask]]
    first_us = np.full(header.final_counts[DeviceClass.SENSOR], INFINITY)
    np.minimum.at(first_us, header.get_sensor_blocks(inputs.device[mask]), sent_us)
    for each in permissions:
        if each.epoch == recovery.epoch and each.start_us < first_us[each.block] + duration_us:
            message = f"within duration_us={duration_us} of its sensor's first report"
            report.add_violation("exclusion", f"{each.describe()}, {message}")


def check_permissions(history: History, report: Report) -> None:
    permissions = sorted(
        permission
        for (stream, device), events in collect_events(history).items()
        if history.header.classify_device(device)[0] == DeviceClass.TRAIN
        for permission in iterate_permissions(history, stream, device, events)
    )
    for recovery in history.header.recoveries:
        check_fences(history, recovery, permissions, report)
    current: dict[int, list[Permission]] = defaultdict(list)
    for each in (it for it in permissions if it.start_us < it.end_us):
        others = [it for it in current[each.block] if it.end_us > each.start_us]
        rival = next(
            (it for it in others if it.epoch != each.epoch and it.device != each.device), None
        )
        if rival:
            report.add_violation("exclusion", f"{each.describe()}, while {rival.describe()}")
        current[each.block] = [*others, each]
