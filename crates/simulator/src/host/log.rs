//! The log thread. It syncs everything that is queued at once, while ordering continues.

use super::disk::Records;
use super::{Disk, Halt, Process, begin_write};
use crate::world::{HostId, World};
use crate::{Effect, Micros, NEVER, Stop};
use rand::RngExt;

struct Sync {
    ends_at: Micros,
    record_count: usize,
    sequence: u64,
}

#[derive(Default)]
pub(super) struct LogThread {
    pub(super) unsynced: Records,
    /// The newest `Persist` that no sync has begun for.
    pub(super) requested_sequence: Option<u64>,
    pub(super) persisted_sequence: u64,
    sync: Option<Sync>,
}

impl LogThread {
    pub(super) fn next_deadline(&self) -> Micros {
        self.sync.as_ref().map_or(NEVER, |sync| sync.ends_at)
    }

    /// A killed process leaves any prefix of its unsynced records, which the next one syncs. A power
    /// loss leaves at most a prefix of the sync in progress.
    pub(super) fn abandon_writes(
        mut self,
        host: HostId,
        stop: Stop,
        disk: &mut Disk,
        world: &mut World,
    ) {
        let max_count = match stop {
            Stop::Kill => self.unsynced.len(),
            Stop::PowerLoss => self.sync.take().map_or(0, |sync| sync.record_count),
        };
        let record_count = world.random.random_range(0..=max_count);
        self.write_records(host, record_count, disk, world);
        (world.report).count_effects(Effect::UnsyncedRecordLoss, self.unsynced.len() as u64);
    }

    fn write_records(&mut self, host: HostId, count: usize, disk: &mut Disk, world: &mut World) {
        for (_, record) in &self.unsynced[..count] {
            world.check_synced_record(host.replica, record);
        }
        disk.append_records(self.unsynced.drain(..count));
    }
}

impl Process {
    /// Completes the sync that is due, and begins the next one.
    pub(super) fn run_log(
        &mut self,
        host: HostId,
        disk: &mut Disk,
        world: &mut World,
    ) -> Result<(), Halt> {
        let thread = &mut self.log;
        if let Some(sync) = thread.sync.take_if(|sync| sync.ends_at <= world.now) {
            thread.write_records(host, sync.record_count, disk, world);
            thread.persisted_sequence = sync.sequence;
            self.ordering.wake(world.now);
        }
        if thread.sync.is_none()
            && let Some(sequence) = thread.requested_sequence.take()
        {
            thread.sync = Some(Sync {
                ends_at: begin_write(host, world, world.config.sync_us)?
                    .max(self.operation_limit.begin_sync(host, world))
                    + world.config.extra_sync_us[host.replica.index()],
                record_count: thread.unsynced.len(),
                sequence,
            });
        }
        Ok(())
    }
}
