//! The dispatcher commands that execution handles itself, outside the movement-authority rules.

use super::{Link, SignedLink, TrackState};
use crate::authority::{BlockId, Encoding, RestrictionId, RulesVersion, TrainId};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_protocol::{AnswerCertificate, DeviceId};

/// The bytes of an encoded change in one command or reply.
pub const CHANGE_PART_BYTES: usize = 15 << 10;
/// The most entries in [`ClusterReply::Devices`].
pub const DEVICE_PAGE_LENGTH: usize = 1_000;

/// A command about the cluster itself. It executes after all other inputs of its batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClusterCommand {
    /// Appends `bytes` at `offset` of the sender's proposal, an encoded change of `byte_count`
    /// bytes. Offset 0 starts a new one. It takes effect once two dispatchers' proposals are equal.
    ProposeChange {
        byte_count: u32,
        offset: u32,
        bytes: Vec<u8>,
    } = 128,
    /// Reads the newest link.
    ShowConfiguration = 129,
    /// Stores the certificate of a [`ClusterReply::Current`], which makes that link public.
    PublishLink { certificate: AnswerCertificate } = 130,
    /// Reads a part of the published change that led to configuration `number`.
    ReadChange { number: u32, offset: u32 } = 131,
    /// Reads one page of the devices whose identifiers are at least `first_device`.
    ListDevices { first_device: DeviceId } = 132,
    /// Like [`Self::ReadChange`], but also for a change that is applied and not yet published.
    ReadAppliedChange { number: u32, offset: u32 } = 133,
    /// Judges every live block of closure `id` in one state, each like a `ShowBlock`.
    CheckClosure { id: RestrictionId } = 134,
}

impl ClusterCommand {
    /// Returns the first rules that execute this command. Earlier ones ignore it, also in a replay.
    pub fn get_first_version(&self) -> RulesVersion {
        match self {
            Self::ReadAppliedChange { .. } | Self::CheckClosure { .. } => RulesVersion::V3,
            _ => RulesVersion::V2,
        }
    }
}

/// The reply to a [`ClusterCommand`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClusterReply {
    /// The configuration is unchanged.
    Refused(ChangeRefusal) = 128,
    /// The part is stored, and the proposal needs more.
    PartStored = 129,
    /// The change takes effect if another dispatcher proposes it within `confirmation_window_ms`.
    AwaitingConfirmation = 130,
    /// The change is applied, and the tick of `link` is still ahead.
    Pending { link: Link } = 131,
    /// The change is in force, and this reply's certificate proves it.
    Current { link: Link } = 132,
    /// Every link up to configuration `number` has a certificate, and there is no later one.
    Published { number: u32 } = 133,
    /// A part of an encoded change of `byte_count` bytes, and the certificate of its link.
    ChangePart {
        byte_count: u32,
        signed_link: SignedLink,
        bytes: Vec<u8>,
    } = 134,
    /// One page of devices, and the first identifier of the next page if there is one.
    Devices {
        entries: Vec<DeviceSummary>,
        next_device: Option<DeviceId>,
    } = 135,
    /// A part of an encoded change of `byte_count` bytes.
    AppliedChangePart { byte_count: u32, bytes: Vec<u8> } = 136,
    /// The state of a closure's live `blocks` at the end of this reply's batch.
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

/// What the cluster knows of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceSummary {
    /// The device.
    pub device: DeviceId,
    /// The generation of the keys that it must use.
    pub generation: u16,
    /// Its session, or 0 if this generation has opened none.
    pub session: u32,
    /// The batch time of its last executed input, or 0 without a session.
    pub last_input_ms: u64,
}

/// Why a [`ClusterCommand`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
}
