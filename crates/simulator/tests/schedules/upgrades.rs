//! Upgrades of a running cluster.

use crate::support::*;
use vumara_adversary::StatementFault;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::Phase;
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

#[test]
fn a_wiped_replica_follows_an_upgrade_whose_signers_have_new_keys() {
    let mut cluster = Cluster::start(Config::default());
    run_upgrade(&mut cluster);
    for replica in [A, B, C] {
        cluster.simulation.start_key_change(replica);
        finish_change(&mut cluster);
        cluster.wait_for_phase(replica, Phase::Voting);
    }
    cluster.simulation.damage_disk(Y, Damage::Wipe);
    cluster.wait_until(|cluster| cluster.simulation.is_answering(Y));
    assert_eq!(cluster.simulation.get_upgrade_number(Y), 1);
    cluster.finish();
}
