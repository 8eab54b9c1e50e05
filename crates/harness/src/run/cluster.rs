//! The cluster of one run: its files, processes and network.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_adversary::FaultSwitch;
use vumara_client::read_monotonic_us;
use vumara_config::{ClusterConfig, ClusterDirectory, ProvisioningKeys};
use vumara_launcher::PortReservations;
use vumara_protocol::{ReplicaId, ReplicaMask};
use vumara_server::{InitOptions, ReplicaConfig, initialize_cluster, initialize_network};

use super::cores::CoreAssignment;
use super::faulty_devices::start_faulty_devices;
use super::process::{Program, ReplicaProcess};
use super::twins::Twins;
use crate::proxy::{LinkSet, Proxy};
use crate::replica::ReplicaPlan;
use crate::report::outage::{Outage, ScheduleClock, find_outages};
use crate::scenario::{
    Behaviour, FaultKind, Occurrence, Scenario, expand_area_faults, find_affected_replicas,
};

/// Enough for the operators and for every dispatcher of the load generator.
const DISPATCHER_COUNT: u32 = 14;
/// Where a run creates its cluster or network, within its work directory.
pub const DEPLOYMENT_DIRECTORY: &str = "cluster";

/// A start of a replica's process during the measurement.
#[derive(Clone, Copy, Debug)]
pub struct Restart {
    pub replica: ReplicaId,
    pub start_us: u64,
}

/// One occurrence of `recover`.
#[derive(Clone, Copy, Debug)]
pub struct Disaster {
    pub loss_us: u64,
    /// When the last operator's command had returned.
    pub installed_us: Option<u64>,
}

/// Dropping it kills the processes.
pub struct TestCluster {
    /// Its index in the network, or 0.
    pub area: u32,
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    /// The replicas that run on this machine.
    pub local: ReplicaMask,
    pub occurrences: Vec<Occurrence>,
    /// The replicas that have a Byzantine fault at any time.
    pub byzantine: ReplicaMask,
    /// The replicas that exited unscheduled. They are not restarted.
    pub failed: ReplicaMask,
    /// The replicas that the operator keeps down.
    pub held: ReplicaMask,
    pub disasters: Vec<Disaster>,
    pub restarts: Vec<Restart>,
    pub processes: Vec<ReplicaProcess>,
    pub proxy: Proxy,
    pub twins: Twins,
    /// By fault index, for the twins and the faulty devices.
    pub switches: Vec<Arc<FaultSwitch>>,
    data_directories: Vec<PathBuf>,
    /// For logs, twins and backups.
    work_directory: PathBuf,
    ports: PortReservations,
}

impl TestCluster {
    /// Writes the files of each area's cluster below `work_directory`. It starts no process.
    pub fn create_areas(scenario: &Scenario, work_directory: &Path) -> Result<Vec<Self>> {
        let mut reservations = Vec::new();
        let mut create_options = |layout| {
            let mut ports = PortReservations::default();
            let addresses = ports.reserve_replica_addresses()?;
            reservations.push(ports);
            let train_count = scenario.railway.train_count + scenario.count_faulty_devices();
            Ok(InitOptions {
                writes_device_keys: false,
                dispatcher_count: DISPATCHER_COUNT,
                parameters: scenario.parameters,
                controls_switches: scenario.railway.control_switches,
                ..InitOptions::new(layout, train_count, addresses)
            })
        };
        if !scenario.is_network() {
            let directory = ClusterDirectory(work_directory.join(DEPLOYMENT_DIRECTORY));
            let layout = scenario.build_layout()?;
            let config = initialize_cluster(&directory.0, &create_options(Arc::new(layout))?)?;
            let ports = reservations.remove(0);
            return Ok(vec![Self {
                ports,
                ..Self::open_area(scenario, 0, directory, config)
            }]);
        }
        let (path, partition) = (
            work_directory.join(DEPLOYMENT_DIRECTORY),
            scenario.build_partition()?,
        );
        let network = initialize_network(&path, &partition, |_, layout| create_options(layout))?;
        let areas =
            (network.list_directories().into_iter().zip(network.clusters)).zip(reservations);
        Ok(Vec::from_iter((0..).zip(areas).map(
            |(area, ((directory, config), ports))| Self {
                ports,
                work_directory: directory.0.clone(),
                ..Self::open_area(scenario, area, directory, config)
            },
        )))
    }

