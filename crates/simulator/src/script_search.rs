//! Measures the longest wait that 2 colluders cause with timed messages, and searches for a worse script.

use crate::{
    Behaviour, Config, Fault, MILLISECOND, Micros, Profile, Random, SECOND, Simulation, Throttle,
    Topology, Violation,
};
use rand::{RngExt, SeedableRng};
use strum::{Display, EnumIter, EnumString};
use vumara_adversary::peer::{PeerFault, SCRIPTS, Script};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

const LIARS: ReplicaMask = ReplicaMask(0b110_0000);
const ONE_DISTANT: [usize; REPLICA_COUNT] = [0, 0, 0, 0, 1, 0, 0];
/// A report in every millisecond, so that each tick has one that the owners list in different ticks.
const REPORTS_PER_S: u64 = 1_000;
/// It covers an attack, a pause of [`Script::pauses`], and the next attack.
const ATTACK_DURATION: Micros = 5 * SECOND;
const SETTLING_DURATION: Micros = 2 * SECOND;

/// Where the correct replicas are. Replicas 5 and 6 lie. Devices are at a round trip of 100 ms, except on equal sites.
#[derive(Clone, Copy, Debug, Display, EnumIter, EnumString, PartialEq, Eq)]
#[strum(serialize_all = "snake_case")]
pub enum Placement {
    /// [`Profile::FourSites`].
    EqualSites,
    /// [`Topology::NATIONAL`].
    National,
    /// Replica 4 is at a round trip of 150 ms from all others.
    OneDistant,
    /// So is replica 3.
    TwoDistant,
    /// Like `OneDistant`, and its links lose 0.1% of the packets.
    Lossy,
    /// Like `OneDistant`, and replica 3 runs for 100 of every 200 ms.
    Stalling,
    /// Like `OneDistant`, and a client reaches only replicas 0, 3 and 4.
    PartialReach,
    /// Replica 4 is at a round trip of 300 ms.
    OneRemote,
}

/// What the colluders achieve in one run.
#[derive(Clone, Debug)]
pub struct AttackResult {
    /// The longest wait of any input, including one that is still unanswered.
    pub wait_us: Micros,
    /// The most ticks in which a correct replica has entered ballot 3.
    pub split_tick_count: u64,
    /// The checks that failed, except for that of the deadline.
    pub violations: Vec<Violation>,
}

impl Placement {
    fn create_config(self, seed: u64) -> Config {
        let with_sites = |round_trip_ms: u64, sites| Topology {
            sites,
            ..Topology::with_delay(round_trip_ms * MILLISECOND / 2)
        };
        let config = Config {
            deadline_us: 60 * SECOND,
            // No sensor reports twice.
            spare_block_count: 10_000,
            ..Profile::FourSites.create_config(seed, LIARS)
        };
        let topology = match self {
            Self::EqualSites => return config,
            Self::National => Topology::NATIONAL,
            Self::TwoDistant => with_sites(150, [0, 0, 0, 1, 2, 0, 0]),
            Self::Lossy => Topology {
                loss_per_million: 1_000,
                ..with_sites(150, ONE_DISTANT)
            },
            Self::OneRemote => with_sites(300, ONE_DISTANT),
            _ => with_sites(150, ONE_DISTANT),
        };
        Config {
            topology,
            device_delay_us: 50 * MILLISECOND,
            ..config
        }
    }

    /// Lets a cluster with default settings settle, and then runs `fault`.
    pub fn run_attack(self, seed: u64, fault: PeerFault) -> AttackResult {
        let mut simulation = Simulation::new(self.create_config(seed)).with_script();
        simulation.run_for(SETTLING_DURATION);
        if self == Self::Stalling {
            let (period_us, running_us) = (200 * MILLISECOND, 100 * MILLISECOND);
            let replica = ReplicaId::new(3).expect("the index is below 7");
            simulation.throttle_replica(
                replica,
                Throttle {
                    period_us,
                    running_us,
                },
            );
        }
        if self == Self::PartialReach {
            let (client_index, replicas) = (0, ReplicaMask(0b001_1001).complement());
            simulation.begin_fault(Fault::DeviceIsolation {
                client_index,
                replicas,
            });
        }
        simulation.begin_fault(Fault::Load {
            reports_per_s: REPORTS_PER_S,
        });
        simulation.run_for(SETTLING_DURATION);
        simulation.take_waits();
        simulation.begin_fault(Fault::Byzantine {
            replicas: LIARS,
            behaviour: Behaviour::Peer(fault),
        });
        simulation.run_for(ATTACK_DURATION);
        let statuses = (LIARS.complement().iter()).filter_map(|id| simulation.get_status(id));
        AttackResult {
            split_tick_count: statuses.map(|it| it.split_tick_count).max().unwrap_or(0),
            wait_us: (simulation.measure_load_wait()).max(simulation.take_waits().get_longest()),
            violations: simulation.report().violations.clone(),
        }
    }

    /// Mutates one of [`SCRIPTS`] `step_count` times. Returns the first run with a violation, or else
    /// that with the longest wait, with its seed and script. Like [`crate::climb_strategies`], it also
    /// takes a step that loses under 3%.
    pub fn climb_scripts(self, seed: u64, step_count: u32) -> (AttackResult, u64, Script) {
        let mut random = Random::seed_from_u64(seed);
        let mut current = SCRIPTS[seed as usize % SCRIPTS.len()].1;
        let mut best = (
            self.run_attack(seed, PeerFault::Script(current)),
            seed,
            current,
        );
        for _ in 0..step_count {
            if !best.0.violations.is_empty() {
                break;
            }
            let (seed, script) = (
                random.random(),
                current.mutate(&mut random).mutate(&mut random),
            );
            let result = self.run_attack(seed, PeerFault::Script(script));
            if result.wait_us >= best.0.wait_us * 97 / 100 {
                current = script;
            }
            if result.wait_us > best.0.wait_us || !result.violations.is_empty() {
                best = (result, seed, script);
            }
        }
        best
    }
}
