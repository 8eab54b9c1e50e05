"""What a train has asked one area, and what the area has answered. This module performs no I/O.

Links stand for their blocks here. Segments 2k and 2k + 1 are the two directions of link k.
"""

from dataclasses import dataclass, field, replace
from enum import Enum, auto

from .area_train import AreaTrain, SessionId
from .layout import Topology
from .movement import (
    Accepted,
    AwaitingClear,
    Claim,
    Deregister,
    Described,
    Due,
    Enter,
    Held,
    HeldBlock,
    Move,
    Obstructed,
    PathEnd,
    Queued,
    Ready,
    Register,
    Release,
    Request,
    TrainReply,
    Unmarked,
    Wait,
)

SILENCE_MS = 1_000
"""How long an area that keeps the deadline may leave requests unanswered."""
TICKET_LIFETIME_MS = 8_000
MAX_RELEASE_LENGTH = 125
"""The most segments that fit into the two lists of a `Release`."""


class PartState(Enum):
    """What an area's newest reply says about its part of the stretch."""

    OBSTRUCTED = auto()
    HELD = auto()
    """Another train holds a block. In a reply to an `Enter`, it may only have claimed it."""
    PASSING = auto()
    """A train that asked later is in the way."""
    NEARLY_READY = auto()
    """A block only waits for its sensor's report, or the request covered only the first blocks."""
    QUEUED = auto()
    """A train that asked earlier claims a block."""
    READY = auto()
    CLAIMED = auto()
    """It is ready, in reply to a `Claim`."""


class Deregistration(Enum):
    """One that the area has not answered yet. It precedes every other request."""

    REQUESTED = auto()
    """No area has answered it. The process may be fenced, so a later one must not inherit it."""
    CONFIRMED = auto()
    """Another area has answered it. An earlier process stored it only if no other has followed."""
    RESTORED = auto()
    """An earlier process stored it. It ends if the train holds a block: it may be running."""


