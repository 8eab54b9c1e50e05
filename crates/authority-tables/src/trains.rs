//! Each train's status, path and permit, and each block's holder.
//!
//! A block has at most one holder, so all paths are linked lists in one array indexed by block.
//! Paths need no allocation, and cloning them is a flat copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrayvec::ArrayVec;
use vumara_authority::{
    BlockId, Configuration, Layout, MAX_PATH_LENGTH, SegmentId, TrainId, TrainRecord, TrainStatus,
    prefetch_value,
};

/// One element per segment of a path, on the stack.
pub(crate) type PathBuffer<T> = ArrayVec<T, MAX_PATH_LENGTH>;

/// Never a train, because identifiers are less than a `u32` count.
const NO_TRAIN: TrainId = TrainId(u32::MAX);
/// Ends a path. Never a segment, for the same reason.
const NO_SEGMENT: SegmentId = SegmentId(u32::MAX);

#[derive(Clone, Copy)]
struct TrainRow {
    status: TrainStatus,
    rear_segment: SegmentId,
}

#[derive(Clone, Copy)]
struct HolderRow {
    holder: TrainId,
    /// The holder's segment in the following block of its path.
    next_segment: SegmentId,
}

const FREE_BLOCK: HolderRow = HolderRow {
    holder: NO_TRAIN,
    next_segment: NO_SEGMENT,
};

/// How a train that does not exist reads, so that its requests are refused.
const UNKNOWN_TRAIN: TrainRow = TrainRow {
    status: TrainStatus::Removed,
    rear_segment: NO_SEGMENT,
};

#[derive(Clone)]
pub(crate) struct TrainTable {
    layout: Arc<Layout>,
    /// Indexed by train.
    rows: Vec<TrainRow>,
    /// Indexed by block.
    holders: Vec<HolderRow>,
    /// The non-empty permits, each in ascending order. They are rare.
    permits: BTreeMap<TrainId, Arc<[BlockId]>>,
}

impl TrainTable {
    pub fn prefetch_train(&self, train: TrainId) {
        prefetch_value(self.get_row(train));
    }

    /// The rear block is often no longer in the requested path.
    pub fn prefetch_rear(&self, train: TrainId) {
        self.layout
            .prefetch_segment(self.get_row(train).rear_segment);
    }

    /// Follows [`Self::prefetch_rear`].
    pub fn prefetch_rear_holder(&self, train: TrainId) {
        if self.is_registered(train) {
            self.prefetch_holder(self.layout.segment_block(self.get_row(train).rear_segment));
        }
    }

    pub fn prefetch_holder(&self, block: BlockId) {
        prefetch_value(&self.holders[block.index()]);
    }

    pub fn from_records(layout: &Arc<Layout>, records: &[TrainRecord]) -> Self {
        let mut table = Self {
            layout: Arc::clone(layout),
            rows: vec![UNKNOWN_TRAIN; records.len()],
            holders: vec![FREE_BLOCK; layout.block_count() as usize],
            permits: BTreeMap::new(),
        };
        for (index, record) in records.iter().enumerate() {
            let train = TrainId(index as u32);
            table.set_status(train, record.status);
            table.link_path(train, &record.path);
            table.set_permit(train, &record.permit);
        }
        table
    }

    /// Adopts the layout of `next`, and adds its new trains and blocks.
    pub fn grow_to(&mut self, next: &Configuration) {
        let new_row = TrainRow {
            status: TrainStatus::Active,
            rear_segment: NO_SEGMENT,
        };
        self.layout = Arc::clone(&next.layout);
        self.rows.resize(next.train_count as usize, new_row);
        self.holders
            .resize(next.layout.block_count() as usize, FREE_BLOCK);
    }

    fn get_row(&self, train: TrainId) -> &TrainRow {
        self.rows.get(train.0 as usize).unwrap_or(&UNKNOWN_TRAIN)
    }

    pub fn get_status(&self, train: TrainId) -> TrainStatus {
        self.get_row(train).status
    }

    pub fn set_status(&mut self, train: TrainId, status: TrainStatus) {
        self.rows[train.0 as usize].status = status;
    }

    pub fn is_registered(&self, train: TrainId) -> bool {
        self.get_row(train).rear_segment != NO_SEGMENT
    }

    /// Returns the train that has `block` in its path. Reservations are in the passage table.
    pub fn get_holder(&self, block: BlockId) -> Option<TrainId> {
        let holder = self.holders[block.index()].holder;
        (holder != NO_TRAIN).then_some(holder)
    }

    pub fn is_in_path(&self, train: TrainId, block: BlockId) -> bool {
        self.get_holder(block) == Some(train)
    }

    /// Returns the held segments from the rear forward.
    pub fn read_path(&self, train: TrainId) -> PathBuffer<SegmentId> {
        let mut path = PathBuffer::new();
        let mut segment = self.get_row(train).rear_segment;
        while segment != NO_SEGMENT {
            path.push(segment);
            segment = self.holders[self.layout.segment_block(segment).index()].next_segment;
        }
        path
    }

    /// Clears the holder of each block of `held_path`. Call [`Self::link_path`] afterwards.
    pub fn unlink_path(&mut self, held_path: &[SegmentId]) {
        for &segment in held_path {
            self.holders[self.layout.segment_block(segment).index()] = FREE_BLOCK;
        }
    }

    /// Makes `train` hold `path`, a valid path whose blocks have no other holder.
    pub fn link_path(&mut self, train: TrainId, path: &[SegmentId]) {
        let mut next_segment = NO_SEGMENT;
        for &segment in path.iter().rev() {
            self.holders[self.layout.segment_block(segment).index()] = HolderRow {
                holder: train,
                next_segment,
            };
            next_segment = segment;
        }
        self.rows[train.0 as usize].rear_segment = next_segment;
    }

    pub fn get_permit(&self, train: TrainId) -> &[BlockId] {
        self.permits.get(&train).map_or(&[], |permit| permit)
    }

    pub fn is_in_permit(&self, train: TrainId, block: BlockId) -> bool {
        self.get_permit(train).binary_search(&block).is_ok()
    }

    pub fn set_permit(&mut self, train: TrainId, blocks: &[BlockId]) {
        if blocks.is_empty() {
            self.permits.remove(&train);
        } else {
            self.permits.insert(train, blocks.into());
        }
    }

    pub fn remove_from_permit(&mut self, train: TrainId, block: BlockId) {
        let permit = self.get_permit(train);
        if let Ok(index) = permit.binary_search(&block) {
            let mut remaining_blocks = permit.to_vec();
            remaining_blocks.remove(index);
            self.set_permit(train, &remaining_blocks);
        }
    }

    pub fn remove_from_all_permits(&mut self, should_remove: impl Fn(BlockId) -> bool) {
        self.permits.retain(|_, permit| {
            if permit.iter().any(|&block| should_remove(block)) {
                let blocks = permit.iter().copied();
                *permit = blocks.filter(|&block| !should_remove(block)).collect();
            }
            !permit.is_empty()
        });
    }

    pub fn export_record(&self, train: TrainId) -> TrainRecord {
        TrainRecord {
            status: self.get_status(train),
            path: self.read_path(train).to_vec(),
            permit: self.get_permit(train).to_vec(),
        }
    }
}
