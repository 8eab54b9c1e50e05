//! Decides whether a run belongs to a backlog, whose old labels say nothing about the replicas' clocks.

use std::time::{Duration, Instant};

use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId};
use vumara_service::follower::BACKLOG_BYTES;

/// How long a short response shows that the log is current. It covers several polls.
const CAUGHT_UP_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BacklogDetector {
    /// How many more responses prompt a request at once. Short ones from 2 replicas do not end it.
    pending_count: usize,
    /// When each replica last sent a short response, after which it had no further final batch.
    exhausted_at: [Option<Instant>; REPLICA_COUNT],
}

impl BacklogDetector {
    /// Records a complete run or an empty response of `replica`, which has not pruned the next batch.
    pub fn record_response(&mut self, replica: ReplicaId, byte_count: usize, now: Instant) {
        match byte_count >= BACKLOG_BYTES {
            true => self.pending_count = MATCH_QUORUM,
            false => self.exhausted_at[replica.index()] = Some(now),
        }
    }

    /// Returns whether the next request is due at once. Call it after each response.
    pub fn take_request(&mut self) -> bool {
        let is_due = self.pending_count > 0;
        self.pending_count -= usize::from(is_due);
        is_due
    }

    /// Under load every run can be large, so it is no backlog if 3 replicas have just been exhausted.
    pub fn is_backlog(&self, now: Instant) -> bool {
        let times = self.exhausted_at.iter().flatten();
        let recent_times = times.filter(|&&time| now < time + CAUGHT_UP_DURATION);
        self.pending_count > 0 && recent_times.count() < MATCH_QUORUM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls the replicas in turn, 20 ms apart. Counts the backlog runs after the first 2 rounds.
    fn count_backlog_runs(get_byte_count: impl Fn(usize) -> usize) -> usize {
        let (mut detector, started_at) = (BacklogDetector::default(), Instant::now());
        let replicas = Vec::from_iter(ReplicaId::all()).into_iter().cycle();
        let is_backlog = |&(index, replica): &(usize, ReplicaId)| {
            let now = started_at + Duration::from_millis(20 * index as u64);
            detector.record_response(replica, get_byte_count(index), now);
            detector.take_request();
            index >= 14 && get_byte_count(index) > 0 && detector.is_backlog(now)
        };
        replicas.take(714).enumerate().filter(is_backlog).count()
    }

    #[test]
    fn large_runs_between_short_responses_are_no_backlog() {
        let large = BACKLOG_BYTES;
        for sizes in [&[large, 0, 0][..], &[large, 0], &[large, 900, 0, 0, 900]] {
            let count = count_backlog_runs(|index| sizes[index % sizes.len()]);
            assert_eq!(count, 0, "sizes={sizes:?}");
        }
    }

    #[test]
    fn short_responses_of_2_replicas_hide_no_backlog() {
        let get_byte_count = |index| if index % 7 < 2 { 0 } else { BACKLOG_BYTES };
        assert_eq!(count_backlog_runs(get_byte_count), 500);
    }
}
