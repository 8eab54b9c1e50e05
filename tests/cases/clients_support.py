"""Shared code of the cases about the clients: TCP proxies and key files."""

import contextlib
import dataclasses
import json
import re
import selectors
import shutil
import socket
import struct
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from nacl.signing import SigningKey
from support import REPLICA_COUNT, Cluster, wait_until

import vumara
from vumara import movement
from vumara.borsh import encode_value
from vumara.crypto import compute_hash
from vumara.wire import FrameType, encode_frame


def run_checked(cluster: Cluster, *options, expected_status: int = 0) -> str:
    result = cluster.run(*options)
    assert result.returncode == expected_status, (options, result.stdout, result.stderr)
    return result.stdout


def run_with_two_dispatchers(cluster: Cluster, *options) -> str:
    """Send a command as dispatcher 6, and confirm it as dispatcher 7."""
    run_checked(cluster, *options, "--dispatcher=6", expected_status=4)
    return run_checked(cluster, *options, "--dispatcher=7")


def read_all_keys(cluster: Cluster) -> dict[int, vumara.DeviceKeys]:
    config, keys = vumara.load_cluster(cluster.directory), {}
    for key_file in (cluster.directory / "devices").glob("*.keys"):
        keys |= vumara.load_device_keys(key_file, config)
    return keys


def poll_for(duration_s: float, *clients: vumara.Client, on_cycle=lambda: None) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        on_cycle()
        for client in clients:
            client.poll(0.005)


def get_permitted_segments(train: vumara.Train, occupied_segments) -> list[int]:
    return [block.segment for block in train.get_permitted_path(occupied_segments)]


def read_signing_key(key_file: Path) -> SigningKey:
    return SigningKey(bytes.fromhex(tomllib.loads(key_file.read_text())["signing_seed"]))


def sign_answer_frame(config, replica: int, key: SigningKey, sent, decision: bytes, **fields):
    """Return the Answer frame with which a holder of `key` answers the input `sent`."""
    fields = {"outcome": 0, "session": sent.session, "height": 1, "batch_time_ms": 1} | fields
    contents = struct.pack("<I32sBIQQI", sent.device, sent.digest, *fields.values(), len(decision))
    contents += decision
    message = b"\x09vumara-v1\x01" + config.cluster_id + struct.pack("<I", config.epoch)
    signature = key.sign(message + compute_hash(b"vumara answer", contents)).signature
    return encode_frame(FrameType.ANSWER, contents + struct.pack("<B64sI", replica, signature, 0))


@dataclasses.dataclass(eq=False)
class ProxyStream:
    """One direction of one proxied connection."""

    replica: int
    is_upstream: bool
    source: socket.socket
    destination: socket.socket
    chunks: list[tuple[float, bytes]] = dataclasses.field(default_factory=list)
    is_ended: bool = False


