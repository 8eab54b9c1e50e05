//! The part of a checkpoint that runs off the execution thread.

use super::Failure;
use crate::ExecutionError;
use crate::error::catch_panic;
use std::fmt;
use vumara_protocol::{BatchId, SnapshotImage};

/// Owns a copy of the state, and encodes it.
pub(super) type ImageEncoder = Box<dyn FnOnce() -> Result<SnapshotImage, ExecutionError> + Send>;

/// The state after one batch, which any thread can turn into a snapshot. Later batches and
/// restores do not affect it. It may be dropped without running.
pub struct CheckpointJob {
    pub(super) batch: BatchId,
    pub(super) encode_image: ImageEncoder,
    pub(super) failure: Failure,
}

impl CheckpointJob {
    /// The last batch that the snapshot reflects.
    pub fn batch(&self) -> BatchId {
        self.batch
    }

    /// Exports the state, has the safety monitor check the export, and encodes and hashes it.
    ///
    /// Returns `None` if that fails, or if the state machine has failed in the meantime. Either
    /// way, the state machine reports the failure.
    pub fn run(self) -> Option<SnapshotImage> {
        let (failure, height) = (self.failure.clone(), self.batch.height);
        let image = catch_panic(self.encode_image);
        let image = failure.record_error(height, image).ok();
        image.filter(|_| failure.get().is_none())
    }
}

impl fmt::Debug for CheckpointJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CheckpointJob(height={})", self.batch.height)
    }
}
