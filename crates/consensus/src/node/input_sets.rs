//! The start of a view: when this replica sends its input set, and the timeout that begins with it.

use super::{EarlySet, Node};
use crate::input_voting::DecodedSet;
use crate::message::Message;
use crate::{MILLISECOND, Micros};
use std::sync::Arc;
use vumara_protocol::{BatchId, InputHeader, ReplicaId, ReplicaMask};

/// The view interval while the pool is empty.
const IDLE_VIEW_INTERVAL: Micros = 10 * MILLISECOND;
/// Each notarized batch beyond this many above the final one slows views by the idle interval.
const MAX_UNFINALIZED_COUNT: u64 = 4;
const MAX_VIEW_INTERVAL: Micros = 200 * MILLISECOND;
/// Inputs of older notarized batches are listed again, which costs only bandwidth.
const MAX_EXCLUDED_ANCESTORS: usize = 8;

impl Node {
    /// Views are paced by delaying the set rather than the proposal, so that sets are fresh when
    /// they are used.
    fn is_set_due(&mut self, now: Micros) -> bool {
        let mut interval =
            (self.settings.view_interval_us).max(self.compute_disk_view_interval(now));
        if self.pool.len() == 0 {
            interval = interval.max(IDLE_VIEW_INTERVAL);
        }
        // The next finalization commits all notarized ancestors, which devices then wait for.
        let excess_count = (self.agreement.find_highest_notarized().height)
            .saturating_sub(self.agreement.finalized().height + MAX_UNFINALIZED_COUNT);
        interval = interval.max((excess_count * IDLE_VIEW_INTERVAL).min(MAX_VIEW_INTERVAL));
        self.is_due(now, self.proposed_at + interval)
    }

    /// Sends the next view's set while the current view's notarize or nullify votes are on their way.
    pub(super) fn send_early_set(&mut self, now: Micros, live: ReplicaMask) {
        let view = self.round.view + 1;
        let parent = match self.round.proposal {
            None if !self.agreement.can_nullify() => Some(self.agreement.find_highest_notarized()),
            proposal => proposal,
        };
        if let Some(parent) = parent
            && self.peers.compute_network_round_trip()
                >= self.settings.early_set_round_trip_ms * MILLISECOND
            && self
                .early_set
                .is_none_or(|set| (set.view, set.parent) != (view, parent))
            && !self.is_skipped(ReplicaId::leader_of(view), live)
            && self.is_set_due(now)
        {
            self.round.follows_notarization |= self.round.proposal.is_some();
            let input_count = self.send_input_set(now, view, parent);
            self.early_set = Some(EarlySet {
                view,
                parent,
                sent_at: now,
                input_count,
            });
        }
    }

    /// Sends the input set once it is due, unless an early one has the right parent, and starts
    /// the timeout.
    pub(super) fn start_round(&mut self, now: Micros) {
        let view = self.round.view;
        let parent = self.agreement.find_highest_notarized();
        // A nullification can follow this replica's vote by a whole outage.
        let max_age = self.pacemaker.compute_view_duration();
        let early_set = (self.early_set).filter(|set| {
            (set.view, set.parent) == (view, parent)
                && (parent.view + 1 == view || now <= set.sent_at + max_age)
        });
        if self.round.timeout_at.is_some() || (early_set.is_none() && !self.is_set_due(now)) {
            return;
        }
        let (sent_at, input_count) = match early_set {
            Some(set) => (set.sent_at, set.input_count),
            None if self.proposals.get_proposal(view).is_some() => (now, 0),
            None => (now, self.send_input_set(now, view, parent)),
        };
        self.start_timeout(now, sent_at, input_count);
    }

    pub(super) fn start_timeout(&mut self, now: Micros, sent_at: Micros, input_count: usize) {
        let timeout = (self.pacemaker).start_view(sent_at, self.round.view, input_count);
        if self.can_leader_be_faulty() {
            self.round.timeout_discount = (self.pacemaker).compute_discount(
                self.compute_network_round_trip(),
                now.saturating_sub(sent_at),
            );
        }
        self.round.timeout_at = Some(now + timeout - self.round.timeout_discount);
    }

    /// Signs the inputs that are pending after `parent` for the leader of `view`, and returns their number.
    pub(super) fn send_input_set(&mut self, now: Micros, view: u64, parent: BatchId) -> usize {
        tracing::trace!(view, stage = "set_begun");
        let tip = self.chain.get_candidate(&parent);
        let ancestors =
            std::iter::successors(tip, |body| self.chain.get_candidate(&body.batch.parent()));
        let notarized: Vec<&[InputHeader]> = (ancestors.take(MAX_EXCLUDED_ANCESTORS))
            .filter_map(|body| body.inputs.as_deref())
            .collect();
        let counts_toward_expiry = std::mem::take(&mut self.round.follows_notarization);
        let inputs = self
            .pool
            .select_inputs(view, &notarized, counts_toward_expiry);
        let input_count = inputs.len();
        self.throttle.record_set(now, &inputs, parent.height);
        let nonces = self
            .peers
            .all
            .iter()
            .filter_map(|peer| self.peers[peer].restart_nonce);
        let mut nonces: Vec<u64> = nonces.collect();
        nonces.sort_unstable();
        nonces.dedup();
        let set = DecodedSet::sign_with_aged_height(
            &self.identity,
            view,
            self.wall_clock.read_ms(now),
            self.height_ages.get_aged_height(),
            nonces,
            inputs,
        );
        let encoded = Arc::new(set.encode());
        tracing::trace!(
            view,
            stage = "set_signed",
            input_count,
            pool_count = self.pool.len()
        );
        match ReplicaId::leader_of(view) {
            leader if leader == self.identity.replica => self.collector.add_set(encoded, Some(set)),
            leader => {
                (self.outbox).send_before_sync(ReplicaMask::of(leader), Message::InputSet(encoded))
            }
        }
        input_count
    }
}
