"""Decides from which replicas a client fetches a statement. This module performs no I/O.

Seven copies of a manifest would share a thin link. Of 3 replicas one is correct, so no timeout has
to tell a liar from a slow link.
"""

from dataclasses import dataclass, field

from .statements import add_part
from .voter import QUORUM_SIZE

MAX_TURN_MS = 60_000
"""How long a transfer keeps another waiting, so that more than 2 liars only delay the others."""
IDLE_TIMEOUT_MS = 3_000
"""How long all transfers may be silent."""
MAX_SILENCE_MS = 20_000
"""How long one may be silent while a part is incomplete, or while others fill the link."""


@dataclass
class _Turn:
    started_ms: int
    progress_ms: int
    """When a part was last requested, or bytes arrived."""
    is_request_due: bool = True


@dataclass
class Transfers:
    """The incomplete statements of one client, which outlast their connections."""

    _parts: dict[int, bytearray] = field(default_factory=dict)
    _turns: dict[int, _Turn] = field(default_factory=dict)
    _queue: list[int] = field(default_factory=list)
    _received_ms: int = 0

    def discard_parts(self) -> None:
        """Start again, because the client has accepted a statement."""
        self._parts, self._turns, self._queue = {}, {}, []

    def has_parts(self, replica: int) -> bool:
        """Return whether `replica` has sent the start of a statement."""
        return bool(self._parts.get(replica))

    def queue_replica(self, replica: int) -> None:
        """Let `replica`, which is connected and has a statement, wait for a turn."""
        if replica not in self._turns and replica not in self._queue:
            self._queue.append(replica)

    def remove_replica(self, replica: int) -> None:
        """End the turn or the wait of `replica`, and keep its parts."""
        self._turns.pop(replica, None)
        self._queue = [each for each in self._queue if each != replica]

    def poll_offset(self, replica: int, now_ms: int) -> int | None:
        """Return the offset of the part that must be requested from `replica` now, if any."""
        if replica in self._queue:
            count = sum(now_ms < turn.started_ms + MAX_TURN_MS for turn in self._turns.values())
            if count + self._queue.index(replica) < QUORUM_SIZE:
                self._queue.remove(replica)
                self._turns[replica] = _Turn(now_ms, now_ms)
        turn = self._turns.get(replica)
        if turn is None or not turn.is_request_due:
            return None
        turn.is_request_due, turn.progress_ms = False, now_ms
        return len(self._parts.get(replica, b""))

    def record_bytes(self, replica: int, now_ms: int) -> None:
        """Note that bytes have arrived from `replica`."""
        if turn := self._turns.get(replica):
            turn.progress_ms = self._received_ms = now_ms

    def is_overdue(self, replica: int, has_partial_frame: bool, now_ms: int) -> bool:
        """Return whether the connection to `replica` has a turn, and must be replaced."""
        if (turn := self._turns.get(replica)) is None:
            return False
        is_idle = now_ms >= max(turn.progress_ms, self._received_ms) + IDLE_TIMEOUT_MS
        return now_ms >= turn.progress_ms + MAX_SILENCE_MS or (is_idle and not has_partial_frame)

    def add_part(self, replica: int, body: bytes) -> bytes | None:
        """Add a RecoveryPart, and return the statement that it completes.

        A part that continues a discarded statement is ignored. Raises `EncodingError`.
        """
        received = self._parts.pop(replica, bytearray())
        if not received and any(body[4:8]):
            return None
        if add_part(received, body):
            self.remove_replica(replica)
            return bytes(received)
        self._parts[replica] = received
        self.queue_replica(replica)
        if turn := self._turns.get(replica):
            turn.is_request_due = True
        return None
