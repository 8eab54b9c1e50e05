//! The longest wait while 2 replicas misbehave. No wait here is exempt.

use crate::support::*;
use vumara_adversary::ReplyFault;
use vumara_adversary::peer::{
    self, FloodFault, HeartbeatLies, Lateness, OtherSets, PeerFault, SetContents, SetFault,
    Strategy, VoteMove,
};
use vumara_consensus::message::{Heartbeat, Message};
use vumara_consensus::timing::{FIRST_TICK, LAST_PREDECESSOR_TICK, MAX_OPEN_TICKS, WINDOW_TICKS};
use vumara_protocol::{Claim, ReplicaId, TickStatement};
use vumara_simulator::{
    Attack, Behaviour, CLIENT_COUNT, Config, Delivery, Fault, FaultId, Healing, LinkSet,
    MILLISECOND, Profile, SECOND, Simulation, Topology, climb_strategies,
};

const WITHHELD: PeerFault = PeerFault::LateProposal(Some(Lateness::Withheld));
const TARGETS_MS: [(Profile, u64); 4] = [
    (Profile::OneSite, 50),
    (Profile::FourSites, 150),
    (Profile::SlowSyncs, 300),
    (Profile::DistantSites, 800),
];

#[test]
fn best_known_strategy_stays_within_the_bound_and_the_targets() {
    for (profile, limit_ms) in TARGETS_MS {
        for (seed, pair) in (0..).zip([[A, B], [B, C], [E, Y]]) {
            let (faulty, strategy) = (to_mask(&pair), Strategy::BEST_KNOWN);
            let outcome = Attack {
                profile,
                seed,
                faulty,
                strategy,
            }
            .run();
            assert!(
                !outcome.is_failure() && outcome.bound_us <= limit_ms * MILLISECOND,
                "{outcome:?}"
            );
            assert!(outcome.wait_us > outcome.bound_us * 3 / 4, "{outcome:?}");
        }
    }
}

#[test]
fn short_search_finds_no_longer_wait() {
    for (profile, _) in TARGETS_MS {
        let outcome = climb_strategies(profile, 0, 4);
        assert!(!outcome.is_failure(), "{outcome:?}");
    }
}

/// One client reaches only A, B and C, which leaves no listing or reply to spare.
#[test]
fn no_named_attack_exceeds_the_targets_or_censors_a_device_with_three_replicas() {
    let late = (Lateness::VARIANTS.iter()).map(|entry| PeerFault::LateProposal(Some(entry.1)));
    let false_sets =
        (SetFault::VARIANTS.iter()).map(|entry| PeerFault::FalseInputSets(Some(entry.1)));
    let others = [
        PeerFault::WithheldVotes,
        PeerFault::Equivocate,
        PeerFault::PartialProposal,
        PeerFault::LateProposal(None),
    ];
    let faults: Vec<_> = others.into_iter().chain(late).chain(false_sets).collect();
    let equal_pairs = faults.iter().map(|fault| [*fault; 2]);
    let pairs: Vec<_> = equal_pairs
        .chain(faults[..5].windows(2).map(|pair| [pair[0], pair[1]]))
        .collect();
    for (profile, limit_ms) in &TARGETS_MS[..2] {
        let mut cluster = Cluster::start_loaded(profile.create_config(0, to_mask(&[X, Y])));
        cluster.isolate_client();
        for pair in &pairs {
            let attacks = [
                cluster.begin_attack(&[X], pair[0]),
                cluster.begin_attack(&[Y], pair[1]),
            ];
            cluster.run_for_ms(4 * limit_ms);
            let waits = cluster.simulation.take_waits();
            assert!(
                waits.get_longest() <= limit_ms * MILLISECOND,
                "{profile} {pair:?} {waits:?}"
            );
            attacks
                .into_iter()
                .for_each(|id| cluster.simulation.end_fault(id));
        }
        cluster.finish();
    }
}

#[test]
fn requests_cannot_fill_a_slow_link() {
    let config = Profile::OneSite.create_config(0, to_mask(&[B, X]));
    let topology = Topology {
        bytes_per_s: Some(100_000_000 / 8),
        ..config.topology
    };
    let mut cluster = Cluster::start_loaded(Config { topology, ..config });
    let (variant, bytes_per_s) = (Some(FloodFault::Requests), 1 << 20);
    cluster.begin_attack(
        &[B, X],
        PeerFault::Flood {
            variant,
            bytes_per_s,
        },
    );
    cluster.run_for_ms(2_000);
    cluster.finish_within(120);
}

