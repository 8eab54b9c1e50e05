//! What keeps a block that no train holds from some trains (rules 21, 23, 25 and 26).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, SegmentId, TrainId};

pub const TICKET_LIFETIME_MS: u64 = 8_000;
pub const CLAIM_DURATION_MS: u64 = 60_000;
pub const MAX_CLAIM_EXPIRY_COUNT: u8 = 4;
pub const MAX_DEPENDENCY_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withholding {
    pub block: BlockId,
    pub train: TrainId,
    pub segment: SegmentId,
    pub since_ms: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    pub train: TrainId,
    pub number: u64,
    pub renewed_at_ms: u64,
    pub entries: Vec<TicketEntry>,
    pub claimed_at_ms: Option<u64>,
    pub expiry_count: u8,
    pub is_paused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketEntry {
    pub segment: SegmentId,
    pub is_overtaken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct YieldOrder {
    pub train: TrainId,
    pub block: BlockId,
    pub leader: Option<TrainId>,
}
