//! The operating system's UDP sockets, with segmentation offload for sending.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, UNIX_EPOCH};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

use crate::connection::DATAGRAM_BYTES;
use crate::{Datagram, Network};

/// The kernel lowers this to `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The kernel's timestamps are wall-clock times, so an older one may only show a step of that clock.
const MAX_DATAGRAM_AGE: Duration = Duration::from_secs(1);
/// `EMSGSIZE` on Linux, for which `io::ErrorKind` has no variant.
const MESSAGE_TOO_LONG: i32 = 90;
const MTU_WARNING_INTERVAL: Duration = Duration::from_secs(60);
const READ_BUFFER_COUNT: usize = 32;
/// Holds any datagram.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// A socket that is registered for read events.
pub struct UdpSocket {
    socket: Socket,
    state: UdpSocketState,
    remote: SocketAddr,
}

impl UdpSocket {
    fn register(
        socket: Socket,
        remote: SocketAddr,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        // `UdpSocketState` enables receive offload, under which the socket's filter would pass or drop
        // up to 64 joined datagrams by the first one's tag.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::UdpGroSegment, &false)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        registry.register(
            &mut SourceFd(&socket.as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(Self {
            socket,
            state,
            remote,
        })
    }

    fn send_transmit(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        (self.state.try_send((&self.socket).into(), transmit)).inspect_err(|error| {
            tracing::trace!(remote = %transmit.destination, %error, "cannot send a datagram");
        })
    }
}

/// The [`Network`] of a replica process. It uses the tokens from 0 to `REPLICA_COUNT`.
pub struct UdpNetwork {
    listener: UdpSocket,
    address: SocketAddr,
    registry: Registry,
    buffers: Vec<u8>,
    /// The peers that are reached by another route than the listener's, such as a tunnel.
    rerouted_peers: ReplicaMask,
    mtu_warned_at: Option<Instant>,
}

impl UdpNetwork {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.bind(&address.into())?;
        // Set only after `bind`, so that a second replica on this address still fails.
        socket.set_reuse_port(true)?;
        let address = socket.local_addr()?.as_socket().unwrap_or(address);
        Ok(Self {
            listener: UdpSocket::register(socket, address, registry, Token(REPLICA_COUNT))?,
            address,
            registry: registry.try_clone()?,
            buffers: vec![0; READ_BUFFER_COUNT * READ_BUFFER_BYTES],
            rerouted_peers: ReplicaMask::default(),
            mtu_warned_at: None,
        })
    }

    /// Lets the kernel choose the address from which `peers` are dialed. The others are dialed from
    /// the listener's, which is the one that a firewall knows.
    pub fn set_rerouted_peers(&mut self, peers: ReplicaMask) {
        self.rerouted_peers = peers;
    }

    /// Logs `error` if it says that the route to `remote` cannot carry the smallest datagrams.
    fn warn_of_small_mtu(&mut self, remote: SocketAddr, error: &io::Error) {
        if error.raw_os_error() == Some(MESSAGE_TOO_LONG)
            && (self.mtu_warned_at).is_none_or(|it| it.elapsed() >= MTU_WARNING_INTERVAL)
        {
            self.mtu_warned_at = Some(Instant::now());
            tracing::warn!(%remote, "the route's MTU is too small: a peer link needs 1280 bytes");
        }
    }

    /// Returns the listener's address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the peer whose sockets have `token`, or `None` for the listener.
    pub fn find_peer(token: Token) -> Option<ReplicaId> {
        ReplicaId::new(token.0)
    }

    fn connect_socket(
        &self,
        peer: ReplicaId,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> io::Result<UdpSocket> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_reuse_port(local.port() != 0)?;
        socket.bind(&local.into())?;
        socket.connect(&remote.into())?;
        UdpSocket::register(socket, remote, &self.registry, Token(peer.index()))
    }
}

impl Network for UdpNetwork {
    type Socket = UdpSocket;