#[test]
fn withheld_sets_cost_only_the_fast_phase() {
    let mut cluster = Cluster::start_loaded(create_site_config(20, &[X, Y]));
    cluster.begin_attack(&[X, Y], WITHHELD);
    cluster.run_for_ms(2_000);
    cluster.finish_within(130);
}

#[test]
fn former_equivocators_do_not_help_two_others_that_withhold() {
    let mut cluster = Cluster::start_loaded(create_site_config(20, &[A, B, C, D]));
    cluster.slow_down_disks(&ALL, 20);
    let attack = cluster.begin_attack(&[C, D], PeerFault::Equivocate);
    cluster.run_for_ms(1_500);
    cluster.simulation.end_fault(attack);
    cluster.run_for_ms(2_000);
    cluster.begin_attack(&[A, B], WITHHELD);
    cluster.run_for_ms(6_000);
    cluster.finish_within(300);
}

#[test]
fn forged_future_statements_do_not_outlast_their_flood() {
    let mut cluster = Cluster::start_loaded(create_site_config(20, &[A, B]));
    let (variant, bytes_per_s) = (Some(FloodFault::FarFuture), 2_000_000);
    let attack = cluster.begin_attack(
        &[A, B],
        PeerFault::Flood {
            variant,
            bytes_per_s,
        },
    );
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(attack);
    cluster.run_for_ms(1_000);
    cluster.stop_replicas(&[C, D]);
    cluster.run_for_ms(7_000);
    cluster.finish_within(1_000);
}

#[test]
fn withholding_that_moves_between_pairs_gains_nothing() {
    let mut cluster = Cluster::start_loaded(create_site_config(60, &[A, B, C, D, E, X]));
    for pair in [[A, B], [C, D], [E, X]].iter().cycle().take(8) {
        let attack = cluster.begin_attack(pair, WITHHELD);
        cluster.run_for_ms(1_450);
        cluster.simulation.end_fault(attack);
        cluster.run_for_ms(50);
    }
    cluster.finish_within(1_000);
}

/// Five replicas share a site, so the hop bound is low until two of them turn faulty.
#[test]
fn distant_site_takes_over_from_two_faulty_replicas() {
    let config = create_site_config(150, &[A, B]);
    let topology = Topology {
        sites: [0, 0, 0, 0, 0, 1, 1],
        ..config.topology
    };
    let mut cluster = Cluster::start_loaded(Config { topology, ..config });
    cluster.run_for_ms(2_000);
    cluster.begin_attack(&[A, B], WITHHELD);
    cluster.begin_attack(&[A, B], PeerFault::WithheldVotes);
    let (replicas, behaviour) = (to_mask(&[A, B]), Behaviour::Replies(ReplyFault::Contents));
    (cluster.simulation).begin_fault(Fault::Byzantine {
        replicas,
        behaviour,
    });
    cluster.run_for_ms(9_000);
    cluster.finish_within(1_000);
}

#[test]
fn faulty_replicas_with_cut_links_cost_no_more_than_silent_ones() {
    let faulty = to_mask(&[X, Y]);
    for links in [
        LinkSet::between(faulty, to_mask(&[A, B, C])),
        LinkSet::one_way(to_mask(&ALL), faulty),
    ] {
        let mut cluster = Cluster::start_loaded(create_config());
        (cluster.simulation).begin_fault(Fault::Partition {
            links,
            healing: Healing::Silent,
        });
        cluster.run_for_ms(3_000);
        cluster.finish_within(50);
    }
}

/// Each tick clock gets a high reading or a low one from both liars, in every heartbeat.
#[test]
fn split_clock_readings_do_not_accumulate_skew() {
    let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
    let heartbeats = HeartbeatLies {
        clock_offset_ticks: 200,
        ..HeartbeatLies::NONE
    };
    cluster.begin_attack(
        &[X, Y],
        PeerFault::Adaptive(Strategy {
            heartbeats,
            ..Strategy::LATE_ECHO
        }),
    );
    let count_exclusions = |cluster: &Cluster| {
        CORRECT.map(|id| cluster.get_status(A).peers[id.index()].excluded_set_count)
    };
    let exclusion_counts = count_exclusions(&cluster);
    cluster.run_for_ms(20_000);
    assert_eq!(count_exclusions(&cluster), exclusion_counts);
    cluster.finish_within(150);
}

