//! `vumara backup` and `vumara restore`, and the addresses that `init` and a move accept.

mod support;

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};

use support::{
    BINARY, LocalCluster, TIMEOUT, assert_refused, copy_directory, install_epoch, run_vumara,
    wait_until,
};
use vumara_config::ObserverKeys;
use vumara_launcher::Signal;
use vumara_server::ReplicaConfig;
use vumara_service::follower::FollowerClient;

fn run_line(directory: &Path, line: &str) -> Output {
    run_vumara(directory, line.split(' '))
}

#[track_caller]
fn expect_success(directory: &Path, line: &str) -> String {
    let output = run_line(directory, line);
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

fn apply_change(directory: &Path, options: &str) {
    expect_success(
        directory,
        &format!("change prepare --cluster . --output a.change {options}"),
    );
    run_line(
        directory,
        "change confirm --cluster . a.change --dispatcher 0",
    );
    expect_success(
        directory,
        "change confirm --cluster . a.change --dispatcher 1",
    );
    fs::remove_file(directory.join("a.change")).unwrap();
}

#[test]
fn a_restored_replica_has_no_old_votes_and_learns_later_changes() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    expect_success(root, "backup replica-6 --output saved");
    copy_directory(&root.join("replica-6/data"), &root.join("old-data"));
    cluster.grant_path();
    apply_change(root, "--add-trains 1");
    assert_refused(
        &run_line(root, "restore saved --output other"),
        &["replica=6 is still running"],
    );
    assert!(!root.join("other").exists());

    cluster.stop_replica(6, Signal::KILL);
    fs::remove_dir_all(root.join("replica-6")).unwrap();
    copy_directory(&root.join("old-data"), &root.join("replica-6/data"));
    let restore = "restore saved --output replica-6";
    assert_refused(&run_line(root, restore), &["could vote twice"]);
    fs::remove_dir_all(root.join("replica-6/data")).unwrap();
    for _ in 0..2 {
        assert!(expect_success(root, restore).contains("fetched 1 later changes"));
    }
    assert!(!root.join("replica-6/data").exists());
    let mode = fs::metadata(root.join("replica-6/replica.key"))
        .unwrap()
        .permissions()
        .mode();
    assert_eq!(mode & 0o777, 0o600);

    cluster.start_replicas([6]);
    let address = cluster.config.replicas[6].addresses.http;
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    let request = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    stream.write_all(request).unwrap();
    let metrics = std::io::read_to_string(stream).unwrap();
    assert!(
        metrics.contains("\nvumara_history_loss_timestamp_seconds 1"),
        "{metrics}"
    );
    (0..2).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    cluster.assert_path_is_held();
}

