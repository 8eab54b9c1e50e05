//! Each fault kind without Byzantine behaviour, on real processes. No test asserts a speed.

mod support;

use serde_json::Value;
use support::{
    SMALL_RAILWAY, Workspace, assert_service, format_fault, list_invalid_reasons, run_scenario,
};

const ALL: &str = "0, 1, 2, 3, 4, 5, 6";
const ONE_SECOND_TIMING: &str = "at_s = 1; duration_s = 1";

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// Asserts that the schedule left a quorum throughout, so that no wait was excluded.
#[track_caller]
fn assert_no_outage(report: &Value) {
    assert!(report["recovery_ms"].is_null());
    assert_eq!(report["reports"]["excluded"], 0);
}

/// Damages the disks of replicas 0 and 1, and then stops 2 others, so that the last inputs can be
/// answered only if both have recovered. Replicas without a vote history rejoin only while 5 others
/// run, so the crash waits for that.
fn assert_disk_recovery(kind: &str) {
    let report = run_scenario(
        9.0,
        &[
            format_fault(kind, "0, 1", "at_s = 2; duration_s = 0.2"),
            format_fault("crash", "2, 3", "at_s = 8; after_voting = [0, 1]"),
        ],
    );
    assert_service(&report);
    for replica in &report["replicas"].as_array().unwrap()[..2] {
        assert_eq!(replica["last_status"]["node"]["phase"], "voting");
        assert!(get_number(&replica["catch_up_ms"]) > 0.0);
    }
}

#[test]
fn two_replicas_crash_and_return() {
    let report = run_scenario(4.0, &[format_fault("crash", "0, 1", ONE_SECOND_TIMING)]);
    assert_service(&report);
    assert_no_outage(&report);
    assert_eq!(report["faults"][0]["effect_count"], 2);
    assert!(get_number(&report["replicas"][1]["catch_up_ms"]) > 0.0);
    assert!(report["replicas"][2]["catch_up_ms"].is_null());
}

#[test]
fn all_replicas_crash_and_only_the_outage_is_excluded() {
    let report = run_scenario(
        4.0,
        &[format_fault("crash", ALL, "at_s = 1; duration_s = 1.5")],
    );
    assert_service(&report);
    assert!(get_number(&report["recovery_ms"]) > 0.0);
    assert!(get_number(&report["reports"]["excluded"]) > 0.0);
    assert!(get_number(&report["timeline"][1]["reports"]["max_ms"]) > 1_000.0);
}

#[test]
fn overlapping_pause_and_crash_leave_no_quorum() {
    let report = run_scenario(
        4.0,
        &[
            format_fault("pause", "3, 4", "at_s = 0.5; duration_s = 2"),
            format_fault("crash", "4, 5", ONE_SECOND_TIMING),
        ],
    );
    assert_service(&report);
    assert!(get_number(&report["outages"][0]["start_s"]) >= 1.0);
    assert!(get_number(&report["outages"][0]["heal_s"]) >= 2.0);
}

/// The others decide each tick before that replica's set arrives, so it never becomes ready.
#[test]
fn run_starts_beside_a_distant_replica() {
    let network = "[network]\nsites = [[0, 1, 2, 3, 4, 6], [5]]\n\
                   site_links = [{ sites = [0, 1], round_trip_ms = 600 }]\n";
    assert_service(&run_scenario(1.0, &[network.to_owned()]));
}

/// Every quorum needs one of the throttled replicas.
#[test]
fn throttled_replicas_delay_answers_but_cause_no_outage() {
    let report = run_scenario(
        3.0,
        &[
            format_fault(
                "throttle",
                "2, 3, 4",
                "at_s = 0.5; cycle_ms = 600; duration_s = 2",
            ),
            format_fault("pause", "4", ONE_SECOND_TIMING),
        ],
    );
    assert_service(&report);
    assert_no_outage(&report);
    assert!(get_number(&report["reports"]["max_ms"]) > 200.0);
}

#[test]
fn nothing_is_answered_in_a_four_three_partition() {
    let report = run_scenario(
        5.0,
        &[format_fault(
            "partition",
            "0, 1, 2",
            "at_s = 0.5; duration_s = 3.5",
        )],
    );
    assert_service(&report);
    // An input that was scheduled before 3 s cannot be answered until the heal at 4 s.
    assert!(get_number(&report["timeline"][2]["requests"]["p50_ms"]) >= 900.0);
}

