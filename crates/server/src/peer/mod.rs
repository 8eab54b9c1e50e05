//! The links to the other replicas, as the ordering thread uses them.

#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::Registry;
use mio::event::Event as SocketEvent;
use vumara_config::ClusterConfig;
use vumara_consensus::message::{Message, PEER_PROTOCOL_VERSION};
use vumara_protocol::{Priority, PublicKey, REPLICA_COUNT, ReplicaId, ReplicaMask};
use vumara_transport::{Credentials, Event, LinkStatus, Transport, UdpNetwork};

use crate::metrics::Metrics;

/// A correct response to a peer has under half as many batches.
const MAX_BATCHES_PER_MESSAGE: u32 = 4_096;
/// Decoding a batch hashes it.
const WORK_PER_BATCH: Duration = Duration::from_micros(1);
/// Ordering compares a statement with the others of its tick, which takes 1 µs when that is full.
const WORK_PER_STATEMENT: Duration = Duration::from_micros(2);
/// Each message about a tick causes a step of that tick.
const WORK_PER_TICK_STEP: Duration = Duration::from_micros(12);
/// The charge for a violation of the protocol. It stops the peer's link for 8 times as long.
const VIOLATION_WORK: Duration = Duration::from_millis(4);

#[derive(Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly every event is a message")]
pub(crate) enum LinkEvent {
    Up(ReplicaId),
    Down(ReplicaId),
    Message(ReplicaId, Message),
}

/// A change of the cluster, which any thread can send to the links.
#[derive(Clone, Copy, Debug)]
pub enum LinkUpdate {
    /// A peer's key and dial address. If either is new, its link is replaced.
    Peer(ReplicaId, PublicKey, SocketAddr),
    /// The key of an unpublished link, with which a peer may dial until its next [`Self::Peer`].
    PendingKey(ReplicaId, PublicKey),
    /// The length limit of a message.
    MaxMessageBytes(usize),
}

/// What [`PeerLinks::new`] needs to make connections.
pub(crate) struct PeerEndpoint<'a> {
    pub cluster: &'a ClusterConfig,
    pub replica: ReplicaId,
    /// Replicas before and after an upgrade do not connect, even if their programs could.
    pub upgrade_number: u32,
    pub signing_seed: [u8; 32],
    pub listen_address: SocketAddr,
    pub dial_addresses: [SocketAddr; REPLICA_COUNT],
    pub max_message_bytes: usize,
}

/// The messages between this replica and its peers.
pub struct PeerLinks {
    transport: Transport<UdpNetwork>,
    updates: (Sender<LinkUpdate>, Receiver<LinkUpdate>),
    metrics: Arc<Metrics>,
}

impl PeerLinks {
    /// Starts to listen. The sockets use the tokens from 0 to `REPLICA_COUNT` in `registry`.
    pub(crate) fn new(
        endpoint: PeerEndpoint<'_>,
        registry: &Registry,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        let PeerEndpoint {
            cluster,
            listen_address,
            ..
        } = endpoint;
        let mut network = UdpNetwork::bind(listen_address, registry)
            .with_context(|| format!("cannot listen on peer address {listen_address}"))?;
        let is_rerouted = |peer: &ReplicaId| {
            endpoint.dial_addresses[peer.index()] != cluster.get_replica(*peer).addresses.peer
        };
        network.set_rerouted_peers(ReplicaId::all().filter(is_rerouted).collect());
        let credentials = Credentials {
            replica: endpoint.replica,
            signing_seed: endpoint.signing_seed,
            public_keys: cluster.get_public_keys(),
            protocol: format!(
                "vumara/{PEER_PROTOCOL_VERSION}/{}/{}/{}",
                cluster.cluster_id, cluster.epoch, endpoint.upgrade_number
            ),
        };
        let (addresses, max_bytes) = (endpoint.dial_addresses, endpoint.max_message_bytes);
        Ok(Self {
            transport: Transport::new(Instant::now(), network, &credentials, addresses, max_bytes)?,
            updates: mpsc::channel(),
            metrics,
        })
    }

    /// Returns a handle whose updates take effect within 40 ms.
    pub fn get_update_sender(&self) -> Sender<LinkUpdate> {
        self.updates.0.clone()
    }

    pub(crate) fn record_event(&mut self, event: &SocketEvent) {
        (self.transport).mark_readable(UdpNetwork::find_peer(event.token()));
    }

