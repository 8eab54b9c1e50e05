//! `vumara replica` and `vumara status` on running clusters.

mod support;

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use support::{LocalCluster, TIMEOUT, assert_refused, run_vumara, wait_until};
use vumara_authority::Layout;
use vumara_client::DispatcherClient;
use vumara_config::read_device_keys;
use vumara_consensus::message::{Request, Response};
use vumara_launcher::Signal;
use vumara_protocol::frame::{PING_FRAME, PONG_FRAME, ReplicaFrame, write_input_frame};
use vumara_protocol::{Claim, DeviceKeys, Digest, Input, InputHeader, Statement, TickStatement};
use vumara_service::follower::FollowerClient;
use vumara_service::{Alarm, ClusterSummary};

fn connect_stream(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn fetch_page(cluster: &LocalCluster, index: usize, path: &str) -> String {
    let mut stream = connect_stream(cluster.config.replicas[index].addresses.http);
    write!(stream, "GET {path} HTTP/1.1\r\nHost: replica\r\n\r\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

#[track_caller]
fn assert_closed(mut stream: TcpStream) {
    let result = stream
        .read_to_end(&mut Vec::new())
        .map_err(|error| error.kind());
    assert!(
        matches!(result, Ok(_) | Err(ErrorKind::ConnectionReset)),
        "{result:?}"
    );
}

fn fetch_summary(cluster: &LocalCluster) -> (ClusterSummary, bool) {
    let output = run_vumara(&cluster.directory.0, ["status", "--cluster", ".", "--json"]);
    (
        serde_json::from_slice(&output.stdout).unwrap(),
        output.status.success(),
    )
}

#[test]
fn a_grant_survives_killing_all_replicas_and_a_graceful_restart() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    for signal in [Signal::KILL, Signal::TERM, Signal::INT] {
        for index in 0..7 {
            assert_eq!(
                cluster.stop_replica(index, signal).success(),
                signal != Signal::KILL
            );
        }
        cluster.start_replicas(0..7);
        cluster.assert_path_is_held();
    }
}

#[test]
fn an_empty_and_a_corrupt_data_directory_are_restored_from_peers() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    cluster.wait_for_status(0, "a checkpoint is stable", |status| {
        status.node.stable_height > 0
    });
    for index in [0, 1] {
        cluster.stop_replica(index, Signal::KILL);
    }
    fs::remove_dir_all(cluster.get_replica_path(0, "data")).unwrap();
    fs::write(cluster.get_replica_path(1, "data/log-manifest"), [0; 64]).unwrap();
    cluster.start_replicas([0, 1]);
    for index in [2, 3] {
        cluster.stop_replica(index, Signal::KILL);
    }
    cluster.assert_path_is_held();
}

#[test]
fn a_replica_remembers_across_restarts_that_its_history_is_lost() {
    let mut cluster = LocalCluster::create();
    fs::remove_dir_all(cluster.get_replica_path(0, "data")).unwrap();
    for _ in 0..2 {
        cluster.spawn_replica(0);
        cluster.wait_for_status(0, "it raises the alarm", |status| {
            status.alarms.contains(&Alarm::HistoryLost)
        });
        cluster.stop_replica(0, Signal::KILL);
    }
}

#[test]
fn a_replica_stops_when_it_cannot_write_its_data_directory() {
    let mut cluster = LocalCluster::start();
    fs::rename(
        cluster.get_replica_path(0, "data"),
        cluster.get_replica_path(0, "moved"),
    )
    .unwrap();
    assert_eq!(cluster.wait_for_exit(0).code(), Some(1));
    assert!(
        fs::read_to_string(cluster.get_replica_path(0, "log"))
            .unwrap()
            .contains("error: ")
    );
    cluster.grant_path();
}

#[test]
fn invalid_frames_cost_only_the_connection_of_their_sender() {
    let cluster = LocalCluster::start();
    let forged_open = [[41, 0, 2].as_slice(), &[0; 40]].concat();
    for addresses in cluster.config.replicas.iter().map(|entry| entry.addresses) {
        let mut valid_stream = connect_stream(addresses.device);
        let outsider = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        for datagram in [&[][..], &[0x40; 100], &[0xc0; 1_200]] {
            outsider.send_to(datagram, addresses.peer).unwrap();
        }
        let cases: [(SocketAddr, &[u8]); 6] = [
            (addresses.device, &[0xff; 8]),
            (addresses.device, &[1, 0, 99]),
            (addresses.device, &forged_open),
            (addresses.follower, &[0xff; 8]),
            (addresses.follower, &[1, 0, 0, 0, 99]),
            (addresses.http, &[0xff; 64]),
        ];
        for (address, bytes) in cases {
            let mut stream = connect_stream(address);
            stream.write_all(bytes).unwrap();
            assert_closed(stream);
        }
        valid_stream.write_all(&PING_FRAME).unwrap();
        let mut hello_and_pong = [0; 34 + PONG_FRAME.len()];
        valid_stream.read_exact(&mut hello_and_pong).unwrap();
        assert!(hello_and_pong.ends_with(&PONG_FRAME));
    }
    cluster.grant_path();
    assert!(fetch_page(&cluster, 0, "/metrics").contains("vumara_device_evictions_total 3\n"));
}

#[test]
fn unauthenticated_connections_are_refused_at_the_limit_and_then_evicted() {
    let mut cluster = LocalCluster::create();
    cluster.spawn_replica(0);
    cluster.wait_for_status(0, "it listens", |_| true);
    let _streams: Vec<_> = (0..100)
        .map(|_| connect_stream(cluster.config.replicas[0].addresses.device))
        .collect();
    wait_until("a connection is refused", || {
        !fetch_page(&cluster, 0, "/metrics").contains("vumara_device_refusals_total 0\n")
    });
    cluster.wait_for_status(0, "it is below the limit again", |status| {
        status.device_connection_count <= 30
    });
    assert!(!fetch_page(&cluster, 0, "/metrics").contains("vumara_device_evictions_total 0\n"));
}

/// Connects to replica 0, and sends an open. Returns `None` if the connection is refused.
fn connect_device(cluster: &LocalCluster, keys: &DeviceKeys) -> Option<TcpStream> {
    const HELLO_FRAME_BYTES: usize = 34;
    let header = InputHeader {
        device: keys.device,
        ..InputHeader::default()
    };
    let mut stream = connect_stream(cluster.config.replicas[0].addresses.device);
    let mut bytes = [0; HELLO_FRAME_BYTES];
    stream.read_exact(&mut bytes).ok()?;
    let Ok(Some(ReplicaFrame::Hello(hello))) = ReplicaFrame::parse(&mut &bytes[..]) else {
        panic!("expected a hello frame, found {bytes:?}");
    };
    let (mut frame, open) = (Vec::new(), Input::new(header, &[]));
    write_input_frame(&mut frame, &open, &keys.keys[0], hello.challenge);
    stream.write_all(&frame).unwrap();
    Some(stream)
}

/// 38 of the 40 slots are in use, and the first connections never send again.
#[test]
fn devices_that_connect_again_displace_their_half_open_connections_at_the_limit() {
    let mut cluster = LocalCluster::create_with_layout(Layout::straight_line(8), 38);
    cluster.spawn_replica(0);
    cluster.wait_for_status(0, "it listens", |_| true);
    let key_file = cluster.directory.get_train_key_file();
    let all_keys = read_device_keys(&key_file, cluster.config.cluster_id).unwrap();
    // This is well before the idle timeout.
    let deadline = Instant::now() + Duration::from_secs(40);
    let connect_train = |keys| loop {
        assert!(Instant::now() < deadline, "the replica refuses a train");
        if let Some(stream) = connect_device(&cluster, keys) {
            break stream;
        }
        std::thread::sleep(Duration::from_millis(20));
    };
    let mut old_streams: Vec<_> = all_keys.iter().map(connect_train).collect();
    // In this order, trains also change between the 2 device threads.
    let new_streams: Vec<_> = all_keys.iter().rev().map(connect_train).collect();
    assert_closed(old_streams.pop().unwrap());
    for mut stream in new_streams {
        stream.write_all(&PING_FRAME).unwrap();
        stream.read_exact(&mut [0]).unwrap();
    }
}

#[test]
fn one_train_cannot_keep_the_connection_limit_filled() {
    let mut cluster = LocalCluster::create();
    cluster.spawn_replica(0);
    cluster.wait_for_status(0, "it listens", |_| true);
    let key_file = cluster.directory.get_train_key_file();
    let keys = &read_device_keys(&key_file, cluster.config.cluster_id).unwrap()[0];
    let connect_train = |_| connect_device(&cluster, keys).unwrap();
    let mut streams: Vec<_> = (0..40).map(connect_train).collect();
    // This is well before the idle timeout.
    streams[0]
        .set_read_timeout(Some(Duration::from_secs(30)))
        .unwrap();
    assert_closed(streams.remove(0));
    // Each of the 2 device threads keeps 4 connections.
    cluster.wait_for_status(0, "only the newest connections remain", |status| {
        status.device_connection_count <= 8
    });
}

#[test]
fn status_and_readiness_follow_the_quorum() {
    let mut cluster = LocalCluster::start();
    wait_until("the margin is 2", || {
        fetch_summary(&cluster).0.fault_margin == 2
    });
    wait_until("the table states that no device has confirmed it", || {
        let output = run_vumara(&cluster.directory.0, ["status", "--cluster=."]);
        String::from_utf8_lossy(&output.stdout).contains("Fault margin: 2 or less")
    });
    wait_until("/readyz succeeds", || {
        fetch_page(&cluster, 0, "/readyz").starts_with("HTTP/1.1 200")
    });
    for index in [5, 6] {
        cluster.stop_replica(index, Signal::KILL);
    }
    wait_until("the margin is 0", || {
        matches!(
            fetch_summary(&cluster),
            (
                ClusterSummary {
                    fault_margin: 0,
                    ..
                },
                true
            )
        )
    });

    cluster.stop_replica(4, Signal::KILL);
    wait_until("no replica is ready", || {
        fetch_summary(&cluster).0.healthy_count == 0
    });
    let output = run_vumara(
        &cluster.directory.0,
        ["status", "--cluster", "cluster.toml"],
    );
    assert_refused(&output, &["below the quorum"]);
    let table = String::from_utf8(output.stdout).unwrap();
    assert_eq!(table.matches("unreachable").count(), 3, "{table}");
    assert!(table.contains("no_quorum"), "{table}");
    assert!(fetch_page(&cluster, 0, "/readyz").starts_with("HTTP/1.1 503"));
    assert!(fetch_page(&cluster, 0, "/livez").starts_with("HTTP/1.1 200"));
    assert!(fetch_page(&cluster, 0, "/").starts_with("HTTP/1.1 404"));
    assert!(fetch_page(&cluster, 0, "/metrics").contains("vumara_alarm{alarm=\"no_quorum\"} 1\n"));
}

/// Only the cluster file of `status` changes, so the replicas stay healthy.
#[test]
fn unusable_device_ports_reduce_the_margin() {
    let cluster = LocalCluster::start();
    let mut other_cluster = LocalCluster::create();
    other_cluster.spawn_replica(0);
    other_cluster.wait_for_status(0, "it listens", |_| true);
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut addresses =
        Vec::from_iter((other_cluster.config.replicas.iter()).map(|it| it.addresses.device));
    addresses[4] = silent_listener.local_addr().unwrap();
    let path = cluster.directory.get_cluster_file();
    for (index, expected_margin) in [2, 2, 1, 0, -1].into_iter().enumerate() {
        let [old, new] = [
            cluster.config.replicas[index].addresses.device,
            addresses[index],
        ]
        .map(|address| format!("\"{address}\""));
        fs::write(
            &path,
            fs::read_to_string(&path).unwrap().replace(&old, &new),
        )
        .unwrap();
        wait_until(&format!("the margin is {expected_margin}"), || {
            let (summary, is_success) = fetch_summary(&cluster);
            assert_eq!(is_success, summary.fault_margin >= 0);
            (
                summary.healthy_count,
                summary.serving_count,
                summary.fault_margin,
            ) == (7, 6 - index, expected_margin)
        });
    }
    let output = run_vumara(&cluster.directory.0, ["status", "--cluster", "."]);
    assert_refused(&output, &["of which devices reach 3"]);
    let table = String::from_utf8(output.stdout).unwrap();
    for (index, cause) in [
        (0, "answered by"),
        (1, "Connection refused"),
        (4, "timed out"),
    ] {
        let expected = format!("Replica {index}: device port {}: {cause}", addresses[index]);
        assert!(table.contains(&expected), "{table}");
    }
}

/// `status` itself reaches every device port.
#[test]
fn a_device_that_reaches_3_replicas_leaves_no_margin() {
    let (cluster, stopped_cluster) = (LocalCluster::start(), LocalCluster::create());
    let mut config = cluster.config.clone();
    for index in 0..4 {
        config.replicas[index].addresses = stopped_cluster.config.replicas[index].addresses;
    }
    let key_file = cluster.directory.get_dispatcher_key_file(0);
    let keys = read_device_keys(&key_file, config.cluster_id)
        .unwrap()
        .remove(0);
    let mut client = DispatcherClient::connect(&(&config).into(), keys, TIMEOUT).unwrap();
    wait_until("the margin is 0", || {
        for _ in 0..10 {
            client.show_configuration(TIMEOUT).unwrap();
        }
        let summary = fetch_summary(&cluster).0;
        (summary.healthy_count, summary.fault_margin) == (7, 0)
            && summary.replicas[..4].iter().all(|it| it.is_missing_inputs)
    });
    drop(client);
    wait_until("the margin is 2", || {
        fetch_summary(&cluster).0.fault_margin == 2
    });
}

#[test]
fn every_metric_in_the_alert_rules_exists() {
    let mut cluster = LocalCluster::create();
    cluster.spawn_replica(0);
    cluster.wait_for_status(0, "it listens", |_| true);
    let metrics = fetch_page(&cluster, 0, "/metrics");
    let words = include_str!("../../../deploy/alerts.yml")
        .split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words
        .filter(|word| word.starts_with("vumara_") && !word.starts_with("vumara_observer_"))
        .collect();
    assert!(metrics.contains(r#"vumara_log_sync_seconds_bucket{le="0.02"}"#));
    assert!(!names.is_empty());
    for name in names {
        assert!(
            metrics
                .lines()
                .any(|line| line.split([' ', '{']).next() == Some(name)),
            "{name} is not in:\n{metrics}"
        );
    }
}

#[test]
fn a_follower_fetches_verifiable_checkpoints_and_batches() {
    let cluster = LocalCluster::start();
    let (address, public_cluster) = (
        cluster.config.replicas[3].addresses.follower,
        cluster.config.to_cluster(),
    );
    let replica = vumara_protocol::ReplicaId::new(3).unwrap();
    let keys = vumara_config::ObserverKeys::load(
        &cluster.directory.get_observer_key_file(),
        public_cluster.id,
    )
    .unwrap();
    let mut follower =
        FollowerClient::connect(address, &public_cluster, replica, &keys, TIMEOUT).unwrap();
    wait_until("a checkpoint and the batches after it are served", || {
        let Response::Checkpoints(votes) = follower.fetch_response(&Request::Checkpoints).unwrap()
        else {
            panic!("wrong response")
        };
        assert!(votes.iter().all(|vote| vote.is_valid(&public_cluster)));
        let Some(parent) = votes.last().map(|vote| vote.checkpoint.batch) else {
            return false;
        };
        let response = follower
            .fetch_response(&Request::FinalBatches {
                first_height: parent.height + 1,
            })
            .unwrap();
        let Response::FinalBatches {
            batches,
            finalization: Some(finalization),
            ..
        } = response
        else {
            return false;
        };
        finalization.verify(&public_cluster).unwrap();
        assert_eq!(
            finalization.statement,
            Statement::Finalize(batches.last().unwrap().id())
        );
        batches[0].parent() == parent
    });
    assert!(
        FollowerClient::connect(
            address,
            &LocalCluster::create().config.to_cluster(),
            replica,
            &keys,
            TIMEOUT
        )
        .is_err()
    );
}

#[test]
fn a_second_process_on_one_data_directory_is_refused() {
    let mut cluster = LocalCluster::create();
    cluster.spawn_replica(0);
    cluster.wait_for_status(0, "it listens", |_| true);
    assert_refused(
        &run_vumara(
            &cluster.directory.0,
            ["replica", "--config", "replica-0/replica.toml"],
        ),
        &["replica-0/data", "locked"],
    );
}

#[test]
fn only_conflicting_votes_of_one_replica_are_a_proof() {
    let cluster = LocalCluster::create();
    let keys =
        vumara_config::ReplicaKeys::load(&cluster.get_replica_path(2, "replica.key")).unwrap();
    let signer = std::sync::Arc::new(keys.to_signing_key());
    let identity = vumara_protocol::Identity {
        cluster: cluster.config.to_cluster(),
        replica: support::create_id(2),
        signer,
    };
    let verify_proof = |tick| {
        let first = TickStatement::sign(&identity, 0, Claim::from_digests([None; 7]));
        let second = TickStatement::sign(
            &identity,
            tick,
            Claim::from_digests([Some(Digest::default()); 7]),
        );
        fs::write(
            cluster.directory.0.join("proof.json"),
            serde_json::json!({"first": first, "second": second}).to_string(),
        )
        .unwrap();
        run_vumara(
            &cluster.directory.0,
            ["status", "--cluster", ".", "--verify-proof", "proof.json"],
        )
    };
    assert!(verify_proof(0).stdout.starts_with(b"Valid: replica 2 "));
    assert_refused(&verify_proof(1), &["proof.json", "do not conflict"]);
    support::convert_to_utf16(&cluster.directory.0.join("proof.json"));
    let arguments = ["status", "--cluster=.", "--verify-proof=proof.json"];
    let output = run_vumara(&cluster.directory.0, arguments);
    assert_refused(&output, &["do not conflict"]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_replica_that_cannot_write_its_log_still_votes_and_reports_broken_links() {
    use std::io::Write;
    let mut cluster = LocalCluster::create();
    // A socket that nobody reads, and whose buffer is full.
    let (_reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 1024]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let config_file = cluster.get_replica_path(0, "replica.toml");
    let mut command =
        vumara_launcher::build_replica_command(support::BINARY.as_ref(), &config_file);
    struct KillOnDrop(std::process::Child);
    impl Drop for KillOnDrop {
        fn drop(&mut self) {
            _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    let child = KillOnDrop(
        command
            .stderr(std::os::fd::OwnedFd::from(writer))
            .spawn()
            .unwrap(),
    );
    cluster.start_replicas(1..5);
    cluster.wait_for_status(0, "it reports the two missing peers", |status| {
        status.is_ready
            && status.alarms.contains(&Alarm::PeerLinkDown)
            && status.disconnected_peers == [5, 6].map(support::create_id)
    });
    let limits = fs::read_to_string(format!("/proc/{}/limits", child.0.id())).unwrap();
    let core_limit = limits
        .lines()
        .find(|line| line.starts_with("Max core"))
        .unwrap();
    assert!(
        core_limit.split_whitespace().skip(4).take(2).eq(["0", "0"]),
        "{core_limit}"
    );
}
