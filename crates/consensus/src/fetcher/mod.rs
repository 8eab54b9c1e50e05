//! Decides which peer to ask for which missing final batch, and when.

#[cfg(test)]
mod tests;

use crate::{MILLISECOND, Micros};
use std::collections::{BTreeMap, BTreeSet};
use vumara_protocol::{BatchId, REPLICA_COUNT, ReplicaId, ReplicaMask};

const MAX_OUTSTANDING_COUNT: usize = 4;
/// Each attempt takes a round trip, and this many include 2 at correct peers.
const MAX_FAILED_ATTEMPT_COUNT: u32 = 4;
const MAX_RETRY_DELAY: Micros = 20 * MILLISECOND;
/// A peer that let a request time out is asked again only after this long, unless no other is live.
const AVOIDANCE_DURATION: Micros = 1_000 * MILLISECOND;

#[derive(Debug)]
struct Fetch {
    due_at: Micros,
    /// When `due_at` was set.
    updated_at: Micros,
    asked: Option<ReplicaId>,
    attempt_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    fetches: BTreeMap<BatchId, Fetch>,
    avoided_until: [Micros; REPLICA_COUNT],
    next_peer_index: usize,
}

impl Fetcher {
    /// Returns the requests to send now. A newly missing batch is requested after `initial_delay`,
    /// since its proposal may still be on its way, and again after `timeout`.
    pub(crate) fn poll_requests(
        &mut self,
        now: Micros,
        missing: &BTreeSet<BatchId>,
        (live, suspected): (ReplicaMask, ReplicaMask),
        (initial_delay, timeout): (Micros, Micros),
    ) -> Vec<(ReplicaId, BatchId)> {
        self.fetches.retain(|id, _| missing.contains(id));
        let mut requests = Vec::new();
        for id in missing.iter().take(MAX_OUTSTANDING_COUNT) {
            let fetch = self.fetches.entry(*id).or_insert(Fetch {
                due_at: now + initial_delay,
                updated_at: now,
                asked: None,
                attempt_count: 0,
            });
            // Both delays come from measurements, which fall quickly after an outage.
            fetch.due_at = fetch.due_at.min(fetch.updated_at + timeout);
            if now < fetch.due_at {
                continue;
            }
            if let Some(peer) = fetch.asked.take() {
                self.avoided_until[peer.index()] = now + AVOIDANCE_DURATION;
            }
            (fetch.updated_at, fetch.due_at) = (now, now + timeout);
            // After 3 attempts, only an avoided or suspected peer may hold the batch.
            let is_eligible = |peer: &ReplicaId| {
                (now >= self.avoided_until[peer.index()] && !suspected.contains(*peer))
                    || fetch.attempt_count >= 3
            };
            let rotation = (live.iter()).filter(|peer| peer.index() >= self.next_peer_index);
            let mut rotation = rotation.chain(live.iter());
            let Some(peer) = rotation
                .clone()
                .find(is_eligible)
                .or_else(|| rotation.next())
            else {
                continue;
            };
            self.next_peer_index = peer.index() + 1;
            fetch.asked = Some(peer);
            fetch.attempt_count = fetch.attempt_count.saturating_add(1);
            requests.push((peer, *id));
        }
        requests
    }

    /// Records that `peer` responded without the batch, so that another is asked soon.
    pub(crate) fn record_refusal(&mut self, now: Micros, peer: ReplicaId) {
        if let Some(fetch) = self
            .fetches
            .values_mut()
            .find(|fetch| fetch.asked == Some(peer))
        {
            fetch.asked = None;
            let delay = Micros::from(fetch.attempt_count.saturating_sub(2)) * MILLISECOND;
            (fetch.updated_at, fetch.due_at) = (now, now + delay.min(MAX_RETRY_DELAY));
        }
    }

    /// Returns whether 2 peers were asked in vain for any batch.
    pub(crate) fn has_failed_twice(&self) -> bool {
        self.fetches.values().any(|fetch| fetch.attempt_count > 2)
    }

    /// Returns whether 4 peers were asked in vain for a batch of at most `height`.
    pub(crate) fn is_unavailable_through(&self, height: u64) -> bool {
        (self.fetches.iter()).any(|(id, fetch)| {
            id.height <= height && fetch.attempt_count > MAX_FAILED_ATTEMPT_COUNT
        })
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        (self.fetches.values().take(MAX_OUTSTANDING_COUNT))
            .map(|fetch| fetch.due_at)
            .min()
    }
}
