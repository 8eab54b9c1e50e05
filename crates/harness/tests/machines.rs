//! `vumara-harness machine`, with every machine on loopback.

mod support;

use std::process::{Command, Output, Stdio};
use std::time::SystemTime;

use serde_json::Value;
use support::{Workspace, assert_service, format_fault, get_product_binary, list_invalid_reasons};
use vumara_config::{ClusterDirectory, NetworkConfig};
use vumara_launcher::{PortReservations, reserve_cluster_addresses};

fn initialize_files(workspace: &Workspace, options: &str) {
    let mut init = Command::new(get_product_binary());
    init.arg("init").args(options.split(' ')).arg("--output");
    init.arg(workspace.get_path("cluster"));
    assert!(init.output().unwrap().status.success());
}

/// Runs `replica_count` replica machines and 2 load machines.
fn run_machines(workspace: &Workspace, replica_count: usize, options: &str) -> Vec<Output> {
    // Start-up must end by then. 14 replicas on 2 busy cores have needed 30 s.
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4 * replica_count as u64;
    let hosts = vec!["127.0.0.1"; replica_count].join(",");
    let machines = Vec::from_iter((0..replica_count + 2).map(|index| {
        let arguments = format!(
            "machine scenario.toml --cluster cluster --hosts {hosts} --index {index} --share-count 2 \
             --start-unix-s {start_s} --work-directory work --report {index}.json {options}"
        );
        let mut command = workspace.build_command(&arguments);
        // The machines without `--keep` show that the directory is otherwise removed.
        command.args((index < replica_count - 1).then_some("--keep"));
        command.stdout(Stdio::piped()).spawn().unwrap()
    }));
    Vec::from_iter(
        machines
            .into_iter()
            .map(|it| it.wait_with_output().unwrap()),
    )
}

#[test]
fn machines_apply_their_own_faults_and_check_their_own_shares() {
    let faults = [
        format_fault("crash", "0, 1, 2", "at_s = 0.5; duration_s = 0.5"),
        format_fault("wrong_replies", "3", "at_s = 1"),
    ];
    let railway = support::SMALL_RAILWAY;
    let workspace = Workspace::from_text(&format!(
        "duration_s = 5\ndrain_s = 10{railway}{}",
        faults.concat()
    ));
    initialize_files(&workspace, "--sensor-count=3000");
    let mut ports = PortReservations::default();
    reserve_cluster_addresses(&ClusterDirectory(workspace.get_path("cluster")), &mut ports)
        .unwrap();

    let outputs = run_machines(&workspace, 7, "--seed 5 --gateway");
    for (index, output) in outputs[..7].iter().enumerate() {
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(
            output.status.success() && text.contains("to peers"),
            "{text}"
        );
        assert_eq!(text.contains("crash: 1 effects"), index < 3, "{text}");
        assert_eq!(text.contains("wrong_replies"), index == 3, "{text}");
    }
    for name in ["7.json", "8.json"] {
        let report: Value =
            serde_json::from_slice(&std::fs::read(workspace.get_path(name)).unwrap()).unwrap();
        assert_service(&report);
        assert_eq!(report["outages"][0]["heal_s"], 1.0);
        assert_ne!(report["reports"]["excluded"], 0);
    }
    let kept_directories = std::fs::read_dir(workspace.get_path("work")).unwrap();
    assert_eq!(kept_directories.count(), 6);
}

#[test]
fn shares_of_a_network_merge_into_one_history_and_an_area_that_is_cut_off_serves_its_trains() {
    let options = "area = 1; at_s = 4; isolate_devices = true; keep_local_devices = true";
    let workspace = Workspace::from_text(&format!(
        "duration_s = 8\ndrain_s = 15\n\
         [railway]\ntrain_count = 200\narea_count = 2\nmotion_speedup = 20\n\
         [connections]\ntrains_per_connection = 100\nsensors_per_connection = 1000\n\
         [replicas.consensus]\nmin_tick_interval_us = 20000\n{}{}",
        format_fault("partition", "0, 1, 2, 3, 4, 5, 6", options),
        format_fault("wrong_replies", "3", "area = 1"),
    ));
    initialize_files(
        &workspace,
        "--sensor-count=6000 --train-count=200 --area-count=2",
    );
    let mut ports = PortReservations::default();
    let network = NetworkConfig::load(&workspace.get_path("cluster")).unwrap();
    for directory in network.list_directories() {
        reserve_cluster_addresses(&directory, &mut ports).unwrap();
    }
    let outputs = run_machines(&workspace, 14, "--history-directory history");
    for (index, output) in outputs[..14].iter().enumerate() {
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "{text}");
        assert_eq!(text.contains("wrong_replies"), index == 10, "{text}");
    }

    let check_command = || workspace.build_command("check history --report report.json");
    let report = workspace.collect_report(check_command());
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(list_invalid_reasons(&report), [""; 0]);
    assert_eq!(report["railway"]["train_count"], 200);
    assert_ne!(report["check"]["granted_block_count"], 0);
    // The partition never heals, so only the other trains that need the area stay unanswered.
    assert_ne!(
        report["requests"]["answered"],
        report["requests"]["offered"]
    );
    for waits in [
        &report["unaffected_requests"],
        &report["areas"][0],
        &report["areas"][1],
    ] {
        assert_ne!(waits["offered"], 0);
        assert_eq!(waits["answered"], waits["offered"]);
    }

    let mut files = std::fs::read_dir(workspace.get_path("history/area-1")).unwrap();
    let stream = files.find_map(|it| Some(it.ok()?.path()).filter(|it| it.extension().is_some()));
    std::fs::remove_file(stream.unwrap()).unwrap();
    let output = check_command().output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("the history lacks"));
}
