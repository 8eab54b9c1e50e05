"""Looks for a later manifest at the replicas' former addresses, until an adopted epoch answers.

A liar can serve the manifest of an epoch that has ended too, and whose addresses are all gone.
"""

from collections.abc import Sequence

from .config import Cluster
from .connection import Connection

SEARCH_INTERVAL_MS = 5_000
"""The time before the first replica is dialled at its former address, and for each."""


class AddressSearch:
    """Dials one replica at a time at its former address, so retired machines hold at most one."""

    def __init__(self, connections: Sequence[Connection]) -> None:
        self._connections = connections
        # That of the last epoch that has answered, or of the client's start.
        self._former_cluster: Cluster | None = None
        self._searched: Connection | None = None
        self._next_index = self._due_ms = 0

    def begin_search(self, previous: Cluster, has_answer: bool, now_ms: int) -> None:
        """Record that a manifest has replaced `previous`, whose epoch answered if `has_answer`."""
        self._release_connection()
        if has_answer or self._former_cluster is None:
            self._former_cluster = previous
        self._next_index, self._due_ms = 0, now_ms + SEARCH_INTERVAL_MS

    def advance_search(self, cluster: Cluster, has_answer: bool, now_ms: int) -> None:
        """Pass the search on to the next moved replica without a connection, or end it."""
        former = self._former_cluster
        if former is None or not (has_answer or now_ms >= self._due_ms):
            return
        # Its present address gets an interval, since the first answer may need it.
        released = self._searched
        self._release_connection()
        if has_answer:
            self._former_cluster = None
            return
        self._due_ms, count = now_ms + SEARCH_INTERVAL_MS, len(self._connections)
        for index in ((self._next_index + offset) % count for offset in range(count)):
            connection, address = self._connections[index], former.replicas[index].address
            is_moved = address != cluster.replicas[index].address
            if is_moved and connection is not released and not connection.is_ready:
                connection.redial_replica(address)
                self._searched, self._next_index = connection, index + 1
                return

    def _release_connection(self) -> None:
        if self._searched:
            self._searched.redial_replica(None)
        self._searched = None
