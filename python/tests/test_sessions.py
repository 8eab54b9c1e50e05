"""Opens that follow a refusal or race with another process, and reports on a slow link."""

import dataclasses

import pytest
from mock_replicas import (
    CLUSTER,
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    get_pending_input,
)

from vumara import Dispatcher, Sensor, SensorState, commands
from vumara.device import PROBE_SESSION
from vumara.voter import Voter
from vumara.wire import CHANGED_FLAG, SessionOutcome


@pytest.mark.parametrize("outcome", [SessionOutcome.KEYS_REVOKED, SessionOutcome.LAYOUT_MISMATCH])
def test_refusal_of_an_earlier_open_is_forgotten(outcome):
    dispatcher = Dispatcher(create_context(ManualClock()), derive_keys(6))
    certify_input(dispatcher, outcome=outcome, session=0)
    dispatcher.reopen_session()
    certify_input(dispatcher)
    assert dispatcher.is_idle
    assert (dispatcher.is_revoked, dispatcher.has_layout_mismatch) == (False, False)


def test_late_clear_of_a_sensor_whose_first_session_was_fenced_counts_as_expired():
    clock = ManualClock()
    context = create_context(clock)
    certify_input(Sensor(context, derive_keys(1)), height=5)
    sensor = Sensor(context, derive_keys(0))
    sensor.report_state(SensorState.CLEAR)
    # Another process opens session 2 meanwhile. A third start gets the same answers.
    clock.now_ms += 2_000
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=2, height=6)
    certify_input(sensor, session=3, height=7)
    assert get_pending_input(sensor).reference_height == 0


def test_clear_that_is_observed_while_reopening_is_abandoned_after_a_takeover():
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    certify_input(sensor)
    sensor.reopen_session()
    sensor.report_state(SensorState.CLEAR)
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=2)
    certify_input(sensor, session=3)
    assert sensor.is_idle
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).value == SensorState.CLEAR


def test_repetition_does_not_supersede_a_report_whose_acknowledgement_is_on_its_way():
    clock = ManualClock()
    sensor = Sensor(create_context(clock), derive_keys(0))
    sensor.follow_cluster(dataclasses.replace(CLUSTER, report_interval_ms=200))
    certify_input(sensor)
    sensor.report_state(SensorState.CLEAR)
    first_report = get_pending_input(sensor)
    for _ in range(4):
        clock.now_ms += 200
        sensor.report_state(SensorState.CLEAR)
    certify_input(sensor, sent=first_report, height=7)
    assert sensor.acknowledged_state is SensorState.CLEAR
    assert get_pending_input(sensor).reference_height == 7


def test_unacknowledged_clear_is_abandoned_with_its_key_generation():
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    certify_input(sensor)
    sensor.report_state(SensorState.CLEAR)
    sensor.replace_keys(dataclasses.replace(sensor.keys, generation=1))
    certify_input(sensor)
    assert sensor.is_idle
    assert sensor.acknowledged_state is None
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).value == SensorState.CLEAR


def test_delayed_answer_does_not_date_the_next_command():
    clock = ManualClock()
    dispatcher = Dispatcher(create_context(clock), derive_keys(6))
    clock.now_ms += 60_000
    certify_input(dispatcher)
    dispatcher.send_command(commands.Lift(1))
    assert dispatcher.poll_transmission() is None
    probe = dispatcher.poll_probe()
    # A probe that follows the call dates the command, even with a round trip of over 1 s.
    clock.now_ms += 1_500
    mismatch = SessionOutcome.SESSION_MISMATCH
    certify_input(dispatcher, sent=probe, outcome=mismatch, session=1, height=500)
    assert get_pending_input(dispatcher).reference_height == 500


@pytest.mark.parametrize("generation", [0, 1])
@pytest.mark.parametrize("is_observed_first", [False, True])
def test_repeated_occupied_is_sent_after_a_takeover(generation, is_observed_first):
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    certify_input(sensor)
    sensor.report_state(SensorState.OCCUPIED)
    certify_input(sensor)
    # Another process opens session 2 and reports Clear.
    if is_observed_first:
        sensor.report_state(SensorState.OCCUPIED)
    sensor.replace_keys(dataclasses.replace(sensor.keys, generation=generation))
    if not is_observed_first:
        sensor.report_state(SensorState.OCCUPIED)
    if generation == 0:
        certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=2)
    certify_input(sensor, session=1 if generation else 3)
    assert not sensor.is_idle
    assert get_pending_input(sensor).value == SensorState.OCCUPIED | CHANGED_FLAG


def begin_epoch(device, epoch, ancestors):
    kept_heights = tuple((ancestor, 1) for ancestor in ancestors)
    device.begin_epoch(dataclasses.replace(CLUSTER, epoch=epoch, kept_heights=kept_heights))
    # The mock replicas sign only for the epoch of `CLUSTER`.
    device.pending.voter = Voter(CLUSTER, device.keys, device.pending.input)


def refuse_open(device, session):
    """Return whether `device` opens again, with the number of the refusal."""
    device.pending.voter = Voter(CLUSTER, device.keys, device.pending.input)
    refused = device.pending
    certify_input(device, outcome=SessionOutcome.SESSION_MISMATCH, session=session)
    return device.pending is not refused and device.pending.input.session == session


def open_dispatcher(session):
    dispatcher = Dispatcher(create_context(ManualClock()), derive_keys(6))
    assert refuse_open(dispatcher, session - 1)
    certify_input(dispatcher, session=session)
    return dispatcher


def test_process_that_knows_of_a_takeover_opens_no_session_that_a_recovery_has_lost():
    dispatcher = open_dispatcher(3)
    probe = dispatcher._start_probe()
    certify_input(dispatcher, sent=probe, outcome=SessionOutcome.SESSION_MISMATCH, session=4)
    begin_epoch(dispatcher, 2, [1])
    assert get_pending_input(dispatcher).session == PROBE_SESSION
    assert not any(refuse_open(dispatcher, session) for session in (0, 2, 3))


@pytest.mark.parametrize(
    ("ancestors", "session", "expected"),
    [([1, 2], 3, True), ([1, 2], 4, False), ([1], 5, True), ([1], 6, False)],
)
def test_own_sessions_of_earlier_epochs_are_no_takeover(ancestors, session, expected):
    """Epoch 2 has lost 3 of 5 sessions, and the answer to the open there is lost."""
    dispatcher = open_dispatcher(5)
    begin_epoch(dispatcher, 2, [1])
    assert refuse_open(dispatcher, 2)
    begin_epoch(dispatcher, 3, ancestors)
    assert refuse_open(dispatcher, session) == expected


@pytest.mark.parametrize(("session", "expected"), [(6, True), (7, False)])
def test_unanswered_first_open_of_an_epoch_is_no_takeover_in_the_next(session, expected):
    dispatcher = open_dispatcher(5)
    begin_epoch(dispatcher, 2, [1])
    begin_epoch(dispatcher, 3, [1, 2])
    assert refuse_open(dispatcher, session) == expected
