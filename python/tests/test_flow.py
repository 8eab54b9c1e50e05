"""Resends, the report share and reconnection on slow, congested and interrupted links."""

import functools
import itertools
from types import SimpleNamespace

import pytest
from simulated_network import SimulatedNetwork

from vumara import SensorState, commands
from vumara.flow import FULL_SHARE
from vumara.wire import FrameType, InputKind

QUERY = commands.ShowBlock(0)


@pytest.fixture
def create_network(monkeypatch):
    return functools.partial(SimulatedNetwork, monkeypatch)


@pytest.fixture
def network(create_network):
    return create_network()


def start_dispatcher(network):
    dispatcher = network.client.add_dispatcher(0)
    network.run_until(lambda: dispatcher.is_idle, 20_000)
    network.run_for(500)
    network.counts.clear()
    return dispatcher


def start_sensors(network, sensor_count=1):
    sensors = [network.client.add_sensor(block) for block in range(sensor_count)]
    network.run_until(lambda: all(sensor.is_idle for sensor in sensors), 1_000)
    network.counts.clear()
    return sensors


def send_unchanged_report(sensor):
    sensor.report_state(SensorState.CLEAR)
    assert sensor.pending.input.is_unchanged
    return sensor.pending.input


def execute_command(network, dispatcher, command=QUERY, timeout_ms=1_000):
    dispatcher.send_command(command)
    return network.run_until(lambda: dispatcher.reply, timeout_ms)


def test_answered_inputs_need_no_receipt(network):
    dispatcher = start_dispatcher(network)
    network.configure_replicas(range(2), execution_ms=0)
    for _ in range(5):
        execute_command(network, dispatcher)
        network.run_for(1_000)
    assert (network.counts[FrameType.INPUT], network.counts[FrameType.RECEIPT_REQUEST]) == (35, 0)


@pytest.mark.parametrize("case", ["command", "probe of a command", "idle probe", "report"])
def test_lost_input_is_resent_to_all_replicas_together(network, case):
    device = start_sensors(network)[0] if case == "report" else start_dispatcher(network)
    network.configure_replicas(is_dropping=True)
    if case == "report":
        send_unchanged_report(device)
    elif case == "idle probe":
        network.run_until(lambda: device.awaited_input, 3_000)
    else:
        device.send_command(QUERY if case == "command" else commands.Lift(1))
    network.run_for(100)
    sent = device.awaited_input.input
    network.configure_replicas(is_dropping=False)
    network.run_until(lambda: device.awaited_input is None, 300)
    arrivals = {tuple(network.list_arrival_times_ms(replica, sent)) for replica in range(7)}
    assert [len(each) for each in arrivals] == [2]


def test_command_is_resent_at_least_every_600_ms_during_a_backlog(network):
    dispatcher = start_dispatcher(network)
    network.configure_replicas(is_dropping=True, delay_ms=60_000)
    dispatcher.send_command(QUERY)
    network.run_for(3_000)
    times_ms = network.list_arrival_times_ms(0, dispatcher.pending.input)
    assert len(times_ms) >= 5
    assert all(450 <= end - start <= 600 for start, end in itertools.pairwise(times_ms))


def test_unchanged_report_is_not_resent_during_a_backlog_whatever_2_liars_say(network):
    [sensor] = start_sensors(network)
    network.configure_replicas(is_dropping=True)
    network.configure_replicas(range(2, 7), delay_ms=10_000)
    sent = send_unchanged_report(sensor)
    network.run_for(4_000)
    assert len(network.list_arrival_times_ms(6, sent)) == 1
    network.configure_replicas(is_dropping=False, delay_ms=0)
    network.configure_replicas(range(2), is_dropping=True, delay_ms=65_535)
    network.run_until(lambda: sensor.is_idle, 200)


def test_resends_of_an_unchanged_report_that_is_never_answered_back_off(network):
    [sensor] = start_sensors(network)
    network.configure_replicas(is_dropping=True)
    sent = send_unchanged_report(sensor)
    network.run_for(30_000)
    assert 6 <= len(network.list_arrival_times_ms(0, sent)) <= 9


def test_lost_copies_of_distant_replicas_are_repaired_beside_3_near_ones(network):
    network.configure_replicas(range(3, 7), one_way_ms=300)
    dispatcher = start_dispatcher(network)
    network.run_for(2_000)
    network.counts.clear()
    network.configure_replicas(is_dropping=True)
    dispatcher.send_command(QUERY)
    network.run_for(400)
    network.configure_replicas(range(2, 7), is_dropping=False)
    network.run_until(lambda: dispatcher.reply, 2_000)
    assert network.counts["attempts"] == 0


@pytest.mark.parametrize(
    ("throttling_count", "expected"), [(2, range(80, 161)), (3, range(20, 29))]
)
@pytest.mark.parametrize("credit", [None, 0, FULL_SHARE - 1])
def test_sensors_send_the_third_lowest_share_to_all_replicas(
    monkeypatch, network, throttling_count, expected, credit
):
    """The sensors' initial credits are random, or all at one extreme."""
    if credit is not None:
        monkeypatch.setattr("vumara.sensor.secrets", SimpleNamespace(randbelow=lambda _: credit))
    sensors = start_sensors(network, 4)
    network.configure_replicas(execution_ms=1_500, delay_ms=1_500)
    network.configure_replicas(range(throttling_count), report_share=64)
    # The command keeps the receipts recent.
    dispatcher = network.client.add_dispatcher(0)

    def run_cycle():
        for sensor in sensors:
            sensor.report_state(SensorState.CLEAR)
        if dispatcher.is_idle:
            dispatcher.send_command(QUERY)

    network.run_for(500)
    network.run_for(40_000, run_cycle)
    reports = [
        [sent for _, sent in replica.received if sent.kind is InputKind.REPORT]
        for replica in network.replicas
    ]
    assert all(each == reports[0] for each in reports)
    assert len(reports[0]) in expected
    sensors[0].report_state(SensorState.OCCUPIED)
    network.run_until(lambda: sensors[0].acknowledged_state is SensorState.OCCUPIED, 1_600)


