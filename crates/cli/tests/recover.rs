//! `vumara recover` on real processes, following the procedure in `docs/operations.md`.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::Duration;

use support::{
    GRANTED_PATH, LocalCluster, TIMEOUT, assert_refused, create_id, run_vumara, wait_until,
};
use vumara_authority::{
    BlockId, Command, CommandReply, Outcome, Request, RequestRefusal, Restriction, RestrictionId,
};
use vumara_client::{DispatcherClient, ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_history::{CheckOptions, Header, History, check_history};
use vumara_launcher::Signal;
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_load::{LoadConfig, LoadGenerator, Progress};

/// The stop order of a recovery.
const STOP_ORDER_ID: RestrictionId = RestrictionId(u32::MAX);

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    (paths.filter(|path| path.is_file()))
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

fn kill_replicas(cluster: &mut LocalCluster) {
    for index in 0..7 {
        cluster.stop_replica(index, Signal::KILL);
    }
}

fn run_recover(cluster: &LocalCluster, survivors: &[usize], options: &[&str]) -> Output {
    let mut arguments = vec!["recover".to_owned(), "--cluster=.".to_owned()];
    arguments.extend(
        survivors
            .iter()
            .map(|index| format!("replica-{index}/data")),
    );
    arguments.extend(options.iter().map(ToString::to_string));
    run_vumara(&cluster.directory.0, arguments)
}

/// Recovers from plain data directories, copies the old replicas to `epoch-N`, and installs the new epoch.
fn install_next_epoch(cluster: &mut LocalCluster, survivors: &[usize]) -> Output {
    install_next_epoch_accepting(cluster, survivors, survivors.len() < 3)
}

fn install_next_epoch_accepting(
    cluster: &mut LocalCluster,
    survivors: &[usize],
    accepts_data_loss: bool,
) -> Output {
    let option = accepts_data_loss.then_some("--accept-data-loss");
    install_next_epoch_with_options(cluster, survivors, option.as_slice())
}

fn install_next_epoch_with_options(
    cluster: &mut LocalCluster,
    survivors: &[usize],
    options: &[&str],
) -> Output {
    let name = format!("recovered-{}", cluster.config.epoch + 1);
    let options = [&["--output", &name], options].concat();
    let output = run_recover(cluster, survivors, &options);
    assert!(output.status.success(), "{output:?}");
    let root = &cluster.directory.0;
    let old = root.join(format!("epoch-{}", cluster.config.epoch));
    fs::create_dir(&old).unwrap();
    for replica in (0..7).map(|index| format!("replica-{index}")) {
        support::copy_directory(&root.join(&replica), &old.join(&replica));
    }
    support::install_epoch(root, &name);
    cluster.config = ClusterConfig::load(root).unwrap();
    output
}

fn send_command(cluster: &LocalCluster, dispatcher: u32, command: &Command) -> CommandReply {
    let path = cluster.directory.get_dispatcher_key_file(dispatcher);
    let keys = read_device_keys(&path, cluster.config.cluster_id)
        .unwrap()
        .remove(0);
    let mut client = DispatcherClient::connect(&(&cluster.config).into(), keys, TIMEOUT).unwrap();
    client.send_command(command, TIMEOUT).unwrap().reply
}

/// Lets trains move after the first recovery, through dispatchers that no load generator uses.
fn lift_recovery_stop(cluster: &LocalCluster) {
    for dispatcher in [6, 7] {
        send_command(cluster, dispatcher, &Command::Lift { id: STOP_ORDER_ID });
    }
}

#[test]
fn saved_grants_and_closures_survive_4_lost_disks_and_trains_stop_until_2_dispatchers_agree() {
    let mut cluster = LocalCluster::start();
    cluster.wait_for_status(6, "a checkpoint is stable", |status| {
        status.node.stable_height > 0
    });
    cluster.grant_path();
    let request = Request::Move {
        path: GRANTED_PATH.into(),
        marks: 0b111,
    };
    let old_certificate = cluster
        .connect_train()
        .send_request(&request, TIMEOUT)
        .unwrap()
        .certificate;
    assert_refused(
        &run_recover(&cluster, &[6], &["--output=early"]),
        &["locked"],
    );
    let (id, restriction) = (
        RestrictionId(7),
        Restriction::Closure {
            blocks: vec![BlockId(5)],
        },
    );
    send_command(
        &cluster,
        2,
        &Command::Impose {
            id,
            restriction: restriction.clone(),
        },
    );
    kill_replicas(&mut cluster);
    for index in 0..4 {
        fs::remove_dir_all(cluster.get_replica_path(index, "data")).unwrap();
    }
    fs::write(cluster.get_replica_path(4, "data/log-manifest"), "damaged").unwrap();
    assert_refused(
        &run_recover(&cluster, &[0], &["--output=missing"]),
        &["replica-0/data"],
    );
    assert_refused(
        &run_recover(&cluster, &[4, 5, 6], &["--output=trial"]),
        &["survivor_count=2", "--accept-data-loss", "log-manifest"],
    );
    assert_refused(
        &run_recover(
            &cluster,
            &[4, 5, 6],
            &["--output=replica-6", "--accept-data-loss"],
        ),
        &["not empty"],
    );
    assert_refused(
        &run_recover(&cluster, &[6], &["--output=same", "--epoch=0"]),
        &["epoch=0"],
    );

    let old_service = ServiceConfig::from(&ClusterConfig {
        recovery_keys: None,
        ..cluster.config.clone()
    });
    let old_files = [4, 5, 6].map(|index| read_files(&cluster.get_replica_path(index, "data")));
    assert!(
        run_recover(
            &cluster,
            &[4, 5, 6],
            &["--output=trial", "--accept-data-loss", "--unsigned"]
        )
        .status
        .success()
    );
    assert!(
        old_files == [4, 5, 6].map(|index| read_files(&cluster.get_replica_path(index, "data")))
    );
    let output = install_next_epoch_accepting(&mut cluster, &[4, 5, 6], true);
    assert!(!String::from_utf8_lossy(&output.stderr).contains("saved answers may be lost"));
    assert!(String::from_utf8_lossy(&output.stdout).contains("lift restriction 4294967295"));
    cluster.start_replicas(0..7);

    cluster.assert_path_is_held();
    let reply = send_command(&cluster, 3, &Command::ShowRestriction { id });
    assert!(
        matches!(reply, CommandReply::Restriction { restriction: found, .. } if found == restriction)
    );
    let mut train = cluster.connect_train();
    let mut assert_stop_order = |expected: Option<RestrictionId>| {
        let certified = train.send_request(&request, TIMEOUT).unwrap();
        let (old, new) = (&old_certificate.answer, &certified.certificate.answer);
        assert!(
            new.height > old.height
                && new.batch_time_ms > old.batch_time_ms
                && new.session > old.session
        );
        assert_eq!(certified.reply.stop_order, expected);
        assert_eq!(
            train
                .get_permitted_path(&[request.get_path()[0]])
                .is_empty(),
            expected.is_some()
        );
    };
    for dispatcher in [0, 2] {
        assert_stop_order(Some(STOP_ORDER_ID));
        send_command(&cluster, dispatcher, &Command::Lift { id: STOP_ORDER_ID });
    }
    assert_stop_order(None);

    assert!(old_certificate.verify(&old_service.cluster).is_ok());
    assert!(
        old_certificate
            .verify(&cluster.config.to_cluster())
            .is_err()
    );
    let keys = read_device_keys(
        &cluster.directory.get_train_key_file(),
        cluster.config.cluster_id,
    )
    .unwrap();
    wait_until(
        "a train with an old cluster file without recovery keys is told of epoch=1",
        || {
            let result = TrainClient::connect(
                &old_service,
                &cluster.config.load_layout().unwrap(),
                keys[1].clone(),
                Duration::from_millis(300),
            );
            result
                .err()
                .expect("the old epoch must get no answer")
                .to_string()
                .contains("epoch=1")
        },
    );

    // A second disaster, with one survivor.
    cluster.wait_for_status(3, "it has a checkpoint of the new epoch", |status| {
        status.node.stable_height > cluster.config.genesis.batch.height
    });
    kill_replicas(&mut cluster);
    let old_data = cluster.directory.0.join("epoch-0/replica-6/data");
    let arguments = [
        "recover",
        "--cluster=.",
        "--output=stale",
        old_data.to_str().unwrap(),
    ];
    assert_refused(
        &run_vumara(&cluster.directory.0, arguments),
        &["holds a certificate", "epoch=1"],
    );
    let output = install_next_epoch(&mut cluster, &[3]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("survivor_count=1"));
    cluster.start_replicas(0..7);
    cluster.assert_path_is_held();
}

#[test]
fn status_names_the_cause_of_a_halt_by_3_emptied_disks_and_recover_loses_nothing() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    for index in 0..3 {
        cluster.stop_replica(index, Signal::KILL);
        fs::remove_dir_all(cluster.get_replica_path(index, "data")).unwrap();
    }
    (0..3).for_each(|index| cluster.spawn_replica(index));
    wait_until("status names the cause", || {
        let output = run_vumara(&cluster.directory.0, ["status", "--cluster=."]);
        let text = String::from_utf8_lossy(&output.stdout);
        !output.status.success() && text.contains("Replicas [0, 1, 2] lack their vote history")
    });
    kill_replicas(&mut cluster);
    let output = install_next_epoch(&mut cluster, &[3, 4, 5, 6]);
    // Two of these disks could have reverted to an earlier state.
    assert!(String::from_utf8_lossy(&output.stderr).contains("because answers may be lost"));
    cluster.start_replicas(0..7);
    cluster.assert_path_is_held();
}

