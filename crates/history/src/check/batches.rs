//! What the answers say about the batches: between which real times each was decided.

use super::Promise;
use super::report::{Reception, Subject, ViolationCollector};
use crate::Micros;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use vumara_protocol::DeviceId;

/// An answer that names a height and a batch time.
#[derive(Clone, Copy)]
pub(super) struct ObservedBatch {
    pub device: DeviceId,
    pub reception: Reception,
    /// The receive time plus the stream's clock uncertainty.
    pub latest_received_us: Micros,
}

/// The earliest answer for each height and batch time.
#[derive(Default)]
pub(super) struct ObservedBatchLog(pub BTreeMap<(u64, u64), ObservedBatch>);

impl ObservedBatchLog {
    pub fn add(&mut self, device: DeviceId, reception: Reception, clock_uncertainty_us: Micros) {
        let observation = ObservedBatch {
            device,
            reception,
            latest_received_us: reception.received_us.saturating_add(clock_uncertainty_us),
        };
        let key = (reception.height, reception.batch_time_ms);
        let earliest = self.0.entry(key).or_insert(observation);
        if observation.latest_received_us < earliest.latest_received_us {
            *earliest = observation;
        }
    }
}

/// The batches that some answer names. Other batches may exist between them.
pub(super) struct BatchTable {
    /// The earliest answer of each, by height.
    pub batches: Vec<ObservedBatch>,
    /// Per batch: the earliest time at which it or a higher batch had been seen.
    final_times_us: Vec<Micros>,
    /// Per batch: the latest time at which an input of it or of a lower batch was first sent.
    sent_times_us: Vec<AtomicU64>,
}

impl BatchTable {
    /// Checks that a height has one batch time.
    /// `observations` are sorted by height and then receive time.
    pub fn build(observations: &[ObservedBatch], collector: &ViolationCollector) -> Self {
        let mut batches: Vec<ObservedBatch> = Vec::new();
        for observation in observations {
            let current = observation.reception;
            if let Some(previous) = batches.last() {
                let (height, time_ms) =
                    (previous.reception.height, previous.reception.batch_time_ms);
                let is_same_batch = current.height == height;
                if is_same_batch && current.batch_time_ms != time_ms {
                    let reason = format!(
                        "device={} was told that height={height} has batch_time_ms={time_ms}",
                        previous.device
                    );
                    let subject = Subject::from_reception(observation.device, current);
                    collector.report_violation(Promise::Order, &subject, reason);
                }
                if is_same_batch {
                    continue;
                }
            }
            batches.push(*observation);
        }
        let mut final_times_us: Vec<_> = batches.iter().map(|it| it.latest_received_us).collect();
        for index in (1..batches.len()).rev() {
            final_times_us[index - 1] = final_times_us[index - 1].min(final_times_us[index]);
        }
        Self {
            sent_times_us: batches.iter().map(|_| AtomicU64::new(0)).collect(),
            batches,
            final_times_us,
        }
    }

    /// The highest batch that a client had certainly seen before `time_us`. An input that is first
    /// sent then can only be in a higher batch.
    pub fn find_last_seen_before(&self, time_us: Micros) -> Option<&ObservedBatch> {
        let count = self.final_times_us.partition_point(|it| *it < time_us);
        self.batches[..count].last()
    }

    fn count_below(&self, height: u64) -> usize {
        (self.batches).partition_point(|batch| batch.reception.height < height)
    }

    /// Notes that the batch at `height` answered an input that was first sent at `sent_us` or later.
    pub fn record_input(&self, height: u64, sent_us: Micros) {
        let time_us = &self.sent_times_us[self.count_below(height)];
        if time_us.load(Relaxed) < sent_us {
            time_us.fetch_max(sent_us, Relaxed);
        }
    }

    /// Call it after each pass's last [`Self::record_input`].
    pub fn accumulate_sent_times(&self) {
        for pair in self.sent_times_us.windows(2) {
            pair[1].fetch_max(pair[0].load(Relaxed), Relaxed);
        }
    }

    /// A real time by which the batch at `height` had been decided.
    pub fn get_latest_decision_us(&self, height: u64) -> Micros {
        let time_us = self.final_times_us.get(self.count_below(height));
        time_us.copied().unwrap_or(Micros::MAX)
    }

    /// A real time before which the batch at `height` was not decided, or 0.
    pub fn get_earliest_decision_us(&self, height: u64) -> Micros {
        let known = &self.sent_times_us[..self.count_below(height.saturating_add(1))];
        known.last().map_or(0, |time_us| time_us.load(Relaxed))
    }

    /// An upper bound for the real time between the decisions of two batches.
    pub fn get_max_elapsed_ms(&self, from_height: u64, to_height: u64) -> u64 {
        Some(self.get_earliest_decision_us(from_height))
            .filter(|time_us| *time_us > 0)
            .map_or(u64::MAX, |from_us| {
                self.get_latest_decision_us(to_height)
                    .saturating_sub(from_us)
                    .div_ceil(1000)
            })
    }
}
