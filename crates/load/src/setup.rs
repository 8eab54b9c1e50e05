//! Decides how many threads and processes a load needs, and loads what the threads share.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vumara_authority::Controllers;
use vumara_config::{ClusterConfig, NetworkConfig, ProvisioningKeys};
use vumara_layout::{AreaId, BlockId, MergedLayout, Network, NetworkBlock};
use vumara_protocol::{DeviceId, DeviceKeys, REPLICA_COUNT};
use vumara_railway::{Plan, Region};
use vumara_service::raise_open_file_limit;

use crate::links::assign_classes;
use crate::{LoadConfig, LoadError};

/// How often a train sends a request.
pub(crate) const REQUEST_PERIOD_US: u64 = 2_000_000;
/// A connection set with this many inputs per second coalesces its writes.
const COALESCING_INPUT_RATE: f64 = 1000.0;
const COALESCING_INTERVAL_US: u64 = 4_000;
/// The shortest interval between sends, and between reads, of a generator that needs over a quarter of
/// the cores. It saves a tenth of the CPU time, and adds 0.5 ms to the mean wait.
const BUSY_POLL_INTERVAL_US: u64 = 500;
/// The CPU time of one periodic input, and of writing to and reading from a set's 7 connections.
/// Both include the releases and repetitions that the trains' motion adds.
const INPUT_COST_S: f64 = 4e-6;
const EXCHANGE_COST_S: f64 = 200e-6;
/// Busier threads add queueing delay to every wait.
const TARGET_UTILIZATION: f64 = 0.45;
/// Open files besides sockets: per process, and per thread.
const RESERVED_FILE_COUNT: u64 = 64;
const THREAD_FILE_COUNT: u64 = 4;
/// The most connection sets of one thread's dispatchers and last controllers in one area.
const DISPATCHER_SET_COUNT: u64 = 4;

/// The resources of one share of the load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sizing {
    pub(crate) thread_count: usize,
    pub(crate) process_count: usize,
    pub(crate) send_interval_us: u64,
    pub(crate) min_poll_interval_us: u64,
}

impl Sizing {
    /// `process_file_limit` is `None` if everything must run in one process.
    pub(crate) fn compute(
        config: &LoadConfig,
        clusters: &[ClusterConfig],
        process_file_limit: Option<u64>,
    ) -> Self {
        let cluster = &clusters[0];
        let train_count = config.train_count.unwrap_or(cluster.roster.train_count);
        let sensor_count = clusters
            .iter()
            .map(|it| it.roster.sensor_count + list_driven_controllers(it).len() as u32)
            .sum();
        // Before the plan exists, a class without a count may have every train.
        let radio_counts = config
            .radios
            .iter()
            .map(|it| it.train_count.unwrap_or(train_count));
        let radio_count = radio_counts
            .clone()
            .fold(0, u32::saturating_add)
            .min(train_count);
        let train_counts = [train_count - radio_count, radio_count];
        let radio_rates = radio_counts
            .zip(&config.radios)
            .map(|(count, it)| f64::from(count) * 1e3 / it.request_period_ms as f64);
        let set_count = count_sets(config, train_counts, sensor_count, 1) as f64;
        let factors = config.load_steps.iter().map(|step| step.factor);
        let input_rate = factors.fold(config.initial_load_factor, f64::max)
            * (f64::from(train_counts[0]) * 1e6 / REQUEST_PERIOD_US as f64
                + radio_rates.sum::<f64>()
                + f64::from(sensor_count) * 1e3 / cluster.parameters.report_interval_ms as f64);
        let is_multiplexed = input_rate >= COALESCING_INPUT_RATE * set_count;
        let send_interval_us = (config.send_interval_us).unwrap_or(if is_multiplexed {
            COALESCING_INTERVAL_US
        } else {
            0
        });
        let exchange_rate = input_rate.min(set_count * 1e6 / send_interval_us as f64);
        let share_count = config.share.count as f64;
        let core_load = (input_rate * INPUT_COST_S + exchange_rate * EXCHANGE_COST_S) / share_count;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = ((core_load / TARGET_UTILIZATION).ceil() as usize).min(core_count / 2);
        let is_busy = 4.0 * core_load > core_count as f64;
        // Regions differ in size, so a process is planned to use 70% of its limit.
        let set_count = count_sets(config, train_counts, sensor_count, clusters.len()) as f64;
        let socket_count = set_count * REPLICA_COUNT as f64 / share_count;
        let process_count = process_file_limit.map_or(1, |limit| {
            (socket_count / (0.7 * limit as f64)).ceil().max(1.0) as usize
        });
        let thread_count = config.thread_count.unwrap_or(thread_count).max(1);
        Self {
            thread_count: thread_count.next_multiple_of(process_count),
            process_count,
            send_interval_us,
            min_poll_interval_us: BUSY_POLL_INTERVAL_US * u64::from(is_busy),
        }
    }
}

