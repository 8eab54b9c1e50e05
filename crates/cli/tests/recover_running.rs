//! `vumara recover` while replicas, devices and observers keep running.

mod support;

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use support::{
    BINARY, GRANTED_PATH, LocalCluster, TIMEOUT, assert_refused, extract_fixture, list_segments,
    reserve_base_address, run_vumara, wait_until,
};
use vumara_authority::Request;
use vumara_client::{ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, RecoveryKey, read_device_keys};
use vumara_launcher::{PortReservations, Signal};
use vumara_protocol::RecoveryState;
use vumara_server::fetch_status;
use vumara_service::fetch_statements;

/// Runs `line`, which may be a first confirmation, in `directory`, and returns its output.
#[track_caller]
fn run_line(directory: &Path, line: &str) -> String {
    let output = run_vumara(directory, line.split_whitespace());
    assert!(
        matches!(output.status.code(), Some(0 | 4)),
        "{line}: {output:?}"
    );
    String::from_utf8(output.stdout).unwrap()
}

fn apply_change(root: &Path, options: &str) {
    _ = fs::remove_file(root.join("next.change"));
    run_line(
        root,
        &format!("change prepare --cluster=. {options} --output=next.change"),
    );
    for dispatcher in [0, 1] {
        run_line(
            root,
            &format!("change confirm --cluster=. next.change --dispatcher={dispatcher}"),
        );
    }
    run_line(root, "change sync --cluster=.");
}

/// Collects the evidence of `indexes`, and builds the output `name` from it.
fn build_epoch(
    root: &Path,
    name: &str,
    indexes: impl IntoIterator<Item = usize>,
    options: &str,
) -> serde_json::Value {
    let mut line = format!("recover --cluster=. --json --output={name} {options}");
    for index in indexes {
        let evidence = format!("{name}-evidence-{index}");
        run_line(
            root,
            &format!("recover collect --config=replica-{index}/replica.toml --output={evidence}"),
        );
        line += &format!(" {evidence}");
    }
    serde_json::from_str(&run_line(root, &line)).unwrap()
}

fn format_installation(name: &str, index: usize) -> String {
    format!("recover install --config=replica-{index}/replica.toml {name}/replica-{index}")
}

fn wait_for_epoch(cluster: &mut LocalCluster, name: &str) {
    cluster.config = ClusterConfig::load_installed(&cluster.directory.0.join(name)).unwrap();
    let epoch = cluster.config.epoch;
    for index in 0..7 {
        cluster.wait_for_status(index, "it runs the epoch", |it| {
            it.is_ready && it.epoch == epoch
        });
    }
}

fn lose_machine(cluster: &mut LocalCluster, index: usize) {
    cluster.stop_replica(index, Signal::KILL);
    fs::remove_dir_all(cluster.get_replica_path(index, "")).unwrap();
}

/// Requests until `train` is answered in `epoch`, and asserts that it is stopped on its path.
#[track_caller]
fn assert_train_adopts(train: &mut TrainClient, epoch: u32) {
    let request = Request::Move {
        path: GRANTED_PATH.into(),
        marks: 0b111,
    };
    wait_until("the train is answered in the new epoch", || {
        train.send_request(&request, Duration::from_secs(5)).is_ok() && train.get_epoch() == epoch
    });
    let reply = train.get_reply().unwrap();
    assert!(
        reply.stop_order.is_some() && list_segments(reply) == GRANTED_PATH,
        "{reply:?}"
    );
    assert!(train.get_permitted_path(&[GRANTED_PATH[0]]).is_empty());
}

fn fetch_state(cluster: &LocalCluster, index: usize, mut state: RecoveryState) -> (u32, u32) {
    fetch_statements(cluster.config.replicas[index].addresses.device, &mut state);
    (state.keys.key_set, state.epoch)
}

