//! Dispatcher commands, which often repeat a pending proposal.

use vumara_authority::{
    BlockId, Command, CommandHeader, Detection, Device, DispatcherId, DispatcherSession,
    MAX_NAME_BYTE_COUNT, MAX_REASON_BYTE_COUNT, Restriction, RestrictionId, TrainId, TrainStatus,
};

use super::Generator;
use crate::model::Model;
use crate::model::serials::find_creation;

impl Generator {
    pub fn generate_header(&mut self, model: &Model, dispatcher: DispatcherId) -> CommandHeader {
        CommandHeader {
            session: DispatcherSession {
                dispatcher,
                generation: self.choose(&[0, 0, 0, 1]),
                number: self.choose(&[1, 1, 2]),
            },
            timestamp_ms: self.generate_timestamp(model),
            detection_timestamp_ms: self.generate_timestamp(model),
            wait_s: self.choose(&[0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 7]),
            label_offset_ms: self.choose(&[0, 0, 0, -5_000, 1 << 40]),
        }
    }

    pub fn generate_command(&mut self, model: &Model) -> Command {
        let command = self.generate_plain_command(model);
        let is_wrappable = matches!(
            command,
            Command::Lift { .. }
                | Command::PermitPassage { .. }
                | Command::CompleteRemoval { .. }
                | Command::ReinstateTrain { .. }
        );
        let creation = find_creation(&model.state, &command);
        if !is_wrappable || !self.draw_bool(if creation.is_some() { 0.3 } else { 0.03 }) {
            return command;
        }
        let mut serial = creation.unwrap_or_default().serial;
        serial.epoch += u32::from(self.draw_bool(0.1));
        serial.number += u64::from(self.draw_bool(0.1));
        command.with_serial(serial)
    }

    /// Usually names a block that `train` holds, or that any train waits for.
    fn generate_yield(&mut self, model: &Model, train: TrainId, other_block: BlockId) -> Command {
        let tickets = &model.state.tickets;
        if !tickets.is_empty() && self.draw_bool(0.5) {
            let ticket = self.choose(tickets);
            return Command::Yield {
                train,
                block: self.choose(&model.list_awaited_blocks(&ticket)),
                leader: Some(ticket.train),
            };
        }
        let path = model
            .state
            .trains
            .get(train.0 as usize)
            .into_iter()
            .flat_map(|it| &it.path);
        let blocks = Vec::from_iter(path.map(|&it| model.get_block(it)).chain([other_block]));
        let leader = TrainId(self.draw_id(model.configuration.train_count));
        Command::Yield {
            train,
            block: self.choose(&blocks),
            leader: self.draw_bool(0.5).then_some(leader),
        }
    }

