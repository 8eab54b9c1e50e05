//! The links of one replica to all others.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use vumara_protocol::{Priority, PublicKey, REPLICA_COUNT, ReplicaId, ReplicaMask};

use crate::Event;
use crate::budget::{Budget, DATAGRAM_NS};
use crate::credentials::challenge::{ChallengeSecret, parse_proof};
use crate::credentials::{PeerKeys, parse_dial_id};
use crate::peer::Peer;
use crate::{Credentials, Datagram, LinkStatus, Network};

/// After this much work for the listener, the caller and the peers get their turn.
const MAX_LISTENER_WORK_PER_CALL_NS: i64 = 500_000;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Call [`Self::receive_events`] and then [`Self::flush_links`] after [`Self::mark_readable`], and
/// at [`Self::get_deadline`].
pub struct Transport<N: Network> {
    network: N,
    credentials: Credentials,
    /// Each replica starts at its successor, so that no peer is always served last.
    pub(crate) peers: Vec<Peer<N::Socket>>,
    is_listener_readable: bool,
    /// Shared by all senders that have no connection.
    listener_budget: Budget,
    challenge_secret: ChallengeSecret,
    next_warning_at: Instant,
    buffer: Vec<u8>,
}

impl<N: Network> Transport<N> {
    /// Creates the links, which refuse messages above `max_message_bytes`.
    pub fn new(
        now: Instant,
        network: N,
        credentials: &Credentials,
        dial_addresses: [SocketAddr; REPLICA_COUNT],
        max_message_bytes: usize,
    ) -> Result<Self> {
        let own_id = credentials.replica;
        let create_peer = |id: ReplicaId| {
            let (keys, address) = (PeerKeys::new(credentials, id)?, dial_addresses[id.index()]);
            Ok(Peer::new(now, own_id, id, keys, address, max_message_bytes))
        };
        let ids = ReplicaId::all().cycle().skip(own_id.index() + 1);
        Ok(Self {
            network,
            credentials: credentials.clone(),
            peers: ids
                .take(REPLICA_COUNT - 1)
                .map(create_peer)
                .collect::<Result<_>>()?,
            is_listener_readable: true,
            listener_budget: Budget::new(now),
            challenge_secret: ChallengeSecret::generate(),
            next_warning_at: now,
            buffer: Vec::new(),
        })
    }

    /// Takes a peer's key and dial address. If either is new, its connections end.
    pub fn set_peer(
        &mut self,
        id: ReplicaId,
        public_key: PublicKey,
        address: SocketAddr,
    ) -> Result<()> {
        self.credentials.public_keys[id.index()] = public_key;
        let keys = PeerKeys::new(&self.credentials, id)?;
        if let Some(peer) = self.find_peer(id) {
            peer.pending_keys = None;
            peer.set_identity(keys, address);
        }
        Ok(())
    }

    /// Also accepts a peer's dials with `public_key`, until the next [`Self::set_peer`] for it.
    pub fn set_pending_key(&mut self, id: ReplicaId, public_key: PublicKey) -> Result<()> {
        let mut credentials = self.credentials.clone();
        credentials.public_keys[id.index()] = public_key;
        if let Some(peer) = self.find_peer(id) {
            peer.pending_keys = Some(PeerKeys::new(&credentials, id)?);
        }
        Ok(())
    }

