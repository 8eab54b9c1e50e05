"""Follows one train through its requests, and checks each reply against its earlier ones."""

from collections.abc import Iterable, Sequence
from itertools import product

from .commands import CommandEffects, check_lowest_value
from .encoding import (
    CLEAR,
    OCCUPIED,
    UNKNOWN,
    DecodeError,
    Variant,
    decode_request,
    decode_train_reply,
)
from .freshness import UNCONFIRMED, DetectionClaims
from .holdings import Holdings, ObstacleClaim
from .model import (
    CONTINUATION_PREFIX,
    INFINITY,
    RANK_BITS,
    Holding,
    Kind,
    Operation,
    Promise,
    Report,
)
from .paths import QUEUEING_REQUESTS, Path, judge_request, list_results
from .switches import SwitchChecker
from .tickets import Ticket

# The refusals of a registration that depend on a block's state, as obstacles.
BLOCK_REFUSALS = {"BlockHeld": "Held", "BlockClosed": "Closed", "BlockNotOccupied": "NotOccupied"}
PATH_END = ("Accepted", ("PathEnd",))
TRAILER_FLAG = 1
RECALL = ("Held", 2**32 - 1)
# The obstacles that the ends of a `Claim` or `Wait` can name.
OBSTACLES_BY_END = {"Due": ("Held", "Occupied", "Unknown", "AwaitingClear"), "Queued": ("Held",)}


def shows_train(held_block: Variant) -> bool:
    """Returns whether the block is occupied, and not by vehicles that a passage approaches."""
    return bool(held_block[1] == OCCUPIED and not held_block[4])


