//! The application of one block's switch controller, and the check of the commands that it takes.

use super::Switches;
use crate::{Check, Effect, MILLISECOND, Micros, Report, SECOND};
use rand::RngExt;
use std::collections::VecDeque;
use vumara_authority::{BlockId, Encoding, Serial, SwitchCommand, SwitchReply};
use vumara_client::{Client, ControllerHandle, DeviceHandle, Event, Ticket};
use vumara_protocol::{Digest, InputKind};

/// Obligation 1 of rule 31. It must not follow a change to the client's constant.
pub(super) const COMMAND_LIFETIME_US: Micros = SECOND;

pub(crate) struct Controller {
    pub(crate) position: u32,
    pub(crate) block: BlockId,
    pub(crate) handle: ControllerHandle,
    pub(crate) due_at: Micros,
    /// The unanswered tickets, oldest first, with the times at which they were issued.
    pub(crate) waits: VecDeque<(Ticket, Micros)>,
    /// The digest and the first transmission of the newest input.
    newest_input: Option<(Digest, Micros)>,
    /// The command in the certified answer to that input.
    certified_command: Option<SwitchCommand>,
    begun_serial: Option<Serial>,
}

impl Controller {
    pub(crate) fn new(
        now: Micros,
        position: u32,
        block: BlockId,
        handle: ControllerHandle,
    ) -> Self {
        Self {
            position,
            block,
            handle,
            due_at: now,
            waits: VecDeque::new(),
            newest_input: None,
            certified_command: None,
            begun_serial: None,
        }
    }

    /// Restarts the controller alone. A movement goes on.
    pub(crate) fn restart(&mut self, now: Micros, client: &mut Client, report: &mut Report) {
        tracing::info!(time_us = now, self.position, "controller restart");
        client.restart_controller(now, self.handle);
        *self = Self::new(now, self.position, self.block, self.handle);
        report.count_effects(Effect::ControllerRestart, 1);
    }

    /// Ignores the events of other devices. Returns when the oldest ticket that `event` answers was issued.
    pub(crate) fn handle_event(
        &mut self,
        now: Micros,
        event: &Event,
        switches: &mut Switches,
    ) -> Option<Micros> {
        let own = DeviceHandle::Controller(self.handle);
        match event {
            Event::Sent { device, input, .. }
                if *device == own && input.header.kind == InputKind::Request =>
            {
                self.newest_input = Some((input.compute_digest(), now));
                self.certified_command = None;
            }
            Event::Answered {
                device,
                ticket,
                certificate,
                ..
            } if *device == own => {
                let answer = &certificate.answer;
                let reply = SwitchReply::decode(&answer.decision);
                tracing::debug!(position = self.position, answer.height, ?answer.outcome, ?reply);
                if let Ok(SwitchReply::Execute(command)) = reply
                    && (self.newest_input).is_some_and(|it| it.0 == answer.input_digest)
                {
                    self.certified_command = Some(command);
                }
                let oldest = self.waits.front().filter(|wait| wait.0 <= *ticket).copied();
                self.waits.retain(|wait| wait.0 > *ticket);
                return oldest.map(|wait| wait.1);
            }
            Event::DetectionRequested { controller } if *controller == self.handle => {
                self.due_at = now;
            }
            Event::SwitchCommandReady { controller } if *controller == self.handle => {
                let random = &mut switches.random;
                // The application hangs, possibly until the command has expired.
                self.due_at = match switches.config.has_failures && random.random_ratio(1, 10) {
                    true => now + random.random_range(0..2 * COMMAND_LIFETIME_US),
                    false => now,
                };
            }
            _ => {}
        }
        None
    }

    /// Begins the client's command, if it has one, and reports the detections. Call it at `due_at`.
    pub(crate) fn run_application(
        &mut self,
        now: Micros,
        client: &mut Client,
        switches: &mut Switches,
        report: &mut Report,
    ) {
        if let Some(command) = client.take_switch_command(now, self.handle) {
            self.check_command(now, &command, report);
            switches.move_switches(now, self.position, &command.positions, report);
        }
        switches.draw_failure(now, self.position, report);
        let machines = &switches.sites[&self.position].machines;
        let detections = machines.each_ref().map(|it| it.read_detection(now));
        let is_moving = machines.iter().any(|it| it.is_moving(now));
        tracing::debug!(position = self.position, ?detections, is_moving);
        let ticket = client.report_switches(now, self.handle, &detections, is_moving);
        self.waits.push_back((ticket, now));
        let interval_us = switches.parameters.report_interval_ms * MILLISECOND;
        self.due_at = (machines.iter().map(|it| it.find_next_change(now)))
            .fold(now + interval_us, Micros::min);
    }

    fn check_command(&mut self, now: Micros, command: &SwitchCommand, report: &mut Report) {
        let sent_at = self.newest_input.map(|input| input.1);
        let previous_serial = self.begun_serial.replace(command.serial);
        if self.certified_command.as_ref() != Some(command)
            || sent_at.is_none_or(|time| now > time + COMMAND_LIFETIME_US)
            || previous_serial >= Some(command.serial)
        {
            let message = format!(
                "the controller of position={} takes {command:?} after previous_serial={previous_serial:?}, \
                 and its newest input has sent_at={sent_at:?} and certified_command={:?}",
                self.position, self.certified_command
            );
            report.add_violation(now, Check::SwitchCommand, message);
        }
    }
}
