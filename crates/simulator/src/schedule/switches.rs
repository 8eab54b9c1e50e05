//! The parts of a schedule that begin the control of switches, and that require trains to get over them.

use super::{Event, Scheduler};
use crate::railway::{LINE_BLOCK_COUNT, TRAIN_COUNT};
use crate::{Check, Micros, SECOND, Simulation};
use rand::RngExt;

/// Covers a removal or a withholding, the staff's work, and the slowest movement.
const SETTLING_TIMEOUT_US: Micros = 20 * SECOND;

impl Scheduler {
    pub(super) fn has_switches(&self) -> bool {
        self.simulation.world.config.switches.is_some()
    }

    /// Turns control on under faults of `kinds`. In half of the seeds an earlier change adds the controllers.
    pub(super) fn run_control_start(&mut self, kinds: &[Event]) {
        for starts_control in [false, true] {
            if starts_control || self.random.random() {
                self.inject_burst(kinds, 2);
                self.simulation.start_control_change(starts_control);
                self.inject_burst(kinds, 2);
                self.wait_until("a change for switch control ends", |it| !it.is_changing());
            }
            if self.is_blocked() {
                return;
            }
        }
    }

    /// Repairs the switches, lifts all restrictions, and requires each train to be permitted all track up
    /// to its neighbour. A block that is closed for a change may stay so, and then nothing is required.
    pub(super) fn check_switch_availability(&mut self) {
        if !self.has_switches() || self.is_blocked() {
            return;
        }
        let simulation = &mut self.simulation;
        simulation.fleet.switches.end_failures(simulation.world.now);
        simulation.set_obstacle(None);
        simulation.begin_script();
        // A train gets a new command for a jammed switch only by taking its block again.
        self.wait_until("each train holds one block", |it| {
            !it.fleet.switches.has_work()
                && !it.is_removing()
                && (0..TRAIN_COUNT).all(|train| it.fleet.is_holding_one_block(train))
        });
        let railway = &self.simulation.fleet.railway;
        let positions = Vec::from_iter((0..TRAIN_COUNT).map(|it| railway.get_train_position(it)));
        let is_upward = self.random.random();
        let list_path = |train: usize| {
            let (own, next) = (positions[train], positions.get(train + 1));
            let previous = positions.get(train.wrapping_sub(1));
            match is_upward {
                true => Vec::from_iter(own..*next.unwrap_or(&LINE_BLOCK_COUNT)),
                false => Vec::from_iter((previous.map_or(0, |it| it + 1)..=own).rev()),
            }
        };
        let expected = Vec::from_iter((0..positions.len()).map(list_path));
        for (train, path) in (0..).zip(&expected) {
            self.simulation.set_destination(train, path[path.len() - 1]);
        }
        let list_actual = |it: &Simulation| {
            Vec::from_iter((0..TRAIN_COUNT).map(|train| it.list_permitted_positions(train)))
        };
        if !self.advance_until(SETTLING_TIMEOUT_US, |it| list_actual(it) == expected) {
            let actual = list_actual(&self.simulation);
            let message = format!("the trains are permitted {actual:?}, expected {expected:?}");
            (self.simulation.world).add_violation(Check::Availability, message);
        }
    }
}
