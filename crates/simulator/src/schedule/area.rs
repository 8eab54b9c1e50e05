//! The faults of one cluster of a network.

use super::{Conditions, Event, Scheduler};
use crate::{Random, Simulation};
use rand::SeedableRng;

/// Those that take no virtual time, since all clusters share a clock, and that need no client.
const EVENTS: [Event; 12] = [
    Event::Loss,
    Event::SelectiveLoss,
    Event::Delay,
    Event::Partition,
    Event::Pause,
    Event::Crash,
    Event::Damage,
    Event::SlowDisk,
    Event::SlowExecution,
    Event::ClockStep,
    Event::DeviceIsolation,
    Event::Byzantine,
];

impl Scheduler {
    /// Begins the lasting faults of `simulation`.
    pub(crate) fn start_area(simulation: Simulation, conditions: Conditions) -> Self {
        let seed = simulation.world.config.seed;
        let mut random = Random::seed_from_u64(seed);
        random.set_stream(1);
        let mut scheduler = Self::with_simulation(simulation, seed, conditions, random);
        scheduler.begin_lasting_faults();
        scheduler
    }

    /// Injects one fault, and sometimes false notifications.
    pub(crate) fn inject_area_fault(&mut self) {
        let event = self.choose(&EVENTS);
        self.inject_event(event);
        self.inject_device_faults();
    }
}
