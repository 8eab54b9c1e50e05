//! Commands under the signal dispositions, namespaces and limits that a service manager gives them.
#![cfg(target_os = "linux")]

mod support;

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::{Pid, kill_process};
use support::{BINARY, LocalCluster, assert_refused, wait_until};
use vumara_launcher::{ChildProcess, Signal};

/// Returns whether the mask `field` of a process's status has `signal`.
fn has_signal(pid: u32, field: &str, signal: Signal) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mask = status
        .lines()
        .find_map(|it| it.strip_prefix(field))
        .unwrap();
    u64::from_str_radix(mask.trim(), 16).unwrap() >> (signal.as_raw() - 1) & 1 == 1
}

fn spawn_process(cluster: &LocalCluster, arguments: &[&str]) -> ChildProcess {
    let mut command = Command::new(arguments[0]);
    (command
        .args(&arguments[1..])
        .current_dir(&cluster.directory.0))
    .stdin(Stdio::piped())
    .stdout(Stdio::null());
    ChildProcess::spawn(command, &cluster.directory.0.join("process.log"), &[]).unwrap()
}

#[test]
fn dev_handles_a_hangup_unless_it_runs_under_nohup() {
    for (option, is_ignored) in [
        ("--ignore-signal=HUP", true),
        ("--default-signal=HUP", false),
    ] {
        let cluster = LocalCluster::create();
        // It installs its handlers, and then waits for a writer of its layout.
        let layout = cluster.directory.0.join("layout.json");
        assert!(
            Command::new("mkfifo")
                .arg(layout)
                .status()
                .unwrap()
                .success()
        );
        let process = spawn_process(
            &cluster,
            &["env", option, BINARY, "dev", "--layout=layout.json"],
        );
        let pid = process.get_id();
        wait_until("it handles signals", || {
            has_signal(pid, "SigCgt:", Signal::TERM)
                && (is_ignored || has_signal(pid, "SigCgt:", Signal::HUP))
        });
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert_eq!(has_signal(pid, "SigIgn:", Signal::HUP), is_ignored);
    }
}

#[test]
fn waiting_command_ends_on_sigterm_as_pid_1() {
    let cluster = LocalCluster::create();
    let namespace = [
        "unshare",
        "--map-root-user",
        "--pid",
        "--fork",
        "--kill-child",
    ];
    let arguments = [BINARY, "dispatch", "--cluster=.", "--timeout-s=600", "list"];
    let mut process = spawn_process(&cluster, &[&namespace[..], &arguments].concat());
    let children = format!("/proc/{0}/task/{0}/children", process.get_id());
    let find_child = || fs::read_to_string(&children).unwrap().trim().parse().ok();
    wait_until("it handles SIGTERM", || {
        find_child().is_some_and(|pid| has_signal(pid, "SigCgt:", Signal::TERM))
    });
    kill_process(
        Pid::from_raw(find_child().unwrap() as i32).unwrap(),
        Signal::TERM,
    )
    .unwrap();
    wait_until("it has ended", || process.poll_exit().is_some());
    assert_eq!(process.poll_exit().unwrap().code(), Some(143));
}

#[test]
fn trial_offers_itself_to_the_out_of_memory_killer() {
    let cluster = LocalCluster::create();
    // It waits for the state on its standard input.
    let process = spawn_process(
        &cluster,
        &[
            BINARY,
            "upgrade",
            "trial",
            "--config=replica-0/replica.toml",
        ],
    );
    let path = format!("/proc/{}/oom_score_adj", process.get_id());
    wait_until("it has the highest score", || {
        fs::read_to_string(&path).unwrap() == "1000\n"
    });
}

#[test]
fn replica_refuses_a_limit_on_open_files_that_leaves_few_connections() {
    let cluster = LocalCluster::create();
    let script = "ulimit -n 256 && exec timeout 60 \"$0\" replica --config=replica-0/replica.toml";
    let mut command = Command::new("sh");
    command
        .args(["-c", script, BINARY])
        .current_dir(&cluster.directory.0);
    assert_refused(
        &command.output().unwrap(),
        &["the limit of 256 open files", "LimitNOFILE"],
    );
}
