//! Carries whole messages between the replicas: authenticated, unordered and best effort.
//!
//! [`Transport`] has no clock, and reaches sockets only through [`Network`], so tests run it in
//! virtual time. [`UdpNetwork`] is the only code with I/O. QUIC supplies the handshake and
//! encryption. `link` adds priorities, erasure coding, retransmission and congestion
//! control to its datagrams.
//!
//! - **Priority:** Votes, then sets, then transfers. Each queue holds twice the largest message,
//!   for 1 s (transfers: 5 s), and drops its oldest.
//! - **Loss:** A vote or set gets enough redundancy that 1 in 5,000 needs a retransmission, at the
//!   measured loss and at least 0.2% from a round trip of 3 ms on. A link without a loss in the last
//!   30 s adds none. A short message is repeated in the next packet, or after a quarter of a round
//!   trip; one of up to 280 KB gets Reed-Solomon parity. The receiver asks for what it still lacks.
//! - **Congestion:** Windows follow queueing delay, as in FAST TCP: a saturated link keeps 128 KiB
//!   of sets and 32 KiB of transfers in the bottleneck's queue. Loss shrinks them only above 5%.
//!   They yield to loss-based TCP, so give peer traffic its own router queue on a shared line.
//! - **Datagrams:** 1,232 bytes, so the path needs an MTU of 1,280. On loopback, up to 16 KiB.
//! - **Outages:** A link is down after 200 ms plus a round trip without feedback, and drops its
//!   backlog. Up to 1 s it still sends new messages once. Both replicas dial every 25 ms while they
//!   probe the old connection. A restarted replica has its links within 2 round trips.
//! - **Floods:** Each peer has its own socket, and one budget: an eighth of a core, with a burst of
//!   20 ms. Packets, bytes, messages, repairs, handshakes and violations have fixed estimated
//!   costs, which allow about 12,000 messages or 20 MB a second (50 MB on loopback). Beyond it the
//!   socket is not read, for at most 65 ms. No peer is disconnected as a penalty.
//! - **Outsiders:** A handshake starts only if its first datagram has a MAC under the pair's X25519
//!   secret. That can be replayed, so it costs the peer nothing, and takes one of 4 slots for 2 s.
//!   Beyond those the dialer must answer a challenge to its address, in one more round trip. Linux
//!   drops a connection's packets that lack its [`ConnectionTag`]. A host that reads the link and
//!   forges a peer's address can spend that peer's budget.

mod budget;
mod connection;
mod connection_tag;
mod credentials;
mod handshakes;
pub mod link;
mod network;
mod peer;
#[cfg(test)]
mod tests;
mod transport;
mod udp;

pub use budget::Budget;
pub use connection_tag::ConnectionTag;
pub use credentials::Credentials;
pub use link::LinkStatus;
pub use network::{Datagram, Network};
pub use peer::Event;
pub use transport::Transport;
pub use udp::UdpNetwork;
