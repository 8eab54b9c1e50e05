//! The connections between clients and replicas. They keep order, and without a link they
//! lose only whole frames.

use crate::device_links::DeviceLinks;
use crate::mailbox::Mailbox;
use crate::world::{HOST_COUNT, HostId, World};
use crate::{CLIENT_COUNT, Config, Effect, Micros, NEVER};
use vumara_client::ConnectionId;
use vumara_link_model::{Direction, Source};
use vumara_protocol::ReplicaId;

/// Names a connection in the whole simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Socket {
    pub(crate) client_index: usize,
    /// Counts the client's restarts.
    pub(crate) incarnation: u32,
    pub(crate) connection: ConnectionId,
}

pub(crate) enum Segment {
    Connect,
    Bytes(Vec<u8>),
    Reset,
}

pub(crate) struct DeviceNetwork {
    /// See [`Config::device_link`].
    pub(crate) links: Option<DeviceLinks<Socket>>,
    pub(crate) host_mailboxes: [Mailbox<(Socket, Segment)>; HOST_COUNT],
    pub(crate) client_mailboxes: [Mailbox<(Socket, Segment)>; CLIENT_COUNT],
}

impl DeviceNetwork {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            links: (config.device_link).map(|it| DeviceLinks::new(config.seed, it, CLIENT_COUNT)),
            host_mailboxes: Default::default(),
            client_mailboxes: Default::default(),
        }
    }

    /// Returns when [`World::run_device_links`] is due.
    pub(crate) fn next_deadline(&self) -> Micros {
        self.links
            .as_ref()
            .map_or(NEVER, DeviceLinks::next_deadline)
    }
}

impl World {
    /// The process that the client at `client_index` reaches under the address of `replica`.
    fn resolve_host(&self, client_index: usize, replica: ReplicaId) -> HostId {
        let clients = self
            .faults
            .get_twin_split()
            .map_or(0, |(_, clients)| clients);
        HostId {
            replica,
            is_twin: self.has_twin(replica) && clients & (1 << client_index) != 0,
        }
    }

    /// The delay differs between replicas, so that an input reaches them in different ticks.
    fn compute_device_arrival(&mut self, socket: Socket) -> Option<Micros> {
        let replica = socket.connection.replica;
        if self.faults.is_isolated(socket.client_index, replica) {
            self.count_effect(Effect::DeviceIsolation);
            return None;
        }
        let distance = ((socket.client_index * 3 + replica.index()) % 4) as Micros;
        Some(self.now + self.config.device_delay_us + distance * self.config.topology.jitter_us)
    }

    /// Returns `scheduled_at`, advanced by the time since then in which the client's link has carried nothing.
    pub(crate) fn skip_link_silence(&self, client_index: usize, scheduled_at: Micros) -> Micros {
        let links = self.device_network.links.as_ref();
        scheduled_at
            + links.map_or(0, |it| {
                it.measure_silence(client_index, scheduled_at..self.now)
            })
    }

    pub(crate) fn send_to_replica(&mut self, socket: Socket, segment: Segment) {
        let source = Source(socket.connection.replica.index() as u64);
        match &mut self.device_network.links {
            Some(links) => links.send_up(self.now, socket.client_index, source, socket, segment),
            None => self.post_to_replica(socket, segment),
        }
    }

    fn post_to_replica(&mut self, socket: Socket, segment: Segment) {
        let host = self.resolve_host(socket.client_index, socket.connection.replica);
        if (self.is_running[host.index()] || self.is_upgrading[host.index()])
            && let Some(arrival) = self.compute_device_arrival(socket)
        {
            self.device_network.host_mailboxes[host.index()].push_item(arrival, (socket, segment));
        }
    }

    pub(crate) fn send_to_client(&mut self, host: HostId, socket: Socket, segment: Segment) {
        if self.resolve_host(socket.client_index, host.replica) == host {
            match &mut self.device_network.links {
                Some(links) => links.send_down(self.now, socket, segment),
                None => self.post_to_client(socket, segment),
            }
        }
    }

    fn post_to_client(&mut self, socket: Socket, segment: Segment) {
        if let Some(arrival) = self.compute_device_arrival(socket) {
            let mailbox = &mut self.device_network.client_mailboxes[socket.client_index];
            mailbox.push_item(arrival, (socket, segment));
        }
    }

    pub(crate) fn run_device_links(&mut self) {
        while let Some((direction, socket, segment)) =
            (self.device_network.links.as_mut()).and_then(|it| it.poll_segment(self.now))
        {
            match direction {
                Direction::Up => self.post_to_replica(socket, segment),
                Direction::Down => self.post_to_client(socket, segment),
            }
        }
    }
}
