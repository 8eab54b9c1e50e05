"""Who held each block and when. Checks exclusion, and the obstacles that answers state or deny."""

from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from .commands import CommandEffects, check_lowest_value
from .encoding import CLEAR, OCCUPIED, UNKNOWN, Variant
from .freshness import DetectionClaims
from .model import CLAMP_HOLDER, INFINITY, RANK_BITS, Holding, Operation, Report
from .order import Order
from .passages import Passages, apply_exemptions
from .paths import Path
from .steps import StepBounds
from .takeovers import Withholding, bound_withholding, find_withholding_end
from .tickets import Tickets
from .yield_orders import YieldOrders


class ObstacleClaim(NamedTuple):
    """An answer says that `obstacle` is the segment's first, or that it has none (rules 4, 7)."""

    operation: Operation
    segment: int
    # Also "NotOccupied", for a refused registration, and "Registered", for an accepted one.
    obstacle: Variant | None
    # Stops, yield orders and the queue do not apply to a registration.
    is_move: bool = False
    # Whether the train's stop explains a `Closed`.
    may_be_stop: bool = False
    # Whether the queue explains a `Held`. Only the end of a `Claim` or `Wait` says so.
    is_queued: bool | None = None


class Holdings:
    def __init__(
        self, order: Order, steps: StepBounds, effects: CommandEffects, report: Report
    ) -> None:
        self.order = order
        self.steps = steps
        self.effects = effects
        self.report = report
        self.certain: dict[int, list[Holding]] = defaultdict(list)
        self.possible: dict[int, list[Holding]] = defaultdict(list)
        # By block, one for each open at which a train may have held it.
        self.withholdings: dict[int, list[Withholding]] = defaultdict(list)
        self.claims: list[ObstacleClaim] = []
        # A move, a segment, and whether the answer says that a clamp is against it.
        self.clamp_claims: list[tuple[Operation, int, bool]] = []
        self.passages = Passages(effects, report)
        self.yield_orders = YieldOrders(effects)
        self.tickets = Tickets(order, steps, effects)
        # A move, a block that it certainly added, and the lowest rank that the block can have had.
        self.grants: list[tuple[Operation, int, int]] = []
        # A move, and the block that it recalled.
        # Each with the reply's entry for the block, if it has one.
        self.recalls: list[tuple[Operation, int, Variant | None]] = []
        # A move, a block that it retained without a recall, and the blocks that must not be clear
        # if a yield order names it, or None if the train has not run into it.
        self.retentions: list[tuple[Operation, int, list[int] | None]] = []

    def add_open(
        self, opening: Operation, path: Path, certain_path: Path, completions: list[Operation]
    ) -> None:
        """`opening` may withhold the segments of `path`, and does withhold `certain_path`."""
        if path:
            withholding = bound_withholding(self.order, self.steps, opening, path, completions)
            uncertain_path = tuple(each for each in path if each not in certain_path)
            self.add_withholding(withholding._replace(path=certain_path))
            self.add_withholding(withholding._replace(path=uncertain_path, certain=range(0)))

    def add_lost_open(self, request: Operation, path: Path, start: int) -> None:
        """The train of `request` may have held `path` at an open between `start` and `request`."""
        end = find_withholding_end(self.order, self.steps, request.latest >> RANK_BITS)
        train = self.effects.header.get_index(request.device)
        self.add_withholding(
            Withholding(train, path, request.latest, range(0), range(start + 1, end))
        )

    def add_withholding(self, withholding: Withholding) -> None:
        for segment in withholding.path:
            self.withholdings[self.effects.header.segment_blocks[segment]].append(withholding)

    def check_passages(self) -> None:
        """Follows the checks of all trains."""
        self.passages.add_passages(self.certain, self.possible)
        for arguments in self.passages.deferred_blocks:
            self.passages.check_held_block(*arguments)

    def check_recalls(self, detections: DetectionClaims) -> None:
        """Follows the checks of all trains."""
        self.yield_orders.add_orders(self.passages.deregistrations)
        for operation, block, entered_blocks in self.retentions:
            train = self.effects.header.get_index(operation.device)
            orders = self.yield_orders.find_orders(train, block, operation.earliest)
            # A move that ends an order is itself the end of the certain range.
            if not any(it.certain.start <= operation.earliest <= it.certain.stop for it in orders):
                continue
            if entered_blocks is None:
                message = f"it ignores the yield order for block={block}"
                self.report.add_violation("durability", f"{operation.describe()}: {message}")
            for each in entered_blocks or ():
                at_batch_time = operation._replace(reference_height=0)
                detections.add_claim(at_batch_time, each, 1 << OCCUPIED | 1 << UNKNOWN)

    def list_unordered_recalls(self) -> list[tuple[Operation, int, Variant | None]]:
        """Follows `check_recalls`. Returns the recalls that no yield order explains."""
        get_index, find_orders = self.effects.header.get_index, self.yield_orders.find_orders
        return [
            (operation, block, held_block)
            for operation, block, held_block in self.recalls
            if not find_orders(get_index(operation.device), block, operation.earliest)
        ]

    def check_exclusion(self) -> None:
        for block, holdings in self.certain.items():
            holdings.sort()
            for earlier, later in pairwise(holdings):
                if later.start < earlier.end:
                    self.report.add_violation(
                        "exclusion",
                        f"train={later.train} holds block={block} at "
                        f"height={later.start >> RANK_BITS}, and train={earlier.train} has held it "
                        f"since height={earlier.start >> RANK_BITS}",
                    )

    def check_obstacles(self, detections: DetectionClaims) -> None:
        """Follows the checks above. Adds what each claim implies for the block's report."""
        for operation, segment, obstacle, is_move, may_be_stop, is_queued in self.claims:
            position, name = operation.earliest, obstacle and obstacle[0]
            block = self.effects.header.segment_blocks[segment]
            train = self.effects.header.get_index(operation.device)
            orders = self.yield_orders.find_orders(train, block, position) if is_move else []
            is_clamped = is_move and not is_queued and obstacle == ("Held", CLAMP_HOLDER)
            if obstacle and name == "Held" and not is_clamped:
                holder = obstacle[1]
                if not is_queued and self.may_be_rival(operation, segment, holder):
                    continue
                if is_queued or all(each.value != holder for each in orders):
                    may_be_queued = is_move and is_queued is not False
                    tickets = self.tickets.find_tickets(block, position) if may_be_queued else []
                    if holder == train or all(it.train != holder or it.is_paused for it in tickets):
                        message = f"train={holder} did not hold or wait for block={block}"
                        self.report.add_violation(
                            "justification", f"{operation.describe()}: {message}"
                        )
                        continue
                    # Only a block without an obstacle is queued.
                    name = None
            if is_clamped or (
                is_move
                and name not in ("Held", "Closed")
                and self.effects.has_clamp(block, position)
            ):
                self.clamp_claims.append((operation, segment, is_clamped))
            if orders and name not in ("Held", "Closed"):
                check_lowest_value(orders, None, "yield order", operation, self.report)
            holdings = self.certain.get(block, [])
            index = bisect_left(holdings, (position,))
            previous = holdings[index - 1] if index else None
            if previous and previous.end > position:
                message = f"it ignores that train={previous.train} holds block={block}"
                self.report.add_violation("durability", f"{operation.describe()}: {message}")
                continue
            for each in self.withholdings.get(block, ()):
                if position in each.certain and not each.admits_segment(train, segment):
                    message = f"it ignores that block={block} is withheld for train={each.train}"
                    self.report.add_violation("exclusion", f"{operation.describe()}: {message}")
                    break
            own = []
            for passage in self.passages.find_passages(block, position):
                if passage.train == train:
                    own.append(passage)
                elif passage.is_handover and position in passage.lifetime.certain:
                    message = f"it ignores that block={block} is reserved for train={passage.train}"
                    self.report.add_violation("exclusion", f"{operation.describe()}: {message}")
            closure = obstacle[1] if obstacle and name == "Closed" else None
            closures = apply_exemptions(self.effects.closures.get(block, []), own, position)
            is_unrecorded = closure is not None and self.effects.is_unrecorded(closure)
            subject = f"block={block} closure"
            if may_be_stop and not any(position in each.certain for each in closures):
                closure = None
            check_lowest_value(closures, closure, subject, operation, self.report, is_unrecorded)
            if name in ("Occupied", "NotOccupied", "Unknown") and any(
                position in passage.lifetime.certain for passage in own
            ):
                message = f"it ignores the passage on block={block}"
                self.report.add_violation("durability", f"{operation.describe()}: {message}")
            elif name == "Occupied" or (name == "Registered" and not own):
                detections.add_claim(operation, block, 1 << OCCUPIED)
            elif name == "NotOccupied":
                detections.add_claim(operation, block, 1 << CLEAR | 1 << UNKNOWN)
            elif name == "Unknown":
                detections.add_claim(operation, block, 1 << UNKNOWN)
            elif name == "AwaitingClear":
                release_height = self.find_latest_release_height(block, position)
                last_height = self.steps.find_last_simultaneous_heights(np.array(release_height))
                detections.add_dated_claim(operation, block, 1 << CLEAR, 0, int(last_height) - 1)
            elif name is None:
                may_be_unknown = bool(own) or self.effects.is_permit_possible(
                    train, block, position
                )
                allowed = 1 << CLEAR | bool(own) << OCCUPIED | may_be_unknown << UNKNOWN
                min_height = previous.end >> RANK_BITS if previous else 0
                detections.add_dated_claim(operation, block, allowed, min_height, INFINITY)

    def list_possible_holders(self, block: int, position: int) -> list[int]:
        """Returns the trains that may hold `block` or have it reserved."""
        holdings = (it for it in self.possible.get(block, ()) if it.start < position <= it.end)
        handovers = (it for it in self.passages.find_passages(block, position) if it.is_handover)
        return [it.train for it in holdings] + [it.train for it in handovers]

    def may_have_holder(self, block: int, position: int) -> bool:
        return bool(self.list_possible_holders(block, position)) or any(
            position in each.possible for each in self.withholdings.get(block, ())
        )

    def may_be_rival(self, operation: Operation, segment: int, holder: int) -> bool:
        header = self.effects.header
        return self.may_be_withheld(operation, segment, holder) or (
            holder != header.get_index(operation.device)
            and holder
            in self.list_possible_holders(header.segment_blocks[segment], operation.earliest)
        )

    def may_be_withheld(self, operation: Operation, segment: int, holder: int) -> bool:
        """Another train's hold shows that rule 23 has ended before its limit."""
        header, position = self.effects.header, operation.earliest
        block, sender = header.segment_blocks[segment], header.get_index(operation.device)
        other_starts = [it.start for it in self.certain.get(block, ()) if it.train != holder]
        return any(
            each.train == holder
            and position in each.possible
            and not each.admits_segment(sender, segment)
            and not any(each.opened_by <= start < position for start in other_starts)
            for each in self.withholdings.get(block, ())
        )

    def find_latest_release_height(self, block: int, position: int) -> int:
        """Returns an upper bound of the block's last release height, or 0 if it has none."""
        ends = [end for start, end, _ in self.possible.get(block, ()) if start < position]
        # A change that raises the age limit gives every block a release.
        raise_height = self.effects.header.find_age_raise_height(position >> RANK_BITS)
        return max(min(max(ends, default=0), position) >> RANK_BITS, raise_height)
