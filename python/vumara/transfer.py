"""Paces the copies of a command on a link where it, or its answer, takes seconds to cross.

Each copy causes another answer, and a ping queues behind both. So the usual resends and
replacements would add bytes faster than such a link carries them. This module performs no I/O.
"""

from dataclasses import dataclass

from .config import REPLICA_COUNT

MAX_SHORT_SIZE = 1_024
"""A payload or frame with more bytes than this is long."""
TRANSFER_TIMEOUT_MS = 20_000
"""7 copies of the longest frame take 17.5 s at 64 kbit/s."""


@dataclass
class CommandTransfer:
    """The newest command on the connections to one replica."""

    header: bytes = b""
    challenge: bytes | None = None
    """Identifies the connection that got the newest copy."""
    sent_ms: int = 0
    next_copy_ms: int = 0
    responded_ms: int | None = None
    """When the first bytes arrived after the newest copy. A long copy follows a Ping."""
    was_interrupted: bool = False
    """A connection was suspected during a long frame.

    If the replica responds afterwards, it is reachable, and the link is taken to be slow.
    """

    def admit_copy(self, header: bytes, challenge: bytes, is_busy: bool, now_ms: int) -> bool:
        """Return whether a copy may be written to the connection of `challenge`, and record it."""
        is_repetition = (header, challenge) == (self.header, self.challenge)
        is_early = is_busy or now_ms < self.next_copy_ms
        if is_repetition and is_early and now_ms < self.sent_ms + TRANSFER_TIMEOUT_MS:
            return False
        self.was_interrupted &= header == self.header
        self.header, self.challenge, self.responded_ms = header, challenge, None
        self.sent_ms = self.next_copy_ms = now_ms
        return True

    def record_response(self, now_ms: int, was_crossing: bool) -> None:
        """Record that bytes arrived at `now_ms`.

        If a long frame `was_crossing`, the connection then pauses for twice the time that it took,
        which leaves the link to those that have not finished. The time before the first response
        counts only as far as the other connections' frames explain it, since the replica may have
        been paused.
        """
        if self.responded_ms is None:
            self.responded_ms = now_ms
        if was_crossing:
            own_ms = now_ms - self.responded_ms
            self.next_copy_ms = now_ms + 2 * min(now_ms - self.sent_ms, REPLICA_COUNT * own_ms)

    def explains_silence(self, now_ms: int) -> bool:
        """Return whether a long frame that is crossing explains the connection's silence."""
        return self.was_interrupted and now_ms < self.sent_ms + TRANSFER_TIMEOUT_MS
