//! `vumara observer` and `vumara audit` on replica processes.

#[path = "support/follower.rs"]
mod follower;
mod support;

use std::fs;
use std::net::TcpStream;

use follower::Follower;
use serde_json::Value;
use support::{GRANTED_PATH, LocalCluster, TIMEOUT, assert_refused, run_vumara, wait_until};
use vumara_authority::{Layout, Request};
use vumara_config::{ClusterConfig, ObserverKeys, Visibility, write_toml};
use vumara_execution::Implementation;
use vumara_launcher::Signal;
use vumara_observer::log::{SegmentReader, list_segments};
use vumara_protocol::{Answer, AnswerCertificate, ReplicaId, SigningKey};
use vumara_service::Alarm;
use vumara_service::follower::FollowerClient;

fn run_audit(cluster: &LocalCluster, arguments: &[&str]) -> std::process::Output {
    run_vumara(
        &cluster.directory.0,
        [&["audit"], arguments, &["--cluster=."]].concat(),
    )
}

/// Returns whether the labels of 2 batches that are at most 160 ticks apart differ by over 2 s.
fn has_stall(cluster: &LocalCluster) -> bool {
    let mut batches = Vec::new();
    for file in list_segments(&cluster.directory.0.join("audit")).unwrap() {
        let (mut reader, _) = SegmentReader::open(&file, &cluster.config).unwrap();
        while let Some(run) = reader.read_run().unwrap() {
            batches.extend(run.batches.iter().map(|batch| batch.id()));
        }
    }
    batches.iter().any(|first| {
        (batches
            .iter()
            .filter(|it| it.tick.abs_diff(first.tick) <= 160))
        .any(|it| it.time_ms > first.time_ms + 2_000)
    })
}

