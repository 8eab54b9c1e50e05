"""Checks what answers say about blocks against the sensors' reports (rules 1 to 3 and 8)."""

from array import array

import numpy as np

from .encoding import CLEAR, OCCUPIED, UNKNOWN
from .model import (
    INFINITY,
    MAX_HEIGHT,
    MAX_LOGICAL_LEAD_MS,
    RANK_BITS,
    DeviceClass,
    Integers,
    Kind,
    Mask,
    Operation,
    Recovery,
    Report,
)
from .order import Order
from .steps import STEP_MS, StepBounds

COLUMN_COUNT = 9
CLEAR_AFTER_OCCUPIED = 3
# Bounds the memory of the temporary columns.
SLICE_ROW_COUNT = 1 << 20
# The block is `Unknown` to the request, but `Clear` at the batch's logical time.
UNCONFIRMED = UNKNOWN + 1
DETECTION_NAMES = ("Clear", "Occupied", "Unknown", "unconfirmed")


class DetectionClaims:
    """Collects claims of the form: at this position, the block has one of these detections."""

    def __init__(self) -> None:
        self.rows = array("q")

    def add_claim(self, operation: Operation, block: int, allowed: int) -> None:
        """`allowed` has the bit `1 << detection` for each detection that fits the answer."""
        self.add_dated_claim(operation, block, allowed, 0, INFINITY)

    def add_dated_claim(
        self, operation: Operation, block: int, allowed: int, min_height: int, max_height: int
    ) -> None:
        """A clear report fits only if its reference height is within the inclusive bounds."""
        # Two phases per batch: its requests, and the opens that precede the next batch's reports.
        is_open = operation.kind == Kind.OPEN
        phase = 2 * (operation.earliest >> RANK_BITS) - is_open
        fresh_height = INFINITY if is_open else operation.reference_height
        self.rows.extend((
            operation.device, block, phase, fresh_height, operation.sent_from_us,
            operation.decided_by_us, allowed, min_height, max_height,
        ))  # fmt: skip

    def __len__(self) -> int:
        return len(self.rows) // COLUMN_COUNT


