//! What a block's switch controller sends and receives, and the stored state (rules 31 to 34).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, Serial, SwitchPosition};

pub const CLAMP_SPEED_KMH: u16 = 20;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SwitchDetection {
    Position(u16),
    Undetected,
    Trailed,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SwitchReport {
    pub detections: Vec<SwitchDetection>,
    pub executed_serial: Option<Serial>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SwitchReportHeader {
    pub block: BlockId,
    pub timestamp_ms: u64,
    pub detection_timestamp_ms: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SwitchCommand {
    pub serial: Serial,
    pub positions: Vec<SwitchPosition>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SwitchReply {
    Idle,
    Execute(SwitchCommand),
    Deferred,
    Mismatch,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SwitchObservation {
    pub date_ms: u64,
    pub detections: Vec<SwitchDetection>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SwitchRecord {
    pub block: BlockId,
    pub observation: Option<SwitchObservation>,
    pub command: Option<SwitchCommand>,
    pub clamps: Vec<SwitchPosition>,
}

impl SwitchRecord {
    pub fn new(block: BlockId) -> Self {
        Self {
            block,
            observation: None,
            command: None,
            clamps: Vec::new(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ControllerPayload {
    pub observation_height: u64,
    pub report: SwitchReport,
}
