//! Devices, consoles and observers that keep the files of epoch 0 through recoveries of real processes.

#[path = "adoption/relay.rs"]
mod relay;
mod support;
#[path = "adoption/switches.rs"]
mod switches;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use support::*;
use vumara_authority::{
    BlockId, Command, CommandReply, Layout, Outcome, Parameters, Request, Restriction,
    RestrictionId, SensorState, TrainId,
};
use vumara_client::{ClientError, DispatcherClient, SensorClient, ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys, read_statements};
use vumara_launcher::{ChildProcess, PortReservations, Signal, build_replica_command};
use vumara_protocol::frame::{Hello, PONG_FRAME, PROTOCOL_VERSION, RecoveryPart};
use vumara_protocol::{Challenge, DeviceKeys};

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
/// Many times what a running cluster needs to answer.
const SILENCE_DURATION: Duration = Duration::from_secs(3);
const HOLD_ID: RestrictionId = RestrictionId(u32::MAX);

fn start_cluster() -> LocalCluster {
    // These shorten the fences of a recovered epoch.
    let parameters = Parameters {
        permission_lifetime_ms: 2_000,
        removal_wait_ms: 3_000,
        ..Parameters::default()
    };
    let layout = Layout::straight_line(BLOCK_COUNT);
    let mut cluster = LocalCluster::create_with_parameters(layout, 2, parameters);
    cluster.start_replicas(0..7);
    cluster
}

#[track_caller]
fn run_line(directory: &Path, line: &str, expected_status: i32) -> String {
    let output = run_vumara(directory, line.split_whitespace());
    assert_eq!(
        output.status.code(),
        Some(expected_status),
        "{line}: {output:?}"
    );
    String::from_utf8(output.stdout).unwrap()
}

/// Follows the manual. Replicas other than `survivors` lose their disks and keys, and must not be running.
fn recover_cluster(cluster: &mut LocalCluster, survivors: &[usize], options: &str) {
    let (root, name) = (&cluster.directory.0.clone(), cluster.config.epoch + 1);
    let mut line = format!("recover --cluster . --output epoch-{name} {options}");
    fs::create_dir(root.join(format!("for-{name}"))).unwrap();
    for index in survivors {
        let (config, evidence) = (
            format!("replica-{index}/replica.toml"),
            format!("for-{name}/evidence-{index}"),
        );
        run_line(
            root,
            &format!("recover collect --config {config} --output {evidence}"),
            0,
        );
        line += &format!(" {evidence}");
    }
    let lost_indexes = Vec::from_iter((0..7).filter(|index| !survivors.contains(index)));
    for &index in &lost_indexes {
        fs::remove_dir_all(cluster.get_replica_path(index, "data")).unwrap();
        fs::remove_file(cluster.get_replica_path(index, "replica.key")).unwrap();
    }
    run_line(root, &line, 0);
    install_epoch(root, &format!("epoch-{name}"));
    cluster.config = ClusterConfig::load_installed(root).unwrap();
    cluster.start_replicas(lost_indexes);
    for &index in survivors {
        cluster.wait_for_status(index, "it is ready", |it| it.is_ready && it.epoch == name);
    }
}

fn kill_replicas(cluster: &mut LocalCluster, indexes: impl IntoIterator<Item = usize>) {
    for index in indexes {
        cluster.stop_replica(index, Signal::KILL);
    }
}

fn format_moves(ports: &mut PortReservations, indexes: impl IntoIterator<Item = usize>) -> String {
    let format_move = |index| format!(" --address {index}={}", reserve_base_address(ports));
    indexes.into_iter().map(format_move).collect()
}

/// A machine with the files that the cluster had when the machine was installed.
struct Machine(ClusterDirectory);