#[test]
fn a_restored_replica_refuses_an_observer_that_was_revoked_after_the_backup() {
    let mut cluster = LocalCluster::create();
    let (root, replica) = (&cluster.directory.0.clone(), support::create_id(6));
    let list_observers = |cluster: &LocalCluster, index: usize, observers: &[u16]| {
        let edit =
            |it: &mut ReplicaConfig| it.revoked_observers = observers.iter().copied().collect();
        ReplicaConfig::edit_file(&cluster.directory, support::create_id(index), edit).unwrap();
    };
    expect_success(
        root,
        "keys issue --cluster=. --observer=1 --output=second.key",
    );
    let connect_observer = |cluster: &LocalCluster, key_file: &str| {
        let config = &cluster.config;
        let keys = ObserverKeys::load(&root.join(key_file), config.cluster_id).unwrap();
        let address = config.get_replica(replica).addresses.follower;
        FollowerClient::connect(address, &config.to_cluster(), replica, &keys, TIMEOUT)
    };
    let assert_refusal = |cluster: &LocalCluster, expected: &str| {
        let error = connect_observer(cluster, "observer.key")
            .err()
            .expect("observer 0 was admitted");
        assert!(error.to_string().contains(expected), "{error}");
    };
    expect_success(root, "backup replica-6 --output saved");
    cluster.start_replicas(0..7);
    let mut connection = connect_observer(&cluster, "observer.key").unwrap();

    // Replicas 0 and 1 hide the revocation of observer 0, and claim that of observer 1.
    for index in 0..5 {
        cluster.stop_replica(index, Signal::TERM);
        list_observers(&cluster, index, &[u16::from(index < 2)]);
        cluster.start_replicas([index]);
    }
    support::wait_until("replica 6 refuses observer 0", || {
        connect_observer(&cluster, "observer.key")
            .is_err_and(|it| it.to_string().contains("Revoked"))
    });
    assert!(
        connection
            .fetch_response(&vumara_consensus::message::Request::Checkpoints)
            .is_err()
    );

    // From here on no replica's settings list observer 0.
    for index in 0..7 {
        cluster.stop_replica(index, Signal::TERM);
        list_observers(&cluster, index, &[]);
    }
    fs::remove_dir_all(root.join("replica-6")).unwrap();
    expect_success(root, "restore saved --output replica-6 --offline");
    cluster.spawn_replica(6);
    cluster.wait_for_status(6, "it listens", |_| true);
    assert_refusal(&cluster, "CatchingUp");
    cluster.start_replicas(0..6);
    support::wait_until("replica 6 admits observer 1", || {
        connect_observer(&cluster, "second.key").is_ok()
    });
    assert_refusal(&cluster, "Revoked");

    cluster.stop_replica(6, Signal::KILL);
    ReplicaConfig::edit_file(&cluster.directory, replica, |it| {
        it.archive.max_mib = Some(99)
    })
    .unwrap();
    assert_refused(
        &run_line(root, "restore saved --output replica-6 --keep-data"),
        &["replica.toml exists and differs"],
    );
}

#[test]
fn a_backup_with_a_replaced_key_needs_the_new_one() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    expect_success(root, "backup replica-3 --output saved");
    let text = expect_success(
        root,
        "keys renew-replica --cluster . --replica 3 --output new.key",
    );
    let public_key = text.split_once("public_key=").unwrap().1.trim();
    apply_change(root, &format!("--replica 3 --public-key {public_key}"));
    cluster.wait_for_exit(3);
    fs::remove_dir_all(root.join("replica-3")).unwrap();
    let restore = "restore saved --output replica-3";
    assert_refused(&run_line(root, restore), &[public_key, "--key"]);
    expect_success(root, &format!("{restore} --key new.key"));
    cluster.start_replicas([3]);
}

#[test]
fn a_backup_from_before_an_upgrade_needs_the_new_program() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    expect_success(root, "backup replica-6 --output saved");
    cluster.stop_replica(6, Signal::KILL);
    fs::remove_dir_all(root.join("replica-6")).unwrap();
    // Bytes after the end of a program change only its digest.
    fs::copy(BINARY, root.join("next")).unwrap();
    let next = fs::File::options().append(true).open(root.join("next"));
    next.unwrap().write_all(b"next").unwrap();
    let stage = |index| format!("upgrade stage --config replica-{index}/replica.toml next");
    let outputs = Vec::from_iter((0..6).map(|index| expect_success(root, &stage(index))));
    let digest = &outputs[0]["program_digest=".len()..][..64];
    apply_change(root, &format!("--release {digest} --excuse 6"));

    let restore = "restore saved --output replica-6";
    assert_refused(&run_line(root, restore), &[digest]);
    let mut command = Command::new(root.join("next"));
    let status = command.args(restore.split(' ')).current_dir(root).status();
    assert!(status.unwrap().success());
    cluster.start_replicas([6]);
}

