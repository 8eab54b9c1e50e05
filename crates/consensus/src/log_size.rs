//! The size of the records that the log holds since the last stable checkpoint.

use crate::LogRecord;
use crate::timing::PERIOD_TICKS;
use std::collections::BTreeMap;

/// It counts the borsh encoding, without the differences and the compression of the stored form.
#[derive(Debug, Default)]
pub(crate) struct LogSize {
    /// By the last tick of each period.
    period_byte_counts: BTreeMap<u64, usize>,
    byte_count: usize,
}

impl LogSize {
    /// Measures a stored log. A record without a tick counts toward that of the one before it.
    pub(crate) fn measure_records(records: &[LogRecord]) -> Self {
        let (mut size, mut tick) = (Self::default(), 0);
        for record in records {
            tick = match record {
                LogRecord::Set(set) => set.tick,
                LogRecord::Statements(statements) => statements.first().map_or(tick, |it| it.tick),
                LogRecord::Batch(batch) => batch.id().tick,
                _ => tick,
            };
            size.add_record(tick, record);
        }
        size
    }

    pub(crate) fn add_record(&mut self, tick: u64, record: &LogRecord) {
        let byte_count = borsh::object_length(record).unwrap_or(0);
        let last_tick = tick.next_multiple_of(PERIOD_TICKS);
        *self.period_byte_counts.entry(last_tick).or_default() += byte_count;
        self.byte_count += byte_count;
    }

    /// Stops counting the periods that end by `tick`.
    pub(crate) fn prune_through(&mut self, tick: u64) {
        self.period_byte_counts = self.period_byte_counts.split_off(&(tick + 1));
        self.byte_count = self.period_byte_counts.values().sum();
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}
