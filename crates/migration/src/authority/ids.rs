//! Identifiers of devices and restrictions.

use borsh::{BorshDeserialize, BorshSerialize};

use super::BlockId;

/// A train's index among the trains.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TrainId(pub u32);

/// A dispatcher's index among the dispatchers.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct DispatcherId(pub u32);

/// The identifier of a closure, stop or speed limit, chosen by the dispatcher that imposes it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RestrictionId(pub u32);

/// Any device that has keys.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Device {
    /// The sensor of a block.
    Sensor(BlockId),
    /// A train.
    Train(TrainId),
    /// A dispatcher console.
    Dispatcher(DispatcherId),
}
