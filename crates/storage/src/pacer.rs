//! Spaces out the syncs of snapshots and segment maintenance on a slow disk, so that no request
//! waits for several of them. `journal/slow-disks.md` has the measurements.
//!
//! On a virtual disk with ext4, a log sync takes about 3 device operations, and a write-back 1.
//! Syncing a new file or a directory commits the file system's journal, which takes about 9. At 1x
//! a checkpoint needs 2 such commits, pruning 2, the archive 1, and a new segment 3. A start needs
//! 2, and reads every segment.
//!
//! So once the average log sync exceeds 5 ms, each commit waits for 1 s after the previous one, or
//! until the log has written 512 KiB, unless the log has no spare segment. A checkpoint then takes
//! at least 1.4 s longer. Each log sync serves all waiting votes on its own thread, so a slow disk
//! delays votes but no timer.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A gap ends when the log has written this much, an eighth of a segment. Background work is
/// proportional to the log's rate, so it keeps up at any load.
const GAP_LOG_BYTES: usize = 512 << 10;
const MAX_GAP_DURATION: Duration = Duration::from_secs(1);
/// A checkpoint begins with an extra sync of the log. The ticks that it delays end within this time.
const SNAPSHOT_GAP_DURATION: Duration = Duration::from_millis(400);

/// The interval after a background sync that belongs to the log.
struct Gap {
    deadline: Instant,
    remaining_bytes: usize,
}

#[derive(Default)]
struct PacerState {
    /// False without a running log, so that start-up and offline tools are never delayed.
    is_enabled: bool,
    is_stopped: bool,
    gap: Option<Gap>,
}

impl PacerState {
    fn begin_gap(&mut self, duration: Duration) {
        self.gap = Some(Gap {
            deadline: Instant::now() + duration,
            remaining_bytes: GAP_LOG_BYTES,
        });
    }

    /// Returns the time until which a background sync must wait at most, if it must wait.
    fn find_deadline(&self) -> Option<Instant> {
        let gap = self
            .gap
            .as_ref()
            .filter(|_| self.is_enabled && !self.is_stopped)?;
        (gap.remaining_bytes > 0 && Instant::now() < gap.deadline).then_some(gap.deadline)
    }
}

#[derive(Default)]
pub(crate) struct SyncPacer {
    state: Mutex<PacerState>,
    has_gap_ended: Condvar,
}

impl SyncPacer {
    /// Counts `log_byte_count` toward the current gap. Without `is_enabled`, no sync waits.
    pub fn update_pacing(&self, is_enabled: bool, log_byte_count: usize) {
        let mut state = self.state.lock();
        state.is_enabled = is_enabled;
        if let Some(gap) = &mut state.gap {
            gap.remaining_bytes = gap.remaining_bytes.saturating_sub(log_byte_count);
        }
        if state.find_deadline().is_none() {
            self.has_gap_ended.notify_all();
        }
    }

    /// Lets every later sync begin at once.
    pub fn stop_pacing(&self) {
        self.state.lock().is_stopped = true;
        self.has_gap_ended.notify_all();
    }

    /// Keeps the first sync of a snapshot apart from the log's sync for the same checkpoint.
    pub fn begin_snapshot(&self) {
        let mut state = self.state.lock();
        if state.find_deadline().is_none() {
            state.begin_gap(SNAPSHOT_GAP_DURATION);
        }
    }

    /// Calls `sync` after the gap that follows the previous background sync.
    pub fn run_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        while let Some(deadline) = state.find_deadline() {
            self.has_gap_ended.wait_until(&mut state, deadline);
        }
        // This gap holds back the other background thread during the sync.
        state.begin_gap(MAX_GAP_DURATION);
        drop(state);
        let result = sync();
        self.state.lock().begin_gap(MAX_GAP_DURATION);
        result
    }
}
