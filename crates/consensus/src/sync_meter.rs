//! Measures the log's syncs, which the durable horizon must outlast.

use crate::Micros;
use crate::timing::{MAX_TICK_INTERVAL, SILENCE_TIMEOUT};

/// The longest sync is forgotten over about this many others.
const SYNC_WEIGHT: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct SyncMeter {
    /// The time and the last open tick at the start of the sync in progress.
    start: Option<(Micros, u64)>,
    measured_at: Micros,
    /// The longest recent sync.
    pub(crate) duration: Micros,
    /// The most ticks that were opened during a recent sync, or that its duration covers.
    pub(crate) opened_tick_count: u64,
}

impl SyncMeter {
    /// Records that an effect waits for the disk, with the last `open_tick` at that time.
    pub(crate) fn record_wait(&mut self, now: Micros, open_tick: u64) {
        // A running process polls far more often, and its pause says nothing about the disk.
        if now > std::mem::replace(&mut self.measured_at, now) + SILENCE_TIMEOUT {
            self.start = None;
        }
        let (started_at, start_tick) = *self.start.get_or_insert((now, open_tick));
        self.duration = self.duration.max(now.saturating_sub(started_at));
        // If the ticks wait for this replica's votes, they open only once the sync has ended.
        let due_count = now.saturating_sub(started_at) / MAX_TICK_INTERVAL;
        self.opened_tick_count =
            (self.opened_tick_count).max(due_count.max(open_tick - start_tick));
    }

    pub(crate) fn record_completion(&mut self) {
        if self.start.take().is_some() {
            self.duration -= self.duration.div_ceil(SYNC_WEIGHT);
            self.opened_tick_count -= self.opened_tick_count.div_ceil(SYNC_WEIGHT);
        }
    }
}
