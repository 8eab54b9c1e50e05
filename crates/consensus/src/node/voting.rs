//! The path of a view after its input sets: proposal, votes and certificates.

use super::{Node, Round};
use crate::agreement::ParentError;
use crate::chain::Body;
use crate::input_voting::{MergedSets, VotedBatch};
use crate::message::{Message, VoteMessage};
use crate::set_collector::WaitPolicy;
use crate::{LogRecord, MILLISECOND, Micros};
use std::sync::Arc;
use vumara_protocol::{Certificate, ReplicaId, ReplicaMask, Signature, Statement, Vote};

/// How often execution's progress is checked while ordering waits for it.
pub(super) const EXECUTION_POLL_INTERVAL: Micros = MILLISECOND / 2;
/// How long a leader waits for late sets, beyond the one-way delay.
const LATE_SET_WAIT: Micros = 10 * MILLISECOND;
pub(super) const RESEND_INTERVAL: Micros = 100 * MILLISECOND;

impl Node {
    /// Verifies the certificates that the stored votes and forwarded messages yield. The highest
    /// views come first, so that a lagging replica does not verify what they make obsolete.
    pub(super) fn collect_certificates(&mut self, now: Micros) {
        let cluster = self.identity.cluster.clone();
        let mut offenders = ReplicaMask::default();
        while let Some(statement) = self.votes.pop_complete_statement() {
            if self.agreement.needs_certificate(&statement)
                && let Some(formed) =
                    self.votes
                        .form_certificate(&cluster, statement, &mut offenders)
            {
                self.accept_certificate(now, formed);
            }
        }
        let mut forwarded = Vec::new();
        for peer in self.peers.all.iter() {
            forwarded.extend(
                self.peers[peer]
                    .certificates
                    .drain(..)
                    .map(|item| (peer, item)),
            );
        }
        forwarded.sort_by_key(|(_, item)| (item.statement.view(), item.statement));
        for (peer, certificate) in forwarded.into_iter().rev() {
            if offenders.contains(peer) || !self.agreement.needs_certificate(&certificate.statement)
            {
                continue;
            }
            if certificate.verify(&cluster).is_ok() {
                self.accept_certificate(now, certificate);
            } else {
                offenders.insert(peer);
            }
        }
        (offenders.iter())
            .for_each(|peer| self.ban_peer(now, peer, &"invalid vote or certificate"));
        self.enter_view(now);
    }

    fn accept_certificate(&mut self, now: Micros, certificate: Certificate) {
        let statement = certificate.statement;
        let view = statement.view();
        tracing::trace!(view, stage = "certified", ?statement);
        (self.outbox).append_record(view, LogRecord::Certificate(certificate.clone()));
        // Faulty replicas can give their votes to some replicas only, so whoever enters a view
        // shows the others why.
        if view >= self.agreement.view() && self.startup.is_none() {
            (self.outbox)
                .send_after_sync(self.peers.all, Message::Certificate(certificate.clone()));
        }
        if let Statement::Finalize(_) = statement {
            self.finalized_at = now;
            self.pacemaker.record_finalization();
        }
        if let Statement::Notarize(_) = statement {
            self.restart_finalize_delay(now);
        }
        self.store_certificate(certificate);
    }

    pub(super) fn store_certificate(&mut self, certificate: Certificate) {
        self.agreement.record_certificate(certificate.statement);
        match certificate.statement {
            Statement::Finalize(batch) => {
                self.chain.add_finalization(batch, certificate);
                self.votes.prune_through(batch.view);
            }
            statement if statement.view() > self.agreement.finalized().view => {
                self.votes.add_certificate(certificate);
            }
            _ => {}
        }
    }

    pub(super) fn enter_view(&mut self, now: Micros) {
        let (previous, view) = (self.round.view, self.agreement.view());
        if previous == view {
            return;
        }
        // Skipping a leader needs all 5 correct replicas, so a leader must not be able to hide a
        // slow view from one of them, by withholding its proposal or by ending the view early.
        let half_timeout =
            (self.pacemaker.compute_base_timeout()).saturating_sub(self.round.timeout_discount) / 2;
        if self.round.proposal.is_some()
            || self.proposals.get_proposal(previous).is_some()
            || self.agreement.find_highest_notarized().view == previous
        {
            self.measure_view(now, previous);
        } else if view == previous + 1
            && (self.round.timeout_at).is_some_and(|time| now + half_timeout >= time)
        {
            self.suspicion.record_slow_view(now, previous);
        }
        self.round = Round {
            view,
            timeout_at: None,
            timeout_discount: 0,
            own_proposal: None,
            resend_at: now + RESEND_INTERVAL,
            proposal: None,
            follows_notarization: self.agreement.find_highest_notarized().view == view - 1,
        };
    }

