//! Yield orders (rule 26).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use vumara_authority::{BlockId, TrainId, YieldOrder};

use crate::paged::PagedArray;

#[derive(Clone, Default)]
pub(crate) struct YieldTable {
    /// Indexed by the yielding train.
    rows: PagedArray<YieldOrder>,
    /// The `(leader, block, train)` of each order that has a leader.
    leader_index: BTreeSet<(TrainId, BlockId, TrainId)>,
}

impl YieldTable {
    pub fn from_records(orders: &[YieldOrder]) -> Self {
        let mut table = Self::default();
        for &order in orders {
            table.store_order(order);
        }
        table
    }

    pub fn get_order(&self, train: TrainId) -> Option<YieldOrder> {
        self.rows.get(train.0).copied()
    }

    /// Stores `order`, and deletes the order of its `leader` if that names the same block.
    pub fn issue_order(&mut self, order: YieldOrder) {
        if let Some(leader) = order.leader
            && self
                .get_order(leader)
                .is_some_and(|other| other.block == order.block)
        {
            self.delete_order(leader);
        }
        self.store_order(order);
    }

    fn store_order(&mut self, order: YieldOrder) {
        self.delete_order(order.train);
        self.rows.insert(order.train.0, order);
        if let Some(leader) = order.leader {
            self.leader_index.insert((leader, order.block, order.train));
        }
    }

    pub fn delete_order(&mut self, train: TrainId) {
        if let Some(order) = self.rows.remove(train.0)
            && let Some(leader) = order.leader
        {
            self.leader_index.remove(&(leader, order.block, train));
        }
    }

    /// Deletes the orders with this `leader` whose block is in `blocks`.
    pub fn delete_by_leader(&mut self, leader: TrainId, blocks: RangeInclusive<BlockId>) {
        let first_key = (leader, *blocks.start(), TrainId(0));
        let last_key = (leader, *blocks.end(), TrainId(u32::MAX));
        while let Some(&(_, _, train)) = self.leader_index.range(first_key..=last_key).next() {
            self.delete_order(train);
        }
    }

    /// Deletes the order of `train`, and those in which it is the leader.
    pub fn delete_by_train(&mut self, train: TrainId) {
        self.delete_order(train);
        self.delete_by_leader(train, BlockId(0)..=BlockId(u32::MAX));
    }

    /// Returns all orders, by ascending train.
    pub fn export_records(&self) -> Vec<YieldOrder> {
        self.rows.iter().copied().collect()
    }
}