#[test]
fn a_train_and_an_observer_follow_2_recoveries_with_changes_and_new_recovery_keys_in_between() {
    let mut cluster = LocalCluster::start();
    let (root, first) = (cluster.directory.0.clone(), cluster.config.clone());
    let _observer = cluster.start_observer();
    cluster.grant_path();
    apply_change(
        &root,
        "--add-trains=1 --replica=5 --implementation=relations",
    );
    run_line(
        &root,
        "keys issue --cluster=. --train=2 --output=added.keys",
    );
    let mut train = cluster.connect_train();
    // This one is switched off until the end, and stores no statement before.
    let offline_directory = tempfile::tempdir().unwrap();
    fs::copy(&first.path, offline_directory.path().join("cluster.toml")).unwrap();

    (0..3).for_each(|index| lose_machine(&mut cluster, index));
    let report = build_epoch(&root, "epoch-1", 3..7, "--audit-log=audit");
    assert_eq!(report["renewed_replicas"], serde_json::json!([0, 1, 2]));
    (0..7).for_each(|index| _ = run_line(&root, &format_installation("epoch-1", index)));
    (0..3).for_each(|index| cluster.spawn_replica(index));
    assert_train_adopts(&mut train, 1);
    wait_for_epoch(&mut cluster, "epoch-1");

    // The link directory shows epoch 1, although the cluster file is still the first.
    run_line(&root, "keys replace-recovery --cluster=. --output=keys-1");
    fs::copy(
        root.join("keys-1/recovery.bin"),
        cluster.get_replica_path(4, "recovery.bin"),
    )
    .unwrap();
    let first_state = first.to_recovery_state().unwrap();
    wait_until("the replica serves the replacement", || {
        fetch_state(&cluster, 4, first_state) == (1, 1)
    });
    wait_until("the running train stores it", || {
        train.run_for(Duration::from_millis(50)).unwrap();
        let mut names = fs::read_dir(root.join("links"))
            .unwrap()
            .map(|it| it.unwrap().path());
        names.any(|path| path.extension().is_some_and(|it| it == "replacement"))
    });
    // The manifest inherits the first change without its replica part.
    assert_eq!(ClusterConfig::load(&root).unwrap().number(), 1);
    fs::remove_file(root.join("changes.bin")).unwrap();
    for action in ["prepare --add-trains=1", "export-layout"] {
        let line = format!("change {action} --cluster=. --output=early");
        assert_refused(&run_vumara(&root, line.split(' ')), &["change sync"]);
    }
    run_line(&root, "change sync --cluster=.");
    apply_change(&root, "--add-trains=1");
    run_line(
        &root,
        "keys issue --cluster=. --train=3 --output=later.keys",
    );

    // The replicas with new master secrets keep them, and 3 others get new ones.
    (4..7).for_each(|index| lose_machine(&mut cluster, index));
    let output = run_vumara(
        &root,
        "recover --cluster=. --output=stale epoch-1-evidence-3".split(' '),
    );
    assert_refused(&output, &["key_set=1"]);
    run_line(&root, "recover install --cluster=. epoch-1");
    let keys = "--recovery-key=keys-1/recovery-0.key --recovery-key=keys-1/recovery-2.key";
    let report = build_epoch(&root, "epoch-2", 0..4, keys);
    assert_eq!(report["renewed_replicas"], serde_json::json!([4, 5, 6]));
    (0..7).for_each(|index| _ = run_line(&root, &format_installation("epoch-2", index)));
    (4..7).for_each(|index| cluster.spawn_replica(index));
    assert_train_adopts(&mut train, 2);
    wait_for_epoch(&mut cluster, "epoch-2");
    cluster.wait_for_audit_height(report["height"].as_u64().unwrap() + 1);

    // Only replicas with new master secrets and new machines remain for these trains.
    (2..4).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    assert_eq!(fetch_state(&cluster, 6, first_state), (1, 2));
    let service = ServiceConfig::from(&ClusterConfig::load(offline_directory.path()).unwrap());
    for name in ["added.keys", "later.keys"] {
        let keys = read_device_keys(&root.join(name), first.cluster_id)
            .unwrap()
            .remove(0);
        let train = TrainClient::connect(&service, &first.load_layout().unwrap(), keys, TIMEOUT);
        assert_eq!(train.unwrap().get_epoch(), 2, "{name}");
    }
}

