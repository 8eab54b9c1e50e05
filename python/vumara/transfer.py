"""Paces the copies of a command on a link where it, or its answer, takes seconds to cross.

Each copy causes another answer, and a ping queues behind both. So the usual resends and
replacements would add bytes faster than such a link carries them. This module performs no I/O.
"""

from dataclasses import dataclass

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
    is_first_copy: bool = True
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
        self.is_first_copy = header != self.header
        self.was_interrupted &= not self.is_first_copy
        self.header, self.challenge = header, challenge
        self.sent_ms = self.next_copy_ms = now_ms
        return True

    def record_progress(self, now_ms: int) -> None:
        """Record that a long frame was crossing until `now_ms`.

        The connection then pauses for twice the time that it took, which leaves the link to those
        that have not finished. A first copy proves no slow link, since the replica may have been
        paused.
        """
        if not self.is_first_copy:
            self.next_copy_ms = now_ms + 2 * (now_ms - self.sent_ms)

    def explains_silence(self, now_ms: int) -> bool:
        """Return whether a long frame that is crossing explains the connection's silence."""
        return self.was_interrupted and now_ms < self.sent_ms + TRANSFER_TIMEOUT_MS