class SensorReports:
    """Every report that was executed or may have been, by block and version."""

    def __init__(self, order: Order, steps: StepBounds) -> None:
        inputs = order.history.inputs
        self.steps = steps
        self.header = order.history.header
        is_possible = order.earliest_height <= order.latest_height
        rows = np.flatnonzero((inputs.kind == Kind.REPORT) & is_possible)
        # Sentinels at both ends belong to no block.
        self.block = np.pad(
            self.header.get_sensor_blocks(inputs.device[rows]), 1, constant_values=-1
        )
        self.state = np.pad(inputs.value[rows] & 3, 1)
        self.reference_height = np.pad(inputs.reference_height[rows], 1)
        self.height = np.pad(order.earliest_height[rows], 1)
        uncertainty_us = order.history.clock_uncertainty_us[inputs.stream[rows]]
        self.sent_by_us = np.pad(inputs.sent_us[rows] + uncertainty_us, 1)
        self.dated_from_us = order.get_earliest_decision(self.reference_height + 1)
        self.is_acknowledged = np.pad(order.answer_row[rows] >= 0, 1, constant_values=True)
        self.acknowledged_rows = np.flatnonzero(self.is_acknowledged[:-1])
        keys = self.block * (MAX_HEIGHT + 1) + self.height
        self.acknowledged_keys = keys[self.acknowledged_rows]
        blocks = np.arange(self.header.final_counts[DeviceClass.SENSOR])
        self.first_rows = np.searchsorted(self.block[:-1], blocks)
        self.fence_ends = [
            (each.last_kept_height, self.find_fence_ends(each)) for each in self.header.recoveries
        ]

    def find_fence_ends(self, recovery: Recovery) -> Integers:
        """Returns, by block, a reference height from which a report ends the fence of rule 28."""
        first_heights = np.full(self.header.final_counts[DeviceClass.SENSOR], INFINITY)
        is_later = self.is_acknowledged & (self.height > recovery.last_kept_height)
        np.minimum.at(first_heights, self.block[is_later], self.height[is_later])
        duration_ms = MAX_LOGICAL_LEAD_MS + max(
            each.parameters.report_max_age_ms + each.parameters.removal_wait_ms
            for each in self.header.configurations
        )
        return self.steps.find_heights_after(first_heights, -(-duration_ms // STEP_MS) + 2)

    def get_age_limits(
        self, date_heights: Integers, heights: Integers
    ) -> tuple[Integers, Integers]:
        """Returns the greatest real age of a clear report at `heights`, and the least at which one
        from `date_heights` may have expired. A device may have missed a lowered limit."""
        max_ages_ms, expiries_ms = np.zeros_like(heights), np.full_like(heights, INFINITY // 1000)
        last_heights = [*self.header.change_heights, INFINITY + 1]
        for configuration, last_height in zip(
            self.header.configurations, last_heights, strict=True
        ):
            parameters, has_begun = configuration.parameters, heights > configuration.applied_height
            np.maximum(max_ages_ms, parameters.report_max_age_ms, out=max_ages_ms, where=has_begun)
            applies = has_begun & (np.minimum(date_heights, heights) <= last_height)
            expiry_ms = parameters.age_limit_ms - MAX_LOGICAL_LEAD_MS
            np.minimum(expiries_ms, expiry_ms, out=expiries_ms, where=applies)
        return max_ages_ms, expiries_ms

    def find_expiry_heights(self, reference_heights: Integers) -> Integers:
        """Returns heights from which clear reports with `reference_heights` have expired."""
        limit_ms = max(each.parameters.age_limit_ms for each in self.header.configurations)
        return self.steps.find_heights_after(reference_heights + 1, -(-limit_ms // STEP_MS) + 1)

    def match_reports(self, rows: Integers, claims: Integers) -> Mask:
        """Returns whether each claim holds if the report in `rows` is the stored one."""
        _, block, phase, fresh_height, sent_us, decided_us, allowed, min_height, max_height = claims
        state, reference_height = self.state[rows], self.reference_height[rows]
        max_age_ms, expiry_ms = self.get_age_limits(reference_height + 1, phase // 2 + phase % 2)
        exists, is_acknowledged = self.block[rows] == block, self.is_acknowledged[rows]
        is_later_phase = phase > 2 * self.height[rows]
        has_both_states = state == CLEAR_AFTER_OCCUPIED
        is_occupied = exists & (
            (state == OCCUPIED) | (has_both_states & ~(is_acknowledged & is_later_phase))
        )
        says_clear = exists & ((state == CLEAR) | (has_both_states & is_later_phase))
        latest_height = np.where(is_acknowledged, self.height[rows], phase // 2)
        may_be_clear = (
            says_clear
            & (np.maximum(fresh_height, min_height) <= reference_height)
            & (reference_height <= np.minimum(latest_height - 1, max_height))
            # The promise in real time, which holds whatever the heights say.
            & (sent_us - self.sent_by_us[rows] <= 1000 * max_age_ms)
        )
        may_have_expired = decided_us - self.dated_from_us[rows] > 1000 * expiry_ms
        # A request whose height shares its logical time is judged from the next step on.
        distinct_height = self.steps.find_last_simultaneous_heights(fresh_height)
        is_unproven = (reference_height < distinct_height) | (reference_height >= self.height[rows])
        for kept_height, end_heights in self.fence_ends:
            is_unproven |= (phase > 2 * kept_height) & (reference_height < end_heights[block])
        may_be_unknown = (
            ~exists | (state == UNKNOWN) | (says_clear & (is_unproven | may_have_expired))
        )
        detections = may_be_clear << CLEAR | is_occupied << OCCUPIED | may_be_unknown << UNKNOWN
        may_be_unconfirmed = (
            (allowed >> UNCONFIRMED == 1)
            & says_clear
            & (reference_height < np.minimum(distinct_height, latest_height))
        )
        may_be_unconfirmed[may_be_unconfirmed] = phase[may_be_unconfirmed] // 2 < (
            self.find_expiry_heights(reference_height[may_be_unconfirmed])
        )
        detections |= may_be_unconfirmed << UNCONFIRMED
        is_match: Mask = detections & allowed != 0
        return is_match

    def find_contradictions(self, claims: Integers) -> Integers:
        """Returns the claims that fit neither the newest acknowledged report nor a later one."""
        block, height = claims[1], claims[2] // 2
        indexes = np.searchsorted(
            self.acknowledged_keys, block * (MAX_HEIGHT + 1) + height, "right"
        )
        # Without an acknowledged report, this is a row of another block, which means no report.
        rows = np.maximum(self.acknowledged_rows[indexes - 1], self.first_rows[block] - 1)
        is_explained = self.match_reports(rows, claims)
        pending = np.flatnonzero(~is_explained)
        while len(pending):
            rows[pending] += 1
            candidates = rows[pending]
            is_candidate = (self.block[candidates] == block[pending]) & (
                ~self.is_acknowledged[candidates] & (self.height[candidates] <= height[pending])
            )
            pending = pending[is_candidate]
            is_explained[pending] = self.match_reports(rows[pending], claims[:, pending])
            pending = pending[~is_explained[pending]]
        return np.flatnonzero(~is_explained)


def check_freshness(reports: SensorReports, detections: DetectionClaims, report: Report) -> None:
    claims = np.frombuffer(detections.rows, np.int64).reshape(-1, COLUMN_COUNT)

    def describe_claim(row: int) -> str:
        device, block, phase, fresh_height, sent_us, _, allowed, min_height, max_height = claims[
            row
        ]
        names = [name for bit, name in enumerate(DETECTION_NAMES) if allowed >> bit & 1]
        is_dated = min_height > 0 or max_height < INFINITY
        dates = f" with a reference height in {min_height}..={max_height}" if is_dated else ""
        return (
            f"device={device}: no report up to height={phase // 2} makes block={block} "
            f"{' or '.join(names)}{dates} for reference_height={fresh_height} sent_us={sent_us}"
        )

    for start in range(0, len(claims), SLICE_ROW_COUNT):
        rows = reports.find_contradictions(claims[start : start + SLICE_ROW_COUNT].T.copy())
        report.add_violations("freshness", rows + start, describe_claim)
