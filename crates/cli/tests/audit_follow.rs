//! `vumara audit export --follow` beside a running observer.

#[path = "support/follower.rs"]
mod follower;
mod support;

use std::io::{BufRead, BufReader};
use std::process::Command;

use follower::Follower;
use serde_json::{Value, json};
use support::{BINARY, GRANTED_PATH, LocalCluster, TIMEOUT, run_vumara, wait_until};
use vumara_authority::Request;
use vumara_launcher::ChildProcess;

/// Returns the lines of `kinds`, without the fields that all lines have.
fn select_changes(lines: &[Value], kinds: &[&str]) -> Vec<Value> {
    let mut changes = Vec::from_iter(
        lines
            .iter()
            .filter(|it| kinds.iter().any(|kind| it["kind"] == *kind))
            .cloned(),
    );
    for change in changes.iter_mut().map(|it| it.as_object_mut().unwrap()) {
        assert_eq!(change.remove("version"), Some(json!(1)));
        for field in ["epoch", "height", "time"] {
            assert!(change.remove(field).is_some(), "field={field}");
        }
    }
    changes
}

#[test]
fn follower_prints_each_change_once_and_resumes_from_a_height() {
    const KINDS: [&str; 5] = ["reset", "grant", "release", "imposed", "lifted"];
    let cluster = LocalCluster::start();
    let observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    let follower = Follower::start(&cluster, &[]);
    follower.wait_for_progress(1);
    cluster.grant_path();
    let mut train = cluster.connect_train();
    let mut send_move = |length: usize| {
        let (path, marks) = (GRANTED_PATH[..length].into(), 0);
        let answer = train.send_request(&Request::Move { path, marks }, TIMEOUT);
        answer.unwrap().certificate.answer.height
    };
    let granted_height = send_move(3);
    follower.wait_for_progress(granted_height);
    drop(observer);
    for arguments in [
        &["close", "B5", "--id=4"][..],
        &["close", "B6", "--id=5"],
        &["lift", "4"],
    ] {
        let output = run_vumara(
            &cluster.directory.0,
            [&["dispatch", "--cluster=."], arguments].concat(),
        );
        assert!(
            output.stderr.is_empty() || output.status.success(),
            "{output:?}"
        );
    }
    let released_height = send_move(1);
    let _observer = cluster.start_observer();

    let lines = follower.wait_for_progress(released_height);
    let impose = |id, block| json!({"kind": "imposed", "id": id, "restriction": "closure", "blocks": [block]});
    let expected = [
        json!({"kind": "reset"}),
        json!({"kind": "grant", "train": 0, "blocks": ["B0"]}),
        json!({"kind": "grant", "train": 0, "blocks": ["B1", "B2"]}),
        impose(4, "B5"),
        impose(5, "B6"),
        json!({"kind": "lifted", "id": 4}),
        json!({"kind": "release", "train": 0, "blocks": ["B1", "B2"]}),
    ];
    assert_eq!(select_changes(&lines, &KINDS), expected);
    let occupancies = select_changes(&lines, &["occupancy"]);
    let occupied = json!({"kind": "occupancy", "block": "B0", "state": "occupied"});
    assert_eq!(occupancies.iter().filter(|it| **it == occupied).count(), 1);

    let resumed = Follower::start(&cluster, &[format!("--from-height={}", granted_height + 1)]);
    let lines = resumed.wait_for_progress(released_height);
    assert_eq!(select_changes(&lines, &KINDS), expected[3..]);

    let lines = Follower::start(&cluster, &[]).wait_for_progress(released_height);
    let state = [expected[0].clone(), impose(5, "B6"), expected[1].clone()];
    assert_eq!(select_changes(&lines, &KINDS), state);
    assert!(select_changes(&lines, &["occupancy"]).contains(&occupied));
}

#[test]
fn follower_of_a_stopped_observer_exits_when_its_reader_closes_the_pipe() {
    let cluster = LocalCluster::start();
    let observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    drop(observer);
    let (reader, writer) = std::io::pipe().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["audit", "export", "--follow", "--cluster"]);
    command.arg(&cluster.directory.0).stdout(writer);
    let log_path = cluster.directory.0.join("follower.log");
    let mut follower = ChildProcess::spawn(command, &log_path, &[]).unwrap();
    assert!((BufReader::new(reader).lines()).any(|line| line.unwrap().contains("progress")));
    wait_until("the follower exits", || follower.poll_exit().is_some());
}

#[test]
fn follower_says_that_it_waits_for_a_height_beyond_the_log() {
    let cluster = LocalCluster::start();
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    let mut command = Command::new(BINARY);
    command.args(["audit", "export", "--follow", "--from-height=99999999"]);
    command.arg("--cluster").arg(&cluster.directory.0);
    let log_path = cluster.directory.0.join("follower.log");
    let follower = ChildProcess::spawn(command, &log_path, &[]).unwrap();
    wait_until("the follower says that it waits", || {
        (follower.read_log_tail()).contains("until it reaches --from-height=99999999")
    });
}
