//! The physical state of one switch, as a function of time.

use crate::{MILLISECOND, Micros, NEVER, Random};
use rand::RngExt;
use std::ops::Range;
use vumara_authority::SwitchDetection;

/// Returns for how long at most a switch keeps its detection after a movement of about `mean_us` has
/// begun, as when a block's motors start one after another.
pub(super) fn compute_max_unlock_delay(mean_us: Micros) -> Micros {
    mean_us.max(50 * MILLISECOND)
}

pub(super) struct Machine {
    /// The position index until `unlocks_at`. `None` is between the positions.
    previous: Option<u16>,
    unlocks_at: Micros,
    /// The position index from `stops_at` on. `None` after a jam.
    target: Option<u16>,
    stops_at: Micros,
    /// While the detection is `failure_detection`, whatever the position.
    pub(super) failure: Range<Micros>,
    pub(super) failure_detection: SwitchDetection,
    /// When staff removed the last clamp. [`NEVER`] while there is one.
    pub(super) unclamped_at: Micros,
}

impl Machine {
    pub(super) fn new() -> Self {
        Self {
            previous: None,
            unlocks_at: 0,
            target: Some(0),
            stops_at: 0,
            failure: 0..0,
            failure_detection: SwitchDetection::Undetected,
            unclamped_at: 0,
        }
    }

    pub(super) fn is_moving(&self, now: Micros) -> bool {
        now < self.stops_at
    }

    pub(super) fn get_position(&self, now: Micros) -> Option<u16> {
        match self.is_moving(now) {
            true => self.previous.filter(|_| now < self.unlocks_at),
            false => self.target,
        }
    }

    pub(super) fn read_detection(&self, now: Micros) -> SwitchDetection {
        match self.get_position(now) {
            _ if self.failure.contains(&now) => self.failure_detection,
            Some(position_index) => SwitchDetection::Position(position_index),
            None => SwitchDetection::Undetected,
        }
    }

    /// Returns the first time after `now` at which the detection or the movement can change.
    pub(super) fn find_next_change(&self, now: Micros) -> Micros {
        let times = [
            self.unlocks_at,
            self.stops_at,
            self.failure.start,
            self.failure.end,
        ];
        (times.into_iter().filter(|time| *time > now).min()).unwrap_or(NEVER)
    }

    /// Returns whether a command for `position_index` would start the motor.
    pub(super) fn needs_movement(&self, position_index: u16) -> bool {
        self.unclamped_at != NEVER && self.target != Some(position_index)
    }

    /// Moves for about `mean_us` to `target`, or into a jam if that is `None`.
    pub(super) fn begin_movement(
        &mut self,
        now: Micros,
        target: Option<u16>,
        mean_us: Micros,
        random: &mut Random,
    ) {
        (self.previous, self.target) = (self.get_position(now), target);
        self.unlocks_at = now + random.random_range(0..compute_max_unlock_delay(mean_us));
        self.stops_at = self.unlocks_at + random.random_range(mean_us / 2..=mean_us * 3 / 2);
    }

    /// Sets a switch that is not moving without its controller, at once.
    pub(super) fn set_position(&mut self, position_index: u16) {
        self.target = Some(position_index);
    }
}
