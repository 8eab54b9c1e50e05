//! `equivocate`: each half of the correct replicas gets its own proposal, votes and certificates.
//!
//! With 3 colluders both halves can reach a quorum, unless they hear from each other first.

use std::sync::Arc;

use vumara_consensus::input_voting::{DecodedSet, MergedSets};
use vumara_consensus::message::{InputSet, Message, Proposal};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{AGREEMENT_QUORUM, BatchId, ReplicaId, ReplicaMask, Statement, Vote};

use super::context::{Behaviour, Context};
use super::knowledge::Knowledge;

#[derive(Default)]
pub(super) struct Equivocate {
    /// The two batches of the last own view, each with the replicas that received it.
    branches: Vec<(BatchId, ReplicaMask)>,
}

/// Returns the signed sets that were merged into `proposal`, or `None` if its inputs do not decode.
pub fn split_proposal(proposal: &Proposal) -> Option<Vec<InputSet>> {
    let inputs = proposal.inputs.decode().ok()?;
    let sets = proposal.sets.iter().map(|header| {
        let listed = (inputs.iter().zip(&proposal.masks))
            .filter(|(_, mask)| ReplicaMask(**mask).contains(header.signer));
        InputSet {
            view: proposal.batch.view,
            header: header.clone(),
            inputs: EncodedInputs::encode(listed.map(|(input, _)| input)),
        }
    });
    Some(sets.collect())
}

/// Returns a valid proposal in which the faulty replicas' sets are empty and have `clock_ms`.
fn rebuild_proposal(knowledge: &Knowledge, proposal: &Proposal, clock_ms: u64) -> Option<Proposal> {
    let view = proposal.batch.view;

    let mut sets: Vec<_> = (knowledge.iter_identities())
        .map(|identity| DecodedSet::sign(identity, view, clock_ms, Vec::new(), Vec::new()))
        .collect();
    let correct = knowledge.list_correct();
    let correct_sets =
        (split_proposal(proposal)?.into_iter()).filter(|set| correct.contains(set.header.signer));
    for set in correct_sets.take(AGREEMENT_QUORUM.saturating_sub(sets.len())) {
        sets.push(DecodedSet::decode(&knowledge.identity.cluster, &knowledge.limits, &set).ok()?);
    }
    sets.sort_by_key(|set| set.header.signer);
    let merged = MergedSets::merge(&sets.iter().collect::<Vec<_>>());
    let (rebuilt, _) = merged.create_proposal(&knowledge.identity, proposal.parent, view);
    Some(rebuilt)
}

fn alter_batch(mut batch: BatchId) -> BatchId {
    batch.digest.0[0] ^= 1;
    batch
}

/// Returns a proposal of another batch. It is invalid only if the sets allow no other batch.
fn build_conflicting_proposal(knowledge: &Knowledge, proposal: &Proposal) -> Proposal {
    [0, proposal.batch.time_ms.saturating_add(1)]
        .into_iter()
        .filter_map(|clock_ms| rebuild_proposal(knowledge, proposal, clock_ms))
        .find(|other| other.batch != proposal.batch)
        .unwrap_or_else(|| {
            let batch = alter_batch(proposal.batch);
            Proposal {
                batch,
                signature: Vote::sign(&knowledge.identity, Statement::Notarize(batch)).signature,
                ..proposal.clone()
            }
        })
}

impl Behaviour for Equivocate {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        _sender: ReplicaId,
        message: &Message,
    ) -> bool {
        if let Message::Vote(vote) = message
            && let Statement::Notarize(batch) | Statement::Finalize(batch) = vote.statement
            && let Some((_, side)) = self.branches.iter().find(|branch| branch.0 == batch)
            && let Some(certificate) = context.knowledge.complete_certificate(vote.statement)
        {
            context.send_message(*side, Message::Certificate(certificate));
        }
        // The node would otherwise spread the colluders' convictions.
        !matches!(message, Message::Equivocation(_))
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let knowledge = context.knowledge;
        let victims = knowledge.select_victims(knowledge.list_correct().len() / 2);
        let deceived = recipients.intersection(victims);
        let others = recipients.difference(victims);
        let conflicting = match &message {
            Message::Proposal(proposal) => {
                let other = build_conflicting_proposal(knowledge, proposal);
                context.record_effect();
                self.branches = vec![(proposal.batch, others), (other.batch, deceived)];
                Message::Proposal(Arc::new(other))
            }
            // No replica relays these votes, so they leave no proof.
            Message::Vote(vote) => knowledge.sign_vote(match vote.statement {
                Statement::Notarize(batch) => Statement::Notarize(alter_batch(batch)),
                Statement::Finalize(batch) => Statement::Nullify(batch.view),
                Statement::Nullify(view) => Statement::Finalize(BatchId {
                    view,
                    ..BatchId::default()
                }),
            }),
            Message::Equivocation(_) => return,
            _ => return context.send_message(recipients, knowledge.falsify_suspects(message)),
        };
        context.send_message(others, knowledge.falsify_suspects(message));
        context.send_message(deceived, conflicting);
    }
}