    pub(super) fn measure_view(&mut self, now: Micros, view: u64) {
        if self.pacemaker.measure_view(now, view) {
            self.suspicion.record_slow_view(now, view);
        }
    }

    /// Casts the first vote that is due, and returns whether there was one.
    pub(super) fn cast_next_vote(&mut self, now: Micros, live: ReplicaMask) -> bool {
        if self.startup.is_some() {
            return false;
        }
        if self.is_finalize_due(now) && self.vote_finalize() {
            return true;
        }
        let view = self.round.view;
        let leader = ReplicaId::leader_of(view);
        let is_convicted = (self.suspicion.get_conviction(leader))
            .is_some_and(|proof| proof.first.statement.view() == view);
        let is_skipped = self.is_skipped(leader, live) && self.round.proposal.is_none();
        if (is_convicted || is_skipped) && self.vote_nullify() {
            return true;
        }
        let finalized = self.agreement.finalized();
        let notarized_height = self.agreement.find_highest_notarized().height;
        self.throttle.record_notarized_height(now, notarized_height);
        let batch_interval = self.throttle.get_batch_interval();
        let must_hold =
            (self.execution).must_hold_votes(&finalized, notarized_height, batch_interval)
                || self.must_wait_for_pruning();
        if must_hold && self.round.timeout_at.is_none() {
            self.wake_at(now + EXECUTION_POLL_INTERVAL);
            return false;
        }
        if !is_skipped {
            self.start_round(now);
        }
        if self.agreement.can_notarize() {
            let has_voted = if leader == self.identity.replica {
                !is_skipped && self.propose_batch(now, live)
            } else {
                let base_timeout = self.pacemaker.compute_base_timeout();
                self.is_due(now, self.throttle.compute_vote_time(base_timeout))
                    && self.vote_on_proposal(now)
            };
            if has_voted {
                return true;
            }
        }
        if !must_hold {
            self.send_early_set(now, live);
        }
        self.nullify_failed_view(now, live)
    }

    /// Votes nullify if the current view has timed out or is abandoned, and returns whether it did.
    fn nullify_failed_view(&mut self, now: Micros, live: ReplicaMask) -> bool {
        let view = self.round.view;
        let timeout_at = self
            .round
            .timeout_at
            .filter(|_| self.agreement.can_nullify());
        let is_vote_decisive =
            !self.can_leader_be_faulty() && self.votes.count_nullify_votes(view) == 0;
        let backoff =
            self.pacemaker.compute_backoff(is_vote_decisive) + self.compute_stall_allowance(now);
        if timeout_at.is_some_and(|time| self.is_due(now, time + backoff)) {
            let leader = ReplicaId::leader_of(view);
            tracing::debug!(view, %leader, "the view timed out");
            self.timeout_count += 1;
            self.pacemaker.record_timeout();
            self.suspicion.record_slow_view(now, view);
            self.update_suspects(now, live);
            return self.vote_nullify();
        }
        if self.is_view_abandoned(live) && self.vote_nullify() {
            self.pacemaker.record_timeout();
            return true;
        }
        false
    }

    fn propose_batch(&mut self, now: Micros, live: ReplicaMask) -> bool {
        let view = self.round.view;
        let (Some(_), Ok(parent)) = (self.round.timeout_at, self.agreement.select_parent()) else {
            return false;
        };
        let policy = WaitPolicy {
            voting_peers: live
                .iter()
                .filter(|peer| !self.silent.contains(*peer))
                .collect(),
            max_wait: LATE_SET_WAIT + self.peers.compute_round_trip() / 2,
            view_duration: self.pacemaker.compute_view_duration(),
        };
        let mut violations = Vec::new();
        let context = (&*self.identity.cluster, &self.limits);
        let merged = self
            .collector
            .choose_sets(now, view, context, &policy, &mut violations);
        for (peer, error) in violations {
            self.ban_peer(now, peer, &error);
        }
        let Some(merged) = merged else {
            if let Some(deadline) = self.collector.get_deadline(view) {
                self.wake_at(deadline);
            }
            return false;
        };
        let (proposal, voted) = merged.create_proposal(&self.identity, parent, view);
        if self
            .agreement
            .try_notarize(proposal.batch, &parent)
            .is_none()
        {
            return false;
        }
        self.accept_proposal(now, voted);
        self.record_own_vote(proposal.leader_vote(), None);
        let proposal = self.round.own_proposal.insert(Arc::new(proposal)).clone();
        (self.outbox).send_after_sync(self.peers.all, Message::Proposal(proposal));
        true
    }

