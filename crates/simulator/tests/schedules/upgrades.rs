//! Upgrades of a running cluster.

use crate::support::*;
use vumara_adversary::StatementFault;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::Phase;
use vumara_protocol::{
    Checkpoint, Digest, Release, UpgradeCertificate, UpgradeStatement, UpgradeVote,
};
use vumara_simulator::{Config, Damage, SECOND};

fn finish_change(cluster: &mut Cluster) {
    assert!((cluster.simulation).run_until(60 * SECOND, |it| !it.is_changing()));
}

fn run_upgrade(cluster: &mut Cluster) {
    cluster.simulation.start_upgrade();
    finish_change(cluster);
}

#[test]
fn no_input_waits_1_s_in_an_upgrade_on_four_sites_with_2_liars() {
    let mut cluster = Cluster::start_scripted(create_site_config(20, &[X, Y]));
    for (replica, lie) in [
        (X, StatementFault::ForgedUpgrade),
        (Y, StatementFault::PartialUpgrade),
    ] {
        cluster.begin_attack(&[replica], PeerFault::FalseStatements(lie));
    }
    run_upgrade(&mut cluster);
    let numbers = CORRECT.map(|replica| cluster.simulation.get_upgrade_number(replica));
    assert_eq!(numbers, [1; 5]);
    cluster.finish_within(1_000);
}

/// The true certificate's signers have been replaced too, so the keys alone do not tell the two apart.
#[test]
fn a_wiped_replica_follows_the_true_upgrade_although_5_replaced_keys_sign_a_later_one() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[Y]),
        ..Config::default()
    });
    run_upgrade(&mut cluster);
    cluster.wait_for_batches(10);
    let batch = cluster.simulation.get_final_batch();
    let old_keys = CORRECT.map(|replica| {
        let identity = cluster.simulation.start_key_change(replica);
        finish_change(&mut cluster);
        cluster.wait_for_phase(replica, Phase::Voting);
        identity
    });
    let statement = UpgradeStatement {
        number: 2,
        checkpoint: Checkpoint {
            batch,
            ..old_keys[0].cluster.genesis
        },
        release: Release {
            program_digest: Digest::default(),
            version: "1.0.0".into(),
            state_version: 0,
        },
    };
    let votes = old_keys.map(|key| UpgradeVote::sign(&key, statement.clone()));
    cluster
        .simulation
        .serve_forged_certificate(UpgradeCertificate {
            signatures: votes.map(|vote| (vote.signer, vote.signature)).into(),
            statement,
        });
    cluster.simulation.damage_disk(X, Damage::Wipe);
    cluster.wait_until(|cluster| cluster.simulation.is_answering(X));
    assert_eq!(cluster.simulation.get_upgrade_number(X), 1);
    cluster.finish();
}
