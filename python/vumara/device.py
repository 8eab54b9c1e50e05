"""What all devices share: sessions and unanswered inputs. This module performs no I/O."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import ClassVar

from .config import Cluster, DeviceKeys
from .errors import ConfigError, EncodingError, KeysRevokedError, LayoutMismatchError
from .flow import FULL_SHARE, Copies
from .heights import CertifiedHeights
from .history import HighestCertificate
from .notifications import NotifiedHeight, RepetitionLimit
from .voter import Certificate, Voter
from .wire import LAYOUT_TAG_SIZE, Answer, FrameType, Input, InputKind, SessionOutcome

PROBE_INTERVAL_MS = 5_000
PROBE_SESSION = 0xFFFF_FFFF
EARLIEST_SESSION = (0, 1)
"""The key generation and the number of the session that no other can precede."""
CONTINUATION_PREFIX = 0xC047
"""The top 16 bits of the nonce with which a train's open names the session that it continues."""
FENCED_MARGIN = -(2**32)
"""Every session exceeds that of an open by more than this."""
DELAYED_OPEN_MARGIN = 1
"""A delayed open of an earlier process raises the number of the session by at most this."""
MAX_SUPERSEDED_COUNT = 8
MAX_SEQUENCE = 0xFFFF_FFFF
MAX_PAYLOAD_SIZES = {InputKind.REPORT: 0, InputKind.REQUEST: 512, InputKind.COMMAND: 20_000}

Clock = Callable[[], int]
"""Returns a monotonic time in milliseconds."""


@dataclass(eq=False)
class PendingInput:
    """An input, until its answer is certified."""

    input: Input
    voter: Voter
    answer_prefix: bytes
    """The first bytes of an answer to the input, which name it."""
    first_sent_ms: int
    poll_delay_ms: int = 0
    """How long after `first_sent_ms` a poll first transmitted the input."""
    last_sent_ms: int | None = None
    resend_count: int = 0
    copies: Copies = field(default_factory=dict)


@dataclass(frozen=True)
class DeviceContext:
    """What a client gives a device."""

    cluster: Cluster
    clock: Clock
    heights: CertifiedHeights
    layout_digest: bytes
    highest_certificate: HighestCertificate = field(default_factory=HighestCertificate)


