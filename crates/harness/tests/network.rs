//! A network of areas on real processes. No test asserts a speed.

mod support;

use support::{Workspace, assert_service, format_fault};

#[test]
fn power_loss_of_one_area_spares_the_trains_of_the_other() {
    let scenario = [
        "duration_s = 10\ndrain_s = 120\n\
         [railway]\ntrain_count = 40\narea_count = 2\nmotion_speedup = 50\n\
         [connections]\ntrains_per_connection = 10\n\
         [replicas.consensus]\nmin_tick_interval_us = 20000\n",
        // A busy machine has only 1 to 6 crossings in 10 s, and can have none.
        &format_fault("wrong_replies", "0, 1", "until.border_crossing_count = 1"),
        &format_fault(
            "power_loss",
            "0, 1, 2, 3, 4, 5, 6",
            "area = 1; at_s = 4; duration_s = 2",
        ),
    ];
    let workspace = Workspace::from_text(&scenario.concat());
    let mut command = workspace.build_run_command();
    command.args(["--history", "history.jsonl"]);
    let report = workspace.collect_report(command);
    assert_service(&report);
    let get_count = |pointer: &str| report.pointer(pointer).unwrap().as_u64().unwrap();
    assert!(get_count("/railway/border_crossing_count") > 0);
    assert!(
        (1..get_count("/requests/offered")).contains(&get_count("/unaffected_requests/offered"))
    );
    assert_eq!(get_count("/unaffected_requests/excluded"), 0);
    assert!(get_count("/railway/checked_permission_count") > 0);
    for area in 0..2 {
        assert_eq!(report["areas"][area]["is_failing"], area == 1);
        assert!(get_count(&format!("/areas/{area}/distance_m")) > 0);
    }
    assert_eq!(get_count("/faults/1/effect_count"), 7);
    for (index, replica) in report["replicas"].as_array().unwrap().iter().enumerate() {
        assert_eq!(replica["restarts"].as_array().unwrap().len(), index / 7);
    }
    assert!(get_count("/replicas/0/outvoted_count") > 0);
    assert_eq!(get_count("/replicas/7/outvoted_count"), 0);
    for area in 0..2 {
        assert!(
            workspace
                .get_path(&format!("history.area-{area}.jsonl"))
                .is_file()
        );
    }
}

#[test]
fn areas_have_dispatchers_changes_and_restarting_trains() {
    let scenario = [
        "duration_s = 8\ndrain_s = 120\n\
         [railway]\ntrain_count = 200\narea_count = 2\narea_weights = [2, 1]\nmotion_speedup = 20\n\
         [connections]\ntrains_per_connection = 100\nsensors_per_connection = 1000\n\
         [load]\ndispatcher_interval_ms = 100\nstop_interval_ms = 100\nstuck_sensor_interval_ms = 500\n\
         train_restart_interval_ms = 250\nstop_all = [{ at_s = 1, duration_s = 1 }]\n\
         [replicas.consensus]\nmin_tick_interval_us = 20000\n",
        &format_fault("replace_replica_key", "3", "at_s = 1"),
        &format_fault("change_layout", "", "area = 1; at_s = 1"),
    ];
    let workspace = Workspace::from_text(&scenario.concat());
    let mut command = workspace.build_run_command();
    command.args(["--history", "history.jsonl"]);
    let report = workspace.collect_report(command);
    assert_service(&report);
    assert_eq!(report["faults"][0]["effect_count"], 1);
    assert_eq!(report["faults"][1]["effect_count"], 5);
    assert_eq!(report["stop_all"]["offered"], 200);
    assert_ne!(report["stops"]["answered"], 0);
    assert_ne!(report["railway"]["train_restart_count"], 0);
    for area in 0..2 {
        let path = workspace.get_path(&format!("history.area-{area}.jsonl"));
        let history = std::fs::read_to_string(path).unwrap();
        assert!(history.matches(r#""kind":"command""#).count() > 10);
    }
}
