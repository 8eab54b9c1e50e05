//! What keeps a replica going when messages are lost: heartbeats, suspicion, resending and fetching.

use super::Node;
use super::voting::RESEND_INTERVAL;
use crate::agreement::ParentError;
use crate::message::{Heartbeat, Message, Request};
use crate::{MILLISECOND, Micros};
use vumara_protocol::{AGREEMENT_QUORUM, Certificate, MAX_FAULTY_COUNT, ReplicaId, ReplicaMask};

/// A heartbeat shares a packet with other messages from the first interval on, and travels alone
/// after the second.
const HEARTBEAT_INTERVALS: (Micros, Micros) = (8 * MILLISECOND, 12 * MILLISECOND);
/// A faulty peer can change this replica's suspects with every message. One heartbeat per change
/// would make the other peers disconnect this replica for flooding.
const MIN_HEARTBEAT_INTERVAL: Micros = 2 * MILLISECOND;
const MIN_SILENCE_LIMIT: Micros = 2 * HEARTBEAT_INTERVALS.1;
/// A peer whose final view is this far behind is sent the finalization.
const MAX_FINAL_VIEW_LAG: u64 = 16;
/// The time to allow for a response, beyond the round trip.
const RESPONSE_ALLOWANCE: Micros = 20 * MILLISECOND;

impl Node {
    pub(super) fn find_live_peers(&self, now: Micros) -> ReplicaMask {
        self.peers.find_live(now, self.compute_silence_limit(now))
    }

    fn compute_silence_limit(&self, now: Micros) -> Micros {
        let minimum = MIN_SILENCE_LIMIT.max(self.compute_disk_silence_limit(now));
        self.pacemaker.compute_silence_limit(minimum)
    }

    /// Returns whether the suspected leaders changed.
    pub(super) fn update_suspects(&mut self, now: Micros, live: ReplicaMask) -> bool {
        let silence_limit = self.compute_silence_limit(now);
        // While a paused leader stalls the view, only heartbeats would cause a poll.
        if let Some(heard_at) = live
            .iter()
            .filter_map(|peer| self.peers[peer].heard_at)
            .min()
        {
            self.wake_at(heard_at + silence_limit + 1);
        }
        // An echo waits for a heartbeat in each direction.
        let unreachable = (self.peers).find_unreachable(silence_limit + HEARTBEAT_INTERVALS.1);
        self.silent = (self.peers.all.iter())
            .filter(|peer| {
                !live.contains(*peer) || unreachable.contains(*peer) || !self.peers[*peer].is_voting
            })
            .collect();
        (self.suspicion).set_backlog(self.pool.len() > self.limits.max_set_inputs / 2);
        let suspected = self
            .suspicion
            .select_suspects(now, self.peers.all, self.silent);
        std::mem::replace(&mut self.suspected, suspected) != suspected
    }

    /// A replica never skips on its own suspicion: with exactly 5 correct replicas, one mistaken
    /// nullify vote prevents that view's finalization.
    pub(super) fn is_skipped(&self, leader: ReplicaId, live: ReplicaMask) -> bool {
        self.count_accusers(leader, live) >= AGREEMENT_QUORUM
    }

    /// Returns whether the current view has no proposal, and 3 replicas have voted to nullify it
    /// or, this one among them, have lost its leader. The other 4 are no quorum, so a timeout
    /// would only add to the wait. Faulty replicas can supply 2 of the 3, hence the bound on how
    /// many views in a row end this way.
    pub(super) fn is_view_abandoned(&self, live: ReplicaMask) -> bool {
        let view = self.round.view;
        let leader = ReplicaId::leader_of(view);
        let is_leader_lost =
            self.silent.contains(leader) && self.count_accusers(leader, live) > MAX_FAULTY_COUNT;
        self.pacemaker.is_optimistic()
            && self.can_leader_be_faulty()
            && self.round.proposal.is_none()
            && (is_leader_lost || self.votes.count_nullify_votes(view) > MAX_FAULTY_COUNT)
    }

