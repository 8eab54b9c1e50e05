//! Controlled switches on real processes. No test asserts a speed.

mod support;

use support::{SMALL_RAILWAY, Workspace, assert_service, format_fault};

/// Runs the small railway under control. `load_fields` are added to its `[load]`.
fn run_controlled_scenario(load_fields: &str, faults: &[String]) -> support::Report {
    let railway = SMALL_RAILWAY.replace(
        "[load]\n",
        &format!("control_switches = true\n[load]\nthread_count = 1\n{load_fields}\n"),
    );
    let faults = faults.concat();
    let workspace =
        Workspace::from_text(&format!("duration_s = 2\ndrain_s = 120{railway}{faults}"));
    let report = workspace.collect_report(workspace.build_run_command());
    assert_service(&report);
    assert_eq!(report["railway"]["derailment_count"], 0);
    report
}

#[test]
fn trains_pass_moved_and_failed_switches_while_two_replicas_lie() {
    let until = "until = { switch_move_count = 4, repaired_switch_count = 1 }";
    let liars = format_fault("wrong_replies", "0, 1", until);
    let report = run_controlled_scenario("switch_failure_interval_ms = 5000", &[liars]);
    assert!(report["railway"]["switch_move_count"].as_u64().unwrap() >= 4);
    assert_ne!(report["railway"]["repaired_switch_count"], 0);
    assert_ne!(report["switch_reports"]["answered"], 0);
    assert_ne!(report["check"]["switch_command_count"], 0);
}

#[test]
fn skipped_position_check_raises_an_alarm_and_derails_no_train() {
    let options = "variant = 'skipped_position_check'; until.alarm_count = 1";
    let report = run_controlled_scenario("", &[format_fault("implementation_bug", "3", options)]);
    let status = &report["replicas"][3]["last_status"]["node"];
    assert!(status["execution_alarm_count"].as_u64().unwrap() > 0);
}
