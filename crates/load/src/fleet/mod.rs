//! The trains and sensors of one region, and the client that carries their inputs.

mod answers;
mod build;
mod sending;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use vumara_authority::BlockId;
use vumara_client::{
    Client, DispatcherHandle, Micros, ReplicaStatus, SensorHandle, read_monotonic_us,
};
use vumara_history::Recorder;
use vumara_protocol::REPLICA_COUNT;
use vumara_railway::{Railway, Region};

use crate::config::convert_to_us;
use crate::dispatcher::DispatcherScript;
use crate::incidents::IncidentScript;
use crate::schedule::Schedule;
use crate::setup::Setup;
use crate::wait_recorder::{PendingWaits, WaitRecorder};
use crate::{LoadError, LoadResult, Progress};

/// The steps of start-up, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Sessions are being opened. Their replies tell where an earlier run left the trains.
    Opening,
    /// Sensors report. Trains wait until the blocks under them are acknowledged as occupied.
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
    /// The sensor's first report must be acknowledged before trains register.
    is_initially_occupied: bool,
}

struct SimulatedTrain {
    /// The train's index in the whole railway.
    index: u32,
    pending: PendingWaits,
    /// The block at the front of its authority. `None` if it is not registered.
    last_held_block: Option<BlockId>,
    is_ready: bool,
}

/// The two dispatchers who resolve incidents.
struct IncidentDispatchers {
    handles: [DispatcherHandle; 2],
    script: IncidentScript,
}

struct SimulatedDispatcher {
    handle: DispatcherHandle,
    script: DispatcherScript,
    interval_us: Micros,
    next_due_us: Micros,
}

/// Devices are stored in order of phase, by client handle, so that sending walks memory in order.
pub(crate) struct Fleet {
    setup: Arc<Setup>,
    client: Client,
    region: Region,
    railway: Railway,
    sensors: Vec<SimulatedSensor>,
    /// In the order of `region.blocks`.
    block_sensors: Vec<SensorHandle>,
    trains: Vec<SimulatedTrain>,
    dispatcher: Option<SimulatedDispatcher>,
    incidents: Option<IncidentDispatchers>,
    /// By dispatcher handle.
    pending_commands: [PendingWaits; 3],

    stage: Stage,
    /// The trains and then sensors whose open has been sent.
    opening_count: usize,
    opened_count: usize,
    undetected_block_count: usize,
    ready_sensor_count: usize,
    ready_train_count: usize,

    sensor_schedule: Schedule,
    train_schedule: Schedule,
    /// The coming changes of the load factor, by ascending time.
    load_steps: VecDeque<(Micros, f64)>,
    simulated_until_us: Micros,
    /// No input is scheduled from this time on.
    stop_at_us: Micros,

    reports: WaitRecorder,
    requests: WaitRecorder,
    commands: WaitRecorder,
    history: Option<(Recorder, PathBuf)>,
    /// The client's counters at the start of the measurement.
    initial_statuses: [ReplicaStatus; REPLICA_COUNT],
    result: LoadResult,
}

impl Fleet {
    fn get_sensor(&self, block: BlockId) -> SensorHandle {
        let index = self
            .region
            .blocks
            .binary_search(&block)
            .expect("trains stay in their region");
        self.block_sensors[index]
    }

    pub(crate) fn begin_measurement(&mut self, start_us: Micros) {
        self.result.start_us = start_us;
        for recorder in [&mut self.reports, &mut self.requests, &mut self.commands] {
            recorder.measure_from_us = start_us;
        }
        self.initial_statuses = self.client.get_replica_statuses().clone();
        let steps = self.setup.config.load_steps.iter();
        self.load_steps = steps
            .map(|step| (start_us + convert_to_us(step.at_s), step.factor))
            .collect();
        self.load_steps
            .make_contiguous()
            .sort_by_key(|&(at_us, _)| at_us);
        if let Some(dispatcher) = &mut self.dispatcher {
            dispatcher.next_due_us = start_us;
        }
    }

    pub(crate) fn end_measurement(&mut self, end_us: Micros) {
        self.result.start_us = self.result.start_us.min(end_us);
        self.result.end_us = end_us;
        self.stop_at_us = end_us;
    }

    /// Returns whether every scheduled input has been sent and answered.
    pub(crate) fn is_drained(&self) -> bool {
        self.get_next_due_time() >= self.stop_at_us
            && self.reports.pending_count
                + self.requests.pending_count
                + self.commands.pending_count
                == 0
    }

    fn get_next_due_time(&self) -> Micros {
        self.sensor_schedule
            .next_due_us()
            .min(self.train_schedule.next_due_us())
    }

    /// Returns the counters, and restarts the recent waits. [`Progress::merge`] derives `is_ready`.
    pub(crate) fn take_progress(&mut self) -> Progress {
        let statistics = self.railway.collect_statistics();
        let mut recent_waits = self.reports.take_live_waits();
        recent_waits.merge(&self.requests.take_live_waits());
        let statuses = self.client.get_replica_statuses();
        let script = self.incidents.as_ref().map(|incidents| &incidents.script);
        Progress {
            passed_sensor_count: script.map_or(0, |script| script.passed_sensor_count),
            rescued_train_count: script.map_or(0, |script| script.rescued_train_count),
            device_count: (self.sensors.len() + self.trains.len()) as u64,
            ready_device_count: (self.ready_sensor_count + self.ready_train_count) as u64,
            request_count: self.requests.answered_count,
            report_count: self.reports.answered_count,
            recent_waits,
            collision_count: statistics.collision_count,
            blocks_entered: statistics.blocks_entered,
            connected_counts: statuses.each_ref().map(|status| status.connected_count),
            is_ready: false,
        }
    }

    pub(crate) fn finish(self) -> Result<LoadResult, LoadError> {
        let has_unsent_inputs = self.get_next_due_time() < self.stop_at_us;
        let (now, mut result) = (read_monotonic_us(), self.result);
        if has_unsent_inputs {
            // Inputs that were never sent are in no wait log, so they must invalidate the run.
            result.schedule_lag.record_delay(Micros::from(u32::MAX));
        }
        result.reports = self
            .reports
            .finish(now, self.sensors.iter().map(|sensor| &sensor.pending));
        result.requests = self
            .requests
            .finish(now, self.trains.iter().map(|train| &train.pending));
        result.commands = self.commands.finish(now, self.pending_commands.iter());
        if let Some(dispatcher) = self.dispatcher {
            result.violations = dispatcher.script.violations;
        }
        if let Some(IncidentDispatchers { script, .. }) = self.incidents {
            result.passed_sensor_count = script.passed_sensor_count;
            result.rescued_train_count = script.rescued_train_count;
            result.violations.extend(script.violations);
        }
        result.railway = self.railway.collect_statistics();
        let statuses = self
            .client
            .get_replica_statuses()
            .iter()
            .zip(&self.initial_statuses);
        for (observation, (status, initial)) in result.replicas.iter_mut().zip(statuses) {
            observation.outvoted_count = status.outvoted_count - initial.outvoted_count;
            observation.connection_failure_count = status.failure_count - initial.failure_count;
        }
        if let Some((recorder, path)) = self.history {
            recorder.finish(now)?;
            result.history_files.push(path);
        }
        Ok(result)
    }
}