    /// With 2 other peers silent, ending the current view early can only lose a correct leader's view.
    pub(super) fn can_leader_be_faulty(&self) -> bool {
        let leader = ReplicaId::leader_of(self.round.view);
        (self.silent.iter().filter(|peer| *peer != leader)).count() < MAX_FAULTY_COUNT
    }

    fn count_accusers(&self, leader: ReplicaId, live: ReplicaMask) -> usize {
        let masks = live
            .iter()
            .map(|peer| self.peers[peer].suspected)
            .chain([self.suspected]);
        masks.filter(|mask| mask.contains(leader)).count()
    }

    pub(super) fn send_heartbeats(&mut self, now: Micros, has_new_suspects: bool) {
        self.has_unsent_suspects |= has_new_suspects;
        let is_urgent = self.has_unsent_suspects
            && self.is_due(now, self.heartbeat_at + MIN_HEARTBEAT_INTERVAL);
        let is_shared = self.outbox.has_messages_after_sync()
            && now >= self.heartbeat_at + HEARTBEAT_INTERVALS.0;
        // Peers see a stall only by a heartbeat that waits for the sync.
        let may_stall = self.outbox.needs_sync()
            && self.stalls.is_own_disk_stalling(now)
            && now >= self.heartbeat_at + MIN_HEARTBEAT_INTERVAL;
        if !is_urgent
            && !is_shared
            && !may_stall
            && !self.is_due(now, self.heartbeat_at + HEARTBEAT_INTERVALS.1)
        {
            return;
        }
        self.heartbeat_at = now;
        self.has_unsent_suspects = false;
        self.wake_at(now + HEARTBEAT_INTERVALS.1);
        let final_view = self.agreement.finalized().view;
        // A replica that returns from a partition asks to be skipped until it has caught up.
        let is_voting =
            self.startup.is_none() && !self.execution.is_catching_up(&self.agreement.finalized());
        let results: Vec<_> = self.unsent_results.drain(..).collect();
        let delivery_time = self.peers.compute_round_trip() + RESPONSE_ALLOWANCE;
        let allowed_lag = if now > self.finalized_at + delivery_time {
            0
        } else {
            MAX_FINAL_VIEW_LAG
        };
        for peer in self.peers.all.iter() {
            let echo = self.peers[peer].take_echo(now);
            let heartbeat = Heartbeat {
                wall_clock_ms: self.wall_clock.read_ms(now),
                suspected: self.suspected,
                is_voting,
                is_lagging: self.execution.is_lagging(&self.agreement.finalized()),
                has_starved_input: self.throttle.has_starved_input(now),
                final_view,
                sent_at: now,
                echo,
                results: results.clone(),
            };
            self.outbox
                .send_after_sync(ReplicaMask::of(peer), Message::Heartbeat(heartbeat));
            // `echo` is zero unless the peer has reported its final view since the last heartbeat.
            if echo != 0
                && self.peers[peer].final_view.saturating_add(allowed_lag) < final_view
                && let Some(finalization) = self.chain.get_highest_finalization()
            {
                (self.outbox).send_after_sync(
                    ReplicaMask::of(peer),
                    Message::Certificate(finalization.clone()),
                );
            }
        }
    }

    /// The highest finalization, and the certificates of the view before the current one.
    pub(super) fn list_highest_certificates(&self) -> Vec<Certificate> {
        let previous_view = self.agreement.view() - 1;
        (self.chain.get_highest_finalization().into_iter())
            .chain(self.votes.iter_certificates(previous_view, previous_view))
            .cloned()
            .collect()
    }

