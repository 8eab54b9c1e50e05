//! The checks can fail: 3 colluding replicas break the promises, and 2 do not.

use crate::support::*;
use vumara_adversary::ReplyFault;
use vumara_protocol::ReplicaId;
use vumara_simulator::{Behaviour, Check, Config, Fault, Healing, LinkSet, Report, SECOND};

/// Each faulty replica runs twice: once with A, B and one client, and once with the rest.
fn run_split_cluster(faulty: &[ReplicaId]) -> Report {
    let (faulty, side) = (to_mask(faulty), to_mask(&[A, B]));
    let mut simulation = Cluster::start(Config {
        faulty,
        has_twins: true,
        ..Config::default()
    })
    .simulation;
    let other_side = side.union(faulty).complement();
    let links = LinkSet::between(side, other_side);
    let faults = [
        Fault::TwinSplit {
            replicas: side,
            clients: 0b001,
        },
        Fault::Partition {
            links,
            healing: Healing::Silent,
        },
        Fault::DeviceIsolation {
            client_index: 0,
            replicas: other_side,
        },
    ];
    let faults = faults.map(|fault| simulation.begin_fault(fault));
    simulation.run_for(4 * SECOND);
    faults
        .into_iter()
        .for_each(|fault| simulation.end_fault(fault));
    simulation.finish()
}

fn run_wrong_replies(faulty: &[ReplicaId]) -> Report {
    let faulty = to_mask(faulty);
    let mut simulation = Cluster::start(Config {
        faulty,
        ..Config::default()
    })
    .simulation;
    let behaviour = Behaviour::Replies(ReplyFault::Contents);
    simulation.begin_fault(Fault::Byzantine {
        replicas: faulty,
        behaviour,
    });
    simulation.run_for(SECOND);
    simulation.finish()
}

#[test]
fn history_checker_reports_a_fork_by_three_replicas() {
    let report = run_split_cluster(&[E, X, Y]);
    assert!(report.has_violation(Check::Agreement), "{report:?}");
    assert!(report.has_violation(Check::History), "{report:?}");
    assert_eq!(run_split_cluster(&[X, Y]).violations, []);
}

#[test]
fn history_checker_reports_wrong_replies_of_three_replicas() {
    let report = run_wrong_replies(&[E, X, Y]);
    assert!(report.has_violation(Check::History), "{report:?}");
    assert!(report.has_violation(Check::SharedPermission), "{report:?}");
    assert_eq!(run_wrong_replies(&[X, Y]).violations, []);
}

/// The first client needs each of its 3 correct replicas.
#[test]
fn false_seals_of_two_replicas_neither_mislead_nor_delay_a_device() {
    let mut cluster = Cluster::start(create_config());
    (cluster.simulation).begin_fault(Fault::DeviceIsolation {
        client_index: 0,
        replicas: to_mask(&[D, E]),
    });
    (cluster.simulation).begin_fault(Fault::Byzantine {
        replicas: to_mask(&[X, Y]),
        behaviour: Behaviour::Replies(ReplyFault::FalseSeals),
    });
    cluster.run_for_ms(10_000);
    cluster.finish_within(100);
}
