//! Joins the responses of a run that exceeds the message limit.

use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_protocol::{Batch, BatchId};

/// One replica's batches that still lack a finalization. Nothing proves them yet.
#[derive(Default)]
pub struct PartialRun {
    batches: Vec<Arc<Batch>>,
}

impl PartialRun {
    /// Drops the batches that do not continue `last_batch`, and returns the height to request.
    pub fn find_next_height(&mut self, last_batch: BatchId) -> u64 {
        let is_next = |batch: &Arc<Batch>| batch.id().height == last_batch.height + 1;
        let next_index = self.batches.iter().position(is_next);
        self.batches
            .drain(..next_index.unwrap_or(self.batches.len()));
        last_batch.height + 1 + self.batches.len() as u64
    }

    /// Appends those of `batches` that are next, and returns whether there were any. The log may
    /// have grown, or restarted at a snapshot, since they were requested.
    pub fn add_batches(&mut self, last_batch: BatchId, batches: Vec<Arc<Batch>>) -> bool {
        let next_height = self.find_next_height(last_batch);
        let length = self.batches.len();
        let is_other = |batch: &Arc<Batch>| batch.id().height != next_height;
        self.batches
            .extend(batches.into_iter().skip_while(is_other));
        self.batches.len() > length
    }

    /// Fails if the batches take more memory than those of any correct replica.
    pub fn check_size(&self, max_bytes: usize) -> Result<()> {
        let byte_count: usize = self.batches.iter().map(|batch| batch.byte_count()).sum();
        ensure!(
            byte_count <= max_bytes,
            "byte_count={byte_count} without a finalization exceeds max_bytes={max_bytes}"
        );
        Ok(())
    }

    pub fn take_batches(&mut self) -> Vec<Arc<Batch>> {
        std::mem::take(&mut self.batches)
    }
}
