//! The observer: a process that votes on nothing and trusts no replica.
//!
//! | Thread | Work |
//! |---|---|
//! | `follower` | Fetches final batches, verifies them and appends them to the audit log |
//! | `source-N` | The blocking connection to one replica |
//! | `viewer` | Executes the end of the audit log, and publishes the railway's state |
//! | `health` | Polls the replicas' status and the cluster file |
//! | `recovery` | Asks the replicas for the manifest of a later epoch |
//! | `http` | Serves the dashboard |
//!
//! The viewer reads the log from disk, so slow execution cannot cause a gap in the log.
//! [`audit`] answers questions about a log offline. [`ControlRoom`] joins the observers of a network.

mod activity;
pub mod audit;
mod changes;
mod config_files;
mod dashboard;
mod epochs;
mod evidence;
mod follower;
mod keys;
pub mod log;
mod metrics;
mod options;
mod process;
pub mod switches;
mod time;

pub use changes::add_stored_changes;
pub use dashboard::{ControlRoom, ControlRoomOptions};
pub use epochs::{list_epochs, load_newest_config};
pub use evidence::{CertifiedCheckpoint, FinalRun};
pub use options::ObserverOptions;
pub use process::run_observer;
pub use time::{format_time, parse_time};
