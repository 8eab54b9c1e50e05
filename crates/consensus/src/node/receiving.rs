//! Stores what peers send, within a bound per peer. The costly work is left to `poll`.

use super::Node;
use crate::Micros;
use crate::chain::Body;
use crate::checkpoints::MAX_IMAGE_COUNT;
use crate::message::{InputSet, Message, Proposal, Response, StartAnswer};
use crate::results::MAX_RESULTS_PER_HEARTBEAT;
use crate::votes::Accusation;
use std::sync::Arc;
use vumara_protocol::{
    Batch, Certificate, CheckpointVote, EquivocationProof, REPLICA_COUNT, ReplicaId, ReplicaMask,
    Signature, Vote,
};

/// Votes further ahead of the current view are dropped. Forwarded certificates close such a gap.
const MAX_FUTURE_VIEWS: u64 = 256;
const MAX_QUEUED_CERTIFICATES: usize = 256;

impl Node {
    /// Handles a message that arrived on the authenticated link of `peer`.
    pub fn handle_message(&mut self, now: Micros, peer: ReplicaId, message: Message) {
        if !self.peers.all.contains(peer) || self.peers[peer].is_banned(now) {
            return;
        }
        self.peers[peer].heard_at = Some(now);
        match message {
            Message::InputSet(set) => self.receive_set(now, peer, set),
            Message::Proposal(proposal) => self.receive_proposal(now, peer, proposal),
            Message::Vote(message) => {
                self.peers[peer].record_suspected(message.suspected);
                let vote = Vote {
                    statement: message.statement,
                    signer: peer,
                    signature: message.signature,
                };
                self.receive_vote(now, vote, message.leader_signature);
            }
            Message::Certificate(certificate) => self.receive_certificate(now, peer, certificate),
            Message::Equivocation(proof) => self.examine_accusation(now, (peer, *proof)),
            Message::Checkpoint(vote) => self.receive_checkpoint_vote(now, peer, &vote),
            Message::Heartbeat(heartbeat) => {
                self.peers[peer].record_heartbeat(now, &heartbeat);
                let is_busy = self.pacemaker.has_bulk_set();
                (self.stalls).record_heartbeat(now, peer, heartbeat.sent_at, is_busy);
                (self.throttle).record_report(
                    peer,
                    heartbeat.is_lagging,
                    heartbeat.has_starved_input,
                );
                for result in heartbeat
                    .results
                    .into_iter()
                    .take(MAX_RESULTS_PER_HEARTBEAT)
                {
                    self.compare_result(peer, result);
                }
            }
            Message::Start { nonce } => self.answer_start(now, peer, nonce),
            Message::StartAnswer(answer) => self.receive_start_answer(now, peer, *answer),
            Message::Request(request) => self.answer_request(now, peer, &request),
            Message::Response(response) => self.receive_response(now, peer, response),
        }
    }

    /// Records that the link to `peer` was established or lost.
    pub fn handle_link(&mut self, _now: Micros, peer: ReplicaId, is_up: bool) {
        // What a faulty peer sent ahead must not be held against it after its repair.
        self.proposals
            .remove_future_proposals(peer, self.round.view);
        if is_up && self.peers.all.contains(peer) {
            // The peer resends its current votes, which a forgery would keep out of their slots.
            self.votes.remove_unverified_votes(peer, self.round.view);
            self.peers[peer].shorten_ban();
            self.new_links.insert(peer);
        } else {
            self.peers[peer].heard_at = None;
        }
    }

    fn receive_set(&mut self, now: Micros, peer: ReplicaId, set: Arc<InputSet>) {
        if set.header.signer != peer || ReplicaId::leader_of(set.view) != self.identity.replica {
            return self.ban_peer(now, peer, &"input set with a wrong signer or leader");
        }
        self.collector.add_set(set, None);
    }

    fn receive_proposal(&mut self, now: Micros, peer: ReplicaId, proposal: Arc<Proposal>) {
        let view = proposal.batch.view;
        tracing::trace!(view, stage = "proposal_received");
        let is_oversized = proposal.sets.len() > REPLICA_COUNT
            || (proposal.sets.iter()).any(|set| set.restart_nonces.len() > REPLICA_COUNT);
        if ReplicaId::leader_of(view) != peer || is_oversized {
            return self.ban_peer(now, peer, &"proposal with a wrong leader or too many sets");
        }
        self.receive_vote(now, proposal.leader_vote(), None);
        if view < self.round.view {
            self.measure_view(now, view);
        }
        if view > self.chain.committed().view {
            self.proposals
                .add_proposal(proposal, self.limits.max_message_bytes);
        }
    }

    fn receive_vote(&mut self, now: Micros, vote: Vote, leader_signature: Option<Signature>) {
        let view = vote.statement.view();
        let newest = &mut self.peers[vote.signer].newest_vote;
        if newest.is_none_or(|other| other.statement.view() <= view) {
            *newest = Some(vote);
        }
        let is_in_window = view > self.agreement.finalized().view
            && view <= self.agreement.view().saturating_add(MAX_FUTURE_VIEWS);
        if is_in_window && let Some(accusation) = self.votes.add_vote(vote, leader_signature, false)
        {
            self.examine_accusation(now, accusation);
        }
    }

