//! The snapshot thread. A snapshot is durable only at the end of its write.

use super::{Disk, Halt, Process, begin_write};
use crate::world::{HostId, World};
use crate::{Effect, Fault, Micros, NEVER};
use rand::RngExt;
use std::sync::Arc;
use vumara_consensus::ExecutionEvent;
use vumara_execution::SnapshotWork;
use vumara_protocol::SnapshotImage;

#[derive(Default)]
pub(super) struct SnapshotThread {
    pub(super) work: SnapshotWork,
    /// It is being written.
    unsynced: Option<Arc<SnapshotImage>>,
    write_ends_at: Micros,
}

impl SnapshotThread {
    pub(super) fn next_deadline(&self) -> Micros {
        if !self.work.is_empty() || self.unsynced.is_some() {
            self.write_ends_at
        } else {
            NEVER
        }
    }

    /// The write in progress is atomic, and may have completed without being reported.
    pub(super) fn abandon_writes(mut self, host: HostId, disk: &mut Disk, world: &mut World) {
        if let Some(image) = self.unsynced.take_if(|_| world.random.random_ratio(1, 4)) {
            (world.upgrades).record_synced_snapshot(host.replica, image.checkpoint);
            disk.snapshots.insert(image.checkpoint.batch.height, image);
        }
        (world.report).count_effects(Effect::UnsyncedSnapshotLoss, self.unsynced.is_some().into());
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
        if let Some(image) = thread.unsynced.take() {
            disk.snapshots
                .insert(image.checkpoint.batch.height, image.clone());
            let event = ExecutionEvent::SnapshotSynced(image);
            world.check_execution_event(host.replica, &event);
            self.ordering.post_event(world.now, event);
        } else {
            let work = thread.work.take_round();
            disk.snapshots
                .retain(|height, _| !work.is_obsolete(*height));
            thread.unsynced = work.into_image();
        }
        if thread.unsynced.is_some() {
            self.operation_limit.begin_checkpoint(host, world);
            thread.write_ends_at = begin_write(host, world, world.config.snapshot_us)?;
            let delay_us = world.faults.find_newest(|fault| match fault {
                Fault::SlowSnapshots { replicas, delay_us } if replicas.contains(host.replica) => {
                    Some(*delay_us)
                }
                _ => None,
            });
            thread.write_ends_at += delay_us.unwrap_or(0);
        }
        Ok(())
    }
}
