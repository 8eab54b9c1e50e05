//! One block's switch controller: its obligations under rule 31.

use vumara_authority::{
    ControllerPayload, Encoding, MAX_CONTROLLED_SWITCH_COUNT, Serial, SwitchCommand,
    SwitchDetection, SwitchReply, SwitchReport,
};
use vumara_protocol::frame::AnswerFrame;
use vumara_protocol::{Answer, DeviceKeys, InputKind, Outcome, ReplicaId};

use crate::session::{Intent, Outbox};
use crate::signed_session::{Certification, SettledAnswer, SignedSession};
use crate::voter::SignatureChecker;
use crate::{ConnectionError, ControllerHandle, DeviceHandle, Event, GroupId, Micros, Ticket};

/// A command may begin for this long after the first transmission of the input that it answers.
const COMMAND_LIFETIME_US: Micros = 1_000_000;

/// One call of [`crate::Client::report_switches`].
struct Observation {
    report: SwitchReport,
    observed_us: Micros,
}

/// A certified `Execute` that answers the newest input.
struct ReadyCommand {
    command: SwitchCommand,
    expires_at_us: Micros,
}

pub(crate) struct Controller {
    pub(crate) session: SignedSession,
    handle: ControllerHandle,
    last_ticket: Ticket,
    /// It follows the opening of the current session, and the start of the last command.
    observation: Option<Observation>,
    /// [`Event::DetectionRequested`] has had no response yet.
    is_detection_requested: bool,
    /// The newest input lacks a regained position, or has a stale height, which its answer can replace.
    is_repeat_due: bool,
    /// That of the newest input.
    sent_report: Option<SwitchReport>,
    /// It has superseded an unanswered one, from which it differs only by lost positions.
    may_chatter: bool,
    ready_command: Option<ReadyCommand>,
    /// That of the last command that the application has taken, in any session or epoch.
    begun_serial: Option<Serial>,
}

impl Controller {
    pub(crate) fn new(handle: ControllerHandle, group: GroupId, keys: DeviceKeys) -> Self {
        let device = DeviceHandle::Controller(handle);
        Self {
            session: SignedSession::new(device, group, keys, SwitchReply::MAX_BYTE_COUNT),
            handle,
            last_ticket: Ticket::default(),
            observation: None,
            is_detection_requested: false,
            is_repeat_due: false,
            sent_report: None,
            may_chatter: false,
            ready_command: None,
            begun_serial: None,
        }
    }

    /// Keeps only the keys, the connections and the count of tickets.
    pub(crate) fn discard_state(&mut self) {
        let keys = DeviceKeys::clone(&self.session.keys);
        *self = Self {
            last_ticket: self.last_ticket,
            ..Self::new(self.handle, self.session.group, keys)
        };
    }

    pub(crate) fn report_switches(
        &mut self,
        now: Micros,
        detections: &[SwitchDetection],
        is_moving: bool,
        outbox: &mut Outbox,
    ) -> Ticket {
        self.is_detection_requested = false;
        // A restart must not return a controller to an epoch that could move a switch which it has proven.
        if !self.session.ensure_open(now, outbox) || !outbox.connections.is_epoch_stored() {
            self.discard_session_state();
            return self.last_ticket.advance();
        }
        // A switch may unlock at any time. The movement may be for the command of a retired block or of
        // another epoch, which delays no proof here.
        let mask_position = |detection: &SwitchDetection| match detection {
            SwitchDetection::Position(_) if is_moving => SwitchDetection::Undetected,
            _ => *detection,
        };
        let report = SwitchReport {
            detections: detections.iter().map(mask_position).collect(),
            executed_serial: self.begun_serial.filter(|_| !is_moving),
        };
        let is_unchanged = (self.observation.as_ref()).is_some_and(|it| it.report == report);
        let may_wait = self.may_chatter
            && (self.sent_report.as_ref()).is_some_and(|sent| is_understatement(sent, &report));
        self.is_repeat_due |= !is_unchanged;
        self.observation = Some(Observation {
            report,
            observed_us: now,
        });
        // Frequent reports, or a chattering detection, would otherwise supersede every answer that
        // carries a command.
        if !(is_unchanged || may_wait) || !self.may_obtain_command(now) {
            self.last_ticket.advance();
            self.send_observation(now, outbox);
            self.is_repeat_due = outbox.heights.is_newest_stale(now);
        }
        self.last_ticket
    }

    /// Returns whether the answer to the newest input has given, or can still give, a usable command.
    fn may_obtain_command(&self, now: Micros) -> bool {
        let newest = self.session.outstanding.last();
        (newest.map(|input| input.first_sent_us + COMMAND_LIFETIME_US))
            .or(self.ready_command.as_ref().map(|it| it.expires_at_us))
            .is_some_and(|expires_at_us| now < expires_at_us)
    }