#[test]
fn the_new_epoch_starts_on_other_machines_than_a_change_had_named() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    let mut ports = vumara_launcher::PortReservations::default();
    let lost_address = support::reserve_base_address(&mut ports);
    for line in [
        &format!("change prepare --replica=0 --address={lost_address} --output=move.change"),
        "change confirm move.change --dispatcher=0",
        "change confirm move.change --dispatcher=1",
    ] {
        let output = run_vumara(&cluster.directory.0, line.split(' ').chain(["--cluster=."]));
        assert!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
    }
    cluster.wait_for_exit(0);
    (1..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    let taken_address = cluster.config.replicas[6].addresses.peer;
    let options = ["--output=refused", &format!("--address=0={taken_address}")];
    assert_refused(
        &run_recover(&cluster, &[3, 4, 5, 6], &options),
        &["repeats"],
    );

    let addresses = [(); 3].map(|()| support::reserve_base_address(&mut ports));
    let options = [0, 1, 2].map(|index| format!("--address={index}={}", addresses[index]));
    let options = options.each_ref().map(String::as_str);
    install_next_epoch_with_options(&mut cluster, &[1, 2, 3, 4, 5, 6], &options);
    for (entry, expected) in cluster.config.replicas.iter().zip(addresses) {
        assert_eq!(entry.addresses.peer, expected);
    }
    cluster.start_replicas(0..5);
    cluster.assert_path_is_held();
}

