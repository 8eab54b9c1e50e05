//! The open-loop load generator: the simulated railway, driven through the client library.
//!
//! Each thread simulates one region of the railway and owns its connections. All times are
//! microseconds of [`vumara_client::read_monotonic_us`]. `docs/testing.md` is the manual.
//!
//! Trains request every 2 s, or at the period of their [`RadioClass`], and within 20 ms of leaving a block, and sensors report every
//! `report_interval_ms` and within 20 ms of a change. The clients add the inputs that notifications
//! cause. The devices of one thread share a client, and so its certified heights. Start-up takes
//! one period at the full rate.
//!
//! If a cluster has controlled its switches since `init`, each of their blocks gets a controller, which
//! reports like a sensor. One that another process takes over retires, with its simulated switches.

mod config;
mod control;
mod dispatcher;
mod error;
mod fleet;
mod generator;
mod incidents;
mod links;
mod member;
mod network;
mod permission_monitor;
mod reactions;
mod result;
mod schedule;
mod setup;
mod sockets;
mod switch_repair;
mod wait_log;
mod wait_recorder;
mod worker;

pub use config::{
    Isolation, LoadConfig, LoadStep, PartialReach, Phase, Share, StopAll, convert_to_us,
};
pub use error::LoadError;
pub use generator::{LoadGenerator, serve_stdio};
pub use links::{DatagramSockets, Deadlines, Interval, RadioClass, RadioFlood};
pub use result::{
    AreaResult, CatchUp, LinkResult, LoadResult, Progress, ReplicaObservation, ScheduleLag, Traffic,
};
pub use wait_log::{SLOT_US, WaitHistogram, WaitLog, WaitSlot, WaitSummary};
