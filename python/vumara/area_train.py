"""A train's session with one area of a network. This module performs no I/O."""

from collections.abc import Callable

from .config import Cluster, DeviceKeys
from .device import DeviceContext, PendingInput
from .movement import Enter, Move, Refused, Register, Request
from .permission import Lease
from .train import BaseTrain
from .wire import Answer, InputKind

SILENCE_MS = 1_000


class AreaTrain(BaseTrain):
    """Sends the requests that the planner chooses, and records what the train holds.

    Links stand for their blocks here. Segments 2k and 2k + 1 are the two directions of link k.
    """

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.handle_reply: Callable[[bool], None] = lambda _: None
        """Called after each certified reply, with whether that answers a request."""
        self.handle_recovery: Callable[[], None] = lambda: None
        """Called when the area has begun an epoch."""
        self.held_links: set[int] = set()
        """Those of the newest reply that no border request has omitted since."""
        self.first_reply_ms: int | None = None
        self.reply_count = 0
        """How many replies were certified, also to superseded requests."""
        self.is_silent = False
        self.is_release_refused = False
        """The newest reply is the refusal of a request that omits a held link."""
        # The lease of the application's newest request, for all requests until its next one.
        self._application_lease = Lease()
        self._unanswered_since_ms: int | None = None

    @property
    def has_lease(self) -> bool:
        """Whether the application's newest request has not lapsed in this area."""
        return self._application_lease.is_valid(self._clock())

    @property
    def is_unanswered(self) -> bool:
        """Whether the newest request, other than a repetition, has no reply."""
        return self._unanswered_since_ms is not None

    @property
    def is_involved(self) -> bool:
        """Whether the train may have holdings, a ticket or a removal here."""
        has_state = self.reply is not None and (self.reply.is_removed or bool(self.reply.authority))
        return has_state or self.is_unanswered or bool(self.request and self.request.path)

    @property
    def is_overdue(self) -> bool:
        """Whether the area has left requests unanswered for `SILENCE_MS`."""
        since_ms = self._unanswered_since_ms
        return since_ms is not None and self._clock() >= since_ms + SILENCE_MS

    def start_lease(self) -> None:
        """Record a request of the application."""
        self._application_lease = Lease(self._clock(), self.cluster.permission_lifetime_ms)
        self.is_silent = self.is_overdue

    def send_request(self, request: Request) -> None:
        """Send `request`, with the lease of the application's newest request."""
        self._lease = self._application_lease
        self._send_request(request)
        if not isinstance(request, Register | Move):
            self.held_links &= {segment // 2 for segment in request.path}
        if self._unanswered_since_ms is None:
            self._unanswered_since_ms = self._clock()

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, and tell the planner."""
        super().begin_epoch(cluster)
        self.handle_recovery()

    def _convert_registration(self, path: tuple[int, ...]) -> Request:
        return Enter(path, 0)

    def _limit_lifetime(self, lifetime_ms: int) -> None:
        super()._limit_lifetime(lifetime_ms)
        self._application_lease = self._application_lease.limit_lifetime(lifetime_ms)

    def _handle_superseded_answer(self, answered: PendingInput, answer: Answer) -> None:
        super()._handle_superseded_answer(answered, answer)
        self.reply_count += 1

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        is_first, is_request = self.reply is None, answered.input.kind is InputKind.REQUEST
        super()._handle_answer(answered, answer)
        assert self.reply is not None
        self.reply_count += 1
        if is_first:
            self.first_reply_ms = self._clock()
        links = {block.segment // 2 for block in self.reply.authority}
        # A later open precedes an unanswered request, which may omit some of its links.
        self.held_links = links if is_request or is_first else links & self.held_links
        if is_request and self.request:
            self.is_silent, self._unanswered_since_ms = False, None
            omitted_links = links - {segment // 2 for segment in self.request.path}
            is_refused = isinstance(self.reply.outcome, Refused)
            is_release = bool(omitted_links) and not isinstance(self.request, Register | Move)
            self.is_release_refused = is_refused and is_release
        self.handle_reply(is_request)
