"""A non-blocking TCP connection to one replica, with receipts and reconnection.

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
from .flow import (
    MAX_PRIORITY_DELAY_MS,
    MAX_ROUND_TRIP_MS,
    RESEND_MARGIN_MS,
    Copies,
    Receipt,
    RoundTrips,
)
from .keys import encode_key_requests, may_have_new_secret
from .seals import SealVerifier
from .statements import encode_recovery_request
from .transfers import Transfers
from .wire import (
    RECEIPT_REQUEST,
    SUBSCRIBE_FRAME,
    FrameType,
    Input,
    InputKind,
    encode_frame,
    find_later_epoch,
    find_sender,
    parse_hello,
    parse_receipt,
    pop_frame,
)

OVERDUE_MS = 150
"""Silence for this time plus a round trip, after an input, causes a request for a receipt."""
IDLE_REQUEST_DELAY_MS = 20_000
RECEIPT_TIMEOUT_MS = 200
"""A connection is suspected if a request has no response for this time plus two round trips."""
MIN_REQUEST_INTERVAL_MS = 100
REQUEST_SLACK_MS = 50
"""A request is this much later than needed, since its round trip may exceed the last."""
REQUEST_REPEAT_MS = 3_000
"""A replica drops requests for receipts above its limits."""
MAX_UNREQUESTED_INPUT_COUNT = 256
LINK_REQUEST_INTERVAL_MS = 1_000
MAX_READ_DELAY_MS = 40
"""Of a pause between two polls, at most this much counts toward a round trip."""
MAX_SHORT_SIZE = 1_024
"""A payload or frame with more bytes than this is long."""
TRANSFER_TIMEOUT_MS = 20_000
"""7 copies of the longest frame take 17.5 s at 64 kbit/s."""
LINK_TIMEOUT_MS = 3_000
"""How long a connection to a replica's former address may take for each link that it announced."""
MAX_ATTEMPT_RANK = 5
"""Attempt `n` replaces the last one with as many trailing zero bits in its number, up to this.

So attempts last from 2 to 32 intervals, and some suit any handshake of up to 4.8 s.
"""
MAX_HANDSHAKE_MS = 60_000
"""The lifetime of an attempt of the highest rank, which outlasts a thin link's full queues."""
SINGLE_ATTEMPT_MS = OVERDUE_MS << MAX_ATTEMPT_RANK
"""How long the only attempt of a connection without `has_concurrent_attempts` lasts."""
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
    silent_since_ms: int | None
    """Present while a receipt or the rest of the Hello is awaited."""
    challenge: bytes | None = None
    announced_epoch: int | None = None
    """Present instead of `challenge` if the Hello has a later epoch, or another replica."""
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
    receipt: Receipt | None = None
    receipt_round_trip_ms: int = 0
    request_at_ms: int = 0
    """When silence causes a request for a receipt."""
    requested_ms: int | None = None
    """When the oldest unanswered request was written."""
    last_requested_ms: int | None = None
    unrequested_input_count: int = 0
    has_shown_certificate: bool = False
    is_late: bool = False
    """The request queues, so the connection gets no unchanged reports."""
    long_copy_ms: int | None = None
    """When a long input was written that no receipt has covered."""

    @property
    def is_transferring(self) -> bool:
        """Whether a long frame is crossing in either direction."""
        length = int.from_bytes(self.input[:2], "little")
        return self.long_copy_ms is not None or length > MAX_SHORT_SIZE


