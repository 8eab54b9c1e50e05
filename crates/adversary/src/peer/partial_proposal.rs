//! `partial_proposal`: the next leaders never get the proposal, and must fetch its batch.
//!
//! The faulty replicas ignore those requests, and vote only in their own views, so that all other
//! views need the replicas that are fetching.

use vumara_consensus::message::{Message, Request};
use vumara_protocol::{BatchId, MATCH_QUORUM, ReplicaId, ReplicaMask, Statement};

use super::context::{Behaviour, Context};

#[derive(Default)]
pub(super) struct PartialProposal {
    proposed: Option<BatchId>,
}

impl Behaviour for PartialProposal {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        let correct = context.knowledge.list_correct();
        // A colluder with another fault may withhold the fifth vote, so its key supplies it.
        if let Message::Vote(vote) = message
            && self.proposed.map(Statement::Notarize) == Some(vote.statement)
            && let Some(certificate) = context.knowledge.complete_certificate(vote.statement)
        {
            context.send_message(ReplicaMask::ALL, Message::Certificate(certificate));
        }
        !(correct.contains(sender)
            && matches!(message, Message::Request(Request::Ancestors { .. })))
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        mut recipients: ReplicaMask,
        message: Message,
    ) {
        let knowledge = context.knowledge;
        let correct = knowledge.list_correct();
        match &message {
            Message::Proposal(proposal) => {
                self.proposed = Some(proposal.batch);
                let excluded_count = correct.len().saturating_sub(MATCH_QUORUM);
                recipients = recipients.difference(knowledge.select_victims(excluded_count));
                context.record_effect();
            }
            Message::Vote(vote)
                if correct.contains(ReplicaId::leader_of(vote.statement.view())) =>
            {
                recipients = recipients.difference(correct);
            }
            _ => {}
        }
        context.send_message(recipients, knowledge.falsify_suspects(message));
    }
}
