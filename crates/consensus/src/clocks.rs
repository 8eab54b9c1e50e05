//! The two statements about time in an input set: a wall clock reading and an aged height.

use crate::{MILLISECOND, Micros};
use std::collections::VecDeque;
use vumara_protocol::AGED_HEIGHT_INTERVAL_MS;

/// A wall clock, extrapolated from its last reading. It labels batches, and may step either way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WallClock {
    /// Unix time minus the monotonic clock.
    offset_ms: i128,
}

impl WallClock {
    pub(crate) fn new(now: Micros, wall_clock_ms: u64) -> Self {
        Self {
            offset_ms: i128::from(wall_clock_ms) - i128::from(now / MILLISECOND),
        }
    }

    pub(crate) fn read_ms(self, now: Micros) -> u64 {
        (i128::from(now / MILLISECOND) + self.offset_ms).clamp(0, u64::MAX.into()) as u64
    }

    /// Returns how far this clock is ahead of `reference`.
    pub(crate) fn compute_lead_ms(self, reference: Self) -> i64 {
        (self.offset_ms - reference.offset_ms).clamp((-i64::MAX).into(), i64::MAX.into()) as i64
    }
}

/// When this process saw recent heights final.
#[derive(Debug, Default)]
pub(crate) struct HeightAges {
    aged_height: u64,
    /// `(seen_at, height)` of the last interval, oldest first.
    recent_heights: VecDeque<(Micros, u64)>,
}

impl HeightAges {
    /// Records `final_height`. `now` must not be earlier than the decision of that height.
    pub(crate) fn record_final_height(&mut self, now: Micros, final_height: u64) {
        if final_height > (self.recent_heights.back()).map_or(self.aged_height, |entry| entry.1) {
            self.recent_heights.push_back((now, final_height));
        }
        let is_aged =
            |entry: &mut (Micros, u64)| now >= entry.0 + AGED_HEIGHT_INTERVAL_MS * MILLISECOND;
        while let Some((_, height)) = self.recent_heights.pop_front_if(is_aged) {
            self.aged_height = height;
        }
    }

    /// The highest height that was final `AGED_HEIGHT_INTERVAL_MS` before the last record, or 0.
    pub(crate) fn get_aged_height(&self) -> u64 {
        self.aged_height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn height_is_aged_one_interval_after_it_was_first_seen() {
        let mut ages = HeightAges::default();
        for (now_ms, final_height, expected) in [
            (0, 5, 0),
            (400, 7, 0),
            (999, 7, 0),
            (1_000, 8, 5),
            (1_400, 8, 7),
            (9_000, 9, 8),
        ] {
            ages.record_final_height(now_ms * MILLISECOND, final_height);
            assert_eq!(ages.get_aged_height(), expected, "now_ms={now_ms}");
        }
    }
}