#[test]
fn cut_off_replicas_that_return_stop_for_good_and_lead_a_train_to_the_new_epoch() {
    let mut cluster = LocalCluster::start();
    let (root, old) = (cluster.directory.0.clone(), cluster.config.clone());
    cluster.grant_path();
    let mut train = cluster.connect_train();
    (0..5).for_each(|index| cluster.signal_replica(index, Signal::STOP));
    let mut ports = PortReservations::default();
    let moves =
        (0..5).map(|index| format!(" --address={index}={}", reserve_base_address(&mut ports)));
    let options = format!("--accept-data-loss padding-0{}", String::from_iter(moves));
    // These retired keys make the manifest longer than 2 frames.
    let used_keys = Vec::from_iter((0..256).map(|index| format!("{index:064x}")));
    let text = format!(
        "format_version = 1\ncluster_id = \"{}\"\nreplica_index = 0\nused_keys = {used_keys:?}",
        old.cluster_id
    );
    fs::create_dir(root.join("padding-0")).unwrap();
    fs::write(root.join("padding-0/new-key.toml"), text).unwrap();
    build_epoch(&root, "epoch-1", 5..7, &options);
    let byte_count = fs::metadata(root.join("epoch-1/recovery.bin"))
        .unwrap()
        .len();
    assert!(byte_count > 2 * vumara_protocol::frame::RECOVERY_PART_BYTES as u64);
    let mut new_processes = Vec::new();
    for index in 0..5 {
        let config_path = root.join(format!("new-{index}/replica.toml"));
        run_line(
            &root,
            &format!(
                "recover install --config={} epoch-1/replica-{index}",
                config_path.display()
            ),
        );
        let command = vumara_launcher::build_replica_command(Path::new(BINARY), &config_path);
        let log = config_path.with_file_name("log");
        new_processes.push(vumara_launcher::ChildProcess::spawn(command, &log, &[]).unwrap());
    }
    // Replica 5 shows the manifest only to those that return before it is lost too.
    run_line(&root, &format_installation("epoch-1", 5));
    let old_state = old.to_recovery_state().unwrap();
    wait_until("replica 5 serves the manifest", || {
        fetch_state(&cluster, 5, old_state) == (0, 1)
    });
    (0..5).for_each(|index| cluster.signal_replica(index, Signal::CONT));
    for index in [0, 1, 2, 3, 4, 6] {
        wait_until("the old replica serves only the manifest", || {
            fetch_state(&cluster, index, old_state) == (0, 1)
                && fetch_status(old.replicas[index].addresses.http, TIMEOUT).is_err()
        });
    }
    cluster.stop_replica(5, Signal::KILL);
    assert_train_adopts(&mut train, 1);
    let log = fs::read_to_string(cluster.get_replica_path(0, "log")).unwrap();
    assert!(log.contains("vumara recover install --config"), "{log}");
    assert!(cluster.stop_replica(0, Signal::TERM).success());
}

#[test]
fn a_collected_replica_stays_stopped_until_its_marker_is_deleted() {
    let mut cluster = LocalCluster::start();
    let root = cluster.directory.0.clone();
    let line = "recover collect --config=replica-6/replica.toml --output=evidence";
    assert_refused(&run_vumara(&root, line.split(' ')), &["must end in -6"]);
    let marker = cluster.get_replica_path(6, "stopped-replica-6-epoch-0");
    assert!(!marker.exists());
    run_line(&root, &format!("{line}-6"));
    cluster.stop_replica(6, Signal::KILL);
    let (log_path, data) = (
        cluster.get_replica_path(6, "log"),
        cluster.get_replica_path(6, "data"),
    );
    fs::remove_file(&log_path).unwrap();
    cluster.spawn_replica(6);
    wait_until("it says why it waits", || {
        fs::read_to_string(&log_path)
            .unwrap()
            .contains("stopped-replica-6-epoch-0 exists")
    });
    drop(vumara_storage::Salvage::open(&data).unwrap());
    fs::remove_file(marker).unwrap();
    cluster.wait_for_status(6, "it runs again", |status| status.is_ready);
}

