//! When a replica's process ends, and when a new one may start.

mod support;

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use support::{BINARY, LocalCluster, create_id, run_vumara, wait_until};
use vumara_config::{ClusterConfig, ReplicaKeys};
use vumara_launcher::{
    ChildProcess, PortReservations, build_replica_command, reserve_cluster_addresses,
};
use vumara_protocol::ReplicaId;
use vumara_server::ReplicaConfig;

#[track_caller]
fn expect_status(cluster: &LocalCluster, line: &str, expected: i32) {
    let output = run_vumara(&cluster.directory.0, line.split(' ').chain(["--cluster=."]));
    assert_eq!(output.status.code(), Some(expected), "{line}: {output:?}");
}

fn apply_change(cluster: &LocalCluster, options: &str) {
    expect_status(
        cluster,
        &format!("change prepare {options} --output=a.change"),
        0,
    );
    for (index, expected) in [(0, 4), (1, 0)] {
        let line = format!("change confirm a.change --dispatcher={index} --timeout-s=60");
        expect_status(cluster, &line, expected);
    }
}

fn read_log(cluster: &LocalCluster, index: usize) -> String {
    fs::read_to_string(cluster.get_replica_path(index, "log")).unwrap()
}

/// Returns a stopped cluster, and the public key of `new.key`, which is for replica 0.
fn create_cluster_with_new_key() -> (LocalCluster, String) {
    let cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        // The key's activation takes 2,048 ticks.
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 2_000;
        })
        .unwrap();
    }
    expect_status(
        &cluster,
        "keys renew-replica --replica=0 --output=new.key",
        0,
    );
    let keys = ReplicaKeys::load(&cluster.directory.0.join("new.key")).unwrap();
    (cluster, hex::encode(keys.to_signing_key().public_key().0))
}

fn install_new_key(cluster: &LocalCluster) {
    let key_file = cluster.get_replica_path(0, "replica.key");
    fs::rename(cluster.directory.0.join("new.key"), key_file).unwrap();
}

#[test]
fn five_replicas_replace_the_key_of_one_of_them() {
    let (mut cluster, public_key) = create_cluster_with_new_key();
    cluster.start_replicas(0..5);
    let line = format!("change prepare --replica=0 --public-key={public_key} --output=a.change");
    expect_status(&cluster, &line, 0);
    let confirm = "change confirm a.change --timeout-s=60";
    expect_status(&cluster, &format!("{confirm} --dispatcher=0"), 4);
    let mut command = Command::new(BINARY);
    (command.current_dir(&cluster.directory.0))
        .args(confirm.split(' '))
        .args(["--dispatcher=1", "--cluster=."])
        .stdout(Stdio::null());
    let log_path = cluster.directory.0.join("confirm.log");
    let confirmation = ChildProcess::spawn(command, &log_path, &[]).unwrap();
    assert!(!cluster.wait_for_exit(0).success());
    assert!(read_log(&cluster, 0).contains("start it with the new key file"));
    drop(confirmation);
    install_new_key(&cluster);
    cluster.start_replicas([0]);
    expect_status(&cluster, "change sync --timeout-s=60", 0);
    assert_eq!(
        ClusterConfig::load(&cluster.directory.get_cluster_file())
            .unwrap()
            .number(),
        1
    );
    cluster.grant_path();
}

#[test]
fn a_replica_with_a_new_key_waits_for_its_peers_and_the_change() {
    let (mut cluster, public_key) = create_cluster_with_new_key();
    install_new_key(&cluster);
    cluster.spawn_replica(0);
    wait_until("replica 0 has asked its peers", || {
        !read_log(&cluster, 0).is_empty()
    });
    assert!(read_log(&cluster, 0).contains("waiting for a change"));
    cluster.start_replicas(1..7);
    apply_change(&cluster, &format!("--replica=0 --public-key={public_key}"));
    cluster.wait_for_status(0, "it is ready", |status| status.is_ready);
}

