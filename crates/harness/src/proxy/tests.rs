use std::net::UdpSocket;
use std::time::Duration;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// The sockets of replicas 0 and 1, each connected to the proxy.
struct Fixture {
    proxy: Proxy,
    dialer: UdpSocket,
    acceptor: UdpSocket,
}

fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

fn isolate_dialer(is_one_way: bool) -> LinkSet {
    LinkSet::from_partition(ReplicaMask(1), is_one_way)
}

impl Fixture {
    fn new(network: Network) -> Self {
        let [dialer, acceptor] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (mut proxy, target) = (Proxy::new(network), acceptor.local_addr().unwrap());
        let address = proxy.add_route(
            get_replica(0),
            get_replica(1),
            target,
            isolate_dialer(false),
        );
        dialer.connect(address.unwrap()).unwrap();
        dialer.send(b"hello").unwrap();
        acceptor
            .connect(expect_datagram(&acceptor, b"hello"))
            .unwrap();
        Self {
            proxy,
            dialer,
            acceptor,
        }
    }
}

/// Returns its source.
fn expect_datagram(socket: &UdpSocket, expected: &[u8]) -> SocketAddr {
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut bytes = [0; 2_000];
    let (length, source) = socket.recv_from(&mut bytes).unwrap();
    assert_eq!(&bytes[..length], expected);
    source
}

fn create_link(proxy: &Proxy, acceptor_index: usize) -> link::Link {
    link::Link {
        shared: Arc::clone(&proxy.shared),
        dialer: get_replica(0),
        acceptor: get_replica(acceptor_index),
        target: "127.0.0.1:1".parse().unwrap(),
    }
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
fn a_distant_link_has_a_delay_and_an_ordinary_mtu() {
    let fixture = Fixture::new(Network {
        site_round_trip_ms: 40.0,
        ..Network::default()
    });
    let start = Instant::now();
    fixture.dialer.send(&[0; 1_473]).unwrap();
    fixture.dialer.send(&[1; 1_472]).unwrap();
    expect_datagram(&fixture.acceptor, &[1; 1_472]);
    fixture.acceptor.send(b"reply").unwrap();
    expect_datagram(&fixture.dialer, b"reply");
    assert!(start.elapsed() >= Duration::from_millis(40));
}

#[test]
fn links_of_one_replica_share_its_rate_limit_and_queue() {
    let proxy = Proxy::new(Network {
        replica_mbit_s: Some(8.0),
        ..Network::default()
    });
    let now = Instant::now();
    let delays_ms: Vec<_> = (0..200)
        .filter_map(|index| create_link(&proxy, 1 + index % 2).schedule_datagram(now, false, 972))
        .map(|time| (time - now).as_millis())
        .collect();
    assert_eq!(delays_ms, Vec::from_iter(1..=101));
}

#[test]
fn only_links_between_sites_lose_datagrams() {
    let proxy = Proxy::new(Network {
        sites: vec![vec![get_replica(0), get_replica(1)]],
        site_loss_percent: 10.0,
        ..Network::default()
    });
    let count_losses = |mut link: link::Link| {
        (0..10_000)
            .filter(|_| link.schedule_datagram(Instant::now(), true, 100).is_none())
            .count()
    };
    assert_eq!(count_losses(create_link(&proxy, 1)), 0);
    assert!((750..1_250).contains(&count_losses(create_link(&proxy, 2))));
}

#[test]
fn each_pair_of_sites_has_its_own_delay_and_loss() {
    let text = "sites = [[6], [0, 1], [2, 3], [4, 5]]\nsite_round_trip_ms = 20\nsite_links = [\
        { sites = [0, 1], round_trip_ms = 150 }, { sites = [1, 3], loss_percent = 50 }]";
    let proxy = Proxy::new(toml::from_str(text).unwrap());
    let now = Instant::now();
    for (acceptor_index, expected_ms, is_lossy) in
        [(1, 0, false), (2, 10, false), (4, 10, true), (6, 75, false)]
    {
        for is_reply in [false, true] {
            let mut link = create_link(&proxy, acceptor_index);
            let times =
                Vec::from_iter((0..100).filter_map(|_| link.schedule_datagram(now, is_reply, 100)));
            assert_eq!((times[0] - now).as_millis(), expected_ms);
            assert_eq!(times.len() < 100, is_lossy);
        }
    }
}

#[test]
fn one_way_partition_drops_one_direction_until_it_heals() {
    let Fixture {
        proxy,
        dialer,
        acceptor,
    } = Fixture::new(Network::default());
    proxy.set_blocked_links(isolate_dialer(true));
    dialer.send(b"dropped").unwrap();
    acceptor.send(b"delivered").unwrap();
    expect_datagram(&dialer, b"delivered");
    let deadline = Instant::now() + TIMEOUT;
    while proxy.count_drops(isolate_dialer(true)) == 0 {
        assert!(Instant::now() < deadline, "timeout");
        std::thread::yield_now();
    }
    proxy.set_blocked_links(LinkSet::default());
    dialer.send(b"healed").unwrap();
    expect_datagram(&acceptor, b"healed");
}
