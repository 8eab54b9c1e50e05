//! Names for the replicas, and a cluster whose peer messages a test can read.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::message::Message;
use vumara_consensus::{NodeStatus, Phase};
use vumara_protocol::{Claim, ReplicaId, ReplicaMask, TickStatement};
use vumara_simulator::{
    Behaviour, Config, Delivery, Fault, FaultId, Healing, LinkSet, MILLISECOND, Micros, Profile,
    Report, SECOND, Simulation, Stop, Topology,
};

pub const A: ReplicaId = ReplicaId::FIRST;
pub const B: ReplicaId = ReplicaId::new(1).unwrap();
pub const C: ReplicaId = ReplicaId::new(2).unwrap();
pub const D: ReplicaId = ReplicaId::new(3).unwrap();
pub const E: ReplicaId = ReplicaId::new(4).unwrap();
pub const X: ReplicaId = ReplicaId::new(5).unwrap();
pub const Y: ReplicaId = ReplicaId::new(6).unwrap();
pub const CORRECT: [ReplicaId; 5] = [A, B, C, D, E];
pub const ALL: [ReplicaId; 7] = [A, B, C, D, E, X, Y];

pub fn to_mask(replicas: &[ReplicaId]) -> ReplicaMask {
    replicas.iter().copied().collect()
}

pub fn is_faulty(replica: ReplicaId) -> bool {
    replica >= X
}

pub fn create_config() -> Config {
    Config {
        faulty: to_mask(&[X, Y]),
        ..Config::default()
    }
}

pub fn create_config_with_checkpoints(interval_ms: u64) -> Config {
    let mut config = create_config();
    config.settings.checkpoint_interval_ms = interval_ms;
    config
}

/// For a test whose durations stand for numbers of ticks.
pub fn disable_pacing(mut config: Config) -> Config {
    config.settings.tick_interval_us = config.settings.min_tick_interval_us;
    config
}

/// Four sites with default settings and processor costs.
pub fn create_site_config(round_trip_ms: u64, faulty: &[ReplicaId]) -> Config {
    Config {
        topology: Topology::with_delay(round_trip_ms * MILLISECOND / 2),
        ..Profile::FourSites.create_config(0, to_mask(faulty))
    }
}

/// Runs `check` for all of `seeds`, and names each one for which it panics.
#[track_caller]
pub fn check_seeds(seeds: Range<u64>, check: impl Fn(u64) + RefUnwindSafe) {
    let failed_seeds = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| check(*seed)).is_err()));
    assert_eq!(failed_seeds, [0u64; 0]);
}

pub fn drop_if(is_dropped: bool) -> Delivery {
    if is_dropped {
        Delivery::Drop
    } else {
        Delivery::Deliver
    }
}

pub fn replace_with(message: Message) -> Delivery {
    Delivery::Replace(Box::new(message))
}

pub fn get_statements(message: &Message) -> &[Arc<TickStatement>] {
    match message {
        Message::Statements(statements) => statements,
        _ => &[],
    }
}

/// The tick of a set or of statements.
pub fn get_tick(message: &Message) -> Option<u64> {
    match message {
        Message::Set(set) => Some(set.tick),
        _ => Some(get_statements(message).first()?.tick),
    }
}

pub fn is_vote(claim: &Claim) -> bool {
    matches!(claim, Claim::Votes { .. })
}

pub fn has_vote(message: &Message) -> bool {
    (get_statements(message).iter()).any(|statement| is_vote(&statement.claim))
}

/// Every message that the filter saw, whether or not it was delivered.
#[derive(Clone, Default)]
pub struct MessageLog(Rc<RefCell<Vec<(ReplicaId, ReplicaId, Message)>>>);

impl MessageLog {
    /// Returns what `select` yields for each message, from its sender and recipient.
    pub fn select_all<T>(
        &self,
        select: impl Fn(ReplicaId, ReplicaId, &Message) -> Option<T>,
    ) -> Vec<T> {
        let entries = self.0.borrow();
        (entries.iter())
            .filter_map(|(from, to, message)| select(*from, *to, message))
            .collect()
    }

