//! Deterministic simulation: the production ordering, execution and client logic on a virtual
//! clock, network and disk. `docs/simulation.md` describes the model and the checks.
//!
//! [`run_seed`] draws a configuration and a fault schedule from a seed. A test that needs one exact
//! schedule drives a [`Simulation`] itself.

mod areas;
mod campaign;
mod config;
mod deployment;
mod device_network;
mod dispatchers;
mod fault;
mod fleet;
mod forgery;
mod host;
mod injection;
mod load;
mod mailbox;
mod mutation;
mod network;
mod operator;
mod oracle;
mod railway;
mod report;
mod schedule;
mod script;
mod search;
mod simulation;
mod topology;
mod world;

pub use campaign::{Summary, run_campaign};
pub use config::Config;
pub use fault::{Behaviour, Damage, Fault, FaultId, Healing, LinkSet, MessageKind, Stop};
pub use network::Delivery;
pub use report::{Check, Effect, Report, Violation, Waits};
pub use schedule::{
    FIRST_AREA_SEED, FIRST_CHANGE_SEED, FIRST_UPGRADE_SEED, MIN_FAULTY_TICK_COUNT, run_seed,
    run_seed_variant,
};
pub use search::{Attack, Outcome, Profile, climb_strategies};
pub use simulation::Simulation;
pub use topology::Topology;
pub use vumara_consensus::Micros;

/// One millisecond of virtual time.
pub const MILLISECOND: Micros = 1_000;
/// One second of virtual time.
pub const SECOND: Micros = 1_000_000;
/// The number of client processes. Each has one connection per replica.
pub const CLIENT_COUNT: usize = 3;

/// The time of a timer that is not set.
const NEVER: Micros = Micros::MAX;

type Random = rand::rngs::ChaCha8Rng;
