//! The transport under test.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Registry};
use vumara_protocol::{Priority, REPLICA_COUNT, ReplicaId, ReplicaMask, SigningKey};
use vumara_transport::{Credentials, Event, Transport, UdpNetwork};

pub struct Links {
    transport: Transport<UdpNetwork>,
    link_count: usize,
}

impl Links {
    pub fn new(
        replica: ReplicaId,
        addresses: [SocketAddr; REPLICA_COUNT],
        registry: &Registry,
    ) -> Result<Self> {
        let credentials = Credentials {
            replica,
            signing_seed: [replica.index() as u8; 32],
            public_keys: std::array::from_fn(|index| {
                SigningKey::from_seed([index as u8; 32]).public_key()
            }),
            protocol: "benchmark".into(),
        };
        let network = UdpNetwork::bind(addresses[replica.index()], registry)?;
        Ok(Self {
            transport: Transport::new(Instant::now(), network, &credentials, addresses, 32 << 20)?,
            link_count: 0,
        })
    }

    /// Returns the number of links that are up.
    pub fn receive_messages(
        &mut self,
        events: &Events,
        mut deliver: impl FnMut(ReplicaId, &[u8]),
    ) -> usize {
        for event in events {
            self.transport
                .mark_readable(UdpNetwork::find_peer(event.token()));
        }
        self.transport.receive_events(Instant::now(), |event| {
            match event {
                Event::Up(_) => self.link_count += 1,
                Event::Down(_) => self.link_count -= 1,
                Event::Message(peer, bytes) => deliver(peer, bytes),
            }
            Duration::ZERO
        });
        self.link_count
    }

    pub fn send_message(&mut self, recipients: ReplicaMask, priority: Priority, bytes: Vec<u8>) {
        self.transport
            .send_message(Instant::now(), recipients, priority, &bytes.into());
    }

    pub fn flush_links(&mut self) -> usize {
        self.transport.flush_links(Instant::now())
    }

    pub fn get_deadline(&self) -> Instant {
        self.transport.get_deadline()
    }
}
