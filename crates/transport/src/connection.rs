//! One QUIC connection and its socket, used only for unreliable datagrams.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::{Bytes, BytesMut};
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{
    AckFrequencyConfig, DatagramEvent, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    TransportConfig, VarInt,
};
use vumara_protocol::ReplicaId;

use crate::budget::{Budget, CONTROL_BYTE_NS, DATAGRAM_NS, FRAME_BYTE_NS};
use crate::credentials::PeerKeys;
use crate::credentials::challenge::create_proof;
use crate::{ConnectionTag, Datagram, Network};

/// An unanswered first datagram is repeated this often, without QUIC's exponential backoff.
const DIAL_INTERVAL: Duration = Duration::from_millis(25);
/// The timers of an established connection expire this much later. The next frames then carry QUIC's
/// acknowledgement, which in an idle cluster would need a packet of its own.
const TIMER_SLACK: Duration = Duration::from_millis(25);
const IDLE_TIMEOUT_MS: u32 = 30_000;
/// What fits in the smallest MTU of IPv6. Only loopback looks for more, because quinn takes random
/// loss for a smaller MTU, and shards of the earlier length can then not be sent.
pub(crate) const DATAGRAM_BYTES: u16 = 1_232;
const MAX_LOOPBACK_DATAGRAM_BYTES: u16 = 16_384;
/// One system call sends at most this many bytes.
const MAX_TRANSMIT_BYTES: usize = 60_000;
const MAX_UNACKNOWLEDGED_BYTES: u64 = 16 << 20;

/// Replaces QUIC's congestion control, which would hold a vote behind a transfer. The link does
/// that job per priority, so this only bounds the state for a peer that never acknowledges.
#[derive(Clone, Default)]
struct MemoryLimit {
    unacknowledged_bytes: u64,
}

