"""The controller of a block's switches: rule 31. This module performs no I/O."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import TypeAlias

from .borsh import U32, U64, Record, decode_value, encode_value
from .commands import Position, Serial, SwitchCommand, SwitchDetection, Undetected
from .config import Cluster, DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import EncodingError, LayoutMismatchError, VumaraError
from .wire import LAYOUT_TAG_SIZE, Answer, InputKind

COMMAND_LIFETIME_MS = 1_000
"""How long after a report's first transmission its `Execute` may begin a movement."""
MAX_SWITCH_COUNT = 128


class SwitchReport(Record):
    """The payload of a controller's input. `observation_height` dates the `detections`."""

    observation_height: U64
    detections: tuple[SwitchDetection, ...]
    executed_serial: Serial | None


class Idle(Record):
    """No command is pending."""


class Execute(Record):
    """`command` is pending. Only `Controller.take_command` is a permission to move a switch."""

    command: SwitchCommand


class Deferred(Record):
    """A command is pending, and no switch may move yet."""


class Mismatch(Record):
    """The block is retired, or the detections do not fit its switches."""


SwitchReply: TypeAlias = Idle | Execute | Deferred | Mismatch


@dataclass(frozen=True)
class _Observation:
    detections: tuple[SwitchDetection, ...]
    executed_serial: Serial | None
    observed_ms: int
    reference_height: int

    def has_same_contents(self, other: "_Observation") -> bool:
        return (self.detections, self.executed_serial) == (other.detections, other.executed_serial)

    def understates(self, other: "_Observation") -> bool:
        """Return whether it differs from `other` only by `Undetected` in place of positions."""
        if len(self.detections) != len(other.detections):
            return False
        return self.executed_serial == other.executed_serial and all(
            own == later or (own == Undetected() and isinstance(later, Position))
            for own, later in zip(self.detections, other.detections, strict=True)
        )


@dataclass(frozen=True)
class _Offer:
    """The command in the certified answer to the newest report."""

    command: SwitchCommand
    expires_ms: int


def _get_sort_key(serial: Serial) -> tuple[int, int]:
    return serial.epoch, serial.number


