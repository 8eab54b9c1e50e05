//! [`Fault::LimitedDisk`]: a hypervisor's limit on operations per second, which the log shares with
//! the journal commits of checkpoints. The counts were measured on ext4: see `storage/src/pacer.rs`.

use crate::world::{HostId, World};
use crate::{Effect, Fault, MILLISECOND, Micros, SECOND};
use vumara_protocol::REPLICA_COUNT;

const REFILL_INTERVAL_US: Micros = 100 * MILLISECOND;
const OPERATION_DURATION_US: Micros = 200;
const SYNC_OPERATION_COUNT: u32 = 3;
const COMMIT_OPERATION_COUNT: u32 = 9;
/// Two for the snapshot, and two for pruning the log.
const CHECKPOINT_COMMIT_COUNT: u32 = 4;
/// Storage leaves these gaps before and between the commits of a slow disk.
const SNAPSHOT_DELAY_US: Micros = 400 * MILLISECOND;
const COMMIT_GAP_US: Micros = SECOND;

#[derive(Default)]
pub(super) struct OperationLimit {
    /// Counts operations from time 0, including those that expired unused.
    next_operation_index: u64,
    background_operation_count: u32,
    /// When the next background operation is issued.
    background_ready_at: Micros,
}

#[derive(Clone, Copy)]
struct Rate {
    operations_per_refill: u64,
    /// The disks of different machines refill at different times.
    phase_us: Micros,
}

fn find_rate(host: HostId, world: &World) -> Option<Rate> {
    world.faults.find_newest(|fault| match fault {
        Fault::LimitedDisk {
            replicas,
            operations_per_s,
        } if replicas.contains(host.replica) => Some(Rate {
            operations_per_refill: (operations_per_s * REFILL_INTERVAL_US / SECOND).max(1),
            phase_us: (host.replica.index() as u64)
                .wrapping_mul(world.config.seed.wrapping_add(1))
                .wrapping_mul(REFILL_INTERVAL_US / REPLICA_COUNT as u64 + 9_001)
                % REFILL_INTERVAL_US,
        }),
        _ => None,
    })
}

impl OperationLimit {
    /// Queues the journal commits of a checkpoint that begins now.
    pub(super) fn begin_checkpoint(&mut self, host: HostId, world: &World) {
        if find_rate(host, world).is_some() && self.background_operation_count == 0 {
            self.background_operation_count = CHECKPOINT_COMMIT_COUNT * COMMIT_OPERATION_COUNT;
            self.background_ready_at = world.now + SNAPSHOT_DELAY_US;
        }
    }

    /// Returns when the limit lets a log sync that begins now end.
    pub(super) fn begin_sync(&mut self, host: HostId, world: &mut World) -> Micros {
        let Some(rate) = find_rate(host, world) else {
            return world.now;
        };
        world.count_effect(Effect::SlowDisk);
        (0..SYNC_OPERATION_COUNT).fold(world.now, |time, _| {
            self.run_background_operations(rate, time);
            self.run_operation(rate, time)
        })
    }

    fn run_background_operations(&mut self, rate: Rate, until: Micros) {
        while self.background_operation_count > 0 && self.background_ready_at <= until {
            self.background_ready_at = self.run_operation(rate, self.background_ready_at);
            self.background_operation_count -= 1;
            if (self.background_operation_count).is_multiple_of(COMMIT_OPERATION_COUNT) {
                self.background_ready_at += COMMIT_GAP_US;
            }
        }
    }

    /// Returns the end of an operation that is issued at `time`.
    fn run_operation(&mut self, rate: Rate, time: Micros) -> Micros {
        let refill_index = (time + rate.phase_us) / REFILL_INTERVAL_US;
        let index = (self.next_operation_index).max(refill_index * rate.operations_per_refill);
        self.next_operation_index = index + 1;
        let released_at = index / rate.operations_per_refill * REFILL_INTERVAL_US;
        time.max(released_at.saturating_sub(rate.phase_us)) + OPERATION_DURATION_US
    }
}
