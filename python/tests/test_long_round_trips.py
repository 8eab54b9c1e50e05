"""A lone sensor whose acknowledgements take one report interval or more."""

import dataclasses
from collections import deque

import pytest
from mock_replicas import CLUSTER, ManualClock, certify_input, create_context, derive_keys

from vumara import Sensor, SensorState


def assert_report_is_acknowledged(round_trip_ms):
    clock = ManualClock()
    cluster = dataclasses.replace(CLUSTER, report_interval_ms=500, report_max_age_ms=4_000)
    context = create_context(clock)
    context.heights.set_parameters(cluster)
    sensor = Sensor(context, derive_keys(0))
    sensor.follow_cluster(cluster)
    certify_input(sensor)
    in_flight = deque()
    for _ in range(400):
        sensor.report_state(SensorState.CLEAR)
        if sent := sensor.poll_transmission():
            reference_height = sent.reference_height
            in_flight.append((clock.now_ms + round_trip_ms, sent))
        clock.now_ms += 50
        while in_flight and in_flight[0][0] <= clock.now_ms:
            certify_input(sensor, sent=in_flight.popleft()[1], height=clock.now_ms)
    assert sensor.acknowledged_state is SensorState.CLEAR
    assert reference_height >= clock.now_ms - 3 * cluster.report_interval_ms


def test_sensor_is_acknowledged_within_an_eighth_of_the_age_limit():
    assert_report_is_acknowledged(450)


@pytest.mark.parametrize("round_trip_ms", [600, 1_600, 3_000])
def test_sensor_is_acknowledged_beyond_an_eighth_of_the_age_limit(round_trip_ms):
    assert_report_is_acknowledged(round_trip_ms)


def test_acknowledgement_of_an_earlier_occupation_does_not_cover_a_later_one():
    sensor = Sensor(create_context(ManualClock()), derive_keys(0))
    certify_input(sensor)
    reports = []
    for state in (SensorState.OCCUPIED, SensorState.CLEAR) * 2:
        sensor.report_state(state)
        reports.append(sensor.poll_transmission())
    certify_input(sensor, sent=reports[1], height=2)
    assert sensor.acknowledged_state is None
    sensor._clock.now_ms += CLUSTER.report_interval_ms
    sensor.report_state(SensorState.CLEAR)
    sent = sensor.poll_transmission()
    assert (sent.value, sent.reference_height) == (reports[3].value, 2)
