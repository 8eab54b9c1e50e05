//! The canonical state, which every implementation imports and exports.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, Command, DispatcherId, Restriction, RestrictionId, SegmentId, TrainId};

/// The whole state. Whatever can no longer affect a reply is omitted, so that equal states have
/// equal bytes regardless of when an implementation discards expired data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The newest batch time.
    pub batch_time_ms: u64,
    /// Batch time in which each batch counts for at most `max_batch_step_ms`.
    pub counted_time_ms: u64,
    /// One record per block, by identifier.
    pub blocks: Vec<BlockRecord>,
    /// Each block's last release, if it is at most `report_max_age_ms` old, by ascending block.
    pub releases: Vec<Release>,
    /// One record per train, by identifier.
    pub trains: Vec<TrainRecord>,
    /// All restrictions, by ascending identifier.
    pub restrictions: Vec<RestrictionRecord>,
    /// The unexpired proposals, by ascending `(dispatcher, command)`.
    pub proposals: Vec<Proposal>,
    /// All passages, by ascending `(train, block)`.
    pub passages: Vec<Passage>,
    /// The names that are not empty, by ascending train.
    pub names: Vec<NameRecord>,
    /// The reasons that are not empty, by ascending identifier.
    pub reasons: Vec<ReasonRecord>,
}

/// A block's newest report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockRecord {
    /// No report, or a clear one that is older than `report_max_age_ms`.
    Silent,
    /// A clear report dated `batch_time_ms - age_ms`.
    Clear { age_ms: u16 },
    /// An occupied report.
    Occupied,
    /// A disturbed report, or a clear one that was too far ahead.
    Disturbed,
}

/// The last release of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// The released block.
    pub block: BlockId,
    /// The batch time of the release.
    pub released_at_ms: u64,
}

/// A train's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainRecord {
    /// The progress of the train's removal.
    pub status: TrainStatus,
    /// The held segments from the rear forward. Empty if the train is not registered.
    pub path: Vec<SegmentId>,
    /// The blocks of the on-sight permit, in ascending order.
    pub permit: Vec<BlockId>,
}

/// The progress of a train's removal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TrainStatus {
    /// The train's requests are executed.
    #[default]
    Active,
    /// The removal began at this value of `counted_time_ms`. The train still holds its blocks.
    Removing { since_counted_ms: u64 },
    /// The removal is complete.
    Removed,
}

/// A stored restriction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestrictionRecord {
    /// Its identifier.
    pub id: RestrictionId,
    /// The dispatcher that imposed it.
    pub owner: DispatcherId,
    /// What it restricts.
    pub restriction: Restriction,
}

/// A command that waits for a second dispatcher.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The dispatcher that sent it.
    pub dispatcher: DispatcherId,
    /// The command.
    pub command: Command,
    /// The last time at which it can be confirmed.
    pub expires_at_ms: u64,
}

/// One train's permission to take one block on sight, whatever its detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Passage {
    /// The permitted train.
    pub train: TrainId,
    /// The block.
    pub block: BlockId,
    /// The speed ceiling, which applies until the train releases the block.
    pub speed_kmh: u16,
    /// The closure that does not apply to this train on this block.
    pub closure: Option<RestrictionId>,
    /// Whether the block is reserved for `train` while no train holds it. False once it is in the
    /// path of `train`.
    pub is_handover: bool,
}

/// A train's name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NameRecord {
    /// The train.
    pub train: TrainId,
    /// Its name.
    pub name: String,
}

/// A restriction's reason.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReasonRecord {
    /// The restriction.
    pub id: RestrictionId,
    /// Its reason.
    pub reason: String,
}
