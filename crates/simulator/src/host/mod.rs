//! One machine: a disk, and a replica process whose threads mirror those of the server.

mod byzantine;
mod devices;
mod disk;
mod execution;
mod keys;
mod log;
mod operation_limit;
mod ordering;
pub(crate) mod processor;
mod recovery;
mod snapshots;
pub(crate) mod throttled_core;
mod upgrade;

use crate::world::{HostId, World};
use crate::{Damage, DiskUse, Effect, Fault, Micros, NEVER, Stop};
use byzantine::{Byzantine, DefectSwitches};
use devices::DeviceThread;
pub(crate) use disk::Disk;
use execution::ExecutionThread;
use keys::LinkFetches;
use log::LogThread;
use operation_limit::OperationLimit;
use ordering::OrderingThread;
use rand::RngExt;
use snapshots::SnapshotThread;
use std::sync::Arc;
use upgrade::{Conversion, UpgradeThread};
use vumara_change::{Chain, KeySchedule};
use vumara_consensus::{Node, NodeStatus, StartState};
use vumara_execution::{
    DeviceEndpoint, Executor, ForkDetector, Implementation, read_snapshot_chain,
};
use vumara_protocol::Identity;

/// How far a correct wall clock may be from the true time.
pub(crate) const MAX_CLOCK_SKEW_MS: i64 = 20;

/// Why the present process or conversion must end.
pub(crate) enum Halt {
    /// The upgrade's record is synced.
    Upgraded {
        is_admitted: bool,
    },
    Converted,
    KeyRetired,
    /// See [`ForkDetector::find_fork`].
    Forked(String),
    WriteFailed,
    CrashDue,
}

struct Process {
    started_at: Micros,
    schedule: Arc<KeySchedule>,
    fork_detector: ForkDetector,
    links: LinkFetches,
    clock_skew_ms: i64,
    ordering: OrderingThread,
    log: LogThread,
    execution: ExecutionThread,
    snapshots: SnapshotThread,
    devices: DeviceThread,
    upgrade: UpgradeThread,
    operation_limit: OperationLimit,
    /// Present in a faulty replica.
    byzantine: Option<Byzantine>,
}

impl Process {
    /// The process's monotonic clock starts with it, as the server's does.
    fn read_clock(&self, world: &World) -> Micros {
        world.now - self.started_at
    }

    fn to_world_time(&self, time: Micros) -> Micros {
        time.saturating_add(self.started_at)
    }
}

pub(crate) struct Host {
    pub(crate) id: HostId,
    pub(crate) is_paused: bool,
    /// A fork has stopped it for good.
    pub(crate) is_forked: bool,
    /// Whether a process would exit at once, because it has the old key.
    pub(crate) is_key_retired: bool,
    /// The links that were copied along with the newest key.
    installed_chain: Option<Chain>,
    /// The actions that the process performs before it halts with [`Halt::CrashDue`].
    pub(crate) remaining_action_count: Option<u32>,
    pub(crate) defects: DefectSwitches,
    disk: Disk,
    disk_copy: Disk,
    process: Option<Box<Process>>,
    conversion: Option<Conversion>,
}

