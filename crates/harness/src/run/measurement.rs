//! The phases of a run while the load is on: start-up, the measured interval and the drain.

use std::io::IsTerminal;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use vumara_client::read_monotonic_us;
use vumara_consensus::Phase;
use vumara_launcher::Interrupt;
use vumara_load::{LoadGenerator, LoadResult, convert_to_us};
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaStatus;

use super::cluster::TestCluster;
use super::disk;
use super::injector::Injector;
use super::operator::Operator;
use super::process::Usage;
use super::status::StatusPoller;
use crate::load::wait_until_ready;
use crate::report::ReplicaSample;
use crate::report::outage::{Outage, ScheduleClock, find_outages};
use crate::scenario::{FaultKind, Occurrence, Scenario, find_affected_replicas};

const TICK_US: u64 = 20_000;
const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// The longest total time for which the schedule waits for the faults' `until` and `after_voting`.
const MAX_SCHEDULE_DELAY_US: u64 = 120_000_000;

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

pub struct Measurement<'a> {
    scenario: &'a Scenario,
    cluster: &'a mut TestCluster,
    interrupt: &'a Interrupt,
    poller: StatusPoller,
    injector: Injector<'a>,
    operator: Operator,
    /// The highest final height that any replica has reported.
    final_height: u64,
    observations: Observations,
}

impl<'a> Measurement<'a> {
    pub fn new(
        scenario: &'a Scenario,
        cluster: &'a mut TestCluster,
        operator: Operator,
        interrupt: &'a Interrupt,
    ) -> Self {
        Self {
            operator,
            scenario,
            interrupt,
            poller: StatusPoller::start(&cluster.config),
            injector: Injector::new(scenario, &cluster.occurrences),
            cluster,
            final_height: 0,
            observations: Observations::default(),
        }
    }

    /// Runs all phases. The replicas are still running afterwards.
    pub fn run(mut self, mut generator: LoadGenerator) -> Result<(LoadResult, Observations)> {
        self.complete_startup(&mut generator)?;
        self.copy_early_disks(&mut generator)?;
        let initial_usages = self.sample_usages();
        let start_us = read_monotonic_us();
        generator.begin_measurement(start_us)?;
        let clock = self.follow_schedule(&mut generator, start_us)?;
        self.observations.outages = find_outages(
            self.scenario,
            &self.cluster.occurrences,
            self.cluster.config.roster.sensor_count + self.scenario.railway.train_count,
            &clock,
        );
        let usages = self.sample_usages().into_iter().zip(initial_usages);
        self.observations.usages = usages
            .map(|(usage, initial)| usage.subtract(initial))
            .collect();

        let change_effects = self.finish_changes()?;
        let result = generator.finish(Duration::from_secs_f64(self.scenario.drain_s))?;
        self.observe_replicas();
        self.sample_usages();
        let ready_count = ReplicaId::all()
            .filter(|&replica| self.get_ready_status(replica).is_some())
            .count();
        self.observations.is_serving_at_end = ready_count >= MATCH_QUORUM;
        self.observations.effect_counts = self.injector.finish(self.cluster);
        for (index, effect_count) in change_effects {
            self.observations.effect_counts[index] = effect_count;
        }
        Ok((result, self.observations))
    }

    /// Waits until every device is served, and every replica has executed what was final then. A
    /// distant replica is always some batches behind, so that height must not move.
    fn complete_startup(&mut self, generator: &mut LoadGenerator) -> Result<()> {
        self.wait_for_height(generator, 0)?;
        self.wait_for_height(generator, self.final_height)
    }

    /// Waits until every device is served, and every replica answers and has executed `height`.
    fn wait_for_height(&mut self, generator: &mut LoadGenerator, height: u64) -> Result<()> {
        wait_until_ready(generator, self.scenario, self.interrupt, || {
            self.observe_replicas();
            if let Some((replica, description)) = self.observations.unscheduled_exits.first() {
                bail!("replica={replica} exited during start-up with {description}");
            }
            let mut statuses = ReplicaId::all().map(|replica| self.get_ready_status(replica));
            Ok(statuses.all(|status| status.is_some_and(|it| it.node.executed_height >= height)))
        })
    }

    /// Copies the data directories for `rollback_disk`, pausing each replica for a consistent copy.
    fn copy_early_disks(&mut self, generator: &mut LoadGenerator) -> Result<()> {
        let replicas = find_affected_replicas(self.scenario, &self.cluster.occurrences, |fault| {
            fault.kind == FaultKind::RollbackDisk
        });
        for replica in replicas.iter() {
            self.cluster.get_process(replica).set_paused(true);
            // SIGSTOP is asynchronous.
            thread::sleep(Duration::from_millis(10));
            let backup_directory = self.cluster.get_backup_directory(replica);
            disk::copy_directory(self.cluster.get_data_directory(replica), &backup_directory)
                .with_context(|| format!("cannot copy the data directory of replica={replica}"))?;
            self.cluster.get_process(replica).set_paused(false);
            self.complete_startup(generator)?;
        }
        Ok(())
    }

