//! One schedule for each cause of a missed deadline.
//!
//! These causes are open, and `--log-level debug` shows them during the wait:
//!
//! - **Orderings.** On the national network, the ticks that were open during an outage take up to
//!   1.1 s, and 2 orderings of about 300 ms each follow. On limited disks each takes up to 500 ms.
//!   In the log: Ticks advance. Usually 2 replicas are faulty, and the device opens a session or
//!   reaches only 3 replicas.
//! - **Upgrade.** The last state is written before the next release starts. In the log: All replicas stop and start.
//! - **Replay.** After a restart of all replicas, most execute the batches since their snapshots
//!   slowly. In the log: Ticks advance, and the executed heights of all but 2 replicas lag.

use crate::support::*;
use vumara_adversary::peer::{
    Delivery, HeartbeatLies, OtherSets, PeerFault, SetContents, Strategy, VoteMove,
};
use vumara_consensus::Phase;
use vumara_consensus::Settings;
use vumara_consensus::message::{Heartbeat, Message};
use vumara_consensus::timing::PERIOD_TICKS;
use vumara_simulator::{
    Check, Config, Damage, Fault, Healing, LinkSet, MILLISECOND, MessageKind, Report, SECOND,
    Topology, run_seed, run_seed_variant,
};

/// Any violation other than a missed deadline fails with another message.
#[track_caller]
fn assert_deadline_is_kept(clusters: impl IntoIterator<Item = Cluster>) {
    for cluster in clusters {
        assert_no_deadline_is_missed(cluster.simulation.finish());
    }
}

#[track_caller]
fn assert_no_deadline_is_missed(report: Report) {
    for violation in &report.violations {
        assert_eq!(violation.check, Check::Deadline, "{violation}");
    }
    assert_eq!(report.violations, [], "the deadline is missed");
}

fn start_with_an_emptied_replica() -> Cluster {
    let mut config = Config::default();
    config.settings.min_tick_interval_us = 16_000;
    let mut cluster = Cluster::start_loaded(config);
    cluster.simulation.damage_disk(C, Damage::Wipe);
    cluster
}

/// X and Y stop for good at the first answer of C.
#[test]
fn emptied_replica_that_answers_can_replace_another() {
    let mut cluster = start_with_an_emptied_replica();
    cluster.wait_until(|cluster| cluster.simulation.is_answering(C));
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(2_000);
    cluster.finish_within(1_000);
}

/// C has caught up, but may not vote in the 32 ticks that its lost disk may have signed. No safe
/// protocol decides those with 4 voters: see `journal/bugs/bug-rejoining-replica-cannot-vote.md`.
#[test]
fn emptied_replica_counts_as_stopped_until_it_may_vote() {
    let mut cluster = start_with_an_emptied_replica();
    cluster.wait_for_phase(C, Phase::HistoryLost);
    cluster.wait_for_phase(C, Phase::Starting);
    cluster.run_for_ms(100);
    let crash = cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(100);
    let batch = cluster.simulation.get_final_batch();
    cluster.run_for_ms(1_900);
    assert_eq!(cluster.simulation.get_final_batch(), batch);
    assert!(!cluster.simulation.is_answering(C));
    cluster.simulation.end_fault(crash);
    assert_deadline_is_kept([cluster]);
}

/// The simulated links deliver all that was sent during the pause, and C reads it in one poll.
/// Verifying the 4,000 ticks among it would take 1.2 s.
#[test]
fn replica_that_reads_the_backlog_of_a_long_pause_keeps_the_deadline() {
    let mut cluster = Cluster::start(Config {
        processor_percent: 100,
        ..Config::default()
    });
    cluster.isolate_client();
    let replicas = to_mask(&[C]);
    let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
    cluster.run_for_ms(8_000);
    cluster.simulation.end_fault(pause);
    assert_deadline_is_kept([cluster]);
}

