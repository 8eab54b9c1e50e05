//! The trains, sensors and controllers of one region, and the client that carries their inputs.

mod answers;
mod area_waits;
mod areas;
mod build;
mod clients;
mod controllers;
mod dispatchers;
mod drain;
mod epochs;
mod permission;
mod radios;
mod restarts;
mod sending;
mod stops;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_authority::BlockId;
use vumara_client::{
    LinkStore, Micros, ReplicaStatus, SensorHandle, Ticket, TrainHandle, read_monotonic_us,
};
use vumara_history::Recorder;
use vumara_layout::AreaId;
use vumara_protocol::REPLICA_COUNT;
use vumara_protocol::prefetch::prefetch_item;
use vumara_railway::{Railway, Region};

use crate::config::convert_to_us;
use crate::links::DeviceLinks;
use crate::permission_monitor::PermissionFindings;
use crate::reactions::{HandoverTracker, StopAllTracker, StopTracker, SwitchGrantTracker};
use crate::schedule::{Schedule, Schedules};
use crate::setup::Setup;
use crate::wait_recorder::{PendingWaits, WaitRecorder};
use crate::{LoadError, LoadResult, Progress};
use clients::Clients;
use controllers::Controllers;
use dispatchers::{IncidentDispatchers, SimulatedDispatcher};
use radios::Radios;
use stops::{StopSources, StopTimer};

/// The steps of start-up, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Sessions are being opened. Their replies tell where an earlier run left the trains.
    Opening,
    /// Sensors and controllers report. Trains wait until the blocks under them are acknowledged as
    /// occupied, and the positions that an earlier run reported are replaced.
    Detecting,
    /// Trains that hold nothing register.
    Registering,
    /// Trains ask for authority and move.
    Running,
}

struct SimulatedSensor {
    pending: PendingWaits,
    is_occupied: bool,
    is_acknowledged: bool,
    /// Whether `Fleet::pending_changes` has an entry for it.
    has_pending_change: bool,
    /// The sensor's first report must be acknowledged before trains register.
    is_initially_occupied: bool,
}

struct SimulatedTrain {
    /// The train's index in the whole railway.
    index: u32,
    pending: PendingWaits,
    /// The block at the front of its authority. `None` if it is not registered.
    last_held_block: Option<BlockId>,
    opened_area_count: usize,
    is_ready: bool,
}

impl SimulatedTrain {
    fn new(index: u32) -> Self {
        Self {
            index,
            pending: PendingWaits::default(),
            last_held_block: None,
            opened_area_count: 0,
            is_ready: false,
        }
    }
}

/// Devices are stored in order of phase, by client handle, so that sending walks memory in order.
pub(crate) struct Fleet {
    setup: Arc<Setup>,
    client: Clients,
    links: DeviceLinks,
    radios: Radios,
    /// By area.
    link_stores: Vec<LinkStore>,
    region: Region,
    railway: Railway,
    sensors: Vec<SimulatedSensor>,
    /// In the order of `region.blocks`.
    block_sensors: Vec<SensorHandle>,
    controllers: Controllers,
    trains: Vec<SimulatedTrain>,
    /// In the order of `region.trains`.
    train_handles: Vec<TrainHandle>,
    /// By the trains' group: the area with which they are cut off, if any.
    train_group_areas: Vec<Option<AreaId>>,
    /// At most one per area.
    dispatchers: Vec<SimulatedDispatcher>,
    incidents: Option<IncidentDispatchers>,
    stop_sources: StopSources,
    restart_timer: Option<StopTimer>,
    /// By dispatcher handle.
    pending_commands: Vec<PendingWaits>,

    stage: Stage,
    /// The trains and then sensors whose open has been sent.
    opening_count: usize,
    opened_count: usize,
    undetected_block_count: usize,
    ready_sensor_count: usize,
    ready_train_count: usize,

    sensor_schedule: Schedule,
    /// For the trains without a radio, and then for each class of radios.
    train_schedule: Schedules,
    /// The coming changes of the load factor, by ascending time.
    load_steps: VecDeque<(Micros, f64)>,
    simulated_until_us: Micros,
    /// No input is scheduled from this time on.
    stop_at_us: Micros,
    /// Until this time the drain also waits for unfinished handovers and stops.
    reaction_deadline_us: Option<Micros>,