/// `train_counts` are those without and with a radio. At its start, a train connects to every area.
fn count_sets(
    config: &LoadConfig,
    train_counts: [u32; 2],
    sensor_count: u32,
    area_count: usize,
) -> u64 {
    u64::from(train_counts[0].div_ceil(config.trains_per_connection) + train_counts[1])
        * area_count as u64
        + u64::from(sensor_count.div_ceil(config.sensors_per_connection))
        + (area_count as u64 - 1)
}

/// Loads each area's configuration before any change, so that a resumed railway has the same routes. Its
/// clients then follow the chain.
pub(crate) fn load_clusters(config: &LoadConfig) -> Result<Vec<ClusterConfig>, LoadError> {
    let clusters = match &config.network_file {
        Some(path) => NetworkConfig::load(path)?.clusters,
        None => vec![ClusterConfig::load(&config.cluster_file)?],
    };
    Ok(clusters.iter().map(|it| it.initial().clone()).collect())
}

/// Returns the number of dispatchers before the guests and controllers.
pub(crate) fn count_own_dispatchers(cluster: &ClusterConfig) -> u32 {
    (cluster.guest_dispatchers.first()).map_or(cluster.get_first_controller(), |guest| guest.0)
}

/// Without control nothing would move a simulated switch, so it has no controller.
fn list_driven_controllers(cluster: &ClusterConfig) -> Controllers {
    match cluster.controls_switches {
        true => cluster.list_controllers(),
        false => Controllers::default(),
    }
}

/// What the threads share if the load drives a network.
pub(crate) struct NetworkSetup {
    pub(crate) network: Network,
    pub(crate) merged: MergedLayout,
}

/// What the threads of one process share.
pub(crate) struct Setup {
    pub(crate) config: LoadConfig,
    /// By area.
    pub(crate) clusters: Vec<ClusterConfig>,
    /// By area.
    pub(crate) keys: Vec<ProvisioningKeys>,
    /// By area.
    controllers: Vec<Controllers>,
    pub(crate) network: Option<Arc<NetworkSetup>>,
    pub(crate) plan: Arc<Plan>,
    /// By train: the index of its class in [`LoadConfig::radios`].
    pub(crate) radio_classes: Vec<Option<usize>>,
    pub(crate) send_interval_us: u64,
    pub(crate) min_poll_interval_us: u64,
    /// Over all shares.
    pub(crate) region_count: usize,
    /// By area: the regions among which its dispatchers are spread.
    pub(crate) dispatching_regions: Vec<Vec<usize>>,
}

/// One thread's region, and its index among the regions of all shares.
pub(crate) type IndexedRegion = (usize, Region);

impl Setup {
    pub(crate) fn derive_train_keys(&self, area: AreaId, train_index: u32) -> DeviceKeys {
        let device = DeviceId(self.clusters[area.index()].roster.sensor_count + train_index);
        self.keys[area.index()].derive_keys(device, 0)
    }

    /// Returns the area of `train`, if an isolation cuts that off together with the train.
    pub(crate) fn find_cut_off_area(&self, train: u32) -> Option<AreaId> {
        self.network.as_ref()?;
        (self.plan.find_local_area(train)).filter(|&area| self.config.is_cut_off(area))
    }

    /// Converts a block of the plan's layout.
    pub(crate) fn locate_block(&self, block: BlockId) -> NetworkBlock {
        let area = AreaId(0);
        (self.network.as_ref()).map_or(NetworkBlock { area, block }, |it| {
            it.merged.to_network_block(block)
        })
    }

