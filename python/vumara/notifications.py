"""Counts the notifications of one device. This module performs no I/O."""

from collections import Counter
from collections.abc import Set

from .config import REPLICA_COUNT
from .voter import QUORUM_SIZE

REPETITION_INTERVAL_MS = 100
MAX_REPETITION_BURST = 8
"""So many repetitions may follow each other at once, and then one per interval."""
MAX_OCCUPATIONS_PER_REPLICA = 8
"""The occupations that one replica can state between two requests of a train."""


class NotifiedHeight:
    """The highest height that 3 replicas have notified. A correct one has thus executed it."""

    def __init__(self) -> None:
        self.height = 0
        self._heights = [0] * REPLICA_COUNT

    def add_vote(self, replica: int, height: int) -> None:
        """Count a notification from `replica`."""
        if height > self.height and height > self._heights[replica]:
            self._heights[replica] = height
            self.height = max(self.height, sorted(self._heights)[-QUORUM_SIZE])

    @property
    def is_matched(self) -> bool:
        """Whether 3 replicas have notified exactly `height`, so that no faulty one lowered it."""
        return self._heights.count(self.height) >= QUORUM_SIZE

    def is_reached(self, height: int, assumed_replicas: Set[int]) -> bool:
        """Return whether 3 replicas have notified `height`, if `assumed_replicas` count as such."""
        voters = {replica for replica, it in enumerate(self._heights) if it >= height}
        return self.height >= height or len(voters | assumed_replicas) >= QUORUM_SIZE

    def discard_votes(self, replica: int) -> None:
        """Forget the notifications of `replica`. `height` stays, like a certificate."""
        self._heights[replica] = 0


class OccupationVotes:
    """The held segments that replicas have stated to be occupied since the newest request."""

    def __init__(self) -> None:
        self._heights: list[dict[int, int]] = [{} for _ in range(REPLICA_COUNT)]

    def add_vote(self, replica: int, height: int, segment: int) -> bool:
        """Count a statement, and return false if it exceeds the limit of `replica`."""
        has_room = len(self._heights[replica]) < MAX_OCCUPATIONS_PER_REPLICA
        if has_room:
            self._heights[replica][segment] = height
        return has_room

    def list_segments(self, reply_height: int) -> list[int]:
        """Return the segments that 3 replicas have stated for heights above `reply_height`."""
        vote_counts = Counter(
            segment
            for heights in self._heights
            for segment, height in heights.items()
            if height > reply_height
        )
        return [segment for segment, count in vote_counts.items() if count >= QUORUM_SIZE]

    def discard_votes(self, replica: int) -> None:
        """Forget the statements of `replica`."""
        self._heights[replica].clear()


class RepetitionLimit:
    """The rate limit on the inputs that notifications cause."""

    def __init__(self) -> None:
        self._refilled_ms: int | None = None

    def claim_repetition(self, now_ms: int) -> bool:
        """Return whether a repetition may be sent at `now_ms`, and count it if so."""
        start_ms = now_ms if self._refilled_ms is None else max(now_ms, self._refilled_ms)
        if start_ms > now_ms + (MAX_REPETITION_BURST - 1) * REPETITION_INTERVAL_MS:
            return False
        self._refilled_ms = start_ms + REPETITION_INTERVAL_MS
        return True
