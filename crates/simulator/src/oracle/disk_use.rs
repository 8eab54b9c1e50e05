//! Checks the size of each correct replica's data directory.

use crate::{Check, Simulation};
use vumara_consensus::Limits;
use vumara_protocol::{KEY_ACTIVATION_TICKS, ReplicaId};

/// The documented numbers, which must not follow a change to the implementation. Besides the 5 that
/// it keeps, a replica may have saved 2 snapshots before it has deleted those that they displace.
const MAX_SNAPSHOT_COUNT: usize = 7;
const MAX_CHECKPOINT_TICKS: usize = 4_096;
/// Two padded sets, and the rest of a tick.
const MAX_TICK_BYTES: usize = 80 << 10;
/// The ticks that are open when the log reaches its limit.
const MAX_OPEN_TICK_COUNT: usize = 64;

/// What a data directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskUse {
    /// The borsh encoding of the log's records.
    pub log_bytes: usize,
    /// The number of snapshot files.
    pub snapshot_count: usize,
}

impl Simulation {
    /// Returns what the disk of `replica` holds.
    pub fn measure_disk_use(&self, replica: ReplicaId) -> DiskUse {
        self.hosts[replica.index()].measure_disk_use()
    }

    /// Call it periodically. A configured limit must cover the ticks of one checkpoint interval.
    pub(crate) fn check_disk_use(&mut self) {
        let world = &self.world;
        // A replica logs up to the first checkpoint that a new key can sign.
        let key_tick_count = KEY_ACTIVATION_TICKS as usize + MAX_CHECKPOINT_TICKS;
        let tick_count = MAX_OPEN_TICK_COUNT + world.operator.changes.len() * key_tick_count;
        let max_log_bytes = (world.config.settings.max_log_bytes)
            .unwrap_or(Limits::new(&world.deployment.cluster.roster).max_log_bytes)
            + tick_count * MAX_TICK_BYTES;
        for replica in ReplicaId::all() {
            let used = self.measure_disk_use(replica);
            if self.world.is_correct(replica)
                && (used.log_bytes > max_log_bytes || used.snapshot_count > MAX_SNAPSHOT_COUNT)
            {
                let message =
                    format!("replica={replica} has {used:?}, max_log_bytes={max_log_bytes}");
                self.world.add_violation(Check::DiskUse, message);
            }
        }
    }
}