    /// The distinct statements that `signer` has sent as its own.
    pub fn list_statements(&self, signer: ReplicaId) -> Vec<Arc<TickStatement>> {
        let entries = self.0.borrow();
        let mut signatures = std::collections::HashSet::new();
        (entries.iter().filter(|entry| entry.0 == signer))
            .flat_map(|entry| get_statements(&entry.2))
            .filter(|held| held.signer == signer && signatures.insert(held.signature.0))
            .cloned()
            .collect()
    }

    /// The ballots and values of the votes of `voter` on the set of `owner`.
    pub fn list_votes(&self, voter: ReplicaId, tick: u64, owner: ReplicaId) -> Vec<(u8, bool)> {
        let get_vote = |held: Arc<TickStatement>| match held.claim {
            Claim::Votes { ballot, yes, no }
                if held.tick == tick && yes.union(no).contains(owner) =>
            {
                Some((ballot, yes.contains(owner)))
            }
            _ => None,
        };
        self.list_statements(voter)
            .into_iter()
            .filter_map(get_vote)
            .collect()
    }
}

pub struct Cluster {
    pub simulation: Simulation,
    pub log: MessageLog,
}

impl Cluster {
    /// Runs until the trains are moving.
    pub fn start(config: Config) -> Self {
        Self::start_simulation(Simulation::new(config))
    }

    /// Its devices only repeat their inputs, so every wait is for one ordering.
    pub fn start_scripted(config: Config) -> Self {
        Self::start_simulation(Simulation::new(config).with_script())
    }

    pub fn create(simulation: Simulation) -> Self {
        let log = MessageLog::default();
        Self { simulation, log }
    }

    fn start_simulation(simulation: Simulation) -> Self {
        let mut cluster = Self::create(simulation);
        cluster.wait_until(|cluster| cluster.simulation.answers().len() >= 20);
        cluster.run_for_ms(1_000_u64.saturating_sub(cluster.simulation.now() / MILLISECOND));
        cluster.simulation.take_waits();
        cluster
    }

    /// Also starts the 3,000 reports a second of a small railway, which give every tick a batch.
    pub fn start_loaded(config: Config) -> Self {
        let mut cluster = Self::start(Config {
            spare_block_count: 6_000,
            ..config
        });
        (cluster.simulation).begin_fault(Fault::Load {
            reports_per_s: 3_000,
        });
        cluster
    }

    /// Replaces the filter, and starts a new log.
    pub fn set_filter(
        &mut self,
        delayed: &[ReplicaId],
        mut filter: impl FnMut(ReplicaId, ReplicaId, &Message) -> Delivery + 'static,
    ) {
        self.log = MessageLog::default();
        let log = self.log.clone();
        self.simulation
            .set_filter(to_mask(delayed), move |from, to, message| {
                if !matches!(message, Message::Heartbeat(_)) {
                    log.0.borrow_mut().push((from, to, message.clone()));
                }
                filter(from, to, message)
            });
    }

    pub fn clear_filter(&mut self) {
        self.set_filter(&[], |_, _, _| Delivery::Deliver);
    }

    /// X and Y look healthy, but send nothing else.
    pub fn silence_faulty_replicas(&mut self) {
        self.simulation
            .set_filter(ReplicaMask::default(), |from, _, message| {
                drop_if(is_faulty(from) && !matches!(message, Message::Heartbeat(_)))
            });
    }

    pub fn get_status(&self, replica: ReplicaId) -> NodeStatus {
        self.simulation.get_status(replica).unwrap()
    }

    /// A tick that no replica has started yet.
    pub fn find_future_tick(&self) -> u64 {
        self.get_status(A).tick + 20
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.simulation.run_for(duration_ms * MILLISECOND);
    }

