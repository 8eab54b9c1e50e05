//! Runs the replica processes of a cluster on one machine, for `vumara dev` and the harness.

mod cluster;
mod ports;
mod process;

pub use cluster::{build_replica_command, reserve_cluster_addresses};
pub use ports::PortReservations;
pub use process::{ChildProcess, Interrupt, supervise_command};
pub use rustix::process::Signal;
