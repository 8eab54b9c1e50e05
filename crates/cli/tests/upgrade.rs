//! Upgrades of real replica processes. A "release" here is a script that executes this build, so it
//! has another digest and equal formats. The scenario `upgrade` uses two builds that differ.

mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Output;

use support::*;
use vumara_launcher::Signal;
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::{ReplicaConfig, ReplicaStatus, fetch_status};

const ALL: std::ops::Range<usize> = 0..REPLICA_COUNT;

fn start_cluster() -> LocalCluster {
    let mut cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 1_000;
        })
        .unwrap();
    }
    cluster.start_replicas(ALL);
    cluster.grant_path();
    cluster
}

/// Writes a program that runs `prelude` and then this build. It logs each start as a replica or an
/// observer to `NAME.starts`.
fn write_program(cluster: &LocalCluster, name: &str, prelude: &str) -> PathBuf {
    let path = cluster.directory.0.join(name);
    let text = format!(
        "#!/bin/sh\n[ \"$1\" = upgrade ] || echo \"$$ $*\" >> {}.starts\n{prelude}\nexec {BINARY} \"$@\"\n",
        path.display()
    );
    fs::write(&path, text).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

/// Counts the starts of the program `name` whose arguments contain `pattern`.
fn count_starts(cluster: &LocalCluster, name: &str, pattern: &str) -> usize {
    let text = fs::read_to_string(cluster.directory.0.join(format!("{name}.starts")));
    (text.unwrap_or_default().lines())
        .filter(|line| line.contains(pattern))
        .count()
}

fn run_command(cluster: &LocalCluster, line: &str) -> Output {
    run_vumara(&cluster.directory.0, line.split_whitespace())
}

#[track_caller]
fn expect_status(cluster: &LocalCluster, line: &str, expected_code: i32) -> String {
    let output = run_command(cluster, line);
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(expected_code), "{line}: {text}");
    text
}

fn format_stage_command(cluster: &LocalCluster, index: usize, name: &str) -> String {
    let config = cluster.get_replica_path(index, "replica.toml");
    format!("upgrade stage --config {} {name}", config.display())
}

/// Stages the program `name` on the replicas `indexes`, and returns its digest.
fn stage_program(
    cluster: &LocalCluster,
    indexes: impl IntoIterator<Item = usize>,
    name: &str,
) -> String {
    let stage = |index| {
        expect_status(
            cluster,
            &(format_stage_command(cluster, index, name) + " --no-wait"),
            0,
        )
    };
    let text = indexes
        .into_iter()
        .map(stage)
        .reduce(|_, last| last)
        .unwrap();
    text.trim()
        .strip_prefix("program_digest=")
        .unwrap()
        .to_owned()
}

/// Prepares a change with `options`, and confirms it as both dispatchers.
fn apply_change(cluster: &LocalCluster, options: &str) -> String {
    _ = fs::remove_file(cluster.directory.0.join("next.change"));
    let text = expect_status(
        cluster,
        &format!("change --cluster . prepare {options} --output next.change"),
        0,
    );
    expect_status(
        cluster,
        "change --cluster . confirm next.change --dispatcher 0",
        4,
    );
    let result = expect_status(
        cluster,
        "change --cluster . confirm next.change --dispatcher 1",
        0,
    );
    assert!(result.contains("is in force"), "{result}");
    text
}

fn get_status(cluster: &LocalCluster, index: usize) -> ReplicaStatus {
    fetch_status(cluster.config.replicas[index].addresses.http, TIMEOUT).unwrap()
}

fn wait_for_upgrade(cluster: &LocalCluster, indexes: impl IntoIterator<Item = usize>, number: u32) {
    for index in indexes {
        cluster.wait_for_status(index, "it is ready after the upgrade", |status| {
            status.is_ready && status.upgrade.number == number
        });
    }
}

#[test]
fn replicas_and_an_observer_upgrade_twice_and_keep_grants_sessions_and_the_audit_log() {
    let mut cluster = start_cluster();
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    let mut train = cluster.connect_train();
    for (number, name) in [(1, "first"), (2, "second")] {
        write_program(&cluster, name, "");
        let text = expect_status(&cluster, &format_stage_command(&cluster, 0, name), 0);
        assert!(
            text.contains(concat!("version=", env!("CARGO_PKG_VERSION"))),
            "{text}"
        );
        let digest = stage_program(&cluster, ALL, name);
        expect_status(&cluster, &format!("upgrade stage --log audit {name}"), 0);
        let text = apply_change(&cluster, &format!("--release {digest}"));
        assert!(
            text.contains(&digest) && !text.contains("excused"),
            "{text}"
        );
        wait_for_upgrade(&cluster, ALL, number);
        assert_eq!(
            count_starts(&cluster, name, "replica --config"),
            REPLICA_COUNT
        );
        wait_until("the observer follows", || {
            count_starts(&cluster, name, "observer") == 1
        });
        let request = vumara_authority::Request::Move {
            path: GRANTED_PATH.into(),
            marks: 0b111,
        };
        let answer = train.send_request(&request, TIMEOUT).unwrap();
        assert_eq!(list_segments(&answer.reply), GRANTED_PATH);
    }
    cluster.wait_for_audit_height(get_status(&cluster, 0).node.final_height);
    let text = expect_status(&cluster, "audit verify --json --cluster .", 0);
    let summary: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(summary["gaps"], serde_json::json!([]), "{text}");

    // The installed program runs the selected one, and every disk has the state.
    for index in ALL {
        cluster.stop_replica(index, Signal::KILL);
    }
    cluster.start_replicas(ALL);
    assert_eq!(
        count_starts(&cluster, "second", "replica --config"),
        2 * REPLICA_COUNT
    );
    cluster.assert_path_is_held();
}