class Device(ABC):
    """A sensor, controller, train or dispatcher. It opens its session as soon as it is created."""

    _INPUT_KIND: ClassVar[InputKind]
    _CAN_CONTINUE_SESSION: ClassVar[bool] = False
    NEEDS_STORED_EPOCH: ClassVar[bool] = False
    """Whether the device reports only in an epoch that a restart would not leave."""

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        self.cluster = context.cluster
        self.keys = self._file_keys = keys
        self.is_open = False
        self.is_revoked = False
        self.has_layout_mismatch = False
        self.certificate: Certificate | None = None
        """The newest certified answer."""
        self.pending: PendingInput | None = None
        self.confirmed_ms: int | None = None
        """When the last input was created whose answer has shown the session to be current."""
        self._is_probe_requested = False
        self._clock = context.clock
        self._heights, self._highest_certificate = context.heights, context.highest_certificate
        self._layout_tag = context.layout_digest[:LAYOUT_TAG_SIZE]
        self._session = 0
        # By how much the cluster's session may exceed the one in an open without having fenced it.
        # `None` if the open names a guess.
        self._session_margin: int | None = None
        # The highest session that this process can have had in the epochs that it has left.
        self._earlier_max_session: int | None = None
        self._sequence = 0
        # The newest payload, and whether it waits for the session to open.
        self._payload = b""
        self._is_deferred = False
        # The unanswered probes, from the oldest.
        self._probes: list[PendingInput] = []
        self._probe_at_ms = 0
        # The unanswered inputs before `pending`, from the oldest.
        self._superseded: list[PendingInput] = []
        # The key generation and the number of the last session that this device opened.
        self._own_session: tuple[int, int] | None = None
        self._is_taken_over = False
        self._notified, self._urgently_notified = NotifiedHeight(), NotifiedHeight()
        self._repetition_limit = RepetitionLimit()
        self._guess_session(0)
        self._send_open()

    @property
    def is_waiting(self) -> bool:
        """Whether an input awaits its answer, or its reference height."""
        return self.pending is not None or (self.is_open and self._is_deferred)

    @property
    def awaited_input(self) -> PendingInput | None:
        """What is resent until it is answered: `pending`, or else the newest probe."""
        return self.pending or (self._probes[-1] if self._probes else None)

    @property
    def is_idle(self) -> bool:
        """Whether the session is open and the newest input has a certified answer."""
        return self.is_open and not self.is_waiting

    def check_session(self) -> None:
        """Raise if the cluster has refused the session."""
        keys = self.keys
        if self.is_revoked:
            raise KeysRevokedError(
                f"generation={keys.generation} of device={keys.device} is not the current one"
            )
        if self.has_layout_mismatch:
            raise LayoutMismatchError(
                f"the layout of device={keys.device} differs from the cluster's,"
                " or its block is retired: install the cluster's layout file"
            )

    def reopen_session(self) -> None:
        """Abandon the pending input and open a new session.

        The abandoned input may have executed, but cannot execute once the new session is open.
        If another process has had the session meanwhile, a train's permission ends.
        """
        self._is_deferred = False
        self._guess_session(self._session)
        self._send_open()

    def reopen_own_session(self) -> None:
        """Abandon the inputs of an open session, and open the next unless another process has."""
        if self.is_open:
            # No delayed open can follow this process's own session.
            self._session_margin = 0
            self._send_open()

    def replace_keys(self, keys: DeviceKeys) -> None:
        """Open a session with `keys`. Those of the next generation revoke the current ones.

        An unanswered report or request is sent again, and a train keeps its permission, as far as
        `reopen_session` allows. An unanswered command is abandoned.
        """
        if keys.device != self.keys.device:
            raise ConfigError(f"the keys belong to device={keys.device}, not {self.keys.device}")
        is_unanswered = self._is_deferred or (self.is_open and self.pending is not None)
        self.keys, self._file_keys, self._session = keys, keys, 0
        self._earlier_max_session = None
        self.reopen_session()
        self._is_deferred |= is_unanswered and self._INPUT_KIND is InputKind.REQUEST

    @property
    def has_unsent_renewal(self) -> bool:
        """Whether an unchanged input was held back that a wait for answers must include."""
        return False

    def send_renewal(self) -> None:  # noqa: B027 - only a sensor has one
        """Send the input of `has_unsent_renewal`."""

    def follow_cluster(self, cluster: Cluster) -> None:
        """Adopt the next configuration."""
        self.cluster = cluster
        for sent in self._list_unanswered():
            sent.voter.follow_cluster(cluster)
        if self.has_layout_mismatch and cluster.layout_digest.startswith(self._layout_tag):
            self._retry_layout()

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, and send an unanswered input again in it.

        A process that another one has fenced stays fenced.
        """
        ancestors, left_epoch = [epoch for epoch, _ in cluster.kept_heights], self.cluster.epoch
        is_discarded = (
            left_epoch > min(ancestors, default=left_epoch) and left_epoch not in ancestors
        )
        self.cluster, self.keys, self._own_session = cluster, self._file_keys, None
        self._handle_session_end()
        if self.is_open:
            self._is_deferred |= self.pending is not None
        if self.is_revoked:
            return
        if self._is_taken_over and self._session_margin is not None:
            self.fence_session()
            return
        # An unanswered open may have succeeded. No delayed one reaches the new epoch.
        max_session = None
        if self._session_margin is not None:
            max_session = self._session + (0 if self.is_open else max(self._session_margin, 1))
        earlier = self._earlier_max_session
        known_sessions = [it for it in (earlier, max_session) if it is not None]
        self._earlier_max_session = max(known_sessions, default=None)
        if is_discarded and max_session is not None:
            max_session = None if earlier is None else self._earlier_max_session
        self._session_margin = None if max_session is None else max_session - self._session
        self._send_open()

    @property
    def is_fenced(self) -> bool:
        """Whether another process has the session, and this one is not opening another."""
        return self._is_taken_over and (self.is_open or self._session_margin == FENCED_MARGIN)

    def fence_session(self) -> None:
        """Wait for ever on an open that cannot succeed, as after a takeover."""
        self._session, self._session_margin = PROBE_SESSION, FENCED_MARGIN
        self._is_taken_over = True
        self._send_open()

    def _retry_layout(self) -> None:
        """Act on the repetition of a layout's change that a recovery has lost."""
        self._send_open()

    def update_keys(self, keys: DeviceKeys) -> None:
        """Keep the session, and use `keys`, which include that of a replica's new master secret."""
        self.keys = keys
        for sent in self._list_unanswered():
            sent.voter.keys = keys

    def poll_transmission(self, report_share: int = FULL_SHARE) -> Input | None:
        """Return the input that is due for its first transmission, if any."""
        self._repeat_if_notified()
        pending = self.pending
        if pending is None or pending.last_sent_ms is not None:
            return None
        if pending.input.is_unchanged and not self._admit_report(pending, report_share):
            self._probe_at_ms = self._clock() + PROBE_INTERVAL_MS
            return None
        pending.last_sent_ms = self._clock()
        pending.poll_delay_ms = pending.last_sent_ms - pending.first_sent_ms
        return pending.input

    def poll_probe(self, delay_ms: int = 0) -> Input | None:
        """Return a probe to send to all replicas, if one is due. `delay_ms` extends the interval.

        Replicas ignore the inputs of a lost session, which looks like an outage. An open would
        reveal the loss too, but two processes of one device would then fence each other forever.
        An idle train or dispatcher also probes, to have a reference height for its next input.
        """
        now_ms, is_sensor = self._clock(), self._INPUT_KIND is InputKind.REPORT
        if not self.is_open:
            return None
        if self._is_probe_requested:
            self._is_probe_requested = False
        elif self.pending is None:
            if is_sensor or not self._heights.claim_refresh(now_ms):
                return None
            # An answer can take longer than the interval between two probes.
            self._probes = [
                probe
                for probe in self._probes
                if self._heights.is_in_window(now_ms, probe.first_sent_ms)
            ]
        elif now_ms < self._probe_at_ms + delay_ms:
            return None
        else:
            self._probes.clear()
        self._probe_at_ms = now_ms + PROBE_INTERVAL_MS
        return self._start_probe()

    def request_probe(self) -> None:
        """Make a probe due, unless one is unanswered."""
        self._is_probe_requested = not self._probes

    def _start_probe(self) -> Input:
        probe = self._create_open(PROBE_SESSION)
        probe.last_sent_ms = probe.first_sent_ms
        self._probes.append(probe)
        return probe.input

    def handle_frame(self, replica: int, frame_type: int, body: bytes) -> None:
        """Count a frame from `replica`. Raises `EncodingError` if it is malformed."""
        for sent in self._list_unanswered():
            if not body.startswith(sent.answer_prefix):
                continue
            if certificate := self._count_frame(sent.voter, replica, frame_type, body):
                answer = certificate.answer
                self._heights.record_answer(self._clock(), sent.first_sent_ms, answer.height)
                self._highest_certificate.record_certificate(certificate, sent.first_sent_ms)
                is_probe = (
                    sent in self._probes and answer.outcome == SessionOutcome.SESSION_MISMATCH
                )
                is_executed = answer.outcome == SessionOutcome.EXECUTED
                if is_executed or (is_probe and answer.session == self._session):
                    self.confirmed_ms = sent.first_sent_ms
                if sent is self.pending:
                    self._handle_certificate(sent, certificate)
                elif sent.input.kind is not InputKind.OPEN:
                    del self._superseded[: self._superseded.index(sent) + 1]
                    self._handle_superseded_answer(sent, answer)
                else:
                    del self._probes[: self._probes.index(sent) + 1]
                    self._handle_probe_answer(answer)
                return

    def handle_notification(self, replica: int, height: int, is_urgent: bool) -> None:
        """Count the statement of `replica` that the batch at `height` has outdated an answer."""
        self._notified.add_vote(replica, height)
        if is_urgent:
            self._urgently_notified.add_vote(replica, height)

    def handle_connection(self, replica: int) -> None:  # noqa: B027 - only a train reacts
        """Record that `replica` has a new connection."""

    def handle_occupation(  # noqa: B027 - only a train holds blocks
        self, replica: int, height: int, segment: int
    ) -> None:
        """Count the statement of `replica` that `segment` became occupied at `height`."""

    def discard_votes(self, replica: int) -> None:
        """Forget the votes of `replica`, which must get the inputs again to repeat them."""
        self._notified.discard_votes(replica)
        self._urgently_notified.discard_votes(replica)
        for sent in self._list_unanswered():
            sent.voter.discard_votes(replica)
            sent.copies.pop(replica, None)

    @abstractmethod
    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        """Act on the certified answer to an executed input or a successful open."""

    def _handle_superseded_answer(  # noqa: B027 - a command is never superseded
        self, answered: PendingInput, answer: Answer
    ) -> None:
        """Act on the certified answer to an input that is older than `pending`."""

    def _admit_report(self, pending: PendingInput, report_share: int) -> bool:
        """Return whether the unchanged report `pending` may be sent under `report_share`."""
        return True

    def _repeat_if_notified(self) -> None:  # noqa: B027 - a dispatcher gets no notification
        """Send the newest input again as a new one, if notifications have outdated it."""

    def _handle_session_end(self) -> None:  # noqa: B027 - a sensor does not react
        """Act on a certified answer by which the session was lost, refused or taken over."""

    def _handle_takeover(self) -> None:
        """Act on a certified answer by which another process has had a session."""
        self._handle_session_end()

    def _handle_first_session(self) -> None:  # noqa: B027 - only a sensor reacts
        """Act on the first session of a key generation, if another process may have had one."""

    def _guess_session(self, session: int) -> None:
        """Choose the number for an open that no answer has named.

        A train asks for the current one, since `_is_fenced` cannot tell if a guess had succeeded.
        """
        self._session = PROBE_SESSION if self._INPUT_KIND is InputKind.REQUEST else session
        self._session_margin = None

    def _is_fenced(self, answer: Answer) -> bool:
        """Return whether a later process has fenced the pending open, which may have succeeded."""
        is_mismatch, margin = (
            answer.outcome == SessionOutcome.SESSION_MISMATCH,
            self._session_margin,
        )
        return is_mismatch and margin is not None and answer.session > self._session + margin

    def _detect_takeover(self, answer: Answer) -> None:
        if answer.outcome == SessionOutcome.SESSION_OPENED:
            previous = (self.keys.generation, answer.session - 1)
        elif answer.outcome == SessionOutcome.SESSION_MISMATCH:
            previous = (self.keys.generation, answer.session)
        else:
            return
        if (own := self._own_session) and previous > own:
            # A train continues its session into any generation, which fails after a takeover.
            is_next = self._CAN_CONTINUE_SESSION or previous[0] == own[0] + 1
            self._is_taken_over |= previous[1] > 0 or not is_next

    def _count_frame(
        self, voter: Voter, replica: int, frame_type: int, body: bytes
    ) -> Certificate | None:
        if self._INPUT_KIND is InputKind.REPORT:
            if frame_type == FrameType.ACKNOWLEDGEMENT:
                return voter.add_acknowledgement(replica, body)
        elif frame_type == FrameType.ANSWER:
            return voter.add_signed_answer(replica, body)
        return None

    def _handle_probe_answer(self, answer: Answer) -> None:
        """Reopen and repeat the pending input, unless the session is current or was taken over."""
        self._detect_takeover(answer)
        if (answer.outcome, answer.session) != (SessionOutcome.SESSION_MISMATCH, self._session):
            self._handle_session_end()
        if answer.outcome == SessionOutcome.SESSION_MISMATCH and answer.session >= self._session:
            return
        self._session, self._session_margin = answer.session, DELAYED_OPEN_MARGIN
        self._is_deferred |= self.pending is not None
        self._send_open()

    def _handle_certificate(self, answered: PendingInput, certificate: Certificate) -> None:
        answer = certificate.answer
        if self._is_fenced(answer):
            answered.voter = Voter(self.cluster, self.keys, answered.input)
            self._is_taken_over = True
            self._handle_session_end()
            return
        self.pending = None
        self._probes.clear()
        self._superseded.clear()
        self.certificate = certificate
        if answer.outcome == SessionOutcome.SESSION_MISMATCH:
            self._is_taken_over |= self._find_continuation(answered.input.session) is not None
        self._session, self._session_margin = answer.session, DELAYED_OPEN_MARGIN
        self._detect_takeover(answer)
        if self._is_taken_over and answered.input.kind is InputKind.OPEN:
            self._handle_takeover()
        if answer.outcome == SessionOutcome.SESSION_MISMATCH:
            self._send_open()
        elif answer.outcome == SessionOutcome.KEYS_REVOKED:
            self.is_revoked = True
            self._handle_session_end()
        elif answer.outcome == SessionOutcome.LAYOUT_MISMATCH:
            self.has_layout_mismatch = True
            self._handle_session_end()
        else:
            if answer.outcome == SessionOutcome.SESSION_OPENED:
                opened, own = (self.keys.generation, answer.session), self._own_session
                if opened != EARLIEST_SESSION and (own is None or own[0] != opened[0]):
                    self._handle_first_session()
                self.is_open, self._is_taken_over, self._own_session = True, False, opened
            self._handle_answer(answered, answer)
            self._send_deferred()

    def _check_payload(self, payload: bytes) -> None:
        limit = MAX_PAYLOAD_SIZES[self._INPUT_KIND]
        if len(payload) > limit:
            raise EncodingError(f"payload of {len(payload)} bytes exceeds the limit of {limit}")

    def _submit_input(self, payload: bytes) -> None:
        """Supersede the pending input, at once or as soon as the session is open."""
        # It raises in a forked process, also for an input that would wait for the session.
        self._clock()
        self._check_payload(payload)
        self._payload, self._is_deferred = payload, True
        self._send_deferred()

    def _send_deferred(self) -> None:
        if not self._is_deferred or not self.is_open or self._is_awaiting_height():
            return
        # Otherwise the sequence continues across sessions. A new session can have the number of a
        # lost one, whose delayed inputs would suppress all new ones up to their own sequence.
        if self._sequence == MAX_SEQUENCE:
            self._sequence = 0
            self._send_open()
            return
        self._is_deferred = False
        self._sequence += 1
        now_ms = self._clock()
        if self.pending is None:
            self._probe_at_ms = now_ms + PROBE_INTERVAL_MS
        elif self.pending.last_sent_ms is not None:
            self._keep_superseded(self.pending, now_ms)
        value, reference_height = self._prepare_header(now_ms)
        device, generation, kind = self.keys.device, self.keys.generation, self._INPUT_KIND
        fields = (value, self._session, self._sequence, reference_height, self._payload)
        self.pending = self._create_pending(Input(device, generation, kind, *fields), now_ms)

    def _keep_superseded(self, sent: PendingInput, now_ms: int) -> None:
        """Keep counting the votes on `sent`, since inputs may follow faster than their answers."""
        superseded = self._superseded
        superseded.append(sent)
        while superseded and not self._is_answer_useful(superseded[0], now_ms):
            del superseded[0]
        if len(superseded) > MAX_SUPERSEDED_COUNT:
            # The oldest stays, so that some input is answered at any rate of inputs.
            del superseded[1]

    def _is_answer_useful(self, superseded: PendingInput, now_ms: int) -> bool:
        return self._heights.is_in_window(now_ms, superseded.first_sent_ms)

    def _list_unanswered(self) -> list[PendingInput]:
        return [*([self.pending] if self.pending else []), *self._probes, *self._superseded]

    def _get_newest_height(self) -> int:
        """Return the highest height that is known to be final."""
        return max(self._heights.newest_height, self._notified.height)

    def _may_date_observation(self, observed_ms: int) -> bool:
        """Return whether a height that is known now may date an observation of `observed_ms`."""
        return self._clock() < observed_ms + self._heights.observation_lifetime_ms

    def _is_awaiting_height(self) -> bool:
        """Return whether the deferred input needs a newer reference height before it is sent."""
        return False

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        """Return `value` and `reference_height` of the input that is first sent at `now_ms`."""
        return 0, self._heights.find_oldest_height(now_ms)

    def _send_open(self) -> None:
        self.is_open = self.is_revoked = self.has_layout_mismatch = False
        self._probes.clear()
        self._superseded.clear()
        # A cluster that has lost the session may use its heights again.
        self._notified, self._urgently_notified = NotifiedHeight(), NotifiedHeight()
        self.pending = self._create_open(self._session)

    def _find_continuation(self, session: int) -> int | None:
        """Return the nonce with which an open of `session` continues this process's session."""
        own, may_continue = (
            self._own_session,
            self._CAN_CONTINUE_SESSION and not self._is_taken_over,
        )
        if may_continue and session == 0 and own and own[0] < self.keys.generation:
            return CONTINUATION_PREFIX << 48 | own[0] << 32 | own[1]
        return None

    def _create_open(self, session: int) -> PendingInput:
        device, generation = self.keys.device, self.keys.generation
        nonce = self._find_continuation(session) or secrets.randbits(64)
        sent = Input(device, generation, InputKind.OPEN, 0, session, 0, nonce, self._layout_tag)
        return self._create_pending(sent, self._clock())

    def _create_pending(self, sent: Input, now_ms: int) -> PendingInput:
        is_sensor = self._INPUT_KIND is InputKind.REPORT
        name = sent.sequence.to_bytes(4, "little") if is_sensor else sent.digest
        prefix = sent.device.to_bytes(4, "little") + name
        return PendingInput(sent, Voter(self.cluster, self.keys, sent), prefix, now_ms)
