//! Correct replicas with slow links, disks or execution.

use crate::support::*;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::message::Message;
use vumara_protocol::ReplicaId;
use vumara_simulator::{Behaviour, Config, Delivery, Fault, FaultId, Healing, MILLISECOND, Stop};

/// Everything from and to C takes 4 hop bounds, so its sets are late unless it sends them early.
#[test]
fn device_with_three_replicas_is_answered_while_one_is_distant() {
    let mut cluster = Cluster::start(create_config());
    cluster.isolate_client();
    cluster
        .simulation
        .set_filter(to_mask(&[]), |from, to, _| match from == C || to == C {
            true => Delivery::Delay(32 * MILLISECOND),
            false => Delivery::Deliver,
        });
    cluster.run_for_ms(4_000);
    cluster.finish_within(600);
}

#[test]
fn device_with_three_replicas_is_answered_while_one_executes_slowly() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(8_000));
    cluster.isolate_client();
    cluster.slow_down_execution(C, 20);
    cluster.run_for_ms(6_000);
    cluster.finish_within(600);
}

/// C falls behind by almost a second each second. The first inputs wait for one resend.
#[test]
fn replica_that_cannot_keep_up_answers_with_the_results_of_its_peers() {
    for (delay_ms, limit_ms) in [(50, 600), (150, 900)] {
        let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
        cluster.isolate_client();
        cluster.stop_replicas(&[X, Y]);
        let fault = cluster.slow_down_execution(C, delay_ms);
        cluster.run_for_ms(12_000);
        cluster.simulation.end_fault(fault);
        cluster.finish_within(limit_ms);
    }
}

/// A batch takes 10 of the shortest ticks, so no backlog would drain at that interval.
#[test]
fn ticks_slow_down_while_all_replicas_execute_slowly() {
    let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
    for replica in ALL {
        cluster.slow_down_execution(replica, 20);
    }
    cluster.run_for_ms(6_000);
    cluster.finish_within(1_000);
}

#[test]
fn relayed_answers_do_not_wait_for_the_running_batch() {
    for delay_ms in [800, 3_000] {
        let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
        cluster.isolate_client();
        let fault = cluster.slow_down_execution(C, delay_ms);
        cluster.run_for_ms(7_000);
        cluster.simulation.end_fault(fault);
        cluster.finish_within(600);
    }
}

#[test]
fn no_results_are_relayed_while_no_device_needs_the_slow_replica() {
    let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
    cluster.clear_filter();
    cluster.slow_down_execution(C, 50);
    cluster.run_for_ms(2_000);
    let is_relay = |_, _, message: &Message| matches!(message, Message::Relay(_)).then_some(());
    assert_eq!(cluster.log.select_all(is_relay).len(), 0);
}

#[test]
fn replica_that_executes_slowly_delays_nobody_even_in_a_quorum_of_five() {
    let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
    let fault = cluster.slow_down_execution(C, 150);
    cluster.run_for_ms(5_000);
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(6_000);
    cluster.simulation.end_fault(fault);
    cluster.finish_within(50);
}

/// When C becomes slow, 64 batches are queued. A restore behind them would outlast the ticks for
/// which C knows the keys.
#[test]
fn restore_of_a_slow_replica_does_not_stall_a_quorum_of_five() {
    let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(2_000));
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(500);
    let fault = cluster.slow_down_execution(C, 150);
    cluster.run_for_ms(8_000);
    cluster.simulation.end_fault(fault);
    cluster.finish_within(300);
}

/// Executing the backlog of C would take a second.
#[test]
fn slow_replica_restores_a_checkpoint_instead_of_executing_its_backlog() {
    let mut cluster = Cluster::start(create_config());
    cluster.isolate_client();
    cluster.slow_down_execution(C, 20);
    cluster.run_for_ms(1_000);
    let partition = cluster.partition_replicas(&[C], Healing::Silent);
    cluster.wait_for_batches(55);
    cluster.simulation.end_fault(partition);
    cluster.run_for_ms(2_000);
    cluster.finish_recovery_within(700);
}

#[test]
fn frequent_checkpoints_keep_the_backlog_of_a_slow_replica_short() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(50));
    cluster.slow_down_execution(C, 20);
    for _ in 0..300 {
        cluster.run_for_ms(10);
        let status = cluster.get_status(C);
        assert!(
            status.final_height - status.executed_height <= 22,
            "{status:?}"
        );
    }
    cluster.finish();
}