/// The open ticks need further ballots, and then a new client needs 2 orderings: an open and its
/// input. The liars make each take the whole schedule, which must fit the network.
#[test]
fn new_sessions_after_a_partition_keep_the_deadline_beside_2_liars_on_a_national_network() {
    open_sessions_after_a_partition(60);
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn new_sessions_after_a_partition_keep_the_deadline_with_the_default_longest_hop() {
    open_sessions_after_a_partition(Settings::default().max_hop_ms);
}

fn open_sessions_after_a_partition(max_hop_ms: u64) {
    let strategy = Strategy {
        period_ticks: 16,
        contents: SetContents::True,
        set: Delivery::new(1, 4, 0),
        other_sets: OtherSets::Abstention,
        echo: Delivery::new(0, 1, 577),
        denies_correct_sets: true,
        swaps_echoes: true,
        absent_echo: Delivery::NEVER,
        vote_move: VoteMove::SelfServing,
        votes: Delivery::NEVER,
        heartbeats: HeartbeatLies {
            clock_offset_ticks: 4,
            round_trip_percent: 1_000,
            tick_interval_us: Some(0),
            hop_bound_us: Some(0),
        },
    };
    assert_deadline_is_kept((0..150).map(|seed| {
        let mut config = Config {
            seed,
            topology: Topology::NATIONAL,
            ..create_site_config(0, &[A, E])
        };
        config.settings.max_hop_ms = max_hop_ms;
        let mut cluster = Cluster::start(config);
        cluster.begin_attack(&[A, E], PeerFault::PartialProposal);
        cluster.begin_attack(&[A, E], PeerFault::Adaptive(strategy));
        cluster
            .simulation
            .begin_fault(Fault::Mutation { percent: 10 });
        let (client_index, replicas) = (0, to_mask(&[A, C, D, E]));
        cluster.simulation.begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas,
        });
        cluster.run_for_ms(1_500);
        let partition = cluster.partition_replicas(&[B, D], Healing::Retransmit);
        cluster.run_for_ms(1_000);
        (0..3).for_each(|index| cluster.simulation.restart_client(index));
        cluster.run_for_ms(1_000);
        cluster.simulation.end_fault(partition);
        cluster.run_for_ms(1_500);
        cluster
    }));
}

/// An open and its input take up to 500 ms each, since their syncs wait for the disks' next refills.
#[test]
fn new_sessions_keep_the_deadline_on_limited_disks() {
    assert_deadline_is_kept((0..60).map(open_sessions_on_limited_disks));
}

fn open_sessions_on_limited_disks(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_loaded(Config {
        seed,
        topology: Topology::NATIONAL,
        ..create_site_config(0, &[X, Y])
    });
    cluster.simulation.begin_fault(Fault::LimitedDisk {
        replicas: to_mask(&ALL),
        operations_per_s: 50,
    });
    cluster.begin_attack(&[X, Y], PeerFault::PartialProposal);
    for _ in 0..4 {
        cluster.run_for_ms(2_000);
        cluster.simulation.restart_client(0);
    }
    cluster.run_for_ms(2_000);
    cluster
}

/// All replicas resume within 200 ms, with 32 ticks at once. Those split, and their evidence fills the links.
#[test]
fn cluster_that_starts_on_links_of_12_mbit_keeps_the_deadline() {
    assert_deadline_is_kept((0..60).chain(200..400).map(|seed| {
        let mut config = create_site_config(0, &[]);
        (config.seed, config.topology) = (seed, Topology::NATIONAL);
        config.topology.bytes_per_s = Some(1_500_000);
        Cluster::start(config)
    }));
}

/// E restarts on lossy links, so the timeouts of its requests for batches grow to 400 ms. Once the
/// loss ends, it is needed, and must not wait that long for each of X and Y, which send only heartbeats.
#[test]
fn replica_that_fetches_batches_after_heavy_loss_keeps_the_deadline() {
    assert_deadline_is_kept((0..6).map(|seed| {
        let mut config = create_site_config(20, &[X, Y]);
        (config.seed, config.settings.checkpoint_interval_ms) = (seed, 60_000);
        let mut cluster = Cluster::start(config);
        let loss = cluster.simulation.begin_fault(Fault::Loss {
            links: LinkSet::around(to_mask(&[E])),
            percent: 80,
        });
        cluster.run_for_ms(800);
        cluster.restart_replicas(&[E]);
        cluster.run_for_ms(1_000);
        cluster.silence_faulty_replicas();
        cluster.run_for_ms(1_200);
        cluster.simulation.end_fault(loss);
        cluster.run_for_ms(1_500);
        cluster
    }));
}

/// The simulated connections lose the answers to the probes, and stay open. Ordering matches a
/// probe once per period, and a period of these ticks takes 2 s.
#[test]
fn probe_whose_answer_is_lost_on_an_open_connection_keeps_the_deadline() {
    assert_deadline_is_kept((0..5).map(|index| {
        let mut config = create_site_config(50, &[]);
        config.settings.min_tick_interval_us = 32_000;
        let mut cluster = Cluster::start(config);
        cluster.isolate_client();
        cluster.wait_until(|cluster| cluster.get_status(A).tick.is_multiple_of(PERIOD_TICKS));
        cluster.simulation.restart_client(0);
        cluster.run_for_ms(100 + 25 * index);
        let isolation = cluster.simulation.begin_fault(Fault::DeviceIsolation {
            client_index: 0,
            replicas: to_mask(&ALL),
        });
        cluster.run_for_ms(50);
        cluster.simulation.end_fault(isolation);
        cluster.run_for_ms(1_500);
        cluster
    }));
}

