//! Rules 13 to 19, and the dispatch of every command.

use vumara_authority::{
    BlockId, Command, CommandHeader, CommandRefusal as Refusal, CommandReply, Detection, Device,
    DispatcherId, DispatcherSession, MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT,
    MAX_RESTRICTION_BLOCK_COUNT, Passage, Proposal, Recovery, Removal, Restriction, RestrictionId,
    RestrictionRecord, SwitchPosition, TrainId, TrainRecord, TrainStatus, YieldOrder,
};

use super::texts::check_text;
use super::{Model, get_blocks, refuse_if};

impl Model {
    pub(super) fn execute_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let (sender, timestamp_ms) = (header.session.dispatcher, header.timestamp_ms);
        let (command, serial) = command.split_serial();
        self.check_role(sender, command)?;
        let needs_confirmation = self.check_command(sender, command)?;
        self.check_object(header, command, serial)?;
        let await_confirmation = |expires_at_ms| CommandReply::AwaitingConfirmation {
            expires_at_ms: header.label_expiry(expires_at_ms),
        };
        if needs_confirmation {
            if timestamp_ms < self.state.min_command_ms {
                return Ok(await_confirmation(0));
            }
            let judged_at_ms = timestamp_ms.max(self.state.batch_time_ms);
            let is_confirmed = self.state.proposals.iter().any(|proposal| {
                proposal.dispatcher != sender
                    && proposal.command == *command
                    && proposal.expires_at_ms >= judged_at_ms
            });
            let window_ms = self.configuration.parameters.confirmation_window_ms;
            let is_delayed = timestamp_ms.saturating_add(window_ms) < self.state.batch_time_ms;
            if is_delayed || !is_confirmed {
                return self
                    .store_proposal(sender, timestamp_ms, command)
                    .map(await_confirmation);
            }
        }
        self.state
            .proposals
            .retain(|proposal| !is_deleted_by(proposal, command));
        self.apply_effect(header, command)
    }

    /// Runs the command's own checks, and returns whether it needs two dispatchers.
    fn check_command(&self, sender: DispatcherId, command: &Command) -> Result<bool, Refusal> {
        let configuration = &self.configuration;
        match command {
            Command::Impose { id, restriction } => {
                self.check_restriction(sender, *id, restriction)?;
                return Ok(false);
            }
            Command::Lift { id } => {
                return Ok(self.find_restriction(*id)?.owner != sender
                    && configuration.dispatcher_count as usize
                        - configuration.guest_dispatchers.len()
                        - configuration.controllers.len()
                        > 1);
            }
            Command::PermitOnSight { train, blocks } => {
                let record = self.find_train(*train)?;
                self.check_block_list(blocks, MAX_PATH_LENGTH)?;
                refuse_if(record.status != TrainStatus::Active, Refusal::TrainRemoved)?;
                refuse_if(!self.is_present(*train), Refusal::NotRegistered)?;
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
                    Device::Sensor(block) => self.block_exists(block),
                    Device::Controller(block) => self.has_switches(block),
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
            &Command::Yield {
                train,
                block,
                leader,
            } => {
                return self
                    .check_yield_order(YieldOrder {
                        train,
                        block,
                        leader,
                    })
                    .map(|()| false);
            }
            &Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => self.check_switch_move(
                block,
                SwitchPosition {
                    switch_index,
                    position_index,
                },
            )?,
            &Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => self.check_switch(block, switch_index, position_index)?,
            Command::WithSerial { .. } => unreachable!("a wrapped command has no serial"),
            Command::WithdrawOnSight { train }
            | Command::WithdrawYield { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::ShowTrainHolding { train }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrain { train }
            | Command::ListPassages { train } => {
                return self.find_train(*train).map(|_| false);
            }
            Command::ShowBlock { block } | Command::ShowSwitches { block } => {
                return self.check_block_list(&[*block], 1).map(|()| false);
            }
            Command::ListRestrictions { .. }
            | Command::ShowRestriction { .. }
            | Command::ListReasons { .. }
            | Command::ListRestrictionDetails { .. }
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
        if let Restriction::StopBlocks { blocks } = restriction {
            let layout = &self.configuration.layout;
            check_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT, |block| {
                layout.contains_block(block)
            })?;
            self.redirect_stop(restriction)?;
        } else if let Some(blocks) = get_blocks(restriction) {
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
        check_blocks(blocks, max_length, |block| self.block_exists(block))
    }

    fn store_proposal(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<u64, Refusal> {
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
        Ok(expires_at_ms)
    }

    pub(super) fn store_restriction(
        &mut self,
        session: Option<DispatcherSession>,
        id: RestrictionId,
        restriction: Restriction,
        reason: &str,
    ) {
        let creation = self.issue_creation(
            session,
            session.is_some() && self.state.lifted_buckets.contains(&(id.0 as u16)),
        );
        let owner = session.map_or(Recovery::OWNER, |it| it.dispatcher);
        self.state.restrictions.push(RestrictionRecord {
            id,
            owner,
            restriction,
            creation,
        });
        self.state.restrictions.sort_by_key(|record| record.id);
        self.store_reason(id, reason);
    }

    fn impose_restriction(
        &mut self,
        header: &CommandHeader,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> Result<CommandReply, Refusal> {
        self.store_restriction(
            Some(header.session),
            id,
            self.redirect_stop(restriction)?,
            reason,
        );
        if let Restriction::Closure { blocks } = restriction {
            for &block in blocks {
                if self.find_path_holder(block).is_none() {
                    self.cancel_movements(block);
                }
            }
        }
        let summary = self.summarize_restriction(header, self.find_restriction(id)?);
        let removed_blocks = self.list_removed_blocks(restriction);
        Ok(match removed_blocks.is_empty() {
            true => CommandReply::Imposed(summary),
            false => CommandReply::PartlyImposed {
                summary,
                removed_blocks,
            },
        })
    }

    /// Withdraws the permit of `train`, and adds `blocks` to it.
    fn replace_permit(&mut self, train: TrainId, blocks: &[BlockId]) {
        self.remove_restorable_blocks(train);
        self.get_train_mut(train).permit = self.compute_permit(train, blocks);
    }

    pub(super) fn withdraw_on_sight(&mut self, train: TrainId) {
        self.replace_permit(train, &[]);
        self.withdraw_passages(train);
    }

    fn apply_effect(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => return self.impose_restriction(header, id, restriction, ""),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => return self.impose_restriction(header, id, restriction, reason),
            Command::Lift { id } => {
                if let Err(index) = self.state.lifted_buckets.binary_search(&(id.0 as u16)) {
                    self.state.lifted_buckets.insert(index, id.0 as u16);
                }
                self.state.restrictions.retain(|record| record.id != id);
                self.state.reasons.retain(|record| record.id != id);
                for passage in &mut self.state.passages {
                    passage.closure.take_if(|closure| *closure == id);
                }
            }
            Command::PermitOnSight { train, ref blocks } => self.replace_permit(train, blocks),
            Command::WithdrawPermit { train } => self.replace_permit(train, &[]),
            Command::WithdrawPassages { train } => self.withdraw_passages(train),
            Command::WithdrawOnSight { train } => self.withdraw_on_sight(train),
            Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                let position = SwitchPosition {
                    switch_index,
                    position_index,
                };
                self.move_switch(block, position);
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => self.replace_clamp(block, switch_index, position_index),
            Command::BeginRemoval { train } => {
                self.get_train_mut(train).status = TrainStatus::Removing {
                    since_counted_ms: self.state.counted_time_ms,
                };
                self.withdraw_on_sight(train);
                self.leave_queue(train);
                let creation = self.issue_creation(
                    Some(header.session),
                    self.state.find_removal(train).is_some(),
                );
                self.state.removals.retain(|removal| removal.train != train);
                self.state.removals.push(Removal { train, creation });
                self.state.removals.sort_by_key(|removal| removal.train);
            }
            Command::CompleteRemoval { train } => {
                let mut withholdings = std::mem::take(&mut self.state.withholdings);
                withholdings.retain(|it| !self.is_in_path(train, it.block));
                self.state.withholdings = withholdings;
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
            Command::Yield {
                train,
                block,
                leader,
            } => {
                self.state.yield_orders.retain(|it| {
                    it.train != train && (Some(it.train), it.block) != (leader, block)
                });
                self.state.yield_orders.push(YieldOrder {
                    train,
                    block,
                    leader,
                });
                self.state.yield_orders.sort_by_key(|order| order.train);
            }
            Command::WithdrawYield { train } => {
                self.state.yield_orders.retain(|order| order.train != train)
            }
            _ => return self.answer_query(header, command),
        }
        Ok(CommandReply::Applied)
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

    pub(super) fn get_remaining_wait(&self, status: TrainStatus) -> u64 {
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

/// The block list checks.
fn check_blocks(
    blocks: &[BlockId],
    max_length: usize,
    is_known: impl Fn(BlockId) -> bool,
) -> Result<(), Refusal> {
    refuse_if(blocks.is_empty(), Refusal::EmptyBlockList)?;
    refuse_if(blocks.len() > max_length, Refusal::TooManyBlocks)?;
    refuse_if(
        blocks.windows(2).any(|pair| pair[1] <= pair[0]),
        Refusal::UnsortedBlocks,
    )?;
    blocks
        .iter()
        .try_for_each(|&block| refuse_if(!is_known(block), Refusal::UnknownBlock { block }))
}

/// Whether `proposal` is deleted when `command` takes effect.
fn is_deleted_by(proposal: &Proposal, command: &Command) -> bool {
    let get_removed_train = |command: &Command| match *command {
        Command::BeginRemoval { train }
        | Command::CompleteRemoval { train }
        | Command::ReinstateTrain { train } => Some(train),
        _ => None,
    };
    let get_clamped_switch = |command: &Command| match *command {
        Command::ClampSwitch {
            block,
            switch_index,
            ..
        } => Some((block, switch_index)),
        _ => None,
    };
    proposal.command == *command
        || get_clamped_switch(command)
            .is_some_and(|switch| get_clamped_switch(&proposal.command) == Some(switch))
        || matches!(proposal.command, Command::PermitPassage { closure: Some(id), .. } if *command == Command::Lift { id })
        || get_removed_train(command)
            .is_some_and(|train| get_removed_train(&proposal.command) == Some(train))
        || *command
            == Command::RevokeKeys {
                device: Device::Dispatcher(proposal.dispatcher),
            }
}
