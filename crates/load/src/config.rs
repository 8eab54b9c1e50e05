//! What to offer, and to which cluster.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vumara_layout::AreaId;
use vumara_link_model::LinkProfile;
use vumara_protocol::{DeviceRoster, REPLICA_COUNT, ReplicaId};

use crate::{LoadError, RadioClass, RadioFlood};

const MAX_THREAD_COUNT: usize = 1024;
/// The dispatchers before it are left to operators.
pub(crate) const STOP_ALL_DISPATCHER: u32 = 2;
/// So many dispatchers at the end of the roster send restrictions and resolve incidents.
pub(crate) const SCRIPTED_DISPATCHER_COUNT: u32 = 3;
pub(crate) const MAX_TIME_S: f64 = 1e9;
const LOAD_FACTORS: RangeInclusive<f64> = 0.01..=1000.0;

/// When devices send within their period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Each device has its own random offset.
    #[default]
    Uniform,
    /// Every device sends on the same tick.
    Synchronized,
}

/// One of `count` disjoint parts of the railway. Generators that differ only in `index` together
/// drive all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// From 0.
    pub index: usize,
    /// At least 1.
    pub count: usize,
}

/// An interval in which all traffic between the devices and `replicas` is dropped silently.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Isolation {
    /// The area of `replicas`.
    #[serde(default)]
    pub area: u32,
    /// The unreachable replicas.
    pub replicas: Vec<ReplicaId>,
    /// The area is cut off from the rest of the network instead. Its sensors, its dispatchers and the
    /// trains whose routes stay in it still reach it, and those trains reach no other area.
    #[serde(default)]
    pub keeps_local_devices: bool,
    /// From the start of the measurement.
    pub at_s: f64,
    /// Without it, until the end.
    pub duration_s: Option<f64>,
}

/// Connection sets that reach only some replicas. Half carry trains, and half sensors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialReach {
    /// How many sets.
    pub connection_set_count: u32,
    /// The replicas that they reach: at least 3.
    pub replicas: Vec<ReplicaId>,
}

/// A change of the sending rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadStep {
    /// From the start of the measurement.
    pub at_s: f64,
    /// Divides the periods of trains and sensors.
    pub factor: f64,
}

/// An interval in which a dispatcher stops all trains.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StopAll {
    /// From the start of the measurement to the dispatcher's call.
    pub at_s: f64,
    /// From that call to the call that lifts the stop.
    pub duration_s: f64,
}

impl StopAll {
    pub(crate) fn to_interval_us(self, start_us: u64) -> Range<u64> {
        start_us + convert_to_us(self.at_s)..start_us + convert_to_us(self.at_s + self.duration_s)
    }
}

