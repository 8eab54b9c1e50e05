//! Start-up, the physical simulation, and the inputs that fall due.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_authority::{BlockId, Request, SegmentId, SensorState};
use vumara_client::{DeviceHandle, Micros, SensorHandle, Ticket, TrainHandle};
use vumara_protocol::prefetch::prefetch_item;

use super::{Fleet, Stage};
use crate::LoadError;
use crate::network::Application;

/// The most opens that one thread has outstanding, so that start-up causes no resends.
const OPEN_WINDOW: usize = 16_384;
/// How often start-up looks for its next step.
const START_UP_POLL_INTERVAL_US: Micros = 2_000;
/// The most scheduled inputs between two reads of the sockets, so that a backlog of inputs cannot
/// starve the answers. At 64x a thread has that many in 130 ms, which exceeds the reads' time.
const MAX_REPORT_PORTION_LENGTH: usize = 16_384;
const MAX_REQUEST_PORTION_LENGTH: usize = 1024;
/// The devices whose state is loaded together.
const PREFETCH_COUNT: usize = 32;
/// The step of the physical simulation, which is when sensors detect changes.
const SIMULATION_STEP_US: Micros = 20_000;

impl Fleet {
    /// Sends a portion of what is due by `now`, and returns when more is due.
    pub(crate) fn send_due_inputs(&mut self, now: Micros) -> Result<Micros, LoadError> {
        let is_stopped = now >= self.stop_at_us;
        let mut next_due_us = Micros::MAX;
        if !is_stopped {
            if self.stage != Stage::Running {
                self.advance_start_up(now)?;
                next_due_us = now + START_UP_POLL_INTERVAL_US;
            }
            if self.stage != Stage::Opening {
                self.advance_simulation(now)?;
                next_due_us = next_due_us.min(self.simulated_until_us + SIMULATION_STEP_US);
            }
            if self.stage == Stage::Running && self.ready_sensor_count == self.sensors.len() {
                self.start_radio_trains(now)?;
            }
            next_due_us = next_due_us.min(self.send_due_commands(now)?);
            self.advance_incidents(now)?;
            self.restart_due_train(now)?;
        } else {
            self.advance_drain(now)?;
            next_due_us = now + SIMULATION_STEP_US;
        }
        if self.stage != Stage::Opening {
            next_due_us = next_due_us.min(self.send_stop_commands(now)?);
        }

        let next_step = self.load_steps.front().copied();
        let limit_us = (now + 1)
            .min(self.stop_at_us)
            .min(next_step.map_or(Micros::MAX, |step| step.0));
        let due = std::iter::from_fn(|| self.train_schedule.pop_due(limit_us));
        let due = due.map(|(index, scheduled_us)| (TrainHandle(index), scheduled_us));
        let due = due.filter(|it| self.radios.is_started(it.0));
        let due: SmallVec<[_; PREFETCH_COUNT]> = due.take(MAX_REQUEST_PORTION_LENGTH).collect();
        self.send_requests(now, &due)?;
        for _ in 0..MAX_REPORT_PORTION_LENGTH / PREFETCH_COUNT {
            let due = std::iter::from_fn(|| self.sensor_schedule.pop_due(limit_us));
            let due: SmallVec<[_; PREFETCH_COUNT]> = due.take(PREFETCH_COUNT).collect();
            for &(index, _) in &due {
                self.client.prefetch_sensor(SensorHandle(index));
            }
            for &(index, scheduled_us) in &due {
                self.send_report(now, SensorHandle(index), scheduled_us);
            }
            if due.len() < PREFETCH_COUNT {
                break;
            }
        }
        for _ in 0..MAX_REQUEST_PORTION_LENGTH {
            let Some((index, scheduled_us)) = self.controllers.schedule.pop_due(limit_us) else {
                break;
            };
            self.record_lag(now, scheduled_us);
            self.send_switch_report(now, index as usize, scheduled_us);
        }
        if let Some((at_us, factor)) = next_step.filter(|_| self.stage != Stage::Opening) {
            if at_us <= now && at_us <= self.get_next_due_time() {
                self.load_steps.pop_front();
                self.start_schedules(at_us, factor);
            }
            next_due_us = next_due_us.min(at_us);
        }
        self.process_events();
        let next_input_us =
            Some(self.get_next_due_time()).filter(|&due_us| due_us < self.stop_at_us);
        Ok(next_due_us.min(next_input_us.unwrap_or(Micros::MAX)))
    }

