//! The interface of the movement-authority logic: inputs, replies, the canonical snapshot and the
//! [`Authority`] trait. `docs/authority-rules.md` specifies the behaviour and every byte.
//!
//! The implementations share these types and no decision logic. The [`SafetyMonitor`] has its own
//! logic, which can only veto, and which no implementation may call.

mod claim;
mod controller;
mod encoding;
mod event;
mod ids;
mod input;
mod monitor;
mod page;
mod parameters;
mod prefetch;
mod reply;
mod serial;
mod snapshot;
mod switch;
mod texts;
mod validation;

use std::sync::Arc;

pub use claim::{
    CLAIM_DURATION_MS, ClaimKind, Holder, MAX_CLAIM_EXPIRY_COUNT, MAX_DEPENDENCY_COUNT,
    TICKET_LIFETIME_MS, Ticket, TicketEntry, Withholding, YieldOrder,
};
pub use controller::{ControllerPayload, Controllers, MAX_CONTROLLED_SWITCH_COUNT};
pub use encoding::{DecodeError, Encoding};
pub use event::{ChangeConflict, CommandHeader, Recovery};
pub use ids::{Device, DispatcherId, RestrictionId, TrainId};
pub use input::{Command, Report, Request, Restriction, SensorState};
pub use monitor::{MonitorCapture, SafetyMonitor, Violation};
pub use page::{PAGE_LENGTH, build_page};
pub use parameters::{ParameterError, Parameters};
pub use prefetch::{PREFETCH_LEVEL_COUNT, iter_with_later_block};
pub use reply::{
    AuthorityEnd, CommandRefusal, CommandReply, Detection, HeldBlock, Obstacle, Outcome,
    ReasonEntry, RequestRefusal, RestrictionDetails, RestrictionKind, RestrictionSummary,
    TrainDetails, TrainEntry, TrainReply,
};
pub use serial::{Creation, DispatcherSession, ParseSerialError, Removal, Serial};
pub use snapshot::{
    BlockRecord, Fence, NameRecord, Passage, Proposal, ReasonRecord, Release, RestrictionRecord,
    Snapshot, TrainRecord, TrainStatus,
};
pub use switch::{
    CLAMP_SPEED_KMH, SwitchCommand, SwitchDetection, SwitchObservation, SwitchRecord, SwitchReply,
    SwitchReport, SwitchReportHeader,
};
pub use texts::Texts;
pub use validation::SnapshotError;
pub use vumara_layout::{
    BlockId, Layout, SegmentId, Succession, SwitchPosition, prefetch_counts, prefetch_value,
};

/// The most segments in a path, and the most blocks in a command that permits on-sight movement or
/// a passage.
pub const MAX_PATH_LENGTH: usize = 64;
/// The most blocks in a restriction when it is imposed.
pub const MAX_RESTRICTION_BLOCK_COUNT: usize = 4096;
/// The most blocks to which changes of the layout can extend a restriction. It must fit in a reply.
pub const MAX_STORED_RESTRICTION_BLOCK_COUNT: usize = 4992;
/// The most index entries of restrictions that one change may update (rule 27).
pub const MAX_INHERITED_BLOCK_COUNT: usize = 1 << 20;
/// The highest speed ceiling of a passage.
pub const MAX_PASSAGE_SPEED_KMH: u16 = 40;
/// The most UTF-8 bytes in a train's name.
pub const MAX_NAME_BYTE_COUNT: usize = 32;
/// The most UTF-8 bytes in a restriction's reason.
pub const MAX_REASON_BYTE_COUNT: usize = 200;

/// What only a change alters.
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
    /// The dispatchers of neighbouring areas (rule 30), in strictly ascending order. Each exists, and
    /// a change adds only dispatchers that it creates.
    pub guest_dispatchers: Vec<DispatcherId>,
    /// Whether the cluster sets and proves switches (rules 31 to 34). No change turns it off.
    pub controls_switches: bool,
    /// The identifiers below `dispatcher_count` that are switch controllers. They confirm no command.
    pub controllers: Controllers,
}

/// Builds an implementation from a snapshot that passed [`Snapshot::validate`].
///
/// Each implementation crate exports one as `pub fn restore`.
pub type Constructor = fn(&Configuration, &Snapshot) -> Box<dyn Authority>;

/// A deterministic movement-authority state machine.
///
/// For each batch the caller calls [`begin_batch`](Self::begin_batch) and then the other methods:
/// an expiry, session openings, reports, switch reports, commands, requests, reports and changes. Every time
/// is a logical time that execution derives from heights. The caller guarantees that
/// the sender of every input (`block`, `dispatcher`, `train`) is in range. Everything else,
/// including timestamps and the identifiers inside a request or command, is untrusted.
pub trait Authority: Send {
    /// Advances the batch time.
    fn begin_batch(&mut self, batch_time_ms: u64);

    /// Stores `reports`, which are in ascending block order with at most one per block.
    fn apply_reports(&mut self, reports: &[Report]);

    /// Executes a switch controller's report (rule 31).
    fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply;

    /// Executes a dispatcher's command.
    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply;

    /// Records that every date below `dated_before_ms`, which is at most the batch time plus 1, is
    /// older than the confirmation window in real time (rule 19). It is called several times a second.
    fn expire_commands(&mut self, dated_before_ms: u64);

    /// Deletes the proposals of `dispatcher`, whose session opening has revoked its earlier keys.
    fn withdraw_proposals(&mut self, dispatcher: DispatcherId);

    /// Announces a request, once for each `level` below [`PREFETCH_LEVEL_COUNT`], in ascending order.
    /// An implementation may prefetch what the previous level points to.
    fn prefetch_request(&self, _level: usize, _train: TrainId, _request: &Request) {}

    /// Executes a train's request.
    fn apply_request(&mut self, train: TrainId, timestamp_ms: u64, request: &Request)
    -> TrainReply;

    /// Like [`Self::apply_request`]. The reply may reuse `buffer`, whose contents mean nothing.
    fn apply_request_with_buffer(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
        _buffer: Vec<HeldBlock>,
    ) -> TrainReply {
        self.apply_request(train, timestamp_ms, request)
    }

    /// Executes a train's session opening (rules 2.5 and 23).
    fn open_session(&mut self, train: TrainId) -> TrainReply;

    /// Describes a train to a session opening that continues its session, and so withholds nothing.
    fn continue_session(&self, train: TrainId) -> TrainReply;

    /// Returns whether `train` has a ticket, none of whose entries has an obstacle at the batch time
    /// or is queued against its number (rule 25). Only notifications depend on it, and the rules of
    /// earlier releases cause none.
    fn is_ticket_grantable(&self, _train: TrainId) -> bool {
        false
    }

    /// Continues under `next` (rule 27), or changes nothing. `next` has no fewer blocks, segments,
    /// trains or dispatchers, and keeps every segment's block. `successions` ascend by `retired`, each
    /// of which exists or is retired incompletely, and all successors are blocks that `next` adds.
    /// A complete succession has at least one. A block that has switches keeps them, and the positions
    /// that its segments need, unless it is retired.
    ///
    /// Execution pauses meanwhile, and the indexes of restrictions take seconds to build at the quotas,
    /// so they must be updated in place.
    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict>;

    /// Begins an epoch with all trains stopped (rule 28).
    fn apply_recovery(&mut self, recovery: Recovery);

    /// Returns the canonical form of the current state.
    fn export_snapshot(&self) -> Snapshot;

    /// Copies the state, so that another thread can export it. Execution pauses meanwhile.
    fn clone_box(&self) -> Box<dyn Authority>;
}
