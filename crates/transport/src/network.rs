//! The sockets that a [`Transport`](crate::Transport) needs.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use vumara_protocol::ReplicaId;

use crate::ConnectionTag;

/// A received UDP datagram.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// The sender's address.
    pub source: SocketAddr,
    /// The local address that it was sent to, if known.
    pub local_ip: Option<IpAddr>,
    /// When it reached this machine, if known. The time until it is read is no delay of the path.
    pub arrived_at: Option<Instant>,
    /// The payload.
    pub bytes: &'a [u8],
}

/// One listener for handshakes, and one socket per connection. Each socket has its own receive
/// buffer, so a flood on one neither delays nor displaces the datagrams of another.
pub trait Network {
    /// Exchanges datagrams with one remote address, until it is dropped.
    type Socket;

    /// Opens a socket on a new port.
    fn dial_peer(&mut self, peer: ReplicaId, remote: SocketAddr) -> io::Result<Self::Socket>;

    /// Opens a socket on the listener's port, which takes over the datagrams from `remote`.
    fn accept_peer(
        &mut self,
        peer: ReplicaId,
        remote: SocketAddr,
        local_ip: Option<IpAddr>,
    ) -> io::Result<Self::Socket>;

    /// Drops the later datagrams to `socket` that lack `tag` before they are queued, where that is possible.
    fn filter_datagrams(&mut self, _socket: &Self::Socket, _tag: ConnectionTag) {}

    /// Sends `bytes` as datagrams of `segment_bytes`. A failure is packet loss.
    fn send_datagrams(&mut self, socket: &Self::Socket, bytes: &[u8], segment_bytes: usize);

    /// Sends one datagram from the listener to the source of `request`. A failure is packet loss.
    fn send_reply(&mut self, request: Datagram<'_>, bytes: &[u8]);

    /// Reads a few datagrams from `socket`, or from the listener if it is `None`. Returns whether
    /// more may be waiting.
    fn receive_datagrams(
        &mut self,
        socket: Option<&Self::Socket>,
        deliver: impl FnMut(Datagram<'_>),
    ) -> bool;
}
