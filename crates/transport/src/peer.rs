//! One peer's connections: which one carries the link, and when to dial another.
//!
//! Both replicas of a pair dial whenever their link is down, so a restarted replica waits for
//! nobody's timer. A connection ends only if a newer one replaces it, or if QUIC ends it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vumara_protocol::ReplicaId;

use crate::budget::Budget;
use crate::connection::Connection;
use crate::credentials::{DialId, PeerKeys};
use crate::handshakes::{AcceptedDials, Established, advance_handshake};
use crate::link::{Link, MIN_FRAME_BYTES};
use crate::{Datagram, Network};

/// What [`crate::Transport::receive_events`] reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// The peer can be reached. Earlier messages to it may have been lost.
    Up(ReplicaId),
    /// The peer does not respond, or its connection is being replaced.
    Down(ReplicaId),
    /// A whole message. None is delivered twice.
    Message(ReplicaId, &'a [u8]),
}

const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// After this much work for one peer, the caller and the other peers get their turn.
const MAX_WORK_PER_CALL_NS: i64 = 500_000;

pub(crate) struct Session<S> {
    pub connection: Connection<S>,
    pub link: Link,
    /// When the handshake completed.
    established_at: Instant,
}

pub(crate) struct Peer<S> {
    own_id: ReplicaId,
    pub id: ReplicaId,
    pub keys: PeerKeys,
    /// For a key that is about to replace the peer's. They only accept dials.
    pub pending_keys: Option<PeerKeys>,
    address: SocketAddr,
    max_message_bytes: usize,
    pub budget: Budget,
    pub active: Option<Session<S>>,
    /// The connections whose handshake is incomplete.
    pub accepted: AcceptedDials<S>,
    dialed: Option<Connection<S>>,
    next_dial_at: Instant,
    /// What the caller was last told.
    is_up: bool,
}

fn log_failure(peer: ReplicaId, error: &anyhow::Error) {
    tracing::debug!(%peer, %error, "cannot start a handshake");
}

impl<S> Peer<S> {
    pub fn new(
        now: Instant,
        own_id: ReplicaId,
        id: ReplicaId,
        keys: PeerKeys,
        address: SocketAddr,
        max_message_bytes: usize,
    ) -> Self {
        Self {
            own_id,
            id,
            keys,
            pending_keys: None,
            address,
            max_message_bytes,
            budget: Budget::new(now),
            active: None,
            accepted: AcceptedDials::new(),
            dialed: None,
            next_dial_at: now,
            is_up: false,
        }
    }

    fn iter_connections(&self) -> impl Iterator<Item = &Connection<S>> {
        let active = self.active.iter().map(|session| &session.connection);
        active
            .chain(self.accepted.iter_connections())
            .chain(&self.dialed)
    }

    fn iter_connections_mut(&mut self) -> impl Iterator<Item = &mut Connection<S>> {
        let active = self
            .active
            .iter_mut()
            .map(|session| &mut session.connection);
        active
            .chain(self.accepted.iter_connections_mut())
            .chain(&mut self.dialed)
    }

    pub fn has_remote(&self, remote: SocketAddr) -> bool {
        (self.iter_connections()).any(|connection| connection.quic.remote_address() == remote)
    }

    pub fn mark_readable(&mut self) {
        (self.iter_connections_mut()).for_each(|connection| connection.is_readable = true);
    }

    pub fn set_identity(&mut self, keys: PeerKeys, address: SocketAddr) {
        if (keys.dial_key, address) != (self.keys.dial_key, self.address) {
            (self.active, self.accepted, self.dialed) = (None, AcceptedDials::new(), None);
            (self.keys, self.address) = (keys, address);
        }
    }