#[test]
fn a_backup_from_before_a_recovery_needs_the_new_files_unless_it_is_an_observers() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    fs::create_dir(root.join("observer")).unwrap();
    for name in [
        "cluster.toml",
        "layout.bin",
        "genesis.snapshot",
        "observer.key",
    ] {
        fs::copy(root.join(name), root.join("observer").join(name)).unwrap();
    }
    for (directory, name) in [("replica-6", "replica"), (".", "keys"), ("observer", "log")] {
        expect_success(root, &format!("backup {directory} --output saved-{name}"));
    }
    cluster.grant_path();
    (0..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    let survivors = Vec::from_iter((0..7).map(|index| format!("replica-{index}/data")));
    expect_success(
        root,
        &format!(
            "recover --cluster . --output epoch-1 {}",
            survivors.join(" ")
        ),
    );
    install_epoch(root, "epoch-1");
    cluster.start_replicas(0..6);
    fs::rename(root.join("replica-6"), root.join("lost")).unwrap();

    let restore = "restore saved-replica --output replica-6";
    for line in [restore, "restore saved-keys --output keys"] {
        assert_refused(&run_line(root, line), &["has begun epoch=1"]);
    }
    expect_success(root, "restore saved-log --output log");
    expect_success(root, "restore saved-keys --output keys --cluster replica-0");
    let restore = format!("{restore} --cluster replica-0");
    assert_refused(&run_line(root, &restore), &["--key"]);
    let restore = format!("{restore} --key lost/replica.key");
    // A later release's recovery writes a genesis that this program cannot start from.
    let genesis_file = root.join("replica-0/genesis.snapshot");
    let genesis = fs::read(&genesis_file).unwrap();
    fs::write(&genesis_file, [&[200], &genesis[1..]].concat()).unwrap();
    assert_refused(&run_line(root, &restore), &["state_version=200"]);
    fs::write(&genesis_file, genesis).unwrap();
    expect_success(root, &restore);
    cluster.start_replicas([6]);
}

#[test]
fn an_update_keeps_the_public_files_of_an_earlier_epoch() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    cluster.grant_path();
    let names = ["cluster.toml", "layout.bin", "genesis.snapshot"];
    let read_files = |path: &Path| names.map(|name| fs::read(path.join(name)).unwrap());
    let expected = read_files(root);
    expect_success(root, "backup . --output updated");
    (0..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    let survivors = Vec::from_iter((0..7).map(|index| format!("replica-{index}/data")));
    let line = format!(
        "recover --cluster . --output epoch-1 {}",
        survivors.join(" ")
    );
    fs::create_dir_all(root.join("epoch-1/.init-interrupted")).unwrap();
    assert_refused(
        &run_line(root, &line),
        &["nothing in it is signed: delete it"],
    );
    fs::remove_dir_all(root.join("epoch-1")).unwrap();
    assert!(expect_success(root, &line).contains("unless a replica has run since"));
    assert_refused(&run_line(root, &line), &["recover sign"]);
    expect_success(
        root,
        "recover sign --recovery-key recovery-0.key --recovery-key recovery-1.key epoch-1",
    );
    install_epoch(root, "epoch-1");

    expect_success(root, "backup . --output new");
    fs::remove_dir_all(root.join("before-epoch-1")).unwrap();
    expect_success(root, "backup . --output updated");
    for name in ["new", "updated"] {
        expect_success(
            root,
            &format!("restore {name} --output {name}-copy --offline"),
        );
        assert!(read_files(&root.join(format!("{name}-copy/before-epoch-1"))) == expected);
    }
}

#[test]
fn the_log_of_a_running_observer_survives_its_loss_and_a_later_backup() {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    let observer = cluster.start_observer();
    cluster.grant_path();
    cluster.wait_for_audit_height(3);
    expect_success(root, "backup . --output saved");
    drop(observer);
    wait_until("the log is deleted", || {
        fs::remove_dir_all(root.join("audit")).is_ok()
    });
    expect_success(root, "backup . --output saved");
    expect_success(root, "restore saved --output restored");
    let names = list_names(&root.join("restored"));
    for name in ["audit", "observer.key", "provisioning.key", "cluster.toml"] {
        assert!(names.iter().any(|it| it == name), "{names:?}");
    }
    let is_foreign = |name: &String| name == "devices" || name.starts_with("recovery-");
    assert!(!names.iter().any(is_foreign), "{names:?}");
    let summary = expect_success(root, "audit verify --json --cluster restored");
    let summary: serde_json::Value = serde_json::from_str(&summary).unwrap();
    assert!(summary["last_batch"]["height"].as_u64() >= Some(3));
}

