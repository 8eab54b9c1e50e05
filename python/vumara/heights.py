"""The certified heights that a client has seen, which date its reports and requests."""

from collections import deque

from .config import Cluster

NO_HEIGHT = 0xFFFF_FFFF_FFFF_FFFF


class CertifiedHeights:
    """Shared by the devices of one client, since they share its clock. See rule 2."""

    def __init__(self, cluster: Cluster) -> None:
        self.begin_epoch(cluster)

    def begin_epoch(self, cluster: Cluster) -> None:
        """Discard all heights, since each epoch has its own."""
        self.set_parameters(cluster)
        self.newest_height = 0
        self.certified_ms: int | None = None
        """When `newest_height` was first certified."""
        self.newest_sent_ms: int | None = None
        """When the latest answered input was first sent. `newest_height` was decided later."""
        self._probed_ms: int | None = None
        # When an answer last arrived while the window had none, or after an outage, in which no
        # sensor may have been able to report.
        self._resumed_ms = 0
        self.round_trip_ms = 0
        """Of the link. An answer that takes much longer shows an outage."""
        # (first_sent_ms, height) of answered inputs. Both ascend.
        self._answered: deque[tuple[int, int]] = deque()

    def set_parameters(self, cluster: Cluster) -> None:
        """Keep the heights, and judge them by the parameters of `cluster` from now on."""
        self.observation_lifetime_ms = cluster.report_max_age_ms // 8
        """How long after an observation a sensor may still learn the height that dates it."""
        # Clock readings are truncated, so both limits are exclusive.
        self._window_ms = cluster.report_max_age_ms * 7 // 8
        # A report's height can be `share_ms` old when it is sent, and the next report waits for the
        # application's next call. The warm-up must fit in the window.
        share_ms = self.observation_lifetime_ms
        min_warm_up_ms = cluster.report_interval_ms + share_ms
        call_delay_ms = min(share_ms, max(0, self._window_ms - min_warm_up_ms - share_ms))
        self.warm_up_ms = min_warm_up_ms + call_delay_ms
        self._refresh_ms = max(self._window_ms - self.warm_up_ms, self.observation_lifetime_ms)

    def record_answer(self, now_ms: int, first_sent_ms: int, height: int) -> None:
        """Record that an input that was first sent at `first_sent_ms` is certified at `height`."""
        is_later_input = self.certified_ms is not None and first_sent_ms > self.certified_ms
        if is_later_input and height <= self.newest_height:
            # The cluster has lost batches that it had certified, and uses their heights again.
            self._answered.clear()
            self.newest_height = 0
        self._discard_expired(now_ms)
        latency_ms = now_ms - first_sent_ms
        if not self._answered or latency_ms > self.round_trip_ms + self.observation_lifetime_ms:
            self._resumed_ms = now_ms
        if self.newest_sent_ms is None or first_sent_ms > self.newest_sent_ms:
            self.newest_sent_ms = first_sent_ms
        if height > self.newest_height:
            self.newest_height, self.certified_ms = height, now_ms
        if not self._answered or self._answered[-1][0] < first_sent_ms:
            while self._answered and self._answered[-1][1] >= height:
                self._answered.pop()
            self._answered.append((first_sent_ms, height))
        self._discard_expired(now_ms)

    def find_oldest_height(self, now_ms: int) -> int:
        """Return the reference height of a request or query that is first sent at `now_ms`."""
        self._discard_expired(now_ms)
        return self._answered[0][1] if self._answered else NO_HEIGHT

    def is_in_window(self, now_ms: int, first_sent_ms: int) -> bool:
        """Return whether the height of an input of `first_sent_ms` may date a request now."""
        return now_ms < first_sent_ms + self._window_ms

    def is_warming_up(self, now_ms: int) -> bool:
        """Return whether a working sensor may not have reported since the oldest height."""
        self._discard_expired(now_ms)
        if not self._answered:
            return True
        return now_ms < max(self._answered[0][0], self._resumed_ms) + self.warm_up_ms

    def claim_refresh(self, now_ms: int) -> bool:
        """Return whether the caller must send a probe, because no height is recent."""
        times_ms = [self._probed_ms, self._answered[-1][0] if self._answered else None]
        if any(each is not None and now_ms < each + self._refresh_ms for each in times_ms):
            return False
        self._probed_ms = now_ms
        return True

    def _discard_expired(self, now_ms: int) -> None:
        while self._answered and now_ms >= self._answered[0][0] + self._window_ms:
            self._answered.popleft()