    /// Iterates over the keys with which the peer may dial.
    pub fn iter_keys(&self) -> impl Iterator<Item = &PeerKeys> {
        std::iter::once(&self.keys).chain(&self.pending_keys)
    }

    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.max_message_bytes = max_message_bytes;
        if let Some(session) = &mut self.active {
            session.link.max_message_bytes = max_message_bytes;
        }
    }

    /// Returns whether the dialer must first answer a challenge.
    pub fn accept_connection(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        id: DialId,
        first: Datagram<'_>,
    ) -> bool {
        let pending_keys = (self.pending_keys.as_ref()).filter(|keys| keys.verify_dial_id(&id));
        let keys = pending_keys.unwrap_or(&self.keys);
        (self.accepted).add_dial(now, (first.source, id), &mut self.budget, || {
            let result = (network.accept_peer(self.id, first.source, first.local_ip))
                .map_err(Into::into)
                .and_then(|socket| Connection::accept(now, socket, keys, first));
            result.inspect_err(|error| log_failure(self.id, error)).ok()
        })
    }

    /// Reads the sockets as far as the budget allows. The kernel drops what then overflows them.
    pub fn receive_events(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        handle_event: &mut impl FnMut(Event<'_>) -> Duration,
    ) {
        // A busy caller calls less often, and must not read less per second for that.
        let max_work_ns = self.budget.refill_balance(now).max(MAX_WORK_PER_CALL_NS);
        let min_balance_ns = (self.budget.get_balance_ns() - max_work_ns).max(0);
        if let Some(accepted) = (self.accepted).advance_handshakes(now, network, &mut self.budget)
            && !self.has_crossed_dial(&accepted.0)
        {
            self.start_session(now, accepted, handle_event);
        }
        let id = self.id;
        while let Some(Session {
            connection, link, ..
        }) = &mut self.active
            && connection.is_readable
            && self.budget.get_balance_ns() > min_balance_ns
        {
            connection.receive_frames(
                now,
                network,
                &mut self.budget,
                |frame, arrived_at, budget| {
                    link.handle_frame(now, arrived_at, &frame, budget, |bytes| {
                        handle_event(Event::Message(id, bytes))
                    });
                },
            );
        }
        if let Some(Err(error)) = self
            .active
            .as_mut()
            .map(|session| session.connection.check_state())
        {
            tracing::debug!(peer = %id, %error, "the connection has ended");
            self.active = None;
        }
        let is_up = (self.active.as_mut()).is_some_and(|session| session.link.check_liveness(now));
        self.report_state(is_up, handle_event);
        // This comes last, because a connection that has responded again ends the dial.
        if let Some(dialed) = advance_handshake(&mut self.dialed, now, network, &mut self.budget) {
            self.budget.charge_handshake();
            self.start_session(now, dialed, handle_event);
        }
    }

    fn report_state(&mut self, is_up: bool, handle_event: &mut impl FnMut(Event<'_>) -> Duration) {
        match (std::mem::replace(&mut self.is_up, is_up), is_up) {
            (false, true) => {
                self.dialed = None;
                handle_event(Event::Up(self.id));
            }
            (true, false) => drop(handle_event(Event::Down(self.id))),
            _ => {}
        }
    }

    fn start_session(
        &mut self,
        now: Instant,
        (connection, frames): Established<S>,
        handle_event: &mut impl FnMut(Event<'_>) -> Duration,
    ) {
        self.report_state(false, handle_event);
        self.report_state(true, handle_event);
        let mut link = Link::new(now, connection.quic.rtt(), self.max_message_bytes);
        for frame in frames {
            if !self.budget.is_overdrawn() {
                let deliver = |bytes: &[u8]| handle_event(Event::Message(self.id, bytes));
                link.handle_frame(now, now, &frame, &mut self.budget, deliver);
            }
        }
        self.active = Some(Session {
            connection,
            link,
            established_at: now,
        });
    }

    /// If both replicas complete their dial at once, both keep that of the lower index.
    fn has_crossed_dial(&self, accepted: &Connection<S>) -> bool {
        self.own_id < self.id
            && self.active.as_ref().is_some_and(|active| {
                active.connection.quic.side().is_client()
                    && accepted.started_at <= active.established_at + accepted.quic.rtt() / 2
            })
    }

    fn is_dial_needed(&self) -> bool {
        !self.is_up && self.dialed.is_none()
    }

    /// Dials if needed, and sends what is due. Returns the number of bytes sent.
    pub fn flush_connections(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        buffer: &mut Vec<u8>,
    ) -> usize {
        if self.is_dial_needed() && now >= self.next_dial_at {
            self.next_dial_at = now + MIN_REDIAL_INTERVAL;
            let result = (network.dial_peer(self.id, self.address))
                .map_err(Into::into)
                .and_then(|socket| {
                    Connection::dial(now, socket, &self.keys, self.own_id, self.address)
                });
            self.dialed = result.inspect_err(|error| log_failure(self.id, error)).ok();
        }
        if let Some(Session {
            connection, link, ..
        }) = &mut self.active
            && now >= link.get_deadline()
        {
            let mut datagrams = connection.quic.datagrams();
            let max_frame_bytes = datagrams.max_size().unwrap_or(0).max(MIN_FRAME_BYTES);
            link.poll_frames(now, max_frame_bytes, |frame| {
                connection.deadline = now;
                // A frame that the peer or a smaller MTU does not allow counts as lost.
                let _ = datagrams.send(frame, true);
            });
        }
        (self.iter_connections_mut())
            .filter(|connection| now >= connection.deadline)
            .map(|connection| connection.flush_packets(now, network, buffer))
            .sum()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let is_readable = (self.iter_connections()).any(|connection| connection.is_readable);
        let link = self.active.as_ref().map(|session| &session.link);
        (self
            .iter_connections()
            .map(|connection| connection.deadline))
        .chain(link.map(Link::get_deadline))
        .chain(is_readable.then(|| self.budget.get_resume_time()))
        .chain(self.is_dial_needed().then_some(self.next_dial_at))
        .min()
    }
}
