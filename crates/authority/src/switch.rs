//! What a block's switch controller sends and receives, and the stored state (rules 31 to 34).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Serial, SwitchPosition};

/// The speed ceiling of a segment that needs a clamped switch.
pub const CLAMP_SPEED_KMH: u16 = 20;

/// What a controller detects at one switch.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum SwitchDetection {
    /// It is at rest and locked in the position with this index.
    Position(u16),
    /// It is moving, is jammed or has lost its detection.
    Undetected,
    /// A vehicle has forced it open.
    Trailed,
}

/// A controller's input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwitchReport {
    /// One for each switch of the block, observed after `executed_serial` had ended.
    pub detections: Vec<SwitchDetection>,
    /// The last command that this process has begun, once all movements have ended, even by a failure.
    pub executed_serial: Option<Serial>,
}

/// The sender and the dates of a [`SwitchReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SwitchReportHeader {
    /// The block, which identifies the controller.
    pub block: BlockId,
    /// The date of the observation, as of a sensor's report.
    pub timestamp_ms: u64,
    /// The timestamp of a request, at which the block's detection is judged.
    pub detection_timestamp_ms: u64,
}

/// An order to a controller.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwitchCommand {
    /// It is above that of every earlier command.
    pub serial: Serial,
    /// By ascending switch. If there are none, the controller only waits for its movements to end.
    pub positions: Vec<SwitchPosition>,
}

/// The answer to a [`SwitchReport`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SwitchReply {
    /// No command is pending.
    Idle,
    /// The controller must execute this command.
    Execute(SwitchCommand),
    /// A command is pending, but no switch may move now.
    Deferred,
    /// The detections do not fit the block's switches.
    Mismatch,
}

/// A controller's newest detections.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwitchObservation {
    /// The logical time of the observation.
    pub date_ms: u64,
    /// One for each switch of the block.
    pub detections: Vec<SwitchDetection>,
}

/// The state of one block's switches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwitchRecord {
    /// The block.
    pub block: BlockId,
    /// Absent once it is older than `report_max_age_ms`.
    pub observation: Option<SwitchObservation>,
    /// The pending command.
    pub command: Option<SwitchCommand>,
    /// The positions in which switches are clamped, by ascending switch.
    pub clamps: Vec<SwitchPosition>,
}

impl SwitchRecord {
    /// Returns the record of a block that a snapshot omits.
    pub fn new(block: BlockId) -> Self {
        Self {
            block,
            observation: None,
            command: None,
            clamps: Vec::new(),
        }
    }
}
