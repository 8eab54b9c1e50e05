"""Resends on a link whose queues are long, and after pauses that look the same."""

import selectors
from collections import deque
from types import SimpleNamespace

import pytest
from mock_replicas import CLUSTER, certify_input, derive_keys
from test_seals import MockCluster, MockSocket

from vumara import SensorState, commands
from vumara.wire import FrameType, SessionOutcome, pop_frame


@pytest.fixture(autouse=True)
def ignore_unregistration(monkeypatch):
    monkeypatch.setattr(selectors.DefaultSelector, "unregister", lambda *_: None)
    monkeypatch.setattr(MockSocket, "send", lambda *_: 0, raising=False)


def read_frame_types(mock):
    """Let the client send, and return the types of the frames that replica 6 then reads."""
    mock.client._send_inputs(mock.clock())
    output = bytearray(mock.sockets[6].connection._stream.output)
    for each in mock.sockets:
        each.seal_frame(FrameType.PONG)
    return [frame[0] for frame in iter(lambda: pop_frame(output), None)]


def start_command_with_probe(mock):
    certify_input(mock.device)
    mock.clock.now_ms += 1_500
    mock.device.send_command(commands.Lift(1))


def test_probe_of_a_command_is_resent_like_an_input_and_its_late_answer_counts():
    mock = MockCluster(is_sensor=False)
    start_command_with_probe(mock)
    probe, start_ms, resend_times_ms = mock.device.poll_probe(), mock.clock(), []
    for elapsed_ms in range(0, 6_500, 50):
        mock.clock.now_ms = start_ms + elapsed_ms
        if mock.device.poll_probe():
            resend_times_ms.append(elapsed_ms)
    assert resend_times_ms == list(range(250, 6_500, 500))
    outcome = SessionOutcome.SESSION_MISMATCH
    certify_input(mock.device, sent=probe, outcome=outcome, session=1, height=500)
    assert mock.device.poll_transmission().reference_height == 500


def test_probe_of_a_command_is_resent_after_a_hello():
    mock, queued = MockCluster(is_sensor=False), []
    start_command_with_probe(mock)
    probe = mock.device.poll_probe()
    connection = SimpleNamespace(queue_input=lambda sent, *_: queued.append(sent))
    mock.client._handle_frame(connection, FrameType.HELLO, b"")
    assert queued == [probe]


def test_idle_probe_is_resent_after_a_hello_until_it_is_answered():
    mock, queued = MockCluster(is_sensor=False), []
    certify_input(mock.device)
    mock.clock.now_ms += 3_000
    probe = mock.device.poll_probe()
    connection = SimpleNamespace(queue_input=lambda sent, *_: queued.append(sent))
    mock.client._handle_frame(connection, FrameType.HELLO, b"")
    assert queued == [probe]
    certify_input(mock.device, sent=probe, outcome=SessionOutcome.SESSION_MISMATCH, session=1)
    mock.client._handle_frame(connection, FrameType.HELLO, b"")
    assert queued == [probe]


@pytest.mark.parametrize("is_probe", [False, True])
def test_input_is_not_resent_while_the_queues_grow_and_is_resent_once_they_have_drained(
    is_probe, monkeypatch
):
    mock, queue, frame_types = MockCluster(is_sensor=False), deque(), []
    if is_probe:
        monkeypatch.setattr("vumara.dispatcher.MAX_HEIGHT_WAIT_MS", 60_000)
        start_command_with_probe(mock)
    read_frame_types(mock)
    for step in range(400):
        mock.clock.now_ms += 50
        frame_types += read_frame_types(mock)
        queue.extend((each, each.seal_frame(FrameType.PONG)) for each in mock.sockets)
        for _ in range(7 * (step % 2)):
            socket, data = queue.popleft()
            socket.deliver_bytes(data)
    assert frame_types.count(FrameType.INPUT) <= 3
    read_frame_types(mock)
    mock.clock.now_ms += 150
    assert FrameType.PING in read_frame_types(mock)
    for each in mock.sockets:
        each.send_frame(FrameType.PONG)
    assert FrameType.INPUT in read_frame_types(mock)


@pytest.mark.parametrize(("spread_ms", "expected"), [(0, True), (2_500, False)])
def test_only_a_slow_copy_delays_the_next_one_and_a_pause_does_not(spread_ms, expected):
    def send_pongs(frame_types):
        for _ in range(frame_types.count(FrameType.PING)):
            mock.sockets[6].send_frame(FrameType.PONG)

    mock = MockCluster(is_sensor=False)
    read_frame_types(mock)
    mock.send_votes([4, 5, 6])
    mock.device.send_command(commands.Impose(1, commands.StopBlocks(tuple(range(300)))))
    send_pongs(read_frame_types(mock))
    mock.clock.now_ms += 250
    frame_types = read_frame_types(mock)
    copy_index = frame_types.index(FrameType.INPUT)
    mock.clock.now_ms += 2_500 - spread_ms
    send_pongs(frame_types[:copy_index])
    mock.clock.now_ms += spread_ms
    send_pongs(frame_types[copy_index:])
    mock.clock.now_ms += 500
    assert (FrameType.INPUT in read_frame_types(mock)) == expected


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


def start_unchanged_report():
    mock = MockCluster(is_sensor=True)
    certify_input(mock.device)
    mock.clock.now_ms += 50
    mock.device.report_state(SensorState.CLEAR)
    assert FrameType.INPUT in read_frame_types(mock)
    return mock


def list_resend_times(mock, duration_ms, reconnected=(), is_observing=False):
    """Replace the connections to `reconnected`, and return when replica 6 then gets an input."""
    times_ms, sent = [], mock.device.pending.input
    mock.clock.now_ms += 1
    for replica in reconnected:
        mock.sockets[replica] = MockSocket(mock.sockets[replica].connection, mock.clock)
    for elapsed_ms in range(50, duration_ms + 1, 50):
        mock.clock.now_ms += 50
        if is_observing:
            mock.device.report_state(SensorState.CLEAR)
        if FrameType.INPUT in read_frame_types(mock):
            times_ms.append(elapsed_ms)
    assert mock.device.pending.input == sent
    return times_ms


def test_unchanged_report_is_resent_to_all_replicas_once_after_it_missed_3_of_them():
    mock = start_unchanged_report()
    assert list_resend_times(mock, 700, reconnected=[0, 1]) == []
    assert list_resend_times(mock, 1_000, reconnected=[2]) == [50]
    assert list_resend_times(mock, 1_000, reconnected=range(5)) == [250]


def test_unchanged_report_is_resent_after_each_interval_without_an_observation():
    assert list_resend_times(start_unchanged_report(), 4_500) == [2_000, 4_000]
    mock = start_unchanged_report()
    assert list_resend_times(mock, 1_500, is_observing=True) == []
    assert list_resend_times(mock, 2_500) == [2_000]


def test_acknowledgement_of_another_sensor_restarts_the_resend_interval():
    mock = start_unchanged_report()
    mock.client._keys[1] = derive_keys(1)
    assert list_resend_times(mock, 1_500) == []
    mock.sent = mock.client.add_sensor(1).pending.input
    mock.send_votes([4, 5, 6])
    assert list_resend_times(mock, 2_500) == [2_000]
