//! What the answers say about the batches: their times, and when they were certainly final.

use super::Promise;
use super::position::Position;
use super::report::{Reception, Subject, ViolationCollector};
use crate::Micros;
use std::collections::BTreeMap;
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
}

impl BatchTable {
    /// Checks that a height has one batch time, which does not decrease with the height.
    /// `observations` are sorted by height and then receive time.
    pub fn build(observations: &[ObservedBatch], collector: &ViolationCollector) -> Self {
        let mut batches: Vec<ObservedBatch> = Vec::new();
        for observation in observations {
            let current = observation.reception;
            if let Some(previous) = batches.last() {
                let (height, time_ms) =
                    (previous.reception.height, previous.reception.batch_time_ms);
                let is_same_batch = current.height == height;
                if current.batch_time_ms < time_ms
                    || is_same_batch && current.batch_time_ms > time_ms
                {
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

    /// A lower bound for the batch time at `height`.
    pub fn get_min_time_ms(&self, height: u64) -> u64 {
        let known = &self.batches[..self.count_below(height.saturating_add(1))];
        known
            .last()
            .map_or(0, |batch| batch.reception.batch_time_ms)
    }

    /// An upper bound for the batch time at `height`.
    pub fn get_max_time_ms(&self, height: u64) -> u64 {
        let known = self.batches.get(self.count_below(height));
        known.map_or(u64::MAX, |batch| batch.reception.batch_time_ms)
    }

    /// The lowest height whose batch time may be `time_ms` or more.
    pub fn find_min_height(&self, time_ms: u64) -> u64 {
        let count = (self.batches).partition_point(|it| it.reception.batch_time_ms < time_ms);
        let last_earlier = self.batches[..count].last();
        last_earlier.map_or(0, |batch| batch.reception.height.saturating_add(1))
    }

    /// A position from which the batch time is certainly greater than `time_ms`.
    pub fn find_position_after(&self, time_ms: u64) -> Position {
        let count = (self.batches).partition_point(|it| it.reception.batch_time_ms <= time_ms);
        let first_later = self.batches.get(count);
        first_later.map_or(Position::END, |it| {
            Position::before_batch(it.reception.height)
        })
    }

    /// A lower bound for the counted time between two heights. Unseen batches only add to it.
    pub fn get_min_counted_ms(&self, from_height: u64, to_height: u64, max_step_ms: u64) -> u64 {
        let known = &self.batches[self.count_below(from_height)..];
        (known
            .windows(2)
            .map(|pair| (pair[0].reception, pair[1].reception)))
        .take_while(|(_, next)| next.height <= to_height)
        .map(|(previous, next)| next.batch_time_ms.saturating_sub(previous.batch_time_ms))
        .map(|step_ms| step_ms.min(max_step_ms))
        .sum()
    }
}
