//! Yield orders (rule 26).

use crate::BitsetAuthority;
use crate::mask::has_bit;
use crate::refusals::require;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use vumara_authority::{BlockId, CommandRefusal as Refusal, TrainId, TrainStatus, YieldOrder};

#[derive(Clone, Default)]
pub(crate) struct YieldOrders {
    by_train: BTreeMap<TrainId, YieldOrder>,
    /// The leader, block and train of each order that has a leader.
    by_leader: BTreeSet<(TrainId, BlockId, TrainId)>,
}

impl YieldOrders {
    pub(crate) fn find_order(&self, train: TrainId) -> Option<YieldOrder> {
        self.by_train.get(&train).copied()
    }

    pub(crate) fn list_orders(&self) -> Vec<YieldOrder> {
        self.by_train.values().copied().collect()
    }

    pub(crate) fn insert(&mut self, order: YieldOrder) {
        self.remove(order.train);
        self.by_train.insert(order.train, order);
        (self.by_leader).extend(
            order
                .leader
                .map(|leader| (leader, order.block, order.train)),
        );
    }

    pub(crate) fn remove(&mut self, train: TrainId) {
        if let Some(order) = self.by_train.remove(&train)
            && let Some(leader) = order.leader
        {
            self.by_leader.remove(&(leader, order.block, train));
        }
    }

    /// Deletes the orders with `leader` and one of `blocks`.
    pub(crate) fn remove_by_leader(&mut self, leader: TrainId, blocks: RangeInclusive<BlockId>) {
        let keys =
            (leader, *blocks.start(), TrainId(0))..=(leader, *blocks.end(), TrainId(u32::MAX));
        while let Some(&(.., train)) = self.by_leader.range(keys.clone()).next() {
            self.remove(train);
        }
    }
}

impl BitsetAuthority {
    pub(crate) fn check_yield(&self, order: YieldOrder) -> Result<(), Refusal> {
        let leader = order.leader.unwrap_or(order.train);
        let records = [self.get_train(order.train)?, self.get_train(leader)?];
        self.check_blocks(&[order.block], 1)?;
        let are_active = records.iter().all(|it| it.status == TrainStatus::Active);
        require(are_active, Refusal::TrainRemoved)?;
        let are_present =
            self.is_registered_or_waiting(order.train) && self.is_registered_or_waiting(leader);
        require(are_present, Refusal::NotRegistered)?;
        let is_valid_leader =
            leader != order.train && !self.list_blocks(&records[1].path).contains(&order.block);
        require(
            order.leader.is_none() || is_valid_leader,
            Refusal::InvalidLeader,
        )
    }

    /// Returns the block that the order of `train` recalls from a `Move` that keeps the blocks `retained`.
    pub(crate) fn apply_yield_order(
        &mut self,
        train: TrainId,
        retained: &[BlockId],
    ) -> Option<BlockId> {
        let block = self.yield_orders.find_order(train)?.block;
        let index = retained.iter().position(|other| *other == block)?;
        let detection = self.detect_blocks(retained, self.time_ms);
        let passages = self.trains[train.0 as usize].gather_passages(retained, |_| true);
        let evidence = (detection.occupied & !passages) | 1;
        if !has_bit(detection.clear | (detection.clear << 1), index) && evidence >> index != 0 {
            self.yield_orders.remove(train);
            return None;
        }
        Some(block)
    }

    /// Deletes the ticket of `train`, and every yield order that names it.
    pub(crate) fn leave_queue(&mut self, train: TrainId) {
        self.tickets.remove(train, &mut self.planes);
        self.yield_orders.remove(train);
        (self.yield_orders).remove_by_leader(train, BlockId(0)..=BlockId(u32::MAX));
    }
}
