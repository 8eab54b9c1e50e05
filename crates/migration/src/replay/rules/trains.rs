//! Train records, and the holders and releases that follow from replacing them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::replay::authority::{
    BlockId, Configuration, Layout, Passage, Release, RestrictionId, SegmentId, Snapshot, TrainId,
    TrainRecord, TrainStatus, YieldOrder,
};
use smallvec::SmallVec;

use super::passages::PassageIndex;
use crate::paged_vec::PagedVec;

/// A [`TrainRecord`] with the train's passages and yield order. A typical path needs no allocation.
#[derive(Clone, Default, PartialEq)]
pub struct Train {
    pub status: TrainStatus,
    pub path: SmallVec<[SegmentId; 16]>,
    /// In ascending order.
    pub permit: Vec<BlockId>,
    /// By ascending block.
    pub passages: Vec<Passage>,
    /// The held blocks whose permit and passage a `Release` can keep (rule 29).
    pub restorable_blocks: Vec<BlockId>,
    /// Whether it has had no accepted request since a recovery that may have lost answers.
    pub is_unconfirmed: bool,
    pub yield_order: Option<YieldOrder>,
}

impl Train {
    pub fn is_active(&self) -> bool {
        self.status == TrainStatus::Active
    }

    pub fn is_registered(&self) -> bool {
        !self.path.is_empty()
    }

    pub fn has_permit(&self, block: BlockId) -> bool {
        self.permit.binary_search(&block).is_ok()
    }

    pub fn find_passage(&self, block: BlockId) -> Option<&Passage> {
        let index = self
            .passages
            .binary_search_by_key(&block, |passage| passage.block);
        index.ok().map(|index| &self.passages[index])
    }

    /// Returns the train's yield order if it names `block`.
    pub fn find_yield_order(&self, block: BlockId) -> Option<YieldOrder> {
        self.yield_order.filter(|order| order.block == block)
    }

    /// Deletes the blocks outside `path` from the permit (rule 16).
    pub fn withdraw_permit(&mut self, layout: &Layout) {
        let held_blocks = list_blocks(layout, &self.path);
        self.permit.retain(|block| held_blocks.contains(block));
        self.restorable_blocks.clear();
    }

    /// Deletes the passages on blocks outside `path` (rule 20).
    pub fn withdraw_passages(&mut self, layout: &Layout) {
        let held_blocks = list_blocks(layout, &self.path);
        self.passages
            .retain(|passage| held_blocks.contains(&passage.block));
        self.restorable_blocks.clear();
    }

    pub fn to_record(&self) -> TrainRecord {
        TrainRecord {
            status: self.status,
            path: self.path.to_vec(),
            permit: self.permit.clone(),
        }
    }
}

#[derive(Clone)]
pub struct TrainStore {
    layout: Arc<Layout>,
    records: PagedVec<Train, 16>,
    /// Derived from `records`: the train whose path contains each block.
    holders: PagedVec<Option<TrainId>, 128>,
    /// Derived from `records`.
    passage_index: Arc<PassageIndex>,
    /// Derived from `records`: the leader, block and train of each yield order that has a leader.
    leader_index: Arc<BTreeSet<(TrainId, BlockId, TrainId)>>,
    /// The last batch time at which each block left a path.
    release_times_ms: PagedVec<Option<u64>, 128>,
}

impl TrainStore {
    pub fn import(layout: &Arc<Layout>, snapshot: &Snapshot) -> Self {
        let mut store = Self {
            layout: Arc::clone(layout),
            records: PagedVec::new(snapshot.trains.len()),
            holders: PagedVec::new(snapshot.blocks.len()),
            passage_index: Arc::default(),
            leader_index: Arc::default(),
            release_times_ms: PagedVec::new(snapshot.blocks.len()),
        };
        let mut remaining_passages = snapshot.passages.as_slice();
        for (train, record) in (0..).zip(&snapshot.trains) {
            let passage_count =
                remaining_passages.partition_point(|passage| passage.train.0 == train);
            let passages;
            (passages, remaining_passages) = remaining_passages.split_at(passage_count);
            let record = Train {
                status: record.status,
                path: SmallVec::from_slice(&record.path),
                permit: record.permit.clone(),
                passages: passages.to_vec(),
                restorable_blocks: (list_blocks(layout, &record.path).into_iter())
                    .filter(|block| snapshot.restorable_blocks.binary_search(block).is_ok())
                    .collect(),
                is_unconfirmed: (snapshot.unconfirmed_trains.binary_search(&TrainId(train)))
                    .is_ok(),
                yield_order: None,
            };
            store.replace_record(TrainId(train), record, snapshot.batch_time_ms);
        }
        for release in &snapshot.releases {
            store.release_times_ms[release.block.index()] = Some(release.released_at_ms);
        }
        for &order in &snapshot.yield_orders {
            store.replace_yield_order(order.train, Some(order));
        }
        store
    }

