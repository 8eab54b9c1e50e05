//! The workload: trains that shuttle on one line and contend for the blocks between them.

use crate::script::Script;
use crate::{Micros, Random, SECOND};
use rand::RngExt;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, Outcome, Request, SegmentId, SensorState, TrainId, TrainReply,
};

pub(crate) const LINE_BLOCK_COUNT: u32 = 8;
pub(crate) const TRAIN_COUNT: u32 = 3;
pub(crate) const DISPATCHER_COUNT: u32 = 3;
pub(crate) const REPORT_INTERVAL_MS: u64 = 700;
const MAX_REQUESTED_BLOCK_COUNT: u32 = 4;

/// What a train asks for.
#[derive(Clone, Copy, Default)]
struct Intention {
    is_upward: bool,
    extension_length: usize,
    marks: u64,
}

/// Each train stands on one block. Segment `2b` runs up the line through block `b`, `2b + 1` down.
pub(crate) struct Railway {
    positions: [u32; TRAIN_COUNT as usize],
    /// Every block that the line has had, oldest first, with its position.
    blocks: Vec<(u32, u32)>,
    intentions: [Intention; TRAIN_COUNT as usize],
    /// A position that something other than a train occupies.
    pub(crate) obstacle: Option<u32>,
}

impl Railway {
    pub(crate) fn new() -> Self {
        Self {
            positions: [1, 4, 6],
            intentions: Default::default(),
            obstacle: None,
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
        let position = self.get_position(block);
        if self.positions.contains(&position) || self.obstacle == Some(position) {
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

    /// An obstructed train usually repeats its request. A train can stop at once, so it obeys every recall.
    pub(crate) fn draw_request(
        &mut self,
        train: u32,
        last_reply: Option<&TrainReply>,
        script: Option<&Script>,
        random: &mut Random,
    ) -> Request {
        let position = self.positions[train as usize];
        let Some(reply) = last_reply.filter(|reply| !reply.authority.is_empty()) else {
            return Request::Register {
                path: vec![SegmentId(2 * self.get_block(position).0)],
            };
        };
        let intention = &mut self.intentions[train as usize];
        let is_obstructed = matches!(
            reply.outcome,
            Outcome::Accepted(AuthorityEnd::Obstructed { .. })
        );
        if let Some(script) = script {
            let destination = script.destinations[train as usize].unwrap_or(position);
            *intention = Intention {
                is_upward: destination >= position,
                extension_length: destination.abs_diff(position) as usize,
                marks: u64::MAX,
            };
        } else if reply.find_recalled_block().is_some() {
            intention.extension_length = 0;
        } else if !is_obstructed || random.random_ratio(1, 4) {
            *intention = Intention {
                is_upward: random.random(),
                extension_length: random.random_range(0..MAX_REQUESTED_BLOCK_COUNT) as usize,
                marks: random.random::<u64>() | random.random::<u64>(),
            };
        }
        let Intention {
            is_upward,
            extension_length,
            marks,
        } = *intention;
        let length = 1 + extension_length;
        let path = if is_upward {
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
        Request::Move { path, marks }
    }
}