    /// Reads the links within their budgets, and appends what happened to `events`.
    pub(crate) fn receive_events(
        &mut self,
        now: Instant,
        events: &mut Vec<LinkEvent>,
    ) -> Result<()> {
        for update in self.updates.1.try_iter() {
            match update {
                LinkUpdate::Peer(peer, key, address) => {
                    self.transport.set_peer(peer, key, address)?
                }
                LinkUpdate::PendingKey(peer, key) => self.transport.set_pending_key(peer, key)?,
                LinkUpdate::MaxMessageBytes(limit) => self.transport.set_max_message_bytes(limit),
            }
        }
        self.transport.receive_events(now, |event| {
            let mut work = Duration::ZERO;
            match event {
                Event::Up(peer) => {
                    self.metrics.peer_connection_count.inc();
                    tracing::info!(%peer, "peer link is up");
                    events.push(LinkEvent::Up(peer));
                }
                Event::Down(peer) => {
                    tracing::warn!(%peer, "peer link is down");
                    events.push(LinkEvent::Down(peer));
                }
                Event::Message(peer, bytes) => match decode_message(bytes) {
                    Ok(message) => {
                        work = WORK_PER_BATCH * Message::count_encoded_batches(bytes);
                        work += match &message {
                            Message::Statements(statements) => {
                                WORK_PER_TICK_STEP.max(WORK_PER_STATEMENT * statements.len() as u32)
                            }
                            Message::Proposal { .. } => WORK_PER_TICK_STEP,
                            _ => Duration::ZERO,
                        };
                        events.push(LinkEvent::Message(peer, message));
                    }
                    Err(error) => work = record_violation(&self.metrics, peer, &error.to_string()),
                },
            }
            work
        });
        Ok(())
    }

    /// Returns the time by which `receive_events` and `flush_links` must be called again.
    pub(crate) fn get_deadline(&self, now: Instant) -> Instant {
        self.transport.get_deadline().max(now)
    }

    /// Returns how fast the link to `peer` can send, or `None` if it is down.
    pub fn get_link_status(&self, peer: ReplicaId) -> Option<LinkStatus> {
        self.transport.get_link_status(peer)
    }

    /// Returns how much longer a set to `peer` takes than on an idle link, or `None` if it is down.
    pub fn get_queue_delay(&self, peer: ReplicaId) -> Option<Duration> {
        Some(self.get_link_status(peer)?.queue_delay)
    }

    pub(crate) fn send_message(&mut self, recipients: ReplicaMask, message: &Message) {
        let bytes = borsh::to_vec(message).expect("writing to a Vec cannot fail");
        (self.transport).send_message(
            Instant::now(),
            recipients,
            message.get_priority(),
            &bytes.into(),
        );
    }

    pub(crate) fn send_bytes(&mut self, recipients: ReplicaMask, bytes: &[u8]) {
        (self.transport).send_message(
            Instant::now(),
            recipients,
            Priority::Set,
            &bytes.to_vec().into(),
        );
    }

    /// Hands the queued messages to the network, as far as congestion control allows.
    pub(crate) fn flush_links(&mut self) {
        let byte_count = self.transport.flush_links(Instant::now());
        self.metrics.peer_sent_bytes.inc_by(byte_count as u64);
    }

    /// Charges `peer` for work that its messages caused beyond decoding, such as verifications.
    pub fn charge_peer(&mut self, peer: ReplicaId, work: Duration) {
        self.transport.charge_peer(peer, work);
    }

    /// Charges `peer` for a violation of the protocol.
    pub(crate) fn penalize_peer(&mut self, peer: ReplicaId, reason: &str) {
        self.charge_peer(peer, record_violation(&self.metrics, peer, reason));
    }
}

fn decode_message(bytes: &[u8]) -> Result<Message> {
    let batch_count = Message::count_encoded_batches(bytes);
    anyhow::ensure!(
        batch_count <= MAX_BATCHES_PER_MESSAGE,
        "batch_count={batch_count} exceeds {MAX_BATCHES_PER_MESSAGE}"
    );
    Ok(borsh::from_slice(bytes)?)
}

/// Returns the work to charge.
fn record_violation(metrics: &Metrics, peer: ReplicaId, reason: &str) -> Duration {
    let violation_count = metrics.peer_penalty_count.inc() + 1;
    if violation_count.is_power_of_two() {
        tracing::warn!(%peer, reason, violation_count, "a peer violates the protocol");
    }
    VIOLATION_WORK
}
