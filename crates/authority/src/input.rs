//! What sensors, trains and dispatchers send.

use borsh::de::EnumExt;
use borsh::io::{self, ErrorKind, Read};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Device, RestrictionId, SegmentId, Serial, TrainId};

/// What a sensor says about its block.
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
pub enum SensorState {
    /// No vehicle is in the block.
    Clear,
    /// A vehicle is in the block.
    Occupied,
    /// The sensor cannot tell.
    Disturbed,
}

/// One sensor report.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Report {
    /// The block, which also identifies the sensor.
    pub block: BlockId,
    /// What the sensor detected.
    pub state: SensorState,
    /// The sensor's estimate of the batch time at detection.
    pub timestamp_ms: u64,
}

/// A train's whole intent. Paths run from the train's rear forward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Request {
    /// Takes the occupied blocks that the train stands on.
    Register { path: Vec<SegmentId> },
    /// Asks to hold exactly `path`. Bit `i` of `marks` (value `1 << i`) says that an extension may
    /// end with `path[i]`. An empty path deregisters.
    Move { path: Vec<SegmentId>, marks: u64 },
    /// A `Move` whose path may start at a border, and may leave and return at borders (rule 29).
    Enter { path: Vec<SegmentId>, marks: u64 },
    /// An `Enter` that takes no block, but queues for those up to its next mark.
    Claim { path: Vec<SegmentId>, marks: u64 },
    /// A `Claim` whose ticket delays no other train.
    Wait { path: Vec<SegmentId>, marks: u64 },
    /// An `Enter` without marks that never deregisters. A released block whose segment is in `unused`
    /// keeps its passage and stays in the permit.
    Release {
        path: Vec<SegmentId>,
        unused: Vec<SegmentId>,
    },
    /// Ends the train's journey, even if it holds nothing in this area.
    Deregister,
}

impl Request {
    /// Returns the segments that the request names.
    #[inline]
    pub fn get_path(&self) -> &[SegmentId] {
        match self {
            Self::Register { path }
            | Self::Move { path, .. }
            | Self::Enter { path, .. }
            | Self::Claim { path, .. }
            | Self::Wait { path, .. }
            | Self::Release { path, .. } => path,
            Self::Deregister => &[],
        }
    }

    /// Returns the marks, or `None` for a registration.
    #[inline]
    pub fn get_marks(&self) -> Option<u64> {
        match *self {
            Self::Register { .. } => None,
            Self::Move { marks, .. }
            | Self::Enter { marks, .. }
            | Self::Claim { marks, .. }
            | Self::Wait { marks, .. } => Some(marks),
            Self::Release { .. } | Self::Deregister => Some(0),
        }
    }

    /// Returns the segments that the request gives back unused.
    #[inline]
    pub fn get_unused_segments(&self) -> &[SegmentId] {
        match self {
            Self::Release { unused, .. } => unused,
            _ => &[],
        }
    }
}

/// A closure, stop or speed limit. Block lists are in strictly ascending order.
#[derive(
    Clone,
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
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Restriction {
    /// The blocks get no new grant.
    Closure { blocks: Vec<BlockId> },
    /// No train may move in or into the blocks.
    StopBlocks { blocks: Vec<BlockId> },
    /// One train must stop.
    StopTrain { train: TrainId },
    /// Every train must stop.
    StopAll,
    /// Limits the speed in the blocks. The lowest limit applies.
    SpeedLimit {
        blocks: Vec<BlockId>,
        speed_kmh: u16,
    },
}

