use std::io::{ErrorKind, Read, Write};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for a loopback delivery. A slow machine can only make the test pass wrongly.
const NO_DATA_TIMEOUT: Duration = Duration::from_millis(150);

struct Fixture {
    proxy: Proxy,
    listener: TcpListener,
    address: SocketAddr,
}

fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

fn isolate_dialer(is_one_way: bool) -> LinkSet {
    LinkSet::from_partition(ReplicaMask(1), is_one_way)
}

impl Fixture {
    fn new(network: Network) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut proxy = Proxy::new(network);
        let target = listener.local_addr().unwrap();
        let address = proxy
            .add_route(
                get_replica(0),
                get_replica(1),
                target,
                isolate_dialer(false),
            )
            .unwrap();
        Self {
            proxy,
            listener,
            address,
        }
    }

    fn dial(&self) -> TcpStream {
        let mut dialer = TcpStream::connect(self.address).unwrap();
        dialer.write_all(b"hello").unwrap();
        dialer
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        let dialer = self.dial();
        let mut acceptor = self.listener.accept().unwrap().0;
        expect_bytes(&mut acceptor, b"hello");
        (dialer, acceptor)
    }
}

fn expect_bytes(stream: &mut TcpStream, expected: &[u8]) {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut bytes = vec![0; expected.len()];
    stream.read_exact(&mut bytes).unwrap();
    assert!(bytes == expected);
}

fn expect_no_data(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(NO_DATA_TIMEOUT)).unwrap();
    assert_eq!(
        stream.read(&mut [0]).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
}

#[test]
fn pairs_without_emulation_connect_directly() {
    let mut proxy = Proxy::new(Network {
        sites: vec![vec![get_replica(1), get_replica(2)]],
        site_round_trip_ms: 20.0,
        ..Network::default()
    });
    let target = "127.0.0.1:1".parse().unwrap();
    let mut add_route = |dialer, acceptor| {
        proxy
            .add_route(
                get_replica(dialer),
                get_replica(acceptor),
                target,
                isolate_dialer(false),
            )
            .unwrap()
    };
    assert_eq!(add_route(1, 2), target);
    assert_ne!(add_route(1, 3), target);
}

#[test]
fn round_trip_takes_at_least_the_site_delay() {
    let fixture = Fixture::new(Network {
        site_round_trip_ms: 40.0,
        ..Network::default()
    });
    let (mut dialer, mut acceptor) = fixture.connect();
    let start = Instant::now();
    dialer.write_all(b"ping").unwrap();
    expect_bytes(&mut acceptor, b"ping");
    acceptor.write_all(b"pong").unwrap();
    drop(acceptor);
    expect_bytes(&mut dialer, b"pong");
    assert!(start.elapsed() >= Duration::from_millis(40));
    assert_eq!(dialer.read(&mut [0]).unwrap(), 0);
}

#[test]
fn connections_of_one_replica_share_its_rate_limit() {
    let fixture = Fixture::new(Network {
        replica_mbit_s: Some(80.0),
        ..Network::default()
    });
    let bytes: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
    let connections = [fixture.connect(), fixture.connect()];
    let start = Instant::now();
    thread::scope(|scope| {
        for (mut dialer, mut acceptor) in connections {
            let bytes = &bytes;
            scope.spawn(move || dialer.write_all(bytes).unwrap());
            scope.spawn(move || expect_bytes(&mut acceptor, bytes));
        }
    });
    assert!(start.elapsed() >= Duration::from_millis(200));
}

#[test]
fn one_way_partition_drops_one_direction_until_it_heals() {
    let fixture = Fixture::new(Network::default());
    let (mut dialer, mut acceptor) = fixture.connect();
    fixture.proxy.set_blocked_links(isolate_dialer(true));
    dialer.write_all(b"dropped").unwrap();
    acceptor.write_all(b"delivered").unwrap();
    expect_bytes(&mut dialer, b"delivered");
    while fixture.proxy.count_drops(isolate_dialer(true)) == 0 {
        expect_no_data(&mut acceptor);
    }
    expect_no_data(&mut acceptor);
    fixture.proxy.set_blocked_links(LinkSet::default());
    expect_bytes(&mut acceptor, b"dropped");
}

#[test]
fn partition_hides_a_closed_connection_and_a_refusal() {
    let fixture = Fixture::new(Network::default());
    let (mut established, acceptor) = fixture.connect();
    fixture.proxy.set_blocked_links(isolate_dialer(false));
    drop(acceptor);
    let mut attempt = fixture.dial();
    drop(fixture.listener);
    expect_no_data(&mut established);
    expect_no_data(&mut attempt);
}
