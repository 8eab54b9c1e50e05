//! The emulated network between one thread's devices and its sockets: links, delay and silent loss.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashSet;
use vumara_client::{Action, ConnectionError, ConnectionId, Endpoint, Micros, read_monotonic_us};
use vumara_layout::AreaId;
use vumara_link_model::{Direction, LinkId};

use crate::config::convert_to_us;
use crate::links::{Arrival, DeviceLinks, get_source};
use crate::{Isolation, Traffic};

/// The application above the emulated network.
pub(crate) trait Application {
    fn client(&self) -> &dyn Endpoint;
    fn client_mut(&mut self) -> &mut dyn Endpoint;
    fn links(&self) -> &DeviceLinks;
    fn links_mut(&mut self) -> &mut DeviceLinks;
    fn find_link(&self, connection: ConnectionId) -> Option<LinkId>;
    fn get_area(&self, connection: ConnectionId) -> AreaId;
    fn carries_trains(&self, connection: ConnectionId) -> bool;
    /// Returns the area with which the devices of `connection` are cut off, if any.
    fn find_local_area(&self, connection: ConnectionId) -> Option<AreaId>;
    /// Called after each delivery, so that a wait ends before the next socket is read, and after
    /// each call that can send an input, so that it is recorded before it is written.
    fn process_events(&mut self);
}

pub(crate) struct EmulatedNetwork<A> {
    pub(crate) application: A,
    /// The whole round trip delays received bytes. That gives the same waits as delaying each
    /// direction by half, with one queue.
    round_trip_us: Micros,
    in_flight: VecDeque<(Micros, ConnectionId, Arrival)>,
    isolations: Vec<(Range<Micros>, Isolation)>,
    /// Connections that have lost bytes. They stay silent, like TCP in a long backoff.
    silenced: FxHashSet<ConnectionId>,
    pub(crate) dropped_byte_count: u64,
    pub(crate) train_traffic: Traffic,
}

impl<A: Application> EmulatedNetwork<A> {
    pub(crate) fn new(application: A, round_trip_ms: f64) -> Self {
        Self {
            application,
            round_trip_us: convert_to_us(round_trip_ms / 1e3),
            in_flight: VecDeque::new(),
            isolations: Vec::new(),
            silenced: FxHashSet::default(),
            dropped_byte_count: 0,
            train_traffic: Traffic::default(),
        }
    }

    pub(crate) fn schedule_isolations(&mut self, start_us: Micros, isolations: &[Isolation]) {
        let convert = |isolation: &Isolation| {
            let from_us = start_us + convert_to_us(isolation.at_s);
            let until_us = (isolation.duration_s).map_or(Micros::MAX, |duration_s| {
                from_us + convert_to_us(duration_s)
            });
            (from_us..until_us, isolation.clone())
        };
        self.isolations = isolations.iter().map(convert).collect();
    }

    fn is_separated(&self, isolation: &Isolation, connection: ConnectionId) -> bool {
        let area = AreaId(isolation.area);
        let is_local = isolation.keeps_local_devices
            && self.application.find_local_area(connection) == Some(area);
        match self.application.get_area(connection) == area {
            true => !is_local && isolation.replicas.contains(&connection.replica),
            false => is_local,
        }
    }

    /// Returns whether the traffic of `connection` is lost now, and if so silences it for good.
    #[inline]
    fn check_loss(&mut self, connection: ConnectionId) -> bool {
        if self.isolations.is_empty() {
            return false;
        }
        let now = read_monotonic_us();
        if (self.isolations.iter())
            .any(|(interval, it)| interval.contains(&now) && self.is_separated(it, connection))
        {
            self.silenced.insert(connection);
        }
        self.silenced.contains(&connection)
    }

    /// Returns the next action of the client for the transport, and passes those of links to the links.
    fn poll_client_action(&mut self) -> Option<Action> {
        loop {
            let action = self.application.client_mut().poll_action()?;
            let (Action::Connect(connection)
            | Action::Flush(connection)
            | Action::Close(connection)) = action;
            let Some(link) = self.application.find_link(connection) else {
                return Some(action);
            };
            let (now, application) = (read_monotonic_us(), &mut self.application);
            match action {
                Action::Connect(_) => {
                    let source = get_source(application.get_area(connection), connection.replica);
                    (application.links_mut().emulator)
                        .connect_stream(now, link, source, connection);
                }
                Action::Flush(_) => {
                    let bytes = application.client().get_output(connection).to_vec();
                    application
                        .client_mut()
                        .consume_output(now, connection, bytes.len());
                    (application.links_mut().emulator).write_stream(
                        now,
                        connection,
                        Direction::Up,
                        &bytes,
                    );
                }
                Action::Close(_) => {
                    (application.links_mut().emulator).close_stream(now, connection, Direction::Up)
                }
            }
        }
    }