class DeviceProxies:
    """One TCP proxy per replica's device port. Devices load the cluster file in `directory`.

    The proxies never alter bytes. They hold those from devices while the replica is in
    `held_inputs`, and those to devices while it is in `held_answers`.
    """

    def __init__(self, cluster: Cluster):
        self.held_inputs: set[int] = set()
        self.held_answers: set[int] = set()
        self.one_way_delay_s = 0.0
        self.extra_delays_s: dict[int, float] = {}
        self._streams: list[ProxyStream] = []
        self._lock = threading.Lock()
        self._selector = selectors.DefaultSelector()
        self._is_stopped = False
        self.directory = Path(tempfile.mkdtemp(dir=cluster.directory))
        text = (cluster.directory / "cluster.toml").read_text()
        self._addresses = [each.address for each in vumara.load_cluster(cluster.directory).replicas]
        for index, (host, port) in enumerate(self._addresses):
            listener = socket.create_server((host, 0), backlog=1024)
            self._selector.register(listener, selectors.EVENT_READ, index)
            text = text.replace(f'"{host}:{port}"', f'"{host}:{listener.getsockname()[1]}"')
        (self.directory / "cluster.toml").write_text(text)
        shutil.copy(cluster.directory / "layout.bin", self.directory)
        self._thread = threading.Thread(target=self._forward_bytes, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopped = True
        self._thread.join()
        self.reset_connections()
        for key in list(self._selector.get_map().values()):
            key.fileobj.close()

    @property
    def has_connections(self) -> bool:
        return bool(self._streams)

    def hold_traffic(self, replicas=range(REPLICA_COUNT)) -> None:
        self.held_inputs, self.held_answers = set(replicas), set(replicas)

    def release_traffic(self) -> None:
        self.held_inputs, self.held_answers = set(), set()

    def reset_connections(self) -> None:
        """Close all connections, and discard the bytes that are held."""
        with self._lock:
            for stream in list(self._streams):
                self._close_connection(stream)

    def send_to_devices(self, replica: int, frame: bytes) -> None:
        """Send `frame` as `replica` would, ahead of the answers that are held."""
        with self._lock:
            for stream in self._streams:
                if stream.replica == replica and not stream.is_upstream:
                    with contextlib.suppress(OSError):
                        stream.destination.sendall(frame)

    def _close_connection(self, stream: ProxyStream) -> None:
        sockets = (stream.source, stream.destination)
        self._streams = [other for other in self._streams if other.source not in sockets]
        for closed in sockets:
            with contextlib.suppress(KeyError, ValueError):
                self._selector.unregister(closed)
            closed.close()

    def _accept_connection(self, listener: socket.socket, replica: int) -> None:
        device, _ = listener.accept()
        try:
            server = socket.create_connection(self._addresses[replica], 1)
        except OSError:
            return device.close()
        for source, destination in ((device, server), (server, device)):
            source.setblocking(False)
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._streams.append(ProxyStream(replica, source is device, source, destination))
            self._selector.register(source, selectors.EVENT_READ, self._streams[-1])
        return None

    def _read_stream(self, stream: ProxyStream) -> None:
        try:
            data = stream.source.recv(1 << 16)
        except OSError:
            data = b""
        if data:
            delay_s = self.one_way_delay_s + self.extra_delays_s.get(stream.replica, 0)
            stream.chunks.append((time.monotonic() + delay_s, data))
        elif stream.is_upstream:
            self._close_connection(stream)
        else:
            stream.is_ended = True
            self._selector.unregister(stream.source)

    def _write_stream(self, stream: ProxyStream) -> None:
        if stream.replica in (self.held_inputs if stream.is_upstream else self.held_answers):
            return None
        try:
            while stream.chunks and stream.chunks[0][0] <= time.monotonic():
                due_time, data = stream.chunks[0]
                remainder = data[stream.destination.send(data) :]
                stream.chunks[:1] = [(due_time, remainder)] if remainder else []
        except BlockingIOError:
            return None
        except OSError:
            return self._close_connection(stream)
        if stream.is_ended and not stream.chunks:
            self._close_connection(stream)
        return None

    def _forward_bytes(self) -> None:
        while not self._is_stopped:
            events = self._selector.select(0.002)
            with self._lock:
                for key, _ in events:
                    if isinstance(key.data, int):
                        self._accept_connection(key.fileobj, key.data)
                    elif key.data in self._streams:
                        self._read_stream(key.data)
                for stream in list(self._streams):
                    self._write_stream(stream)


def register_train(client: vumara.Client, index: int, block: int) -> vumara.Train:
    """Report `block` as occupied, and register train `index` on its forward segment."""
    sensor, train = client.add_sensor(block), client.add_train(index)
    sensor.report_state(vumara.SensorState.OCCUPIED)
    client.wait_for_answers(sensor, timeout_s=30)
    train.send_registration([2 * block])
    client.wait_for_answers(train, timeout_s=30)
    assert get_permitted_segments(train, [2 * block]) == [2 * block], train.reply
    return train


def encode_false_grant() -> bytes:
    """Return a reply that grants segment 2 to a train that stands on segment 0."""
    blocks = (
        movement.HeldBlock(0, movement.Detection.OCCUPIED, None, False, False),
        movement.HeldBlock(2, movement.Detection.CLEAR, None, False, False),
    )
    reply = movement.TrainReply(movement.Accepted(movement.PathEnd()), False, None, blocks)
    return encode_value(movement.TrainReply, reply)


def wait_for_full_margin(cluster: Cluster) -> None:
    def has_margin():
        return json.loads(cluster.run("status", "--json").stdout)["fault_margin"] == 2

    assert wait_until(has_margin, 60), cluster.run("status").stdout


def replace_replica_key(cluster: Cluster, replica: int, *renew_options: str) -> None:
    selection, key_file = f"--replica={replica}", cluster.directory / f"renewed-{replica}.key"
    options = (selection, f"--output={key_file}", *renew_options)
    output = run_checked(cluster, "keys", "renew-replica", *options)
    public_key = re.search(r"public_key=(\w+)", output).group(1)
    options = (selection, f"--public-key={public_key}", f"--output=key-{replica}.change")
    run_checked(cluster, "change", "prepare", *options)
    run_with_two_dispatchers(cluster, "change", "confirm", f"key-{replica}.change")
    cluster.kill_replica(replica)
    key_file.replace(cluster.directory / f"replica-{replica}/replica.key")
    cluster.start_replica(replica)
    wait_for_full_margin(cluster)
