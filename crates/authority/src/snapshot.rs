//! The canonical state, which every implementation imports and exports.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, ClaimKind, Command, Configuration, Creation, DispatcherId, Holder, Layout, Removal,
    Restriction, RestrictionId, SegmentId, Serial, Succession, SwitchRecord, Ticket, TrainId,
    Withholding, YieldOrder,
};

/// The whole state. Whatever can no longer affect a reply is omitted, so that equal states have
/// equal bytes regardless of when an implementation discards expired data.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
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
    /// The earliest timestamp of a command that may propose or confirm.
    pub min_command_ms: u64,
    /// The serial of the next restriction, removal or switch command.
    pub next_serial: Serial,
    /// The low 16 bits of every lifted identifier, ascending.
    pub lifted_buckets: Vec<u16>,
    /// The last removal of each train that has had one, by ascending train.
    pub removals: Vec<Removal>,
    /// The unexpired withholdings, by ascending block.
    pub withholdings: Vec<Withholding>,
    /// The number of the next ticket.
    pub ticket_count: u64,
    /// The unexpired tickets, by ascending train.
    pub tickets: Vec<Ticket>,
    /// All yield orders, by ascending train.
    pub yield_orders: Vec<YieldOrder>,
    /// One per retired block, ascending.
    pub successions: Vec<Succession>,
    /// That of the last recovery, or 0.
    pub fence_duration_ms: u64,
    /// All fences, by ascending block.
    pub fences: Vec<Fence>,
    /// The records that are not empty, by ascending block.
    pub switches: Vec<SwitchRecord>,
    /// The held blocks whose passage and permit a `Release` can keep (rule 29), ascending.
    pub restorable_blocks: Vec<BlockId>,
    /// The trains without an accepted request since a recovery that may have lost answers, ascending.
    pub unconfirmed_trains: Vec<TrainId>,
}

impl Snapshot {
    /// Returns the state of a new cluster: time 0, no reports and no registered trains.
    pub fn genesis(configuration: &Configuration) -> Self {
        Self {
            blocks: vec![BlockRecord::Silent; configuration.layout.block_count() as usize],
            trains: vec![TrainRecord::default(); configuration.train_count as usize],
            ..Self::default()
        }
    }

    /// Returns whether a change has retired `block`.
    pub fn is_retired(&self, block: BlockId) -> bool {
        (self
            .successions
            .binary_search_by_key(&block, |it| it.retired))
        .is_ok()
    }

    /// Returns the last removal of `train`, if it has had one.
    pub fn find_removal(&self, train: TrainId) -> Option<&Removal> {
        let index = self.removals.binary_search_by_key(&train, |it| it.train);
        Some(&self.removals[index.ok()?])
    }

    /// Returns the name of `train`, if it has one.
    pub fn find_name(&self, train: TrainId) -> Option<&str> {
        let index = self
            .names
            .binary_search_by_key(&train, |record| record.train);
        Some(&self.names[index.ok()?].name)
    }

    /// Returns the reason of restriction `id`, if it has one.
    pub fn find_reason(&self, id: RestrictionId) -> Option<&str> {
        let index = self.reasons.binary_search_by_key(&id, |record| record.id);
        Some(&self.reasons[index.ok()?].reason)
    }

    /// Returns each block's holder: the train that holds it, or else for which it is reserved or withheld.
    pub fn list_holders(&self, layout: &Layout) -> Vec<Option<Holder>> {
        let mut holders = vec![None; self.blocks.len()];
        for withholding in &self.withholdings {
            holders[withholding.block.index()] = Some(Holder {
                train: withholding.train,
                claim: Some(ClaimKind::Withheld),
            });
        }
        for passage in self.passages.iter().filter(|passage| passage.is_handover) {
            holders[passage.block.index()] = Some(Holder {
                train: passage.train,
                claim: Some(ClaimKind::Reserved),
            });
        }
        for (train, record) in (0..).map(TrainId).zip(&self.trains) {
            for &segment in &record.path {
                holders[layout.segment_block(segment).index()] =
                    Some(Holder { train, claim: None });
            }
        }
        holders
    }
}

/// A block's newest report.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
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
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Release {
    /// The released block.
    pub block: BlockId,
    /// The batch time of the release.
    pub released_at_ms: u64,
}

/// A block that an earlier epoch may still permit to a train, so that it is never clear (rule 28).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Fence {
    /// The block.
    pub block: BlockId,
    /// The time after which a report ends the fence, or `None` until the sensor's first report.
    pub ends_at_ms: Option<u64>,
}

/// A train's state.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct TrainRecord {
    /// The progress of the train's removal.
    pub status: TrainStatus,
    /// The held segments from the rear forward. Empty if the train is not registered.
    pub path: Vec<SegmentId>,
    /// The blocks of the on-sight permit, in ascending order.
    pub permit: Vec<BlockId>,
}

/// The progress of a train's removal.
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
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RestrictionRecord {
    /// Its identifier.
    pub id: RestrictionId,
    /// The dispatcher that imposed it, or [`crate::Recovery::OWNER`].
    pub owner: DispatcherId,
    /// What it restricts.
    pub restriction: Restriction,
    /// Its serial, and when it was imposed.
    pub creation: Creation,
}

impl RestrictionRecord {
    /// Returns this record without the blocks that `other` covers.
    #[must_use]
    pub fn subtract_blocks(&self, other: &Self) -> Self {
        use Restriction::{Closure, SpeedLimit, StopBlocks};
        let mut difference = self.clone();
        if let Closure { blocks } | StopBlocks { blocks } | SpeedLimit { blocks, .. } =
            &mut difference.restriction
            && let Closure { blocks: covered }
            | StopBlocks { blocks: covered }
            | SpeedLimit {
                blocks: covered, ..
            } = &other.restriction
        {
            let mut covered = covered.iter().peekable();
            blocks.retain(|block| {
                while covered.next_if(|other| *other < block).is_some() {}
                covered.peek() != Some(&block)
            });
        }
        difference
    }
}

/// A command that waits for a second dispatcher.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proposal {
    /// The dispatcher that sent it.
    pub dispatcher: DispatcherId,
    /// The command.
    pub command: Command,
    /// The last time at which it can be confirmed.
    pub expires_at_ms: u64,
}

/// One train's permission to take one block on sight, whatever its detection.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NameRecord {
    /// The train.
    pub train: TrainId,
    /// Its name.
    pub name: String,
}

/// A restriction's reason.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReasonRecord {
    /// The restriction.
    pub id: RestrictionId,
    /// Its reason.
    pub reason: String,
}
