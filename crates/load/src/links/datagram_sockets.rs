//! The UDP sockets at which replicas see the devices behind emulated links.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use vumara_link_model::{Address, LinkId};

const MAX_EVENT_COUNT: usize = 4 << 10;
/// It holds any datagram, so that the link can refuse an oversized one.
const READ_BUFFER_BYTES: usize = 64 << 10;

struct LinkSocket {
    address: Address,
    socket: UdpSocket,
    /// Like a NAT, it accepts datagrams only from these. Its port may have been another program's.
    destinations: Vec<SocketAddr>,
}

/// One socket per link, for all replicas of all areas. A new address of the link gets a new port.
///
/// Pass it each datagram that an emulator delivers upwards, and pass the emulator what it receives.
pub struct DatagramSockets {
    poll: Poll,
    events: Events,
    sockets: FxHashMap<LinkId, LinkSocket>,
    buffer: Box<[u8]>,
}

impl DatagramSockets {
    /// Opens each link's socket only with its first datagram.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            sockets: FxHashMap::default(),
            buffer: vec![0; READ_BUFFER_BYTES].into(),
        })
    }

    /// Sends `payload` from `address` of `link`. All destinations of one address must have one IP version.
    pub fn send_datagram(
        &mut self,
        (link, address): (LinkId, Address),
        destination: SocketAddr,
        payload: &[u8],
    ) -> io::Result<()> {
        if self
            .sockets
            .get(&link)
            .is_none_or(|it| it.address != address)
        {
            // The old socket is still open, so the port differs.
            let mut socket = UdpSocket::bind(match destination {
                SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
                SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            })?;
            (self.poll.registry()).register(&mut socket, Token(link.0), Interest::READABLE)?;
            let destinations = Vec::new();
            self.sockets.insert(
                link,
                LinkSocket {
                    address,
                    socket,
                    destinations,
                },
            );
        }
        let entry = self.sockets.get_mut(&link).expect("the link has a socket");
        if !entry.destinations.contains(&destination) {
            entry.destinations.push(destination);
        }
        entry.socket.send_to(payload, destination).map(drop)
    }

    /// Waits up to `timeout` for datagrams, and passes each to `handle_datagram` with its link and its sender.
    pub fn receive_datagrams(
        &mut self,
        timeout: Duration,
        mut handle_datagram: impl FnMut((LinkId, Address), SocketAddr, &[u8]),
    ) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for link in self.events.iter().map(|event| LinkId(event.token().0)) {
            let LinkSocket {
                address,
                socket,
                destinations,
            } = &self.sockets[&link];
            loop {
                match socket.recv_from(&mut self.buffer) {
                    Ok((_, sender)) if !destinations.contains(&sender) => {}
                    Ok((length, sender)) => {
                        handle_datagram((link, *address), sender, &self.buffer[..length])
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}
