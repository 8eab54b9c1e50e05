//! The calls of switch controllers.

use vumara_authority::{SwitchCommand, SwitchDetection};
use vumara_protocol::DeviceKeys;

use super::{Client, UsageError};
use crate::controller::Controller;
use crate::{ControllerHandle, DeviceHandle, GroupId, Micros, Ticket};

impl Client {
    /// Adds the controller of one block's switches, which uses the connections of `group`. Only one
    /// process at a time may drive those switches.
    pub fn add_controller(
        &mut self,
        group: GroupId,
        keys: DeviceKeys,
    ) -> Result<ControllerHandle, UsageError> {
        let handle = ControllerHandle(self.controllers.len() as u32);
        self.register_device(group, keys.device, DeviceHandle::Controller(handle))?;
        let controller = Controller::new(handle, group, keys);
        (self.outbox.connections).reserve_device(group, controller.session.get_max_frame_bytes());
        self.controllers.push(controller);
        Ok(handle)
    }

    /// Reports what `controller` detects at `now`, with one detection per switch of its block. Call it on
    /// each change, on [`crate::Event::DetectionRequested`], and otherwise every `report_interval_ms`.
    ///
    /// `is_moving` tells whether any switch of the block has a movement that has not ended, also one of an
    /// earlier process. A jam ends a movement. No switch is reported in a position while it is set, and the
    /// first report without it ends the last taken command.
    ///
    /// An unchanged report shares the input and the ticket of an unanswered one of the last second. A
    /// report without a session only opens one, after which the client requests another. One that
    /// precedes [`Self::is_epoch_stored`] is discarded.
    pub fn report_switches(
        &mut self,
        now: Micros,
        controller: ControllerHandle,
        detections: &[SwitchDetection],
        is_moving: bool,
    ) -> Ticket {
        let controller = &mut self.controllers[controller.0 as usize];
        controller.report_switches(now, detections, is_moving, &mut self.outbox)
    }

    /// Returns the command that `controller` must begin at `now`, before its next report. Move a switch
    /// for no other reason.
    ///
    /// Three replicas have signed the command in their answers to the newest report, which was first
    /// sent under 1 s ago. Its serial is above that of every command returned before.
    #[must_use = "the next report states that the command was executed"]
    pub fn take_switch_command(
        &mut self,
        now: Micros,
        controller: ControllerHandle,
    ) -> Option<SwitchCommand> {
        self.owner.check_current().ok()?;
        self.controllers[controller.0 as usize].take_command(now, &mut self.outbox)
    }

    /// Returns whether another process has opened a session of `controller` since this client did.
    pub fn is_controller_taken_over(&self, controller: ControllerHandle) -> bool {
        self.controllers[controller.0 as usize]
            .session
            .is_taken_over
    }

    /// Does for one controller of a shared client what a restart of its process would do: it forgets its
    /// commands and reports, and opens a new session.
    pub fn restart_controller(&mut self, now: Micros, controller: ControllerHandle) {
        self.controllers[controller.0 as usize].discard_state();
        self.open_session(now, DeviceHandle::Controller(controller));
    }
}