    fn has_link(&self, connection: ConnectionId) -> bool {
        self.application.find_link(connection).is_some()
    }

    fn remove_output(&mut self, now: Micros, connection: ConnectionId, byte_count: usize) {
        match self.has_link(connection) {
            true => self
                .application
                .links_mut()
                .consume_output(connection, byte_count),
            false => self
                .application
                .client_mut()
                .consume_output(now, connection, byte_count),
        }
    }

    fn deliver_arrival(&mut self, connection: ConnectionId, arrival: Arrival) {
        let (now, client) = (read_monotonic_us(), self.application.client_mut());
        match arrival {
            Arrival::Connect => client.handle_connect(now, connection),
            Arrival::Bytes(bytes) => client.handle_bytes(now, connection, &bytes),
            Arrival::Disconnect(error) => client.handle_disconnect(now, connection, error),
        }
        self.application.process_events();
    }
}

impl<A: Application> Endpoint for EmulatedNetwork<A> {
    fn poll_action(&mut self) -> Option<Action> {
        loop {
            let action = self
                .poll_client_action()
                .or_else(|| self.application.links_mut().poll_action())?;
            match action {
                Action::Connect(connection) if self.check_loss(connection) => {}
                Action::Flush(connection) if self.check_loss(connection) => {
                    let byte_count = self.get_output(connection).len();
                    self.remove_output(read_monotonic_us(), connection, byte_count);
                    self.dropped_byte_count += byte_count as u64;
                }
                Action::Close(connection) => {
                    self.silenced.remove(&connection);
                    return Some(action);
                }
                _ => return Some(action),
            }
        }
    }

    fn get_moved_address(
        &self,
        replica: vumara_protocol::ReplicaId,
    ) -> Option<std::net::SocketAddr> {
        self.application.client().get_moved_address(replica)
    }

    fn get_address(&self, connection: ConnectionId) -> Option<std::net::SocketAddr> {
        self.application.client().get_address(connection)
    }

    fn get_output(&self, connection: ConnectionId) -> &[u8] {
        match self.has_link(connection) {
            true => self.application.links().get_output(connection),
            false => self.application.client().get_output(connection),
        }
    }

    fn consume_output(&mut self, now: Micros, connection: ConnectionId, byte_count: usize) {
        if self.application.carries_trains(connection) && !self.has_link(connection) {
            self.train_traffic.sent_bytes += byte_count as u64;
            self.train_traffic.write_count += 1;
        }
        self.remove_output(now, connection, byte_count);
    }

    fn handle_connect(&mut self, _: Micros, connection: ConnectionId) {
        if self.round_trip_us == 0 && !self.has_link(connection) && !self.check_loss(connection) {
            self.deliver_arrival(connection, Arrival::Connect);
        }
    }

    fn handle_bytes(&mut self, now: Micros, connection: ConnectionId, bytes: &[u8]) {
        let has_link = self.has_link(connection);
        if self.application.carries_trains(connection) && !has_link {
            self.train_traffic.received_bytes += bytes.len() as u64;
            self.train_traffic.read_count += 1;
        }
        if self.check_loss(connection) {
            self.dropped_byte_count += bytes.len() as u64;
        } else if has_link {
            (self.application.links_mut().emulator).write_stream(
                now,
                connection,
                Direction::Down,
                bytes,
            );
        } else if self.round_trip_us == 0 {
            self.application
                .client_mut()
                .handle_bytes(now, connection, bytes);
            self.application.process_events();
        } else {
            self.in_flight.push_back((
                now + self.round_trip_us,
                connection,
                Arrival::Bytes(bytes.to_vec()),
            ));
        }
    }

    fn handle_disconnect(&mut self, now: Micros, connection: ConnectionId, error: ConnectionError) {
        if self.check_loss(connection) {
            return;
        }
        match self.has_link(connection) {
            true => self
                .application
                .links_mut()
                .handle_disconnect(now, connection, error),
            false => self.in_flight.push_back((
                now + self.round_trip_us,
                connection,
                Arrival::Disconnect(error),
            )),
        }
    }

    fn handle_timeout(&mut self, now: Micros) {
        while let Some((_, connection, arrival)) =
            self.in_flight.pop_front_if(|entry| entry.0 <= now)
        {
            self.deliver_arrival(connection, arrival);
        }
        while let Some((connection, arrival)) = self.application.links_mut().poll_arrival(now) {
            self.deliver_arrival(connection, arrival);
        }
        self.application
            .client_mut()
            .handle_timeout(read_monotonic_us());
        self.application.process_events();
    }

    fn next_deadline(&self) -> Option<Micros> {
        let delivery = self.in_flight.front().map(|entry| entry.0);
        self.application
            .client()
            .next_deadline()
            .into_iter()
            .chain(delivery)
            .chain(self.application.links().emulator.next_deadline())
            .min()
    }
}

#[cfg(test)]
mod tests;
