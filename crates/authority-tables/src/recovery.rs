//! The beginning of an epoch (rule 28).

use vumara_authority::{
    BlockId, Detection, Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId,
};

use crate::{ProposalTable, Tables};

impl Tables {
    fn fence_blocks(&mut self, duration_ms: u64) {
        self.fences.duration_ms = duration_ms;
        for block in (0..self.configuration.layout.block_count()).map(BlockId) {
            if self.contains_block(block) {
                self.fences.store_fence(block);
            }
            if self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear {
                self.blocks.store_disturbance(block);
            }
        }
    }

    pub(crate) fn execute_recovery(&mut self, recovery: Recovery) {
        self.next_serial.epoch = recovery.epoch;
        self.min_command_ms = self.batch_time_ms.saturating_add(1);
        self.proposals = ProposalTable::from_records(&self.configuration, &[]);
        self.recover_switches(recovery.may_have_lost_answers);
        self.fence_blocks(recovery.fence_duration_ms);
        let max_id = RestrictionId(u32::MAX);
        let mut id = self.impose_recovery_stop(max_id, Restriction::StopAll, Recovery::STOP_REASON);
        for train in (0..self.configuration.train_count).map(TrainId) {
            self.tickets.remove_ticket(train);
            if !recovery.may_have_lost_answers {
                continue;
            }
            if self.trains.is_registered(train) {
                self.unconfirmed_trains.insert(train.0, train);
            } else {
                self.unconfirmed_trains.remove(train.0);
            }
            self.withdraw_on_sight(train);
            let mut blocks = self.trains.get_permit(train).to_vec();
            for passage in self.passages.get_row(train) {
                blocks.push(passage.block);
            }
            blocks.sort_unstable();
            blocks.dedup();
            if !blocks.is_empty() {
                let stop = Restriction::StopBlocks { blocks };
                id = self.impose_recovery_stop(id, stop, Recovery::ON_SIGHT_REASON);
            }
        }
    }

    /// Stores `restriction` under the highest unused identifier up to `max_id`, and returns that.
    fn impose_recovery_stop(
        &mut self,
        max_id: RestrictionId,
        restriction: Restriction,
        reason: &str,
    ) -> RestrictionId {
        let mut id = max_id;
        while self.restrictions.get_record(id).is_some() {
            id.0 -= 1;
        }
        let creation = self.issue_creation(None, false);
        self.restrictions.insert_record(RestrictionRecord {
            id,
            owner: Recovery::OWNER,
            restriction,
            creation,
        });
        self.texts.set_reason(id, reason);
        id
    }
}
