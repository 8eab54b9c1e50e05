//! Grants and releases. A block's owner is the train that holds it, or else for which it is reserved.

use crate::mask::{build_mask, iter_bits};
use crate::planes::Plane;
use crate::{BitsetAuthority, PathBlocks};
use vumara_authority::{BlockId, SegmentId, TrainId};

impl BitsetAuthority {
    pub(crate) fn set_owner(&mut self, block: BlockId, train: TrainId) {
        self.planes.set_bit(Plane::Held, block, true);
        self.owners[block.index()] = train.0;
    }

    pub(crate) fn get_owner(&self, block: BlockId) -> Option<TrainId> {
        (self.planes.get_bit(Plane::Held, block)).then(|| TrainId(self.owners[block.index()]))
    }

    pub(crate) fn get_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.get_owner(block)).or_else(|| Some(self.find_withholding(block)?.train))
    }

    /// Releases the blocks of `train` that are not `retained`. The caller then stores the path.
    pub(crate) fn release_blocks(
        &mut self,
        train: TrainId,
        retained: &[BlockId],
        unused: &[SegmentId],
    ) {
        let path = &self.trains[train.0 as usize].path;
        let mut released = self.list_blocks(path);
        if released.len() == retained.len() {
            return;
        }
        let released_mask = build_mask(&released, |block| !retained.contains(block));
        let mut consumed = PathBlocks::new();
        for index in iter_bits(released_mask) {
            if !(self.restorable_blocks.remove(&released[index]) && unused.contains(&path[index])) {
                consumed.push(released[index]);
            }
        }
        released.retain(|block| !retained.contains(block));
        self.edit_passages(train, |passage| !consumed.contains(&passage.block));
        self.cancel_switch_movements(&released);
        for &block in &released {
            self.store_release(block, self.time_ms);
            match self.receivers.get(&block) {
                Some(&receiver) => self.set_owner(block, receiver),
                None => self.planes.set_bit(Plane::Held, block, false),
            }
        }
        let record = &mut self.trains[train.0 as usize];
        let permit_blocks = record.permit_blocks.as_deref().unwrap_or_default();
        record.permit_mask &= build_mask(permit_blocks, |block| !consumed.contains(block));
    }

    /// Rule 29, for the `blocks` that an extension of `train` takes.
    pub(crate) fn add_restorable_blocks(&mut self, train: TrainId, blocks: &[BlockId]) {
        let record = &self.trains[train.0 as usize];
        let on_sight = record.gather_passages(blocks, |_| true) | record.gather_permitted(blocks);
        (self.restorable_blocks).extend(iter_bits(on_sight).map(|index| blocks[index]));
    }

    pub(crate) fn remove_restorable_blocks(&mut self, train: TrainId) {
        for block in self.list_blocks(&self.trains[train.0 as usize].path) {
            self.restorable_blocks.remove(&block);
        }
    }

    /// Grants `blocks` to `train`, with the rank of each index. The caller then stores the path.
    pub(crate) fn take_blocks(
        &mut self,
        train: TrainId,
        blocks: &[BlockId],
        get_rank: impl Fn(usize) -> u64,
    ) {
        if self.trains[train.0 as usize].gather_passages(blocks, |passage| passage.is_handover) != 0
        {
            self.edit_passages(train, |passage| {
                passage.is_handover &= !blocks.contains(&passage.block);
                true
            });
        }
        for &block in blocks {
            self.set_owner(block, train);
            self.yield_orders.remove_by_leader(train, block..=block);
        }
        for index in iter_bits(self.planes.gather_mask(Plane::Awaited, blocks)) {
            self.tickets
                .record_grant(train, blocks[index], get_rank(index));
        }
    }

    pub(crate) fn store_path(&mut self, train: TrainId, path: &[SegmentId]) {
        let record = &mut self.trains[train.0 as usize];
        if *record.path != *path {
            record.path = path.into();
        }
    }

    pub(crate) fn register_train(&mut self, train: TrainId, path: &[SegmentId]) {
        // No ticket's number is below rank 0, so a registration overtakes none.
        self.take_blocks(train, &self.list_blocks(path), |_| 0);
        self.store_path(train, path);
    }

    pub(crate) fn deregister_train(&mut self, train: TrainId) {
        self.release_blocks(train, &[], &[]);
        self.store_path(train, &[]);
        self.withdraw_on_sight(train);
        self.leave_queue(train);
    }
}
