//! What a load generator reports, while it runs and at its end.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vumara_client::Micros;
use vumara_protocol::REPLICA_COUNT;
use vumara_railway::Statistics;

use crate::{Deadlines, WaitLog, WaitSlot};

/// Live counters. They cover start-up too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Every train is registered, and every sensor and controller has been answered.
    pub is_ready: bool,
    /// All trains, sensors and controllers.
    pub device_count: u64,
    /// Those of them that are registered or have been answered.
    pub ready_device_count: u64,
    /// The requests answered so far.
    pub request_count: u64,
    /// The reports acknowledged so far.
    pub report_count: u64,
    /// The inputs that got an answer of their own so far, repetitions included.
    pub certified_count: u64,
    /// The waits of requests and reports that ended since the previous call.
    pub recent_waits: WaitSlot,
    /// How often a train entered a block that another train occupied.
    pub collision_count: u64,
    /// How often a train entered a block.
    pub blocks_entered: u64,
    /// How often a train crossed a border. It restarts at 0 with the measurement.
    pub border_crossing_count: u64,
    /// How often a switch began to move. It restarts at 0 with the measurement.
    pub switch_move_count: u64,
    /// The trains that have derailed.
    pub derailment_count: u64,
    /// The failed switches that were clamped and repaired.
    pub repaired_switch_count: u64,
    /// The trains that have a permission.
    pub permitted_train_count: u64,
    /// The handovers that ended with a permission.
    pub handover_count: u64,
    /// The stuck sensors that a train passed.
    pub passed_sensor_count: u64,
    /// The failed trains that a rescuer coupled to.
    pub rescued_train_count: u64,
    /// The established connections, by replica index.
    pub connected_counts: [u64; REPLICA_COUNT],
}

impl Progress {
    /// Adds the counters of another part of the railway, and recomputes `is_ready`.
    pub fn merge(&mut self, other: &Self) {
        self.device_count += other.device_count;
        self.ready_device_count += other.ready_device_count;
        self.request_count += other.request_count;
        self.report_count += other.report_count;
        self.certified_count += other.certified_count;
        self.recent_waits.merge(&other.recent_waits);
        self.collision_count += other.collision_count;
        self.blocks_entered += other.blocks_entered;
        self.border_crossing_count += other.border_crossing_count;
        self.switch_move_count += other.switch_move_count;
        self.derailment_count += other.derailment_count;
        self.repaired_switch_count += other.repaired_switch_count;
        self.permitted_train_count += other.permitted_train_count;
        self.handover_count += other.handover_count;
        self.passed_sensor_count += other.passed_sensor_count;
        self.rescued_train_count += other.rescued_train_count;
        for (total, count) in self.connected_counts.iter_mut().zip(other.connected_counts) {
            *total += count;
        }
        self.is_ready = self.ready_device_count == self.device_count;
    }
}

/// One thread's view of a replica's return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUp {
    /// When the first connection after a failure was established.
    pub connected_us: Micros,
    /// When the replica then first sent a current answer that matched the certified one.
    pub current_us: Micros,
}

/// What the devices saw of one replica since the start of the measurement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaObservation {
    /// Its answers that differed from the certified ones.
    pub outvoted_count: u64,
    /// The connections and connection attempts to it that failed.
    pub connection_failure_count: u64,
    /// By ascending `current_us`.
    pub catch_ups: Vec<CatchUp>,
}

/// How late the generator itself sent inputs. Waits include this delay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleLag {
    /// The measured inputs.
    pub input_count: u64,
    /// The sum of their delays.
    pub total_us: u64,
    /// The longest delay.
    pub max_us: u64,
    /// The inputs that were delayed by more than [`Self::LATE_AFTER_US`].
    pub late_count: u64,
}

impl ScheduleLag {
    /// An input that is delayed by more is late.
    pub const LATE_AFTER_US: u64 = 250_000;

    #[inline]
    pub(crate) fn record_delay(&mut self, delay_us: u64) {
        self.merge(&Self {
            input_count: 1,
            total_us: delay_us,
            max_us: delay_us,
            late_count: u64::from(delay_us > Self::LATE_AFTER_US),
        });
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.input_count += other.input_count;
        self.total_us += other.total_us;
        self.max_us = self.max_us.max(other.max_us);
        self.late_count += other.late_count;
    }
}