#[test]
fn majority_serves_through_partitions_on_a_slow_network() {
    let network = "[network]\nsites = [[0, 1], [2, 3], [4, 5], [6]]\nsite_round_trip_ms = 20\n\
                   device_round_trip_ms = 10\nreplica_mbit_s = 100\n";
    let report = run_scenario(
        3.0,
        &[
            network.to_owned(),
            format_fault("partition", "6", "at_s = 1; one_way = true"),
            format_fault("partition", "0", "at_s = 1; isolate_devices = true"),
        ],
    );
    assert_service(&report);
    assert_no_outage(&report);
    assert!(get_number(&report["requests"]["p50_ms"]) > 50.0);
}

#[test]
fn devices_that_reach_three_replicas_are_answered() {
    let connections =
        "[connections]\npartial_reach_count = 4\npartial_reach_replicas = [1, 3, 5]\n";
    assert_service(&run_scenario(2.0, &[connections.to_owned()]));
}

#[test]
fn repeated_power_losses_lose_nothing() {
    let timing = "at_s = 1; duration_s = 0.1; repeat_count = 4; period_s = 1.5; jitter_s = 1";
    assert_service(&run_scenario(
        8.0,
        &[format_fault("power_loss", ALL, timing)],
    ));
}

#[test]
fn power_loss_without_syncs_is_a_violation() {
    let fault = format_fault(
        "power_loss",
        ALL,
        "at_s = 2; duration_s = 0.1; skip_syncs = true",
    );
    let workspace = Workspace::from_text(&format!(
        "duration_s = 3\ndrain_s = 10{SMALL_RAILWAY}{fault}"
    ));
    let report = workspace.collect_report(workspace.build_run_command());
    assert!(get_number(&report["replicas"][0]["dropped_write_count"]) > 0.0);
    // A client's certificate can stop the replicas before they have contradicted it.
    let mut entries = std::fs::read_dir(workspace.get_path("work")).unwrap();
    let directory = entries.next().unwrap().unwrap().path();
    let has_stopped = |index: &usize| {
        let log = std::fs::read_to_string(directory.join(format!("replica-{index}.log")));
        log.unwrap().contains("the history has forked")
    };
    let stopped_count = (0..7).filter(has_stopped).count();
    assert!(get_number(&report["check"]["violation_count"]) > 0.0 || stopped_count >= 3);
}

#[test]
fn wiped_replicas_recover() {
    assert_disk_recovery("wipe_disk");
}

#[test]
fn rolled_back_replicas_recover() {
    assert_disk_recovery("rollback_disk");
}

#[test]
fn corrupted_replicas_recover() {
    assert_disk_recovery("corrupt_disk");
}

/// Without the wait, the crash would leave 3 replicas that can vote, and none could rejoin.
#[test]
fn a_fault_waits_until_its_required_replicas_vote() {
    assert_service(&run_scenario(
        2.0,
        &[
            format_fault("wipe_disk", "0, 1", "at_s = 1; duration_s = 0.1"),
            format_fault("crash", "2, 3", "at_s = 1.11; after_voting = [0, 1]"),
        ],
    ));
}

#[test]
fn three_lost_disks_halt_the_cluster_without_a_violation() {
    let fault = format_fault("wipe_disk", "0, 3, 5", "at_s = 1; duration_s = 0.1");
    let workspace = Workspace::from_text(&format!(
        "duration_s = 8\ndrain_s = 0{SMALL_RAILWAY}{fault}"
    ));
    let report = workspace.collect_report(workspace.build_run_command());
    assert!(report["violations"][0].is_null());
    assert_eq!(report["timeline"][4]["reports"]["answered"], 0);
}

#[test]
fn full_disk_stops_a_replica_until_space_returns() {
    let report = run_scenario(
        6.0,
        &[format_fault(
            "full_disk",
            "2, 3",
            "at_s = 0.5; duration_s = 3",
        )],
    );
    assert_service(&report);
    assert_no_outage(&report);
    assert_eq!(
        report["replicas"][2]["restarts"].as_array().unwrap().len(),
        1
    );
}

#[test]
fn slow_disks_delay_every_answer() {
    let report = run_scenario(3.0, &[format_fault("slow_disk", "0, 1, 2", "sync_ms = 60")]);
    assert_service(&report);
    assert_no_outage(&report);
    assert!(get_number(&report["reports"]["p50_ms"]) > 60.0);
}