class Connection:
    """Its failures are stored in `last_error`, and never raised."""

    def __init__(
        self,
        cluster: Cluster,
        replica: int,
        selector: selectors.BaseSelector,
        handle_frame: Callable[["Connection", int, bytes], None],
        handle_loss: Callable[[int], None],
        round_trips: RoundTrips,
        transfers: Transfers | None = None,
    ) -> None:
        """`handle_frame` also gets an empty Hello when the replica has missed earlier inputs.

        For a RecoveryPart it gets the whole statement.
        """
        self.replica = replica
        self.last_error: str | None = None
        self._ready_since_ms = 0
        self._cluster = cluster
        self._selector = selector
        self._handle_frame = handle_frame
        self._handle_loss = handle_loss
        self._stream: _Stream | None = None
        self._attempts: dict[int, socket.socket] = {}
        self._attempt_times_ms: dict[socket.socket, int] = {}
        self._attempt_count = 0
        self.has_concurrent_attempts = True
        """Otherwise it needs one descriptor while it dials, and returns later after an outage."""
        self._connect_at_ms: int | None = None
        self._round_trips = round_trips
        self._transfers = transfers or Transfers()
        self._shortest_round_trip_ms = MAX_ROUND_TRIP_MS
        self._checked_ms: int | None = None
        self._receipt_required_ms: int | None = None
        self._former_address: tuple[str, int] | None = None
        # The header of the newest command, and when it was last written.
        self._command_header, self._command_sent_ms = b"", 0
        # A connection was suspected during a long frame of that command. If the replica responds
        # afterwards, the link is slow, and another replacement would only restart the frame.
        self._was_interrupted = False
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
    def receipt(self) -> Receipt | None:
        """The newest receipt of the ready connection."""
        return self._stream.receipt if self._stream and self.is_ready else None

    @property
    def is_verified(self) -> bool:
        """Whether it is ready, and has answered a request since the last `require_receipt`."""
        required_ms, receipt = self._receipt_required_ms, self.receipt
        if required_ms is None:
            return self.is_ready
        return receipt is not None and receipt.requested_ms >= required_ms

    def require_receipt(self, now_ms: int | None) -> None:
        """Make `is_verified` need a receipt requested from `now_ms` on, or none for `None`."""
        self._receipt_required_ms = now_ms

    @property
    def seal_name(self) -> tuple[int, int] | None:
        """The device and generation whose key seals the connection, once it has one."""
        return self._stream.seals.key_name if self._stream and self._stream.seals else None

    def compute_horizon_ms(self, is_unchanged: bool) -> int | None:
        """Return the time before which an unanswered input was lost, if a receipt shows one."""
        if (receipt := self.receipt) is None:
            return None
        horizon_ms = receipt.compute_horizon_ms(is_unchanged)
        return horizon_ms if horizon_ms > self._ready_since_ms else None

    def has_copy(self, copies: Copies) -> bool:
        """Return whether the present connection got one of `copies`."""
        copy = copies.get(self.replica)
        return copy is not None and self._stream is not None and copy[0] == self._stream.challenge

    def is_copy_queued(self, copies: Copies) -> bool:
        """Return whether the replica may not yet have read this connection's copy."""
        receipt = self.receipt
        return self.has_copy(copies) and (
            receipt is None or receipt.requested_ms <= copies[self.replica][1]
        )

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

    def queue_input(self, sent: Input, keys: DeviceKeys, copies: Copies, now_ms: int) -> None:
        """Queue `sent` and record that in `copies`, unless the connection is down or full."""
        stream = self._stream
        if not (stream and stream.challenge) or stream.is_suspected:
            return
        if len(stream.output) >= MAX_OUTPUT_SIZE or (stream.is_late and sent.is_unchanged):
            return
        overdue_ms = now_ms + OVERDUE_MS + self._get_round_trip_ms()
        stream.request_at_ms = min(stream.request_at_ms, overdue_ms)
        if self.lacks_key(keys):
            stream.missing_keys.add((keys.device, keys.generation))
            return
        if stream.seals is None:
            stream.seals = SealVerifier(self._cluster, self.replica, stream.challenge, keys)
            stream.output += stream.seals.poll_nonce(now_ms) + SUBSCRIBE_FRAME
        stream.output += stream.seals.poll_nonce(now_ms)
        stream.output += sent.encode_frame(keys.keys[self.replica], stream.challenge)
        stream.answer_credit = min(stream.answer_credit + 1, MAX_ANSWER_CREDIT)
        stream.unrequested_input_count += 1
        copies[self.replica] = (stream.challenge, now_ms)
        if sent.kind is InputKind.COMMAND:
            self._was_interrupted &= sent.header == self._command_header
            self._command_header, self._command_sent_ms = sent.header, now_ms
        if len(sent.payload) > MAX_SHORT_SIZE:
            stream.long_copy_ms = now_ms

    def request_links(self, first_number: int, now_ms: int) -> None:
        """Ask for the links from `first_number` on.

        A replica drops requests above its limits, so one is repeated after an interval.
        """
        if (stream := self._stream) and (
            stream.requested_number != first_number or now_ms >= stream.next_link_request_ms
        ):
            stream.requested_number = first_number
            stream.next_link_request_ms = now_ms + LINK_REQUEST_INTERVAL_MS
            stream.output += encode_frame(
                FrameType.LINK_REQUEST, first_number.to_bytes(4, "little")
            )

    def show_certificate(self, frame: bytes) -> None:
        """Queue the response to a History frame, unless the connection has had one."""
        if (stream := self._stream) and not stream.has_shown_certificate:
            stream.has_shown_certificate = True
            stream.output += frame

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

    def follow_statement(self, cluster: Cluster) -> None:
        """Ask for the statement after `cluster`, on a new connection if that begins an epoch."""
        stream, is_new_epoch = self._stream, cluster.epoch != self._cluster.epoch
        self._cluster = cluster
        if is_new_epoch:
            self._may_have_new_secret = may_have_new_secret(cluster, self.replica)
            self._confirmed_keys, self._device_without_key = {}, None
        if stream and (stream.announced_epoch or 0) > cluster.epoch:
            stream.closes_at_ms = None
            self._transfers.queue_replica(self.replica)
        elif is_new_epoch:
            self.close()
        elif stream and stream.challenge:
            stream.output += encode_recovery_request(cluster)

    def redial_replica(self, former_address: tuple[str, int] | None) -> None:
        """Dial `former_address`, or the present one. A connection of a later epoch stays."""
        self._former_address = former_address
        if not (self._stream and (self._stream.announced_epoch or 0) > self._cluster.epoch):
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

    def write_output(self, now_ms: int, unanswered_ms: int | None = None) -> None:
        """Connect or request a receipt if that is due, and write what the socket accepts.

        `unanswered_ms` is the earliest time that a horizon must pass to cause a resend.
        """
        stream = self._stream
        if (stream is None or stream.is_suspected) and (
            self._connect_at_ms is None or now_ms >= self._connect_at_ms
        ):
            self._start_attempt(now_ms)
        if stream is None:
            return
        if (offset := self._transfers.poll_offset(self.replica, now_ms)) is not None:
            is_full = len(stream.output) >= MAX_OUTPUT_SIZE
            stream.output += b"" if is_full else encode_recovery_request(self._cluster, offset)
        if stream.missing_keys:
            # Every answer needs the key of the seals, whose device may be idle.
            seal_names = stream.seals.unproven_names if stream.seals else set()
            for frame in encode_key_requests([*seal_names, *(stream.missing_keys - seal_names)]):
                stream.output += frame
                stream.key_request_count += 1
            stream.missing_keys.clear()
        if stream.requested_ms is not None:
            if now_ms >= (stream.last_requested_ms or 0) + REQUEST_REPEAT_MS:
                self._request_receipt(stream, now_ms)
        elif stream.challenge and (
            now_ms >= stream.request_at_ms
            or (self._receipt_required_ms is not None and not self.is_verified)
            or stream.unrequested_input_count >= MAX_UNREQUESTED_INPUT_COUNT
            or (unanswered_ms is not None and self._could_show_loss(stream, unanswered_ms, now_ms))
        ):
            self._request_receipt(stream, now_ms)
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
            if stream.silent_since_ms is not None:
                stream.silent_since_ms = now_ms
            self._transfers.record_bytes(self.replica, now_ms)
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
        """Suspect a connection whose Hello or receipt is overdue. Call this after reading."""
        stream, self._checked_ms = self._stream, now_ms
        if stream and (
            (stream.closes_at_ms is not None and now_ms >= stream.closes_at_ms)
            or self._transfers.is_overdue(self.replica, stream.is_transferring, now_ms)
        ):
            self.close()
            return
        if stream is None or stream.silent_since_ms is None or stream.is_suspected:
            return
        if stream.requested_ms is not None:
            late_ms = stream.requested_ms + OVERDUE_MS + 3 * self._shortest_round_trip_ms
            stream.is_late = now_ms >= late_ms
        timeout_ms = RECEIPT_TIMEOUT_MS + 2 * self._get_round_trip_ms()
        if now_ms - stream.silent_since_ms < timeout_ms:
            return
        if stream.is_transferring:
            if self._was_interrupted and now_ms < self._command_sent_ms + TRANSFER_TIMEOUT_MS:
                return
            self._was_interrupted = True
            # Closing then resets it, so that its unsent bytes do not delay its replacement.
            with contextlib.suppress(OSError):
                stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, ZERO_LINGER)
        stream.is_suspected = True
        self.last_error = f"no frame within timeout_ms={timeout_ms}"

    def close(self) -> None:
        """Close the sockets and discard their buffers."""
        for closed in self._list_sockets():
            self._discard_socket(closed, self.last_error)

    def close_inherited_sockets(self) -> None:
        """Close a forked process's descriptors. Unregistering them would affect the parent too."""
        for inherited in self._list_sockets():
            inherited.close()

    def _get_round_trip_ms(self) -> int:
        round_trips = self._round_trips
        return max(round_trips.round_trip_ms, round_trips.get_sample_ms(self.replica))

    def _measure_round_trip(self, sent_ms: int, now_ms: int) -> int:
        """Record the time since `sent_ms`, without that for which the response lay unread."""
        if self._checked_ms is not None:
            now_ms = min(now_ms, max(self._checked_ms, sent_ms) + MAX_READ_DELAY_MS)
        self._record_round_trip(now_ms - sent_ms)
        return now_ms - sent_ms

    def _record_round_trip(self, sample_ms: int) -> None:
        self._round_trips.record_sample(self.replica, sample_ms)
        self._shortest_round_trip_ms = min(self._shortest_round_trip_ms, sample_ms)

    def _could_show_loss(self, stream: _Stream, sent_ms: int, now_ms: int) -> bool:
        """Return whether the horizon of a request at `now_ms` would probably pass `sent_ms`."""
        last_ms, receipt = stream.last_requested_ms, stream.receipt
        if last_ms is not None and now_ms < last_ms + MIN_REQUEST_INTERVAL_MS:
            return False
        wait_ms = self._round_trips.get_sample_ms(self.replica) + RESEND_MARGIN_MS
        wait_ms += min(receipt.delay_ms, MAX_PRIORITY_DELAY_MS) if receipt else 0
        return now_ms >= max(sent_ms, self._ready_since_ms) + wait_ms + REQUEST_SLACK_MS

    def _request_receipt(self, stream: _Stream, now_ms: int) -> None:
        if stream.seals:
            stream.output += stream.seals.poll_nonce(now_ms)
        stream.output += encode_frame(FrameType.RECEIPT_REQUEST, RECEIPT_REQUEST.pack(now_ms))
        stream.last_requested_ms, stream.unrequested_input_count = now_ms, 0
        stream.request_at_ms = now_ms + IDLE_REQUEST_DELAY_MS
        if stream.requested_ms is None:
            stream.requested_ms = stream.silent_since_ms = now_ms

    def _receive_receipt(self, stream: _Stream, body: bytes, now_ms: int) -> None:
        """It needs no seal: whoever can forge it can also drop frames, and it grants nothing."""
        requested_ms, delay_ms, report_share = parse_receipt(body)
        first_ms, last_ms = stream.requested_ms, stream.last_requested_ms
        if first_ms is None or last_ms is None or not first_ms <= requested_ms <= last_ms:
            raise EncodingError(f"Receipt has timestamp={requested_ms}, which no request awaits")
        expected_ms = self._round_trips.get_sample_ms(self.replica)
        sample_ms = self._measure_round_trip(requested_ms, now_ms)
        queue_ms = max(sample_ms, stream.receipt_round_trip_ms) - self._shortest_round_trip_ms
        stream.receipt = Receipt(requested_ms, now_ms, queue_ms, delay_ms, report_share)
        stream.receipt_round_trip_ms, stream.is_late = sample_ms, False
        if stream.long_copy_ms is not None and requested_ms > stream.long_copy_ms:
            stream.long_copy_ms = None
        if requested_ms < last_ms:
            stream.requested_ms = requested_ms + 1
        else:
            stream.requested_ms = stream.silent_since_ms = None
        if sample_ms >= RECEIPT_TIMEOUT_MS + 2 * expected_ms:
            # Only another request tells an outage from a queue.
            stream.request_at_ms = now_ms

    def _list_sockets(self) -> list[socket.socket]:
        return [*self._attempts.values(), *([self._stream.socket] if self._stream else [])]

    def _discard_socket(self, closed: socket.socket, error: str | None) -> None:
        if self._stream and self._stream.socket is closed:
            self._stream = None
            self._transfers.remove_replica(self.replica)
            self._handle_loss(self.replica)
        self._attempts = {rank: kept for rank, kept in self._attempts.items() if kept is not closed}
        self._attempt_times_ms.pop(closed, None)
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
            stream = self._stream = _Stream(kept, bytearray(), bytearray(), now_ms)
            started_ms = self._attempt_times_ms.pop(kept, now_ms)
            # A slow handshake may have waited for an outage to end, so a request measures again.
            is_slow = self._measure_round_trip(started_ms, now_ms) >= RECEIPT_TIMEOUT_MS
            stream.request_at_ms = now_ms + (0 if is_slow else IDLE_REQUEST_DELAY_MS)
        return self._stream

    def _start_attempt(self, now_ms: int) -> None:
        number = self._attempt_count | 1 << MAX_ATTEMPT_RANK
        rank = (number & -number).bit_length() - 1
        self._attempt_count += 1
        # Handshakes would keep a congested link full. An outage does not lengthen the queue.
        self._connect_at_ms = now_ms + OVERDUE_MS + self._round_trips.queue_ms
        if not self.has_concurrent_attempts:
            attempts = sorted(self._attempts.values(), key=self._attempt_times_ms.__getitem__)
            if attempts and now_ms < self._attempt_times_ms[attempts[-1]] + SINGLE_ATTEMPT_MS:
                attempts.pop()
            for attempt in attempts:
                self._discard_socket(attempt, "no Hello before the attempt was replaced")
            if self._attempts:
                return
        longest = self._attempts.get(rank) if rank == MAX_ATTEMPT_RANK else None
        if longest and now_ms < self._attempt_times_ms[longest] + MAX_HANDSHAKE_MS:
            rank -= 2
        if rank in self._attempts:
            self._discard_socket(self._attempts[rank], "no Hello before the attempt was replaced")
        address = self._former_address or self._cluster.replicas[self.replica].address
        try:
            attempt = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
            self._selector.register(attempt, selectors.EVENT_READ, self)
            self._attempts[rank], self._attempt_times_ms[attempt] = attempt, now_ms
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
        if frame_type == FrameType.RECOVERY_PART and (stream.challenge or stream.announced_epoch):
            self._receive_part(stream, body, now_ms)
        elif stream.announced_epoch is not None:
            if frame_type == FrameType.LINK and stream.announced_epoch == self._cluster.epoch:
                number = int.from_bytes(body[:4], "little")
                stream.announced_number = max(stream.announced_number, number)
                self._handle_frame(self, frame_type, body)
        elif (
            frame_type == FrameType.HELLO
            and not stream.challenge
            and (epoch := find_later_epoch(self._cluster, body))
        ):
            stream.announced_epoch, stream.silent_since_ms = epoch, None
            stream.is_suspected = False
            self._transfers.queue_replica(self.replica)
            self.last_error = f"it announces epoch={epoch}, but has sent no signed manifest of it"
        elif (
            frame_type == FrameType.HELLO
            and not stream.challenge
            and (sender := find_sender(self._cluster, body)) not in (None, self.replica)
        ):
            # Another replica may have moved to this address, which its links then show.
            stream.announced_epoch, stream.silent_since_ms = self._cluster.epoch, None
            stream.is_suspected, stream.closes_at_ms = False, now_ms + LINK_TIMEOUT_MS
            self.last_error = f"Hello has replica={sender}, expected {self.replica}"
        else:
            self._receive_epoch_frame(stream, frame_type, body, now_ms)

    def _receive_part(self, stream: _Stream, body: bytes, now_ms: int) -> None:
        if encoding := self._transfers.add_part(self.replica, body):
            if stream.announced_epoch is not None:
                # It ends unless the statement advances the client.
                stream.closes_at_ms = now_ms + LINK_TIMEOUT_MS
            self._handle_frame(self, FrameType.RECOVERY_PART, encoding)

    def _receive_epoch_frame(
        self, stream: _Stream, frame_type: int, body: bytes, now_ms: int
    ) -> None:
        if (stream.challenge is None) != (frame_type == FrameType.HELLO):
            raise EncodingError(f"frame type={frame_type}: Hello must be the first frame, once")
        if frame_type == FrameType.HELLO:
            stream.challenge = parse_hello(self._cluster, self.replica, body)
            stream.silent_since_ms = None
            if self._transfers.has_parts(self.replica):
                self._transfers.queue_replica(self.replica)
            else:
                stream.output += encode_recovery_request(self._cluster)
        elif frame_type == FrameType.RECEIPT:
            self._receive_receipt(stream, body, now_ms)
        if stream.is_suspected or frame_type == FrameType.HELLO:
            for attempt in list(self._attempts.values()):
                self._discard_socket(attempt, None)
            stream.is_suspected, self.last_error = False, None
            self._attempt_count, self._ready_since_ms = 0, now_ms
            self._handle_frame(self, FrameType.HELLO, b"")
        elif (
            frame_type not in (FrameType.SEAL, FrameType.RECEIPT) and stream.request_at_ms > now_ms
        ):
            stream.request_at_ms = now_ms + IDLE_REQUEST_DELAY_MS
        if frame_type == FrameType.LINK:
            number = int.from_bytes(body[:4], "little")
            stream.announced_number = max(stream.announced_number, number)
        if frame_type == FrameType.KEY_RESPONSE:
            if stream.key_request_count == 0:
                raise EncodingError("KeyResponse follows no KeyRequest")
            stream.key_request_count -= 1
        if frame_type in (FrameType.LINK, FrameType.KEY_RESPONSE, FrameType.HISTORY):
            self._handle_frame(self, frame_type, body)
        elif stream.seals and frame_type != FrameType.HELLO:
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
            age_ms = seals.nonce_age_ms
            if age_ms is not None and age_ms < self._round_trips.get_sample_ms(self.replica):
                self._record_round_trip(age_ms)
            if seals.is_behind:
                self.request_links(self._cluster.configuration_number + 1, now_ms)
