//! Searches for the strategy of 2 faulty replicas that causes the longest wait.
//!
//! The bound takes the skew σ of the correct tick clocks as at most Δ − d. The colluders know Δ and
//! the round trips, but not the correct replicas' state.

use crate::{
    Behaviour, Config, Fault, MILLISECOND, Micros, Random, SECOND, Simulation, Topology, Violation,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use strum::{Display, EnumIter, EnumString};
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_consensus::Settings;
use vumara_consensus::schedule::Schedule;
use vumara_protocol::{MAX_FAULTY_COUNT, ReplicaId, ReplicaMask};

/// Two reports in every millisecond, so that every tick has an input that has just missed the last.
const REPORTS_PER_S: u64 = 2_000;
const SLOW_SYNC_US: Micros = 20 * MILLISECOND;
const SAMPLING_INTERVAL_US: Micros = 10 * MILLISECOND;
/// A climb starts this many mutations away from [`Strategy::LATE_ECHO`], at most.
const MAX_INITIAL_MUTATION_COUNT: u32 = 40;
/// The processor time and wake-up latency of one step of a tick.
const STEP_US: Micros = 500;

/// The hardware that a search runs on. The replicas have their default settings.
#[derive(Clone, Copy, Debug, Display, EnumIter, EnumString, PartialEq, Eq)]
#[strum(serialize_all = "snake_case")]
pub enum Profile {
    /// A round trip of 0.2 ms.
    OneSite,
    /// Round trips of 20 ms between sites, and of 10 ms to devices.
    FourSites,
    /// The same, with 20 ms per sync on all replicas.
    SlowSyncs,
    /// Four sites with a round trip of 150 ms.
    DistantSites,
}

impl Profile {
    /// Returns the configuration, which does not include the slow syncs.
    pub fn create_config(self, seed: u64, faulty: ReplicaMask) -> Config {
        let (site_delay_us, device_delay_us) = match self {
            Self::OneSite => (100, 100),
            Self::FourSites | Self::SlowSyncs => (10 * MILLISECOND, 5 * MILLISECOND),
            Self::DistantSites => (75 * MILLISECOND, 5 * MILLISECOND),
        };
        Config {
            seed,
            faulty,
            settings: Settings::default(),
            topology: Topology::with_delay(site_delay_us),
            device_delay_us,
            processor_percent: 100,
            spare_block_count: 4_096,
            ..Config::default()
        }
    }

    /// Returns the conditions that hold throughout.
    fn list_faults(self) -> impl Iterator<Item = Fault> {
        let (replicas, delay_us, reports_per_s) = (ReplicaMask::ALL, SLOW_SYNC_US, REPORTS_PER_S);
        let slow_disks =
            (self == Self::SlowSyncs).then_some(Fault::SlowDisk { replicas, delay_us });
        slow_disks
            .into_iter()
            .chain([Fault::Load { reports_per_s }])
    }

    /// The time in which a new cluster settles, and the duration of an attack.
    fn get_phase_duration(self) -> Micros {
        match self {
            Self::OneSite => 500 * MILLISECOND,
            Self::FourSites | Self::SlowSyncs => SECOND,
            Self::DistantSites => 3 * SECOND,
        }
    }
}

/// One run of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attack {
    /// The hardware.
    pub profile: Profile,
    /// See [`Config::seed`].
    pub seed: u64,
    /// The colluders.
    pub faulty: ReplicaMask,
    /// What they do.
    pub strategy: Strategy,
}

/// What an [`Attack`] achieves.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The attack.
    pub attack: Attack,
    /// The longest wait of any input.
    pub wait_us: Micros,
    /// The bound of the fast phase: the device round trip + I + σ + 3δ + 2d + 6s + execution. I and δ
    /// are the highest values of any correct replica, σ is the skew of their tick clocks but at most δ - d,
    /// and d includes the processor time of a step. If the fast phase cannot end in time, it is that of
    /// a refused set, with 3Δ + 2d + 4s.
    pub bound_us: Micros,
    /// The checks that failed.
    pub violations: Vec<Violation>,
}

