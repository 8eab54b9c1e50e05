//! An upper bound of the real age of a command. Logical time gives only a lower one.
//!
//! Each owner's readings show from which logical time on it has run for at most one confirmation
//! window. Earlier dates have expired for that owner, and they expire once they have for 3. So 2 faulty
//! owners expire nothing, and the 3 correct ones that any quorum has cannot be outvoted.
//!
//! An owner that has restarted since a date, or has counted the window and 2 s, has expired it.
//! With one restart, 2 faulty owners therefore cost the dispatchers one repetition. A confirmation
//! reaches a correct replica at most 6 s after the window of its proposal. Above 60 s, a 64th of
//! the excess is added. So the replicas count a window that is shorter by [`compute_window_margin_ms`].

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use vumara_protocol::{MATCH_QUORUM, OwnerClocks, REPLICA_COUNT, ReplicaMask};

/// The intervals into which an owner's samples divide the longest window.
const SAMPLE_INTERVAL_COUNT: u64 = 64;

/// Returns by how much a confirmation window of `window_ms` may end early, so that it never ends late.
/// Its first 10 s are exempt, or the dispatchers could not confirm in time.
pub fn compute_window_margin_ms(window_ms: u64) -> u64 {
    let excess_ms = window_ms
        .saturating_sub(60_000)
        .div_ceil(SAMPLE_INTERVAL_COUNT);
    (6_000 + excess_ms).min(window_ms.saturating_sub(10_000))
}

/// A reading that was taken before the batch of logical time `time_ms` was decided.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Sample {
    time_ms: u64,
    reading_ms: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct OwnerReadings {
    /// Those of the owner's current process, oldest first.
    samples: VecDeque<Sample>,
    newest_reading_ms: u64,
}

impl OwnerReadings {
    /// A reading that precedes `sample`, as after a restart, gives an age of years.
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

    /// A command with a later date than a sample's was sent after that sample's batch was decided.
    fn find_min_date_ms(&self, max_age_ms: u64) -> u64 {
        (self
            .samples
            .iter()
            .find(|it| self.compute_age_ms(it) <= max_age_ms))
        .map_or(0, |oldest| oldest.time_ms.saturating_add(1))
    }
}

/// The recent [`OwnerClocks`], by logical time.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommandAges {
    owners: [OwnerReadings; REPLICA_COUNT],
    /// Those of the last batch that had clocks.
    stalled_listers: ReplicaMask,
    /// The least time between two samples. It is added to each window, so that none ends early.
    interval_ms: u64,
}

impl CommandAges {
    /// Adds the `clocks` of the batch at logical time `time_ms`, for windows of up to `max_window_ms`.
    pub(crate) fn record_clocks(&mut self, clocks: &OwnerClocks, time_ms: u64, max_window_ms: u64) {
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

    /// Returns the lowest date that is not older than `window_ms` in real time.
    pub(crate) fn find_min_date_ms(&self, window_ms: u64) -> u64 {
        let max_age_ms = window_ms.saturating_add(self.interval_ms);
        let mut dates_ms = (self.owners.each_ref()).map(|owner| owner.find_min_date_ms(max_age_ms));
        let listers = self.stalled_listers.iter();
        let stalled_date_ms = listers.map(|it| dates_ms[it.index()]).max().unwrap_or(0);
        dates_ms.sort_unstable();
        dates_ms[REPLICA_COUNT - MATCH_QUORUM].max(stalled_date_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_MS: u64 = 64_000;

    #[derive(Default)]
    struct Fixture {
        ages: CommandAges,
        readings_ms: [u64; REPLICA_COUNT],
        stalled_listers: ReplicaMask,
        time_ms: u64,
    }

    impl Fixture {
        /// Returns the date of a command that follows the first batch. The clocks wrap around soon after.
        fn start() -> (Self, u64) {
            let mut fixture = Self::default();
            fixture.record_batch([u64::MAX - 5_000; _]);
            let date_ms = fixture.time_ms + 1;
            (fixture, date_ms)
        }

        fn record_batch(&mut self, steps_ms: [u64; REPLICA_COUNT]) {
            self.time_ms += 1;
            for (reading_ms, step_ms) in self.readings_ms.iter_mut().zip(steps_ms) {
                *reading_ms = reading_ms.wrapping_add(step_ms);
            }
            let clocks = OwnerClocks {
                readings_ms: self.readings_ms.map(Some),
                stalled_listers: self.stalled_listers,
            };
            self.ages.record_clocks(&clocks, self.time_ms, WINDOW_MS);
        }

        fn is_expired(&self, date_ms: u64) -> bool {
            date_ms < self.ages.find_min_date_ms(WINDOW_MS)
        }
    }

    #[test]
    fn date_expires_with_the_window_whatever_the_batch_interval_and_2_faulty_clocks() {
        for step_ms in [7, 900, 2_500, 30_000, 80_000] {
            for faulty_step_ms in [0, 1_000, 1 << 40, u64::MAX] {
                let (mut fixture, date_ms) = Fixture::start();
                let steps_ms =
                    std::array::from_fn(|index| if index < 2 { faulty_step_ms } else { step_ms });
                for elapsed_ms in (step_ms..3 * WINDOW_MS).step_by(step_ms as usize) {
                    fixture.record_batch(steps_ms);
                    let expected = elapsed_ms > WINDOW_MS + 1_000;
                    assert_eq!(
                        fixture.is_expired(date_ms),
                        expected,
                        "steps_ms={steps_ms:?}, elapsed_ms={elapsed_ms}"
                    );
                    assert!(!fixture.is_expired(fixture.time_ms + 1));
                    assert!(fixture.ages.owners.iter().all(|it| it.samples.len() <= 66));
                }
            }
        }
    }

    #[test]
    fn restart_beside_2_faulty_clocks_expires_only_earlier_dates() {
        let (mut fixture, date_ms) = Fixture::start();
        fixture.record_batch([1 << 40, 1 << 40, 1 << 50, 1, 1, 1, 1]);
        let later_date_ms = fixture.time_ms + 1;
        for _ in 0..60 {
            fixture.record_batch([1 << 40, 1 << 40, 1_000, 1_000, 1_000, 1_000, 1_000]);
            assert!(fixture.is_expired(date_ms) && !fixture.is_expired(later_date_ms));
        }
    }

    #[test]
    fn clock_of_a_stalled_lister_counts_by_itself() {
        for (outage_ms, listers, expected) in
            [(80_000, 1, true), (80_000, 0, false), (9_000, 1, false)]
        {
            let (mut fixture, date_ms) = Fixture::start();
            fixture.stalled_listers = ReplicaMask(listers);
            fixture.record_batch([outage_ms, 0, 0, 0, 0, 0, 0]);
            assert_eq!(fixture.is_expired(date_ms), expected);
        }
    }
}
