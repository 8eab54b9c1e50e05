//! Runs the replica processes of a cluster or a network on one machine, for `vumara dev` and the harness.

mod cluster;
mod ports;
mod process;
mod replicas;

pub use cluster::{build_replica_command, move_cluster_addresses, reserve_cluster_addresses};
pub use ports::PortReservations;
pub use process::{ChildProcess, Interrupt, supervise_command};
pub use replicas::Replicas;
pub use rustix::process::Signal;