/// Kills `line` after 1 ms, and then after ever longer times, until `is_done`.
fn interrupt_until(root: &Path, line: &str, is_done: impl Fn() -> bool) {
    let (deadline, mut delay) = (Instant::now() + TIMEOUT, Duration::from_millis(1));
    while !is_done() {
        let mut command = Command::new(BINARY);
        command
            .args(line.split(' '))
            .current_dir(root)
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        let mut process = command.spawn().unwrap();
        std::thread::sleep(delay);
        process.kill().unwrap();
        let output = process.wait_with_output().unwrap();
        assert!(
            matches!(output.status.code(), None | Some(0)),
            "{line}: {output:?}"
        );
        assert!(Instant::now() < deadline, "{line} makes no progress");
        delay = delay.mul_f64(1.2);
    }
}

#[test]
fn killed_commands_can_be_repeated_and_an_abandoned_epoch_can_be_discarded() {
    let mut cluster = LocalCluster::start();
    let root = cluster.directory.0.clone();
    cluster.grant_path();
    let mut train = cluster.connect_train();
    let mut line = "recover --cluster=. --output=epoch-1".to_owned();
    for index in 0..7 {
        let name = format!("evidence-{index}");
        let step = format!("recover collect --config=replica-{index}/replica.toml --output={name}");
        interrupt_until(&root, &step, || root.join(&name).exists());
        line += &format!(" {name}");
    }
    assert!(run_line(&root, &line).contains("No answer is lost"));
    let install_replica = |name: &str, index: usize| {
        interrupt_until(&root, &format_installation(name, index), || {
            let machine = root.join(format!("replica-{index}"));
            let mut entries = fs::read_dir(&machine)
                .unwrap()
                .map(|it| it.unwrap().file_name());
            !entries.any(|name| name.to_string_lossy().starts_with("stopped-"))
        });
    };
    // Too few replicas start epoch 1, but the train adopts it.
    (0..3).for_each(|index| install_replica("epoch-1", index));
    wait_until("the train adopts the abandoned epoch", || {
        _ = train.run_for(Duration::from_millis(50));
        train.get_epoch() == 1
    });
    let old_data = String::from_iter((0..3).map(|it| format!(" replica-{it}/data/before-epoch-1")));
    let report = build_epoch(
        &root,
        "epoch-2",
        0..7,
        &format!("--accept-data-loss{old_data}"),
    );
    assert_eq!(
        (&report["epoch"], &report["intact_count"]),
        (&2.into(), &7.into())
    );
    (0..7).for_each(|index| install_replica("epoch-2", index));
    assert_train_adopts(&mut train, 2);
    wait_for_epoch(&mut cluster, "epoch-2");
    let output = run_vumara(&root, format_installation("epoch-1", 3).split(' '));
    assert_refused(&output, &["epoch=2"]);
}

