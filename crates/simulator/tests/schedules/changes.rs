//! Changes of keys and of the layout.

use crate::support::*;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::Phase;
use vumara_consensus::message::{Message, Response};
use vumara_protocol::{
    BatchId, Certificate, Claim, Identity, KEY_ACTIVATION_TICKS, ReplicaId, Statement,
    TickStatement, Vote,
};
use vumara_simulator::{
    Config, Damage, Effect, Fault, Healing, MILLISECOND, SECOND, Simulation, Stop,
};

fn finish_change(simulation: &mut Simulation) {
    assert!(simulation.run_until(60 * SECOND, |it| !it.is_changing()));
}

/// Returns the old key.
fn replace_key(cluster: &mut Cluster, replica: ReplicaId) -> Identity {
    let identity = cluster.simulation.start_key_change(replica);
    finish_change(&mut cluster.simulation);
    cluster.wait_for_phase(replica, Phase::Voting);
    identity
}

#[test]
fn a_wiped_replica_crosses_changes_that_leave_it_too_few_known_keys() {
    let mut cluster = Cluster::start(Config::default());
    let absence = cluster.stop_replicas(&[Y]);
    cluster.simulation.damage_disk(Y, Damage::Wipe);
    cluster.simulation.start_layout_change(2);
    finish_change(&mut cluster.simulation);
    for replica in [A, B, C, D] {
        replace_key(&mut cluster, replica);
    }
    cluster.simulation.end_fault(absence);
    cluster.wait_for_phase(Y, Phase::Voting);
    let outage = cluster.stop_replicas(&[D, E]);
    cluster.wait_for_batches(20);
    assert!(
        cluster
            .simulation
            .report()
            .get_effect_count(Effect::FetchedLink)
            > 0
    );
    assert!(
        cluster
            .simulation
            .report()
            .get_effect_count(Effect::MovementOnAddedBlock)
            > 0
    );
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

#[test]
fn five_replaced_keys_cannot_finalize_a_batch_at_their_own_ticks() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[Y]),
        ..Config::default()
    });
    let old_tick = cluster.simulation.get_final_batch().tick;
    let old_keys = CORRECT.map(|replica| replace_key(&mut cluster, replica));
    let statement = Statement::Finalize(BatchId {
        tick: old_tick,
        height: cluster.simulation.get_final_batch().height + 10,
        ..BatchId::default()
    });
    let sign = |key: &Identity| (key.replica, Vote::sign(key, statement).signature);
    let certificate = Certificate {
        statement,
        signatures: old_keys.iter().map(sign).collect(),
    };
    for replica in CORRECT {
        let response = Response::Certificates(vec![certificate.clone()]);
        cluster
            .simulation
            .inject_message(Y, replica, Message::Response(response));
    }
    cluster.wait_for_batches(20);
    cluster.finish();
}

/// Runs until `tick_count` more ticks are final.
fn run_for_ticks(cluster: &mut Cluster, tick_count: u64) {
    let tick = cluster.get_status(A).tick + tick_count;
    while cluster.get_status(A).tick < tick {
        cluster.run_for_ms(1);
    }
}

/// A restore then takes about 200 ms.
fn create_config_with_slow_restores() -> Config {
    Config {
        snapshot_us: 400 * MILLISECOND,
        ..Config::default()
    }
}

#[test]
fn a_replica_that_restarts_during_its_key_change_stops_signing_at_the_activation() {
    let mut cluster = Cluster::start(create_config_with_slow_restores());
    cluster.simulation.start_key_change(C);
    run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS - 20);
    cluster.restart_replicas(&ALL);
    finish_change(&mut cluster.simulation);
    cluster.finish();
}

#[test]
fn a_replica_that_fetches_a_snapshot_past_its_key_change_signs_nothing_with_the_old_key() {
    let mut cluster = Cluster::start(create_config_with_slow_restores());
    let partition = cluster.partition_replicas(&[C], Healing::Reconnect);
    cluster.simulation.start_key_change(C);
    cluster.run_for_ms(500);
    // The link stays unpublished, so the peers keep their connections to the old key.
    cluster.simulation.delay_link_signatures(true);
    run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS + 500);
    cluster.simulation.end_fault(partition);
    cluster.wait_until(|cluster| cluster.simulation.get_status(C).is_none());
    cluster.simulation.delay_link_signatures(false);
    finish_change(&mut cluster.simulation);
    cluster.finish();
}

