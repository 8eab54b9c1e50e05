//! The handshakes that one peer's dials have started.
//!
//! Anyone can replay a dial. So an *unproven* one takes one of a few slots, displaces nothing and
//! spends none of the peer's budget. When those are taken, the dialer is challenged to prove its
//! address, which costs it one more round trip.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::Network;
use crate::budget::Budget;
use crate::connection::Connection;
use crate::credentials::DialId;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A dial that crosses the peer's own is abandoned, and keeps its slot until the timeout.
const MAX_UNPROVEN_COUNT: usize = 4;
/// All that is read for an unproven dial: about 60 full datagrams.
const UNPROVEN_BUDGET_NS: i64 = 3_000_000;

/// A connection whose handshake is complete, and the frames that followed its last packet.
pub(crate) type Established<S> = (Connection<S>, Vec<Bytes>);

/// Reads the handshake in `slot`, and empties `slot` when that has ended.
pub(crate) fn advance_handshake<S>(
    slot: &mut Option<Connection<S>>,
    now: Instant,
    network: &mut impl Network<Socket = S>,
    budget: &mut Budget,
) -> Option<Established<S>> {
    let (connection, mut frames) = (slot.as_mut()?, Vec::new());
    if connection.is_readable && budget.get_balance_ns() > 0 {
        connection.receive_frames(now, network, budget, |frame, _, _| frames.push(frame));
    }
    if let Err(error) = connection.check_state() {
        let remote = connection.quic.remote_address();
        tracing::debug!(%remote, %error, "the handshake has failed");
        *slot = None;
    } else if connection.is_established() {
        return Some((slot.take()?, frames));
    }
    slot.take_if(|connection| now >= connection.started_at + HANDSHAKE_TIMEOUT);
    None
}

struct UnprovenDial<S> {
    /// `None` after a failure, which does not free the slot.
    connection: Option<Connection<S>>,
    budget: Budget,
    expires_at: Instant,
}

pub(crate) struct AcceptedDials<S> {
    proven: Option<Connection<S>>,
    unproven: Vec<UnprovenDial<S>>,
    /// The last dial that was accepted. A dialer repeats it until it has the reply.
    last_dial: Option<(SocketAddr, DialId)>,
    /// The address from which the peer has answered a challenge, until its dial follows.
    pub proven_source: Option<SocketAddr>,
}

impl<S> AcceptedDials<S> {
    pub fn new() -> Self {
        Self {
            proven: None,
            unproven: Vec::new(),
            last_dial: None,
            proven_source: None,
        }
    }

    /// Calls `accept` if the dial is new and has a slot. Returns whether it needs a challenge.
    pub fn add_dial(
        &mut self,
        now: Instant,
        dial: (SocketAddr, DialId),
        peer_budget: &mut Budget,
        accept: impl FnOnce() -> Option<Connection<S>>,
    ) -> bool {
        peer_budget.refill_balance(now);
        if self.last_dial == Some(dial) || peer_budget.is_overdrawn() {
            return false;
        }
        self.unproven.retain(|dial| now < dial.expires_at);
        if self.proven_source.take_if(|it| *it == dial.0).is_some() {
            peer_budget.charge_handshake();
            self.proven = accept();
        } else if self.unproven.len() < MAX_UNPROVEN_COUNT {
            self.unproven.push(UnprovenDial {
                connection: accept(),
                budget: Budget::with_balance(now, UNPROVEN_BUDGET_NS),
                expires_at: now + HANDSHAKE_TIMEOUT,
            });
        } else {
            return true;
        }
        self.last_dial = Some(dial);
        false
    }

    /// Reads the handshakes, and returns the newest that has completed.
    pub fn advance_handshakes(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        peer_budget: &mut Budget,
    ) -> Option<Established<S>> {
        self.iter_connections().next()?;
        let mut completed = Vec::new();
        self.unproven.retain_mut(|dial| {
            let established =
                advance_handshake(&mut dial.connection, now, network, &mut dial.budget);
            dial.connection
                .take_if(|_| dial.budget.get_balance_ns() <= 0);
            let is_incomplete = established.is_none();
            completed.extend(established.inspect(|_| peer_budget.charge_handshake()));
            is_incomplete
        });
        completed.extend(advance_handshake(
            &mut self.proven,
            now,
            network,
            peer_budget,
        ));
        (completed.into_iter()).max_by_key(|(connection, _)| connection.started_at)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = &Connection<S>> {
        (self.unproven.iter().flat_map(|dial| &dial.connection)).chain(&self.proven)
    }

    pub fn iter_connections_mut(&mut self) -> impl Iterator<Item = &mut Connection<S>> {
        (self.unproven.iter_mut().flat_map(|it| &mut it.connection)).chain(&mut self.proven)
    }
}
