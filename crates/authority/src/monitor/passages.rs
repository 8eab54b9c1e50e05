//! The monitor's table of passages and handovers (rules 20 and 21).

use std::collections::BTreeMap;

use crate::{BlockId, Passage, RestrictionId, TrainId};

/// All passages. `receivers` indexes those with `is_handover` by block.
#[derive(Clone, Default)]
pub(super) struct PassageTable {
    by_train: BTreeMap<(TrainId, BlockId), Passage>,
    receivers: BTreeMap<BlockId, TrainId>,
}

impl PassageTable {
    pub(super) fn get_passage(&self, train: TrainId, block: BlockId) -> Option<&Passage> {
        self.by_train.get(&(train, block))
    }

    /// Returns the train for which `block` is reserved whenever no train holds it.
    pub(super) fn get_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.receivers.get(&block).copied()
    }

    /// Iterates in snapshot order.
    pub(super) fn iter_passages(&self) -> impl Iterator<Item = &Passage> {
        self.by_train.values()
    }

    pub(super) fn iter_train_passages(&self, train: TrainId) -> impl Iterator<Item = &Passage> {
        let keys = (train, BlockId(0))..=(train, BlockId(u32::MAX));
        self.by_train.range(keys).map(|(_, passage)| passage)
    }

    pub(super) fn insert_passage(&mut self, passage: Passage) {
        self.remove_passage(passage.train, passage.block);
        if passage.is_handover {
            self.receivers.insert(passage.block, passage.train);
        }
        self.by_train
            .insert((passage.train, passage.block), passage);
    }

    pub(super) fn remove_passage(&mut self, train: TrainId, block: BlockId) {
        let removed = self.by_train.remove(&(train, block));
        if removed.is_some_and(|passage| passage.is_handover) {
            self.receivers.remove(&block);
        }
    }

    /// Deletes the passages of `train` on the blocks for which `is_retained` is false.
    pub(super) fn retain_passages(
        &mut self,
        train: TrainId,
        is_retained: impl Fn(BlockId) -> bool,
    ) {
        let blocks = self.iter_train_passages(train).map(|passage| passage.block);
        let deleted: Vec<BlockId> = blocks.filter(|&block| !is_retained(block)).collect();
        for block in deleted {
            self.remove_passage(train, block);
        }
    }

    /// Records that `block` entered the path of `train`.
    pub(super) fn complete_handover(&mut self, train: TrainId, block: BlockId) {
        if let Some(&passage) = self.get_passage(train, block) {
            self.insert_passage(Passage {
                is_handover: false,
                ..passage
            });
        }
    }

    /// Ends every exemption from the lifted closure `id`.
    pub(super) fn remove_exemptions(&mut self, id: RestrictionId) {
        for passage in self.by_train.values_mut() {
            passage.closure.take_if(|closure| *closure == id);
        }
    }
}