#[test]
fn a_replica_that_missed_a_key_change_blames_no_peer_for_the_new_signatures() {
    let mut cluster = Cluster::start(Config::default());
    let absence = cluster.stop_replicas(&[Y]);
    replace_key(&mut cluster, A);
    // Every certificate now has the new key's signature.
    let outage = cluster.stop_replicas(&[X]);
    run_for_ticks(&mut cluster, 200);
    cluster.simulation.end_fault(absence);
    cluster.wait_for_phase(Y, Phase::Voting);
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

#[test]
fn a_new_key_signs_nothing_about_the_ticks_of_the_old_one() {
    let mut config = create_config_with_checkpoints(60_000);
    config.faulty = to_mask(&[Y]);
    let mut cluster = Cluster::start(config);
    cluster.simulation.start_key_change(C);
    run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS - 10);
    // Without certificates, the ticks that C misses stay open for its votes.
    let first_tick = cluster.get_status(A).tick;
    cluster.set_filter(&[], |_, _, message| {
        drop_if(matches!(message, Message::Finalize(_)))
    });
    let absence = cluster.stop_replicas(&[C]);
    finish_change(&mut cluster.simulation);
    let outage = cluster.stop_replicas(&[D, E]);
    cluster.simulation.end_fault(absence);
    cluster.wait_for_phase(C, Phase::Voting);
    for tick in first_tick..first_tick + 20 {
        cluster.inject_claim(Y, &[C], tick, Claim::Abstain);
    }
    cluster.run_for_ms(50);
    let old_keys = cluster.simulation.get_faulty_identity(Y).cluster;
    let is_signed_early =
        |held: &TickStatement| held.tick < first_tick + 10 && !held.is_valid(&old_keys);
    assert!(!(cluster.log.list_statements(C).iter()).any(|held| is_signed_early(held)));
    cluster.clear_filter();
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

#[test]
fn a_replica_that_is_needed_after_a_partition_fetches_the_missed_keys_at_once() {
    let mut cluster = Cluster::start(create_site_config(20, &[]));
    let partition = cluster.partition_replicas(&[Y], Healing::Reconnect);
    replace_key(&mut cluster, A);
    replace_key(&mut cluster, B);
    let outage = cluster.stop_replicas(&[E, X]);
    // The partition ends just after one of the periodic requests.
    cluster.run_for_ms(1_050 - cluster.simulation.now() / MILLISECOND % 500);
    cluster.simulation.end_fault(partition);
    let wait_us = cluster.wait_until(|cluster| cluster.get_status(Y).peers[A.index()].is_live);
    assert!(wait_us < 250 * MILLISECOND, "wait_us={wait_us}");
    cluster.wait_for_batches(20);
    cluster.simulation.end_fault(outage);
    cluster.finish_recovery_within(600);
}

/// The only checkpoint is older than the key of C, and D and E need its vote.
#[test]
fn replicas_with_new_keys_certify_an_older_checkpoint() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[]),
        ..create_config_with_checkpoints(60_000)
    });
    let absence = cluster.stop_replicas(&[D, E]);
    replace_key(&mut cluster, B);
    let pruned_height = cluster.get_status(A).stable_height;
    cluster.simulation.start_key_change(C);
    run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS / 2);
    let stable_height = cluster.get_status(A).stable_height;
    assert!(stable_height > pruned_height);
    finish_change(&mut cluster.simulation);
    cluster.wait_for_phase(C, Phase::Voting);
    assert_eq!(cluster.get_status(A).stable_height, stable_height);
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.end_fault(absence);
    cluster.wait_for_phase(D, Phase::Voting);
    cluster.wait_for_batches(20);
    cluster.finish();
}

#[test]
fn equivocation_ends_with_its_key_and_the_new_key_gets_its_own_proof() {
    let mut cluster = Cluster::start(create_config());
    let find_proof =
        |cluster: &Cluster| cluster.get_status(A).peers[Y.index()].equivocation.clone();
    let equivocate = |cluster: &mut Cluster| {
        let attack = cluster.begin_attack(&[Y], PeerFault::Equivocate);
        cluster.wait_until(|cluster| find_proof(cluster).is_some());
        cluster.simulation.end_fault(attack);
        find_proof(cluster).unwrap()
    };
    let old_proof = Box::new(equivocate(&mut cluster));
    replace_key(&mut cluster, Y);
    (cluster.simulation).inject_message(X, A, Message::Equivocation(old_proof.clone()));
    cluster.run_for_ms(50);
    assert_eq!(find_proof(&cluster), None);
    assert!(equivocate(&mut cluster).first.tick > old_proof.first.tick + KEY_ACTIVATION_TICKS);
    cluster.finish();
}

/// Its commands include a proposal and a read of the configuration.
#[test]
fn layout_change_does_not_stop_a_slow_replica_in_a_quorum_of_five() {
    let mut cluster = Cluster::start_loaded(disable_pacing(create_config_with_checkpoints(60_000)));
    let fault = cluster.slow_down_execution(C, 100);
    cluster.run_for_ms(1_000);
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.start_layout_change(2);
    finish_change(&mut cluster.simulation);
    let tick = cluster.get_status(A).tick + KEY_ACTIVATION_TICKS;
    let has_passed = |it: &Simulation| it.get_status(A).unwrap().tick > tick;
    assert!(cluster.simulation.run_until(10 * SECOND, has_passed));
    cluster.simulation.end_fault(fault);
    cluster.finish_within(1_000);
}

#[test]
fn five_replicas_finish_a_key_change_whenever_the_others_stop() {
    let last_tick = KEY_ACTIVATION_TICKS;
    for tick_count in [0, 100, last_tick - 2, last_tick + 2, last_tick + 6] {
        let mut cluster = Cluster::start(Config::default());
        cluster.simulation.start_key_change(C);
        run_for_ticks(&mut cluster, tick_count);
        cluster.stop_replicas(&[X, Y]);
        finish_change(&mut cluster.simulation);
        cluster.wait_for_batches(20);
        cluster.finish();
    }
}

