"""A sensor's first session, whose number cannot show that another process has reported."""

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys

from vumara import Sensor, SensorState
from vumara.wire import SessionOutcome


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a restart gets the same answers")
def test_clear_from_just_before_a_first_session_overrides_no_other_process():
    clock = ManualClock()
    sensor = Sensor(create_context(clock), derive_keys(0))
    sensor.report_state(SensorState.CLEAR)
    # Another process opens session 1 meanwhile, and reports Occupied.
    clock.now_ms += 900
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=1, height=6)
    certify_input(sensor, session=2, height=7)
    assert sensor.pending is None or sensor.pending.input.reference_height == 0