impl Host {
    pub(crate) fn new(id: HostId) -> Self {
        Self {
            id,
            is_paused: false,
            is_forked: false,
            is_key_retired: false,
            installed_chain: None,
            remaining_action_count: None,
            defects: DefectSwitches::new(),
            disk: Disk::default(),
            disk_copy: Disk::default(),
            process: None,
            conversion: None,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn get_status(&self, world: &World) -> Option<NodeStatus> {
        let process = self.process.as_ref()?;
        Some(process.ordering.node.get_status(process.read_clock(world)))
    }

    pub(crate) fn lacks_vote_history(&self) -> bool {
        (self.process.as_ref()).is_some_and(|process| process.ordering.node.lacks_vote_history())
    }

    /// The executed height, if the replica answers devices.
    pub(crate) fn get_replying_height(&self) -> Option<u64> {
        self.process.as_ref()?.execution.get_replying_height()
    }

    pub(crate) fn start_process(&mut self, world: &mut World) {
        match self.disk.pending_upgrade {
            None => self.start_threads(world, false),
            Some(_) if self.conversion.is_none() => self.begin_conversion(world, false),
            Some(_) => {}
        }
    }

    fn start_threads(&mut self, world: &mut World, is_admitted: bool) {
        let replica = self.id.replica;
        tracing::info!(time_us = world.now, host = self.id.index(), "start");
        world.record_start(replica);
        let wall_clock_ms = world.read_wall_clock_ms(replica);
        let skew_ms = world
            .random
            .random_range(-MAX_CLOCK_SKEW_MS..=MAX_CLOCK_SKEW_MS);
        let deployment = &world.deployment;
        let mut snapshots = self.disk.snapshots.values();
        let snapshot = snapshots.next_back().unwrap_or(&deployment.genesis);
        let fork_detector = ForkDetector::new(snapshot.checkpoint.batch.height);
        let start = StartState {
            upgrade: self.create_upgrade_start(snapshot, deployment.cluster.epoch, is_admitted),
            has_version_1_genesis: world.config.has_version_1_genesis
                && !world.config.faulty.contains(replica),
            snapshot: Some(snapshot.clone()),
            older_snapshots: snapshots.cloned().collect(),
            records: self.disk.iter_records().cloned().collect(),
            restart_nonce: world.random.random(),
            wall_clock_ms: wall_clock_ms.saturating_add_signed(skew_ms),
        };
        world.signing.record_start(replica, &start);
        let identity = deployment.get_identity(replica);
        let implementations = Implementation::list_all();
        let implementation = implementations[replica.index() % implementations.len()].clone();
        let implementation = self.defects.wrap_implementation(implementation);
        let configuration = deployment.configuration.clone();
        let secret = deployment.master_secrets[replica.index()];
        let mut endpoint = DeviceEndpoint::new(identity.clone(), secret, 0)
            .with_fork_detector(fork_detector.clone())
            .with_key_table(deployment.key_tables[replica.index()].clone());
        endpoint.set_statements(match world.config.faulty.contains(replica) {
            true => &deployment.false_statements,
            false => &deployment.statements,
        });
        let schedule = self.load_schedule(deployment);
        let snapshot_chain = (start.snapshot.as_ref())
            .and_then(|image| read_snapshot_chain(image, &identity.cluster));
        let ordering_identity = Identity {
            cluster: schedule.create_ordering_cluster(snapshot_chain),
            ..identity.clone()
        };
        self.process = Some(Box::new(Process {
            started_at: world.now,
            schedule,
            links: LinkFetches::default(),
            clock_skew_ms: skew_ms,
            devices: DeviceThread::new(endpoint),
            ordering: OrderingThread::new(Node::new(
                ordering_identity,
                world.config.settings,
                start,
                0,
            )),
            execution: ExecutionThread::new(
                Executor::new(identity, configuration, implementation, 1)
                    .with_fork_detector(fork_detector.clone()),
            ),
            fork_detector,
            log: LogThread::default(),
            upgrade: UpgradeThread::default(),
            snapshots: SnapshotThread::default(),
            operation_limit: OperationLimit::default(),
            byzantine: (world.config.faulty.contains(replica))
                .then(|| Byzantine::new(self.id, world)),
        }));
        world.is_running[self.id.index()] = true;
        self.store_links(world);
        world.set_upgrade_number(self.id, self.get_upgrade_number());
        if is_admitted {
            world.record_admitted_successor(replica);
        }
        let is_disk_damaged = world.safety.find_damaged().contains(replica);
        let height = world.safety.get_final_height();
        if !world.is_upgrading[self.id.index()] {
            (world.liveness).record_start(world.now, self.id, height, is_disk_damaged);
        }
        for peer in world.hosts.clone() {
            if peer.replica != replica {
                world.connect_hosts(self.id, peer);
            }
        }
    }

    /// Returns whether there was a process to stop.
    pub(crate) fn stop_process(&mut self, world: &mut World, stop: Stop) -> bool {
        self.review_status(world);
        self.abandon_conversion(world);
        let Some(process) = self.process.take() else {
            return false;
        };
        tracing::info!(time_us = world.now, host = self.id.index(), ?stop, "stop");
        self.remaining_action_count = None;
        world.is_running[self.id.index()] = false;
        world.network.mailboxes[self.id.index()].clear();
        world.device_network.host_mailboxes[self.id.index()].clear();
        world.load.mailboxes[self.id.index()].clear();
        process
            .log
            .abandon_writes(self.id, stop, &mut self.disk, world);
        process
            .snapshots
            .abandon_writes(self.id, &mut self.disk, world);
        process.upgrade.abandon_write(&mut self.disk, world);
        if stop == Stop::Kill {
            process.devices.reset_connections(self.id, world);
        }
        true
    }

    /// Checks and counts what the process has seen. Call it once, before the process ends.
    pub(crate) fn review_status(&self, world: &mut World) {
        if let Some(status) = self.get_status(world) {
            world.check_status(self.id.replica, &status);
        }
    }

    pub(crate) fn measure_disk_use(&self) -> DiskUse {
        DiskUse {
            log_bytes: self.disk.log_bytes,
            snapshot_count: self.disk.snapshots.len(),
        }
    }

    pub(crate) fn copy_disk(&mut self) {
        self.disk_copy = self.disk.clone();
    }

    pub(crate) fn damage_disk(&mut self, damage: Damage) -> Effect {
        match damage {
            Damage::Wipe => {
                self.disk = Disk::default();
                self.disk.lose_log();
                Effect::WipedDisk
            }
            Damage::Rollback => {
                self.disk = self.disk_copy.clone();
                Effect::RolledBackDisk
            }
            Damage::CorruptLog => {
                self.disk.lose_log();
                Effect::CorruptLog
            }
            Damage::CorruptSnapshot => {
                self.disk.snapshots.pop_last();
                Effect::CorruptSnapshot
            }
        }
    }

    /// The earliest time at which a thread has work.
    pub(crate) fn next_deadline(&self, world: &World) -> Micros {
        let Some(process) = self.process.as_ref().filter(|_| !self.is_paused) else {
            let conversion = self.conversion.filter(|_| !self.is_paused);
            return conversion.map_or(NEVER, |it| it.ends_at);
        };
        let deadline = (process.compute_ordering_deadline(self.id, world))
            .min(process.execution.next_deadline(self.id, world))
            .min(process.log.next_deadline())
            .min(process.upgrade.next_deadline())
            .min(process.snapshots.next_deadline())
            .min(world.device_network.host_mailboxes[self.id.index()].next_arrival());
        match &world.throttled_cores[self.id.index()] {
            Some(core) => {
                let deadline = deadline.min(process.compute_load_deadline(self.id, world));
                core.throttle.find_running_time(deadline.max(world.now))
            }
            None => deadline,
        }
    }

    /// Runs each thread that has work.
    pub(crate) fn run_threads(&mut self, world: &mut World) -> Result<(), Halt> {
        let Some(process) = &mut self.process else {
            return Err(Halt::Converted);
        };
        process.upgrade.finish_write(&mut self.disk, world.now)?;
        let _span = tracing::info_span!("", time_us = world.now, host = self.id.index()).entered();
        if let Some(byzantine) = &mut process.byzantine {
            byzantine.add_behaviours(self.id, world);
        }
        process.receive_segments(self.id, world);
        if world.throttled_cores[self.id.index()].is_some()
            && process.compute_load_deadline(self.id, world) <= world.now
        {
            process.read_load(self.id, world);
        }
        if process.execution.next_deadline(self.id, world) <= world.now {
            let effect_count = self.defects.count_effects();
            process.run_execution(self.id, world);
            if self.defects.count_effects() > effect_count {
                world.record_defect(self.id.replica);
            }
            if let Some(fork) = process.fork_detector.find_fork() {
                return Err(Halt::Forked(fork));
            }
        }
        if process.snapshots.next_deadline() <= world.now {
            process.run_snapshots(self.id, &mut self.disk, world)?;
        }
        process.run_log(self.id, &mut self.disk, world)?;
        if process.compute_ordering_deadline(self.id, world) <= world.now {
            process.run_ordering(
                self.id,
                &mut self.disk,
                &mut self.remaining_action_count,
                world,
            )?;
        }
        Ok(())
    }
}

/// Returns when a write that usually takes `mean_us` ends.
fn begin_write(host: HostId, world: &mut World, mean_us: Micros) -> Result<Micros, Halt> {
    if world.faults.is_disk_full(host.replica) {
        return Err(Halt::WriteFailed);
    }
    let slow_us = world.faults.find_newest(|fault| match fault {
        Fault::SlowDisk { replicas, delay_us } if replicas.contains(host.replica) => {
            Some(*delay_us)
        }
        _ => None,
    });
    world
        .report
        .count_effects(Effect::SlowDisk, slow_us.is_some().into());
    Ok(world.now + world.draw_duration(mean_us).max(slow_us.unwrap_or(0)))
}
