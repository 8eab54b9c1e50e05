"""The types that all checks share."""

from bisect import bisect_left
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from itertools import pairwise
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]
# Pairs of a switch and its position, by ascending switch.
Positions = tuple[tuple[int, int], ...]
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
# The most by which the logical time of the rules can outrun real time.
MAX_LOGICAL_LEAD_MS = 2000
CLAMP_SPEED_KMH = 20
CLAMP_HOLDER = 2**32 - 2
# The top 16 bits of a nonce that names a session.
CONTINUATION_PREFIX = 0xC047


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


class DeviceClass(IntEnum):
    SENSOR = 0
    TRAIN = 1
    DISPATCHER = 2


class Parameters(NamedTuple):
    """Those that the checks need."""

    report_max_age_ms: int
    report_interval_ms: int
    permission_lifetime_ms: int
    removal_wait_ms: int

    @property
    def age_limit_ms(self) -> int:
        """The limit `A`, in logical time."""
        return max(self.report_max_age_ms, 2 * self.report_interval_ms + MAX_LOGICAL_LEAD_MS)


class Configuration(NamedTuple):
    """The initial configuration, or the result of a change."""

    # It holds from the next height on.
    applied_height: int
    epoch: int
    # By device class.
    device_counts: list[int]
    parameters: Parameters
    # Retired blocks, and the added blocks that take over their restrictions.
    replacements: list[tuple[list[int], list[int]]]
    # Those whose entry is a border. Their reverses leave the area.
    entering_segments: frozenset[int]
    # By segment.
    line_speeds_kmh: dict[int, int]
    controls_switches: bool
    # The block of each controller, by its index among the dispatchers.
    controller_blocks: dict[int, int]


class KeySet(NamedTuple):
    """The replicas' keys in a part of an epoch."""

    epoch: int
    signing_prefix: bytes
    public_keys: list[bytes]


class Recovery(NamedTuple):
    """What `vumara recover` stated about the epoch that it began."""

    epoch: int
    last_kept_height: int
    may_have_lost_answers: bool
    stop_order: int
    # Identifiers and blocks.
    on_sight_stops: list[tuple[int, list[int]]]
    # A time before unrecorded dispatchers lifted `stop_order`.
    unrecorded_lift_us: int | None


