"""An application that polls its client once per control cycle."""

import random
import selectors

import pytest
from mock_replicas import (
    CLUSTER,
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    sign_answer,
)

from vumara import Client, Sensor, SensorState


class ImmediateReplica:
    """Replaces a `Connection`. It executes what is written at once, with the time as the height."""

    is_ready, receipt, seal_name = True, None, None

    def __init__(self, replica, sensor):
        self.replica, self.sensor = replica, sensor
        self.output, self.answers, self.stored_height = [], [], 0

    def queue_input(self, sent, *_):
        self.output.append(sent)

    def write_output(self, now_ms, _):
        while self.output:
            sent = self.output.pop(0)
            self.answers.append((now_ms, sign_answer(self.replica, sent, height=now_ms)))
            self.stored_height = sent.reference_height

    def read_input(self, _, now_ms):
        """An answer arrives too late for the poll that sent its input."""
        while self.answers and self.answers[0][0] < now_ms:
            self.sensor.handle_frame(self.replica, *self.answers.pop(0)[1])

    def check_timeout(self, _):
        pass


@pytest.mark.parametrize("reports_first", [True, False])
@pytest.mark.parametrize("cycle_ms", [100, 300, 500, 700, 900, 999])
def test_clear_stays_fresh_for_a_client_that_has_warmed_up(cycle_ms, reports_first, monkeypatch):
    clock = ManualClock()
    with Client(CLUSTER, {0: derive_keys(0)}, clock) as client, monkeypatch.context() as patch:
        patch.setattr(client, "_session_wait_budget_s", 0)
        sensor = client.add_sensor(0)
        replicas = [ImmediateReplica(replica, sensor) for replica in range(3)]
        events = [(selectors.SelectorKey(None, 0, 0, each), 0) for each in replicas]
        patch.setattr(client, "_connections", replicas)
        patch.setattr(client._selector, "select", lambda _: events)
        calls = [lambda: sensor.report_state(SensorState.CLEAR), client.poll]
        for clock.now_ms in range(5_000, 40_000, cycle_ms):
            age_ms = clock.now_ms - replicas[0].stored_height
            assert clock.now_ms < 15_000 or age_ms <= client._heights.warm_up_ms
            for call in calls if reports_first else reversed(calls):
                call()


@pytest.mark.parametrize("cycles_ms", [[250], [660], [900], [999], range(1, 1_000)])
def test_clear_of_a_gateway_that_waits_and_sleeps_stays_fresh_after_the_warm_up(cycles_ms):
    clock, generator, stored_height = ManualClock(), random.Random(0), 0
    context = create_context(clock)
    states = (SensorState.CLEAR, SensorState.OCCUPIED)
    clear, occupied = sensors = [Sensor(context, derive_keys(block)) for block in range(2)]
    for _ in range(200):
        for sensor, state in zip(sensors, states, strict=True):
            sensor.report_state(state)
        if occupied.has_unsent_renewal:
            occupied.send_renewal()
        for sensor in sensors:
            while sent := sensor.poll_transmission():
                stored_height = sent.reference_height if sensor is clear else stored_height
                certify_input(sensor, height=clock.now_ms)
        clock.now_ms += generator.choice(cycles_ms)
        assert clock.now_ms - stored_height <= context.heights.warm_up_ms
