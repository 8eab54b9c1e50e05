//! The dispatcher commands that execution handles itself, outside the movement-authority rules.

use crate::replay::authority::{
    BlockId, Detection, Encoding, MAX_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionId, TrainId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_change::{Change, Link, SignedLink};
use vumara_protocol::DeviceId;

pub const CHANGE_PART_BYTES: usize = 15 << 10;
pub const DEVICE_PAGE_LENGTH: usize = 1_000;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClusterCommand {
    ProposeChange {
        byte_count: u32,
        offset: u32,
        bytes: Vec<u8>,
    } = 128,
    ShowConfiguration = 129,
    ReadChange {
        number: u32,
        offset: u32,
    } = 131,
    ListDevices {
        first_device: DeviceId,
    } = 132,
    CheckClosure {
        id: RestrictionId,
    } = 134,
    ProposeCheckedChange {
        byte_count: u32,
        offset: u32,
        bytes: Vec<u8>,
        checks: ChangeChecks,
    } = 135,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeChecks {
    pub next_serial_number: Option<u64>,
    pub has_fence_record: bool,
    pub first_stop_id: Option<RestrictionId>,
}

impl ChangeChecks {
    pub fn list_stops(&self, change: &Change) -> Vec<(RestrictionId, Restriction)> {
        let Some(RestrictionId(first_id)) = self.first_stop_id else {
            return Vec::new();
        };
        let block_count = change.amendment.device_counts[0];
        let first_block = block_count.saturating_sub(change.layout.added_blocks.len() as u32);
        let added_blocks = Vec::from_iter((first_block..block_count).map(BlockId));
        let create_stop = |(index, blocks): (u32, &[BlockId])| {
            let (id, blocks) = (RestrictionId(first_id.wrapping_add(index)), blocks.to_vec());
            (id, Restriction::StopBlocks { blocks })
        };
        let parts = added_blocks.chunks(MAX_RESTRICTION_BLOCK_COUNT);
        (0..).zip(parts).map(create_stop).collect()
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClusterReply {
    Refused(ChangeRefusal) = 128,
    PartStored = 129,
    AwaitingConfirmation = 130,
    Pending {
        link: Link,
    } = 131,
    Current {
        link: Link,
    } = 132,
    Published {
        number: u32,
    } = 133,
    ChangePart {
        byte_count: u32,
        signed_link: SignedLink,
        bytes: Vec<u8>,
    } = 134,
    Devices {
        entries: Vec<DeviceSummary>,
        next_device: Option<DeviceId>,
    } = 135,
    AppliedChangePart {
        byte_count: u32,
        bytes: Vec<u8>,
    } = 136,
    Closure {
        track: TrackState,
        blocks: Vec<BlockId>,
    } = 137,
}

impl Encoding for ClusterCommand {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for ClusterReply {
    const MAX_BYTE_COUNT: usize = 20_000;
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceSummary {
    pub device: DeviceId,
    pub generation: u16,
    pub session: u32,
    pub last_input_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChangeRefusal {
    TooLarge,
    UnexpectedPart,
    TooManyProposals,
    Malformed,
    WrongCluster,
    Outdated { number: u32 },
    Unpublished { number: u32 },
    InvalidParameters,
    RemovalWaitTooShort { minimum_ms: u64 },
    InvalidRoster,
    InvalidReplica,
    InvalidLayout,
    BlockNotClosed { block: BlockId },
    BlockHeld { block: BlockId, holder: TrainId },
    RestrictionTooLarge { id: RestrictionId },
    QuotaExceeded,
    InvalidCertificate,
    UnknownChange,
    UnknownClosure,
    RemovedTrackRestricted { id: RestrictionId, block: BlockId },
    DuplicateTrack { block: BlockId },
    TooManyOverlappingLinks,
    TooManyInheritedBlocks,
    GuestDispatcher,
    InvalidUpgrade,
    InvalidController { block: BlockId },
    MissingController { block: BlockId },
    InvalidControlStart,
    UndeclaredSwitch { block: BlockId },
    UnseenRestriction { id: RestrictionId, block: BlockId },
    StopUnavailable,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TrackState {
    Held { block: BlockId },
    Occupied { block: BlockId },
    Unknown { block: BlockId },
    Clear,
    Retired,
}

impl TrackState {
    pub fn evaluate(blocks: impl IntoIterator<Item = (BlockId, bool, Detection)>) -> Self {
        let states = blocks
            .into_iter()
            .map(|(block, has_holder, detection)| match detection {
                _ if has_holder => Self::Held { block },
                Detection::Occupied => Self::Occupied { block },
                Detection::Unknown => Self::Unknown { block },
                Detection::Clear => Self::Clear,
            });
        states.min().unwrap_or(Self::Retired)
    }
}
