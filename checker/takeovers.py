"""Rule 23: the blocks that are withheld for a train because it held them at an open."""

from typing import NamedTuple

import numpy as np

from .model import INFINITY, MAX_LOGICAL_LEAD_MS, RANK_BITS, Operation
from .order import Order
from .steps import STEP_MS, StepBounds


class Withholding(NamedTuple):
    """The positions at which an open certainly, and possibly, withholds its train's blocks."""

    train: int
    path: tuple[int, ...]
    # A position that does not precede the open.
    opened_by: int
    certain: range
    possible: range

    def admits_segment(self, train: int, segment: int) -> bool:
        """Returns whether `train` may take `segment`, which is in one of the withheld blocks."""
        return train == self.train and (segment in self.path or segment ^ 1 in self.path)


def bound_withholding(
    order: Order,
    steps: StepBounds,
    opening: Operation,
    path: tuple[int, ...],
    completions: list[Operation],
) -> Withholding:
    """`completions` are the CompleteRemoval commands that may have released the train's blocks."""
    header, position = order.history.header, opening.earliest
    height = position >> RANK_BITS
    waits_ms = header.list_removal_waits_ms(height)
    end_us = order.get_earliest_decision(np.array(height)) + 1000 * min(waits_ms)
    last_height = int(order.heights[np.searchsorted(order.decided_by_us, end_us) - 1])
    removals = [each.earliest for each in completions if each.latest > position]
    certain_end = min([(last_height + 1) << RANK_BITS, *removals])
    possible_end = find_withholding_end(order, steps, height)
    train = header.get_index(opening.device)
    return Withholding(
        train, path, position, range(position + 1, certain_end), range(position + 1, possible_end)
    )


def find_withholding_end(order: Order, steps: StepBounds, height: int) -> int:
    """Returns a position by which an open at or below `height` no longer withholds any block."""
    header = order.history.header
    # The open is less than one step after a step, and the end is the first step after E + A.
    wait_ms = max(header.list_removal_waits_ms(height))
    wait_step_count = 1 - (-(MAX_LOGICAL_LEAD_MS + wait_ms) // STEP_MS)
    age_limit_ms = max(each.parameters.age_limit_ms for each in header.configurations)
    end_height = steps.find_height_after(height, wait_step_count + age_limit_ms // STEP_MS + 1)
    return min(end_height << RANK_BITS, INFINITY)
