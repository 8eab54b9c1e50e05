//! The scenario file. `docs/testing.md` describes its fields.

mod behaviour;
mod fault;
mod links;
mod network;
mod schedule;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use vumara_authority::Parameters;
use vumara_config::{Visibility, is_area_listing, read_partition, read_toml};
use vumara_consensus::Settings;
use vumara_layout::{
    Assignment, GeneratorConfig, Layout, MAX_AREA_COUNT, Partition, generate_layout,
    generate_through_layout,
};
use vumara_layout_import::{ImportOptions, import_layout};
use vumara_load::{LoadStep, Phase, StopAll};
use vumara_protocol::{MATCH_QUORUM, ReplicaId, ReplicaMask};
use vumara_railway::suggest_train_count;
use vumara_server::DeviceSettings;

pub use behaviour::Behaviour;
pub use fault::{DutyCycle, EndCondition, Fault, FaultKind};
use links::{Radio, TracksideLink};
pub use network::Network;
pub use schedule::{Occurrence, expand_area_faults, find_affected_replicas, find_excess_byzantine};

pub const MAX_DURATION_S: f64 = 86_400.0;
pub const SENSORS_PER_TRAIN: u32 = 15;
const MIN_DEFAULT_SENSOR_COUNT: u32 = 64;
/// By default each train is stopped this often on average, unless that exceeds the highest rate.
const STOP_INTERVAL_PER_TRAIN_MS: u64 = 250_000;
const MIN_DEFAULT_STOP_INTERVAL_MS: u64 = 63;

/// One benchmark or fault test.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Scenario {
    pub seed: u64,
    pub duration_s: f64,
    /// How long the last inputs may wait for their answers after `duration_s`.
    pub drain_s: f64,
    /// How long the cluster may take to register every train and acknowledge every sensor.
    pub startup_timeout_s: f64,
    pub railway: Railway,
    pub connections: Connections,
    pub network: Network,
    pub radios: Vec<Radio>,
    pub trackside_link: Option<TracksideLink>,
    pub replicas: Replicas,
    pub load: Load,
    pub parameters: Parameters,
    pub faults: Vec<Fault>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_s: 30.0,
            drain_s: 5.0,
            startup_timeout_s: 180.0,
            railway: Railway::default(),
            connections: Connections::default(),
            network: Network::default(),
            radios: Vec::new(),
            trackside_link: None,
            replicas: Replicas::default(),
            load: Load::default(),
            parameters: Parameters::default(),
            faults: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Railway {
    #[serde(rename = "train_count")]
    stated_train_count: Option<u32>,
    /// The stated count, or else one that suits the track.
    #[serde(skip)]
    pub train_count: u32,
    pub sensor_count: Option<u32>,
    pub layout: Option<PathBuf>,
    pub area_count: u32,
    /// Each area's share of the blocks. The default is equal shares.
    pub area_weights: Vec<u32>,
    pub hub_zipf_exponent: f64,
    pub phase: Phase,
    pub motion_speedup: f64,
    pub control_switches: bool,
}

impl Default for Railway {
    fn default() -> Self {
        Self {
            stated_train_count: None,
            train_count: 4_000,
            sensor_count: None,
            layout: None,
            area_count: 1,
            area_weights: Vec::new(),
            hub_zipf_exponent: 1.0,
            phase: Phase::Uniform,
            motion_speedup: 5.0,
            control_switches: false,
        }
    }
}

