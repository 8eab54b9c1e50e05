//! Passages and handovers (rules 20 and 21). A reservation is a bit in `Plane::Held` whose owner
//! has a passage with `is_handover` on that block.

use crate::mask::build_mask;
use crate::planes::Plane;
use crate::refusals::{refuse_first_block, require};
use crate::{BitsetAuthority, Train};
use std::sync::Arc;
use vumara_authority::CommandRefusal as Refusal;
use vumara_authority::{
    BlockId, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Passage, RestrictionId, RestrictionKind,
    TrainId, TrainStatus,
};

/// The arguments of `PermitPassage`.
#[derive(Clone, Copy)]
pub(crate) struct PassageOrder<'a> {
    pub(crate) train: TrainId,
    pub(crate) blocks: &'a [BlockId],
    pub(crate) speed_kmh: u16,
    pub(crate) closure: Option<RestrictionId>,
    pub(crate) giver: Option<TrainId>,
}

impl Train {
    pub(crate) fn list_passages(&self) -> &[Passage] {
        self.passages.as_deref().map_or(&[], Vec::as_slice)
    }

    pub(crate) fn find_passage(&self, block: BlockId) -> Option<&Passage> {
        let passages = self.passages.as_deref()?;
        let index = passages.binary_search_by_key(&block, |passage| passage.block);
        index.ok().map(|index| &passages[index])
    }

    /// The mask of the `blocks` that have a passage which satisfies `predicate`.
    pub(crate) fn gather_passages(
        &self,
        blocks: &[BlockId],
        predicate: impl Fn(&Passage) -> bool,
    ) -> u64 {
        if self.passages.is_none() {
            return 0;
        }
        build_mask(blocks, |block| {
            self.find_passage(*block).is_some_and(&predicate)
        })
    }
}

impl BitsetAuthority {
    /// The lowest closure of `block` that the passage of `train` does not exempt.
    pub(crate) fn find_closure_for(&self, train: TrainId, block: BlockId) -> Option<RestrictionId> {
        let passage = self.trains[train.0 as usize].find_passage(block);
        let exempt_id = passage.and_then(|passage| passage.closure);
        self.restrictions.find_closure(block, exempt_id)
    }

    pub(crate) fn check_passage(&self, order: PassageOrder) -> Result<(), Refusal> {
        let PassageOrder { train, blocks, .. } = order;
        let record = self.get_train(train)?;
        self.check_blocks(blocks, MAX_PATH_LENGTH)?;
        require(order.speed_kmh != 0, Refusal::ZeroSpeed)?;
        require(
            order.speed_kmh <= MAX_PASSAGE_SPEED_KMH,
            Refusal::SpeedTooHigh,
        )?;
        require(record.status == TrainStatus::Active, Refusal::TrainRemoved)?;
        let is_closure = |id| {
            (self.get_restriction(id)).is_ok_and(|entry| entry.kind == RestrictionKind::Closure)
        };
        require(
            order.closure.is_none_or(is_closure),
            Refusal::UnknownClosure,
        )?;
        let Some(giver) = order.giver else {
            return Ok(());
        };
        require(giver != train, Refusal::InvalidGiver)?;
        let giver_record = self.get_train(giver).or(Err(Refusal::InvalidGiver))?;
        let giver_blocks = self.list_blocks(&giver_record.path);
        let unheld = build_mask(blocks, |block| !giver_blocks.contains(block));
        refuse_first_block(blocks, unheld, |block| Refusal::BlockNotHeld { block })?;
        let pending = build_mask(blocks, |block| {
            (self.receivers.get(block)).is_some_and(|receiver| *receiver != train)
        });
        refuse_first_block(blocks, pending, |block| Refusal::HandoverPending {
            block,
            receiver: self.receivers[&block],
        })
    }

    pub(crate) fn permit_passage(&mut self, order: PassageOrder) {
        self.withdraw_passages(order.train);
        let mut passages = self.trains[order.train.0 as usize].list_passages().to_vec();
        passages.retain(|passage| !order.blocks.contains(&passage.block));
        passages.extend(order.blocks.iter().map(|&block| Passage {
            train: order.train,
            block,
            speed_kmh: order.speed_kmh,
            closure: order.closure,
            is_handover: order.giver.is_some(),
        }));
        passages.sort_by_key(|passage| passage.block);
        self.replace_passages(order.train, passages);
    }

    /// Deletes the passages of `train` on blocks outside its path.
    pub(crate) fn withdraw_passages(&mut self, train: TrainId) {
        self.remove_restorable_blocks(train);
        let blocks = self.list_blocks(&self.trains[train.0 as usize].path);
        self.edit_passages(train, |passage| blocks.contains(&passage.block));
    }

    /// Sets `closure` to none in every passage in which it is `id`.
    pub(crate) fn delete_exemptions(&mut self, id: RestrictionId) {
        for train in self.passage_trains.clone() {
            self.edit_passages(train, |passage| {
                passage.closure.take_if(|closure| *closure == id);
                true
            });
        }
    }

    /// Applies `edit` to each passage of `train`, and deletes those for which it returns false.
    pub(crate) fn edit_passages(&mut self, train: TrainId, edit: impl FnMut(&mut Passage) -> bool) {
        let Some(previous) = self.trains[train.0 as usize].passages.as_deref() else {
            return;
        };
        let mut passages = previous.clone();
        passages.retain_mut(edit);
        if passages != *previous {
            self.replace_passages(train, passages);
        }
    }

    /// Gives `train` exactly `passages`, which ascend by block, and their reservations.
    pub(crate) fn replace_passages(&mut self, train: TrainId, passages: Vec<Passage>) {
        let index = train.0 as usize;
        let previous = self.trains[index].passages.take().unwrap_or_default();
        for passage in previous.iter().filter(|passage| passage.is_handover) {
            self.receivers.remove(&passage.block);
            if self.get_owner(passage.block) == Some(train) {
                self.planes.set_bit(Plane::Held, passage.block, false);
            }
        }
        for passage in passages.iter().filter(|passage| passage.is_handover) {
            self.receivers.insert(passage.block, train);
            if self.get_owner(passage.block).is_none() {
                self.set_owner(passage.block, train);
            }
        }
        if passages.is_empty() {
            self.passage_trains.remove(&train);
        } else {
            self.passage_trains.insert(train);
            self.trains[index].passages = Some(Arc::new(passages));
        }
    }
}
