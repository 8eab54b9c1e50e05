//! The commands of docs/reconfiguration.md on replica processes.

mod support;

use std::fs;
use std::process::Output;
use std::time::Duration;

use support::{
    BLOCK_COUNT, GRANTED_PATH, LocalCluster, TIMEOUT, assert_refused, copy_directory,
    list_segments, run_vumara, wait_until,
};
use vumara_authority::{
    Layout, Outcome, Request, RequestRefusal, SegmentId, SensorState, TrainReply,
};
use vumara_client::{ClientError, SensorClient, ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_launcher::{PortReservations, Signal};
use vumara_layout::{LayoutBuilder, Point};
use vumara_protocol::{AnswerCertificate, DeviceKeys};

const MANUAL: &str = include_str!("../../../docs/reconfiguration.md");

/// Returns the command lines in the section with `heading`.
fn list_commands<const COUNT: usize>(heading: &str) -> [&'static str; COUNT] {
    let section = MANUAL.split("\n## ").find(|it| it.starts_with(heading));
    let lines = section
        .unwrap()
        .lines()
        .filter(|line| line.starts_with("vumara "));
    lines.collect::<Vec<_>>().try_into().unwrap()
}

fn run_line(cluster: &LocalCluster, line: &str) -> Output {
    run_vumara(
        &cluster.directory.0,
        line.split(' ').skip(1).chain(["--cluster=."]),
    )
}

#[track_caller]
fn expect_status(cluster: &LocalCluster, line: &str, expected: i32) -> String {
    let output = run_line(cluster, line);
    assert_eq!(output.status.code(), Some(expected), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn confirm_change(cluster: &LocalCluster, file: &str, expected: i32) -> String {
    expect_status(
        cluster,
        &format!("vumara change confirm {file} --dispatcher 0"),
        4,
    );
    expect_status(
        cluster,
        &format!("vumara change confirm {file} --dispatcher 1"),
        expected,
    )
}

fn read_keys(cluster: &LocalCluster, name: &str) -> Vec<DeviceKeys> {
    read_device_keys(&cluster.directory.0.join(name), cluster.config.cluster_id).unwrap()
}

/// The test's line, with `B5` in two halves, as an operator would edit it.
fn create_split_layout() -> Layout {
    let names = ["B0", "B1", "B2", "B3", "B4", "B5a", "B5b", "B6", "B7"];
    let (mut builder, mut x_m) = (LayoutBuilder::default(), 0.0);
    builder.add_boundary(Point::default()).unwrap();
    for (number, name) in (0..).zip(names) {
        let length_m = if name.starts_with("B5") { 250 } else { 500 };
        x_m += f64::from(length_m);
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
        builder
            .add_block(name, length_m, &[(number, number + 1)])
            .unwrap();
    }
    builder.build().unwrap()
}

fn request_path(train: &mut TrainClient, path: &[SegmentId]) -> (TrainReply, AnswerCertificate) {
    let (path, marks) = (path.into(), u64::MAX);
    let answer = train
        .send_request(&Request::Move { path, marks }, TIMEOUT)
        .unwrap();
    (answer.reply, answer.certificate)
}

/// Verifies the log and `certificates` with only the initial files, and the log's own links.
fn verify_log(cluster: &LocalCluster, certificates: &[AnswerCertificate], change_count: u32) {
    let lines = certificates
        .iter()
        .map(|it| serde_json::to_string(it).unwrap() + "\n");
    fs::write(
        cluster.directory.0.join("answers.json"),
        lines.collect::<String>(),
    )
    .unwrap();
    expect_status(cluster, "vumara audit verify-certificate answers.json", 0);
    fs::remove_file(cluster.directory.0.join(ClusterDirectory::CHANGES_FILE)).unwrap();
    wait_until("the log has every change", || {
        let output = run_line(cluster, "vumara audit verify --json");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        output.status.success()
            && summary["change_count"] == change_count
            && summary["last_batch"]["height"].as_u64()
                >= certificates.last().map(|it| it.answer.height)
    });
    wait_until("the observer's links verify the certificates", || {
        let output = run_line(cluster, "vumara audit verify-certificate answers.json");
        output.status.success()
    });
}

#[test]
fn a_train_crosses_a_split_and_a_change_of_parameters() {
    let mut cluster = LocalCluster::start();
    let _observer = cluster.start_observer();
    cluster.grant_path();
    let mut train = cluster.connect_train();
    create_split_layout()
        .save(cluster.directory.0.join("network.json"))
        .unwrap();

    let [prepare, close, show, first, second, issue, lift] = list_commands("Changing the layout");
    expect_status(&cluster, prepare, 0);
    assert!(confirm_change(&cluster, "split.change", 3).contains("no closure covers it"));
    expect_status(&cluster, close, 0);
    let difference = expect_status(&cluster, show, 0);
    for line in [
        r#"- block "B5", 500 m, next to ["B4", "B6"]"#,
        r#"+ block "B5a", 250 m, next to ["B4", "B5b"]"#,
        r#"the restrictions of "B5" extend to "B5a", "B5b""#,
        "~ roster.train_count: 2 -> 3",
    ] {
        assert!(difference.contains(line), "{difference}");
    }
    // The manual's cluster has 18 trains, and this one has 2.
    let issue = issue.replace("--train 18", "--train 2");
    for (line, status) in [(first, 4), (second, 0), (&issue, 0), (lift, 0)] {
        expect_status(&cluster, line, status);
    }
    assert_refused(&run_line(&cluster, first), &["prepare it again"]);

    let old_path: Vec<_> = (0..BLOCK_COUNT).map(|block| SegmentId(2 * block)).collect();
    let (reply, _) = request_path(&mut train, &old_path);
    assert_eq!(
        reply.outcome,
        Outcome::Refused(RequestRefusal::UnknownSegment { index: 5 })
    );
    assert_eq!(list_segments(&reply), GRANTED_PATH);
    let config = ClusterConfig::load(&cluster.directory.0).unwrap();
    let (service, layout) = (ServiceConfig::from(&config), config.load_layout().unwrap());
    assert_eq!(
        train.get_link().unwrap().amendment.layout_digest.0,
        layout.digest()
    );

    let mut keys = [
        read_keys(&cluster, "devices/sensors.keys"),
        read_keys(&cluster, "added.keys"),
    ]
    .concat();
    let added_train = keys.remove(keys.len() - 2);
    TrainClient::connect(&service, &layout, added_train, TIMEOUT).unwrap();
    let mut sensors = SensorClient::new(&service, keys).unwrap();
    let path = [0, 2, 4, 6, 8, 16, 18, 12, 14].map(SegmentId);
    wait_until("the new blocks are granted", || {
        for block in (layout.blocks().skip(1)).filter(|&block| !layout.is_retired(block)) {
            sensors.set_state(block, SensorState::Clear).unwrap();
        }
        sensors.run_for(Duration::from_millis(20)).unwrap();
        list_segments(&request_path(&mut train, &path).0) == path
    });

    fs::write(
        cluster.directory.0.join("limits.toml"),
        "max_restrictions_per_dispatcher = 1",
    )
    .unwrap();
    let [prepare] = list_commands("Changing parameters");
    assert!(expect_status(&cluster, prepare, 0).contains("1024 -> 1"));
    confirm_change(&cluster, "limits.change", 0);

    // A replica with a lost disk, and a console, have only the initial files.
    cluster.stop_replica(2, Signal::KILL);
    fs::remove_dir_all(cluster.get_replica_path(2, "data")).unwrap();
    cluster.start_replicas([2]);
    cluster.wait_for_status(2, "it has both changes", |it| it.configuration_number == 2);
    let changes_file = cluster.directory.0.join(ClusterDirectory::CHANGES_FILE);
    fs::remove_file(&changes_file).unwrap();
    assert_refused(&run_line(&cluster, "vumara dispatch close B5"), &["B5"]);
    expect_status(&cluster, "vumara change sync", 0);
    expect_status(
        &cluster,
        "vumara dispatch limit-speed --speed-kmh 40 B5b",
        0,
    );
    expect_status(
        &cluster,
        "vumara dispatch limit-speed --speed-kmh 40 B5a",
        3,
    );

    verify_log(&cluster, &[request_path(&mut train, &path).1], 2);
    assert!(expect_status(&cluster, "vumara audit holder --block B5b", 0).contains("train 0"));
    let output = run_line(&cluster, "vumara audit holder --block B5");
    support::assert_refused(&output, &[r#""B5" is retired at the end: pass --at"#]);
    let events = expect_status(&cluster, "vumara audit export --block B5", 0);
    assert!(events.contains(r#""closure":{"blocks":[5]}"#), "{events}");
    assert!(expect_status(&cluster, "vumara audit export", 0).contains("propose_change"));
    assert_damaged_block_name_is_refused(&cluster);
}

/// Renames B5b to B5a in the unsigned part of an auditor's file of changes.
fn assert_damaged_block_name_is_refused(cluster: &LocalCluster) {
    let (root, auditor) = (&cluster.directory.0, tempfile::tempdir().unwrap());
    for name in ["cluster.toml", "layout.bin"] {
        fs::copy(root.join(name), auditor.path().join(name)).unwrap();
    }
    expect_status(cluster, "vumara change sync", 0);
    let mut bytes = fs::read(root.join(ClusterDirectory::CHANGES_FILE)).unwrap();
    let offset = bytes.windows(7).position(|it| it == b"\x03\0\0\0B5b");
    bytes[offset.unwrap() + 6] = b'a';
    fs::write(auditor.path().join(ClusterDirectory::CHANGES_FILE), bytes).unwrap();
    let log = format!("--log={}", root.join("audit").display());
    for line in ["verify", "export --block=B5a", "holder --block=B5a"] {
        let arguments = ["audit"].into_iter().chain(line.split(' '));
        assert_refused(
            &run_vumara(auditor.path(), arguments.chain(["--cluster=.", &log])),
            &["configuration_number=1", "is damaged"],
        );
    }
}

#[test]
fn keys_are_replaced_while_a_train_a_replica_and_an_observer_miss_changes() {
    let mut cluster = LocalCluster::start();
    let mut observer = Some(cluster.start_observer());
    cluster.grant_path();
    let mut train = cluster.connect_train();
    let mut certificates = vec![request_path(&mut train, &GRANTED_PATH).1];
    cluster.wait_for_audit_height(certificates[0].answer.height);
    let old_disk = cluster.get_replica_path(6, "old-data");
    cluster.stop_replica(6, Signal::TERM);
    copy_directory(&cluster.get_replica_path(6, "data"), &old_disk);
    cluster.start_replicas([6]);

    let [renew, prepare, first, second] = list_commands("Replacing a replica's key");
    for index in [0, 2, 6] {
        if index == 2 {
            observer = None;
        } else if index == 6 {
            cluster.stop_replica(6, Signal::KILL);
            fs::remove_dir_all(cluster.get_replica_path(6, "data")).unwrap();
            fs::rename(&old_disk, cluster.get_replica_path(6, "data")).unwrap();
            cluster.start_replicas([6]);
        }
        let substitute = |line: &str| line.replace("--replica 3", &format!("--replica {index}"));
        let output = expect_status(&cluster, &substitute(renew), 0);
        let public_key = output.split_once("public_key=").unwrap().1.trim();
        expect_status(
            &cluster,
            &substitute(prepare).replace("PUBLIC_KEY", public_key),
            0,
        );
        expect_status(&cluster, first, 4);
        expect_status(&cluster, second, 0);
        assert!(!cluster.wait_for_exit(index).success());
        let directory = &cluster.directory.0;
        fs::remove_file(directory.join("key.change")).unwrap();
        fs::rename(
            directory.join("renewed.key"),
            cluster.get_replica_path(index, "replica.key"),
        )
        .unwrap();
        if index == 0 {
            fs::remove_dir_all(cluster.get_replica_path(0, "data")).unwrap();
        }
        cluster.start_replicas([index]);
        certificates.push(request_path(&mut train, &GRANTED_PATH).1);
    }
    assert!(observer.is_none());

    (0..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    cluster.start_replicas(0..7);
    cluster.assert_path_is_held();
    let changes_file = cluster.directory.0.join(ClusterDirectory::CHANGES_FILE);
    fs::remove_file(&changes_file).unwrap();
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(certificates[3].answer.height);
    expect_status(&cluster, "vumara change sync", 0);
    verify_log(&cluster, &certificates, 3);

    // Any 3 of the other replicas include a new key, and this console has no file of links.
    for index in [1, 3] {
        cluster.stop_replica(index, Signal::KILL);
    }
    for line in [
        "vumara dispatch --timeout-s 60 --json --certificate stop.json stop-train 0",
        "vumara audit verify-certificate --log absent stop.json",
    ] {
        expect_status(&cluster, line, 0);
    }
}

#[test]
fn a_replica_moves_and_changes_its_implementation() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    let mut train = cluster.connect_train();
    let mut ports = PortReservations::default();
    let address = support::reserve_base_address(&mut ports).to_string();
    let [prepare] = list_commands("Moving a replica");
    let prepare = prepare.replace("10.5.0.1:7400", &address);
    assert_refused(
        &run_line(&cluster, &prepare.replace("relations", "tables")),
        &["at most 2"],
    );
    expect_status(&cluster, &prepare, 0);
    confirm_change(&cluster, "move.change", 0);
    cluster.wait_for_exit(6);
    cluster.config = ClusterConfig::load(&cluster.directory.0).unwrap();
    cluster.start_replicas([6]);
    cluster.wait_for_status(6, "it has switched", |it| it.implementation == "relations");

    fs::remove_file(cluster.directory.0.join(ClusterDirectory::CHANGES_FILE)).unwrap();
    wait_until(
        "status finds the moved replica from the first files",
        || {
            String::from_utf8_lossy(&run_line(&cluster, "vumara status").stdout)
                .contains("Fault margin: 2")
        },
    );

    // The others need the moved replica now, and the train must find it.
    (0..2).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    wait_until("the moved replica signs an answer", || {
        let (_, certificate) = request_path(&mut train, &GRANTED_PATH);
        certificate
            .proofs
            .iter()
            .any(|proof| proof.replica.index() == 6)
    });
}

#[test]
fn a_train_rotates_its_keys_and_keeps_its_permission() {
    let cluster = LocalCluster::start();
    cluster.grant_path();
    let mut train = cluster.connect_train();
    request_path(&mut train, &GRANTED_PATH);
    let [issue, list] = list_commands("Rotating device keys");
    expect_status(&cluster, issue, 0);
    assert_eq!(expect_status(&cluster, list, 0).lines().count(), 3);

    train
        .replace_keys(read_keys(&cluster, "trains-next.keys").remove(0))
        .unwrap();
    assert!(!train.get_permitted_path(&[GRANTED_PATH[0]]).is_empty());
    assert_eq!(
        list_segments(&request_path(&mut train, &GRANTED_PATH).0),
        GRANTED_PATH
    );
    assert_eq!(expect_status(&cluster, list, 0).lines().count(), 2);
    let (service, layout) = (
        cluster.create_service_config(),
        cluster.config.load_layout().unwrap(),
    );
    let old_keys = read_keys(&cluster, "devices/trains.keys").remove(0);
    let error = TrainClient::connect(&service, &layout, old_keys, TIMEOUT).err();
    assert!(
        matches!(error, Some(ClientError::KeysRevoked(_))),
        "{error:?}"
    );
}

#[test]
fn recovery_carries_a_split_and_a_new_key_into_the_next_epoch() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    let root = cluster.directory.0.clone();
    create_split_layout()
        .save(root.join("network.json"))
        .unwrap();
    let output = expect_status(
        &cluster,
        "vumara keys renew-replica --replica 6 --output renewed.key",
        0,
    );
    let public_key = output.split_once("public_key=").unwrap().1.trim();
    let options = format!("--layout network.json --replica 6 --public-key {public_key}");
    expect_status(
        &cluster,
        &format!("vumara change prepare {options} --output both.change"),
        0,
    );
    expect_status(&cluster, "vumara dispatch close B5 --id 7", 0);
    confirm_change(&cluster, "both.change", 0);
    cluster.wait_for_exit(6);
    fs::rename(
        root.join("renewed.key"),
        cluster.get_replica_path(6, "replica.key"),
    )
    .unwrap();
    cluster.start_replicas([6]);
    (0..2).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    expect_status(&cluster, "vumara dispatch close B5b --id 8", 0);
    (2..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));

    fs::remove_file(root.join(ClusterDirectory::CHANGES_FILE)).unwrap();
    let survivors = "replica-4/data replica-5/data replica-6/data";
    expect_status(
        &cluster,
        &format!("vumara recover --output epoch-1 {survivors}"),
        0,
    );
    support::install_epoch(&root, "epoch-1");
    cluster.config = ClusterConfig::load(&root).unwrap();
    cluster.start_replicas(2..7);
    for id in [7, 8] {
        let output = expect_status(
            &cluster,
            &format!("vumara dispatch show-restriction {id}"),
            0,
        );
        assert!(output.contains("B5b"), "{output}");
    }
    assert!(expect_status(&cluster, "vumara dispatch show-train 0", 0).contains("B2"));
}

#[test]
fn the_first_confirm_prints_less_than_the_full_window() {
    let cluster = LocalCluster::start();
    let layout = cluster.config.load_layout().unwrap();
    layout
        .save(cluster.directory.0.join("network.json"))
        .unwrap();
    let [prepare, _, _, first, ..] = list_commands::<7>("Changing the layout");
    expect_status(&cluster, prepare, 0);
    let text = expect_status(&cluster, first, 4);
    let window_s = cluster.config.parameters.confirmation_window_ms / 1000;
    assert!(text.contains("Not in effect"), "{text}");
    assert!(!text.contains(&format!("within {window_s} s")), "{text}");
}
