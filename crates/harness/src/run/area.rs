//! One area during a run: its faults, its changes, and what the harness sees of its replicas.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use vumara_consensus::Phase;
use vumara_load::Progress;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaStatus;

use super::cluster::TestCluster;
use super::disk;
use super::injector::Injector;
use super::operator::Operator;
use super::process::Usage;
use super::status::StatusPoller;
use crate::report::ReplicaSample;
use crate::report::outage::Outage;
use crate::scenario::{Occurrence, Scenario};

/// What the harness saw of the replicas.
#[derive(Default)]
pub struct Observations {
    pub outages: Vec<Outage>,
    /// The resource use during the measured interval, by replica.
    pub usages: Vec<Usage>,
    /// Per second: the replicas, and the generator's `certified_count`.
    pub samples: Vec<(Vec<ReplicaSample>, u64)>,
    /// The last status of each replica.
    pub statuses: [Option<ReplicaStatus>; REPLICA_COUNT],
    /// For each of the cluster's restarts, the batches finalized since the replica's last status.
    pub missed_batch_counts: Vec<u64>,
    pub unscheduled_exits: Vec<(ReplicaId, String)>,
    /// Whether enough replicas to certify an answer were ready after the drain.
    pub is_serving_at_end: bool,
    /// By occurrence.
    pub effect_counts: Vec<u64>,
}

pub struct AreaRun<'a> {
    scenario: &'a Scenario,
    pub cluster: &'a mut TestCluster,
    poller: StatusPoller,
    pub injector: Injector<'a>,
    pub operator: Operator,
    /// The highest final height that any replica has reported.
    pub final_height: u64,
    pub observations: Observations,
}

impl<'a> AreaRun<'a> {
    pub fn new(scenario: &'a Scenario, cluster: &'a mut TestCluster, operator: Operator) -> Self {
        Self {
            operator,
            scenario,
            poller: StatusPoller::start(&cluster.config),
            injector: Injector::new(scenario, &cluster.occurrences),
            cluster,
            final_height: 0,
            observations: Observations::default(),
        }
    }

    /// Returns whether every replica votes, answers and has executed `height`, during start-up.
    /// `is_ready` also needs the replica's sets included, which those of a distant one may never be.
    pub fn has_executed(&mut self, height: u64) -> Result<bool> {
        self.observe_replicas();
        if let Some((replica, description)) = self.observations.unscheduled_exits.first() {
            bail!("replica={replica} exited during start-up with {description}");
        }
        let has_executed = |status: ReplicaStatus| {
            status.node.phase == Phase::Voting
                && status.is_replying
                && status.node.executed_height >= height
        };
        Ok(ReplicaId::all()
            .all(|replica| self.get_current_status(replica).is_some_and(has_executed)))
    }

    /// Copies a data directory for `rollback_disk`, pausing its replica for a consistent copy.
    pub fn copy_disk(&mut self, replica: ReplicaId) -> Result<()> {
        self.cluster.get_process(replica).set_paused(true);
        // SIGSTOP is asynchronous.
        thread::sleep(Duration::from_millis(10));
        let backup_directory = self.cluster.get_backup_directory(replica);
        disk::copy_directory(self.cluster.get_data_directory(replica), &backup_directory)
            .with_context(|| format!("cannot copy the data directory of replica={replica}"))?;
        self.cluster.get_process(replica).set_paused(false);
        Ok(())
    }

    /// Returns whether every fault that starts by `event_s` has met its `after_voting`.
    pub fn may_start_faults(&self, event_s: f64) -> bool {
        self.injector.iter_required_voters(event_s).all(|replica| {
            (self.get_current_status(replica)).is_some_and(|it| it.node.phase == Phase::Voting)
        })
    }

    /// Returns whether every fault that ends by `event_s` has met its `until`.
    pub fn may_end_faults(&self, event_s: f64, progress: &Progress) -> bool {
        let get_node = |replica: ReplicaId| {
            (self.observations.statuses[replica.index()].as_ref()).map(|status| &status.node)
        };
        (self.injector.iter_end_conditions(event_s)).all(|(occurrence, until)| {
            let is_met = |replica: ReplicaId| {
                let correct = self.cluster.byzantine.complement().iter();
                let excluded_counts = (correct.filter_map(get_node))
                    .map(|node| node.peers[replica.index()].excluded_set_count);
                let alarm_count = get_node(replica).map_or(0, |node| node.execution_alarm_count);
                excluded_counts.min().unwrap_or(0) >= until.excluded_set_count
                    && alarm_count >= until.alarm_count
            };
            (self.injector).count_effects(occurrence.fault_index, self.cluster)
                >= until.effect_count
                && progress.border_crossing_count >= until.border_crossing_count
                && progress.switch_move_count >= until.switch_move_count
                && progress.repaired_switch_count >= until.repaired_switch_count
                && progress.derailment_count >= until.derailment_count
                && occurrence.replicas.iter().all(is_met)
        })
    }

