//! Dispatcher commands (rules 13 to 22): their checks and effects.

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, Device, DispatcherId,
    MAX_NAME_BYTE_COUNT, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT,
    MAX_RESTRICTION_BLOCK_COUNT, Passage, Proposal, Restriction, RestrictionId, RestrictionRecord,
    TrainId, TrainStatus,
};

use crate::Tables;
use crate::names::check_text;

/// What a command that passed its checks needs in order to take effect.
#[derive(PartialEq)]
enum Quorum {
    OneDispatcher,
    TwoDispatchers,
}

impl Tables {
    pub(crate) fn execute_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        self.check_device(Device::Dispatcher(sender))?;
        if self.check_command(sender, command)? == Quorum::TwoDispatchers {
            let latest_ms = timestamp_ms.max(self.batch_time_ms);
            let age_ms = self.batch_time_ms.saturating_sub(timestamp_ms);
            let is_expired = age_ms > self.configuration.parameters.confirmation_window_ms;
            if is_expired
                || !self
                    .proposals
                    .is_proposed_by_other(sender, command, latest_ms)
            {
                return self.propose_command(sender, timestamp_ms, command);
            }
            self.proposals.delete_by_command(command);
        }
        self.perform_command(sender, timestamp_ms, command)
    }

    fn propose_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        let expires_at_ms = timestamp_ms
            .min(self.batch_time_ms)
            .saturating_add(self.configuration.parameters.confirmation_window_ms);
        let proposal = Proposal {
            dispatcher: sender,
            command: command.clone(),
            expires_at_ms,
        };
        self.proposals
            .store_proposal(proposal, self.batch_time_ms)?;
        Ok(CommandReply::AwaitingConfirmation { expires_at_ms })
    }

    /// Runs the checks that belong to `command` itself.
    fn check_command(
        &self,
        sender: DispatcherId,
        command: &Command,
    ) -> Result<Quorum, CommandRefusal> {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => {
                self.check_imposition(sender, id, restriction)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => {
                check_text(reason, MAX_REASON_BYTE_COUNT)?;
                self.check_imposition(sender, id, restriction)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.check_passage(train, blocks, speed_kmh, closure)?;
                if let Some(giver) = giver {
                    self.check_handover(train, blocks, giver)?;
                }
                Ok(Quorum::TwoDispatchers)
            }
            Command::NameTrain { train, ref name } => {
                self.check_name(train, name)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::Lift { id } => {
                if self.find_restriction(id)?.owner == sender {
                    Ok(Quorum::OneDispatcher)
                } else {
                    Ok(Quorum::TwoDispatchers)
                }
            }
            Command::PermitOnSight { train, ref blocks } => {
                self.check_permit(train, blocks)?;
                Ok(Quorum::TwoDispatchers)
            }
            Command::BeginRemoval { train } => match self.find_train_status(train)? {
                TrainStatus::Active => Ok(Quorum::TwoDispatchers),
                _ => Err(CommandRefusal::TrainRemoved),
            },
            Command::CompleteRemoval { train } => {
                let TrainStatus::Removing { .. } = self.find_train_status(train)? else {
                    return Err(CommandRefusal::NoRemoval);
                };
                match self.compute_remaining_wait_ms(train) {
                    0 => Ok(Quorum::TwoDispatchers),
                    remaining_wait_ms => Err(CommandRefusal::RemovalTooEarly { remaining_wait_ms }),
                }
            }
            Command::ReinstateTrain { train } => match self.find_train_status(train)? {
                TrainStatus::Active => Err(CommandRefusal::NoRemoval),
                _ => Ok(Quorum::TwoDispatchers),
            },
            Command::RevokeKeys { device } => {
                self.check_device(device)?;
                Ok(Quorum::TwoDispatchers)
            }
            Command::WithdrawOnSight { train }
            | Command::ShowTrain { train }
            | Command::ListPassages { train } => {
                self.find_train_status(train)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::ShowBlock { block } => {
                self.check_block_list(&[block], 1)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListTrains { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. } => Ok(Quorum::OneDispatcher),
        }
    }

    /// Applies `command`, which passed its checks and has its quorum. Only `ShowRestriction`,
    /// whose one check is its lookup, can still be refused.
    fn perform_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => {
                return Ok(self.impose_restriction(sender, id, restriction, ""));
            }
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => return Ok(self.impose_restriction(sender, id, restriction, reason)),
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.withdraw_passages(train);
                for &block in blocks {
                    self.passages.store_passage(Passage {
                        train,
                        block,
                        speed_kmh,
                        closure,
                        is_handover: giver.is_some(),
                    });
                }
            }
            Command::NameTrain { train, ref name } => self.names.set_name(train, name),
            Command::Lift { id } => {
                self.restrictions.remove_record(id);
                self.proposals.delete_by_restriction(id);
                self.passages.clear_closure(id);
            }
            Command::PermitOnSight { train, ref blocks } => self.replace_permit(train, blocks),
            Command::WithdrawOnSight { train } => {
                self.replace_permit(train, &[]);
                self.withdraw_passages(train);
            }
            Command::BeginRemoval { train } => {
                let since_counted_ms = self.counted_time_ms;
                self.replace_permit(train, &[]);
                self.withdraw_passages(train);
                self.change_status(train, TrainStatus::Removing { since_counted_ms });
            }
            Command::CompleteRemoval { train } => {
                self.deregister_train(train);
                self.change_status(train, TrainStatus::Removed);
            }
            Command::ReinstateTrain { train } => self.change_status(train, TrainStatus::Active),
            Command::RevokeKeys { device } => {
                if let Device::Dispatcher(dispatcher) = device {
                    self.proposals.delete_by_dispatcher(dispatcher);
                }
                return Ok(CommandReply::KeysRevoked { device });
            }
            Command::ListRestrictions { first_id } => return Ok(self.list_restrictions(first_id)),
            Command::ListReasons { first_id } => return Ok(self.list_reasons(first_id)),
            Command::ListTrains { first_train } => return Ok(self.list_trains(first_train)),
            Command::ListProposals { first_index } => return Ok(self.list_proposals(first_index)),
            Command::ListPassages { train } => {
                let entries = self.passages.get_row(train).to_vec();
                return Ok(CommandReply::Passages { entries });
            }
            Command::ShowRestriction { id } => {
                let record = self.find_restriction(id)?;
                return Ok(CommandReply::Restriction {
                    summary: self.summarize_restriction(record),
                    restriction: record.restriction.clone(),
                });
            }
            Command::ShowTrain { train } => {
                return Ok(CommandReply::Train {
                    record: self.trains.export_record(train),
                    remaining_wait_ms: self.compute_remaining_wait_ms(train),
                });
            }
            Command::ShowBlock { block } => return Ok(self.describe_block(block, timestamp_ms)),
        }
        Ok(CommandReply::Applied)
    }

    fn impose_restriction(
        &mut self,
        owner: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> CommandReply {
        let record = RestrictionRecord {
            id,
            owner,
            restriction: restriction.clone(),
        };
        let summary = self.summarize_restriction(&record);
        self.restrictions.insert_record(record);
        self.restrictions.store_reason(id, reason);
        CommandReply::Imposed(summary)
    }

    /// Returns `blocks` and the permitted blocks that `train` holds, in ascending order.
    fn build_permit(&self, train: TrainId, blocks: &[BlockId]) -> Vec<BlockId> {
        let mut permit = blocks.to_vec();
        for &block in self.trains.get_permit(train) {
            if self.trains.is_in_path(train, block)
                && let Err(index) = permit.binary_search(&block)
            {
                permit.insert(index, block);
            }
        }
        permit
    }

    fn replace_permit(&mut self, train: TrainId, blocks: &[BlockId]) {
        let permit = self.build_permit(train, blocks);
        self.trains.set_permit(train, &permit);
    }

    /// Deletes the passages of `train` on blocks outside its path.
    fn withdraw_passages(&mut self, train: TrainId) {
        self.passages
            .delete_passages(train, |block| !self.trains.is_in_path(train, block));
    }

    fn check_imposition(
        &self,
        sender: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
    ) -> Result<(), CommandRefusal> {
        match restriction {
            Restriction::Closure { blocks }
            | Restriction::StopBlocks { blocks }
            | Restriction::SpeedLimit { blocks, .. } => {
                self.check_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
            }
            Restriction::StopTrain { train } => {
                self.find_train_status(*train)?;
            }
            Restriction::StopAll => {}
        }
        if let Restriction::SpeedLimit { speed_kmh: 0, .. } = restriction {
            return Err(CommandRefusal::ZeroSpeed);
        }
        if self.restrictions.get_record(id).is_some() {
            return Err(CommandRefusal::IdentifierInUse);
        }
        let quota = self
            .configuration
            .parameters
            .max_restrictions_per_dispatcher;
        if self.restrictions.get_owned_count(sender) >= quota {
            return Err(CommandRefusal::TooManyRestrictions);
        }
        Ok(())
    }

    fn check_permit(&self, train: TrainId, blocks: &[BlockId]) -> Result<(), CommandRefusal> {
        let status = self.find_train_status(train)?;
        self.check_block_list(blocks, MAX_PATH_LENGTH)?;
        if status != TrainStatus::Active {
            return Err(CommandRefusal::TrainRemoved);
        }
        if !self.trains.is_registered(train) {
            return Err(CommandRefusal::NotRegistered);
        }
        for &block in blocks {
            if self.blocks.get_detection(block, self.batch_time_ms) != Detection::Unknown {
                return Err(CommandRefusal::BlockNotUnknown { block });
            }
        }
        if self.build_permit(train, blocks).len() > MAX_PATH_LENGTH {
            return Err(CommandRefusal::TooManyBlocks);
        }
        Ok(())
    }

    fn check_passage(
        &self,
        train: TrainId,
        blocks: &[BlockId],
        speed_kmh: u16,
        closure: Option<RestrictionId>,
    ) -> Result<(), CommandRefusal> {
        let status = self.find_train_status(train)?;
        self.check_block_list(blocks, MAX_PATH_LENGTH)?;
        if speed_kmh == 0 {
            return Err(CommandRefusal::ZeroSpeed);
        }
        if speed_kmh > MAX_PASSAGE_SPEED_KMH {
            return Err(CommandRefusal::SpeedTooHigh);
        }
        if status != TrainStatus::Active {
            return Err(CommandRefusal::TrainRemoved);
        }
        if let Some(id) = closure {
            let restriction = self
                .restrictions
                .get_record(id)
                .map(|record| &record.restriction);
            if !matches!(restriction, Some(Restriction::Closure { .. })) {
                return Err(CommandRefusal::UnknownClosure);
            }
        }
        Ok(())
    }

    fn check_handover(
        &self,
        train: TrainId,
        blocks: &[BlockId],
        giver: TrainId,
    ) -> Result<(), CommandRefusal> {
        if giver == train || giver.0 >= self.configuration.train_count {
            return Err(CommandRefusal::InvalidGiver);
        }
        for &block in blocks {
            if !self.trains.is_in_path(giver, block) {
                return Err(CommandRefusal::BlockNotHeld { block });
            }
        }
        for &block in blocks {
            if let Some(receiver) = self
                .passages
                .get_receiver(block)
                .filter(|&receiver| receiver != train)
            {
                return Err(CommandRefusal::HandoverPending { block, receiver });
            }
        }
        Ok(())
    }

    fn check_name(&self, train: TrainId, name: &str) -> Result<(), CommandRefusal> {
        self.find_train_status(train)?;
        check_text(name, MAX_NAME_BYTE_COUNT)?;
        match self.names.find_train(name) {
            Some(named_train) if named_train != train => {
                Err(CommandRefusal::NameInUse { train: named_train })
            }
            _ => Ok(()),
        }
    }

    fn check_block_list(
        &self,
        blocks: &[BlockId],
        max_length: usize,
    ) -> Result<(), CommandRefusal> {
        if blocks.is_empty() {
            return Err(CommandRefusal::EmptyBlockList);
        }
        if blocks.len() > max_length {
            return Err(CommandRefusal::TooManyBlocks);
        }
        for index in 1..blocks.len() {
            if blocks[index] <= blocks[index - 1] {
                return Err(CommandRefusal::UnsortedBlocks);
            }
        }
        for &block in blocks {
            if !self.configuration.layout.contains_block(block) {
                return Err(CommandRefusal::UnknownBlock { block });
            }
        }
        Ok(())
    }

    fn check_device(&self, device: Device) -> Result<(), CommandRefusal> {
        let exists = match device {
            Device::Sensor(block) => self.configuration.layout.contains_block(block),
            Device::Train(train) => train.0 < self.configuration.train_count,
            Device::Dispatcher(dispatcher) => dispatcher.0 < self.configuration.dispatcher_count,
        };
        exists.then_some(()).ok_or(CommandRefusal::UnknownDevice)
    }

    fn find_train_status(&self, train: TrainId) -> Result<TrainStatus, CommandRefusal> {
        if train.0 >= self.configuration.train_count {
            return Err(CommandRefusal::UnknownTrain);
        }
        Ok(self.trains.get_status(train))
    }

    fn find_restriction(&self, id: RestrictionId) -> Result<&RestrictionRecord, CommandRefusal> {
        self.restrictions
            .get_record(id)
            .ok_or(CommandRefusal::UnknownRestriction)
    }

    fn compute_remaining_wait_ms(&self, train: TrainId) -> u64 {
        let TrainStatus::Removing { since_counted_ms } = self.trains.get_status(train) else {
            return 0;
        };
        let elapsed_ms = self.counted_time_ms.saturating_sub(since_counted_ms);
        self.configuration
            .parameters
            .removal_wait_ms
            .saturating_sub(elapsed_ms)
    }

    /// Sets the status of `train`, and deletes the proposals that were made for its old status.
    fn change_status(&mut self, train: TrainId, status: TrainStatus) {
        self.trains.set_status(train, status);
        for command in [
            Command::BeginRemoval { train },
            Command::CompleteRemoval { train },
            Command::ReinstateTrain { train },
        ] {
            self.proposals.delete_by_command(&command);
        }
    }
}
