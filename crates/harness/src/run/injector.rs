//! Applies the fault schedule to a cluster.
//!
//! Faults may overlap, so after every change the state of each process and link is derived anew
//! from all active faults.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_protocol::{ReplicaId, ReplicaMask};

use super::cluster::TestCluster;
use super::disk;
use super::process::ReplicaProcess;
use crate::proxy::LinkSet;
use crate::scenario::{EndCondition, Fault, FaultKind, Occurrence, Scenario};

const POWER_LOSS_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Injector<'a> {
    scenario: &'a Scenario,
    upcoming: VecDeque<Occurrence>,
    active: Vec<ActiveFault<'a>>,
    random: ChaCha8Rng,
    /// The effects that the harness itself observed, by fault index.
    effect_counts: Vec<u64>,
    /// By occurrence, the effects that its fault had before it.
    initial_effect_counts: Vec<u64>,
}

struct ActiveFault<'a> {
    fault: &'a Fault,
    occurrence: Occurrence,
    initial_drop_count: u64,
}

impl ActiveFault<'_> {
    fn count_drops(&self, cluster: &TestCluster) -> u64 {
        cluster.proxy.count_drops(self.get_blocked_links()) - self.initial_drop_count
    }

    fn get_blocked_links(&self) -> LinkSet {
        LinkSet::from_fault(self.fault, self.occurrence.replicas)
    }
}

impl<'a> Injector<'a> {
    pub fn new(scenario: &'a Scenario, occurrences: &[Occurrence]) -> Self {
        Self {
            scenario,
            upcoming: occurrences.iter().cloned().collect(),
            active: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(scenario.seed),
            effect_counts: vec![0; scenario.faults.len()],
            initial_effect_counts: Vec::new(),
        }
    }

    /// Returns when the next fault starts or ends.
    pub fn get_next_event_s(&self) -> Option<f64> {
        let ends = self
            .active
            .iter()
            .filter_map(|active| active.occurrence.end_s);
        let start = self.upcoming.front().map(|occurrence| occurrence.start_s);
        ends.chain(start).min_by(f64::total_cmp)
    }

    /// Iterates over the active faults with a condition that end by `event_s`.
    pub fn iter_end_conditions(
        &self,
        event_s: f64,
    ) -> impl Iterator<Item = (&Occurrence, EndCondition)> {
        (self.active.iter())
            .filter(move |active| active.occurrence.end_s.unwrap_or(f64::INFINITY) <= event_s)
            .filter_map(|active| Some((&active.occurrence, active.fault.until?)))
    }

    /// Iterates over the replicas that must vote before the faults that start by `event_s`.
    pub fn iter_required_voters(&self, event_s: f64) -> impl Iterator<Item = ReplicaId> {
        (self.upcoming.iter())
            .take_while(move |occurrence| occurrence.start_s <= event_s)
            .flat_map(|occurrence| &self.scenario.faults[occurrence.fault_index].after_voting)
            .copied()
    }

    /// Reaps the processes that have exited, and returns those that no fault explains. A process
    /// of `replacing` stops by itself when its key is replaced.
    pub fn collect_exits(
        &self,
        cluster: &mut TestCluster,
        replacing: ReplicaMask,
    ) -> Vec<(ReplicaId, String)> {
        // A failed write must stop the replica, so that exit is part of the schedule.
        let full = self.find_replicas(|fault| fault.kind == FaultKind::FullDisk);
        let exits: Vec<_> = ReplicaId::all()
            .filter_map(|replica| Some((replica, cluster.get_process(replica).poll_exit()?)))
            .filter(|(replica, _)| !full.union(replacing).contains(*replica))
            .collect();
        exits
            .iter()
            .for_each(|(replica, _)| _ = cluster.failed.insert(*replica));
        exits
    }

    /// Returns the replicas under an active fault that satisfies `predicate`.
    fn find_replicas(&self, predicate: impl Fn(&Fault) -> bool) -> ReplicaMask {
        let matching = self.active.iter().filter(|active| predicate(active.fault));
        matching
            .flat_map(|active| active.occurrence.replicas.iter())
            .collect()
    }

    fn get_blocked_links(&self) -> LinkSet {
        let links = self.active.iter().map(ActiveFault::get_blocked_links);
        links.fold(LinkSet::default(), LinkSet::union)
    }

