"""A train's session with one area of a network. This module performs no I/O."""

from collections.abc import Callable
from typing import NamedTuple

from .borsh import decode_value
from .config import Cluster, DeviceKeys
from .device import DeviceContext, PendingInput
from .movement import Enter, Request, TrainReply
from .permission import Lease
from .train import BaseTrain
from .voter import Certificate
from .wire import Answer, SessionOutcome


class SessionId(NamedTuple):
    """Names one session of a device in one cluster. The default precedes the first one."""

    epoch: int = 0
    generation: int = 0
    number: int = 0


class AreaTrain(BaseTrain):
    """Sends the requests that the planner chooses, and passes the replies to it."""

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.handle_reply: Callable[[TrainReply], None] = lambda _: None
        """Called with each certified reply to an open, or to the newest request."""
        self.handle_superseded_reply: Callable[[TrainReply], None] = lambda _: None
        """Called with each other certified reply."""
        self.handle_recovery: Callable[[], None] = lambda: None
        """Called when the area has begun an epoch."""
        self.defer_open: Callable[[SessionId], bool] = lambda _: False
        """Takes the session that the first open would end. If true, that awaits `resume_open`."""
        self._deferred_open: tuple[PendingInput, Certificate] | None = None
        self.opened_session: SessionId | None = None
        """The last one that this process has opened."""
        # The lease of the application's newest request, for all requests until its next one.
        self._application_lease = Lease()
        self._requested_ms = 0

    @property
    def has_lease(self) -> bool:
        """Whether the application's newest request is younger than this area's lifetime."""
        return self._clock() < self._requested_ms + self.cluster.permission_lifetime_ms

    def read_clock_ms(self) -> int:
        """Return the time of the train's clock."""
        return self._clock()

    def start_lease(self) -> None:
        """Record a request of the application."""
        self._requested_ms = self._clock()
        self._application_lease = Lease(self._requested_ms, self.cluster.permission_lifetime_ms)

    def send_request(self, request: Request) -> None:
        """Send `request`, with the lease of the application's newest request."""
        self._lease = self._application_lease
        self._send_request(request)

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, and tell the planner."""
        super().begin_epoch(cluster)
        self.handle_recovery()

    @property
    def has_deferred_open(self) -> bool:
        """Whether the first open awaits `resume_open`."""
        return self._deferred_open is not None and self._deferred_open[0] is self.pending

    def resume_open(self) -> None:
        """Send the open of `has_deferred_open`."""
        assert self._deferred_open is not None
        super()._handle_certificate(*self._deferred_open)

    def _handle_certificate(self, answered: PendingInput, certificate: Certificate) -> None:
        answer = certificate.answer
        is_first = self.opened_session is None and not self._is_fenced(answer)
        if is_first and answer.outcome == SessionOutcome.SESSION_MISMATCH:
            current = SessionId(self.cluster.epoch, self.keys.generation, answer.session)
            if self.has_deferred_open or self.defer_open(current):
                self._deferred_open = answered, certificate
                return
        super()._handle_certificate(answered, certificate)

    def _convert_registration(self, path: tuple[int, ...]) -> Request:
        return Enter(path, 0)

    def _limit_lifetime(self, lifetime_ms: int) -> None:
        super()._limit_lifetime(lifetime_ms)
        self._application_lease = self._application_lease.limit_lifetime(lifetime_ms)

    def _handle_superseded_answer(self, answered: PendingInput, answer: Answer) -> None:
        super()._handle_superseded_answer(answered, answer)
        self.handle_superseded_reply(decode_value(TrainReply, answer.decision))

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        super()._handle_answer(answered, answer)
        assert self.reply is not None
        if answer.outcome == SessionOutcome.SESSION_OPENED:
            self.opened_session = SessionId(
                self.cluster.epoch, self.keys.generation, answer.session
            )
        self.handle_reply(self.reply)
