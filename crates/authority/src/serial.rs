//! The identity of a restriction or removal (rule 24).

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{DispatcherId, TrainId};

/// Names one restriction, removal or switch command for the life of a cluster. Its text form is `EPOCH.NUMBER`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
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
pub struct Serial {
    /// The epoch of the last recovery before the creation, or 0.
    pub epoch: u32,
    /// The count of earlier serials.
    pub number: u64,
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.number)
    }
}

/// A text that is not a [`Serial`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("serial={0:?} must have the form EPOCH.NUMBER, such as 0.17")]
pub struct ParseSerialError(String);

impl FromStr for Serial {
    type Err = ParseSerialError;

    fn from_str(text: &str) -> Result<Self, ParseSerialError> {
        let parse_fields = || {
            let (epoch, number) = text.split_once('.')?;
            Some(Self {
                epoch: epoch.parse().ok()?,
                number: number.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| ParseSerialError(text.into()))
    }
}

/// The session in which a command was sent.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DispatcherSession {
    /// The sender.
    pub dispatcher: DispatcherId,
    /// The generation of its keys.
    pub generation: u16,
    /// The session's number in that generation.
    pub number: u32,
}

/// The facts by which a command is matched with a restriction or removal.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Creation {
    /// The object's serial.
    pub serial: Serial,
    /// The batch time of the creation.
    pub time_ms: u64,
    /// The session of the command that took effect, or `None` for a recovery.
    pub session: Option<DispatcherSession>,
    /// Whether an earlier object may have had the same identifier.
    pub is_reused: bool,
}

/// The last removal of a train, which stays recorded after a reinstatement.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Removal {
    /// The train.
    pub train: TrainId,
    /// The removal's creation.
    pub creation: Creation,
}
