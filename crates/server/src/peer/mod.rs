//! The links to the other replicas, as the ordering thread uses them.

mod allowance;
mod compression;
mod connections;
mod connector;
mod fragments;
mod lanes;
mod link;
mod penalty;
mod probation;
mod receiver;
#[cfg(test)]
mod tests;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpListener;
use mio::{Interest, Poll, Registry, Token, Waker};
use vumara_consensus::message::Message;
use vumara_consensus::{Micros, NodeStatus};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

use self::allowance::select_reference_rate;
use self::compression::compress_frame;
use self::connections::Peer;
use self::connector::{Connector, Established};
use self::lanes::Lanes;
use self::link::Link;
use self::probation::Probation;
pub(crate) use self::tls::TlsContext;
use crate::metrics::Metrics;
use crate::timer::WAKER_TOKEN;

/// The longest time without sending on a link, and between two calls of `receive_events`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// A link that has been silent for this long may be replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// A link or standby that has been silent for this long is closed.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// From this round trip on, large messages are compressed and striped over lanes. Below it, TCP
/// repairs a loss quickly, and both would only cost CPU time.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(5);
/// Smaller messages fit in 2 packets.
const MIN_LARGE_MESSAGE_BYTES: usize = 2_500;
/// The authenticated connections that may wait for the ordering thread.
const MAX_ESTABLISHED_COUNT: usize = 64;
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkLimits {
    max_frame_bytes: usize,
    max_queue_bytes: usize,
    bytes_per_period: usize,
}

impl LinkLimits {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self {
            max_frame_bytes,
            max_queue_bytes: 2 * max_frame_bytes,
            bytes_per_period: (max_frame_bytes / 8).max(READ_BUFFER_BYTES),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LinkEvent {
    Up(ReplicaId),
    Down(ReplicaId),
    Message(ReplicaId, Message),
}

pub(crate) struct PeerLinks {
    replica: ReplicaId,
    peers: [Peer; REPLICA_COUNT],
    limits: LinkLimits,
    registry: Registry,
    established: Receiver<Established>,
    dial_mask: Arc<AtomicU8>,
    connector_waker: Waker,
    /// Events that have not been passed to `receive_events`' caller yet.
    events: Vec<LinkEvent>,
    read_buffer: Vec<u8>,
    encode_buffer: Vec<u8>,
    round_trip: Duration,
    /// Otherwise a peer over its allowance is only throttled. See [`penalty::is_steady`].
    is_steady: bool,
    metrics: Arc<Metrics>,
}

/// What [`PeerLinks::new`] needs to make connections.
pub(crate) struct PeerEndpoint {
    pub replica: ReplicaId,
    pub listener: TcpListener,
    pub tls: TlsContext,
    pub dial_addresses: [SocketAddr; REPLICA_COUNT],
    pub limits: LinkLimits,
}

impl PeerLinks {
    /// Returns the links, whose tokens in `registry` are the replica indexes, and the connector
    /// that the caller must run on another thread.
    pub fn new(
        endpoint: PeerEndpoint,
        registry: &Registry,
        waker: Arc<Waker>,
        metrics: Arc<Metrics>,
    ) -> io::Result<(Self, Connector)> {
        let PeerEndpoint {
            replica,
            listener,
            tls,
            dial_addresses,
            limits,
        } = endpoint;
        let (sender, established) = mpsc::sync_channel(MAX_ESTABLISHED_COUNT);
        let poll = Poll::new()?;
        let now = Instant::now();
        let links = Self {
            replica,
            peers: std::array::from_fn(|_| Peer::new(limits, now)),
            limits,
            registry: registry.try_clone()?,
            established,
            dial_mask: Arc::default(),
            connector_waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            events: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            encode_buffer: Vec::new(),
            round_trip: Duration::ZERO,
            is_steady: false,
            metrics,
        };
        let dial_mask = Arc::clone(&links.dial_mask);
        Ok((
            links,
            Connector {
                poll,
                listener,
                tls,
                dial_addresses,
                dial_mask,
                established: sender,
                ordering_waker: waker,
            },
        ))
    }

    pub fn record_event(&mut self, event: &Event) {
        let (peer_index, lane) = lanes::parse_token(event.token());
        self.peers[peer_index].record_event(lane, event);
    }

    /// Reads all ready links within their budgets, replaces silent ones, and moves what happened
    /// to `events`.
    pub fn receive_events(&mut self, now: Instant, events: &mut Vec<LinkEvent>) -> io::Result<()> {
        // Links are serviced first, so that a standby that was answered is promoted, not replaced.
        let mut dial_mask = self.service_links(now);
        let connections: Vec<_> = self
            .established
            .try_iter()
            .take(MAX_ESTABLISHED_COUNT)
            .collect();
        let has_connections = !connections.is_empty();
        for connection in connections {
            self.add_connection(connection, now)?;
        }
        if has_connections {
            dial_mask = self.service_links(now);
        }
        // Heartbeats must not wait for the rest of a long loop iteration.
        self.flush_links();
        if self.dial_mask.swap(dial_mask.0, Ordering::Relaxed) != dial_mask.0 {
            self.connector_waker.wake()?;
        }
        events.append(&mut self.events);
        Ok(())
    }

