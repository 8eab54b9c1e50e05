//! The interface of the movement-authority logic: inputs, replies, the canonical snapshot and the
//! [`Authority`] trait. `docs/authority-rules.md` specifies the behaviour and every byte.
//!
//! The implementations share these types and no decision logic. The [`SafetyMonitor`] has its own
//! logic, which can only veto, and which no implementation may call.

mod encoding;
mod ids;
mod input;
mod monitor;
mod parameters;
mod reply;
mod snapshot;
mod snapshot_format;
mod validation;

use std::sync::Arc;

pub use encoding::{DecodeError, Encoding};
pub use ids::{Device, DispatcherId, RestrictionId, TrainId};
pub use input::{Command, Report, Request, Restriction, SensorState};
pub use monitor::{SafetyMonitor, Violation};
pub use parameters::{ParameterError, Parameters};
pub use reply::{
    AuthorityEnd, CommandRefusal, CommandReply, Detection, HeldBlock, Obstacle, Outcome,
    ReasonEntry, RequestRefusal, RestrictionKind, RestrictionSummary, TrainEntry, TrainReply,
};
pub use snapshot::{
    BlockRecord, Holder, NameRecord, Passage, Proposal, ReasonRecord, Release, RestrictionRecord,
    Snapshot, TrainRecord, TrainStatus,
};
pub use validation::SnapshotError;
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
}

impl Configuration {
    /// Iterates over the segments that `requests` name and that the layout contains.
    #[inline]
    pub fn iter_requested_segments(
        &self,
        requests: &[(TrainId, Request)],
    ) -> impl Iterator<Item = SegmentId> {
        (requests.iter())
            .flat_map(|(_, Request::Register { path } | Request::Move { path, .. })| path)
            .copied()
            .filter(|&segment| self.layout.contains_segment(segment))
    }
}

/// Builds an implementation from a snapshot that passed [`Snapshot::validate`].
///
/// Each implementation crate exports one as `pub fn restore`.
pub type Constructor = fn(&Configuration, &Snapshot) -> Box<dyn Authority>;

/// A deterministic movement-authority state machine.
///
/// For each batch the caller calls [`begin_batch`](Self::begin_batch) and then the other methods:
/// session descriptions, reports, commands, requests and again reports, in that order. Every time
/// is a logical time that execution derives from heights. The caller guarantees that
/// the sender of every input (`Report::block`, `dispatcher`, `train`) exists. Everything else,
/// including timestamps and the identifiers inside a request or command, is untrusted.
pub trait Authority: Send {
    /// Advances the batch time.
    fn begin_batch(&mut self, batch_time_ms: u64);

    /// Stores `reports`, which are in ascending block order with at most one per block.
    fn apply_reports(&mut self, reports: &[Report]);

    /// Executes a dispatcher's command.
    fn apply_command(
        &mut self,
        dispatcher: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply;

    /// Deletes the proposals of `dispatcher`, whose session opening has revoked its earlier keys.
    fn withdraw_proposals(&mut self, dispatcher: DispatcherId);

    /// Announces the next `requests`. An implementation may read its tables for all of them, so that
    /// the cache misses overlap.
    fn prefetch_requests(&self, _requests: &[(TrainId, Request)]) {}

    /// Executes a train's request.
    fn apply_request(&mut self, train: TrainId, timestamp_ms: u64, request: &Request)
    -> TrainReply;

    /// Returns the reply to a session opening, whose outcome is [`Outcome::Described`].
    fn describe_train(&self, train: TrainId) -> TrainReply;

    /// Returns the canonical form of the current state.
    fn export_snapshot(&self) -> Snapshot;

    /// Returns what the [`Constructor`] would, but reuses the indexes of the restrictions, which take
    /// seconds to build at the quotas. `snapshot` is this state after a change: it has the same
    /// restrictions except for their blocks, and no fewer blocks, trains or dispatchers.
    ///
    /// With `None`, the caller uses the constructor.
    fn reconfigure(
        &self,
        _configuration: &Configuration,
        _snapshot: &Snapshot,
    ) -> Option<Box<dyn Authority>> {
        None
    }

    /// Copies the state, so that another thread can export it. Execution pauses meanwhile.
    fn clone_box(&self) -> Box<dyn Authority>;
}