    reports: WaitRecorder,
    changed_reports: WaitRecorder,
    /// The ticket and the scheduled time of each unacknowledged change.
    pending_changes: FxHashMap<SensorHandle, SmallVec<[(Ticket, Micros); 2]>>,
    certified_count: u64,
    requests: WaitRecorder,
    commands: WaitRecorder,
    handovers: HandoverTracker,
    stops: StopTracker,
    stop_alls: StopAllTracker,
    switch_grants: SwitchGrantTracker,
    permission_findings: PermissionFindings,
    /// By area, if the history is recorded.
    histories: Vec<(Recorder, PathBuf)>,
    /// The client's counters at the start of the measurement.
    initial_statuses: Vec<ReplicaStatus>,
    result: LoadResult,
}

impl Fleet {
    pub(crate) fn save_links(&mut self) -> std::io::Result<()> {
        let mut stores = (0..).map(vumara_layout::AreaId).zip(&mut self.link_stores);
        stores.try_for_each(|(area, store)| store.save_links(self.client.get_area_client(area)))
    }

    fn get_sensor(&self, block: BlockId) -> SensorHandle {
        let index = self
            .region
            .blocks
            .binary_search(&block)
            .expect("trains stay in their region");
        self.block_sensors[index]
    }

    /// Overlaps the cache misses of the requests or answers of `handles`.
    fn prefetch_trains(&self, handles: impl Iterator<Item = TrainHandle> + Clone) {
        (handles.clone()).for_each(|handle| prefetch_item(&self.trains, handle.0 as usize));
        let trains: SmallVec<[u32; 64]> =
            (handles.map(|handle| self.trains[handle.0 as usize].index)).collect();
        (trains.iter()).for_each(|&train| self.handovers.prefetch_train(train));
        self.railway.prefetch_trains(&trains);
    }

    fn get_recorders(&mut self) -> impl Iterator<Item = &mut WaitRecorder> {
        let area_recorders = match &mut self.client {
            Clients::Network(areas) => Some(areas.waits.get_recorders()),
            Clients::Cluster(_) => None,
        };
        [
            &mut self.reports,
            &mut self.changed_reports,
            &mut self.requests,
            &mut self.commands,
            &mut self.handovers.completed,
            &mut self.handovers.completed_at_borders,
            &mut self.handovers.interrupted,
            &mut self.stops.waits,
            &mut self.stops.detection_waits,
            &mut self.stop_alls.waits,
            &mut self.controllers.waits,
            &mut self.switch_grants.waits,
        ]
        .into_iter()
        .chain(self.radios.get_recorders())
        .chain(area_recorders.into_iter().flatten())
    }

    pub(crate) fn begin_measurement(&mut self, start_us: Micros) {
        self.result.start_us = start_us;
        for recorder in self.get_recorders() {
            recorder.measured_us.start = start_us;
        }
        self.schedule_stops(start_us);
        self.begin_link_measurement(start_us);
        self.initial_statuses = self.client.list_replica_statuses();
        let steps = self.setup.config.load_steps.iter();
        self.load_steps = steps
            .map(|step| (start_us + convert_to_us(step.at_s), step.factor))
            .collect();
        self.load_steps
            .make_contiguous()
            .sort_by_key(|&(at_us, _)| at_us);
        for dispatcher in &mut self.dispatchers {
            dispatcher.next_due_us = start_us;
        }
    }

    fn get_next_due_time(&self) -> Micros {
        self.sensor_schedule
            .next_due_us()
            .min(self.train_schedule.next_due_us())
            .min(self.controllers.schedule.next_due_us())
    }

