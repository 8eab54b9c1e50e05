//! What replicas and observers share: threads, logging, status reports and the follower protocol.

pub mod follower;
pub mod framing;
pub mod lifecycle;
mod listener;
mod logging;
mod status;
mod summary;

pub use lifecycle::{Shutdown, ThreadGroup};
pub use listener::accept_connections;
pub use logging::{LogFormat, LogGuard, count_dropped_log_lines, install_logger};
pub use status::{Alarm, ReplicaStatus, fetch_status};
pub use summary::{ClusterSummary, ReplicaSummary};
