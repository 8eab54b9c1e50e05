//! Follows the commands that change closures, permits, passages and removals.

use std::collections::hash_map::Entry;

use super::{NO_HOLDER, SafetyMonitor, Violation};
use crate::{
    BlockId, Command, CommandReply, DispatcherId, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Passage,
    Restriction, RestrictionId, TrainId, TrainStatus,
};

impl SafetyMonitor {
    /// Applies `command` to the tables if `reply` says that it took effect.
    pub fn check_command(
        &mut self,
        dispatcher: DispatcherId,
        command: &Command,
        reply: &CommandReply,
    ) -> Result<(), Violation> {
        if !matches!(
            reply,
            CommandReply::Applied | CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. }
        ) {
            return Ok(());
        }
        let command = command.split_serial().0;
        let is_guest = self.configuration.guest_dispatchers.contains(&dispatcher);
        require(!is_guest || self.is_stop_command(command))
            .and_then(|()| self.apply_command(command))
            .ok_or(Violation::WrongCommandEffect {
                dispatcher: dispatcher.0,
            })
    }

    /// Whether `command` imposes a stop, or lifts a restriction that is no closure.
    fn is_stop_command(&self, command: &Command) -> bool {
        match command {
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                !matches!(
                    restriction,
                    Restriction::Closure { .. } | Restriction::SpeedLimit { .. }
                )
            }
            Command::Lift { id } => !self.closures.contains_key(id),
            _ => false,
        }
    }

    /// Returns `None` if a precondition of `command` does not hold.
    fn apply_command(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::Impose { id, restriction }
            | Command::ImposeWithReason {
                id, restriction, ..
            } => {
                require(!self.closures.contains_key(id))?;
                if let Restriction::Closure { blocks } = restriction {
                    self.add_closure(*id, blocks);
                }
            }
            Command::Lift { id } => {
                self.passages.remove_exemptions(*id);
                self.remove_closure(*id);
            }
            Command::PermitOnSight { train, blocks } => {
                let record = self.trains.get_mut(train.0 as usize)?;
                require(record.status == TrainStatus::Active)?;
                self.withdraw_permit(*train)?;
                let permit = &mut self.trains[train.0 as usize].permit;
                permit.extend(blocks);
                permit.sort_unstable();
                permit.dedup();
                require(permit.len() <= MAX_PATH_LENGTH)?;
            }
            Command::WithdrawOnSight { train } => {
                self.withdraw_permit(*train)?;
                self.withdraw_passages(*train);
            }
            Command::WithdrawPermit { train } => self.withdraw_permit(*train)?,
            Command::WithdrawPassages { train } => self.withdraw_passages(*train),
            Command::BeginRemoval { train } => {
                let record = self.trains.get_mut(train.0 as usize)?;
                require(record.status == TrainStatus::Active)?;
                record.status = TrainStatus::Removing {
                    since_counted_ms: self.counted_time_ms,
                };
                self.withdraw_permit(*train)?;
                self.withdraw_passages(*train);
            }
            Command::CompleteRemoval { train } => self.complete_removal(*train)?,
            Command::ReinstateTrain { train } => {
                self.trains.get_mut(train.0 as usize)?.status = TrainStatus::Active
            }
            &Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                require(self.trains.get(train.0 as usize)?.status == TrainStatus::Active)?;
                require((1..=MAX_PASSAGE_SPEED_KMH).contains(&speed_kmh))?;
                require(closure.is_none_or(|id| self.closures.contains_key(&id)))?;
                self.withdraw_passages(train);
                for &block in blocks {
                    let holder = self.blocks.get(block.index())?.holder;
                    if let Some(giver) = giver {
                        require(giver != train && holder != NO_HOLDER && holder == giver.0)?;
                        require(self.passages.get_receiver(block).is_none())?;
                    }
                    self.passages.insert_passage(Passage {
                        train,
                        block,
                        speed_kmh,
                        closure,
                        is_handover: giver.is_some(),
                    });
                }
            }
            &Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, Some(position_index))?;
                require(self.find_holder(block).is_none())?;
            }
            &Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, position_index)?;
                self.replace_clamp(block, switch_index, position_index);
            }
            Command::NameTrain { .. } | Command::Yield { .. } | Command::WithdrawYield { .. } => {}
            _ => return None,
        }
        Some(())
    }

    fn remove_restorable_blocks(&mut self, train: TrainId) {
        (self.restorable_blocks).retain(|block| self.blocks[block.index()].holder != train.0);
    }

    pub(super) fn withdraw_passages(&mut self, train: TrainId) {
        self.remove_restorable_blocks(train);
        self.passages
            .retain_passages(train, |block| self.blocks[block.index()].holder == train.0);
    }

    pub(super) fn withdraw_permit(&mut self, train: TrainId) -> Option<()> {
        self.remove_restorable_blocks(train);
        let is_held = |block: &BlockId| {
            self.blocks
                .get(block.index())
                .is_some_and(|it| it.holder == train.0)
        };
        let permit = &mut self.trains.get_mut(train.0 as usize)?.permit;
        permit.retain(is_held);
        Some(())
    }

    fn complete_removal(&mut self, train: TrainId) -> Option<()> {
        let record = self.trains.get_mut(train.0 as usize)?;
        let TrainStatus::Removing { since_counted_ms } = record.status else {
            return None;
        };
        require(
            self.counted_time_ms - since_counted_ms
                >= self.configuration.parameters.removal_wait_ms,
        )?;
        record.status = TrainStatus::Removed;
        record.permit.clear();
        for segment in std::mem::take(&mut record.path) {
            let block = self.configuration.layout.segment_block(segment);
            self.release_block(train, block, false);
            self.withholdings.remove(&block);
        }
        Some(())
    }

    pub(super) fn add_closure(&mut self, id: RestrictionId, blocks: &[BlockId]) {
        for &block in blocks {
            *self.closure_counts.entry(block).or_default() += 1;
        }
        self.closures.insert(id, blocks.into());
    }

    fn remove_closure(&mut self, id: RestrictionId) {
        for &block in self.closures.remove(&id).as_deref().unwrap_or_default() {
            if let Entry::Occupied(mut count) = self.closure_counts.entry(block) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
