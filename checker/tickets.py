"""Rule 25: the tickets that each train certainly, and possibly, had."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from .commands import CommandEffects
from .model import INFINITY, MAX_LOGICAL_LEAD_MS, RANK_BITS, Operation
from .order import Order
from .steps import STEP_MS, StepBounds

TICKET_LIFETIME_MS = 8000


@dataclass(slots=True)
class Ticket:
    """What one request may have left. All times are positions."""

    train: int
    held_blocks: list[int]
    # After an unanswered request, every block that may be an entry.
    entries: list[int]
    # It was left by a `Wait`, so it delays nobody.
    is_paused: bool = False
    renewed_at: int = 0
    # The bounds of the request that got its number.
    issued_from: int = 0
    issued_by: int = 0
    certain_until: int = 0
    possible_until: int = INFINITY

    def is_certainly_older(self, other: "Ticket") -> bool:
        return self.issued_by < other.issued_from


class Tickets:
    """Follows the moves of each train in order."""

    def __init__(self, order: Order, steps: StepBounds, effects: CommandEffects) -> None:
        self.order = order
        self.steps = steps
        self.effects = effects
        self.by_block: dict[int, list[Ticket]] = defaultdict(list)
        # By train: those that no later move has certainly replaced.
        self.current: dict[int, list[Ticket]] = defaultdict(list)

    def end_tickets(self, train: int, position: int) -> None:
        for ticket in self.current.pop(train, ()):
            ticket.possible_until = min(ticket.possible_until, position)

    def get_earliest_issue(self, train: int, position: int) -> int:
        """Returns the lowest rank that a request of `train` at `position` can have."""
        tickets = (each for each in self.current.get(train, ()) if position <= each.possible_until)
        return min((each.issued_from for each in tickets), default=position)

    def add_possible_ticket(self, operation: Operation, ticket: Ticket) -> None:
        """`operation` may also have left the train's ticket as it was, or deleted it."""
        position, current = operation.earliest, self.current[ticket.train]
        if current:
            current[-1].certain_until = min(current[-1].certain_until, position)
        ticket.renewed_at, ticket.issued_by = position, operation.latest
        ticket.issued_from = self.get_earliest_issue(ticket.train, position)
        step_count = TICKET_LIFETIME_MS // STEP_MS + 1
        height = self.steps.find_height_after(operation.latest >> RANK_BITS, step_count)
        ticket.possible_until = height << RANK_BITS
        current.append(ticket)
        for block in ticket.entries:
            self.by_block[block].append(ticket)

    def add_certain_ticket(self, operation: Operation, ticket: Ticket, may_be_new: bool) -> None:
        """`may_be_new` says whether `operation` may have extended the train's path."""
        position, order = operation.earliest, self.order
        issue_bounds = [
            each.issued_by
            for each in self.current[ticket.train][-1:]
            if position <= each.certain_until and each.entries[0] == ticket.entries[0]
        ]
        self.add_possible_ticket(operation, ticket)
        self.current[ticket.train].pop()
        self.end_tickets(ticket.train, position)
        self.current[ticket.train].append(ticket)
        if issue_bounds and not may_be_new:
            ticket.issued_by = issue_bounds[0]
        lifetime_us = 1000 * (TICKET_LIFETIME_MS - MAX_LOGICAL_LEAD_MS)
        end_us = order.get_earliest_decision(np.array(position >> RANK_BITS)) + lifetime_us
        heights = [int(order.heights[np.searchsorted(order.decided_by_us, end_us) - 1])]
        header = self.effects.header
        deletion_heights = header.change_heights + [it.last_kept_height for it in header.recoveries]
        heights += (it for it in deletion_heights if it >= position >> RANK_BITS)
        removals = self.effects.find_effective_commands("BeginRemoval", ticket.train)
        ends = [each.operation.earliest for each in removals if each.operation.latest > position]
        ticket.certain_until = min([(min(heights) + 1) << RANK_BITS, *ends])

    def find_tickets(self, block: int, position: int) -> list[Ticket]:
        """Returns the tickets that may have an entry in `block`."""
        return [
            each
            for each in self.by_block.get(block, ())
            if each.renewed_at < position <= each.possible_until
        ]

    def is_certainly_first(self, ticket: Ticket, position: int) -> bool:
        """Returns whether `ticket` exists, and is older than all that share a block with it."""
        return position <= ticket.certain_until and all(
            other.train == ticket.train or ticket.is_certainly_older(other)
            for block in ticket.entries
            for other in self.find_tickets(block, position)
        )
