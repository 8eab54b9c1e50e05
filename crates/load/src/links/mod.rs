//! One thread's radios and trackside links, between its client and its sockets.
//!
//! A connection over a link gets its socket only when the emulated handshake reaches the replica.
//! So the replica reads and writes each byte when it would behind the real link.

mod config;
mod datagram_sockets;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use vumara_client::{Action, ConnectionError, ConnectionId, GroupId, Micros};
use vumara_layout::AreaId;
use vumara_link_model::{Direction, Emulator, Event, LinkId, Source};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};

pub(crate) use config::assign_classes;
pub use config::{Deadlines, Interval, RadioClass, RadioFlood};
pub use datagram_sockets::DatagramSockets;

/// What a link delivers to the client.
pub(crate) enum Arrival {
    Connect,
    Bytes(Vec<u8>),
    Disconnect(ConnectionError),
}

pub(crate) fn get_source(area: AreaId, replica: ReplicaId) -> Source {
    Source((area.index() * REPLICA_COUNT + replica.index()) as u64)
}

pub(crate) struct DeviceLinks {
    pub(crate) emulator: Emulator<ConnectionId>,
    /// By area, and by the group in its client.
    group_links: Vec<Vec<Option<LinkId>>>,
    /// For the transport.
    actions: VecDeque<Action>,
    /// The bytes that have crossed their link, for each connection that has a socket.
    outputs: FxHashMap<ConnectionId, Vec<u8>>,
    /// Why sockets have failed, until the client hears of it.
    errors: FxHashMap<ConnectionId, ConnectionError>,
}

impl DeviceLinks {
    pub(crate) fn new(seed: u64, area_count: usize) -> Self {
        Self {
            emulator: Emulator::new(seed),
            group_links: vec![Vec::new(); area_count],
            actions: VecDeque::new(),
            outputs: FxHashMap::default(),
            errors: FxHashMap::default(),
        }
    }

    /// Routes the connections of `group`, in the client of `area`, over `link`.
    pub(crate) fn attach_group(&mut self, area: AreaId, group: GroupId, link: LinkId) {
        let (links, index) = (&mut self.group_links[area.index()], group.0 as usize);
        links.resize(links.len().max(index + 1), None);
        links[index] = Some(link);
    }

    #[inline]
    pub(crate) fn find_link(&self, area: AreaId, group: GroupId) -> Option<LinkId> {
        *self.group_links[area.index()].get(group.0 as usize)?
    }

    /// Removes the next action for the transport.
    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(crate) fn get_output(&self, connection: ConnectionId) -> &[u8] {
        self.outputs.get(&connection).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn consume_output(&mut self, connection: ConnectionId, byte_count: usize) {
        if let Some(output) = self.outputs.get_mut(&connection) {
            output.drain(..byte_count);
        }
    }

    /// Closes a socket that has failed, and sends the end of its stream to the client.
    pub(crate) fn handle_disconnect(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        error: ConnectionError,
    ) {
        if self.outputs.remove(&connection).is_some() {
            self.actions.push_back(Action::Close(connection));
            self.errors.insert(connection, error);
            self.emulator.close_stream(now, connection, Direction::Down);
        }
    }

    /// Removes the next arrival at the client by `now`. Those at the replicas become actions.
    pub(crate) fn poll_arrival(&mut self, now: Micros) -> Option<(ConnectionId, Arrival)> {
        use Direction::{Down, Up};
        loop {
            match self.emulator.poll_event(now)? {
                Event::Connected {
                    key,
                    direction: Down,
                } => return Some((key, Arrival::Connect)),
                Event::Bytes {
                    key,
                    direction: Down,
                    bytes,
                } => return Some((key, Arrival::Bytes(bytes))),
                Event::Closed {
                    key,
                    direction: Down,
                } => {
                    let reset = ConnectionError::Io(std::io::ErrorKind::ConnectionReset);
                    return Some((
                        key,
                        Arrival::Disconnect(self.errors.remove(&key).unwrap_or(reset)),
                    ));
                }
                Event::Connected { key, direction: Up } => {
                    self.outputs.insert(key, Vec::new());
                    self.actions.push_back(Action::Connect(key));
                }
                Event::Bytes {
                    key,
                    direction: Up,
                    bytes,
                } => {
                    if let Some(output) = self.outputs.get_mut(&key) {
                        output.extend(bytes);
                        self.actions.push_back(Action::Flush(key));
                    }
                }
                Event::Closed { key, direction: Up } => {
                    self.errors.remove(&key);
                    self.actions
                        .extend(self.outputs.remove(&key).map(|_| Action::Close(key)));
                }
                Event::Datagram { .. } => unreachable!("the client sends no datagram"),
            }
        }
    }
}
