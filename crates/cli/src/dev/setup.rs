//! Creates or reopens the directory of `vumara dev`.

use std::fs::{self, File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vumara_authority::MAX_CONTROLLED_SWITCH_COUNT;
use vumara_config::{
    ClusterConfig, ClusterDirectory, FormatVersion, NetworkConfig, NetworkDirectory, Visibility,
    read_toml, write_toml,
};
use vumara_launcher::{PortReservations, move_cluster_addresses, reserve_cluster_addresses};
use vumara_layout::{
    Assignment, GeneratorConfig, Layout, MAX_AREA_COUNT, generate_layout, generate_through_layout,
};
use vumara_protocol::{Digest, ReplicaId};
use vumara_railway::{count_train_capacity, suggest_train_count};
use vumara_server::{InitOptions, ReplicaConfig, initialize_cluster, initialize_network};

use crate::arguments::DEFAULT_CLUSTER_DIRECTORY;
use crate::layout::import_with_warnings;
use crate::observer::DEFAULT_ADDRESS;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's directory. A new cluster is created there, or the existing one resumes
    #[arg(long, value_name = "DIR", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    pub(super) data_dir: PathBuf,
    /// Stop this long after every device is served [default: run until Ctrl-C]
    #[arg(long, value_name = "N")]
    pub(super) duration_s: Option<u32>,
    /// The track of a new cluster: a layout, RailJSON or OpenStreetMap PBF file [default: generated]
    #[arg(long, value_name = "FILE")]
    pub(super) layout: Option<PathBuf>,
    /// The trains of a new cluster [default: 4000, or what suits --layout]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub(super) train_count: Option<u32>,
    /// Divide the track of a new railway among this many clusters, whose trains cross the borders
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=MAX_AREA_COUNT as i64))]
    pub(super) area_count: Option<u32>,
    /// How much faster than real time the trains move
    #[arg(long, value_name = "FACTOR", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=1_000))]
    pub(super) motion_speedup: u16,
    /// The first of consecutive loopback ports: 4 for each replica, the dashboard's, and in a network
    /// one for each area's observer
    /// [default: any free ones]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..=65_507))]
    pub(super) base_port: Option<u16>,
}

const RAILWAY_FILE: &str = "dev.toml";
const DEFAULT_TRAIN_COUNT: u32 = 4_000;
const BLOCKS_PER_TRAIN: u32 = 15;
const MIN_BLOCK_COUNT: u32 = 64;
/// Identifiers for trying out a client beside the simulated trains.
const SPARE_TRAIN_COUNT: u32 = 16;
/// Every tick costs signatures and syncs, and all 7 replicas share this machine.
const TICK_INTERVAL_US: u64 = 10_000;

/// What must stay the same for the simulated trains to resume where they stand.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RailwayFile {
    format_version: FormatVersion,
    train_count: u32,
    /// That of the track that a network was divided from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout_digest: Option<Digest>,
}

/// One cluster, or one for each area of a network.
pub struct LocalRailway {
    pub path: PathBuf,
    /// By area.
    pub directories: Vec<ClusterDirectory>,
    pub network_file: Option<PathBuf>,
    pub sensor_count: u32,
    /// The simulated ones. Only a cluster that was created with control has any.
    pub controller_count: u32,
    pub is_new: bool,
    pub train_count: u32,
    pub tick_interval_us: u64,
    pub dashboard_address: SocketAddr,
    /// Each area's name and observer address. Empty for a single cluster.
    pub observer_addresses: Vec<(String, SocketAddr)>,
    _ports: PortReservations,
    _lock: File,
}