    fn follow_schedule(
        &mut self,
        generator: &mut LoadGenerator,
        start_us: u64,
    ) -> Result<ScheduleClock> {
        let mut clock = ScheduleClock::new(start_us);
        let (mut sample_us, mut delay_us) = (start_us, 0);
        loop {
            self.interrupt.check()?;
            let now_us = read_monotonic_us();
            let duration_s = self.scenario.duration_s;
            let event_s =
                (self.injector.get_next_event_s()).filter(|&event_s| event_s <= duration_s);
            let scheduled_us = start_us + convert_to_us(event_s.unwrap_or(duration_s));
            if now_us >= scheduled_us + delay_us {
                if delay_us < MAX_SCHEDULE_DELAY_US
                    && !(self.may_end_faults(event_s.unwrap_or(f64::INFINITY))
                        && event_s.is_none_or(|event_s| self.may_start_faults(event_s)))
                {
                    delay_us = now_us + TICK_US - scheduled_us;
                } else if let Some(event_s) = event_s {
                    self.apply_event(event_s)?;
                    clock.record_event(event_s, read_monotonic_us());
                    continue;
                } else {
                    return Ok(clock);
                }
            }
            self.observe_replicas();
            self.install_keys()?;
            if now_us >= sample_us {
                self.take_sample(generator, now_us, start_us)?;
                sample_us += SAMPLE_INTERVAL_US;
            }
            let wake_us = (scheduled_us + delay_us).min(now_us + TICK_US);
            thread::sleep(Duration::from_micros(
                wake_us.saturating_sub(read_monotonic_us()),
            ));
        }
    }

    /// Returns whether every fault that starts by `event_s` has met its `after_voting`.
    fn may_start_faults(&self, event_s: f64) -> bool {
        self.injector.iter_required_voters(event_s).all(|replica| {
            let process = &self.cluster.processes[replica.index()];
            let status = self.poller.get_status(replica, process.resume_us);
            process.is_running() && status.is_some_and(|it| it.node.phase == Phase::Voting)
        })
    }

    /// Returns whether every fault that ends by `event_s` has met its `until`.
    fn may_end_faults(&self, event_s: f64) -> bool {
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
                && occurrence.replicas.iter().all(is_met)
        })
    }

    fn apply_event(&mut self, event_s: f64) -> Result<()> {
        self.observe_replicas();
        let started = self.injector.advance_schedule(event_s, self.cluster);
        for (index, occurrence) in self.cluster.occurrences.iter().enumerate() {
            if occurrence.start_s == event_s
                && self.scenario.faults[occurrence.fault_index]
                    .kind
                    .is_change()
            {
                self.operator.add_occurrence(index, occurrence);
            }
        }
        self.apply_faults(&started)
    }

    /// Restarts a replica whose new key is in force, unless a fault holds it down.
    fn install_keys(&mut self) -> Result<()> {
        match self.operator.install_key(self.cluster)? {
            true => self.apply_faults(&[]),
            false => Ok(()),
        }
    }

    /// Keeps the load on until every change has been made. Returns their effects by occurrence.
    fn finish_changes(&mut self) -> Result<Vec<(usize, u64)>> {
        loop {
            if let Some(effects) = self.operator.poll_end()? {
                return Ok(effects);
            }
            self.interrupt.check()?;
            self.observe_replicas();
            self.install_keys()?;
            thread::sleep(Duration::from_millis(1));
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
    fn observe_replicas(&mut self) {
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

    /// Returns the status of the replica's current process, if that votes and answers.
    fn get_ready_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        let process = &self.cluster.processes[replica.index()];
        let status = self.poller.get_status(replica, process.resume_us)?;
        (process.is_running() && status.is_ready).then_some(status)
    }

    fn sample_usages(&mut self) -> Vec<Usage> {
        let processes = self.cluster.processes.iter_mut();
        processes
            .map(|process| {
                process.sample_usage();
                process.get_usage()
            })
            .collect()
    }

    fn take_sample(
        &mut self,
        generator: &mut LoadGenerator,
        time_us: u64,
        start_us: u64,
    ) -> Result<()> {
        self.sample_usages();
        let sample_replica = |replica: ReplicaId| ReplicaSample {
            rss_bytes: self.cluster.processes[replica.index()].get_rss_bytes(),
            disk_bytes: disk::measure_directory(self.cluster.get_data_directory(replica)),
            executed_height: self.observations.statuses[replica.index()]
                .as_ref()
                .map_or(0, |status| status.node.executed_height),
        };
        let samples = ReplicaId::all().map(sample_replica).collect();
        let progress = generator.get_progress()?;
        (self.observations.samples).push((samples, progress.certified_count));
        let waits = progress.recent_waits.summarize();
        if std::io::stderr().is_terminal() {
            let running_count = self
                .cluster
                .processes
                .iter()
                .filter(|process| process.is_running())
                .count();
            eprint!(
                "\x1b[K{} s of {} s: {running_count} replicas running, wait p50 {:.1} ms, max {:.1} ms\r",
                (time_us - start_us) / 1_000_000,
                self.scenario.duration_s,
                waits.p50_ms,
                waits.max_ms
            );
        }
        Ok(())
    }
}
