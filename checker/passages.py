"""When each permit and passage was in force (rules 16, 20 and 21), and what replies must show."""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

from .commands import Command, CommandEffects, Lifetime, build_lifetime, check_lowest_value
from .encoding import OCCUPIED, UNKNOWN, Variant
from .model import CLAMP_SPEED_KMH, INFINITY, RANK_BITS, Holding, Kind, Operation, Report

PERMIT_CEILING_KMH = 40


class Passage(NamedTuple):
    train: int
    # Its value is the speed ceiling.
    lifetime: Lifetime
    # Its value is the closure that does not apply.
    exemption: Lifetime | None
    is_handover: bool


def shorten_lifetime(lifetime: Lifetime, certain_end: int, possible_end: int) -> Lifetime:
    """Both ends are exclusive."""
    certain, possible = lifetime.certain, lifetime.possible
    return replace(
        lifetime,
        certain=range(certain.start, min(certain.stop, certain_end)),
        possible=range(possible.start, min(possible.stop, possible_end)),
    )


class Passages:
    """Collects evidence while the trains are checked. `add_passages` then derives the lifetimes."""

    def __init__(self, effects: CommandEffects, report: Report) -> None:
        self.effects = effects
        self.report = report
        self.by_block: dict[int, list[Passage]] = defaultdict(list)
        # By train and block.
        self.permits: dict[tuple[int, int], list[Lifetime]] = defaultdict(list)
        # By train: the deregistrations that were accepted or are unanswered.
        self.deregistrations: dict[int, list[Operation]] = defaultdict(list)
        # By train and block: the requests that may have given it back unused.
        self.unused_releases: dict[tuple[int, int], list[Operation]] = defaultdict(list)
        # Arguments for `check_held_block`, where the train may have a permit or a passage.
        self.deferred_blocks: list[tuple[Operation, int, Variant]] = []

    def add_passages(
        self, certain: dict[int, list[Holding]], possible: dict[int, list[Holding]]
    ) -> None:
        """`certain` and `possible` are the holdings by block."""
        for origin in self.effects.commands:
            name = origin.command[0]
            if name not in ("PermitOnSight", "PermitPassage") or not origin.may_have_effect:
                continue
            train, blocks = origin.command[1:3]
            closure, giver = origin.command[4:] or (None, None)
            exemption = None
            if closure is not None:
                lifts = self.effects.find_effective_commands("Lift", closure)
                absences = [lift.operation.earliest for lift in lifts if lift.reply]
                exemption = build_lifetime(origin, closure, lifts, absences)
            for block in blocks:
                own_certain = [each for each in certain.get(block, ()) if each.train == train]
                own_possible = [each for each in possible.get(block, ()) if each.train == train]
                lifetime = self.build_passage_lifetime(origin, block, own_certain, own_possible)
                if name == "PermitOnSight":
                    self.permits[train, block].append(lifetime)
                else:
                    passage = Passage(train, lifetime, exemption, giver is not None)
                    self.by_block[block].append(passage)

    def build_passage_lifetime(
        self, origin: Command, block: int, certain: list[Holding], possible: list[Holding]
    ) -> Lifetime:
        """`certain` and `possible` are the holdings of `block` by the train of `origin`.

        A block stays in a permit exactly as long as it keeps a passage.
        """
        origin_name, train = origin.command[:2]
        speed_kmh = origin.command[3] if origin_name == "PermitPassage" else PERMIT_CEILING_KMH
        start, latest = origin.operation.earliest, origin.operation.latest
        undoers, absences, withdrawal_positions = [], [], []
        withdrawal = "WithdrawPassages" if origin_name == "PermitPassage" else "WithdrawPermit"
        for name in (origin_name, withdrawal, "WithdrawOnSight", "BeginRemoval"):
            for other in self.effects.find_effective_commands(name, train):
                position = other.operation.earliest
                if other.reply:
                    withdrawal_positions.append(position)
                is_overwritten = name == origin_name and block in other.command[2]
                is_held = any(each.start < position < each.end for each in certain)
                if other is origin or (is_held and not is_overwritten):
                    continue
                undoers.append(other)
                may_be_held = any(each.start <= position <= each.end for each in possible)
                if other.reply and (is_overwritten or not may_be_held):
                    absences.append(position)
        ends = [INFINITY]
        for deregistration in self.deregistrations.get(train, ()):
            if deregistration.latest > start:
                ends.append(deregistration.earliest)
            if deregistration.decision is not None:
                absences.append(deregistration.earliest)
        for holding in possible:
            if holding.end > start:
                # The first possible release: at once, unless the train certainly holds the block.
                since = max(start, holding.start)
                held_until = (each.end for each in certain if each.start <= since < each.end)
                ends.append(next(held_until, since))
            released = [it for it in certain if max(latest, holding.start) < it.end <= holding.end]
            may_be_unused = any(
                each.earliest <= holding.end and each.latest >= holding.start
                for each in self.unused_releases.get((train, block), ())
            )
            is_withdrawn = any(
                each.start < position < each.end
                for each in released
                for position in withdrawal_positions
            )
            if released and (is_withdrawn or not may_be_unused):
                absences.append(holding.end)
        lifetime = build_lifetime(origin, speed_kmh, undoers, absences)
        return shorten_lifetime(lifetime, min(ends), INFINITY)

    def find_passages(self, block: int, position: int) -> list[Passage]:
        """Returns the passages of all trains that `block` may have."""
        return [each for each in self.by_block.get(block, ()) if position in each.lifetime.possible]

    def check_held_block(self, operation: Operation, block: int, held_block: Variant) -> None:
        """Checks `speed_limit_kmh` and `is_on_sight`."""
        segment, detection, speed_limit_kmh, _, is_on_sight = held_block
        effects, position = self.effects, operation.earliest
        train = effects.header.get_index(operation.device)
        own = [each.lifetime for each in self.find_passages(block, position) if each.train == train]
        permits = self.permits.get((train, block), [])
        limits = [*effects.speed_limits.get(block, ()), *own]
        if detection == OCCUPIED:
            limits += permits
        line_speeds_kmh = effects.header.get_configuration(
            operation.earliest >> RANK_BITS
        ).line_speeds_kmh
        needs_no_origin = speed_limit_kmh == line_speeds_kmh.get(segment) or (
            speed_limit_kmh == CLAMP_SPEED_KMH and effects.has_clamp(block, position)
        )
        check_lowest_value(
            limits, speed_limit_kmh, "speed_limit_kmh", operation, self.report, needs_no_origin
        )
        subject = f"train={train} {operation.describe()}: block={block}"
        permits = permits if detection == UNKNOWN else []
        has_permit = any(position in each.possible for each in permits)
        # The reply to an open shows a clear block as unknown, and not as on sight.
        may_be_clear = operation.kind == Kind.OPEN and detection == UNKNOWN
        binding = own if may_be_clear else own + permits
        has_ceiling = any((speed_limit_kmh or INFINITY) <= each.value for each in own)
        if not is_on_sight and any(position in each.certain for each in binding):
            self.report.add_violation("durability", f"{subject} must be on sight")
        elif is_on_sight and not has_permit and not has_ceiling:
            message = f"is on sight, and no passage allows speed_limit_kmh={speed_limit_kmh}"
            self.report.add_violation("rules", f"{subject} {message}")


def apply_exemptions(closures: list[Lifetime], own: list[Passage], position: int) -> list[Lifetime]:
    """Returns `closures` as they apply to a train whose passages may be `own`."""
    for passage in own:
        exemption = passage.exemption
        if exemption and position in exemption.possible:
            is_certain = position in exemption.certain and position in passage.lifetime.certain
            possible_end = 0 if is_certain else INFINITY
            closures = [
                shorten_lifetime(each, 0, possible_end) if each.value == exemption.value else each
                for each in closures
            ]
    return closures
