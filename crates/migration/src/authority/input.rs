//! What sensors, trains and dispatchers send.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, Device, RestrictionId, SegmentId, TrainId};

/// What a sensor says about its block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum SensorState {
    /// No vehicle is in the block.
    Clear,
    /// A vehicle is in the block.
    Occupied,
    /// The sensor cannot tell.
    Disturbed,
}

/// One sensor report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The block, which also identifies the sensor.
    pub block: BlockId,
    /// What the sensor detected.
    pub state: SensorState,
    /// The sensor's estimate of the batch time at detection.
    pub timestamp_ms: u64,
}

/// A train's whole intent. Paths run from the train's rear forward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Takes the occupied blocks that the train stands on.
    Register { path: Vec<SegmentId> },
    /// Asks to hold exactly `path`. Bit `i` of `marks` (value `1 << i`) says that an extension may
    /// end with `path[i]`. An empty path deregisters.
    Move { path: Vec<SegmentId>, marks: u64 },
}

/// A closure, stop or speed limit. Block lists are in strictly ascending order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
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
}
