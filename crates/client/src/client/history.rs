//! Shows a replica the highest certificate if its history may lack it, as after a restore from old copies.

use vumara_protocol::AnswerCertificate;
use vumara_protocol::frame::{HistoryFrame, MAX_SHOWN_DECISION_BYTES};

use super::Client;
use crate::{ConnectionId, Micros};

/// The epoch's certificate with the highest height, and when its input was first sent.
#[derive(Default)]
pub(crate) struct HighestCertificate(Option<(AnswerCertificate, Micros)>);

impl HighestCertificate {
    pub(crate) fn record_certificate(&mut self, certificate: &AnswerCertificate, sent_us: Micros) {
        let answer = &certificate.answer;
        if (self.0.as_ref()).is_none_or(|(kept, _)| kept.answer.height < answer.height)
            && answer.decision.len() <= MAX_SHOWN_DECISION_BYTES
        {
            self.0 = Some((certificate.clone(), sent_us));
        }
    }
}

impl Client {
    pub(super) fn handle_history(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: HistoryFrame,
    ) {
        if let Some((certificate, sent_us)) = &self.outbox.highest_certificate.0
            && frame.may_lack_answer(certificate.answer.height, (now - sent_us) / 1000)
        {
            (self.outbox.connections).show_certificate(connection, certificate);
        }
    }
}
