//! Spaces out the syncs of snapshots and segment maintenance on a slow disk, so that no request
//! waits for several of them. `journal/slow-disks.md` has the measurements.
//!
//! On a virtual disk with ext4, a log sync takes about 3 device operations, and a write-back 1.
//! Syncing a new file or a directory commits the file system's journal, which takes about 9. At 1x
//! a checkpoint needs 2 such commits, pruning 2, the archive 1, and a new segment 3. A start needs
//! 2, and reads every segment.
//!
//! So once the average log sync exceeds 5 ms, each commit waits for 1 s after the previous one, or
//! until the log has written 512 KiB, unless the log has no spare segment. The syncs within a large
//! file share 4 s of such gaps, so a checkpoint takes 1.4 to 6 s longer, which is within its
//! interval. Each log sync serves all waiting votes on its own thread, so a slow disk
//! delays votes but no timer.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A gap ends when the log has written this much, an eighth of a segment. Background work is
/// proportional to the log's rate, so it keeps up at any load.
const GAP_LOG_BYTES: usize = 512 << 10;
const MAX_GAP_DURATION: Duration = Duration::from_secs(1);
/// The gaps within one file take this long in all.
const MAX_FILE_GAPS_DURATION: Duration = Duration::from_secs(4);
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
    is_suspended: bool,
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
            .filter(|_| self.is_enabled && !self.is_stopped && !self.is_suspended)?;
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

    /// While `is_suspended`, no sync waits.
    pub fn suspend_pacing(&self, is_suspended: bool) {
        self.state.lock().is_suspended = is_suspended;
        if is_suspended {
            self.has_gap_ended.notify_all();
        }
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
        self.run_partial_sync(1, sync)
    }

    /// Like [`Self::run_sync`], for one of the `sync_count` syncs that precede a file's last one.
    pub fn run_partial_sync<T>(&self, sync_count: u32, sync: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        while let Some(deadline) = state.find_deadline() {
            self.has_gap_ended.wait_until(&mut state, deadline);
        }
        // This gap holds back the other background thread during the sync.
        state.begin_gap(MAX_GAP_DURATION);
        drop(state);
        let result = sync();
        let gap_duration = MAX_GAP_DURATION.min(MAX_FILE_GAPS_DURATION / sync_count);
        self.state.lock().begin_gap(gap_duration);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_enabled_pacer() -> SyncPacer {
        let pacer = SyncPacer::default();
        pacer.update_pacing(true, 0);
        pacer
    }

    #[test]
    fn the_syncs_within_a_file_share_its_gaps() {
        for (sync_count, expected_ms) in [(1, 1_000), (4, 1_000), (100, 40)] {
            let pacer = create_enabled_pacer();
            let synced_at = pacer.run_partial_sync(sync_count, Instant::now);
            let deadline = pacer.state.lock().gap.as_ref().unwrap().deadline;
            let gap_start = deadline - Duration::from_millis(expected_ms);
            assert!((synced_at..=Instant::now()).contains(&gap_start));
        }
    }

    #[test]
    fn a_gap_delays_no_sync_while_pacing_is_suspended() {
        let pacer = create_enabled_pacer();
        pacer.state.lock().begin_gap(Duration::from_secs(3_600));
        for is_suspended in [true, false] {
            pacer.suspend_pacing(is_suspended);
            assert_eq!(pacer.state.lock().find_deadline().is_none(), is_suspended);
        }
    }
}