impl LocalRailway {
    pub fn open(arguments: &Arguments) -> Result<Self> {
        let directory = ClusterDirectory(arguments.data_dir.clone());
        let layout = arguments
            .layout
            .as_deref()
            .map(import_with_warnings)
            .transpose()?;
        fs::create_dir_all(&directory.0)
            .with_context(|| format!("cannot create {}", directory.0.display()))?;
        let lock = lock_directory(&directory.0)?;
        let mut ports = (arguments.base_port)
            .map_or_else(PortReservations::default, PortReservations::from_base_port);
        let network_file = NetworkDirectory(directory.0.clone()).get_network_file();
        let is_new = !directory.get_cluster_file().exists() && !network_file.exists();
        let (clusters, railway) = match is_new {
            true => create_railway(&directory, layout, arguments, &mut ports)?,
            false => reopen_railway(&directory, layout, arguments, &mut ports)?,
        };
        let dashboard_address =
            match arguments.base_port.is_none() && ports.try_reserve(DEFAULT_ADDRESS) {
                true => DEFAULT_ADDRESS,
                false => ports.reserve_address()?,
            };
        let mut observer_addresses = Vec::new();
        if network_file.exists() {
            for area in NetworkConfig::load(&network_file)?.areas {
                observer_addresses.push((area.name, ports.reserve_address()?));
            }
        }
        let railway_path = directory.0.join(RAILWAY_FILE);
        if !railway_path.exists() {
            write_toml(&railway_path, Visibility::Public, &railway)?;
        }
        let directories = Vec::from_iter(clusters.iter().map(get_directory));
        let first_replica = directories[0].get_replica_file(ReplicaId::FIRST);
        Ok(Self {
            tick_interval_us: ReplicaConfig::load(&first_replica)?
                .consensus
                .min_tick_interval_us,
            path: directory.0,
            directories,
            network_file: network_file.exists().then_some(network_file),
            sensor_count: clusters.iter().map(|it| it.roster.sensor_count).sum(),
            controller_count: (clusters
                .iter()
                .map(ClusterConfig::initial)
                .filter(|it| it.controls_switches))
            .map(|it| it.list_controllers().len() as u32)
            .sum(),
            is_new,
            dashboard_address,
            observer_addresses,
            train_count: railway.train_count,
            _ports: ports,
            _lock: lock,
        })
    }
}

fn get_directory(cluster: &ClusterConfig) -> ClusterDirectory {
    ClusterDirectory(cluster.path.parent().unwrap_or(&cluster.path).into())
}

fn lock_directory(path: &Path) -> Result<File> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("{} is in use by another process", path.display()),
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

fn choose_train_count(layout: &Layout, requested_count: Option<u32>) -> Result<u32> {
    let capacity = count_train_capacity(layout)?;
    let train_count = requested_count.map_or_else(|| suggest_train_count(layout), Ok)?;
    ensure!(
        train_count <= capacity,
        "train_count={train_count} exceeds the layout's capacity={capacity}"
    );
    Ok(train_count)
}

/// Describes the first block of `layout` that rules out switch control.
fn find_control_obstacle(layout: &Layout) -> Option<String> {
    layout.blocks().find_map(|block| {
        let (name, switch_count) = (layout.block_name(block), layout.block_switches(block).len());
        if switch_count > MAX_CONTROLLED_SWITCH_COUNT {
            return Some(format!(
                "block {name:?} has switch_count={switch_count}, and a controller drives at most {MAX_CONTROLLED_SWITCH_COUNT}"
            ));
        }
        (layout.has_undeclared_switch(block))
            .then(|| format!("block {name:?} is a junction, but lists no switch"))
    })
}

fn create_railway(
    directory: &ClusterDirectory,
    layout: Option<Layout>,
    arguments: &Arguments,
    ports: &mut PortReservations,
) -> Result<(Vec<ClusterConfig>, RailwayFile)> {
    let (train_count, area_count) = (arguments.train_count, arguments.area_count.unwrap_or(1));
    let (train_count, layout) = match layout {
        Some(layout) => {
            layout.check_new_layout_rules()?;
            (choose_train_count(&layout, train_count)?, layout)
        }
        None => {
            let train_count = train_count.unwrap_or(DEFAULT_TRAIN_COUNT);
            let sensor_count = MIN_BLOCK_COUNT.max(train_count * BLOCKS_PER_TRAIN);
            let generate = match area_count {
                1 => generate_layout,
                _ => generate_through_layout,
            };
            (
                train_count,
                generate(&GeneratorConfig {
                    train_count,
                    sensor_count,
                    ..GeneratorConfig::default()
                })?,
            )
        }
    };
    let railway = RailwayFile {
        format_version: FormatVersion,
        train_count,
        layout_digest: (area_count > 1).then(|| Digest(layout.digest())),
    };
    // Any layout that `init` accepts without control must run.
    let control_obstacle = find_control_obstacle(&layout);
    if let Some(obstacle) = &control_obstacle {
        print_diagnostic!("Switch control is off: {obstacle}.");
    }
    let controls_switches = control_obstacle.is_none();
    let mut create_options = |layout| {
        let addresses = ports.reserve_replica_addresses()?;
        Ok(InitOptions {
            controls_switches,
            ..InitOptions::new(layout, train_count + SPARE_TRAIN_COUNT, addresses)
        })
    };
    let clusters = if area_count == 1 {
        vec![initialize_cluster(
            &directory.0,
            &create_options(Arc::new(layout))?,
        )?]
    } else {
        let assignment = Assignment::from_weights(&layout, &vec![1; area_count as usize])?;
        let partition = layout.partition(&assignment)?;
        initialize_network(&directory.0, &partition, |_, layout| create_options(layout))?.clusters
    };
    for directory in clusters.iter().map(get_directory) {
        for replica in ReplicaId::all() {
            ReplicaConfig::edit_file(&directory, replica, |config| {
                config.consensus.min_tick_interval_us = TICK_INTERVAL_US;
                // All archives share this disk.
                config.archive.max_mib = Some(128);
            })?;
        }
    }
    Ok((clusters, railway))
}

