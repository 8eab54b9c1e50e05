//! The workload: trains that shuttle on one line and contend for the blocks between them.

use crate::script::Script;
use crate::switches::{Switches, get_leg, get_leg_segment};
use crate::{Micros, Random, SECOND};
use rand::RngExt;
use std::sync::Arc;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, Layout, Outcome, Request, SegmentId, SensorState, TrainId,
    TrainReply,
};

pub(crate) const LINE_BLOCK_COUNT: u32 = 8;
pub(crate) const TRAIN_COUNT: u32 = 3;
pub(crate) const DISPATCHER_COUNT: u32 = 3;
pub(crate) const REPORT_INTERVAL_MS: u64 = 700;
pub(crate) const SWITCH_POSITIONS: [u32; 3] = [2, 3, 6];
const MAX_REQUESTED_BLOCK_COUNT: u32 = 4;

/// What a train asks for.
#[derive(Clone, Copy, Default)]
struct Intention {
    is_upward: bool,
    extension_length: usize,
    marks: u64,
}

/// Each train stands on one block.
pub(crate) struct Railway {
    /// Has every block of `blocks`.
    pub(crate) layout: Arc<Layout>,
    /// By train and position, the leg that it stands on, holds or asks for.
    pub(crate) legs: [[u8; LINE_BLOCK_COUNT as usize]; TRAIN_COUNT as usize],
    positions: [u32; TRAIN_COUNT as usize],
    /// Every block that the line has had, oldest first, with its position.
    blocks: Vec<(u32, u32)>,
    intentions: [Intention; TRAIN_COUNT as usize],
    /// A position that something other than a train occupies.
    pub(crate) obstacle: Option<u32>,
}

impl Railway {
    pub(crate) fn new(layout: Arc<Layout>) -> Self {
        Self {
            layout,
            legs: Default::default(),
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

    pub(crate) fn get_segment_position(&self, segment: SegmentId) -> u32 {
        self.get_position(self.layout.segment_block(segment).0)
    }

    pub(crate) fn get_train_position(&self, train: u32) -> u32 {
        self.positions[train as usize]
    }

    fn get_segment(&self, train: u32, position: u32, is_upward: bool) -> SegmentId {
        let leg = self.legs[train as usize][position as usize];
        get_leg_segment(&self.layout, self.get_block(position), leg, is_upward)
    }

    /// Has `train` ask for the leg of `segment` from now on.
    fn select_leg(&mut self, train: u32, segment: SegmentId) {
        let position = self.get_segment_position(segment);
        self.legs[train as usize][position as usize] = get_leg(&self.layout, segment);
    }

    pub(crate) fn replace_block(&mut self, retired: BlockId, added: BlockId, layout: Arc<Layout>) {
        self.layout = layout;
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

    /// Returns the segments of `reply` in the block that `train` is on.
    pub(crate) fn list_occupied_segments(
        &self,
        train: u32,
        reply: Option<&TrainReply>,
    ) -> Vec<SegmentId> {
        let segments = reply
            .into_iter()
            .flat_map(|it| &it.authority)
            .map(|it| it.segment);
        let position = self.positions[train as usize];
        Vec::from_iter(segments.filter(|&it| self.get_segment_position(it) == position))
    }

    /// Moves `train` onto `segment`. Returns the position that it left and the one that it entered,
    /// or the train that it would hit.
    pub(crate) fn move_train(&mut self, train: u32, segment: SegmentId) -> Result<[u32; 2], usize> {
        let block = self.get_segment_position(segment);
        self.select_leg(train, segment);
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

    /// A train that is obstructed or waits for a switch usually repeats its request.
    /// A train can stop at once, so it obeys every recall.
    pub(crate) fn draw_request(
        &mut self,
        train: u32,
        last_reply: Option<&TrainReply>,
        script: Option<&Script>,
        switches: &mut Switches,
        random: &mut Random,
    ) -> Request {
        let position = self.positions[train as usize];
        let Some(reply) = last_reply.filter(|reply| !reply.authority.is_empty()) else {
            return Request::Register {
                path: vec![self.get_segment(train, position, true)],
            };
        };
        let intention = &mut self.intentions[train as usize];
        let is_obstructed = matches!(
            reply.outcome,
            Outcome::Accepted(AuthorityEnd::Obstructed { .. })
        );
        let is_unproven =
            !switches.is_empty() && reply.authority[1..].iter().any(|it| it.is_stopped);
        if let Some(script) = script {
            let destination = script.destinations[train as usize].unwrap_or(position);
            *intention = Intention {
                is_upward: destination >= position,
                extension_length: destination.abs_diff(position) as usize,
                marks: u64::MAX,
            };
        } else if reply.find_recalled_block().is_some() {
            intention.extension_length = 0;
        } else if (!is_obstructed || random.random_ratio(1, 4))
            && (!is_unproven || random.random_ratio(1, 6))
        {
            switches.draw_legs(&mut self.legs[train as usize], &[position]);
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
        for held in &reply.authority {
            if self.get_segment_position(held.segment) != position {
                self.select_leg(train, held.segment);
            }
        }
        let length = 1 + extension_length;
        let path = if is_upward {
            (position..LINE_BLOCK_COUNT)
                .map(|position| self.get_segment(train, position, true))
                .take(length)
                .collect()
        } else {
            (0..=position)
                .rev()
                .map(|position| self.get_segment(train, position, false))
                .take(length)
                .collect()
        };
        Request::Move { path, marks }
    }
}
