//! The switch machines of the controlled blocks. They know nothing about authority.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vumara_authority::SwitchDetection;
use vumara_layout::{BlockId, Layout, SegmentId, SwitchPosition};

/// Each switch has its own time for a movement within this range, in simulated time.
const MIN_MOVE_DURATION_S: f64 = 3.0;
pub(crate) const MAX_MOVE_DURATION_S: f64 = 6.0;

/// A fault of one switch. It lasts until [`crate::Railway::repair_switch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwitchFailure {
    /// Its current or next movement stops between two positions.
    Jam,
    /// It moves and locks as commanded, but its controller detects no position.
    LostDetection,
}

/// What a controller reads from the switches of its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SwitchReading {
    /// One for each switch.
    pub detections: Vec<SwitchDetection>,
    /// Whether any movement has not ended.
    pub is_moving: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Motion {
    #[default]
    Locked,
    Moving {
        remaining_s: f64,
    },
    Jammed,
}

#[derive(Clone, Default)]
struct SwitchMachine {
    /// Where it is locked, or else the target of its last movement.
    position_index: u16,
    motion: Motion,
    failure: Option<SwitchFailure>,
    /// Staff have clamped it, so it ignores its controller and has no detection.
    is_secured: bool,
}

impl SwitchMachine {
    fn is_moving(&self) -> bool {
        matches!(self.motion, Motion::Moving { .. })
    }

    fn is_locked_in(&self, position_index: u16) -> bool {
        self.motion == Motion::Locked && self.position_index == position_index
    }

    fn detect_position(&self) -> SwitchDetection {
        let is_detected = !self.is_secured && self.failure != Some(SwitchFailure::LostDetection);
        match self.motion {
            Motion::Locked if is_detected => SwitchDetection::Position(self.position_index),
            _ => SwitchDetection::Undetected,
        }
    }
}

pub(crate) struct Switches {
    layout: Arc<Layout>,
    machines: BTreeMap<BlockId, Vec<SwitchMachine>>,
    moving_blocks: BTreeSet<BlockId>,
    /// The blocks whose reading has changed, other than by their controller's command.
    pub changed_blocks: BTreeSet<BlockId>,
    pub move_count: u64,
}

fn compute_move_duration_s(block: BlockId, switch_index: u16) -> f64 {
    let hash = (block.0.wrapping_add(switch_index.into())).wrapping_mul(0x9e37_79b1);
    let fraction = f64::from(hash) / f64::from(u32::MAX);
    MIN_MOVE_DURATION_S + fraction * (MAX_MOVE_DURATION_S - MIN_MOVE_DURATION_S)
}

