//! One train or dispatcher: a device whose answers are signed.

use vumara_authority::{CommandReply, Encoding, TrainReply};
use vumara_protocol::frame::AnswerFrame;
use vumara_protocol::{
    Answer, AnswerProof, DeviceKeys, Digest, InputKind, MAX_MERKLE_PATH_LENGTH, Outcome, ReplicaId,
};

use crate::command_date::CommandDate;
use crate::monitor::AnsweredBatch;
use crate::permission::Permission;
use crate::session::{Intent, Outbox, Session, SessionStatus};
use crate::voter::{AnswerTally, SignatureChecker};
use crate::{ConnectionError, DeviceHandle, Event, GroupId, Micros, Ticket};

/// An upper bound on the bytes of an answer frame besides the decision.
const ANSWER_OVERHEAD_BYTES: usize = 160 + 32 * MAX_MERKLE_PATH_LENGTH;

/// The last certified answer to a request or command, against which late answers are compared.
#[derive(Default)]
struct CertifiedAnswer {
    input_digest: Digest,
    batch: AnsweredBatch,
    encoding: Vec<u8>,
}

pub(crate) struct SignedDevice {
    pub(crate) session: Session<AnswerTally>,
    /// Stays empty for a dispatcher.
    pub(crate) permission: Permission,
    last_ticket: Ticket,
    /// The payload of `last_ticket`, while it waits for the session to open or for a height.
    deferred_payload: Option<Vec<u8>>,
    /// Present if `last_ticket` is a command that may need a second dispatcher.
    command_date: Option<CommandDate>,
    /// The date of every later command, instead of that of its call.
    pub(crate) fixed_date: Option<CommandDate>,
    certified: CertifiedAnswer,
}

impl SignedDevice {
    pub(crate) fn new(handle: DeviceHandle, group: GroupId, keys: DeviceKeys) -> Self {
        Self {
            session: Session::new(handle, group, keys),
            permission: Permission::default(),
            last_ticket: Ticket::default(),
            deferred_payload: None,
            command_date: None,
            fixed_date: None,
            certified: CertifiedAnswer::default(),
        }
    }

    fn is_train(&self) -> bool {
        matches!(self.session.handle, DeviceHandle::Train(_))
    }

    fn get_max_decision_bytes(&self) -> usize {
        if self.is_train() {
            TrainReply::MAX_BYTE_COUNT
        } else {
            CommandReply::MAX_BYTE_COUNT
        }
    }

    pub(crate) fn get_max_frame_bytes(&self) -> usize {
        ANSWER_OVERHEAD_BYTES + self.get_max_decision_bytes()
    }

    /// Returns whether a request or command has no certified answer yet.
    pub(crate) fn is_busy(&self) -> bool {
        self.deferred_payload.is_some()
            || self
                .session
                .outstanding
                .iter()
                .any(|entry| entry.ticket != Ticket::OPEN)
    }

    /// Returns whether an answer to the input with `input_digest` would be counted.
    pub(crate) fn is_awaiting(&self, input_digest: &Digest) -> bool {
        let tallies = self.session.outstanding.iter().map(|entry| &entry.tally);
        let mut tallies = tallies.chain(self.session.probes.iter().map(|probe| &probe.tally));
        tallies.any(|tally| tally.input_digest == *input_digest)
    }

    pub(crate) fn send_payload(
        &mut self,
        now: Micros,
        payload: Vec<u8>,
        outbox: &mut Outbox,
    ) -> Ticket {
        if !self.is_train() {
            let date = (self.fixed_date).unwrap_or(CommandDate::new(now, now, &outbox.heights));
            self.command_date = date.adapt_to_command(&payload);
        }
        self.deferred_payload = Some(payload);
        self.last_ticket.advance();
        self.session.skip_number_query();
        self.send_deferred(now, outbox);
        self.last_ticket
    }

    /// Opens a session with `keys`. An unanswered request is sent again in it. An unanswered
    /// command is abandoned, since it may have executed.
    pub(crate) fn replace_keys(&mut self, now: Micros, keys: DeviceKeys, outbox: &mut Outbox) {
        if !self.is_train() {
            self.deferred_payload = None;
        } else if let Some(newest) =
            (self.session.outstanding.last()).filter(|it| it.ticket != Ticket::OPEN)
        {
            (self.deferred_payload).get_or_insert_with(|| newest.input.payload().to_vec());
        }
        self.session.replace_keys(now, keys, outbox);
    }

    /// Returns when [`Self::send_deferred`] is due, if a command waits only for a height.
    pub(crate) fn get_date_check_time(&self) -> Option<Micros> {
        let is_waiting =
            self.deferred_payload.is_some() && self.session.status == SessionStatus::Open;
        self.command_date
            .filter(|_| is_waiting)
            .map(|date| date.get_deadline())
    }

    /// Returns the header's `reference_height` and `value`, or `None` while the deferred command
    /// waits for the answer to a probe.
    fn obtain_reference_height(&mut self, now: Micros, outbox: &mut Outbox) -> Option<(u64, u8)> {
        let Some(date) = &self.command_date else {
            return Some((outbox.heights.find_oldest_height(now), 0));
        };
        let height = date.find_height(now, &outbox.heights);
        if height.is_none() {
            self.session.await_probe(now, outbox);
        }
        height
    }

