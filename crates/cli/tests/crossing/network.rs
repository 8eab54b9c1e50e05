//! Replica processes and sensors for every area of a small layout.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tempfile::TempDir;
use vumara_authority::{BlockId, Command, CommandReply, Parameters, SensorState, TrainId};
use vumara_client::{
    ClientError, DispatcherClient, NetworkKeys, NetworkServiceConfig, SensorClient, ServiceConfig,
};
use vumara_config::{ClusterDirectory, NetworkConfig, NetworkDirectory, read_device_keys};
use vumara_launcher::{PortReservations, Replicas};
use vumara_layout::{
    AreaBlocks, AreaId, Assignment, Layout, NetworkBlock, NetworkSegment, Partition,
};
use vumara_protocol::ReplicaId;
use vumara_server::{InitOptions, ReplicaConfig, initialize_network};

use crate::support::test_directory::TestDirectory;
use crate::support::{BINARY, TIMEOUT};

pub const LIFETIME: Duration = Duration::from_secs(4);

/// A block with its area and its links between the boundaries of the whole network.
pub type Block = (u32, Vec<(u32, u32)>);

/// The blocks that each train occupies.
type Occupancy = Arc<Mutex<BTreeMap<u32, Vec<NetworkBlock>>>>;

/// Returns a line whose block `i` lies in `areas[i]`, between the boundaries `i` and `i + 1`.
pub fn create_line(areas: &[u32]) -> Vec<Block> {
    Vec::from_iter(
        (0..)
            .zip(areas)
            .map(|(it, &area)| (area, vec![(it, it + 1)])),
    )
}

pub fn divide_blocks(blocks: &[Block]) -> Partition {
    let layout = Layout::from_links(&Vec::from_iter(blocks.iter().map(|it| &it.1[..]))).unwrap();
    let last_area = blocks.iter().map(|block| block.0).max().unwrap();
    let areas = Vec::from_iter((0..=last_area).map(|area| {
        AreaBlocks {
            name: format!("area-{area}"),
            blocks: (layout.blocks().filter(|it| blocks[it.index()].0 == area))
                .map(|it| layout.block_name(it).to_string())
                .collect(),
        }
    }));
    (layout.partition(&Assignment::from_lists(&layout, &areas).unwrap())).unwrap()
}

pub fn create_options(
    layout: Arc<Layout>,
    train_count: u32,
    ports: &mut PortReservations,
) -> InitOptions {
    InitOptions {
        dispatcher_count: 2,
        parameters: Parameters {
            permission_lifetime_ms: LIFETIME.as_millis() as u64,
            removal_wait_ms: LIFETIME.as_millis() as u64 + 1_000,
            ..Parameters::default()
        },
        ..InitOptions::new(
            layout,
            train_count,
            ports.reserve_replica_addresses().unwrap(),
        )
    }
}

pub struct RunningNetwork {
    pub config: NetworkServiceConfig,
    /// By area. Dropping one kills its 7 replicas at once.
    replicas: Vec<Option<Replicas>>,
    pub directories: Vec<ClusterDirectory>,
    /// By the entry and the exit boundary.
    segments: BTreeMap<(u32, u32), NetworkSegment>,
    occupancy: Occupancy,
    is_running: Arc<AtomicBool>,
    /// Whether a change retires a block, whose sensor is then refused.
    pub has_retired_block: Arc<AtomicBool>,
    sensor_threads: Vec<JoinHandle<()>>,
    pub directory: TestDirectory,
    _ports: PortReservations,
}