    /// Changes the limit for messages that have not started to arrive.
    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        (self.peers.iter_mut()).for_each(|peer| peer.set_max_message_bytes(max_message_bytes));
    }

    fn find_peer(&mut self, id: ReplicaId) -> Option<&mut Peer<N::Socket>> {
        self.peers.iter_mut().find(|peer| peer.id == id)
    }

    /// Records that a socket of `peer`, or the listener if it is `None`, has new datagrams.
    pub fn mark_readable(&mut self, peer: Option<ReplicaId>) {
        match peer.and_then(|id| self.find_peer(id)) {
            Some(peer) => peer.mark_readable(),
            None => self.is_listener_readable = true,
        }
    }

    /// Reads the sockets. For a message, `handle_event` returns the work to charge to its sender
    /// beyond that of an ordinary message of its size.
    pub fn receive_events(
        &mut self,
        now: Instant,
        mut handle_event: impl FnMut(Event<'_>) -> Duration,
    ) {
        for peer in &mut self.peers {
            peer.receive_events(now, &mut self.network, &mut handle_event);
        }
        if self.is_listener_readable {
            self.accept_connections(now);
        }
    }

    fn accept_connections(&mut self, now: Instant) {
        let budget = &mut self.listener_budget;
        budget.refill_balance(now);
        let min_balance_ns = (budget.get_balance_ns() - MAX_LISTENER_WORK_PER_CALL_NS).max(0);
        let mut dials = Vec::new();
        while self.is_listener_readable && budget.get_balance_ns() > min_balance_ns {
            self.is_listener_readable = self.network.receive_datagrams(None, |datagram| {
                budget.charge_work(DATAGRAM_NS + datagram.bytes.len() as u64 / 4);
                let source = datagram.source;
                if let Some((dialer, mac)) = parse_proof(datagram.bytes)
                    && let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == dialer)
                    && peer.iter_keys().any(|keys| (self.challenge_secret).verify_proof(source, &keys.dial_key, &mac))
                {
                    peer.accepted.proven_source = Some(source);
                }
                let Some((dialer, id)) = parse_dial_id(datagram.bytes) else {
                    return;
                };
                let peer = self.peers.iter().find(|peer| peer.id == dialer);
                if peer.is_some_and(|peer| peer.iter_keys().any(|keys| keys.verify_dial_id(&id))) {
                    dials.push((dialer, id, source, datagram.local_ip, datagram.bytes.to_vec()));
                } else if now >= self.next_warning_at {
                    self.next_warning_at = now + WARNING_INTERVAL;
                    tracing::warn!(
                        %source, claimed_peer = %dialer,
                        "refused a peer with another key, cluster_id, epoch or peer protocol version"
                    );
                }
            });
        }
        // After a pause of this process many dials wait, of which only the last can be current.
        for (dialer, id, source, local_ip, bytes) in dials.into_iter().rev() {
            // A second socket for one remote address would take the datagrams of the first.
            if !self.peers.iter().any(|peer| peer.has_remote(source))
                && let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == dialer)
            {
                let first = Datagram {
                    arrived_at: None,
                    source,
                    local_ip,
                    bytes: &bytes,
                };
                if peer.accept_connection(now, &mut self.network, id, first) {
                    let challenge = self.challenge_secret.create_challenge(source);
                    self.network.send_reply(first, &challenge);
                    self.listener_budget.charge_work(2 * DATAGRAM_NS);
                }
            }
        }
    }

    /// Charges `peer` for work that its messages have caused, such as failed verifications.
    pub fn charge_peer(&mut self, peer: ReplicaId, work: Duration) {
        if let Some(peer) = self.find_peer(peer) {
            peer.budget.charge_work(work.as_nanos() as u64);
        }
    }

    /// Queues `message` for those of `recipients` that have a connection.
    pub fn send_message(
        &mut self,
        now: Instant,
        recipients: ReplicaMask,
        priority: Priority,
        message: &Bytes,
    ) {
        for peer in (self.peers.iter_mut()).filter(|peer| recipients.contains(peer.id)) {
            if let Some(session) = &mut peer.active {
                session.link.queue_message(now, priority, message.clone());
            }
        }
    }

    /// Sends what congestion control allows, and returns the number of bytes.
    pub fn flush_links(&mut self, now: Instant) -> usize {
        (self.peers.iter_mut())
            .map(|peer| peer.flush_connections(now, &mut self.network, &mut self.buffer))
            .sum()
    }

    /// Returns when the next timer expires, which may be in the past.
    pub fn get_deadline(&self) -> Instant {
        (self.peers.iter().filter_map(Peer::get_deadline))
            .chain((self.is_listener_readable).then(|| self.listener_budget.get_resume_time()))
            .min()
            .expect("a peer has a connection or a time to dial")
    }

    /// Returns the state of the link to `peer`, or `None` if it is down.
    pub fn get_link_status(&self, peer: ReplicaId) -> Option<LinkStatus> {
        let peer = self.peers.iter().find(|candidate| candidate.id == peer)?;
        peer.active.as_ref()?.link.get_status()
    }
}