@dataclass
class Header:
    """The `header` and `block` lines."""

    key_sets: list[KeySet]
    configurations: list[Configuration]
    recoveries: list[Recovery]
    # Whether unrecorded dispatchers may have imposed closures.
    has_operators: bool
    deadline_us: int | None
    excluded_intervals: list[tuple[int, int]]
    stream_count: int
    # The initial guests. The history does not say which added dispatchers are guests.
    guests: frozenset[int]
    segment_blocks: dict[int, int] = field(default_factory=dict)
    segment_boundaries: dict[int, tuple[int, int]] = field(default_factory=dict)
    # By block with switches, the number of positions of each.
    position_counts: dict[int, tuple[int, ...]] = field(default_factory=dict)
    # By segment, the positions that it needs, if any.
    switch_positions: dict[int, Positions] = field(default_factory=dict)
    # By block, the last height at which it exists.
    retired_heights: dict[int, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.initial_counts = self.configurations[0].device_counts
        self.final_counts = self.configurations[-1].device_counts
        self.initial_device_count = sum(self.initial_counts)
        self.change_heights = [each.applied_height for each in self.configurations[1:]]
        self.has_switch_control = self.configurations[-1].controls_switches
        # By device.
        self.controller_blocks = {
            self.get_device(DeviceClass.DISPATCHER, index): block
            for each in self.configurations
            for index, block in each.controller_blocks.items()
        }
        self.controllers = {block: device for device, block in self.controller_blocks.items()}

    def get_configuration(self, height: int) -> Configuration:
        """Returns the one under which the batch at `height` executes."""
        return self.configurations[bisect_left(self.change_heights, height)]

    def get_serial_epoch(self, height: int) -> int:
        """Returns the epoch in the serials of objects that the batch at `height` creates."""
        return max((it.epoch for it in self.recoveries if it.last_kept_height < height), default=0)

    def get_longest_lifetime_ms(self, height: int) -> int:
        """Returns the longest up to `height`, because a train may have missed a change."""
        earlier = self.configurations[: bisect_left(self.change_heights, height) + 1]
        return max(each.parameters.permission_lifetime_ms for each in earlier)

    def list_removal_waits_ms(self, height: int) -> list[int]:
        """Returns those that apply at `height` or later."""
        later = self.configurations[bisect_left(self.change_heights, height) :]
        return [each.parameters.removal_wait_ms for each in later]

    def find_age_raise_height(self, height: int) -> int:
        """Returns the height of the last change below `height` that raised the age limit, or 0."""
        raise_heights = [
            later.applied_height
            for earlier, later in pairwise(self.configurations)
            if later.applied_height < height
            and later.parameters.age_limit_ms > earlier.parameters.age_limit_ms
        ]
        return max(raise_heights, default=0)

    def list_distinct_heights(self, earliest: int, latest: int) -> list[int]:
        """Returns one height for each configuration that holds within the inclusive bounds."""
        return [earliest, *(each + 1 for each in self.change_heights if earliest <= each < latest)]

    def has_block(self, block: int, height: int) -> bool:
        block_count = self.get_configuration(height).device_counts[DeviceClass.SENSOR]
        return block < block_count and height <= self.retired_heights.get(block, height)

    def is_controlled(self, block: int, height: int) -> bool:
        return block in self.position_counts and self.get_configuration(height).controls_switches

    def has_segment(self, segment: int, height: int) -> bool:
        block = self.segment_blocks.get(segment)
        return block is not None and self.has_block(block, height)

    def classify_device(self, device: int) -> tuple[int, int]:
        """Returns its `DeviceClass`, and its block, train or dispatcher."""
        for device_class, count in enumerate(self.initial_counts):
            if device < count:
                return device_class, device
            device -= count
        added_index, device_class = divmod(device, len(DeviceClass))
        return device_class, self.initial_counts[device_class] + added_index

    def is_sensor(self, device: int) -> bool:
        return device < self.initial_counts[0] or self.classify_device(device)[0] == 0

    def get_index(self, device: int) -> int:
        return self.classify_device(device)[1]

    def get_device(self, device_class: int, index: int) -> int:
        added_index = index - self.initial_counts[device_class]
        if added_index < 0:
            return sum(self.initial_counts[:device_class]) + index
        return self.initial_device_count + len(DeviceClass) * added_index + device_class

    def get_sensor_blocks(self, devices: Integers) -> Integers:
        added_indexes = (devices - self.initial_device_count) // len(DeviceClass)
        return np.where(added_indexes < 0, devices, self.initial_counts[0] + added_indexes)

    def compute_rank(self, device: int, kind: int, height: int) -> int:
        """Returns the position in a batch of an input that no sensor sent."""
        if kind == Kind.OPEN:
            return 0
        if device in self.controller_blocks:
            return 1
        if kind == Kind.COMMAND:
            return 2 + self.get_index(device)
        offset = height * 2654435761 % 2**64
        # A train that a later change adds cannot have executed anything at `height`.
        train_count = self.get_configuration(height).device_counts[DeviceClass.TRAIN] or 1
        first_rank = 2 + self.final_counts[DeviceClass.DISPATCHER]
        return first_rank + (self.get_index(device) - offset) % train_count


class Operation(NamedTuple):
    """An input of a train, a controller or a dispatcher that was executed, or may have been."""

    device: int
    generation: int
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
    # The header's field. For a command, the stated seconds from its call to the certification of
    # `reference_height`.
    value: int
    # It was not sent after this real time.
    sent_by_us: int = INFINITY
    # Of an open, all 64 bits of `reference_height`, which is limited to `INFINITY`.
    nonce: int = 0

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

    def add_statistics(self, **counts: int) -> None:
        for name, count in counts.items():
            self.statistics[name] = self.statistics.get(name, 0) + count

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
