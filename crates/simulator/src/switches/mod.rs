//! Switches: their physical state, their controllers, the staff who work them, and their oracle.
//! The single cluster and the network share all of it.

mod controller;
mod layout;
mod machine;
mod oracle;
mod staff;

use crate::{Effect, MILLISECOND, Micros, NEVER, Random, Report, SECOND};
pub(crate) use controller::Controller;
use layout::{LEG_COUNT, SWITCH_COUNT};
pub(crate) use layout::{create_line, get_leg, get_leg_segment, iter_switch_blocks};
use machine::{Machine, compute_max_unlock_delay};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use staff::Staff;
pub(crate) use staff::TaskId;
use std::collections::BTreeMap;
use vumara_authority::{Parameters, SwitchDetection, SwitchPosition};

/// A detection fails for at most this long, which exceeds the age of a proof and its permission.
const MAX_FAILURE_US: Micros = 7 * SECOND;

/// The switches of a simulation.
#[derive(Clone, Copy, Debug, Default)]
pub struct SwitchConfig {
    /// Whether the service controls them from the start. Otherwise an interlocking sets them until
    /// [`crate::Simulation::start_control_change`].
    pub is_controlled: bool,
    /// The mean duration of a movement.
    pub movement_us: Micros,
    /// Switches jam and lose their detection, and controllers take commands late.
    pub has_failures: bool,
    /// Two dispatchers move and clamp switches.
    pub has_staff: bool,
    /// The share of the random dispatcher's commands that show switches. At 100, no restriction delays a train.
    pub query_percent: u32,
}

impl SwitchConfig {
    /// Uses its own random numbers, so that it changes nothing else that `seed` determines.
    pub(crate) fn draw(seed: u64) -> Self {
        let mut random = create_random(seed, 1);
        let movement_ms = [10, 10, 100, 100, 400, 1_500].choose(&mut random);
        Self {
            is_controlled: true,
            movement_us: movement_ms.expect("the list is not empty") * MILLISECOND,
            has_failures: random.random_ratio(2, 3),
            has_staff: random.random_ratio(2, 3),
            query_percent: [20, 100, 100][random.random_range(0..3)],
        }
    }
}

/// The schedules use the lowest streams and the highest.
fn create_random(seed: u64, stream_index: u64) -> Random {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream(u64::MAX - stream_index);
    random
}

/// The switches of one block.
struct Site {
    machines: [Machine; SWITCH_COUNT],
    /// A vehicle without permission stands in the block since then.
    obstructed_since: Micros,
    /// Until then a proof can rest on a detection from before the interlocking's last movement.
    interlocked_until: Micros,
}

pub(crate) struct Switches {
    config: SwitchConfig,
    parameters: Parameters,
    random: Random,
    /// By position on the line.
    sites: BTreeMap<u32, Site>,
    staff: Staff,
    /// When the service began to control them.
    pub(crate) controlled_since: Micros,
}