/// A busy machine can stall the replicas or the observer for seconds, and a time within that names
/// no batch. A refusal counts only if the log shows its cause.
fn is_refused_for_pause(cluster: &LocalCluster, output: &std::process::Output) -> bool {
    let message = String::from_utf8_lossy(&output.stderr);
    let has_dispute = || {
        let summary: Vec<Value> = collect_lines(cluster, &["verify", "--json"]);
        summary[0]["disputed_labels"][0].is_object()
    };
    (message.contains("ordering paused") && has_stall(cluster))
        || (message.contains("the clocks were wrong") && has_dispute())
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
    let observer = cluster.start_observer();
    cluster.start_replicas(0..7);
    let mut certificates = collect_certificates(&cluster);
    cluster.wait_for_audit_height(certificates[5].answer.height);
    drop(observer);
    cluster.stop_replica(0, Signal::KILL);
    certificates.extend(collect_certificates(&cluster));
    let mut observer = cluster.start_observer();
    cluster.wait_for_audit_height(certificates[11].answer.height + 1);
    let name = Layout::straight_line(8)
        .block_name(vumara_authority::BlockId(1))
        .to_owned();
    let [held, released] = [6, 11].map(|index| &certificates[index].answer);
    wait_until("the log has passed the ticks that were open then", || {
        let time = format!("--at={}", released.batch_time_ms);
        let output = run_audit(&cluster, &["holder", "--block", &name, &time]);
        output.status.success() || is_refused_for_pause(&cluster, &output)
    });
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

    let run_query = |arguments: &[&str], [time, height]: [&str; 2], answer: &Answer| {
        let run_at = |position: String| run_audit(&cluster, &[arguments, &[&position]].concat());
        let mut output = run_at(format!("{time}={}", answer.batch_time_ms));
        if is_refused_for_pause(&cluster, &output) {
            output = run_at(format!("{height}={}", answer.height));
        }
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for (answer, expected) in [
        (held, "was held by train 0"),
        (released, "was held by no train"),
    ] {
        let text = run_query(&["holder", "--block", &name], ["--at", "--height"], answer);
        assert!(text.contains(expected), "{text}");
    }
    let text = run_query(&["export", "--train=0"], ["--from", "--from-height"], held);
    let events =
        Vec::from_iter((text.lines()).map(|it| serde_json::from_str::<Value>(it).unwrap()));
    assert!(events.iter().any(|event| event["released"][0] == *name));
    assert_refused(
        &run_audit(&cluster, &["export", "--to=2200-01-01T00:00:00Z"]),
        &["incomplete", "ends with height"],
    );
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
        .map(|entry| entry.unwrap().path())
        .find(|path| {
            path.extension()
                .is_some_and(|extension| extension == "audit")
        })
        .unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    fs::write(&segment, bytes).unwrap();
    assert_refused(
        &run_audit(&cluster, &["verify"]),
        &[segment.file_name().unwrap().to_str().unwrap()],
    );
}

/// Runs an observer, stops it until every replica has pruned its next batch, and runs it again.
fn interrupt_observer(cluster: &LocalCluster) {
    let observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    drop(observer);
    let summary: Vec<Value> = collect_lines(cluster, &["verify", "--json", "--allow-gaps"]);
    let height = wait_for_pruning(
        cluster,
        summary[0]["last_batch"]["height"].as_u64().unwrap(),
    );
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(height);
}

/// Waits until no replica needs the batch after `height` for its peers. Returns the final height.
fn wait_for_pruning(cluster: &LocalCluster, mut height: u64) -> u64 {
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
    height
}

#[test]
fn fills_from_the_archives_what_was_pruned_while_the_observer_was_down() {
    let cluster = LocalCluster::start();
    interrupt_observer(&cluster);
    let summary: Vec<Value> = collect_lines(&cluster, &["verify", "--json"]);
    assert_eq!(
        summary[0]["batch_count"],
        summary[0]["last_batch"]["height"]
    );
}

#[test]
fn a_slow_archive_loses_no_batch_to_pruning_or_to_a_restart() {
    for is_restarted in [false, true] {
        let mut cluster = LocalCluster::create();
        // The archive thread blocks while it opens a FIFO.
        let fifo_paths = Vec::from_iter((0..7).map(|index| {
            let directory = cluster.get_replica_path(index, "data/archive");
            fs::create_dir(&directory).unwrap();
            directory.join("0000000000-00000000000000000001.batches")
        }));
        let status = std::process::Command::new("mkfifo")
            .args(&fifo_paths)
            .status();
        assert!(status.unwrap().success());
        cluster.start_replicas(0..7);
        let height = wait_for_pruning(&cluster, 1);
        if is_restarted {
            (0..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
            (fifo_paths.iter()).for_each(|path| fs::remove_file(path).unwrap());
            cluster.start_replicas(0..7);
        } else {
            (fifo_paths.iter()).for_each(|path| drop(fs::File::create(path).unwrap()));
        }
        let _observer = cluster.start_observer();
        cluster.wait_for_audit_height(height);
        let summary: Vec<Value> = collect_lines(&cluster, &["verify", "--json"]);
        assert_eq!(
            summary[0]["batch_count"], summary[0]["last_batch"]["height"],
            "is_restarted={is_restarted}"
        );
    }
}

#[test]
fn ordering_continues_without_an_archive_and_the_gap_is_reported() {
    let mut cluster = LocalCluster::create();
    for index in 0..7 {
        fs::write(
            cluster.get_replica_path(index, "data/archive"),
            "not a directory",
        )
        .unwrap();
    }
    cluster.start_replicas(0..7);
    cluster.wait_for_status(0, "the alarm is raised", |status| {
        status.alarms.contains(&Alarm::ArchiveFailed)
    });
    interrupt_observer(&cluster);
    assert_refused(&run_audit(&cluster, &["verify"]), &["lacks heights"]);
    let summary: Vec<Value> = collect_lines(&cluster, &["verify", "--json", "--allow-gaps"]);
    let gap = &summary[0]["gaps"][0];
    let bounds = [
        format!("--from-height={}", gap["first_height"]),
        format!("--to-height={}", gap["last_height"]),
    ];
    for command in ["export", "replay"] {
        assert_refused(
            &run_audit(&cluster, &[command, &bounds[0], &bounds[1]]),
            &["lacks heights"],
        );
    }
    let last_height = gap["last_height"].as_u64().unwrap();
    let follower = Follower::start(&cluster, &bounds[..1]);
    let first_line = &follower.wait_for_progress(last_height)[0];
    assert_eq!(first_line["kind"], "reset");
    assert_eq!(first_line["height"], last_height);
}

#[test]
fn only_issued_keys_are_admitted_and_keyless_connections_lock_nobody_out() {
    let mut cluster = LocalCluster::create();
    vumara_server::ReplicaConfig::edit_file(&cluster.directory, ReplicaId::FIRST, |config| {
        config.revoked_observers = [0].into()
    })
    .unwrap();
    cluster.start_replicas(0..5);
    let output = run_vumara(
        &cluster.directory.0,
        [
            "keys",
            "issue",
            "--cluster=.",
            "--observer=1",
            "--output=second.key",
        ],
    );
    assert!(output.status.success(), "{output:?}");
    let [first, second] = ["observer.key", "second.key"].map(|name| {
        ObserverKeys::load(&cluster.directory.0.join(name), cluster.config.cluster_id).unwrap()
    });
    let address = cluster.config.replicas[0].addresses.follower;
    let _keyless: Vec<_> = (0..100)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    let connect = |observer, key| {
        let keys = ObserverKeys {
            observer,
            keys: [key; _],
            ..first.clone()
        };
        FollowerClient::connect(
            address,
            &cluster.config.to_cluster(),
            vumara_protocol::ReplicaId::FIRST,
            &keys,
            TIMEOUT,
        )
    };
    let _admitted = [(); 4].map(|()| connect(1, second.keys[0]).unwrap());
    for (observer, key, expected) in [
        (0, first.keys[0], "Revoked"),
        (2, second.keys[0], "InvalidKey"),
        (1, second.keys[1], "InvalidKey"),
        (1, second.keys[0], "TooManyConnections"),
    ] {
        let error = connect(observer, key).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn an_edited_public_key_is_refused_and_public_files_are_separate_copies() {
    let cluster = LocalCluster::create();
    let observer = cluster.start_observer();
    wait_until("the observer has opened its log", || {
        cluster
            .directory
            .0
            .join("audit/public-keys-0.toml")
            .exists()
    });
    drop(observer);
    // Damage is repaired, and the keys are then pinned again.
    let data_directory = cluster.get_replica_path(0, "data");
    let pin_path = data_directory.join("public-keys-0.toml");
    let original = fs::read(&pin_path).unwrap();
    for index in 0..original.len() {
        let mut damaged = original.clone();
        damaged[index] ^= 1;
        fs::write(&pin_path, damaged).unwrap();
        cluster.config.pin_public_keys(&data_directory).unwrap();
    }
    let mut edited = cluster.config.clone();
    edited.replicas[3].public_key = SigningKey::from_seed([3; 32]).public_key();
    for path in [
        cluster.directory.get_cluster_file(),
        cluster.get_replica_path(0, "cluster.toml"),
    ] {
        fs::remove_file(&path).unwrap();
        write_toml(&path, Visibility::Public, &edited).unwrap();
    }
    for arguments in [
        ["replica", "--config", "replica-0/replica.toml"],
        ["observer", "--cluster=.", "--listen=127.0.0.1:0"],
    ] {
        assert_refused(
            &run_vumara(&cluster.directory.0, arguments),
            &["replicas[3].public_key=", "must not be edited"],
        );
    }
    fs::write(cluster.directory.0.join("genesis.snapshot"), "overwritten").unwrap();
    let copy = ClusterConfig::load(&cluster.get_replica_path(1, "cluster.toml")).unwrap();
    copy.load_genesis().unwrap();
}
