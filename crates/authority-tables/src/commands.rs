//! The confirmation and the effects of dispatcher commands (rules 16 to 22, 26 and 34).

use vumara_authority::{
    BlockId, Command, CommandHeader, CommandRefusal, CommandReply, Device, Passage, Proposal,
    Removal, SwitchPosition, TrainId, TrainStatus, YieldOrder,
};

use crate::Tables;
use crate::checks::Quorum;

impl Tables {
    pub(crate) fn execute_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        let sender = header.session.dispatcher;
        let (command, serial) = command.split_serial();
        self.check_device(Device::Dispatcher(sender))?;
        self.check_role(sender, command)?;
        let quorum = self.check_command(sender, command)?;
        self.check_serial(header, command, serial)?;
        if quorum == Quorum::TwoDispatchers {
            if header.timestamp_ms < self.min_command_ms {
                let expires_at_ms = header.label_expiry(0);
                return Ok(CommandReply::AwaitingConfirmation { expires_at_ms });
            }
            let latest_ms = header.timestamp_ms.max(self.batch_time_ms);
            let age_ms = self.batch_time_ms.saturating_sub(header.timestamp_ms);
            if age_ms > self.configuration.parameters.confirmation_window_ms
                || !self
                    .proposals
                    .is_proposed_by_other(sender, command, latest_ms)
            {
                return self.propose_command(header, command);
            }
            self.proposals.delete_by_command(command);
        }
        self.perform_command(header, command)
    }

    fn propose_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        let expires_at_ms = header
            .timestamp_ms
            .min(self.batch_time_ms)
            .saturating_add(self.configuration.parameters.confirmation_window_ms);
        let proposal = Proposal {
            dispatcher: header.session.dispatcher,
            command: command.clone(),
            expires_at_ms,
        };
        self.proposals
            .store_proposal(proposal, self.batch_time_ms)?;
        Ok(CommandReply::AwaitingConfirmation {
            expires_at_ms: header.label_expiry(expires_at_ms),
        })
    }

    /// Applies `command`, which passed [`Self::check_command`] and has its quorum.
    fn perform_command(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        match *command {
            Command::Impose {
                id,
                ref restriction,
            } => {
                return self.impose_restriction(header, id, restriction, "");
            }
            Command::ImposeWithReason {
                id,
                ref restriction,
                ref reason,
            } => return self.impose_restriction(header, id, restriction, reason),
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
            Command::NameTrain { train, ref name } => self.texts.set_name(train, name)?,
            Command::Lift { id } => self.lift_restriction(id),
            Command::PermitOnSight { train, ref blocks } => self.replace_permit(train, blocks),
            Command::WithdrawOnSight { train } => self.withdraw_on_sight(train),
            Command::WithdrawPermit { train } => self.replace_permit(train, &[]),
            Command::WithdrawPassages { train } => self.withdraw_passages(train),
            Command::Yield {
                train,
                block,
                leader,
            } => self.yield_orders.issue_order(YieldOrder {
                train,
                block,
                leader,
            }),
            Command::WithdrawYield { train } => self.yield_orders.delete_order(train),
            // Only a nested `WithSerial` gets here, and the decoder rejects those.
            Command::WithSerial { .. } => return Err(CommandRefusal::UnknownRestriction),
            Command::BeginRemoval { train } => {
                let since_counted_ms = self.counted_time_ms;
                let is_reused = self.removals.get(train.0).is_some();
                let creation = self.issue_creation(Some(header.session), is_reused);
                self.removals.insert(train.0, Removal { train, creation });
                self.withdraw_on_sight(train);
                self.tickets.remove_ticket(train);
                self.yield_orders.delete_by_train(train);
                self.change_status(train, TrainStatus::Removing { since_counted_ms });
            }
            Command::CompleteRemoval { train } => {
                for segment in self.trains.read_path(train) {
                    self.withholdings
                        .delete_withholding(self.get_block(segment));
                }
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
            Command::ListRestrictions { first_id } => {
                return Ok(self.list_restrictions(header, first_id));
            }
            Command::ListReasons { first_id } => return Ok(self.list_reasons(header, first_id)),
            Command::ListRestrictionDetails { first_id } => {
                return Ok(self.list_restriction_details(header, first_id));
            }
            Command::ShowTrainDetails { train } => {
                return Ok(CommandReply::TrainDetails(self.build_train_details(train)));
            }
            Command::ShowTrainHolding { train } => {
                return Ok(CommandReply::TrainHolding {
                    details: self.build_train_details(train),
                    is_confirmed: self.unconfirmed_trains.get(train.0).is_none(),
                });
            }
            Command::ListTrains { first_train } => return Ok(self.list_trains(first_train)),
            Command::ListProposals { first_index } => {
                return Ok(self.list_proposals(header, first_index));
            }
            Command::ListPassages { train } => {
                let entries = self.passages.get_row(train).to_vec();
                return Ok(CommandReply::Passages { entries });
            }
            Command::ShowRestriction { id } => {
                let record = self.find_restriction(id)?;
                return Ok(CommandReply::Restriction {
                    summary: self.summarize_restriction(header, record),
                    restriction: record.restriction.clone(),
                });
            }
            Command::ShowTrain { train } => {
                return Ok(CommandReply::Train {
                    record: self.trains.export_record(train),
                    remaining_wait_ms: self.compute_remaining_wait_ms(train),
                });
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
                let mut positions = self.get_commanded_positions(block).to_vec();
                match positions.binary_search_by_key(&switch_index, |it| it.switch_index) {
                    Ok(index) => positions[index] = position,
                    Err(index) => positions.insert(index, position),
                }
                self.issue_switch_command(block, positions);
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => self.set_clamp(block, switch_index, position_index),
            Command::ShowSwitches { block } => {
                return Ok(CommandReply::Switches {
                    record: self.switches.export_record(block, self.batch_time_ms),
                    controls_switches: self.configuration.controls_switches,
                });
            }
            Command::ShowBlock { block } => return Ok(self.describe_block(header, block)),
        }
        Ok(CommandReply::Applied)
    }

    /// Returns `blocks` and the permitted blocks that `train` holds, in ascending order.
    pub(crate) fn build_permit(&self, train: TrainId, blocks: &[BlockId]) -> Vec<BlockId> {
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
        self.remove_restorable_blocks(train);
    }

    fn remove_restorable_blocks(&mut self, train: TrainId) {
        for segment in self.trains.read_path(train) {
            self.restorable_blocks.remove(self.get_block(segment).0);
        }
    }

    /// Withdraws the permit and the passages of `train`.
    pub(crate) fn withdraw_on_sight(&mut self, train: TrainId) {
        self.replace_permit(train, &[]);
        self.withdraw_passages(train);
    }

    /// Deletes the passages of `train` on blocks outside its path.
    fn withdraw_passages(&mut self, train: TrainId) {
        self.remove_restorable_blocks(train);
        self.passages
            .delete_passages(train, |block| !self.trains.is_in_path(train, block));
    }

    pub(crate) fn compute_remaining_wait_ms(&self, train: TrainId) -> u64 {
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
