"""A non-blocking TCP connection to one replica, with pings and reconnection.

No timeout discards what might still succeed on a slow network. A silent connection and a slow
handshake stay open beside their replacements, and the first to deliver a byte is kept.
"""

import contextlib
import errno
import logging
import os
import selectors
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass, field

from .config import Cluster, DeviceKeys
from .errors import EncodingError
from .keys import encode_key_requests, may_have_new_secret
from .seals import SealVerifier
from .transfer import MAX_SHORT_SIZE, CommandTransfer
from .wire import SUBSCRIBE_FRAME, FrameType, Input, InputKind, encode_frame, parse_hello, pop_frame

OVERDUE_MS = 150
"""After this time an unanswered input causes a ping, and an unanswered attempt another attempt."""
IDLE_PING_DELAY_MS = 20_000
PONG_TIMEOUT_MS = 200
"""A connection is suspected if its pong takes this much longer than its last round trip."""
MAX_ROUND_TRIP_MS = 1_000
LINK_TIMEOUT_MS = 3_000
"""How long a connection to a replica's former address may take for each link that it announced."""
MAX_ATTEMPT_RANK = 5
"""Attempt `n` replaces the last one with as many trailing zero bits in its number, up to this.

So attempts last from 2 to 32 intervals, and some suit any handshake of up to 4.8 s.
"""
READ_SIZE = 16_384
"""Bounds the work that one replica can cause before the other six are read."""
MAX_ANSWER_CREDIT = 4_096
"""The most answers to earlier inputs for which one poll reads a replica more than once."""
MIN_READ_COST = 8
"""A full read holds at least this many answers of a correct replica, so it spends as much."""
MAX_OUTPUT_SIZE = 16 << 20
ZERO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)


@dataclass
class _Stream:
    """A socket on which bytes have arrived."""

    socket: socket.socket
    input: bytearray
    output: bytearray
    waiting_since_ms: int | None
    """When the unanswered ping was sent, or the incomplete Hello began."""
    challenge: bytes | None = None
    is_suspected: bool = False
    requested_number: int = 0
    """The first link of the last request for links."""
    next_link_request_ms: int = 0
    """When that request may be repeated."""
    announced_number: int = 0
    """The highest number of a Link frame."""
    closes_at_ms: int | None = None
    """Present if the replica has moved: when the connection ends, unless the chain advances."""
    answer_credit: int = 0
    """The inputs that were sent, less the frames that were read."""
    seals: SealVerifier | None = None
    """Present from the first input on."""
    missing_keys: set[tuple[int, int]] = field(default_factory=set)
    """The devices and generations of the next KeyRequest."""
    key_request_count: int = 0
    """The KeyRequests that have had no response."""
    unanswered_ping_count: int = 0
    awaited_pong_count: int = 0
    """The pongs up to the one that follows the newest long command."""

    @property
    def is_transferring(self) -> bool:
        """Whether a long frame is crossing in either direction."""
        length = int.from_bytes(self.input[:2], "little")
        return self.awaited_pong_count > 0 or length > MAX_SHORT_SIZE

    def write_ping(self) -> None:
        """Append a Ping."""
        self.output += encode_frame(FrameType.PING)
        self.unanswered_ping_count += 1

    def write_transfer_ping(self) -> None:
        """Append the Ping whose Pong shows that the long command before it has arrived."""
        # A replica drops pongs above its limits, so those of the previous copy count as lost.
        self.unanswered_ping_count -= self.awaited_pong_count
        self.write_ping()
        self.awaited_pong_count = self.unanswered_ping_count

    def count_pong(self) -> None:
        """Record the response to the oldest Ping."""
        self.unanswered_ping_count = max(self.unanswered_ping_count - 1, 0)
        self.awaited_pong_count = max(self.awaited_pong_count - 1, 0)


