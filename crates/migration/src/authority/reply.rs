//! What trains and dispatchers receive.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BlockId, Device, DispatcherId, Passage, Proposal, Restriction, RestrictionId, SegmentId,
    TrainId, TrainRecord,
};

/// The state of a block at the time at which a request is judged.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Detection {
    /// The newest report says clear and is fresh.
    Clear,
    /// The newest report says occupied.
    Occupied,
    /// There is no report, or the newest one is disturbed or a stale clear.
    Unknown,
}

/// The reply to a request or a session opening. It describes the state after the request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainReply {
    /// What happened to the request.
    pub outcome: Outcome,
    /// Whether dispatchers have begun or completed the removal of this train.
    pub is_removed: bool,
    /// The lowest identifier among the stops of this train and of everything.
    pub stop_order: Option<RestrictionId>,
    /// Every block that the train holds, from its rear forward.
    pub authority: Vec<HeldBlock>,
}

/// What happened to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The request was executed. Only this outcome renews permission to move.
    Accepted(AuthorityEnd),
    /// The request changed nothing.
    Refused(RequestRefusal),
    /// The reply is to a session opening.
    Described,
}

/// One block of a train's authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldBlock {
    /// The way through the block.
    pub segment: SegmentId,
    /// The block's detection state.
    pub detection: Detection,
    /// The lowest of the block's speed limits and the ceilings of the train's passage and permit.
    pub speed_limit_kmh: Option<u16>,
    /// Whether a block stop covers the block.
    pub is_stopped: bool,
    /// Whether the train has a passage on the block, or the block is in its permit and unknown.
    pub is_on_sight: bool,
}

/// Why an authority ends where it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuthorityEnd {
    /// The train holds the whole requested path.
    PathEnd,
    /// Nothing obstructs the path, but its last segment is not marked.
    Unmarked,
    /// The first block of the path that could not be granted, and its obstacle.
    Obstructed { block: BlockId, obstacle: Obstacle },
}

/// Why a block cannot be granted, in order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Obstacle {
    /// Another train holds the block, or the block is reserved for it.
    Held { holder: TrainId },
    /// The block is closed. The identifier is the lowest among its closures.
    Closed { id: RestrictionId },
    /// The block is reported occupied.
    Occupied,
    /// The block's state is unknown.
    Unknown,
    /// The block's clear report is not dated after its last release.
    AwaitingClear,
}

/// Why a request was refused. An index is a zero-based index into the request's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestRefusal {
    TrainRemoved,
    PathTooLong,
    AlreadyRegistered,
    NotRegistered,
    EmptyPath,
    UnknownSegment { index: u8 },
    Disconnected { index: u8 },
    RepeatedBlock { index: u8 },
    BlockHeld { block: BlockId, holder: TrainId },
    BlockClosed { block: BlockId, id: RestrictionId },
    BlockNotOccupied { block: BlockId },
    FirstBlockNotHeld,
    HeldBlockAfterGap { index: u8 },
    SegmentMismatch { index: u8 },
}

/// The reply to a command.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandReply {
    /// The command changed nothing.
    Refused(CommandRefusal),
    /// The command takes effect if another dispatcher sends it by this batch time.
    AwaitingConfirmation { expires_at_ms: u64 },
    /// The command took effect.
    Applied,
    /// The restriction was stored.
    Imposed(RestrictionSummary),
    /// The revocation took effect: the caller must raise the device's key generation.
    KeysRevoked { device: Device },
    /// One page of restrictions, and the first identifier of the next page if there is one.
    Restrictions {
        entries: Vec<RestrictionSummary>,
        next_id: Option<RestrictionId>,
    },
    /// One restriction with its blocks.
    Restriction {
        summary: RestrictionSummary,
        restriction: Restriction,
    },
    /// A train's state, and the counted time left until its removal can be completed.
    Train {
        record: TrainRecord,
        remaining_wait_ms: u64,
    },
    /// A block's state, with the lowest identifier among its closures.
    Block {
        holder: Option<TrainId>,
        detection: Detection,
        closure: Option<RestrictionId>,
        speed_limit_kmh: Option<u16>,
        is_stopped: bool,
    },
    /// One page of restrictions with their reasons, and the first identifier of the next page.
    Reasons {
        entries: Vec<ReasonEntry>,
        next_id: Option<RestrictionId>,
    },
    /// One page of trains, and the first train of the next page.
    Trains {
        entries: Vec<TrainEntry>,
        next_train: Option<TrainId>,
    },
    /// A train's passages, by ascending block.
    Passages { entries: Vec<Passage> },
    /// One page of live proposals in snapshot order, and the first index of the next page.
    Proposals {
        entries: Vec<Proposal>,
        next_index: Option<u32>,
    },
    /// The stop order was stored, but may not cover the track of `removed_blocks`: it named them,
    /// and a change has retired them without complete successors. Only execution gives this reply.
    PartlyImposed {
        summary: RestrictionSummary,
        removed_blocks: Vec<BlockId>,
    },
}

/// A restriction in a [`CommandReply::Reasons`] page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReasonEntry {
    /// The restriction.
    pub summary: RestrictionSummary,
    /// Its reason, which may be empty.
    pub reason: String,
}

/// A train in a [`CommandReply::Trains`] page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainEntry {
    /// Its identifier.
    pub train: TrainId,
    /// Its name, which may be empty.
    pub name: String,
    /// Its state.
    pub record: TrainRecord,
    /// The number of blocks on which it has a passage.
    pub passage_count: u8,
}

/// A [`Restriction`] without its block list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RestrictionKind {
    Closure,
    StopBlocks,
    StopTrain { train: TrainId },
    StopAll,
    SpeedLimit { speed_kmh: u16 },
}

/// A restriction and its current effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestrictionSummary {
    /// Its identifier.
    pub id: RestrictionId,
    /// The dispatcher that imposed it.
    pub owner: DispatcherId,
    /// What it does.
    pub kind: RestrictionKind,
    /// The length of its block list, or 0 if it has none.
    pub block_count: u16,
    /// False only for a closure of which a block has a holder.
    pub is_in_force: bool,
}

/// Why a command was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandRefusal {
    UnknownTrain,
    UnknownDevice,
    EmptyBlockList,
    TooManyBlocks,
    UnsortedBlocks,
    UnknownBlock { block: BlockId },
    ZeroSpeed,
    IdentifierInUse,
    TooManyRestrictions,
    UnknownRestriction,
    TrainRemoved,
    NotRegistered,
    BlockNotUnknown { block: BlockId },
    NoRemoval,
    RemovalTooEarly { remaining_wait_ms: u64 },
    TooManyProposals,
    SpeedTooHigh,
    UnknownClosure,
    InvalidGiver,
    BlockNotHeld { block: BlockId },
    HandoverPending { block: BlockId, receiver: TrainId },
    TextTooLong,
    UnprintableText,
    NameInUse { train: TrainId },
}
