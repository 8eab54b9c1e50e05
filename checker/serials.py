"""Rule 24: a command applies exactly to the restriction or removal that its sender saw."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from .commands import (
    RECOVERY_DEVICE,
    UNKNOWN_RESTRICTION,
    Command,
    CommandEffects,
    check_lowest_value,
)
from .model import INFINITY, RANK_BITS, Operation, Promise, Report
from .order import Order
from .steps import StepBounds

BUCKET_COUNT = 65_536
# A longer wait counts even if the identifier is not reused.
MAX_IGNORED_WAIT_S = 2
# A command of this real age is within the last 64 steps, so it is not dated at 0.
MAX_DATED_AGE_US = 60_000_000
# Whether the object is a removal, and its train or identifier.
ObjectKey = tuple[bool, int]


@dataclass
class Creation:
    operation: Operation
    epoch: int
    # The numbers that its serial may have.
    numbers: range
    is_certainly_reused: bool
    may_be_reused: bool


def get_bucket(key: ObjectKey) -> ObjectKey:
    return key if key[0] else (False, key[1] % BUCKET_COUNT)


class SerialChecker:
    def __init__(
        self, order: Order, steps: StepBounds, effects: CommandEffects, report: Report
    ) -> None:
        self.order = order
        self.steps = steps
        self.effects = effects
        self.report = report
        # The commands that may have created each present object.
        self.creations: dict[ObjectKey, list[Creation]] = defaultdict(list)
        # The buckets in which a creation may count as a reuse, and whether it certainly does.
        self.used_buckets: dict[ObjectKey, bool] = {}
        # The sorted positions and numbers of the answered creations whose serial was shown.
        self.shown_numbers: list[tuple[int, int]] = []
        # The commands of switches take numbers too.
        has_gaps = effects.header.has_operators or effects.header.has_switch_control
        self.next_numbers = range(INFINITY if has_gaps else 1)

    def add_violation(self, promise: Promise, command: Command, message: str) -> None:
        self.report.add_violation(promise, f"{command.operation.describe()}: {message}")

    def check_commands(self) -> None:
        for each in sorted(self.effects.commands, key=lambda each: each.operation.earliest):
            name, target = each.command[:2]
            key = name in ("BeginRemoval", "CompleteRemoval", "ReinstateTrain"), target
            match name, each.reply:
                case "Lift" | "CompleteRemoval" | "ReinstateTrain", tuple():
                    self.check_target(each, key)
                case "PermitPassage", tuple():
                    self.check_target(each, (False, each.command[4]))
                case _, ("RestrictionDetails", entries, _):
                    for summary, serial, _ in entries:
                        self.check_shown_serial(each, (False, summary[0]), serial)
                case _, ("TrainDetails" | "TrainHolding", _, _, serial, *_) if serial:
                    self.check_shown_serial(each, (True, target), serial)
            if each.may_have_effect and name in ("Impose", "BeginRemoval"):
                self.add_creation(each, key)
            if each.may_have_effect and name in ("Lift", "BeginRemoval"):
                bucket = get_bucket(key)
                self.used_buckets[bucket] = self.used_buckets.get(bucket) or bool(each.reply)

    def add_creation(self, command: Command, key: ObjectKey) -> None:
        operation, numbers, bucket = command.operation, self.next_numbers, get_bucket(key)
        # A recovery follows its last kept batch, and reuses no identifier.
        is_recovery = operation.device == RECOVERY_DEVICE
        epoch = self.effects.header.get_serial_epoch(
            (operation.earliest >> RANK_BITS) + is_recovery
        )
        is_reused = self.used_buckets.get(bucket, False) and not is_recovery
        creation = Creation(operation, epoch, range(INFINITY), is_reused, True)
        if command.reply:
            creation.numbers = numbers
            creation.may_be_reused = (
                bucket in self.used_buckets or self.effects.header.has_operators
            )
            self.creations[key] = [
                each for each in self.creations[key] if each.operation.latest > operation.earliest
            ]
        self.creations[key].append(creation)
        self.next_numbers = range(numbers.start + bool(command.reply), numbers.stop + 1)

    def check_shown_serial(self, command: Command, key: ObjectKey, serial: tuple[int, int]) -> None:
        creations, (epoch, number) = self.creations[key], serial
        if creations and all(epoch != it.epoch or number not in it.numbers for it in creations):
            self.add_violation("durability", command, f"no creation has serial={epoch}.{number}")
        elif len(creations) == 1:
            creations[0].numbers = range(number, number + 1)
            if creations[0].operation.decision is not None:
                self.check_number_order(command, creations[0].operation.earliest, number)

    def check_number_order(self, command: Command, position: int, number: int) -> None:
        """Numbers rise in the order of creation, also where they have gaps."""
        entries, entry = self.shown_numbers, (position, number)
        index = bisect_left(entries, entry)
        if entries[index : index + 1] == [entry]:
            return
        is_above_earlier = index == 0 or entries[index - 1][1] < number
        if is_above_earlier and (index == len(entries) or number < entries[index][1]):
            entries.insert(index, entry)
        else:
            self.add_violation("durability", command, f"{number=} breaks the order of creation")

    def is_mismatch(self, command: Command, creation: Creation) -> bool | None:
        """Returns whether `command` must not apply to `creation`, or None if that is uncertain."""
        if command.serial:
            if command.serial[0] != creation.epoch or command.serial[1] not in creation.numbers:
                return True
            return False if len(creation.numbers) == 1 else None
        operation, origin = command.operation, creation.operation
        if len({(each.device, each.generation, each.session) for each in (operation, origin)}) == 1:
            return False
        heights = range(origin.earliest >> RANK_BITS, operation.earliest >> RANK_BITS)
        wait_us = operation.value * 1_000_000
        is_called_earlier = operation.decided_by_us - wait_us < origin.sent_from_us
        is_stalled = operation.value > MAX_IGNORED_WAIT_S
        if operation.reference_height not in heights or (
            (creation.is_certainly_reused or is_stalled) and is_called_earlier
        ):
            return True
        height = origin.latest >> RANK_BITS
        if is_stalled or (creation.may_be_reused and operation.value):
            min_height = self.steps.find_height_after(height, operation.value + 3)
        else:
            min_height = int(self.steps.find_last_simultaneous_heights(np.array(height)))
        dated_us = self.order.get_earliest_decision(np.array(operation.reference_height + 1))
        is_dated = operation.decided_by_us - dated_us <= MAX_DATED_AGE_US
        return False if is_dated and operation.reference_height >= min_height else None

    def check_target(self, command: Command, key: ObjectKey) -> None:
        results = {self.is_mismatch(command, each) for each in self.creations[key]}
        is_refused = command.reply and command.reply[0] == "Refused"
        if not is_refused and (results == {True} or (command.serial and None in key)):
            self.add_violation("rules", command, "it has another serial or date than its object")
        elif results == {False} and command.reply == UNKNOWN_RESTRICTION:
            lifetimes = self.effects.restrictions.get(key[1], ())
            check_lowest_value(lifetimes, None, "restriction", command.operation, self.report)
