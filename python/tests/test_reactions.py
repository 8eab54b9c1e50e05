"""Notifications from 7 replica processes, of which 2 lie. No application repeats a request."""

import pytest
from local_cluster import TIMEOUT_S, LocalCluster
from test_cluster import LAYOUT, PARAMETERS

from vumara import SensorState, commands

CLEAR, OCCUPIED = SensorState.CLEAR, SensorState.OCCUPIED


class Railway:
    """Train 0 stands on block 0 and asks for block 1, which train 1 holds with block 2."""

    def __init__(self, clients):
        self.clients, self.states = clients, [OCCUPIED] * 3
        gateway, *train_clients = clients
        self.sensors = [gateway.add_sensor(block) for block in range(3)]
        self.dispatcher = gateway.add_dispatcher(0)
        self.wait_until(lambda: all(each.acknowledged_state for each in self.sensors))
        self.follower, self.leader = (
            client.add_train(index) for index, client in enumerate(train_clients)
        )
        self.follower.send_registration([0])
        self.leader.send_registration([2, 4])
        self.wait_until(lambda: self.follower.is_idle and self.leader.is_idle)
        self.follower.send_move([0, 2])
        self.wait_until(lambda: self.follower.is_idle)

    def wait_until(self, condition):
        def run_cycle():
            for sensor, state in zip(self.sensors, self.states, strict=True):
                sensor.report_state(state)
            for client in self.clients[1:]:
                client.poll()
            return condition()

        self.clients[0].wait_until(run_cycle, TIMEOUT_S)

    def wait_for_permission(self, train, occupied_segments, block_count):
        self.wait_until(lambda: len(train.get_permitted_path(occupied_segments)) == block_count)

    def execute_command(self, command):
        self.dispatcher.send_command(command)
        self.wait_until(lambda: self.dispatcher.reply)


@pytest.mark.parametrize("lie", ["contents", "forged_notifications", "flooded_notifications"])
def test_release_occupancy_and_stop_reach_a_train_that_asked_once(tmp_path, lie):
    # No periodic report ends the wait for a `CLEAR` after the release.
    parameters = f"{PARAMETERS}report_interval_ms = 30000\n"
    cluster = LocalCluster(tmp_path, LAYOUT, parameters, liars=(0, 1))
    cluster.choose_lie(lie)
    with (
        cluster,
        cluster.connect_client() as gateway,
        cluster.connect_client() as follower_client,
        cluster.connect_client() as leader_client,
    ):
        railway = Railway([gateway, follower_client, leader_client])
        follower, leader, sensor = railway.follower, railway.leader, railway.sensors[1]
        railway.wait_for_permission(follower, [0], 1)
        railway.states[1] = CLEAR
        railway.wait_until(lambda: sensor.acknowledged_state is CLEAR and sensor.is_idle)
        cleared_ms = sensor.certificate.answer.batch_time_ms
        leader.send_move([4])
        railway.wait_for_permission(follower, [0], 2)
        assert follower.certificate.answer.batch_time_ms < cleared_ms + 25_000

        for state, block_count in [(OCCUPIED, 1), (CLEAR, 2)] * 10:
            railway.states[1] = state
            railway.wait_for_permission(follower, [0], block_count)

        for command, block_count in [
            (commands.Impose(1, commands.StopAll()), 0),
            (commands.Lift(1), 1),
        ]:
            railway.execute_command(command)
            railway.wait_for_permission(follower, [0], 2 * block_count)
            railway.wait_for_permission(leader, [4], block_count)
