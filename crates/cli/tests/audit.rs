//! `vumara observer` and `vumara audit` on replica processes.

mod support;

use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;
use support::{
    BINARY, GRANTED_PATH, LocalCluster, TIMEOUT, assert_refused, run_vumara, wait_until,
};
use vumara_authority::{Layout, Request};
use vumara_execution::Implementation;
use vumara_launcher::{ChildProcess, Signal};
use vumara_protocol::{Answer, AnswerCertificate, ReplicaId};

fn start_observer(cluster: &LocalCluster) -> ChildProcess {
    let mut command = Command::new(BINARY);
    command
        .args(["observer", "--listen=127.0.0.1:0", "--cluster"])
        .arg(&cluster.directory.0)
        .stdout(Stdio::null());
    ChildProcess::spawn(command, &cluster.directory.0.join("observer.log"), &[]).unwrap()
}

fn run_audit(cluster: &LocalCluster, arguments: &[&str]) -> std::process::Output {
    run_vumara(
        &cluster.directory.0,
        [&["audit"], arguments, &["--cluster=."]].concat(),
    )
}

fn collect_lines<T: serde::de::DeserializeOwned>(
    cluster: &LocalCluster,
    arguments: &[&str],
) -> Vec<T> {
    let output = run_audit(cluster, arguments);
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn wait_for_height(cluster: &LocalCluster, height: u64) {
    wait_until("the audit log reaches the height", || {
        let output = run_audit(cluster, &["verify", "--json"]);
        let summary: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        summary["last_batch"]["height"].as_u64() >= Some(height)
    });
}

/// Alternately releases and requests the last 2 blocks of the granted path, and ends with the release.
fn collect_certificates(cluster: &LocalCluster) -> Vec<AnswerCertificate> {
    cluster.grant_path();
    let mut train = cluster.connect_train();
    let send_request = |length: usize| {
        let request = Request::Move {
            path: GRANTED_PATH[..length].into(),
            marks: 0b111,
        };
        train.send_request(&request, TIMEOUT).unwrap().certificate
    };
    [3, 2, 3, 1, 3, 1].map(send_request).into()
}

#[test]
fn every_implementation_replays_the_answers_that_the_train_received() {
    let mut cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        // The replicas retain one interval, which must outlast the observer's restart.
        vumara_server::ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.checkpoint_interval_ms = 20_000
        })
        .unwrap();
    }
    let observer = start_observer(&cluster);
    cluster.start_replicas(0..7);
    let mut certificates = collect_certificates(&cluster);
    wait_for_height(&cluster, certificates[5].answer.height);
    drop(observer);
    cluster.stop_replica(0, Signal::KILL);
    certificates.extend(collect_certificates(&cluster));
    let mut observer = start_observer(&cluster);
    wait_for_height(&cluster, certificates[11].answer.height + 1);
    observer.send_signal(Signal::TERM);
    wait_until("the observer exits", || observer.poll_exit().is_some());
    assert!(observer.poll_exit().unwrap().success());
    (1..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));

    let replays = Implementation::list_all()
        .into_iter()
        .map(|implementation| {
            let option = format!("--implementation={}", implementation.name());
            collect_lines::<Value>(&cluster, &["verify", "--json", &option]);
            collect_lines::<Answer>(&cluster, &["replay", &option])
        });
    let replays: Vec<_> = replays.collect();
    assert_eq!(replays.len(), 4);
    assert!(replays.iter().all(|answers| *answers == replays[0]));
    for certificate in &certificates {
        assert!(replays[0].contains(&certificate.answer), "{certificate:?}");
    }

    let name = Layout::straight_line(8)
        .block_name(vumara_authority::BlockId(1))
        .to_owned();
    let [held_ms, released_ms] =
        [6, 11].map(|index| certificates[index].answer.batch_time_ms.to_string());
    for (time, expected) in [
        (&held_ms, "was held by train 0"),
        (&released_ms, "was held by no train"),
    ] {
        let output = run_audit(&cluster, &["holder", "--block", &name, "--at", time]);
        assert!(
            String::from_utf8_lossy(&output.stdout).contains(expected),
            "{output:?}"
        );
    }
    let events: Vec<Value> = collect_lines(&cluster, &["export", "--train=0", "--from", &held_ms]);
    assert!(events.iter().any(|event| event["released"][0] == *name));
    assert_refused(
        &run_audit(&cluster, &["export", "--train=2"]),
        &["train_count=2"],
    );
    assert_refused(
        &run_audit(&cluster, &["holder", "--block=absent"]),
        &["\"absent\""],
    );

    let write_certificates = |certificates: &[AnswerCertificate]| {
        let lines = certificates
            .iter()
            .map(|certificate| serde_json::to_string(certificate).unwrap() + "\r\n\r\n");
        fs::write(
            cluster.directory.0.join("train.json"),
            format!("\u{feff}{}", String::from_iter(lines)),
        )
        .unwrap();
    };
    write_certificates(&certificates);
    let descriptions: Vec<Value> = collect_lines(&cluster, &["verify-certificate", "train.json"]);
    assert_eq!(descriptions.len(), 12);
    assert_eq!(descriptions[0]["reply"]["authority"][2]["segment"], 4);
    certificates[3].answer.batch_time_ms += 1;
    write_certificates(&certificates);
    assert_refused(
        &run_audit(&cluster, &["verify-certificate", "train.json"]),
        &["index=3", "does not verify"],
    );

    let segment = fs::read_dir(cluster.directory.0.join("audit"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut bytes = fs::read(&segment).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    fs::write(&segment, bytes).unwrap();
    assert_refused(
        &run_audit(&cluster, &["verify"]),
        &[segment.file_name().unwrap().to_str().unwrap()],
    );
}

#[test]
fn reports_the_batches_that_were_pruned_while_the_observer_was_down() {
    let cluster = LocalCluster::start();
    let observer = start_observer(&cluster);
    wait_for_height(&cluster, 1);
    drop(observer);
    let summary: Vec<Value> = collect_lines(&cluster, &["verify", "--json", "--allow-gaps"]);
    let mut height = summary[0]["last_batch"]["height"].as_u64().unwrap();
    // Each replica retains the batches since its previous stable checkpoint.
    for _ in 0..3 {
        for index in 0..7 {
            cluster.wait_for_status(index, "a checkpoint is stable", |status| {
                status.node.stable_height > height
            });
        }
        height = vumara_server::fetch_status(cluster.config.replicas[0].addresses.http, TIMEOUT)
            .unwrap()
            .node
            .final_height;
    }
    let _observer = start_observer(&cluster);
    wait_for_height(&cluster, height);
    assert_refused(
        &run_audit(&cluster, &["verify"]),
        &["authentic, but has gap_count="],
    );
    let summary: Vec<Value> = collect_lines(&cluster, &["verify", "--json", "--allow-gaps"]);
    assert!(summary[0]["gaps"][0]["first_height"].is_u64());
}
