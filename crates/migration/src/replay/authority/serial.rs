//! The identity of a restriction or removal (rule 24).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{DispatcherId, Serial, TrainId};

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DispatcherSession {
    pub dispatcher: DispatcherId,
    pub generation: u16,
    pub number: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Creation {
    pub serial: Serial,
    pub time_ms: u64,
    pub session: Option<DispatcherSession>,
    pub is_reused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    pub train: TrainId,
    pub creation: Creation,
}