    fn send_observation(&mut self, now: Micros, outbox: &mut Outbox) {
        let Some(Observation { report, .. }) = &self.observation else {
            return;
        };
        let payload = encode_payload(outbox.heights.get_report_height(), report);
        let intent = Intent {
            kind: InputKind::Request,
            value: 0,
            payload: &payload,
            reference_height: outbox.heights.find_oldest_height(now),
            ticket: self.last_ticket,
        };
        self.may_chatter = (self.sent_report.replace(report.clone()))
            .is_some_and(|previous| previous != *report && is_understatement(report, &previous))
            && !self.session.outstanding.is_empty();
        (self.ready_command, self.is_repeat_due) = (None, false);
        self.session.send_intent(now, intent, outbox);
    }

    /// Sends the observation as a new input, or asks for another if no current height may date it.
    fn repeat_observation(&mut self, now: Micros, outbox: &mut Outbox) {
        let lifetime_us = outbox.heights.observation_lifetime_us;
        if (self.observation.as_ref()).is_some_and(|it| now <= it.observed_us + lifetime_us)
            && self.session.has_free_sequence()
        {
            self.send_observation(now, outbox);
        } else {
            self.request_detection(outbox);
        }
    }

    fn request_detection(&mut self, outbox: &mut Outbox) {
        if !std::mem::replace(&mut self.is_detection_requested, true) {
            let controller = self.handle;
            (outbox.events).push_back(Event::DetectionRequested { controller });
        }
    }

    pub(crate) fn repeat_notified_report(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.session.is_repetition_due(Default::default()) && !self.may_obtain_command(now) {
            self.repeat_observation(now, outbox);
        }
    }

    pub(crate) fn take_command(
        &mut self,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<SwitchCommand> {
        let ready = self.ready_command.take()?;
        // The next report ends the command, or asks for it again.
        self.request_detection(outbox);
        if now >= ready.expires_at_us {
            return None;
        }
        (self.begun_serial, self.observation) = (Some(ready.command.serial), None);
        Some(ready.command)
    }

    /// Another process may move the switches before the next session opens.
    fn discard_session_state(&mut self) {
        (self.observation, self.sent_report, self.ready_command) = (None, None, None);
        (self.is_repeat_due, self.is_detection_requested) = (false, false);
    }

    pub(crate) fn replace_keys(&mut self, now: Micros, keys: DeviceKeys, outbox: &mut Outbox) {
        self.discard_session_state();
        self.session.replace_keys(now, keys, outbox);
    }

    pub(crate) fn begin_epoch(&mut self, now: Micros, outbox: &mut Outbox) {
        self.discard_session_state();
        self.session.begin_epoch(now, outbox);
    }

    pub(crate) fn handle_answer(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<(), ConnectionError> {
        match (self.session).count_vote(now, replica, frame, checker, outbox)? {
            Some(Certification::Answer(settled)) => self.apply_answer(now, settled, outbox),
            Some(Certification::Probe {
                is_confirmed: false,
                ..
            }) => self.discard_session_state(),
            _ => {}
        }
        Ok(())
    }

    fn apply_answer(&mut self, now: Micros, settled: SettledAnswer, outbox: &mut Outbox) {
        let Answer {
            outcome,
            ref decision,
            ..
        } = settled.certificate.answer;
        let new_command = match SwitchReply::decode(decision) {
            Ok(SwitchReply::Execute(command)) if Some(command.serial) > self.begun_serial => {
                Some(command)
            }
            _ => None,
        };
        let expires_at_us = settled.first_sent_us + COMMAND_LIFETIME_US;
        let is_superseded = settled.is_superseded;
        self.session.publish_answer(now, settled, outbox);
        match (outcome, new_command) {
            (Outcome::SessionOpened, _) => self.request_detection(outbox),
            (Outcome::Executed, _) if is_superseded => {}
            (Outcome::Executed, Some(command)) if now < expires_at_us => {
                self.ready_command = Some(ReadyCommand {
                    command,
                    expires_at_us,
                });
                let controller = self.handle;
                (outbox.events).push_back(Event::SwitchCommandReady { controller });
            }
            (Outcome::Executed, late_command) if late_command.is_some() || self.is_repeat_due => {
                self.repeat_observation(now, outbox)
            }
            _ => self.repeat_notified_report(now, outbox),
        }
    }
}

/// Returns whether `sent` differs from `report` at most by `Undetected` in place of a position. It then
/// proves nothing that `report` does not.
fn is_understatement(sent: &SwitchReport, report: &SwitchReport) -> bool {
    (sent.executed_serial, sent.detections.len())
        == (report.executed_serial, report.detections.len())
        && (sent.detections.iter().zip(&report.detections)).all(|pair| {
            pair.0 == pair.1
                || matches!(
                    pair,
                    (SwitchDetection::Undetected, SwitchDetection::Position(_))
                )
        })
}

/// A report that is too long for an input fits no block, so it is sent without detections.
fn encode_payload(observation_height: u64, report: &SwitchReport) -> Vec<u8> {
    let mut report = report.clone();
    if report.detections.len() > MAX_CONTROLLED_SWITCH_COUNT {
        report.detections.clear();
    }
    ControllerPayload {
        observation_height,
        report,
    }
    .encode()
}
