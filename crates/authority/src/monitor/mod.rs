//! A veto on unsafe replies, for mistakes that several implementations have in common.

mod capture;
mod changes;
mod commands;
mod fences;
mod passages;
mod requests;
mod switch_table;
mod switches;
#[cfg(test)]
mod tests;
mod violation;
mod withholdings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;

pub use capture::MonitorCapture;
use passages::PassageTable;
pub use violation::Violation;

use crate::{
    BlockId, BlockRecord, Configuration, Detection, Report, Restriction, RestrictionId,
    SensorState, Snapshot, TrainId, TrainRecord, Withholding, iter_with_later_block,
    prefetch_value,
};

const NO_HOLDER: u32 = u32::MAX;

#[derive(Clone, Copy)]
#[repr(align(16))]
struct Block {
    date_ms: u64,
    holder: u32,
    state: Option<SensorState>,
    is_retired: bool,
    /// Whether its entry of `release_times_ms` counts. An expired release precedes every fresh report.
    has_release: bool,
}

/// Checks an implementation's replies against its own holder, detection, closure and passage tables.
///
/// Give it every batch and input in the order in which the implementation executed them. It checks
/// that no block has two holders, also by a claim, that no train loses a block that it still
/// names, that each new grant is on an open block that is clear since its release (registration,
/// permits and passages aside), that replies state detection and the ceilings of passages and clamps,
/// and that switches are proven before a permission and do not move under one. It
/// does not check that a refusal was necessary, nor stops, other speed limits, texts or the
/// two-dispatcher rule.
///
/// After a [`Violation`] its tables are undefined: restore a new monitor from a certified snapshot.
#[derive(Clone)]
pub struct SafetyMonitor {
    configuration: Configuration,
    batch_time_ms: u64,
    counted_time_ms: u64,
    blocks: Vec<Block>,
    trains: Vec<TrainRecord>,
    release_times_ms: Vec<u64>,
    withholdings_pruned_at_ms: u64,
    closures: BTreeMap<RestrictionId, Arc<[BlockId]>>,
    // The map's iteration order reaches no result.
    closure_counts: HashMap<BlockId, u32>,
    passages: PassageTable,
    restorable_blocks: BTreeSet<BlockId>,
    withholdings: BTreeMap<BlockId, Withholding>,
    switch_blocks: switch_table::SwitchTable,
    fence_duration_ms: u64,
    fence_ends_ms: BTreeMap<BlockId, Option<u64>>,
}

