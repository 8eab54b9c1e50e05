//! The two statements about time in an input set: a wall clock reading and an aged height.

use crate::ranking::find_third_highest;
use crate::timing::VOTE_LIFETIME;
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

/// By `index`, the highest height that is aged `index` eighths of `AGED_HEIGHT_INTERVAL_MS` from now.
pub type AgingHeights = [u64; AGING_STEP_COUNT];

const AGING_STEP_COUNT: usize = 8;
const AGING_STEP: Micros = AGED_HEIGHT_INTERVAL_MS * MILLISECOND / AGING_STEP_COUNT as Micros;

/// When recent heights will have been final for `AGED_HEIGHT_INTERVAL_MS`.
#[derive(Debug, Default)]
pub(crate) struct HeightAges {
    /// When the process chose the nonce that its peers answer.
    created_at: Micros,
    aged_height: u64,
    final_height: u64,
    /// `(aged_at, height)`, earliest first.
    recent_heights: VecDeque<(Micros, u64)>,
    /// What each peer that answered this process at its start has stated.
    peer_heights: Vec<AgingHeights>,
    /// The length of `peer_heights` at the last record, and at the one before it.
    recorded_counts: [usize; 2],
}

impl HeightAges {
    pub(crate) fn new(now: Micros) -> Self {
        Self {
            created_at: now,
            ..Self::default()
        }
    }

    /// Records `final_height`. `now` must not be earlier than the decision of that height.
    pub(crate) fn record_final_height(&mut self, now: Micros, final_height: u64) {
        // `now` may precede the arrival of what peers have stated since the last record.
        let [count, previous_count] = self.recorded_counts;
        // The nonce is their challenge, so later statements could be those of successive liars.
        if count > previous_count && now < self.created_at + VOTE_LIFETIME {
            self.inherit_ages(now, count);
        }
        self.recorded_counts = [self.peer_heights.len(), count];
        if final_height > self.final_height {
            self.final_height = final_height;
            let aged_at = now + AGED_HEIGHT_INTERVAL_MS * MILLISECOND;
            self.recent_heights.push_back((aged_at, final_height));
        }
        while let Some((_, height)) = self.recent_heights.pop_front_if(|entry| now >= entry.0) {
            self.aged_height = self.aged_height.max(height);
        }
    }

    /// The highest height that was final `AGED_HEIGHT_INTERVAL_MS` before the last record, or 0.
    pub(crate) fn get_aged_height(&self) -> u64 {
        self.aged_height
    }

    pub(crate) fn list_aging_heights(&self, now: Micros) -> AgingHeights {
        std::array::from_fn(|index| {
            let time = now + index as Micros * AGING_STEP;
            let aged = self
                .recent_heights
                .iter()
                .take_while(|entry| entry.0 <= time);
            aged.map(|entry| entry.1).fold(self.aged_height, u64::max)
        })
    }

    /// Records the `heights` of a peer that has not stated any before.
    pub(crate) fn add_peer_heights(&mut self, heights: AgingHeights) {
        self.peer_heights.push(heights);
    }

    /// Continues the ages that 3 of the first `peer_count` peers state, so that logical time also
    /// runs if no process lives for a whole interval.
    fn inherit_ages(&mut self, now: Micros, peer_count: usize) {
        for index in 0..AGING_STEP_COUNT {
            let heights = self.peer_heights[..peer_count].iter();
            let height = find_third_highest(heights.map(|stated| stated[index]));
            let aged_at = now + index as Micros * AGING_STEP;
            (self.recent_heights).extend(height.map(|height| (aged_at, height)));
        }
        self.recent_heights.make_contiguous().sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_process_continues_the_ages_that_a_correct_peer_states() {
        let mut peer = HeightAges::default();
        peer.record_final_height(0, 5);
        let mut ages = HeightAges::default();
        ages.add_peer_heights([u64::MAX; _]);
        ages.add_peer_heights([u64::MAX; _]);
        ages.add_peer_heights(peer.list_aging_heights(600 * MILLISECOND));
        for (now_ms, expected) in [(0, 0), (100, 0), (499, 0), (600, 5), (1_000, 9)] {
            ages.record_final_height(now_ms * MILLISECOND, 9);
            assert_eq!(ages.get_aged_height(), expected, "now_ms={now_ms}");
        }
    }

    #[test]
    fn statements_of_successive_liars_age_no_height() {
        let mut ages = HeightAges::new(VOTE_LIFETIME);
        ages.add_peer_heights([u64::MAX; _]);
        ages.add_peer_heights([u64::MAX; _]);
        (0..2).for_each(|_| ages.record_final_height(VOTE_LIFETIME, 0));
        ages.add_peer_heights([u64::MAX; _]);
        (2..6).for_each(|count| ages.record_final_height(count * VOTE_LIFETIME, 0));
        assert_eq!(ages.get_aged_height(), 0);
    }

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
