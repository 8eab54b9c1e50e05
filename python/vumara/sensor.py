"""A trackside sensor: rules 1 and 2."""

import secrets
from dataclasses import dataclass, replace
from enum import IntEnum

from .config import Cluster, DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .flow import FULL_SHARE
from .wire import CHANGED_FLAG, LAYOUT_TAG_SIZE, Answer, InputKind

CLEAR_AFTER_OCCUPIED = 3


class SensorState(IntEnum):
    """What a sensor observes in its block."""

    CLEAR = 0
    OCCUPIED = 1
    DISTURBED = 2


@dataclass(frozen=True)
class _Observation:
    state: SensorState
    observed_ms: int
    reference_height: int
    is_expired: bool = False
    """Another process may have reported a later state, so no height may date this one."""


class Sensor(Device):
    """Reports the state of one block."""

    _INPUT_KIND = InputKind.REPORT
    NEEDS_STORED_EPOCH = True

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        # A repetition at a height that 3 replicas have not notified exactly.
        self._unmatched_repetition: PendingInput | None = None
        super().__init__(context, keys)
        self.acknowledged_state: SensorState | None = None
        """The state in the newest certified report, unless another process has taken over."""
        self._observed_state = SensorState.CLEAR
        # The newest observation, unless it was abandoned.
        self._observation: _Observation | None = None
        # The newest observation that was passed on for sending.
        self._reported: _Observation | None = None
        self._is_occupancy_unacknowledged = False
        self._is_change_unacknowledged = False
        self._interval_start_ms = 0
        # The greatest age of the pending report's reference height when it was chosen. `None` if
        # the report is not repeated: it is no Clear, or is the repetition.
        self._height_age_ms: int | None = None
        self._is_repeating = False
        self._is_observation_unsent = False
        # The reference height of the newest report that was sent.
        self._reported_height = 0
        # The first of the consecutive reports that have the state of `_reported`.
        self._first_equal_sequence = 0
        # A random start spreads the skipped reports of many sensors.
        self._share_credit = secrets.randbelow(FULL_SHARE)
        self._skipped: PendingInput | None = None
        self._next_offer_ms = 0

    def report_state(self, state: SensorState) -> None:
        """Record an observation. Call this on each change, and several times per report interval.

        A change is sent at once, and an unchanged state once per `report_interval_ms`. The block
        becomes unknown if the calls stop. A `CLEAR` from before the first session makes it unknown
        until the next call, unless the sensor has never had a session.
        """
        observation = _Observation(SensorState(state), self._clock(), self._get_newest_height())
        self._is_change_unacknowledged |= observation.state is not self._observed_state
        self._observed_state = observation.state
        self._observation, self._is_observation_unsent = observation, True
        self._send_observation()

    def reopen_session(self) -> None:
        """Open a new session, and send an unacknowledged report again.

        If another process has had the session meanwhile, every `CLEAR` that is observed before the
        new one is open is abandoned, since that process may have reported a later `OCCUPIED`.
        """
        is_unanswered = self._is_deferred or (self.is_open and self.pending is not None)
        super().reopen_session()
        self._is_deferred = is_unanswered

    def replace_keys(self, keys: DeviceKeys) -> None:
        """Open a session with `keys`, as `reopen_session` does.

        Keys of another generation always count as a takeover, since their session numbers do not
        show one in the current generation.
        """
        is_other_generation = keys.generation != self.keys.generation
        super().replace_keys(keys)
        if is_other_generation:
            self._handle_takeover()

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, in which no height dates an earlier `CLEAR`.

        The recovery may have lost the sensor's layout. Its block has the same number in the first.
        """
        self._layout_tag = cluster.layout_digest[:LAYOUT_TAG_SIZE]
        self.acknowledged_state, self._reported_height = None, 0
        self._observation, self._reported = (
            each and replace(each, reference_height=0, is_expired=each.state is SensorState.CLEAR)
            for each in (self._observation, self._reported)
        )
        super().begin_epoch(cluster)

    def _retry_layout(self) -> None:
        """Do nothing, since the sensor's block is retired."""

    @property
    def has_unsent_renewal(self) -> bool:
        """Whether the idle sensor has observed a state other than `CLEAR` since its last report.

        Another process may have fenced this one unnoticed, and reported `CLEAR`.
        """
        is_unsent = self._is_observation_unsent and self._observed_state is not SensorState.CLEAR
        return is_unsent and self.is_idle

    def send_renewal(self) -> None:
        """Send the newest observation, although it is unchanged."""
        self._reported = None
        self._send_observation()

    def _admit_report(self, pending: PendingInput, report_share: int) -> bool:
        """Send `report_share` of the unchanged reports, evenly, and offer a skipped one again."""
        now_ms = self._clock()
        if self._skipped is pending and now_ms < self._next_offer_ms:
            return False
        # A repetition would add to the share of one report per interval.
        is_extra = self._is_repeating and self._skipped is not pending and report_share < FULL_SHARE
        report_share = 0 if is_extra else report_share
        self._share_credit += FULL_SHARE if self.acknowledged_state is None else report_share
        if self._share_credit >= FULL_SHARE:
            self._share_credit -= FULL_SHARE
            return True
        # Its successor is due after one interval.
        self._skipped = pending
        self._next_offer_ms = now_ms + self.cluster.report_interval_ms * 5 // 4
        return False

    def _handle_takeover(self) -> None:
        observation = self._observation
        if observation and observation.state is SensorState.CLEAR:
            occupation = _Observation(SensorState.OCCUPIED, observation.observed_ms, 0)
            observation = occupation if self._is_occupancy_unacknowledged else None
        elif not (self._is_deferred or self._is_observation_unsent):
            observation = None
        self.acknowledged_state, self._reported, self._is_deferred = None, None, False
        self._observation = observation
        self._send_observation()

    def _handle_first_session(self) -> None:
        """Another process may have reported meanwhile, so a `CLEAR` must count as expired.

        After a key rotation an unchanged one is abandoned, which keeps the stored report.
        """
        if self._own_session and not self._is_change_unacknowledged:
            self._handle_takeover()
        self._observation, self._reported = (
            replace(each, reference_height=0, is_expired=True)
            if each and each.state is SensorState.CLEAR
            else each
            for each in (self._observation, self._reported)
        )

    def _repeat_if_notified(self) -> None:
        """Report a `CLEAR` again if that gives it the notified height.

        Only an urgent repetition supersedes a report, and only one without priority, which may have
        been shed, or one whose height a faulty replica may have lowered. So notifications cannot
        keep the sensor from being acknowledged.
        """
        height, observation, reported = self._notified.height, self._observation, self._reported
        if height <= self._reported_height or not (self.is_open and observation and reported):
            return
        if observation.state is not SensorState.CLEAR or reported.state is not SensorState.CLEAR:
            return
        is_urgent = self._urgently_notified.height > self._reported_height
        is_correction = self.pending is self._unmatched_repetition and self._notified.is_matched
        if self.pending and not (is_urgent and (self.pending.input.is_unchanged or is_correction)):
            return
        is_valid = observation.reference_height >= height or self._is_current(observation)
        if is_valid and self._repetition_limit.claim_repetition(self._clock()):
            self._reported, self._is_repeating = observation, True
            self._submit_input(b"")
            self._unmatched_repetition = None if self._notified.is_matched else self.pending

    def _is_due(self, observation: _Observation) -> bool:
        reported = self._reported
        if reported is None or observation.state is not reported.state:
            return True
        if reported.is_expired and not observation.is_expired:
            return True
        # With a short interval, a repetition leaves the previous report time to be acknowledged.
        is_awaited = self.pending is not None and self._is_current(reported)
        age_ms = observation.observed_ms - self._interval_start_ms
        return age_ms >= self.cluster.report_interval_ms and not is_awaited

    def _is_current(self, observation: _Observation) -> bool:
        return self._may_date_observation(observation.observed_ms) and not observation.is_expired

    def _send_observation(self) -> None:
        observation = self._observation
        if observation is None or not self._is_due(observation):
            return
        if observation.state is SensorState.DISTURBED and self._is_occupancy_unacknowledged:
            # Rule 1: only a clear report can state an occupation along with itself.
            observation = _Observation(SensorState.OCCUPIED, observation.observed_ms, 0)
            if not self._is_due(observation):
                return
        self._is_occupancy_unacknowledged |= observation.state is SensorState.OCCUPIED
        if self._reported is None or self._reported.state is not observation.state:
            self._first_equal_sequence = self._sequence + 1
        self._reported, self._interval_start_ms = observation, observation.observed_ms
        self._is_repeating = self._is_observation_unsent = False
        self._submit_input(b"")

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        observation, heights = self._reported, self._heights
        assert observation is not None
        self._is_observation_unsent &= observation.state is not self._observed_state
        is_clear = observation.state is SensorState.CLEAR
        if is_clear and self._urgently_notified.height > self._reported_height:
            self._is_change_unacknowledged = True
        may_repeat = is_clear and not self._is_repeating
        self._height_age_ms = now_ms - (heights.newest_sent_ms or 0) if may_repeat else None
        if is_clear and self._is_occupancy_unacknowledged:
            value = CLEAR_AFTER_OCCUPIED | CHANGED_FLAG
        else:
            last_state = self.acknowledged_state or SensorState.CLEAR
            is_changed = self._is_change_unacknowledged or observation.state is not last_state
            value = observation.state | CHANGED_FLAG * is_changed
        is_current = self._is_current(observation)
        height = self._get_newest_height() if is_current else observation.reference_height
        self._reported_height = height
        return value, height

    def _record_acknowledgement(self, state: SensorState) -> None:
        self.acknowledged_state = state
        self._is_occupancy_unacknowledged = False
        self._is_change_unacknowledged = state is not self._observed_state

    def _handle_superseded_answer(self, answered: PendingInput, answer: Answer) -> None:
        if self._reported is not None and answered.input.sequence >= self._first_equal_sequence:
            self._record_acknowledgement(self._reported.state)
            self._send_observation()

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        if answered.input.kind is InputKind.REPORT and self._reported is not None:
            self._record_acknowledgement(self._reported.state)
            age_ms, newest = self._height_age_ms, self._observation
            self._is_deferred = self._is_repeating = (
                age_ms is not None
                and age_ms + answered.poll_delay_ms > self._heights.observation_lifetime_ms
                and newest is not None
                and newest.state is SensorState.CLEAR
                and self._is_current(newest)
            )
            if self._is_repeating:
                self._reported = newest
            self._send_observation()