    fn receive_certificate(&mut self, now: Micros, peer: ReplicaId, certificate: Certificate) {
        if certificate.signatures.len() > REPLICA_COUNT {
            return self.ban_peer(now, peer, &"certificate with too many signatures");
        }
        (certificate.iter_votes()).for_each(|vote| self.examine_own_vote(now, peer, &vote));
        if self.agreement.needs_certificate(&certificate.statement) {
            let queue = &mut self.peers[peer].certificates;
            if queue.len() == MAX_QUEUED_CERTIFICATES {
                queue.drain(..MAX_QUEUED_CERTIFICATES / 2);
            }
            queue.push(certificate);
        }
    }

    /// An accusation that does not verify is not held against `source`, because one of its votes
    /// may be a forgery by the accused.
    pub(super) fn examine_accusation(&mut self, now: Micros, (source, proof): Accusation) {
        if self.suspicion.get_conviction(proof.first.signer).is_some()
            || !self.peers[source].auxiliary_budget.try_spend_token(now)
        {
            return;
        }
        if let Ok(replica) = EquivocationProof::verify(&proof, &self.identity.cluster) {
            let view = proof.first.statement.view();
            tracing::error!(%replica, view, "a replica signed two conflicting votes");
            self.suspicion.record_conviction(proof);
            (self.outbox).send_after_sync(self.peers.all, Message::Equivocation(Box::new(proof)));
        }
    }

    fn receive_checkpoint_vote(&mut self, now: Micros, peer: ReplicaId, vote: &CheckpointVote) {
        if self.checkpoints.has_vote(vote)
            || !self.peers[peer].auxiliary_budget.try_spend_token(now)
        {
            return;
        }
        if vote.signer != peer || !vote.is_valid(&self.identity.cluster) {
            return self.ban_peer(now, peer, &"invalid checkpoint vote");
        }
        self.checkpoints.add_vote(vote);
    }

    fn answer_start(&mut self, now: Micros, peer: ReplicaId, nonce: u64) {
        self.peers[peer].restart_nonce = Some(nonce);
        self.peers[peer].is_voting = false;
        if self.peers[peer].auxiliary_budget.try_spend_token(now) {
            // The peer would take a forgery from before its repair for this replica's.
            (self.peers[peer].newest_vote).take_if(|vote| !vote.is_valid(&self.identity.cluster));
            let answer = StartAnswer {
                nonce,
                certificates: self.list_highest_certificates(),
                newest_vote: self.peers[peer].newest_vote,
                clock_ms: self.wall_clock.read_ms(now),
            };
            (self.outbox).send_before_sync(
                ReplicaMask::of(peer),
                Message::StartAnswer(Box::new(answer)),
            );
            self.send_checkpoint_votes(ReplicaMask::of(peer));
        }
    }

    fn receive_start_answer(&mut self, now: Micros, peer: ReplicaId, answer: StartAnswer) {
        if answer.nonce != self.restart_nonce {
            return;
        }
        self.peers[peer].record_clock(now, answer.clock_ms);
        if let Some(vote) = &answer.newest_vote {
            self.examine_own_vote(now, peer, vote);
        }
        for certificate in answer
            .certificates
            .into_iter()
            .take(MAX_QUEUED_CERTIFICATES)
        {
            self.receive_certificate(now, peer, certificate);
        }
        if let Some(startup) = &mut self.startup {
            startup.record_answer(peer);
        }
    }

    fn receive_response(&mut self, now: Micros, peer: ReplicaId, response: Response) {
        match response {
            Response::Certificates(certificates) => {
                for certificate in certificates.into_iter().take(MAX_QUEUED_CERTIFICATES) {
                    self.receive_certificate(now, peer, certificate);
                }
            }
            Response::Ancestors(batches) => self.receive_ancestors(now, peer, batches),
            Response::Manifest { .. } | Response::Chunk { .. } => {
                if let Some(transfer) = &mut self.transfer
                    && !transfer.handle_response(now, peer, response)
                {
                    tracing::warn!(%peer, "a peer served data that the checkpoint does not cover");
                    self.peers[peer].violation_count += 1;
                }
            }
            Response::Checkpoints(votes) => (votes.iter().rev().take(MAX_IMAGE_COUNT))
                .for_each(|vote| self.receive_checkpoint_vote(now, peer, vote)),
            Response::FinalBatches { .. } => {}
        }
    }

    /// Each body is accepted only if a finalization, or the body before it, names its digest.
    fn receive_ancestors(&mut self, now: Micros, peer: ReplicaId, batches: Vec<Arc<Batch>>) {
        let mut accepted_count = 0;
        for batch in batches {
            if self.chain.missing().contains(&batch.id()) {
                self.store_body(Body {
                    batch,
                    inputs: None,
                });
                accepted_count += 1;
            }
        }
        if accepted_count == 0 {
            self.fetcher.record_refusal(now, peer);
        } else {
            self.is_fetching_ancestors = true;
        }
    }
}
