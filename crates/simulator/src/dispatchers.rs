//! A dispatcher that sends random commands, and two that remove a train on demand.

use crate::Random;
use crate::railway::{LINE_BLOCK_COUNT, TRAIN_COUNT};
use rand::RngExt;
use std::collections::BTreeMap;
use vumara_authority::{
    BlockId, Command, CommandReply, Restriction, RestrictionId, Serial, TrainId,
};

const RESTRICTION_ID_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct RandomDispatcher {
    /// The last serial that a list has shown. It is stale once the identifier has been reused.
    serials: BTreeMap<RestrictionId, Serial>,
    /// Whether it has imposed a restriction since its last list of serials.
    needs_serials: bool,
    /// The block of its last `ShowBlock`, and then that block's holder, which it orders to yield.
    shown_block: BlockId,
    shown_holder: Option<TrainId>,
    /// The train whose order it withdraws next, so that the railway keeps moving.
    yielding_train: Option<TrainId>,
    pub(crate) may_omit_serials: bool,
}

impl RandomDispatcher {
    /// Iterates over the commands that remove every restriction and yield order that it can have left.
    pub(crate) fn iter_undoing_commands() -> impl Iterator<Item = Command> {
        let lift = |id| Command::Lift {
            id: RestrictionId(id),
        };
        let withdraw = |train| Command::WithdrawYield {
            train: TrainId(train),
        };
        ((0..RESTRICTION_ID_COUNT).map(lift)).chain((0..TRAIN_COUNT).map(withdraw))
    }

    pub(crate) fn draw_command(&mut self, random: &mut Random) -> Command {
        if let Some(train) = self.yielding_train.take() {
            return Command::WithdrawYield { train };
        }
        if let Some(train) = self.shown_holder.take() {
            self.yielding_train = Some(train);
            return Command::Yield {
                train,
                block: self.shown_block,
                leader: None,
            };
        }
        let id = RestrictionId(random.random_range(0..RESTRICTION_ID_COUNT));
        let block = BlockId(random.random_range(0..LINE_BLOCK_COUNT));
        let [train, leader] = [(); 2].map(|()| TrainId(random.random_range(0..TRAIN_COUNT)));
        let (blocks, first_id) = (vec![block], RestrictionId(0));
        let impose = |restriction| Command::Impose { id, restriction };
        match (random.random_range(0..22), self.serials.get(&id)) {
            (0 | 1, _) => impose(Restriction::Closure { blocks }),
            (2, _) => impose(Restriction::StopTrain { train }),
            (3, _) => impose(Restriction::StopBlocks { blocks }),
            (4, _) => impose(Restriction::SpeedLimit {
                blocks,
                speed_kmh: 40,
            }),
            (8..=12, _) if self.may_omit_serials => Command::Lift { id },
            (6..=12, _) if self.needs_serials => Command::ListRestrictionDetails { first_id },
            (5..=12, serial) => {
                Command::Lift { id }.with_serial(serial.copied().unwrap_or_default())
            }
            (13, _) => Command::ListRestrictions { first_id },
            (14, _) => Command::ListRestrictionDetails { first_id },
            (15, _) => Command::ShowTrain { train },
            (16, _) => Command::ShowTrainDetails { train },
            (17, _) => {
                self.shown_block = block;
                Command::ShowBlock { block }
            }
            (18 | 19, _) => Command::Yield {
                train,
                block,
                leader: (leader != train).then_some(leader),
            },
            _ => Command::WithdrawYield { train },
        }
    }

    pub(crate) fn apply_reply(&mut self, reply: &CommandReply) {
        self.needs_serials |= matches!(reply, CommandReply::Imposed(_));
        if let CommandReply::Block { holder, .. } = reply {
            self.shown_holder = *holder;
        }
        if let CommandReply::RestrictionDetails { entries, .. } = reply {
            self.needs_serials = false;
            self.serials
                .extend(entries.iter().map(|it| (it.summary.id, it.serial)));
        }
    }
}

/// The next step of the two dispatchers who remove the last train and then reinstate it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RemovalStep {
    #[default]
    None,
    Begin,
    ReadSerial,
    Complete(Serial),
    Reinstate(Serial),
}

impl RemovalStep {
    pub(crate) fn get_command(self) -> Option<Command> {
        let train = TrainId(TRAIN_COUNT - 1);
        match self {
            Self::None => None,
            Self::Begin => Some(Command::BeginRemoval { train }),
            Self::ReadSerial => Some(Command::ShowTrainDetails { train }),
            Self::Complete(serial) => Some(Command::CompleteRemoval { train }.with_serial(serial)),
            Self::Reinstate(serial) => Some(Command::ReinstateTrain { train }.with_serial(serial)),
        }
    }

    /// Moves on if `reply` to the command of step `answered` shows that this step is done.
    pub(crate) fn apply_reply(&mut self, answered: Self, reply: &CommandReply) {
        use CommandReply::{Applied, Refused, TrainDetails};
        use vumara_authority::CommandRefusal::{NoRemoval, TrainRemoved};
        *self = match (answered, reply) {
            _ if answered != *self => return,
            (Self::Begin, Applied | Refused(TrainRemoved)) => Self::ReadSerial,
            (Self::ReadSerial, TrainDetails(details)) => {
                details.removal_serial.map_or(Self::None, Self::Complete)
            }
            (Self::Complete(serial), Applied | Refused(NoRemoval)) => Self::Reinstate(serial),
            (Self::Reinstate(_), Applied | Refused(NoRemoval)) => Self::None,
            _ => return,
        };
    }
}
