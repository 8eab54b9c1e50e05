//! The canonical state, which every implementation imports and exports.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BlockId, Command, Creation, DispatcherId, Removal, Restriction, RestrictionId, SegmentId,
    Serial, Succession, SwitchRecord, Ticket, TrainId, Version, Withholding, YieldOrder,
};

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    pub batch_time_ms: u64,
    pub counted_time_ms: u64,
    pub blocks: Vec<BlockRecord>,
    pub releases: Vec<Release>,
    pub trains: Vec<TrainRecord>,
    pub restrictions: Vec<RestrictionRecord>,
    pub proposals: Vec<Proposal>,
    pub passages: Vec<Passage>,
    pub names: Vec<NameRecord>,
    pub reasons: Vec<ReasonRecord>,
    pub min_command_ms: u64,
    pub next_serial: Serial,
    pub lifted_buckets: Vec<u16>,
    pub removals: Vec<Removal>,
    pub withholdings: Vec<Withholding>,
    pub ticket_count: u64,
    pub tickets: Vec<Ticket>,
    pub yield_orders: Vec<YieldOrder>,
    pub successions: Vec<Succession>,
    pub fence_duration_ms: u64,
    pub fences: Vec<Fence>,
    pub switches: Vec<SwitchRecord>,
    /// This and the next field are new in version 5, and [`Self::encode`] appends them.
    #[borsh(skip)]
    pub restorable_blocks: Vec<BlockId>,
    #[borsh(skip)]
    pub unconfirmed_trains: Vec<TrainId>,
}

impl Snapshot {
    pub fn encode(&self, version: Version, output: &mut Vec<u8>) -> std::io::Result<()> {
        self.serialize(output)?;
        if version >= Version::V5 {
            (&self.restorable_blocks, &self.unconfirmed_trains).serialize(output)?;
        }
        Ok(())
    }

    /// Decodes all of `bytes`.
    pub fn decode(version: Version, mut bytes: &[u8]) -> std::io::Result<Self> {
        let mut snapshot = Self::deserialize(&mut bytes)?;
        if version >= Version::V5 {
            snapshot.restorable_blocks = Vec::deserialize(&mut bytes)?;
            snapshot.unconfirmed_trains = Vec::deserialize(&mut bytes)?;
        }
        borsh::from_slice(bytes).map(|()| snapshot)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockRecord {
    Silent,
    Clear { age_ms: u16 },
    Occupied,
    Disturbed,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub block: BlockId,
    pub released_at_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    pub block: BlockId,
    pub ends_at_ms: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainRecord {
    pub status: TrainStatus,
    pub path: Vec<SegmentId>,
    pub permit: Vec<BlockId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TrainStatus {
    #[default]
    Active,
    Removing {
        since_counted_ms: u64,
    },
    Removed,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestrictionRecord {
    pub id: RestrictionId,
    pub owner: DispatcherId,
    pub restriction: Restriction,
    pub creation: Creation,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub dispatcher: DispatcherId,
    pub command: Command,
    pub expires_at_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Passage {
    pub train: TrainId,
    pub block: BlockId,
    pub speed_kmh: u16,
    pub closure: Option<RestrictionId>,
    pub is_handover: bool,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NameRecord {
    pub train: TrainId,
    pub name: String,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReasonRecord {
    pub id: RestrictionId,
    pub reason: String,
}