/// The TCP payload on the connections of the trains without a radio, to and from all replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct Traffic {
    pub sent_bytes: u64,
    pub write_count: u64,
    pub received_bytes: u64,
    pub read_count: u64,
}

impl Traffic {
    fn merge(&mut self, other: &Self) {
        self.sent_bytes += other.sent_bytes;
        self.write_count += other.write_count;
        self.received_bytes += other.received_bytes;
        self.read_count += other.read_count;
    }
}

/// One area of a network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreaResult {
    /// Also the name of its history's subdirectory.
    pub name: String,
    /// It is one of [`crate::LoadConfig::failing_areas`].
    pub is_failing: bool,
    /// Its sensors' reports, and the requests whose path names it, until its own answer. If it is
    /// ever cut off, only its own trains count.
    pub waits: WaitLog,
    /// The total length of its blocks that trains entered during the measurement.
    pub distance_m: u64,
}

/// One [`crate::RadioClass`], or all trackside links. Waits omit the time in which a link carries nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkResult {
    /// That of the class, or "trackside".
    pub name: String,
    /// `None` for the trackside links, whose waits are in [`LoadResult::reports`].
    pub deadlines: Option<Deadlines>,
    /// One per train, or per connection set.
    pub link_count: u64,
    /// The trains' requests, which no other log has.
    pub waits: WaitLog,
    /// From each train's start to its first permission to move.
    pub first_permissions: WaitLog,
    /// The certified answers during the measurement, including those to repetitions.
    pub answer_count: u64,
    /// Up and down, during the measurement.
    pub traffic: [vumara_link_model::Traffic; 2],
    /// Up and down, before it.
    pub start_traffic: [vumara_link_model::Traffic; 2],
    /// What the trains covered during the measurement.
    pub distance_m: u64,
    /// See [`Statistics::braking_count`].
    pub braking_count: u64,
    /// The trains that have a part in it.
    pub braking_train_count: u64,
}

impl LinkResult {
    /// Adds all but the wait logs.
    fn add_counts(&mut self, other: &Self) {
        self.link_count += other.link_count;
        self.answer_count += other.answer_count;
        for direction in 0..2 {
            self.traffic[direction] += other.traffic[direction];
            self.start_traffic[direction] += other.start_traffic[direction];
        }
        self.distance_m += other.distance_m;
        self.braking_count += other.braking_count;
        self.braking_train_count += other.braking_train_count;
    }
}

/// The outcome of a run. Waits cover the inputs that were scheduled during the measurement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoadResult {
    /// The start of the measurement. Equal to `end_us` if there was none.
    pub start_us: Micros,
    /// The end of the measurement, and the start of the drain.
    pub end_us: Micros,
    /// The requests of the trains without a radio.
    pub requests: WaitLog,
    /// Those of them in a network whose path is in one area, which stays available to the train.
    pub unaffected_requests: WaitLog,
    /// Those whose path is in several areas, which all stay available to the train.
    pub unaffected_border_requests: WaitLog,
    /// The reports of sensors and controllers.
    pub reports: WaitLog,
    /// Those of sensors that state a change.
    pub changed_reports: WaitLog,
    /// Those of controllers.
    pub switch_reports: WaitLog,
    /// The time that the service added to the movement of each granted switch.
    pub switch_grants: WaitLog,
    /// The stops by a switch that lost its detection. They are not in `stops`.
    pub detection_stops: WaitLog,
    /// The dispatchers' commands.
    pub commands: WaitLog,
    /// The handovers that ended with a permission, or never.
    pub handovers: WaitLog,
    /// Those of them for which a waiting train had to get track beyond a border.
    pub border_handovers: WaitLog,
    /// The handovers that ended at another obstacle, with their waits until then.
    pub interrupted_handovers: WaitLog,
    /// The stops of single trains.
    pub stops: WaitLog,
    /// One wait per train and `StopAll`.
    pub stop_all: WaitLog,
    /// The requests that the clients repeated by themselves during the measurement.
    pub repeated_request_count: u64,
    /// The reports that they repeated.
    pub repeated_report_count: u64,
    /// The measured requests whose answer granted at least one more block.
    pub extended_count: u64,
    /// The stuck sensors that a train passed.
    pub passed_sensor_count: u64,
    /// The failed trains that a rescuer coupled to.
    pub rescued_train_count: u64,
    /// The failed switches that were clamped and repaired.
    pub repaired_switch_count: u64,
    /// The restarts of trains' clients.
    pub train_restart_count: u64,
    /// The physical railway at the end. Its distance and junction count cover the measurement.
    pub railway: Statistics,
    /// Empty for one cluster.
    pub areas: Vec<AreaResult>,
    /// Each class of radios, and then the trackside links.
    pub links: Vec<LinkResult>,
    /// The permissions of a network's trains that were compared with their certified replies.
    pub checked_permission_count: u64,
    /// The 7 replicas of each area in turn.
    pub replicas: Vec<ReplicaObservation>,
    /// The generator's own delay.
    pub schedule_lag: ScheduleLag,
    /// The CPU time of its threads, from the call that begins the measurement to its end.
    pub cpu_us: u64,
    /// The traffic of all trains in that time.
    pub train_traffic: Traffic,
    /// The bytes that isolations discarded.
    pub dropped_byte_count: u64,
    /// The history streams that were written.
    pub history_files: Vec<PathBuf>,
    /// Certified answers to a dispatcher that contradict its earlier ones, and permissions that no
    /// certified reply justifies.
    pub violations: Vec<String>,
}