#[test]
fn damaged_foreign_and_unconfirmed_backups_are_refused() {
    let cluster = LocalCluster::create();
    let root = &cluster.directory.0;
    expect_success(root, "backup replica-0 --output saved");
    for (line, expected) in [
        (
            "backup replica-1 --output saved",
            "is a backup of replica=0",
        ),
        ("backup . --output saved", "is a backup of replica=0"),
        (
            "backup replica-0 --output replica-1",
            "missing, empty or an earlier backup",
        ),
        (
            "restore saved --output restored",
            "replica_count=0 confirm epoch=0",
        ),
        (
            "restore saved --output replica-1 --offline --keep-data",
            "differs from the backup",
        ),
    ] {
        assert_refused(&run_line(root, line), &[expected]);
    }
    // Only root can give a directory away.
    fs::create_dir(root.join("foreign")).unwrap();
    if std::os::unix::fs::chown(root.join("foreign"), Some(54_321), None).is_ok() {
        let output = run_line(root, "restore saved --output foreign --offline");
        assert_refused(&output, &["belongs to uid=54321"]);
        let output = run_line(root, "backup foreign --output other");
        assert_refused(&output, &["has uid=54321: run this command as that user"]);
    }
    fs::remove_file(root.join("replica-0/replica.key")).unwrap();
    assert_refused(
        &run_line(root, "backup replica-0 --output saved"),
        &["replica.key"],
    );
    expect_success(
        root,
        "restore saved --output replica-0 --offline --keep-data",
    );

    let (restore, index_file) = (
        "restore saved --output restored --offline",
        root.join("saved/backup.toml"),
    );
    let index = fs::read_to_string(&index_file).unwrap();
    fs::write(&index_file, index.replace("layout.bin", "../layout.bin")).unwrap();
    assert_refused(&run_line(root, restore), &["without `..`"]);
    fs::write(&index_file, index).unwrap();
    let object = list_names(&root.join("saved/objects")).remove(0);
    fs::write(root.join("saved/objects").join(object), "damaged").unwrap();
    assert_refused(&run_line(root, restore), &["is damaged"]);
    assert!(!root.join("restored").exists());
    expect_success(root, "backup replica-0 --output saved");
    expect_success(root, restore);
}

/// These commands open no connection.
#[test]
fn unreachable_addresses_are_refused_and_a_move_keeps_http_exposed() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let others = Vec::from_iter((1..7).map(|index| format!("192.0.2.{index}:7400"))).join(",");
    let init = |first: &str| {
        format!("init --sensor-count 100 --expose-http --addresses {first}:7400,{others}")
    };
    assert_refused(
        &run_line(root, &init("127.0.1.1")),
        &["loopback address 127.0.1.1"],
    );
    for address in ["224.0.0.1", "255.255.255.255", "[fe80::1]"] {
        assert_refused(&run_line(root, &init(address)), &["cannot dial"]);
    }
    expect_success(root, &init("192.0.2.7"));
    let prepare = "change prepare --output move.change --replica 6 --address";
    assert_refused(
        &run_line(root, &format!("{prepare} 127.0.0.1:7400")),
        &["loopback"],
    );
    expect_success(root, &format!("{prepare} 192.0.2.9:7400"));
    let change = vumara_config::read_change_file(&root.join("move.change")).unwrap();
    let addresses = change.amendment.replica.unwrap().addresses.unwrap();
    assert_eq!(addresses.http.to_string(), "192.0.2.9:7403");
}
