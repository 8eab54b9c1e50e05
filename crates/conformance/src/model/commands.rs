//! Rules 13 to 19, and the dispatch of every command.

use vumara_authority::{
    BlockId, Command, CommandRefusal as Refusal, CommandReply, Detection, Device, DispatcherId,
    MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT, MAX_RESTRICTION_BLOCK_COUNT, Passage, Proposal,
    Restriction, RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary, TrainId,
    TrainRecord, TrainStatus,
};

use super::texts::check_text;
use super::{Model, get_blocks, refuse_if};

impl Model {
    pub(super) fn execute_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let needs_confirmation = self.check_command(sender, command)?;
        if needs_confirmation {
            let judged_at_ms = timestamp_ms.max(self.state.batch_time_ms);
            let is_confirmed = self.state.proposals.iter().any(|proposal| {
                proposal.dispatcher != sender
                    && proposal.command == *command
                    && proposal.expires_at_ms >= judged_at_ms
            });
            let window_ms = self.configuration.parameters.confirmation_window_ms;
            let is_delayed = timestamp_ms.saturating_add(window_ms) < self.state.batch_time_ms;
            if is_delayed || !is_confirmed {
                return self.store_proposal(sender, timestamp_ms, command);
            }
        }
        self.state
            .proposals
            .retain(|proposal| !is_deleted_by(proposal, command));
        self.apply_effect(sender, timestamp_ms, command)
    }

    /// Runs the command's own checks, and returns whether it needs two dispatchers.
    fn check_command(&self, sender: DispatcherId, command: &Command) -> Result<bool, Refusal> {
        let configuration = &self.configuration;
        match command {
            Command::Impose { id, restriction } => {
                self.check_restriction(sender, *id, restriction)?;
                return Ok(false);
            }
            Command::Lift { id } => return Ok(self.find_restriction(*id)?.owner != sender),
            Command::PermitOnSight { train, blocks } => {
                let record = self.find_train(*train)?;
                self.check_block_list(blocks, MAX_PATH_LENGTH)?;
                refuse_if(record.status != TrainStatus::Active, Refusal::TrainRemoved)?;
                refuse_if(record.path.is_empty(), Refusal::NotRegistered)?;
                for &block in blocks {
                    refuse_if(
                        self.get_detection(block, 0) != Detection::Unknown,
                        Refusal::BlockNotUnknown { block },
                    )?;
                }
                refuse_if(
                    self.compute_permit(*train, blocks).len() > MAX_PATH_LENGTH,
                    Refusal::TooManyBlocks,
                )?;
            }
            Command::BeginRemoval { train } => refuse_if(
                self.find_train(*train)?.status != TrainStatus::Active,
                Refusal::TrainRemoved,
            )?,
            Command::CompleteRemoval { train } => {
                let status = self.find_train(*train)?.status;
                refuse_if(
                    !matches!(status, TrainStatus::Removing { .. }),
                    Refusal::NoRemoval,
                )?;
                let remaining_wait_ms = self.get_remaining_wait(status);
                refuse_if(
                    remaining_wait_ms > 0,
                    Refusal::RemovalTooEarly { remaining_wait_ms },
                )?;
            }
            Command::ReinstateTrain { train } => refuse_if(
                self.find_train(*train)?.status == TrainStatus::Active,
                Refusal::NoRemoval,
            )?,
            Command::RevokeKeys { device } => {
                let exists = match *device {
                    Device::Sensor(block) => configuration.layout.contains_block(block),
                    Device::Train(train) => train.0 < configuration.train_count,
                    Device::Dispatcher(dispatcher) => dispatcher.0 < configuration.dispatcher_count,
                };
                refuse_if(!exists, Refusal::UnknownDevice)?;
            }
            Command::PermitPassage {
                train,
                blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.check_passage(*train, blocks, *speed_kmh, *closure)?;
                if let Some(giver) = giver {
                    self.check_handover(*train, blocks, *giver)?;
                }
            }
            Command::NameTrain { train, name } => {
                return self.check_name(*train, name).map(|()| false);
            }
            Command::ImposeWithReason {
                id,
                restriction,
                reason,
            } => {
                check_text(reason, MAX_REASON_BYTE_COUNT)?;
                self.check_restriction(sender, *id, restriction)?;
                return Ok(false);
            }
            Command::WithdrawOnSight { train }
            | Command::ShowTrain { train }
            | Command::ListPassages { train } => {
                return self.find_train(*train).map(|_| false);
            }
            Command::ShowBlock { block } => {
                return self.check_block_list(&[*block], 1).map(|()| false);
            }
            Command::ListRestrictions { .. }
            | Command::ShowRestriction { .. }
            | Command::ListReasons { .. }
            | Command::ListTrains { .. }
            | Command::ListProposals { .. } => return Ok(false),
        }
        Ok(true)
    }

    fn check_restriction(
        &self,
        sender: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
    ) -> Result<(), Refusal> {
        if let Some(blocks) = get_blocks(restriction) {
            self.check_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
        }
        if let Restriction::StopTrain { train } = restriction {
            self.find_train(*train)?;
        }
        refuse_if(
            matches!(restriction, Restriction::SpeedLimit { speed_kmh: 0, .. }),
            Refusal::ZeroSpeed,
        )?;
        refuse_if(self.find_restriction(id).is_ok(), Refusal::IdentifierInUse)?;
        let owned_count = self
            .state
            .restrictions
            .iter()
            .filter(|record| record.owner == sender)
            .count();
        refuse_if(
            owned_count as u32
                >= self
                    .configuration
                    .parameters
                    .max_restrictions_per_dispatcher,
            Refusal::TooManyRestrictions,
        )
    }

    pub(super) fn check_block_list(
        &self,
        blocks: &[BlockId],
        max_length: usize,
    ) -> Result<(), Refusal> {
        refuse_if(blocks.is_empty(), Refusal::EmptyBlockList)?;
        refuse_if(blocks.len() > max_length, Refusal::TooManyBlocks)?;
        refuse_if(
            blocks.windows(2).any(|pair| pair[1] <= pair[0]),
            Refusal::UnsortedBlocks,
        )?;
        blocks.iter().try_for_each(|&block| {
            refuse_if(
                !self.configuration.layout.contains_block(block),
                Refusal::UnknownBlock { block },
            )
        })
    }

    fn store_proposal(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let (parameters, time_ms) = (self.configuration.parameters, self.state.batch_time_ms);
        let proposals = &mut self.state.proposals;
        let other_count = proposals
            .iter()
            .filter(|proposal| proposal.dispatcher == sender && proposal.command != *command)
            .count();
        refuse_if(
            other_count as u32 >= parameters.max_proposals_per_dispatcher,
            Refusal::TooManyProposals,
        )?;
        proposals.retain(|proposal| proposal.dispatcher != sender || proposal.command != *command);
        let expires_at_ms = timestamp_ms
            .min(time_ms)
            .saturating_add(parameters.confirmation_window_ms);
        if expires_at_ms >= time_ms {
            proposals.push(Proposal {
                dispatcher: sender,
                command: command.clone(),
                expires_at_ms,
            });
            proposals.sort_by(|left, right| {
                (left.dispatcher, &left.command).cmp(&(right.dispatcher, &right.command))
            });
        }
        Ok(CommandReply::AwaitingConfirmation { expires_at_ms })
    }

    fn apply_effect(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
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
                self.state.restrictions.push(record);
                self.state.restrictions.sort_by_key(|record| record.id);
                return Ok(CommandReply::Imposed(summary));
            }
            Command::Lift { id } => {
                self.state.restrictions.retain(|record| record.id != id);
                self.state.reasons.retain(|record| record.id != id);
                for passage in &mut self.state.passages {
                    passage.closure.take_if(|closure| *closure == id);
                }
            }
            Command::PermitOnSight { train, ref blocks } => {
                self.get_train_mut(train).permit = self.compute_permit(train, blocks)
            }
            Command::WithdrawOnSight { train } => {
                self.get_train_mut(train).permit = self.compute_permit(train, &[]);
                self.withdraw_passages(train);
            }
            Command::BeginRemoval { train } => {
                self.get_train_mut(train).status = TrainStatus::Removing {
                    since_counted_ms: self.state.counted_time_ms,
                };
                self.get_train_mut(train).permit = self.compute_permit(train, &[]);
                self.withdraw_passages(train);
            }
            Command::CompleteRemoval { train } => {
                self.replace_path(train, &[]);
                self.get_train_mut(train).status = TrainStatus::Removed;
            }
            Command::ReinstateTrain { train } => {
                self.get_train_mut(train).status = TrainStatus::Active
            }
            Command::RevokeKeys { device } => return Ok(CommandReply::KeysRevoked { device }),
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.withdraw_passages(train);
                for &block in blocks {
                    self.store_passage(Passage {
                        train,
                        block,
                        speed_kmh,
                        closure,
                        is_handover: giver.is_some(),
                    });
                }
            }
            Command::NameTrain { train, ref name } => self.store_name(train, name),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => {
                self.store_reason(id, reason);
                let restriction = restriction.clone();
                return self.apply_effect(
                    sender,
                    timestamp_ms,
                    &Command::Impose { id, restriction },
                );
            }
            Command::ListRestrictions { first_id } => return Ok(self.list_summaries(first_id)),
            Command::ListReasons { first_id } => return Ok(self.list_reasons(first_id)),
            Command::ListTrains { first_train } => return Ok(self.list_trains(first_train)),
            Command::ListPassages { train } => {
                return Ok(CommandReply::Passages {
                    entries: self.list_passages(train),
                });
            }
            Command::ListProposals { first_index } => return Ok(self.list_proposals(first_index)),
            Command::ShowRestriction { id } => {
                let record = self.find_restriction(id)?;
                return Ok(CommandReply::Restriction {
                    summary: self.summarize_restriction(record),
                    restriction: record.restriction.clone(),
                });
            }
            Command::ShowTrain { train } => {
                let record = self.get_train(train).clone();
                return Ok(CommandReply::Train {
                    remaining_wait_ms: self.get_remaining_wait(record.status),
                    record,
                });
            }
            Command::ShowBlock { block } => {
                return Ok(CommandReply::Block {
                    holder: self.find_holder(block),
                    detection: self.get_detection(
                        block,
                        timestamp_ms.saturating_sub(self.state.batch_time_ms),
                    ),
                    closure: self.find_closure(block, None),
                    speed_limit_kmh: self.find_speed_limit(block),
                    is_stopped: self.is_stopped(block),
                });
            }
        }
        Ok(CommandReply::Applied)
    }

    pub(super) fn summarize_restriction(&self, record: &RestrictionRecord) -> RestrictionSummary {
        let kind = match record.restriction {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        };
        let blocks = get_blocks(&record.restriction).unwrap_or_default();
        let is_in_force = kind != RestrictionKind::Closure
            || blocks
                .iter()
                .all(|&block| self.find_holder(block).is_none());
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: blocks.len() as u16,
            is_in_force,
        }
    }

    /// The permit of `train` after it is withdrawn and `blocks` are added.
    fn compute_permit(&self, train: TrainId, blocks: &[BlockId]) -> Vec<BlockId> {
        let is_kept = |block: &BlockId| {
            self.get_train(train).permit.contains(block) && self.is_in_path(train, *block)
        };
        (self.configuration.layout.blocks())
            .filter(|block| is_kept(block) || blocks.contains(block))
            .collect()
    }

    fn get_remaining_wait(&self, status: TrainStatus) -> u64 {
        let TrainStatus::Removing { since_counted_ms } = status else {
            return 0;
        };
        self.configuration
            .parameters
            .removal_wait_ms
            .saturating_sub(self.state.counted_time_ms - since_counted_ms)
    }

    pub(super) fn find_train(&self, train: TrainId) -> Result<&TrainRecord, Refusal> {
        self.state
            .trains
            .get(train.0 as usize)
            .ok_or(Refusal::UnknownTrain)
    }

    pub(super) fn find_restriction(
        &self,
        id: RestrictionId,
    ) -> Result<&RestrictionRecord, Refusal> {
        self.state
            .restrictions
            .iter()
            .find(|record| record.id == id)
            .ok_or(Refusal::UnknownRestriction)
    }
}

/// Whether `proposal` is deleted when `command` takes effect.
fn is_deleted_by(proposal: &Proposal, command: &Command) -> bool {
    let get_removed_train = |command: &Command| match *command {
        Command::BeginRemoval { train }
        | Command::CompleteRemoval { train }
        | Command::ReinstateTrain { train } => Some(train),
        _ => None,
    };
    proposal.command == *command
        || matches!(proposal.command, Command::PermitPassage { closure: Some(id), .. } if *command == Command::Lift { id })
        || get_removed_train(command)
            .is_some_and(|train| get_removed_train(&proposal.command) == Some(train))
        || *command
            == Command::RevokeKeys {
                device: Device::Dispatcher(proposal.dispatcher),
            }
}
