//! The values that a replica's receipts give to devices.

use crate::{MILLISECOND, Micros, SECOND};

/// The lowest [`FlowStatus::report_share`], so that no sensor falls silent.
const MIN_REPORT_SHARE: u8 = 16;
/// A backlog whose oldest report is younger than this is only a burst.
pub(crate) const MIN_BACKLOG_AGE: Micros = 150 * MILLISECOND;
/// While reports are throttled, the share is full up to this predicted wait of a new report.
const FULL_SHARE_WAIT: Micros = 100 * MILLISECOND;
/// Beyond that it halves with each such time. The gain of the loop is then the same at any overload,
/// and the loop is stable while devices react within about twice this time.
const HALVING_WAIT: Micros = 100 * MILLISECOND;
/// The rate of admission is averaged over about this long.
const RATE_AVERAGING_TIME: Micros = 500 * MILLISECOND;

/// How long inputs now take, and how many unchanged reports the cluster accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowStatus {
    /// An unchanged report that arrived longer ago has been listed and executed, or is lost.
    pub delay: Micros,
    /// How many of 255 unchanged reports devices should send.
    pub report_share: u8,
    /// Whether reports have waited to be listed for 150 ms, or some for the whole of the last second.
    pub has_backlog: bool,
    /// For how long inputs may stay unread in their sockets. Fewer reads save processor time.
    pub read_interval: Micros,
}

impl Default for FlowStatus {
    /// That of a replica without load.
    fn default() -> Self {
        Self {
            delay: 0,
            report_share: u8::MAX,
            has_backlog: false,
            read_interval: 0,
        }
    }
}

/// Chooses the report share. A skipped report waits for its successor, and so misses the deadline.
/// So throttling starts only when the pool sheds reports, and it lasts as long as the overload.
#[derive(Debug, Default)]
pub(crate) struct Throttle {
    pub(crate) is_active: bool,
    /// The recent mean of the reports that got their turn.
    admissions_per_s: u64,
}

impl Throttle {
    /// Records a set that covers `interval`.
    pub(crate) fn record_set(&mut self, interval: Micros, admitted_count: usize) {
        self.admissions_per_s = (self.admissions_per_s * RATE_AVERAGING_TIME
            + admitted_count as u64 * SECOND)
            / (RATE_AVERAGING_TIME + interval);
    }

    /// Uses the wait of a new report. The age of the oldest would lag by that wait, and oscillate.
    pub(crate) fn compute_share(&self, queue_length: usize) -> u8 {
        if !self.is_active {
            return u8::MAX;
        }
        let wait = queue_length as u64 * SECOND / self.admissions_per_s.max(1);
        let excess = wait.saturating_sub(FULL_SHARE_WAIT);
        let share = u64::from(u8::MAX) >> (excess / HALVING_WAIT).min(u8::BITS.into());
        let share = share - share * (excess % HALVING_WAIT) / (2 * HALVING_WAIT);
        (share as u8).max(MIN_REPORT_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Devices offer `factor` times the capacity, and follow the share 100 ms late.
    #[test]
    fn throttled_queue_neither_empties_nor_reaches_the_age_of_shedding() {
        const INTERVAL: Micros = 10 * MILLISECOND;
        const CAPACITY: usize = 1_000;
        for factor in [2, 4, 12] {
            let mut throttle = Throttle {
                is_active: true,
                ..Throttle::default()
            };
            let (mut shares, mut queue_length) = (VecDeque::from([u8::MAX; 10]), 0);
            for step in 0..1_000 {
                queue_length += factor * CAPACITY * usize::from(shares.pop_front().unwrap()) / 255;
                let admitted_count = queue_length.min(CAPACITY);
                queue_length -= admitted_count;
                throttle.record_set(INTERVAL, admitted_count);
                shares.push_back(throttle.compute_share(queue_length));
                assert!(
                    step < 700 || (10 * CAPACITY..50 * CAPACITY).contains(&queue_length),
                    "factor={factor} step={step} queue_length={queue_length}"
                );
            }
        }
    }

    #[test]
    fn share_is_full_unless_the_throttle_is_active() {
        let mut throttle = Throttle::default();
        assert_eq!(throttle.compute_share(usize::from(u16::MAX)), u8::MAX);
        throttle.is_active = true;
        assert_eq!(throttle.compute_share(0), u8::MAX);
        assert_eq!(
            throttle.compute_share(usize::from(u16::MAX)),
            MIN_REPORT_SHARE
        );
    }
}
