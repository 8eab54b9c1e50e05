//! Changes of keys and of the layout.

use crate::support::*;
use vumara_consensus::Phase;
use vumara_consensus::message::{Message, Response};
use vumara_protocol::{BatchId, Certificate, Identity, ReplicaId, Statement, Vote};
use vumara_simulator::{Config, Damage, Effect, SECOND, Simulation};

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
    for replica in [A, B, C] {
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