#[test]
fn a_replica_or_a_data_directory_of_the_old_epoch_is_refused() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    kill_replicas(&mut cluster);
    install_next_epoch(&mut cluster, &[4, 5, 6]);
    let old_directory = ClusterDirectory(cluster.directory.0.join("epoch-0"));
    let old_data = old_directory
        .get_replica_directory(create_id(6))
        .join("data");
    fs::remove_dir_all(cluster.get_replica_path(6, "data")).unwrap();
    support::copy_directory(&old_data, &cluster.get_replica_path(6, "data"));
    let output = run_vumara(
        &cluster.directory.0,
        ["replica", "--config=replica-6/replica.toml"],
    );
    assert_refused(&output, &["epoch=0", "epoch=1"]);

    let new_directory = std::mem::replace(&mut cluster.directory, old_directory);
    cluster.spawn_replica(6);
    cluster.directory = new_directory;
    cluster.wait_for_status(6, "it runs", |_| true);
    cluster.start_replicas(0..6);
    cluster.assert_path_is_held();
    let fetch_status = |index: usize| {
        vumara_server::fetch_status(cluster.config.replicas[index].addresses.http, TIMEOUT).unwrap()
    };
    assert!((0..6).all(|index| !fetch_status(index).node.peers[6].is_live));

    // It finds the manifest at its peers, stops for good, and serves it, also after a restart.
    let old_directory = ClusterDirectory(cluster.directory.0.join("epoch-0"));
    let old_state = vumara_protocol::RecoveryState {
        epoch: 0,
        ..cluster.config.to_recovery_state().unwrap()
    };
    let addresses = cluster.config.replicas[6].addresses;
    let wait_for_standby = || {
        wait_until("the old replica serves only the manifest", || {
            vumara_service::fetch_statements(addresses.device, &mut { old_state }).len() == 1
                && vumara_server::fetch_status(addresses.http, TIMEOUT).is_err()
        });
    };
    wait_for_standby();
    kill_replicas(&mut cluster);
    cluster.directory = old_directory;
    cluster.spawn_replica(6);
    wait_for_standby();
}

