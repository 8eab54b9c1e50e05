//! Rules 13 to 18 and the dispatchers' queries.

use vumara_authority::{
    BlockId, Command, CommandRefusal as Refusal, CommandReply, Detection, Device, DispatcherId,
    MAX_PATH_LENGTH, MAX_RESTRICTION_BLOCK_COUNT, PAGE_LENGTH, Restriction, RestrictionId,
    RestrictionRecord, TrainId, TrainStatus,
};

use crate::{
    relation::{refuse_first, refuse_minimum},
    schema::{Database, Effect, project_coverage},
};

type Check = Result<(), Refusal>;

impl Database {
    pub fn execute_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        self.check_command(sender, command)?;
        if self.needs_confirmation(sender, command)
            && !self.is_confirmed(sender, timestamp_ms, command)
        {
            return self.propose_command(sender, timestamp_ms, command);
        }
        // This also covers a `Lift` by the owner, which deletes the other dispatchers' proposals.
        self.proposes.delete_command(command);
        self.apply_effect(sender, command);
        self.select_command_reply(timestamp_ms, command)
    }

    fn needs_confirmation(&self, sender: DispatcherId, command: &Command) -> bool {
        match command {
            Command::Lift { id } => !self.owns.contains(sender, id),
            Command::PermitOnSight { .. }
            | Command::BeginRemoval { .. }
            | Command::CompleteRemoval { .. }
            | Command::ReinstateTrain { .. }
            | Command::RevokeKeys { .. } => true,
            Command::Impose { .. }
            | Command::WithdrawOnSight { .. }
            | Command::ListRestrictions { .. }
            | Command::ShowRestriction { .. }
            | Command::ShowTrain { .. }
            | Command::ShowBlock { .. } => false,
        }
    }

    fn check_command(&self, sender: DispatcherId, command: &Command) -> Check {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.check_imposition(sender, id, restriction),
            Command::Lift { id } | Command::ShowRestriction { id } => {
                self.get_restriction(id).map(drop)
            }
            Command::PermitOnSight { train, ref blocks } => self.check_permit(train, blocks),
            Command::WithdrawOnSight { train } | Command::ShowTrain { train } => {
                self.check_train(train)
            }
            Command::BeginRemoval { train } => {
                self.check_train(train)?;
                refuse_first([(self.is_removed(train), Refusal::TrainRemoved)])
            }
            Command::CompleteRemoval { train } => {
                self.check_train(train)?;
                match self.select_remaining_wait(train) {
                    None => Err(Refusal::NoRemoval),
                    Some(0) => Ok(()),
                    Some(remaining_wait_ms) => Err(Refusal::RemovalTooEarly { remaining_wait_ms }),
                }
            }
            Command::ReinstateTrain { train } => {
                self.check_train(train)?;
                refuse_first([(!self.is_removed(train), Refusal::NoRemoval)])
            }
            Command::RevokeKeys { device } => {
                refuse_first([(!self.contains_device(device), Refusal::UnknownDevice)])
            }
            Command::ListRestrictions { .. } => Ok(()),
            Command::ShowBlock { block } => self.check_block_list(&[block], 1),
        }
    }

    fn contains_device(&self, device: Device) -> bool {
        let configuration = &self.configuration;
        match device {
            Device::Sensor(block) => configuration.layout.contains_block(block),
            Device::Train(train) => train.0 < configuration.train_count,
            Device::Dispatcher(dispatcher) => dispatcher.0 < configuration.dispatcher_count,
        }
    }

    fn get_restriction(&self, id: RestrictionId) -> Result<&RestrictionRecord, Refusal> {
        let record = self.restrictions.get(&id);
        record.map(AsRef::as_ref).ok_or(Refusal::UnknownRestriction)
    }

    fn check_train(&self, train: TrainId) -> Check {
        let is_known = self.contains_device(Device::Train(train));
        refuse_first([(!is_known, Refusal::UnknownTrain)])
    }

    fn check_block_list(&self, blocks: &[BlockId], max_length: usize) -> Check {
        let is_unsorted = blocks.windows(2).any(|pair| pair[0] >= pair[1]);
        refuse_first([
            (blocks.is_empty(), Refusal::EmptyBlockList),
            (blocks.len() > max_length, Refusal::TooManyBlocks),
            (is_unsorted, Refusal::UnsortedBlocks),
        ])?;
        let unknown = (blocks.iter().copied())
            .filter(|&block| !self.contains_device(Device::Sensor(block)))
            .map(|block| (block, Refusal::UnknownBlock { block }));
        refuse_minimum(unknown)
    }

    fn check_imposition(
        &self,
        sender: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
    ) -> Check {
        let coverage = project_coverage(restriction);
        if let Some((blocks, _)) = coverage {
            self.check_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
        }
        if let Restriction::StopTrain { train } = *restriction {
            self.check_train(train)?;
        }
        let is_zero_speed = matches!(coverage, Some((_, Effect::Limited { speed_kmh: 0 })));
        let parameters = &self.configuration.parameters;
        let is_at_quota =
            self.owns.select(sender).len() >= parameters.max_restrictions_per_dispatcher as usize;
        refuse_first([
            (is_zero_speed, Refusal::ZeroSpeed),
            (self.get_restriction(id).is_ok(), Refusal::IdentifierInUse),
            (is_at_quota, Refusal::TooManyRestrictions),
        ])
    }

    fn check_permit(&self, train: TrainId, blocks: &[BlockId]) -> Check {
        self.check_train(train)?;
        self.check_block_list(blocks, MAX_PATH_LENGTH)?;
        refuse_first([
            (self.is_removed(train), Refusal::TrainRemoved),
            (!self.is_registered(train), Refusal::NotRegistered),
        ])?;
        let detected = (blocks.iter().copied())
            .filter(|&block| self.select_detection(block, self.time_ms) != Detection::Unknown)
            .map(|block| (block, Refusal::BlockNotUnknown { block }));
        refuse_minimum(detected)
    }

    /// Applies the inserts and deletes of a `command` that passed its checks and rule 19.
    fn apply_effect(&mut self, sender: DispatcherId, command: &Command) {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.insert_restriction(RestrictionRecord {
                id,
                owner: sender,
                restriction: restriction.clone(),
            }),
            Command::Lift { id } => self.delete_restriction(id),
            Command::PermitOnSight { train, ref blocks } => {
                self.permits.replace_group(train, blocks);
            }
            Command::WithdrawOnSight { train } => self.permits.delete_group(train),
            Command::BeginRemoval { train } => {
                let since_counted_ms = self.counted_time_ms;
                self.permits.delete_group(train);
                self.apply_removal_step(train, TrainStatus::Removing { since_counted_ms });
            }
            Command::CompleteRemoval { train } => {
                self.replace_holds(train, &[]);
                self.apply_removal_step(train, TrainStatus::Removed);
            }
            Command::ReinstateTrain { train } => {
                self.apply_removal_step(train, TrainStatus::Active);
            }
            Command::RevokeKeys {
                device: Device::Dispatcher(dispatcher),
            } => self.proposes.delete_where(dispatcher, |_| true),
            _ => {}
        }
    }

    fn apply_removal_step(&mut self, train: TrainId, status: TrainStatus) {
        self.set_status(train, status);
        for command in [
            Command::BeginRemoval { train },
            Command::CompleteRemoval { train },
            Command::ReinstateTrain { train },
        ] {
            self.proposes.delete_command(&command);
        }
    }

    /// Returns the reply to `command`, from the state after its effect.
    fn select_command_reply(
        &self,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        Ok(match *command {
            Command::Impose { id, .. } => {
                CommandReply::Imposed(self.select_summary(self.get_restriction(id)?))
            }
            Command::RevokeKeys { device } => CommandReply::KeysRevoked { device },
            Command::ListRestrictions { first_id } => {
                let mut tuples = self.restrictions.range(first_id..);
                let page = tuples.by_ref().take(PAGE_LENGTH);
                let entries = page.map(|(_, record)| self.select_summary(record));
                CommandReply::Restrictions {
                    entries: entries.collect(),
                    next_id: tuples.next().map(|(&id, _)| id),
                }
            }
            Command::ShowRestriction { id } => {
                let record = self.get_restriction(id)?;
                CommandReply::Restriction {
                    summary: self.select_summary(record),
                    restriction: record.restriction.clone(),
                }
            }
            Command::ShowTrain { train } => CommandReply::Train {
                record: self.select_train_record(train),
                remaining_wait_ms: self.select_remaining_wait(train).unwrap_or(0),
            },
            Command::ShowBlock { block } => CommandReply::Block {
                holder: self.held_by.get(block).copied(),
                detection: self.select_detection(block, self.time_ms.max(timestamp_ms)),
                closure: self.select_closure(block),
                speed_limit_kmh: self.select_speed_limit(block),
                is_stopped: self.is_stopped(block),
            },
            _ => CommandReply::Applied,
        })
    }
}
