//! The blocking client for one group of sensors.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use vumara_authority::{BlockId, SensorState};
use vumara_protocol::{DeviceClass, DeviceId, DeviceKeys, Outcome};

use super::renewal_delay::RenewalDelay;
use super::report_schedule::ReportSchedule;
use crate::{
    Client, DeviceHandle, Event, Micros, SensorHandle, SessionStatus, UsageError, read_monotonic_us,
};

use super::{
    ClientError, Driver, ServiceConfig, check_session, compute_deadline, create_timeout_error,
};

/// Sensors that share one set of connections. Each repeats its state every `report_interval_ms`,
/// provided that the application keeps calling [`Self::run_for`].
///
/// Give a wait several round trips. After 3 waits in a row have sent an unchanged state and timed
/// out, no wait sends one for one `report_interval_ms`. A wait that began in that interval does not
/// restart it. An `Occupied` or `Disturbed` of a fenced sensor makes every wait time out, while the
/// other sensors keep reporting.
pub struct SensorClient {
    driver: Driver,
    handles: BTreeMap<BlockId, (DeviceId, SensorHandle)>,
    schedule: ReportSchedule,
    /// The sensors with a change of state, or any state other than `Clear`, that has neither
    /// executed nor been abandoned since it was set.
    unacknowledged: BTreeMap<SensorHandle, DeviceId>,
    /// The sensors whose next state counts as a change, since another process may have reported
    /// before their new session.
    reopened: BTreeSet<SensorHandle>,
    /// The sensors whose `Clear` was abandoned or expired when their session opened. The next call
    /// of [`Self::run_for`] repeats it, since the application can observe before that call.
    outdated_clears: BTreeSet<SensorHandle>,
    /// The sensors whose newest change a wait has already failed for, with `LayoutMismatch`.
    reported_mismatches: BTreeSet<SensorHandle>,
    /// The cluster has accepted the layout, so a `LayoutMismatch` means that a block is retired.
    is_layout_accepted: bool,
    renewal_delay: RenewalDelay,
}

fn find_block(client: &Client, device: DeviceId) -> Option<BlockId> {
    match client.get_cluster().roster.predict_device_class(device)? {
        DeviceClass::Sensor(block) => Some(BlockId(block)),
        _ => None,
    }
}

