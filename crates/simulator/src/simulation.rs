//! The event loop, and the interface for schedules.

use crate::deployment::Deployment;
use crate::fleet::Fleet;
use crate::host::Host;
use crate::host::throttled_core::{Throttle, ThrottledCore};
use crate::injection::Injections;
use crate::world::{HostId, World};
use crate::{
    CLIENT_COUNT, Check, Config, Delivery, MILLISECOND, Micros, NEVER, Random, Report, SECOND,
    Waits,
};
use rand::SeedableRng;
use std::rc::Rc;
use vumara_consensus::message::Message;
use vumara_consensus::timing::FIRST_TICK;
use vumara_consensus::{NodeStatus, Phase};
use vumara_protocol::{Answer, BatchId, Identity, ReplicaId, ReplicaMask};

/// How often waits and the replicas' progress are checked.
const CHECK_INTERVAL_US: Micros = 20 * MILLISECOND;
/// The time that [`Simulation::finish`] gives every correct replica to catch up.
pub(crate) const CATCH_UP_LIMIT_US: Micros = 3 * SECOND;
/// More steps at one instant mean that a thread keeps asking to run without making progress.
const MAX_STEPS_PER_INSTANT: u32 = 10_000;

/// Seven replicas and their clients. Equal configurations and calls give equal results.
pub struct Simulation {
    pub(crate) world: World,
    /// The primary hosts by replica index, then the twins.
    pub(crate) hosts: Vec<Host>,
    pub(crate) fleet: Fleet,
    pub(crate) injections: Injections,
    next_check_at: Micros,
    counted_tick: u64,
    instant_step_count: u32,
}

impl Simulation {
    /// Starts every replica from genesis, and every client, at time 0.
    pub fn new(config: Config) -> Self {
        let mut random = Random::seed_from_u64(config.seed);
        let deployment = Deployment::new(&config, &mut random);
        Self::start(World::new(config, deployment, random), CLIENT_COUNT)
    }

    /// Starts the replicas at `now`, for devices that the caller connects.
    pub(crate) fn without_clients(config: Config, deployment: Deployment, now: Micros) -> Self {
        let random = Random::seed_from_u64(config.seed);
        let mut world = World::new(config, deployment, random);
        world.now = now;
        Self::start(world, 0)
    }

    fn start(mut world: World, client_count: usize) -> Self {
        tracing::info!(config = ?world.config);
        let mut simulation = Self {
            hosts: world.hosts.iter().copied().map(Host::new).collect(),
            fleet: Fleet::new(&mut world, client_count),
            next_check_at: world.now,
            world,
            injections: Injections::default(),
            counted_tick: 0,
            instant_step_count: 0,
        };
        simulation.reconcile_hosts();
        simulation
    }

    /// The virtual time.
    pub fn now(&self) -> Micros {
        self.world.now
    }

    /// What a correct wall clock shows.
    pub fn read_true_time_ms(&self) -> u64 {
        self.world.read_true_time_ms()
    }

    /// The results so far, without those of the history checker.
    pub fn report(&self) -> &Report {
        &self.world.report
    }

    /// Returns the longest waits that have ended since the last call, or still last.
    pub fn take_waits(&mut self) -> Waits {
        let load_wait_us = self.measure_load_wait();
        let world = &mut self.world;
        self.fleet.check_waits(world);
        world.waits.report_us = world.waits.report_us.max(load_wait_us);
        std::mem::take(&mut world.waits)
    }

    /// Returns for how long the oldest unanswered report of [`crate::Fault::Load`] has waited.
    pub fn measure_load_wait(&self) -> Micros {
        (self.world.now).saturating_sub(self.world.load.find_oldest_wait())
    }

    /// The highest batch that a correct replica has passed to execution.
    pub fn get_final_batch(&self) -> BatchId {
        self.world.safety.get_final_batch()
    }

    /// The answers that trains and dispatchers have certified so far.
    pub fn answers(&self) -> &[Answer] {
        &self.fleet.answers
    }

    /// Has most lifts omit their serial. The client then probes first, so one wait covers two inputs.
    #[must_use]
    pub fn omit_serials(mut self) -> Self {
        self.fleet.random_dispatcher.may_omit_serials = true;
        self
    }

    /// Has two dispatchers remove the last train as early as they can, and then reinstate it.
    pub fn start_removal(&mut self) {
        if !self.is_removing() {
            self.fleet.removal_step = crate::dispatchers::RemovalStep::Begin;
        }
    }

    /// Has two dispatchers keep handing each train's block over to a neighbour, except during a removal.
    pub fn start_handovers(&mut self) {
        self.fleet.has_handovers = true;
    }

    /// Returns whether the train of [`Self::start_removal`] is not reinstated yet.
    pub fn is_removing(&self) -> bool {
        self.fleet.removal_step.get_command().is_some()
    }

    /// The status of `replica`, or `None` while it is stopped.
    pub fn get_status(&self, replica: ReplicaId) -> Option<NodeStatus> {
        self.hosts[replica.index()].get_status(&self.world)
    }