class Controller(Device):
    """Reports the switches of one block, and tells when to move them.

    In every control cycle, poll the client, call `report_detections`, and begin the movements of
    `take_command`. Once no switch moves any more, call `finish_command`. Store nothing: after a
    restart, the cluster repeats a command that was not finished.
    """

    _INPUT_KIND = InputKind.REQUEST
    NEEDS_STORED_EPOCH = True

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        self.block: int | None = None
        """The block whose switches it drives, as its first session states."""
        self.reply: SwitchReply | None = None
        """The newest certified reply."""
        self.running_command: SwitchCommand | None = None
        """The command that `take_command` has returned, until `finish_command`."""
        self._executed_serial: Serial | None = None
        self._offer: _Offer | None = None
        # The newest observation of this session, and the newest one that was sent.
        self._observation: _Observation | None = None
        self._reported: _Observation | None = None
        # The `observation_height` of the newest report that was sent.
        self._reported_height = 0
        # Whether it has superseded an unanswered one, from which it differs only by lost positions.
        self._may_chatter = False
        super().__init__(context, keys)

    def report_detections(self, detections: Iterable[SwitchDetection]) -> None:
        """Record the present detection of each switch, in the layout's order.

        Call this on each change, and several times per report interval. A change is sent at once,
        and otherwise one report per interval. Only the position that a chattering switch regains
        waits for the last answer. Trains stop if the calls do. The switches of
        `running_command` are reported in no position, since they may unlock at any time. Pass
        `Undetected` for any other switch whose machine is running, as for an earlier process's
        command. A call while a session opens is ignored.
        """
        self._record_observation(_check_detections(detections))

    def take_command(self) -> SwitchCommand | None:
        """Return the command whose movements must begin **now**, if there is one.

        Three replicas have signed it in answer to the newest report, which is less than 1 s old.
        Each serial is returned once, in ascending order, and none before `finish_command` has
        ended the previous one. A command may have no positions, and must be finished too.
        """
        offer = self._offer
        if offer is None or self._clock() >= offer.expires_ms:
            return None
        self._offer, self.running_command = None, offer.command
        if observation := self._observation:
            self._observation = replace(
                observation, detections=self._mask_detections(observation.detections)
            )
            self._send_observation()
        return offer.command

    def finish_command(self, detections: Iterable[SwitchDetection]) -> None:
        """End `running_command`, also after a jam, once no switch of the block is moving.

        `detections` must have been observed after that. Trains then rely on them. A movement that
        an earlier process has begun counts too.
        """
        if self.running_command is None:
            raise VumaraError(f"device={self.keys.device} has no running command to finish")
        checked_detections = _check_detections(detections)
        self._executed_serial, self.running_command = self.running_command.serial, None
        self._record_observation(checked_detections)

    def check_session(self) -> None:
        """Also raise if the cluster has refused the newest report."""
        super().check_session()
        if self.reply == Mismatch():
            raise LayoutMismatchError(
                f"the detections of device={self.keys.device} do not fit the switches of its"
                " block, or the block is retired"
            )

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, which may have lost the controller's layout."""
        self._layout_tag = cluster.layout_digest[:LAYOUT_TAG_SIZE]
        super().begin_epoch(cluster)

    def _mask_detections(
        self, detections: tuple[SwitchDetection, ...]
    ) -> tuple[SwitchDetection, ...]:
        positions = self.running_command.positions if self.running_command else ()
        indexes = {position.switch_index for position in positions}
        return tuple(
            Undetected() if index in indexes and isinstance(each, Position) else each
            for index, each in enumerate(detections)
        )

    def _record_observation(self, detections: tuple[SwitchDetection, ...]) -> None:
        """Ignore `detections` until the session is open, since another process may have it."""
        if self.is_open:
            masked, height = self._mask_detections(detections), self._get_newest_height()
            self._observation = _Observation(masked, self._executed_serial, self._clock(), height)
            self._send_observation()

    def _is_current(self, observation: _Observation) -> bool:
        return self._may_date_observation(observation.observed_ms)

    def _is_due(self, observation: _Observation) -> bool:
        reported = self._reported
        if reported is None:
            return True
        if not observation.has_same_contents(reported):
            # A chattering detection would otherwise supersede every answer that has a command.
            may_wait = self._may_chatter and reported.understates(observation)
            return not (may_wait and self._may_obtain_command())
        is_awaited = self.pending is not None and (
            self._is_current(reported)
            or self._clock() < self.pending.first_sent_ms + COMMAND_LIFETIME_MS
        )
        age_ms = observation.observed_ms - reported.observed_ms
        return age_ms >= self.cluster.report_interval_ms and not is_awaited and not self._offer

    def _may_obtain_command(self) -> bool:
        if self.pending:
            return self._clock() < self.pending.first_sent_ms + COMMAND_LIFETIME_MS
        return self._offer is not None and self._clock() < self._offer.expires_ms

    def _send_observation(self) -> None:
        if self._observation and self._is_due(self._observation):
            self._submit_observation(self._observation)

    def _submit_observation(self, observation: _Observation) -> None:
        """Supersede the newest report, and with it the command in its answer."""
        superseded = self._reported if self.pending else None
        self._may_chatter = (
            superseded is not None
            and not observation.has_same_contents(superseded)
            and observation.understates(superseded)
        )
        self._reported, self._offer = observation, None
        self._submit_input(b"")

    def _repeat_if_notified(self) -> None:
        """Report again if the answer is outdated, or if its command has expired untaken."""
        observation, now_ms = self._observation, self._clock()
        if self.pending or not (observation and self._is_current(observation)):
            return
        if self._offer:
            is_outdated = now_ms >= self._offer.expires_ms
        else:
            is_unsent = not (self._reported and observation.has_same_contents(self._reported))
            is_outdated = is_unsent or self._notified.height > self._reported_height
        if is_outdated and self._repetition_limit.claim_repetition(now_ms):
            self._submit_observation(observation)

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        observation = self._reported
        assert observation is not None
        is_current = self._is_current(observation)
        height = self._get_newest_height() if is_current else observation.reference_height
        self._reported_height = height
        report = SwitchReport(height, observation.detections, observation.executed_serial)
        self._payload = encode_value(SwitchReport, report)
        return super()._prepare_header(now_ms)

    def _send_deferred(self) -> None:
        self._is_deferred &= self._reported is not None
        super()._send_deferred()

    def _send_open(self) -> None:
        super()._send_open()
        self._offer = self._observation = self._reported = None
        self._reported_height = 0

    def _handle_session_end(self) -> None:
        self._offer = None

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        if answered.input.kind is InputKind.OPEN:
            if len(answer.decision) == 4:
                self.block = decode_value(U32, answer.decision)
            return
        self.reply = reply = decode_value(SwitchReply, answer.decision)
        if isinstance(reply, Execute) and self._may_begin(reply.command.serial):
            self._offer = _Offer(reply.command, answered.first_sent_ms + COMMAND_LIFETIME_MS)

    def _may_begin(self, serial: Serial) -> bool:
        last = self._executed_serial
        is_higher = last is None or _get_sort_key(serial) > _get_sort_key(last)
        return is_higher and self.running_command is None


def _check_detections(detections: Iterable[SwitchDetection]) -> tuple[SwitchDetection, ...]:
    checked = tuple(detections)
    if not 1 <= len(checked) <= MAX_SWITCH_COUNT:
        raise EncodingError(
            f"detections has {len(checked)} entries, expected 1 to {MAX_SWITCH_COUNT}"
        )
    encode_value(tuple[SwitchDetection, ...], checked, "detections")
    return checked
