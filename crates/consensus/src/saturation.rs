//! Tells the tick clock that the cluster runs at its capacity, before the measured latency does.
//!
//! A full listing window takes `TARGET_LATENCY`. Ticks that are sized for a shorter latency fill the
//! links with their votes, and use up the open ticks, which skews the clocks and excludes sets.

use crate::timing::{TARGET_LATENCY, TICKS_IN_FLIGHT};
use crate::{MILLISECOND, Micros, SECOND};

/// The set size is averaged over about this many sets.
const SET_SIZE_WEIGHT: u64 = 8;
/// Longer ticks may fill the sets up to this percentage of their limit, so throughput can still rise.
const MAX_FILL_PERCENT: u64 = 75;
/// The interval grows by 1 ms per this many inputs a second in a replica's sets. A tick's fixed cost
/// then leaves more of a busy processor to the inputs: see `journal/ordering-cost.md`.
const LISTING_RATE_PER_INTERVAL_MS: u64 = 10_000;
/// It leaves room for the interval to follow the latency.
const MAX_LOAD_INTERVAL: Micros = 24 * MILLISECOND;
/// Inputs are read later by the part of the load's interval above this, so no load below 4x waits for that.
const PROMPT_READ_INTERVAL: Micros = 8 * MILLISECOND;

#[derive(Debug)]
pub(crate) struct Saturation {
    max_set_inputs: u64,
    /// The time with a backlog minus the time without one, from 0 to 1 s. Shedding empties the queue
    /// for a moment, which must not end it.
    duration: Micros,
    /// Recent means over this replica's sets.
    mean_input_count: u64,
    mean_interval: Micros,
}

impl Saturation {
    pub(crate) fn new(max_set_inputs: usize) -> Self {
        Self {
            max_set_inputs: max_set_inputs as u64,
            duration: 0,
            mean_input_count: 0,
            mean_interval: 0,
        }
    }

    /// Records a set that covers `interval`. With `has_backlog`, it left inputs waiting or set aside.
    pub(crate) fn record_set(&mut self, interval: Micros, input_count: u64, has_backlog: bool) {
        self.duration = match has_backlog {
            true => (self.duration + interval).min(SECOND),
            false => self.duration.saturating_sub(interval),
        };
        let update_mean = |mean, sample| (mean * (SET_SIZE_WEIGHT - 1) + sample) / SET_SIZE_WEIGHT;
        self.mean_input_count = update_mean(self.mean_input_count, input_count);
        self.mean_interval = update_mean(self.mean_interval, interval);
    }

    /// Records that a tick has waited for `duration`. The hop bound of an outage must not be held.
    pub(crate) fn record_waiting_time(&mut self, duration: Micros) {
        if duration >= SECOND {
            self.duration = 0;
        }
    }

    pub(crate) fn is_saturated(&self) -> bool {
        self.duration >= TARGET_LATENCY
    }

    /// Returns the shortest tick interval that suits the backlog.
    pub(crate) fn compute_min_interval(&self) -> Micros {
        self.limit_by_fill(self.duration.min(TARGET_LATENCY) / TICKS_IN_FLIGHT)
    }

    /// Returns the shortest tick interval that suits the rate of inputs.
    pub(crate) fn compute_load_interval(&self) -> Micros {
        let rate = self.mean_input_count * SECOND / self.mean_interval.max(1);
        self.limit_by_fill(
            (rate * MILLISECOND / LISTING_RATE_PER_INTERVAL_MS).min(MAX_LOAD_INTERVAL),
        )
    }

    /// Returns the time between two reads of the device sockets that suits the rate of inputs.
    pub(crate) fn compute_read_interval(&self) -> Micros {
        (self.compute_load_interval()).saturating_sub(PROMPT_READ_INTERVAL)
    }

    fn limit_by_fill(&self, interval: Micros) -> Micros {
        let max_input_count = self.max_set_inputs * MAX_FILL_PERCENT / 100;
        interval.min(self.mean_interval * max_input_count / self.mean_input_count.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_sets(saturation: &mut Saturation, count: u32, input_count: u64, has_backlog: bool) {
        (0..count).for_each(|_| saturation.record_set(10_000, input_count, has_backlog));
    }

    #[test]
    fn backlog_lengthens_the_interval_until_650_ms_after_its_end() {
        let mut saturation = Saturation::new(4_096);
        record_sets(&mut saturation, 200, 500, true);
        record_sets(&mut saturation, 65, 500, false);
        assert!(saturation.is_saturated());
        assert_eq!(saturation.compute_min_interval(), 35_000);
        record_sets(&mut saturation, 35, 500, false);
        assert_eq!(saturation.compute_min_interval(), 0);
    }

    #[test]
    fn outage_ends_the_saturation() {
        let mut saturation = Saturation::new(4_096);
        record_sets(&mut saturation, 200, 500, true);
        saturation.record_waiting_time(SECOND - 1);
        assert!(saturation.is_saturated());
        saturation.record_waiting_time(SECOND);
        assert!(!saturation.is_saturated());
    }

    #[test]
    fn backlog_behind_full_sets_does_not_lengthen_the_interval() {
        let mut saturation = Saturation::new(4_096);
        record_sets(&mut saturation, 200, 4_096, true);
        assert!(saturation.compute_min_interval() < 8_000);
    }

    #[test]
    fn load_lengthens_the_interval_as_far_as_the_sets_have_room() {
        for (max_set_inputs, input_count, expected_ms) in [
            (4_096, 450, 4),
            (64_000, 2_100, 20),
            (64_000, 9_000, 24),
            (4_096, 3_300, 9),
        ] {
            let mut saturation = Saturation::new(max_set_inputs);
            record_sets(&mut saturation, 200, input_count, false);
            assert_eq!(
                saturation.compute_load_interval() / MILLISECOND,
                expected_ms
            );
        }
    }
}