    fn generate_plain_command(&mut self, model: &Model) -> Command {
        // A stop prevents extensions, so most are lifted soon.
        for record in &model.state.restrictions {
            let is_stop = !matches!(
                record.restriction,
                Restriction::Closure { .. } | Restriction::SpeedLimit { .. }
            );
            if is_stop && self.draw_bool(0.1) {
                return Command::Lift { id: record.id };
            }
        }
        let (configuration, proposals) = (&model.configuration, &model.state.proposals);
        if !proposals.is_empty() && self.draw_bool(self.confirmation_probability) {
            return self.choose(proposals).command;
        }
        let train = TrainId(self.draw_id(configuration.train_count));
        if self.is_orderly && self.draw_bool(0.95) {
            return self.choose(&[
                Command::ShowTrainDetails { train },
                Command::ShowTrainHolding { train },
                Command::WithdrawYield { train },
            ]);
        }
        if self.draw_bool(if self.has_switches { 0.2 } else { 0.002 }) {
            return self.generate_switch_command(model);
        }
        if self.draw_bool(self.passage_probability) {
            return self.generate_passage(model, train);
        }
        let giver_index = (0..configuration.train_count).find(|&index| {
            matches!(
                model.get_train(TrainId(index)).status,
                TrainStatus::Removing { .. }
            ) && (model.state.passages.iter()).any(|passage| {
                passage.is_handover && model.is_in_path(TrainId(index), passage.block)
            })
        });
        if let Some(index) = giver_index.filter(|_| self.draw_bool(0.3)) {
            return Command::CompleteRemoval {
                train: TrainId(index),
            };
        }
        let block = BlockId(self.draw_id(configuration.layout.block_count()));
        let id = RestrictionId(self.draw_id(self.restriction_id_count));
        let is_active = model
            .state
            .trains
            .get(train.0 as usize)
            .is_some_and(|record| record.status == TrainStatus::Active);
        match self.draw_below(34) {
            0..=2 => Command::ImposeWithReason {
                id,
                restriction: self.generate_restriction(model, train),
                reason: self.generate_text(MAX_REASON_BYTE_COUNT),
            },
            3..=5 => Command::Impose {
                id,
                restriction: self.generate_restriction(model, train),
            },
            6..=9 => Command::Lift { id },
            10..=12 => Command::PermitOnSight {
                train,
                blocks: self.generate_permit(model, train),
            },
            13 => self.choose(&[
                Command::WithdrawOnSight { train },
                Command::WithdrawPermit { train },
                Command::WithdrawPassages { train },
            ]),
            14..=17 if is_active && self.draw_bool(0.7) => Command::ShowTrain { train },
            14 => Command::BeginRemoval { train },
            15 | 16 => Command::CompleteRemoval { train },
            17 => Command::ReinstateTrain { train },
            18 => {
                let dispatcher = DispatcherId(self.draw_id(configuration.dispatcher_count));
                Command::RevokeKeys {
                    device: self.choose(&[
                        Device::Sensor(block),
                        Device::Controller(block),
                        Device::Train(train),
                        Device::Dispatcher(dispatcher),
                    ]),
                }
            }
            19 => Command::ListRestrictions {
                first_id: self.choose(&[RestrictionId(0), id]),
            },
            20 => Command::ShowRestriction { id },
            21 => Command::ShowTrain { train },
            22 => Command::NameTrain {
                train,
                name: self.generate_text(MAX_NAME_BYTE_COUNT),
            },
            23 => Command::ListReasons {
                first_id: self.choose(&[RestrictionId(0), id]),
            },
            24 => Command::ListTrains { first_train: train },
            25 => Command::ListPassages { train },
            26 => Command::ListProposals {
                first_index: self.draw_id(4),
            },
            27 => Command::ListRestrictionDetails {
                first_id: self.choose(&[RestrictionId(0), id]),
            },
            28 => self.choose(&[
                Command::ShowTrainDetails { train },
                Command::ShowTrainHolding { train },
            ]),
            29 => self.generate_yield(model, train, block),
            30 | 31 => Command::WithdrawYield { train },
            _ => Command::ShowBlock { block },
        }
    }

    fn generate_restriction(&mut self, model: &Model, train: TrainId) -> Restriction {
        let blocks = self.generate_block_list(model);
        match self.draw_below(9) {
            0 | 1 => Restriction::Closure { blocks },
            2 | 3 => Restriction::StopBlocks { blocks },
            4 => Restriction::StopTrain { train },
            5 => Restriction::StopAll,
            _ => Restriction::SpeedLimit {
                blocks,
                speed_kmh: self.choose(&[0, 1, 40, 40, 80, 80, 256, 300, u16::MAX]),
            },
        }
    }

    /// Usually returns the unknown blocks in and near the train's authority.
    fn generate_permit(&mut self, model: &Model, train: TrainId) -> Vec<BlockId> {
        let front = model
            .state
            .trains
            .get(train.0 as usize)
            .and_then(|record| record.path.last());
        let Some(&front) = front.filter(|_| self.draw_bool(0.7)) else {
            return self.generate_block_list(model);
        };
        let (front_block, distance) = (model.get_block(front).0, self.choose(&[1, 4, 32]));
        let nearby = front_block.saturating_sub(distance)
            ..model
                .configuration
                .layout
                .block_count()
                .min(front_block + distance + 1);
        nearby
            .map(BlockId)
            .filter(|&block| model.get_detection(block, 0) == Detection::Unknown)
            .collect()
    }

    pub(super) fn generate_block_list(&mut self, model: &Model) -> Vec<BlockId> {
        let block_count = model.configuration.layout.block_count();
        if self.draw_bool(0.02) {
            return (0..self.choose(&[0, 64, 65, 4096, 4097, block_count]))
                .map(BlockId)
                .collect();
        }
        let length = self.choose(&[1, 1, 2, 3, 8]);
        let mut blocks: Vec<_> = (0..length)
            .map(|_| BlockId(self.draw_id(block_count)))
            .collect();
        if self.draw_bool(0.95) {
            blocks.sort_unstable();
        }
        if self.draw_bool(0.95) {
            blocks.dedup();
        }
        blocks
    }
}
