//! Each Byzantine fault kind, on real processes. No test asserts a speed.

mod support;

use std::process::Command;

use serde_json::Value;
use support::{Workspace, assert_service, format_fault, get_product_binary, run_scenario};

const DURATION_S: f64 = 4.0;
const TIMING: &str = "at_s = 0.5; duration_s = 2.5";

/// Runs the faults that `faults` describe as kind, replicas and further options.
fn run_faults(faults: &[(&str, &str, &str)]) -> support::Report {
    let tables = faults.iter().map(|(kind, replicas, options)| {
        format_fault(kind, replicas, &format!("{TIMING};{options}"))
    });
    run_scenario(DURATION_S, &tables.collect::<Vec<_>>())
}

/// Asserts that the faults had an effect, and that correct service continued without an outage.
fn assert_tolerated(faults: &[(&str, &str, &str)]) -> support::Report {
    let report = run_faults(faults);
    assert_service(&report);
    assert_eq!(report["reports"]["excluded"], 0);
    report
}

fn get_node_status(report: &Value, replica_index: usize) -> &Value {
    &report["replicas"][replica_index]["last_status"]["node"]
}

fn get_alarm_count(report: &Value, replica_index: usize) -> u64 {
    let status = get_node_status(report, replica_index);
    status["execution_alarm_count"].as_u64().unwrap()
}

#[test]
fn wrong_replies_are_outvoted() {
    let report = assert_tolerated(&[("wrong_replies", "0, 1", "")]);
    for replica_index in 0..7 {
        let outvoted_count = &report["replicas"][replica_index]["outvoted_count"];
        assert_eq!(*outvoted_count != 0, replica_index < 2);
    }
}

#[test]
fn wrong_group_frames_are_outvoted() {
    let faults = [("0", "contents"), ("1", "invalid_signatures")].map(|(replica, variant)| {
        format_fault(
            "wrong_replies",
            replica,
            &format!("{TIMING}; variant = '{variant}'"),
        )
    });
    let gateways = "[connections]\ntrains_per_connection = 20\nsensors_per_connection = 300\n";
    let report = run_scenario(DURATION_S, &[gateways.into(), faults.concat()]);
    assert_service(&report);
    assert_ne!(report["replicas"][0]["outvoted_count"], 0);
}

#[test]
fn true_answers_with_costly_signatures_are_tolerated() {
    assert_tolerated(&[
        ("wrong_replies", "2", "variant = 'invalid_signatures'"),
        ("wrong_replies", "5", "variant = 'unshared_roots'"),
    ]);
}

#[test]
fn forged_and_flooded_notifications_are_tolerated() {
    let report = assert_tolerated(&[
        ("wrong_replies", "0", "variant = 'forged_notifications'"),
        ("wrong_replies", "1", "variant = 'flooded_notifications'"),
    ]);
    assert_ne!(report["requests"]["repeated"], 0);
    assert_ne!(report["handovers"]["answered"], 0);
}

#[test]
fn an_equivocating_replica_is_identified_by_a_proof_that_verifies_offline() {
    let workspace = Workspace::new(DURATION_S, &format_fault("equivocate", "0, 1", TIMING));
    let report = workspace.collect_report(workspace.build_run_command());
    assert_service(&report);
    let peers = get_node_status(&report, 4)["peers"].as_array().unwrap();
    assert!(peers[2..].iter().all(|peer| peer["equivocation"].is_null()));

    let proof_file = workspace.get_path("proof.json");
    std::fs::write(&proof_file, peers[0]["equivocation"].to_string()).unwrap();
    let mut entries = std::fs::read_dir(workspace.get_path("work")).unwrap();
    let directory = entries.next().unwrap().unwrap().path();
    let log = std::fs::read_to_string(directory.join("replica-4.log")).unwrap();
    let mut logged_proofs = (log.lines()).filter_map(|line| {
        serde_json::from_str::<serde_json::Value>(line.split_once(" proof=")?.1).ok()
    });
    assert!(logged_proofs.any(|proof| proof == peers[0]["equivocation"]));
    let output = Command::new(get_product_binary())
        .args(["status", "--cluster"])
        .arg(directory.join("cluster"))
        .arg("--verify-proof")
        .arg(proof_file)
        .output()
        .unwrap();
    assert!(
        output.stdout.starts_with(b"Valid: replica 0 "),
        "{output:?}"
    );
}

#[test]
fn a_replica_that_sends_no_sets_has_no_effect_by_equivocating() {
    // An isolated replica spreads 32 more ticks over 84 intervals, which is up to 10.75 s.
    let report = run_scenario(
        14.5,
        &[
            format_fault("equivocate", "0", "duration_s = 1"),
            format_fault("equivocate", "0", "at_s = 13; duration_s = 0.5"),
            format_fault("partition", "0", "at_s = 1; duration_s = 13"),
        ],
    );
    assert_eq!(
        support::list_invalid_reasons(&report),
        ["faults[1] (kind=equivocate) had no effect at start_s=13.000"]
    );
}

