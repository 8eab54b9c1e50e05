//! An upper bound of the real age of a command. Logical time gives only a lower one.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use vumara_protocol::{MATCH_QUORUM, OwnerClocks, REPLICA_COUNT, ReplicaMask};

const SAMPLE_INTERVAL_COUNT: u64 = 64;

pub fn compute_window_margin_ms(window_ms: u64) -> u64 {
    let excess_ms = window_ms
        .saturating_sub(60_000)
        .div_ceil(SAMPLE_INTERVAL_COUNT);
    (6_000 + excess_ms).min(window_ms.saturating_sub(10_000))
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Sample {
    time_ms: u64,
    reading_ms: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct OwnerReadings {
    samples: VecDeque<Sample>,
    newest_reading_ms: u64,
}

impl OwnerReadings {
    fn compute_age_ms(&self, sample: &Sample) -> u64 {
        self.newest_reading_ms.wrapping_sub(sample.reading_ms)
    }

    fn add_sample(&mut self, sample: Sample, max_age_ms: u64, interval_ms: u64) {
        if sample.reading_ms.wrapping_sub(self.newest_reading_ms) > max_age_ms {
            self.samples.clear();
        }
        self.newest_reading_ms = sample.reading_ms;
        while (self.samples.front()).is_some_and(|it| self.compute_age_ms(it) > max_age_ms) {
            self.samples.pop_front();
        }
        if (self.samples.back()).is_none_or(|it| self.compute_age_ms(it) >= interval_ms) {
            self.samples.push_back(sample);
        }
    }

    fn find_min_date_ms(&self, max_age_ms: u64) -> u64 {
        (self
            .samples
            .iter()
            .find(|it| self.compute_age_ms(it) <= max_age_ms))
        .map_or(0, |oldest| oldest.time_ms.saturating_add(1))
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct CommandAges {
    owners: [OwnerReadings; REPLICA_COUNT],
    stalled_listers: ReplicaMask,
    interval_ms: u64,
}

impl CommandAges {
    pub fn record_clocks(&mut self, clocks: &OwnerClocks, time_ms: u64, max_window_ms: u64) {
        self.interval_ms = max_window_ms.div_ceil(SAMPLE_INTERVAL_COUNT);
        self.stalled_listers = clocks.stalled_listers;
        for (owner, reading_ms) in self.owners.iter_mut().zip(clocks.readings_ms) {
            if let Some(reading_ms) = reading_ms {
                let sample = Sample {
                    time_ms,
                    reading_ms,
                };
                owner.add_sample(sample, max_window_ms + self.interval_ms, self.interval_ms);
            }
        }
    }

    pub fn find_min_date_ms(&self, window_ms: u64) -> u64 {
        let max_age_ms = window_ms.saturating_add(self.interval_ms);
        let mut dates_ms = (self.owners.each_ref()).map(|owner| owner.find_min_date_ms(max_age_ms));
        let listers = self.stalled_listers.iter();
        let stalled_date_ms = listers.map(|it| dates_ms[it.index()]).max().unwrap_or(0);
        dates_ms.sort_unstable();
        dates_ms[REPLICA_COUNT - MATCH_QUORUM].max(stalled_date_ms)
    }
}