    /// The configuration number of the upgrade that started the release of `replica`, or 0.
    pub fn get_upgrade_number(&self, replica: ReplicaId) -> u32 {
        self.hosts[replica.index()].get_upgrade_number()
    }

    /// Returns whether `replica` answers devices.
    pub fn is_answering(&self, replica: ReplicaId) -> bool {
        self.hosts[replica.index()].get_replying_height().is_some()
    }

    /// Returns whether a defect has had an effect on `replica`, and its newest snapshot since then
    /// is not known to equal that of a correct replica.
    pub fn is_diverged(&self, replica: ReplicaId) -> bool {
        self.world.safety.is_diverged(replica)
    }

    /// The key of `replica`. Panics unless it is faulty, so that a schedule cannot forge.
    pub fn get_faulty_identity(&self, replica: ReplicaId) -> Identity {
        assert!(
            self.world.config.faulty.contains(replica),
            "replica={replica} must be faulty"
        );
        self.world.deployment.get_identity(replica)
    }

    /// Passes every peer message, with its sender and recipient, through `filter`, which replaces
    /// the previous one. `delayed_replicas` no longer count toward the deadline's 5.
    pub fn set_filter(
        &mut self,
        delayed_replicas: ReplicaMask,
        filter: impl FnMut(ReplicaId, ReplicaId, &Message) -> Delivery + 'static,
    ) {
        self.world.network.filter = Some(Box::new(filter));
        self.world.network.filtered_replicas = delayed_replicas;
        self.world.update_connectivity();
    }

    /// Removes the filter.
    pub fn clear_filter(&mut self) {
        self.set_filter(ReplicaMask::default(), |_, _, _| Delivery::Deliver);
    }

    /// Sends `message` on the link from `sender`, past the filter.
    pub fn inject_message(&mut self, sender: ReplicaId, recipient: ReplicaId, message: Message) {
        let (sender, recipient) = (HostId::primary(sender), HostId::primary(recipient));
        self.world
            .transmit_message(sender, recipient, Rc::new(message), 0);
    }

    /// From now on, the threads of `replica` share one core that runs only as `throttle` allows.
    pub fn throttle_replica(&mut self, replica: ReplicaId, throttle: Throttle) {
        self.world.throttled_cores[replica.index()] = Some(ThrottledCore::new(throttle));
    }

    /// Advances the virtual time by `duration_us`.
    pub fn run_for(&mut self, duration_us: Micros) {
        self.run_until(duration_us, |_| false);
    }

