//! The inputs, replies and snapshot of the movement-authority rules.

mod encoding;
mod ids;
mod input;
mod parameters;
mod reply;
mod snapshot;
mod snapshot_format;
mod validation;

use std::sync::Arc;

pub use encoding::Encoding;
pub use ids::{Device, DispatcherId, RestrictionId, TrainId};
pub use input::{Command, Report, Request, Restriction, SensorState};
pub use parameters::Parameters;
pub use reply::{
    AuthorityEnd, CommandRefusal, CommandReply, Detection, HeldBlock, Obstacle, Outcome,
    ReasonEntry, RequestRefusal, RestrictionKind, RestrictionSummary, TrainEntry, TrainReply,
};
pub use snapshot::{
    BlockRecord, NameRecord, Passage, Proposal, ReasonRecord, Release, RestrictionRecord, Snapshot,
    TrainRecord, TrainStatus,
};
pub use vumara_layout::{BlockId, Layout, SegmentId};

/// The most segments in a path, and the most blocks in a command that permits on-sight movement or
/// a passage.
pub const MAX_PATH_LENGTH: usize = 64;
/// The most blocks in a restriction when it is imposed.
pub const MAX_RESTRICTION_BLOCK_COUNT: usize = 4096;
/// The most blocks to which changes of the layout can extend a restriction. It must fit in a reply.
pub const MAX_STORED_RESTRICTION_BLOCK_COUNT: usize = 4992;
/// The most entries in a page of restrictions, trains or proposals.
pub const PAGE_LENGTH: usize = 32;
/// The highest speed ceiling of a passage.
pub const MAX_PASSAGE_SPEED_KMH: u16 = 40;
/// The most UTF-8 bytes in a train's name.
pub const MAX_NAME_BYTE_COUNT: usize = 32;
/// The most UTF-8 bytes in a restriction's reason.
pub const MAX_REASON_BYTE_COUNT: usize = 200;

/// The rules that execute a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RulesVersion {
    /// For all batches before a cluster's first one of version 3.
    V2,
    /// For that batch and all later ones.
    #[default]
    V3,
}

/// Everything that is fixed for the life of a cluster.
#[derive(Clone)]
pub struct Configuration {
    /// The track.
    pub layout: Arc<Layout>,
    /// Time limits and quotas. They must pass [`Parameters::validate`].
    pub parameters: Parameters,
    /// Train identifiers are `0..train_count`.
    pub train_count: u32,
    /// Dispatcher identifiers are `0..dispatcher_count`.
    pub dispatcher_count: u32,
    /// Execution overrides it with the version that the replicated state has reached.
    pub rules_version: RulesVersion,
}
