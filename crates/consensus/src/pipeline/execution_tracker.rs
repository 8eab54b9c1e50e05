//! The progress of execution. Ordering never waits for it, except to learn of new keys.

use crate::timing::SILENCE_TIMEOUT;
use crate::{Micros, SECOND};
use vumara_protocol::{BatchId, Checkpoint};

/// A restore waits for the batches that execution was given, so they take about
/// `SILENCE_TIMEOUT` at most, within these counts.
const OUTSTANDING_BATCH_COUNTS: (u64, u64) = (2, 64);
/// An estimate of fetching a snapshot. Links that carry the sets of a larger railway are faster, so
/// it takes [`MAX_FETCH_DURATION`] at most.
const FETCHED_BYTES_PER_US: u64 = 10;
const MAX_FETCH_DURATION: Micros = SECOND / 2;
/// An estimate of restoring one.
const RESTORED_BYTES_PER_US: u64 = 100;
/// No processor executes more. It decides before the first batches have been timed.
const MAX_EXECUTED_INPUTS_PER_US: u64 = 4;
/// A replica that could execute instead waits this multiple of a transfer's duration before the
/// next one, and so fetches and restores for at most a fifth of the time.
const TRANSFER_PAUSE_FACTOR: Micros = 4;
/// Each transfer also writes a snapshot and loads the peers, which its duration does not show.
const MIN_TRANSFER_INTERVAL: Micros = SECOND;
const BATCH_DURATION_WEIGHT: Micros = 32;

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
    /// When execution began its current batch, as far as ordering can tell.
    busy_since: Micros,
    /// A moving average of the time per batch.
    batch_duration: Micros,
    /// The same of the inputs per committed batch.
    batch_input_count: u64,
    /// When the replica last began to fetch a state, which may take several snapshots.
    fetch_started_at: Option<Micros>,
    transfer_paused_until: Micros,
}

impl ExecutionTracker {
    /// Returns whether execution has a state that it can continue from.
    pub(crate) fn is_running(&self) -> bool {
        self.dispatched.is_some() && self.pending_restore_count == 0 && self.alarm.is_none()
    }

    /// The height of the batch to dispatch next, unless execution cannot take one.
    pub(crate) fn get_next_height(&self) -> Option<u64> {
        let height = self.dispatched?.height + 1;
        let (min_count, max_count) = OUTSTANDING_BATCH_COUNTS;
        let limit = (SILENCE_TIMEOUT / self.batch_duration.max(1)).clamp(min_count, max_count);
        (self.is_running() && height <= self.executed.height + limit).then_some(height)
    }

    pub(crate) fn record_committed(&mut self, input_count: u32) {
        self.batch_input_count = (self.batch_input_count * (BATCH_DURATION_WEIGHT - 1)
            + u64::from(input_count))
            / BATCH_DURATION_WEIGHT;
    }

    pub(crate) fn record_dispatched(&mut self, now: Micros, batch: BatchId) {
        if self.dispatched == Some(self.executed) {
            self.busy_since = now;
        }
        self.dispatched = Some(batch);
    }

    pub(crate) fn record_executed(&mut self, now: Micros, batch: BatchId) {
        // One stall, of either thread, must not look like slow execution.
        let duration = now.saturating_sub(self.busy_since).min(SILENCE_TIMEOUT);
        self.batch_duration =
            (self.batch_duration * (BATCH_DURATION_WEIGHT - 1) + duration) / BATCH_DURATION_WEIGHT;
        (self.executed, self.busy_since) = (batch, now);
    }

    /// Returns how many batches through `height` are not yet executed, or 0 without a state.
    pub(crate) fn count_queued_batches(&self, height: u64) -> u64 {
        match self.is_running() {
            true => height.saturating_sub(self.executed.height),
            false => 0,
        }
    }

    pub(crate) fn record_fetch_start(&mut self, now: Micros) {
        self.fetch_started_at = Some(now);
    }

    pub(crate) fn get_fetch_duration(&self, now: Micros) -> Micros {
        (self.fetch_started_at).map_or(0, |time| now.saturating_sub(time))
    }

    pub(crate) fn record_restored(&mut self, now: Micros, batch: BatchId) {
        if let Some(started_at) = self.fetch_started_at {
            let pause = TRANSFER_PAUSE_FACTOR * self.get_fetch_duration(now);
            self.transfer_paused_until = (now + pause).max(started_at + MIN_TRANSFER_INTERVAL);
        }
        (self.executed, self.busy_since) = (batch, now);
    }

    /// A transfer leaves a backlog as long as itself, which must not cause the next one at once.
    pub(crate) fn is_transfer_paused(&self, now: Micros) -> bool {
        now < self.transfer_paused_until
    }

    /// Returns whether executing the batches through `checkpoint` would take longer than restoring it.
    pub(crate) fn is_restore_faster(&self, checkpoint: &Checkpoint) -> bool {
        let dispatched_height = self.dispatched.unwrap_or(self.executed).height;
        let batch_count = checkpoint.batch.height.saturating_sub(dispatched_height);
        let min_duration = self.batch_input_count / MAX_EXECUTED_INPUTS_PER_US;
        let fetch_duration = (checkpoint.byte_count / FETCHED_BYTES_PER_US).min(MAX_FETCH_DURATION);
        batch_count.saturating_mul(self.batch_duration.max(min_duration))
            > SILENCE_TIMEOUT + fetch_duration + checkpoint.byte_count / RESTORED_BYTES_PER_US
    }

    pub(crate) fn raise_alarm(&mut self, height: u64, reason: String) {
        if self.alarm.is_none() {
            tracing::error!(
                height,
                reason,
                "no answers until the state is restored from peers"
            );
            self.alarm = Some(Alarm { height, reason });
            self.alarm_count += 1;
        }
    }
}
