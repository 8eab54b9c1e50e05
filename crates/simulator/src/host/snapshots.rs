//! The snapshot thread. A snapshot is durable only at the end of its write.

use super::{Disk, Halt, Process, begin_write};
use crate::world::{HostId, World};
use crate::{Effect, Micros, NEVER};
use rand::RngExt;
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_consensus::ExecutionEvent;
use vumara_execution::{CheckpointJob, SnapshotWork};
use vumara_protocol::SnapshotImage;

#[derive(Default)]
pub(super) struct SnapshotThread {
    pub(super) work: SnapshotWork,
    /// The first one is being written.
    unsynced: VecDeque<Arc<SnapshotImage>>,
    write_ends_at: Micros,
}

impl SnapshotThread {
    pub(super) fn next_deadline(&self) -> Micros {
        if !self.work.is_empty() || !self.unsynced.is_empty() {
            self.write_ends_at
        } else {
            NEVER
        }
    }

    /// The write in progress is atomic, and may have completed without being reported.
    pub(super) fn abandon_writes(mut self, host: HostId, disk: &mut Disk, world: &mut World) {
        if let Some(image) = self
            .unsynced
            .pop_front_if(|_| world.random.random_ratio(1, 4))
        {
            (world.upgrades).record_synced_snapshot(host.replica, image.checkpoint);
            disk.snapshots.insert(image.checkpoint.batch.height, image);
        }
        (world.report).count_effects(Effect::UnsyncedSnapshotLoss, self.unsynced.len() as u64);
    }
}

impl Process {
    pub(super) fn run_snapshots(
        &mut self,
        host: HostId,
        disk: &mut Disk,
        world: &mut World,
    ) -> Result<(), Halt> {
        let thread = &mut self.snapshots;
        if let Some(image) = thread.unsynced.pop_front() {
            disk.snapshots
                .insert(image.checkpoint.batch.height, image.clone());
            let event = ExecutionEvent::SnapshotSynced(image);
            world.check_execution_event(host.replica, &event);
            self.ordering.post_event(world.now, event);
        } else {
            let work = thread.work.take_round();
            disk.snapshots = disk.snapshots.split_off(&work.stable_height.unwrap_or(0));
            let exported_image = work
                .checkpoint_job
                .and_then(CheckpointJob::run)
                .map(Arc::new);
            thread
                .unsynced
                .extend(exported_image.into_iter().chain(work.fetched_image));
        }
        if !thread.unsynced.is_empty() {
            self.operation_limit.begin_checkpoint(host, world);
            thread.write_ends_at = begin_write(host, world, world.config.snapshot_us)?;
        }
        Ok(())
    }
}
