//! Changes of keys and of the layout.

use crate::support::*;
use vumara_consensus::Phase;
use vumara_consensus::message::{Message, Response};
use vumara_protocol::{
    BatchId, Certificate, Claim, Identity, KEY_ACTIVATION_TICKS, ReplicaId, Statement,
    TickStatement, Vote,
};
use vumara_simulator::{Config, Damage, Effect, Fault, Healing, MILLISECOND, SECOND, Simulation};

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
    // The trains move at random, so reaching an added block can take long.
    let has_moved =
        |it: &Simulation| it.report().get_effect_count(Effect::MovementOnAddedBlock) > 0;
    assert!(cluster.simulation.run_until(60 * SECOND, has_moved));
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

#[test]
fn five_replaced_keys_cannot_finalize_a_batch_at_their_own_ticks() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[Y]),
        ..Config::default()
    });
    let old_tick = cluster.simulation.get_final_batch().view;
    let old_keys = CORRECT.map(|replica| replace_key(&mut cluster, replica));
    let statement = Statement::Finalize(BatchId {
        view: old_tick,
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
    let isolations = [0, 1, 2].map(|client_index| {
        cluster.simulation.begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas: to_mask(&ALL),
        })
    });
    run_for_ticks(&mut cluster, KEY_ACTIVATION_TICKS + 500);
    cluster.simulation.end_fault(partition);
    cluster.wait_until(|cluster| cluster.simulation.get_status(C).is_none());
    (isolations.into_iter()).for_each(|id| cluster.simulation.end_fault(id));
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
