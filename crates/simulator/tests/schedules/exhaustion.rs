//! Liars and slow peers that drive the disk use of a correct replica, or the duration of its return.

use crate::support::*;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use vumara_adversary::peer::{Padding, PeerFault};
use vumara_consensus::message::{InputSet, Message, RepairRequest, Request};
use vumara_consensus::timing::MAX_OPEN_TICKS;
use vumara_protocol::{PackedInputs, ReplicaId, ReplicaMask};
use vumara_simulator::{Config, Damage, Delivery, Fault, FaultId, MILLISECOND, SECOND, Topology};

const MAX_LOG_BYTES: usize = 16 << 20;
const PADDING: Padding = Padding {
    byte_count: 32_000,
    finality_victims: ReplicaMask(0),
    checkpoint_victims: ReplicaMask::ALL,
};

/// Pads for long enough to fill the log twice, while A is down.
fn fill_logs(padding: Padding) -> (Cluster, FaultId) {
    let mut config = create_config();
    config.settings.max_log_bytes = Some(MAX_LOG_BYTES);
    let mut cluster = Cluster::start(config);
    let outage = cluster.stop_replicas(&[A]);
    cluster.begin_attack(&[X, Y], PeerFault::Padding(padding));
    cluster.run_for_ms(6_000);
    let used = cluster.simulation.measure_disk_use(B);
    assert!(used.log_bytes > MAX_LOG_BYTES, "{used:?}");
    (cluster, outage)
}

/// Stops the liars, ends `outage`, and limits the wait for a new batch, which needs A.
#[track_caller]
fn finish_with_five(mut cluster: Cluster, outage: FaultId, limit_ms: u64) {
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(300);
    cluster.simulation.end_fault(outage);
    // The ticks that are open may hold earlier requests.
    let tick = cluster.simulation.get_final_batch().tick + MAX_OPEN_TICKS;
    let wait_ms = cluster.wait_until(|cluster| cluster.simulation.get_final_batch().tick > tick)
        / MILLISECOND;
    println!("wait_ms={wait_ms} limit_ms={limit_ms}");
    assert!(wait_ms <= limit_ms, "wait_ms={wait_ms} limit_ms={limit_ms}");
    cluster.finish();
}

#[test]
fn padding_without_checkpoint_votes_stops_at_the_log_limit_until_the_fifth_replica_returns() {
    let (cluster, outage) = fill_logs(PADDING);
    finish_with_five(cluster, outage, 2_000);
}

/// The padding of one checkpoint interval would fill the log 20 times.
#[test]
fn padding_within_a_long_checkpoint_interval_keeps_the_log_within_its_reserve() {
    let mut config = create_config_with_checkpoints(60_000);
    config.settings.max_log_bytes = Some(MAX_LOG_BYTES);
    let mut cluster = Cluster::start(config);
    cluster.begin_attack(&[X, Y], PeerFault::Padding(PADDING));
    for _ in 0..80 {
        cluster.run_for_ms(100);
        let used = cluster.simulation.measure_disk_use(B);
        assert!(used.log_bytes <= MAX_LOG_BYTES * 3 / 2, "{used:?}");
    }
    cluster.finish();
}

#[test]
fn restarts_do_not_raise_the_log_limit() {
    let (mut cluster, outage) = fill_logs(PADDING);
    for _ in 0..4 {
        cluster.restart_replicas(&[B, C, D, E]);
        cluster.run_for_ms(1_500);
    }
    finish_with_five(cluster, outage, 2_000);
}

/// C, D and E prune, and go on ordering with the liars.
#[test]
fn replica_that_alone_lacks_checkpoint_votes_stops_following_at_the_log_limit() {
    let (mut cluster, outage) = fill_logs(Padding {
        checkpoint_victims: to_mask(&[B]),
        ..PADDING
    });
    let height = cluster.simulation.get_final_batch().height;
    cluster.run_for_ms(2_000);
    assert!(cluster.simulation.get_final_batch().height > height);
    finish_with_five(cluster, outage, 2_000);
}

