//! Draws a fault schedule from a seed, and runs it.

mod area;
mod exhaustion;
mod switches;
mod unequal;
mod upgrades;

pub use exhaustion::EXHAUSTION_SEED_OFFSET;
pub(crate) use unequal::Conditions;

use crate::fault::MAX_TOLERATED_SLOWNESS_US;
use crate::railway::LINE_BLOCK_COUNT;
use crate::{
    Behaviour, CLIENT_COUNT, Check, Config, Damage, Fault, FaultId, Healing, LinkSet, MILLISECOND,
    MessageKind, Micros, Random, Report, SECOND, Simulation, Stop, SwitchConfig,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use std::panic::{AssertUnwindSafe, catch_unwind};
use strum::{EnumIter, IntoEnumIterator};
use vumara_adversary::peer::{FloodFault, Lateness, Lie, PeerFault, SetFault, Strategy};
use vumara_adversary::{Defect, ReplyFault};
use vumara_consensus::timing::VOTE_LIFETIME;
use vumara_protocol::{MATCH_QUORUM, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// A schedule goes on until this many ticks have ended under faults.
pub const MIN_FAULTY_TICK_COUNT: u64 = 100;
/// Every seed from this one on also changes the layout or replaces keys.
pub const FIRST_CHANGE_SEED: u64 = 1_000_000_000;
/// Every seed from this one on upgrades the cluster, between such changes.
pub const FIRST_UPGRADE_SEED: u64 = 3_000_000_000;
/// Every seed from this one on runs a network of areas instead, in some of them with recoveries.
pub const FIRST_AREA_SEED: u64 = 4_000_000_000;
/// From this seed on, the earlier ranges repeat with switches.
pub const FIRST_SWITCH_SEED: u64 = 5_000_000_000;
/// From this seed on, all earlier ranges repeat with unequal correct replicas, and 2 liars that attack progress.
pub const FIRST_UNEQUAL_SEED: u64 = 2 * FIRST_SWITCH_SEED;
/// From this seed on, the ranges before [`FIRST_UNEQUAL_SEED`] repeat with a round trip of up to 150 ms for each pair of sites.
pub const FIRST_DISTANT_SEED: u64 = 2 * FIRST_UNEQUAL_SEED;
/// Faults go on for this much longer if there are switches.
const SWITCH_DURATION_US: Micros = 4 * SECOND;
/// Faults go on for at most this long during a key change, and a quarter of it during another.
const MAX_CHANGE_DURATION_US: Micros = 40 * SECOND;
const CLOCK_OFFSETS_MS: [i64; 5] = [-86_400_000, -5_000, 300, 5_000, 86_400_000];
const FLOOD_BYTES_PER_S: u64 = 100_000;
const MAX_DURATION_US: Micros = 120 * SECOND;
/// A new cluster begins to vote after this long.
const START_UP_US: Micros = 600 * MILLISECOND;

/// What a schedule can do next. Each seed uses a random subset, so that some seeds combine a few
/// kinds densely.
#[derive(Clone, Copy, EnumIter)]
enum Event {
    Loss,
    SelectiveLoss,
    Duplication,
    Reordering,
    Delay,
    Partition,
    Pause,
    Crash,
    TotalOutage,
    Damage,
    FullDisk,
    SlowDisk,
    SlowExecution,
    ClockStep,
    DeviceIsolation,
    DeviceRestart,
    Withholding,
    Silence,
    Defect,
    Byzantine,
    LongOutage,
    Removal,
    SuccessiveLiars,
}

pub(crate) struct Scheduler {
    pub(crate) simulation: Simulation,
    random: Random,
    /// For the faults of [`Self::inject_device_faults`], so that they leave the others in place.
    device_random: Random,
    conditions: Conditions,
    faulty: ReplicaMask,
    has_twins: bool,
    /// The active faults that end, with their end times.
    expiries: Vec<(Micros, FaultId)>,
    /// The fault that keeps a replica out of the upgrades.
    absence: Option<(FaultId, ReplicaMask)>,
}

/// Runs the simulation that `seed` determines. A panic is reported as a violation.
pub fn run_seed(seed: u64) -> Report {
    run_seed_variant(seed, 0)
}

/// Runs the faults of `seed` with other delays and keys, unless `variant` is 0.
pub fn run_seed_variant(seed: u64, variant: u64) -> Report {
    let switches =
        (seed % FIRST_UNEQUAL_SEED >= FIRST_SWITCH_SEED).then(|| SwitchConfig::draw(seed));
    let run_schedule = || match seed % FIRST_SWITCH_SEED {
        FIRST_AREA_SEED.. => crate::areas::run_schedule(seed, variant, switches),
        _ => Scheduler::new(seed, variant, switches).run(),
    };
    catch_unwind(AssertUnwindSafe(run_schedule)).unwrap_or_else(|payload| {
        let message = (payload.downcast_ref::<String>().map(String::as_str))
            .or(payload.downcast_ref::<&str>().copied());
        let mut report = Report::new(seed);
        report.add_violation(0, Check::Panic, message.unwrap_or("no message").into());
        report
    })
}

impl Scheduler {
    fn new(seed: u64, variant: u64, switches: Option<SwitchConfig>) -> Self {
        let mut random = Random::seed_from_u64(seed);
        // The simulation uses stream 0 of the same seed.
        random.set_stream(1);
        let mut config = Config::draw(seed + variant, &mut random);
        let conditions = Conditions::from_seed(seed);
        conditions.adjust_config(&mut config);
        config.switches = switches.map(|switches| SwitchConfig {
            is_controlled: seed % FIRST_SWITCH_SEED < FIRST_CHANGE_SEED || !seed.is_multiple_of(3),
            ..switches
        });
        if switches.is_some() && !seed.is_multiple_of(7) {
            // Switches take seconds, and a seed's cost is proportional to its ticks.
            config.settings.min_tick_interval_us = 16 * MILLISECOND;
        }
        if exhaustion::has_exhaustion(seed) {
            exhaustion::limit_log(&mut config);
        }
        let simulation = Simulation::new(config).omit_serials();
        Self::with_simulation(simulation, seed, conditions, random)
    }

    fn with_simulation(
        simulation: Simulation,
        seed: u64,
        conditions: Conditions,
        random: Random,
    ) -> Self {
        let config = &simulation.world.config;
        let mut device_random = Random::seed_from_u64(seed);
        device_random.set_stream(u64::MAX);
        Self {
            device_random,
            conditions,
            faulty: config.faulty,
            has_twins: config.has_twins,
            simulation,
            random,
            expiries: Vec::new(),
            absence: None,
        }
    }

    fn run(mut self) -> Report {
        let kind_count = self.choose(&[2, 3, 5, 8, usize::MAX]);
        let kinds = Event::iter().sample(&mut self.random, kind_count.min(Event::iter().len()));
        let max_gap_us = self.choose(&[150, 400, 1_000]) * MILLISECOND;
        let switches = self.simulation.world.config.switches;
        let min_duration_us = START_UP_US
            + self.random.random_range(SECOND..3 * SECOND)
            + switches.map_or(0, |_| SWITCH_DURATION_US);
        if self.random.random_ratio(7, 8) {
            self.advance_time(START_UP_US);
        }
        self.begin_lasting_faults();
        if exhaustion::has_exhaustion(self.simulation.world.config.seed) {
            self.run_exhaustion(&kinds);
        }
        if switches.is_some_and(|it| !it.is_controlled) {
            self.run_control_start(&kinds);
        }
        match self.simulation.world.config.seed % FIRST_SWITCH_SEED {
            FIRST_UPGRADE_SEED.. => self.run_upgrades(&kinds),
            FIRST_CHANGE_SEED.. => self.run_changes(kinds.clone(), max_gap_us),
            _ => {}
        }
        let started_at = self.simulation.now();
        while self.simulation.report().violations.is_empty()
            && (self.simulation.now() < min_duration_us
                || self.simulation.report().faulty_tick_count < MIN_FAULTY_TICK_COUNT)
        {
            if self.simulation.now() > started_at + MAX_DURATION_US {
                let message =
                    format!("fewer than {MIN_FAULTY_TICK_COUNT} ticks ended under faults");
                self.simulation
                    .world
                    .add_violation(Check::Progress, message);
            }
            if self.simulation.now() < min_duration_us {
                let event = self.choose(&kinds);
                self.inject_event(event);
            } else if self.expiries.is_empty() {
                // The faults so far allowed too few ticks, so add one that leaves a quorum.
                let event = self.choose(&[Event::Duplication, Event::Reordering]);
                self.inject_event(event);
            }
            self.inject_device_faults();
            if self.has_twins && self.random.random_ratio(1, 3) {
                self.split_twins();
            }
            if self.random.random_ratio(1, 4) {
                self.simulation.copy_disks();
            }
            let gap_us = self.random.random_range(0..max_gap_us);
            self.advance_time(gap_us);
        }
        // In half of the seeds, the remaining faults end together.
        if self.random.random() {
            let last_end = self.expiries.iter().map(|expiry| expiry.0).max();
            self.advance_time(last_end.unwrap_or(0).saturating_sub(self.simulation.now()));
        }
        self.end_faults();
        let has_keys = |simulation: &Simulation| simulation.world.operator.replacing.is_empty();
        if self.simulation.report().violations.is_empty()
            && !self.simulation.run_until(MAX_DURATION_US, has_keys)
        {
            let message = "a key change is unfinished".into();
            (self.simulation.world).add_violation(Check::Progress, message);
        }
        self.check_switch_availability();
        if self.random.random_ratio(1, 3) {
            self.inject_event(Event::Silence);
        }
        self.simulation.finish()
    }

    /// Makes up to 3 changes under faults of `kinds`, and under power losses, partitions or catch-up.
    fn run_changes(&mut self, mut kinds: Vec<Event>, max_gap_us: Micros) {
        kinds.push(self.choose(&[Event::TotalOutage, Event::Partition, Event::Damage]));
        let mut key_count = self.choose(&[0, 0, 0, 0, 0, 1, 1, 2]);
        let mut remaining_count = key_count + u32::from(key_count == 0 || self.random.random());
        // A replica that is down throughout crosses all changes at once.
        let absence = self.random.random_ratio(1, 3).then(|| {
            let replicas = self.draw_subset(self.faulty.complement(), 1);
            let crash = self.draw_crash(replicas);
            (crash, replicas)
        });
        let absence = absence.filter(|_| self.faulty.len() < MAX_FAULTY_COUNT);
        let absent = absence
            .as_ref()
            .map_or(ReplicaMask::default(), |entry| entry.1);
        let absence = absence.map(|entry| self.simulation.begin_fault(entry.0));
        let mut end = self.simulation.now() + SECOND;
        while self.simulation.report().violations.is_empty()
            && (remaining_count > 0 || self.simulation.is_changing())
            && self.simulation.now() < end
        {
            if !self.simulation.is_changing() {
                let is_key = self.random.random_ratio(key_count, remaining_count);
                let replica = self
                    .choose_damageable_replica(absent.complement())
                    .filter(|_| is_key);
                match replica {
                    Some(replica) => {
                        let has_spares = self.simulation.find_unreliable_replicas() == self.faulty
                            && absent.is_empty()
                            && !self.faulty.contains(replica);
                        self.simulation.start_key_change(replica);
                        if has_spares && self.random.random() {
                            self.run_key_change_with_five(replica);
                        }
                    }
                    None => {
                        let position = self.random.random_range(0..LINE_BLOCK_COUNT);
                        self.simulation.start_layout_change(position)
                    }
                }
                key_count -= u32::from(is_key);
                remaining_count -= 1;
                end = self.simulation.now() + MAX_CHANGE_DURATION_US / if is_key { 1 } else { 4 };
            }
            // Faults that overlap without end would let no tick pass.
            if self.expiries.len() < 2 {
                let event = self.choose(&kinds);
                self.inject_event(event);
            }
            if self.random.random_ratio(1, 4) {
                self.simulation.copy_disks();
            }
            let gap_us = self.random.random_range(0..max_gap_us + SECOND);
            self.advance_time(gap_us);
        }
        absence
            .into_iter()
            .for_each(|id| self.simulation.end_fault(id));
    }

    /// Stops 2 other replicas while the new key of `replica` is pending, until it has counted.
    fn run_key_change_with_five(&mut self, replica: ReplicaId) {
        let delay_us = self.random.random_range(0..6 * SECOND);
        self.advance_time(delay_us);
        let link = self.simulation.world.operator.chain.get_unpublished_link();
        let Some(first_tick) = link.map(|link| link.first_tick) else {
            return;
        };
        let correct = self.faulty.union(ReplicaMask::of(replica)).complement();
        let added = self.draw_subset(correct, MAX_FAULTY_COUNT - self.faulty.len());
        let crash = self.draw_crash(self.faulty.union(added));
        let id = self.simulation.begin_fault(crash);
        let end = self.simulation.now() + MAX_DURATION_US;
        while self.simulation.get_final_batch().tick < first_tick
            && self.simulation.report().violations.is_empty()
        {
            self.advance_time(100 * MILLISECOND);
            if self.simulation.now() > end {
                let message = format!("5 replicas do not reach first_tick={first_tick}");
                (self.simulation.world).add_violation(Check::Progress, message);
            }
        }
        self.simulation.end_fault(id);
    }

    /// Ends the faults that have an end time.
    pub(crate) fn end_faults(&mut self) {
        (self.expiries.drain(..)).for_each(|(_, id)| self.simulation.end_fault(id));
    }

    pub(crate) fn advance_time(&mut self, duration_us: Micros) {
        let end = self.simulation.now() + duration_us;
        self.expiries
            .sort_by_key(|(time, _)| std::cmp::Reverse(*time));
        while let Some((time, id)) = self.expiries.pop_if(|(time, _)| *time <= end) {
            self.simulation.run_for(time - self.simulation.now());
            self.simulation.end_fault(id);
        }
        self.simulation.run_for(end - self.simulation.now());
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values
            .choose(&mut self.random)
            .expect("the list is not empty")
    }

    fn choose_variant<T: IntoEnumIterator>(&mut self) -> T {
        T::iter()
            .choose(&mut self.random)
            .expect("the enum is not empty")
    }

    fn draw_subset(&mut self, candidates: ReplicaMask, count: usize) -> ReplicaMask {
        candidates
            .iter()
            .sample(&mut self.random, count)
            .into_iter()
            .collect()
    }

    fn draw_replicas(&mut self) -> ReplicaMask {
        let count = self.choose(&[1, 1, 1, 2, 2, 2, 3, 3, 4, 5, REPLICA_COUNT]);
        self.draw_subset(ReplicaMask::ALL, count)
    }

    fn draw_links(&mut self) -> LinkSet {
        let (first, second) = (self.draw_replicas(), self.draw_replicas());
        match self.random.random_range(0..6) {
            0 | 1 => LinkSet::around(first),
            2 => LinkSet::around(first).union(LinkSet::around(second)),
            3 => LinkSet::one_way(first, ReplicaMask::ALL),
            4 => LinkSet::one_way(ReplicaMask::ALL, first),
            _ => LinkSet::between(first, second),
        }
    }

    fn draw_duration(&mut self) -> Micros {
        let max_ms = self.choose(&[30, 30, 200, 200, 200, 700, 700, 700, 2_000, 5_000]);
        self.random.random_range(MILLISECOND..max_ms * MILLISECOND)
    }

    pub(crate) fn inject_fault(&mut self, fault: Fault, duration_us: Micros) {
        let id = self.simulation.begin_fault(fault);
        self.expiries
            .push((self.simulation.now() + duration_us, id));
    }

    fn draw_crash(&mut self, replicas: ReplicaMask) -> Fault {
        Fault::Crash {
            replicas,
            stop: self.choose_variant(),
            action_count: self.random.random_range(0..30),
        }
    }

    /// These stay in place to the end, and the deadline holds in spite of them.
    fn begin_lasting_faults(&mut self) {
        if self.conditions == Conditions::UnequalReplicas {
            self.begin_obstruction();
        }
        if self.simulation.world.config.spare_block_count > 0 {
            self.simulation.begin_fault(Fault::Load {
                reports_per_s: 15_000,
            });
        }
        if !self.faulty.is_empty() && self.random.random_ratio(1, 3) {
            let percent = self.choose(&[2, 10, 30, 100]);
            self.simulation.begin_fault(Fault::Mutation { percent });
        }
        while !self.faulty.is_empty() && self.random.random() {
            let fault = self.draw_byzantine_fault();
            self.simulation.begin_fault(fault);
        }
        if self.has_switches() && !self.faulty.is_empty() && self.random.random_ratio(1, 3) {
            let behaviour = Behaviour::Replies(self.choose(ReplyFault::VARIANTS).1);
            let replicas = self.faulty;
            self.simulation.begin_fault(Fault::Byzantine {
                replicas,
                behaviour,
            });
        }
        if self.has_twins && self.random.random() {
            let fault = self.draw_twin_split().0;
            self.simulation.begin_fault(fault);
        }
        if self.random.random_ratio(1, 6) {
            let fault = self.draw_three_replica_reach();
            self.simulation.begin_fault(fault);
        }
    }

    /// Sometimes makes applications hang, or the faulty replicas lie in their notifications.
    fn inject_device_faults(&mut self) {
        let random = &mut self.device_random;
        let duration_us = random.random_range(SECOND..5 * SECOND);
        let lies = ReplyFault::VARIANTS.iter().map(|entry| entry.1);
        let lie = lies.filter(|lie| lie.has_true_answers()).choose(random);
        let fault = match random.random_range(0..100) {
            0 => Fault::IdleApplications { clients: u8::MAX },
            1..3 => Fault::IdleApplications {
                clients: 1 << random.random_range(0..CLIENT_COUNT),
            },
            3..8 if !self.faulty.is_empty() => Fault::Byzantine {
                replicas: self.faulty,
                behaviour: Behaviour::Replies(lie.expect("some variants have true answers")),
            },
            _ => return,
        };
        self.inject_fault(fault, duration_us);
    }

    /// `None` combines the variants.
    fn draw_variant<T: Copy>(&mut self, variants: &[(&str, T)]) -> Option<T> {
        variants
            .get(self.random.random_range(0..=variants.len()))
            .map(|entry| entry.1)
    }

    fn draw_byzantine_fault(&mut self) -> Fault {
        let behaviour = match self.random.random_range(0..12) {
            0 => Behaviour::Peer(PeerFault::Equivocate),
            1 => Behaviour::Peer(PeerFault::LateProposal(
                self.draw_variant(Lateness::VARIANTS),
            )),
            2 => Behaviour::Peer(PeerFault::PartialProposal),
            3 => Behaviour::Peer(PeerFault::FalseInputSets(
                self.draw_variant(SetFault::VARIANTS),
            )),
            4 => Behaviour::Peer(PeerFault::WithheldVotes),
            5 => Behaviour::Peer(PeerFault::Flood {
                variant: self.draw_variant(FloodFault::VARIANTS),
                bytes_per_s: FLOOD_BYTES_PER_S,
            }),
            6 => Behaviour::Replies(self.choose(ReplyFault::VARIANTS).1),
            7..10 => {
                let mutate = |strategy: Strategy, _| strategy.mutate(&mut self.random);
                Behaviour::Peer(PeerFault::Adaptive(
                    (0..10).fold(Strategy::LATE_ECHO, mutate),
                ))
            }
            _ => Behaviour::Peer(PeerFault::LyingStateTransfer(
                self.draw_variant(Lie::VARIANTS),
            )),
        };
        let count = self.choose(&[1, 2, 2, 2]);
        Fault::Byzantine {
            replicas: self.draw_subset(self.faulty, count),
            behaviour,
        }
    }

    fn draw_three_replica_reach(&mut self) -> Fault {
        let reached = self.draw_subset(self.faulty.complement(), MATCH_QUORUM);
        Fault::DeviceIsolation {
            client_index: self.random.random_range(0..CLIENT_COUNT),
            replicas: reached.complement(),
        }
    }

    /// Returns the split, and the links between the correct replicas of its two sides.
    fn draw_twin_split(&mut self) -> (Fault, LinkSet) {
        let correct = self.faulty.complement();
        let count = self.random.random_range(2..=correct.len() - 2);
        let replicas = self.draw_subset(correct, count);
        let clients = self.random.random_range(0..1 << CLIENT_COUNT);
        let links = LinkSet::between(replicas, correct.difference(replicas));
        (Fault::TwinSplit { replicas, clients }, links)
    }

    fn split_twins(&mut self) {
        let ((fault, links), duration_us) = (self.draw_twin_split(), self.draw_duration());
        self.inject_fault(fault, duration_us);
        if self.random.random() {
            let healing = self.choose_variant();
            self.inject_fault(Fault::Partition { links, healing }, duration_us);
        }
    }

    /// Chooses a replica whose damage leaves at most 2 replicas unreliable.
    fn choose_damageable_replica(&mut self, candidates: ReplicaMask) -> Option<ReplicaId> {
        let unreliable = self.simulation.find_unreliable_replicas();
        (candidates.iter())
            .filter(|id| unreliable.len() < MAX_FAULTY_COUNT || unreliable.contains(*id))
            .choose(&mut self.random)
    }

    /// Stops ordering for longer than a report lasts, while wall clocks step. One client's sensors
    /// stay silent afterwards. What was sent before a pause or a partition arrives after it.
    fn run_long_outage(&mut self, client_index: usize) {
        let duration_us = self.random.random_range(3 * SECOND..5 * SECOND);
        let count = self
            .random
            .random_range(MAX_FAULTY_COUNT + 1..=REPLICA_COUNT);
        let replicas = self.draw_subset(ReplicaMask::ALL, count);
        let outage = match self.random.random_range(0..3) {
            0 => Fault::Pause { replicas },
            1 => self.draw_crash(replicas),
            _ => Fault::Partition {
                links: LinkSet::around(replicas),
                healing: self.choose_variant(),
            },
        };
        self.inject_fault(outage, duration_us);
        let (replicas, offset_ms) = (
            self.draw_replicas().union(replicas),
            self.choose(&CLOCK_OFFSETS_MS),
        );
        self.inject_fault(
            Fault::ClockStep {
                replicas,
                offset_ms,
            },
            duration_us + 2 * SECOND,
        );
        let replicas = ReplicaMask::ALL;
        self.inject_fault(
            Fault::DeviceIsolation {
                client_index,
                replicas,
            },
            duration_us + 2 * SECOND,
        );
        self.advance_time(duration_us + 2 * SECOND);
    }

    /// Runs a removal while some wall clocks keep jumping forward.
    fn run_removal(&mut self, replicas: ReplicaMask) {
        self.simulation.start_removal();
        for jump_count in 1..=60 {
            let offset_ms = jump_count * 5_000;
            self.inject_fault(
                Fault::ClockStep {
                    replicas,
                    offset_ms,
                },
                101 * MILLISECOND,
            );
            self.advance_time(100 * MILLISECOND);
        }
    }

    /// Lets 6 replicas forge the same votes, 2 at a time, while the faults that are active go on.
    fn run_successive_liars(&mut self) {
        let replicas: Vec<_> = ReplicaId::all().collect();
        let liars: Vec<_> = replicas.sample(&mut self.random, 6).copied().collect();
        for pair in liars.chunks(MAX_FAULTY_COUNT) {
            let replicas = pair.iter().copied().collect();
            self.inject_fault(Fault::ForgedVotes { replicas }, 50 * MILLISECOND);
            self.advance_time(50 * MILLISECOND + VOTE_LIFETIME);
        }
    }

    fn inject_event(&mut self, event: Event) {
        let (replicas, links, duration_us) = (
            self.draw_replicas(),
            self.draw_links(),
            self.draw_duration(),
        );
        let client_index = self.random.random_range(0..CLIENT_COUNT);
        let delay_us = self.choose(&[5_000, MAX_TOLERATED_SLOWNESS_US, 60_000, 250_000]);
        let fault = match event {
            Event::Loss => Fault::Loss {
                links,
                percent: self.choose(&[5, 20, 50, 80]),
            },
            Event::SelectiveLoss => {
                let kinds = MessageKind::iter()
                    .filter(|_| self.random.random_ratio(1, 3))
                    .collect();
                Fault::SelectiveLoss { links, kinds }
            }
            Event::Duplication => Fault::Duplication {
                percent: self.choose(&[5, 50]),
            },
            Event::Reordering => Fault::Reordering {
                max_delay_us: self.choose(&[500, 5_000]),
            },
            Event::Delay => Fault::Delay {
                links,
                max_delay_us: self.choose(&[30_000, 80_000, 300_000]),
            },
            Event::Partition => Fault::Partition {
                links,
                healing: self.choose_variant::<Healing>(),
            },
            Event::Pause => Fault::Pause { replicas },
            Event::Crash => self.draw_crash(replicas),
            Event::TotalOutage => {
                // Any 5 return first.
                let late = self.draw_subset(ReplicaMask::ALL, MAX_FAULTY_COUNT);
                let crash = self.draw_crash(ReplicaMask::ALL);
                let pause_us = self.random.random_range(0..5 * MILLISECOND);
                self.inject_fault(crash, pause_us + duration_us / 4);
                self.advance_time(pause_us);
                Fault::Crash {
                    replicas: late,
                    stop: Stop::PowerLoss,
                    action_count: 0,
                }
            }
            Event::Damage => {
                let crash = Fault::Crash {
                    replicas,
                    stop: self.choose_variant(),
                    action_count: 0,
                };
                self.inject_fault(crash, duration_us / 2);
                for _ in 0..self.random.random_range(1..=MAX_FAULTY_COUNT) {
                    if let Some(replica) = self.choose_damageable_replica(replicas) {
                        let damage = self.choose_variant::<Damage>();
                        self.simulation.damage_disk(replica, damage);
                    }
                }
                return;
            }
            Event::FullDisk => Fault::FullDisk { replicas },
            Event::SlowDisk => Fault::SlowDisk { replicas, delay_us },
            Event::SlowExecution => Fault::SlowExecution { replicas, delay_us },
            Event::ClockStep => {
                let crash = self.draw_crash(replicas);
                self.inject_fault(crash, duration_us / 2);
                let offset_ms = self.choose(&CLOCK_OFFSETS_MS);
                Fault::ClockStep {
                    replicas,
                    offset_ms,
                }
            }
            Event::DeviceIsolation if self.random.random() => self.draw_three_replica_reach(),
            Event::DeviceIsolation => Fault::DeviceIsolation {
                client_index,
                replicas,
            },
            Event::LongOutage => return self.run_long_outage(client_index),
            Event::Removal => return self.run_removal(replicas),
            Event::SuccessiveLiars => return self.run_successive_liars(),
            Event::DeviceRestart => return self.simulation.restart_client(client_index),
            Event::Silence => {
                // The faulty replicas have helped so far, and every later quorum needs all others.
                if !self.faulty.is_empty() {
                    let crash = self.draw_crash(self.faulty);
                    self.simulation.begin_fault(crash);
                }
                return;
            }
            Event::Defect => {
                let defect = match self.has_switches() && self.random.random() {
                    true => self.choose(Defect::SWITCH_VARIANTS).1,
                    false => self.choose(Defect::VARIANTS).1,
                };
                for _ in 0..self.random.random_range(1..=MAX_FAULTY_COUNT) {
                    if let Some(replica) = self.choose_damageable_replica(replicas) {
                        let replicas = ReplicaMask::of(replica);
                        self.inject_fault(Fault::Defect { replicas, defect }, duration_us);
                    }
                }
                return;
            }
            Event::Byzantine if self.faulty.is_empty() => return,
            Event::Byzantine => self.draw_byzantine_fault(),
            Event::Withholding => {
                // The faulty replicas withhold some kinds of message from some peers, to the end.
                let kinds = MessageKind::iter()
                    .filter(|_| self.random.random())
                    .collect();
                let links = LinkSet::one_way(self.faulty, replicas);
                if !self.faulty.is_empty() {
                    self.simulation
                        .begin_fault(Fault::SelectiveLoss { links, kinds });
                }
                return;
            }
        };
        self.inject_fault(fault, duration_us);
    }
}
