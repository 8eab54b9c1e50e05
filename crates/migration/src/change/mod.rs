//! Changes of the configuration, and the commands that propose, publish and read them.

mod amendment;
mod closure;
mod command;
mod link;
mod log;
mod restrictions;
mod transform;

pub use amendment::{Amendment, Change, MAX_CHANGE_BYTES};
pub use closure::TrackState;
pub use command::{
    CHANGE_PART_BYTES, ChangeRefusal, ClusterCommand, ClusterReply, DEVICE_PAGE_LENGTH,
    DeviceSummary,
};
pub use link::{Link, SignedLink};
pub use log::{ChangeLog, CommandContext, Configurations, Transition};