@dataclass
class AreaState:
    """The planner's record of one area."""

    train: AreaTrain
    topology: Topology | None
    has_answered: bool = False
    """It has answered a session opening of its present epoch."""
    is_current: bool = False
    """It has answered a request since the application's last move."""
    held_blocks: dict[int, HeldBlock] = field(default_factory=dict)
    """By link, those of the newest reply that no later request has omitted."""
    provisional_links: set[int] = field(default_factory=set)
    """The part of an attempt that is open, or the links that the train is giving back."""
    reached_links: set[int] = field(default_factory=set)
    """Held without a gap before them, and not omitted since: the train may be in them."""
    unused_segments: tuple[int, ...] = ()
    """Those of this process's last attempt, unless they have been usable or were released."""
    border_link: int | None = None
    """The last one at a border that the application has named."""
    deregistration: Deregistration | None = None
    stored_session: SessionId | None = None
    """The session that the restored state belongs to, until this process has opened one."""
    deferred_registration: Register | None = None
    """The area's share of the application's registration, while it waits for `deregistration`."""
    part_state: PartState = PartState.OBSTRUCTED
    passing_block: int | None = None
    """The first block that is in the way, while `part_state` is `PASSING`."""
    unanswered_since_ms: int | None = None
    """When the first request since the last reply was sent."""
    has_failed_release: bool = False
    """The newest reply is to a request that was refused, and that omits a held block."""
    is_request_lost: bool = False
    """A recovery may have lost the effect of the last request, or of an earlier process's."""
    has_restored_stop: bool = False
    """A stop applied to an earlier process, or before a release, and it has not answered since."""
    _may_have_ticket: bool = False
    _is_recalled: bool = False
    _requested_ms: int = 0
    is_renewal_deferred: bool = False
    """The application has renewed the last request, whose answer may precede that call."""
    is_renewal_of_answer: bool = False
    """The last request is such a renewal, and equals the one that the newest reply answers."""
    _latency_ms: int = 0

    @property
    def usable_blocks(self) -> dict[int, HeldBlock]:
        """Those that are held, and not provisional."""
        return {k: it for k, it in self.held_blocks.items() if k not in self.provisional_links}

    @property
    def is_stopping(self) -> bool:
        """Whether a stop of this area applies."""
        permission = self.train.permission
        if self.has_restored_stop or permission.is_removed:
            return True
        return permission.is_stopped and bool(self.usable_blocks)

    @property
    def forbids_extension(self) -> bool:
        """Whether a stop or a recall of this area rules out an extension in any area."""
        return self.is_stopping or (self._is_recalled and bool(self.held_blocks))

    @property
    def has_stopped_block(self) -> bool:
        """Whether a held block has a stop or an unproven switch. Only this area can tell which."""
        return any(block.is_stopped for block in self.usable_blocks.values())

    @property
    def takes_requests(self) -> bool:
        """Whether it may get a request for the application's move."""
        return self.has_answered and self.deregistration is None

    @property
    def is_unanswered(self) -> bool:
        """Whether it has not answered the first session opening or the newest request."""
        return not self.has_answered or self.unanswered_since_ms is not None

    @property
    def is_idle(self) -> bool:
        """Whether it is known to have no block, ticket, removal or ended journey of the train."""
        is_removed = self.train.permission.is_removed
        return not is_removed and self.deregistration is None and self.is_settled_at(())

    @property
    def is_claiming(self) -> bool:
        """Whether the last request is a `Claim`."""
        return isinstance(self.train.request, Claim)

    @property
    def is_queueing(self) -> bool:
        """Whether the last request queues for a part without taking it."""
        return isinstance(self.train.request, Claim | Wait)

    def is_usable(self, segment: int) -> bool:
        """Return whether the link of `segment` is held, and not provisional."""
        return segment // 2 in self.held_blocks and segment // 2 not in self.provisional_links

    def is_settled_at(self, path: tuple[int, ...]) -> bool:
        """Return whether the train is known to hold exactly `path` here, and to have no ticket."""
        if self.is_unanswered or self._may_have_ticket or self.is_request_lost:
            return False
        return tuple(block.segment for block in self.held_blocks.values()) == path

    def is_silent(self) -> bool:
        """Return whether it has left requests unanswered for too long.

        One that answers slowly gets twice its latency, or no attempt that includes it could end.
        """
        since_ms, now_ms = self.unanswered_since_ms, self.train.read_clock_ms()
        return since_ms is not None and now_ms >= since_ms + self._silence_timeout_ms

    def is_awaiting(self, request: Request) -> bool:
        """Return whether `request` may still be answered.

        Its renewal would supersede that answer, so an area that is slower than the application
        would never give one.
        """
        end_ms = self._requested_ms + self._silence_timeout_ms + SILENCE_MS
        is_pending = self.unanswered_since_ms is not None and request == self.train.request
        return is_pending and self.train.read_clock_ms() < end_ms

    @property
    def _silence_timeout_ms(self) -> int:
        return min(max(2 * self._latency_ms, SILENCE_MS), TICKET_LIFETIME_MS)

    def is_in_passing_block(self, segment: int) -> bool:
        """Return whether `segment` is known to be in `passing_block`."""
        topology = self.topology
        return topology is not None and topology.blocks[segment // 2] == self.passing_block

    def choose_only_request(self, length: int, is_renewal: bool) -> type[Enter | Claim | Wait]:
        """Return the kind of request for the only part of a stretch, which has `length` segments.

        A ticket behind a claim must be paused: its other blocks could delay a train that the claim
        waits for in another area. Only the reply to a `Claim` tells a claim from a holder.
        """
        if self.part_state is PartState.QUEUED:
            return Wait
        is_due = self.is_unanswered if self.is_claiming else is_renewal and not self.is_queueing
        return Claim if self.part_state is PartState.HELD and is_due and length > 1 else Enter

    def update_unused_segments(self) -> None:
        """Remove those that the train can use from `unused_segments`."""
        self.unused_segments = tuple(it for it in self.unused_segments if not self.is_usable(it))

    def list_stopped_segments(self) -> tuple[int, ...]:
        """Return what the train keeps, so that a stop of this area outlasts a restart.

        That includes a block at a border, or a console would take the train to be in this area.
        """
        blocks = self.usable_blocks if self.train.permission.is_stopped else {}
        links = blocks.keys() & {self.border_link} or blocks.keys()
        return tuple(block.segment for link, block in blocks.items() if link in links)

    def build_release(self, path: tuple[int, ...]) -> Enter | Release:
        """Return the request that keeps `path`, and asks for nothing."""
        unused = self.unused_segments[: MAX_RELEASE_LENGTH - len(path)]
        return Enter(path, 0) if path and not unused else Release(path, unused)

    def send_journey_request(self, is_renewal: bool) -> None:
        """Send the pending deregistration if it is due, and the deferred registration after it."""
        is_sent = self.train.request == Deregister() and not self.is_request_lost
        if self.deregistration is None:
            request, self.deferred_registration = self.deferred_registration, None
            if request:
                self.send_request(request)
        elif self.has_answered and (is_renewal or not is_sent):
            self.send_request(Deregister())

    def send_request(self, request: Request) -> None:
        """Send `request` in place of the last one."""
        self.has_restored_stop, self.is_request_lost = self.is_stopping, False
        is_repeated = self.unanswered_since_ms is None and request == self.train.request
        self.is_renewal_of_answer = self.is_renewal_deferred and is_repeated
        self.is_renewal_deferred = False
        self.train.send_request(request)
        self._requested_ms = self.train.read_clock_ms()
        if self.unanswered_since_ms is None:
            self.unanswered_since_ms = self._requested_ms
        self._drop_omitted_blocks()

    def record_recovery(self) -> None:
        """The held blocks stay until the next reply, since the train may be braking in them."""
        self.is_request_lost |= self.has_answered or self.train.request is not None
        self.has_answered = False
        if self.train.request == Deregister():
            self.deregistration = self.deregistration or Deregistration.CONFIRMED

    def record_stops(self, reply: TrainReply) -> None:
        """Record the stopped blocks of a superseded `reply`."""
        links = {block.segment // 2 for block in reply.authority if block.is_stopped}
        for link in links & self.held_blocks.keys():
            self.held_blocks[link] = replace(self.held_blocks[link], is_stopped=True)

    def record_reply(self, reply: TrainReply) -> None:
        """Record the `reply` to a session opening, or to the last request or a repetition of it."""
        self.has_answered, self.has_restored_stop = True, False
        self.held_blocks = {block.segment // 2: block for block in reply.authority}
        request, outcome = self.train.request, reply.outcome
        if isinstance(outcome, Described):
            if self.deregistration is Deregistration.RESTORED and reply.authority:
                self.deregistration = None
            # The last request may still execute.
            self._drop_omitted_blocks()
            return
        self.is_current = not self.is_renewal_deferred
        if self.unanswered_since_ms is not None:
            self._latency_ms = self.train.read_clock_ms() - self._requested_ms
            self.unanswered_since_ms = None
        end = outcome.end if isinstance(outcome, Accepted) else None
        if end is not None and isinstance(request, Release):
            self.unused_segments = ()
        if isinstance(request, Deregister):
            # Only a removal refuses it, which ends the journey. A reinstatement begins another.
            self.deregistration = None
        links = {segment // 2 for segment in request.path} if request else set()
        self.has_failed_release = not self.held_blocks.keys() <= links
        self._is_recalled = reply.recalled_block is not None
        self._may_have_ticket = not (self._is_recalled or isinstance(end, PathEnd | Unmarked))
        match end:
            case Ready():
                self.part_state = PartState.CLAIMED if self.is_claiming else PartState.READY
            case Due(_, AwaitingClear()):
                self.part_state = PartState.NEARLY_READY
            case Due(block):
                self.part_state, self.passing_block = PartState.PASSING, block
            case Queued():
                self.part_state = PartState.QUEUED
            case Obstructed(_, Held()):
                self.part_state = PartState.HELD
            case _:
                self.part_state = PartState.OBSTRUCTED

    def _drop_omitted_blocks(self) -> None:
        """An area refuses a `Register` or a `Move` of the planner if the train holds a block."""
        request = self.train.request
        if request is not None and not isinstance(request, Register | Move):
            links = {segment // 2 for segment in request.path}
            self.held_blocks = {k: it for k, it in self.held_blocks.items() if k in links}
            self.reached_links &= links
