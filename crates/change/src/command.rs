//! The dispatcher commands that execution handles itself, outside the movement-authority rules.

use crate::{Change, Link, SignedLink, TrackState};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vumara_authority::{
    BlockId, ChangeConflict, Encoding, Layout, MAX_RESTRICTION_BLOCK_COUNT, Restriction,
    RestrictionId, TrainId,
};
use vumara_protocol::{AnswerCertificate, DeviceId, MAX_COMMAND_BYTES};

/// The bytes of an encoded change in one command or reply.
pub const CHANGE_PART_BYTES: usize = 15 << 10;
/// The most entries in [`ClusterReply::Devices`].
pub const DEVICE_PAGE_LENGTH: usize = 1_000;

/// Returns whether the `payload` of a command, or of its reply, belongs to this module's types.
/// The tags of the movement-authority rules are all below 128.
pub fn is_cluster_payload(payload: &[u8]) -> bool {
    payload.first().is_some_and(|&tag| tag >= 128)
}

/// A command about the cluster itself. It executes after all other inputs of its batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ClusterCommand {
    /// Appends `bytes` at `offset` of the sender's proposal, an encoded [`Change`] of `byte_count`
    /// bytes. Offset 0 starts a new one. It takes effect once two dispatchers' proposals are equal.
    ProposeChange {
        byte_count: u32,
        offset: u32,
        #[serde(skip)]
        bytes: Vec<u8>,
    } = 128,
    /// Reads the newest link.
    ShowConfiguration = 129,
    /// Reads a part of the applied change that led to configuration `number`.
    ReadChange { number: u32, offset: u32 } = 131,
    /// Reads one page of the devices whose identifiers are at least `first_device`.
    ListDevices { first_device: DeviceId } = 132,
    /// Judges every live block of closure `id` in one state, each like a `ShowBlock`.
    CheckClosure { id: RestrictionId } = 134,
    /// Acts as `ProposeChange`. If it confirms the change, the replicas also judge `checks`.
    ProposeCheckedChange {
        byte_count: u32,
        offset: u32,
        #[serde(skip)]
        bytes: Vec<u8>,
        checks: ChangeChecks,
    } = 135,
}

/// What the confirming console has checked, and the replicas cannot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct ChangeChecks {
    /// The dispatcher has seen the restrictions whose serials have lower numbers. The change is refused
    /// if another covers track that it removes.
    pub next_serial_number: Option<u64>,
    /// Whether a later recovery knows the change's time limits. Otherwise it is refused if they need a
    /// longer fence than all earlier ones.
    pub has_fence_record: bool,
    /// The console has yet to check the added blocks against other areas. With the change, the replicas
    /// impose [`Self::list_stops`] as the dispatcher's own, which stay if the console fails.
    pub first_stop_id: Option<RestrictionId>,
}

impl ChangeChecks {
    /// Returns the stops on the blocks that `change` adds, with consecutive identifiers.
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

impl ClusterCommand {
    /// Returns this command with `checks` if it is a proposal, and they are not the default.
    pub fn with_checks(self, checks: ChangeChecks) -> Self {
        match self {
            Self::ProposeChange {
                byte_count,
                offset,
                bytes,
            } if checks != ChangeChecks::default() => Self::ProposeCheckedChange {
                byte_count,
                offset,
                bytes,
                checks,
            },
            command => command,
        }
    }

    /// The inverse of [`Self::with_checks`].
    pub fn split_checks(self) -> (Self, ChangeChecks) {
        match self {
            Self::ProposeCheckedChange {
                byte_count,
                offset,
                bytes,
                checks,
            } => (
                Self::ProposeChange {
                    byte_count,
                    offset,
                    bytes,
                },
                checks,
            ),
            command => (command, ChangeChecks::default()),
        }
    }

    /// Returns whether it is a part of a proposal. All other commands are queries.
    pub fn is_proposal(&self) -> bool {
        matches!(
            self,
            Self::ProposeChange { .. } | Self::ProposeCheckedChange { .. }
        )
    }

