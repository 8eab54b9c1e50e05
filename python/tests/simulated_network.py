"""A client, one shared link and 7 mock replicas, in virtual time.

The link is lossless, with one queue per direction. An outage holds the bytes of open connections,
and discards connection attempts.
"""

import dataclasses
import errno
import heapq
import itertools
import selectors
from collections import Counter
from types import SimpleNamespace

from mock_replicas import CLUSTER, ManualClock, derive_keys, seal_frame, sign_answer

from vumara import Client, commands
from vumara.borsh import encode_value
from vumara.device import PROBE_SESSION
from vumara.statements import PART_HEADER, PART_SIZE
from vumara.wire import (
    HELLO,
    INPUT_HEADER,
    NONCE,
    FrameType,
    Input,
    InputKind,
    SessionOutcome,
    encode_frame,
    pop_frame,
)

STEP_MS = 10
PACKET_HEADER_SIZE, MAX_PACKET_SIZE = 66, 1_400
APPLIED = encode_value(commands.CommandReply, commands.Applied())


@dataclasses.dataclass
class MockReplica:
    """Answers each input after `execution_ms`, unless it `is_dropping`."""

    one_way_ms: int = 5
    execution_ms: int = 10
    delay_ms: int = 0
    report_share: int = 255
    is_dropping: bool = False
    hello_epoch: int = CLUSTER.epoch
    recovery_part: bytes = b""
    """The body of its response to any RecoveryRequest, if it sends one."""
    statement: bytes = b""
    """It serves the requested parts of this, in packets."""
    received: list[tuple[int, Input]] = dataclasses.field(default_factory=list)
    """Each input with the time of its arrival."""


class SimulatedSocket:
    def __init__(self, network):
        self.network, self.is_closed = network, False
        self.unread, self.unparsed, self.unsent = bytearray(), bytearray(), bytearray()
        self.challenge = next(network.counter).to_bytes(8)
        self.key = self.nonce = None
        self.has_packet_in_flight = False

    def setblocking(self, _):
        pass

    def setsockopt(self, *_):
        pass

    def close(self):
        self.is_closed = True

    def connect_ex(self, address):
        self.index, network = address[1], self.network
        self.replica = network.replicas[self.index]
        network.counts["attempts"] += 1
        fields = (2, CLUSTER.cluster_id, self.replica.hello_epoch, self.index, self.challenge)
        hello = encode_frame(FrameType.HELLO, HELLO.pack(*fields))

        def accept_connection():
            network.transmit_packet(self, True, 0, lambda: self.write_frames(hello))

        def confirm_connection():
            network.transmit_packet(self, False, 0, accept_connection)

        if network.clock() >= network.outage_end_ms:
            network.transmit_packet(self, True, 0, confirm_connection)
        return errno.EINPROGRESS

    def recv(self, size):
        if not self.unread:
            raise BlockingIOError
        data, self.unread = bytes(self.unread[:size]), self.unread[size:]
        return data

    def send(self, data):
        """Full packets leave one at a time, so that the connections share the link."""
        self.unsent += data
        self.send_packet()
        return len(data)

    def send_packet(self):
        if self.unsent and not self.has_packet_in_flight and not self.is_closed:
            data, self.unsent = self.unsent[:MAX_PACKET_SIZE], self.unsent[MAX_PACKET_SIZE:]
            self.has_packet_in_flight = len(data) == MAX_PACKET_SIZE
            self.network.transmit_packet(self, True, len(data), lambda: self.receive_packet(data))

    def receive_packet(self, data):
        self.unparsed += data
        while frame := pop_frame(self.unparsed):
            self.network.counts[frame[0]] += 1
            self.handle_frame(*frame)
        self.has_packet_in_flight &= len(data) < MAX_PACKET_SIZE
        self.send_packet()

    def write_frames(self, data):
        self.network.transmit_packet(self, False, len(data), lambda: self.unread.extend(data))

    def write_sealed_frame(self, *frame):
        data = encode_frame(*frame)
        self.write_frames(
            seal_frame(self.key, self.challenge, self.nonce, data) if self.key else data
        )

    def handle_frame(self, frame_type, body):
        replica, network = self.replica, self.network
        if frame_type == FrameType.NONCE:
            device, _, _, self.nonce = NONCE.unpack(body)
            self.key = derive_keys(device).keys[self.index]
        elif frame_type == FrameType.RECOVERY_REQUEST and replica.recovery_part:
            self.write_frames(encode_frame(FrameType.RECOVERY_PART, replica.recovery_part))
        elif frame_type == FrameType.RECOVERY_REQUEST and replica.statement:
            offset = int.from_bytes(body[8:], "little")
            part = replica.statement[offset : offset + PART_SIZE]
            header = PART_HEADER.pack(len(replica.statement), offset)
            data = encode_frame(FrameType.RECOVERY_PART, header + part)
            for start in range(0, len(data), MAX_PACKET_SIZE):
                self.write_frames(data[start : start + MAX_PACKET_SIZE])
        elif frame_type == FrameType.PING:
            self.write_sealed_frame(FrameType.PONG)
        elif frame_type == FrameType.RECEIPT_REQUEST:
            values = replica.delay_ms.to_bytes(2, "little") + bytes([replica.report_share])
            self.write_sealed_frame(FrameType.RECEIPT, body + values)
        elif frame_type == FrameType.INPUT:
            device, generation, kind, *fields = INPUT_HEADER.unpack_from(body)
            sent = Input(
                device, generation, InputKind(kind), *fields, body[INPUT_HEADER.size : -16]
            )
            replica.received.append((network.clock(), sent))
            if not replica.is_dropping:
                frame = network.answer_input(self.index, sent)
                time_ms = network.clock() + replica.execution_ms
                network.schedule_event(time_ms, lambda: self.write_sealed_frame(*frame))


