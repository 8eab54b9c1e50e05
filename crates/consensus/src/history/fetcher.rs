//! Fetches missing final batches. Each certificate names a batch, and each batch its parent, so
//! several gaps are filled at once from different peers, and every response is verified by digest.

use super::chain::Chain;
use crate::Micros;
use crate::message::{Message, Request};
use crate::outbox::Outbox;
use crate::timing::FETCH_TIMEOUT;
use std::collections::BTreeMap;
use vumara_protocol::{ReplicaId, ReplicaMask};

/// Two per peer keep every link busy.
const MAX_REQUEST_COUNT: usize = 12;
/// A request's timeout doubles this often, so that repeats do not fill a slow link.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    /// By the height of the missing batch, when to ask again and how often it was asked for.
    requests: BTreeMap<u64, (Micros, u32)>,
    request_count: usize,
}

impl Fetcher {
    /// Requests the lowest gaps that end at or below `max_tick`, from `peers` in turn.
    pub(crate) fn request_batches(
        &mut self,
        now: Micros,
        chain: &Chain,
        max_tick: u64,
        (peers, round_trip): (&[ReplicaId], Micros),
        outbox: &mut Outbox,
    ) {
        let previous = std::mem::take(&mut self.requests);
        let gaps = (chain.iter_gaps())
            .take_while(|(batch, _)| batch.view <= max_tick && !peers.is_empty());
        for (batch, min_height) in gaps.take(MAX_REQUEST_COUNT) {
            let (mut due_at, mut attempt_count) =
                previous.get(&batch.height).copied().unwrap_or_default();
            if due_at <= now {
                due_at =
                    now + round_trip + (FETCH_TIMEOUT << attempt_count.min(MAX_DOUBLING_COUNT));
                attempt_count += 1;
                self.request_count += 1;
                let peer = peers[self.request_count % peers.len()];
                let request = Request::Ancestors { batch, min_height };
                outbox.send_message(ReplicaMask::of(peer), Message::Request(request));
            }
            outbox.wake_at(due_at);
            self.requests.insert(batch.height, (due_at, attempt_count));
        }
    }

    pub(crate) fn is_fetching(&self) -> bool {
        !self.requests.is_empty()
    }
}
