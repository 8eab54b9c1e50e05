//! The checks and effects of commands: rules 13 to 20, 22, 26 and 30.

use std::collections::BTreeSet;

use vumara_authority::{
    BlockId, Command, CommandHeader, CommandRefusal as Refusal, CommandReply, Detection, Device,
    DispatcherId, DispatcherSession, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH,
    MAX_RESTRICTION_BLOCK_COUNT, Passage, Restriction, RestrictionId, RestrictionRecord,
    SwitchPosition, Texts, TrainId, TrainStatus, YieldOrder,
};

use crate::{
    relation::{refuse_first, refuse_minimum},
    schema::{Database, Effect, project_coverage},
};

type Check = Result<(), Refusal>;

/// The block list checks, in which `is_known` decides check 4.
fn check_blocks(
    blocks: &[BlockId],
    max_length: usize,
    is_known: impl Fn(BlockId) -> bool,
) -> Check {
    let is_unsorted = blocks.windows(2).any(|pair| pair[0] >= pair[1]);
    refuse_first([
        (blocks.is_empty(), Refusal::EmptyBlockList),
        (blocks.len() > max_length, Refusal::TooManyBlocks),
        (is_unsorted, Refusal::UnsortedBlocks),
    ])?;
    let unknown = (blocks.iter().copied())
        .filter(|&block| !is_known(block))
        .map(|block| (block, Refusal::UnknownBlock { block }));
    refuse_minimum(unknown)
}