class TrainChecker:
    def __init__(
        self,
        train: int,
        effects: CommandEffects,
        holdings: Holdings,
        switches: SwitchChecker,
        detections: DetectionClaims,
        report: Report,
    ) -> None:
        self.train = train
        self.header = effects.header
        self.effects = effects
        self.holdings = holdings
        self.switches = switches
        self.detections = detections
        self.report = report
        self.stops = effects.list_stops(train)
        completions = effects.find_effective_commands("CompleteRemoval", train)
        self.completions = [command.operation for command in completions]
        passages = effects.find_effective_commands("PermitPassage", train)
        permits = effects.find_effective_commands("PermitOnSight", train)
        self.on_sight_blocks = {block for each in passages + permits for block in each.command[2]}
        self.last_position = 0
        # The key generation and the session after the last request or answered open.
        self.session = (0, 0)
        # The earliest position since the last reply at which a removal may have completed.
        self.removed_from = INFINITY
        # The paths that the train may have, given its unanswered requests.
        self.candidates: set[Path] = {()}
        # The segments that the last reply did not stop, unless an unanswered request has followed.
        self.permitted_segments: set[int] = set()
        # Whether the last open may have continued the session before it.
        self.may_be_continued = False
        # By block, the position since which the train holds it.
        self.certain: dict[int, int] = {}
        self.possible: dict[int, int] = {}

    def check_operations(self, operations: Iterable[Operation]) -> None:
        for operation in operations:
            self.apply_removals(operation.latest)
            self.follow_session(operation)
            try:
                if operation.decision is not None:
                    self.check_reply(operation, decode_train_reply(operation.decision))
                elif operation.kind == Kind.REQUEST:
                    self.add_unanswered_request(operation, decode_request(operation.payload))
            except DecodeError as error:
                if operation.decision is not None:
                    self.add_violation("rules", operation, str(error))
        self.apply_removals(INFINITY)
        self.release_blocks(self.certain, set(), INFINITY)
        self.release_blocks(self.possible, set(), INFINITY)

    def follow_session(self, operation: Operation) -> None:
        """A request of a new session implies an open whose answer was lost."""
        if operation.kind == Kind.OPEN:
            if operation.decision is not None:
                prefix, name = divmod(operation.nonce, 2**48)
                is_current = divmod(name, 2**32) >= self.session
                self.may_be_continued = prefix == CONTINUATION_PREFIX and is_current
                self.session = (operation.generation, operation.session + 1)
        elif self.session != (operation.generation, operation.session):
            self.session = (operation.generation, operation.session)
            for path in self.candidates:
                self.holdings.add_lost_open(operation, path, self.last_position)

    def add_violation(self, promise: Promise, operation: Operation, message: str) -> None:
        self.report.add_violation(promise, f"train={self.train} {operation.describe()}: {message}")

    def collect_blocks(self, path: Path) -> set[int]:
        return {self.header.segment_blocks[segment] for segment in path}

    def release_blocks(self, starts: dict[int, int], kept: set[int], position: int) -> None:
        by_block = self.holdings.certain if starts is self.certain else self.holdings.possible
        if starts is self.certain:
            position = min(position, self.removed_from)
        for block in starts.keys() - kept:
            start = starts.pop(block)
            by_block[block].append(Holding(start, max(start, position), self.train))

    def apply_removals(self, until: int) -> None:
        """Allows for each CompleteRemoval that may fall between the last reply and `until`."""
        for completion in self.completions:
            if completion.latest > self.last_position and completion.earliest < until:
                self.switches.record_paths(completion, self.candidates | {()}, (), False)
                self.candidates.add(())
                self.removed_from = min(self.removed_from, completion.earliest)

    def record_move(self, operation: Operation, request: Variant, end: Variant = ()) -> None:
        """Records what `request` ends if it is an accepted move, whose AuthorityEnd is `end`."""
        name, path = request[:2]
        blocks = [self.header.segment_blocks.get(segment) for segment in path]
        if name == "Register" or None in blocks:
            return
        for segment in request[3] if name == "Release" else ():
            block = self.header.segment_blocks.get(segment, -1)
            self.holdings.passages.unused_releases[self.train, block].append(operation)

        def qualify_operation(results: set[bool]) -> list[Operation]:
            """`results` say for each candidate path whether the effect occurs."""
            if results == {True}:
                return [operation]
            return [operation._replace(decision=None)] * (True in results)

        if not path and name != "Release":
            is_explicit = name in ("Move", "Deregister")
            results = {is_explicit or bool(held) for held in self.candidates}
            self.holdings.passages.deregistrations[self.train] += qualify_operation(results)
        arrivals = self.holdings.yield_orders.arrivals
        for named in blocks:
            if (self.train, named) in arrivals and end[1:] != (named, RECALL):
                assert named is not None
                results = {named in self.collect_blocks(held) for held in self.candidates}
                arrivals[self.train, named] += qualify_operation(results)

    def add_unanswered_request(self, operation: Operation, request: Variant) -> None:
        self.permitted_segments = set()
        self.record_move(operation, request)
        segment_blocks = self.header.segment_blocks
        blocks = [segment_blocks[each] for each in request[1] if each in segment_blocks]
        self.holdings.yield_orders.record_path(operation, self.train, set(blocks))
        entries = {"Register": [], "Move": blocks[1:]}.get(request[0], blocks)
        ticket = Ticket(self.train, [], entries, request[0] == "Wait")
        self.holdings.tickets.add_possible_ticket(operation, ticket)
        heights = self.header.list_distinct_heights(
            operation.earliest >> RANK_BITS, operation.latest >> RANK_BITS
        )
        for held, height in product(list(self.candidates), heights):
            retained_count = judge_request(self.header, held, request, height)
            if not isinstance(retained_count, int):
                continue
            results = list_results(request, retained_count)
            for result in (results[0], results[-1]):
                self.switches.record_paths(operation, {held}, result, request[0] == "Register")
            self.candidates.update(results)
            self.release_blocks(self.certain, self.collect_blocks(results[0]), operation.earliest)
            for block in self.collect_blocks(results[-1]):
                self.possible.setdefault(block, operation.earliest)

    def check_reply(self, operation: Operation, reply: Variant) -> None:
        outcome, is_removed, stop_order, authority, unconfirmed_mask = reply
        if unconfirmed_mask and (operation.kind, operation.value) != (Kind.REQUEST, TRAILER_FLAG):
            self.add_violation("rules", operation, "the input did not ask for a trailer")
        path = tuple(held_block[0] for held_block in authority)
        try:
            blocks = self.collect_blocks(path)
        except KeyError as error:
            raise DecodeError(f"segment={error} does not exist") from None
        if operation.kind == Kind.OPEN or outcome[0] != "Accepted":
            self.check_unchanged_path(operation, outcome, is_removed, path)
        elif is_removed:
            self.add_violation("rules", operation, "the request of a removed train was accepted")
        else:
            self.check_acceptance(operation, outcome, path, authority)
            self.check_permission_lapses(operation)
            is_registration = decode_request(operation.payload)[0] == "Register"
            self.switches.record_paths(operation, self.candidates, path, is_registration)
        removals = self.effects.removals.get(self.train, ())
        check_lowest_value(removals, is_removed or None, "is_removed", operation, self.report)
        check_lowest_value(self.stops, stop_order, "stop_order", operation, self.report)
        self.check_held_blocks(operation, authority, unconfirmed_mask)

        self.last_position = position = operation.earliest
        self.candidates = {path}
        self.holdings.yield_orders.record_path(operation, self.train, blocks)
        permitted_segments = {each[0] for each in authority if not each[3]}
        if operation.kind == Kind.OPEN:
            self.add_open(operation, path, permitted_segments | self.permitted_segments)
        self.permitted_segments = permitted_segments
        if self.removed_from < INFINITY:
            self.release_blocks(self.certain, set(), position)
            self.removed_from = INFINITY
        for starts in (self.certain, self.possible):
            if starts.keys() != blocks:
                self.release_blocks(starts, blocks, position)
                starts.update(dict.fromkeys(blocks - starts.keys(), position))

    def add_open(self, operation: Operation, path: Path, permitted_segments: set[int]) -> None:
        """Rule 23 exempts a continuation, and a block that still awaits its command."""
        header, height = self.header, operation.earliest >> RANK_BITS
        certain_path = tuple(
            each
            for each in (() if self.may_be_continued else path)
            if each in permitted_segments
            or not header.is_controlled(header.segment_blocks[each], height)
        )
        self.holdings.add_open(operation, path, certain_path, self.completions)

    def check_permission_lapses(self, renewal: Operation) -> None:
        """Checks in real time that no removal completes while `renewal` lets the train move."""
        for completion in self.completions:
            lifetime_ms = self.header.get_longest_lifetime_ms(completion.earliest >> RANK_BITS)
            lapses_us = renewal.sent_from_us + 1000 * lifetime_ms
            if (
                completion.decision is not None
                and completion.earliest > renewal.earliest
                and completion.decided_by_us < lapses_us
            ):
                message = f"it may move until time_us={lapses_us}, after {completion.describe()}"
                self.add_violation("exclusion", renewal, f"{message} has removed it")

    def check_held_blocks(
        self, operation: Operation, authority: Iterable[Variant], unconfirmed_mask: int
    ) -> None:
        effects, report = self.effects, self.report
        position = operation.earliest
        line_speeds_kmh = self.header.get_configuration(position >> RANK_BITS).line_speeds_kmh
        for index, held_block in enumerate(authority):
            segment, detection, speed_limit_kmh, is_stopped, is_on_sight = held_block
            block = self.header.segment_blocks[segment]
            is_controlled = self.header.is_controlled(block, position >> RANK_BITS)
            is_unconfirmed = bool(unconfirmed_mask >> index & 1)
            allowed = 1 << detection if detection <= UNKNOWN else 0
            stops = effects.stopped_blocks.get(block, ())
            if is_unconfirmed and is_controlled and is_stopped and detection == OCCUPIED:
                check_lowest_value(stops, None, "unconfirmed is_stopped", operation, report)
                self.switches.add_old_proof(operation, segment)
            elif is_unconfirmed:
                allowed = (detection == UNKNOWN) << UNCONFIRMED
            # Rule 33 also shows a clear block as unconfirmed, which only a trailer states.
            has_trailer = operation.value == TRAILER_FLAG
            if is_controlled and detection == UNKNOWN and (is_unconfirmed or not has_trailer):
                is_unconfirmed = True
                allowed |= (not is_on_sight) << CLEAR
            self.detections.add_claim(operation, block, allowed)
            line_speed_kmh = line_speeds_kmh.get(segment)
            if line_speed_kmh and (speed_limit_kmh is None or speed_limit_kmh > line_speed_kmh):
                message = f"{speed_limit_kmh=} of {block=} ignores {line_speed_kmh=}"
                report.add_violation("rules", f"{operation.describe()}: {message}")
            if block in self.on_sight_blocks:
                self.holdings.passages.deferred_blocks.append((operation, block, held_block))
            elif is_on_sight or speed_limit_kmh is not None or block in effects.speed_limits:
                self.holdings.passages.check_held_block(operation, block, held_block)
            if is_stopped or stops:
                claimed = is_stopped or None
                check_lowest_value(stops, claimed, "is_stopped", operation, report, is_controlled)
            if is_controlled:
                may_have_stop = any(position in each.possible for each in stops)
                self.switches.add_held_block(operation, held_block, is_unconfirmed, may_have_stop)

    def report_wrong_path(self, operation: Operation, outcome: Variant, path: Path) -> None:
        self.add_violation(
            "durability",
            operation,
            f"outcome={outcome} with path={path} follows from none of {sorted(self.candidates)}",
        )

    def check_unchanged_path(
        self, operation: Operation, outcome: Variant, is_removed: bool, path: Path
    ) -> None:
        """Checks a refusal or a session opening, neither of which changes the path."""
        if path not in self.candidates:
            self.report_wrong_path(operation, outcome, path)
            return
        expected: Variant = ("Described",)
        if operation.kind == Kind.REQUEST:
            request = decode_request(operation.payload)
            verdict = judge_request(self.header, path, request, operation.earliest >> RANK_BITS)
            if is_removed:
                verdict = ("TrainRemoved",)
            expected = ("Accepted",) if isinstance(verdict, int) else ("Refused", verdict)
            if verdict == 0 and request[0] == "Register" and outcome[0] == "Refused":
                name, *fields = outcome[1]
                segments = {self.header.segment_blocks[each]: each for each in request[1]}
                if name in BLOCK_REFUSALS and fields[0] in segments:
                    segment, obstacle = segments[fields[0]], (BLOCK_REFUSALS[name], *fields[1:])
                    self.holdings.claims.append(ObstacleClaim(operation, segment, obstacle))
                    return
        if outcome != expected:
            self.add_violation("justification", operation, f"outcome={outcome}, not {expected}")

    def check_acceptance(
        self, operation: Operation, outcome: Variant, path: Path, authority: Sequence[Variant]
    ) -> None:
        request = decode_request(operation.payload)
        self.record_move(operation, request, outcome[1])
        height = operation.earliest >> RANK_BITS
        verdicts = [judge_request(self.header, held, request, height) for held in self.candidates]
        retained_counts = [verdict for verdict in verdicts if isinstance(verdict, int)]
        if not retained_counts:
            self.add_violation("rules", operation, f"it must be refused with {verdicts[0]}")
            return
        fitting_counts = [each for each in retained_counts if path in list_results(request, each)]
        if not fitting_counts and len(path) < min(retained_counts):
            self.report_wrong_path(operation, outcome, path)
        elif not fitting_counts:
            self.add_violation("rules", operation, f"path={path} is no marked prefix of {request}")
        elif request[0] != "Register" and outcome[1][::2] == ("Obstructed", RECALL):
            self.check_recall(operation, outcome[1][1], authority, fitting_counts)
        elif request[0] != "Register":
            self.check_extension(operation, request, fitting_counts, outcome[1], len(path))
            self.add_retentions(operation, authority[: max(fitting_counts)])
        elif outcome != PATH_END:
            self.add_violation("rules", operation, f"a registration has outcome={outcome}")
        else:
            self.holdings.tickets.end_tickets(self.train, operation.earliest)
            for segment in path:
                self.holdings.claims.append(ObstacleClaim(operation, segment, ("Registered",)))

    def check_recall(
        self, operation: Operation, block: int, authority: Sequence[Variant], counts: list[int]
    ) -> None:
        """`counts` are the numbers of segments that the train may have retained."""
        self.holdings.tickets.end_tickets(self.train, operation.earliest)
        blocks = [self.header.segment_blocks[each[0]] for each in authority]
        held_block = dict(zip(blocks, authority, strict=True)).get(block)
        self.holdings.recalls.append((operation, block, held_block))
        if len(blocks) not in counts or block not in blocks:
            self.add_violation("rules", operation, f"{blocks=} do not fit a recall")
        elif (index := blocks.index(block)) == 0:
            self.detections.add_claim(operation._replace(reference_height=0), block, 1 << CLEAR)
        elif authority[index - 1][1] == OCCUPIED and shows_train(authority[index]):
            self.add_violation("justification", operation, f"it has run into the recalled {block=}")

    def add_retentions(self, operation: Operation, retained: Sequence[Variant]) -> None:
        """Records what rule 26 needs if a yield order names a block that is not recalled."""
        blocks = [self.header.segment_blocks[each[0]] for each in retained]
        for index, block in enumerate(blocks):
            if (self.train, block) in self.holdings.yield_orders.arrivals:
                may_have_entered = index == 0 or any(map(shows_train, retained[index:]))
                entered_blocks = blocks[max(index - 1, 0) : index + 1] if may_have_entered else None
                self.holdings.retentions.append((operation, block, entered_blocks))

    def check_extension(
        self,
        operation: Operation,
        request: Variant,
        retained_counts: list[int],
        end: Variant,
        length: int,
    ) -> None:
        """Checks rule 7 or 29 for a reply that has `length` segments and the AuthorityEnd `end`."""
        name, requested_path, marks = request[:3]
        blocks = [self.header.segment_blocks[segment] for segment in requested_path]
        marked_indexes = [index for index in range(length, len(blocks)) if marks >> index & 1]
        # The greatest count claims the least, so it is right if any candidate is.
        retained_count, free_count = max(retained_counts), len(blocks)
        free_end: Variant = ("PathEnd",) if length == len(blocks) else ("Unmarked",)
        obstacle: Variant = end[2] if end[2:] else (None,)
        is_queueing = name in QUEUEING_REQUESTS
        if is_queueing:
            free_count = marked_indexes[0] + 1 if marked_indexes else length
            free_end = ("Ready",) if marked_indexes else free_end
        may_be_obstruction = end[0] == "Obstructed" or (
            is_queueing and obstacle[0] in OBSTACLES_BY_END.get(end[0], ())
        )
        if may_be_obstruction and end[1] in blocks[length:free_count]:
            free_count = blocks.index(end[1])
            # The train's own stop takes precedence, even over a lower stop of the block.
            own_stops = self.effects.list_stops(self.train, blocks[: min(retained_counts)])
            has_own_stop = any(operation.earliest in each.certain for each in own_stops)
            may_be_stop = obstacle[0] == "Closed" and (
                (self.may_have_stop(operation, [end[1]], obstacle[1]) and not has_own_stop)
                or (
                    free_count == retained_count
                    and self.may_have_stop(operation, blocks[:length], obstacle[1])
                )
            )
            segment, is_queued = requested_path[free_count], end[0] == "Queued"
            claim = ObstacleClaim(operation, segment, obstacle, True, may_be_stop)
            self.holdings.claims.append(
                claim._replace(is_queued=is_queued) if is_queueing else claim
            )
        elif end != free_end:
            self.add_violation("justification", operation, f"end={end} at length={length}")
            return
        if not is_queueing and marked_indexes and marked_indexes[0] < free_count:
            message = f"length={length} ends before a mark that has no obstacle"
            self.add_violation("justification", operation, message)
        for segment in requested_path[retained_count:free_count]:
            self.holdings.claims.append(ObstacleClaim(operation, segment, None, True))
        # A stop takes precedence over the obstacles that sensors cause.
        stop_index = free_count + (obstacle[0] not in (None, "Held", "Closed"))
        if retained_count < stop_index:
            unstopped_blocks = blocks[: min(retained_counts)] + blocks[retained_count:stop_index]
            stops = self.effects.list_stops(self.train, unstopped_blocks)
            check_lowest_value(stops, None, "stop", operation, self.report)

        tickets, position = self.holdings.tickets, operation.earliest
        is_overtaken = end[0] == "Due" and obstacle[0] in ("Held", "Occupied")
        # An entry that the request adds to a ticket is overtaken too.
        if is_overtaken and all(
            each.train != self.train for each in tickets.find_tickets(blocks[length], position)
        ):
            message = f"no train has overtaken it in block={end[1]}, for which it had not asked"
            self.add_violation("justification", operation, message)
        min_rank = tickets.get_earliest_issue(self.train, position)
        for index in range(retained_count, free_count if end == ("Ready",) else length):
            self.holdings.grants.append((operation, blocks[index], min_rank))
            min_rank = position if marks >> index & 1 else min_rank
        mark_index = next((it for it in marked_indexes if is_queueing or it >= free_count), None)
        if mark_index is None or retained_count < length:
            tickets.end_tickets(self.train, position)
        if mark_index is not None:
            entries = blocks[length : mark_index + 1]
            ticket = Ticket(self.train, blocks[:length], entries, name == "Wait")
            if obstacle == ("Unknown",):
                tickets.add_possible_ticket(operation, ticket)
            else:
                tickets.add_certain_ticket(operation, ticket, min(retained_counts) < length)

    def may_have_stop(self, operation: Operation, held_blocks: list[int], identifier: int) -> bool:
        stops, position = self.effects.list_stops(self.train, held_blocks), operation.earliest
        return any(it.value == identifier and position in it.possible for it in stops) and not any(
            it.value < identifier and position in it.certain for it in stops
        )
