"""Checks what answers say about blocks against the sensors' reports (rules 1 to 3 and 8)."""

from array import array

import numpy as np

from .encoding import CLEAR, OCCUPIED, UNKNOWN
from .model import INFINITY, MAX_HEIGHT, RANK_BITS, Integers, Kind, Mask, Operation, Report
from .order import Order

COLUMN_COUNT = 8
# Bounds the memory of the temporary columns.
SLICE_ROW_COUNT = 1 << 20
DETECTION_NAMES = ("Clear", "Occupied", "Unknown")


class DetectionClaims:
    """Collects claims of the form: at this position, the block has one of these detections."""

    def __init__(self) -> None:
        self.rows = array("q")

    def add_claim(self, operation: Operation, block: int, allowed: int) -> None:
        """`allowed` has the bit `1 << detection` for each detection that fits the answer."""
        self.add_dated_claim(operation, block, allowed, 0, INFINITY)

    def add_dated_claim(
        self, operation: Operation, block: int, allowed: int, min_date_ms: int, max_date_ms: int
    ) -> None:
        """A clear report fits only if its date is within the inclusive bounds."""
        height, time_ms = operation.earliest >> RANK_BITS, operation.batch_time_ms
        if operation.kind:
            judged_ms = max(operation.timestamp_ms, time_ms)
        else:
            # A session opening precedes the reports of its batch.
            height, judged_ms = height - 1, time_ms
        self.rows.extend(
            (operation.device, block, height, time_ms, judged_ms, allowed, min_date_ms, max_date_ms)
        )

    def __len__(self) -> int:
        return len(self.rows) // COLUMN_COUNT


class SensorReports:
    """Every report that was executed or may have been, by block and version."""

    def __init__(self, order: Order) -> None:
        inputs = order.history.inputs
        self.header = order.history.header
        is_possible = order.earliest_height <= order.latest_height
        rows = np.flatnonzero((inputs.kind == Kind.REPORT) & is_possible)
        # Sentinels at both ends belong to no block.
        self.block = np.pad(inputs.device[rows], 1, constant_values=-1)
        self.state = np.pad(inputs.value[rows] & 3, 1)
        self.timestamp_ms = np.pad(inputs.timestamp_ms[rows], 1)
        self.height = np.pad(order.earliest_height[rows], 1)
        self.min_time_ms = order.get_minimum_time(self.height)
        self.is_acknowledged = np.pad(order.answer_row[rows] >= 0, 1, constant_values=True)
        self.acknowledged_rows = np.flatnonzero(self.is_acknowledged[:-1])
        keys = self.block * (MAX_HEIGHT + 1) + self.height
        self.acknowledged_keys = keys[self.acknowledged_rows]
        self.first_rows = np.searchsorted(self.block[:-1], np.arange(self.header.sensor_count))

    def match_reports(self, rows: Integers, claims: Integers) -> Mask:
        """Returns whether each claim holds if the report in `rows` is the stored one."""
        _, block, _, time_ms, judged_ms, allowed, min_date_ms, max_date_ms = claims
        exists = self.block[rows] == block
        is_occupied = exists & (self.state[rows] == OCCUPIED)
        says_clear = exists & (self.state[rows] == CLEAR)
        timestamp_ms, min_time_ms = self.timestamp_ms[rows], self.min_time_ms[rows]
        max_time_ms = np.where(self.is_acknowledged[rows], min_time_ms, time_ms)
        earliest_date_ms = np.minimum(timestamp_ms, min_time_ms)
        latest_date_ms = np.minimum(timestamp_ms, max_time_ms)
        fresh_date_ms = judged_ms - self.header.report_max_age_ms
        lowest_date_ms = np.maximum(np.maximum(earliest_date_ms, fresh_date_ms), min_date_ms)
        may_be_clear = (
            says_clear
            & (timestamp_ms <= max_time_ms + self.header.report_max_lead_ms)
            & (lowest_date_ms <= np.minimum(latest_date_ms, max_date_ms))
        )
        may_be_unknown = ~is_occupied & (
            ~says_clear
            | (timestamp_ms > min_time_ms + self.header.report_max_lead_ms)
            | (earliest_date_ms < fresh_date_ms)
        )
        detections = may_be_clear << CLEAR | is_occupied << OCCUPIED | may_be_unknown << UNKNOWN
        is_match: Mask = detections & allowed != 0
        return is_match

    def find_contradictions(self, claims: Integers) -> Integers:
        """Returns the claims that fit neither the newest acknowledged report nor a later one."""
        block, height = claims[1], claims[2]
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


def check_freshness(order: Order, detections: DetectionClaims, report: Report) -> None:
    reports = SensorReports(order)
    claims = np.frombuffer(detections.rows, np.int64).reshape(-1, COLUMN_COUNT)

    def describe_claim(row: int) -> str:
        device, block, height, _, judged_ms, allowed, min_date_ms, max_date_ms = claims[row]
        names = [name for bit, name in enumerate(DETECTION_NAMES) if allowed >> bit & 1]
        is_dated = min_date_ms > 0 or max_date_ms < INFINITY
        dates = f" with a date in {min_date_ms}..={max_date_ms}" if is_dated else ""
        return (
            f"device={device}: no report up to height={height} makes block={block} "
            f"{' or '.join(names)}{dates} at judged_ms={judged_ms}"
        )

    for start in range(0, len(claims), SLICE_ROW_COUNT):
        rows = reports.find_contradictions(claims[start : start + SLICE_ROW_COUNT].T.copy())
        report.add_violations("freshness", rows + start, describe_claim)
