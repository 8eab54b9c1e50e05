//! Everything between a device's bytes and a replica's answer, except ordering. No I/O.
//!
//! | Type | Thread | Job |
//! |---|---|---|
//! | [`DeviceEndpoint`] | each device thread | Frames, tags, rate limits and output buffers |
//! | [`Executor`] | execution | Runs final batches, signs answers and routes them |
//! | [`CheckpointJob`] | snapshot | Exports, checks, encodes and hashes the state |
//! | [`StateMachine`] | execution, or an observer | The replicated state, without keys or connections |
//!
//! A device thread passes [`Received::inputs`] to ordering and [`Received::arrivals`] to the
//! executor, which returns one [`Outbox`] per device thread. `docs/protocol.md` specifies what
//! devices see.

mod device;
mod error;
mod executor;
mod fork_detector;
mod handoff;
mod registry;
mod snapshot_work;
mod state;
mod watcher;

pub use device::{
    ConnectionError, DeviceEndpoint, EndpointStatistics, MAX_CONNECTIONS_PER_SENDER,
    MAX_EXCESS_BYTES_PER_WINDOW, MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW, MAX_INPUTS_PER_WINDOW,
    MAX_KEYS_PER_WINDOW, MIN_OUTPUT_LIMIT_BYTES, RATE_WINDOW_US, ServedStatements,
    SharedUpgradeReport,
};
pub use error::ExecutionError;
pub use executor::{
    BatchJob, Executor, ExecutorStatistics, FinishedJob, MAX_ROUTES_PER_DEVICE,
    NOTIFICATION_INTERVAL_US, Output, RESIGN_INTERVAL_US, VOTE_LIFETIME_US, find_retirement_tick,
};
pub use fork_detector::{ForkDetector, ShownCertificate};
pub use handoff::{Arrival, ConnectionId, Outbox, Received};
pub use registry::{Implementation, UnknownImplementation};
pub use snapshot_work::{SnapshotRound, SnapshotWork};
pub use state::{
    CheckpointJob, EXPORTED_STATE_VERSIONS, ExecutedBatch, STATE_VERSIONS, StateMachine,
    create_genesis, export_snapshot, import_snapshot, read_snapshot_chain, read_snapshot_changes,
    read_snapshot_version, replace_snapshot_changes,
};
