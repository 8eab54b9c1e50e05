//! Dispatcher commands (rules 13 to 26, 30 and 34) and queries.

use crate::mask::{build_mask, build_prefix, iter_bits};
use crate::passages::PassageOrder;
use crate::planes::Plane;
use crate::refusals::{refuse_first_block, require};
use crate::restrictions::{Entry, split_restriction};
use crate::serials::matches_creation;
use crate::{BitsetAuthority, Train};
use std::collections::BTreeSet;
use vumara_authority::CommandRefusal as Refusal;
use vumara_authority::{
    BlockId, Command, CommandHeader, CommandReply, Creation, Device, DispatcherId, MAX_PATH_LENGTH,
    MAX_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionId, RestrictionKind, RestrictionRecord,
    SwitchPosition, Texts, TrainDetails, TrainId, TrainStatus, YieldOrder,
};

fn check_block_list(
    blocks: &[BlockId],
    max_length: usize,
    is_known: impl Fn(BlockId) -> bool,
) -> Result<(), Refusal> {
    require(!blocks.is_empty(), Refusal::EmptyBlockList)?;
    require(blocks.len() <= max_length, Refusal::TooManyBlocks)?;
    require(
        blocks.windows(2).all(|pair| pair[0] < pair[1]),
        Refusal::UnsortedBlocks,
    )?;
    let unknown = blocks.iter().find(|block| !is_known(**block));
    unknown.map_or(Ok(()), |&block| Err(Refusal::UnknownBlock { block }))
}

