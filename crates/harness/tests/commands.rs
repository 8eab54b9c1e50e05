//! The subcommands: their outputs, errors and clean-up.

mod support;

use std::fs;
use std::path::Path;
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use procfs::process::all_processes;
use rustix::process::{Pid, Signal, kill_process};
use support::{Workspace, assert_service, format_fault, get_product_binary, list_invalid_reasons};
use vumara_config::ClusterDirectory;
use vumara_launcher::{ChildProcess, PortReservations, build_replica_command};
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_protocol::ReplicaId;
use vumara_server::{InitOptions, initialize_cluster};

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition did not hold in time"
        );
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the live processes whose working directory is the workspace, with their arguments.
fn list_processes(workspace: &Workspace) -> Vec<(Pid, Vec<String>)> {
    let directory = workspace.directory.path().canonicalize().unwrap();
    let processes = all_processes().unwrap().flatten();
    processes
        .filter(|process| process.cwd().is_ok_and(|path| path == directory))
        .filter_map(|process| Some((Pid::from_raw(process.pid)?, process.cmdline().ok()?)))
        .collect()
}

/// Starts a long run, and returns once the harness, 7 replicas and a load generator exist.
fn start_long_run(workspace: &Workspace) -> Child {
    let child = workspace
        .build_command(support::RUN_ARGUMENTS)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    wait_until(|| list_processes(workspace).len() >= 9);
    child
}

#[test]
fn report_has_the_documented_fields_and_the_history_is_exported() {
    let workspace = Workspace::new(2.0, "");
    let mut command = workspace.build_command(support::RUN_ARGUMENTS);
    command.args(["--history", "history.jsonl"]);
    let report = workspace.collect_report(command);
    assert_service(&report);
    assert!(workspace.is_work_directory_empty());
    let positive_fields = "/requests/extended /requests/p50_ms /requests/p99_ms /requests/p999_ms \
        /requests/max_ms /reports/p50_ms /reports/p99_ms /reports/p999_ms /reports/max_ms \
        /railway/blocks_entered /replicas/6/cpu_s /replicas/6/peak_rss_bytes /replicas/6/sent_bytes \
        /railway/distance_m /changed_reports/max_ms /timeline/1/certified_count \
        /timeline/1/replicas/6/disk_bytes";
    for pointer in positive_fields.split_whitespace() {
        assert!(
            report.pointer(pointer).unwrap().as_f64().unwrap() > 0.0,
            "{pointer}"
        );
    }
    for pointer in [
        "/railway/collision_count",
        "/railway/deadlocked_train_count",
        "/replicas/0/outvoted_count",
    ] {
        assert_eq!(report.pointer(pointer).unwrap(), 0, "{pointer}");
    }
    let history = fs::read_to_string(workspace.get_path("history.jsonl")).unwrap();
    assert!(history.lines().count() as u64 > report["check"]["input_count"].as_u64().unwrap());
}

#[test]
fn interrupt_stops_every_process_and_removes_the_files() {
    let workspace = Workspace::new(600.0, &format_fault("power_loss", "0", "at_s = 500"));
    let child = start_long_run(&workspace);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"));
    assert_eq!(list_processes(&workspace), []);
    assert!(workspace.is_work_directory_empty());
    assert_eq!(fs::read_dir(workspace.directory.path()).unwrap().count(), 2);
}

#[test]
fn children_die_with_a_killed_harness() {
    let workspace = Workspace::new(600.0, "");
    let mut child = start_long_run(&workspace);
    child.kill().unwrap();
    child.wait().unwrap();
    wait_until(|| list_processes(&workspace).is_empty());
}

#[test]
fn unscheduled_exit_invalidates_the_run() {
    // Replica 0 stops when the measurement starts, which tells this test when to kill another.
    let workspace = Workspace::new(6.0, &format_fault("crash", "0", "at_s = 0"));
    let find_replica = |name: &str| {
        let mut processes = list_processes(&workspace).into_iter();
        processes
            .find(|(_, arguments)| arguments.concat().contains(name))
            .map(|(id, _)| id)
    };
    let report = thread::scope(|scope| {
        scope.spawn(|| {
            wait_until(|| find_replica("replica-0/").is_some());
            wait_until(|| find_replica("replica-0/").is_none());
            kill_process(find_replica("replica-4/").unwrap(), Signal::KILL).unwrap();
        });
        workspace.collect_report(workspace.build_run_command())
    });
    assert_eq!(report["valid"], false);
    assert!(list_invalid_reasons(&report)[0].starts_with("replica=4 exited unscheduled"));
}