#[test]
fn a_moved_replica_does_not_start_again_on_its_old_listen_address() {
    let mut cluster = LocalCluster::create();
    let old_addresses = cluster.config.replicas[6].addresses;
    ReplicaConfig::edit_file(&cluster.directory, create_id(6), |config| {
        config.listen.peer = Some(old_addresses.peer);
        config.listen.device = Some(old_addresses.device);
        config.listen.follower = Some(old_addresses.follower);
        config.listen.http = Some(old_addresses.http);
    })
    .unwrap();
    cluster.start_replicas(0..7);
    let mut ports = PortReservations::default();
    let address = support::reserve_base_address(&mut ports);
    apply_change(&cluster, &format!("--replica=6 --address={address}"));
    cluster.wait_for_exit(6);
    cluster.spawn_replica(6);
    assert_eq!(cluster.wait_for_exit(6).code(), Some(1));
    let log = read_log(&cluster, 6);
    assert!(log.contains("last-move.toml"), "{log}");
    fs::remove_file(cluster.get_replica_path(6, "data/last-move.toml")).unwrap();
    cluster.start_replicas([6]);
}

#[test]
fn a_backup_from_before_a_move_starts_at_the_new_address() {
    let mut cluster = LocalCluster::start();
    let old_address = cluster.config.replicas[6].addresses.peer;
    let mut ports = PortReservations::default();
    let address = support::reserve_base_address(&mut ports);
    apply_change(&cluster, &format!("--replica=6 --address={address}"));
    cluster.wait_for_exit(6);
    // As on the new machine, the old address cannot be bound.
    let _socket = std::net::UdpSocket::bind(old_address).unwrap();
    fs::remove_dir_all(cluster.get_replica_path(6, "data")).unwrap();
    cluster.config = ClusterConfig::load(&cluster.directory.0).unwrap();
    for index in 0..6 {
        cluster.wait_for_status(index, "it has the link", |it| it.configuration_number == 1);
    }
    cluster.start_replicas([6]);
}

#[test]
fn reopening_a_changed_local_cluster_edits_no_cluster_file() {
    let mut cluster = LocalCluster::start();
    let mut ports = PortReservations::default();
    apply_change(&cluster, "--replica=6 --implementation=relations");
    (0..7).for_each(|index| _ = cluster.stop_replica(index, vumara_launcher::Signal::KILL));
    let config = reserve_cluster_addresses(&cluster.directory, &mut ports).unwrap();
    assert_eq!(config.replicas[6].implementation, "relations");
    for directory in [cluster.directory.0.clone(), cluster.get_replica_path(0, "")] {
        let config = ClusterConfig::load(&directory).unwrap();
        assert_eq!(
            config.initial().replicas[6].implementation,
            cluster.config.replicas[6].implementation
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_failed_replica_exits_with_1_although_its_log_is_blocked_or_full() {
    let cluster = LocalCluster::create();
    fs::remove_file(cluster.get_replica_path(0, "replica.key")).unwrap();
    let (_reader, mut blocked) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    while blocked.write(&[0; 1024]).is_ok() {}
    blocked.set_nonblocking(false).unwrap();
    let full = File::create("/dev/full").unwrap();
    for stderr in [Stdio::from(full), OwnedFd::from(blocked).into()] {
        let config_file = cluster.get_replica_path(0, "replica.toml");
        let mut command = build_replica_command(BINARY.as_ref(), &config_file);
        let mut child = command.stderr(stderr).spawn().unwrap();
        wait_until("the replica exits", || child.try_wait().unwrap().is_some());
        assert_eq!(child.wait().unwrap().code(), Some(1));
    }
}

#[test]
fn replicas_with_unequal_checkpoint_intervals_prune_at_the_median() {
    let mut cluster = LocalCluster::create();
    for (index, interval_ms) in [100, 170, 230, 310, 60_000, 60_000, 60_000]
        .into_iter()
        .enumerate()
    {
        ReplicaConfig::edit_file(&cluster.directory, create_id(index), |config| {
            config.consensus.checkpoint_interval_ms = interval_ms;
        })
        .unwrap();
    }
    (0..7).for_each(|index| cluster.spawn_replica(index));
    let heights = std::cell::RefCell::new(std::collections::BTreeSet::new());
    cluster.wait_for_status(6, "it has had 5 stable checkpoints", |status| {
        heights.borrow_mut().insert(status.node.stable_height);
        heights.borrow().len() > 5
    });
}
