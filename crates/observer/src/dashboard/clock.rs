//! Relates logical time, which stops in an outage, to batch time, which does not.

use std::collections::VecDeque;

/// Logical time advances in steps, and leads real time by less than this.
const MAX_LEAD_MS: u64 = 2_000;
/// No report counts at a higher logical age.
const MAX_SAMPLE_AGE_MS: u64 = 64_000;
const MAX_SAMPLE_COUNT: usize = 4_096;

/// The logical time and the batch time of recent frames, oldest first.
#[derive(Clone, Default)]
pub struct ClockSamples(VecDeque<(u64, u64)>);

impl ClockSamples {
    pub fn add_sample(&mut self, logical_ms: u64, batch_time_ms: u64) {
        // Logical time restarts in a new epoch.
        self.0.retain(|sample| sample.0 <= logical_ms);
        self.0.push_back((logical_ms, batch_time_ms));
        while self.0.len() > MAX_SAMPLE_COUNT
            || (self.0.get(1)).is_some_and(|sample| logical_ms - sample.0 > MAX_SAMPLE_AGE_MS)
        {
            self.0.pop_front();
        }
    }

    /// Returns whether a report with the logical age `age_ms` at the last sample is older than
    /// `max_age_ms` if the outages since it count. A report that is not later than the first sample is
    /// expired, because an outage before that sample is unknown.
    pub fn is_expired(&self, age_ms: u64, max_age_ms: u64) -> bool {
        let Some(&(logical_ms, batch_time_ms)) = self.0.back() else {
            return false;
        };
        let later_index = (self.0).partition_point(|sample| sample.0 + age_ms < logical_ms);
        let Some(earlier) = later_index.checked_sub(1).map(|index| self.0[index]) else {
            return true;
        };
        let outage_ms = batch_time_ms.saturating_sub(earlier.1 + (logical_ms - earlier.0));
        outage_ms > MAX_LEAD_MS && age_ms + outage_ms - MAX_LEAD_MS > max_age_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_from_before_the_first_sample_is_expired() {
        let mut samples = ClockSamples::default();
        samples.add_sample(3_000, 60_000);
        samples.add_sample(4_000, 61_000);
        let results = [500, 1_000, 1_500].map(|age_ms| samples.is_expired(age_ms, 8_000));
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn only_an_outage_after_a_report_adds_to_its_age() {
        let mut samples = ClockSamples::default();
        samples.add_sample(0, 4_000);
        samples.add_sample(1_500, 5_500);
        for (logical_ms, batch_time_ms) in [(1_750, 5_750), (2_000, 6_000), (3_000, 60_000)] {
            assert!(!samples.is_expired(1_000, 8_000));
            samples.add_sample(logical_ms, batch_time_ms);
        }
        samples.add_sample(4_000, 61_000);
        let ages_ms = [500, 1_500, 8_000];
        assert_eq!(
            ages_ms.map(|it| samples.is_expired(it, 8_000)),
            [false, true, true]
        );
    }
}