impl SafetyMonitor {
    /// Builds the tables from a snapshot that passed [`Snapshot::validate`].
    pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let import_block = |record: &BlockRecord| {
            let (state, age_ms) = match *record {
                BlockRecord::Silent => (None, 0),
                BlockRecord::Clear { age_ms } => (Some(SensorState::Clear), age_ms),
                BlockRecord::Occupied => (Some(SensorState::Occupied), 0),
                BlockRecord::Disturbed => (Some(SensorState::Disturbed), 0),
            };
            Block {
                date_ms: snapshot.batch_time_ms - u64::from(age_ms),
                holder: NO_HOLDER,
                state,
                is_retired: false,
                has_release: false,
            }
        };
        let mut monitor = Self {
            configuration: configuration.clone(),
            batch_time_ms: snapshot.batch_time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            blocks: snapshot.blocks.iter().map(import_block).collect(),
            trains: snapshot.trains.clone(),
            release_times_ms: vec![0; snapshot.blocks.len()],
            withholdings_pruned_at_ms: snapshot.batch_time_ms,
            closures: BTreeMap::new(),
            closure_counts: HashMap::default(),
            passages: PassageTable::default(),
            restorable_blocks: snapshot.restorable_blocks.iter().copied().collect(),
            withholdings: snapshot
                .withholdings
                .iter()
                .map(|&it| (it.block, it))
                .collect(),
            switch_blocks: Default::default(),
            fence_duration_ms: snapshot.fence_duration_ms,
            fence_ends_ms: (snapshot.fences.iter())
                .map(|it| (it.block, it.ends_at_ms))
                .collect(),
        };
        for release in &snapshot.releases {
            monitor.store_release(release.block, release.released_at_ms);
        }
        for succession in &snapshot.successions {
            monitor.blocks[succession.retired.index()].is_retired = true;
        }
        for (train, record) in (0..).zip(&snapshot.trains) {
            for &segment in &record.path {
                monitor.blocks[configuration.layout.segment_block(segment).index()].holder = train;
            }
        }
        // Closures can overlap a thousandfold, so they are counted before anything is hashed.
        let mut closure_counts = vec![0; snapshot.blocks.len()];
        for (id, blocks) in list_closures(snapshot) {
            (blocks.iter()).for_each(|block| closure_counts[block.index()] += 1);
            monitor.closures.insert(id, blocks.into());
        }
        let counts = (0..).map(BlockId).zip(closure_counts);
        monitor.closure_counts = counts.filter(|(_, count)| *count > 0).collect();
        for &passage in &snapshot.passages {
            monitor.passages.insert_passage(passage);
        }
        monitor.restore_switches(snapshot);
        monitor
    }

    /// Prefetches the holder and the report of `block`, which must exist.
    #[inline]
    pub fn prefetch_block(&self, block: BlockId) {
        prefetch_value(&self.blocks[block.index()]);
    }

    /// Prefetches the record of `train`, which must exist.
    #[inline]
    pub fn prefetch_train(&self, train: TrainId) {
        prefetch_value(&self.trains[train.0 as usize]);
    }

    /// Returns the train whose path has `block`, if there is one.
    #[inline]
    pub fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        let holder = self.blocks.get(block.index())?.holder;
        (holder != NO_HOLDER).then_some(TrainId(holder))
    }

    /// Returns the path of `train`, which is empty if the train does not exist.
    #[inline]
    pub fn get_path(&self, train: TrainId) -> &[crate::SegmentId] {
        (self.trains.get(train.0 as usize)).map_or(&[], |record| &record.path)
    }

    /// Returns whether `train` has an on-sight permit for any block.
    #[inline]
    pub fn has_permit(&self, train: TrainId) -> bool {
        (self.trains.get(train.0 as usize)).is_some_and(|record| !record.permit.is_empty())
    }

    /// Returns the first batch time at which the `Clear` of `block` is too old, if it has one.
    #[inline]
    pub fn find_clear_expiry(&self, block: BlockId) -> Option<u64> {
        let block = &self.blocks[block.index()];
        (block.state == Some(SensorState::Clear)).then(|| self.compute_expiry_ms(block.date_ms))
    }

    /// Returns the first batch time at which a report of `date_ms` is too old.
    #[inline]
    pub fn compute_expiry_ms(&self, date_ms: u64) -> u64 {
        date_ms.saturating_add(self.configuration.parameters.report_max_age_ms + 1)
    }

    /// Advances the batch time.
    pub fn begin_batch(&mut self, batch_time_ms: u64) {
        let parameters = &self.configuration.parameters;
        let step_ms = batch_time_ms.saturating_sub(self.batch_time_ms);
        self.batch_time_ms += step_ms;
        self.counted_time_ms += step_ms.min(parameters.max_batch_step_ms);
        let oldest_ms = self
            .batch_time_ms
            .saturating_sub(parameters.report_max_age_ms);
        if self.withholdings_pruned_at_ms < oldest_ms {
            self.withholdings_pruned_at_ms = self.batch_time_ms;
            self.prune_withholdings();
        }
    }

    /// Stores `reports`, whose blocks must exist.
    pub fn apply_reports(&mut self, reports: &[Report]) {
        let latest_ms = self
            .batch_time_ms
            .saturating_add(self.configuration.parameters.report_max_lead_ms);
        for (report, later_block) in iter_with_later_block(reports) {
            self.prefetch_block(later_block);
            let block = &mut self.blocks[report.block.index()];
            let is_too_far_ahead =
                report.state == SensorState::Clear && report.timestamp_ms > latest_ms;
            block.state = Some(if is_too_far_ahead {
                SensorState::Disturbed
            } else {
                report.state
            });
            block.date_ms = report.timestamp_ms.min(self.batch_time_ms);
        }
        self.end_withholdings(reports);
        self.apply_fences(reports);
    }

    /// See [`MonitorCapture::check_snapshot`].
    pub fn check_snapshot(&self, snapshot: &Snapshot) -> Result<(), Violation> {
        self.capture_tables().check_snapshot(snapshot)
    }

    fn is_fresh(&self, date_ms: u64, judged_at_ms: u64) -> bool {
        judged_at_ms - date_ms <= self.configuration.parameters.report_max_age_ms
    }

    fn get_detection(&self, block: BlockId, judged_at_ms: u64) -> Detection {
        let block = &self.blocks[block.index()];
        match block.state {
            Some(SensorState::Clear) if self.is_fresh(block.date_ms, judged_at_ms) => {
                Detection::Clear
            }
            Some(SensorState::Occupied) => Detection::Occupied,
            _ => Detection::Unknown,
        }
    }

    fn release_block(&mut self, train: TrainId, block: BlockId, is_unused: bool) {
        if !(self.restorable_blocks.remove(&block) && is_unused) {
            self.passages.remove_passage(train, block);
            (self.trains[train.0 as usize].permit).retain(|&permitted| permitted != block);
        }
        self.set_switch_lock(block, false);
        self.blocks[block.index()].holder = NO_HOLDER;
        self.store_release(block, self.batch_time_ms);
    }

    fn store_release(&mut self, block: BlockId, time_ms: u64) {
        self.blocks[block.index()].has_release = true;
        self.release_times_ms[block.index()] = time_ms;
    }

    fn find_release_time(&self, block: BlockId) -> Option<u64> {
        (self.blocks[block.index()].has_release).then(|| self.release_times_ms[block.index()])
    }
}

fn list_closures(snapshot: &Snapshot) -> impl Iterator<Item = (RestrictionId, &[BlockId])> {
    snapshot
        .restrictions
        .iter()
        .filter_map(|record| match &record.restriction {
            Restriction::Closure { blocks } => Some((record.id, &blocks[..])),
            _ => None,
        })
}