/// A dispatcher's command or query. The derived order is the order of proposals in a snapshot.
#[derive(
    Clone,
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
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Command {
    /// Imposes a restriction under an unused identifier.
    Impose {
        id: RestrictionId,
        restriction: Restriction,
    },
    /// Lifts a restriction. Needs two dispatchers unless the sender imposed it.
    Lift { id: RestrictionId },
    /// Replaces a train's on-sight permit with these unknown blocks, in strictly ascending order.
    /// Blocks that the train holds stay in it. Needs two dispatchers.
    PermitOnSight {
        train: TrainId,
        blocks: Vec<BlockId>,
    },
    /// Deletes a train's on-sight permit and its passages outside its path.
    WithdrawOnSight { train: TrainId },
    /// Refuses all further requests of a train. Needs two dispatchers.
    BeginRemoval { train: TrainId },
    /// Confirms that the train has stopped, and releases its blocks. Needs two dispatchers.
    CompleteRemoval { train: TrainId },
    /// Cancels a removal, or lets a removed train register again. Needs two dispatchers.
    ReinstateTrain { train: TrainId },
    /// Raises a device's key generation. Needs two dispatchers.
    RevokeKeys { device: Device },
    /// Reads one page of the restrictions whose identifiers are at least `first_id`.
    ListRestrictions { first_id: RestrictionId },
    /// Reads one restriction with its blocks.
    ShowRestriction { id: RestrictionId },
    /// Reads a train's state.
    ShowTrain { train: TrainId },
    /// Reads a block's state.
    ShowBlock { block: BlockId },
    /// Lets a train take `blocks` once, on sight, whatever their detection and despite `closure`.
    /// With a `giver`, each block is reserved for `train` when the giver releases it. Needs two
    /// dispatchers.
    PermitPassage {
        train: TrainId,
        blocks: Vec<BlockId>,
        speed_kmh: u16,
        closure: Option<RestrictionId>,
        giver: Option<TrainId>,
    },
    /// Sets a train's unique name. An empty name deletes it.
    NameTrain { train: TrainId, name: String },
    /// Acts as `Impose`, and stores `reason` with the restriction.
    ImposeWithReason {
        id: RestrictionId,
        restriction: Restriction,
        reason: String,
    },
    /// Reads the page of `ListRestrictions` with each restriction's reason.
    ListReasons { first_id: RestrictionId },
    /// Reads one page of the trains whose identifiers are at least `first_train`.
    ListTrains { first_train: TrainId },
    /// Reads all passages of a train.
    ListPassages { train: TrainId },
    /// Reads one page of the commands that wait for a second dispatcher.
    ListProposals { first_index: u32 },
    /// Acts as `command`, but only on the restriction or removal with `serial`. `command` must be
    /// `Lift`, `CompleteRemoval`, `ReinstateTrain` or `PermitPassage`.
    WithSerial {
        serial: Serial,
        #[borsh(deserialize_with = "deserialize_wrapped_command")]
        command: Box<Command>,
    },
    /// Reads the page of `ListRestrictions` with each restriction's serial and reason.
    ListRestrictionDetails { first_id: RestrictionId },
    /// Reads a train's state with its removal's serial, its yield order and its position in the queue.
    ShowTrainDetails { train: TrainId },
    /// Keeps a train out of `block`, or asks it to give that back, until `leader` has taken it.
    Yield {
        train: TrainId,
        block: BlockId,
        leader: Option<TrainId>,
    },
    /// Deletes a train's yield order.
    WithdrawYield { train: TrainId },
    /// Moves a switch of a block that has no holder. Needs two dispatchers.
    MoveSwitch {
        block: BlockId,
        switch_index: u16,
        position_index: u16,
    },
    /// Declares that a switch is clamped in a position, or without one that it no longer is. Needs two
    /// dispatchers.
    ClampSwitch {
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    },
    /// Reads the state of a block's switches.
    ShowSwitches { block: BlockId },
    /// Deletes a train's on-sight permit outside its path.
    WithdrawPermit { train: TrainId },
    /// Deletes a train's passages outside its path.
    WithdrawPassages { train: TrainId },
    /// Reads what `ShowTrainDetails` does, and whether a recovery may have restored an outdated path.
    ShowTrainHolding { train: TrainId },
}

impl Command {
    /// Returns this command for only the restriction or removal with `serial`.
    #[must_use]
    pub fn with_serial(self, serial: Serial) -> Self {
        Self::WithSerial {
            serial,
            command: Box::new(self),
        }
    }

    /// Returns whether the command changes no state.
    pub fn is_query(&self) -> bool {
        matches!(
            self,
            Self::ListRestrictions { .. }
                | Self::ListRestrictionDetails { .. }
                | Self::ListReasons { .. }
                | Self::ListTrains { .. }
                | Self::ListPassages { .. }
                | Self::ListProposals { .. }
                | Self::ShowRestriction { .. }
                | Self::ShowTrain { .. }
                | Self::ShowTrainDetails { .. }
                | Self::ShowTrainHolding { .. }
                | Self::ShowSwitches { .. }
                | Self::ShowBlock { .. }
        )
    }

    /// Returns the command that takes effect, and the serial that it names, if any.
    pub fn split_serial(&self) -> (&Self, Option<Serial>) {
        match self {
            Self::WithSerial { serial, command } => (command, Some(*serial)),
            _ => (self, None),
        }
    }
}

/// The tag is checked first, so that no input can nest commands until the stack overflows.
fn deserialize_wrapped_command<R: Read>(reader: &mut R) -> io::Result<Box<Command>> {
    match u8::deserialize_reader(reader)? {
        tag @ (1 | 5 | 6 | 12) => Command::deserialize_variant(reader, tag).map(Box::new),
        tag => Err(io::Error::new(
            ErrorKind::InvalidData,
            format!("a command with tag={tag} cannot have a serial"),
        )),
    }
}