#[test]
fn the_data_of_each_release_gets_recovery_keys_and_loses_3_machines() {
    for archive in [
        "released/dev-directory.tar.xz",
        "released-version-2/cluster.tar.xz",
        "released-version-3/cluster.tar.xz",
    ] {
        let mut cluster = LocalCluster::open(extract_fixture(archive));
        let root = cluster.directory.0.clone();
        run_line(&root, "keys create-recovery --cluster=. --output=keys");
        let console = tempfile::tempdir().unwrap();
        for name in ["cluster.toml", "layout.bin"] {
            fs::copy(root.join(name), console.path().join(name)).unwrap();
        }
        (4..7).for_each(|index| fs::remove_dir_all(cluster.get_replica_path(index, "")).unwrap());
        let keys = "--recovery-key=keys/recovery-1.key --recovery-key=keys/recovery-2.key";
        let report = build_epoch(&root, "next", 0..4, &format!("--accept-data-loss {keys}"));
        (0..7).for_each(|index| _ = run_line(&root, &format_installation("next", index)));
        // The console must obtain its keys for the 3 new master secrets.
        cluster.config = ClusterConfig::load_installed(&root.join("next")).unwrap();
        cluster.start_replicas(2..7);
        let key_file = cluster.directory.get_dispatcher_key_file(0);
        let line = format!("dispatch --cluster=. --keys={} list", key_file.display());
        let stop_order = report["stop_order"].to_string();
        assert!(
            run_line(console.path(), &line).contains(&stop_order),
            "{archive}"
        );
    }
}

#[test]
fn one_area_recovers_while_its_neighbour_and_its_guests_keep_their_files() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortReservations::default());
    let root = directory.path();
    let addresses = Vec::from_iter((0..14).map(|_| reserve_base_address(&mut ports).to_string()));
    let options = "--area-count=2 --sensor-count=400 --train-count=4 --dispatcher-count=2";
    run_line(
        root,
        &format!(
            "init --output=. {options} --addresses={}",
            addresses.join(",")
        ),
    );
    let network = vumara_config::NetworkConfig::load(root).unwrap();
    let [area, neighbour] = <[_; 2]>::try_from(network.list_directories()).unwrap();
    let start_replica = |index: usize| {
        let config_path = area.get_replica_file(support::create_id(index));
        let command = vumara_launcher::build_replica_command(Path::new(BINARY), &config_path);
        vumara_launcher::ChildProcess::spawn(command, &config_path.with_file_name("log"), &[])
            .unwrap()
    };
    let mut processes = Vec::from_iter((0..7).map(start_replica));
    let guest_keys = neighbour.get_dispatcher_key_file(0);
    let run_as_guest = |action: &str| {
        let line = format!(
            "dispatch --cluster=. --timeout-s=60 --keys={} {action}",
            guest_keys.display()
        );
        run_line(&area.0, &line)
    };
    // An answer needs only 5 replicas, and `recover` does not count one with an empty log.
    for replica in &network.clusters[0].replicas {
        wait_until("a tick includes the replica's set", || {
            fetch_status(replica.addresses.http, TIMEOUT).is_ok_and(|it| it.node.included_tick > 0)
        });
    }
    run_as_guest("stop-train 1 --id=77");
    processes.drain(..3);
    (0..3).for_each(|index| fs::remove_dir_all(area.0.join(format!("replica-{index}"))).unwrap());

    let output = run_vumara(
        root,
        "recover --cluster=. --output=wrong missing".split(' '),
    );
    assert_refused(&output, &["needs one area"]);
    let foreign_key = neighbour.get_recovery_key_file(0);
    assert!(RecoveryKey::load(&foreign_key, network.clusters[0].cluster_id).is_err());
    let report = build_epoch(&area.0, "epoch-1", 3..7, "");
    (0..7).for_each(|index| _ = run_line(&area.0, &format_installation("epoch-1", index)));
    processes.drain(..2);
    processes.extend((0..3).map(start_replica));
    let text = run_as_guest("list");
    assert!(
        text.contains("77") && text.contains(&report["stop_order"].to_string()),
        "{text}"
    );
    let output = run_vumara(
        &area.0,
        [
            "dispatch",
            "--cluster=.",
            "--keys",
            guest_keys.to_str().unwrap(),
            "lift",
            "4294967295",
        ],
    );
    assert_eq!(
        output.status.code(),
        Some(3),
        "a guest must stay one: {output:?}"
    );
    run_line(&area.0, "recover install --cluster=. epoch-1");
    let epochs = vumara_config::NetworkConfig::load(root)
        .unwrap()
        .clusters
        .into_iter();
    assert_eq!(Vec::from_iter(epochs.map(|it| it.epoch)), [1, 0]);
}

