use std::sync::Arc;

use vumara_consensus::{Node, Settings, StartState};
use vumara_protocol::{Claim, Digest, Identity, TickStatement};
use vumara_service::ReplicaReport;

use crate::status::StatusBoard;
use crate::test_cluster::TestCluster;
use crate::{ClusterSummary, ReplicaStatus};
use vumara_protocol::{EquivocationProof, ReplicaId};

fn create_identity(cluster: &TestCluster, replica: ReplicaId) -> Identity {
    Identity {
        cluster: cluster.config.to_cluster(),
        replica,
        signer: Arc::new(cluster.load_keys(replica).to_signing_key()),
    }
}

/// Returns the reports of 7 ready replicas at height 100.
fn create_reports(cluster: &TestCluster) -> Vec<ReplicaStatus> {
    let create_report = |replica| {
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: None,
            records: Vec::new(),
            older_snapshots: Vec::new(),
            restart_nonce: 1,
            wall_clock_ms: 0,
        };
        let mut node = Node::new(
            create_identity(cluster, replica),
            Settings::default(),
            start,
            0,
        )
        .get_status(0);
        (node.final_height, node.executed_height) = (100, 100);
        let board = StatusBoard::new(cluster.config.clone(), replica, 1, node, Arc::default());
        ReplicaStatus {
            is_ready: true,
            ..board.get_status()
        }
    };
    ReplicaId::all().map(create_report).collect()
}

fn summarize_reports(
    cluster: &TestCluster,
    reports: &[ReplicaStatus],
    previous: Option<&ClusterSummary>,
) -> ClusterSummary {
    let create_report = |status| {
        Ok(ReplicaReport {
            status,
            device_port_error: None,
        })
    };
    ClusterSummary::from_reports(
        &cluster.config,
        reports.iter().cloned().map(create_report).collect(),
        previous,
    )
}

fn create_proof(cluster: &TestCluster, index: usize) -> EquivocationProof {
    let identity = create_identity(cluster, ReplicaId::new(index).unwrap());
    EquivocationProof {
        first: TickStatement::sign(&identity, 1, Claim::from_digests([None; 7])),
        second: TickStatement::sign(
            &identity,
            1,
            Claim::from_digests([Some(Digest::default()); 7]),
        ),
    }
}

#[test]
fn two_liars_cannot_mark_a_correct_replica_as_faulty() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    let previous = summarize_reports(&cluster, &reports, None);
    let mut forged_proof = create_proof(&cluster, 5);
    (forged_proof.first.signer, forged_proof.second.signer) =
        (reports[0].replica, reports[0].replica);
    for (liar, proof) in [(5, forged_proof), (6, create_proof(&cluster, 6))] {
        let node = &mut reports[liar].node;
        node.final_height = u64::MAX;
        node.peers.truncate(1);
        node.peers[0].outvoted_count = 1_000;
        node.peers[0].equivocation = Some(proof);
    }
    let summary = summarize_reports(&cluster, &reports, Some(&previous));
    assert_eq!(summary.final_height, 100);
    assert_eq!(summary.replicas[0].lag, Some(0));
    assert!(summary.replicas[0].is_healthy);
}

#[test]
fn equivocating_outvoted_and_misaddressed_replicas_reduce_the_margin() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    let previous = summarize_reports(&cluster, &reports, None);
    assert_eq!(previous.fault_margin, 2);
    reports[0].node.peers[4].equivocation = Some(create_proof(&cluster, 4));
    reports[..3]
        .iter_mut()
        .for_each(|report| report.node.peers[5].outvoted_count = 9);
    reports[6] = reports[3].clone();
    let summary = summarize_reports(&cluster, &reports, Some(&previous));
    assert_eq!(summary.fault_margin, -1);
    assert_eq!(summary.replicas[5].outvoted_count, 9);
    assert!(summarize_reports(&cluster, &reports, Some(&summary)).replicas[5].is_healthy);
}

#[test]
fn broken_links_reduce_the_margin_and_a_liar_excludes_only_itself() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    reports[0].disconnected_peers = ReplicaId::all().collect();
    assert_eq!(summarize_reports(&cluster, &reports, None).fault_margin, 1);
    for report in &mut reports[..2] {
        report.disconnected_peers = ReplicaId::all().skip(5).collect();
    }
    let summary = summarize_reports(&cluster, &reports, None);
    assert_eq!((summary.healthy_count, summary.fault_margin), (7, 0));
}

/// Gives `report` the `counts` of inputs in each second of its uptime, oldest first.
fn set_input_counts(report: &mut ReplicaStatus, counts: &[u64]) {
    (report.input_count, report.input_count_history) = (0, Vec::new());
    for count in counts {
        report.input_count_history.insert(0, report.input_count);
        report.input_count += count;
    }
}

#[test]
fn the_margin_leaves_3_connected_replicas_that_receive_inputs() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    for (rates, expected_margin) in [
        ([0; 7], 2),
        ([1, 1, 1, 0, 0, 0, 0], 2),
        ([100, 100, 100, 100, 100, 0, 0], 2),
        ([100, 100, 100, 50, 50, 0, 0], 0),
        ([100, 100, 100, 100, 0, 0, 0], 1),
    ] {
        for (report, rate) in reports.iter_mut().zip(rates) {
            set_input_counts(report, &[rate; 11]);
        }
        let summary = summarize_reports(&cluster, &reports, None);
        assert_eq!(summary.fault_margin, expected_margin, "rates={rates:?}");
    }
    reports[0].disconnected_peers = vec![reports[1].replica];
    assert_eq!(summarize_reports(&cluster, &reports, None).fault_margin, 0);
}

