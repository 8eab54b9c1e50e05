//! The progress of execution, and whether ordering must wait for it.

use crate::{MILLISECOND, Micros};
use vumara_protocol::{BatchId, Checkpoint};

const MIN_OUTSTANDING_BATCHES: u64 = 4;
const MAX_OUTSTANDING_BATCHES: u64 = 32;
/// A restore waits for the batches that execution was given, so they take about this long at most.
const OUTSTANDING_DURATION: Micros = 80 * MILLISECOND;
/// An estimate of fetching and restoring a snapshot: this long, plus the time per byte.
const RESTORE_DURATION: Micros = 100 * MILLISECOND;
const RESTORED_BYTES_PER_US: u64 = 10;
const BATCH_DURATION_WEIGHT: Micros = 8;
const MAX_LAG_BATCHES: u64 = 8;
/// Large batches count as lag sooner: from this many batches, if they span `MAX_LAG_MS`.
const MIN_LAG_BATCHES: u64 = 3;
const MAX_LAG_MS: u64 = 100;
/// A replica whose execution is this far behind is catching up, not merely slow.
const CATCH_UP_LAG_MS: u64 = 500;
/// The first completion may belong to an execution that began earlier, so two span a whole one.
const EXECUTIONS_PER_VOTE: u64 = 2;

/// Why the executed state cannot be trusted.
#[derive(Debug)]
pub(crate) struct Alarm {
    pub(crate) height: u64,
    pub(crate) reason: String,
}

#[derive(Debug, Default)]
pub(crate) struct ExecutionTracker {
    /// The last batch or snapshot that execution was given. `None` without any state.
    pub(crate) dispatched: Option<BatchId>,
    pub(crate) executed: BatchId,
    /// The height of the last snapshot that execution was given.
    pub(crate) restored_height: u64,
    pub(crate) pending_restore_count: u32,
    pub(crate) alarm: Option<Alarm>,
    pub(crate) alarm_count: u64,
    completion_count: u64,
    /// When execution began its current batch, as far as ordering can tell.
    busy_since: Micros,
    /// A moving average of the time per batch.
    batch_duration: Micros,
    /// The highest notarized height, and the `completion_count` at which a lagging replica may
    /// vote to extend it.
    release: (u64, u64),
}

impl ExecutionTracker {
    /// Returns whether execution has a state that it can continue from.
    pub(crate) fn is_running(&self) -> bool {
        self.dispatched.is_some() && self.pending_restore_count == 0 && self.alarm.is_none()
    }

    /// The height of the batch to dispatch next, unless execution cannot take one.
    pub(crate) fn get_next_height(&self) -> Option<u64> {
        let height = self.dispatched?.height + 1;
        let limit = (OUTSTANDING_DURATION / self.batch_duration.max(1))
            .clamp(MIN_OUTSTANDING_BATCHES, MAX_OUTSTANDING_BATCHES);
        (self.is_running() && height <= self.executed.height + limit).then_some(height)
    }

    pub(crate) fn record_dispatched(&mut self, now: Micros, batch: BatchId) {
        if self.dispatched == Some(self.executed) {
            self.busy_since = now;
        }
        self.dispatched = Some(batch);
    }

    pub(crate) fn record_executed(&mut self, now: Micros, batch: BatchId) {
        // One stall, of either thread, must not look like slow execution.
        let duration = now
            .saturating_sub(self.busy_since)
            .min(OUTSTANDING_DURATION);
        self.batch_duration =
            (self.batch_duration * (BATCH_DURATION_WEIGHT - 1) + duration) / BATCH_DURATION_WEIGHT;
        self.record_restored(now, batch);
    }

    pub(crate) fn record_restored(&mut self, now: Micros, batch: BatchId) {
        self.executed = batch;
        self.busy_since = now;
        self.completion_count += 1;
    }

    /// Returns whether executing the batches through `checkpoint` would take longer than restoring it.
    pub(crate) fn is_restore_faster(&self, checkpoint: &Checkpoint) -> bool {
        let dispatched_height = self.dispatched.unwrap_or(self.executed).height;
        let batch_count = checkpoint.batch.height.saturating_sub(dispatched_height);
        batch_count.saturating_mul(self.batch_duration)
            > RESTORE_DURATION + checkpoint.byte_count / RESTORED_BYTES_PER_US
    }

    /// Returns whether execution is so far behind that this replica holds its votes.
    pub(crate) fn is_lagging(&self, finalized: &BatchId) -> bool {
        let lag = finalized.height.saturating_sub(self.executed.height);
        let lag_ms = finalized.time_ms.saturating_sub(self.executed.time_ms);
        self.alarm.is_none()
            && (lag > MAX_LAG_BATCHES || (lag >= MIN_LAG_BATCHES && lag_ms > MAX_LAG_MS))
    }

    /// Returns whether this replica is so far behind that its views would time out.
    pub(crate) fn is_catching_up(&self, finalized: &BatchId) -> bool {
        finalized.height.saturating_sub(self.executed.height) > MAX_LAG_BATCHES
            && finalized.time_ms.saturating_sub(self.executed.time_ms) > CATCH_UP_LAG_MS
    }

    /// Returns whether ordering must wait for execution before it extends `notarized_height`.
    ///
    /// A lagging replica does not stop voting until it has caught up, which would stall a quorum
    /// that needs it for as long as it lags. It votes more slowly than it executes, so that
    /// ordering cannot outrun the 3 correct replicas whose answers the trains need. That
    /// is needless if batches come every `throttled_interval`, and execution is faster.
    pub(crate) fn must_hold_votes(
        &mut self,
        finalized: &BatchId,
        notarized_height: u64,
        throttled_interval: Micros,
    ) -> bool {
        if self.release.0 != notarized_height {
            self.release = (
                notarized_height,
                self.completion_count + EXECUTIONS_PER_VOTE,
            );
        }
        let is_paced = throttled_interval > self.batch_duration;
        self.is_lagging(finalized) && !is_paced && self.completion_count < self.release.1
    }
}
