//! What the safety monitor vetoes.

use crate::{BlockId, Detection, SnapshotError, TrainId};

/// A reply or snapshot that the inputs do not justify.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum Violation {
    #[error("block={block} was granted to train={} while train={} is its holder", train.0, holder.0)]
    DoubleGrant {
        train: TrainId,
        block: BlockId,
        holder: TrainId,
    },
    #[error("closed block={block} was granted to train={}", train.0)]
    ClosedGrant { train: TrainId, block: BlockId },
    #[error("retired block={block} was granted to train={}", train.0)]
    RetiredGrant { train: TrainId, block: BlockId },
    #[error("block={block} was granted to train={} with detection={detection:?}", train.0)]
    UndetectedGrant {
        train: TrainId,
        block: BlockId,
        detection: Detection,
    },
    #[error("block={block} was granted to train={} without a clear report after its release", train.0)]
    EarlyGrant { train: TrainId, block: BlockId },
    #[error("train={} lost block={block}, which its request names", train.0)]
    LostBlock { train: TrainId, block: BlockId },
    #[error("the authority of train={} is not the path that it holds or requested", train.0)]
    WrongAuthority { train: TrainId },
    #[error("the reply to train={} has an outcome that its input or status rules out", train.0)]
    WrongOutcome { train: TrainId },
    #[error("the reply to train={} misstates the detection or on-sight state of block={block}", train.0)]
    WrongDetection { train: TrainId, block: BlockId },
    #[error("the reply to train={} exceeds ceiling_kmh={ceiling_kmh} on block={block}", train.0)]
    CeilingExceeded {
        train: TrainId,
        block: BlockId,
        ceiling_kmh: u16,
    },
    #[error(
        "a command of dispatcher={dispatcher} took effect although its preconditions do not hold"
    )]
    WrongCommandEffect { dispatcher: u32 },
    #[error("train={} was permitted in block={block}, whose switches are not proven", train.0)]
    UnprovenSwitch { train: TrainId, block: BlockId },
    #[error("a switch of block={block} was commanded while it must not move")]
    UnsafeSwitchCommand { block: BlockId },
    #[error("block={block} was retired although it is open or has a holder")]
    UnsafeRetirement { block: BlockId },
    #[error("the exported snapshot differs from the monitor's tables in {part}")]
    SnapshotMismatch { part: String },
    #[error(transparent)]
    InvalidSnapshot(#[from] SnapshotError),
}
