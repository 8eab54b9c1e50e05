//! Seeded hostile inputs. The generator reads the model's state, so that most inputs are valid or
//! nearly valid, and it prefers times and lengths at the limits of the rules.

mod borders;
mod changes;
mod commands;
mod configuration;
mod passages;
mod requests;
mod switches;
mod texts;
mod traffic;

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vumara_authority::{BlockId, Report, SensorState};

use crate::model::Model;

pub(crate) struct Generator {
    random: ChaCha8Rng,
    /// The probability of a report that is not clear, and of an extreme timestamp.
    fault_probability: f64,
    /// Restriction identifiers are mostly below this.
    restriction_id_count: u32,
    /// Whether the history has few trains and faults on long plain track, so that authorities reach
    /// their greatest length.
    is_sparse: bool,
    /// Whether the history has mostly orderly traffic over crossings, and few other inputs.
    is_orderly: bool,
    /// Whether the history has borders, mostly border requests, and guests.
    has_borders: bool,
    /// Whether the history has switches and line speeds.
    has_switches: bool,
    /// The probability that an orderly request releases a block.
    release_probability: f64,
    /// The probability that a new command permits a passage.
    passage_probability: f64,
    /// The probability that a command repeats a pending proposal.
    confirmation_probability: f64,
    /// The probability that a waiting train asks for the same track again.
    repetition_probability: f64,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut generator = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            fault_probability: 0.0,
            restriction_id_count: 0,
            is_sparse: false,
            is_orderly: false,
            has_borders: false,
            has_switches: false,
            release_probability: 0.0,
            passage_probability: 0.0,
            confirmation_probability: 0.0,
            repetition_probability: 0.0,
        };
        generator.is_sparse = generator.draw_bool(0.06);
        generator.is_orderly = !generator.is_sparse && generator.draw_bool(0.2);
        generator.has_borders = generator.draw_bool(0.35);
        generator.has_switches = !generator.is_sparse && generator.draw_bool(0.4);
        generator.release_probability = generator.choose(&[0.03, 0.2, 0.5]);
        generator.fault_probability = if generator.is_sparse || generator.is_orderly {
            0.002
        } else {
            generator.choose(&[0.005, 0.05, 0.15, 0.4])
        };
        generator.restriction_id_count = generator.choose(&[1, 3, 3, 8, 8, 200]);
        generator.passage_probability = generator.choose(&[0.0, 0.1, 0.5]);
        generator.confirmation_probability = generator.choose(&[0.0, 0.02, 0.25, 0.25, 0.5]);
        generator.repetition_probability = generator.choose(&[0.0, 0.5, 0.9, 0.97]);
        generator
    }

    pub fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values
            .choose(&mut self.random)
            .expect("values is not empty")
            .clone()
    }

    /// Returns a number in `0..limit`.
    pub fn draw_below(&mut self, limit: u32) -> u32 {
        self.random.random_range(0..limit)
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    /// Returns an identifier that is usually less than `count`.
    fn draw_id(&mut self, count: u32) -> u32 {
        if self.draw_bool(0.03) {
            self.choose(&[count, count + 1, u32::MAX])
        } else {
            self.draw_below(count)
        }
    }

    /// Returns a duration at, next to or below one of the limits.
    fn draw_duration(&mut self, model: &Model) -> u64 {
        let parameters = &model.configuration.parameters;
        let limit_ms = self.choose(&[
            1,
            parameters.report_max_lead_ms,
            parameters.report_max_age_ms,
            parameters.max_batch_step_ms,
            parameters.confirmation_window_ms,
        ]);
        let below_ms = self.random.random_range(0..=limit_ms);
        // Multiples of 2^16 and 2^32 expose times that an implementation truncates.
        let wrapping_ms = self.choose(&[1 << 16, 1 << 31, 1 << 32]);
        self.choose(&[
            limit_ms.saturating_sub(1),
            limit_ms,
            limit_ms,
            limit_ms + 1,
            below_ms,
            below_ms,
            wrapping_ms,
        ])
    }

    pub fn generate_batch_time(&mut self, model: &Model) -> u64 {
        let time_ms = model.state.batch_time_ms;
        if time_ms == 0 && self.draw_bool(0.3) {
            let max_age_ms = model.configuration.parameters.report_max_age_ms;
            return self.choose(&[
                1,
                1_800_000_000_000,
                1_800_000_000_000,
                (1 << 32) - 10 * max_age_ms,
                u64::MAX - 50 * max_age_ms,
            ]);
        }
        if self.draw_bool(self.fault_probability / 2.0) {
            let duration_ms = self.draw_duration(model);
            return if self.draw_bool(0.1) {
                time_ms.saturating_sub(duration_ms)
            } else {
                time_ms.saturating_add(duration_ms)
            };
        }
        let step_ms =
            model.configuration.parameters.max_batch_step_ms * if self.is_orderly { 3 } else { 1 };
        time_ms.saturating_add(self.choose(&[0, 1, step_ms / 2, step_ms, step_ms]))
    }

    pub fn generate_timestamp(&mut self, model: &Model) -> u64 {
        let time_ms = model.state.batch_time_ms;
        if !self.draw_bool(self.fault_probability) {
            return time_ms;
        }
        let duration_ms = self.draw_duration(model);
        let (earlier_ms, later_ms) = (
            time_ms.saturating_sub(duration_ms),
            time_ms.saturating_add(duration_ms),
        );
        self.choose(&[
            0,
            earlier_ms,
            earlier_ms,
            earlier_ms,
            later_ms,
            later_ms,
            later_ms,
            u64::MAX,
        ])
    }

    /// Returns reports for a random subset of a run of blocks.
    pub fn generate_reports(&mut self, model: &Model) -> Vec<Report> {
        let block_count = model.configuration.layout.block_count();
        let run_length = if self.draw_bool(if self.is_sparse { 0.5 } else { 0.02 }) {
            200
        } else {
            24
        };
        let first_block = self
            .draw_below(block_count + run_length)
            .saturating_sub(run_length);
        let probability = self.choose(&[0.0, 0.3, 0.9, 1.0]);
        let mut reports = Vec::new();
        for block in (first_block..block_count.min(first_block + run_length)).map(BlockId) {
            if self.draw_bool(probability) {
                let state = if self.draw_bool(self.fault_probability.max(if self.is_orderly {
                    0.02
                } else {
                    0.0
                })) {
                    self.choose(&[
                        SensorState::Occupied,
                        SensorState::Occupied,
                        SensorState::Disturbed,
                    ])
                } else {
                    SensorState::Clear
                };
                reports.push(Report {
                    block,
                    state,
                    timestamp_ms: self.generate_timestamp(model),
                });
            }
        }
        reports
    }
}
