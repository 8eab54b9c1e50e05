//! What keeps a block that no train holds from some trains (rules 21, 23, 25 and 26).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, SegmentId, TrainId};

/// How long a ticket outlasts its train's last request.
pub const TICKET_LIFETIME_MS: u64 = 8_000;
/// How long a ticket may delay other trains at first. Each expiry doubles it.
pub const CLAIM_DURATION_MS: u64 = 60_000;
/// The most doublings of [`CLAIM_DURATION_MS`].
pub const MAX_CLAIM_EXPIRY_COUNT: u8 = 4;
/// The most trains for which a train may wait while its ticket delays others. Only one more of a
/// block's tickets, the oldest, have an effect there. That bounds the search.
pub const MAX_DEPENDENCY_COUNT: usize = 64;

/// The holder of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    /// The train.
    pub train: TrainId,
    /// Why it is the holder, or `None` if the block is in its path.
    pub claim: Option<ClaimKind>,
}

/// Why a train is the holder of a block outside its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClaimKind {
    /// The block is handed over to it (rule 21).
    Reserved,
    /// An earlier process of the train may rely on the block (rule 23).
    Withheld,
}

/// A block that a train held when it opened a session (rule 23).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Withholding {
    /// The block.
    pub block: BlockId,
    /// The train, which may still hold the block.
    pub train: TrainId,
    /// The way through the block on which the earlier process relies.
    pub segment: SegmentId,
    /// The batch time of the session opening.
    pub since_ms: u64,
}

/// An obstructed train's position in the queue (rule 25).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ticket {
    /// The waiting train.
    pub train: TrainId,
    /// The count of earlier tickets.
    pub number: u64,
    /// The batch time of the train's last request.
    pub renewed_at_ms: u64,
    /// The segments from the end of its authority to its next mark.
    pub entries: Vec<TicketEntry>,
    /// The batch time at which it first delayed another train.
    pub claimed_at_ms: Option<u64>,
    /// How often its claim has expired.
    pub expiry_count: u8,
    /// Whether it claims nothing, because the train also waits in another area (rule 29).
    pub is_paused: bool,
}

/// One segment for which a train waits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct TicketEntry {
    /// The segment.
    pub segment: SegmentId,
    /// Whether the last train that took its block had asked later.
    pub is_overtaken: bool,
}

/// A dispatcher's order to stay out of a block, or to give it back (rule 26).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct YieldOrder {
    /// The train that yields.
    pub train: TrainId,
    /// The block.
    pub block: BlockId,
    /// The train whose grant of the block ends the order.
    pub leader: Option<TrainId>,
}