impl Switches {
    /// Without a `config` there are no switches.
    pub(crate) fn new(
        seed: u64,
        config: Option<SwitchConfig>,
        parameters: Parameters,
        positions: impl Iterator<Item = u32>,
    ) -> Self {
        let create_site = || Site {
            machines: std::array::from_fn(|_| Machine::new()),
            obstructed_since: NEVER,
            interlocked_until: 0,
        };
        let positions = positions.filter(|_| config.is_some());
        let config = config.unwrap_or_default();
        Self {
            config,
            parameters,
            random: create_random(seed, 2),
            sites: positions.map(|it| (it, create_site())).collect(),
            staff: Staff::default(),
            controlled_since: if config.is_controlled { 0 } else { NEVER },
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.sites.is_empty()
    }

    pub(crate) fn iter_positions(&self) -> impl Iterator<Item = u32> {
        self.sites.keys().copied()
    }

    fn get_site(&mut self, position: u32) -> &mut Site {
        (self.sites.get_mut(&position)).expect("the position has switches")
    }

    /// Gives `legs`, which is by position, random legs except at `occupied_positions`.
    pub(crate) fn draw_legs(&mut self, legs: &mut [u8], occupied_positions: &[u32]) {
        for position in (self.sites.keys()).filter(|it| !occupied_positions.contains(it)) {
            legs[*position as usize] = self.random.random_range(0..LEG_COUNT as u8);
        }
    }

    /// Returns the longest duration of one movement.
    pub(crate) fn get_max_movement_us(&self) -> Micros {
        match self.is_empty() {
            true => 0,
            false => {
                compute_max_unlock_delay(self.config.movement_us) + self.config.movement_us * 3 / 2
            }
        }
    }

    /// Records that a vehicle without permission stands at `position` from `now`, and at no other.
    pub(crate) fn set_obstacle(&mut self, now: Micros, position: Option<u32>) {
        for (other, site) in &mut self.sites {
            site.obstructed_since = match position == Some(*other) {
                true => site.obstructed_since.min(now),
                false => NEVER,
            };
        }
    }

    /// Makes switch 0 at `position` lose its detection from `now` on for `duration_us`.
    pub(crate) fn fail_detection(&mut self, now: Micros, position: u32, duration_us: Micros) {
        self.get_site(position).machines[0].failure = now..now + duration_us;
    }

    /// Repairs every detection, and begins no further failure or work.
    pub(crate) fn end_failures(&mut self, now: Micros) {
        (self.config.has_failures, self.config.has_staff) = (false, false);
        for machine in self.sites.values_mut().flat_map(|it| &mut it.machines) {
            machine.failure = machine.failure.start.min(now)..machine.failure.end.min(now);
        }
    }

    /// Returns a random position with switches in one call of `ratio`, if there are failures.
    pub(crate) fn draw_failing_position(&mut self, ratio: u32) -> Option<u32> {
        self.draw_position(self.config.has_failures.into(), ratio)
    }

    /// Returns the position whose switches the random dispatcher shows next, if any.
    pub(crate) fn draw_shown_position(&mut self) -> Option<u32> {
        self.draw_position(self.config.query_percent, 100)
    }

    /// Returns a random position with switches, with the probability `numerator / denominator`.
    fn draw_position(&mut self, numerator: u32, denominator: u32) -> Option<u32> {
        let is_drawn = self.random.random_ratio(numerator, denominator);
        is_drawn.then(|| self.sites.keys().copied().choose(&mut self.random))?
    }

    /// Sometimes schedules the next loss of detection at `position`.
    fn draw_failure(&mut self, now: Micros, position: u32, report: &mut Report) {
        let random = &mut self.random;
        if !self.config.has_failures || !random.random_ratio(1, 40) {
            return;
        }
        let start = now + random.random_range(0..SECOND / 2);
        let max_duration_us = [SECOND / 50, SECOND, MAX_FAILURE_US][random.random_range(0..3)];
        let end = start + random.random_range(0..max_duration_us);
        let detection = match random.random_ratio(1, 4) {
            true => SwitchDetection::Trailed,
            false => SwitchDetection::Undetected,
        };
        let switch_index = random.random_range(0..SWITCH_COUNT);
        let machine = &mut self.get_site(position).machines[switch_index];
        if machine.failure.end <= now {
            (machine.failure, machine.failure_detection) = (start..end, detection);
            report.count_effects(Effect::LostDetection, 1);
        }
    }

    /// Starts the motors that `positions` need.
    fn move_switches(
        &mut self,
        now: Micros,
        position: u32,
        positions: &[SwitchPosition],
        report: &mut Report,
    ) {
        for needed in positions {
            let site = (self.sites.get_mut(&position)).expect("the position has switches");
            let machine = &mut site.machines[usize::from(needed.switch_index)];
            if machine.needs_movement(needed.position_index) {
                let is_jammed = self.config.has_failures && self.random.random_ratio(1, 8);
                let target = (!is_jammed).then_some(needed.position_index);
                machine.begin_movement(now, target, self.config.movement_us, &mut self.random);
                tracing::info!(time_us = now, position, ?needed, is_jammed, "movement");
                report.count_effects(Effect::SwitchMovement, 1);
                report.count_effects(Effect::JammedSwitch, is_jammed.into());
                self.check_obstacle(now, position, report);
            }
        }
    }
}
