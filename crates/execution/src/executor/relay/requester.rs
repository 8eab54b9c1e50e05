//! The side of the replica that lags: which inputs to ask for, and the vote on the results.

use super::REQUEST_LIFETIME_US;
use crate::executor::routes::Routes;
use crate::{Arrival, ConnectionId};
use foldhash::{HashMap, HashSet};
use vumara_consensus::Micros;
use vumara_consensus::message::InputResult;
use vumara_consensus::timing::SILENCE_TIMEOUT;
use vumara_protocol::{DeviceId, InputHeader, MATCH_QUORUM, ReplicaId};

/// A connection is served for this long after a resend. If it still needs that, one more input then
/// waits for its resend.
const DEPENDENCE_DURATION_US: Micros = 10_000_000;
/// A peer's result counts for this long, so that a repaired peer's predecessor loses its votes.
pub const VOTE_LIFETIME_US: Micros = SILENCE_TIMEOUT;
/// A device can have a request and a probe outstanding, and a probe several results.
const MAX_VOTES_PER_PEER: usize = 4;
/// Reading a route takes about 8 ns, so scans use 3% of the thread at most.
const SCANNED_ROUTES_PER_US: u32 = 4;

/// What the peers' budgets answer within a request's lifetime. Above it, asking costs this replica
/// more time than executing, so it asks only for requests, commands and changed reports.
pub(super) const MAX_REQUEST_COUNT: usize = 16_384;

struct Vote {
    peer: ReplicaId,
    received_at: Micros,
    result: InputResult,
}

#[derive(Default)]
struct Request {
    expires_at: Micros,
    votes: Vec<Vote>,
}

/// No map's iteration order reaches a result.
#[derive(Default)]
pub(in crate::executor) struct Requester {
    /// The last report of a lag, unless that has expired.
    lag_reported_at: Option<Micros>,
    /// The connections that resent an input, so the other replicas do not suffice for them.
    dependents: HashMap<ConnectionId, Micros>,
    /// Those of them whose earlier inputs have not been requested.
    unscanned: HashSet<ConnectionId>,
    next_scan_at: Micros,
    next_sweep_at: Micros,
    unsent: Vec<InputHeader>,
    requests: HashMap<DeviceId, Request>,
}

impl Requester {
    pub(super) fn record_lag(&mut self, now: Micros) {
        self.lag_reported_at = Some(now);
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.lag_reported_at.is_some()
    }

    /// Notes an input that waits for this replica's execution.
    #[inline]
    pub(in crate::executor) fn record_arrival(&mut self, arrival: &Arrival, is_resent: bool) {
        let Some(now) = self.lag_reported_at else {
            return;
        };
        let expires_at = now + DEPENDENCE_DURATION_US;
        if is_resent && (self.dependents.insert(arrival.connection, expires_at)).is_none() {
            self.unscanned.insert(arrival.connection);
        }
        if self.is_requested(arrival) {
            self.unsent.push(arrival.header);
        }
    }

    #[inline]
    fn is_requested(&self, arrival: &Arrival) -> bool {
        let has_room = self.requests.len() + self.unsent.len() < MAX_REQUEST_COUNT;
        (has_room || !arrival.header.is_unchanged_report())
            && self.dependents.contains_key(&arrival.connection)
    }

    /// Returns the inputs to ask every peer for, with the unchanged reports last.
    pub(super) fn take_requests(&mut self, now: Micros, routes: &Routes) -> Vec<InputHeader> {
        let Some(lag_reported_at) = self.lag_reported_at else {
            return Vec::new();
        };
        if now > lag_reported_at + REQUEST_LIFETIME_US {
            *self = Self::default();
            return Vec::new();
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + REQUEST_LIFETIME_US;
            self.dependents.retain(|_, expires_at| now < *expires_at);
            self.requests.retain(|_, request| {
                (request.votes).retain(|vote| now < vote.received_at + REQUEST_LIFETIME_US);
                now < request.expires_at
            });
        }
        if !self.unscanned.is_empty() && now >= self.next_scan_at {
            self.next_scan_at = now + Micros::from(routes.device_count() / SCANNED_ROUTES_PER_US);
            let unscanned = std::mem::take(&mut self.unscanned);
            let routes = routes.iter_last_routes();
            for route in routes.filter(|route| unscanned.contains(&route.connection)) {
                if self.is_requested(&route) {
                    self.unsent.push(route.header);
                }
            }
        }
        let mut inputs = std::mem::take(&mut self.unsent);
        inputs.sort_unstable_by_key(|header| (header.is_unchanged_report(), *header));
        inputs.dedup();
        for header in &inputs {
            self.requests.entry(header.device).or_default().expires_at = now + REQUEST_LIFETIME_US;
        }
        inputs
    }

    /// Returns `result` if `peer` is the third to give it.
    pub(super) fn add_vote(
        &mut self,
        received_at: Micros,
        peer: ReplicaId,
        result: InputResult,
    ) -> Option<InputResult> {
        let votes = &mut self.requests.get_mut(&result.input.device)?.votes;
        votes.retain(|vote| {
            received_at < vote.received_at + VOTE_LIFETIME_US
                && (vote.peer, &vote.result) != (peer, &result)
        });
        if votes.iter().filter(|vote| vote.result == result).count() + 1 >= MATCH_QUORUM {
            votes.retain(|vote| vote.result != result);
            return Some(result);
        }
        if votes.iter().filter(|vote| vote.peer == peer).count() >= MAX_VOTES_PER_PEER {
            votes.remove(votes.iter().position(|vote| vote.peer == peer)?);
        }
        votes.push(Vote {
            peer,
            received_at,
            result,
        });
        None
    }
}
