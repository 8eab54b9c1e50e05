//! `late_proposal`: makes its own views as long as it can without being skipped.
//!
//! Skipping needs the suspicion of all 5 correct replicas, so it is enough to deceive one.

use vumara_consensus::Micros;
use vumara_consensus::message::Message;
use vumara_protocol::{AGREEMENT_QUORUM, ReplicaId, ReplicaMask, Statement};

use super::MILLISECOND;
use super::context::{Behaviour, Context};

/// Allows for the variation of a view's duration.
const TIMEOUT_MARGIN: Micros = 4 * MILLISECOND;

/// How late the proposal is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    /// Just before the timeout, and never to one correct replica, which may then not measure the view.
    Maximum,
    /// Just within the average at which a leader counts as slow.
    Tolerated,
    /// Never. Early nullify votes end the view before the last 2 correct replicas time out.
    Withheld,
}

impl Lateness {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("maximum", Self::Maximum),
        ("tolerated", Self::Tolerated),
        ("withheld", Self::Withheld),
    ];
}

pub(super) struct LateProposal {
    /// `None` is `Maximum` until that gets the replica skipped, and then `Tolerated`.
    lateness: Option<Lateness>,
    /// The newest view for which a correct replica's set has arrived, and the first arrival.
    first_set: (u64, Micros),
}

impl LateProposal {
    pub fn new(lateness: Option<Lateness>) -> Self {
        Self {
            lateness,
            first_set: (0, 0),
        }
    }
}

impl Behaviour for LateProposal {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        let knowledge = context.knowledge;
        if knowledge.count_accusers() >= AGREEMENT_QUORUM {
            self.lateness.get_or_insert(Lateness::Tolerated);
        }
        match message {
            Message::InputSet(set)
                if set.view > self.first_set.0 && knowledge.list_correct().contains(sender) =>
            {
                self.first_set = (set.view, context.now);
            }
            Message::Vote(vote)
                if self.lateness == Some(Lateness::Withheld)
                    && vote.statement == Statement::Nullify(self.first_set.0) =>
            {
                if let Some(certificate) = knowledge.complete_certificate(vote.statement) {
                    context.send_message(ReplicaMask::ALL, Message::Certificate(certificate));
                }
            }
            _ => {}
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let knowledge = context.knowledge;
        let Message::Proposal(proposal) = &message else {
            return context.send_message(recipients, knowledge.falsify_suspects(message));
        };
        context.record_effect();
        let view = proposal.batch.view;
        let view_duration = knowledge.estimate_view_duration();
        match self.lateness.unwrap_or(Lateness::Maximum) {
            Lateness::Maximum => {
                let started_at = match self.first_set {
                    (set_view, time) if set_view == view => time,
                    _ => context.now,
                };
                let timeout = context.node.get_status(context.now).timeout_us;
                let delay = timeout.saturating_sub(view_duration + TIMEOUT_MARGIN);
                let recipients = recipients.difference(knowledge.select_victims(1));
                context.send_message_at(started_at + delay, recipients, message);
            }
            Lateness::Tolerated => {
                let delay = (view_duration / 2 + MILLISECOND) * 3 / 4;
                context.send_message_at(context.now + delay, recipients, message);
            }
            Lateness::Withheld => {
                context.send_message(recipients, knowledge.sign_vote(Statement::Nullify(view)));
            }
        }
    }
}
