//! Detects disks that stall repeatedly, as they do under a limit on operations per second.
//!
//! A heartbeat is stamped before a sync and sent after it. A peer's stall thus shows as two heartbeats
//! whose stamps are further apart than their arrivals. Neither a delay in the network nor lost
//! heartbeats have that effect.

use crate::{MILLISECOND, Micros, SECOND};
use vumara_protocol::{MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId};

/// A longer sync is a stall. It exceeds the 20 ms that a correct disk may take for every sync.
const MIN_STALLED_SYNC_DURATION: Micros = 30 * MILLISECOND;
/// Stalls count once this many have occurred, each within the interval after the previous one.
const MIN_STALL_COUNT: u32 = 4;
const MAX_STALL_INTERVAL: Micros = SECOND;
/// Paced views stall only during checkpoints. This spans the time between two of those, but not a
/// whole checkpoint interval, so that one stall per checkpoint does not prolong it.
const HOLD_DURATION: Micros = 6 * SECOND;

#[derive(Clone, Copy, Debug, Default)]
struct StallHistory {
    count: u32,
    last_stall_at: Micros,
}

impl StallHistory {
    fn record_stall(&mut self, now: Micros) {
        if now > self.last_stall_at + MAX_STALL_INTERVAL && !self.is_stalling(now) {
            self.count = 0;
        }
        self.count = self.count.saturating_add(1);
        self.last_stall_at = now;
    }

    fn is_stalling(&self, now: Micros) -> bool {
        self.count >= MIN_STALL_COUNT && now < self.last_stall_at + HOLD_DURATION
    }
}

#[derive(Debug, Default)]
pub(crate) struct StallDetector {
    own: StallHistory,
    was_last_sync_fast: bool,
    peers: [StallHistory; REPLICA_COUNT],
    /// The `sent_at` of each peer's newest heartbeat, on that peer's clock, and its arrival time.
    heartbeat_times: [Option<(Micros, Micros)>; REPLICA_COUNT],
}

impl StallDetector {
    /// Only a slow sync after a fast one counts: if all are slow, fewer syncs are no faster.
    pub(crate) fn record_sync(&mut self, now: Micros, duration: Micros) {
        let is_fast = duration <= MIN_STALLED_SYNC_DURATION;
        if std::mem::replace(&mut self.was_last_sync_fast, is_fast) && !is_fast {
            self.own.record_stall(now);
        }
    }

    /// With `is_busy`, the work on large sets explains a gap, which then does not count.
    pub(crate) fn record_heartbeat(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        sent_at: Micros,
        is_busy: bool,
    ) {
        let previous = self.heartbeat_times[peer.index()].replace((sent_at, now));
        let is_stall = previous.is_some_and(|(previous_sent_at, previous_arrival)| {
            let arrival_interval = now.saturating_sub(previous_arrival);
            sent_at.saturating_sub(previous_sent_at) > arrival_interval + MIN_STALLED_SYNC_DURATION
        });
        if is_stall && !is_busy {
            self.peers[peer.index()].record_stall(now);
        }
    }

    /// Returns whether every quorum contains a replica that stalls. Faulty peers alone cannot cause it.
    pub(crate) fn is_quorum_stalling(&self, now: Micros) -> bool {
        let histories = self.peers.iter().chain([&self.own]);
        histories.filter(|history| history.is_stalling(now)).count() > MAX_FAULTY_COUNT
    }

    pub(crate) fn is_own_disk_stalling(&self, now: Micros) -> bool {
        self.own.is_stalling(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every one of the first `peer_count` replicas stalls 10 times in a row, for `gap` each.
    fn create_detector(peer_count: usize, gap: Micros, is_busy: bool) -> StallDetector {
        let mut detector = StallDetector::default();
        for time in (1..=10).map(|index| index * gap) {
            for peer in ReplicaId::all().take(peer_count) {
                detector.record_heartbeat(time, peer, time - gap, is_busy);
                detector.record_heartbeat(time, peer, time, is_busy);
            }
        }
        detector
    }

    #[test]
    fn repeated_stalls_of_three_replicas_count_until_the_hold_ends() {
        let detector = create_detector(3, 100 * MILLISECOND, false);
        assert!(detector.is_quorum_stalling(6 * SECOND));
        assert!(!detector.is_quorum_stalling(7 * SECOND));
    }

    #[test]
    fn lost_heartbeats_are_no_stalls() {
        let mut detector = StallDetector::default();
        for time in (1..=10).map(|index| index * 100 * MILLISECOND) {
            ReplicaId::all().for_each(|peer| detector.record_heartbeat(time, peer, time, false));
        }
        assert!(!detector.is_quorum_stalling(SECOND));
    }

    #[test]
    fn two_peers_rare_stalls_and_large_sets_do_not_count() {
        for (peer_count, gap, is_busy) in [
            (2, 100 * MILLISECOND, false),
            (6, 12 * MILLISECOND, false),
            (6, 2 * SECOND, false),
            (6, 100 * MILLISECOND, true),
        ] {
            assert!(
                !create_detector(peer_count, gap, is_busy).is_quorum_stalling(10 * gap),
                "peer_count={peer_count} gap={gap} is_busy={is_busy}"
            );
        }
    }
}
