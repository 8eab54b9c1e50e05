"""A sensor's first session, whose number cannot show that another process has reported."""

import dataclasses

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys, get_pending_input

from vumara import Sensor, SensorState
from vumara.wire import SessionOutcome


@pytest.mark.parametrize("delay_ms", [0, 900])
def test_clear_from_just_before_a_first_session_overrides_no_other_process(delay_ms):
    clock = ManualClock()
    sensor = Sensor(create_context(clock), derive_keys(0))
    sensor.report_state(SensorState.CLEAR)
    # Another process opens session 1 meanwhile, and reports Occupied.
    clock.now_ms += delay_ms
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=1, height=6)
    certify_input(sensor, session=2, height=7)
    assert get_pending_input(sensor).reference_height == 0
    certify_input(sensor, height=8)
    assert sensor.is_idle
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).reference_height == 8


def test_clear_from_before_the_earliest_session_is_fresh():
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    sensor.report_state(SensorState.CLEAR)
    certify_input(sensor, session=1, height=7)
    assert get_pending_input(sensor).reference_height == 7


@pytest.mark.parametrize("last_state", [SensorState.CLEAR, SensorState.OCCUPIED])
def test_clear_during_a_key_rotation_is_abandoned_or_expired(last_state):
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    certify_input(sensor)
    sensor.report_state(last_state)
    certify_input(sensor, height=5)
    sensor.replace_keys(dataclasses.replace(sensor.keys, generation=1))
    sensor.report_state(SensorState.CLEAR)
    certify_input(sensor, session=1, height=7)
    if last_state is SensorState.CLEAR:
        assert sensor.is_idle
    else:
        assert get_pending_input(sensor).reference_height == 0
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).reference_height == 7