    fn start_schedules(&mut self, now: Micros, load_factor: f64) {
        self.sensor_schedule.start(now, load_factor);
        self.train_schedule.start(now, load_factor);
        self.controllers.schedule.start(now, load_factor);
    }

    fn advance_start_up(&mut self, now: Micros) -> Result<(), LoadError> {
        let train_count = self.trains.len() - self.radios.len();
        let device_count = train_count + self.sensors.len();
        match self.stage {
            Stage::Opening if self.opened_count < device_count => {
                let end_index = device_count.min(self.opened_count + OPEN_WINDOW);
                for index in std::mem::replace(&mut self.opening_count, end_index)..end_index {
                    let device = match index.checked_sub(train_count) {
                        None => DeviceHandle::Train(TrainHandle(index as u32)),
                        Some(index) => DeviceHandle::Sensor(SensorHandle(index as u32)),
                    };
                    self.client.open_session(now, device);
                }
            }
            Stage::Opening => {
                self.restore_positions()?;
                self.report_occupied_blocks(now);
                (0..self.controllers.len()).for_each(|it| self.send_switch_report(now, it, now));
                self.start_schedules(now, self.setup.config.initial_load_factor);
                self.simulated_until_us = now;
                self.stage = Stage::Detecting;
            }
            Stage::Detecting
                if self.undetected_block_count == 0
                    && self.controllers.ready_count == self.controllers.len() =>
            {
                self.stage = Stage::Registering;
                for index in 0..train_count {
                    self.send_request(now, TrainHandle(index as u32), now)?;
                }
            }
            Stage::Registering if self.ready_train_count == train_count => {
                self.stage = Stage::Running
            }
            _ => {}
        }
        Ok(())
    }

    /// Places the trains where their session replies say that an earlier run left them.
    fn restore_positions(&mut self) -> Result<(), LoadError> {
        let get_held_path = |handle| -> Vec<SegmentId> {
            let reply = self.client.get_train_reply(TrainHandle(handle));
            reply
                .iter()
                .flat_map(|reply| &reply.authority)
                .map(|held| held.segment)
                .collect()
        };
        let mut paths: FxHashMap<u32, _> = (0..)
            .zip(&self.trains[..self.trains.len() - self.radios.len()])
            .map(|(handle, train)| (train.index, get_held_path(handle)))
            .collect();
        self.railway
            .restore_positions(|train| paths.remove(&train).unwrap_or_default())?;
        self.railway.drain_sensor_changes();
        Ok(())
    }

    fn report_occupied_blocks(&mut self, now: Micros) {
        for offset in 0..self.region.blocks.len() {
            if self.railway.is_occupied(self.region.blocks[offset]) {
                let handle = self.block_sensors[offset];
                let sensor = &mut self.sensors[handle.0 as usize];
                (sensor.is_occupied, sensor.is_initially_occupied) = (true, true);
                self.undetected_block_count += 1;
                (self.handovers).handle_observation(now, self.region.blocks[offset], true);
                self.send_report(now, handle, now);
            }
        }
    }

