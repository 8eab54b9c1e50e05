//! The certified heights that a client has seen, which date its reports and requests.
//!
//! A batch is decided after its inputs were first sent, and before its answers arrive. A report
//! whose reference height is at least a request's was therefore observed after the input behind the
//! request's reference height was first sent. Only the two devices' monotonic clocks are involved.

use std::collections::VecDeque;

use vumara_authority::Parameters;

use crate::Micros;

/// The reference height of a request for which no report is fresh.
const NO_HEIGHT: u64 = u64::MAX;
/// The share of `report_max_age_ms` that sensors use is one in this many. Trains use the rest.
const SENSOR_SHARE_DIVISOR: u64 = 8;

/// Shared by all devices of a client, since they share its clock.
pub(crate) struct CertifiedHeights {
    /// How long after an observation a sensor may still learn the height that dates it.
    pub(crate) observation_lifetime_us: Micros,
    /// How long after its input was first sent a height may be a request's reference.
    window_us: Micros,
    /// The greatest age of the reference height of a working sensor's newest report.
    pub(crate) span_us: Micros,
    newest_height: u64,
    /// When `newest_height` was first certified.
    newest_certified_us: Micros,
    /// The highest height of a sensor's notification, and when it was counted. No input is known to
    /// precede it, so it dates only reports.
    notified: (u64, Micros),
    /// When the latest answered input was first sent, even if that is before the window.
    newest_sent_us: Micros,
    /// When an answer last arrived while the window had none, or after an outage, in which no sensor
    /// may have been able to report.
    resumed_us: Micros,
    /// That of the link, according to the last receipts. An answer that takes much longer shows an outage.
    pub(crate) round_trip_us: Micros,
    /// `(first_sent_us, height)` of answered inputs within the window. Both ascend.
    answered: VecDeque<(Micros, u64)>,
}

impl CertifiedHeights {
    pub(crate) fn new(parameters: &Parameters) -> Self {
        let max_age_us = parameters.report_max_age_ms.saturating_mul(1000);
        let share_us = max_age_us / SENSOR_SHARE_DIVISOR;
        let window_us = max_age_us - share_us;
        // A report's height can be `share_us` old when it is sent.
        let min_span_us = parameters.report_interval_ms.saturating_mul(1000) + share_us;
        // The next report waits for the application's next call. The span must fit in the window.
        let call_delay_us = share_us.min(window_us.saturating_sub(min_span_us + share_us));
        Self {
            observation_lifetime_us: share_us,
            window_us,
            span_us: min_span_us + call_delay_us,
            newest_height: 0,
            newest_certified_us: 0,
            notified: (0, 0),
            newest_sent_us: 0,
            resumed_us: 0,
            round_trip_us: 0,
            answered: VecDeque::new(),
        }
    }

    /// Keeps the heights, and judges them by `parameters` from now on.
    pub(crate) fn set_parameters(&mut self, parameters: &Parameters) {
        let limits = Self::new(parameters);
        (self.observation_lifetime_us, self.window_us, self.span_us) = (
            limits.observation_lifetime_us,
            limits.window_us,
            limits.span_us,
        );
    }

    /// Records that an input that was first sent at `first_sent_us` is certified at `height`.
    #[inline]
    pub(crate) fn record_answer(&mut self, now: Micros, first_sent_us: Micros, height: u64) {
        if first_sent_us > self.notified.1 && height <= self.notified.0 {
            self.notified = (0, 0);
        }
        if first_sent_us > self.newest_certified_us && height <= self.newest_height {
            // The cluster has lost batches that it had certified, and uses their heights again.
            self.answered.clear();
            self.newest_height = 0;
        }
        let latency_us = now.saturating_sub(first_sent_us);
        if latency_us > self.round_trip_us + self.observation_lifetime_us
            || (self.answered.back()).is_none_or(|last| last.0 + self.window_us < now)
        {
            self.resumed_us = now;
        }
        self.newest_sent_us = self.newest_sent_us.max(first_sent_us);
        if height > self.newest_height {
            (self.newest_height, self.newest_certified_us) = (height, now);
        }
        if self
            .answered
            .back()
            .is_none_or(|last| last.0 < first_sent_us)
        {
            while self.answered.pop_back_if(|last| last.1 >= height).is_some() {}
            self.answered.push_back((first_sent_us, height));
            let window_us = self.window_us;
            while self
                .answered
                .pop_front_if(|first| first.0 + window_us < now)
                .is_some()
            {}
        }
    }

    /// Records that a correct replica has executed `height`.
    pub(crate) fn record_notification(&mut self, now: Micros, height: u64) {
        if height > self.notified.0 {
            self.notified = (height, now);
        }
    }