    /// Updates the active set for the event at `event_s`, and returns the faults that start.
    pub fn advance_schedule(&mut self, event_s: f64, cluster: &TestCluster) -> Vec<Occurrence> {
        self.end_faults(event_s, cluster);
        let mut started = Vec::new();
        while let Some(occurrence) = self.upcoming.pop_front_if(|next| next.start_s <= event_s) {
            let fault = &self.scenario.faults[occurrence.fault_index];
            let links = LinkSet::from_fault(fault, occurrence.replicas);
            let effect_count = self.count_effects(occurrence.fault_index, cluster);
            self.initial_effect_counts.push(effect_count);
            started.push(occurrence.clone());
            self.active.push(ActiveFault {
                fault,
                occurrence,
                initial_drop_count: cluster.proxy.count_drops(links),
            });
        }
        started
    }

    /// Returns the effects of all occurrences of a fault so far.
    pub fn count_effects(&self, fault_index: usize, cluster: &TestCluster) -> u64 {
        let drop_counts = (self.active.iter())
            .filter(|active| active.occurrence.fault_index == fault_index)
            .map(|active| active.count_drops(cluster));
        let reported_counts =
            (cluster.processes.iter()).map(|process| process.count_effects(fault_index));
        self.effect_counts[fault_index]
            + cluster.switches[fault_index].get_effect_count()
            + drop_counts.chain(reported_counts).sum::<u64>()
    }

    /// Ends all faults, and returns the effect count of each occurrence: the effects of its fault
    /// from its start until that fault's next start.
    pub fn finish(mut self, cluster: &TestCluster) -> Vec<u64> {
        self.end_faults(f64::INFINITY, cluster);
        let mut final_counts = Vec::from_iter(
            (0..self.scenario.faults.len()).map(|index| self.count_effects(index, cluster)),
        );
        let mut counts = vec![0; cluster.occurrences.len()];
        for (index, &initial_count) in self.initial_effect_counts.iter().enumerate().rev() {
            let final_count = &mut final_counts[cluster.occurrences[index].fault_index];
            counts[index] = std::mem::replace(final_count, initial_count) - initial_count;
        }
        counts
    }

    /// Deactivates the faults that end by `event_s`.
    fn end_faults(&mut self, event_s: f64, cluster: &TestCluster) {
        let has_ended =
            |active: &mut ActiveFault| active.occurrence.end_s.unwrap_or(f64::INFINITY) <= event_s;
        for ended in self.active.extract_if(.., has_ended).collect::<Vec<_>>() {
            // A crash of a replica that was already down takes effect by preventing its restart.
            for other in &self.active {
                if ended.fault.kind.stops_process() && other.fault.kind == FaultKind::Crash {
                    let held =
                        ReplicaMask(ended.occurrence.replicas.0 & other.occurrence.replicas.0);
                    self.effect_counts[other.occurrence.fault_index] += held.len() as u64;
                }
            }
            self.effect_counts[ended.occurrence.fault_index] += ended.count_drops(cluster);
        }
    }

    /// Brings the cluster into the state that the active faults demand.
    pub fn apply_faults(
        &mut self,
        started: &[Occurrence],
        cluster: &mut TestCluster,
    ) -> Result<()> {
        cluster.proxy.set_blocked_links(self.get_blocked_links());
        self.apply_external_faults(cluster)?;
        let colluders = self.find_replicas(|fault| fault.kind.shares_keys());
        for replica in ReplicaId::all() {
            cluster.get_process(replica).set_active_colluders(colluders);
            let affecting = self.active.iter().map(|active| &active.occurrence);
            let affecting = affecting.filter(|occurrence| occurrence.replicas.contains(replica));
            let indexes = affecting.map(|occurrence| occurrence.fault_index).collect();
            cluster.get_process(replica).set_active_faults(indexes);
        }
        self.stop_processes(started, cluster)?;
        for occurrence in started {
            for replica in occurrence.replicas.intersection(cluster.local).iter() {
                self.effect_counts[occurrence.fault_index] += self
                    .damage_disk(occurrence, replica, cluster)
                    .with_context(|| {
                        format!("cannot change the data directory of replica={replica}")
                    })?;
            }
        }

        let stopped = self.find_replicas(|fault| fault.kind.stops_process());
        let full = self.find_replicas(|fault| fault.kind == FaultKind::FullDisk);
        let paused = self.find_replicas(|fault| fault.kind == FaultKind::Pause);
        for replica in cluster.local.iter() {
            let is_held = stopped
                .union(cluster.failed)
                .union(cluster.held)
                .contains(replica);
            if !is_held && !full.contains(replica) && !cluster.get_process(replica).exists() {
                cluster.restart_replica(replica)?;
            }
            let is_paused = paused.contains(replica);
            cluster.get_process(replica).set_paused(is_paused);
            if is_paused && cluster.get_process(replica).exists() {
                self.count_effect(started, FaultKind::Pause, replica);
            }
            // Of overlapping throttles, the one that started last applies.
            let cycle = (self.active.iter().rev())
                .filter(|active| active.occurrence.replicas.contains(replica))
                .find_map(|active| active.fault.get_duty_cycle());
            if cluster.get_process(replica).set_throttle(cycle)? {
                self.count_effect(started, FaultKind::Throttle, replica);
            }
        }
        Ok(())
    }

