//! Identifiers of devices and restrictions.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::BlockId;

/// A train's index among the trains.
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
pub struct TrainId(pub u32);

impl TrainId {
    /// The holder in the obstacle that asks a train to give a block back (rule 26). No train has it.
    pub const RECALL: Self = Self(u32::MAX);
    /// The holder in the obstacle of a switch that is clamped in another position (rule 34).
    pub const CLAMP: Self = Self(u32::MAX - 1);
}

/// A dispatcher's index among the dispatchers.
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
pub struct DispatcherId(pub u32);

/// The identifier of a closure, stop or speed limit, chosen by the dispatcher that imposes it.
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
pub struct RestrictionId(pub u32);

/// Any device that has keys.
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
pub enum Device {
    /// The sensor of a block.
    Sensor(BlockId),
    /// A train.
    Train(TrainId),
    /// A dispatcher console.
    Dispatcher(DispatcherId),
    /// The controller of a block's switches.
    Controller(BlockId),
}