    /// Returns the counters, and restarts the recent waits. [`Progress::merge`] derives `is_ready`.
    pub(crate) fn take_progress(&mut self) -> Progress {
        let statistics = self.railway.collect_statistics();
        let mut recent_waits = self.reports.take_live_waits();
        recent_waits.merge(&self.requests.take_live_waits());
        let mut connected_counts = [0; REPLICA_COUNT];
        for (index, status) in self.client.list_replica_statuses().iter().enumerate() {
            connected_counts[index % REPLICA_COUNT] += status.connected_count;
        }
        let script = self.incidents.as_ref().map(|incidents| &incidents.script);
        Progress {
            passed_sensor_count: script.map_or(0, |script| script.passed_sensor_count),
            rescued_train_count: script.map_or(0, |script| script.rescued_train_count),
            device_count: (self.sensors.len() + self.trains.len() + self.controllers.len()) as u64,
            ready_device_count: (self.ready_sensor_count
                + self.ready_train_count
                + self
                    .radios
                    .count_settled_trains(read_monotonic_us(), &self.setup)
                + self.controllers.ready_count) as u64,
            request_count: self.requests.answered_count,
            report_count: self.reports.answered_count,
            certified_count: self.certified_count,
            recent_waits,
            permitted_train_count: self.stop_alls.count_permitted_trains(),
            handover_count: self.handovers.completed.answered_count,
            collision_count: statistics.collision_count,
            blocks_entered: statistics.blocks_entered,
            border_crossing_count: statistics.border_crossing_count,
            switch_move_count: statistics.switch_move_count,
            derailment_count: statistics.derailment_count,
            repaired_switch_count: script.map_or(0, |script| script.repaired_switch_count),
            connected_counts,
            is_ready: false,
        }
    }

    pub(crate) fn finish(mut self) -> Result<LoadResult, LoadError> {
        self.end_reactions(read_monotonic_us());
        self.record_unanswered_switch_reports(read_monotonic_us());
        self.finish_radios(read_monotonic_us());
        let has_unsent_inputs = self.get_next_due_time() < self.stop_at_us;
        let (now, mut result) = (read_monotonic_us(), self.result);
        if has_unsent_inputs {
            // Inputs that were never sent are in no wait log, so they must invalidate the run.
            result.schedule_lag.record_delay(Micros::from(u32::MAX));
        }
        result.reports = self
            .reports
            .finish(now, self.sensors.iter().map(|sensor| &sensor.pending));
        result.switch_reports = self.controllers.waits.into_log();
        result.reports.merge(&result.switch_reports);
        result.switch_grants = self.switch_grants.waits.into_log();
        result.detection_stops = self.stops.detection_waits.into_log();
        for &(_, scheduled_us) in self.pending_changes.values().flatten() {
            self.changed_reports.record_wait(scheduled_us, now, false);
        }
        result.changed_reports = self.changed_reports.into_log();
        let direct_trains = &self.trains[..self.trains.len() - self.radios.len()];
        result.requests = self
            .requests
            .finish(now, direct_trains.iter().map(|train| &train.pending));
        result.commands = self.commands.finish(now, self.pending_commands.iter());
        result.handovers = self.handovers.completed.into_log();
        result.border_handovers = self.handovers.completed_at_borders.into_log();
        result.interrupted_handovers = self.handovers.interrupted.into_log();
        result.stops = self.stops.waits.into_log();
        result.stop_all = self.stop_alls.waits.into_log();
        for dispatcher in self.dispatchers {
            result.violations.extend(dispatcher.script.violations);
        }
        for dispatcher in self.stop_sources.dispatchers {
            result.violations.extend(dispatcher.script.violations);
        }
        if let Some(IncidentDispatchers { script, .. }) = self.incidents {
            result.passed_sensor_count = script.passed_sensor_count;
            result.rescued_train_count = script.rescued_train_count;
            result.repaired_switch_count = script.repaired_switch_count;
            result.violations.extend(script.violations);
        }
        result.checked_permission_count = self.permission_findings.checked_count;
        (result.violations).extend(self.permission_findings.violations);
        result.railway = self.railway.collect_statistics();
        let statuses =
            (self.client.list_replica_statuses().into_iter()).zip(&self.initial_statuses);
        for (observation, (status, initial)) in result.replicas.iter_mut().zip(statuses) {
            observation.outvoted_count = status.outvoted_count - initial.outvoted_count;
            observation.connection_failure_count = status.failure_count - initial.failure_count;
        }
        if let Clients::Network(areas) = self.client {
            let pending_reports = self.sensors.iter().map(|sensor| &sensor.pending);
            areas.finish(now, pending_reports, &mut result);
        }
        for (id, area) in (0..).map(AreaId).zip(&mut result.areas) {
            area.distance_m = self.railway.get_area_distance_m(id);
        }
        for (recorder, path) in self.histories {
            recorder.finish(now)?;
            result.history_files.push(path);
        }
        Ok(result)
    }
}
