//! What trains and dispatchers receive.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, Device, DispatcherId, Passage, Proposal, Restriction, RestrictionId, SegmentId,
    Serial, TrainId, TrainRecord, YieldOrder,
};

/// The state of a block at the time at which a request is judged.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Detection {
    /// The newest report says clear and is fresh.
    Clear,
    /// The newest report says occupied.
    Occupied,
    /// There is no report, or the newest one is disturbed or a stale clear.
    Unknown,
}

/// The reply to a request or a session opening. It describes the state after the request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TrainReply {
    /// What happened to the request.
    pub outcome: Outcome,
    /// Whether dispatchers have begun or completed the removal of this train.
    pub is_removed: bool,
    /// The lowest identifier among the stops of this train and of everything.
    pub stop_order: Option<RestrictionId>,
    /// Every block that the train holds, from its rear forward.
    pub authority: Vec<HeldBlock>,
    /// Bit `i` is set if `authority[i]` is `Unknown`, or is `Occupied` and stopped, only because the
    /// request's reference height does not prove a report fresh (rules 9 and 33).
    /// [`Encoding`](crate::Encoding) appends a non-zero mask as a trailer.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unconfirmed_mask: u64,
}

fn is_zero(mask: &u64) -> bool {
    *mask == 0
}

impl TrainReply {
    /// Returns whether `authority[index]` is unconfirmed.
    pub fn is_unconfirmed(&self, index: usize) -> bool {
        index < 64 && self.unconfirmed_mask >> index & 1 == 1
    }

    /// Returns the held block that a dispatcher asks the train to give back (rule 26), if any.
    pub fn find_recalled_block(&self) -> Option<BlockId> {
        match self.outcome {
            Outcome::Accepted(AuthorityEnd::Obstructed {
                block,
                obstacle:
                    Obstacle::Held {
                        holder: TrainId::RECALL,
                    },
            }) => Some(block),
            _ => None,
        }
    }
}

/// What happened to a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The request was executed. Only this outcome renews permission to move.
    Accepted(AuthorityEnd),
    /// The request changed nothing.
    Refused(RequestRefusal),
    /// The reply is to a session opening.
    Described,
}

impl Outcome {
    /// Returns the block that an accepted request waits for, and its obstacle.
    pub fn get_obstruction(self) -> Option<(BlockId, Obstacle)> {
        match self {
            Self::Accepted(end) => end.get_obstruction(),
            Self::Refused(_) | Self::Described => None,
        }
    }
}

/// One block of a train's authority.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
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
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum AuthorityEnd {
    /// The train holds the whole requested path.
    PathEnd,
    /// Nothing obstructs the path, but its last segment is not marked.
    Unmarked,
    /// The first block of the path that could not be granted, and its obstacle.
    Obstructed { block: BlockId, obstacle: Obstacle },
    /// An `Enter` would be granted the blocks that this `Claim` or `Wait` queues for.
    Ready,
    /// A `Claim` or `Wait` is obstructed only by trains that asked later, or by a recent release.
    Due { block: BlockId, obstacle: Obstacle },
    /// A `Claim` or `Wait` is obstructed only by the claim of a train that asked earlier.
    Queued { block: BlockId, obstacle: Obstacle },
}

impl AuthorityEnd {
    /// Returns the block that the train waits for, and its obstacle.
    pub fn get_obstruction(self) -> Option<(BlockId, Obstacle)> {
        match self {
            Self::Obstructed { block, obstacle }
            | Self::Due { block, obstacle }
            | Self::Queued { block, obstacle } => Some((block, obstacle)),
            Self::PathEnd | Self::Unmarked | Self::Ready => None,
        }
    }
}

