"""A non-blocking TCP connection to one replica, with pings and reconnection."""

import contextlib
import errno
import os
import selectors
import socket
from collections.abc import Callable

from .config import Cluster, DeviceKeys
from .errors import EncodingError
from .wire import FrameType, Input, encode_frame, parse_hello, pop_frame

PING_DELAY_MS = 150
IDLE_PING_DELAY_MS = 20_000
RECONNECT_DELAY_MS = 100
# A short timeout notices a healed network quickly, but would never succeed on a slow one. So one
# overdue attempt stays open beside its replacements, and the first to receive data is used.
HANDSHAKE_TIMEOUT_MS = 400
OVERDUE_TIMEOUT_MS = 3_000
MIN_PONG_TIMEOUT_MS = 400
# This bounds the work that one replica can cause before the other six are read.
READ_SIZE = 16_384
MAX_OUTPUT_SIZE = 16 << 20


class Connection:
    """Its failures are stored in `last_error`, and never raised."""

    def __init__(
        self,
        cluster: Cluster,
        replica: int,
        selector: selectors.BaseSelector,
        handle_frame: Callable[["Connection", int, bytes], None],
    ) -> None:
        self.replica = replica
        self.last_error: str | None = None
        self._cluster = cluster
        self._selector = selector
        self._handle_frame = handle_frame
        self._socket: socket.socket | None = None
        self._overdue_socket: socket.socket | None = None
        self._overdue_since_ms = 0
        self._challenge: bytes | None = None
        self._input = bytearray()
        self._output = bytearray()
        self._pong_timeout_ms = MIN_PONG_TIMEOUT_MS
        self._connect_at_ms: int | None = None
        self._ping_at_ms = 0
        self._waiting_since_ms: int | None = None

    @property
    def is_ready(self) -> bool:
        """Whether the replica has sent a valid Hello."""
        return self._challenge is not None

    def queue_input(self, sent: Input, keys: DeviceKeys, now_ms: int) -> None:
        """Queue `sent`, or drop it if the connection is down or full. Devices resend."""
        if self._challenge is not None and len(self._output) < MAX_OUTPUT_SIZE:
            self._output += sent.encode_frame(keys.keys[self.replica], self._challenge)
            self._ping_at_ms = min(self._ping_at_ms, now_ms + PING_DELAY_MS)

    def write_output(self, now_ms: int) -> None:
        """Connect or ping if that is due, and write what the socket accepts."""
        try:
            if self._socket is None:
                if self._connect_at_ms is None or now_ms >= self._connect_at_ms:
                    self._open_socket(now_ms)
                return
            if self._waiting_since_ms is None and now_ms >= self._ping_at_ms:
                self._output += encode_frame(FrameType.PING)
                self._waiting_since_ms = now_ms
            if self._output:
                with contextlib.suppress(BlockingIOError):
                    del self._output[: self._socket.send(self._output)]
        except OSError as error:
            self._record_failure(str(error), now_ms)

    def read_input(self, readable: object, now_ms: int) -> None:
        """Read once from the socket `readable`, and pass each complete frame to the handler."""
        if readable is self._overdue_socket:
            self._close_current_socket()
            self._socket, self._overdue_socket = self._overdue_socket, None
            self._waiting_since_ms = self._overdue_since_ms
        if self._socket is None or readable is not self._socket:
            return
        try:
            data = self._socket.recv(READ_SIZE)
            if not data:
                raise ConnectionError("the replica closed the connection; check the device keys")
            self._input += data
            while frame := pop_frame(self._input):
                self._receive_frame(*frame, now_ms)
        except BlockingIOError:
            return
        except (OSError, EncodingError) as error:
            self._record_failure(str(error), now_ms)

    def check_timeout(self, now_ms: int) -> None:
        """Close a connection whose Hello or Pong is overdue. Call this after reading."""
        if now_ms - self._overdue_since_ms >= OVERDUE_TIMEOUT_MS:
            self._close_overdue_socket()
        since_ms = self._waiting_since_ms
        timeout_ms = self._pong_timeout_ms if self.is_ready else HANDSHAKE_TIMEOUT_MS
        if since_ms is None or now_ms - since_ms < timeout_ms:
            return
        if not self.is_ready and not self._input and self._overdue_socket is None:
            self._overdue_socket, self._socket = self._socket, None
            self._overdue_since_ms = since_ms
        self._record_failure(f"no frame within timeout_ms={timeout_ms}", now_ms)

    def close(self) -> None:
        """Close the sockets and discard their buffers."""
        self._close_current_socket()
        self._close_overdue_socket()

    def _close_socket(self, closed: socket.socket | None) -> None:
        if closed is not None:
            self._selector.unregister(closed)
            closed.close()

    def _close_overdue_socket(self) -> None:
        self._close_socket(self._overdue_socket)
        self._overdue_socket = None

    def _close_current_socket(self) -> None:
        self._close_socket(self._socket)
        self._socket = self._challenge = self._waiting_since_ms = None
        self._input.clear()
        self._output.clear()

    def _open_socket(self, now_ms: int) -> None:
        address = self._cluster.replicas[self.replica].address
        self._socket = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
        self._selector.register(self._socket, selectors.EVENT_READ, self)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._waiting_since_ms = now_ms
        code = self._socket.connect_ex(address)
        if code not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
            raise OSError(code, os.strerror(code))

    def _receive_frame(self, frame_type: int, body: bytes, now_ms: int) -> None:
        if self.is_ready == (frame_type == FrameType.HELLO):
            raise EncodingError(f"frame type={frame_type}: Hello must be the first frame, once")
        if frame_type == FrameType.HELLO:
            self._challenge = parse_hello(self._cluster, self.replica, body)
            self.last_error = None
            self._close_overdue_socket()
            # An overdue attempt may have spanned a partition, so it counts as one that just met
            # its timeout.
            handshake_ms = min(now_ms - (self._waiting_since_ms or now_ms), HANDSHAKE_TIMEOUT_MS)
            self._pong_timeout_ms = max(MIN_PONG_TIMEOUT_MS, 4 * handshake_ms)
        self._waiting_since_ms = None
        self._ping_at_ms = now_ms + IDLE_PING_DELAY_MS
        self._handle_frame(self, frame_type, body)

    def _record_failure(self, message: str, now_ms: int) -> None:
        self._close_current_socket()
        self.last_error = message
        self._connect_at_ms = now_ms + RECONNECT_DELAY_MS
