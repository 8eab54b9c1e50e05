"""Derives when each dispatcher's order was in force, and checks the replies to commands."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from .encoding import COMMAND, COMMAND_REPLY, DecodeError, Variant, decode_message
from .generations import Rotation
from .model import INFINITY, RANK_BITS, DeviceClass, Kind, Operation, Recovery, Report
from .order import Order

TWO_DISPATCHER_COMMANDS = {
    "PermitOnSight", "PermitPassage", "BeginRemoval", "CompleteRemoval", "ReinstateTrain",
    "RevokeKeys", "MoveSwitch", "ClampSwitch",
}  # fmt: skip
# Commands from this tag on make changes or only read. The header has the changes that they made.
FIRST_CLUSTER_TAG = b"\x80"
UNKNOWN_RESTRICTION = ("Refused", ("UnknownRestriction",))
NOT_AUTHORIZED = ("Refused", ("NotAuthorized",))
# The sender of the commands that stand for a recovery's effects.
RECOVERY_DEVICE = -1


class Command(NamedTuple):
    operation: Operation
    command: Variant
    reply: Variant | None
    # The epoch and number of its `WithSerial`, which `command` lacks.
    serial: tuple[int, int] | None = None

    @property
    def may_have_effect(self) -> bool:
        return self.reply is None or self.reply[0] in ("Applied", "Imposed", "KeysRevoked")


@dataclass
class Lifetime:
    """The positions at which the effect of `origin` was certainly, and possibly, in force."""

    origin: Command
    # What a reply shows of the effect. Among several, it shows the lowest.
    value: int
    certain: range
    possible: range


def build_lifetime(
    origin: Command, value: int, undoers: Iterable[Command], absences: Iterable[int]
) -> Lifetime:
    """`undoers` may end the effect. At the positions in `absences`, an answer says it is gone."""
    start, latest = origin.operation.earliest, origin.operation.latest
    undo_positions = (
        undoer.operation.earliest
        for undoer in undoers
        if undoer.may_have_effect and undoer.operation.latest > start
    )
    certain_end = min(undo_positions, default=INFINITY) if origin.reply else start
    possible_end = min((position for position in absences if position > latest), default=INFINITY)
    return Lifetime(
        origin, value, range(start + 1, certain_end), range(start + 1, possible_end + 1)
    )


def check_lowest_value(
    lifetimes: Iterable[Lifetime],
    claimed: int | None,
    subject: str,
    operation: Operation,
    report: Report,
    needs_no_origin: bool = False,
) -> None:
    """Checks an answer which says that `claimed` is the lowest value in force, or that none is."""
    position, is_justified = operation.earliest, claimed is None or needs_no_origin
    for lifetime in lifetimes:
        if position not in lifetime.possible:
            continue
        is_justified |= lifetime.value == claimed
        if position in lifetime.certain and (claimed is None or lifetime.value < claimed):
            origin = lifetime.origin.operation.describe()
            message = f"{subject}={claimed} ignores the command of {origin}"
            report.add_violation("durability", f"{operation.describe()}: {message}")
            return
    if not is_justified:
        message = f"no command explains {subject}={claimed}"
        report.add_violation("justification", f"{operation.describe()}: {message}")


def create_recovery_operation(recovery: Recovery) -> Operation:
    """Returns an operation at the end of the last kept batch."""
    position = ((recovery.last_kept_height + 1) << RANK_BITS) - 1
    return Operation(
        RECOVERY_DEVICE, 0, Kind.COMMAND, 0, 0, 0, b"", b"", position, position, 0, INFINITY, 0
    )


def list_recovery_commands(
    order: Order, recovery: Recovery, recorded: list[Command]
) -> list[Command]:
    """Returns the commands that would have had the effects of rule 28."""
    operation = create_recovery_operation(recovery)
    effects: list[Variant] = [("Impose", recovery.stop_order, ("StopAll",))]
    if recovery.may_have_lost_answers:
        trains = {it.command[1] for it in recorded if it.command[0].startswith("Permit")}
        effects += [("WithdrawOnSight", train) for train in sorted(trains)]
    effects += [("Impose", it, ("StopBlocks", blocks)) for it, blocks in recovery.on_sight_stops]
    commands = [Command(operation, each, ("Applied",)) for each in effects]
    if recovery.unrecorded_lift_us is not None:
        index = np.searchsorted(order.decided_by_us, recovery.unrecorded_lift_us) - 1
        earliest = max(int(order.heights[index]) + 1 << RANK_BITS, operation.earliest + 1)
        lift = operation._replace(decision=None, earliest=earliest)
        later = (it for it in order.history.header.recoveries if it.epoch > recovery.epoch)
        latest = min((it.last_kept_height << RANK_BITS for it in later), default=INFINITY)
        if earliest <= latest:
            commands.append(
                Command(lift._replace(latest=latest), ("Lift", recovery.stop_order), None)
            )
    return commands


class CommandEffects:
    """The effects of all commands, by the block, train or identifier that they concern."""

    def __init__(self, order: Order, operations: list[Operation], report: Report) -> None:
        self.header = order.history.header
        self.report = report
        self.commands = list(self.decode_commands(operations))
        for recovery in self.header.recoveries:
            self.commands += list_recovery_commands(order, recovery, self.commands)
        self.refused_devices = {
            each.operation.device for each in self.commands if each.reply == NOT_AUTHORIZED
        }
        self.restrictions: dict[int, list[Lifetime]] = defaultdict(list)
        self.closures: dict[int, list[Lifetime]] = defaultdict(list)
        self.stopped_blocks: dict[int, list[Lifetime]] = defaultdict(list)
        self.speed_limits: dict[int, list[Lifetime]] = defaultdict(list)
        self.train_stops: dict[int, list[Lifetime]] = defaultdict(list)
        self.general_stops: list[Lifetime] = []
        self.removals: dict[int, list[Lifetime]] = defaultdict(list)
        # By the command's name and first field.
        self.targets: dict[Variant, list[Command]] = defaultdict(list)
        for command in self.commands:
            self.targets[command.command[:2]].append(command)
        for command in self.commands:
            if command.may_have_effect and command.command[0] == "Impose":
                self.add_restriction(command)
            if command.may_have_effect and command.command[0] == "BeginRemoval":
                train = command.command[1]
                undoers = self.find_effective_commands("ReinstateTrain", train)
                absences = [undoer.operation.earliest for undoer in undoers if undoer.reply]
                self.removals[train].append(build_lifetime(command, 1, undoers, absences))

    def decode_commands(self, operations: list[Operation]) -> Iterable[Command]:
        for operation in operations:
            decision = operation.decision
            if operation.payload >= FIRST_CLUSTER_TAG:
                continue
            try:
                command = decode_message(COMMAND, operation.payload)
                reply = None if decision is None else decode_message(COMMAND_REPLY, decision)
            except DecodeError as error:
                if decision is not None:
                    self.report.add_violation("rules", f"{operation.describe()}: {error}")
                continue
            # A reason affects no grant.
            if command[0] == "ImposeWithReason":
                command = ("Impose", *command[1:3])
            if reply and reply[0] == "Reasons":
                reply = ("Restrictions", [summary for summary, _ in reply[1]], reply[2])
            if reply and reply[0] == "PartlyImposed":
                reply = ("Imposed", reply[1])
            if command[0] == "WithSerial":
                yield Command(operation, command[2], reply, command[1])
            else:
                yield Command(operation, command, reply)

    def find_effective_commands(self, name: str, target: int) -> list[Command]:
        return [each for each in self.targets.get((name, target), ()) if each.may_have_effect]

    def add_restriction(self, origin: Command) -> None:
        _, identifier, (kind, *fields) = origin.command
        absences = [
            each.operation.earliest
            for name in ("Impose", "Lift", "ShowRestriction")
            for each in self.targets.get((name, identifier), ())
            if (each.reply and each.may_have_effect)
            or (name, each.reply) == ("ShowRestriction", UNKNOWN_RESTRICTION)
        ]
        lifts = self.find_effective_commands("Lift", identifier)
        self.restrictions[identifier].append(build_lifetime(origin, identifier, lifts, absences))
        value = fields[1] if kind == "SpeedLimit" else 1 if kind == "StopBlocks" else identifier
        lifetime = build_lifetime(origin, value, lifts, absences)
        if kind == "StopAll":
            self.general_stops.append(lifetime)
        elif kind == "StopTrain":
            self.train_stops[fields[0]].append(lifetime)
        else:
            by_block = {
                "Closure": self.closures,
                "StopBlocks": self.stopped_blocks,
                "SpeedLimit": self.speed_limits,
            }[kind]
            blocks = set(fields[0])
            for configuration in self.header.configurations:
                for retired_blocks, added_blocks in configuration.replacements:
                    if not blocks.isdisjoint(retired_blocks):
                        blocks.update(added_blocks)
            for block in blocks:
                by_block[block].append(lifetime)

    def list_stops(self, train: int, held_blocks: Iterable[int] = ()) -> list[Lifetime]:
        """Returns the stops of `train` (rule 7), with their identifiers as values."""
        stops = [*self.train_stops.get(train, ()), *self.general_stops]
        for block in held_blocks:
            for each in self.stopped_blocks.get(block, ()):
                stops.append(replace(each, value=each.origin.command[1]))
        return stops

    def is_unrecorded(self, identifier: int) -> bool:
        """Returns whether `identifier` may be that of an unrecorded dispatcher's closure."""
        return self.header.has_operators and not self.restrictions.get(identifier)

    def is_permit_possible(self, train: int, block: int, position: int) -> bool:
        """Returns whether `block`, which `train` does not hold, may be in its permit."""
        withdrawals = self.find_effective_commands("WithdrawOnSight", train)
        withdrawals += self.find_effective_commands("WithdrawPermit", train)
        absences = [withdrawal.operation.earliest for withdrawal in withdrawals if withdrawal.reply]
        return any(
            block in permit.command[2]
            and position in build_lifetime(permit, 1, (), absences).possible
            for permit in self.find_effective_commands("PermitOnSight", train)
        )

    def has_clamp(self, block: int, position: int) -> bool:
        """Returns whether a switch of `block` may be clamped at `position`."""
        commands = self.find_effective_commands("ClampSwitch", block)
        for clamp in (each for each in commands if each.command[3] is not None):
            absences = (
                each.operation.earliest
                for each in commands
                if each.reply and each.command[2:] == (clamp.command[2], None)
            )
            if position in build_lifetime(clamp, 1, (), absences).possible:
                return True
        return False

    def collect_revocations(self) -> dict[int, list[Operation]]:
        """Returns, by device, the commands that may have revoked its keys."""
        revocations = defaultdict(list)
        for each in self.commands:
            if each.command[0] == "RevokeKeys" and each.may_have_effect:
                class_name, index = each.command[1]
                if class_name != "Controller":
                    device = self.header.get_device(DeviceClass[class_name.upper()], index)
                elif (device := self.header.controllers.get(index, -1)) < 0:
                    continue
                revocations[device].append(each.operation)
        return dict(revocations)

    def check_replies(self, rotations: dict[int, list[Rotation]]) -> None:
        for command in self.commands:
            if command.reply is not None and command.operation.device != RECOVERY_DEVICE:
                self.check_authorization(command)
                self.check_confirmation(command, rotations)
                self.check_existence(command, command.reply)
                self.check_named_blocks(command)

    def check_authorization(self, command: Command) -> None:
        """Checks rule 30."""
        operation, (name, target, *fields) = command.operation, command.command
        dispatcher = self.header.get_index(operation.device)
        is_initial = dispatcher < self.header.initial_counts[DeviceClass.DISPATCHER]
        is_guest = dispatcher in self.header.guests or (
            not is_initial and operation.device in self.refused_devices
        )
        is_refused = command.reply == NOT_AUTHORIZED
        if not is_guest or name.startswith(("List", "Show")):
            must_be_refused = may_be_refused = False
        elif name == "Lift":
            foreign = [
                each
                for each in self.restrictions.get(target, ())
                if each.origin.operation.device != operation.device
            ]
            # A lift that takes effect is itself the end of the certain range.
            must_be_refused = any(
                each.certain.start <= operation.earliest <= each.certain.stop for each in foreign
            )
            may_be_refused = self.is_unrecorded(target) or any(
                operation.earliest in each.possible for each in foreign
            )
        else:
            is_stop = name == "Impose" and fields[0][0].startswith("Stop")
            must_be_refused = may_be_refused = not is_stop
        if must_be_refused and not is_refused:
            message = f"{name} of a guest must be refused with NotAuthorized"
            self.report.add_violation("rules", f"{operation.describe()}: {message}")
        elif is_refused and not may_be_refused:
            message = f"dispatcher={dispatcher} is authorized for {name}"
            self.report.add_violation("justification", f"{operation.describe()}: {message}")

    def check_named_blocks(self, command: Command) -> None:
        """Checks that only a stop order takes effect for a block that does not exist."""
        name, _, *fields = command.command
        if name == "Impose" and fields[0][0] in ("Closure", "SpeedLimit"):
            blocks = fields[0][1]
        else:
            blocks = fields[0] if name in ("PermitOnSight", "PermitPassage") else ()
        height = command.operation.earliest >> RANK_BITS
        for block in blocks if command.may_have_effect else ():
            if not self.header.has_block(block, height):
                message = f"{name} took effect for block={block}, which does not exist"
                self.report.add_violation("rules", f"{command.operation.describe()}: {message}")

    def check_confirmation(self, command: Command, rotations: dict[int, list[Rotation]]) -> None:
        """Checks that another dispatcher had sent an equal command, where two are needed."""
        operation, (name, target, *_) = command.operation, command.command
        others = self.header.guests | self.header.configurations[0].controller_blocks.keys()
        is_foreign_lift = (
            name == "Lift"
            and self.header.initial_counts[DeviceClass.DISPATCHER] - len(others) > 1
            and all(
                lifetime.origin.operation.device != operation.device
                for lifetime in self.restrictions.get(target, ())
            )
        )
        if not (command.may_have_effect and (is_foreign_lift or name in TWO_DISPATCHER_COMMANDS)):
            return

        def is_withdrawn(proposal: Operation) -> bool:
            return self.header.get_serial_epoch(
                proposal.latest >> RANK_BITS
            ) < self.header.get_serial_epoch(operation.earliest >> RANK_BITS) or any(
                each.is_certain
                and each.generation > proposal.generation
                and each.earliest_height <= operation.earliest >> RANK_BITS
                for each in rotations.get(proposal.device, ())
            )

        # A clamp that takes effect deletes the proposals for its switch.
        clamp_positions = (
            each.operation.earliest
            for each in self.find_effective_commands("ClampSwitch", target)
            if each.reply and each.command[:3] == command.command[:3]
        )
        deleted_until = max((it for it in clamp_positions if it < operation.earliest), default=0)
        if not any(
            other.command == command.command
            and other.operation.latest > deleted_until
            and other.operation.device != operation.device
            and other.operation.earliest < operation.earliest
            and (other.reply is None or other.reply[0] == "AwaitingConfirmation")
            and not is_withdrawn(other.operation)
            for other in self.targets[name, target]
        ):
            message = f"{name} took effect without a second dispatcher"
            self.report.add_violation("rules", f"{operation.describe()}: {message}")

    def check_existence(self, command: Command, reply: Variant) -> None:
        """Checks what a reply says about which restrictions exist."""
        name, target = command.command[:2]
        claims: dict[int, bool] = {}
        if reply[0] in ("Restrictions", "RestrictionDetails"):
            listed = {entry[0] if reply[0] == "Restrictions" else entry[0][0] for entry in reply[1]}
            end = INFINITY if reply[2] is None else reply[2]
            position = command.operation.earliest
            for identifier, lifetimes in self.restrictions.items():
                for lifetime in lifetimes:
                    if position in lifetime.certain and target <= identifier < end:
                        claims[identifier] = False
            claims.update(dict.fromkeys(listed, True))
        elif (name, reply) == ("Lift", UNKNOWN_RESTRICTION):
            # Rule 24 has the same refusal, so `SerialChecker` checks it.
            return
        elif reply == UNKNOWN_RESTRICTION or reply[0] == "Imposed":
            claims[target] = False
        elif reply == ("Refused", ("IdentifierInUse",)) or name in ("Lift", "ShowRestriction"):
            claims[target] = True
        for identifier, exists in claims.items():
            if self.is_unrecorded(identifier):
                continue
            lifetimes = self.restrictions.get(identifier, [])
            claimed = identifier if exists else None
            check_lowest_value(lifetimes, claimed, "restriction", command.operation, self.report)
