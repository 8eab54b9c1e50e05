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
//! | `trial` | Tries staged programs |
//! | The caller's | Executes the incoming program at an upgrade |

mod archive;
mod config;
mod device;
mod epoch;
mod execution;
mod follower;
mod hooks;
mod http;
mod inbox;
mod init;
mod ledger;
mod log_writer;
mod metrics;
mod node_requester;
mod observer_transfer;
mod ordering;
mod peer;
mod persistence;
mod priority;
mod reconfiguration;
mod replica;
mod service;
mod socket;
mod status;
#[cfg(test)]
mod summary_tests;
#[cfg(any(test, feature = "test-cluster"))]
mod test_cluster;
#[cfg(test)]
mod test_support;
mod timer;
mod upgrade;

pub use archive::ArchiveSettings;
pub use config::{DeviceSettings, ListenAddresses, ReplicaConfig};
pub use epoch::{FORK_FILE, StopMarker, read_fork, run_replica};
pub use hooks::{DeviceContext, DeviceInterceptor, Hooks, PeerContext, PeerInterceptor};
pub use init::{
    InitOptions, assign_implementations, create_cluster_directory, create_directory,
    create_recovery_keys, initialize_cluster, initialize_network, write_public_files,
};
pub use peer::{LinkUpdate, PeerLinks};
pub use persistence::{
    StoredState, decode_snapshot, get_storage_identity, read_data_directory, save_snapshot,
};
pub use reconfiguration::{LAST_MOVE_FILE, find_later_change, read_stored_cluster};
#[cfg(feature = "test-cluster")]
pub use test_cluster::TestCluster;
pub use upgrade::{
    LastUpgrade, ProgramDescription, import_pending_upgrade, open_installation, try_state,
};
use vumara_service::lifecycle;
pub use vumara_service::{
    Alarm, ClusterSummary, LogFormat, LogGuard, ReplicaStatus, Shutdown, fetch_status, framing,
    install_logger,
};