    /// Returns the commands that propose `change`, in order.
    pub fn split_change(change: &Change) -> Vec<Self> {
        let bytes = change.encode();
        let offsets = (0..).step_by(CHANGE_PART_BYTES);
        let create_command = |(offset, part): (u32, &[u8])| Self::ProposeChange {
            byte_count: bytes.len().try_into().unwrap_or(u32::MAX),
            offset,
            bytes: part.to_vec(),
        };
        (offsets
            .zip(bytes.chunks(CHANGE_PART_BYTES))
            .map(create_command))
        .collect()
    }
}

/// A command that only stored batches of versions 2 and 3 have.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum StoredClusterCommand {
    /// A console's publication of a link.
    PublishLink { certificate: AnswerCertificate } = 130,
    /// Now part of [`ClusterCommand::ReadChange`].
    ReadAppliedChange { number: u32, offset: u32 } = 133,
}

impl Encoding for StoredClusterCommand {
    const MAX_BYTE_COUNT: usize = MAX_COMMAND_BYTES;
}

/// The reply to a [`ClusterCommand`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ClusterReply {
    /// The configuration is unchanged.
    Refused(ChangeRefusal) = 128,
    /// The part is stored, and the proposal needs more.
    PartStored = 129,
    /// The change takes effect if another dispatcher proposes it within `confirmation_window_ms`.
    AwaitingConfirmation = 130,
    /// The change is applied, and the tick of `link` is still ahead.
    Pending { link: Link } = 131,
    /// The change is in force. A certificate of this reply proves it.
    Current { link: Link } = 132,
    /// Every link up to configuration `number` has a certificate, and there is no later one.
    Published { number: u32 } = 133,
    /// A part of an encoded change of `byte_count` bytes, and the certificate of its link.
    ChangePart {
        byte_count: u32,
        #[serde(skip)]
        signed_link: SignedLink,
        #[serde(skip)]
        bytes: Vec<u8>,
    } = 134,
    /// One page of devices, and the first identifier of the next page if there is one.
    Devices {
        entries: Vec<DeviceSummary>,
        next_device: Option<DeviceId>,
    } = 135,
    /// The same while the replicas have not yet signed the link, for which no stop may wait.
    AppliedChangePart {
        byte_count: u32,
        #[serde(skip)]
        bytes: Vec<u8>,
    } = 136,
    /// The state of a closure's live `blocks` at the end of this reply's batch.
    Closure {
        track: TrackState,
        blocks: Vec<BlockId>,
    } = 137,
}

impl Encoding for ClusterCommand {
    const MAX_BYTE_COUNT: usize = MAX_COMMAND_BYTES;
}

impl Encoding for ClusterReply {
    const MAX_BYTE_COUNT: usize = 20_000;
}