/// Why a block cannot be granted, in order of precedence.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Obstacle {
    /// `holder` holds the block or has a claim on it, or a yield order names the block. In a recall,
    /// `holder` is [`TrainId::RECALL`].
    Held { holder: TrainId },
    /// The block is closed, or the train is stopped, by the restriction `id`.
    Closed { id: RestrictionId },
    /// The block is reported occupied.
    Occupied,
    /// The block's state is unknown.
    Unknown,
    /// The block's clear report is not dated after its last release.
    AwaitingClear,
}

/// Why a request was refused. An index is a zero-based index into the request's path.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum RequestRefusal {
    #[error("dispatchers have begun or completed the removal of this train")]
    TrainRemoved,
    #[error("the path has more than {} segments", crate::MAX_PATH_LENGTH)]
    PathTooLong,
    #[error("the train is already registered")]
    AlreadyRegistered,
    #[error("the train is not registered")]
    NotRegistered,
    #[error("a registration needs at least one segment")]
    EmptyPath,
    #[error("the segment at index={index} is not in the layout")]
    UnknownSegment { index: u8 },
    #[error("the segment at index={index} does not start where the previous one ends")]
    Disconnected { index: u8 },
    #[error("the segment at index={index} is in the same block as an earlier one")]
    RepeatedBlock { index: u8 },
    #[error("block={} is held by train={}", block.0, holder.0)]
    BlockHeld { block: BlockId, holder: TrainId },
    #[error("block={} is closed by restriction={}", block.0, id.0)]
    BlockClosed { block: BlockId, id: RestrictionId },
    #[error("block={} is not reported occupied", block.0)]
    BlockNotOccupied { block: BlockId },
    #[error("the train does not hold the first block of the path")]
    FirstBlockNotHeld,
    #[error("the held block at index={index} follows a block that the train does not hold")]
    HeldBlockAfterGap { index: u8 },
    #[error("the segment at index={index} is neither the held segment nor its reverse")]
    SegmentMismatch { index: u8 },
}

/// The reply to a command.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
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
    /// and a change has retired them without complete successors.
    PartlyImposed {
        summary: RestrictionSummary,
        removed_blocks: Vec<BlockId>,
    },
    /// One page of restrictions with their serials, and the first identifier of the next page.
    RestrictionDetails {
        entries: Vec<RestrictionDetails>,
        next_id: Option<RestrictionId>,
    },
    /// A train's state, with what it waits for.
    TrainDetails(TrainDetails),
    /// The state of a block's switches, and whether the cluster controls switches.
    Switches {
        record: crate::SwitchRecord,
        controls_switches: bool,
    },
    /// A train's state. `is_confirmed` is false from a recovery that may have lost answers until the
    /// train's next accepted request, and the train may then be outside its path.
    TrainHolding {
        details: TrainDetails,
        is_confirmed: bool,
    },
}

/// A restriction in a [`CommandReply::RestrictionDetails`] page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RestrictionDetails {
    /// The restriction.
    pub summary: RestrictionSummary,
    /// Its serial.
    pub serial: Serial,
    /// Its reason, which may be empty.
    pub reason: String,
}

/// The reply to `ShowTrainDetails`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TrainDetails {
    /// The train's state.
    pub record: TrainRecord,
    /// The counted time left until its removal can be completed.
    pub remaining_wait_ms: u64,
    /// The serial of its removal, unless it is active.
    pub removal_serial: Option<Serial>,
    /// Its yield order.
    pub yield_order: Option<YieldOrder>,
    /// The blocks of its ticket, in the order of travel.
    pub awaited_blocks: Vec<BlockId>,
    /// 1 plus the number of trains that asked earlier for one of those, or 0 if it does not wait.
    pub queue_position: u32,
}

/// A restriction in a [`CommandReply::Reasons`] page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReasonEntry {
    /// The restriction.
    pub summary: RestrictionSummary,
    /// Its reason, which may be empty.
    pub reason: String,
}

