use std::net::SocketAddr;

use vumara_client::GroupId;
use vumara_protocol::ReplicaId;

use super::*;

/// A client that sends an input whenever it is called, as a real one may on a timer.
struct Sender {
    links: DeviceLinks,
    sent_count: usize,
    recorded_count: usize,
}

impl Endpoint for Sender {
    fn poll_action(&mut self) -> Option<Action> {
        None
    }

    fn get_moved_address(&self, _: ReplicaId) -> Option<SocketAddr> {
        None
    }

    fn get_output(&self, _: ConnectionId) -> &[u8] {
        &[]
    }

    fn consume_output(&mut self, _: Micros, _: ConnectionId, _: usize) {}

    fn handle_connect(&mut self, _: Micros, _: ConnectionId) {
        self.sent_count += 1;
    }

    fn handle_bytes(&mut self, _: Micros, _: ConnectionId, _: &[u8]) {
        self.sent_count += 1;
    }

    fn handle_disconnect(&mut self, _: Micros, _: ConnectionId, _: ConnectionError) {}

    fn handle_timeout(&mut self, _: Micros) {
        self.sent_count += 1;
    }

    fn next_deadline(&self) -> Option<Micros> {
        None
    }
}

impl Application for Sender {
    fn client(&self) -> &dyn Endpoint {
        self
    }

    fn client_mut(&mut self) -> &mut dyn Endpoint {
        self
    }

    fn links(&self) -> &DeviceLinks {
        &self.links
    }

    fn links_mut(&mut self) -> &mut DeviceLinks {
        &mut self.links
    }

    fn find_link(&self, _: ConnectionId) -> Option<LinkId> {
        None
    }

    fn get_area(&self, _: ConnectionId) -> AreaId {
        AreaId(0)
    }

    fn carries_trains(&self, _: ConnectionId) -> bool {
        false
    }

    fn find_local_area(&self, _: ConnectionId) -> Option<AreaId> {
        None
    }

    fn process_events(&mut self) {
        self.recorded_count = self.sent_count;
    }
}

/// A later `sent_us` would make the checker report an input that was executed before it was sent.
#[test]
fn input_is_recorded_before_the_transport_can_write_it() {
    let mut network = EmulatedNetwork::new(
        Sender {
            links: DeviceLinks::new(0, 1),
            sent_count: 0,
            recorded_count: 0,
        },
        0.0,
    );
    let connection = ConnectionId {
        group: GroupId(0),
        attempt: Default::default(),
        replica: ReplicaId::all().next().unwrap(),
    };
    network.handle_connect(0, connection);
    assert_eq!(network.application.recorded_count, 1);
    network.handle_bytes(0, connection, &[0]);
    assert_eq!(network.application.recorded_count, 2);
    network.handle_timeout(0);
    assert_eq!(network.application.recorded_count, 3);
}
