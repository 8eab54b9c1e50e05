//! Runs the sans-I/O consensus and execution logic as a replica process.
//!
//! | Thread | Work |
//! |---|---|
//! | `ordering` | Peer links, the `Node` and the write-ahead log |
//! | `execution` | Executes final batches and signs answers |
//! | `snapshot` | Exports, writes and deletes snapshots |
//! | `device-N` | Authenticates inputs and writes answers |
//! | `acceptor` | Accepts device connections |
//! | `archive` | Copies final batches to disk, for observers |
//! | `service` | HTTP and followers |

mod archive;
mod config;
mod device;
mod disaster_recovery;
mod execution;
mod follower;
mod hooks;
mod http;
mod inbox;
mod init;
mod log_writer;
mod metrics;
mod node_requester;
mod observer_transfer;
mod ordering;
mod peer;
mod persistence;
mod reconfiguration;
mod replica;
mod service;
mod socket;
mod status;
#[cfg(test)]
mod summary_tests;
#[cfg(test)]
mod test_cluster;
#[cfg(test)]
mod test_support;
mod timer;

pub use archive::ArchiveSettings;
pub use config::{DeviceSettings, ListenAddresses, ReplicaConfig};
pub use disaster_recovery::{
    AuditTail, DataLoss, OnSightStop, RecoveryOptions, RecoveryReport, SurvivorReport,
    recover_cluster,
};
pub use hooks::{DeviceContext, DeviceInterceptor, Hooks, PeerContext, PeerInterceptor};
pub use init::{InitOptions, assign_implementations, initialize_cluster};
pub use peer::{LinkUpdate, PeerLinks};
pub use persistence::{StoredState, get_storage_identity, read_data_directory};
pub use replica::run_replica;
use vumara_service::lifecycle;
pub use vumara_service::{
    Alarm, ClusterSummary, LogFormat, LogGuard, ReplicaStatus, Shutdown, fetch_status, framing,
    install_logger,
};
