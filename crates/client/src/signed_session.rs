//! The session of a device whose answers are signed: a train, a dispatcher or a switch controller.

use std::ops::{Deref, DerefMut};

use vumara_protocol::frame::AnswerFrame;
use vumara_protocol::prefetch::prefetch_value;
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, DeviceKeys, Digest, MATCH_QUORUM,
    MAX_MERKLE_PATH_LENGTH, Outcome, ReplicaId, ReplicaMask,
};

use crate::monitor::AnsweredBatch;
use crate::session::{Outbox, Outstanding, Session};
use crate::voter::{AnswerTally, SignatureChecker, Verdict};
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

/// What the third matching vote on an input has certified.
pub(crate) enum Certification {
    /// The answer to a probe, which the session has applied.
    Probe {
        /// The session is still the current one.
        is_confirmed: bool,
        /// The newest input of a lost session.
        abandoned: Option<Box<Outstanding<AnswerTally>>>,
    },
    /// A later process has fenced the open, which stays unanswered.
    FencedOpen,
    /// Any other answer. The device must pass it to [`SignedSession::publish_answer`].
    Answer(SettledAnswer),
}

pub(crate) struct SettledAnswer {
    pub(crate) certificate: AnswerCertificate,
    pub(crate) ticket: Ticket,
    pub(crate) first_sent_us: Micros,
    /// A newer input has been sent.
    pub(crate) is_superseded: bool,
    verdict: Verdict,
}

pub(crate) struct SignedSession {
    session: Session<AnswerTally>,
    certified: CertifiedAnswer,
    max_decision_bytes: usize,
    /// Until a session opens, an open that would end another awaits [`Session::resume_open`].
    pub(crate) defers_open: bool,
    /// When the last input was first sent whose answer has shown the session to be current.
    pub(crate) confirmed_us: Micros,
}

impl Deref for SignedSession {
    type Target = Session<AnswerTally>;

    fn deref(&self) -> &Self::Target {
        &self.session
    }
}

impl DerefMut for SignedSession {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.session
    }
}

impl SignedSession {
    pub(crate) fn new(
        handle: DeviceHandle,
        group: GroupId,
        keys: DeviceKeys,
        max_decision_bytes: usize,
    ) -> Self {
        Self {
            session: Session::new(handle, group, keys),
            certified: CertifiedAnswer::default(),
            max_decision_bytes,
            defers_open: false,
            confirmed_us: 0,
        }
    }

    pub(crate) fn get_max_frame_bytes(&self) -> usize {
        ANSWER_OVERHEAD_BYTES + self.max_decision_bytes
    }

    /// Returns the height of the last certified answer to a request or command, or 0.
    pub(crate) fn get_certified_height(&self) -> u64 {
        self.certified.batch.0
    }

    /// Returns whether a notification has outdated the last answer, and another input can be sent
    /// without superseding one. Each of `reconnected` counts as if it had notified the device.
    pub(crate) fn is_repetition_due(&self, reconnected: ReplicaMask) -> bool {
        let height = self.get_certified_height().max(1);
        let count_votes = || {
            let voters = self.notifications.as_ref().map(|it| it.find_voters(height));
            ReplicaMask(voters.unwrap_or_default().0 | reconnected.0).len()
        };
        self.outstanding.is_empty()
            && (self.get_notified_height() >= height
                || (!reconnected.is_empty() && count_votes() >= MATCH_QUORUM))
            && self.has_free_sequence()
    }

    /// Returns whether an answer to the input with `input_digest` would be counted.
    pub(crate) fn is_awaiting(&self, input_digest: &Digest) -> bool {
        (self.outstanding.iter().chain(&self.probes))
            .any(|entry| entry.tally.input_digest == *input_digest)
    }

    /// Like [`Session::prefetch_state`], with what a late answer reads.
    #[inline]
    pub(crate) fn prefetch_state(&self) {
        self.session.prefetch_state();
        prefetch_value(&self.certified);
    }

    /// Prefetches the answers with which a vote is compared. It reads the session's state.
    #[inline]
    pub(crate) fn prefetch_answers(&self) {
        prefetch_value(&self.certified.encoding[..]);
    }

    /// Like [`Session::begin_epoch`], and forgets the last answer.
    pub(crate) fn begin_epoch(&mut self, now: Micros, outbox: &mut Outbox) {
        self.certified = CertifiedAnswer::default();
        self.session.begin_epoch(now, outbox);
    }

