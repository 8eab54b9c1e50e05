//! Compares an exported snapshot with the monitor's tables as they were at its batch.

use super::{SafetyMonitor, Violation, list_closures};
use crate::{BlockId, BlockRecord, Release, SegmentId, Snapshot, TrainStatus, prefetch_value};

/// How many trains ahead a path is prefetched.
const PREFETCH_DISTANCE: usize = 16;

/// The result of [`SafetyMonitor::capture_tables`].
pub struct MonitorCapture {
    /// Without its tables by block and by train.
    monitor: SafetyMonitor,
    blocks: Vec<BlockRecord>,
    releases: Vec<Release>,
    retired_blocks: Vec<BlockId>,
    /// Each status, and the lengths of the train's parts of `paths` and `permits`.
    trains: Vec<(TrainStatus, usize, usize)>,
    paths: Vec<SegmentId>,
    permits: Vec<BlockId>,
}

impl SafetyMonitor {
    /// Copies what a snapshot must state, so that another thread can check one. Execution pauses
    /// meanwhile. It takes a quarter of the memory of a clone, and no allocation per train.
    pub fn capture_tables(&self) -> MonitorCapture {
        let mut capture = MonitorCapture {
            monitor: Self {
                blocks: Vec::new(),
                trains: Vec::new(),
                release_times_ms: Vec::new(),
                configuration: self.configuration.clone(),
                closures: self.closures.clone(),
                closure_counts: Default::default(),
                passages: self.passages.clone(),
                restorable_blocks: self.restorable_blocks.clone(),
                withholdings: self.withholdings.clone(),
                switch_blocks: self.switch_blocks.clone(),
                fence_ends_ms: self.fence_ends_ms.clone(),
                ..*self
            },
            blocks: Vec::with_capacity(self.blocks.len()),
            releases: Vec::new(),
            retired_blocks: Vec::new(),
            trains: Vec::with_capacity(self.trains.len()),
            paths: Vec::with_capacity(self.trains.iter().map(|it| it.path.len()).sum()),
            permits: Vec::new(),
        };
        let entries = self.blocks.iter().zip(&self.release_times_ms);
        capture.blocks.extend((0..).map(BlockId).zip(entries).map(
            |(block, (entry, &released_at_ms))| {
                if entry.has_release & self.is_fresh(released_at_ms, self.batch_time_ms) {
                    capture.releases.push(Release {
                        block,
                        released_at_ms,
                    });
                }
                if entry.is_retired {
                    capture.retired_blocks.push(block);
                }
                self.export_block(entry)
            },
        ));
        for (index, record) in self.trains.iter().enumerate() {
            if let Some(later) = self.trains.get(index + PREFETCH_DISTANCE) {
                prefetch_value(later.path.as_slice());
            }
            (capture.trains).push((record.status, record.path.len(), record.permit.len()));
            capture.paths.extend_from_slice(&record.path);
            capture.permits.extend(record.permit.iter().copied());
        }
        capture
    }
}

impl MonitorCapture {
    /// Validates `snapshot` and compares its clocks, reports, releases, trains, closures, passages,
    /// withholdings, fences and switches with the tables. It takes linear time.
    pub fn check_snapshot(&self, snapshot: &Snapshot) -> Result<(), Violation> {
        let monitor = &self.monitor;
        snapshot.validate(&monitor.configuration)?;
        let fail = |part: String| Err(Violation::SnapshotMismatch { part });
        if (snapshot.batch_time_ms, snapshot.counted_time_ms)
            != (monitor.batch_time_ms, monitor.counted_time_ms)
        {
            return fail("the clocks".into());
        }
        let mut blocks = self.blocks.iter().zip(&snapshot.blocks);
        if let Some(block) = blocks.position(|(expected, record)| expected != record) {
            return fail(format!("block={block}"));
        }
        let (mut paths, mut permits) = (&self.paths[..], &self.permits[..]);
        let mut trains = self.trains.iter().zip(&snapshot.trains);
        if let Some(train) = trains.position(|(&(status, path_length, permit_length), record)| {
            status != record.status
                || paths.split_off(..path_length) != Some(&record.path)
                || permits.split_off(..permit_length) != Some(&record.permit)
        }) {
            return fail(format!("train={train}"));
        }
        if self.releases != snapshot.releases {
            return fail("the releases".into());
        }
        if !list_closures(snapshot).eq(monitor
            .closures
            .iter()
            .map(|(id, blocks)| (*id, &blocks[..])))
        {
            return fail("the closures".into());
        }
        if !monitor.passages.iter_passages().eq(&snapshot.passages) {
            return fail("the passages".into());
        }
        if !monitor
            .restorable_blocks
            .iter()
            .eq(&snapshot.restorable_blocks)
        {
            return fail("the restorable blocks".into());
        }
        if !monitor.matches_withholdings(&snapshot.withholdings) {
            return fail("the withholdings".into());
        }
        if monitor.fence_duration_ms != snapshot.fence_duration_ms
            || !monitor.iter_fences().eq(snapshot.fences.iter().copied())
        {
            return fail("the fences".into());
        }
        if !monitor.has_equal_switches(snapshot) {
            return fail("the switches".into());
        }
        if !(self.retired_blocks.iter()).eq(snapshot.successions.iter().map(|it| &it.retired)) {
            return fail("the retired blocks".into());
        }
        Ok(())
    }
}