impl Switches {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            layout,
            machines: BTreeMap::new(),
            moving_blocks: BTreeSet::new(),
            changed_blocks: BTreeSet::new(),
            move_count: 0,
        }
    }

    pub fn add_block(&mut self, block: BlockId) {
        let switch_count = self.layout.block_switches(block).len();
        (self.machines).insert(block, vec![SwitchMachine::default(); switch_count]);
    }

    pub fn remove_block(&mut self, block: BlockId) {
        self.machines.remove(&block);
        self.moving_blocks.remove(&block);
        self.changed_blocks.remove(&block);
    }

    pub fn is_empty(&self) -> bool {
        self.machines.is_empty()
    }

    pub fn contains_block(&self, block: BlockId) -> bool {
        self.machines.contains_key(&block)
    }

    fn get_machine(&mut self, block: BlockId, switch_index: u16) -> Option<&mut SwitchMachine> {
        (self.machines.get_mut(&block))?.get_mut(usize::from(switch_index))
    }

    /// Locks the switches in the positions that `segment` needs, without a movement.
    pub fn align_with_segment(&mut self, segment: SegmentId) {
        let Some(machines) = self.machines.get_mut(&self.layout.segment_block(segment)) else {
            return;
        };
        for position in self.layout.segment_switch_positions(segment) {
            machines[usize::from(position.switch_index)].position_index = position.position_index;
        }
    }

    /// Returns whether no switch of the block moves, and those of `segment` are locked as it needs.
    pub fn is_passable(&self, segment: SegmentId) -> bool {
        (self.machines.get(&self.layout.segment_block(segment))).is_none_or(|machines| {
            let mut positions = self.layout.segment_switch_positions(segment).iter();
            !machines.iter().any(SwitchMachine::is_moving)
                && positions.all(|it| {
                    machines[usize::from(it.switch_index)].is_locked_in(it.position_index)
                })
        })
    }

    /// Returns whether the switch has begun to move. It ignores a position that it lacks.
    pub fn begin_movement(&mut self, block: BlockId, position: SwitchPosition) -> bool {
        let SwitchPosition {
            switch_index,
            position_index,
        } = position;
        let exists = (self.layout.block_switches(block))
            .get(usize::from(switch_index))
            .is_some_and(|switch| usize::from(position_index) < switch.positions.len());
        let Some(machine) = (self.get_machine(block, switch_index))
            .filter(|it| exists && !it.is_secured && !it.is_locked_in(position_index))
        else {
            return false;
        };
        machine.position_index = position_index;
        machine.motion = Motion::Moving {
            remaining_s: compute_move_duration_s(block, switch_index),
        };
        self.moving_blocks.insert(block);
        self.move_count += 1;
        true
    }

    /// Simulates `interval_s`.
    pub fn advance(&mut self, interval_s: f64) {
        self.moving_blocks.retain(|block| {
            let machines = self.machines.get_mut(block).expect("it is controlled");
            for machine in machines.iter_mut() {
                let Motion::Moving { remaining_s } = &mut machine.motion else {
                    continue;
                };
                *remaining_s -= interval_s;
                if *remaining_s <= 0.0 {
                    machine.motion = match machine.failure {
                        Some(SwitchFailure::Jam) => Motion::Jammed,
                        _ => Motion::Locked,
                    };
                    self.changed_blocks.insert(*block);
                }
            }
            machines.iter().any(SwitchMachine::is_moving)
        });
    }

    pub fn read_block(&self, block: BlockId) -> SwitchReading {
        let machines = self.machines.get(&block).map_or(&[][..], Vec::as_slice);
        SwitchReading {
            detections: Vec::from_iter(machines.iter().map(SwitchMachine::detect_position)),
            is_moving: machines.iter().any(SwitchMachine::is_moving),
        }
    }

    /// Iterates over the switches that move, each with its block and its target.
    pub fn iter_movements(&self) -> impl Iterator<Item = (BlockId, SwitchPosition)> {
        self.moving_blocks.iter().flat_map(|&block| {
            let machines = (0..).zip(&self.machines[&block]);
            (machines.filter(|(_, it)| it.is_moving())).map(move |(switch_index, machine)| {
                let position = SwitchPosition {
                    switch_index,
                    position_index: machine.position_index,
                };
                (block, position)
            })
        })
    }

    fn update_machine(
        &mut self,
        block: BlockId,
        switch_index: u16,
        update: impl FnOnce(&mut SwitchMachine),
    ) {
        if self.get_machine(block, switch_index).map(update).is_some() {
            self.changed_blocks.insert(block);
        }
    }

    pub fn fail_switch(&mut self, block: BlockId, switch_index: u16, failure: SwitchFailure) {
        self.update_machine(block, switch_index, |it| it.failure = Some(failure));
    }

    /// Returns whether the switch had to be moved.
    pub fn secure_switch(&mut self, block: BlockId, position: SwitchPosition) -> bool {
        let mut has_moved = false;
        self.update_machine(block, position.switch_index, |machine| {
            has_moved = !machine.is_locked_in(position.position_index);
            (machine.motion, machine.position_index) = (Motion::Locked, position.position_index);
            machine.is_secured = true;
        });
        has_moved
    }

    pub fn repair_switch(&mut self, block: BlockId, switch_index: u16) {
        self.update_machine(block, switch_index, |machine| {
            (machine.failure, machine.is_secured) = (None, false);
        });
    }
}
