//! What sensors, trains and dispatchers send.

use borsh::de::EnumExt;
use borsh::io::{self, ErrorKind, Read};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, Device, RestrictionId, SegmentId, Serial, TrainId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SensorState {
    Clear,
    Occupied,
    Disturbed,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub block: BlockId,
    pub state: SensorState,
    pub timestamp_ms: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Register {
        path: Vec<SegmentId>,
    },
    Move {
        path: Vec<SegmentId>,
        marks: u64,
    },
    Enter {
        path: Vec<SegmentId>,
        marks: u64,
    },
    Claim {
        path: Vec<SegmentId>,
        marks: u64,
    },
    Wait {
        path: Vec<SegmentId>,
        marks: u64,
    },
    Release {
        path: Vec<SegmentId>,
        unused: Vec<SegmentId>,
    },
    Deregister,
}

impl Request {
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

    pub fn get_unused_segments(&self) -> &[SegmentId] {
        match self {
            Self::Release { unused, .. } => unused,
            _ => &[],
        }
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Restriction {
    Closure {
        blocks: Vec<BlockId>,
    },
    StopBlocks {
        blocks: Vec<BlockId>,
    },
    StopTrain {
        train: TrainId,
    },
    StopAll,
    SpeedLimit {
        blocks: Vec<BlockId>,
        speed_kmh: u16,
    },
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Command {
    Impose {
        id: RestrictionId,
        restriction: Restriction,
    },
    Lift {
        id: RestrictionId,
    },
    PermitOnSight {
        train: TrainId,
        blocks: Vec<BlockId>,
    },
    WithdrawOnSight {
        train: TrainId,
    },
    BeginRemoval {
        train: TrainId,
    },
    CompleteRemoval {
        train: TrainId,
    },
    ReinstateTrain {
        train: TrainId,
    },
    RevokeKeys {
        device: Device,
    },
    ListRestrictions {
        first_id: RestrictionId,
    },
    ShowRestriction {
        id: RestrictionId,
    },
    ShowTrain {
        train: TrainId,
    },
    ShowBlock {
        block: BlockId,
    },
    PermitPassage {
        train: TrainId,
        blocks: Vec<BlockId>,
        speed_kmh: u16,
        closure: Option<RestrictionId>,
        giver: Option<TrainId>,
    },
    NameTrain {
        train: TrainId,
        name: String,
    },
    ImposeWithReason {
        id: RestrictionId,
        restriction: Restriction,
        reason: String,
    },
    ListReasons {
        first_id: RestrictionId,
    },
    ListTrains {
        first_train: TrainId,
    },
    ListPassages {
        train: TrainId,
    },
    ListProposals {
        first_index: u32,
    },
    WithSerial {
        serial: Serial,
        #[borsh(deserialize_with = "deserialize_wrapped_command")]
        command: Box<Command>,
    },
    ListRestrictionDetails {
        first_id: RestrictionId,
    },
    ShowTrainDetails {
        train: TrainId,
    },
    Yield {
        train: TrainId,
        block: BlockId,
        leader: Option<TrainId>,
    },
    WithdrawYield {
        train: TrainId,
    },
    MoveSwitch {
        block: BlockId,
        switch_index: u16,
        position_index: u16,
    },
    ClampSwitch {
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    },
    ShowSwitches {
        block: BlockId,
    },
    WithdrawPermit {
        train: TrainId,
    },
    WithdrawPassages {
        train: TrainId,
    },
    ShowTrainHolding {
        train: TrainId,
    },
}

impl Command {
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

    pub fn split_serial(&self) -> (&Self, Option<Serial>) {
        match self {
            Self::WithSerial { serial, command } => (command, Some(*serial)),
            _ => (self, None),
        }
    }
}

fn deserialize_wrapped_command<R: Read>(reader: &mut R) -> io::Result<Box<Command>> {
    match u8::deserialize_reader(reader)? {
        tag @ (1 | 5 | 6 | 12) => Command::deserialize_variant(reader, tag).map(Box::new),
        tag => Err(io::Error::new(
            ErrorKind::InvalidData,
            format!("a command with tag={tag} cannot have a serial"),
        )),
    }
}