impl Controller for MemoryLimit {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.unacknowledged_bytes += bytes;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.unacknowledged_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.unacknowledged_bytes = self.unacknowledged_bytes.saturating_sub(lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window above `u32::MAX` also disables quinn's pacer.
    fn window(&self) -> u64 {
        if self.unacknowledged_bytes < MAX_UNACKNOWLEDGED_BYTES {
            1 << 33
        } else {
            MAX_UNACKNOWLEDGED_BYTES
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for MemoryLimit {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

fn create_transport_config(remote: SocketAddr) -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    (discovery.upper_bound(MAX_LOOPBACK_DATAGRAM_BYTES))
        .minimum_change(MAX_LOOPBACK_DATAGRAM_BYTES / 4);
    let is_loopback = remote.ip().to_canonical().is_loopback();
    // The link's own feedback shares packets with messages, so QUIC's can be rare.
    let mut acknowledgements = AckFrequencyConfig::default();
    (acknowledgements.ack_eliciting_threshold(VarInt::from_u32(256)))
        .reordering_threshold(VarInt::from_u32(0));
    let mut config = TransportConfig::default();
    (config.max_concurrent_bidi_streams(VarInt::from_u32(0)))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .initial_rtt(DIAL_INTERVAL)
        .initial_mtu(DATAGRAM_BYTES)
        .min_mtu(DATAGRAM_BYTES)
        .mtu_discovery_config(is_loopback.then_some(discovery))
        .ack_frequency_config(Some(acknowledgements))
        .datagram_send_buffer_size(4 << 20)
        .congestion_controller_factory(Arc::new(MemoryLimit::default()));
    Arc::new(config)
}

/// The socket identifies the connection, so each has its own endpoint.
fn create_endpoint() -> (Endpoint, ConnectionTag) {
    let (mut config, tag) = (EndpointConfig::default(), ConnectionTag::generate());
    // QUIC skips packet numbers at random, which would make tests in virtual time unrepeatable.
    #[cfg(test)]
    config.rng_seed(Some([0; 32]));
    (config.cid_generator(move || tag.create_id_generator()))
        .max_udp_payload_size(MAX_LOOPBACK_DATAGRAM_BYTES)
        .expect("the size is within QUIC's range");
    (Endpoint::new(Arc::new(config), None, true, None), tag)
}

/// What a dialer repeats until the listener's handshake answers it.
struct UnansweredDial {
    first_datagram: Vec<u8>,
    /// The answer to the listener's last challenge.
    proof: Option<Vec<u8>>,
    dialer: ReplicaId,
    dial_key: [u8; 32],
}

pub(crate) struct Connection<S> {
    socket: S,
    endpoint: Box<Endpoint>,
    pub tag: ConnectionTag,
    /// It takes several KiB, which every poll would otherwise copy with its empty slots for handshakes.
    pub quic: Box<quinn_proto::Connection>,
    pub started_at: Instant,
    pub is_readable: bool,
    /// When [`Self::flush_packets`] must run next.
    pub deadline: Instant,
    dial: Option<UnansweredDial>,
}

impl<S> Connection<S> {
    fn new(
        now: Instant,
        socket: S,
        (endpoint, tag): (Endpoint, ConnectionTag),
        quic: quinn_proto::Connection,
    ) -> Self {
        Self {
            socket,
            endpoint: Box::new(endpoint),
            tag,
            quic: Box::new(quic),
            started_at: now,
            is_readable: false,
            deadline: now,
            dial: None,
        }
    }

    pub fn dial(
        now: Instant,
        socket: S,
        keys: &PeerKeys,
        dialer: ReplicaId,
        remote: SocketAddr,
    ) -> Result<Self> {
        let (mut config, id) = (keys.client.clone(), keys.create_dial_id(dialer));
        (config.transport_config(create_transport_config(remote)))
            .initial_dst_cid_provider(Arc::new(move || id));
        let (mut endpoint, tag) = create_endpoint();
        // The name is not verified, and an address suppresses the server name extension.
        let (_, mut quic) = endpoint.connect(now, config, remote, "0.0.0.0")?;
        let mut datagram = Vec::new();
        let dial = (quic.poll_transmit(now, 1, &mut datagram)).map(|_| UnansweredDial {
            first_datagram: datagram,
            proof: None,
            dialer,
            dial_key: keys.dial_key,
        });
        Ok(Self {
            dial,
            ..Self::new(now, socket, (endpoint, tag), quic)
        })
    }

    pub fn accept(now: Instant, socket: S, keys: &PeerKeys, first: Datagram<'_>) -> Result<Self> {
        let mut config = keys.server.clone();
        (config.transport_config(create_transport_config(first.source))).migration(false);
        let (mut endpoint, tag) = create_endpoint();
        endpoint.set_server_config(Some(Arc::new(config)));
        let response = &mut Vec::new();
        let event = endpoint.handle(now, first.source, None, None, first.bytes.into(), response);
        let Some(DatagramEvent::NewConnection(incoming)) = event else {
            bail!("the datagram does not start a connection");
        };
        let (_, quic) =
            (endpoint.accept(incoming, now, response, None)).map_err(|error| error.cause)?;
        endpoint.set_server_config(None);
        Ok(Self::new(now, socket, (endpoint, tag), quic))
    }

    /// Makes one read, and passes the frames that `budget` covers to `deliver`.
    pub fn receive_frames(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        budget: &mut Budget,
        mut deliver: impl FnMut(Bytes, Instant, &mut Budget),
    ) {
        let (remote, was_established) = (self.quic.remote_address(), self.is_established());
        budget.charge_work(DATAGRAM_NS / 2);
        self.is_readable = network.receive_datagrams(Some(&self.socket), |datagram| {
            if budget.is_overdrawn() {
                return;
            }
            if let Some(dial) = &mut self.dial
                && let Some(proof) = create_proof(datagram.bytes, dial.dialer, &dial.dial_key)
            {
                if dial.proof.replace(proof).is_none() {
                    self.deadline = now;
                }
                return budget.charge_work(DATAGRAM_NS);
            }
            let (bytes, response) = (BytesMut::from(datagram.bytes), &mut Vec::new());
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = self
                .endpoint
                .handle(now, remote, None, None, bytes, response)
            {
                self.dial = None;
                self.quic.handle_event(event);
            }
            let mut control_bytes = datagram.bytes.len();
            while let Some(frame) = self.quic.datagrams().recv() {
                control_bytes = control_bytes.saturating_sub(frame.len());
                budget.charge_work(frame.len() as u64 * FRAME_BYTE_NS);
                if !budget.is_overdrawn() {
                    deliver(frame, datagram.arrived_at.unwrap_or(now), budget);
                }
            }
            budget.charge_work(DATAGRAM_NS + control_bytes as u64 * CONTROL_BYTE_NS);
        });
        if !was_established && self.is_established() {
            network.filter_datagrams(&self.socket, self.tag);
        }
        if was_established && self.is_established() {
            // Whatever QUIC has to answer leaves with the link's next frames.
            self.deadline = self.find_timeout().unwrap_or(now).min(self.deadline);
        } else if self.dial.is_none() {
            // An ICMP error also makes the socket readable, and must not hasten the next dial.
            self.deadline = now;
        }
    }

    pub fn is_established(&self) -> bool {
        !self.quic.is_handshaking() && !self.quic.is_closed()
    }

    /// Fails with the reason if the connection has ended.
    pub fn check_state(&mut self) -> Result<()> {
        // These ask for further connection IDs, which a connection that never migrates does not need.
        while self.quic.poll_endpoint_events().is_some() {}
        while let Some(event) = self.quic.poll() {
            if let quinn_proto::Event::ConnectionLost { reason } = event {
                return Err(reason.into());
            }
        }
        Ok(())
    }

    /// Handles timeouts and sends what is pending. Returns the number of bytes sent.
    pub fn flush_packets(
        &mut self,
        now: Instant,
        network: &mut impl Network<Socket = S>,
        buffer: &mut Vec<u8>,
    ) -> usize {
        if let Some(dial) = &self.dial {
            if now < self.deadline {
                return 0;
            }
            self.deadline = now + DIAL_INTERVAL;
            let datagrams = dial.proof.iter().chain([&dial.first_datagram]);
            for datagram in datagrams.clone() {
                network.send_datagrams(&self.socket, datagram, datagram.len());
            }
            return datagrams.map(Vec::len).sum();
        }
        if self.find_timeout().is_some_and(|time| time <= now) {
            self.quic.handle_timeout(now);
        }
        let max_count = (MAX_TRANSMIT_BYTES / usize::from(self.quic.current_mtu())).max(1);
        let mut byte_count = 0;
        buffer.clear();
        while let Some(transmit) = self.quic.poll_transmit(now, max_count, buffer) {
            let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
            network.send_datagrams(&self.socket, &buffer[..transmit.size], segment_bytes);
            byte_count += transmit.size;
            buffer.clear();
        }
        self.deadline = self.find_timeout().unwrap_or(now + DIAL_INTERVAL);
        byte_count
    }

    fn find_timeout(&mut self) -> Option<Instant> {
        Some(self.quic.poll_timeout()? + TIMER_SLACK * u32::from(self.is_established()))
    }
}
