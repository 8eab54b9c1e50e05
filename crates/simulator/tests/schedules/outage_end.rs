//! The wait from the end of an outage, beside 2 faulty replicas and a correct one 150 ms away.

use crate::support::*;
use vumara_adversary::peer::{Obstruction, PeerFault, Strategy};
use vumara_protocol::ReplicaId;
use vumara_simulator::{Config, Fault, FaultId, Healing, MILLISECOND, SECOND};

/// Lets X and Y attack throughout, or crash. Returns the longest wait in milliseconds, counted from
/// when 5 correct replicas are running and connected again after 3 s.
fn measure_wait_ms(
    attack: Option<PeerFault>,
    begin_outage: impl Fn(&mut Cluster) -> FaultId,
) -> u64 {
    let mut config = Config {
        // The caller compares the waits, so that it can list all of them.
        deadline_us: 60 * SECOND,
        ..create_site_config(150, &[X, Y])
    };
    config.topology.sites = [0, 0, 0, 0, 1, 0, 0];
    let mut cluster = Cluster::start_scripted(config);
    cluster.run_for_ms(2_000);
    match attack {
        Some(attack) => cluster.begin_attack(&[X, Y], attack),
        None => cluster.stop_replicas(&[X, Y]),
    };
    let outage = begin_outage(&mut cluster);
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(5_000);
    let report = cluster.finish();
    report.max_counted_wait_us.max(report.max_recovery_us) / MILLISECOND
}

/// Runs each attack with an outage of E, of D, and of both.
fn check_outages(
    attacks: &[Option<PeerFault>],
    begin_outage: impl Fn(&mut Cluster, &[ReplicaId]) -> FaultId,
) {
    let mut misses = Vec::new();
    for attack in attacks {
        for replicas in [&[E][..], &[D], &[D, E]] {
            let wait_ms = measure_wait_ms(*attack, |cluster| begin_outage(cluster, replicas));
            let result = format!("attack={attack:?} replicas={replicas:?} wait_ms={wait_ms}");
            println!("{result}");
            misses.extend((wait_ms > 1_000).then_some(result));
        }
    }
    assert!(misses.is_empty(), "the deadline is missed: {misses:#?}");
}

fn list_attacks() -> Vec<Option<PeerFault>> {
    let obstructions = (Obstruction::VARIANTS.iter()).map(|it| PeerFault::Obstruction(Some(it.1)));
    let strategies = [Strategy::BEST_KNOWN, Strategy::LATE_ECHO].map(PeerFault::Adaptive);
    obstructions.chain(strategies).map(Some).collect()
}

fn begin_partition(cluster: &mut Cluster, replicas: &[ReplicaId]) -> FaultId {
    cluster.partition_replicas(replicas, Healing::Reconnect)
}

fn begin_pause(cluster: &mut Cluster, replicas: &[ReplicaId]) -> FaultId {
    let replicas = to_mask(replicas);
    cluster.simulation.begin_fault(Fault::Pause { replicas })
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn end_of_a_partition_keeps_the_deadline_beside_2_liars() {
    check_outages(&list_attacks(), begin_partition);
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn end_of_a_pause_keeps_the_deadline_beside_2_liars() {
    check_outages(&list_attacks(), begin_pause);
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn end_of_a_power_loss_keeps_the_deadline_beside_2_liars() {
    check_outages(&list_attacks(), Cluster::stop_replicas);
}

#[test]
fn end_of_a_partition_keeps_the_deadline_beside_2_crashed_replicas() {
    check_outages(&[None], begin_partition);
}

#[test]
fn end_of_a_pause_keeps_the_deadline_beside_2_crashed_replicas() {
    check_outages(&[None], begin_pause);
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn end_of_a_power_loss_keeps_the_deadline_beside_2_crashed_replicas() {
    check_outages(&[None], Cluster::stop_replicas);
}