fn reopen_railway(
    directory: &ClusterDirectory,
    layout: Option<Layout>,
    arguments: &Arguments,
    ports: &mut PortReservations,
) -> Result<(Vec<ClusterConfig>, RailwayFile)> {
    let (requested_count, path) = (arguments.train_count, directory.0.display());
    let clusters = match directory.get_cluster_file().exists() {
        true => vec![ClusterConfig::load(&directory.get_cluster_file())?],
        false => NetworkConfig::load(&directory.0)?.clusters,
    };
    let (config, area_count) = (clusters[0].initial(), clusters.len() as u32);
    if let Some(count) = arguments.area_count.filter(|&count| count != area_count) {
        bail!(
            "--area-count={count} differs from area_count={area_count} in {path}: choose another --data-dir"
        );
    }
    let railway_path = directory.0.join(RAILWAY_FILE);
    let stored_railway: Option<RailwayFile> = (railway_path.exists())
        .then(|| read_toml(&railway_path, Visibility::Public))
        .transpose()?;
    let layout_digest = stored_railway.as_ref().and_then(|it| it.layout_digest);
    ensure!(
        layout.is_none_or(|layout| {
            let is_match = |layout: &Layout| {
                Digest(layout.digest()) == layout_digest.unwrap_or(config.layout_digest)
            };
            // A cluster may have been created from an import without details, origin or stations.
            let mut layout = layout;
            is_match(&layout)
                || [
                    Layout::without_details,
                    Layout::without_origin,
                    Layout::without_stations,
                ]
                .iter()
                .any(|remove_data| {
                    layout = remove_data(std::mem::take(&mut layout));
                    is_match(&layout)
                })
        }),
        "--layout differs from the layout of the cluster in {path}: choose another --data-dir, or omit --layout"
    );
    let train_count = match stored_railway {
        Some(railway) => railway.train_count,
        None if area_count > 1 => {
            let network = NetworkConfig::load(&directory.0)?;
            let merged = (network.load_network()?).merge(&network.load_crossing_routes()?)?;
            choose_train_count(merged.layout(), requested_count)?.min(config.roster.train_count)
        }
        None => choose_train_count(&*config.load_layout()?, requested_count)?
            .min(config.roster.train_count),
    };
    if let Some(count) = requested_count.filter(|&count| count != train_count) {
        bail!(
            "--train-count={count} differs from train_count={train_count} of the cluster in {path}: choose another --data-dir"
        );
    }
    let reopen_cluster = |cluster| reopen_cluster(&get_directory(cluster), arguments, ports);
    let railway = RailwayFile {
        format_version: FormatVersion,
        train_count,
        layout_digest,
    };
    Ok((
        clusters.iter().map(reopen_cluster).collect::<Result<_>>()?,
        railway,
    ))
}

fn reopen_cluster(
    directory: &ClusterDirectory,
    arguments: &Arguments,
    ports: &mut PortReservations,
) -> Result<ClusterConfig> {
    // A replica that runs already holds its ports, which must then not be reassigned.
    for replica in ReplicaId::all() {
        let config_path = directory.get_replica_file(replica);
        let data_directory = ReplicaConfig::load(&config_path)?
            .resolve_paths(&config_path)
            .data_directory;
        if data_directory.exists() {
            lock_directory(&data_directory)?;
        }
    }
    match arguments.base_port {
        Some(_) => move_cluster_addresses(directory, ports),
        None => reserve_cluster_addresses(directory, ports),
    }
}