    /// Uses the existing files in `directory`. It starts no process.
    pub fn open_area(
        scenario: &Scenario,
        area: u32,
        directory: ClusterDirectory,
        config: ClusterConfig,
    ) -> Self {
        let occurrences = expand_area_faults(scenario, area, &config.replicas);
        Self {
            area,
            work_directory: directory.0.with_file_name(""),
            byzantine: find_affected_replicas(scenario, &occurrences, |fault| {
                fault.kind.is_byzantine()
            }),
            twins: Twins::new(find_affected_replicas(scenario, &occurrences, |fault| {
                fault.kind == FaultKind::DuplicateIdentity
            })),
            switches: scenario.faults.iter().map(|_| Arc::default()).collect(),
            failed: ReplicaMask::default(),
            held: ReplicaMask::default(),
            disasters: Vec::new(),
            restarts: Vec::new(),
            processes: Vec::new(),
            proxy: Proxy::new(scenario.network.clone()),
            data_directories: Vec::new(),
            ports: PortReservations::default(),
            local: ReplicaMask::ALL,
            directory,
            config,
            occurrences,
        }
    }

    /// Routes the peer links and starts all replicas.
    pub fn start(
        &mut self,
        scenario: &Scenario,
        binaries: &Binaries,
        cores: &CoreAssignment,
    ) -> Result<()> {
        let partitioned_links = self
            .occurrences
            .iter()
            .map(|occurrence| {
                LinkSet::from_fault(
                    &scenario.faults[occurrence.fault_index],
                    occurrence.replicas,
                )
            })
            .fold(LinkSet::default(), LinkSet::union);
        for replica in ReplicaId::all() {
            let dial_addresses = self.route_links(replica, false, partitioned_links)?;
            let config = ReplicaConfig::edit_file(&self.directory, replica, |config| {
                config.dial_addresses.extend(dial_addresses);
                config.consensus = scenario.replicas.consensus;
                config.devices = scenario.replicas.devices;
            })?;
            if self.twins.duplicated.contains(replica) {
                let twin_config = ReplicaConfig {
                    dial_addresses: self.route_links(replica, true, partitioned_links)?,
                    ..config.clone()
                };
                let directory = self.work_directory.join(format!("twin-{replica}"));
                self.twins
                    .add_twin(twin_config, &directory, &binaries.product, &mut self.ports)?;
            }
            self.add_process(scenario, config, binaries, cores.get_replica_cores(replica))?;
        }
        self.prepare_faulty_devices(scenario)
    }

    /// Starts only `local`, whose peers run on other machines.
    pub fn start_replica(
        &mut self,
        scenario: &Scenario,
        local: ReplicaId,
        binaries: &Binaries,
    ) -> Result<()> {
        self.local = [local].into_iter().collect();
        let cores = Vec::from_iter(0..scenario.replicas.cores_per_replica.unwrap_or(0));
        for replica in ReplicaId::all() {
            let path = self.directory.get_replica_file(replica);
            let original = ReplicaConfig::load(&path)?;
            let config = ReplicaConfig {
                consensus: scenario.replicas.consensus,
                devices: scenario.replicas.devices,
                ..original.clone()
            };
            // An unchanged file keeps the format of the release that wrote it.
            if config != original {
                config.save(&path)?;
            }
            self.add_process(
                scenario,
                config.resolve_paths(&path),
                binaries,
                cores.clone(),
            )?;
        }
        Ok(())
    }

    fn add_process(
        &mut self,
        scenario: &Scenario,
        config: ReplicaConfig,
        binaries: &Binaries,
        cores: Vec<usize>,
    ) -> Result<()> {
        let replica = config.replica_index;
        self.data_directories.push(config.data_directory);
        let mut process = ReplicaProcess::new(
            self.choose_program(scenario, replica, binaries),
            self.work_directory.join(format!("replica-{replica}.log")),
            cores,
        );
        if self.local.contains(replica) {
            process.start()?;
        }
        self.processes.push(process);
        Ok(())
    }

    /// Returns the addresses that a replica's original process or its twin dials.
    fn route_links(
        &mut self,
        replica: ReplicaId,
        is_twin: bool,
        partitioned_links: LinkSet,
    ) -> Result<BTreeMap<ReplicaId, SocketAddr>> {
        let peers = ReplicaId::all().filter(|&peer| peer != replica);
        peers
            .map(|peer| {
                let target = self.twins.add_route(&self.config, replica, is_twin, peer)?;
                Ok((
                    peer,
                    self.proxy
                        .add_route(replica, peer, target, partitioned_links)?,
                ))
            })
            .collect()
    }

    /// Gives each `faulty_devices` fault its own range of the spare train identifiers.
    fn prepare_faulty_devices(&self, scenario: &Scenario) -> Result<()> {
        let keys = ProvisioningKeys::load(
            &self.directory.get_provisioning_file(),
            self.config.cluster_id,
        )?;
        let mut first_id = self.config.roster.sensor_count + scenario.railway.train_count;
        for (fault, switch) in scenario.faults.iter().zip(&self.switches) {
            if let Some(Behaviour::Devices(variant)) = fault.parse_behaviour()? {
                let ids = first_id..first_id + fault.get_device_count();
                first_id = ids.end;
                if fault.area == self.area {
                    start_faulty_devices(&self.config, &keys, ids, variant, scenario.seed, switch)?;
                }
            }
        }
        Ok(())
    }