    /// Resends what the current view depends on: to all peers while stalled, and on each new link.
    pub(super) fn resend_state(&mut self, now: Micros) {
        let new_links = std::mem::take(&mut self.new_links);
        let is_stalled = self.is_due(now, self.round.resend_at);
        let recipients = if is_stalled {
            self.peers.all
        } else {
            new_links
        };
        if recipients.is_empty() {
            return;
        }
        if is_stalled {
            self.round.resend_at = now + RESEND_INTERVAL;
            self.wake_at(self.round.resend_at);
        }
        let certificates = self.list_highest_certificates().into_iter();
        let mut messages: Vec<_> = certificates.map(Message::Certificate).collect();
        if self.startup.is_none() {
            let first_view = self.agreement.find_highest_notarized().view;
            let first_view = first_view.max(self.round.view.saturating_sub(4));
            let votes = self
                .votes
                .list_votes(self.identity.replica, first_view, self.suspected);
            messages.extend(votes.into_iter().map(Message::Vote));
        }
        let convictions = ReplicaId::all().filter_map(|id| self.suspicion.get_conviction(id));
        messages.extend(convictions.map(|proof| Message::Equivocation(Box::new(proof))));
        for message in messages {
            self.outbox.send_after_sync(recipients, message);
        }
        if let Some(proposal) = (self.round.own_proposal.clone()).filter(|_| !new_links.is_empty())
        {
            (self.outbox).send_after_sync(new_links, Message::Proposal(proposal));
        }
        self.send_checkpoint_votes(recipients);
        if new_links.contains(ReplicaId::leader_of(self.round.view + 1)) {
            self.early_set = None;
        }
        let is_set_lost = new_links.contains(ReplicaId::leader_of(self.round.view));
        let is_set_needed = self.round.timeout_at.is_some()
            && self.agreement.can_notarize()
            && self.agreement.can_nullify();
        if is_set_lost && is_set_needed {
            self.send_input_set(
                now,
                self.round.view,
                self.agreement.find_highest_notarized(),
            );
        }
    }

    pub(super) fn send_checkpoint_votes(&mut self, recipients: ReplicaMask) {
        for vote in self.checkpoints.list_own_votes().into_iter().rev() {
            self.outbox
                .send_before_sync(recipients, Message::Checkpoint(vote));
        }
    }

    /// Asks all peers for the certificates that the current view's parent needs.
    pub(super) fn fetch_certificates(&mut self, now: Micros, live: ReplicaMask) {
        let check = match self.proposals.get_proposal(self.round.view) {
            Some(proposal) => self.agreement.check_parent(&proposal.parent),
            None => self.agreement.select_parent().map(drop),
        };
        let Err(ParentError::Missing(views)) = check else {
            self.certificate_request_at = None;
            return;
        };
        let request_at = *self.certificate_request_at.get_or_insert(now + MILLISECOND);
        if self.is_due(now, request_at) {
            let retry_at = now + self.peers.compute_round_trip() + RESPONSE_ALLOWANCE / 2;
            self.certificate_request_at = Some(retry_at);
            self.wake_at(retry_at);
            let (first_view, last_view) = views.into_inner();
            let request = Request::Certificates {
                first_view,
                last_view,
            };
            self.outbox
                .send_before_sync(live, Message::Request(request));
        }
    }

    /// Asks for the final batches whose bodies are missing, newest first: each body proves the
    /// digest of its parent, so that one finalization verifies them all.
    pub(super) fn fetch_batches(&mut self, now: Micros, live: ReplicaMask) {
        if self.execution.dispatched.is_none() && self.transfer.is_none() {
            return;
        }
        let view_duration = self.pacemaker.compute_view_duration();
        let is_backlog = std::mem::take(&mut self.is_fetching_ancestors) || self.startup.is_some();
        let initial_delay = if is_backlog { 0 } else { view_duration / 4 };
        let timeout = self.peers.compute_round_trip() + view_duration + RESPONSE_ALLOWANCE;
        let missing = self.chain.missing();
        for (peer, batch) in self.fetcher.poll_requests(
            now,
            missing,
            (live, self.suspected),
            (initial_delay, timeout),
        ) {
            let min_height = self.chain.find_gap_start(batch.height);
            let request = Request::Ancestors { batch, min_height };
            self.outbox
                .send_before_sync(ReplicaMask::of(peer), Message::Request(request));
        }
        if let Some(deadline) = self.fetcher.next_deadline() {
            self.wake_at(deadline.max(now + MILLISECOND / 10));
        }
    }
}
