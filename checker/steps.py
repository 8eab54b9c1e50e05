"""A lower bound on logical time, which no answer states: the steps that must have happened."""

import numpy as np

from .model import INFINITY, Integers
from .order import Order

STEP_MS = 1000
# The interval between steps, plus the deadline by which a replica may lag behind the answers.
MAX_STEP_INTERVAL_US = 2_000_000


class StepBounds:
    """A restart of most replicas delays a step, so no span that overlaps an outage counts."""

    def __init__(self, order: Order, excluded_intervals: list[tuple[int, int]]) -> None:
        count = len(order.heights)
        self.heights = np.append(order.heights, INFINITY)
        start_us = order.decided_by_us
        indexes = np.searchsorted(order.decided_from_us, start_us + MAX_STEP_INTERVAL_US)
        # Height 0 is no batch.
        indexes[0] = count
        end_us = np.append(start_us, INFINITY)[indexes]
        for outage_start_us, outage_end_us in excluded_intervals:
            indexes[(start_us <= outage_end_us) & (end_us >= outage_start_us)] = count
        # Per height, the index of a height by which a later step has happened.
        self.next_indexes = np.minimum.accumulate(np.append(indexes, count)[::-1])[::-1]

    def find_height_after(self, height: int, step_count: int) -> int:
        """Returns a height by which `step_count` steps have followed `height`, or INFINITY."""
        return int(self.find_heights_after(np.array([height]), step_count)[0])

    def find_heights_after(self, heights: Integers, step_count: int) -> Integers:
        indexes = np.searchsorted(self.heights, np.minimum(heights, INFINITY))
        for _ in range(step_count):
            indexes = self.next_indexes[indexes]
        later_heights: Integers = self.heights[indexes]
        return later_heights

    def find_last_simultaneous_heights(self, heights: Integers) -> Integers:
        """Returns the greatest heights that may have the logical times of `heights`.

        The batches of one step share a time from the 999th on.
        """
        max_step_heights = heights - (STEP_MS - 1)
        indexes = self.next_indexes[np.searchsorted(self.heights, max_step_heights)]
        last_heights = np.maximum(heights, self.heights[indexes] - 1)
        return np.where(max_step_heights < 0, heights, last_heights)