impl RunningNetwork {
    pub fn start(blocks: &[Block], train_count: u32) -> Self {
        let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortReservations::default());
        initialize_network(directory.path(), &divide_blocks(blocks), |_, layout| {
            Ok(create_options(layout, train_count, &mut ports))
        })
        .unwrap();
        Self::open(blocks, directory, ports)
    }

    /// Runs the network in `directory`, whose areas have the track of `blocks`.
    pub fn open(blocks: &[Block], directory: TempDir, ports: PortReservations) -> Self {
        let mut network = Self {
            config: NetworkServiceConfig::load(directory.path()).unwrap(),
            replicas: Vec::new(),
            directories: NetworkConfig::load(directory.path())
                .unwrap()
                .list_directories(),
            segments: BTreeMap::new(),
            occupancy: Occupancy::default(),
            is_running: Arc::new(AtomicBool::new(true)),
            has_retired_block: Arc::default(),
            sensor_threads: Vec::new(),
            directory: directory.into(),
            _ports: ports,
        };
        for area in network.config.network.area_ids() {
            let links = (blocks.iter().filter(|it| it.0 == area.0)).flat_map(|it| &it.1);
            let ends = links.flat_map(|&(from, to)| [(from, to), (to, from)]);
            let segments = (0..).map(|it| (area, vumara_layout::SegmentId(it)).into());
            network.segments.extend(ends.zip(segments));
            for replica in ReplicaId::all() {
                ReplicaConfig::edit_file(&network.directories[area.index()], replica, |it| {
                    it.consensus.min_tick_interval_us = 20_000;
                    it.devices.thread_count = Some(1);
                })
                .unwrap();
            }
            network.replicas.push(None);
            network.start_area(area.0);
            network.start_sensors(area);
        }
        network
    }

    fn start_sensors(&mut self, area: AreaId) {
        let service = self.config.services[area.index()].clone();
        let key_file = self.directories[area.index()].get_sensor_key_file();
        let keys = read_device_keys(&key_file, service.cluster.id).unwrap();
        let (occupancy, is_running) = (self.occupancy.clone(), self.is_running.clone());
        let has_retired_block = self.has_retired_block.clone();
        self.sensor_threads.push(thread::spawn(move || {
            let block_count = keys.len() as u32;
            let mut sensors = SensorClient::new(&service, keys).unwrap();
            while is_running.load(Ordering::Relaxed) {
                let occupied =
                    Vec::from_iter(occupancy.lock().unwrap().values().flatten().copied());
                for block in (0..block_count).map(BlockId) {
                    let state = match occupied.contains(&NetworkBlock { area, block }) {
                        true => SensorState::Occupied,
                        false => SensorState::Clear,
                    };
                    sensors.set_state(block, state).unwrap();
                }
                match sensors.run_for(Duration::from_millis(20)) {
                    Err(ClientError::LayoutMismatch(_))
                        if has_retired_block.load(Ordering::SeqCst) => {}
                    result => result.unwrap(),
                }
            }
        }));
    }

    pub fn start_area(&mut self, area: u32) {
        let directories = &self.directories[area as usize..][..1];
        self.replicas[area as usize] =
            Some(Replicas::start(Path::new(BINARY), directories).unwrap());
    }

    pub fn kill_area(&mut self, area: u32) {
        self.replicas[area as usize] = None;
    }

    /// Listens on the device ports of a killed area, and accepts nothing, like an area that is cut off.
    pub fn bind_silent_ports(&self, area: u32) -> Vec<std::net::TcpListener> {
        let addresses = self.config.services[area as usize].addresses;
        Vec::from_iter(addresses.map(|it| std::net::TcpListener::bind(it).unwrap()))
    }

    /// Returns the path through `boundaries`.
    pub fn build_path(&self, boundaries: impl IntoIterator<Item = u32>) -> Vec<NetworkSegment> {
        let boundaries = Vec::from_iter(boundaries);
        Vec::from_iter(
            boundaries
                .windows(2)
                .map(|it| self.segments[&(it[0], it[1])]),
        )
    }

    /// Moves `train` to `path`, which no other train may occupy.
    pub fn set_position(&self, train: u32, path: &[NetworkSegment]) {
        let blocks = Vec::from_iter(path.iter().map(|&it| self.config.network.segment_block(it)));
        let mut occupancy = self.occupancy.lock().unwrap();
        occupancy.remove(&train);
        let collision = occupancy.values().flatten().find(|it| blocks.contains(it));
        assert_eq!(collision, None, "train={train} has collided");
        occupancy.insert(train, blocks);
    }

    pub fn read_train_keys(&self, train: u32) -> NetworkKeys {
        let key_file = NetworkDirectory(self.directory.path().into()).get_train_key_file();
        self.config
            .read_train_keys(&key_file, TrainId(train))
            .unwrap()
    }

    /// Sends `command` to `area` as dispatcher 0 of `home_area`.
    pub fn send_command(&self, home_area: u32, area: u32, command: &Command) -> CommandReply {
        self.send_command_as(0, home_area, area, command)
    }

    pub fn send_command_as(
        &self,
        index: u32,
        home_area: u32,
        area: u32,
        command: &Command,
    ) -> CommandReply {
        let service: &ServiceConfig = &self.config.services[area as usize];
        let key_file = self.directories[home_area as usize].get_dispatcher_key_file(index);
        let keys = read_device_keys(&key_file, service.cluster.id)
            .unwrap()
            .remove(0);
        let mut dispatcher = DispatcherClient::connect(service, keys, TIMEOUT).unwrap();
        dispatcher
            .send_command_once(command, TIMEOUT)
            .unwrap()
            .reply
    }

    /// Asks each area how many blocks `train` holds.
    pub fn count_held_blocks(&self, train: u32) -> Vec<usize> {
        let command = Command::ShowTrain {
            train: TrainId(train),
        };
        let count_blocks = |area: AreaId| match self.send_command(area.0, area.0, &command) {
            CommandReply::Train { record, .. } => record.path.len(),
            reply => panic!("unexpected reply={reply:?}"),
        };
        self.config.network.area_ids().map(count_blocks).collect()
    }
}

impl Drop for RunningNetwork {
    fn drop(&mut self) {
        self.is_running.store(false, Ordering::Relaxed);
        for thread in self.sensor_threads.drain(..) {
            assert!(thread.join().is_ok() || thread::panicking());
        }
    }
}
