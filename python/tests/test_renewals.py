"""Waits that send an unchanged `OCCUPIED` again, and time out."""

import selectors

import pytest
from mock_replicas import CLUSTER, certify_input
from test_seals import MockCluster

from vumara import SensorState


@pytest.fixture(autouse=True)
def ignore_unregistration(monkeypatch):
    monkeypatch.setattr(selectors.DefaultSelector, "unregister", lambda *_: None)


def test_waits_that_time_out_delay_the_next_unchanged_report_by_one_interval():
    mock = MockCluster(is_sensor=True)
    sensor, results = mock.device, []
    certify_input(sensor)
    sensor.report_state(SensorState.OCCUPIED)
    certify_input(sensor)
    sensor.report_state(SensorState.OCCUPIED)
    for delay_ms in [0, 0, 0, CLUSTER.report_interval_ms - 1, 1]:
        mock.clock.now_ms += delay_ms
        with pytest.raises(TimeoutError):
            mock.client.wait_for_answers(sensor, timeout_s=0)
        results.append(sensor.is_waiting)
        if sensor.is_waiting:
            certify_input(sensor)
            sensor.report_state(SensorState.OCCUPIED)
    assert results == [True, True, True, False, True]


def test_timeout_of_a_delayed_wait_does_not_delay_the_next_one(monkeypatch):
    mock = MockCluster(is_sensor=True)
    sensor = mock.device
    certify_input(sensor)
    sensor.report_state(SensorState.OCCUPIED)

    def expire_wait(condition, timeout_s):
        condition()
        mock.clock.now_ms += round(timeout_s * 1000)
        assert not condition()
        raise TimeoutError

    monkeypatch.setattr(mock.client, "wait_until", expire_wait)
    # The fourth wait begins during the delay, and sends at its deadline.
    for index, timeout_s in enumerate([0, 0, 0, CLUSTER.report_interval_ms / 1000, 0]):
        certify_input(sensor)
        sensor.report_state(SensorState.OCCUPIED)
        if not sensor.has_unsent_renewal:
            certify_input(sensor)
            sensor.report_state(SensorState.OCCUPIED)
        assert sensor.has_unsent_renewal
        with pytest.raises(TimeoutError):
            mock.client.wait_for_answers(sensor, timeout_s=timeout_s)
        assert sensor.is_waiting, f"wait {index=} sent nothing"
