//! The connections between clients and replicas. They keep order, and lose only whole frames.

use crate::mailbox::Mailbox;
use crate::world::{HOST_COUNT, HostId, World};
use crate::{CLIENT_COUNT, Effect, Micros};
use vumara_client::ConnectionId;
use vumara_protocol::ReplicaId;

/// Names a connection in the whole simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

#[derive(Default)]
pub(crate) struct DeviceNetwork {
    pub(crate) host_mailboxes: [Mailbox<(Socket, Segment)>; HOST_COUNT],
    pub(crate) client_mailboxes: [Mailbox<(Socket, Segment)>; CLIENT_COUNT],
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

    pub(crate) fn send_to_replica(&mut self, socket: Socket, segment: Segment) {
        let host = self.resolve_host(socket.client_index, socket.connection.replica);
        if (self.is_running[host.index()] || self.is_upgrading[host.index()])
            && let Some(arrival) = self.compute_device_arrival(socket)
        {
            self.device_network.host_mailboxes[host.index()].push_item(arrival, (socket, segment));
        }
    }

    pub(crate) fn send_to_client(&mut self, host: HostId, socket: Socket, segment: Segment) {
        if self.resolve_host(socket.client_index, host.replica) == host
            && let Some(arrival) = self.compute_device_arrival(socket)
        {
            let mailbox = &mut self.device_network.client_mailboxes[socket.client_index];
            mailbox.push_item(arrival, (socket, segment));
        }
    }
}