/// A train in a [`CommandReply::Trains`] page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants mirror those of Restriction")]
pub enum RestrictionKind {
    Closure,
    StopBlocks,
    StopTrain { train: TrainId },
    StopAll,
    SpeedLimit { speed_kmh: u16 },
}

/// A restriction and its current effect.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RestrictionSummary {
    /// Its identifier.
    pub id: RestrictionId,
    /// The dispatcher that imposed it, or [`crate::Recovery::OWNER`].
    pub owner: DispatcherId,
    /// What it does.
    pub kind: RestrictionKind,
    /// The length of its block list, or 0 if it has none.
    pub block_count: u16,
    /// False only for a closure whose track has a holder or a passage into it, is not reported clear, or is all retired.
    pub is_in_force: bool,
}

/// Why a command was refused.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum CommandRefusal {
    #[error("the train does not exist")]
    UnknownTrain,
    #[error("the device does not exist")]
    UnknownDevice,
    #[error("the block list is empty")]
    EmptyBlockList,
    #[error(
        "the block list exceeds {} blocks for a restriction or {} for a permit",
        crate::MAX_RESTRICTION_BLOCK_COUNT,
        crate::MAX_PATH_LENGTH
    )]
    TooManyBlocks,
    #[error("the block list is not in strictly ascending order")]
    UnsortedBlocks,
    #[error("block={} is not in the layout", block.0)]
    UnknownBlock { block: BlockId },
    #[error("speed_kmh must be at least 1; use a stop instead")]
    ZeroSpeed,
    #[error("another restriction has this identifier")]
    IdentifierInUse,
    #[error("the dispatcher has reached max_restrictions_per_dispatcher")]
    TooManyRestrictions,
    #[error(
        "no restriction has this identifier, or it has another serial or may be newer than the command"
    )]
    UnknownRestriction,
    #[error("the removal of the train has already begun or is complete")]
    TrainRemoved,
    #[error("the train is not registered")]
    NotRegistered,
    #[error("block={} is reported clear or occupied, so it cannot be in a permit", block.0)]
    BlockNotUnknown { block: BlockId },
    #[error(
        "no removal of the train is in progress, or it has another serial or may be newer than the command"
    )]
    NoRemoval,
    #[error("the removal cannot be completed for another remaining_wait_ms={remaining_wait_ms}")]
    RemovalTooEarly { remaining_wait_ms: u64 },
    #[error("the dispatcher has reached max_proposals_per_dispatcher")]
    TooManyProposals,
    #[error(
        "speed_kmh must be at most {} for a passage",
        crate::MAX_PASSAGE_SPEED_KMH
    )]
    SpeedTooHigh,
    #[error(
        "no closure has this identifier, or it has another serial or may be newer than the command"
    )]
    UnknownClosure,
    #[error("the giver does not exist or is the receiving train")]
    InvalidGiver,
    #[error("the giver does not hold block={}", block.0)]
    BlockNotHeld { block: BlockId },
    #[error("block={} is already being handed over to train={}", block.0, receiver.0)]
    HandoverPending { block: BlockId, receiver: TrainId },
    #[error(
        "the text exceeds {} UTF-8 bytes for a name or {} for a reason",
        crate::MAX_NAME_BYTE_COUNT,
        crate::MAX_REASON_BYTE_COUNT
    )]
    TextTooLong,
    #[error("the text contains a control character, a line separator or a direction control")]
    UnprintableText,
    #[error("train={} already has this name", train.0)]
    NameInUse { train: TrainId },
    #[error("the leader is the yielding train, or already holds the block")]
    InvalidLeader,
    #[error("a dispatcher of another area may only query, impose stops and lift its own")]
    NotAuthorized,
    #[error("the cluster does not control switches")]
    NoSwitchControl,
    #[error("the block has no such switch, or the switch no such position")]
    UnknownSwitch,
    #[error("the switch is clamped")]
    SwitchClamped,
    #[error("the block has holder={}", holder.0)]
    BlockHeld { holder: TrainId },
}