    /// Returns the time until `condition` holds, and panics after 5 s. It is evaluated every 500 µs.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Micros {
        let start = self.simulation.now();
        while !condition(self) {
            let violations = &self.simulation.report().violations;
            assert!(
                self.simulation.now() < start + 5 * SECOND,
                "timeout: {violations:?}"
            );
            self.simulation.run_for(500);
        }
        self.simulation.now() - start
    }

    #[track_caller]
    pub fn wait_for_batches(&mut self, batch_count: u64) {
        let height = self.simulation.get_final_batch().height + batch_count;
        self.wait_until(|cluster| cluster.simulation.get_final_batch().height >= height);
    }

    #[track_caller]
    pub fn wait_for_phase(&mut self, replica: ReplicaId, phase: Phase) -> Micros {
        self.wait_until(|cluster| cluster.get_status(replica).phase == phase)
    }

    pub fn stop_replicas(&mut self, replicas: &[ReplicaId]) -> FaultId {
        self.crash_replicas(replicas, Stop::PowerLoss)
    }

    pub fn crash_replicas(&mut self, replicas: &[ReplicaId], stop: Stop) -> FaultId {
        let replicas = to_mask(replicas);
        (self.simulation).begin_fault(Fault::Crash {
            replicas,
            stop,
            action_count: 0,
        })
    }

    pub fn restart_replicas(&mut self, replicas: &[ReplicaId]) {
        let fault = self.stop_replicas(replicas);
        self.simulation.end_fault(fault);
    }

    pub fn partition_replicas(&mut self, replicas: &[ReplicaId], healing: Healing) -> FaultId {
        let links = LinkSet::around(to_mask(replicas));
        self.simulation
            .begin_fault(Fault::Partition { links, healing })
    }

    pub fn slow_down_disks(&mut self, replicas: &[ReplicaId], delay_ms: u64) -> FaultId {
        let (replicas, delay_us) = (to_mask(replicas), delay_ms * MILLISECOND);
        (self.simulation).begin_fault(Fault::SlowDisk { replicas, delay_us })
    }

    pub fn slow_down_execution(&mut self, replica: ReplicaId, delay_ms: u64) -> FaultId {
        let (replicas, delay_us) = (to_mask(&[replica]), delay_ms * MILLISECOND);
        (self.simulation).begin_fault(Fault::SlowExecution { replicas, delay_us })
    }

    pub fn begin_attack(&mut self, replicas: &[ReplicaId], fault: PeerFault) -> FaultId {
        let (replicas, behaviour) = (to_mask(replicas), Behaviour::Peer(fault));
        (self.simulation).begin_fault(Fault::Byzantine {
            replicas,
            behaviour,
        })
    }

    /// Lets the first client reach only A, B and C.
    pub fn isolate_client(&mut self) {
        let (client_index, replicas) = (0, to_mask(&[D, E, X, Y]));
        (self.simulation).begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas,
        });
    }

    /// Sends `claim` from the faulty `signer` to each of `recipients`.
    pub fn inject_claim(
        &mut self,
        signer: ReplicaId,
        recipients: &[ReplicaId],
        tick: u64,
        claim: Claim,
    ) {
        let statement =
            TickStatement::sign(&self.simulation.get_faulty_identity(signer), tick, claim);
        let message = Message::Statements(vec![statement.into()]);
        for recipient in recipients {
            (self.simulation).inject_message(signer, *recipient, message.clone());
        }
    }

    /// Asserts that every correct replica catches up, and that no check has failed.
    #[track_caller]
    pub fn finish(self) -> Report {
        let report = self.simulation.finish();
        assert_eq!(report.violations, []);
        report
    }

    /// Also limits every wait since the start, without any exemption.
    #[track_caller]
    pub fn finish_within(mut self, limit_ms: u64) -> Report {
        let waits = self.simulation.take_waits();
        println!("{waits:?} limit_ms={limit_ms}");
        assert!(
            waits.get_longest() <= limit_ms * MILLISECOND,
            "{waits:?} limit_ms={limit_ms}"
        );
        self.finish()
    }

    /// Also limits each wait, counted from when 5 correct replicas are connected and caught up.
    #[track_caller]
    pub fn finish_recovery_within(self, limit_ms: u64) {
        let wait_ms = self.finish().max_counted_wait_us / MILLISECOND;
        println!("wait_ms={wait_ms} limit_ms={limit_ms}");
        assert!(wait_ms <= limit_ms, "wait_ms={wait_ms} limit_ms={limit_ms}");
    }
}
