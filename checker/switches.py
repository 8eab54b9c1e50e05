"""Rules 31 to 34: collects what changes or shows each block's switches, and checks it."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from .commands import RECOVERY_DEVICE, Command, create_recovery_operation
from .encoding import (
    CLEAR,
    OCCUPIED,
    SWITCH_REPLY,
    SWITCH_REPORT,
    UNKNOWN,
    DecodeError,
    Variant,
    decode_message,
)
from .freshness import DetectionClaims, SensorReports
from .holdings import Holdings
from .model import (
    CLAMP_SPEED_KMH,
    INFINITY,
    MAX_LOGICAL_LEAD_MS,
    RANK_BITS,
    Kind,
    Operation,
    Positions,
    Promise,
    Report,
)
from .paths import Path
from .switch_states import (
    TRAILED,
    Claim,
    Event,
    Observation,
    PendingCommand,
    Serial,
    SwitchState,
    clamp_switch,
    clear_positions,
    contradicts_clamp,
    follow_events,
    is_misaligned,
    is_proven,
    move_switch,
    recover_state,
    shows_positions,
    take_segment,
)

MISMATCH = ("Mismatch",)
SWITCH_CLAMPED = ("Refused", ("SwitchClamped",))


class SwitchChecker:
    """Collects events while the trains are checked. `check_blocks` then judges them."""

    def __init__(
        self,
        holdings: Holdings,
        reports: SensorReports,
        detections: DetectionClaims,
        report: Report,
    ) -> None:
        self.header = header = holdings.effects.header
        self.holdings = holdings
        self.reports = reports
        self.detections = detections
        self.report = report
        self.events: dict[int, list[Event]] = defaultdict(list)
        # By block, the highest serial that an answer has shown so far.
        self.shown_serials: dict[int, Serial] = defaultdict(lambda: (-1, 0))
        parameters = [each.parameters for each in header.configurations]
        self.min_expiry_us = 1000 * (
            min(it.age_limit_ms for it in parameters) - MAX_LOGICAL_LEAD_MS
        )
        self.max_age_us = 1000 * max(it.report_max_age_ms for it in parameters)

    def add_violation(self, promise: Promise, operation: Operation, message: str) -> None:
        self.report.add_violation(promise, f"{operation.describe()}: {message}")

    def add_claim(
        self,
        operation: Operation,
        block: int,
        promise: Promise,
        message: str,
        fits: Callable[[SwitchState], bool],
    ) -> None:
        claim = Claim(promise, message, lambda state: [state] if fits(state) else [])
        self.events[block].append(Event(operation, claim=claim))

    def record_paths(
        self, operation: Operation, previous: set[Path], path: Path, is_registration: bool
    ) -> None:
        """`operation` has replaced one of `previous` by `path`, or may have if it is unanswered."""
        header = self.header
        if not header.has_switch_control:
            return
        earlier = [{header.segment_blocks[it] for it in each} for each in previous]
        segments = {header.segment_blocks[it]: it for it in path}
        for block in set(segments).union(*earlier):
            if not header.is_controlled(block, operation.latest >> RANK_BITS):
                continue
            changes = {(block in each) != (block in segments) for each in earlier}
            if True in changes:
                is_certain = operation.decision is not None and changes == {True}
                event = Event(operation, clear_positions, is_certain)
                if block in segments and not is_registration:
                    needed = header.switch_positions.get(segments[block], ())
                    height = self.find_last_simultaneous_height(operation.reference_height)
                    transition = partial(
                        take_segment, needed=needed, operation=operation, fresh_height=height
                    )
                    event = event._replace(transition=transition)
                self.events[block].append(event)

    def list_proofs(
        self, state: SwitchState, segment: int, operation: Operation, is_at_batch_time: bool
    ) -> set[bool]:
        """Returns whether `segment` may be proven, and whether it may not be."""
        observation, cases = state.observation, []
        if state.may_lack_observation(operation):
            cases.append((False, False))
        if observation and is_at_batch_time:
            end = self.reports.find_expiry_heights(np.array([observation.reference_height]))
            cases += [(True, True)] * (operation.earliest >> RANK_BITS < int(end[0]))
        elif observation:
            height = operation.reference_height
            age_us = operation.sent_from_us - observation.sent_us
            if observation.reference_height >= height and age_us <= self.max_age_us:
                cases.append((True, True))
            if observation.reference_height < self.find_last_simultaneous_height(height):
                cases.append((True, False))
        needed = self.header.switch_positions.get(segment, ())
        switch_count = len(self.header.position_counts[self.header.segment_blocks[segment]])
        return {is_proven(state, needed, switch_count, *case) for case in cases}

    def find_last_simultaneous_height(self, height: int) -> int:
        return int(self.holdings.steps.find_last_simultaneous_heights(np.array(height)))

    def add_held_block(
        self, operation: Operation, held_block: Variant, is_unconfirmed: bool, may_have_stop: bool
    ) -> None:
        """Adds what rules 9 and 33 imply for a controlled block in a train's reply."""
        segment, _, speed_limit_kmh, is_stopped, _ = held_block
        block = self.header.segment_blocks[segment]
        is_at_batch_time = operation.kind == Kind.OPEN or (is_unconfirmed and not is_stopped)
        if not (is_stopped and may_have_stop):
            self.add_claim(
                operation,
                block,
                "justification" if is_stopped else "rules",
                f"has {segment=} with {is_stopped=}",
                lambda state: (
                    (not is_stopped)
                    in self.list_proofs(state, segment, operation, is_at_batch_time)
                ),
            )
        if (speed_limit_kmh or INFINITY) > CLAMP_SPEED_KMH and self.holdings.effects.has_clamp(
            block, operation.earliest
        ):
            needed = self.header.switch_positions.get(segment, ())
            message = f"has {segment=} with {speed_limit_kmh=}"
            self.add_claim(
                operation,
                block,
                "rules",
                message,
                lambda it: it.list_free_positions(needed) == needed,
            )

    def add_old_proof(self, operation: Operation, segment: int) -> None:
        """Adds that `segment` is proven at the batch's time (rule 33)."""
        self.add_claim(
            operation,
            self.header.segment_blocks[segment],
            "rules",
            f"has {segment=} with an unconfirmed stop",
            lambda state: True in self.list_proofs(state, segment, operation, True),
        )

    def add_recall(self, operation: Operation, block: int, held_block: Variant | None) -> None:
        """Adds a recall that no yield order explains, so `block` must be misaligned (rule 32)."""
        if not held_block or not self.header.is_controlled(block, operation.earliest >> RANK_BITS):
            message = f"no yield order explains the recall of {block=}"
            self.report.add_violation("justification", f"{operation.describe()}: {message}")
            return
        needed = self.header.switch_positions.get(held_block[0], ())
        self.detections.add_claim(operation._replace(reference_height=0), block, 1 << CLEAR)
        self.add_claim(
            operation,
            block,
            "justification",
            "is recalled without a yield order",
            lambda state: is_misaligned(state, needed),
        )

    def is_held(self, block: int, operation: Operation) -> bool | None:
        """Returns whether a train holds `block` throughout `operation`, or None if uncertain."""
        start, end = operation.earliest, operation.latest
        if any(it.start < start and end < it.end for it in self.holdings.certain.get(block, ())):
            return True
        possible = self.holdings.possible.get(block, ())
        return None if any(it.start <= end and start <= it.end for it in possible) else False

    def add_closures(self, block: int) -> None:
        """Adds the impositions that may have cancelled a move (rule 32)."""
        for each in self.holdings.effects.closures.get(block, ()):
            operation = each.origin.operation
            if not (is_held := self.is_held(block, operation)):
                is_certain = is_held is False and operation.decision is not None
                self.events[block].append(Event(operation, clear_positions, is_certain))

    def add_clamp_claim(self, operation: Operation, segment: int, has_conflict: bool) -> None:
        needed = self.header.switch_positions.get(segment, ())
        self.add_claim(
            operation,
            self.header.segment_blocks[segment],
            "justification" if has_conflict else "rules",
            f"has {'a' if has_conflict else 'no'} clamp against {segment=}",
            lambda state: state.has_clamp_conflict(needed) == has_conflict,
        )

    def add_input(self, block: int, operation: Operation) -> None:
        """Adds an open or report of the controller of `block`. The holdings must be complete."""
        if operation.kind == Kind.OPEN:
            if operation.decision not in (None, block.to_bytes(4, "little")):
                self.add_violation("rules", operation, f"the session must state {block=}")
            return
        try:
            self.add_report(block, operation, *decode_message(SWITCH_REPORT, operation.payload))
        except DecodeError as error:
            if operation.decision is not None:
                self.add_violation("rules", operation, str(error))

    def add_report(
        self,
        block: int,
        operation: Operation,
        reference_height: int,
        detections: tuple[Variant, ...],
        executed_serial: Serial | None,
    ) -> None:
        counts = self.header.position_counts.get(block, ())
        is_valid = (
            self.header.has_block(block, operation.earliest >> RANK_BITS)
            and 0 < len(counts) == len(detections)
            and all(it[0] != "Position" or it[1] < counts[i] for i, it in enumerate(detections))
        )
        observation = None
        if is_valid and reference_height < operation.latest >> RANK_BITS:
            dated_us = self.holdings.order.get_earliest_decision(np.array(reference_height + 1))
            until_us = int(dated_us) + self.min_expiry_us
            observation = Observation(detections, reference_height, until_us, operation.sent_by_us)

        closures = self.holdings.effects.closures.get(block, ())
        is_held = self.is_held(block, operation) if closures else None
        may_cancel = not is_held and any(
            it.possible.start <= operation.latest and operation.earliest < it.possible.stop
            for it in closures
        )

        def store_report(state: SwitchState) -> Iterator[SwitchState]:
            if not is_valid:
                yield state._replace(observation=None)
                return
            is_dated = reference_height < operation.earliest >> RANK_BITS
            results = {observation} if is_dated else {observation, None}
            clamps = tuple(it for it in state.clamps if not contradicts_clamp(detections, it))
            for command in self.list_remaining_commands(block, state.command, executed_serial):
                yield from (SwitchState(each, command, clamps) for each in results)
                # Step 5 of rule 31 also depends on the block's detection.
                if command and may_cancel:
                    cancelled = command._replace(positions=())
                    yield from (SwitchState(each, cancelled, clamps) for each in results)

        claim = None
        if operation.decision is not None:
            reply = decode_message(SWITCH_REPLY, operation.decision)
            if is_valid == (reply == MISMATCH):
                self.add_violation("rules", operation, f"{reply=} does not fit {detections=}")
            elif is_valid:
                narrow = partial(self.match_reply, block, operation, detections, reply)
                claim = Claim("rules", f"has {reply=} for {detections=}", narrow)
                self.check_movement(block, operation, detections, reply)
        self.events[block].append(
            Event(operation, store_report, operation.decision is not None, claim)
        )

    def list_remaining_commands(
        self, block: int, command: PendingCommand | None, executed_serial: Serial | None
    ) -> list[PendingCommand | None]:
        """Applies step 3 of rule 31. A serial that is not shown yet exceeds all shown ones."""
        if command is None or executed_serial is None:
            return [command]
        if command.serial is None and executed_serial > self.shown_serials[block]:
            return [command, None]
        return [None if command.serial == executed_serial else command]

    def match_reply(
        self,
        block: int,
        operation: Operation,
        detections: tuple[Variant, ...],
        reply: Variant,
        state: SwitchState,
    ) -> Iterator[SwitchState]:
        command = state.command
        if command is None or reply[0] == "Idle":
            yield from [state] * (command is None and reply[0] == "Idle")
        elif reply[0] == "Deferred":
            yield from [state] * (not shows_positions(detections, command.positions))
        else:
            serial, positions = reply[1]
            is_trailed = any(detections[it] == TRAILED for it, _ in command.positions)
            if (
                (positions == command.positions and not is_trailed)
                if positions
                else shows_positions(detections, command.positions)
            ):
                yield from self.bind_serial(block, operation, state, serial)

    def bind_serial(
        self, block: int, operation: Operation, state: SwitchState, serial: Serial
    ) -> Iterator[SwitchState]:
        """Yields `state` with a command of `serial`, if its command may have it."""
        assert state.command is not None
        epoch = self.header.get_serial_epoch(operation.earliest >> RANK_BITS)
        is_new = state.command.serial is None and serial > self.shown_serials[block]
        if state.command.serial == serial or (is_new and serial[0] == epoch):
            yield state._replace(command=state.command._replace(serial=serial))

    def check_movement(
        self, block: int, operation: Operation, detections: tuple[Variant, ...], reply: Variant
    ) -> None:
        """Checks that a switch may move exactly if its block is clear and not withheld."""
        position = operation.earliest
        withholdings = self.holdings.withholdings.get(block, ())
        min_height, max_height = self.bound_release_height(block, position)
        recovery_stops = [
            each
            for each in self.holdings.effects.general_stops
            if each.origin.operation.device == RECOVERY_DEVICE
        ]
        if reply[0] == "Execute" and reply[1][1]:
            if any(position in each.certain for each in recovery_stops):
                self.add_violation("rules", operation, "it moves a switch under a recovery's stop")
            self.detections.add_dated_claim(operation, block, 1 << CLEAR, min_height, INFINITY)
            if any(position in each.certain for each in withholdings):
                self.add_violation(
                    "exclusion", operation, f"it moves a switch of the withheld {block=}"
                )
        may_be_barred = any(position in each.possible for each in withholdings) or any(
            position in each.possible for each in recovery_stops
        )
        if reply[0] == "Deferred" and TRAILED not in detections and not may_be_barred:
            allowed = 1 << CLEAR | 1 << OCCUPIED | 1 << UNKNOWN
            last_height = self.find_last_simultaneous_height(max_height)
            self.detections.add_dated_claim(operation, block, allowed, 0, last_height - 1)

    def bound_release_height(self, block: int, position: int) -> tuple[int, int]:
        """Returns the least and the greatest height of the block's last release, or 0 for none."""
        certain = [it for it in self.holdings.certain.get(block, ()) if it.start < position]
        least = greatest = 0
        for start, end, train in self.holdings.possible.get(block, ()):
            own = [it for it in certain if it.train == train and start <= it.start <= end]
            if end < position:
                least, greatest = max([least, *(it.end for it in own)]), max(greatest, end)
            elif start < position:
                # An unanswered request may have released the block, and another taken it again.
                since = next((it.start for it in own if it.end > position), position)
                greatest = max(greatest, since if since > start else 0)
        raise_height = self.header.find_age_raise_height(position >> RANK_BITS)
        return least >> RANK_BITS, max(greatest >> RANK_BITS, raise_height)

    def find_refusal(self, command: Variant, height: int) -> Variant | None:
        """Runs checks 1 to 3 of rule 34."""
        name, block, *fields = command
        if name != "ShowSwitches" and not self.header.get_configuration(height).controls_switches:
            return ("NoSwitchControl",)
        if not self.header.has_block(block, height):
            return ("UnknownBlock", block)
        counts = self.header.position_counts.get(block, ())
        if fields and (fields[0] >= len(counts) or (fields[1] or 0) >= counts[fields[0]]):
            return ("UnknownSwitch",)
        return None

    def add_command(self, sent: Command) -> None:
        operation, (name, block, *fields), reply = sent.operation, sent.command, sent.reply
        heights = self.header.list_distinct_heights(
            operation.earliest >> RANK_BITS, operation.latest >> RANK_BITS
        )
        refusals = {self.find_refusal(sent.command, height) for height in heights}
        refusal = reply[1] if reply and reply[0] == "Refused" else None
        if refusal == ("NotAuthorized",):
            return
        if reply and refusal not in refusals:
            if None not in refusals or refusal is None:
                self.add_violation(
                    "rules", operation, f"{name} must be refused with {refusals.pop()}"
                )
                return
            later_names = ("SwitchClamped", "BlockHeld") if name == "MoveSwitch" else ()
            if refusal[0] not in (*later_names, "TooManyProposals"):
                self.add_violation("justification", operation, f"{name} has {refusal=}")
                return
        if None not in refusals:
            return
        if reply and reply[0] == "Switches":
            self.add_shown_record(operation, block, *reply[1:])
        elif reply and name == "MoveSwitch":
            is_clamped = reply == SWITCH_CLAMPED
            promise: Promise = "justification" if is_clamped else "rules"
            message = f"has {reply=} for switch_index={fields[0]}"
            self.add_claim(
                operation,
                block,
                promise,
                message,
                lambda it: (fields[0] in dict(it.clamps)) == is_clamped,
            )
            if not is_clamped:
                self.check_holder(operation, block, refusal)
        if sent.may_have_effect and fields:

            def apply_command(state: SwitchState) -> Iterator[SwitchState]:
                for result in (move_switch if name == "MoveSwitch" else clamp_switch)(
                    state, *fields
                ):
                    yield result
                    # An unrecorded closure may cancel the move.
                    if name == "MoveSwitch" and self.header.has_operators:
                        yield from clear_positions(result)

            self.events[block].append(Event(operation, apply_command, reply is not None))

    def check_holder(self, operation: Operation, block: int, refusal: Variant | None) -> None:
        """Runs check 5 of rule 34."""
        holdings, position = self.holdings, operation.earliest
        withholdings = holdings.withholdings.get(block, ())
        if refusal and refusal[0] == "BlockHeld":
            holders = holdings.list_possible_holders(block, position)
            if refusal[1] not in holders + [
                it.train for it in withholdings if position in it.possible
            ]:
                self.add_violation(
                    "justification", operation, f"train={refusal[1]} did not hold {block=}"
                )
        elif (
            any(it.start < position < it.end for it in holdings.certain.get(block, ()))
            or any(position in it.certain for it in withholdings)
            or any(
                it.is_handover and position in it.lifetime.certain
                for it in holdings.passages.find_passages(block, position)
            )
        ):
            self.add_violation("exclusion", operation, f"MoveSwitch ignores the holder of {block=}")

    def add_shown_record(
        self, operation: Operation, block: int, record: Variant, controls_switches: bool
    ) -> None:
        shown_block, observation, command, clamps = record
        expected = self.header.get_configuration(operation.earliest >> RANK_BITS).controls_switches
        if (shown_block, controls_switches) != (block, expected):
            self.add_violation("rules", operation, f"{shown_block=} has {controls_switches=}")

        def match_record(state: SwitchState) -> Iterator[SwitchState]:
            if observation is None:
                is_observed = state.may_lack_observation(operation)
            else:
                is_observed = bool(
                    state.observation and state.observation.detections == observation[1]
                )
            positions: Positions | None = state.command.positions if state.command else None
            if is_observed and state.clamps == clamps and positions == (command and command[1]):
                yield from (
                    self.bind_serial(block, operation, state, command[0]) if command else [state]
                )

        claim = Claim("durability", f"has {record=}", match_record)
        self.events[block].append(Event(operation, claim=claim))

    def check_blocks(self) -> None:
        """Follows the checks of all trains and their obstacles, and `add_input`."""
        for command in self.holdings.effects.commands:
            if command.command[0] in ("MoveSwitch", "ClampSwitch", "ShowSwitches"):
                self.add_command(command)
        for arguments in self.holdings.clamp_claims:
            self.add_clamp_claim(*arguments)
        recoveries = [
            Event(
                create_recovery_operation(each),
                partial(recover_state, may_have_lost_answers=each.may_have_lost_answers),
            )
            for each in self.header.recoveries
        ]
        for block, events in self.events.items():
            self.add_closures(block)
            for states in follow_events(block, events + recoveries, self.report):
                serials = (it.command.serial for it in states if it.command and it.command.serial)
                self.shown_serials[block] = max([self.shown_serials[block], *serials])
        self.report.add_statistics(switch_event_count=sum(map(len, self.events.values())))