#[test]
fn peer_cannot_make_a_replica_flood_the_others_with_heartbeats() {
    let mut cluster = Cluster::start(create_config());
    let heartbeat_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = heartbeat_count.clone();
    cluster.set_filter(&[], move |from, to, message| {
        counter.set(
            counter.get()
                + usize::from((from, to) == (A, B) && matches!(message, Message::Heartbeat(_))),
        );
        Delivery::Deliver
    });
    for index in 0..2_000 {
        let heartbeat = Heartbeat {
            restart_nonce: (index % 2 == 0).then_some(index),
            awaits_answer: true,
            ..Heartbeat::default()
        };
        (cluster.simulation).inject_message(X, A, Message::Heartbeat(heartbeat));
        cluster.simulation.run_for(100);
    }
    assert!(
        heartbeat_count.get() <= 21,
        "heartbeat_count={heartbeat_count:?}"
    );
    cluster.finish_within(50);
}

/// X and Y send empty sets at once, and A has no device connections. The first 5 sets of every
/// tick give each input 2 listings.
#[test]
fn late_sets_count_when_the_first_five_would_starve_an_input() {
    let mut cluster = Cluster::start(create_config());
    for client_index in 0..CLIENT_COUNT {
        let replicas = to_mask(&[A, X, Y]);
        (cluster.simulation).begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas,
        });
    }
    cluster.set_filter(&[], |from: ReplicaId, to, message| {
        let is_late = from == D || from == E || (from == C && (to == D || to == E));
        match message {
            Message::Set(_) if is_late => Delivery::Delay(5 * MILLISECOND),
            _ => Delivery::Deliver,
        }
    });
    cluster.run_for_ms(3_000);
    cluster.finish_within(200);
}

fn create_new_cluster(config: Config) -> Cluster {
    Cluster {
        simulation: Simulation::new(config),
        log: MessageLog::default(),
    }
}

fn create_upgraded_cluster() -> Cluster {
    create_new_cluster(Config {
        has_version_1_genesis: true,
        ..create_config()
    })
}

fn is_serving(simulation: &Simulation) -> bool {
    simulation.answers().len() >= 20
}

#[test]
fn faulty_fifth_voter_does_not_halt_a_new_cluster_for_good() {
    let mut cluster = create_new_cluster(create_config());
    let [absence, _] = exclude_first_sets(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_status(A).tick >= LAST_PREDECESSOR_TICK);
    assert_eq!(cluster.simulation.get_final_batch().height, 0);
    cluster.stop_replicas(&[X]);
    cluster.simulation.end_fault(absence);
    cluster.wait_until(|cluster| is_serving(&cluster.simulation));
}

#[test]
fn faulty_fifth_voter_does_not_halt_the_first_start_on_data_of_version_1() {
    assert!((create_upgraded_cluster().simulation).run_until(5 * SECOND, is_serving));
    for (stopped, restart_count) in [(&[X][..], 0), (&[], 0), (&[X], 2)] {
        let mut cluster = create_upgraded_cluster();
        let [absence, _] = exclude_first_sets(&mut cluster);
        for _ in 0..restart_count {
            cluster.restart_replicas(&[A, B, C, D]);
            withhold_echoes(&mut cluster);
        }
        assert!(cluster.get_status(A).tick > FIRST_TICK + WINDOW_TICKS);
        assert_eq!(cluster.simulation.get_final_batch().height, 0);
        cluster.stop_replicas(stopped);
        cluster.simulation.end_fault(absence);
        let has_resumed = cluster.simulation.run_until(2 * SECOND, is_serving);
        assert!(has_resumed, "5 correct replicas answer nothing");
    }
}

/// Each new process makes new attempts, until they pass the tick at which a new cluster stops waiting.
#[test]
fn faulty_fifth_voter_does_not_halt_the_16th_start_on_data_of_version_1() {
    let mut cluster = create_upgraded_cluster();
    let [absence, _] = exclude_first_sets(&mut cluster);
    for _ in 0..15 {
        cluster.restart_replicas(&[A, B, C, D]);
        withhold_echoes(&mut cluster);
    }
    assert!(cluster.get_status(A).tick > LAST_PREDECESSOR_TICK);
    assert_eq!(cluster.simulation.get_final_batch().height, 0);
    cluster.simulation.end_fault(absence);
    let has_resumed = cluster.simulation.run_until(2 * SECOND, is_serving);
    assert!(has_resumed, "5 correct replicas answer nothing");
}

