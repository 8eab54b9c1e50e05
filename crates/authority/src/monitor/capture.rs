//! Compares an exported snapshot with the monitor's tables as they were at its batch.

use super::{Block, SafetyMonitor, Violation, list_closures};
use crate::{
    BlockId, BlockRecord, Release, SegmentId, SensorState, Snapshot, TrainStatus, prefetch_value,
};

/// How many trains ahead a path is prefetched.
const PREFETCH_DISTANCE: usize = 16;

/// Each age counts only with its flag, and is then at most `report_max_age_ms`.
struct CapturedBlock {
    age_ms: u16,
    release_age_ms: u16,
    state: Option<SensorState>,
    is_fresh: bool,
    has_release: bool,
    is_retired: bool,
}

impl CapturedBlock {
    fn to_record(&self) -> BlockRecord {
        match self.state {
            Some(SensorState::Clear) if self.is_fresh => BlockRecord::Clear {
                age_ms: self.age_ms,
            },
            Some(SensorState::Clear) | None => BlockRecord::Silent,
            Some(SensorState::Occupied) => BlockRecord::Occupied,
            Some(SensorState::Disturbed) => BlockRecord::Disturbed,
        }
    }
}

/// The result of [`SafetyMonitor::capture_tables`].
pub struct MonitorCapture {
    /// Without its tables by block and by train.
    monitor: SafetyMonitor,
    blocks: Vec<CapturedBlock>,
    /// Each status, and the lengths of the train's parts of `paths` and `permits`.
    trains: Vec<(TrainStatus, usize, usize)>,
    paths: Vec<SegmentId>,
    permits: Vec<BlockId>,
}

impl SafetyMonitor {
    /// Copies what a snapshot must state, so that another thread can check one. Execution pauses
    /// meanwhile. It takes a third of the memory of a clone, and no allocation per train.
    pub fn capture_tables(&self) -> MonitorCapture {
        // The states of neighbours are unpredictable, so this has no branches.
        let capture_block = |(block, &released_at_ms): (&Block, _)| CapturedBlock {
            age_ms: (self.batch_time_ms - block.date_ms) as u16,
            release_age_ms: (self.batch_time_ms - released_at_ms) as u16,
            state: block.state,
            is_fresh: self.is_fresh(block.date_ms, self.batch_time_ms),
            has_release: block.has_release & self.is_fresh(released_at_ms, self.batch_time_ms),
            is_retired: block.is_retired,
        };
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
            blocks: Vec::from_iter(
                (self.blocks.iter().zip(&self.release_times_ms)).map(capture_block),
            ),
            trains: Vec::with_capacity(self.trains.len()),
            paths: Vec::with_capacity(self.trains.iter().map(|it| it.path.len()).sum()),
            permits: Vec::new(),
        };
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
        if let Some(block) = blocks.position(|(expected, record)| expected.to_record() != *record) {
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
        let blocks = (0..).map(BlockId).zip(&self.blocks);
        let releases = (blocks.clone().filter(|it| it.1.has_release)).map(|(block, it)| Release {
            block,
            released_at_ms: monitor.batch_time_ms - u64::from(it.release_age_ms),
        });
        if !releases.eq(snapshot.releases.iter().copied()) {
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
        let retired_blocks = blocks.filter(|it| it.1.is_retired).map(|it| it.0);
        if !retired_blocks.eq(snapshot.successions.iter().map(|it| it.retired)) {
            return fail("the retired blocks".into());
        }
        Ok(())
    }
}
