//! The relation `yields(train, block, leader)` of rule 26.

use vumara_authority::{BlockId, TrainId, YieldOrder};

use crate::relation::{GroupedRelation, UniqueRelation};

/// Yield orders, with at most one tuple per train.
#[derive(Clone, Default)]
pub struct Yields {
    by_train: UniqueRelation<TrainId, YieldOrder>,
    by_leader: GroupedRelation<TrainId, (BlockId, TrainId)>,
}

impl Yields {
    pub fn get(&self, train: TrainId) -> Option<YieldOrder> {
        self.by_train.get(train).copied()
    }

    pub fn upsert(&mut self, order: YieldOrder) {
        self.delete(order.train);
        self.by_train.upsert(order.train, order);
        if let Some(leader) = order.leader {
            self.by_leader.insert(leader, (order.block, order.train));
        }
    }

    /// Upserts `order`, and deletes the order of its `leader` if that names the same `block`.
    pub fn apply_order(&mut self, order: YieldOrder) {
        if let Some(leader) = order.leader
            && (self.get(leader)).is_some_and(|other| other.block == order.block)
        {
            self.delete(leader);
        }
        self.upsert(order);
    }

    pub fn delete(&mut self, train: TrainId) {
        if let Some(order) = self.by_train.delete(train)
            && let Some(leader) = order.leader
        {
            self.by_leader.delete(leader, &(order.block, train));
        }
    }

    /// Deletes the orders that end when `block` enters the path of `leader`.
    pub fn delete_fulfilled(&mut self, leader: TrainId, block: BlockId) {
        while let Some(&(ordered_block, train)) =
            (self.by_leader).select_minimum_from(leader, &(block, TrainId(0)))
            && ordered_block == block
        {
            self.delete(train);
        }
    }

    /// Deletes the orders that name `train` in either column.
    pub fn delete_references(&mut self, train: TrainId) {
        self.delete(train);
        while let Some(&(_, follower)) = self.by_leader.select(train).last() {
            self.delete(follower);
        }
    }
}
