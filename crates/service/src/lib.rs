//! What replicas and observers share: threads, logging, status reports and the follower protocol.

mod adoption;
mod device_port;
mod dial;
pub mod follower;
pub mod framing;
pub mod lifecycle;
mod links;
mod listener;
mod logging;
mod run_codec;
mod statements;
mod status;
mod summary;
mod system;
pub mod upgrade;
mod version;

pub use adoption::{fetch_later_statements, store_statements};
pub use device_port::probe_device_port;
pub use lifecycle::{Shutdown, ThreadGroup};
pub use links::{fetch_links, fetch_links_from, fetch_newest_links};
pub use listener::{accept_connection, accept_connections};
pub use logging::{LogFormat, LogGuard, count_dropped_log_lines, install_logger, write_last_line};
pub use run_codec::{decode_run, encode_run};
pub use statements::fetch_statements;
pub use status::{Alarm, ReplicaStatus, TrialStatus, UpgradeStatus, fetch_status};
pub use summary::{ClusterSummary, ReplicaReport, ReplicaSummary};
pub use system::{disable_core_dumps, raise_open_file_limit, read_available_bytes};
pub use version::get_version;

/// The content type of `/metrics`.
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
