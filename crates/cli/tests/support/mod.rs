//! A small cluster of real `vumara replica` processes on loopback.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod test_directory;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use vumara_authority::{BlockId, Layout, Parameters, Request, SegmentId, SensorState, TrainReply};
use vumara_client::{SensorClient, ServiceConfig, TrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_launcher::{ChildProcess, PortReservations, Signal, build_replica_command};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::{InitOptions, ReplicaStatus, fetch_status, initialize_cluster};

use test_directory::{TestDirectory, should_check_deadlines};

pub const BINARY: &str = env!("CARGO_BIN_EXE_vumara");
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const BLOCK_COUNT: u32 = 8;
/// The segments that [`LocalCluster::grant_path`] gives to train 0.
pub const GRANTED_PATH: [SegmentId; 3] = [SegmentId(0), SegmentId(2), SegmentId(4)];

pub fn create_id(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Runs `vumara` in `directory` until it exits. A console's `--timeout-s` defaults to [`TIMEOUT`],
/// unless [`should_check_deadlines`].
pub fn run_vumara(
    directory: &Path,
    arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
) -> Output {
    let arguments = Vec::from_iter(arguments.into_iter().map(|it| it.as_ref().to_owned()));
    let has_prefix = |prefix| (arguments.iter()).any(|it| it.to_string_lossy().starts_with(prefix));
    let has_word = |word| arguments.iter().any(|it| it == word);
    let has_session =
        has_word("dispatch") || has_word("change") && (has_word("confirm") || has_word("sync"));
    let timeout = (has_session && !has_prefix("--timeout-s") && !should_check_deadlines())
        .then(|| format!("--timeout-s={}", TIMEOUT.as_secs()));
    Command::new(BINARY)
        .current_dir(directory)
        .env_remove("VUMARA_CLUSTER")
        .args(arguments)
        .args(timeout)
        .output()
        .unwrap()
}

#[track_caller]
pub fn assert_refused(output: &Output, expected_parts: &[&str]) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        matches!(output.status.code(), Some(1 | 2)),
        "{:?}: {message}",
        output.status
    );
    assert!(
        expected_parts.iter().all(|part| message.contains(part)),
        "expected {expected_parts:?} in: {message}"
    );
}

/// Saves the file as a redirection in Windows PowerShell does.
pub fn convert_to_utf16(path: &Path) {
    let text = format!("\u{feff}{}", std::fs::read_to_string(path).unwrap());
    let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(path, bytes).unwrap();
}

pub fn copy_directory(source: &Path, destination: &Path) {
    std::fs::create_dir_all(destination).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        let path = destination.join(entry.file_name());
        match entry.path().is_dir() {
            true => copy_directory(&entry.path(), &path),
            false => _ = std::fs::copy(entry.path(), path).unwrap(),
        }
    }
}

pub fn list_segments(reply: &TrainReply) -> Vec<SegmentId> {
    reply.authority.iter().map(|held| held.segment).collect()
}

pub struct LocalCluster {
    processes: [Option<ChildProcess>; REPLICA_COUNT],
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    /// The last epoch of which the replicas are known to have stored a batch.
    stored_epoch: Option<u32>,
    _ports: PortReservations,
    _temporary: TestDirectory,
}

impl LocalCluster {
    /// Creates the files, and starts nothing.
    pub fn create() -> Self {
        Self::create_with_layout(Layout::straight_line(BLOCK_COUNT), 2)
    }

    pub fn create_with_layout(layout: Layout, train_count: u32) -> Self {
        Self::create_with_parameters(layout, train_count, Parameters::default())
    }

    pub fn create_with_parameters(
        layout: Layout,
        train_count: u32,
        parameters: Parameters,
    ) -> Self {
        Self::create_with_options(layout, train_count, |it| it.parameters = parameters)
    }

