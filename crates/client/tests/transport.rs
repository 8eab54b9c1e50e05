//! How the transport shares an iteration between a socket and the application.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use vumara_client::{
    Action, ConnectionError, ConnectionId, Endpoint, GroupId, Micros, Transport, read_monotonic_us,
};
use vumara_protocol::ReplicaId;

/// Takes at least 2 ms for each read.
struct SlowEndpoint {
    action: Option<Action>,
    byte_count: usize,
}

impl Endpoint for SlowEndpoint {
    fn poll_action(&mut self) -> Option<Action> {
        self.action.take()
    }

    fn get_moved_address(&self, _: ReplicaId) -> Option<SocketAddr> {
        None
    }

    fn get_output(&self, _: ConnectionId) -> &[u8] {
        &[]
    }

    fn consume_output(&mut self, _: Micros, _: ConnectionId, _: usize) {}

    fn handle_bytes(&mut self, _: Micros, _: ConnectionId, bytes: &[u8]) {
        self.byte_count += bytes.len();
        std::thread::sleep(Duration::from_millis(2));
    }

    fn handle_disconnect(&mut self, _: Micros, _: ConnectionId, error: ConnectionError) {
        panic!("error={error}");
    }

    fn handle_timeout(&mut self, _: Micros) {}

    fn next_deadline(&self) -> Option<Micros> {
        None
    }
}

#[test]
fn slow_socket_does_not_delay_the_application() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut transport = Transport::new([listener.local_addr().unwrap(); 7]).unwrap();
    let connection = ConnectionId {
        group: GroupId(0),
        replica: ReplicaId::new(0).unwrap(),
        attempt: 1,
    };
    let mut endpoint = SlowEndpoint {
        action: Some(Action::Connect(connection)),
        byte_count: 0,
    };
    transport.run_once(&mut endpoint, 0).unwrap();
    let (mut replica, bytes) = (listener.accept().unwrap().0, [0; 40 << 10]);
    replica.write_all(&bytes).unwrap();
    while endpoint.byte_count < bytes.len() {
        let initial_count = endpoint.byte_count;
        (transport.run_once(&mut endpoint, read_monotonic_us() + 1_000_000)).unwrap();
        let read_count = endpoint.byte_count - initial_count;
        assert!(read_count <= 16 << 10, "read_count={read_count}");
    }
}