/// X completes the first quorum, and keeps every set of A to D out of the ticks. Returns the stops
/// of E and Y.
fn exclude_first_sets(cluster: &mut Cluster) -> [FaultId; 2] {
    let absences = [E, Y].map(|replica| cluster.stop_replicas(&[replica]));
    cluster
        .simulation
        .set_filter(to_mask(&[]), |from, to, message| {
            drop_if(to == X && matches!(message, Message::Set(set) if set.owner == from))
        });
    cluster.run_for_ms(100);
    withhold_echoes(cluster);
    absences
}

/// Makes X echo the sets of A to D as absent, for 2,048 ticks or until no tick
/// is decided for 5 s.
fn withhold_echoes(cluster: &mut Cluster) {
    let identity = cluster.simulation.get_faulty_identity(X);
    let first_tick = cluster.get_status(X).tick.max(FIRST_TICK);
    for tick in first_tick..=first_tick + (LAST_PREDECESSOR_TICK - FIRST_TICK) {
        let is_near = |it: &Simulation| it.get_status(X).unwrap().tick + MAX_OPEN_TICKS >= tick;
        if !cluster.simulation.run_until(5 * SECOND, is_near) {
            return;
        }
        for owner in [A, B, C, D] {
            let mut abstention = TickStatement::sign(&identity, tick, Claim::Abstain);
            abstention.signer = owner;
            let message = Message::Statements(vec![abstention.into()]);
            cluster.simulation.inject_message(owner, X, message);
        }
    }
}

/// The harness's `late_proposals_are_tolerated` has these faults and settings, without a time limit.
#[test]
fn late_proposals_are_excluded_30_times_within_2500_ms() {
    let mut config = create_config();
    config.settings.min_tick_interval_us = 16_000;
    let mut cluster = Cluster::start(config);
    let count_exclusions = |cluster: &Cluster| {
        [X, Y].map(|owner| cluster.get_status(E).peers[owner.index()].excluded_set_count)
    };
    let initial_counts = count_exclusions(&cluster);
    cluster.begin_attack(&[X], PeerFault::LateProposal(None));
    cluster.begin_attack(&[Y], PeerFault::LateProposal(Some(Lateness::Maximum)));
    cluster.run_for_ms(2_500);
    for (count, initial_count) in count_exclusions(&cluster).into_iter().zip(initial_counts) {
        assert!(
            count >= initial_count + 30,
            "count={count} initial_count={initial_count}"
        );
    }
    cluster.finish_within(1_000);
}

/// The sets of X and Y are as large as correct replicas accept, and are included. A has to fetch them
/// all, and every correct set needs its echo.
#[test]
fn replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them() {
    let national = Config {
        topology: Topology::NATIONAL,
        ..create_config()
    };
    let run_attack = |config, byte_count, limit_ms| {
        let mut cluster = Cluster::start(config);
        let strategy = Strategy {
            period_ticks: 1,
            contents: SetContents::Zeros(byte_count),
            set: peer::Delivery::new(1, 4, 0),
            other_sets: OtherSets::Nothing,
            echo: peer::Delivery::new(1, 4, 50),
            denies_correct_sets: true,
            swaps_echoes: false,
            absent_echo: peer::Delivery::NEVER,
            vote_move: VoteMove::SelfServing,
            votes: peer::Delivery::new(1, 4, 0),
            heartbeats: HeartbeatLies::NONE,
        };
        // Without certificates, A cannot skip the ticks whose sets it lacks.
        cluster
            .simulation
            .set_filter(to_mask(&[]), |from, _, message| {
                let is_proof = matches!(
                    message,
                    Message::Finalize(_) | Message::Checkpoint(_) | Message::Response(_)
                );
                drop_if(is_faulty(from) && is_proof)
            });
        cluster.begin_attack(&[X, Y], PeerFault::Adaptive(strategy));
        cluster.run_for_ms(5_000);
        cluster.finish_within(limit_ms);
    };
    run_attack(create_config(), 16_000, 500);
    // A lost packet can cost a tick its whole schedule.
    check_seeds(0..16, |seed| {
        run_attack(
            Config {
                seed,
                ..national.clone()
            },
            32_000,
            800,
        )
    });
}