impl BitsetAuthority {
    /// Each arm runs its checks, returns the reply of rule 19 if that defers it, and takes effect.
    pub(crate) fn run_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let (command, serial) = command.split_serial();
        self.check_authorization(header.session.dispatcher, command)?;
        let judged_ms = self.time_ms.max(header.detection_timestamp_ms);
        let check_creation = |creation: &Creation, refusal| {
            require(matches_creation(header, serial, creation), refusal)
        };
        let confirm = |authority: &mut Self, apply: &dyn Fn(&mut Self) -> CommandReply| {
            let deferral = authority.record_proposal(header, command)?;
            Ok(deferral.unwrap_or_else(|| apply(authority)))
        };
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.impose_restriction(header, id, restriction, ""),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => {
                Texts::check_reason(reason)?;
                self.impose_restriction(header, id, restriction, reason)
            }
            Command::Lift { id } => {
                let lift = |authority: &mut Self| {
                    authority.restrictions.remove(id, &mut authority.planes);
                    authority.texts.set_reason(id, "");
                    authority.add_lifted_bucket(id.0);
                    authority.delete_proposals(command);
                    authority.delete_passage_proposals(id);
                    authority.delete_exemptions(id);
                    CommandReply::Applied
                };
                let entry = self.get_restriction(id)?;
                check_creation(&entry.creation, Refusal::UnknownRestriction)?;
                let other_role_count = self.configuration.guest_dispatchers.len()
                    + self.configuration.controllers.len();
                if entry.owner == header.session.dispatcher
                    || self.configuration.dispatcher_count as usize == other_role_count + 1
                {
                    return Ok(lift(self));
                }
                confirm(self, &lift)
            }
            Command::PermitOnSight { train, ref blocks } => {
                self.check_permit(train, blocks)?;
                confirm(self, &|authority| {
                    authority.withdraw_permit(train);
                    let permit = authority.merge_permit(train, blocks);
                    let record = &mut authority.trains[train.0 as usize];
                    record.permit_mask = build_prefix(permit.len());
                    record.permit_blocks = Some(permit.into_iter().collect());
                    CommandReply::Applied
                })
            }
            Command::PermitPassage {
                train,
                ref blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                let order = PassageOrder {
                    train,
                    blocks,
                    speed_kmh,
                    closure,
                    giver,
                };
                self.check_passage(order)?;
                if let Some(id) = closure {
                    check_creation(&self.get_restriction(id)?.creation, Refusal::UnknownClosure)?;
                } else {
                    require(serial.is_none(), Refusal::UnknownClosure)?;
                }
                confirm(self, &|authority| {
                    authority.permit_passage(order);
                    CommandReply::Applied
                })
            }
            Command::NameTrain { train, ref name } => {
                self.get_train(train)?;
                self.texts.set_name(train, name)?;
                Ok(CommandReply::Applied)
            }
            Command::WithdrawOnSight { train } => {
                self.get_train(train)?;
                self.withdraw_on_sight(train);
                Ok(CommandReply::Applied)
            }
            Command::WithdrawPermit { train } => {
                self.get_train(train)?;
                self.withdraw_permit(train);
                Ok(CommandReply::Applied)
            }
            Command::WithdrawPassages { train } => {
                self.get_train(train)?;
                self.withdraw_passages(train);
                Ok(CommandReply::Applied)
            }
            Command::BeginRemoval { train } => {
                require(
                    self.get_train(train)?.status == TrainStatus::Active,
                    Refusal::TrainRemoved,
                )?;
                let status = TrainStatus::Removing {
                    since_counted_ms: self.counted_ms,
                };
                confirm(self, &|authority| {
                    let is_reused = authority.removals.contains_key(&train);
                    let creation = authority.issue_creation(Some(header.session), is_reused);
                    authority.removals.insert(train, creation);
                    authority.withdraw_on_sight(train);
                    authority.leave_queue(train);
                    authority.change_status(train, status)
                })
            }
            Command::CompleteRemoval { train } => {
                let remaining_wait_ms = self
                    .compute_wait(self.get_train(train)?)
                    .ok_or(Refusal::NoRemoval)?;
                require(
                    remaining_wait_ms == 0,
                    Refusal::RemovalTooEarly { remaining_wait_ms },
                )?;
                check_creation(&self.removals[&train], Refusal::NoRemoval)?;
                confirm(self, &|authority| {
                    for block in authority.list_blocks(&authority.trains[train.0 as usize].path) {
                        authority.delete_withholding(block);
                    }
                    authority.deregister_train(train);
                    authority.change_status(train, TrainStatus::Removed)
                })
            }
            Command::ReinstateTrain { train } => {
                require(
                    self.get_train(train)?.status != TrainStatus::Active,
                    Refusal::NoRemoval,
                )?;
                check_creation(&self.removals[&train], Refusal::NoRemoval)?;
                confirm(self, &|authority| {
                    authority.change_status(train, TrainStatus::Active)
                })
            }
            Command::RevokeKeys { device } => {
                let is_known = match device {
                    Device::Sensor(block) => self.has_block(block),
                    Device::Controller(block) => self.planes.get_bit(Plane::Switched, block),
                    Device::Train(train) => train.0 < self.configuration.train_count,
                    Device::Dispatcher(id) => id.0 < self.configuration.dispatcher_count,
                };
                require(is_known, Refusal::UnknownDevice)?;
                confirm(self, &|authority| {
                    if let Device::Dispatcher(dispatcher) = device {
                        authority.proposals[dispatcher.0 as usize].clear();
                    }
                    CommandReply::KeysRevoked { device }
                })
            }
            Command::Yield {
                train,
                block,
                leader,
            } => {
                let order = YieldOrder {
                    train,
                    block,
                    leader,
                };
                self.check_yield(order)?;
                if let Some(leader) = leader
                    && (self.yield_orders.find_order(leader)).is_some_and(|it| it.block == block)
                {
                    self.yield_orders.remove(leader);
                }
                self.yield_orders.insert(order);
                Ok(CommandReply::Applied)
            }
            Command::WithdrawYield { train } => {
                self.get_train(train)?;
                self.yield_orders.remove(train);
                Ok(CommandReply::Applied)
            }
            Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                let position = SwitchPosition {
                    switch_index,
                    position_index,
                };
                self.check_switch_move(block, position)?;
                confirm(self, &|authority| {
                    authority.move_switch(block, position);
                    CommandReply::Applied
                })
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, position_index)?;
                confirm(self, &|authority| {
                    authority.set_clamp(block, switch_index, position_index);
                    CommandReply::Applied
                })
            }
            Command::ShowSwitches { block } => {
                self.check_blocks(&[block], 1)?;
                Ok(CommandReply::Switches {
                    record: self.build_switch_record(block),
                    controls_switches: self.configuration.controls_switches,
                })
            }
            // A nested `WithSerial` cannot be decoded, and names no object.
            Command::WithSerial { .. } => Err(Refusal::UnknownRestriction),
            Command::ShowTrainDetails { train } => {
                self.describe_train(train).map(CommandReply::TrainDetails)
            }
            Command::ShowTrainHolding { train } => Ok(CommandReply::TrainHolding {
                details: self.describe_train(train)?,
                is_confirmed: !self.is_unconfirmed(train),
            }),
            Command::ListRestrictionDetails { first_id } => {
                Ok(self.list_restriction_details(first_id, judged_ms))
            }
            Command::ListRestrictions { first_id } => {
                Ok(self.list_restrictions(first_id, judged_ms))
            }
            Command::ListReasons { first_id } => Ok(self.list_reasons(first_id, judged_ms)),
            Command::ListTrains { first_train } => Ok(self.list_trains(first_train)),
            Command::ListProposals { first_index } => Ok(self.list_proposals(header, first_index)),
            Command::ListPassages { train } => {
                self.get_train(train).map(|record| CommandReply::Passages {
                    entries: record.list_passages().to_vec(),
                })
            }
            Command::ShowRestriction { id } => {
                self.get_restriction(id)
                    .map(|entry| CommandReply::Restriction {
                        summary: self.summarize_restriction(id, entry, judged_ms),
                        restriction: entry.expand_restriction(),
                    })
            }
            Command::ShowTrain { train } => {
                self.get_train(train).map(|record| CommandReply::Train {
                    record: record.to_record(),
                    remaining_wait_ms: self.compute_wait(record).unwrap_or(0),
                })
            }
            Command::ShowBlock { block } => {
                self.check_blocks(&[block], 1)
                    .map(|()| CommandReply::Block {
                        holder: self.get_holder(block),
                        detection: self.detect_blocks(&[block], judged_ms).get_detection(0),
                        closure: self.restrictions.find_closure(block, None),
                        speed_limit_kmh: self.get_speed_limit(block),
                        is_stopped: self.planes.get_bit(Plane::Stopped, block),
                    })
            }
        }
    }

    /// The check of rule 30. `command` has no serial.
    fn check_authorization(&self, sender: DispatcherId, command: &Command) -> Result<(), Refusal> {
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
            Command::Lift { id } => self
                .restrictions
                .entries
                .get(id)
                .is_none_or(|entry| entry.owner == sender),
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
        require(is_authorized, Refusal::NotAuthorized)
    }

    fn describe_train(&self, train: TrainId) -> Result<TrainDetails, Refusal> {
        let record = self.get_train(train)?;
        let ticket = self.tickets.by_train.get(train);
        Ok(TrainDetails {
            record: record.to_record(),
            remaining_wait_ms: self.compute_wait(record).unwrap_or(0),
            removal_serial: (record.status != TrainStatus::Active)
                .then(|| self.removals[&train].serial),
            yield_order: self.yield_orders.find_order(train),
            awaited_blocks: ticket.map_or_else(Vec::new, |ticket| ticket.blocks.to_vec()),
            queue_position: ticket.map_or(0, |ticket| self.tickets.compute_position(ticket)),
        })
    }

    pub(crate) fn get_train(&self, train: TrainId) -> Result<&Train, Refusal> {
        self.trains
            .get(train.0 as usize)
            .ok_or(Refusal::UnknownTrain)
    }

    pub(crate) fn get_restriction(&self, id: RestrictionId) -> Result<&Entry, Refusal> {
        self.restrictions
            .entries
            .get(&id)
            .ok_or(Refusal::UnknownRestriction)
    }

    pub(crate) fn check_blocks(
        &self,
        blocks: &[BlockId],
        max_length: usize,
    ) -> Result<(), Refusal> {
        check_block_list(blocks, max_length, |block| self.has_block(block))
    }

    fn impose_restriction(
        &mut self,
        header: &CommandHeader,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> Result<CommandReply, Refusal> {
        let (kind, blocks) = split_restriction(restriction);
        let owner = header.session.dispatcher;
        let (restriction, removed_blocks) = if let Restriction::StopBlocks { blocks } = restriction
        {
            let is_known = |block| self.configuration.layout.contains_block(block);
            check_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT, is_known)?;
            let (block, resolution) = (blocks[0], self.resolve_successions(blocks));
            let blocks = resolution.blocks;
            require(!blocks.is_empty(), Refusal::UnknownBlock { block })?;
            require(
                blocks.len() <= MAX_RESTRICTION_BLOCK_COUNT,
                Refusal::TooManyBlocks,
            )?;
            (
                Restriction::StopBlocks { blocks },
                resolution.removed_blocks,
            )
        } else {
            if let Some(blocks) = blocks {
                self.check_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
            }
            (restriction.clone(), Vec::new())
        };
        if let RestrictionKind::StopTrain { train } = kind {
            self.get_train(train)?;
        }
        require(
            kind != RestrictionKind::SpeedLimit { speed_kmh: 0 },
            Refusal::ZeroSpeed,
        )?;
        require(self.get_restriction(id).is_err(), Refusal::IdentifierInUse)?;
        let quota = self
            .configuration
            .parameters
            .max_restrictions_per_dispatcher;
        require(
            self.restrictions.count_owned(owner) < quota,
            Refusal::TooManyRestrictions,
        )?;
        let creation = self.issue_creation(Some(header.session), self.has_lifted_bucket(id.0));
        if let Restriction::Closure { blocks } = &restriction {
            blocks
                .iter()
                .for_each(|block| self.cancel_unheld_movement(*block));
        }
        let record = RestrictionRecord {
            id,
            owner,
            restriction,
            creation,
        };
        self.restrictions.insert(&record, &mut self.planes);
        self.texts.set_reason(id, reason);
        let judged_ms = self.time_ms.max(header.detection_timestamp_ms);
        let summary = self.summarize_restriction(id, self.get_restriction(id)?, judged_ms);
        if removed_blocks.is_empty() {
            return Ok(CommandReply::Imposed(summary));
        }
        Ok(CommandReply::PartlyImposed {
            summary,
            removed_blocks,
        })
    }

    fn check_permit(&self, train: TrainId, blocks: &[BlockId]) -> Result<(), Refusal> {
        let record = self.get_train(train)?;
        self.check_blocks(blocks, MAX_PATH_LENGTH)?;
        require(record.status == TrainStatus::Active, Refusal::TrainRemoved)?;
        require(self.is_registered_or_waiting(train), Refusal::NotRegistered)?;
        let detected = !self.detect_blocks(blocks, self.time_ms).unknown();
        refuse_first_block(blocks, detected, |block| Refusal::BlockNotUnknown { block })?;
        require(
            self.merge_permit(train, blocks).len() <= MAX_PATH_LENGTH,
            Refusal::TooManyBlocks,
        )
    }

    /// The bits of the `permit_mask` of `train` that no command clears: those of its held blocks.
    fn compute_kept_permit_mask(&self, train: TrainId) -> u64 {
        let record = &self.trains[train.0 as usize];
        let held_blocks = self.list_blocks(&record.path);
        let permit_blocks = record.permit_blocks.as_deref().unwrap_or_default();
        record.permit_mask & build_mask(permit_blocks, |block| held_blocks.contains(block))
    }

    /// The permit that `train` has after `PermitOnSight` of `blocks`.
    fn merge_permit(&self, train: TrainId, blocks: &[BlockId]) -> BTreeSet<BlockId> {
        let record = &self.trains[train.0 as usize];
        let permit_blocks = record.permit_blocks.as_deref().unwrap_or_default();
        let kept =
            iter_bits(self.compute_kept_permit_mask(train)).map(|index| permit_blocks[index]);
        kept.chain(blocks.iter().copied()).collect()
    }

    /// The remaining wait of a train that is being removed.
    fn compute_wait(&self, record: &Train) -> Option<u64> {
        let TrainStatus::Removing { since_counted_ms } = record.status else {
            return None;
        };
        let waited_ms = self.counted_ms - since_counted_ms;
        Some(
            self.configuration
                .parameters
                .removal_wait_ms
                .saturating_sub(waited_ms),
        )
    }

    fn withdraw_permit(&mut self, train: TrainId) {
        self.trains[train.0 as usize].permit_mask = self.compute_kept_permit_mask(train);
        self.remove_restorable_blocks(train);
    }

    /// Withdraws the permit and the passages of `train`.
    pub(crate) fn withdraw_on_sight(&mut self, train: TrainId) {
        self.withdraw_permit(train);
        self.withdraw_passages(train);
    }

    fn change_status(&mut self, train: TrainId, status: TrainStatus) -> CommandReply {
        self.trains[train.0 as usize].status = status;
        self.delete_proposals(&Command::BeginRemoval { train });
        self.delete_proposals(&Command::CompleteRemoval { train });
        self.delete_proposals(&Command::ReinstateTrain { train });
        CommandReply::Applied
    }
}
