"""Reconnection, on loopback sockets and a manual clock."""

import contextlib
import dataclasses
import selectors
import socket

import pytest
from mock_replicas import CLUSTER, ManualClock, derive_keys

from vumara import Client
from vumara.connection import READ_SIZE, Connection
from vumara.flow import RoundTrips
from vumara.wire import HELLO, FrameType, encode_frame

STEP_MS = 20
TRAIN_COUNT = 300
HELLO_FRAME = encode_frame(
    FrameType.HELLO, HELLO.pack(2, CLUSTER.cluster_id, CLUSTER.epoch, 0, bytes(8))
)


def measure_connection_time_ms(partition_ms, handshake_ms, max_socket_count=6):
    """Return how long after the partition the connection is ready.

    An attempt during the partition never gets a Hello. Any other gets it after `handshake_ms`.
    """
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        selector = stack.enter_context(selectors.DefaultSelector())
        replica = dataclasses.replace(CLUSTER.replicas[0], address=listener.getsockname())
        cluster = dataclasses.replace(CLUSTER, replicas=(replica,))
        connection = Connection(cluster, 0, selector, lambda *_: None, lambda _: None, RoundTrips())
        stack.callback(connection.close)
        connection.has_concurrent_attempts = max_socket_count > 1
        client_sockets, server_sockets_by_time = set(), {}
        for now_ms in range(0, partition_ms + max(10_000, 2 * handshake_ms), STEP_MS):
            connection.write_output(now_ms)
            open_sockets = {key.fileobj for key in selector.get_map().values()}
            assert len(open_sockets) <= max_socket_count
            if open_sockets - client_sockets:
                client_sockets |= open_sockets
                accepted = stack.enter_context(listener.accept()[0])
                if now_ms >= partition_ms:
                    server_sockets_by_time[now_ms + handshake_ms] = accepted
            sender, timeout_s = server_sockets_by_time.get(now_ms), 0
            if sender and any(s.getsockname() == sender.getpeername() for s in open_sockets):
                sender.sendall(HELLO_FRAME)
                timeout_s = 60
            for key, _ in selector.select(timeout_s):
                connection.read_input(key.fileobj, now_ms)
            connection.check_timeout(now_ms)
            if connection.is_ready:
                assert len(selector.get_map()) == 1
                return now_ms - partition_ms
    pytest.fail(f"no connection with partition_ms={partition_ms} and handshake_ms={handshake_ms}")


@pytest.mark.parametrize("handshake_ms", [20, 4_000])
def test_single_attempt_connects_after_a_partition(handshake_ms):
    assert measure_connection_time_ms(12_000, handshake_ms, 1) <= 5_000 + handshake_ms


@pytest.mark.parametrize("partition_ms", [100, 3_000, 30_020, 30_400, 33_000])
def test_connection_returns_within_600_ms_of_a_partition_of_any_length(partition_ms):
    assert measure_connection_time_ms(partition_ms, handshake_ms=40) <= 600


@pytest.mark.parametrize("handshake_ms", [420, 600, 2_900])
def test_slow_link_connects_at_its_first_attempt(handshake_ms):
    assert measure_connection_time_ms(0, handshake_ms) == handshake_ms


def test_handshake_behind_the_full_queues_of_a_thin_link_succeeds():
    assert measure_connection_time_ms(0, 32_000) == 32_000


@pytest.mark.parametrize("partition_ms", range(10_000, 12_600, 420))
def test_slow_link_connects_after_a_partition(partition_ms):
    assert measure_connection_time_ms(partition_ms, handshake_ms=1_000) <= 1_700


def test_links_count_from_an_address_that_another_replica_has_taken():
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        selector = stack.enter_context(selectors.DefaultSelector())
        replica = dataclasses.replace(CLUSTER.replicas[0], address=listener.getsockname())
        cluster, frames = dataclasses.replace(CLUSTER, replicas=(replica,) * 2), []
        connection = Connection(
            cluster, 1, selector, lambda _, *it: frames.append(it), lambda _: None, RoundTrips()
        )
        stack.callback(connection.close)
        connection.write_output(0)
        accepted = stack.enter_context(listener.accept()[0])
        accepted.sendall(HELLO_FRAME + encode_frame(FrameType.LINK, b"link"))
        [(key, _)] = selector.select(60)
        connection.read_input(key.fileobj, 0)
        assert frames == [(FrameType.LINK, b"link")]
        assert not connection.is_ready
        assert connection.last_error == "Hello has replica=0, expected 1"


@pytest.fixture
def connected_pair():
    """Yield a client whose replica 0 has sent its Hello, and that replica's socket."""
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(7)]
        replicas = tuple(
            dataclasses.replace(replica, address=listener.getsockname())
            for replica, listener in zip(CLUSTER.replicas, listeners, strict=True)
        )
        cluster = dataclasses.replace(CLUSTER, replicas=replicas, train_count=TRAIN_COUNT)
        keys = {device: derive_keys(device) for device in range(4, 4 + TRAIN_COUNT)}
        client = stack.enter_context(Client(cluster, keys, ManualClock()))
        client.poll()
        accepted = stack.enter_context(listeners[0].accept()[0])
        accepted.sendall(HELLO_FRAME)
        client.wait_until(lambda: client._connections[0].is_ready, 60)
        yield client, accepted


class EndlessSocket:
    """Always has a full read of frames of 256 bytes, for a device that is not in the client."""

    def __init__(self, monkeypatch, client):
        self.frame_count = 0
        stream_socket = client._connections[0]._stream.socket
        key = client._selector.get_key(stream_socket)
        monkeypatch.setattr(client._selector, "select", lambda _: [(key, selectors.EVENT_READ)])
        monkeypatch.setattr(socket.socket, "recv", lambda _, size: self.read_frames(size // 256))

    def read_frames(self, frame_count):
        self.frame_count += frame_count
        return encode_frame(FrameType.ANSWER, bytes(253)) * frame_count


def test_one_poll_reads_an_answer_for_each_input_and_little_more(connected_pair, monkeypatch):
    client, _ = connected_pair
    source = EndlessSocket(monkeypatch, client)
    for index in range(TRAIN_COUNT):
        client.add_train(index, CLUSTER.layout_digest)
    frames_per_read = READ_SIZE // 256
    client.poll()
    assert TRAIN_COUNT <= source.frame_count <= TRAIN_COUNT + frames_per_read
    source.frame_count = 0
    client.poll()
    assert source.frame_count == frames_per_read


def test_source_port_of_a_connection_stays_available_to_a_listener(connected_pair):
    # Binding it could fail because of another process's connection, which may share the port.
    stream_socket = connected_pair[0]._connections[0]._stream.socket
    assert stream_socket.getsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR)
