//! What trains and dispatchers receive.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BlockId, Device, DispatcherId, Passage, Proposal, Restriction, RestrictionId, SegmentId,
    Serial, TrainId, TrainRecord, YieldOrder,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Detection {
    Clear,
    Occupied,
    Unknown,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainReply {
    pub outcome: Outcome,
    pub is_removed: bool,
    pub stop_order: Option<RestrictionId>,
    pub authority: Vec<HeldBlock>,
    #[borsh(skip)]
    pub unconfirmed_mask: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Accepted(AuthorityEnd),
    Refused(RequestRefusal),
    Described,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldBlock {
    pub segment: SegmentId,
    pub detection: Detection,
    pub speed_limit_kmh: Option<u16>,
    pub is_stopped: bool,
    pub is_on_sight: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuthorityEnd {
    PathEnd,
    Unmarked,
    Obstructed { block: BlockId, obstacle: Obstacle },
    Ready,
    Due { block: BlockId, obstacle: Obstacle },
    Queued { block: BlockId, obstacle: Obstacle },
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Obstacle {
    Held { holder: TrainId },
    Closed { id: RestrictionId },
    Occupied,
    Unknown,
    AwaitingClear,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandReply {
    Refused(CommandRefusal),
    AwaitingConfirmation {
        expires_at_ms: u64,
    },
    Applied,
    Imposed(RestrictionSummary),
    KeysRevoked {
        device: Device,
    },
    Restrictions {
        entries: Vec<RestrictionSummary>,
        next_id: Option<RestrictionId>,
    },
    Restriction {
        summary: RestrictionSummary,
        restriction: Restriction,
    },
    Train {
        record: TrainRecord,
        remaining_wait_ms: u64,
    },
    Block {
        holder: Option<TrainId>,
        detection: Detection,
        closure: Option<RestrictionId>,
        speed_limit_kmh: Option<u16>,
        is_stopped: bool,
    },
    Reasons {
        entries: Vec<ReasonEntry>,
        next_id: Option<RestrictionId>,
    },
    Trains {
        entries: Vec<TrainEntry>,
        next_train: Option<TrainId>,
    },
    Passages {
        entries: Vec<Passage>,
    },
    Proposals {
        entries: Vec<Proposal>,
        next_index: Option<u32>,
    },
    PartlyImposed {
        summary: RestrictionSummary,
        removed_blocks: Vec<BlockId>,
    },
    RestrictionDetails {
        entries: Vec<RestrictionDetails>,
        next_id: Option<RestrictionId>,
    },
    TrainDetails(TrainDetails),
    Switches {
        record: super::SwitchRecord,
        controls_switches: bool,
    },
    TrainHolding {
        details: TrainDetails,
        is_confirmed: bool,
    },
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestrictionDetails {
    pub summary: RestrictionSummary,
    pub serial: Serial,
    pub reason: String,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainDetails {
    pub record: TrainRecord,
    pub remaining_wait_ms: u64,
    pub removal_serial: Option<Serial>,
    pub yield_order: Option<YieldOrder>,
    pub awaited_blocks: Vec<BlockId>,
    pub queue_position: u32,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReasonEntry {
    pub summary: RestrictionSummary,
    pub reason: String,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainEntry {
    pub train: TrainId,
    pub name: String,
    pub record: TrainRecord,
    pub passage_count: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RestrictionKind {
    Closure,
    StopBlocks,
    StopTrain { train: TrainId },
    StopAll,
    SpeedLimit { speed_kmh: u16 },
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestrictionSummary {
    pub id: RestrictionId,
    pub owner: DispatcherId,
    pub kind: RestrictionKind,
    pub block_count: u16,
    pub is_in_force: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    InvalidLeader,
    NotAuthorized,
    NoSwitchControl,
    UnknownSwitch,
    SwitchClamped,
    BlockHeld { holder: TrainId },
}