#[test]
fn five_replicas_finish_a_key_change_after_a_power_loss_between_the_keys() {
    let mut cluster = Cluster::start(Config::default());
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.start_key_change(C);
    assert!((cluster.simulation).run_until(60 * SECOND, |it| it.get_status(C).is_none()));
    let outage = cluster.crash_replicas(&ALL, Stop::PowerLoss);
    cluster.run_for_ms(2_000);
    cluster.simulation.end_fault(outage);
    finish_change(&mut cluster.simulation);
    cluster.finish();
}

/// `absent` is the replica with the new key, or one that must learn of that key to reach it.
#[test]
fn a_replica_that_missed_an_unpublished_key_change_is_one_of_five() {
    for (absent, interval_ms) in [(C, 1_000), (C, 60_000), (E, 1_000), (E, 60_000)] {
        let mut cluster = Cluster::start(create_config_with_checkpoints(interval_ms));
        let absence = cluster.stop_replicas(&[absent]);
        cluster.simulation.start_key_change(C);
        cluster.run_for_ms(500);
        cluster.simulation.delay_link_signatures(true);
        run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS + 100);
        cluster.stop_replicas(&[X, Y]);
        cluster.simulation.end_fault(absence);
        cluster.simulation.delay_link_signatures(false);
        finish_change(&mut cluster.simulation);
        cluster.finish();
    }
}

/// D and E need a checkpoint, and know the keys of only 2 of the 3 replicas that hold it.
#[test]
fn two_replicas_that_missed_an_unpublished_key_change_are_among_five() {
    for (interval_ms, restarted) in [(1_000, &[][..]), (1_000, &[A, B, C]), (60_000, &[])] {
        let mut cluster = Cluster::start(create_config_with_checkpoints(interval_ms));
        let absence = cluster.stop_replicas(&[D, E]);
        cluster.simulation.start_key_change(C);
        cluster.run_for_ms(500);
        cluster.simulation.delay_link_signatures(true);
        run_for_ticks(&mut cluster, 2 * KEY_ACTIVATION_TICKS);
        cluster.stop_replicas(&[X, Y]);
        if !restarted.is_empty() {
            cluster.restart_replicas(restarted);
        }
        cluster.simulation.end_fault(absence);
        cluster.simulation.delay_link_signatures(false);
        cluster.wait_for_batches(20);
        finish_change(&mut cluster.simulation);
        cluster.finish();
    }
}

/// With X and Y stopped, every quorum has a signature of C's new key. Once all processes stop and C
/// loses its disk, only the snapshots and batches name that key.
#[test]
fn recovery_check_learns_an_unpublished_key_from_the_surviving_disks() {
    for interval_ms in [200, 60_000] {
        let mut config = Config::default();
        config.settings.checkpoint_interval_ms = interval_ms;
        let mut cluster = Cluster::start(config);
        cluster.simulation.start_key_change(C);
        cluster.run_for_ms(500);
        cluster.simulation.delay_link_signatures(true);
        let absence = cluster.stop_replicas(&[X, Y]);
        run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS + 200);
        let outage = cluster.stop_replicas(&CORRECT);
        cluster.simulation.damage_disk(C, Damage::Wipe);
        cluster.run_for_ms(1_000);
        assert_eq!(cluster.simulation.report().violations, []);
        cluster.simulation.delay_link_signatures(false);
        for id in [absence, outage] {
            cluster.simulation.end_fault(id);
        }
        finish_change(&mut cluster.simulation);
        cluster.finish();
    }
}

/// The consoles are cut off once the change is applied. Client 2 reaches only A, B and C, so it needs
/// the link to the new key of C.
#[test]
fn device_keeps_the_deadline_when_one_of_its_3_replicas_gets_a_new_key() {
    for (round_trip_ms, stopped) in [(2, &[][..]), (2, &[X, Y]), (20, &[]), (20, &[X, Y])] {
        let mut cluster = Cluster::start(create_site_config(round_trip_ms, &[]));
        cluster.simulation.start_key_change(C);
        cluster.run_for_ms(1_000);
        let isolations =
            [(0, &ALL[..]), (1, &ALL), (2, &[D, E, X, Y])].map(|(client_index, replicas)| {
                cluster.simulation.begin_fault(Fault::DeviceIsolation {
                    client_index,
                    replicas: to_mask(replicas),
                })
            });
        cluster.stop_replicas(stopped);
        assert!((cluster.simulation).run_until(60 * SECOND, |it| it.get_status(C).is_none()));
        cluster.run_for_ms(500);
        let answer_count = cluster.simulation.answers().len();
        cluster.run_for_ms(3_000);
        assert!(cluster.simulation.answers().len() > answer_count);
        (isolations.into_iter()).for_each(|id| cluster.simulation.end_fault(id));
        finish_change(&mut cluster.simulation);
        cluster.finish();
    }
}