    fn choose_program(
        &self,
        scenario: &Scenario,
        replica: ReplicaId,
        binaries: &Binaries,
    ) -> Program {
        let colluders = self.byzantine.iter().filter(|&other| other != replica);
        let plan = ReplicaPlan::new(
            scenario,
            &self.occurrences,
            replica,
            self.directory.get_replica_file(replica),
            colluders
                .map(|other| self.directory.get_replica_file(other))
                .collect(),
        );
        let plan = ReplicaPlan {
            successors: Vec::from_iter(
                (binaries.releases.iter()).map(|it| (it.digest.clone(), it.harness.clone())),
            ),
            ..plan
        };
        if plan.faults.is_empty() {
            Program::Product {
                binary: binaries.product.clone(),
                config_file: plan.config_file,
            }
        } else {
            Program::Faulty {
                binary: binaries.harness.clone(),
                plan,
            }
        }
    }

    /// Returns the intervals in which the schedule leaves it without a quorum.
    pub fn find_outages(&self, scenario: &Scenario, clock: &ScheduleClock) -> Vec<Outage> {
        let device_count = self.config.roster.sensor_count + scenario.railway.train_count;
        find_outages(scenario, &self.occurrences, device_count, clock)
    }

    pub fn get_process(&mut self, replica: ReplicaId) -> &mut ReplicaProcess {
        &mut self.processes[replica.index()]
    }

    /// Kills `replicas`, which then stay down as part of `held`.
    pub fn hold_replicas(&mut self, replicas: ReplicaMask) {
        self.held = self.held.union(replicas);
        for process in replicas.iter().map(ReplicaId::index) {
            self.processes[process].sample_usage();
            self.processes[process].kill();
        }
        replicas
            .iter()
            .for_each(|replica| _ = self.get_process(replica).reap());
    }

    /// Returns the replicas that run inside the harness binary.
    pub fn find_injected_replicas(&self) -> ReplicaMask {
        ReplicaId::all()
            .filter(|it| self.processes[it.index()].has_injected_faults())
            .collect()
    }

    pub fn restart_replica(&mut self, replica: ReplicaId) -> Result<()> {
        let start_us = read_monotonic_us();
        self.restarts.push(Restart { replica, start_us });
        self.get_process(replica).start()
    }

    pub fn get_data_directory(&self, replica: ReplicaId) -> &Path {
        &self.data_directories[replica.index()]
    }

    /// Returns where the copy for `rollback_disk` is kept.
    pub fn get_backup_directory(&self, replica: ReplicaId) -> PathBuf {
        self.work_directory.join(format!("backup-{replica}"))
    }
}

/// The programs under test.
pub struct Binaries {
    pub product: PathBuf,
    /// Runs the replicas that have injected faults.
    pub harness: PathBuf,
    /// These programs, and those that `upgrade` switches to. Empty without such a fault.
    pub releases: Vec<Release>,
}

/// The programs of one build.
#[derive(Clone)]
pub struct Release {
    pub product: PathBuf,
    pub harness: PathBuf,
    /// The name under which `product` is staged.
    digest: String,
}

impl Binaries {
    /// The defaults are this program, and the `vumara` beside the harness.
    pub fn find(product: Option<PathBuf>, harness: Option<PathBuf>) -> Result<Self> {
        let harness = harness.map_or_else(std::env::current_exe, Ok)?;
        let default_product = harness.with_file_name("vumara");
        ensure!(
            product.is_some() || default_product.is_file(),
            "{} does not exist: build it with `cargo build --release --workspace`, or pass --vumara",
            default_product.display()
        );
        Ok(Self {
            product: product.unwrap_or(default_product),
            harness,
            releases: Vec::new(),
        })
    }

    /// Adds the release in `directory`, by default `second-release` beside the harness.
    pub fn add_second_release(&mut self, directory: Option<PathBuf>) -> Result<()> {
        let directory = directory.unwrap_or_else(|| self.harness.with_file_name("second-release"));
        let (product, harness) = (directory.join("vumara"), directory.join("vumara-harness"));
        ensure!(
            product.is_file(),
            "{} does not exist: build it with scripts/build_second_release.py, or pass --second-release",
            product.display()
        );
        for (product, harness) in [(&self.product, &self.harness), (&product, &harness)] {
            self.releases.push(Release {
                product: std::path::absolute(product)?,
                harness: std::path::absolute(harness)?,
                digest: blake3::hash(&std::fs::read(product)?).to_string(),
            });
        }
        Ok(())
    }
}