/// An answer needs a sync, which takes at least 3 operations: 200 ms at this limit.
#[test]
fn operation_limit_delays_every_answer() {
    let options = "sync_ms = 0; operations_per_s = 15";
    let report = run_scenario(3.0, &[format_fault("slow_disk", ALL, options)]);
    assert_service(&report);
    assert!(get_number(&report["reports"]["p50_ms"]) > 200.0);
}

#[test]
fn wait_over_one_second_is_reported_as_a_missed_deadline() {
    let options = format!("{ONE_SECOND_TIMING}; delay_ms = 1500");
    let report = run_scenario(3.0, &[format_fault("slow_execution", ALL, &options)]);
    assert_service(&report);
    assert_eq!(report["deadline_met"], false);
}

#[test]
fn slow_execution_delays_the_third_answer() {
    let report = run_scenario(
        3.0,
        &[format_fault(
            "slow_execution",
            "0, 1, 2, 3, 4",
            "delay_ms = 80",
        )],
    );
    assert_service(&report);
    assert_no_outage(&report);
    assert!(get_number(&report["reports"]["p50_ms"]) > 80.0);
}

#[test]
fn fault_without_effect_invalidates_the_run() {
    let report = run_scenario(
        2.0,
        &[
            format_fault("crash", "0", "at_s = 0.5"),
            format_fault("slow_disk", "0", "at_s = 1"),
        ],
    );
    assert_eq!(report["valid"], false);
    assert_eq!(
        list_invalid_reasons(&report),
        ["faults[1] (kind=slow_disk) had no effect at start_s=1.000"]
    );
}

#[test]
fn each_occurrence_needs_an_effect_of_its_own() {
    let timing = "at_s = 0.5; duration_s = 2; repeat_count = 2; period_s = 3";
    let report = run_scenario(
        4.0,
        &[
            format_fault("slow_disk", "0", &format!("{timing}; sync_ms = 200")),
            format_fault("crash", "0", "at_s = 3"),
            format_fault("slow_disk", "1", "sync_ms = 0"),
            format_fault("slow_execution", "1", "delay_ms = 0"),
        ],
    );
    assert_eq!(
        list_invalid_reasons(&report),
        [
            "faults[0] (kind=slow_disk) had no effect at start_s=3.500",
            "faults[2] (kind=slow_disk) had no effect at start_s=0.000",
            "faults[3] (kind=slow_execution) had no effect at start_s=0.000",
        ]
    );
}

#[test]
fn a_total_stall_is_a_violation() {
    let fault = format_fault("slow_execution", ALL, "at_s = 0.5; delay_ms = 60000");
    let workspace = Workspace::from_text(&format!(
        "duration_s = 2\ndrain_s = 1{SMALL_RAILWAY}{fault}"
    ));
    let report = workspace.collect_report(workspace.build_run_command());
    assert!(
        report["violations"][0]
            .as_str()
            .unwrap()
            .contains("after the drain")
    );
}

#[test]
fn a_clock_offset_lasts_across_a_restart() {
    let report = run_scenario(
        4.0,
        &[
            format_fault("clock_offset", "0, 1", "at_s = 0.5; offset_s = -3600"),
            format_fault("crash", "1", "at_s = 1; duration_s = 0.1"),
        ],
    );
    assert_service(&report);
    assert_no_outage(&report);
    for (index, expected_hours) in [-1.0, -1.0, 0.0].into_iter().enumerate() {
        let offset_ms = &report["replicas"][index]["last_status"]["node"]["clock_offset_ms"];
        assert_eq!(
            (get_number(offset_ms) / 3.6e6).round(),
            expected_hours,
            "index={index}"
        );
    }
}

#[test]
fn a_train_runs_over_a_split_block_while_two_replicas_lie() {
    let report = run_scenario(
        6.0,
        &[
            format_fault("change_layout", "", "at_s = 1"),
            format_fault("wrong_replies", "0, 1", "at_s = 0.5"),
        ],
    );
    assert_service(&report);
    assert_no_outage(&report);
    assert_eq!(report["faults"][0]["effect_count"], 5);
}

#[test]
fn a_replaced_key_lies_in_vain() {
    let report = run_scenario(4.0, &[format_fault("replace_replica_key", "3", "at_s = 1")]);
    assert_service(&report);
    assert_eq!(report["faults"][0]["effect_count"], 1);
}
