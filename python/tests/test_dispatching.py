"""The queue, stops, yield orders, serials and closures against 7 replica processes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_S, LocalCluster
from test_cluster import BLOCK_COUNT, LAYOUT, PARAMETERS

from vumara import Client, EncodingError, SensorState, commands, movement
from vumara.client import read_monotonic_ms

# Train 0 stands on block 0 and train 1 on block 4. Both run towards block 2.
PATHS = [[0, 2, 4], [9, 7, 5]]
GRANTED = movement.PathEnd()
APPLIED = commands.Applied()


class Railway:
    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client
        self.sensors = [client.add_sensor(block) for block in range(BLOCK_COUNT)]
        self.trains = [client.add_train(0), client.add_train(1)]
        self.dispatcher = client.add_dispatcher(0)
        self.occupied_blocks = {0, 4}
        client.wait_for_answers(*self.sensors, *self.trains, timeout_s=TIMEOUT_S)
        self.report_states()
        for train, path in zip(self.trains, PATHS, strict=True):
            train.send_registration(path[:1])
        client.wait_for_answers(*self.trains, timeout_s=TIMEOUT_S)

    def report_states(self):
        for block, sensor in enumerate(self.sensors):
            is_occupied = block in self.occupied_blocks
            sensor.report_state(SensorState.OCCUPIED if is_occupied else SensorState.CLEAR)
        self.client.wait_for_answers(*self.sensors, timeout_s=TIMEOUT_S)

    def request_blocks(self, index, block_count=3):
        self.report_states()
        train = self.trains[index]
        train.send_move(PATHS[index][:block_count], range(block_count))
        self.client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        return train.reply.outcome.end

    def wait_for_grant(self, index, block_count=3):
        self.client.wait_until(
            lambda: self.request_blocks(index, block_count) == GRANTED, TIMEOUT_S
        )

    def execute_command(self, command):
        return self.client.execute_command(self.dispatcher, command, TIMEOUT_S)

    def restart_replicas(self):
        self.cluster.kill_replicas()
        self.cluster.start_replicas()


@pytest.fixture
def railway(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, cluster.connect_client() as client:
        yield Railway(cluster, client)


def create_held_end(holder):
    return movement.Obstructed(2, movement.Held(holder))


def test_earlier_request_precedes_a_faster_poller(railway, monkeypatch):
    # Train 1 only polls. A repetition would take the block before its ticket can be shown.
    monkeypatch.setattr(railway.trains[1], "_repeat_if_notified", lambda: None)
    railway.wait_for_grant(0)
    railway.wait_for_grant(1, 2)
    assert railway.request_blocks(1) == create_held_end(0)
    railway.restart_replicas()
    assert railway.request_blocks(0, 2) == GRANTED
    # A change of state is reported at once, so the block is clear long before the ticket expires.
    for occupied_blocks in ({0, 2, 4}, {0, 4}):
        railway.occupied_blocks = occupied_blocks
        railway.report_states()
    awaiting_clear = movement.Obstructed(2, movement.AwaitingClear())
    railway.client.wait_until(lambda: railway.request_blocks(0) != awaiting_clear, TIMEOUT_S)
    for _ in range(5):
        assert railway.request_blocks(0) == create_held_end(1)
    details = [railway.execute_command(commands.ShowTrainDetails(train)) for train in (0, 1)]
    assert [(it.queue_position, it.awaited_blocks) for it in details] == [(2, (2,)), (1, (2,))]
    assert railway.request_blocks(1) == GRANTED


def test_stopped_train_gets_no_extension(railway):
    railway.wait_for_grant(0, 2)
    railway.execute_command(commands.Impose(7, commands.StopTrain(0)))
    railway.restart_replicas()
    assert railway.request_blocks(0) == movement.Obstructed(2, movement.Closed(7))
    assert railway.execute_command(commands.ShowBlock(2)).holder is None
    assert railway.execute_command(commands.Lift(7)) == APPLIED
    railway.wait_for_grant(0)


def test_recalled_block_stays_permitted_and_then_goes_to_the_leader(railway):
    train = railway.trains[0]
    railway.wait_for_grant(0)
    refusal = commands.Refused(commands.InvalidLeader())
    assert railway.execute_command(commands.Yield(1, 2, 0)) == refusal
    assert railway.execute_command(commands.Yield(0, 2, 1)) == APPLIED
    railway.restart_replicas()
    assert railway.request_blocks(0) == create_held_end(movement.RECALL_HOLDER)
    assert train.recalled_block == 2
    assert [block.segment for block in train.get_permitted_path([0])] == PATHS[0]
    assert railway.request_blocks(0, 2) == GRANTED
    assert railway.request_blocks(0) == create_held_end(1)
    assert train.recalled_block is None
    query = commands.ShowTrainDetails(0)
    assert railway.execute_command(query).yield_order == commands.YieldOrder(0, 2, 1)
    railway.wait_for_grant(1)
    assert railway.execute_command(query).yield_order is None


def test_yield_order_without_a_leader_lasts_until_it_is_withdrawn(railway):
    railway.wait_for_grant(0, 2)
    assert railway.execute_command(commands.Yield(0, 2)) == APPLIED
    assert railway.request_blocks(0) == create_held_end(0)
    assert railway.execute_command(commands.WithdrawYield(0)) == APPLIED
    railway.wait_for_grant(0)


def test_stale_serial_lifts_no_later_restriction(railway):
    def impose_stop():
        railway.execute_command(commands.Impose(7, commands.StopAll()))
        (entry,) = railway.execute_command(commands.ListRestrictionDetails(0)).entries
        return commands.WithSerial(entry.serial, commands.Lift(7))

    for _ in range(3):
        stale_lift = impose_stop()
        assert railway.execute_command(commands.Lift(7)) == APPLIED
    current_lift = impose_stop()
    assert str(current_lift.serial) == "0.3"
    railway.restart_replicas()
    assert railway.execute_command(stale_lift) == commands.Refused(commands.UnknownRestriction())
    assert railway.execute_command(current_lift) == APPLIED


def test_command_without_a_serial_directly_follows_that_of_another_client(railway):
    with railway.cluster.connect_client() as other_client:
        other = other_client.add_dispatcher(1)
        railway.execute_command(commands.BeginRemoval(0))
        assert other_client.execute_command(other, commands.BeginRemoval(0), TIMEOUT_S) == APPLIED
        reply = railway.execute_command(commands.ReinstateTrain(0))
        assert isinstance(reply, commands.AwaitingConfirmation)
        assert other_client.execute_command(other, commands.ReinstateTrain(0), TIMEOUT_S) == APPLIED
        railway.execute_command(commands.Impose(7, commands.StopAll()))
        reply = other_client.execute_command(other, commands.Lift(7), TIMEOUT_S)
        assert isinstance(reply, commands.AwaitingConfirmation)


@pytest.mark.parametrize("is_imposed_before_call", [True, False])
def test_stalled_lift_applies_only_to_a_restriction_that_preceded_its_call(
    railway, monkeypatch, is_imposed_before_call
):
    def impose_stop():
        reply = railway.execute_command(commands.Impose(7, commands.StopAll()))
        assert isinstance(reply, commands.Imposed)

    stalls_ms = []
    cluster = railway.cluster
    with Client(
        cluster.config, cluster.keys, lambda: read_monotonic_ms() + sum(stalls_ms)
    ) as client:
        console = client.add_dispatcher(1)
        if is_imposed_before_call:
            impose_stop()
        # Logical time must pass the creation.
        for _ in range(5):
            time.sleep(0.05)
            client.execute_command(console, commands.ShowTrain(0), TIMEOUT_S)
        send_command = console.send_command

        def send_and_stall(*arguments):
            send_command(*arguments)
            stalls_ms.append(2_500)
            if not is_imposed_before_call:
                impose_stop()

        monkeypatch.setattr(console, "send_command", send_and_stall)
        reply = client.execute_command(console, commands.Lift(7), TIMEOUT_S)
    expected = commands.AwaitingConfirmation if is_imposed_before_call else commands.Refused
    assert isinstance(reply, expected)


def test_closure_is_in_force_only_on_track_that_is_reported_clear(railway):
    query = commands.ShowRestriction(7)
    railway.occupied_blocks.add(2)
    railway.report_states()
    reply = railway.execute_command(commands.Impose(7, commands.Closure((2,))))
    assert not reply.summary.is_in_force
    railway.restart_replicas()
    railway.dispatcher.send_command(query)
    railway.client.wait_for_answers(railway.dispatcher, timeout_s=TIMEOUT_S)
    assert not railway.dispatcher.reply.summary.is_in_force
    railway.occupied_blocks.remove(2)
    railway.report_states()
    assert railway.execute_command(query).summary.is_in_force

    # That report is not provably fresh for a new client, which therefore waits for the next one.
    with railway.cluster.connect_client() as new_client, ThreadPoolExecutor() as executor:
        dispatcher = new_client.add_dispatcher(1)
        future = executor.submit(new_client.execute_command, dispatcher, query, TIMEOUT_S)
        while not future.done():
            railway.report_states()
            railway.client.poll(0.05)
        assert future.result().summary.is_in_force


def test_only_four_commands_take_a_serial():
    with pytest.raises(EncodingError, match=r"command=BeginRemoval\(train=0\)"):
        commands.WithSerial(commands.Serial(0, 1), commands.BeginRemoval(0))