    pub fn reconfigure(&mut self, next: &Configuration) {
        let block_count = next.layout.block_count() as usize;
        self.layout = Arc::clone(&next.layout);
        self.records.grow_to(next.train_count as usize);
        self.holders.grow_to(block_count);
        self.release_times_ms.grow_to(block_count);
    }

    /// Records a release at `time_ms` for each block that has no later one.
    pub fn raise_release_times(&mut self, time_ms: u64) {
        for index in 0..self.release_times_ms.len() {
            let released_at_ms = &mut self.release_times_ms[index];
            *released_at_ms = Some(time_ms).max(*released_at_ms);
        }
    }

    pub fn export_yield_orders(&self) -> Vec<YieldOrder> {
        self.records
            .iter()
            .filter_map(|record| record.yield_order)
            .collect()
    }

    pub fn export_restorable_blocks(&self) -> Vec<BlockId> {
        let blocks = self
            .records
            .iter()
            .flat_map(|record| &record.restorable_blocks);
        Vec::from_iter(BTreeSet::from_iter(blocks.copied()))
    }

    pub fn export_unconfirmed_trains(&self) -> Vec<TrainId> {
        ((0..).map(TrainId).zip(self.records.iter()))
            .filter_map(|(train, record)| record.is_unconfirmed.then_some(train))
            .collect()
    }

    pub fn export_records(&self) -> Vec<TrainRecord> {
        self.records.iter().map(Train::to_record).collect()
    }

    pub fn export_passages(&self) -> Vec<Passage> {
        self.records
            .iter()
            .flat_map(|record| &record.passages)
            .copied()
            .collect()
    }

    /// Returns the releases at or after `oldest_ms`.
    pub fn export_releases(&self, oldest_ms: u64) -> Vec<Release> {
        (0..)
            .zip(self.release_times_ms.iter())
            .filter_map(|(block, time_ms)| {
                Some(Release {
                    block: BlockId(block),
                    released_at_ms: time_ms.filter(|&time_ms| time_ms >= oldest_ms)?,
                })
            })
            .collect()
    }

    pub fn get_record(&self, train: TrainId) -> &Train {
        &self.records[train.0 as usize]
    }

    pub fn holds_block(&self, train: TrainId, block: BlockId) -> bool {
        self.holders[block.index()] == Some(train)
    }

