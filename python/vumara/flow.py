"""Flow control: what the receipts of the replicas say. This module performs no I/O.

A receipt shows that a replica has read everything that preceded its request. So an input is resent
only when it cannot be queued anywhere, and never by a timer.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from .voter import QUORUM_SIZE

FULL_SHARE = 255
RESEND_MARGIN_MS = 200
"""How long a cluster without a backlog may take for an input."""
MAX_PRIORITY_DELAY_MS = 250
"""Only unchanged reports wait behind a backlog, so other inputs count at most this much of it."""
SHARE_LIFETIME_MS = 1_000
MAX_ROUND_TRIP_MS = 8_000
MAX_RESEND_BACKOFF_MS = 10_000

Copies = dict[int, tuple[bytes, int]]
"""By replica, the challenge of the connection that got an input's newest copy, and its time."""


@dataclass(frozen=True)
class Receipt:
    """The newest receipt of a connection."""

    requested_ms: int
    received_ms: int
    queue_ms: int
    """How much the longer of the connection's last two round trips exceeds its shortest."""
    delay_ms: int
    report_share: int

    def compute_horizon_ms(self, is_unchanged: bool) -> int:
        """Return the time before which an input that is still unanswered was lost."""
        delay_ms = self.delay_ms if is_unchanged else min(self.delay_ms, MAX_PRIORITY_DELAY_MS)
        return self.requested_ms - self.queue_ms - RESEND_MARGIN_MS - delay_ms


class RoundTrips:
    """The round trips of a client's 7 connections, which share a link."""

    def __init__(self) -> None:
        self.round_trip_ms = 0
        """The third shortest, which 2 faulty replicas cannot raise."""
        self.queue_ms = 0
        """How much longer that is than it has ever been."""
        self._shortest_ms = MAX_ROUND_TRIP_MS
        self._samples_ms: dict[int, int] = {}

    def get_sample_ms(self, replica: int) -> int:
        """Return the newest round trip to `replica`, or 0."""
        return self._samples_ms.get(replica, 0)

    def record_sample(self, replica: int, sample_ms: int) -> None:
        """Record a round trip to `replica`."""
        self._samples_ms[replica] = min(max(sample_ms, 0), MAX_ROUND_TRIP_MS)
        if (ranked_ms := find_third_lowest(self._samples_ms.values())) is not None:
            self._shortest_ms = min(self._shortest_ms, ranked_ms)
            self.round_trip_ms, self.queue_ms = ranked_ms, ranked_ms - self._shortest_ms


def find_third_lowest(values: Iterable[int]) -> int | None:
    """Return the value that is at least one correct replica's, if there are 3."""
    ranked = sorted(values)
    return ranked[QUORUM_SIZE - 1] if len(ranked) >= QUORUM_SIZE else None


def find_third_highest(values: Iterable[int]) -> int | None:
    """Return the value that is at most one correct replica's, if there are 3."""
    ranked = sorted(values)
    return ranked[-QUORUM_SIZE] if len(ranked) >= QUORUM_SIZE else None


def compute_backoff_ms(resend_count: int) -> int:
    """Return the further wait of an unchanged report, which may be of a fenced sensor."""
    return min(RESEND_MARGIN_MS * (2 ** min(resend_count, 8) - 1), MAX_RESEND_BACKOFF_MS)


def compute_report_share(receipts: Iterable[Receipt], now_ms: int) -> int:
    """Return the share of the unchanged reports that the cluster takes, of `FULL_SHARE`."""
    recent = (each for each in receipts if now_ms < each.received_ms + SHARE_LIFETIME_MS)
    share = find_third_lowest(each.report_share for each in recent)
    return FULL_SHARE if share is None else share