impl SensorClient {
    /// Creates the sensors that `keys` belong to. Each opens its session with its first state.
    ///
    /// If `config` lacks all of them, it waits up to 10 s for the change that added one. A sensor that
    /// the cluster lacks gets no session, like a fenced one.
    pub fn new(
        config: &ServiceConfig,
        keys: impl IntoIterator<Item = DeviceKeys>,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config, &config.layout_digest)?;
        driver.client.confirm_layout();
        let keys = Vec::from_iter(keys);
        driver.wait_for_any_device(&keys, "sensor")?;
        let mut handles = BTreeMap::new();
        for keys in keys {
            let (device, client) = (keys.device, &mut driver.client);
            let block =
                find_block(client, device).ok_or(UsageError::WrongClass(device, "sensor"))?;
            handles.insert(block, (device, client.add_sensor(driver.group, keys)?));
        }
        Ok(Self {
            driver,
            handles,
            schedule: ReportSchedule::default(),
            unacknowledged: BTreeMap::new(),
            reopened: BTreeSet::new(),
            outdated_clears: BTreeSet::new(),
            reported_mismatches: BTreeSet::new(),
            is_layout_accepted: false,
            renewal_delay: RenewalDelay::default(),
        })
    }

    /// Returns the client's epoch, which rises when it adopts a recovery.
    pub fn get_epoch(&self) -> u32 {
        self.driver.client.get_cluster().epoch
    }

    fn get_report_interval_us(&self) -> Micros {
        self.driver.client.get_parameters().report_interval_ms * 1000
    }

    /// Sets what the sensor of `block` detects now. The next blocking call transmits a change, or a
    /// repetition that is due. While the sensor's keys are revoked, the state waits for new ones.
    ///
    /// A `Clear` from before the first session makes the block `Unknown`, unless the sensor has never
    /// had a session. After the wait for it, set it again or call [`Self::run_for`].
    pub fn set_state(&mut self, block: BlockId, state: SensorState) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let (now, interval_us) = (read_monotonic_us(), self.get_report_interval_us());
        let client = &mut self.driver.client;
        let &(device, sensor) =
            (self.handles.get(&block)).ok_or(ClientError::UnknownBlock(block))?;
        let is_changed = self.reopened.remove(&sensor)
            || self.schedule.get_state(sensor) != Some(state)
            || client.needs_observation(sensor);
        if self.schedule.set_state(now, sensor, state, interval_us) || is_changed {
            client.report_state(now, sensor, state);
        } else {
            client.renew_observation(now, sensor);
        }
        // Another process may have fenced this one unnoticed, and reported `Clear`.
        if is_changed || state != SensorState::Clear {
            self.unacknowledged.insert(sensor, device);
        }
        if is_changed {
            self.reported_mismatches.remove(&sensor);
        }
        Ok(())
    }

    /// Calls [`Client::replace_keys`](crate::Client::replace_keys) for the sensor that `keys` belong to. Its next state counts
    /// as a change.
    pub fn replace_keys(&mut self, keys: DeviceKeys) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let device = keys.device;
        let block = find_block(&self.driver.client, device);
        let &(_, sensor) =
            (block.and_then(|it| self.handles.get(&it))).ok_or(UsageError::WrongDevice(device))?;
        (self.driver.client).replace_keys(
            read_monotonic_us(),
            DeviceHandle::Sensor(sensor),
            keys,
        )?;
        self.reopened.insert(sensor);
        if (self.schedule.get_state(sensor)).is_some_and(|state| state != SensorState::Clear) {
            self.unacknowledged.insert(sensor, device);
        }
        Ok(())
    }

    /// Waits until 3 replicas have acknowledged every change of state, and every `Occupied` or
    /// `Disturbed` that was set again. If the cluster has refused a sensor's session, it fails once
    /// the other sensors' states are acknowledged. It does not wait for a `Clear` that was abandoned
    /// after [`Self::replace_keys`]. A change of a retired block fails only one wait.
    ///
    /// It repeats no state by itself, since the application cannot observe anything meanwhile. After
    /// consecutive waits of over `report_max_age_ms` / 8 in all, [`Self::run_for`] repeats none for
    /// one interval either.
    pub fn wait_until_acknowledged(&mut self, timeout: Duration) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let started_us = read_monotonic_us();
        let result = self.wait_for_changes(timeout);
        let limit_us = self.driver.client.get_heights().observation_lifetime_us;
        (self.schedule).record_wait(started_us, read_monotonic_us(), limit_us);
        result
    }

    fn wait_for_changes(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let (started_us, deadline) = (read_monotonic_us(), compute_deadline(timeout));
        let mut renewed = Vec::from_iter(self.unacknowledged.keys().copied());
        let mut has_sent = self.send_renewals(&mut renewed);
        self.driver.send_held_reports()?;
        let mut refusal = self.run_once(0)?;
        while (self.check_unacknowledged_sessions()).any(|result| result.is_ok()) {
            let now = read_monotonic_us();
            if now >= deadline {
                if has_sent {
                    let interval_us = self.get_report_interval_us();
                    (self.renewal_delay).record_timeout(started_us, now, interval_us);
                }
                self.driver.link_store.check_epoch(&self.driver.client)?;
                return Err(create_timeout_error(&self.driver.client, timeout));
            }
            has_sent |= self.send_renewals(&mut renewed);
            let renewal_us = Some(self.renewal_delay.end_us).filter(|&time_us| now < time_us);
            refusal = refusal.or(self.run_once(deadline.min(renewal_us.unwrap_or(deadline)))?);
        }
        self.renewal_delay.record_success();
        if self.is_layout_accepted {
            (self.unacknowledged).retain(|sensor, _| !self.reported_mismatches.contains(sensor));
        }
        let result = self.check_unacknowledged_sessions().next();
        if let Some(Err(ClientError::LayoutMismatch(_))) = result {
            let is_mismatched = |&sensor: &SensorHandle| {
                let device = DeviceHandle::Sensor(sensor);
                self.driver.client.get_session_status(device) == SessionStatus::LayoutMismatch
            };
            let sensors = self.unacknowledged.keys().copied();
            (self.reported_mismatches).extend(sensors.filter(is_mismatched));
        }
        result.or(refusal.map(Err)).unwrap_or(Ok(()))
    }

    /// Sends the unchanged states of `sensors` that a wait needs, and returns whether it sent any.
    /// Leaves those in `sensors` that must wait for an acknowledgement or for `renewal_delay`.
    fn send_renewals(&mut self, sensors: &mut Vec<SensorHandle>) -> bool {
        let (now, client) = (read_monotonic_us(), &mut self.driver.client);
        let mut has_sent = false;
        sensors.retain(|&sensor| {
            if client.has_unsent_renewal(sensor)
                && now >= self.renewal_delay.end_us
                && !client.has_outstanding_input(DeviceHandle::Sensor(sensor))
            {
                client.send_renewal(now, sensor);
                has_sent = true;
            }
            client.has_unsent_renewal(sensor)
        });
        has_sent
    }

    fn check_unacknowledged_sessions(&self) -> impl Iterator<Item = Result<(), ClientError>> {
        self.unacknowledged.iter().map(|(&sensor, &device)| {
            let client = &self.driver.client;
            check_session(
                device,
                client.get_session_status(DeviceHandle::Sensor(sensor)),
            )
        })
    }

    /// Sends and repeats reports for `duration`. Each repetition counts as a new observation, so
    /// the call asserts that every state holds until it returns. It awaits no acknowledgement, so it
    /// also succeeds during an outage and for a fenced sensor.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let deadline = compute_deadline(duration);
        self.schedule.reset_waited_time();
        while let Some(sensor) = self.outdated_clears.pop_first() {
            if self.driver.client.needs_observation(sensor) {
                self.schedule.set_report_time(sensor, 0);
            }
        }
        loop {
            let (now, interval_us) = (read_monotonic_us(), self.get_report_interval_us());
            while let Some((sensor, state)) = self.schedule.pop_repetition(now, interval_us) {
                self.driver.client.report_state(now, sensor, state);
            }
            let repetition_us = self.schedule.get_repetition_time(interval_us);
            if let Some(refusal) = self.run_once(deadline.min(repetition_us.unwrap_or(deadline)))? {
                self.driver.send_held_reports()?;
                return Err(refusal);
            }
            if read_monotonic_us() >= deadline {
                return Ok(self.driver.send_held_reports()?);
            }
        }
    }

    /// Returns the first refusal of a session that has arrived.
    fn run_once(&mut self, deadline: Micros) -> io::Result<Option<ClientError>> {
        self.driver.run_once(deadline)?;
        let client = &mut self.driver.client;
        let mut refusal = None;
        while let Some(event) = client.poll_event() {
            if let Event::ObservationRequested { sensor } = event {
                self.schedule.set_report_time(sensor, 0);
            } else if let Event::Acknowledged {
                sensor,
                acknowledgement,
                ..
            } = event
            {
                let device = DeviceHandle::Sensor(sensor);
                let status = client.get_session_status(device);
                refusal = refusal.or(check_session(acknowledgement.device, status).err());
                self.is_layout_accepted |= status == SessionStatus::Open;
                // An open session sends at once, so each change is acknowledged or abandoned.
                if status == SessionStatus::Open
                    && !client.has_outstanding_input(device)
                    && !client.has_unsent_renewal(sensor)
                {
                    self.unacknowledged.remove(&sensor);
                }
                if acknowledgement.outcome == Outcome::SessionOpened {
                    if client.needs_observation(sensor) {
                        self.schedule.set_report_time(sensor, read_monotonic_us());
                        self.outdated_clears.insert(sensor);
                    } else if !client.has_outstanding_input(device)
                        && self.schedule.get_state(sensor) != Some(SensorState::Clear)
                    {
                        // Another process may have replaced the acknowledged state by `Clear`.
                        self.schedule.set_report_time(sensor, 0);
                    }
                }
            }
        }
        Ok(refusal)
    }
}
