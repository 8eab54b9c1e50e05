//! Fetches missing final batches. Each certificate names a batch, and each batch its parent, so
//! several gaps are filled at once from different peers, and every response is verified by digest.
//!
//! A gap that one peer has not filled in time is also requested from the next. Only the timeout for
//! asking the same peer again doubles, so a silent peer delays no request to another.

use super::chain::Chain;
use crate::Micros;
use crate::message::{Message, Request};
use crate::outbox::Outbox;
use crate::timing::FETCH_TIMEOUT;
use std::collections::BTreeMap;
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

/// Two unanswered requests keep a link busy, and bound what queues on a slow one.
const MAX_REQUESTS_PER_PEER: usize = 2;
const MAX_GAP_COUNT: usize = MAX_REQUESTS_PER_PEER * (REPLICA_COUNT - 1);
/// A peer's timeout doubles this often, so that repeats do not fill a slow link.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Debug, Default)]
struct Source {
    /// The height that each unanswered request names, and when it counts as lost.
    requests: Vec<(u64, Micros)>,
    /// The requests that expired since the last one that was answered in time.
    expired_count: u32,
}

impl Source {
    fn expire_requests(&mut self, now: Micros) {
        let expired_count = self.requests.extract_if(.., |it| it.1 <= now).count() as u32;
        self.expired_count = (self.expired_count + expired_count).min(MAX_DOUBLING_COUNT);
    }

    fn can_request(&self, height: u64) -> bool {
        self.requests.len() < MAX_REQUESTS_PER_PEER && self.requests.iter().all(|it| it.0 != height)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    /// By the height of the missing batch, when to ask another peer, and the last one that was asked.
    gaps: BTreeMap<u64, (Micros, usize)>,
    sources: [Source; REPLICA_COUNT],
    /// The index of the peer that got the last request.
    last_index: usize,
}

impl Fetcher {
    /// Requests the lowest gaps that end at or below `max_tick`, from `peers` in turn.
    pub(crate) fn request_batches(
        &mut self,
        now: Micros,
        chain: &Chain,
        max_tick: u64,
        peers: &[ReplicaId],
        round_trip: Micros,
        outbox: &mut Outbox,
    ) {
        let previous = std::mem::take(&mut self.gaps);
        let gaps = (chain.iter_gaps())
            .take_while(|(batch, _)| batch.tick <= max_tick && !peers.is_empty());
        for (batch, min_height) in gaps.take(MAX_GAP_COUNT) {
            let (mut due_at, mut last_index) =
                (previous.get(&batch.height).copied()).unwrap_or((now, self.last_index));
            if due_at <= now
                && let Some(peer) = self.select_peer(now, batch.height, last_index, peers)
            {
                let source = &mut self.sources[peer.index()];
                let expires_at = now + round_trip + (FETCH_TIMEOUT << source.expired_count);
                source.requests.push((batch.height, expires_at));
                (due_at, last_index) = (now + round_trip + FETCH_TIMEOUT, peer.index());
                self.last_index = last_index;
                let request = Request::Ancestors { batch, min_height };
                outbox.send_message(ReplicaMask::of(peer), Message::Request(request));
            }
            // While every peer is busy, the polls for heartbeats notice the expiries.
            outbox.is_due(now, due_at);
            self.gaps.insert(batch.height, (due_at, last_index));
        }
    }

    /// Returns the first of `peers` after `last_index` that may be asked for `height`.
    fn select_peer(
        &mut self,
        now: Micros,
        height: u64,
        last_index: usize,
        peers: &[ReplicaId],
    ) -> Option<ReplicaId> {
        (self.sources.iter_mut()).for_each(|source| source.expire_requests(now));
        (peers.iter().copied())
            .filter(|peer| self.sources[peer.index()].can_request(height))
            .min_by_key(|peer| (peer.index() <= last_index, peer.index()))
    }

    /// Records that `peer` has sent batches from `height` downwards.
    pub(crate) fn record_response(&mut self, now: Micros, peer: ReplicaId, height: u64) {
        let source = &mut self.sources[peer.index()];
        source.expire_requests(now);
        if let Some(index) = source.requests.iter().position(|it| it.0 == height) {
            source.requests.swap_remove(index);
            source.expired_count = 0;
        }
    }

    pub(crate) fn is_fetching(&self) -> bool {
        !self.gaps.is_empty()
    }
}