    fn dial_peer(&mut self, peer: ReplicaId, remote: SocketAddr) -> io::Result<UdpSocket> {
        let get_scope = |address: SocketAddr| (address.is_ipv4(), address.ip().is_loopback());
        let is_direct =
            !self.rerouted_peers.contains(peer) && get_scope(self.address) == get_scope(remote);
        let local_ip: IpAddr = match remote {
            _ if is_direct => self.address.ip(),
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        self.connect_socket(peer, (local_ip, 0).into(), remote)
    }

    fn accept_peer(
        &mut self,
        peer: ReplicaId,
        remote: SocketAddr,
        local_ip: Option<IpAddr>,
    ) -> io::Result<UdpSocket> {
        // On a host with several addresses, the reply must come from the one that was dialed.
        let mut local = self.address;
        match (local_ip, local) {
            (Some(IpAddr::V4(ip)), SocketAddr::V6(_)) => local.set_ip(ip.to_ipv6_mapped().into()),
            (Some(ip), _) => local.set_ip(ip),
            (None, _) => {}
        }
        self.connect_socket(peer, local, remote)
    }

    #[cfg(target_os = "linux")]
    fn filter_datagrams(&mut self, socket: &UdpSocket, tag: crate::ConnectionTag) {
        if let Err(error) = socket.socket.attach_filter(&tag.create_socket_filter()) {
            tracing::debug!(remote = %socket.remote, %error, "cannot filter forged datagrams");
        }
    }

    fn send_datagrams(&mut self, socket: &UdpSocket, bytes: &[u8], segment_bytes: usize) {
        if bytes.len() <= segment_bytes.min(DATAGRAM_BYTES.into()) {
            // Without an address or a control message, the kernel uses the socket's cached route.
            if let Err(error) = socket.socket.send(bytes) {
                self.warn_of_small_mtu(socket.remote, &error);
            }
            return;
        }
        for contents in bytes.chunks(segment_bytes * socket.state.max_gso_segments()) {
            let transmit = Transmit {
                destination: socket.remote,
                ecn: None,
                contents,
                segment_size: Some(segment_bytes),
                src_ip: None,
            };
            // Longer datagrams only probe for a higher MTU.
            if let Err(error) = socket.send_transmit(&transmit)
                && segment_bytes <= DATAGRAM_BYTES.into()
            {
                self.warn_of_small_mtu(socket.remote, &error);
            }
        }
    }

    fn send_reply(&mut self, request: Datagram<'_>, bytes: &[u8]) {
        _ = self.listener.send_transmit(&Transmit {
            destination: request.source,
            ecn: None,
            contents: bytes,
            segment_size: None,
            src_ip: request.local_ip,
        });
    }

    fn receive_datagrams(
        &mut self,
        socket: Option<&UdpSocket>,
        mut deliver: impl FnMut(Datagram<'_>),
    ) -> bool {
        let UdpSocket {
            socket,
            state,
            remote,
        } = socket.unwrap_or(&self.listener);
        let mut chunks = self.buffers.chunks_mut(READ_BUFFER_BYTES);
        let mut buffers: [_; READ_BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); READ_BUFFER_COUNT];
        let count = match state.recv(socket.into(), &mut buffers, &mut metadata) {
            Ok(count) => count,
            // An ICMP error is unauthenticated and so ignored, but datagrams may wait behind it.
            Err(error) => {
                self.warn_of_small_mtu(*remote, &error);
                return error.kind() != io::ErrorKind::WouldBlock;
            }
        };
        let (wall_time, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
            let age = metadata
                .timestamp
                .and_then(|timestamp| wall_time.checked_sub(timestamp));
            let arrived_at = age
                .filter(|age| *age < MAX_DATAGRAM_AGE)
                .map(|age| now - age);
            deliver(Datagram {
                source: metadata.addr,
                local_ip: metadata.dst_ip,
                arrived_at,
                bytes: &buffer[..metadata.len],
            });
        }
        count == READ_BUFFER_COUNT.min(quinn_udp::BATCH_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_is_dialed_from_the_listening_address_unless_it_is_rerouted() {
        let poll = mio::Poll::new().unwrap();
        let (own_ip, peer) = (Ipv4Addr::new(127, 0, 0, 2), ReplicaId::FIRST);
        let mut network = UdpNetwork::bind((own_ip, 0).into(), poll.registry()).unwrap();
        let receiver = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        for expected in [own_ip, Ipv4Addr::LOCALHOST] {
            let socket = network.dial_peer(peer, receiver.local_addr().unwrap());
            network.send_datagrams(&socket.unwrap(), &[0], 1);
            assert_eq!(receiver.recv_from(&mut [0]).unwrap().1.ip(), expected);
            network.set_rerouted_peers(ReplicaMask::of(peer));
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn kernel_drops_datagrams_without_the_tag() {
        let (mut poll, tag) = (
            mio::Poll::new().unwrap(),
            crate::ConnectionTag([1, 2, 3, 4]),
        );
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let mut network = UdpNetwork::bind(address, poll.registry()).unwrap();
        let sender = std::net::UdpSocket::bind(address).unwrap();
        let socket = (network.dial_peer(ReplicaId::FIRST, sender.local_addr().unwrap())).unwrap();
        network.filter_datagrams(&socket, tag);
        let datagrams: [&[u8]; _] = [
            &[],
            &[0x40, 1, 2, 3],
            &[0x40, 1, 2, 3, 5, 0],
            &[0x40, 0, 0, 0, 1, 5, 1, 2, 3, 4],
            &[0xc0, 1, 2, 3, 4, 0, 0, 0, 0, 0],
            &[0x40, 1, 2, 3, 4, 0],
            &[0xc0, 0, 0, 0, 1, 5, 1, 2, 3, 4],
        ];
        let destination = socket.socket.local_addr().unwrap().as_socket().unwrap();
        for datagram in datagrams {
            sender.send_to(datagram, destination).unwrap();
        }
        let mut expected = Vec::from_iter(datagrams.into_iter().filter(|bytes| tag.is_in(bytes)));
        assert_eq!(expected, datagrams[5..]);
        // Loopback keeps the segments of one write joined, as a network card joins a burst.
        let (forged, tagged) = (datagrams[2], datagrams[5]);
        let sender_state = UdpSocketState::new((&sender).into()).unwrap();
        for segments in [[tagged, forged, forged], [forged, tagged, tagged]] {
            let transmit = Transmit {
                destination,
                ecn: None,
                contents: &segments.concat(),
                segment_size: Some(tagged.len()),
                src_ip: None,
            };
            sender_state.try_send((&sender).into(), &transmit).unwrap();
        }
        expected.extend([tagged; 3]);
        let (mut received, mut events) = (Vec::new(), mio::Events::with_capacity(1));
        while received.len() < expected.len() {
            (poll.poll(&mut events, Some(Duration::from_secs(60)))).unwrap();
            assert!(!events.is_empty(), "received={received:?}");
            network.receive_datagrams(Some(&socket), |it| received.push(it.bytes.to_vec()));
        }
        assert_eq!(received, expected);
    }
}