def test_skipped_report_without_a_successor_is_offered_again(network):
    [sensor] = start_sensors(network)
    send_unchanged_report(sensor)
    assert sensor.poll_transmission(report_share=0), "the first report is never skipped"
    network.run_for(2_000)
    send_unchanged_report(sensor)
    assert sensor.poll_transmission(report_share=0) is None
    assert network.run_until(lambda: sensor.is_idle, 2_600) >= 2_500


@pytest.mark.parametrize("one_way_ms", [250, 600, 1_000])
def test_lossless_link_with_a_long_round_trip_gets_no_attempt_or_copy(create_network, one_way_ms):
    network = create_network(one_way_ms)
    dispatcher = start_dispatcher(network)
    for pause_ms in range(0, 1_000, 100):
        execute_command(network, dispatcher, timeout_ms=2 * one_way_ms + 50)
        network.run_for(pause_ms)
    assert network.counts["attempts"] == 0
    commands_received = [sent for _, sent in network.replicas[0].received if sent.sequence]
    assert len(commands_received) == 10


@pytest.mark.parametrize("one_way_ms", [5, 200])
@pytest.mark.parametrize("outage_ms", [700, 3_000, 8_000])
def test_input_is_answered_soon_after_an_outage(create_network, one_way_ms, outage_ms):
    network = create_network(one_way_ms)
    dispatcher = start_dispatcher(network)
    for _ in range(3):
        network.outage_end_ms = network.clock() + outage_ms
        execute_command(network, dispatcher, timeout_ms=outage_ms + 200 + 6 * one_way_ms)
        network.run_for(4 * one_way_ms)


@pytest.mark.parametrize("kbit_per_s", [24, 32, 64])
def test_narrow_link_drains_after_an_outage(create_network, kbit_per_s):
    network = create_network(kbit_per_s=kbit_per_s)
    dispatcher = start_dispatcher(network)
    network.outage_end_ms = network.clock() + 3_000
    execute_command(network, dispatcher, timeout_ms=8_000)
    network.run_for(3_000)
    network.counts.clear()
    for _ in range(5):
        network.run_for(2_000 - execute_command(network, dispatcher, timeout_ms=1_500))
    assert network.counts["attempts"] <= 7


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/open-device-cases.md")
def test_narrow_link_keeps_the_deadline_after_an_outage(create_network):
    network = create_network(kbit_per_s=24)
    dispatcher = start_dispatcher(network)
    usual_ms = execute_command(network, dispatcher, timeout_ms=1_500)
    network.run_for(2_000)
    network.outage_end_ms = network.clock() + 3_000
    waits_ms = [execute_command(network, dispatcher, timeout_ms=20_000) - 3_000]
    waits_ms += [execute_command(network, dispatcher, timeout_ms=20_000) for _ in range(2)]
    if max(waits_ms) > usual_ms + 1_000:
        raise TimeoutError(f"{waits_ms=} exceed {usual_ms=} by over 1 s")


def test_long_command_crosses_a_narrow_link(create_network):
    network = create_network(kbit_per_s=64)
    dispatcher = start_dispatcher(network)
    command = commands.Impose(1, commands.StopBlocks(tuple(range(4_096))))
    # 7 copies take 15 s, and each connection is replaced once.
    execute_command(network, dispatcher, command, timeout_ms=22_000)


def test_slow_poll_loop_does_not_lengthen_the_round_trip(network):
    dispatcher = start_dispatcher(network)
    dispatcher.send_command(QUERY)
    network.configure_replicas(is_dropping=True)
    network.run_until(lambda: network.counts[FrameType.RECEIPT_REQUEST], 300)
    network.advance_clock(900)
    network.configure_replicas(is_dropping=False)
    network.run_until(lambda: dispatcher.reply, 100)


@pytest.mark.parametrize("is_idle", [False, True])
def test_probe_is_resent_on_a_new_connection_until_it_is_answered(network, is_idle):
    def count_copies_after_reconnection():
        network.client._connections[6].close()
        network.run_for(100)
        return len(network.list_arrival_times_ms(6, probe))

    dispatcher = start_dispatcher(network)
    network.configure_replicas(range(2, 7), is_dropping=True)
    if not is_idle:
        dispatcher.send_command(commands.Lift(1))
    network.run_until(lambda: dispatcher.awaited_input, 3_000)
    probe = dispatcher.awaited_input.input
    network.run_for(20)
    network.configure_replicas(is_dropping=False)
    assert count_copies_after_reconnection() == 2
    assert dispatcher.awaited_input is None or dispatcher.awaited_input.input != probe
    assert count_copies_after_reconnection() == 2


def test_input_is_not_resent_while_the_queues_grow_and_is_resent_once_they_have_drained(network):
    def lengthen_queues():
        elapsed_ms = network.clock() - start_ms
        network.configure_replicas(one_way_ms=5 + elapsed_ms // 2)

    dispatcher, start_ms = start_dispatcher(network), network.clock()
    network.configure_replicas(is_dropping=True)
    dispatcher.send_command(QUERY)
    sent = dispatcher.pending.input
    network.run_for(20_000, lengthen_queues)
    assert len(network.list_arrival_times_ms(6, sent)) <= 3
    network.configure_replicas(is_dropping=False, one_way_ms=5)
    network.run_until(lambda: dispatcher.reply, 1_000)
