//! The workload: trains that shuttle on one line and contend for the blocks between them, a
//! dispatcher that imposes, lifts and reads restrictions, and two that remove a train on demand.

use crate::{Micros, Random, SECOND};
use rand::RngExt;
use vumara_authority::{
    BlockId, Command, CommandReply, Request, Restriction, RestrictionId, SegmentId, SensorState,
    TrainId,
};

pub(crate) const LINE_BLOCK_COUNT: u32 = 8;
pub(crate) const TRAIN_COUNT: u32 = 3;
pub(crate) const DISPATCHER_COUNT: u32 = 3;
pub(crate) const REPORT_INTERVAL_MS: u64 = 700;
const MAX_REQUESTED_BLOCK_COUNT: u32 = 4;
const RESTRICTION_ID_COUNT: u32 = 3;

/// Each train stands on one block. Segment `2b` runs up the line through block `b`, `2b + 1` down.
pub(crate) struct Railway {
    positions: [u32; TRAIN_COUNT as usize],
    /// Every block that the line has had, oldest first, with its position.
    blocks: Vec<(u32, u32)>,
}

impl Railway {
    pub(crate) fn new() -> Self {
        Self {
            positions: [1, 4, 6],
            blocks: (0..LINE_BLOCK_COUNT).zip(0..).collect(),
        }
    }

    pub(crate) fn get_block(&self, position: u32) -> BlockId {
        let entry = self.blocks.iter().rfind(|entry| entry.1 == position);
        BlockId(entry.expect("the position is on the line").0)
    }

    pub(crate) fn get_position(&self, block: u32) -> u32 {
        let entry = self.blocks.iter().find(|entry| entry.0 == block);
        entry.expect("the block has been on the line").1
    }

    pub(crate) fn replace_block(&mut self, retired: BlockId, added: BlockId) {
        self.blocks.push((added.0, self.get_position(retired.0)));
    }

    pub(crate) fn read_sensor(&self, block: u32) -> SensorState {
        if self.positions.contains(&self.get_position(block)) {
            SensorState::Occupied
        } else {
            SensorState::Clear
        }
    }

    pub(crate) fn is_occupying(&self, train: u32, segment: SegmentId) -> bool {
        self.positions[train as usize] == self.get_position(segment.0 / 2)
    }

    /// Moves `train` onto `segment`. Returns the position that it left and the one that it entered,
    /// or the train that it would hit.
    pub(crate) fn move_train(&mut self, train: u32, segment: SegmentId) -> Result<[u32; 2], usize> {
        let block = self.get_position(segment.0 / 2);
        match self
            .positions
            .iter()
            .position(|position| *position == block)
        {
            Some(other) => Err(other),
            None => Ok([
                std::mem::replace(&mut self.positions[train as usize], block),
                block,
            ]),
        }
    }

    /// A passage for one train onto the block of a neighbour. The pair changes every 2 s.
    pub(crate) fn create_handover(&self, now: Micros) -> Command {
        let (train, giver) = [(0, 1), (2, 1), (1, 0), (1, 2)][(now / (2 * SECOND) % 4) as usize];
        Command::PermitPassage {
            train: TrainId(train),
            blocks: vec![self.get_block(self.positions[giver as usize])],
            speed_kmh: 20,
            closure: None,
            giver: Some(TrainId(giver)),
        }
    }

    pub(crate) fn draw_request(
        &self,
        train: u32,
        is_registered: bool,
        random: &mut Random,
    ) -> Request {
        let position = self.positions[train as usize];
        if !is_registered {
            return Request::Register {
                path: vec![SegmentId(2 * self.get_block(position).0)],
            };
        }
        let length = random.random_range(1..=MAX_REQUESTED_BLOCK_COUNT) as usize;
        let path = if random.random() {
            (position..LINE_BLOCK_COUNT)
                .map(|position| SegmentId(2 * self.get_block(position).0))
                .take(length)
                .collect()
        } else {
            (0..=position)
                .rev()
                .map(|position| SegmentId(2 * self.get_block(position).0 + 1))
                .take(length)
                .collect()
        };
        Request::Move {
            path,
            marks: u64::MAX,
        }
    }
}

pub(crate) fn draw_command(random: &mut Random) -> Command {
    let id = RestrictionId(random.random_range(0..RESTRICTION_ID_COUNT));
    let block = BlockId(random.random_range(0..LINE_BLOCK_COUNT));
    let train = TrainId(random.random_range(0..TRAIN_COUNT));
    let blocks = vec![block];
    let restriction = match random.random_range(0..10) {
        0 => Restriction::Closure { blocks },
        1 => Restriction::StopTrain { train },
        2 => Restriction::SpeedLimit {
            blocks,
            speed_kmh: 40,
        },
        3..=6 => return Command::Lift { id },
        7 => {
            return Command::ListRestrictions {
                first_id: RestrictionId(0),
            };
        }
        8 => return Command::ShowTrain { train },
        _ => return Command::ShowBlock { block },
    };
    Command::Impose { id, restriction }
}

/// The next step of the two dispatchers who remove the last train and then reinstate it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RemovalStep {
    #[default]
    None,
    Begin,
    Complete,
    Reinstate,
}

impl RemovalStep {
    pub(crate) fn get_command(self) -> Option<Command> {
        let train = TrainId(TRAIN_COUNT - 1);
        match self {
            Self::None => None,
            Self::Begin => Some(Command::BeginRemoval { train }),
            Self::Complete => Some(Command::CompleteRemoval { train }),
            Self::Reinstate => Some(Command::ReinstateTrain { train }),
        }
    }

    /// Moves on if `reply` to the command of step `answered` shows that this step is done.
    pub(crate) fn apply_reply(&mut self, answered: Self, reply: &CommandReply) {
        use vumara_authority::CommandRefusal::{NoRemoval, TrainRemoved};
        if answered == *self
            && matches!(
                reply,
                CommandReply::Applied | CommandReply::Refused(NoRemoval | TrainRemoved)
            )
        {
            *self = match answered {
                Self::Begin => Self::Complete,
                Self::Complete => Self::Reinstate,
                Self::Reinstate | Self::None => Self::None,
            };
        }
    }
}
