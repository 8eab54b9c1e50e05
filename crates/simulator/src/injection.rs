//! Begins and ends faults.

use crate::host::{Halt, Host};
use crate::world::{BehaviourEntry, HostId};
use crate::{Damage, Effect, Fault, FaultId, Healing, Simulation, Stop};
use std::sync::Arc;
use vumara_protocol::{ReplicaId, ReplicaMask};

#[derive(Default)]
pub(crate) struct Injections {
    next_id: u64,
    /// Crashes that wait for the replica to perform its last action.
    armed_crashes: Vec<(FaultId, ReplicaId)>,
}

impl Simulation {
    /// Activates `fault`.
    pub fn begin_fault(&mut self, fault: Fault) -> FaultId {
        self.count_faulty_ticks();
        self.injections.next_id += 1;
        let id = FaultId(self.injections.next_id);
        tracing::info!(time_us = self.world.now, ?id, ?fault, "begin");
        if let Fault::Crash {
            replicas,
            action_count: action_count @ 1..,
            ..
        } = fault
            && let Some(host) = replicas
                .iter()
                .next()
                .map(|first| &mut self.hosts[first.index()])
            && host.is_running()
        {
            host.remaining_action_count = Some(action_count);
            self.injections.armed_crashes.push((id, host.id.replica));
        }
        match fault {
            Fault::Byzantine {
                replicas,
                behaviour,
            } => {
                let switch = Arc::default();
                self.world.behaviours.push(BehaviourEntry {
                    id,
                    replicas,
                    behaviour,
                    switch,
                });
            }
            Fault::Load { .. } => self.world.load.due_at = self.world.now,
            Fault::Defect { replicas, .. } => replicas
                .iter()
                .for_each(|replica| self.world.safety.record_armed_defect(replica)),
            _ => {}
        }
        self.world.faults.0.push((id, fault));
        self.reconcile_hosts();
        id
    }

    /// Deactivates a fault, and restarts the replicas that no other fault keeps stopped.
    pub fn end_fault(&mut self, id: FaultId) {
        self.count_faulty_ticks();
        tracing::info!(time_us = self.world.now, ?id, "end");
        let ended: Vec<_> = self
            .world
            .faults
            .0
            .extract_if(.., |entry| entry.0 == id)
            .collect();
        for (_, replica) in self
            .injections
            .armed_crashes
            .extract_if(.., |entry| entry.0 == id)
        {
            self.hosts[replica.index()].remaining_action_count = None;
        }
        self.world.release_messages(id);
        if let [
            (
                _,
                Fault::Partition {
                    links,
                    healing: Healing::Reconnect,
                },
            ),
        ] = ended[..]
        {
            let pairs = ReplicaId::all()
                .flat_map(|first| ReplicaId::all().map(move |second| (first, second)));
            for (first, second) in pairs.filter(|(first, second)| first < second) {
                if links.contains(first, second) || links.contains(second, first) {
                    self.world
                        .connect_hosts(HostId::primary(first), HostId::primary(second));
                }
            }
        }
        self.reconcile_hosts();
    }

    /// Copies every disk, for [`Damage::Rollback`].
    pub fn copy_disks(&mut self) {
        self.hosts.iter_mut().for_each(Host::copy_disk);
    }

    /// The replicas that are faulty, had a defect, have not recovered from damage, or wait for a
    /// new key. Safety is promised while they are at most 2.
    pub fn find_unreliable_replicas(&self) -> ReplicaMask {
        let safety = &self.world.safety;
        (safety.faulty.union(safety.find_damaged()))
            .union(safety.find_defective())
            .union(self.world.operator.replacing)
    }

    /// Stops `replica` and damages its disk. It restarts at once unless a fault keeps it stopped.
    pub fn damage_disk(&mut self, replica: ReplicaId, damage: Damage) {
        tracing::info!(time_us = self.world.now, %replica, ?damage);
        let host = &mut self.hosts[replica.index()];
        host.stop_process(&mut self.world, Stop::Kill);
        self.world.count_effect(host.damage_disk(damage));
        // The conversion replaces a corrupt log or snapshot.
        if !host.has_pending_upgrade() || matches!(damage, Damage::Wipe | Damage::Rollback) {
            self.world.safety.record_damage(replica, damage);
        }
        self.reconcile_hosts();
    }

    /// Restarts the client at `client_index`, whose devices then open new sessions.
    pub fn restart_client(&mut self, client_index: usize) {
        tracing::info!(time_us = self.world.now, client_index, "restart");
        self.fleet.restart_client(client_index, &mut self.world);
    }

    /// Returns whether `replica` has stopped for a certificate that its history lacks.
    pub fn is_forked(&self, replica: ReplicaId) -> bool {
        self.hosts[replica.index()].is_forked
    }

    pub(crate) fn halt_host(&mut self, host_index: usize, halt: Halt) {
        let host = &mut self.hosts[host_index];
        match halt {
            Halt::WriteFailed => {
                host.stop_process(&mut self.world, Stop::Kill);
                self.world.count_effect(Effect::FullDisk);
            }
            Halt::Upgraded { is_admitted } => host.execute_successor(&mut self.world, is_admitted),
            Halt::Converted => host.finish_conversion(&mut self.world),
            Halt::KeyRetired => host.retire_key(&mut self.world),
            Halt::Forked(description) => {
                host.stop_process(&mut self.world, Stop::Kill);
                host.is_forked = true;
                self.world
                    .add_violation(crate::Check::Agreement, description);
            }
            Halt::CrashDue => {
                host.remaining_action_count = None;
                (self.injections.armed_crashes).retain(|(_, replica)| *replica != host.id.replica);
            }
        }
        self.reconcile_hosts();
    }

    /// Stops, starts, pauses and resumes processes as the active faults demand.
    pub(crate) fn reconcile_hosts(&mut self) {
        let world = &mut self.world;
        let was_any_running = self.hosts.iter().any(Host::is_running);
        world.update_connectivity();
        for entry in &world.behaviours {
            entry
                .switch
                .set_active(world.faults.0.iter().any(|(id, _)| *id == entry.id));
        }
        for host in &mut self.hosts {
            let replica = host.id.replica;
            let stop = world.faults.0.iter().find_map(|(id, fault)| match fault {
                Fault::Crash { replicas, stop, .. } if replicas.contains(replica) => {
                    let is_armed = self
                        .injections
                        .armed_crashes
                        .iter()
                        .any(|entry| entry.0 == *id);
                    (!is_armed).then_some(*stop)
                }
                _ => None,
            });
            match stop {
                Some(stop) if host.stop_process(world, stop) => world.count_effect(match stop {
                    Stop::Kill => Effect::Crash,
                    Stop::PowerLoss => Effect::PowerLoss,
                }),
                None if !host.is_running()
                    && !host.is_forked
                    && host.has_usable_key(world)
                    && !world.faults.is_disk_full(replica) =>
                {
                    host.start_process(world)
                }
                _ => {}
            }
            host.defects.update_switches(|kind| {
                world.faults.iter().any(|fault| matches!(fault, Fault::Defect { replicas, defect } if *defect == kind && replicas.contains(replica)))
            });
            let is_paused = world.faults.is_paused(replica);
            if is_paused && !host.is_paused && host.is_running() {
                world.count_effect(Effect::Pause);
            }
            host.is_paused = is_paused;
        }
        if was_any_running && !self.hosts.iter().any(Host::is_running) {
            world.count_effect(Effect::TotalOutage);
        }
        world.update_connectivity();
    }
}