impl Machine {
    fn install(cluster: &LocalCluster, name: &str) -> Self {
        let (root, path) = (&cluster.directory.0, cluster.directory.0.join(name));
        copy_directory(&root.join("devices"), &path.join("devices"));
        let names = [
            "cluster.toml",
            "layout.bin",
            "genesis.snapshot",
            "observer.key",
            "changes.bin",
        ];
        for name in names.into_iter().filter(|name| root.join(name).exists()) {
            fs::copy(root.join(name), path.join(name)).unwrap();
        }
        Self(ClusterDirectory(path))
    }

    fn load_config(&self) -> ClusterConfig {
        ClusterConfig::load(&self.0.0).unwrap()
    }

    fn read_keys(&self, path: PathBuf) -> Vec<DeviceKeys> {
        read_device_keys(&path, self.load_config().cluster_id).unwrap()
    }

    fn connect_train(&self) -> TrainClient {
        let (config, keys) = (
            self.load_config(),
            self.read_keys(self.0.get_train_key_file()),
        );
        let layout = config.load_layout().unwrap();
        TrainClient::connect(&(&config).into(), &layout, keys[0].clone(), TIMEOUT).unwrap()
    }

    fn create_sensors(&self, service: &ServiceConfig) -> SensorClient {
        SensorClient::new(service, self.read_keys(self.0.get_sensor_key_file())).unwrap()
    }

    fn connect_dispatcher(&self, index: u32) -> DispatcherClient {
        let keys = self
            .read_keys(self.0.get_dispatcher_key_file(index))
            .remove(0);
        DispatcherClient::connect(&(&self.load_config()).into(), keys, TIMEOUT).unwrap()
    }

    /// A file where the directory should be also stops the superuser.
    fn break_link_directory(&self) {
        fs::write(self.0.0.join("links"), "").unwrap();
    }

    #[track_caller]
    fn run_line(&self, line: &str, expected_status: i32) -> String {
        run_line(&self.0.0, &format!("{line} --cluster ."), expected_status)
    }

    fn read_status_epoch(&self) -> Value {
        let output = run_vumara(&self.0.0, ["status", "--json", "--cluster=."]);
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["epoch"].take()
    }

    fn spawn_program(&self, line: &str, stdout: impl Into<Stdio>) -> ChildProcess {
        let mut command = std::process::Command::new(BINARY);
        (command
            .args(line.split(' '))
            .arg("--cluster")
            .arg(&self.0.0))
        .stdout(stdout);
        ChildProcess::spawn(command, &self.0.0.join("program.log"), &[]).unwrap()
    }

    fn start_observer(&self) -> ChildProcess {
        self.spawn_program("observer --listen=127.0.0.1:0", Stdio::null())
    }

    /// Waits until the log verifies without a gap, and has batches of exactly `expected` epochs.
    fn wait_for_logged_epochs(&self, expected: &[u64]) {
        wait_until(&format!("the log has epochs={expected:?}"), || {
            let output = run_vumara(&self.0.0, ["audit", "verify", "--json", "--cluster=."]);
            let summaries = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
            let epochs = (summaries.map(Result::<Value, _>::unwrap))
                .filter(|it| it["batch_count"] != 0 && it["other_epoch_segment_count"] == 0)
                .map(|it| it["epoch"].as_u64().unwrap());
            output.status.success() && Vec::from_iter(epochs) == expected
        });
    }
}

/// Reports block 0 as occupied and all others as clear, and fails on any error.
struct Gateway {
    is_running: Arc<AtomicBool>,
    thread: thread::JoinHandle<SensorClient>,
}

impl Gateway {
    fn start(mut sensors: SensorClient, block_count: u32) -> Self {
        let is_running = Arc::new(AtomicBool::new(true));
        let shared = is_running.clone();
        let thread = thread::spawn(move || {
            while shared.load(Ordering::Relaxed) {
                for block in 0..block_count {
                    let state =
                        [SensorState::Clear, SensorState::Occupied][usize::from(block == 0)];
                    sensors.set_state(BlockId(block), state).unwrap();
                }
                sensors.run_for(Duration::from_millis(20)).unwrap();
            }
            sensors
        });
        Self { is_running, thread }
    }