    fn add_connection(&mut self, connection: Established, now: Instant) -> io::Result<()> {
        let Established {
            peer: replica,
            mut stream,
            tls,
        } = connection;
        if !self.peers[replica.index()].allows_connection(now, self.is_steady) {
            return Ok(());
        }
        let interest = Interest::READABLE | Interest::WRITABLE;
        (self.registry).register(&mut stream, Token(replica.index()), interest)?;
        let mut link = Link::new(stream, tls, self.limits, now);
        if (self.peers[replica.index()].penalty).is_active(now, self.is_steady) {
            let rates = (self.peers.each_ref()).map(|peer| peer.receiver.get_rates().0);
            let probation = Probation::new(link, self.round_trip, select_reference_rate(rates));
            let peer = &mut self.peers[replica.index()];
            (peer.standby, peer.probation) = (None, Some(probation));
        } else if let Some(index) = self.find_lane_to_dial(replica, now) {
            Lanes::announce_lane(&mut link, index);
            self.add_lane(replica, index, link);
        } else {
            self.peers[replica.index()].standby = Some(link);
        }
        Ok(())
    }

    /// Returns the peers to dial.
    fn service_links(&mut self, now: Instant) -> ReplicaMask {
        let service_link = |&replica: &ReplicaId| {
            self.advance_probation(replica, now);
            // The standby is read first, because a heartbeat is written to it last.
            let is_standby_heard =
                self.peers[replica.index()].read_standby(&mut self.read_buffer, now);
            self.receive_messages(replica, now);
            self.maintain_lanes(replica, now);
            self.maintain_link(replica, is_standby_heard, now)
                || self.find_lane_to_dial(replica, now).is_some()
        };
        ReplicaId::all().filter(service_link).collect()
    }

    fn advance_probation(&mut self, replica: ReplicaId, now: Instant) {
        let peer = &mut self.peers[replica.index()];
        let Some(mut probation) = peer.probation.take() else {
            return;
        };
        let is_waived = !peer.penalty.is_active(now, self.is_steady);
        match probation.observe_peer(&mut self.read_buffer, now, is_waived) {
            Ok(false) => peer.probation = Some(probation),
            Ok(true) => self.activate_link(replica, probation.link, now),
            Err(error) => {
                tracing::debug!(peer = %replica, %error, "a penalized peer failed its probation");
                peer.penalty.delay_probation(now);
            }
        }
    }

    fn receive_messages(&mut self, replica: ReplicaId, now: Instant) {
        if now >= self.peers[replica.index()].receiver.budget_end {
            let rates = (self.peers.each_ref()).map(|peer| peer.receiver.get_rates());
            let peer = &mut self.peers[replica.index()];
            if !peer.receiver.renew_budget(now, rates) && self.is_steady && peer.active.is_some() {
                return self.penalize_peer(replica, "the peer sends far more than the others");
            }
        }
        let deliver = |message| self.events.push(LinkEvent::Message(replica, message));
        match self.peers[replica.index()].receive_messages(&mut self.read_buffer, now, deliver) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.penalize_peer(replica, &error.to_string())
            }
            Err(error) => self.close_link(replica, &error.to_string()),
        }
    }

    fn find_lane_to_dial(&self, replica: ReplicaId, now: Instant) -> Option<usize> {
        let peer = &self.peers[replica.index()];
        let is_needed = self.is_distant() && self.replica < replica && peer.is_live(now);
        is_needed.then(|| peer.lanes.find_vacant_index()).flatten()
    }

    fn add_lane(&mut self, replica: ReplicaId, index: usize, link: Link) {
        let lanes = &mut self.peers[replica.index()].lanes;
        if let Err(error) = lanes.add_lane((replica, index), link, &self.registry, self.limits) {
            tracing::warn!(peer = %replica, %error, "cannot add a lane");
        }
    }

    /// An accepted connection is a standby until its first frame says that it is a lane.
    fn maintain_lanes(&mut self, replica: ReplicaId, now: Instant) {
        let peer = &mut self.peers[replica.index()];
        peer.lanes.maintain_lanes(now);
        if let Some(index) = peer.standby.as_mut().and_then(lanes::take_announcement)
            && let Some(link) = peer.standby.take()
            && peer.active.is_some()
        {
            self.add_lane(replica, index, link);
        }
    }

    fn activate_link(&mut self, replica: ReplicaId, mut link: Link, now: Instant) {
        self.close_link(replica, "replaced by a new connection");
        link.queue_frame(&[]);
        link.last_received = now;
        let peer = &mut self.peers[replica.index()];
        peer.active = Some(link);
        peer.penalty.lift();
        (peer.receiver).record_new_link(now, peer.penalty.is_recent(now));
        self.events.push(LinkEvent::Up(replica));
        self.metrics.peer_connection_count.inc();
        tracing::info!(peer = %replica, "peer link is up");
    }

