//! The delay of unchanged states after waits that are too short for their acknowledgements, which
//! would otherwise keep the link full.

use crate::Micros;

/// Fewer timeouts in a row start no delay, since a delay makes every shorter wait time out.
const MIN_TIMEOUT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct RenewalDelay {
    /// No wait sends an unchanged state before this time.
    pub(crate) end_us: Micros,
    /// The waits that sent an unchanged state and timed out, since the last one without a timeout.
    timeout_count: u32,
}

impl RenewalDelay {
    /// Records a wait from `started_us` to `now` that sent an unchanged state and timed out. One
    /// that began before `end_us` sent with only part of its timeout left, so it does not count.
    pub(crate) fn record_timeout(&mut self, started_us: Micros, now: Micros, interval_us: Micros) {
        if started_us >= self.end_us {
            self.timeout_count = self.timeout_count.saturating_add(1);
            if self.timeout_count >= MIN_TIMEOUT_COUNT {
                self.end_us = now + interval_us;
            }
        }
    }

    pub(crate) fn record_success(&mut self) {
        self.timeout_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::RenewalDelay;

    const INTERVAL_US: u64 = 2_000_000;

    #[test]
    fn only_the_third_timeout_in_a_row_starts_the_delay() {
        let mut delay = RenewalDelay::default();
        for now in 0..10 {
            if now % 2 == 0 {
                delay.record_success();
            }
            delay.record_timeout(now, now, INTERVAL_US);
            assert_eq!(delay.end_us, 0);
        }
        delay.record_timeout(10, 10, INTERVAL_US);
        assert_eq!(delay.end_us, 10 + INTERVAL_US);
    }

    #[test]
    fn timeout_of_a_delayed_wait_does_not_restart_the_delay() {
        let mut delay = RenewalDelay::default();
        for _ in 0..3 {
            delay.record_timeout(0, 0, INTERVAL_US);
        }
        delay.record_timeout(INTERVAL_US - 250_000, INTERVAL_US + 100, INTERVAL_US);
        assert_eq!(delay.end_us, INTERVAL_US);
        delay.record_timeout(INTERVAL_US, INTERVAL_US + 250_000, INTERVAL_US);
        assert_eq!(delay.end_us, 2 * INTERVAL_US + 250_000);
    }
}