class SimulatedNetwork:
    """Devices 0 to 3 are sensors, and 6 is a dispatcher."""

    def __init__(self, monkeypatch, one_way_ms=5, kbit_per_s=100_000, cluster=CLUSTER):
        self.clock, self.kbit_per_s = ManualClock(), kbit_per_s
        self.replicas = [MockReplica(one_way_ms) for _ in range(7)]
        self.outage_end_ms, self.counts, self.counter = 0, Counter(), itertools.count()
        self._events, self._busy_until_ms, self._keys, self._heights = [], [0, 0], {}, {}
        monkeypatch.setattr("vumara.connection.socket.socket", lambda _: SimulatedSocket(self))
        monkeypatch.setattr("vumara.client.selectors.DefaultSelector", lambda: self)
        monkeypatch.setattr("vumara.client.SESSION_WAIT_BUDGET_S", 0)
        replicas = tuple(
            dataclasses.replace(replica, address=("mock", index))
            for index, replica in enumerate(CLUSTER.replicas)
        )
        keys = {device: derive_keys(device) for device in range(7)}
        self.client = Client(dataclasses.replace(cluster, replicas=replicas), keys, self.clock)

    def register(self, socket, _, connection):
        self._keys[socket] = SimpleNamespace(fileobj=socket, data=connection)

    def unregister(self, socket):
        del self._keys[socket]

    def select(self, _):
        return [(key, selectors.EVENT_READ) for socket, key in self._keys.items() if socket.unread]

    def configure_replicas(self, indexes=range(7), **fields):
        for index, (name, value) in itertools.product(indexes, fields.items()):
            setattr(self.replicas[index], name, value)

    def schedule_event(self, time_ms, action):
        heapq.heappush(self._events, (time_ms, next(self.counter), action))

    def transmit_packet(self, socket, is_upstream, size, deliver):
        if socket.is_closed:
            return
        if self.clock() < self.outage_end_ms:
            arguments = (socket, is_upstream, size, deliver)
            self.schedule_event(self.outage_end_ms, lambda: self.transmit_packet(*arguments))
            return
        start_ms = max(self.clock(), self._busy_until_ms[is_upstream])
        end_ms = start_ms + 8 * (PACKET_HEADER_SIZE + size) / self.kbit_per_s
        self._busy_until_ms[is_upstream] = end_ms
        self.schedule_event(end_ms + socket.replica.one_way_ms, deliver)

    def answer_input(self, replica, sent):
        fields = {"height": self._heights.setdefault(sent, len(self._heights) + 1)}
        if sent.session == PROBE_SESSION:
            fields |= {"outcome": SessionOutcome.SESSION_MISMATCH, "session": 1}
        return sign_answer(
            replica, sent, APPLIED if sent.kind is InputKind.COMMAND else b"", **fields
        )

    def run_for(self, duration_ms, on_step=lambda: None):
        for _ in range(duration_ms // STEP_MS):
            on_step()
            self.client.poll()
            self.advance_clock(STEP_MS)

    def advance_clock(self, duration_ms):
        for _ in range(duration_ms // STEP_MS):
            self.clock.now_ms += STEP_MS
            while self._events and self._events[0][0] <= self.clock():
                heapq.heappop(self._events)[2]()

    def run_until(self, condition, timeout_ms):
        """Return how long `condition` took to hold."""
        started_ms = self.clock()
        while not condition():
            assert self.clock() < started_ms + timeout_ms, f"{timeout_ms=} expired: {self.counts}"
            self.run_for(STEP_MS)
        return self.clock() - started_ms

    def list_arrival_times_ms(self, replica, sent):
        return [time_ms for time_ms, each in self.replicas[replica].received if each == sent]
