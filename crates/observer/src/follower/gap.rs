//! Decides when no reachable replica has the next batch. A gap is permanent, so it must be certain.
//!
//! The observer resumes from a certified checkpoint once 3 replicas say that they have pruned the
//! next batch, and every replica has then missed it 3 times, or after 2 minutes. That includes the
//! start of an epoch whose predecessor is in the log. A replica that cannot read an archive file
//! counts as down. If the error lasts for 30 s, it says that it has pruned the batch. While a
//! replica's new key is unpublished, the 2 minutes do not apply: the observer waits for its link as
//! long as any replica offers the batch.

use std::time::{Duration, Instant};

use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The first attempt may have been sent before the network returned.
const MIN_MISS_COUNT: u8 = 3;
/// A faulty replica could otherwise stop the log with a run that it never completes.
const MAX_GAP_DELAY: Duration = Duration::from_secs(120);

/// What the replicas have responded since the log last grew.
#[derive(Default)]
pub struct GapDetector {
    /// The replicas that claim to have pruned the next batch, and have not failed since.
    pruned: ReplicaMask,
    /// Since when 3 replicas do. Only from then on is a failure the fault of a replica, instead of
    /// the observer's own network.
    quorum: Option<(Instant, [u8; REPLICA_COUNT])>,
}

impl GapDetector {
    /// Records a response without the next batch.
    pub fn record_miss(&mut self, replica: ReplicaId, is_pruned: bool, now: Instant) {
        let others = self.pruned.iter().filter(|other| *other != replica);
        self.pruned = others.chain(is_pruned.then_some(replica)).collect();
        if self.pruned.len() < MATCH_QUORUM {
            self.quorum = None;
        } else {
            let (_, miss_counts) = self.quorum.get_or_insert((now, [0; REPLICA_COUNT]));
            miss_counts[replica.index()] = miss_counts[replica.index()].saturating_add(1);
        }
    }

    /// Returns whether all replicas, without exception, have repeatedly missed the next batch.
    pub fn is_missed_by_all(&self) -> bool {
        (self.quorum).is_some_and(|(_, counts)| counts.iter().all(|count| *count >= MIN_MISS_COUNT))
    }

    /// Returns whether every replica that is not `rejected` has repeatedly missed the next batch.
    pub fn is_gap_certain(&self, rejected: ReplicaMask, now: Instant) -> bool {
        self.quorum.is_some_and(|(since, miss_counts)| {
            now >= since + MAX_GAP_DELAY
                || ReplicaId::all().all(|replica| {
                    rejected.contains(replica) || miss_counts[replica.index()] >= MIN_MISS_COUNT
                })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_misses_while_3_replicas_respond_count() {
        let (mut detector, now) = (GapDetector::default(), Instant::now());
        // Whether each replica claims to have pruned the batch. The last ones may be silent.
        let mut run_rounds = |claims: &[bool], now| {
            for _ in 0..=MIN_MISS_COUNT {
                for (replica, &is_pruned) in ReplicaId::all().zip(claims) {
                    detector.record_miss(replica, is_pruned, now);
                }
            }
            detector.is_gap_certain(ReplicaMask::default(), now)
        };
        for _ in 0..2 {
            assert!(!run_rounds(&[false; 7], now));
            assert!(!run_rounds(&[true; 6], now));
        }
        assert!(run_rounds(&[true; 6], now + MAX_GAP_DELAY));
        assert!(!run_rounds(&[true, true, false, false, false, false], now));
        assert!(run_rounds(
            &[true, true, true, false, false, false, false],
            now
        ));
    }
}