    /// Moves the trains by all whole steps up to `now`, reports each change of a sensor, and releases
    /// each block that a train has left.
    fn advance_simulation(&mut self, now: Micros) -> Result<(), LoadError> {
        let elapsed_us = (now - self.simulated_until_us) / SIMULATION_STEP_US * SIMULATION_STEP_US;
        if elapsed_us == 0 {
            return Ok(());
        }
        // Counting from the first step keeps a stall of this thread in the waits.
        let scheduled_us = self.simulated_until_us + SIMULATION_STEP_US;
        self.simulated_until_us += elapsed_us;
        if scheduled_us <= self.result.start_us {
            self.railway.reset_odometers();
        }
        self.railway.advance(Duration::from_micros(elapsed_us));
        (self.stops).follow_trains(|block| self.railway.get_occupant(block));
        self.begin_due_occupancy(now, scheduled_us);
        self.begin_due_detection_loss(now, scheduled_us);
        self.report_switch_changes(now, scheduled_us);
        let changes: Vec<_> = self.railway.drain_sensor_changes().collect();
        let handles = Vec::from_iter(changes.iter().map(|&(block, _)| self.get_sensor(block)));
        for &handle in &handles {
            self.client.prefetch_sensor(handle);
            prefetch_item(&self.sensors, handle.0 as usize);
        }
        for ((block, is_occupied), handle) in changes.into_iter().zip(handles) {
            let sensor = &mut self.sensors[handle.0 as usize];
            (sensor.is_occupied, sensor.has_pending_change) = (is_occupied, true);
            let ticket = self.send_report(now, handle, scheduled_us);
            (self.pending_changes.entry(handle).or_default()).push((ticket, scheduled_us));
            (self.handovers).handle_observation(scheduled_us, block, is_occupied);
        }
        let releases = (self.railway.list_releasing_trains().into_iter()).map(|train| {
            let handle = self.train_handles[(train - self.region.trains.start) as usize];
            (handle, scheduled_us)
        });
        self.send_requests(now, &Vec::from_iter(releases))?;
        for recorder in self.get_recorders() {
            recorder.compact_slots(now);
        }
        Ok(())
    }

    #[inline]
    fn record_lag(&mut self, now: Micros, scheduled_us: Micros) {
        if self.reports.measured_us.contains(&scheduled_us) {
            self.result.schedule_lag.record_delay(now - scheduled_us);
        }
    }

    #[inline]
    pub(super) fn send_report(
        &mut self,
        now: Micros,
        handle: SensorHandle,
        scheduled_us: Micros,
    ) -> Ticket {
        self.record_lag(now, scheduled_us);
        let sensor = &mut self.sensors[handle.0 as usize];
        let state = if sensor.is_occupied {
            SensorState::Occupied
        } else {
            SensorState::Clear
        };
        self.reports.begin_wait(&mut sensor.pending, scheduled_us);
        self.client.report_state(now, handle, state)
    }

    /// Sends the request of each train in `due`, which also has its scheduled time.
    fn send_requests(
        &mut self,
        now: Micros,
        due: &[(TrainHandle, Micros)],
    ) -> Result<(), LoadError> {
        for chunk in due.chunks(PREFETCH_COUNT) {
            (chunk.iter()).for_each(|&(handle, _)| self.client.prefetch_train(handle));
            self.prefetch_trains(chunk.iter().map(|&(handle, _)| handle));
            for &(handle, scheduled_us) in chunk {
                self.send_request(now, handle, scheduled_us)?;
            }
        }
        Ok(())
    }

    pub(super) fn send_request(
        &mut self,
        now: Micros,
        handle: TrainHandle,
        scheduled_us: Micros,
    ) -> Result<(), LoadError> {
        let train = &self.trains[handle.0 as usize];
        let request = match self.stage {
            Stage::Registering | Stage::Running if !train.is_ready => Request::Register {
                path: self.railway.occupied_segments(train.index).collect(),
            },
            Stage::Running => {
                let steps = self.railway.requested_path(train.index);
                let (mut path, mut marks) = (Vec::with_capacity(steps.len()), 0);
                for (segment, is_marked) in steps {
                    marks |= u64::from(is_marked) << path.len();
                    path.push(segment);
                }
                Request::Move { path, marks }
            }
            _ => return Ok(()),
        };
        let (path, marks) = (request.get_path(), request.get_marks().unwrap_or(0));
        let blocks: SmallVec<[BlockId; 64]> =
            path.iter().map_while(|&it| self.find_block(it)).collect();
        (self.handovers).handle_request(scheduled_us, train.index, &blocks, marks);
        if (self.client).may_lapse(handle, now + self.train_schedule.get_period_us(handle.0)) {
            self.apply_permission(now, handle);
        }
        let pending = &mut self.trains[handle.0 as usize].pending;
        match self.radios.find_class(handle) {
            Some(class_index) => self
                .radios
                .get_waits(class_index)
                .begin_wait(pending, scheduled_us),
            None => self.requests.begin_wait(pending, scheduled_us),
        }
        self.client
            .send_request(now, scheduled_us, handle, &request)?;
        self.record_lag(now, scheduled_us);
        Ok(())
    }
}
