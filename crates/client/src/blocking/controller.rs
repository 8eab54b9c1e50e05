//! The blocking client for one group of switch controllers.

use std::time::Duration;

use vumara_authority::{BlockId, Encoding, SwitchDetection, SwitchPosition, SwitchReply};
use vumara_protocol::{Answer, DeviceId, DeviceKeys, Outcome};

use super::{ClientError, Driver, ServiceConfig, check_session, compute_deadline};
use crate::{ControllerHandle, DeviceHandle, Event, Micros, UsageError, read_monotonic_us};

/// The time between two readings of a block's switches.
const READ_INTERVAL_US: Micros = 10_000;

/// What a block's switch machines show.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SwitchState {
    /// One for each of the block's switches in the layout.
    pub detections: Vec<SwitchDetection>,
    /// Whether any of them has a movement that has not ended, also one of an earlier process. A jam
    /// ends a movement.
    pub is_moving: bool,
}

/// The application's access to its switch machines. Neither call may block.
pub trait SwitchDriver {
    /// Returns the present state of the switches of `block`.
    fn read_switches(&mut self, block: BlockId) -> SwitchState;

    /// Begins to move the switches of `block` to `positions`, of which there is at least one. Every
    /// later reading must have `is_moving` until those movements have ended.
    fn move_switches(&mut self, block: BlockId, positions: &[SwitchPosition]);
}

struct ControllerState {
    /// As the cluster has certified it, in the answer to an open.
    block: Option<BlockId>,
    device: DeviceId,
    reported_state: SwitchState,
    next_report_us: Micros,
}

impl ControllerState {
    fn apply_answer(&mut self, answer: &Answer) -> Result<(), ClientError> {
        match (answer.outcome, self.block) {
            (Outcome::SessionOpened, _) => {
                self.block = borsh::from_slice(&answer.decision).ok();
                (self.block).ok_or(UsageError::WrongClass(self.device, "controller"))?;
            }
            (Outcome::Executed, Some(block))
                if SwitchReply::decode(&answer.decision)? == SwitchReply::Mismatch =>
            {
                return Err(ClientError::SwitchMismatch(block));
            }
            _ => {}
        }
        Ok(())
    }
}

/// The switch controllers of any number of blocks, on one set of connections. Only one process at a
/// time may drive a block's switches.
pub struct ControllerClient {
    driver: Driver,
    /// By [`ControllerHandle`].
    controllers: Vec<ControllerState>,
    next_read_us: Micros,
}

impl ControllerClient {
    /// Creates the controllers that `keys` belong to. Each learns its block when its session opens.
    ///
    /// If `config` lacks all of them, it waits up to 10 s for the change that added one.
    pub fn new(
        config: &ServiceConfig,
        keys: impl IntoIterator<Item = DeviceKeys>,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config, &config.layout_digest)?;
        driver.client.confirm_layout();
        let keys = Vec::from_iter(keys);
        driver.wait_for_any_device(&keys, "controller")?;
        let mut controllers = Vec::new();
        for keys in keys {
            let device = keys.device;
            let handle = driver.client.add_controller(driver.group, keys)?;
            (driver.client).open_session(read_monotonic_us(), DeviceHandle::Controller(handle));
            controllers.push(ControllerState {
                block: None,
                device,
                reported_state: SwitchState::default(),
                next_report_us: 0,
            });
        }
        Ok(Self {
            driver,
            controllers,
            next_read_us: 0,
        })
    }

    /// Returns the client's epoch, which rises when it adopts a recovery.
    pub fn get_epoch(&self) -> u32 {
        self.driver.client.get_cluster().epoch
    }

    /// Calls [`Client::replace_keys`](crate::Client::replace_keys) for the controller that `keys` belong to.
    pub fn replace_keys(&mut self, keys: DeviceKeys) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let index = (self
            .controllers
            .iter()
            .position(|it| it.device == keys.device))
        .ok_or(UsageError::WrongDevice(keys.device))?;
        let device = DeviceHandle::Controller(ControllerHandle(index as u32));
        Ok((self.driver.client).replace_keys(read_monotonic_us(), device, keys)?)
    }

    /// For `duration`, reads `switches` every 10 ms, reports them, and moves them on the cluster's
    /// commands. It also succeeds during an outage and for a fenced controller.
    ///
    /// It fails when the cluster refuses one controller's session or detections, or its keys are a
    /// dispatcher's. Call it again to serve the other blocks.
    pub fn run_for(
        &mut self,
        duration: Duration,
        switches: &mut impl SwitchDriver,
    ) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let deadline = compute_deadline(duration);
        loop {
            if read_monotonic_us() >= self.next_read_us {
                for index in 0..self.controllers.len() as u32 {
                    self.report_if_due(ControllerHandle(index), switches);
                }
                self.next_read_us = read_monotonic_us() + READ_INTERVAL_US;
            }
            let mut result = self.handle_events(switches);
            self.driver.run_once(deadline.min(self.next_read_us))?;
            result = result.and(self.handle_events(switches));
            if result.is_err() || read_monotonic_us() >= deadline {
                return result;
            }
        }
    }

    fn report_if_due(&mut self, controller: ControllerHandle, switches: &mut impl SwitchDriver) {
        let (client, controller_count) = (&mut self.driver.client, self.controllers.len() as u64);
        let entry = &mut self.controllers[controller.0 as usize];
        let Some(block) = entry.block else { return };
        // The reading is no older than this time.
        let now = read_monotonic_us();
        let state = switches.read_switches(block);
        if state != entry.reported_state || now >= entry.next_report_us {
            client.report_switches(now, controller, &state.detections, state.is_moving);
            // Each block has its own phase, so that their periodic reports do not arrive together.
            let interval_us = 1_000 * client.get_parameters().report_interval_ms;
            let phase_us = interval_us * u64::from(controller.0) / controller_count;
            entry.next_report_us = now + interval_us - (now + phase_us) % interval_us;
            entry.reported_state = state;
        }
    }

    /// Handles all events, and returns the first refusal.
    fn handle_events(&mut self, switches: &mut impl SwitchDriver) -> Result<(), ClientError> {
        let mut result = Ok(());
        while let Some(event) = self.driver.client.poll_event() {
            let client = &mut self.driver.client;
            match event {
                Event::DetectionRequested { controller } => {
                    self.controllers[controller.0 as usize].next_report_us = 0;
                    self.report_if_due(controller, switches);
                }
                Event::SwitchCommandReady { controller } => {
                    let command = client.take_switch_command(read_monotonic_us(), controller);
                    if let Some(command) = command.filter(|it| !it.positions.is_empty())
                        && let Some(block) = self.controllers[controller.0 as usize].block
                    {
                        switches.move_switches(block, &command.positions);
                    }
                }
                Event::Answered {
                    device: device @ DeviceHandle::Controller(controller),
                    certificate,
                    ..
                } => {
                    let entry = &mut self.controllers[controller.0 as usize];
                    let status = client.get_session_status(device);
                    result = result
                        .and(check_session(entry.device, status))
                        .and(entry.apply_answer(&certificate.answer));
                }
                _ => {}
            }
        }
        result
    }
}
