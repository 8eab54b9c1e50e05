//! Rules 20 and 21.

use vumara_authority::{
    BlockId, CommandRefusal as Refusal, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Passage,
    Restriction, RestrictionId, TrainId, TrainStatus,
};

use super::{Model, refuse_if};

impl Model {
    /// Rule 20, checks 1 to 6.
    pub(super) fn check_passage(
        &self,
        train: TrainId,
        blocks: &[BlockId],
        speed_kmh: u16,
        closure: Option<RestrictionId>,
    ) -> Result<(), Refusal> {
        let status = self.find_train(train)?.status;
        self.check_block_list(blocks, MAX_PATH_LENGTH)?;
        refuse_if(speed_kmh == 0, Refusal::ZeroSpeed)?;
        refuse_if(speed_kmh > MAX_PASSAGE_SPEED_KMH, Refusal::SpeedTooHigh)?;
        refuse_if(status != TrainStatus::Active, Refusal::TrainRemoved)?;
        let is_closure = |id| {
            (self.find_restriction(id))
                .is_ok_and(|record| matches!(record.restriction, Restriction::Closure { .. }))
        };
        refuse_if(!closure.is_none_or(is_closure), Refusal::UnknownClosure)
    }

    /// Rule 20, checks 7 to 9.
    pub(super) fn check_handover(
        &self,
        train: TrainId,
        blocks: &[BlockId],
        giver: TrainId,
    ) -> Result<(), Refusal> {
        refuse_if(
            giver == train || self.find_train(giver).is_err(),
            Refusal::InvalidGiver,
        )?;
        for &block in blocks {
            refuse_if(
                !self.is_in_path(giver, block),
                Refusal::BlockNotHeld { block },
            )?;
        }
        for &block in blocks {
            if let Some(receiver) = self.find_receiver(block) {
                refuse_if(
                    receiver != train,
                    Refusal::HandoverPending { block, receiver },
                )?;
            }
        }
        Ok(())
    }

    pub fn list_passages(&self, train: TrainId) -> Vec<Passage> {
        (self.state.passages.iter().copied())
            .filter(|passage| passage.train == train)
            .collect()
    }

    pub fn find_passage(&self, train: TrainId, block: BlockId) -> Option<&Passage> {
        (self.state.passages.iter())
            .find(|passage| (passage.train, passage.block) == (train, block))
    }

    pub(super) fn find_receiver(&self, block: BlockId) -> Option<TrainId> {
        (self.state.passages.iter())
            .find(|passage| passage.block == block && passage.is_handover)
            .map(|passage| passage.train)
    }

    pub(super) fn store_passage(&mut self, passage: Passage) {
        let get_key = |passage: &Passage| (passage.train, passage.block);
        let passages = &mut self.state.passages;
        passages.retain(|stored| get_key(stored) != get_key(&passage));
        passages.push(passage);
        passages.sort_by_key(get_key);
    }

    /// Rule 29, as an extension of `train` takes `block`.
    pub(super) fn record_restorable_block(&mut self, train: TrainId, block: BlockId) {
        if self.find_passage(train, block).is_some()
            || self.get_train(train).permit.contains(&block)
        {
            self.state.restorable_blocks.push(block);
            self.state.restorable_blocks.sort();
        }
    }

    pub(super) fn remove_restorable_blocks(&mut self, train: TrainId) {
        let mut blocks = std::mem::take(&mut self.state.restorable_blocks);
        blocks.retain(|&block| !self.is_in_path(train, block));
        self.state.restorable_blocks = blocks;
    }

    pub(super) fn withdraw_passages(&mut self, train: TrainId) {
        self.remove_restorable_blocks(train);
        let mut passages = std::mem::take(&mut self.state.passages);
        passages.retain(|passage| passage.train != train || self.is_in_path(train, passage.block));
        self.state.passages = passages;
    }

    pub(super) fn complete_handovers(&mut self, train: TrainId) {
        for passage in self.list_passages(train) {
            if passage.is_handover && self.is_in_path(train, passage.block) {
                self.store_passage(Passage {
                    is_handover: false,
                    ..passage
                });
            }
        }
    }
}