    /// Returns the train that holds `block`, or else the one for which it is reserved.
    pub fn find_holder_or_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.holders[block.index()].or_else(|| self.find_receiver(block))
    }

    /// Returns the train whose passage on `block` has `is_handover`.
    pub fn find_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.passage_index.find_receiver(block)
    }

    /// Returns the trains that have a passage whose `closure` is `id`.
    pub fn iter_exempt_trains(&self, id: RestrictionId) -> impl Iterator<Item = TrainId> {
        self.passage_index.iter_exempt_trains(id)
    }

    pub fn get_release_time(&self, block: BlockId) -> Option<u64> {
        self.release_times_ms[block.index()]
    }

    pub fn replace_yield_order(&mut self, train: TrainId, after: Option<YieldOrder>) {
        let before = self.get_record(train).yield_order;
        if before == after {
            return;
        }
        let build_key = |order: YieldOrder| Some((order.leader?, order.block, train));
        if let Some(key) = before.and_then(build_key) {
            Arc::make_mut(&mut self.leader_index).remove(&key);
        }
        if let Some(key) = after.and_then(build_key) {
            Arc::make_mut(&mut self.leader_index).insert(key);
        }
        self.records[train.0 as usize].yield_order = after;
    }

    /// Deletes the yield orders that name `leader` and one of `blocks`.
    pub fn delete_orders_by_leader(&mut self, leader: TrainId, blocks: RangeInclusive<BlockId>) {
        let first_key = (leader, *blocks.start(), TrainId(u32::MIN));
        let last_key = (leader, *blocks.end(), TrainId(u32::MAX));
        while let Some(&(.., train)) = self.leader_index.range(first_key..=last_key).next() {
            self.replace_yield_order(train, None);
        }
    }

    /// Records that `train` has had an accepted request (rule 28).
    pub fn record_confirmation(&mut self, train: TrainId) {
        if self.get_record(train).is_unconfirmed {
            self.records[train.0 as usize].is_unconfirmed = false;
        }
    }

    /// Applies rule 29 to `block`, which an extension of `train` has taken.
    pub fn record_extension(&mut self, train: TrainId, block: BlockId) {
        let record = self.get_record(train);
        if record.has_permit(block) || record.find_passage(block).is_some() {
            self.records[train.0 as usize].restorable_blocks.push(block);
        }
    }

    /// Sets the path of `train`, and updates its permit and passages (rules 6, 21 and 29).
    pub fn replace_path(
        &mut self,
        train: TrainId,
        path: &[SegmentId],
        unused: &[SegmentId],
        time_ms: u64,
    ) {
        let before = self.get_record(train);
        if *before.path == *path {
            return;
        }
        let mut after = Train {
            path: SmallVec::from_slice(path),
            permit: before.permit.clone(),
            passages: before.passages.clone(),
            restorable_blocks: before.restorable_blocks.clone(),
            ..*before
        };
        if !after.permit.is_empty() || !after.passages.is_empty() {
            let is_unused = |block| {
                (before.path.iter())
                    .any(|it| unused.contains(it) && self.layout.segment_block(*it) == block)
            };
            for released in subtract_paths(&self.layout, &before.path, path) {
                if !(before.restorable_blocks.contains(&released) && is_unused(released)) {
                    after.permit.retain(|&block| block != released);
                    after.passages.retain(|passage| passage.block != released);
                }
            }
            let held_blocks = list_blocks(&self.layout, path);
            after
                .restorable_blocks
                .retain(|block| held_blocks.contains(block));
            for passage in &mut after.passages {
                passage.is_handover &= !held_blocks.contains(&passage.block);
            }
        }
        self.replace_record(train, after, time_ms);
    }

    /// Stores `after`, and updates the per-block data from its difference to the previous record.
    pub fn replace_record(&mut self, train: TrainId, after: Train, time_ms: u64) {
        if *self.get_record(train) == after {
            return;
        }
        self.replace_yield_order(train, after.yield_order);
        let record = &mut self.records[train.0 as usize];
        for block in subtract_paths(&self.layout, &record.path, &after.path) {
            self.holders[block.index()] = None;
            self.release_times_ms[block.index()] = Some(time_ms);
        }
        for block in subtract_paths(&self.layout, &after.path, &record.path) {
            self.holders[block.index()] = Some(train);
        }
        if record.passages != after.passages {
            Arc::make_mut(&mut self.passage_index)
                .replace_passages(&record.passages, &after.passages);
        }
        *record = after;
    }
}

/// Returns the blocks of `path` that `other` does not contain.
fn subtract_paths(
    layout: &Layout,
    path: &[SegmentId],
    other: &[SegmentId],
) -> impl Iterator<Item = BlockId> {
    let other_blocks = list_blocks(layout, other);
    path.iter()
        .map(|&segment| layout.segment_block(segment))
        .filter(move |block| !other_blocks.contains(block))
}

/// Returns the block of each segment of `path`.
pub fn list_blocks(layout: &Layout, path: &[SegmentId]) -> SmallVec<[BlockId; 32]> {
    path.iter()
        .map(|&segment| layout.segment_block(segment))
        .collect()
}