    /// The reference height of a report that is observed now.
    #[inline]
    pub(crate) fn get_report_height(&self) -> u64 {
        self.newest_height.max(self.notified.0)
    }

    /// The highest height of a certified answer.
    pub(crate) fn get_newest_height(&self) -> u64 {
        self.newest_height
    }

    /// When the newest height was first certified.
    pub(crate) fn get_newest_certified_time(&self) -> Micros {
        self.newest_certified_us
    }

    /// When the latest answered input was first sent. The newest height was decided after that.
    pub(crate) fn get_newest_sent_time(&self) -> Micros {
        self.newest_sent_us
    }

    /// Returns whether the newest height would date an observation at `now` needlessly early. Its
    /// answer may have waited for a poll, so its age counts from its input.
    #[inline]
    pub(crate) fn is_newest_stale(&self, now: Micros) -> bool {
        now > self.newest_sent_us + self.observation_lifetime_us
    }

    /// Returns whether the height of an input of `first_sent_us` may date a request at `now`.
    pub(crate) fn is_in_window(&self, now: Micros, first_sent_us: Micros) -> bool {
        now <= first_sent_us + self.window_us
    }

    fn find_oldest(&self, now: Micros) -> Option<&(Micros, u64)> {
        let expired_count = (self.answered).partition_point(|entry| entry.0 + self.window_us < now);
        self.answered.get(expired_count)
    }

    /// The reference height of a request or query that is first sent at `now`.
    pub(crate) fn find_oldest_height(&self, now: Micros) -> u64 {
        self.find_oldest(now).map_or(NO_HEIGHT, |entry| entry.1)
    }

    /// Returns whether every working sensor has reported since the oldest height of `now`.
    pub(crate) fn spans_report_interval(&self, now: Micros) -> bool {
        self.find_oldest(now)
            .is_some_and(|entry| entry.0.max(self.resumed_us) + self.span_us <= now)
    }

    /// Returns when a client whose last probe was sent at `probed_us` needs another height.
    pub(crate) fn get_refresh_time(&self, probed_us: Micros) -> Micros {
        let newest_sent_us = self.answered.back().map_or(0, |last| last.0);
        // With heights this far apart, the oldest one in the window is older than `span_us`.
        let interval_us =
            (self.window_us.saturating_sub(self.span_us)).max(self.observation_lifetime_us);
        newest_sent_us.max(probed_us) + interval_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_restarts_the_warm_up_and_a_slow_link_does_not() {
        for latency_us in [1_500_000, 2_900_000] {
            let mut heights = CertifiedHeights::new(&Parameters::default());
            let resumed_us = 500_000 + latency_us;
            heights.record_answer(10_000, 0, 10);
            heights.record_answer(resumed_us, 500_000, 11);
            heights.round_trip_us = latency_us;
            heights.record_answer(resumed_us + latency_us, resumed_us, 12);
            assert!(!heights.spans_report_interval(resumed_us + heights.span_us - 1));
            assert!(heights.spans_report_interval(resumed_us + heights.span_us));
        }
    }

    #[test]
    fn second_of_two_equal_outages_restarts_the_warm_up() {
        let mut heights = CertifiedHeights::new(&Parameters::default());
        heights.record_answer(10_000, 0, 10);
        heights.record_answer(3_000_000, 100_000, 11);
        heights.record_answer(7_000_000, 4_100_000, 12);
        assert!(
            !heights.spans_report_interval(7_000_000),
            "no sensor could report during the outage"
        );
    }

    /// Known issue: `journal/flow-control.md`.
    #[test]
    #[should_panic(expected = "no sensor could report during the outage")]
    fn outage_while_the_client_is_idle_restarts_the_warm_up() {
        let mut heights = CertifiedHeights::new(&Parameters::default());
        heights.record_answer(10_000, 0, 10);
        heights.record_answer(4_110_000, 4_100_000, 11);
        assert!(
            !heights.spans_report_interval(4_110_000),
            "no sensor could report during the outage"
        );
    }

    #[test]
    fn warm_up_counts_from_a_late_first_answer() {
        let mut heights = CertifiedHeights::new(&Parameters::default());
        // The second input follows a pause that is longer than the window.
        for (sent_us, answered_us, height) in [(0, 2_900_000, 10), (20_000_000, 20_900_000, 20)] {
            heights.record_answer(answered_us, sent_us, height);
            heights.record_answer(answered_us + 2, answered_us + 1, height + 1);
            assert!(!heights.spans_report_interval(answered_us + heights.span_us - 1));
            assert!(heights.spans_report_interval(answered_us + heights.span_us));
        }
    }
}