    fn stop(self) -> SensorClient {
        self.is_running.store(false, Ordering::Relaxed);
        self.thread.join().unwrap()
    }
}

fn create_move() -> Request {
    Request::Move {
        path: GRANTED_PATH.into(),
        marks: 0b111,
    }
}

fn count_permitted_blocks(train: &TrainClient) -> usize {
    (train.get_permitted_path(&[GRANTED_PATH[0]])).len()
}

fn wait_for_permission(train: &mut TrainClient) {
    wait_until("the path is permitted", || {
        let request = match train.get_reply().unwrap().authority.is_empty() {
            true => Request::Register {
                path: GRANTED_PATH[..1].into(),
            },
            false => create_move(),
        };
        train.send_request(&request, TIMEOUT).unwrap();
        count_permitted_blocks(train) == GRANTED_PATH.len()
    });
}

fn report_occupancy(sensors: &mut SensorClient, timeout: Duration) -> Result<(), ClientError> {
    sensors.set_state(BlockId(0), SensorState::Occupied)?;
    sensors.wait_until_acknowledged(timeout)
}

#[test]
fn running_programs_continue_after_3_replicas_are_replaced_at_other_addresses() {
    let (mut cluster, mut ports) = (start_cluster(), PortReservations::default());
    let [vehicle, trackside, console, room] =
        ["vehicle", "trackside", "console", "room"].map(|name| Machine::install(&cluster, name));
    let service = ServiceConfig::from(&trackside.load_config());
    let gateway = Gateway::start(trackside.create_sensors(&service), BLOCK_COUNT);
    let (mut train, _observer) = (vehicle.connect_train(), room.start_observer());
    let [mut sender, mut reader, mut imposer] =
        [2, 3, 4].map(|index| vehicle.connect_dispatcher(index));
    wait_for_permission(&mut train);
    room.wait_for_logged_epochs(&[0]);
    let (feed, feed_writer) = std::io::pipe().unwrap();
    let _feed = room.spawn_program("audit export --follow", feed_writer);

    kill_replicas(&mut cluster, 0..3);
    let query = Command::ShowTrain { train: TrainId(0) };
    // The second command would lift the recovery's hold, which its sender has never seen.
    for (dispatcher, command) in [
        (&mut reader, query),
        (&mut sender, Command::Lift { id: HOLD_ID }),
    ] {
        wait_until("the cluster has halted", || {
            dispatcher
                .send_command_once(&command, SHORT_TIMEOUT)
                .is_err()
        });
    }
    let imposition = std::thread::spawn(move || {
        let blocks = vec![BlockId(BLOCK_COUNT - 1)];
        let (id, restriction) = (RestrictionId(1), Restriction::StopBlocks { blocks });
        imposer.send_command(&Command::Impose { id, restriction }, 2 * TIMEOUT)
    });
    recover_cluster(&mut cluster, &[3, 4, 5, 6], &format_moves(&mut ports, 0..3));
    let answer = imposition.join().unwrap().unwrap();
    assert!(matches!(answer.reply, CommandReply::Imposed(_)));
    let reply = train.send_request(&create_move(), TIMEOUT).unwrap().reply;
    assert!(matches!(reply.outcome, Outcome::Accepted(_)) && reply.stop_order.is_some());
    assert_eq!((train.get_epoch(), count_permitted_blocks(&train)), (1, 0));
    let error = sender.resume_command(TIMEOUT).unwrap_err();
    assert!(
        matches!(error, ClientError::Recovered { epoch: 1 }),
        "{error}"
    );
    assert!(sender.resume_command(TIMEOUT).unwrap().is_none());
    let answer = reader.resume_command(TIMEOUT).unwrap().unwrap();
    assert!(matches!(answer.reply, CommandReply::Train { .. }));

    console.run_line("dispatch --timeout-s 60 list", 0);
    console.run_line(&format!("dispatch --timeout-s 60 lift {}", HOLD_ID.0), 4);
    (sender.send_command(&Command::ShowRestriction { id: HOLD_ID }, TIMEOUT)).unwrap();
    let answer = sender.send_command(&Command::Lift { id: HOLD_ID }, TIMEOUT);
    assert_eq!(answer.unwrap().reply, CommandReply::Applied);
    wait_for_permission(&mut train);
    assert_eq!(gateway.stop().get_epoch(), 1);
    for machine in [&vehicle, &trackside, &console] {
        let config = machine.load_config();
        assert_eq!(
            (config.epoch, &config.replicas),
            (1, &cluster.config.replicas)
        );
    }
    room.wait_for_logged_epochs(&[0, 1]);
    assert!(
        room.run_line("audit holder --block B2", 0)
            .contains("rain 0")
    );
    let text = room.run_line("audit verify --epoch 0 --json", 0);
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["epoch"], 0);
    let mut lines = BufReader::new(feed).lines().map(Result::unwrap);
    let first = lines.find(|line| line.contains(r#""epoch":1"#)).unwrap();
    assert!(first.contains(r#""kind":"reset""#), "{first}");
}

#[test]
fn an_idle_console_whose_connections_are_silent_sends_its_command_to_the_new_epoch() {
    let (mut cluster, mut ports) = (start_cluster(), PortReservations::default());
    let machine = Machine::install(&cluster, "console");
    let mut service = ServiceConfig::from(&machine.load_config());
    let relays = service.addresses.map(relay::Relay::start);
    service.addresses = relays.each_ref().map(|it| it.address);
    let keys = machine.read_keys(machine.0.get_dispatcher_key_file(0));
    let mut console = DispatcherClient::connect(&service, keys[0].clone(), TIMEOUT).unwrap();
    let command = Command::WithdrawOnSight { train: TrainId(0) };
    let expected = console.send_command(&command, TIMEOUT).unwrap().reply;

    kill_replicas(&mut cluster, 0..3);
    recover_cluster(&mut cluster, &[3, 4, 5, 6], &format_moves(&mut ports, 0..3));
    thread::sleep(Duration::from_secs(1));
    assert_eq!(
        console.send_command(&command, TIMEOUT).unwrap().reply,
        expected
    );
    assert_eq!(console.get_epoch(), 1);
}

#[test]
fn machines_that_were_down_catch_up_with_two_recoveries_and_new_recovery_keys() {
    let (mut cluster, mut ports) = (start_cluster(), PortReservations::default());
    let [vehicle, console, read_only, room] =
        ["vehicle", "console", "read-only", "room"].map(|name| Machine::install(&cluster, name));
    cluster.grant_path();
    let observer = room.start_observer();
    room.wait_for_logged_epochs(&[0]);
    drop(observer);

    kill_replicas(&mut cluster, 0..3);
    recover_cluster(&mut cluster, &[3, 4, 5, 6], &format_moves(&mut ports, 0..3));
    let root = &cluster.directory.0.clone();
    run_line(root, "keys replace-recovery --cluster . --output next", 0);
    fs::copy(root.join("next/recovery.bin"), root.join("recovery.bin")).unwrap();
    kill_replicas(&mut cluster, 3..6);
    let keys = " --recovery-key next/recovery-0.key --recovery-key next/recovery-2.key";
    // Replica 6 has the only address that the machines know.
    recover_cluster(
        &mut cluster,
        &[0, 1, 2, 6],
        &(format_moves(&mut ports, 3..6) + keys),
    );
    let genesis_height = cluster.config.genesis.batch.height;
    let mut train = vehicle.connect_train();
    assert_eq!(list_segments(train.get_reply().unwrap()), GRANTED_PATH);
    wait_until("no replica has the genesis as a checkpoint", || {
        let answer = train.send_request(&create_move(), TIMEOUT).unwrap();
        answer.certificate.answer.height > genesis_height + 200
    });
    assert_eq!(vehicle.load_config().epoch, 2);

    assert_eq!(console.read_status_epoch(), 2);
    read_only.break_link_directory();
    for machine in [&console, &read_only] {
        assert!(
            machine
                .run_line("dispatch --timeout-s 60 list", 0)
                .contains("recovery")
        );
        machine.run_line("dispatch --timeout-s 60 stop B3", 0);
        machine.run_line("keys list --timeout-s 60", 0);
    }
    let _observer = room.start_observer();
    wait_until("the observer has the genesis", || {
        (room
            .0
            .0
            .join(format!("audit/{:010}-{genesis_height:020}.audit", 2)))
        .exists()
    });
    wait_until("the log verifies", || {
        run_vumara(&room.0.0, ["audit", "verify", "--epoch=2", "--cluster=."])
            .status
            .success()
    });
    for line in ["audit verify", "audit journey --train=0"] {
        let output = run_vumara(&room.0.0, line.split(' ').chain(["--cluster=."]));
        support::assert_refused(&output, &["a whole epoch before epoch=2"]);
    }
}

#[test]
fn a_journey_has_the_grants_that_a_recovery_lost_only_with_their_epoch() {
    let mut cluster = start_cluster();
    let room = Machine::install(&cluster, "room");
    let _observer = room.start_observer();
    room.wait_for_logged_epochs(&[0]);
    kill_replicas(&mut cluster, 5..7);
    cluster.grant_path();
    let journey = "audit journey --train=0";
    wait_until("the log has the grant", || {
        room.run_line(journey, 0).contains("B2")
    });
    kill_replicas(&mut cluster, 0..5);
    (5..7).for_each(|index| cluster.spawn_replica(index));
    recover_cluster(&mut cluster, &[5, 6], "--accept-data-loss");
    room.wait_for_logged_epochs(&[0, 1]);

    let output = run_vumara(&room.0.0, journey.split(' ').chain(["--cluster=."]));
    let [text, warnings] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(
        output.status.success() && !text.contains("granted"),
        "{output:?}"
    );
    assert!(
        warnings.contains("has lost the batches of epoch 0"),
        "{warnings}"
    );
    let text = room.run_line(&format!("{journey} --epoch=0"), 0);
    assert!(text.contains("(lost by a recovery): granted"), "{text}");
    let text = room.run_line("audit holder --block=B2 --epoch=0", 0);
    assert!(text.contains("LOST"), "{text}");

    let archive = room.0.0.join("archive");
    fs::create_dir(&archive).unwrap();
    for entry in fs::read_dir(room.0.0.join("audit")).unwrap().flatten() {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("0000000000") || name.ends_with(".manifest") {
            fs::copy(entry.path(), archive.join(name)).unwrap();
        }
    }
    let text = room.run_line(&format!("{journey} --epoch=0 --log=archive"), 0);
    assert!(text.contains("(lost by a recovery): granted"), "{text}");
    for line in [journey, "audit verify", "audit holder --block=B2"] {
        let arguments = line.split(' ').chain(["--cluster=.", "--log=archive"]);
        let expected = "the manifest of epoch=1, but no segment";
        support::assert_refused(&run_vumara(&room.0.0, arguments), &[expected]);
    }
}

#[test]
fn a_journey_has_an_installed_epoch_or_is_incomplete() {
    let mut cluster = start_cluster();
    let [room, auditor] = ["room", "auditor"].map(|name| Machine::install(&cluster, name));
    let root = &cluster.directory.0.clone();
    for epoch in 0..3 {
        if epoch > 0 {
            recover_cluster(&mut cluster, &[0, 1, 2, 3, 4, 5, 6], "");
        }
        for name in ["cluster.toml", "genesis.snapshot", "recovery.bin"] {
            if epoch == 1 {
                fs::copy(root.join(name), room.0.0.join(name)).unwrap();
            }
        }
        let _observer = room.start_observer();
        run_line(
            root,
            &format!("dispatch --cluster . stop-train 0 --id {epoch}"),
            0,
        );
        wait_until("the log has the stop", || {
            let output = run_vumara(&room.0.0, ["audit", "journey", "--train=0", "--cluster=."]);
            String::from_utf8_lossy(&output.stdout).contains(&format!("restriction {epoch}\n"))
        });
    }
    let line = "audit journey --train=0 --cluster=. --log=../room/audit";
    let text = String::from_utf8(run_vumara(&auditor.0.0, line.split(' ')).stdout).unwrap();
    assert!(text.contains("restriction 1\n"), "{text}");

    for entry in fs::read_dir(room.0.0.join("audit")).unwrap().flatten() {
        if entry.path().to_string_lossy().ends_with("1.manifest") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let output = run_vumara(&auditor.0.0, line.split(' '));
    support::assert_refused(&output, &["a whole epoch before epoch=2"]);
}

#[test]
fn a_sensor_that_has_adopted_never_reports_to_an_old_epoch_that_still_runs() {
    let mut cluster = start_cluster();
    let [trackside, read_only, stale] =
        ["trackside", "read-only", "stale"].map(|name| Machine::install(&cluster, name));
    let root = &cluster.directory.0.clone();
    let old_service = ServiceConfig::from(&trackside.load_config());
    read_only.break_link_directory();
    let unstored_service = ServiceConfig {
        requires_link_directory: false,
        ..ServiceConfig::from(&read_only.load_config())
    };
    kill_replicas(&mut cluster, 0..7);
    for name in (0..7).map(|index| format!("replica-{index}")) {
        copy_directory(&root.join(&name), &root.join("old").join(name));
    }
    (0..4).for_each(|index| cluster.spawn_replica(index));
    recover_cluster(&mut cluster, &[0, 1, 2, 3], "");

    let mut sensors = read_only.create_sensors(&unstored_service);
    wait_until("the wait names the directory", || {
        let result = report_occupancy(&mut sensors, SHORT_TIMEOUT);
        matches!(result.unwrap_err(), ClientError::LinkDirectory(_))
    });
    assert!(report_occupancy(&mut sensors, SILENCE_DURATION).is_err());
    fs::remove_file(read_only.0.0.join("links")).unwrap();
    report_occupancy(&mut sensors, TIMEOUT).unwrap();
    let mut sensors = trackside.create_sensors(&old_service);
    report_occupancy(&mut sensors, TIMEOUT).unwrap();

    // As if the sensors could reach only replicas that have never learned of the recovery.
    kill_replicas(&mut cluster, 0..7);
    for name in (0..7).map(|index| format!("replica-{index}")) {
        fs::remove_dir_all(root.join(&name)).unwrap();
        fs::rename(root.join("old").join(&name), root.join(name)).unwrap();
    }
    cluster.start_replicas(0..7);
    let mut unaware = stale.create_sensors(&(&stale.load_config()).into());
    report_occupancy(&mut unaware, TIMEOUT).unwrap();
    for mut sensors in [sensors, trackside.create_sensors(&old_service)] {
        let error = report_occupancy(&mut sensors, SILENCE_DURATION).unwrap_err();
        assert!(error.to_string().contains("epoch=0"), "{error}");
    }
}

#[test]
fn running_programs_leave_5_replicas_that_still_answer() {
    let (mut cluster, mut ports) = (start_cluster(), PortReservations::default());
    let (machine, root) = (
        Machine::install(&cluster, "machine"),
        &cluster.directory.0.clone(),
    );
    let service = ServiceConfig::from(&machine.load_config());
    let gateway = Gateway::start(machine.create_sensors(&service), BLOCK_COUNT);
    let (mut train, _observer) = (machine.connect_train(), machine.start_observer());
    wait_for_permission(&mut train);
    kill_replicas(&mut cluster, 5..7);
    let moves = format_moves(&mut ports, 0..5);
    let line = format!("recover --cluster . --accept-data-loss --output next {moves}");
    run_line(root, &format!("{line} replica-5/data replica-6/data"), 0);
    wait_for_permission(&mut train);
    machine.wait_for_logged_epochs(&[0]);

    let start_replica = |index| {
        let path = root.join(format!("new-{index}/replica.toml"));
        let line = format!(
            "recover install --config {} next/replica-{index}",
            path.display()
        );
        run_line(root, &line, 0);
        let command = build_replica_command(Path::new(BINARY), &path);
        ChildProcess::spawn(command, &path.with_file_name("log"), &[]).unwrap()
    };
    let _replicas = Vec::from_iter((0..7).map(start_replica));
    wait_until("the train has adopted the epoch", || {
        train.send_request(&create_move(), TIMEOUT).unwrap();
        train.get_epoch() == 1
    });
    assert_eq!(count_permitted_blocks(&train), 0);
    wait_until("the observer records the epoch", || {
        let line = "audit verify --epoch 1 --cluster .";
        run_vumara(&machine.0.0, line.split(' ')).status.success()
    });
    wait_until("the gateway reports in the epoch", || {
        let text = machine.run_line("dispatch --timeout-s 60 show-block B0", 0);
        text.to_lowercase().contains("occupied")
    });
    assert_eq!(gateway.stop().get_epoch(), 1);
}

#[test]
fn two_liars_with_a_manifest_of_one_recovery_key_change_nothing() {
    let mut cluster = start_cluster();
    let (machine, root) = (
        Machine::install(&cluster, "machine"),
        &cluster.directory.0.clone(),
    );
    kill_replicas(&mut cluster, 0..7);
    let survivors = String::from_iter((0..7).map(|index| format!(" replica-{index}/data")));
    let line =
        format!("recover --cluster . --recovery-key recovery-1.key --output forged{survivors}");
    run_vumara(root, line.split(' '));
    let forged = read_statements(&root.join("forged/recovery.bin"))
        .unwrap()
        .remove(0);
    assert_eq!(forged.signatures.len(), 1);
    for (index, epoch) in [(5, 0), (6, 1)] {
        let mut frames = Vec::new();
        let hello = Hello {
            version: PROTOCOL_VERSION,
            cluster_id: cluster.config.cluster_id,
            epoch,
            replica: create_id(index),
            challenge: Challenge([0; 8]),
        };
        hello.write_frame(&mut frames);
        (RecoveryPart::from_statement(&forged.encode(), 0).unwrap()).write_frame(&mut frames);
        frames.extend(PONG_FRAME);
        let listener = TcpListener::bind(cluster.config.replicas[index].addresses.device).unwrap();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                _ = stream.write_all(&frames);
                thread::spawn(move || std::io::copy(&mut stream, &mut std::io::sink()));
            }
        });
    }
    cluster.start_replicas(0..5);

    let _observer = machine.start_observer();
    let service = ServiceConfig::from(&machine.load_config());
    let gateway = Gateway::start(machine.create_sensors(&service), BLOCK_COUNT);
    wait_for_permission(&mut machine.connect_train());
    machine.run_line("dispatch --timeout-s 60 list", 0);
    assert_eq!(machine.read_status_epoch(), 0);
    machine.wait_for_logged_epochs(&[0]);
    assert_eq!(
        (gateway.stop().get_epoch(), machine.load_config().epoch),
        (0, 0)
    );
}

fn apply_change(machine: &Machine, options: &str) {
    machine.run_line(&format!("change prepare {options} --output next.change"), 0);
    for (dispatcher, status) in [(0, 4), (1, 0)] {
        let line = format!("change confirm next.change --dispatcher {dispatcher} --timeout-s 60");
        machine.run_line(&line, status);
    }
    fs::remove_file(machine.0.0.join("next.change")).unwrap();
}

#[test]
fn machines_continue_after_a_recovery_has_lost_their_layout() {
    let mut cluster = start_cluster();
    let root = &cluster.directory.0.clone();
    let operator = Machine(ClusterDirectory(root.clone()));
    apply_change(
        &operator,
        "--add-trains 1 --replica 6 --implementation relations",
    );
    kill_replicas(&mut cluster, 0..7);
    let earlier_changes = fs::read(root.join("changes.bin")).unwrap();
    for name in (0..4).map(|index| format!("replica-{index}")) {
        copy_directory(&root.join(&name), &root.join("old").join(name));
    }
    cluster.start_replicas(0..7);
    (Layout::straight_line(BLOCK_COUNT + 1).save(root.join("longer.json"))).unwrap();
    apply_change(&operator, "--layout longer.json");
    operator.run_line(
        &format!("keys issue --sensor B{BLOCK_COUNT} --output added.keys"),
        0,
    );
    let [vehicle, console, idle] =
        ["vehicle", "console", "idle"].map(|name| Machine::install(&cluster, name));
    let keys =
        [root.join("added.keys"), vehicle.0.get_sensor_key_file()].map(|it| vehicle.read_keys(it));
    let sensors = SensorClient::new(&(&vehicle.load_config()).into(), keys.concat()).unwrap();
    let gateway = Gateway::start(sensors, BLOCK_COUNT + 1);
    let mut train = vehicle.connect_train();
    wait_for_permission(&mut train);

    kill_replicas(&mut cluster, 0..7);
    fs::write(root.join("changes.bin"), earlier_changes).unwrap();
    for name in (0..4).map(|index| format!("replica-{index}")) {
        fs::remove_dir_all(root.join(&name)).unwrap();
        fs::rename(root.join("old").join(&name), root.join(name)).unwrap();
    }
    (0..4).for_each(|index| cluster.spawn_replica(index));
    recover_cluster(&mut cluster, &[0, 1, 2, 3], "--accept-data-loss");
    let error = train.send_request(&create_move(), TIMEOUT).unwrap_err();
    assert!(matches!(error, ClientError::LayoutMismatch(_)), "{error}");
    // The sensor of the lost block shares the connections of this one.
    wait_until("the gateway reports in the new epoch", || {
        let text = console.run_line("dispatch --timeout-s 60 show-block B0", 0);
        text.to_lowercase().contains("occupied")
    });
    assert_eq!(
        (console.load_config().epoch, console.load_config().number()),
        (1, 1)
    );

    apply_change(&console, "--layout ../longer.json");
    wait_until("the train's session reopens", || {
        train.send_request(&create_move(), TIMEOUT).is_ok()
    });
    assert_eq!(train.get_link().unwrap().epoch, 1);
    // The cluster file of epoch 0 now lies beside the changes of epoch 1.
    assert_eq!(
        console.load_config().load_layout().unwrap().block_count(),
        BLOCK_COUNT + 1
    );
    fs::remove_dir_all(console.0.0.join("links")).unwrap();
    assert_eq!(console.connect_train().get_epoch(), 1);
    gateway.stop();

    let (id, area) = (
        cluster.config.cluster_id,
        "name = 'west'\ncluster_file = '.'",
    );
    let listing = format!("format_version = 1\n[[areas]]\n{area}\ncluster_id = '{id}'");
    fs::write(idle.0.0.join("network.toml"), listing).unwrap();
    let line = format!("dispatch --cluster network.toml stop B1 B{BLOCK_COUNT} --id 7");
    run_line(&idle.0.0, &line, 0);
    let text = console.run_line("dispatch show-restriction 7", 0);
    assert!(text.contains(&format!("B1\n  B{BLOCK_COUNT}\n")), "{text}");
}
