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
from vumara.wire import SessionOutcome


@pytest.mark.parametrize("outcome", [SessionOutcome.KEYS_REVOKED, SessionOutcome.LAYOUT_MISMATCH])
def test_refusal_of_an_earlier_open_is_forgotten(outcome):
    dispatcher = Dispatcher(create_context(ManualClock()), derive_keys(6))
    certify_input(dispatcher, outcome=outcome, session=0)
    dispatcher.reopen_session()
    certify_input(dispatcher)
    assert dispatcher.is_idle
    assert (dispatcher.is_revoked, dispatcher.has_layout_mismatch) == (False, False)


@pytest.mark.xfail(strict=True, reason="a guess of session 0 may or may not have succeeded")
def test_sensor_whose_first_session_was_fenced_opens_no_other():
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    # The open succeeded without an answer, and another process then opened session 2.
    first_open = get_pending_input(sensor)
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=first_open.session + 2)
    assert get_pending_input(sensor) == first_open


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
