"""Rule 26: when each yield order certainly, and when it possibly, existed."""

from collections import defaultdict

from .commands import Command, CommandEffects, Lifetime, build_lifetime
from .model import RANK_BITS, Operation
from .passages import shorten_lifetime


class YieldOrders:
    """Collects evidence while the trains are checked. `add_orders` then derives the lifetimes."""

    def __init__(self, effects: CommandEffects) -> None:
        self.effects = effects
        self.origins = [
            each for each in effects.commands if each.command[0] == "Yield" and each.may_have_effect
        ]
        # By train and block. The value is the holder that an obstacle names.
        self.lifetimes: dict[tuple[int, int], list[Lifetime]] = defaultdict(list)
        # By yielding train and block: the moves that may have retained it without a recall.
        self.arrivals: dict[tuple[int, int], list[Operation]] = {}
        # By leader and then block: the inputs after which it may be in the leader's path.
        self.grants: dict[int, dict[int, list[Operation]]] = defaultdict(dict)
        for origin in self.origins:
            _, train, block, leader = origin.command
            self.arrivals[train, block], self.grants[leader][block] = [], []

    def record_path(self, operation: Operation, train: int, blocks: set[int]) -> None:
        for block in blocks.intersection(self.grants.get(train, ())):
            self.grants[train][block].append(operation)

    def add_orders(self, deregistrations: dict[int, list[Operation]]) -> None:
        effects = self.effects
        for origin in self.origins:
            _, train, block, leader = origin.command
            requests = self.arrivals[train, block] + self.grants[leader][block]
            undoers = effects.find_effective_commands("Yield", train)
            undoers += effects.find_effective_commands("WithdrawYield", train)
            undoers += [each for each in self.origins if each.command[2:] == (block, train)]
            for named in (train, leader):
                requests += deregistrations.get(named, ())
                undoers += effects.find_effective_commands("BeginRemoval", named)
            for each in requests:
                undoers.append(Command(each, (), None if each.decision is None else ("Applied",)))
            absences = [each.operation.earliest for each in undoers if each.reply]
            lifetime = build_lifetime(
                origin, train if leader is None else leader, undoers, absences
            )
            if block in effects.header.retired_heights:
                end = (effects.header.retired_heights[block] + 1) << RANK_BITS
                lifetime = shorten_lifetime(lifetime, end, end)
            self.lifetimes[train, block].append(lifetime)

    def find_orders(self, train: int, block: int, position: int) -> list[Lifetime]:
        """Returns the orders of `train` that may name `block`."""
        return [
            each for each in self.lifetimes.get((train, block), ()) if position in each.possible
        ]