    pub fn apply_event(&mut self, event_s: f64) -> Result<()> {
        self.observe_replicas();
        let started = self.injector.advance_schedule(event_s, self.cluster);
        for (index, occurrence) in self.cluster.occurrences.iter().enumerate() {
            if occurrence.start_s == event_s
                && self.scenario.faults[occurrence.fault_index]
                    .kind
                    .needs_operator()
            {
                self.operator.add_occurrence(index, occurrence);
            }
        }
        self.apply_faults(&started)
    }

    /// Does what the operator asks of the processes, and then starts those that nothing holds down.
    pub fn serve_operator(&mut self) -> Result<()> {
        match self.operator.run_next_task(self.cluster)? {
            true => self.apply_faults(&[]),
            false => Ok(()),
        }
    }

    fn apply_faults(&mut self, started: &[Occurrence]) -> Result<()> {
        let previous_count = self.cluster.restarts.len();
        self.injector.apply_faults(started, self.cluster)?;
        for restart in &self.cluster.restarts[previous_count..] {
            let status = self.observations.statuses[restart.replica.index()].as_ref();
            let executed_height = status.map_or(0, |status| status.node.executed_height);
            self.observations
                .missed_batch_counts
                .push(self.final_height.saturating_sub(executed_height));
        }
        Ok(())
    }

    /// Notices exits, and takes over the newest statuses.
    pub fn observe_replicas(&mut self) {
        let exits = self
            .injector
            .collect_exits(self.cluster, self.operator.get_replacing());
        self.observations.unscheduled_exits.extend(exits);
        for replica in ReplicaId::all() {
            let process = self.cluster.get_process(replica);
            if let Some(status) = self.poller.get_status(replica, process.resume_us) {
                process.record_traffic(status.peer_sent_bytes, status.device_sent_bytes);
                self.final_height = self.final_height.max(status.node.final_height);
                self.observations.statuses[replica.index()] = Some(status);
            }
        }
    }

    /// Returns the status of the replica's current process, if that is running.
    fn get_current_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        let process = &self.cluster.processes[replica.index()];
        let status = self.poller.get_status(replica, process.resume_us)?;
        process.is_running().then_some(status)
    }

    pub fn sample_usages(&mut self) -> Vec<Usage> {
        let processes = self.cluster.processes.iter_mut();
        processes
            .map(|process| {
                process.sample_usage();
                process.get_usage()
            })
            .collect()
    }

    pub fn take_sample(&mut self, certified_count: u64) {
        self.sample_usages();
        let sample_replica = |replica: ReplicaId| ReplicaSample {
            rss_bytes: self.cluster.processes[replica.index()].get_rss_bytes(),
            disk_bytes: disk::measure_directory(self.cluster.get_data_directory(replica)),
            executed_height: self.observations.statuses[replica.index()]
                .as_ref()
                .map_or(0, |status| status.node.executed_height),
        };
        let samples = ReplicaId::all().map(sample_replica).collect();
        (self.observations.samples).push((samples, certified_count));
    }

    /// Follows the drain. `change_effects` are by occurrence.
    pub fn finish(mut self, change_effects: Vec<(usize, u64)>) -> Observations {
        self.observe_replicas();
        self.sample_usages();
        let ready_count = ReplicaId::all()
            .filter(|&replica| {
                self.get_current_status(replica)
                    .is_some_and(|it| it.is_ready)
            })
            .count();
        self.observations.is_serving_at_end = ready_count >= MATCH_QUORUM;
        let outages = &mut self.observations.outages;
        outages.extend(
            (self.cluster.disasters.iter())
                .map(|it| Outage::from_disaster(it.loss_us, it.installed_us)),
        );
        outages.sort_by_key(|outage| outage.start_us);
        self.observations.effect_counts = self.injector.finish(self.cluster);
        for (index, effect_count) in change_effects {
            self.observations.effect_counts[index] = effect_count;
        }
        self.observations
    }
}