fn wait_for_progress(generator: &mut LoadGenerator, is_done: impl Fn(&Progress) -> bool) {
    wait_until("the load progresses", || {
        is_done(&generator.get_progress().unwrap())
    });
}

#[test]
fn the_history_of_a_railway_keeps_every_safety_promise_across_a_recovery_under_load() {
    let sizes = GeneratorConfig {
        train_count: 12,
        sensor_count: 200,
        ..Default::default()
    };
    // These set how long the recovery fences the blocks.
    let parameters = vumara_authority::Parameters {
        permission_lifetime_ms: 5_000,
        removal_wait_ms: 6_000,
        ..Default::default()
    };
    let mut cluster =
        LocalCluster::create_with_parameters(generate_layout(&sizes).unwrap(), 12, parameters);
    let (config, directory) = (&cluster.config, &cluster.directory);
    let history_directory = directory.0.join("history");
    let load = LoadConfig {
        motion_speedup: 20.0,
        trains_per_connection: 4,
        dispatcher_interval_ms: Some(50),
        thread_count: Some(1),
        history_directory: Some(history_directory.clone()),
        ..LoadConfig::new(
            directory.get_cluster_file(),
            directory.get_provisioning_file(),
        )
    };
    let header = Header::new(config, config.load_layout().unwrap());
    cluster.start_replicas(0..7);
    let mut generator = LoadGenerator::start(load.clone()).unwrap();
    wait_for_progress(&mut generator, |progress| {
        progress.is_ready && progress.blocks_entered > 12
    });
    kill_replicas(&mut cluster);
    generator.finish(Duration::from_millis(100)).unwrap();

    install_next_epoch(&mut cluster, &[0, 3, 5]);
    cluster.start_replicas(0..7);
    let mut generator = LoadGenerator::start(load).unwrap();
    wait_for_progress(&mut generator, |progress| {
        progress.is_ready && progress.request_count > 24
    });
    assert_eq!(generator.get_progress().unwrap().blocks_entered, 0);
    let lift_us = vumara_client::read_monotonic_us();
    lift_recovery_stop(&cluster);
    wait_for_progress(&mut generator, |progress| progress.blocks_entered > 12);
    let result = generator.finish(TIMEOUT).unwrap();
    assert_eq!(
        (result.railway.collision_count, result.violations),
        (0, Vec::new())
    );

    header.save(&history_directory).unwrap();
    let history = History::load(&history_directory).unwrap();
    let list_violations = |recoveries| {
        let options = CheckOptions {
            deadline_us: None,
            recoveries,
            ..CheckOptions::default()
        };
        check_history(&history, &options).unwrap().violations
    };
    let recovery = vumara_history::Recovery {
        epoch: cluster.config.epoch,
        public_keys: cluster.config.get_public_keys(),
        last_kept_height: cluster.config.genesis.batch.height,
        may_have_lost_answers: true,
        stop_order: vumara_authority::RestrictionId(u32::MAX),
        on_sight_stops: Vec::new(),
        unrecorded_lift_us: Some(lift_us),
    };
    let violations = list_violations(vec![recovery.clone()]);
    assert!(violations.is_empty(), "violations={violations:?}");
    let (mut with_old_keys, mut without_lift) = (recovery.clone(), recovery);
    with_old_keys.public_keys = header.public_keys;
    without_lift.unrecorded_lift_us = None;
    assert!(!list_violations(vec![with_old_keys]).is_empty());
    assert!(!list_violations(vec![without_lift]).is_empty());
}