    fn decode_vote(
        &self,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
    ) -> Result<(Answer, AnswerProof), ConnectionError> {
        let (answer, proof) = frame.decode()?;
        if proof.replica != replica || answer.decision.len() > self.max_decision_bytes {
            return Err(ConnectionError::UnexpectedFrame);
        }
        Ok((answer, proof))
    }

    fn count_probe_vote(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<Option<Certification>, ConnectionError> {
        let Some(index) =
            (self.probes.iter()).position(|probe| probe.tally.input_digest == frame.input_digest)
        else {
            return Ok(None);
        };
        let (answer, proof) = self.decode_vote(replica, frame)?;
        let Some((certificate, _)) = self.probes[index]
            .tally
            .add_vote(now, answer, proof, true, checker)
        else {
            return Ok(None);
        };
        let Answer {
            outcome,
            session,
            height,
            ..
        } = certificate.answer;
        (outbox.highest_certificate)
            .record_certificate(&certificate, self.probes[index].first_sent_us);
        let is_confirmed = self.is_confirmed_by(outcome, session);
        if is_confirmed {
            self.confirmed_us = self.probes[index].first_sent_us;
        }
        Ok(Some(Certification::Probe {
            is_confirmed,
            abandoned: (self.settle_probe(now, index, outcome, session, height, outbox))
                .map(Box::new),
        }))
    }

    /// Counts the answer of `replica` in `frame`.
    pub(crate) fn count_vote(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<Option<Certification>, ConnectionError> {
        let Some(index) = (self.outstanding.iter())
            .position(|entry| entry.tally.input_digest == frame.input_digest)
        else {
            let CertifiedAnswer {
                input_digest,
                batch,
                encoding,
            } = &self.certified;
            if *input_digest == frame.input_digest {
                let is_matching = frame.has_answer(encoding);
                let monitor = &mut outbox.connections.monitor;
                monitor.record_late_vote(replica, is_matching, *batch, &mut outbox.events);
            }
            return self.count_probe_vote(now, replica, frame, checker, outbox);
        };
        let ((answer, proof), is_resent) = (self.decode_vote(replica, frame)?, self.is_resent);
        let tally = &mut self.outstanding[index].tally;
        let Some((certificate, verdict)) = tally.add_vote(now, answer, proof, is_resent, checker)
        else {
            return Ok(None);
        };
        let answer = &certificate.answer;
        if self.discard_fenced_answer(index, answer.outcome, answer.session) {
            outbox.has_fenced_device = true;
            return Ok(Some(Certification::FencedOpen));
        }
        let settled = self.settle_input(now, index);
        (outbox.highest_certificate).record_certificate(&certificate, settled.first_sent_us);
        if settled.ticket != Ticket::OPEN {
            self.certified.input_digest = answer.input_digest;
            self.certified.batch = (answer.height, answer.batch_time_ms);
            self.certified.encoding.clear();
            borsh::to_writer(&mut self.certified.encoding, answer)
                .expect("writing to a Vec cannot fail");
        }
        (outbox.heights).record_answer(now, settled.first_sent_us, answer.height);
        Ok(Some(Certification::Answer(SettledAnswer {
            certificate,
            ticket: settled.ticket,
            first_sent_us: settled.first_sent_us,
            is_superseded: !self.outstanding.is_empty(),
            verdict,
        })))
    }

    /// Emits the event of `settled`, and applies its outcome to the session.
    pub(crate) fn publish_answer(
        &mut self,
        now: Micros,
        settled: SettledAnswer,
        outbox: &mut Outbox,
    ) {
        let Answer {
            outcome,
            session,
            height,
            batch_time_ms,
            ..
        } = settled.certificate.answer;
        outbox.events.push_back(Event::Answered {
            device: self.handle,
            ticket: settled.ticket,
            certificate: Box::new(settled.certificate),
            is_superseded: settled.is_superseded,
        });
        outbox.connections.monitor.record_votes(
            settled.verdict.matching,
            settled.verdict.outvoted,
            (height, batch_time_ms),
            &mut outbox.events,
        );
        match outcome {
            Outcome::Executed => self.confirmed_us = settled.first_sent_us,
            Outcome::SessionOpened => self.defers_open = false,
            Outcome::SessionMismatch if self.defers_open && session > 0 => {
                return self.defer_open(session);
            }
            _ => {}
        }
        self.apply_outcome(now, outcome, session, outbox);
    }
}