impl Outcome {
    /// Returns whether the attack broke the bound or a check.
    pub fn is_failure(&self) -> bool {
        self.wait_us > self.bound_us || !self.violations.is_empty()
    }
}

impl Attack {
    /// Lets a cluster settle, and then runs the strategy.
    pub fn run(self) -> Outcome {
        let config = self.profile.create_config(self.seed, self.faulty);
        let mut simulation = Simulation::new(config.clone());
        let duration_us = self.profile.get_phase_duration();
        simulation.run_for(duration_us);
        for fault in self.profile.list_faults() {
            simulation.begin_fault(fault);
        }
        simulation.take_waits();
        simulation.world.signing.max_skew_us = 0;
        simulation.begin_fault(Fault::Byzantine {
            replicas: self.faulty,
            behaviour: Behaviour::Peer(PeerFault::Adaptive(self.strategy)),
        });
        let (mut interval_us, mut hop_bound_us) = (0, 0);
        for _ in 0..duration_us / SAMPLING_INTERVAL_US {
            simulation.run_for(SAMPLING_INTERVAL_US);
            let correct = self.faulty.complement().iter();
            for status in correct.filter_map(|replica| simulation.get_status(replica)) {
                interval_us = interval_us.max(status.tick_interval_us);
                hop_bound_us = hop_bound_us.max(status.hop_bound_us);
            }
        }
        let sync_us = match self.profile {
            Profile::SlowSyncs => SLOW_SYNC_US,
            _ => config.sync_us * 3 / 2,
        };
        let hop_us = config.topology.compute_max_delay() + STEP_US;
        let skew_us =
            (simulation.world.signing.max_skew_us).min(hop_bound_us.saturating_sub(hop_us));
        let fixed_us = 2 * (config.device_delay_us + STEP_US) + config.execution_us * 3 / 2;
        let schedule = Schedule {
            start: 0,
            max_hop: config.settings.max_hop_ms * MILLISECOND,
        };
        let tick_us = match 15 * hop_bound_us / 4 + 2 * sync_us <= schedule.get_fast_phase_end() {
            true => 3 * hop_bound_us + 2 * hop_us + 6 * sync_us,
            false => 3 * schedule.max_hop + 2 * hop_us + 4 * sync_us,
        };
        Outcome {
            attack: self,
            wait_us: simulation.take_waits().get_longest(),
            bound_us: fixed_us + interval_us + skew_us + tick_us,
            violations: simulation.report().violations.clone(),
        }
    }

    fn mutate(self, random: &mut Random) -> Self {
        let faulty = match random.random_ratio(1, 8) {
            true => draw_colluders(random),
            false => self.faulty,
        };
        Self {
            seed: random.random(),
            faulty,
            strategy: self.strategy.mutate(random),
            ..self
        }
    }
}

fn draw_colluders(random: &mut Random) -> ReplicaMask {
    (ReplicaId::all()
        .sample(random, MAX_FAULTY_COUNT)
        .into_iter())
    .collect()
}

/// Climbs from the attack that `seed` determines, through `step_count` mutations, and returns the
/// first failure or else the longest wait. It also takes a step that loses under 3%, to cross
/// the plateaus on which a parameter has no effect until another one changes.
pub fn climb_strategies(profile: Profile, seed: u64, step_count: u32) -> Outcome {
    let mut random = Random::seed_from_u64(seed);
    let mutation_count = random.random_range(0..=MAX_INITIAL_MUTATION_COUNT);
    let strategy = (0..mutation_count).fold(Strategy::LATE_ECHO, |strategy, _| {
        strategy.mutate(&mut random)
    });
    let mut current = Attack {
        profile,
        seed,
        faulty: draw_colluders(&mut random),
        strategy,
    };
    let mut best = current.run();
    for _ in 0..step_count {
        if best.is_failure() {
            break;
        }
        let outcome = current.mutate(&mut random).run();
        if outcome.wait_us >= best.wait_us * 97 / 100 {
            current = outcome.attack;
        }
        if outcome.wait_us > best.wait_us || outcome.is_failure() {
            best = outcome;
        }
    }
    best
}
