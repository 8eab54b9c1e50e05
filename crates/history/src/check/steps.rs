//! A lower bound on logical time, which no answer states: the steps that must have happened.
//!
//! A step follows once replicas have seen the previous one final for 1 s. A restart of most replicas
//! begins that second anew, so no span that overlaps an excluded interval counts.

use super::batches::BatchTable;
use crate::Micros;
use std::ops::Range;

/// The logical time of one step.
pub(super) const STEP_MS: u64 = 1_000;
/// The interval between steps, plus the deadline by which a replica may lag behind the answers.
const MAX_STEP_INTERVAL_US: Micros = 2_000_000;

pub(super) struct StepBounds {
    /// The heights that answers name, ascending.
    heights: Vec<u64>,
    /// Per height, and for one more: the index of a height by which a later step has happened, or
    /// the length of `heights`.
    next_indexes: Vec<usize>,
}

impl StepBounds {
    /// Call it after [`BatchTable::accumulate_sent_times`].
    pub fn build(batches: &BatchTable, excluded_intervals: &[Range<Micros>]) -> Self {
        let heights = Vec::from_iter(batches.batches.iter().map(|it| it.reception.height));
        let earliest_times_us = Vec::from_iter(
            heights
                .iter()
                .map(|&it| batches.get_earliest_decision_us(it)),
        );
        let mut next_indexes = vec![heights.len(); heights.len() + 1];
        for (index, &height) in heights.iter().enumerate().rev() {
            let start_us = batches.get_latest_decision_us(height);
            let due_us = start_us.saturating_add(MAX_STEP_INTERVAL_US);
            let next_index = (earliest_times_us.partition_point(|&it| it < due_us)).max(index + 1);
            let is_uninterrupted = heights.get(next_index).is_some_and(|&next_height| {
                let end_us = batches.get_latest_decision_us(next_height);
                (excluded_intervals.iter()).all(|it| it.end < start_us || end_us < it.start)
            });
            next_indexes[index] = match is_uninterrupted {
                true => next_index,
                false => next_indexes[index + 1],
            };
        }
        Self {
            heights,
            next_indexes,
        }
    }

    /// Returns a height by which `step_count` steps have followed `height`, if the history shows one.
    pub fn find_height_after(&self, height: u64, step_count: u64) -> Option<u64> {
        let mut index = self.heights.partition_point(|&it| it < height);
        for _ in 0..step_count {
            self.heights.get(index)?;
            index = self.next_indexes[index];
        }
        self.heights.get(index).copied()
    }

    /// Returns the greatest height that may have the logical time of `height`. The batches of one step
    /// share a time from the 999th on.
    pub fn find_last_simultaneous_height(&self, height: u64) -> u64 {
        let Some(max_step_height) = height.checked_sub(STEP_MS - 1) else {
            return height;
        };
        (self.find_height_after(max_step_height, 1)).map_or(u64::MAX, |it| height.max(it - 1))
    }
}