/// Calls `use_cluster`, and then starts all replicas from copies of their data from before that call.
fn restore_old_copies<T>(
    cluster: &mut LocalCluster,
    use_cluster: impl FnOnce(&LocalCluster) -> T,
) -> T {
    let list_paths = |name| Vec::from_iter((0..7).map(|it| cluster.get_replica_path(it, name)));
    let paths = Vec::from_iter(list_paths("data").into_iter().zip(list_paths("copy")));
    kill_replicas(cluster);
    (paths.iter()).for_each(|(data, copy)| support::copy_directory(data, copy));
    cluster.start_replicas(0..7);
    let result = use_cluster(cluster);
    kill_replicas(cluster);
    for (data, copy) in paths {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(copy, data).unwrap();
    }
    cluster.start_replicas(0..7);
    result
}

/// Returns how many replicas `vumara status` shows as stopped by a certificate of `sender`.
fn count_forked_replicas(cluster: &LocalCluster, sender: &str) -> usize {
    let output = run_vumara(&cluster.directory.0, ["status", "--cluster=."]);
    let cause = format!("the history has forked: {sender}");
    String::from_utf8_lossy(&output.stdout)
        .matches(&cause)
        .count()
}

#[test]
fn a_train_stops_a_cluster_that_was_restored_from_old_copies_until_it_is_recovered() {
    let mut cluster = LocalCluster::start();
    let mut train = restore_old_copies(&mut cluster, |cluster| {
        cluster.grant_path();
        cluster.connect_train()
    });
    wait_until("3 replicas have stopped", || {
        train.run_for(Duration::from_millis(200)).unwrap();
        count_forked_replicas(&cluster, "device=") >= 3
    });
    kill_replicas(&mut cluster);
    (0..7).for_each(|index| cluster.spawn_replica(index));
    wait_until("they stay stopped without the train", || {
        count_forked_replicas(&cluster, "device=") >= 3
    });

    (0..7).for_each(|index| run_documented_commands(&cluster, "recover collect", index));
    let evidence = Vec::from_iter((0..7).map(|index| format!("evidence-{index}")));
    let options = ["--output=epoch-1", "--accept-data-loss"].into_iter();
    let output = run_recover(
        &cluster,
        &[],
        &Vec::from_iter(options.chain(evidence.iter().map(String::as_str))),
    );
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && message.contains("because answers may be lost"),
        "{output:?}"
    );
    (0..7).for_each(|index| run_documented_commands(&cluster, "recover install --config", index));
    run_documented_commands(&cluster, "recover install --cluster", 0);
    cluster.config = ClusterConfig::load(&cluster.directory.0).unwrap();
    let request = Request::Move {
        path: GRANTED_PATH.into(),
        marks: 0b111,
    };
    let reply = train.send_request(&request, TIMEOUT).unwrap().reply;
    assert_eq!(
        reply.outcome,
        Outcome::Refused(RequestRefusal::NotRegistered)
    );
    assert_eq!(
        (train.get_epoch(), reply.stop_order),
        (1, Some(STOP_ORDER_ID))
    );
}