    /// Returns whether the current view's proposal got a notarize vote or, being invalid, a nullify vote.
    fn vote_on_proposal(&mut self, now: Micros) -> bool {
        let view = self.round.view;
        let Some(proposal) = self.proposals.get_proposal(view).cloned() else {
            return false;
        };
        let parent_check = self.agreement.check_parent(&proposal.parent);
        if let Err(ParentError::Missing(_)) = parent_check {
            return false;
        }
        self.proposals.take_proposal(view);
        let leader_vote = proposal.leader_vote();
        if parent_check.is_err() {
            // A checkpoint's view can also be nullified, and a correct leader may then skip it.
            if proposal.parent.view >= self.agreement.finalized().view {
                self.ban_peer(now, leader_vote.signer, &"proposal with an invalid parent");
            }
            return self.vote_nullify();
        }
        let voted = MergedSets::decode(&proposal, &self.limits).and_then(|merged| {
            merged.derive_proposed_batch(&proposal, Some(&self.identity.cluster))
        });
        let voted = match voted {
            Ok(voted) => voted,
            Err(error) => {
                self.ban_peer(now, leader_vote.signer, &error);
                return self.vote_nullify();
            }
        };
        let Some(statement) = self
            .agreement
            .try_notarize(proposal.batch, &proposal.parent)
        else {
            return false;
        };
        if let Some(accusation) = self.votes.add_vote(leader_vote, None, true) {
            self.examine_accusation(now, accusation);
        }
        self.accept_proposal(now, voted);
        self.broadcast_vote(statement, Some(proposal.signature));
        true
    }

    fn accept_proposal(&mut self, now: Micros, voted: VotedBatch) {
        self.proposed_at = now;
        self.round.proposal = Some(voted.batch.id());
        tracing::trace!(
            view = self.round.view,
            stage = "proposal_accepted",
            input_count = voted.accepted.len(),
            rejected_count = voted.rejected_slots.len()
        );
        // A proposal can overtake this replica's own set, which then is not needed.
        if self.round.timeout_at.is_none() {
            self.start_timeout(now, now, voted.accepted.len());
        }
        self.store_voted_batch(voted);
    }

    fn store_voted_batch(&mut self, voted: VotedBatch) {
        self.collector.record_rejected_slots(voted.rejected_slots);
        self.store_body(Body {
            batch: Arc::new(voted.batch),
            inputs: Some(voted.accepted),
        });
    }

    pub(super) fn store_body(&mut self, body: Body) {
        let batch = body.batch.clone();
        if self.chain.add_body(body) {
            self.outbox
                .append_record(batch.id().view, LogRecord::Batch(batch));
        }
    }

    /// Takes the bodies of certified batches from proposals that this replica did not vote on.
    /// Their digests are certified, so their signatures need no check.
    pub(super) fn rebuild_certified_bodies(&mut self, now: Micros) {
        for view in self.proposals.list_views_below(self.round.view) {
            let is_certified = self.proposals.get_proposal(view).is_some_and(|proposal| {
                self.agreement.is_notarized(&proposal.batch)
                    || self.chain.missing().contains(&proposal.batch)
            });
            let Some(proposal) = is_certified
                .then(|| self.proposals.take_proposal(view))
                .flatten()
            else {
                continue;
            };
            let merged = MergedSets::decode(&proposal, &self.limits);
            match merged.and_then(|merged| merged.derive_proposed_batch(&proposal, None)) {
                Ok(voted) => self.store_voted_batch(voted),
                Err(error) => self.ban_peer(now, ReplicaId::leader_of(view), &error),
            }
        }
    }

    pub(super) fn vote_finalize(&mut self) -> bool {
        let statement = self.agreement.try_finalize();
        statement
            .inspect(|statement| self.broadcast_vote(*statement, None))
            .is_some()
    }

    fn vote_nullify(&mut self) -> bool {
        let statement = self.agreement.try_nullify();
        statement
            .inspect(|statement| self.broadcast_vote(*statement, None))
            .is_some()
    }

    fn broadcast_vote(&mut self, statement: Statement, leader_signature: Option<Signature>) {
        let vote = Vote::sign(&self.identity, statement);
        self.record_own_vote(vote, leader_signature);
        let message = VoteMessage {
            statement,
            signature: vote.signature,
            leader_signature,
            suspected: self.suspected,
        };
        self.outbox
            .send_after_sync(self.peers.all, Message::Vote(message));
    }

    fn record_own_vote(&mut self, vote: Vote, leader_signature: Option<Signature>) {
        self.outbox
            .append_record(vote.statement.view(), LogRecord::Vote(vote));
        self.votes.add_vote(vote, leader_signature, true);
    }
}