/// The settings of a load generator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadConfig {
    /// The public cluster file. The layout file is beside it.
    pub cluster_file: PathBuf,
    /// The master secrets, from which every device's keys are derived.
    pub provisioning_file: PathBuf,
    /// With it, the load drives every area of this network in place of `cluster_file`, and reads each
    /// area's master secrets from its directory. It then has no partial reach, and each area has
    /// its own dispatchers. Sensors stick, and trains and switches fail, only within the first area.
    pub network_file: Option<PathBuf>,
    /// The areas that are out of service for all devices at some time. The trains that need them do
    /// not count in [`crate::LoadResult::unaffected_requests`].
    pub failing_areas: Vec<u32>,
    /// Determines trains, phases and dispatcher commands. Keep it when resuming on a cluster.
    pub seed: u64,
    /// The default is every train of the roster. Keep it when resuming on a cluster.
    pub train_count: Option<u32>,
    /// Scales movement, not the periods.
    pub motion_speedup: f64,
    /// When devices send.
    pub phase: Phase,
    /// Without notifications the devices only poll, which delays each step of a handover or stop by
    /// up to a period. Disable them to measure their gain, as `journal/handover.md` does.
    pub uses_notifications: bool,
    /// Other programs may take controllers over. A client needs seconds to confirm that, so the result omits
    /// a derailment in a block whose controller is unanswered for the run's last second. Fault tests leave it off.
    pub expects_takeovers: bool,
    /// The most trains on one set of 7 connections.
    pub trains_per_connection: u32,
    /// The most sensors on one set of 7 connections.
    pub sensors_per_connection: u32,
    /// The threads of this share, in all its processes. The default depends on the load.
    pub thread_count: Option<usize>,
    /// Inputs that fall due within this interval share a write, and wait for it. The default is 0,
    /// or 4,000 if a connection set carries 1,000 inputs a second.
    pub send_interval_us: Option<u64>,
    /// The part of the railway to drive.
    pub share: Share,
    /// Added to every round trip between a replica and a device that has no radio or trackside link.
    pub device_round_trip_ms: f64,
    /// A run with any cannot be resumed.
    pub radios: Vec<RadioClass>,
    /// They may overlap.
    pub radio_floods: Vec<RadioFlood>,
    /// With it, each connection set of sensors or controllers has its own link.
    pub trackside_link: Option<LinkProfile>,
    /// They may overlap.
    pub isolations: Vec<Isolation>,
    /// Devices that reach only some replicas.
    pub partial_reach: Option<PartialReach>,
    /// Divides the periods until the first of `load_steps`.
    pub initial_load_factor: f64,
    /// Later changes of the rate.
    pub load_steps: Vec<LoadStep>,
    /// With it, the roster's last dispatcher imposes, lists and lifts restrictions during the
    /// measurement, one command per interval.
    pub dispatcher_interval_ms: Option<u64>,
    /// With it, a sensor ahead of a train sticks on `Occupied` once per interval, until the train
    /// has passed it. The two dispatchers before the last permit the passage.
    pub stuck_sensor_interval_ms: Option<u64>,
    /// With it, a standing train fails once per interval. The same dispatchers remove it and hand
    /// its block over to the next train, which couples to it. Such a run cannot be resumed.
    pub rescue_interval_ms: Option<u64>,
    /// With it, a moving switch jams or loses its detection once per interval. Staff and the same
    /// dispatchers clamp it until a train is on it. Such a run cannot be resumed.
    pub switch_failure_interval_ms: Option<u64>,
    /// With it, one train per interval is stopped until its permission has shrunk: by an `Occupied`
    /// observation ahead of it, or as often by a dispatcher (of share 0, for one cluster). Up to 8 dispatchers take
    /// turns, from index 3 and without the roster's last 3. Under control, every second interval also has a lost detection.
    pub stop_interval_ms: Option<u64>,
    /// With it, one train's client restarts per interval. In a network, a train that is asking for track
    /// beyond a border precedes the others.
    pub train_restart_interval_ms: Option<u64>,
    /// Dispatcher 2 stops all trains in these intervals, which must ascend and not overlap.
    pub stop_alls: Vec<StopAll>,
    /// With it, each thread records a history stream there, or in the subdirectory with each area's
    /// name. The caller writes the headers.
    pub history_directory: Option<PathBuf>,
    /// How far this machine's clock may be from the history's reference clock.
    pub clock_uncertainty_us: u64,
    /// The history's reference clock minus this machine's monotonic clock.
    pub history_clock_offset_us: u64,
}

impl LoadConfig {
    /// Returns the defaults: the whole railway, one connection set per train or 100 sensors.
    pub fn new(cluster_file: impl Into<PathBuf>, provisioning_file: impl Into<PathBuf>) -> Self {
        Self {
            cluster_file: cluster_file.into(),
            provisioning_file: provisioning_file.into(),
            network_file: None,
            failing_areas: Vec::new(),
            seed: 1,
            train_count: None,
            motion_speedup: 1.0,
            phase: Phase::Uniform,
            uses_notifications: true,
            expects_takeovers: false,
            trains_per_connection: 1,
            sensors_per_connection: 100,
            thread_count: None,
            send_interval_us: None,
            share: Share { index: 0, count: 1 },
            device_round_trip_ms: 0.0,
            radios: Vec::new(),
            radio_floods: Vec::new(),
            trackside_link: None,
            isolations: Vec::new(),
            partial_reach: None,
            initial_load_factor: 1.0,
            load_steps: Vec::new(),
            dispatcher_interval_ms: None,
            stuck_sensor_interval_ms: None,
            rescue_interval_ms: None,
            switch_failure_interval_ms: None,
            stop_interval_ms: None,
            train_restart_interval_ms: None,
            stop_alls: Vec::new(),
            history_directory: None,
            clock_uncertainty_us: 0,
            history_clock_offset_us: 0,
        }
    }

    /// Returns whether an isolation ever separates `area` and its own devices from the other areas.
    pub(crate) fn is_cut_off(&self, area: AreaId) -> bool {
        (self.isolations.iter()).any(|it| it.keeps_local_devices && it.area == area.0)
    }