#[test]
fn an_observer_stops_a_cluster_that_was_restored_from_old_copies() {
    let mut cluster = LocalCluster::start();
    restore_old_copies(&mut cluster, |cluster| {
        let _observer = cluster.start_observer();
        let answer = cluster
            .connect_train()
            .send_request(&Request::Deregister, TIMEOUT);
        cluster.wait_for_audit_height(answer.unwrap().certificate.answer.height);
    });
    let _observer = cluster.start_observer();
    wait_until("3 replicas have stopped", || {
        count_forked_replicas(&cluster, "observer=") >= 3
    });
}

#[test]
fn a_moved_replica_exposes_http_only_if_it_did_before() {
    let mut cluster = LocalCluster::start();
    kill_replicas(&mut cluster);
    // `recover` is offline, so nothing connects to these addresses.
    let cluster_file = cluster.directory.0.join("cluster.toml");
    let http = format!("\"{}\"", cluster.config.replicas[0].addresses.http);
    let text = fs::read_to_string(&cluster_file).unwrap();
    fs::write(&cluster_file, text.replace(&http, "\"192.0.2.100:7403\"")).unwrap();
    let moves = Vec::from_iter((0..7).map(|it| format!("--address={it}=192.0.2.1{it}:7400")));
    let mut options = vec!["--output=moved"];
    options.extend(moves.iter().map(String::as_str));
    let output = run_recover(&cluster, &[0, 1, 2, 3, 4], &options);
    assert!(output.status.success(), "{output:?}");
    let moved = ClusterConfig::load(&cluster.directory.0.join("moved")).unwrap();
    assert_eq!(
        [0, 1].map(|index| moved.replicas[index].addresses.http.to_string()),
        ["192.0.2.10:7403", "127.0.0.1:7403"]
    );
}

/// Runs the `sh` block of the manual's recovery procedure that contains `text`, with `N` set.
fn run_documented_commands(cluster: &LocalCluster, text: &str, replica_index: usize) {
    let manual = include_str!("../../../docs/operations.md");
    let mut blocks =
        (manual.split("```sh\n").skip(1)).map(|rest| rest.split("```").next().unwrap());
    let script = blocks.find(|block| block.contains(text)).unwrap();
    // All machines share the cluster's directory.
    let script = script.replace(" replica-$N", " epoch-1/replica-$N");
    let script = script.replace("/var/lib/vumara", "replica-$N");
    // The procedure requires this for fewer than 3 intact survivors.
    let script = script.replace("--audit-log", "--accept-data-loss --audit-log");
    // The first of two dispatchers gets status 4.
    let script = script.replace("0 lift 4294967295", "0 lift 4294967295 || [ $? = 4 ]");
    let output = std::process::Command::new("sh")
        .args([
            "-ec",
            &format!("vumara() {{ \"$BINARY\" \"$@\"; }}\n{script}"),
        ])
        .env("BINARY", support::BINARY)
        .env("N", replica_index.to_string())
        .env("VUMARA_CLUSTER", &cluster.directory.0)
        .current_dir(&cluster.directory.0)
        .output()
        .unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
}