impl Database {
    pub fn execute_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let sender = header.session.dispatcher;
        let (command, serial) = command.split_serial();
        self.check_authorization(sender, command)?;
        self.check_command(sender, command)?;
        self.check_creation(header, command, serial)?;
        if self.needs_confirmation(sender, command)
            && let Some(expires_at_ms) = self.defer_command(sender, header.timestamp_ms, command)?
        {
            let expires_at_ms = header.label_expiry(expires_at_ms);
            return Ok(CommandReply::AwaitingConfirmation { expires_at_ms });
        }
        // This also covers a `Lift` by the owner, which deletes the other dispatchers' proposals.
        self.proposes.delete_command(command);
        self.apply_effect(header.session, command)?;
        self.select_command_reply(header, command)
    }

    /// Rule 30, for a `command` without its serial.
    fn check_authorization(&self, sender: DispatcherId, command: &Command) -> Check {
        if self
            .configuration
            .guest_dispatchers
            .binary_search(&sender)
            .is_err()
        {
            return Ok(());
        }
        let is_authorized = match command {
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                matches!(
                    restriction,
                    Restriction::StopBlocks { .. }
                        | Restriction::StopTrain { .. }
                        | Restriction::StopAll
                )
            }
            Command::Lift { id } => {
                (self.restrictions.get(id)).is_none_or(|record| record.owner == sender)
            }
            Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ListTrains { .. }
            | Command::ListPassages { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. }
            | Command::ShowTrain { .. }
            | Command::ShowTrainDetails { .. }
            | Command::ShowTrainHolding { .. }
            | Command::ShowSwitches { .. }
            | Command::ShowBlock { .. } => true,
            _ => false,
        };
        refuse_first([(!is_authorized, Refusal::NotAuthorized)])
    }

    fn needs_confirmation(&self, sender: DispatcherId, command: &Command) -> bool {
        match command {
            Command::Lift { id } => {
                // A guest passes rule 30 only as the owner.
                let other_role_count = self.configuration.guest_dispatchers.len()
                    + self.configuration.controllers.len();
                self.configuration.dispatcher_count as usize > other_role_count + 1
                    && !self.owns.contains(sender, id)
            }
            Command::PermitOnSight { .. }
            | Command::PermitPassage { .. }
            | Command::BeginRemoval { .. }
            | Command::CompleteRemoval { .. }
            | Command::ReinstateTrain { .. }
            | Command::MoveSwitch { .. }
            | Command::ClampSwitch { .. }
            | Command::RevokeKeys { .. } => true,
            Command::Impose { .. }
            | Command::WithdrawOnSight { .. }
            | Command::ImposeWithReason { .. }
            | Command::NameTrain { .. }
            | Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListTrains { .. }
            | Command::ListPassages { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. }
            | Command::ShowTrain { .. }
            | Command::WithSerial { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ShowTrainDetails { .. }
            | Command::Yield { .. }
            | Command::WithdrawYield { .. }
            | Command::WithdrawPermit { .. }
            | Command::WithdrawPassages { .. }
            | Command::ShowTrainHolding { .. }
            | Command::ShowSwitches { .. }
            | Command::ShowBlock { .. } => false,
        }
    }

    fn check_command(&self, sender: DispatcherId, command: &Command) -> Check {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.check_imposition(sender, id, restriction),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => {
                Texts::check_reason(reason)?;
                self.check_imposition(sender, id, restriction)
            }
            Command::Yield {
                train,
                block,
                leader,
            } => self.check_yield(train, block, leader),
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.check_passage(train, blocks, speed_kmh, closure)?;
                giver.map_or(Ok(()), |giver| self.check_handover(train, blocks, giver))
            }
            Command::Lift { id } | Command::ShowRestriction { id } => {
                self.get_restriction(id).map(drop)
            }
            Command::PermitOnSight { train, ref blocks } => self.check_permit(train, blocks),
            Command::WithdrawOnSight { train }
            | Command::WithdrawYield { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::ShowTrainHolding { train }
            | Command::NameTrain { train, .. }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrain { train }
            | Command::ListPassages { train } => self.check_train(train),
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
            Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListTrains { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::WithSerial { .. }
            | Command::ListProposals { .. } => Ok(()),
            Command::ShowBlock { block } | Command::ShowSwitches { block } => {
                self.check_block_list(&[block], 1)
            }
            Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, Some(position_index))?;
                self.check_switch_movement(block, switch_index)
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => self.check_switch(block, switch_index, position_index),
        }
    }

    fn contains_device(&self, device: Device) -> bool {
        let configuration = &self.configuration;
        match device {
            Device::Sensor(block) => {
                configuration.layout.contains_block(block) && !self.is_retired(block)
            }
            Device::Controller(block) => {
                self.switch_layout.has_switches(block) && !self.is_retired(block)
            }
            Device::Train(train) => train.0 < configuration.train_count,
            Device::Dispatcher(dispatcher) => dispatcher.0 < configuration.dispatcher_count,
        }
    }

    pub fn get_restriction(&self, id: RestrictionId) -> Result<&RestrictionRecord, Refusal> {
        let record = self.restrictions.get(&id);
        record.map(AsRef::as_ref).ok_or(Refusal::UnknownRestriction)
    }

    fn check_train(&self, train: TrainId) -> Check {
        let is_known = self.contains_device(Device::Train(train));
        refuse_first([(!is_known, Refusal::UnknownTrain)])
    }

    pub fn check_block_list(&self, blocks: &[BlockId], max_length: usize) -> Check {
        check_blocks(blocks, max_length, |block| {
            self.contains_device(Device::Sensor(block))
        })
    }

    /// The block list checks of `StopBlocks`, which may name retired blocks (rule 27).
    fn check_stopped_blocks(&self, blocks: &[BlockId]) -> Check {
        let is_known = |block| self.configuration.layout.contains_block(block);
        check_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT, is_known)?;
        let block_count = self.resolve_blocks(blocks).len();
        refuse_first([
            (block_count == 0, Refusal::UnknownBlock { block: blocks[0] }),
            (
                block_count > MAX_RESTRICTION_BLOCK_COUNT,
                Refusal::TooManyBlocks,
            ),
        ])
    }

    fn check_imposition(
        &self,
        sender: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
    ) -> Check {
        let coverage = project_coverage(restriction);
        if let Restriction::StopBlocks { blocks } = restriction {
            self.check_stopped_blocks(blocks)?;
        } else if let Some((blocks, _)) = coverage {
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
            (
                !self.is_registered_or_waiting(train),
                Refusal::NotRegistered,
            ),
        ])?;
        let detected = (blocks.iter().copied())
            .filter(|&block| self.select_detection(block, self.time_ms) != Detection::Unknown)
            .map(|block| (block, Refusal::BlockNotUnknown { block }));
        refuse_minimum(detected)?;
        let is_too_long = self.select_next_permit(train, blocks).len() > MAX_PATH_LENGTH;
        refuse_first([(is_too_long, Refusal::TooManyBlocks)])
    }

    /// The union of `blocks` with the join of `permits` and `held_by` for `train`.
    fn select_next_permit(&self, train: TrainId, blocks: &[BlockId]) -> Vec<BlockId> {
        let held = (self.permits.select(train).iter())
            .filter(|&&block| self.held_by.get(block) == Some(&train));
        Vec::from_iter(BTreeSet::from_iter(held.chain(blocks).copied()))
    }

    /// Checks 1 to 6 of rule 20.
    fn check_passage(
        &self,
        train: TrainId,
        blocks: &[BlockId],
        speed_kmh: u16,
        closure: Option<RestrictionId>,
    ) -> Check {
        self.check_train(train)?;
        self.check_block_list(blocks, MAX_PATH_LENGTH)?;
        let is_unknown_closure = closure.is_some_and(|id| {
            let restriction = self.get_restriction(id).map(|record| &record.restriction);
            !matches!(restriction, Ok(Restriction::Closure { .. }))
        });
        refuse_first([
            (speed_kmh == 0, Refusal::ZeroSpeed),
            (speed_kmh > MAX_PASSAGE_SPEED_KMH, Refusal::SpeedTooHigh),
            (self.is_removed(train), Refusal::TrainRemoved),
            (is_unknown_closure, Refusal::UnknownClosure),
        ])
    }

    /// Checks 7 to 9 of rule 20. A violation tuple is ranked by check number and block.
    fn check_handover(&self, train: TrainId, blocks: &[BlockId], giver: TrainId) -> Check {
        let is_invalid = giver == train || !self.contains_device(Device::Train(giver));
        refuse_first([(is_invalid, Refusal::InvalidGiver)])?;
        let not_held = (blocks.iter().copied())
            .filter(|&block| self.held_by.get(block) != Some(&giver))
            .map(|block| ((8, block), Refusal::BlockNotHeld { block }));
        let pending = blocks.iter().filter_map(|&block| {
            let receiver = self.passages.get_receiver(block)?;
            (receiver != train)
                .then_some(((9, block), Refusal::HandoverPending { block, receiver }))
        });
        refuse_minimum(not_held.chain(pending))
    }

    fn check_yield(&self, train: TrainId, block: BlockId, leader: Option<TrainId>) -> Check {
        let trains = [train, leader.unwrap_or(train)];
        trains
            .iter()
            .try_for_each(|&train| self.check_train(train))?;
        self.check_block_list(&[block], 1)?;
        let is_removed = trains.iter().any(|&train| self.is_removed(train));
        let is_present = trains
            .iter()
            .all(|&train| self.is_registered_or_waiting(train));
        let is_invalid_leader = leader
            .is_some_and(|leader| leader == train || self.held_by.get(block) == Some(&leader));
        refuse_first([
            (is_removed, Refusal::TrainRemoved),
            (!is_present, Refusal::NotRegistered),
            (is_invalid_leader, Refusal::InvalidLeader),
        ])
    }

    /// Applies the inserts and deletes of a `command` that passed its checks and rule 19.
    /// Only `NameTrain` can fail, because [`Texts`] checks a name as it stores it.
    fn apply_effect(&mut self, session: DispatcherSession, command: &Command) -> Check {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.apply_imposition(session, id, restriction, ""),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => self.apply_imposition(session, id, restriction, reason),
            Command::Lift { id } => {
                self.delete_restriction(id);
                self.passages.clear_closure(id);
                self.proposes.delete_closure_references(id);
            }
            Command::NameTrain { train, ref name } => self.texts.set_name(train, name)?,
            Command::Yield {
                train,
                block,
                leader,
            } => self.yields.apply_order(YieldOrder {
                train,
                block,
                leader,
            }),
            Command::WithdrawYield { train } => self.yields.delete(train),
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                self.withdraw_passages(train);
                for &block in blocks {
                    self.passages.upsert(Passage {
                        train,
                        block,
                        speed_kmh,
                        closure,
                        is_handover: giver.is_some(),
                    });
                }
            }
            Command::PermitOnSight { train, ref blocks } => self.replace_permit(train, blocks),
            Command::WithdrawPermit { train } => self.replace_permit(train, &[]),
            Command::WithdrawPassages { train } => self.withdraw_passages(train),
            Command::WithdrawOnSight { train } => self.withdraw_on_sight(train),
            Command::BeginRemoval { train } => {
                let since_counted_ms = self.counted_time_ms;
                let is_reused = self.removals.get(train).is_some();
                let creation = self.allocate_creation(Some(session), is_reused);
                self.removals.upsert(train, creation);
                self.dequeue_train(train);
                self.withdraw_on_sight(train);
                self.apply_removal_step(train, TrainStatus::Removing { since_counted_ms });
            }
            Command::CompleteRemoval { train } => {
                for tuple in self.holds.select(train) {
                    self.withholdings.delete(tuple.block);
                }
                self.replace_holds(train, &[], &[]);
                self.apply_removal_step(train, TrainStatus::Removed);
            }
            Command::ReinstateTrain { train } => {
                self.apply_removal_step(train, TrainStatus::Active);
            }
            Command::RevokeKeys {
                device: Device::Dispatcher(dispatcher),
            } => self.proposes.delete_where(dispatcher, |_| true),
            Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                let position = SwitchPosition {
                    switch_index,
                    position_index,
                };
                let others = (self.switches.select_commanded(block).iter().copied())
                    .filter(|tuple| tuple.switch_index != switch_index);
                let positions = BTreeSet::from_iter(others.chain([position]));
                self.upsert_switch_command(block, Vec::from_iter(positions));
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => {
                (self.switches).replace_clamp(block, switch_index, position_index);
                self.proposes.delete_clamp_references((block, switch_index));
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_imposition(
        &mut self,
        session: DispatcherSession,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) {
        let restriction = match restriction {
            Restriction::StopBlocks { blocks } => Restriction::StopBlocks {
                blocks: self.resolve_blocks(blocks),
            },
            _ => restriction.clone(),
        };
        if let Some((blocks, Effect::Closed)) = project_coverage(&restriction) {
            (blocks.iter())
                .filter(|&&block| self.held_by.get(block).is_none())
                .for_each(|&block| self.switches.clear_command_positions(block));
        }
        let is_reused = self.lifted_buckets.contains(&(id.0 as u16));
        let creation = self.allocate_creation(Some(session), is_reused);
        self.insert_restriction(RestrictionRecord {
            id,
            owner: session.dispatcher,
            restriction,
            creation,
        });
        self.texts.set_reason(id, reason);
    }

    fn replace_permit(&mut self, train: TrainId, blocks: &[BlockId]) {
        self.restorable.delete_group(train);
        self.permits
            .replace_group(train, &self.select_next_permit(train, blocks));
    }

    pub fn withdraw_on_sight(&mut self, train: TrainId) {
        self.replace_permit(train, &[]);
        self.withdraw_passages(train);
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
}

impl Database {
    /// Whether a dispatcher other than `sender` has a proposal that `command` confirms (row 2).
    fn is_confirmed(&self, sender: DispatcherId, timestamp_ms: u64, command: &Command) -> bool {
        let judged_at_ms = timestamp_ms.max(self.time_ms);
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        let is_live = timestamp_ms.saturating_add(window_ms) >= self.time_ms;
        is_live
            && (self.proposes.select_command(command).into_iter()).any(
                |(dispatcher, expires_at_ms)| dispatcher != sender && expires_at_ms >= judged_at_ms,
            )
    }

    /// Rule 19: returns the logical expiry of `command`, or `None` if it takes effect.
    fn defer_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<Option<u64>, Refusal> {
        if timestamp_ms < self.min_command_ms {
            return Ok(Some(0));
        }
        if self.is_confirmed(sender, timestamp_ms, command) {
            return Ok(None);
        }
        let (time_ms, parameters) = (self.time_ms, &self.configuration.parameters);
        self.proposes
            .delete_where(sender, |expires_at_ms| expires_at_ms < time_ms);
        let other_count = (self.proposes.by_dispatcher.select(sender).iter())
            .filter(|&proposed| **proposed != *command)
            .count();
        if other_count >= parameters.max_proposals_per_dispatcher as usize {
            return Err(Refusal::TooManyProposals);
        }
        let proposed_at_ms = timestamp_ms.min(time_ms);
        let expires_at_ms = proposed_at_ms.saturating_add(parameters.confirmation_window_ms);
        self.proposes.upsert(sender, command, expires_at_ms);
        Ok(Some(expires_at_ms))
    }
}