class Connection:
    """Its failures are stored in `last_error`, and never raised."""

    def __init__(
        self,
        cluster: Cluster,
        replica: int,
        selector: selectors.BaseSelector,
        handle_frame: Callable[["Connection", int, bytes], None],
        handle_loss: Callable[[int], None],
    ) -> None:
        """`handle_frame` also gets an empty Hello when the replica has missed earlier inputs."""
        self.replica = replica
        self.last_error: str | None = None
        self.ready_since_ms = 0
        """When `is_ready` last became true. The replica may have missed the earlier inputs."""
        self._cluster = cluster
        self._selector = selector
        self._handle_frame = handle_frame
        self._handle_loss = handle_loss
        self._stream: _Stream | None = None
        self._attempts: dict[int, socket.socket] = {}
        self._attempt_count = 0
        self._connect_at_ms: int | None = None
        self._ping_at_ms = 0
        self._round_trip_ms = 0
        self._transfer = CommandTransfer()
        self._may_have_new_secret = may_have_new_secret(cluster, replica)
        # By device, the key that the replica has supplied under its newest public key.
        self._confirmed_keys: dict[int, bytes] = {}
        self._device_without_key: int | None = None

    @property
    def is_ready(self) -> bool:
        """Whether the replica has sent a valid Hello, and is not suspected."""
        stream = self._stream
        return stream is not None and stream.challenge is not None and not stream.is_suspected

    @property
    def seal_lag_ms(self) -> int:
        """A lower bound on the round trip. Unlike a ping, it measures a connection that is busy."""
        return self._stream.seals.lag_ms if self._stream and self._stream.seals else 0

    def request_seal(self, now_ms: int) -> None:
        """Renew the nonce if that is due, and ping unless a frame arrives soon."""
        stream = self._stream
        if stream and stream.seals and self.is_ready and len(stream.output) < MAX_OUTPUT_SIZE:
            stream.output += stream.seals.poll_nonce(now_ms)
            self._ping_at_ms = min(self._ping_at_ms, now_ms + OVERDUE_MS)

    def lacks_key(self, keys: DeviceKeys) -> bool:
        """Return whether the replica must supply a key before the device of `keys` can send."""
        is_confirmed = self._confirmed_keys.get(keys.device) == keys.keys[self.replica]
        return self._may_have_new_secret and not is_confirmed

    def confirm_key(self, keys: DeviceKeys) -> None:
        """Record that `keys` has the key of the replica's present master secret."""
        self._confirmed_keys[keys.device] = keys.keys[self.replica]
        if self._stream and self._stream.seals:
            self._stream.seals.update_keys(keys)

    def report_missing_key(self, device: int) -> None:
        """Record that the replica has no key that the file of `device` decrypts, and warn once."""
        if self.describe_missing_key() is None:
            self._device_without_key = device
            self._confirmed_keys.pop(device, None)
            logger = logging.getLogger("vumara")
            logger.warning("replica %d: %s", self.replica, self.describe_missing_key())

    def describe_missing_key(self) -> str | None:
        """Return the error that `report_missing_key` has recorded, until the key is supplied."""
        device = self._device_without_key
        if device is None or device in self._confirmed_keys:
            return None
        return (
            f"the key file of device={device} has no key for its master secret,"
            " so issue the file again"
        )

    def queue_input(self, sent: Input, keys: DeviceKeys, now_ms: int) -> None:
        """Queue `sent`, or drop it if the connection is down or full. Devices resend."""
        stream = self._stream
        if stream and stream.challenge and self.is_ready and len(stream.output) < MAX_OUTPUT_SIZE:
            if self.lacks_key(keys):
                stream.missing_keys.add((keys.device, keys.generation))
                self._ping_at_ms = min(self._ping_at_ms, now_ms + OVERDUE_MS)
                return
            if stream.seals is None:
                stream.seals = SealVerifier(self._cluster, self.replica, stream.challenge, keys)
                stream.output += stream.seals.poll_nonce(now_ms) + SUBSCRIBE_FRAME
            self.request_seal(now_ms)
            # Without a copy, the nonce and the next ping still keep the replica's vote valid.
            if sent.kind is InputKind.COMMAND:
                is_busy = stream.is_transferring or stream.seals.has_held_frames
                if not self._transfer.admit_copy(sent.header, stream.challenge, is_busy, now_ms):
                    return
            is_long = len(sent.payload) > MAX_SHORT_SIZE
            if is_long:
                stream.write_ping()
            stream.output += sent.encode_frame(keys.keys[self.replica], stream.challenge)
            stream.answer_credit = min(stream.answer_credit + 1, MAX_ANSWER_CREDIT)
            if is_long:
                stream.write_transfer_ping()

    def request_links(self, first_number: int, now_ms: int) -> None:
        """Ask for the links from `first_number` on.

        A replica drops requests above its limits, so one is repeated after the longest round trip.
        """
        if (stream := self._stream) and (
            stream.requested_number != first_number or now_ms >= stream.next_link_request_ms
        ):
            stream.requested_number = first_number
            stream.next_link_request_ms = now_ms + MAX_ROUND_TRIP_MS
            stream.output += encode_frame(
                FrameType.LINK_REQUEST, first_number.to_bytes(4, "little")
            )

    def follow_cluster(self, cluster: Cluster, now_ms: int) -> None:
        """Use the addresses of `cluster`, and reconnect if the replica has moved.

        A later link may move it back, so a connection that has announced one stays for as long as
        the chain advances.
        """
        old, new = (each.replicas[self.replica] for each in (self._cluster, cluster))
        self._cluster = cluster
        if self._stream and self._stream.seals:
            self._stream.seals.follow_cluster(cluster)
        if old.public_key != new.public_key:
            self._may_have_new_secret, self._confirmed_keys = True, {}
            self._handle_loss(self.replica)
            self._handle_frame(self, FrameType.HELLO, b"")
        stream = self._stream
        if old.address != new.address or (stream and stream.closes_at_ms is not None):
            if stream and stream.announced_number > cluster.configuration_number:
                stream.closes_at_ms = now_ms + LINK_TIMEOUT_MS
            else:
                self.close()

    def expire_votes(self, now_ms: int) -> bool:
        """Discard the replica's votes unless a seal is recent, and return whether they count."""
        seals = self._stream.seals if self._stream else None
        if seals is None or seals.expiry_ms is None:
            return False
        if now_ms >= seals.expiry_ms:
            seals.expiry_ms = None
            self._handle_loss(self.replica)
        return seals.expiry_ms is not None

    def write_output(self, now_ms: int) -> None:
        """Connect or ping if that is due, and write what the socket accepts."""
        stream = self._stream
        if (stream is None or stream.is_suspected) and (
            self._connect_at_ms is None or now_ms >= self._connect_at_ms
        ):
            self._start_attempt(now_ms)
        if stream is None:
            return
        if stream.missing_keys:
            # Every answer needs the key of the seals, whose device may be idle.
            seal_names = stream.seals.unproven_names if stream.seals else set()
            for frame in encode_key_requests([*seal_names, *(stream.missing_keys - seal_names)]):
                stream.output += frame
                stream.key_request_count += 1
            stream.missing_keys.clear()
        if stream.waiting_since_ms is None and now_ms >= self._ping_at_ms:
            stream.write_ping()
            stream.waiting_since_ms = now_ms
        try:
            if stream.output:
                with contextlib.suppress(BlockingIOError):
                    del stream.output[: stream.socket.send(stream.output)]
        except OSError as error:
            self._discard_socket(stream.socket, str(error))

    def read_input(self, readable: object, now_ms: int) -> bool:
        """Read once from the socket `readable`, and pass each complete frame to the handler.

        Returns whether answers to this connection's inputs may still be waiting in the socket.
        """
        source = next((found for found in self._list_sockets() if found is readable), None)
        if source is None:
            return False
        try:
            data = source.recv(READ_SIZE)
            if not data:
                raise ConnectionError("the replica closed the connection; check the device keys")
            stream, frame_count = self._keep_socket(source, now_ms), 0
            self._transfer.record_response(now_ms, stream.is_transferring)
            stream.input += data
            while stream is self._stream and (frame := pop_frame(stream.input)):
                frame_count += frame[0] != FrameType.SEAL
                self._receive_frame(stream, *frame, now_ms)
        except BlockingIOError:
            return False
        except (OSError, EncodingError) as error:
            self._discard_socket(source, str(error))
            return False
        is_full = len(data) == READ_SIZE
        cost = max(frame_count, MIN_READ_COST * is_full)
        stream.answer_credit = max(stream.answer_credit - cost, 0)
        return is_full and stream.answer_credit > 0

    def check_timeout(self, now_ms: int) -> None:
        """Suspect a connection whose Hello or Pong is overdue. Call this after reading."""
        stream, timeout_ms = self._stream, PONG_TIMEOUT_MS + self._round_trip_ms
        if stream and stream.closes_at_ms is not None and now_ms >= stream.closes_at_ms:
            self.close()
            return
        if stream is None or stream.waiting_since_ms is None:
            return
        if now_ms - stream.waiting_since_ms >= timeout_ms:
            if stream.is_transferring and not stream.is_suspected:
                if self._transfer.explains_silence(now_ms):
                    return
                self._transfer.was_interrupted = True
                # Closing then resets it, so that its unsent bytes do not delay its replacement.
                with contextlib.suppress(OSError):
                    stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, ZERO_LINGER)
            stream.is_suspected = True
            self.last_error = f"no frame within timeout_ms={timeout_ms}"

    def close(self) -> None:
        """Close the sockets and discard their buffers."""
        for closed in self._list_sockets():
            self._discard_socket(closed, self.last_error)

    def _list_sockets(self) -> list[socket.socket]:
        return [*self._attempts.values(), *([self._stream.socket] if self._stream else [])]

    def _discard_socket(self, closed: socket.socket, error: str | None) -> None:
        if self._stream and self._stream.socket is closed:
            self._stream = None
            self._handle_loss(self.replica)
        self._attempts = {rank: kept for rank, kept in self._attempts.items() if kept is not closed}
        self._selector.unregister(closed)
        closed.close()
        self.last_error = error

    def _keep_socket(self, kept: socket.socket, now_ms: int) -> _Stream:
        """Make `kept` the connection, and close every other socket."""
        if self._stream is None or self._stream.socket is not kept:
            for closed in self._list_sockets():
                if closed is not kept:
                    self._discard_socket(closed, self.last_error)
            self._attempts.clear()
            self._stream = _Stream(kept, bytearray(), bytearray(), now_ms)
        return self._stream

    def _start_attempt(self, now_ms: int) -> None:
        number = self._attempt_count | 1 << MAX_ATTEMPT_RANK
        rank = (number & -number).bit_length() - 1
        self._attempt_count += 1
        self._connect_at_ms = now_ms + OVERDUE_MS
        if rank in self._attempts:
            self._discard_socket(self._attempts[rank], "no Hello before the attempt was replaced")
        address = self._cluster.replicas[self.replica].address
        try:
            attempt = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
            self._selector.register(attempt, selectors.EVENT_READ, self)
            self._attempts[rank] = attempt
            attempt.setblocking(False)
            attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # The source port may be that of a replica on this host, which must be able to restart.
            attempt.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            code = attempt.connect_ex(address)
            if code not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
                raise OSError(code, os.strerror(code))
        except OSError as error:
            self.last_error = str(error)
            if rank in self._attempts:
                self._discard_socket(self._attempts[rank], self.last_error)

    def _receive_frame(self, stream: _Stream, frame_type: int, body: bytes, now_ms: int) -> None:
        if (stream.challenge is None) != (frame_type == FrameType.HELLO):
            raise EncodingError(f"frame type={frame_type}: Hello must be the first frame, once")
        if frame_type == FrameType.HELLO:
            stream.challenge = parse_hello(self._cluster, self.replica, body)
        elif stream.waiting_since_ms is not None:
            self._round_trip_ms = min(now_ms - stream.waiting_since_ms, MAX_ROUND_TRIP_MS)
        elif self._ping_at_ms <= now_ms + OVERDUE_MS:
            input_sent_ms = self._ping_at_ms - OVERDUE_MS
            self._round_trip_ms = min(self._round_trip_ms, now_ms - input_sent_ms)
        if frame_type == FrameType.PONG:
            stream.count_pong()
        for attempt in list(self._attempts.values()):
            self._discard_socket(attempt, None)
        was_suspected, stream.is_suspected = stream.is_suspected, False
        self.last_error = stream.waiting_since_ms = None
        self._attempt_count = 0
        self._ping_at_ms = now_ms + IDLE_PING_DELAY_MS
        if was_suspected or frame_type == FrameType.HELLO:
            self.ready_since_ms = now_ms
        if was_suspected and frame_type != FrameType.HELLO:
            self._handle_frame(self, FrameType.HELLO, b"")
        if frame_type == FrameType.LINK:
            number = int.from_bytes(body[:4], "little")
            stream.announced_number = max(stream.announced_number, number)
        if frame_type == FrameType.KEY_RESPONSE:
            if stream.key_request_count == 0:
                raise EncodingError("KeyResponse follows no KeyRequest")
            stream.key_request_count -= 1
        if frame_type in (FrameType.HELLO, FrameType.LINK, FrameType.KEY_RESPONSE):
            self._handle_frame(self, frame_type, body)
        elif stream.seals:
            self._receive_sealed_frame(stream, stream.seals, (frame_type, body), now_ms)

    def _receive_sealed_frame(
        self, stream: _Stream, seals: SealVerifier, frame: tuple[int, bytes], now_ms: int
    ) -> None:
        if frame[0] == FrameType.SEAL:
            seals.record_seal(frame[1])
        elif frame[0] == FrameType.KEY_PROOF:
            seals.verify_key_proof(frame[1])
        else:
            for admitted in seals.admit_frame(*frame, now_ms, stream.output):
                self._handle_frame(self, *admitted)
            if seals.is_behind:
                self.request_links(self._cluster.configuration_number + 1, now_ms)