/// Only checkpoints raise the base of C, D and E, so they have no certificate that could raise that of B.
#[test]
fn replica_whose_base_cannot_rise_drops_old_ticks() {
    let mut cluster = Cluster::start(disable_pacing(create_config()));
    cluster.stop_replicas(&[A]);
    let padding = Padding {
        byte_count: 0,
        finality_victims: ReplicaMask::ALL,
        checkpoint_victims: to_mask(&[B]),
    };
    cluster.begin_attack(&[X, Y], PeerFault::Padding(padding));
    let first_tick = cluster.get_status(B).tick + 100;
    while cluster.get_status(B).tick < first_tick + 4_400 {
        assert!(cluster.simulation.now() < 60 * SECOND);
        cluster.run_for_ms(100);
    }
    for (tick, is_held) in [(first_tick, false), (first_tick + 4_000, true)] {
        cluster.clear_filter();
        let request = RepairRequest {
            tick,
            unheard_owners: ReplicaMask::default(),
            echo_senders: ReplicaMask::default(),
            held_statements: Vec::new(),
        };
        (cluster.simulation).inject_message(X, B, Message::Repair(vec![request]));
        cluster.run_for_ms(10);
        let ticks = (cluster.log).select_all(|from, _, it| get_tick(it).filter(|_| from == B));
        assert_eq!(ticks.contains(&tick), is_held);
    }
}

/// The liars send B their sets only after it has applied the tick, so neither the echo nor the log
/// limits those. B holds all ticks, because none gets a certificate.
#[test]
fn late_sets_leave_the_memory_although_their_ticks_stay() {
    const SET_BYTES: usize = 30_000;
    let mut cluster = Cluster::start(create_config_with_checkpoints(60_000));
    cluster.stop_replicas(&[A]);
    let padding = Padding {
        byte_count: 0,
        finality_victims: ReplicaMask::ALL,
        ..PADDING
    };
    cluster.begin_attack(&[X, Y], PeerFault::Padding(padding));
    // The filter of `Cluster` would hold each message.
    (cluster.simulation).set_filter(ReplicaMask::default(), |from, to, message| {
        let is_timely = matches!(message, Message::Set(set) if set.inputs.bytes.len() < SET_BYTES);
        drop_if(from == X && to == B && is_timely)
    });
    let first_tick = cluster.get_status(B).tick + 100;
    let (mut sets, mut max_held_count) = (Vec::new(), 0);
    for tick in first_tick..first_tick + 1_000 {
        cluster.wait_until(|cluster| cluster.get_status(B).tick > tick + 2);
        // The odd ticks get their sets 200 ticks later than the even ones.
        let set = Arc::new(InputSet {
            tick: tick - 200 * (tick % 2),
            owner: X,
            wall_clock_ms: 0,
            aged_height: 0,
            takes_share: false,
            version: Default::default(),
            restart_nonces: Vec::new(),
            predecessor: None,
            inputs: PackedInputs {
                bytes: vec![0; SET_BYTES],
            },
        });
        sets.push(Arc::downgrade(&set));
        (cluster.simulation).inject_message(X, B, Message::Set(set));
        sets.retain(|set| set.strong_count() > 0);
        max_held_count = max_held_count.max(sets.len());
    }
    assert!(
        (32..=128).contains(&max_held_count),
        "max_held_count={max_held_count}"
    );
    cluster.finish();
}

/// The snapshots of A, B and C take 5 checkpoint intervals, so every fifth vote is that late.
#[test]
fn replicas_prune_although_three_peers_save_snapshots_slowly() {
    let mut config = disable_pacing(create_config_with_checkpoints(100));
    config.faulty = ReplicaMask::default();
    let mut cluster = Cluster::start(config);
    let delay_us = 640 * MILLISECOND;
    let replicas = to_mask(&[A, B, C]);
    (cluster.simulation).begin_fault(Fault::SlowSnapshots { replicas, delay_us });
    cluster.run_for_ms(2_000);
    let height = cluster.simulation.get_final_batch().height;
    while cluster.get_status(D).stable_height < height {
        assert!(cluster.simulation.now() < 30 * SECOND, "height={height}");
        cluster.run_for_ms(100);
    }
    cluster.finish();
}

/// A has its own site, with a round trip of 20 ms and `mbit_per_s` each way.
fn start_with_thin_link(mbit_per_s: u64) -> Cluster {
    Cluster::start(Config {
        topology: Topology {
            sites: [1, 0, 0, 0, 0, 0, 0],
            bytes_per_s: Some(mbit_per_s * 1_000_000 / 8),
            ..Topology::with_delay(10 * MILLISECOND)
        },
        ..create_config_with_checkpoints(60_000)
    })
}

