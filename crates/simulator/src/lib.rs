//! Deterministic simulation: the production ordering, execution and client logic on a virtual
//! clock, network and disk. `docs/simulation.md` explains its use, and [`Check`] lists the checks.
//!
//! [`run_seed`] draws a configuration and a fault schedule from a seed. A test that needs one exact
//! schedule drives a [`Simulation`] itself.
//!
//! # Model
//!
//! Peer links have delay, jitter, a rate with 3 priorities, and loss with retransmission. The
//! server's threads take processor time per message, signature and input. The disk holds records
//! and snapshots, and a stop keeps any prefix of what was being written. Signatures are keyed
//! BLAKE3, and faulty replicas hold only their own keys.
//!
//! Three trains contend for a line of 8 blocks, with their sensors. An obstructed train usually
//! repeats its request, so it queues, and it gives recalled blocks back. Trains ask every 120 ms,
//! or every 700 ms in a quarter of the seeds. The clients follow notifications, and their
//! applications sometimes hang. A dispatcher imposes restrictions and yield orders, and lifts with
//! current or stale serials. In seeded runs it also lifts without one, which costs a probe. For
//! load, up to 390,000 more sensors send unchanged reports straight into the pools, so device
//! connections are never the bottleneck. They resend and skip by the replicas' receipts, or by a
//! timeout.
//!
//! A seed chooses 0 to 2 faulty replicas, the network (round trips of up to 50 ms), the disk's
//! speed and a subset of the fault kinds. Faults overlap, last up to 5 s, and go on for at least
//! 100 ticks. Those of the faulty replicas, and a client's limit to 3 replicas, can stay to the
//! end. Disks are damaged and defects injected only while at most 2 replicas are then unreliable.
//! In `forged_votes`, 6 replicas vote for the same false batch, checkpoint and results, 2 at a time
//! and 1 s apart.
//!
//! Each range of seeds, by its first seed, adds these:
//!
//! - **1,000,000,000:** Up to 3 changes of the layout or of a key, sometimes with a replica down
//!   throughout, or with 2 down until the key counts. Peers that lack a key have no link to its
//!   owner.
//! - **3,000,000,000:** 1 or 2 upgrades, with changes between them, and faults around the last tick
//!   and the conversion. Liars forge, withhold or selectively send votes and certificates. All
//!   releases run the same code, and different ones have no link.
//! - **4,000,000,000:** A network in place of the one cluster
//! - **5,000,000,000:** The 4 ranges repeat with switches, so 6,000,000,000 also has changes,
//!   8,000,000,000 upgrades, and 9,000,000,000 networks.
//! - **10,000,000,000:** All 8 ranges repeat with 2 liars that attack progress throughout. One or 2
//!   correct replicas have a round trip of up to 150 ms, syncs that take up to 50 ms more, or down
//!   to an eighth of a processor.
//! - **20,000,000,000:** Those 8 ranges repeat with a round trip of 5 to 150 ms for each pair of
//!   sites, and half of them with 0.1% loss.
//!
//! The deadline is 1 s in every range.
//!
//! # Switches
//!
//! Three blocks of the line, or 2 of each area, have 3 legs and 2 switches, and trains take random
//! legs. A movement takes from 5 ms to 3.8 s. In two thirds of the seeds, switches jam and lose their
//! detection, controllers restart or take a command late, and vehicles without permission stand on
//! switches. In two thirds, dispatchers move switches, and staff clamp them. In a third of the seeds
//! with changes or upgrades, an interlocking sets the switches until a change turns control on.
//! The checks compare each client's permission with the physical switches. At the end, each train
//! must be permitted all track up to its neighbour.
//!
//! # Networks
//!
//! Two or three clusters share a line, with 4 blocks and up to 2 liars each. Three trains cross its
//! borders with the production `NetworkClient`, while areas die and trains restart. Even seeds stop
//! a train. Odd seeds recover an area from 1 to 4 disks, and lift the stop at once. With 1 or 2
//! disks the old epoch keeps granting, and devices move between the epochs. Liars forge manifests,
//! also with one true recovery key.
//!
//! In the last tenth of the seeds, one area also upgrades: during a stop, before its recovery or
//! after it.
//!
//! Ticks take 32 ms, or 8 ms in that area, and devices run every millisecond. Every epoch has the
//! checks of one cluster, except for those of repetitions. An adoption has a deadline of its own.

mod areas;
mod campaign;
mod config;
mod deployment;
mod device_links;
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
mod script_search;
mod search;
mod simulation;
mod switches;
mod topology;
mod world;

pub use areas::{AREA_UPGRADE_SEED_OFFSET, Radio, run_radio_seed};
pub use campaign::{Summary, interleave_seeds, run_campaign};
pub use config::Config;
pub use fault::{Behaviour, Damage, Fault, FaultId, Healing, LinkSet, MessageKind, Stop};
pub use host::throttled_core::Throttle;
pub use network::Delivery;
pub use oracle::DiskUse;
pub use report::{Check, Effect, Report, Violation, Waits};
pub use schedule::{
    EXHAUSTION_SEED_OFFSET, FIRST_AREA_SEED, FIRST_CHANGE_SEED, FIRST_DISTANT_SEED,
    FIRST_SWITCH_SEED, FIRST_UNEQUAL_SEED, FIRST_UPGRADE_SEED, MIN_FAULTY_TICK_COUNT, run_seed,
    run_seed_variant,
};
pub use script_search::{AttackResult, Placement};
pub use search::{Attack, Outcome, Profile, climb_strategies};
pub use simulation::Simulation;
pub use switches::SwitchConfig;
pub use topology::Topology;
pub use vumara_consensus::Micros;
pub use vumara_link_model::LinkProfile;

/// One millisecond of virtual time.
pub const MILLISECOND: Micros = 1_000;
/// One second of virtual time.
pub const SECOND: Micros = 1_000_000;
/// The number of client processes. Each has one connection per replica.
pub const CLIENT_COUNT: usize = 3;

/// The time of a timer that is not set.
const NEVER: Micros = Micros::MAX;

type Random = rand::rngs::ChaCha8Rng;