#[test]
fn an_audit_log_that_is_newer_than_every_disk_is_recovered_by_the_documented_commands() {
    let mut cluster = LocalCluster::start();
    let _observer = cluster.start_observer();
    for index in [5, 6] {
        cluster.stop_replica(index, Signal::KILL);
    }
    cluster.grant_path();
    let request = Request::Move {
        path: GRANTED_PATH.into(),
        marks: 0b111,
    };
    let granted = cluster
        .connect_train()
        .send_request(&request, TIMEOUT)
        .unwrap();
    cluster.wait_for_audit_height(granted.certificate.answer.height);
    for index in 0..5 {
        cluster.stop_replica(index, Signal::KILL);
        fs::remove_dir_all(cluster.get_replica_path(index, "data")).unwrap();
    }
    let mut options = vec!["--audit-log=audit", "--output=log-only"];
    assert_refused(
        &run_recover(&cluster, &[], &options),
        &["survivor_count=0", "--accept-data-loss"],
    );
    options.extend(["--accept-data-loss", "--unsigned"]);
    let output = run_recover(&cluster, &[], &options);
    assert!(output.status.success(), "{output:?}");

    // Replica 0 has lost its machine, with its key file.
    fs::remove_dir_all(cluster.get_replica_path(0, "")).unwrap();
    (1..7).for_each(|index| run_documented_commands(&cluster, "recover collect", index));
    run_documented_commands(&cluster, "recover --cluster", 0);
    (0..7).for_each(|index| run_documented_commands(&cluster, "recover install --config", index));
    run_documented_commands(&cluster, "recover install --cluster", 0);
    cluster.config = ClusterConfig::load(&cluster.directory.0).unwrap();
    cluster.start_replicas(0..7);
    let train = vumara_authority::TrainId(0);
    let CommandReply::Train { record, .. } =
        send_command(&cluster, 0, &Command::ShowTrain { train })
    else {
        panic!("expected a train record");
    };
    assert_eq!(record.path, GRANTED_PATH);
    cluster.wait_for_audit_height(cluster.config.genesis.batch.height + 1);
    run_documented_commands(&cluster, "lift 4294967295", 0);
}

#[test]
fn a_closure_that_2_reverted_disks_hide_is_reported_as_possibly_lost() {
    let mut cluster = LocalCluster::start();
    cluster.grant_path();
    let root = cluster.directory.0.clone();
    (0..4).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    for index in [2, 3] {
        let copy = root.join(format!("reverted-{index}"));
        support::copy_directory(&cluster.get_replica_path(index, "data"), &copy);
    }
    cluster.start_replicas([2, 3]);
    let blocks = vec![BlockId(5)];
    let (id, restriction) = (RestrictionId(7), Restriction::Closure { blocks });
    send_command(&cluster, 2, &Command::Impose { id, restriction });
    (2..7).for_each(|index| _ = cluster.stop_replica(index, Signal::KILL));
    let line =
        "recover --cluster=. --output=new replica-0/data replica-1/data reverted-2 reverted-3";
    let output = run_vumara(&root, line.split(' '));
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && message.contains("because answers may be lost"),
        "{output:?}"
    );
}

#[test]
fn a_certificate_of_a_lost_batch_is_marked() {
    let mut cluster = LocalCluster::start();
    let root = cluster.directory.0.clone();
    let read_json = |line: &str| -> serde_json::Value {
        let output = run_vumara(&root, line.split(' '));
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    };
    let save_certificate = |name: &str| {
        let options = format!("--timeout-s=60 --json --certificate={name}");
        read_json(&format!("dispatch --cluster=. {options} stop-all"))
    };
    let observer = cluster.start_observer();
    let kept = save_certificate("kept.json");
    cluster.wait_for_audit_height(kept["results"][0]["height"].as_u64().unwrap());
    drop(observer);
    save_certificate("lost.json");
    kill_replicas(&mut cluster);
    let options = ["--audit-log=audit", "--accept-data-loss"];
    install_next_epoch_with_options(&mut cluster, &[], &options);
    cluster.start_replicas(0..7);
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(cluster.config.genesis.batch.height + 1);

    let command = "audit verify-certificate --cluster=before-epoch-1 --log=audit --epoch=0";
    for (name, expected) in [("kept.json", None), ("lost.json", Some(true))] {
        let description = read_json(&format!("{command} {name}"));
        assert_eq!(description["is_lost"].as_bool(), expected, "{description}");
    }
}