/// Lets A miss `tick_count` padded ticks, of which no period gets a certificate.
fn miss_padded_ticks(cluster: &mut Cluster, tick_count: u64) -> FaultId {
    cluster.wait_until(|cluster| cluster.get_status(B).tick % 64 == 8);
    let outage = cluster.stop_replicas(&[A]);
    let padding = Padding {
        finality_victims: ReplicaMask::ALL,
        ..PADDING
    };
    cluster.begin_attack(&[X, Y], PeerFault::Padding(padding));
    let tick = cluster.get_status(B).tick + tick_count;
    cluster.wait_until(|cluster| cluster.get_status(B).tick >= tick);
    outage
}

/// Their sets would take 2.5 s on the link.
#[test]
fn returning_replica_fetches_the_batches_of_padded_periods_without_a_certificate() {
    let mut cluster = start_with_thin_link(100);
    let outage = miss_padded_ticks(&mut cluster, 448);
    finish_with_five(cluster, outage, 1_000);
}

/// At 60 Mbit/s, the padded sets after the last period's end take 0.5 s on the link.
#[test]
fn repair_over_a_thin_link_sends_each_set_about_once() {
    check_repair_over_a_thin_link(60, 2_000);
    check_repair_over_a_thin_link(40, 3_000);
}

fn check_repair_over_a_thin_link(mbit_per_s: u64, limit_ms: u64) {
    let mut cluster = start_with_thin_link(mbit_per_s);
    let outage = miss_padded_ticks(&mut cluster, 50);
    let set_count = Rc::new(Cell::new(0));
    let counter = set_count.clone();
    cluster.set_filter(&[], move |from, to, message| {
        let is_padded = matches!(message, Message::Set(set) if is_faulty(set.owner));
        counter.set(counter.get() + usize::from(is_padded && to == A && !is_faulty(from)));
        Delivery::Deliver
    });
    finish_with_five(cluster, outage, limit_ms);
    assert!(set_count.get() <= 200, "set_count={}", set_count.get());
}

/// The padded sets after the last period's end take about 1 s on these links. See `journal/resource-bounds.md`.
#[test]
#[should_panic(expected = "check: Deadline")]
fn return_over_a_thin_link_after_padded_ticks_keeps_the_deadline() {
    for mbit_per_s in [35, 30, 25, 20] {
        let mut cluster = start_with_thin_link(mbit_per_s);
        let outage = miss_padded_ticks(&mut cluster, 50);
        finish_with_five(cluster, outage, 5_000);
    }
}

/// A is paused during a transfer, until only Y has that snapshot. Its 12 chunks would take Y 0.9 s.
#[test]
fn liar_cannot_keep_a_replica_on_a_deleted_snapshot() {
    let mut cluster = Cluster::start(Config {
        spare_block_count: 390_000,
        ..create_config()
    });
    cluster.stop_replicas(&[X]);
    cluster.begin_attack(&[Y], PeerFault::SlowSnapshot);
    cluster.set_filter(&[A], |from: ReplicaId, to, message| {
        let is_request = matches!(message, Message::Request(Request::Chunk { .. }));
        drop_if(from == A && to != Y && is_request)
    });
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster.wait_until(|cluster| cluster.get_status(A).is_transferring);
    cluster.run_for_ms(20);
    let replicas = to_mask(&[A]);
    let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
    cluster.run_for_ms(3_000);
    cluster.clear_filter();
    cluster.simulation.end_fault(pause);
    let height = cluster.get_status(B).stable_height;
    let wait_us = cluster.wait_until(|cluster| cluster.get_status(A).executed_height >= height);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    assert!(wait_us <= 300 * MILLISECOND, "wait_us={wait_us}");
    cluster.finish();
}

/// That age makes a replica ask the device ports whether it has missed an upgrade.
#[test]
fn certificates_of_one_peer_do_not_renew_the_age_of_the_last_tick() {
    let mut cluster = Cluster::start(create_config());
    let tick = cluster.get_status(A).tick;
    cluster.set_filter(&[A], |from, to, _| drop_if(to == A && from != X));
    cluster.run_for_ms(3_000);
    let status = cluster.get_status(A);
    assert!(
        status.tick > tick + 128 && status.final_age_ms > 1_900,
        "{status:?}"
    );
}
