//! Presents the connections of all areas to one transport.

use std::net::SocketAddr;

use vumara_layout::AreaId;
use vumara_protocol::ReplicaId;

use super::NetworkClient;
use crate::{Action, ConnectionError, ConnectionId, Endpoint, GroupId, Micros};

impl NetworkClient {
    /// Returns the area of `connection`, and its identifier in that area's client. Group `g` of area
    /// `a` has the number `g * area_count + a`.
    pub fn split_connection(&self, connection: ConnectionId) -> (AreaId, ConnectionId) {
        let (number, area_count) = (connection.group.0, self.areas.len() as u32);
        let group = GroupId(number / area_count);
        (
            AreaId(number % area_count),
            ConnectionId {
                group,
                ..connection
            },
        )
    }
}

impl Endpoint for NetworkClient {
    fn poll_action(&mut self) -> Option<Action> {
        let area_count = self.areas.len() as u32;
        (0..).zip(&mut self.areas).find_map(|(index, area)| {
            let mut action = area.client.poll_action()?;
            let (Action::Connect(connection)
            | Action::Flush(connection)
            | Action::Close(connection)) = &mut action;
            connection.group.0 = connection.group.0 * area_count + index;
            Some(action)
        })
    }

    fn get_moved_address(&self, _replica: ReplicaId) -> Option<SocketAddr> {
        None
    }

    fn get_address(&self, connection: ConnectionId) -> Option<SocketAddr> {
        let area = &self.areas[self.split_connection(connection).0.index()];
        let moved_address = area.client.get_moved_address(connection.replica);
        Some(moved_address.unwrap_or(area.addresses[connection.replica.index()]))
    }

    fn get_output(&self, connection: ConnectionId) -> &[u8] {
        let (area, connection) = self.split_connection(connection);
        self.get_area_client(area).get_output(connection)
    }

    fn consume_output(&mut self, now: Micros, connection: ConnectionId, byte_count: usize) {
        let (area, connection) = self.split_connection(connection);
        (self.get_area_client_mut(area)).consume_output(now, connection, byte_count);
    }

    fn handle_connect(&mut self, now: Micros, connection: ConnectionId) {
        let (area, connection) = self.split_connection(connection);
        (self.get_area_client_mut(area)).handle_connect(now, connection);
    }

    fn handle_bytes(&mut self, now: Micros, connection: ConnectionId, bytes: &[u8]) {
        let (area, connection) = self.split_connection(connection);
        (self.get_area_client_mut(area)).handle_bytes(now, connection, bytes);
        self.handle_events(now, area);
    }

    fn handle_disconnect(&mut self, now: Micros, connection: ConnectionId, error: ConnectionError) {
        let (area, connection) = self.split_connection(connection);
        (self.get_area_client_mut(area)).handle_disconnect(now, connection, error);
    }

    fn handle_timeout(&mut self, now: Micros) {
        for area in self.network.area_ids() {
            self.get_area_client_mut(area).handle_timeout(now);
            self.handle_events(now, area);
        }
    }

    fn next_deadline(&self) -> Option<Micros> {
        let trains = self.deferring_trains.iter().map(|&it| self.get_train(it));
        (self.areas.iter().filter_map(|it| it.client.next_deadline()))
            .chain(trains.filter_map(|it| it.late_opens.find_deadline()))
            .min()
    }
}