    /// Checks every range, for a cluster with `roster`.
    pub fn validate(&self, roster: &DeviceRoster) -> Result<(), LoadError> {
        check_range(
            "train_count",
            self.train_count.unwrap_or(0),
            0..=roster.train_count,
        )?;
        check_range(
            "trains_per_connection",
            self.trains_per_connection,
            1..=u32::MAX,
        )?;
        check_range(
            "sensors_per_connection",
            self.sensors_per_connection,
            1..=u32::MAX,
        )?;
        check_range(
            "thread_count",
            self.thread_count.unwrap_or(1),
            1..=MAX_THREAD_COUNT,
        )?;
        check_range(
            "send_interval_us",
            self.send_interval_us.unwrap_or(0),
            0..=100_000,
        )?;
        check_range("share.count", self.share.count, 1..=MAX_THREAD_COUNT)?;
        check_range("share.index", self.share.index, 0..=self.share.count - 1)?;
        check_range(
            "device_round_trip_ms",
            self.device_round_trip_ms,
            0.0..=1000.0,
        )?;
        check_range(
            "initial_load_factor",
            self.initial_load_factor,
            LOAD_FACTORS,
        )?;
        for step in &self.load_steps {
            check_range("load_steps.at_s", step.at_s, 0.0..=MAX_TIME_S)?;
            check_range("load_steps.factor", step.factor, LOAD_FACTORS)?;
        }
        self.radios.iter().try_for_each(RadioClass::validate)?;
        self.radio_floods
            .iter()
            .try_for_each(RadioFlood::validate)?;
        self.trackside_link
            .iter()
            .try_for_each(LinkProfile::validate)?;
        for isolation in &self.isolations {
            check_range("isolations.at_s", isolation.at_s, 0.0..=MAX_TIME_S)?;
            let duration_s = isolation.duration_s.unwrap_or(0.0);
            check_range("isolations.duration_s", duration_s, 0.0..=MAX_TIME_S)?;
        }
        if self.partial_reach.is_some() && self.network_file.is_some() {
            return Err(LoadError::InvalidField {
                field: "partial_reach",
                value: "set".to_owned(),
                requirement: "absent in a network".to_owned(),
            });
        }
        let mut earliest_s = 0.0;
        for stop in &self.stop_alls {
            check_range("stop_all.at_s", stop.at_s, earliest_s..=MAX_TIME_S)?;
            check_range("stop_all.duration_s", stop.duration_s, 0.0..=MAX_TIME_S)?;
            let counts = STOP_ALL_DISPATCHER + 1 + SCRIPTED_DISPATCHER_COUNT..=u32::MAX;
            check_range("roster.dispatcher_count", roster.dispatcher_count, counts)?;
            earliest_s = stop.at_s + stop.duration_s;
        }
        if let Some(reach) = &self.partial_reach {
            let replicas = vumara_protocol::ReplicaMask::from_iter(reach.replicas.iter().copied());
            let counts = vumara_protocol::MATCH_QUORUM..=REPLICA_COUNT;
            check_range("partial_reach.replica_count", replicas.len(), counts)?;
        }
        for (field, interval_ms, dispatcher_count) in [
            ("dispatcher_interval_ms", self.dispatcher_interval_ms, 1),
            ("stuck_sensor_interval_ms", self.stuck_sensor_interval_ms, 3),
            ("rescue_interval_ms", self.rescue_interval_ms, 3),
            (
                "switch_failure_interval_ms",
                self.switch_failure_interval_ms,
                3,
            ),
            ("stop_interval_ms", self.stop_interval_ms, 0),
            (
                "train_restart_interval_ms",
                self.train_restart_interval_ms,
                0,
            ),
        ] {
            if let Some(interval_ms) = interval_ms {
                check_range(field, interval_ms, 1..=3_600_000)?;
                check_range(
                    "roster.dispatcher_count",
                    roster.dispatcher_count,
                    dispatcher_count..=u32::MAX,
                )?;
            }
        }
        Ok(())
    }
}

pub(crate) fn check_range<T: PartialOrd + std::fmt::Display>(
    field: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), LoadError> {
    if range.contains(&value) {
        return Ok(());
    }
    let requirement = format!("between {} and {}", range.start(), range.end());
    Err(LoadError::InvalidField {
        field,
        value: value.to_string(),
        requirement,
    })
}

/// Converts a validated, non-negative number of seconds.
pub fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}