impl LoadResult {
    /// Returns whether the generator failed to offer its load: over 0.1% of the inputs were late,
    /// or one was delayed by over 1 s.
    pub fn is_behind_schedule(&self) -> bool {
        let lag = &self.schedule_lag;
        lag.late_count * 1000 > lag.input_count || lag.max_us > 1_000_000
    }

    /// Returns all wait logs.
    pub fn get_logs_mut(&mut self) -> impl Iterator<Item = &mut WaitLog> {
        [
            &mut self.unaffected_requests,
            &mut self.unaffected_border_requests,
            &mut self.border_handovers,
            &mut self.requests,
            &mut self.reports,
            &mut self.changed_reports,
            &mut self.switch_reports,
            &mut self.switch_grants,
            &mut self.detection_stops,
            &mut self.commands,
            &mut self.handovers,
            &mut self.interrupted_handovers,
            &mut self.stops,
            &mut self.stop_all,
        ]
        .into_iter()
        .chain(self.areas.iter_mut().map(|area| &mut area.waits))
        .chain(
            self.links
                .iter_mut()
                .flat_map(|it| [&mut it.waits, &mut it.first_permissions]),
        )
    }

    /// Adds the result of another part of the railway, measured on the same clock.
    pub fn merge(&mut self, mut other: Self) {
        self.start_us = self.start_us.max(other.start_us);
        self.end_us = self.end_us.max(other.end_us);
        for (total, part) in self.get_logs_mut().zip(other.get_logs_mut()) {
            total.merge(part);
        }
        for (total, part) in self.areas.iter_mut().zip(&other.areas) {
            total.distance_m += part.distance_m;
        }
        if self.areas.is_empty() {
            self.areas = other.areas;
        }
        for (total, part) in self.links.iter_mut().zip(&other.links) {
            total.add_counts(part);
        }
        if self.links.is_empty() {
            self.links = other.links;
        }
        self.checked_permission_count += other.checked_permission_count;
        self.repeated_request_count += other.repeated_request_count;
        self.repeated_report_count += other.repeated_report_count;
        self.train_restart_count += other.train_restart_count;
        self.extended_count += other.extended_count;
        self.passed_sensor_count += other.passed_sensor_count;
        self.rescued_train_count += other.rescued_train_count;
        self.repaired_switch_count += other.repaired_switch_count;
        self.railway = [self.railway, other.railway].into_iter().sum();
        let replica_count = self.replicas.len().max(other.replicas.len());
        self.replicas.resize_with(replica_count, Default::default);
        for (total, part) in self.replicas.iter_mut().zip(other.replicas) {
            total.outvoted_count += part.outvoted_count;
            total.connection_failure_count += part.connection_failure_count;
            total.catch_ups.extend(part.catch_ups);
            total.catch_ups.sort_by_key(|catch_up| catch_up.current_us);
        }
        self.schedule_lag.merge(&other.schedule_lag);
        self.train_traffic.merge(&other.train_traffic);
        self.cpu_us += other.cpu_us;
        self.dropped_byte_count += other.dropped_byte_count;
        self.history_files.extend(other.history_files);
        self.violations.extend(other.violations);
    }
}