    pub fn create_with_options(
        layout: Layout,
        train_count: u32,
        edit_options: impl FnOnce(&mut InitOptions),
    ) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let mut ports = PortReservations::default();
        let addresses = ports.reserve_replica_addresses().unwrap();
        let mut options = InitOptions::new(Arc::new(layout), train_count, addresses);
        edit_options(&mut options);
        let config = initialize_cluster(temporary.path(), &options).unwrap();
        let directory = ClusterDirectory(temporary.path().to_owned());
        for replica in ReplicaId::all() {
            vumara_server::ReplicaConfig::edit_file(&directory, replica, |config| {
                config.consensus.min_tick_interval_us = 10_000;
                config.consensus.checkpoint_interval_ms = 500;
                config.devices.thread_count = Some(2);
                config.devices.max_connection_count = 40;
            })
            .unwrap();
        }
        Self {
            processes: Default::default(),
            directory,
            config,
            stored_epoch: None,
            _ports: ports,
            _temporary: temporary.into(),
        }
    }

    /// Takes over the existing cluster in `temporary`, and starts nothing.
    pub fn open(temporary: TempDir) -> Self {
        let directory = ClusterDirectory(temporary.path().to_owned());
        let mut ports = PortReservations::default();
        let config = vumara_launcher::reserve_cluster_addresses(&directory, &mut ports).unwrap();
        Self {
            processes: Default::default(),
            stored_epoch: Some(config.epoch),
            config,
            directory,
            _ports: ports,
            _temporary: temporary.into(),
        }
    }

    pub fn start() -> Self {
        let mut cluster = Self::create();
        cluster.start_replicas(0..REPLICA_COUNT);
        cluster
    }

    pub fn get_replica_path(&self, index: usize, name: &str) -> PathBuf {
        self.directory
            .get_replica_directory(create_id(index))
            .join(name)
    }

    pub fn spawn_replica(&mut self, index: usize) {
        let command = build_replica_command(
            Path::new(BINARY),
            &self.directory.get_replica_file(create_id(index)),
        );
        self.processes[index] =
            Some(ChildProcess::spawn(command, &self.get_replica_path(index, "log"), &[]).unwrap());
    }

    pub fn start_observer(&self) -> ChildProcess {
        let mut command = Command::new(BINARY);
        command
            .args(["observer", "--listen=127.0.0.1:0", "--cluster"])
            .arg(&self.directory.0)
            .stdout(std::process::Stdio::null());
        ChildProcess::spawn(command, &self.directory.0.join("observer.log"), &[]).unwrap()
    }

    pub fn wait_for_audit_height(&self, height: u64) {
        wait_until("the audit log reaches the height", || {
            let output = run_vumara(
                &self.directory.0,
                ["audit", "verify", "--json", "--cluster=."],
            );
            // Each epoch has one line.
            let text = String::from_utf8_lossy(&output.stdout);
            let summary: serde_json::Value =
                serde_json::from_str(text.lines().last().unwrap_or_default()).unwrap_or_default();
            summary["last_batch"]["height"].as_u64() >= Some(height)
        });
    }

    /// Starts the replicas, and waits until they are ready. In a new epoch they are so before its
    /// first batch, without which `vumara recover` refuses, so this also waits for a checkpoint.
    pub fn start_replicas(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        indexes
            .clone()
            .into_iter()
            .for_each(|index| self.spawn_replica(index));
        let (epoch, genesis_height) = (self.config.epoch, self.config.genesis.batch.height);
        let has_stored_batch = self.stored_epoch.replace(epoch) == Some(epoch);
        for index in indexes {
            self.wait_for_status(index, "it is ready", |status| {
                status.is_ready && (has_stored_batch || status.node.stable_height > genesis_height)
            });
        }
    }

    pub fn signal_replica(&mut self, index: usize, signal: Signal) {
        assert!(self.processes[index].as_mut().unwrap().send_signal(signal));
    }

    pub fn stop_replica(&mut self, index: usize, signal: Signal) -> ExitStatus {
        assert!(
            self.processes[index].as_mut().unwrap().send_signal(signal),
            "replica={index} has already exited"
        );
        self.wait_for_exit(index)
    }

    /// Ends the replica's process, unless that has already ended.
    pub fn kill_replica(&mut self, index: usize) {
        self.processes[index]
            .as_mut()
            .unwrap()
            .send_signal(Signal::KILL);
        self.wait_for_exit(index);
    }

    pub fn poll_exit_code(&mut self, index: usize) -> Option<i32> {
        self.processes[index].as_mut()?.poll_exit()?.code()
    }

    pub fn wait_for_exit(&mut self, index: usize) -> ExitStatus {
        let mut process = self.processes[index].take().unwrap();
        wait_until("the replica exits", || process.poll_exit().is_some());
        process.poll_exit().unwrap()
    }

    pub fn wait_for_status(
        &self,
        index: usize,
        description: &str,
        is_done: impl Fn(&ReplicaStatus) -> bool,
    ) {
        let address = self.config.replicas[index].addresses.http;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match fetch_status(address, TIMEOUT) {
                Ok(status) if is_done(&status) => return,
                result => assert!(
                    Instant::now() < deadline,
                    "timeout waiting until replica={index}: {description}: {result:?}"
                ),
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    pub fn create_service_config(&self) -> ServiceConfig {
        ServiceConfig::from(&self.config)
    }

    /// Opens a new session of train 0.
    pub fn connect_train(&self) -> TrainClient {
        let mut keys =
            read_device_keys(&self.directory.get_train_key_file(), self.config.cluster_id).unwrap();
        let layout = self.config.load_layout().unwrap();
        TrainClient::connect(
            &self.create_service_config(),
            &layout,
            keys.remove(0),
            TIMEOUT,
        )
        .unwrap()
    }

    /// Registers train 0 and extends its authority to [`GRANTED_PATH`].
    pub fn grant_path(&self) {
        let keys = read_device_keys(
            &self.directory.get_sensor_key_file(),
            self.config.cluster_id,
        )
        .unwrap();
        let mut sensors = SensorClient::new(&self.create_service_config(), keys).unwrap();
        let mut train = self.connect_train();
        let requests = [
            Request::Register {
                path: GRANTED_PATH[..1].into(),
            },
            Request::Move {
                path: GRANTED_PATH.into(),
                marks: 0b111,
            },
        ];
        // On a loaded machine a clear report can expire before the request is executed.
        wait_until("the path is granted", || {
            for block in 0..BLOCK_COUNT {
                sensors
                    .set_state(
                        BlockId(block),
                        if block == 0 {
                            SensorState::Occupied
                        } else {
                            SensorState::Clear
                        },
                    )
                    .unwrap();
            }
            sensors.run_for(Duration::from_millis(10)).unwrap();
            sensors.wait_until_acknowledged(TIMEOUT).unwrap();
            let is_registered = !train.get_reply().unwrap().authority.is_empty();
            list_segments(
                &train
                    .send_request(&requests[usize::from(is_registered)], TIMEOUT)
                    .unwrap()
                    .reply,
            ) == GRANTED_PATH
        });
    }

    #[track_caller]
    pub fn assert_path_is_held(&self) {
        assert_eq!(
            list_segments(self.connect_train().get_reply().unwrap()),
            GRANTED_PATH
        );
    }
}

/// Reserves the 4 consecutive ports that `change prepare --address` gives a replica.
pub fn reserve_base_address(ports: &mut PortReservations) -> std::net::SocketAddr {
    loop {
        let base = ports.reserve_peer_address().unwrap();
        let get_address = |offset| (base.ip(), base.port().wrapping_add(offset)).into();
        if (1..4).all(|offset| ports.try_reserve(get_address(offset))) {
            return base;
        }
    }
}

/// Extracts the archive at `relative_path` in `tests/fixtures`, without its top directory.
pub fn extract_fixture(relative_path: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!(
        "{}/tests/fixtures/{relative_path}",
        env!("CARGO_MANIFEST_DIR")
    );
    let status = (Command::new("tar").args(["xf", &archive, "--strip-components=1"]))
        .current_dir(&directory)
        .status();
    assert!(status.unwrap().success());
    directory
}

/// Installs the output `name` of `vumara recover` for all replicas in `root`, and as its public files.
pub fn install_epoch(root: &Path, name: &str) {
    let lines =
        (0..7).map(|index| format!("--config=replica-{index}/replica.toml {name}/replica-{index}"));
    for line in lines.chain([format!("--cluster=. {name}")]) {
        let output = run_vumara(
            root,
            ["recover", "install"].into_iter().chain(line.split(' ')),
        );
        assert!(output.status.success(), "{output:?}");
    }
}
