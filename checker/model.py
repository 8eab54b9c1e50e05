"""The types that all checks share."""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]
Promise = Literal[
    "certificate",
    "order",
    "exclusion",
    "durability",
    "freshness",
    "rules",
    "justification",
    "deadline",
]

# A position in the total order is `height << RANK_BITS | rank within the batch`.
RANK_BITS = 28
MAX_HEIGHT = (1 << 34) - 1
# Greater than every position and every real time. Untrusted reference heights saturate here.
INFINITY = 1 << 62
MAX_LISTED_VIOLATION_COUNT = 20


class HistoryError(Exception):
    """The file is malformed or outside this checker's limits, so nothing was judged."""


class Kind(IntEnum):
    OPEN = 0
    REPORT = 1
    REQUEST = 2
    COMMAND = 3


class Outcome(IntEnum):
    EXECUTED = 0
    SESSION_OPENED = 1
    SESSION_MISMATCH = 2
    KEYS_REVOKED = 3
    LAYOUT_MISMATCH = 4


@dataclass
class Header:
    """The `header` and `block` lines."""

    signing_prefix: bytes
    public_keys: list[bytes]
    sensor_count: int
    train_count: int
    dispatcher_count: int
    report_max_age_ms: int
    report_interval_ms: int
    permission_lifetime_ms: int
    deadline_us: int | None
    excluded_intervals: list[tuple[int, int]]
    stream_count: int
    segment_blocks: dict[int, int] = field(default_factory=dict)
    segment_boundaries: dict[int, tuple[int, int]] = field(default_factory=dict)

    @property
    def first_dispatcher(self) -> int:
        return self.sensor_count + self.train_count

    def compute_rank(self, device: int, kind: int, height: int) -> int:
        """Returns the position in a batch of an input from a train or a dispatcher."""
        if kind == Kind.OPEN:
            return 0
        if kind == Kind.COMMAND:
            return 1 + device - self.first_dispatcher
        offset = height * 2654435761 % 2**64
        return 1 + self.dispatcher_count + (device - self.sensor_count - offset) % self.train_count


class Operation(NamedTuple):
    """An input of a train or a dispatcher that was executed, or may have been."""

    device: int
    kind: int
    session: int
    sequence: int
    reference_height: int
    payload: bytes
    # None if the input is unanswered.
    decision: bytes | None
    # The window of positions at which it may have executed. An answer makes them equal.
    earliest: int
    latest: int
    # Real times: it was not sent before the first, and its answer was decided by the second.
    sent_from_us: int
    decided_by_us: int

    def describe(self) -> str:
        return (
            f"device={self.device} session={self.session} sequence={self.sequence} "
            f"height={self.earliest >> RANK_BITS}"
        )


class Holding(NamedTuple):
    """A train's hold on a block, from position `start` until position `end`."""

    start: int
    end: int
    train: int


@dataclass
class Report:
    """The result of a check."""

    violation_counts: dict[str, int] = field(default_factory=dict)
    violations: list[str] = field(default_factory=list)
    statistics: dict[str, Any] = field(default_factory=dict)

    def add_violation(self, promise: Promise, message: str) -> None:
        self.add_violations(promise, np.zeros(1, np.int64), lambda _: message)

    def add_violations(
        self, promise: Promise, rows: Integers, describe_row: Callable[[int], str]
    ) -> None:
        """Counts every row, and lists at most MAX_LISTED_VIOLATION_COUNT per promise."""
        if len(rows) == 0:
            return
        earlier_count = self.violation_counts.get(promise, 0)
        self.violation_counts[promise] = earlier_count + len(rows)
        for row in rows[: max(0, MAX_LISTED_VIOLATION_COUNT - earlier_count)].tolist():
            self.violations.append(f"{promise}: {describe_row(row)}")
