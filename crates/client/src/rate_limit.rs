//! A token bucket whose state is one time.

use crate::Micros;

/// A sustained rate and a burst, both as durations.
#[derive(Default)]
pub(crate) struct RateLimit {
    /// The time up to which the admitted work has spent its rate.
    spent_until_us: Micros,
}

impl RateLimit {
    /// Returns the earliest time at which [`Self::try_spend`] succeeds with `burst_us`.
    pub(crate) fn get_admission_time(&self, burst_us: Micros) -> Micros {
        self.spent_until_us.saturating_sub(burst_us)
    }

    /// Admits work that uses `cost_us` of the rate, unless earlier work is over `burst_us` ahead.
    pub(crate) fn try_spend(&mut self, now: Micros, cost_us: Micros, burst_us: Micros) -> bool {
        let is_admitted = now >= self.get_admission_time(burst_us);
        if is_admitted {
            self.spent_until_us = self.spent_until_us.max(now) + cost_us;
        }
        is_admitted
    }
}
