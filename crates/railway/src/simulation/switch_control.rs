//! What controllers and staff do to the switches. A call for a block that is not controlled does nothing.

use vumara_layout::{BlockId, SegmentId, SwitchPosition};

use super::Railway;
use crate::train::Condition;
use crate::{SwitchFailure, SwitchReading};

impl Railway {
    /// Simulates the switches of `blocks`, which lie correctly under the trains, and otherwise in
    /// their first position. Call it before the trains move. The switches of other blocks always suit each train.
    pub fn add_controlled_blocks(&mut self, blocks: impl IntoIterator<Item = BlockId>) {
        (blocks.into_iter()).for_each(|block| self.switches.add_block(block));
        self.align_switches_under_trains();
    }

    pub(super) fn align_switches_under_trains(&mut self) {
        let trains = self.get_train_indexes();
        for segment in Vec::from_iter(trains.flat_map(|train| self.occupied_segments(train))) {
            self.switches.align_with_segment(segment);
        }
    }

    /// Ends the simulation of the switches of `block`, because another program drives them.
    pub fn remove_controlled_block(&mut self, block: BlockId) {
        self.switches.remove_block(block);
        self.cancel_derailment(block);
    }

    /// Lets a train that has derailed in `block` continue from a standstill, as if it had not. Its
    /// simulated switches are outdated if another program has begun to drive them.
    pub fn cancel_derailment(&mut self, block: BlockId) {
        if let Some(train) = self.get_occupant(block) {
            let offset = self.get_offset(train);
            self.trains[offset].cancel_derailment();
        }
    }

    /// Whether the switches of `block` are simulated.
    pub fn is_controlled(&self, block: BlockId) -> bool {
        self.switches.contains_block(block)
    }

    /// Whether a train could enter `segment` now without derailing.
    pub fn is_passable(&self, segment: SegmentId) -> bool {
        self.switches.is_passable(segment)
    }

    /// Returns what the controller of `block` detects.
    pub fn read_switches(&self, block: BlockId) -> SwitchReading {
        self.switches.read_block(block)
    }

    /// Removes the blocks whose [`Self::read_switches`] has changed, other than by [`Self::move_switches`].
    pub fn take_switch_changes(&mut self) -> impl Iterator<Item = BlockId> + use<> {
        std::mem::take(&mut self.switches.changed_blocks).into_iter()
    }

    /// Begins to move those switches of `block` that are not in their `positions`. If any moves, a
    /// train in `block` derails.
    pub fn move_switches(&mut self, block: BlockId, positions: &[SwitchPosition]) {
        for &position in positions {
            if self.switches.begin_movement(block, position) {
                self.derail_occupant(block);
            }
        }
    }

    /// Iterates over the switches that move, each with its block and its target.
    pub fn iter_switch_movements(&self) -> impl Iterator<Item = (BlockId, SwitchPosition)> {
        self.switches.iter_movements()
    }

    /// Gives a switch a `failure`, until [`Self::repair_switch`].
    pub fn fail_switch(&mut self, block: BlockId, switch_index: u16, failure: SwitchFailure) {
        self.switches.fail_switch(block, switch_index, failure);
    }

    /// Cranks a switch to `position` and clamps it. Until [`Self::repair_switch`] it is undetected, and
    /// ignores its controller. If it moves, a train in `block` derails.
    pub fn secure_switch(&mut self, block: BlockId, position: SwitchPosition) {
        if self.switches.secure_switch(block, position) {
            self.derail_occupant(block);
        }
    }

    /// Removes a switch's failure and its clamp. A jammed one stays between its positions until it is moved.
    pub fn repair_switch(&mut self, block: BlockId, switch_index: u16) {
        self.switches.repair_switch(block, switch_index);
    }

    fn derail_occupant(&mut self, block: BlockId) {
        if let Some(train) = self.get_occupant(block) {
            let offset = self.get_offset(train);
            self.trains[offset].condition = Condition::Derailed;
        }
    }
}