    /// Promotes or closes the connections of `replica`, and returns whether to dial it.
    fn maintain_link(&mut self, replica: ReplicaId, is_standby_heard: bool, now: Instant) -> bool {
        let is_dialer = self.replica < replica;
        let peer = &mut self.peers[replica.index()];
        let is_promoted = is_standby_heard && (is_dialer || !peer.is_live(now));
        if is_promoted && let Some(link) = peer.standby.take() {
            self.activate_link(replica, link, now);
            self.receive_messages(replica, now);
        }
        if self.peers[replica.index()].is_link_expired(now) {
            self.close_link(replica, "the peer is silent");
        }
        let peer = &mut self.peers[replica.index()];
        peer.probe_links(now, is_dialer) && peer.allows_connection(now, self.is_steady)
    }

    /// Returns the time by which `receive_events` must be called again.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let budget_ends = self
            .peers
            .iter()
            .filter(|peer| peer.receiver.is_throttled())
            .map(|peer| peer.receiver.budget_end);
        budget_ends.fold(
            if self.events.is_empty() {
                now + HEARTBEAT_INTERVAL
            } else {
                now
            },
            Instant::min,
        )
    }

    /// Takes the round trip between replicas, which decides how large messages are sent.
    pub fn set_round_trip(&mut self, round_trip: Micros) {
        self.round_trip = Duration::from_micros(round_trip);
    }

    fn is_distant(&self) -> bool {
        self.round_trip >= MIN_DISTANT_ROUND_TRIP
    }

    /// Takes the replica's state, which decides whether a flooding peer is disconnected.
    pub fn record_status(&mut self, status: &NodeStatus) {
        // Without the links for a quorum, waiting until finalization stalls would only add to the outage.
        let link_count = self
            .peers
            .iter()
            .filter(|peer| peer.active.is_some())
            .count();
        self.is_steady = link_count + 1 >= AGREEMENT_QUORUM && penalty::is_steady(status);
    }

    pub fn send_message(&mut self, recipients: ReplicaMask, message: &Message) {
        self.encode_buffer.clear();
        borsh::to_writer(&mut self.encode_buffer, message).expect("writing to a Vec cannot fail");
        // A peer chooses how many responses it gets, so they must not cost compression or lanes.
        let is_large = self.is_distant()
            && matches!(message, Message::Set(_))
            && self.encode_buffer.len() >= MIN_LARGE_MESSAGE_BYTES;
        let compressed = is_large
            .then(|| compress_frame(&self.encode_buffer))
            .flatten();
        let frame = compressed.as_ref().unwrap_or(&self.encode_buffer);
        for replica in recipients.iter() {
            let peer = &mut self.peers[replica.index()];
            if let Some(link) = &mut peer.active
                && !(is_large && peer.lanes.queue_frame(frame, Instant::now()))
            {
                link.queue_frame(frame);
            }
        }
    }

    pub fn send_bytes(&mut self, recipients: ReplicaMask, bytes: &[u8]) {
        for replica in recipients.iter() {
            if let Some(link) = &mut self.peers[replica.index()].active {
                link.queue_bytes(bytes);
            }
        }
    }

    /// Hands the queued frames to the network, with one write per peer.
    pub fn flush_links(&mut self) {
        let now = Instant::now();
        // Each replica starts at its successor, so that no peer is always served last.
        for replica in ReplicaId::all()
            .cycle()
            .skip(self.replica.index() + 1)
            .take(REPLICA_COUNT - 1)
        {
            match self.peers[replica.index()]
                .active
                .as_mut()
                .map_or(Ok(0), |link| link.flush_frames(now))
            {
                Ok(0) => {}
                Ok(byte_count) => drop(self.metrics.peer_sent_bytes.inc_by(byte_count as u64)),
                Err(error) => self.close_link(replica, &error.to_string()),
            }
            let peer = &mut self.peers[replica.index()];
            (peer.standby).take_if(|standby| standby.flush_frames(now).is_err());
            let byte_count = peer.lanes.flush_lanes(now);
            if byte_count > 0 {
                self.metrics.peer_sent_bytes.inc_by(byte_count as u64);
            }
        }
    }

    /// Disconnects a peer that violated the protocol or floods its link, and imposes a penalty.
    pub fn penalize_peer(&mut self, replica: ReplicaId, reason: &str) {
        self.close_link(replica, reason);
        self.metrics.peer_penalty_count.inc();
        let peer = &mut self.peers[replica.index()];
        (peer.standby, peer.probation) = (None, None);
        peer.penalty.impose(Instant::now());
    }

    fn close_link(&mut self, replica: ReplicaId, reason: &str) {
        let peer = &mut self.peers[replica.index()];
        if peer.active.take().is_some() {
            peer.lanes = Lanes::default();
            peer.receiver.discard_fragments();
            self.events.push(LinkEvent::Down(replica));
            tracing::warn!(peer = %replica, reason, "peer link is down");
        }
    }
}
