//! Passages and the receivers of handovers (rules 20 and 21).

use std::collections::BTreeMap;
use std::sync::Arc;

use vumara_authority::{BlockId, Passage, RestrictionId, TrainId};

/// Passages are rare, so only a train that has one has a row.
#[derive(Clone, Default)]
pub(crate) struct PassageTable {
    /// Each row is non-empty, in ascending block order, and copied on write.
    rows: BTreeMap<TrainId, Arc<Vec<Passage>>>,
    /// An index of the passages that have `is_handover`.
    receivers: BTreeMap<BlockId, TrainId>,
}

impl PassageTable {
    pub fn from_records(passages: &[Passage]) -> Self {
        let mut table = Self::default();
        for &passage in passages {
            table.store_passage(passage);
        }
        table
    }

    /// Returns the passages of `train`, by ascending block.
    pub fn get_row(&self, train: TrainId) -> &[Passage] {
        self.rows.get(&train).map_or(&[], |row| row)
    }

    pub fn get_passage(&self, train: TrainId, block: BlockId) -> Option<&Passage> {
        find_passage(self.get_row(train), block)
    }

    /// Returns whether a passage on one of the ascending `blocks` has the closure `id`.
    pub fn has_exemption(&self, id: RestrictionId, blocks: &[BlockId]) -> bool {
        for row in self.rows.values() {
            for passage in row.iter() {
                if passage.closure == Some(id) && blocks.binary_search(&passage.block).is_ok() {
                    return true;
                }
            }
        }
        false
    }

    /// Returns the train whose passage on `block` has `is_handover`.
    pub fn get_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.receivers.get(&block).copied()
    }

    /// Creates or overwrites `passage`. With `is_handover`, its block has no other receiver.
    pub fn store_passage(&mut self, passage: Passage) {
        let row = Arc::make_mut(self.rows.entry(passage.train).or_default());
        match row.binary_search_by_key(&passage.block, |stored| stored.block) {
            Ok(index) => {
                if row[index].is_handover {
                    self.receivers.remove(&passage.block);
                }
                row[index] = passage;
            }
            Err(index) => row.insert(index, passage),
        }
        if passage.is_handover {
            self.receivers.insert(passage.block, passage.train);
        }
    }

    /// Deletes the passages of `train` on the blocks for which `should_delete` is true.
    pub fn delete_passages(&mut self, train: TrainId, should_delete: impl Fn(BlockId) -> bool) {
        let Some(row) = self.rows.get_mut(&train) else {
            return;
        };
        for index in (0..row.len()).rev() {
            if should_delete(row[index].block) {
                let passage = Arc::make_mut(row).remove(index);
                if passage.is_handover {
                    self.receivers.remove(&passage.block);
                }
            }
        }
        if row.is_empty() {
            self.rows.remove(&train);
        }
    }

    /// Clears `is_handover` in the passages of `train` on the blocks for which `is_held` is true.
    pub fn complete_handovers(&mut self, train: TrainId, is_held: impl Fn(BlockId) -> bool) {
        let Some(row) = self.rows.get_mut(&train) else {
            return;
        };
        for index in 0..row.len() {
            if row[index].is_handover && is_held(row[index].block) {
                Arc::make_mut(row)[index].is_handover = false;
                self.receivers.remove(&row[index].block);
            }
        }
    }

    /// Clears `closure` in every passage in which it is `id`.
    pub fn clear_closure(&mut self, id: RestrictionId) {
        for row in self.rows.values_mut() {
            for index in 0..row.len() {
                if row[index].closure == Some(id) {
                    Arc::make_mut(row)[index].closure = None;
                }
            }
        }
    }

    /// Returns all passages, by ascending train and then block.
    pub fn export_records(&self) -> Vec<Passage> {
        let mut passages = Vec::new();
        for row in self.rows.values() {
            passages.extend_from_slice(row);
        }
        passages
    }
}

/// Returns the passage on `block` in a `row` from [`PassageTable::get_row`].
pub(crate) fn find_passage(row: &[Passage], block: BlockId) -> Option<&Passage> {
    let index = row.binary_search_by_key(&block, |passage| passage.block);
    Some(&row[index.ok()?])
}