#[test]
fn late_proposals_are_tolerated() {
    // A busy machine has fewer ticks, and accepts more of the late sets.
    let until = "until.excluded_set_count = 30";
    let report = assert_tolerated(&[
        ("late_proposal", "0", until),
        (
            "late_proposal",
            "1",
            &format!("variant = 'maximum'; {until}"),
        ),
    ]);
    for peer in &get_node_status(&report, 4)["peers"].as_array().unwrap()[..2] {
        assert!(peer["excluded_set_count"].as_u64().unwrap() >= 30, "{peer}");
    }
}

#[test]
fn the_best_known_strategy_is_tolerated() {
    assert_tolerated(&[("adaptive", "3, 6", "")]);
}

#[test]
fn partial_proposals_are_tolerated() {
    assert_tolerated(&[("partial_proposal", "0, 1", "")]);
}

#[test]
fn false_input_sets_are_tolerated() {
    assert_tolerated(&[
        ("false_input_sets", "2, 5", ""),
        ("false_input_sets", "2, 5", "variant = 'forge'"),
    ]);
}

#[test]
fn a_flood_is_tolerated() {
    assert_tolerated(&[("flood", "3, 4", "")]);
}

#[test]
fn duplicate_identities_are_tolerated() {
    assert_tolerated(&[("duplicate_identity", "1, 4", "")]);
}

#[test]
fn faulty_devices_are_tolerated() {
    assert_tolerated(&[("faulty_devices", "", "device_count = 14")]);
}

#[test]
fn different_kinds_combine_on_one_replica_and_on_two() {
    assert_tolerated(&[
        ("partial_proposal", "5", ""),
        ("false_input_sets", "5", ""),
        ("late_proposal", "5, 6", ""),
        ("wrong_replies", "6", ""),
    ]);
}

#[test]
fn a_wiped_replica_recovers_among_liars_and_then_completes_the_quorum() {
    let report = run_scenario(
        9.0,
        &[
            format_fault("wipe_disk", "3", "at_s = 1; duration_s = 1"),
            format_fault("lying_state_transfer", "4, 5", ""),
            format_fault("crash", "4, 5", "at_s = 8; after_voting = [3]"),
        ],
    );
    assert_service(&report);
    assert_ne!(get_node_status(&report, 3)["transfer_count"], 0);
}

#[test]
fn each_seeded_defect_raises_an_alarm_only_in_its_implementation() {
    for variant in ["double_grant", "wrong_refusal", "panic", "lost_reports"] {
        let options = format!("variant = '{variant}'; until.alarm_count = 1");
        let report = assert_tolerated(&[("implementation_bug", "0", &options)]);
        let replicas = report["replicas"].as_array().unwrap();
        for (index, replica) in replicas.iter().enumerate() {
            let is_defective = replica["implementation"] == replicas[0]["implementation"];
            assert_eq!(
                get_alarm_count(&report, index) > 0,
                is_defective,
                "{variant}"
            );
        }
    }
}

#[test]
fn the_monitor_vetoes_a_double_grant_in_all_implementations() {
    let fault = format_fault(
        "implementation_bug",
        "0, 1, 2, 3, 4, 5, 6",
        "at_s = 0.5; variant = 'double_grant'; until.alarm_count = 1",
    );
    let report = run_without_drain(&fault);
    assert_eq!(report["violations"], serde_json::json!([]));
    assert!((0..7).all(|index| get_alarm_count(&report, index) > 0));
}

#[test]
fn the_checker_reports_three_colluding_replicas() {
    // Each colluder falsifies one set per tick, and forges reports in only 48 of every 240 ticks.
    for (kind, effect_count) in [("wrong_replies", 10_000), ("false_input_sets", 900)] {
        let options = format!("at_s = 0.5; until.effect_count = {effect_count}");
        let report = run_without_drain(&format_fault(kind, "0, 1, 2", &options));
        assert_ne!(report["check"]["violation_count"], 0, "kind={kind}");
    }
}

/// A set is sent every 16 ms at most, so 200 take over 3 s.
#[test]
fn a_fault_lasts_until_its_condition_is_met() {
    let options = "duration_s = 0.1; variant = 'withheld'; until.excluded_set_count = 200";
    let report = run_scenario(0.5, &[format_fault("late_proposal", "0", options)]);
    let peer = &get_node_status(&report, 4)["peers"][0];
    assert!(
        peer["excluded_set_count"].as_u64().unwrap() >= 200,
        "{peer}"
    );
}

/// Runs a fault after which service does not resume.
fn run_without_drain(fault: &str) -> support::Report {
    let railway = support::SMALL_RAILWAY;
    let workspace = Workspace::from_text(&format!("duration_s = 5\ndrain_s = 1{railway}{fault}"));
    workspace.collect_report(workspace.build_run_command())
}
