//! Carries whole messages between the replicas: authenticated, unordered and best effort.
//!
//! [`Transport`] has no clock, and reaches sockets only through [`Network`], so tests run it in
//! virtual time. [`UdpNetwork`] is the only code with I/O. QUIC supplies the handshake and
//! encryption. `link` adds priorities, erasure coding, retransmission and congestion
//! control to its datagrams. See "Peer links" in `docs/design.md`.

mod budget;
mod connection;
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
pub use credentials::Credentials;
pub use link::LinkStatus;
pub use network::{Datagram, Network};
pub use peer::Event;
pub use transport::Transport;
pub use udp::UdpNetwork;
