//! Real UDP datagrams between emulated links and an echo server.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use vumara_link_model::{ClassId, Direction, Emulator, Event, LinkId, LinkProfile, Micros, Source};
use vumara_load::DatagramSockets;

const SECOND: Micros = 1_000_000;
const TIMEOUT: Duration = Duration::from_secs(60);

/// The clock is virtual, and stands still while a datagram is in the kernel.
struct Network {
    emulator: Emulator<SocketAddr>,
    sockets: DatagramSockets,
    server: UdpSocket,
    stranger: UdpSocket,
    /// By link, where the server has seen it come from.
    senders: BTreeMap<usize, Vec<SocketAddr>>,
}

impl Network {
    fn new(profile: LinkProfile, link_count: usize) -> Self {
        let mut emulator = Emulator::new(1);
        let class = emulator.add_class(profile);
        (0..link_count).for_each(|_| _ = emulator.add_link(class));
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        let sockets = DatagramSockets::new().unwrap();
        Self {
            emulator,
            sockets,
            server,
            stranger: UdpSocket::bind("127.0.0.1:0").unwrap(),
            senders: BTreeMap::new(),
        }
    }

    fn send_request(&mut self, now: Micros, link: LinkId, byte_count: usize) {
        let mut payload = link.0.to_le_bytes().to_vec();
        payload.resize(byte_count, 0);
        (self.emulator).send_datagram_up(now, link, self.server.local_addr().unwrap(), payload);
    }

    /// Returns the arrival time and the link of each echo.
    fn collect_echoes(&mut self) -> Vec<(Micros, LinkId)> {
        let (mut echoes, mut buffer) = (Vec::new(), [0; 2_000]);
        while let Some(now) = self.emulator.next_deadline() {
            let Some(Event::Datagram {
                key,
                direction,
                link,
                address,
                payload,
            }) = self.emulator.poll_event(now)
            else {
                continue;
            };
            assert_eq!(payload[..8], link.0.to_le_bytes());
            if direction == Direction::Down {
                echoes.push((now, link));
                continue;
            }
            self.sockets
                .send_datagram((link, address), key, &payload)
                .unwrap();
            // The server's port may have been another program's.
            let sender = loop {
                let (length, sender) = self.server.recv_from(&mut buffer).unwrap();
                if buffer[..length] == payload {
                    break sender;
                }
            };
            self.senders.entry(link.0).or_default().push(sender);
            self.stranger.send_to(b"unsolicited", sender).unwrap();
            self.server.send_to(&payload, sender).unwrap();
            let (mut is_received, start) = (false, Instant::now());
            while !is_received {
                assert!(start.elapsed() < TIMEOUT);
                let send_down = |device, sender, bytes: &[u8]| {
                    (self.emulator).send_datagram_down(
                        now,
                        device,
                        (sender, Source(0)),
                        bytes.to_vec(),
                    );
                    is_received = true;
                };
                self.sockets.receive_datagrams(TIMEOUT, send_down).unwrap();
            }
        }
        echoes
    }
}

const CLEAN_GSM_R: LinkProfile = LinkProfile {
    gap_period_s: 0,
    lost_call_period_s: 0,
    ..LinkProfile::GSM_R
};

#[test]
fn each_link_has_its_own_port_and_gets_its_own_echo() {
    const LINK_COUNT: usize = 800;
    let mut network = Network::new(CLEAN_GSM_R, LINK_COUNT);
    (0..LINK_COUNT).for_each(|index| network.send_request(0, LinkId(index), 32));
    // Each direction takes 100 ms on the link and 400 ms on the path.
    assert_eq!(
        network.collect_echoes(),
        Vec::from_iter((0..LINK_COUNT).map(|it| (SECOND, LinkId(it))))
    );
    assert_eq!(
        BTreeSet::from_iter(network.senders.values().flatten()).len(),
        LINK_COUNT
    );
}

#[test]
fn server_sees_a_new_port_after_each_change_of_the_address() {
    let mut network = Network::new(
        LinkProfile {
            address_period_s: 100,
            ..CLEAN_GSM_R
        },
        1,
    );
    let mut echo_count = 0;
    for time in (0..=30).map(|index| index * 10 * SECOND) {
        network.send_request(time, LinkId(0), 32);
        echo_count += network.collect_echoes().len();
    }
    let mut senders = network.senders.pop_first().unwrap().1;
    senders.dedup();
    // With this seed, each change occurs while a request is on its way.
    let refused_count = network.emulator.take_traffic(ClassId(0))[1].refused_count;
    assert_eq!((senders.len(), echo_count, refused_count), (4, 28, 3));
}
