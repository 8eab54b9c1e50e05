//! Dispatcher commands (rules 13 to 19) and queries.

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, Device, DispatcherId,
    MAX_PATH_LENGTH, MAX_RESTRICTION_BLOCK_COUNT, PAGE_LENGTH, Proposal, Restriction,
    RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary, TrainId, TrainStatus,
};

use crate::Tables;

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
            if !self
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
            Command::WithdrawOnSight { train } | Command::ShowTrain { train } => {
                self.find_train_status(train)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::ShowBlock { block } => {
                self.check_block_list(&[block], 1)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::ListRestrictions { .. } | Command::ShowRestriction { .. } => {
                Ok(Quorum::OneDispatcher)
            }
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
                let record = RestrictionRecord {
                    id,
                    owner: sender,
                    restriction: restriction.clone(),
                };
                let summary = self.summarize_restriction(&record);
                self.restrictions.insert_record(record);
                return Ok(CommandReply::Imposed(summary));
            }
            Command::Lift { id } => {
                self.restrictions.remove_record(id);
                self.proposals.delete_by_command(command);
            }
            Command::PermitOnSight { train, ref blocks } => self.trains.set_permit(train, blocks),
            Command::WithdrawOnSight { train } => self.trains.set_permit(train, &[]),
            Command::BeginRemoval { train } => {
                let since_counted_ms = self.counted_time_ms;
                self.trains.set_permit(train, &[]);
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
        Ok(())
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

    fn summarize_restriction(&self, record: &RestrictionRecord) -> RestrictionSummary {
        let mut is_in_force = true;
        let (kind, block_count) = match record.restriction {
            Restriction::Closure { ref blocks } => {
                is_in_force = blocks
                    .iter()
                    .all(|&block| self.trains.get_holder(block).is_none());
                (RestrictionKind::Closure, blocks.len())
            }
            Restriction::StopBlocks { ref blocks } => (RestrictionKind::StopBlocks, blocks.len()),
            Restriction::StopTrain { train } => (RestrictionKind::StopTrain { train }, 0),
            Restriction::StopAll => (RestrictionKind::StopAll, 0),
            Restriction::SpeedLimit {
                ref blocks,
                speed_kmh,
            } => (RestrictionKind::SpeedLimit { speed_kmh }, blocks.len()),
        };
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: block_count as u16,
            is_in_force,
        }
    }

    fn list_restrictions(&self, first_id: RestrictionId) -> CommandReply {
        let mut entries = Vec::new();
        let mut next_id = None;
        for record in self.restrictions.list_records(first_id) {
            if entries.len() == PAGE_LENGTH {
                next_id = Some(record.id);
                break;
            }
            entries.push(self.summarize_restriction(record));
        }
        CommandReply::Restrictions { entries, next_id }
    }

    fn describe_block(&self, block: BlockId, timestamp_ms: u64) -> CommandReply {
        let effect = self.restrictions.get_effect(block);
        CommandReply::Block {
            holder: self.trains.get_holder(block),
            detection: self
                .blocks
                .get_detection(block, timestamp_ms.max(self.batch_time_ms)),
            closure: effect.closure,
            speed_limit_kmh: effect.speed_limit_kmh,
            is_stopped: effect.is_stopped,
        }
    }
}