impl Railway {
    /// Returns the block count of a generated layout.
    fn get_sensor_count(&self) -> u32 {
        let default_count = self.train_count.saturating_mul(SENSORS_PER_TRAIN);
        self.sensor_count
            .unwrap_or(default_count.max(MIN_DEFAULT_SENSOR_COUNT))
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Connections {
    pub trains_per_connection: u32,
    sensors_per_connection: Option<u32>,
    pub uses_notifications: bool,
    /// The connection sets that reach only `partial_reach_replicas`.
    pub partial_reach_count: u32,
    pub partial_reach_replicas: Vec<ReplicaId>,
}

impl Default for Connections {
    fn default() -> Self {
        Self {
            trains_per_connection: 1,
            sensors_per_connection: None,
            uses_notifications: true,
            partial_reach_count: 0,
            partial_reach_replicas: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Replicas {
    pub cores_per_replica: Option<usize>,
    pub consensus: Settings,
    pub devices: DeviceSettings,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Load {
    pub thread_count: Option<usize>,
    pub send_interval_us: Option<u64>,
    pub dispatcher_interval_ms: Option<u64>,
    pub stuck_sensor_interval_ms: Option<u64>,
    pub rescue_interval_ms: Option<u64>,
    pub switch_failure_interval_ms: Option<u64>,
    pub train_restart_interval_ms: Option<u64>,
    /// 0 disables the stops.
    stop_interval_ms: Option<u64>,
    pub stop_all: Vec<StopAll>,
    pub steps: Vec<LoadStep>,
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self> {
        let mut scenario: Self = read_toml(path, Visibility::Public)?;
        scenario
            .validate()
            .with_context(|| path.display().to_string())?;
        if let Some(layout) = &mut scenario.railway.layout {
            let beside_scenario = path.with_file_name("").join(&layout);
            if beside_scenario.exists() {
                *layout = beside_scenario;
            }
        }
        scenario.railway.train_count = scenario
            .choose_train_count()
            .with_context(|| path.display().to_string())?;
        Ok(scenario)
    }

    pub fn is_network(&self) -> bool {
        self.railway.area_count > 1
    }

    fn choose_train_count(&self) -> Result<u32> {
        let railway = &self.railway;
        Ok(
            match (
                railway.stated_train_count,
                railway.sensor_count,
                &railway.layout,
            ) {
                (Some(train_count), _, _) => train_count,
                (None, Some(sensor_count), _) => sensor_count.div_ceil(SENSORS_PER_TRAIN),
                (None, None, Some(_)) => suggest_train_count(&self.build_layout()?)?,
                (None, None, None) => railway.train_count,
            },
        )
    }

    /// Imports or generates the track.
    pub fn build_layout(&self) -> Result<Layout> {
        let railway = &self.railway;
        if let Some(path) = railway.layout.as_deref().filter(|it| is_area_listing(it)) {
            let partition = read_partition(path).context("railway.layout")?;
            let merged = partition.network.merge(&partition.crossing_routes)?;
            return Ok(Layout::clone(merged.layout()));
        } else if let Some(path) = &railway.layout {
            return Ok(import_layout(path, &ImportOptions::default())
                .context("railway.layout")?
                .layout);
        }
        let generate = match self.is_network() {
            true => generate_through_layout,
            false => generate_layout,
        };
        generate(&GeneratorConfig {
            train_count: railway.train_count,
            sensor_count: railway.get_sensor_count(),
            seed: self.seed,
            hub_zipf_exponent: railway.hub_zipf_exponent,
        })
        .context("railway")
    }

    /// Divides the track into areas, or reads the output of `vumara layout partition`.
    pub fn build_partition(&self) -> Result<Partition> {
        let railway = &self.railway;
        if let Some(path) = railway.layout.as_deref().filter(|it| is_area_listing(it)) {
            let partition = read_partition(path).context("railway.layout")?;
            let area_count = partition.network.areas().len();
            ensure!(
                area_count == railway.area_count as usize && railway.area_weights.is_empty(),
                "railway.layout={path:?} is divided already, so it needs railway.area_count={area_count} and no railway.area_weights"
            );
            return Ok(partition);
        }
        let (layout, mut weights) = (self.build_layout()?, railway.area_weights.clone());
        weights.resize(railway.area_count as usize, 1);
        Ok(layout.partition(&Assignment::from_weights(&layout, &weights).context("railway")?)?)
    }

    pub fn get_sensors_per_connection(&self) -> u32 {
        let default_count = self.trackside_link.map_or(100, |_| 30);
        self.connections
            .sensors_per_connection
            .unwrap_or(default_count)
    }

    /// Returns the interval between stops of single trains, if there are any.
    pub fn get_stop_interval_ms(&self) -> Option<u64> {
        let default_ms = (STOP_INTERVAL_PER_TRAIN_MS / u64::from(self.railway.train_count))
            .max(MIN_DEFAULT_STOP_INTERVAL_MS);
        Some(self.load.stop_interval_ms.unwrap_or(default_ms)).filter(|&it| it > 0)
    }

    /// Returns the train identifiers that `faulty_devices` faults need beyond the railway's.
    pub fn count_faulty_devices(&self) -> u32 {
        self.faults.iter().map(Fault::get_device_count).sum()
    }

    fn validate(&self) -> Result<()> {
        check_range("duration_s", self.duration_s, 0.1..=MAX_DURATION_S)?;
        check_range("drain_s", self.drain_s, 0.0..=3_600.0)?;
        check_range("startup_timeout_s", self.startup_timeout_s, 1.0..=3_600.0)?;
        self.validate_railway()?;
        self.validate_connections()?;
        self.network.validate()?;
        self.validate_areas()?;

        self.parameters.validate().context("parameters")?;
        let has_incidents = (self
            .load
            .stuck_sensor_interval_ms
            .or(self.load.rescue_interval_ms)
            .or(self.load.switch_failure_interval_ms))
        .is_some();
        ensure!(
            !has_incidents || self.faults.iter().all(|it| it.kind != FaultKind::Recover),
            "kind=recover conflicts with load.stuck_sensor_interval_ms, load.rescue_interval_ms and load.switch_failure_interval_ms"
        );
        ensure!(
            self.railway.control_switches || self.load.switch_failure_interval_ms.is_none(),
            "load.switch_failure_interval_ms needs railway.control_switches=true"
        );

        ensure!(
            !self.radios.is_empty()
                || self
                    .faults
                    .iter()
                    .all(|it| it.kind != FaultKind::FloodRadios),
            "kind=flood_radios needs an entry in radios"
        );

        let replicas = &self.replicas;
        for (name, count) in [
            ("replicas.cores_per_replica", replicas.cores_per_replica),
            ("load.thread_count", self.load.thread_count),
        ] {
            check_option(name, count, 1..=256)?;
        }
        if let Err(message) = replicas.consensus.validate() {
            bail!("replicas.consensus.{message}");
        }
        if let Err(message) = replicas.devices.validate() {
            bail!("replicas.devices.{message}");
        }
        check_option(
            "load.send_interval_us",
            self.load.send_interval_us,
            0..=100_000,
        )?;
        for (name, interval_ms) in [
            (
                "load.dispatcher_interval_ms",
                self.load.dispatcher_interval_ms,
            ),
            (
                "load.stuck_sensor_interval_ms",
                self.load.stuck_sensor_interval_ms,
            ),
            ("load.rescue_interval_ms", self.load.rescue_interval_ms),
            (
                "load.switch_failure_interval_ms",
                self.load.switch_failure_interval_ms,
            ),
            (
                "load.train_restart_interval_ms",
                self.load.train_restart_interval_ms,
            ),
        ] {
            check_option(name, interval_ms, 1..=3_600_000)?;
        }
        let interval_ms = self.load.stop_interval_ms;
        check_option("load.stop_interval_ms", interval_ms, 0..=3_600_000)?;
        let mut previous_s = 0.0;
        for (index, stop) in self.load.stop_all.iter().enumerate() {
            let name = |field| format!("load.stop_all[{index}].{field}");
            check_range(&name("at_s"), stop.at_s, previous_s..=self.duration_s)?;
            let durations_s = 0.0..=self.duration_s - stop.at_s;
            check_range(&name("duration_s"), stop.duration_s, durations_s)?;
            previous_s = stop.at_s + stop.duration_s;
        }
        let mut previous_s = 0.0;
        for (index, step) in self.load.steps.iter().enumerate() {
            let name = |field| format!("load.steps[{index}].{field}");
            check_range(&name("at_s"), step.at_s, previous_s..=self.duration_s)?;
            check_range(&name("factor"), step.factor, 0.01..=1_000.0)?;
            previous_s = step.at_s;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault
                .validate(self.duration_s)
                .with_context(|| format!("faults[{index}] (kind={})", fault.kind))?;
        }
        Ok(())
    }

    fn validate_areas(&self) -> Result<()> {
        let (area_count, weights) = (self.railway.area_count, &self.railway.area_weights);
        check_range("railway.area_count", area_count, 1..=MAX_AREA_COUNT as u32)?;
        for (index, fault) in self.faults.iter().enumerate() {
            check_range(
                &format!("faults[{index}].area"),
                fault.area,
                0..=area_count - 1,
            )?;
            ensure!(
                !fault.keep_local_devices || area_count > 1,
                "faults[{index}].keep_local_devices conflicts with railway.area_count={area_count}"
            );
        }
        for (index, Radio(class)) in self.radios.iter().enumerate() {
            let name = format!("radios[{index}].areas");
            (class.areas.iter())
                .try_for_each(|&area| check_range(&name, area, 0..=area_count - 1))?;
        }
        ensure!(
            weights.is_empty() || (weights.len() == area_count as usize && !weights.contains(&0)),
            "railway.area_weights={weights:?} must have railway.area_count={area_count} positive entries"
        );
        ensure!(
            self.connections.partial_reach_count == 0 || area_count == 1,
            "connections.partial_reach_count conflicts with railway.area_count={area_count}"
        );
        Ok(())
    }

    fn validate_railway(&self) -> Result<()> {
        let railway = &self.railway;
        check_option(
            "railway.train_count",
            railway.stated_train_count,
            1..=2_000_000,
        )?;
        check_option("railway.sensor_count", railway.sensor_count, 1..=30_000_000)?;
        if let (Some(sensor_count), Some(layout)) = (railway.sensor_count, &railway.layout) {
            bail!("railway.sensor_count={sensor_count} conflicts with railway.layout={layout:?}");
        }
        let exponent = railway.hub_zipf_exponent;
        check_range("railway.hub_zipf_exponent", exponent, 0.0..=10.0)?;
        let speedup = railway.motion_speedup;
        check_range("railway.motion_speedup", speedup, 0.0..=1_000.0)
    }

    fn validate_connections(&self) -> Result<()> {
        let Connections {
            trains_per_connection,
            partial_reach_count,
            ref partial_reach_replicas,
            ..
        } = self.connections;
        for (name, count) in [
            ("connections.trains_per_connection", trains_per_connection),
            (
                "connections.sensors_per_connection",
                self.get_sensors_per_connection(),
            ),
        ] {
            check_range(name, count, 1..=u32::MAX)?;
        }
        let name = "connections.partial_reach_replicas";
        let replica_count = check_distinct(name, partial_reach_replicas)?.len();
        ensure!(
            partial_reach_count == 0 || replica_count >= MATCH_QUORUM,
            "{name} has {replica_count} entries, and partial_reach_count={partial_reach_count} \
             needs at least {MATCH_QUORUM}"
        );
        Ok(())
    }
}

/// Refuses NaN too, since no range contains it.
fn check_range<T: PartialOrd + Debug>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{name}={value:?} must be from {:?} to {:?}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn check_option<T: PartialOrd + Debug>(
    name: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<()> {
    value.map_or(Ok(()), |value| check_range(name, value, range))
}

fn check_distinct(name: &str, replicas: &[ReplicaId]) -> Result<ReplicaMask> {
    let mut mask = ReplicaMask::default();
    match replicas.iter().find(|&&replica| !mask.insert(replica)) {
        Some(replica) => bail!("{name} lists replica={replica} more than once"),
        None => Ok(mask),
    }
}