/// The client reaches only D, X and Y. A and B are near to C and D, and state a low hop bound to
/// them. To the distant X and Y they state a high one, seem far away, and send nothing else.
#[test]
fn liars_that_state_unequal_hop_bounds_do_not_exclude_the_distant_replicas() {
    let mut cluster = Cluster::start_scripted(Config {
        topology: Topology::NATIONAL,
        ..create_site_config(0, &[A, B])
    });
    cluster.simulation.begin_fault(Fault::DeviceIsolation {
        client_index: 0,
        replicas: to_mask(&[A, B, C, E]),
    });
    cluster.set_filter(&[], |from, to, message| match message {
        Message::Heartbeat(heartbeat) if from <= B => {
            let bound_us = if to >= X { 256_000 } else { 0 };
            replace_with(Message::Heartbeat(Heartbeat {
                hop_bound_us: bound_us,
                applied_bound_us: bound_us,
                returned_at: (heartbeat.returned_at).saturating_sub(bound_us.into()),
                ..heartbeat.clone()
            }))
        }
        _ => drop_if((from <= B && to >= X) || (from >= X && to <= B)),
    });
    cluster.run_for_ms(2_000);
    // These exclusions extend the bounds of X and Y, which must not keep them late.
    let loss = cluster.simulation.begin_fault(Fault::SelectiveLoss {
        links: LinkSet::one_way(to_mask(&[X, Y]), to_mask(&ALL)),
        kinds: vec![MessageKind::Set],
    });
    cluster.run_for_ms(1_000);
    cluster.simulation.end_fault(loss);
    cluster.run_for_ms(3_000);
    cluster.finish_recovery_within(1_000);
}

/// After a power loss, each replica executes the batches since its snapshot again, at 20 ms each.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn slow_replay_after_a_restart_of_all_replicas_keeps_the_deadline() {
    let mut config = Config::default();
    config.settings.checkpoint_interval_ms = 60_000;
    let mut cluster = Cluster::start(config);
    cluster.run_for_ms(5_000);
    let slowdown = cluster.simulation.begin_fault(Fault::SlowExecution {
        replicas: to_mask(&ALL),
        delay_us: 20_000,
    });
    cluster.restart_replicas(&ALL);
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(slowdown);
    assert_deadline_is_kept([cluster]);
}

/// The client reaches only 3 replicas, and cannot verify one of them until its new key is published.
#[test]
fn device_keeps_the_deadline_while_one_of_its_3_replicas_has_an_unpublished_key() {
    assert_no_deadline_is_missed(run_seed(1_040_019_677));
}

#[test]
fn upgrade_keeps_the_deadline_if_a_snapshot_takes_300_ms() {
    assert_upgrade_keeps_deadline(300 * MILLISECOND, true);
}

/// No tick is ordered while each replica writes the last checkpoint.
#[test]
fn upgrade_keeps_the_deadline_if_a_snapshot_takes_500_ms() {
    assert_upgrade_keeps_deadline(500 * MILLISECOND, false);
}

/// It then writes that state again, in the record.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn converting_upgrade_keeps_the_deadline_if_a_snapshot_takes_500_ms() {
    assert_upgrade_keeps_deadline(500 * MILLISECOND, true);
}

fn assert_upgrade_keeps_deadline(snapshot_us: u64, copies_upgrade_state: bool) {
    let mut cluster = Cluster::start_scripted(Config {
        snapshot_us,
        copies_upgrade_state,
        ..create_site_config(20, &[])
    });
    cluster.simulation.start_upgrade();
    assert!((cluster.simulation).run_until(60 * SECOND, |it| !it.is_changing()));
    assert_deadline_is_kept([cluster]);
}

#[test]
fn reports_after_an_outage_under_load_keep_the_deadline_beside_2_liars_on_a_national_network() {
    assert_deadline_is_kept((0..8).map(|seed| {
        let mut cluster = Cluster::start_scripted(Config {
            seed,
            topology: Topology::NATIONAL,
            sync_us: 3_000,
            spare_block_count: 30_000,
            ..create_site_config(0, &[C, D])
        });
        cluster.simulation.begin_fault(Fault::Load {
            reports_per_s: 15_000,
        });
        cluster.begin_attack(&[C, D], PeerFault::PartialProposal);
        cluster.begin_attack(&[C, D], PeerFault::Adaptive(Strategy::LATE_ECHO));
        cluster.run_for_ms(1_000);
        let partition = cluster.partition_replicas(&[C, X], Healing::Retransmit);
        let silence = cluster.partition_replicas(&[D], Healing::Silent);
        cluster.run_for_ms(3_300);
        cluster.simulation.end_fault(silence);
        cluster.simulation.end_fault(partition);
        cluster
    }));
}

#[test]
fn device_keeps_the_deadline_while_the_sets_of_its_3_replicas_are_excluded() {
    (0..150)
        .for_each(|variant| assert_no_deadline_is_missed(run_seed_variant(40_015_360, variant)));
}