/// Runs 3 s in which C needs 250 ms per batch and 100 ms per restore.
fn run_slow_restores() -> (Cluster, FaultId) {
    let mut cluster = Cluster::start(Config {
        snapshot_us: 100 * MILLISECOND,
        ..create_config_with_checkpoints(200)
    });
    let fault = cluster.slow_down_execution(C, 250);
    cluster.run_for_ms(3_000);
    (cluster, fault)
}

#[test]
fn slow_replica_transfers_at_most_one_snapshot_a_second() {
    let transfer_count = run_slow_restores().0.get_status(C).transfer_count;
    assert!(
        transfer_count <= 3,
        "too many transfers: transfer_count={transfer_count}"
    );
}

/// Every checkpoint of the slow period is worth restoring, but only the last one is needed.
#[test]
fn restores_do_not_queue_behind_slow_batches() {
    let (mut cluster, fault) = run_slow_restores();
    cluster.simulation.end_fault(fault);
    let height = cluster.simulation.get_final_batch().height;
    let duration_us = cluster.wait_until(|cluster| cluster.get_status(C).executed_height >= height);
    assert!(
        duration_us <= 500 * MILLISECOND,
        "duration_us={duration_us}"
    );
    cluster.finish();
}

/// With X and Y down, no tick starts without the set of B.
#[test]
fn one_late_set_among_exactly_five_costs_only_its_delay() {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(1_000);
    let tick = cluster.find_future_tick();
    cluster.set_filter(&[], move |_, _, message| match message {
        Message::Set(set) if (set.owner, set.tick) == (B, tick) => {
            Delivery::Delay(220 * MILLISECOND)
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for_ms(1_000);
    cluster.finish_within(250);
}

/// The fast phase excludes a withheld set by 2 further votes. With slower syncs, absent echoes do.
fn compute_exclusion_ms(delay_ms: u64) -> u64 {
    if delay_ms < 100 { 4 * delay_ms } else { 0 }
}

/// X and Y look healthy but never vote. A vote waits for the sync in progress, and then for its own.
#[test]
fn slow_syncs_of_exactly_five_replicas_cause_no_backlog() {
    for (slow, delay_ms) in [
        (&CORRECT[..], 20),
        (&CORRECT, 100),
        (&CORRECT, 250),
        (&[E], 250),
    ] {
        let mut cluster = Cluster::start(create_config());
        cluster.silence_faulty_replicas();
        cluster.slow_down_disks(slow, delay_ms);
        // Until the tick interval has grown, sets also wait for the horizon's syncs.
        cluster.run_for_ms(2_000);
        let exclusion_ms = compute_exclusion_ms(delay_ms);
        let onset_us = cluster.simulation.take_waits().get_longest();
        assert!(
            onset_us < (5 * delay_ms + exclusion_ms) * MILLISECOND,
            "onset_us={onset_us}"
        );
        cluster.run_for_ms(4_000);
        cluster.finish_within(2 * delay_ms + exclusion_ms + 50);
    }
}

/// X and Y look healthy but never vote, from the moment at which the syncs slow down.
fn run_slow_syncs(slow: &[ReplicaId], delay_ms: u64) -> Cluster {
    let mut cluster = Cluster::start(create_config());
    cluster.silence_faulty_replicas();
    cluster.slow_down_disks(slow, delay_ms);
    cluster.run_for_ms(10_000);
    cluster
}

#[test]
fn slow_syncs_of_exactly_five_replicas_cost_4_syncs_from_their_onset() {
    for delay_ms in [20, 100, 250] {
        run_slow_syncs(&CORRECT, delay_ms)
            .finish_within(4 * delay_ms + compute_exclusion_ms(delay_ms) + 50);
    }
}

#[test]
fn slow_syncs_of_one_among_exactly_five_replicas_cost_4_syncs_from_their_onset() {
    let waits = run_slow_syncs(&[E], 250).simulation.take_waits();
    let limit_us = (4 * 250 + 50) * MILLISECOND;
    assert!(
        waits.get_longest() <= limit_us,
        "a wait exceeds 4 syncs: {waits:?}"
    );
}

/// X and Y fall silent when the slow syncs end.
#[test]
fn timeouts_of_a_slow_period_do_not_outlast_it() {
    for (slow, first_ms, limit_ms) in [(&[A, B, C, D][..], 4_000, 700), (&ALL, 7_800, 450)] {
        for duration_ms in (first_ms..8_000).step_by(200) {
            let mut cluster = Cluster::start(create_config());
            let fault = cluster.slow_down_disks(slow, 250);
            cluster.run_for_ms(duration_ms);
            cluster.silence_faulty_replicas();
            cluster.simulation.end_fault(fault);
            cluster.run_for_ms(500);
            cluster.finish_recovery_within(limit_ms);
        }
    }
}

/// Four sites, where the disks of `replicas` have had 50 operations a second for 3 s.
fn start_limited_cluster(seed: u64, replicas: &[ReplicaId]) -> (Cluster, FaultId) {
    let mut cluster = Cluster::start(Config {
        seed,
        ..create_site_config(20, &[X, Y])
    });
    let (replicas, operations_per_s) = (to_mask(replicas), 50);
    let fault = (cluster.simulation).begin_fault(Fault::LimitedDisk {
        replicas,
        operations_per_s,
    });
    cluster.run_for_ms(3_000);
    (cluster, fault)
}

/// The fault of X and Y spans two checkpoints, and their restart a third.
#[test]
fn limited_disks_and_two_faulty_replicas_leave_a_margin_to_the_deadline() {
    let replicas = to_mask(&[X, Y]);
    let create_attack = |fault| Fault::Byzantine {
        replicas,
        behaviour: Behaviour::Peer(fault),
    };
    let faults = [
        Fault::Crash {
            replicas,
            stop: Stop::Kill,
            action_count: 0,
        },
        Fault::Pause { replicas },
        create_attack(PeerFault::LateProposal(None)),
        create_attack(PeerFault::Equivocate),
    ];
    for limited in [&[D, E, X, Y][..], &[A, B, C, D], &ALL] {
        for (seed, fault) in (0..2).flat_map(|seed| faults.iter().map(move |fault| (seed, fault))) {
            let (mut cluster, _) = start_limited_cluster(seed, limited);
            let fault_id = cluster.simulation.begin_fault(fault.clone());
            cluster.run_for_ms(16_000);
            cluster.simulation.end_fault(fault_id);
            cluster.restart_replicas(&[X, Y]);
            cluster.run_for_ms(8_000);
            cluster.finish_recovery_within(900);
        }
    }
}

#[test]
fn waits_are_short_again_once_disks_are_unlimited() {
    let (mut cluster, fault) = start_limited_cluster(0, &ALL);
    cluster.simulation.end_fault(fault);
    cluster.run_for_ms(500);
    cluster.simulation.take_waits();
    cluster.run_for_ms(1_000);
    cluster.finish_within(60);
}

/// Only C, D and E are current, which suffices for a relay.
#[test]
fn two_lagging_replicas_in_a_quorum_of_five_relay_results() {
    let mut cluster = Cluster::start_loaded(create_config_with_checkpoints(8_000));
    cluster.isolate_client();
    cluster.stop_replicas(&[X, Y]);
    let faults = [(A, 50), (B, 50)].map(|(id, delay_ms)| cluster.slow_down_execution(id, delay_ms));
    cluster.run_for_ms(6_000);
    (faults.into_iter()).for_each(|fault| cluster.simulation.end_fault(fault));
    cluster.finish_within(1_000);
}

/// C still applies every tick, but cannot be one of the only 5.
#[test]
fn status_shows_that_the_sets_of_a_replica_are_not_included() {
    let mut cluster = Cluster::start(disable_pacing(create_config()));
    let first_tick = cluster.find_future_tick();
    cluster.set_filter(&[], |from, _, message| {
        drop_if(from == C && matches!(message, Message::Set(_)))
    });
    cluster.run_for_ms(500);
    let [included, excluded] = [A, C].map(|replica| cluster.get_status(replica));
    assert_eq!(included.included_tick, included.tick);
    assert!(excluded.included_tick < first_tick && excluded.tick > first_tick + 100);
    cluster.clear_filter();
    cluster.wait_until(|cluster| cluster.get_status(C).included_tick > excluded.tick);
    cluster.finish();
}
