"""Follows each device's key generation through revocations and rotations."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from .model import INFINITY, RANK_BITS, Kind, Operation, Outcome, Report
from .order import Order

# No key of this generation is valid.
FINAL_GENERATION = 2**16 - 1


class Rotation(NamedTuple):
    """An open with a generation above 0. If it succeeds, the earlier ones are revoked."""

    generation: int
    earliest_height: int
    is_certain: bool


def collect_rotations(order: Order) -> dict[int, list[Rotation]]:
    """Returns them by device, without the opens that only failed."""
    inputs, rotations = order.history.inputs, defaultdict(list)
    may_succeed = (order.answer_row >= 0) | (order.received_us == INFINITY)
    for row in np.flatnonzero((inputs.kind == Kind.OPEN) & (inputs.generation > 0) & may_succeed):
        generation, height = int(inputs.generation[row]), int(order.earliest_height[row])
        rotation = Rotation(generation, height, bool(order.answer_row[row] >= 0))
        rotations[int(inputs.device[row])].append(rotation)
    return dict(rotations)


def bound_generation(
    revocations: list[Operation], rotations: list[Rotation], height: int
) -> tuple[int, int]:
    """Returns the least and greatest generation that a device may have in the batch at `height`."""
    revoked_heights = [(each.earliest >> RANK_BITS, each.decision) for each in revocations]
    certain_heights = [start for start, decision in revoked_heights if decision and start < height]
    lowest = len(certain_heights)
    highest = sum(start <= height for start, _ in revoked_heights)
    for generation, opened_height, is_certain in rotations:
        if is_certain and opened_height < height:
            later_count = sum(start >= opened_height for start in certain_heights)
            lowest = max(lowest, generation + later_count)
        if opened_height <= height:
            later_count = sum(
                start <= height and (decision is None or start >= opened_height)
                for start, decision in revoked_heights
            )
            highest = max(highest, generation + later_count)
    return lowest, highest


def check_generations(
    order: Order,
    revocations: dict[int, list[Operation]],
    rotations: dict[int, list[Rotation]],
    report: Report,
) -> None:
    """Checks that an input is answered under the current keys, or is an open under later ones."""
    answers = order.history.answers
    is_refused = answers.outcome == Outcome.KEYS_REVOKED
    is_changed = np.isin(answers.device, [*revocations, *rotations]) | (answers.generation > 0)
    rows = np.flatnonzero(is_refused | is_changed)
    columns = (answers.device, answers.generation, answers.height, answers.sequence, is_refused)
    for row in zip(*(column[rows].tolist() for column in columns), strict=True):
        device, generation, height, sequence, is_revoked = row
        is_open = sequence == 0
        # An open does not justify itself.
        others = [
            each
            for each in rotations.get(device, ())
            if not is_open or each.generation != generation or each.earliest_height < height
        ]
        lowest, highest = bound_generation(revocations.get(device, []), others, height)
        last = FINAL_GENERATION - 1 if is_open else highest
        subject = f"device={device} height={height}: generation={generation}"
        if is_revoked and highest <= generation < FINAL_GENERATION:
            report.add_violation("justification", f"{subject} was not revoked")
        elif not is_revoked and not lowest <= generation <= last:
            report.add_violation("durability", f"{subject} is not the current one")
