//! The commands about the cluster itself, and the log of changes.

mod checks;
mod command;
mod command_ages;
mod log;

pub use command::{
    CHANGE_PART_BYTES, ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply,
    DEVICE_PAGE_LENGTH, DeviceSummary, TrackState,
};
pub use command_ages::compute_window_margin_ms;
pub use log::{ChangeLog, CommandContext, Configurations, Transition};