/// What the cluster knows of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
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
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ChangeRefusal {
    #[error("the change exceeds max_byte_count={}", crate::MAX_CHANGE_BYTES)]
    TooLarge,
    #[error("the part does not continue the sender's proposal, which may have expired")]
    UnexpectedPart,
    #[error("too many dispatchers have a proposal; retry when one has expired")]
    TooManyProposals,
    #[error("the change cannot be decoded")]
    Malformed,
    #[error("the change was prepared for another cluster")]
    WrongCluster,
    #[error("the change does not follow configuration_number={number}; prepare it again")]
    Outdated { number: u32 },
    #[error("the replicas are still activating configuration_number={number}")]
    Unpublished { number: u32 },
    #[error(
        "a parameter is outside its range, or time limits rise that no provisioning file records"
    )]
    InvalidParameters,
    #[error(
        "removal_wait_ms must be at least {minimum_ms}, because a train may still use an earlier \
         permission_lifetime_ms"
    )]
    RemovalWaitTooShort { minimum_ms: u64 },
    #[error(
        "a device count shrinks or exceeds its limit, sensor_count is not block_count, or a guest or controller is no added dispatcher"
    )]
    InvalidRoster,
    #[error("the replica's implementation is unknown, or its key is invalid or was used before")]
    InvalidReplica,
    #[error("the layout's difference is invalid, or does not lead to its layout_digest")]
    InvalidLayout,
    #[error("block={} would be retired, but no closure covers it", block.0)]
    BlockNotClosed { block: BlockId },
    #[error("block={} would be retired, but train={} holds it", block.0, holder.0)]
    BlockHeld { block: BlockId, holder: TrainId },
    #[error(
        "restriction={} would cover more than {} blocks; lift it, after imposing it again in parts",
        id.0,
        vumara_authority::MAX_STORED_RESTRICTION_BLOCK_COUNT
    )]
    RestrictionTooLarge { id: RestrictionId },
    #[error("a dispatcher has more restrictions or proposals than the new quota allows")]
    QuotaExceeded,
    /// Only in stored answers of versions 2 and 3.
    #[error("the certificate does not prove the newest link under the previous keys")]
    InvalidCertificate,
    #[error("no published change has this number")]
    UnknownChange,
    #[error("no closure has this identifier")]
    UnknownClosure,
    #[error(
        "restriction={} covers the removed block={}, and the change adds blocks without a succession \
         for it; state one with `change prepare --successors`, or lift the restriction",
        id.0,
        block.0
    )]
    RemovedTrackRestricted { id: RestrictionId, block: BlockId },
    // These two occur only in audit logs and certificates of earlier versions.
    #[error("new track would lie on the track of block={}", block.0)]
    DuplicateTrack { block: BlockId },
    #[error("too many links overlap")]
    TooManyOverlappingLinks,
    #[error(
        "the restrictions of the retired blocks would inherit or lose over max_inherited_block_count={} \
         blocks in all; divide the change, or combine restrictions",
        vumara_authority::MAX_INHERITED_BLOCK_COUNT
    )]
    TooManyInheritedBlocks,
    #[error("the dispatcher is a guest in this area, and can neither propose nor confirm a change")]
    GuestDispatcher,
    #[error("an upgrade needs valid trial statements of 5 replicas, and may change nothing else")]
    InvalidUpgrade,
    #[error(
        "block={} must have from 1 to {} switches, and no other controller",
        block.0,
        vumara_authority::MAX_CONTROLLED_SWITCH_COUNT
    )]
    InvalidController { block: BlockId },
    #[error("block={} has switches, so it needs a controller under switch control", block.0)]
    MissingController { block: BlockId },
    #[error("switch control is already on, or the layout has no switches")]
    InvalidControlStart,
    #[error(
        "block={} has two links that share a boundary, so under switch control the layout must list its switches",
        block.0
    )]
    UndeclaredSwitch { block: BlockId },
    #[error(
        "restriction={} was imposed on the removed block={} after the console's check; confirm the change again",
        id.0,
        block.0
    )]
    UnseenRestriction { id: RestrictionId, block: BlockId },
    #[error(
        "the stop on the added blocks would exceed max_restrictions_per_dispatcher, or its identifier is \
         in use; lift a restriction, or confirm the change again"
    )]
    StopUnavailable,
}

impl ChangeRefusal {
    /// Returns the message, with the name in `layout` of a block whose switches or controller it concerns.
    pub fn describe_in(&self, layout: &Layout) -> String {
        match *self {
            Self::InvalidController { block }
            | Self::MissingController { block }
            | Self::UndeclaredSwitch { block }
                if layout.contains_block(block) =>
            {
                format!("{self} (block={block} is {:?})", layout.block_name(block))
            }
            _ => self.to_string(),
        }
    }
}

impl From<ChangeConflict> for ChangeRefusal {
    fn from(conflict: ChangeConflict) -> Self {
        match conflict {
            ChangeConflict::BlockNotClosed { block } => Self::BlockNotClosed { block },
            ChangeConflict::BlockHeld { block, holder } => Self::BlockHeld { block, holder },
            ChangeConflict::TooManyInheritedBlocks => Self::TooManyInheritedBlocks,
            ChangeConflict::RestrictionTooLarge { id } => Self::RestrictionTooLarge { id },
            ChangeConflict::QuotaExceeded => Self::QuotaExceeded,
        }
    }
}