    /// Returns the area and the device of the controller of `block`, which is in the plan's layout.
    pub(crate) fn find_controller(&self, block: BlockId) -> Option<(AreaId, DeviceId)> {
        let NetworkBlock { area, block } = self.locate_block(block);
        let id = self.controllers[area.index()].find_controller(block)?;
        let roster = self.clusters[area.index()].roster;
        Some((
            area,
            DeviceId(roster.device_count() - roster.dispatcher_count + id.0),
        ))
    }

    /// Loads the files, and returns the regions of the process at `process_index`.
    pub(crate) fn load(
        config: LoadConfig,
        sizing: Sizing,
        process_index: usize,
    ) -> Result<(Self, Vec<IndexedRegion>), LoadError> {
        let clusters = load_clusters(&config)?;
        let (mut key_files, mut network) = (vec![config.provisioning_file.clone()], None);
        if let Some(path) = &config.network_file {
            let files = NetworkConfig {
                clusters: clusters.clone(),
                ..NetworkConfig::load(path)?
            };
            let layouts = files.load_network()?;
            key_files = Vec::from_iter(
                files
                    .list_directories()
                    .iter()
                    .map(|it| it.get_provisioning_file()),
            );
            network = Some(Arc::new(NetworkSetup {
                merged: layouts.merge(&files.load_crossing_routes()?)?,
                network: layouts,
            }));
        }
        let keys = (key_files.iter().zip(&clusters))
            .map(|(path, cluster)| ProvisioningKeys::load(path, cluster.cluster_id))
            .collect::<Result<_, _>>()?;
        let train_count = config.train_count.unwrap_or(clusters[0].roster.train_count);
        let plan = Arc::new(match &network {
            Some(network) => Plan::for_network(&network.merged, train_count, config.seed)?,
            None => Plan::new(clusters[0].load_layout()?, train_count, config.seed)?,
        });
        let radio_classes = assign_classes(&config.radios, &plan)?;
        // Consecutive regions form a share, so shares do not depend on their thread counts.
        let regions = plan.split_regions(config.share.count * sizing.thread_count);
        let region_count = regions.len();
        let mut dispatching_regions = vec![Vec::new(); clusters.len()];
        if network.is_some() {
            for (index, region) in regions.iter().enumerate() {
                for area in plan.list_areas(region.trains.clone()) {
                    dispatching_regions[area.index()].push(index);
                }
            }
        } else {
            // The other shares then have no command, so each share's history can be checked alone.
            dispatching_regions[0].extend(0..sizing.thread_count);
        }
        let regions: Vec<_> = (regions.into_iter().enumerate())
            .skip(config.share.index * sizing.thread_count)
            .take(sizing.thread_count)
            .filter(|(index, _)| index % sizing.process_count == process_index)
            .collect();

        let controllers = Vec::from_iter(clusters.iter().map(list_driven_controllers));
        let is_controlled = |block: &&BlockId| {
            clusters[0].controls_switches && !plan.layout().block_switches(**block).is_empty()
        };
        let count_sockets = |(_, region): &IndexedRegion| {
            let has_radio = |train: &u32| radio_classes[*train as usize].is_some();
            let radio_count = region.trains.clone().filter(has_radio).count() as u32;
            let set_count = count_sets(
                &config,
                [region.trains.len() as u32 - radio_count, radio_count],
                (region.blocks.len() + region.blocks.iter().filter(is_controlled).count()) as u32,
                clusters.len(),
            );
            (set_count + DISPATCHER_SET_COUNT * clusters.len() as u64) * REPLICA_COUNT as u64
                + THREAD_FILE_COUNT
        };
        let socket_count = regions.iter().map(count_sockets).sum::<u64>() + RESERVED_FILE_COUNT;
        let open_file_limit = raise_open_file_limit()?;
        if socket_count > open_file_limit {
            return Err(LoadError::TooManySockets {
                socket_count,
                open_file_limit,
            });
        }
        Ok((
            Self {
                config,
                clusters,
                keys,
                controllers,
                network,
                plan,
                radio_classes,
                send_interval_us: sizing.send_interval_us,
                min_poll_interval_us: sizing.min_poll_interval_us,
                region_count,
                dispatching_regions,
            },
            regions,
        ))
    }
}