    /// Runs until `condition` holds after a step, or for `timeout_us`. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout_us: Micros,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let end = self.world.now + timeout_us;
        while !condition(self) {
            if !self.run_step(end) {
                return false;
            }
        }
        true
    }

    /// Returns the index and the deadline of the first process with the earliest deadline.
    fn find_due_process(&self) -> (usize, Micros) {
        let world = &self.world;
        let (mut earliest, mut index) = ((0, NEVER), 0);
        let mut add_deadline = |time| {
            if time < earliest.1 {
                earliest = (index, time);
            }
            index += 1;
        };
        (self.hosts.iter()).for_each(|host| add_deadline(host.next_deadline(world)));
        (0..CLIENT_COUNT).for_each(|index| add_deadline(self.fleet.next_deadline(index, world)));
        add_deadline(self.next_check_at);
        add_deadline(world.load.due_at);
        add_deadline(world.device_network.next_deadline());
        earliest
    }

    /// Runs the process that is due first. Returns false if none is due by `end`.
    fn run_step(&mut self, end: Micros) -> bool {
        let world = &self.world;
        let (index, time) = self.find_due_process();
        if time > end {
            self.world.now = end;
            return false;
        }
        self.instant_step_count = if time > world.now {
            0
        } else {
            self.instant_step_count + 1
        };
        assert!(
            self.instant_step_count < MAX_STEPS_PER_INSTANT,
            "process_index={index} makes no progress at time_us={time}"
        );
        self.world.now = time.max(world.now);
        self.world.report.extend_trace(time << 5 | index as u64);
        let configuration_number = self.world.operator.chain.number();
        match index.checked_sub(self.hosts.len()) {
            None => {
                if let Err(halt) = self.hosts[index].run_threads(&mut self.world) {
                    self.halt_host(index, halt);
                }
            }
            Some(CLIENT_COUNT) => self.check_progress(),
            Some(client_index @ ..CLIENT_COUNT) => {
                self.fleet.run_client(client_index, &mut self.world)
            }
            Some(index) if index == CLIENT_COUNT + 1 => self.world.run_load(),
            Some(_) => self.world.run_device_links(),
        }
        if self.world.operator.chain.number() != configuration_number {
            self.fleet.handle_change(&mut self.world);
        }
        true
    }

    fn check_progress(&mut self) {
        self.install_key();
        self.run_configuration_threads(CHECK_INTERVAL_US);
        self.run_upgrade_threads();
        self.run_switches();
        let world = &mut self.world;
        self.next_check_at = world.now + CHECK_INTERVAL_US;
        for host in &self.hosts {
            if let Some(height) = host.get_replying_height() {
                world
                    .liveness
                    .record_replying(world.now, host.id.replica, height);
                world.end_restarts(host.id.replica);
            }
        }
        world.update_connectivity();
        world.check_rejoins();
        self.fleet.check_waits(world);
        self.count_faulty_ticks();
        self.sample_recovery();
        self.check_disk_use();
        tracing::debug!(time_us = self.world.now, "{}", self.describe_replicas());
    }

    /// Lists each replica's applied tick, executed height, tick interval, hop bound and split ticks.
    fn describe_replicas(&self) -> String {
        let describe_status = |replica: ReplicaId, status: NodeStatus| {
            let prefix = match status.phase {
                Phase::Voting => "",
                Phase::Starting if self.hosts[replica.index()].lacks_vote_history() => "rejoining:",
                Phase::Starting => "starting:",
                Phase::HistoryLost => "lost:",
            };
            let (tick, height) = (status.tick + 1 - FIRST_TICK, status.executed_height);
            let [interval_ms, hop_bound_ms] =
                [status.tick_interval_us, status.hop_bound_us].map(|us| us / MILLISECOND);
            let split_count = status.split_tick_count;
            format!("{prefix}t{tick} e{height} i{interval_ms} d{hop_bound_ms} s{split_count}")
        };
        let descriptions: Vec<_> = ReplicaId::all()
            .map(|replica| {
                self.get_status(replica)
                    .map_or("stopped".into(), |status| describe_status(replica, status))
            })
            .collect();
        descriptions.join(" | ")
    }

    pub(crate) fn count_faulty_ticks(&mut self) {
        let tick = self.get_final_batch().tick.saturating_sub(FIRST_TICK);
        // A restore of all disks lowers it.
        let tick_count = tick.saturating_sub(std::mem::replace(&mut self.counted_tick, tick));
        if !self.world.faults.0.is_empty() {
            self.world.report.faulty_tick_count += tick_count;
        }
    }

    /// One of `replicas` that is running and correct, and does not yet answer from above `height`.
    pub(crate) fn find_lagging_replica(
        &self,
        replicas: ReplicaMask,
        height: u64,
    ) -> Option<ReplicaId> {
        (replicas.difference(self.world.safety.faulty).iter()).find(|replica| {
            self.hosts[replica.index()].is_running()
                && self.hosts[replica.index()].get_replying_height() <= Some(height)
        })
    }

    /// Runs until `replicas` answer from above `height` and every input up to `start` is answered,
    /// which must be within `limit_us` of `start`.
    fn check_catch_up(
        &mut self,
        replicas: ReplicaMask,
        height: u64,
        start: Micros,
        limit_us: Micros,
    ) {
        let is_settled = |simulation: &Self| {
            simulation.find_lagging_replica(replicas, height).is_none()
                && simulation.fleet.find_oldest_wait() > start
        };
        while !is_settled(self) && self.world.now < start + limit_us {
            self.run_for(CHECK_INTERVAL_US);
        }
        if !is_settled(self) {
            let replica = self.find_lagging_replica(replicas, height);
            let message = format!(
                "replica={replica:?} is not above height={height}, or an input from before \
                 time_us={start} is unanswered: {:?}",
                replica
                    .and_then(|replica| self.get_status(replica))
                    .map(|status| NodeStatus {
                        peers: Vec::new(),
                        ..status
                    })
            );
            self.world.add_violation(Check::CatchUp, message);
        }
    }

    /// Runs until every correct replica has caught up and every input so far is answered, and then
    /// checks the history. End the faults that prevent either first.
    pub fn finish(mut self) -> Report {
        let (start, height) = (self.world.now, self.get_final_batch().height);
        let diverged: ReplicaMask = ReplicaId::all()
            .filter(|it| self.is_diverged(*it))
            .collect();
        self.check_catch_up(diverged.complement(), height, start, CATCH_UP_LIMIT_US);
        // A replica with a wrong state restores the next checkpoint.
        let checkpoint_us = self.world.config.settings.checkpoint_interval_ms * MILLISECOND;
        let limit_us = CATCH_UP_LIMIT_US.max(checkpoint_us + SECOND);
        self.check_catch_up(diverged, height, start, limit_us);
        self.review_replicas();
        self.fleet.check_history(&mut self.world);
        self.world.report
    }

    /// Completes the report's part about the replicas. Call it once, at the end.
    pub(crate) fn review_replicas(&mut self) {
        self.count_faulty_ticks();
        let world = &mut self.world;
        self.hosts.iter().for_each(|host| host.review_status(world));
        for entry in &world.behaviours {
            world.report.count_effects(
                entry.behaviour.get_effect(),
                entry.switch.get_effect_count(),
            );
        }
        world.report.duration_us = world.now;
    }
}
