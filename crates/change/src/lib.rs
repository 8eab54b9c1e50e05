//! Changes to a running cluster. `docs/reconfiguration.md` is the manual.
//!
//! A cluster's configuration is its initial cluster file and a list of [`Change`]s. Two dispatchers
//! send a change as [`ClusterCommand`]s, and execution applies it at the end of a batch. The
//! replicas then sign its [`Link`], so that anyone can follow a [`Chain`] of them from the file.
//!
//! A change takes effect at the end of one batch. Its *link* has the new counts, parameters, layout
//! digest and replica fields. Once the change is in force, each replica repeats its signature in
//! its sets. The first batch with 3 valid ones of the previous configuration *publishes* the link,
//! and the replicated state keeps that certificate.
//!
//! The confirmation window starts when the console connects, or with the last part if the change
//! needs several. A change that raises `confirmation_window_ms`, and changes nothing else, is
//! confirmed within the new window or 60 s, whichever is shorter, unless the current window is
//! longer.

mod chain;
mod change;
mod closure;
mod command;
mod command_ages;
mod inheritance;
mod key_schedule;
mod link;
mod log;
mod replica;
mod roles;
mod transform;
mod upgrade;

pub use chain::{Chain, ChainError, PublishedChange};
pub use change::{Amendment, Change, MAX_ADDED_DEVICE_COUNT, MAX_CHANGE_BYTES};
pub use closure::TrackState;
pub use command::{
    CHANGE_PART_BYTES, ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply,
    DEVICE_PAGE_LENGTH, DeviceSummary, StoredClusterCommand, is_cluster_payload,
};
pub use command_ages::compute_window_margin_ms;
pub use key_schedule::KeySchedule;
pub use link::{Link, SignedLink};
pub use log::{ChangeLog, CommandContext, Configurations, MAX_PROPOSAL_COUNT, Transition};
pub use replica::{ReplicaAddresses, ReplicaChange};
pub use roles::{AddedRoles, check_controllers, list_blocks_without_controller};
pub use transform::derive_configuration;
pub use upgrade::UpgradeChange;
