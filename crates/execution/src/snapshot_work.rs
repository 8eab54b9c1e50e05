//! What waits for the snapshot thread.

use crate::CheckpointJob;
use std::sync::Arc;
use vumara_protocol::SnapshotImage;

/// One round of the snapshot thread: delete, then save the fetched image or the job's.
#[derive(Debug)]
pub struct SnapshotRound {
    /// Snapshots below this height may be deleted.
    pub stable_height: Option<u64>,
    /// So may these.
    pub dropped_heights: Vec<u64>,
    /// A checkpoint of this replica.
    pub checkpoint_job: Option<CheckpointJob>,
    /// A certified snapshot from peers.
    pub fetched_image: Option<Arc<SnapshotImage>>,
}

impl SnapshotRound {
    /// Returns whether the snapshot at `height` is to be deleted.
    pub fn is_obsolete(&self, height: u64) -> bool {
        Some(height) < self.stable_height || self.dropped_heights.contains(&height)
    }

    /// Returns the image to save, which for a job takes time in proportion to the state.
    pub fn into_image(self) -> Option<Arc<SnapshotImage>> {
        (self.fetched_image).or_else(|| self.checkpoint_job?.run().map(Arc::new))
    }
}

/// Newer work replaces older work of its kind, so a slow disk cannot accumulate copies of the state.
///
/// If slow replicas saved only their newest jobs, each would skip other checkpoints, and none would
/// get 5 signatures. So the older job with the lowest batch digest stays too: replicas agree on it.
#[derive(Debug, Default)]
pub struct SnapshotWork {
    /// See [`SnapshotRound::stable_height`].
    pub stable_height: Option<u64>,
    /// See [`SnapshotRound::dropped_heights`].
    pub dropped_heights: Vec<u64>,
    /// See [`SnapshotRound::fetched_image`].
    pub fetched_image: Option<Arc<SnapshotImage>>,
    preferred_job: Option<CheckpointJob>,
    newest_job: Option<CheckpointJob>,
}

impl SnapshotWork {
    /// Adds `job`, and drops all earlier ones but at most one.
    pub fn add_job(&mut self, job: CheckpointJob) {
        let digest = job.batch().digest;
        let earlier_jobs = [self.preferred_job.take(), self.newest_job.replace(job)];
        self.preferred_job = (earlier_jobs.into_iter().flatten())
            .filter(|earlier| earlier.batch().digest < digest)
            .min_by_key(|earlier| earlier.batch().digest);
    }

    /// Returns whether there is nothing to do.
    pub fn is_empty(&self) -> bool {
        self.stable_height.is_none()
            && self.dropped_heights.is_empty()
            && self.fetched_image.is_none()
            && self.newest_job.is_none()
    }

    /// Removes the work of the next round.
    pub fn take_round(&mut self) -> SnapshotRound {
        let checkpoint_job = match &self.fetched_image {
            // The replica signs no period until that is saved, and no job may overwrite it.
            Some(image) => {
                self.preferred_job = None;
                (self.newest_job)
                    .take_if(|job| job.batch().height <= image.checkpoint.batch.height);
                None
            }
            None => (self.preferred_job.take()).or_else(|| self.newest_job.take()),
        };
        SnapshotRound {
            stable_height: self.stable_height.take(),
            dropped_heights: std::mem::take(&mut self.dropped_heights),
            checkpoint_job,
            fetched_image: self.fetched_image.take(),
        }
    }
}