fn list_foreign_files(path: &Path, user: u32) -> Vec<String> {
    let children = fs::read_dir(path).into_iter().flatten();
    let mut names =
        Vec::from_iter(children.flat_map(|it| list_foreign_files(&it.unwrap().path(), user)));
    names.extend((fs::metadata(path).unwrap().uid() != user).then(|| path.display().to_string()));
    names
}

#[test]
#[ignore = "needs root"]
fn root_leaves_files_that_the_service_user_can_use() {
    const USER: u32 = 61_234;
    let mut cluster = LocalCluster::start();
    let root = cluster.directory.0.clone();
    assert_eq!(fs::metadata(&root).unwrap().uid(), 0, "chown needs root");
    cluster.grant_path();
    (0..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    let binary = root.join("vumara");
    fs::copy(BINARY, &binary).unwrap();
    chown(&root, Some(USER), None).unwrap();
    // Machine 0 is new, and machine 1 has a new volume, which root has mounted as its data directory.
    fs::remove_dir_all(cluster.get_replica_path(0, "")).unwrap();
    fs::create_dir(cluster.get_replica_path(0, "")).unwrap();
    fs::create_dir_all(cluster.get_replica_path(1, "programs")).unwrap();
    for name in
        (0..3).flat_map(|index| list_foreign_files(&cluster.get_replica_path(index, ""), USER))
    {
        chown(name, Some(USER), Some(USER)).unwrap();
    }
    fs::remove_dir_all(cluster.get_replica_path(1, "data")).unwrap();
    fs::create_dir(cluster.get_replica_path(1, "data")).unwrap();
    build_epoch(&root, "epoch-1", 1..7, "");
    (0..2).for_each(|index| _ = run_line(&root, &format_installation("epoch-1", index)));
    // Root has collected on machine 2, and the service user installs.
    for name in list_foreign_files(&root.join("epoch-1"), USER) {
        chown(name, Some(USER), Some(USER)).unwrap();
    }
    let mut command = Command::new(&binary);
    command
        .args(format_installation("epoch-1", 2).split(' '))
        .current_dir(&root);
    let output = command.uid(USER).gid(USER).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    for index in 0..3 {
        let names = list_foreign_files(&cluster.get_replica_path(index, ""), USER);
        assert!(names.is_empty(), "{names:?}");
    }
}

#[test]
fn running_replicas_keep_the_statements_of_a_replaced_file_and_drop_lost_recovery_keys() {
    let cluster = LocalCluster::start();
    let (root, mut config) = (cluster.directory.0.clone(), cluster.config.clone());
    let copy_to_replica = |source: &str, name| {
        let staged = cluster.get_replica_path(0, "staged");
        fs::copy(root.join(source), &staged).unwrap();
        fs::rename(staged, cluster.get_replica_path(0, name)).unwrap();
    };
    config.recovery_keys = None;
    vumara_config::replace_toml(&config.path, vumara_config::Visibility::Public, &config).unwrap();
    run_line(&root, "keys create-recovery --cluster=. --output=second");
    let keys = "--recovery-key=second/recovery-0.key --recovery-key=second/recovery-1.key";
    run_line(
        &root,
        &format!("keys replace-recovery --cluster=. {keys} --output=third"),
    );
    copy_to_replica("cluster.toml", "cluster.toml");
    copy_to_replica("third/recovery.bin", "recovery.bin");
    let state = ClusterConfig::load(&root)
        .unwrap()
        .to_recovery_state()
        .unwrap();
    wait_until(
        "the replica has verified a statement of the new keys",
        || fetch_state(&cluster, 0, state) == (state.keys.key_set + 1, 0),
    );
    wait_until("the replica has stored it", || {
        cluster.get_replica_path(0, "data/recovery.bin").exists()
    });
}
