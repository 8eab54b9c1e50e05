"""Checks how long the inputs waited."""

from collections.abc import Collection

import numpy as np

from .generations import Rotation
from .model import INFINITY, Report
from .order import Order, compute_suffix_minimum


def check_deadline(
    order: Order,
    deadline_us: int,
    excluded_intervals: list[tuple[int, int]],
    revoked_devices: Collection[int],
    rotations: dict[int, list[Rotation]],
    report: Report,
) -> None:
    """A wait ends with the answer to its input or a newer one, or else with its stream."""
    inputs = order.history.inputs
    effect_received_us = np.where(order.answer_row >= 0, order.received_us, INFINITY)
    end_us = np.minimum(
        order.received_us, compute_suffix_minimum(inputs.device, effect_received_us)
    )
    is_unanswered = order.received_us == INFINITY
    may_be_revoked = np.isin(inputs.device, list(revoked_devices))
    for device, own_rotations in rotations.items():
        rows = slice(*np.searchsorted(inputs.device, [device, device + 1]))
        may_be_revoked[rows] |= inputs.generation[rows] < max(own_rotations).generation
    # The order of an earlier epoch has the waits of its inputs.
    epochs = order.history.stream_epochs[inputs.stream]
    is_own = epochs == epochs.max()
    is_counted = is_own & ~(is_unanswered & may_be_revoked)
    end_us = np.where(end_us == INFINITY, order.history.end_us[inputs.stream], end_us)
    for start_us, stop_us in excluded_intervals:
        is_counted &= (end_us <= start_us) | (inputs.scheduled_us >= stop_us)
    wait_us = np.where(is_counted, end_us - inputs.scheduled_us, 0)
    report.add_violations(
        "deadline",
        np.flatnonzero(wait_us > deadline_us),
        lambda row: f"{order.describe_input(row)}: wait_us={wait_us[row]} exceeds {deadline_us}",
    )
    report.add_statistics(
        input_count=int(is_own.sum()),
        unanswered_input_count=int((is_own & (order.answer_row < 0)).sum()),
        excluded_wait_count=int((is_own & ~is_counted).sum()),
    )
    earlier_us = report.statistics.get("longest_wait_us", 0)
    report.statistics["longest_wait_us"] = int(wait_us.max(initial=earlier_us))