    pub(crate) fn send_deferred(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.session.ensure_open(now, outbox)
            && let Some((reference_height, value)) = self.obtain_reference_height(now, outbox)
            && let Some(payload) = &self.deferred_payload.take()
        {
            let kind = if self.is_train() {
                InputKind::Request
            } else {
                InputKind::Command
            };
            let intent = Intent {
                kind,
                value,
                payload,
                reference_height,
                ticket: self.last_ticket,
            };
            (self.permission).record_request(outbox.permission_lifetime_us);
            self.session.send_intent(now, intent, outbox);
        }
    }

    fn decode_vote(
        &self,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
    ) -> Result<(Answer, AnswerProof), ConnectionError> {
        let (answer, proof) = frame.decode()?;
        if proof.replica != replica || answer.decision.len() > self.get_max_decision_bytes() {
            return Err(ConnectionError::UnexpectedFrame);
        }
        Ok((answer, proof))
    }

    fn handle_probe_answer(
        &mut self,
        now: Micros,
        (replica, frame): (ReplicaId, &AnswerFrame<'_>),
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<(), ConnectionError> {
        let Some(index) = (self.session.probes.iter())
            .position(|probe| probe.tally.input_digest == frame.input_digest)
        else {
            return Ok(());
        };
        let vote = self.decode_vote(replica, frame)?;
        let tally = &mut self.session.probes[index].tally;
        if let Some((certificate, _)) = tally.add_vote(now, vote, true, checker) {
            let Answer {
                outcome,
                session,
                height,
                ..
            } = certificate.answer;
            if !self.session.is_confirmed_by(outcome, session) {
                self.permission.revoke();
            }
            let answer = (outcome, session, height);
            if let Some(abandoned) = self.session.settle_probe(now, index, answer, outbox) {
                (self.deferred_payload).get_or_insert_with(|| abandoned.input.payload().to_vec());
            }
            if self.get_date_check_time().is_some() {
                self.send_deferred(now, outbox);
            }
        }
        Ok(())
    }

    pub(crate) fn handle_answer(
        &mut self,
        now: Micros,
        (replica, frame): (ReplicaId, &AnswerFrame<'_>),
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<(), ConnectionError> {
        let Some(index) = (self.session.outstanding.iter())
            .position(|entry| entry.tally.input_digest == frame.input_digest)
        else {
            let CertifiedAnswer {
                input_digest,
                batch,
                encoding,
            } = &self.certified;
            if *input_digest == frame.input_digest {
                let is_matching = frame.has_answer(encoding);
                let monitor = &mut outbox.links.monitor;
                monitor.record_late_vote(replica, is_matching, *batch, &mut outbox.events);
            }
            return self.handle_probe_answer(now, (replica, frame), checker, outbox);
        };
        let (answer, proof) = self.decode_vote(replica, frame)?;
        let tally = &mut self.session.outstanding[index].tally;
        let Some((certificate, verdict)) =
            tally.add_vote(now, (answer, proof), self.session.is_resent, checker)
        else {
            return Ok(());
        };

        let Answer {
            outcome, session, ..
        } = certificate.answer;
        if self.session.discard_fenced_answer(index, outcome, session) {
            self.permission.revoke();
            return Ok(());
        }
        let settled = self.session.settle_input(index);
        let is_superseded = !self.session.outstanding.is_empty();
        let answer = &certificate.answer;
        let batch = (answer.height, answer.batch_time_ms);
        if settled.ticket != Ticket::OPEN {
            self.certified.input_digest = answer.input_digest;
            self.certified.batch = batch;
            self.certified.encoding.clear();
            borsh::to_writer(&mut self.certified.encoding, answer)
                .expect("writing to a Vec cannot fail");
        }
        outbox
            .heights
            .record_answer(now, settled.first_sent_us, answer.height);
        (outbox.resends).record_latency(now.saturating_sub(settled.first_sent_us));
        if matches!(outcome, Outcome::KeysRevoked | Outcome::LayoutMismatch) {
            self.permission = Permission::default();
        } else if self.session.detect_takeover(outcome, session) {
            self.permission.revoke();
        }
        if !is_superseded
            && self.is_train()
            && let Ok(reply) = TrainReply::decode(&answer.decision)
        {
            match outcome {
                Outcome::Executed => self.permission.adopt_reply(reply, settled.first_sent_us),
                _ => self.permission.adopt_description(reply),
            }
        }
        outbox.events.push_back(Event::Answered {
            device: self.session.handle,
            ticket: settled.ticket,
            certificate: Box::new(certificate),
            is_superseded,
        });
        let monitor = &mut outbox.links.monitor;
        monitor.record_votes(
            verdict.matching,
            verdict.outvoted,
            batch,
            &mut outbox.events,
        );
        self.session.apply_outcome(now, outcome, session, outbox);
        if self.deferred_payload.is_some() {
            self.send_deferred(now, outbox);
        }
        Ok(())
    }
}
