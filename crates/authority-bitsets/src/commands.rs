//! Dispatcher commands (rules 13 to 22) and queries.

use crate::mask::{build_mask, build_prefix, iter_bits};
use crate::passages::PassageOrder;
use crate::planes::Plane;
use crate::refusals::{refuse_first_block, require};
use crate::restrictions::{Entry, split_restriction};
use crate::text::check_text;
use crate::{BitsetAuthority, Train};
use std::collections::BTreeSet;
use std::sync::Arc;
use vumara_authority::CommandRefusal as Refusal;
use vumara_authority::{
    BlockId, Command, CommandReply, Device, DispatcherId, MAX_NAME_BYTE_COUNT, MAX_PATH_LENGTH,
    MAX_REASON_BYTE_COUNT, MAX_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionId,
    RestrictionKind, RestrictionRecord, TrainId, TrainStatus,
};

impl BitsetAuthority {
    /// Each arm runs its checks, returns the reply of rule 19 if that defers it, and takes effect.
    pub(crate) fn run_command(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let confirm = |authority: &mut Self, apply: &dyn Fn(&mut Self) -> CommandReply| {
            let deferral = authority.record_proposal(sender, timestamp_ms, command)?;
            Ok(deferral.unwrap_or_else(|| apply(authority)))
        };
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => self.impose_restriction(sender, id, restriction, ""),
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => {
                check_text(reason, MAX_REASON_BYTE_COUNT)?;
                self.impose_restriction(sender, id, restriction, reason)
            }
            Command::Lift { id } => {
                let lift = |authority: &mut Self| {
                    authority.restrictions.remove(id, &mut authority.planes);
                    authority.delete_proposals(command);
                    authority.delete_passage_proposals(id);
                    authority.delete_exemptions(id);
                    CommandReply::Applied
                };
                if self.get_restriction(id)?.owner == sender {
                    return Ok(lift(self));
                }
                confirm(self, &lift)
            }
            Command::PermitOnSight { train, ref blocks } => {
                self.check_permit(train, blocks)?;
                confirm(self, &|authority| {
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
                confirm(self, &|authority| {
                    authority.permit_passage(order);
                    CommandReply::Applied
                })
            }
            Command::NameTrain { train, ref name } => {
                self.get_train(train)?;
                check_text(name, MAX_NAME_BYTE_COUNT)?;
                if let Some(other) = self.names.find_train(name) {
                    require(other == train, Refusal::NameInUse { train: other })?;
                }
                Arc::make_mut(&mut self.names).set_name(train, name);
                Ok(CommandReply::Applied)
            }
            Command::WithdrawOnSight { train } => {
                self.get_train(train)?;
                self.trains[train.0 as usize].permit_mask = self.compute_kept_permit_mask(train);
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
                confirm(self, &|authority| authority.change_status(train, status))
            }
            Command::CompleteRemoval { train } => {
                let remaining_wait_ms = self
                    .compute_wait(self.get_train(train)?)
                    .ok_or(Refusal::NoRemoval)?;
                require(
                    remaining_wait_ms == 0,
                    Refusal::RemovalTooEarly { remaining_wait_ms },
                )?;
                confirm(self, &|authority| {
                    authority.replace_path(train, &[], &[]);
                    authority.change_status(train, TrainStatus::Removed)
                })
            }
            Command::ReinstateTrain { train } => {
                require(
                    self.get_train(train)?.status != TrainStatus::Active,
                    Refusal::NoRemoval,
                )?;
                confirm(self, &|authority| {
                    authority.change_status(train, TrainStatus::Active)
                })
            }
            Command::RevokeKeys { device } => {
                let (index, count) = match device {
                    Device::Sensor(block) => (block.0, self.configuration.layout.block_count()),
                    Device::Train(train) => (train.0, self.configuration.train_count),
                    Device::Dispatcher(id) => (id.0, self.configuration.dispatcher_count),
                };
                require(index < count, Refusal::UnknownDevice)?;
                confirm(self, &|authority| {
                    if let Device::Dispatcher(dispatcher) = device {
                        authority.proposals[dispatcher.0 as usize].clear();
                    }
                    CommandReply::KeysRevoked { device }
                })
            }
            Command::ListRestrictions { first_id } => Ok(self.list_restrictions(first_id)),
            Command::ListReasons { first_id } => Ok(self.list_reasons(first_id)),
            Command::ListTrains { first_train } => Ok(self.list_trains(first_train)),
            Command::ListProposals { first_index } => Ok(self.list_proposals(first_index)),
            Command::ListPassages { train } => {
                self.get_train(train).map(|record| CommandReply::Passages {
                    entries: record.list_passages().to_vec(),
                })
            }
            Command::ShowRestriction { id } => {
                self.get_restriction(id)
                    .map(|entry| CommandReply::Restriction {
                        summary: entry.summarize(id, &self.planes),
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
                        detection: self
                            .detect_blocks(&[block], self.time_ms.max(timestamp_ms))
                            .get_detection(0),
                        closure: self.restrictions.find_closure(block, None),
                        speed_limit_kmh: self.get_speed_limit(block),
                        is_stopped: self.planes.get_bit(Plane::Stopped, block),
                    })
            }
        }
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
        require(!blocks.is_empty(), Refusal::EmptyBlockList)?;
        require(blocks.len() <= max_length, Refusal::TooManyBlocks)?;
        require(
            blocks.windows(2).all(|pair| pair[0] < pair[1]),
            Refusal::UnsortedBlocks,
        )?;
        let known_count =
            blocks.partition_point(|block| self.configuration.layout.contains_block(*block));
        (blocks.get(known_count)).map_or(Ok(()), |&block| Err(Refusal::UnknownBlock { block }))
    }

    fn impose_restriction(
        &mut self,
        owner: DispatcherId,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> Result<CommandReply, Refusal> {
        let (kind, blocks) = split_restriction(restriction);
        blocks.map_or(Ok(()), |blocks| {
            self.check_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT)
        })?;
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
        let restriction = restriction.clone();
        let record = RestrictionRecord {
            id,
            owner,
            restriction,
        };
        Ok(CommandReply::Imposed(self.restrictions.insert(
            &record,
            reason,
            &mut self.planes,
        )))
    }

    fn check_permit(&self, train: TrainId, blocks: &[BlockId]) -> Result<(), Refusal> {
        let record = self.get_train(train)?;
        self.check_blocks(blocks, MAX_PATH_LENGTH)?;
        require(record.status == TrainStatus::Active, Refusal::TrainRemoved)?;
        require(!record.path.is_empty(), Refusal::NotRegistered)?;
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

    /// A train whose status is not `Active` has no permit and no passage outside its path, so every
    /// change can withdraw both.
    fn change_status(&mut self, train: TrainId, status: TrainStatus) -> CommandReply {
        let kept_mask = self.compute_kept_permit_mask(train);
        let record = &mut self.trains[train.0 as usize];
        (record.status, record.permit_mask) = (status, kept_mask);
        self.withdraw_passages(train);
        self.delete_proposals(&Command::BeginRemoval { train });
        self.delete_proposals(&Command::CompleteRemoval { train });
        self.delete_proposals(&Command::ReinstateTrain { train });
        CommandReply::Applied
    }

    fn delete_proposals(&mut self, command: &Command) {
        for proposals in &mut self.proposals {
            proposals.remove(command);
        }
    }

    /// Deletes every proposal of `PermitPassage` whose `closure` is `id`.
    fn delete_passage_proposals(&mut self, id: RestrictionId) {
        for proposals in &mut self.proposals {
            proposals.retain(|command, _| !matches!(command, Command::PermitPassage { closure, .. } if *closure == Some(id)));
        }
    }

    /// Rule 19. Returns `None` if another dispatcher has confirmed `command`.
    fn record_proposal(
        &mut self,
        sender: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<Option<CommandReply>, Refusal> {
        let (time_ms, parameters) = (self.time_ms, self.configuration.parameters);
        let is_confirmed = self.proposals.iter().zip(0..).any(|(proposals, index)| {
            index != sender.0 && proposals.get(command) >= Some(&timestamp_ms.max(time_ms))
        });
        let expires_at_ms = timestamp_ms
            .min(time_ms)
            .saturating_add(parameters.confirmation_window_ms);
        if is_confirmed && expires_at_ms >= time_ms {
            self.delete_proposals(command);
            return Ok(None);
        }
        let own = &mut self.proposals[sender.0 as usize];
        own.retain(|_, expires_at_ms| *expires_at_ms >= time_ms);
        let has_capacity = own.len() < parameters.max_proposals_per_dispatcher as usize;
        require(
            has_capacity || own.contains_key(command),
            Refusal::TooManyProposals,
        )?;
        own.insert(command.clone(), expires_at_ms);
        Ok(Some(CommandReply::AwaitingConfirmation { expires_at_ms }))
    }
}
