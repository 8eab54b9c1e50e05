//! The checks of dispatcher commands that precede their confirmation (rule 19).

use vumara_authority::{
    BlockId, Command, CommandRefusal, Detection, Device, DispatcherId, MAX_PASSAGE_SPEED_KMH,
    MAX_PATH_LENGTH, Restriction, RestrictionId, RestrictionRecord, TrainId, TrainStatus,
};

use crate::Tables;

/// What a command that passed its checks needs in order to take effect.
#[derive(PartialEq)]
pub(crate) enum Quorum {
    OneDispatcher,
    TwoDispatchers,
}

impl Tables {
    /// Refuses `command`, which has no serial, if `sender` is a guest that may not send it (rule 30).
    pub(crate) fn check_role(
        &self,
        sender: DispatcherId,
        command: &Command,
    ) -> Result<(), CommandRefusal> {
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
                (self.restrictions.get_record(*id)).is_none_or(|record| record.owner == sender)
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
        is_authorized
            .then_some(())
            .ok_or(CommandRefusal::NotAuthorized)
    }

    /// Runs the checks that belong to `command` itself. Impositions, `NameTrain` and
    /// `ShowRestriction` need one dispatcher, and complete their checks when they are performed.
    pub(crate) fn check_command(
        &self,
        sender: DispatcherId,
        command: &Command,
    ) -> Result<Quorum, CommandRefusal> {
        match *command {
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
            Command::Yield {
                train,
                block,
                leader,
            } => {
                self.check_yield(train, block, leader)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::Lift { id } => {
                // A guest that is not the owner has failed `check_role`.
                let other_role_count = self.configuration.guest_dispatchers.len()
                    + self.configuration.controllers.len();
                if self.find_restriction(id)?.owner == sender
                    || self.configuration.dispatcher_count as usize == other_role_count + 1
                {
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
            | Command::WithdrawYield { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::ShowTrainHolding { train }
            | Command::NameTrain { train, .. }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrain { train }
            | Command::ListPassages { train } => {
                self.find_train_status(train)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, Some(position_index))?;
                self.check_switch_movement(block, switch_index)?;
                Ok(Quorum::TwoDispatchers)
            }
            Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => {
                self.check_switch(block, switch_index, position_index)?;
                Ok(Quorum::TwoDispatchers)
            }
            Command::ShowBlock { block } | Command::ShowSwitches { block } => {
                self.check_existing_blocks(&[block], 1)?;
                Ok(Quorum::OneDispatcher)
            }
            Command::Impose { .. }
            | Command::ImposeWithReason { .. }
            | Command::WithSerial { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListTrains { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. } => Ok(Quorum::OneDispatcher),
        }
    }

    fn is_registered_or_waiting(&self, train: TrainId) -> bool {
        self.trains.is_registered(train)
            || self.tickets.get_ticket(train, self.batch_time_ms).is_some()
    }

    fn check_permit(&self, train: TrainId, blocks: &[BlockId]) -> Result<(), CommandRefusal> {
        let status = self.find_train_status(train)?;
        self.check_existing_blocks(blocks, MAX_PATH_LENGTH)?;
        if status != TrainStatus::Active {
            return Err(CommandRefusal::TrainRemoved);
        }
        if !self.is_registered_or_waiting(train) {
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
        self.check_existing_blocks(blocks, MAX_PATH_LENGTH)?;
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

    fn check_yield(
        &self,
        train: TrainId,
        block: BlockId,
        leader: Option<TrainId>,
    ) -> Result<(), CommandRefusal> {
        let other = leader.unwrap_or(train);
        let statuses = [
            self.find_train_status(train)?,
            self.find_train_status(other)?,
        ];
        self.check_existing_blocks(&[block], 1)?;
        if statuses != [TrainStatus::Active; 2] {
            return Err(CommandRefusal::TrainRemoved);
        }
        if !self.is_registered_or_waiting(train) || !self.is_registered_or_waiting(other) {
            return Err(CommandRefusal::NotRegistered);
        }
        if leader.is_some_and(|leader| leader == train || self.trains.is_in_path(leader, block)) {
            return Err(CommandRefusal::InvalidLeader);
        }
        Ok(())
    }

    pub(crate) fn check_existing_blocks(
        &self,
        blocks: &[BlockId],
        max_length: usize,
    ) -> Result<(), CommandRefusal> {
        check_block_list(blocks, max_length, |block| self.contains_block(block))
    }

    pub(crate) fn check_device(&self, device: Device) -> Result<(), CommandRefusal> {
        let exists = match device {
            Device::Sensor(block) => {
                self.configuration.layout.contains_block(block)
                    && !self.successions.is_retired(block)
            }
            Device::Controller(block) => self.has_controller(block),
            Device::Train(train) => train.0 < self.configuration.train_count,
            Device::Dispatcher(dispatcher) => dispatcher.0 < self.configuration.dispatcher_count,
        };
        exists.then_some(()).ok_or(CommandRefusal::UnknownDevice)
    }

    pub(crate) fn find_train_status(&self, train: TrainId) -> Result<TrainStatus, CommandRefusal> {
        if train.0 >= self.configuration.train_count {
            return Err(CommandRefusal::UnknownTrain);
        }
        Ok(self.trains.get_status(train))
    }

    pub(crate) fn find_restriction(
        &self,
        id: RestrictionId,
    ) -> Result<&RestrictionRecord, CommandRefusal> {
        self.restrictions
            .get_record(id)
            .ok_or(CommandRefusal::UnknownRestriction)
    }
}

/// Runs the block list checks. The last one fails for a block for which `is_known` is false.
pub(crate) fn check_block_list(
    blocks: &[BlockId],
    max_length: usize,
    is_known: impl Fn(BlockId) -> bool,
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
        if !is_known(block) {
            return Err(CommandRefusal::UnknownBlock { block });
        }
    }
    Ok(())
}