#[test]
#[should_panic(expected = "one more failure leaves a fifth of the inputs unanswered")]
fn a_fifth_of_the_devices_that_reach_only_3_replicas_leave_no_margin() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    for (report, rate) in reports.iter_mut().zip([100, 100, 100, 80, 80, 80, 80]) {
        set_input_counts(report, &[rate; 11]);
    }
    let margin = summarize_reports(&cluster, &reports, None).fault_margin;
    assert_eq!(
        margin, 0,
        "one more failure leaves a fifth of the inputs unanswered"
    );
}

#[test]
fn inputs_that_reach_under_3_replicas_reduce_the_margin() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    for (rates, expected_margin) in [
        ([100, 0, 0, 0, 0, 0, 0], 1),
        ([100, 100, 0, 0, 0, 0, 0], 0),
        ([9_000, 9_000, 100, 100, 90, 90, 90], 0),
        ([120, 120, 100, 100, 100, 100, 100], 2),
    ] {
        for (report, rate) in reports.iter_mut().zip(rates) {
            set_input_counts(report, &[rate; 11]);
        }
        let summary = summarize_reports(&cluster, &reports, None);
        assert_eq!(summary.fault_margin, expected_margin, "rates={rates:?}");
        // Two liars lower the margin by no more than their failure would, and accuse nobody.
        assert!(
            summary.replicas[2..]
                .iter()
                .all(|it| it.is_serving_devices())
        );
    }
}

#[test]
fn the_margin_is_negative_once_inputs_have_ceased_at_5_replicas() {
    let cluster = TestCluster::create();
    for (reached_count, earlier_rate, is_negative) in [
        (0, 1_000, true),
        (1, 1_000, true),
        (2, 1_000, true),
        (3, 1_000, false),
        (0, 1, false),
    ] {
        let mut reports = create_reports(&cluster);
        for (index, report) in reports.iter_mut().enumerate() {
            set_input_counts(
                report,
                &[earlier_rate * u64::from(index < reached_count); 11],
            );
            let earlier_count = 86_400 * earlier_rate;
            report.uptime_ms = 86_411_000;
            report.input_count += earlier_count;
            (report.input_count_history.iter_mut()).for_each(|it| *it += earlier_count);
        }
        let margin = summarize_reports(&cluster, &reports, None).fault_margin;
        assert_eq!(margin < 0, is_negative, "{reached_count} {earlier_rate}");
    }
}

#[test]
fn neither_a_console_nor_two_liars_show_that_devices_are_heard() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    for (input_counts, expected) in [
        ([0; 7], false),
        ([5; 7], false),
        ([1_000, 1_000, 0, 0, 0, 0, 0], false),
        ([1_000, 1_000, 1_000, 0, 0, 0, 0], true),
    ] {
        (reports.iter_mut().zip(input_counts)).for_each(|(it, count)| it.input_count = count);
        let summary = summarize_reports(&cluster, &reports, None);
        assert_eq!(summary.has_heard_devices, expected, "{input_counts:?}");
    }
}

#[test]
fn restarts_sampling_offsets_and_invalid_histories_are_not_missing_inputs() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    let create_burst = |second| {
        (1..=11)
            .map(|it| u64::from(it == second) * 60_000)
            .collect()
    };
    let restarts = (0..11).map(|uptime_s| (vec![100; 11], vec![100; uptime_s]));
    let bursts = (1..=11).flat_map(|second| {
        [second - 1, second + 1].map(|other| (create_burst(second), create_burst(other)))
    });
    for (first_counts, other_counts) in restarts.chain(bursts) {
        for (index, report) in reports.iter_mut().enumerate() {
            set_input_counts(
                report,
                if index < 3 {
                    &first_counts
                } else {
                    &other_counts
                },
            );
        }
        reports[6].input_count_history = [0, u64::MAX].repeat(50);
        let summary = summarize_reports(&cluster, &reports, None);
        assert!(
            summary.replicas[..6].iter().all(|it| !it.is_missing_inputs),
            "{first_counts:?} {other_counts:?}"
        );
    }
}

#[test]
fn a_clock_offset_in_either_direction_raises_an_alarm() {
    let cluster = TestCluster::create();
    let ReplicaStatus {
        replica, mut node, ..
    } = create_reports(&cluster).remove(0);
    let board = StatusBoard::new(
        cluster.config.clone(),
        replica,
        1,
        node.clone(),
        Arc::default(),
    );
    for (offset_ms, expected) in [(1_000, false), (1_001, true), (-5_000, true)] {
        node.clock_offset_ms = offset_ms;
        (board.publish_node_status(std::time::Instant::now(), node.clone(), Default::default()))
            .unwrap();
        assert_eq!(
            board
                .get_status()
                .alarms
                .contains(&crate::Alarm::ClockOffset),
            expected
        );
    }
}

#[test]
fn a_replica_whose_inputs_reach_2_other_correct_replicas_is_healthy() {
    let cluster = TestCluster::create();
    let mut reports = create_reports(&cluster);
    // Replicas 5 and 6 deny their inputs in the first case.
    for rates in [
        [200, 100, 100, 100, 100, 0, 0],
        [300, 100, 100, 100, 100, 100, 100],
    ] {
        for (report, rate) in reports.iter_mut().zip(rates) {
            set_input_counts(report, &[rate; 11]);
        }
        let summary = summarize_reports(&cluster, &reports, None);
        assert_eq!(summary.healthy_count, 7, "rates={rates:?}");
    }
}