#[test]
fn bad_arguments_fail_before_anything_runs() {
    let workspace = Workspace::from_text("[railway]\ntrain_count = 5\nlayout = \"missing.json\"");
    fs::write(workspace.get_path("report.json"), "earlier").unwrap();
    for (arguments, expected) in [
        ("run absent.toml", "absent.toml"),
        (
            "run scenario.toml --report absent/report.json",
            "absent/report.json",
        ),
        ("run scenario.toml --report report.json", "missing.json"),
        ("check work", "share-0.json"),
    ] {
        let output = workspace.build_command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
    assert_eq!(
        fs::read_to_string(workspace.get_path("report.json")).unwrap(),
        "earlier"
    );
}

/// Starts a cluster as an operator would, with replica 0 in `faulty-replica`.
fn start_cluster(
    workspace: &Workspace,
    path: &Path,
    ports: &mut PortReservations,
) -> Vec<ChildProcess> {
    let config = GeneratorConfig {
        train_count: 20,
        sensor_count: 300,
        ..GeneratorConfig::default()
    };
    let layout = generate_layout(&config).unwrap().into();
    initialize_cluster(
        path,
        &InitOptions::new(layout, 20, ports.reserve_replica_addresses().unwrap()),
    )
    .unwrap();
    let directory = ClusterDirectory(path.to_owned());
    let start_replica = |replica: ReplicaId| {
        vumara_server::ReplicaConfig::edit_file(&directory, replica, |config| {
            config.consensus.min_tick_interval_us = 16_000
        })
        .unwrap();
        let command = match replica.index() {
            0 => workspace.build_command(
                "faulty-replica scenario.toml --config cluster/replica-0/replica.toml",
            ),
            _ => build_replica_command(get_product_binary(), &directory.get_replica_file(replica)),
        };
        ChildProcess::spawn(command, &workspace.get_path(&format!("{replica}.log")), &[]).unwrap()
    };
    ReplicaId::all().map(start_replica).collect()
}

#[test]
fn two_load_shares_against_a_running_cluster_form_one_history() {
    let workspace = Workspace::new(2.0, &format_fault("full_disk", "0", "at_s = 1"));
    let mut ports = PortReservations::default();
    let mut replicas = start_cluster(&workspace, &workspace.get_path("cluster"), &mut ports);
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    let shares = [0, 1].map(|index| {
        let arguments = format!(
            "load scenario.toml --cluster cluster --history-directory history \
             --share-index {index} --share-count 2 --start-unix-s {start_s}"
        );
        workspace
            .build_command(&arguments)
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    });
    for mut share in shares {
        assert_ne!(share.wait().unwrap().code(), Some(2));
    }
    assert!(replicas[0].poll_exit().is_some());
    assert!(replicas[0].read_log_tail().contains("No space left"));

    let report =
        workspace.collect_report(workspace.build_command("check history --report report.json"));
    assert_service(&report);
    assert_eq!(report["railway"]["train_count"], 20);
    fs::remove_file(workspace.get_path("history/share-1.json")).unwrap();
    assert_eq!(
        workspace
            .build_command("check history")
            .output()
            .unwrap()
            .status
            .code(),
        Some(2)
    );
}

#[test]
fn failed_assertion_on_a_report_saves_the_logs_of_all_replicas() {
    let workspace = Workspace::new(0.5, "");
    let report = workspace.collect_report(workspace.build_run_command());
    let output_directory =
        support::test_directory::get_saved_log_directory(workspace.directory.path());
    drop(workspace);
    let result = thread::spawn(move || assert!(report["replicas"].is_null())).join();
    assert!(result.is_err());
    let mut entries = fs::read_dir(output_directory.join("work")).unwrap();
    let run_directory = entries.next().unwrap().unwrap().path();
    for index in 0..7 {
        let log = fs::read_to_string(run_directory.join(format!("replica-{index}.log"))).unwrap();
        assert_ne!(log, "");
    }
    fs::remove_dir_all(output_directory).unwrap();
}