    /// Starts and stops the twins and the faulty devices.
    fn apply_external_faults(&self, cluster: &mut TestCluster) -> Result<()> {
        let mut twin_switches = Vec::new();
        for (index, switch) in cluster.switches.iter().enumerate() {
            let mut active = self.active.iter();
            switch.set_active(active.any(|active| active.occurrence.fault_index == index));
            if self.scenario.faults[index].kind == FaultKind::DuplicateIdentity {
                twin_switches.push(switch.clone());
            }
        }
        let duplicated = self.find_replicas(|fault| fault.kind == FaultKind::DuplicateIdentity);
        cluster.twins.set_active(duplicated, &twin_switches)
    }

    fn count_effect(&mut self, started: &[Occurrence], kind: FaultKind, replica: ReplicaId) {
        for occurrence in started {
            let fault = &self.scenario.faults[occurrence.fault_index];
            if fault.kind == kind && occurrence.replicas.contains(replica) {
                self.effect_counts[occurrence.fault_index] += 1;
            }
        }
    }

    /// Ends the processes that a fault stops, all at the same moment.
    fn stop_processes(&mut self, started: &[Occurrence], cluster: &mut TestCluster) -> Result<()> {
        let mut stopped = self.find_replicas(|fault| fault.kind.stops_process());
        stopped = stopped
            .iter()
            .filter(|&replica| cluster.get_process(replica).exists())
            .collect();
        let powerless = self.find_replicas(|fault| fault.kind == FaultKind::PowerLoss);
        stopped
            .iter()
            .for_each(|replica| cluster.get_process(replica).sample_usage());
        for replica in stopped.iter() {
            self.count_effect(started, FaultKind::Crash, replica);
            match powerless.contains(replica) {
                true => cluster.get_process(replica).cut_power(self.random.random()),
                false => cluster.get_process(replica).kill(),
            }
        }
        let deadline = Instant::now() + POWER_LOSS_TIMEOUT;
        for replica in stopped.iter() {
            let process: &mut ReplicaProcess = cluster.get_process(replica);
            while powerless.contains(replica) && process.is_losing_power() {
                ensure!(
                    Instant::now() < deadline,
                    "replica={replica} did not complete a power loss in timeout={POWER_LOSS_TIMEOUT:?}"
                );
                std::thread::sleep(Duration::from_millis(1));
            }
            if process.reap() {
                self.count_effect(started, FaultKind::PowerLoss, replica);
            }
        }
        Ok(())
    }

    /// Returns the number of files or bits that changed.
    fn damage_disk(
        &mut self,
        occurrence: &Occurrence,
        replica: ReplicaId,
        cluster: &TestCluster,
    ) -> std::io::Result<u64> {
        let directory = cluster.get_data_directory(replica);
        match self.scenario.faults[occurrence.fault_index].kind {
            FaultKind::WipeDisk => disk::wipe_directory(directory),
            FaultKind::RollbackDisk => {
                disk::copy_directory(&cluster.get_backup_directory(replica), directory)
            }
            FaultKind::CorruptDisk => disk::corrupt_directory(directory, &mut self.random),
            _ => Ok(0),
        }
    }
}
