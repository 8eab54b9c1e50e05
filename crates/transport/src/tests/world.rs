//! Replicas on a network in virtual time.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_protocol::{Priority, REPLICA_COUNT, ReplicaId, ReplicaMask, SigningKey};

use crate::credentials::parse_dial_id;
use crate::{ConnectionTag, Credentials, Datagram, Event, Network, Transport};

pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
const LISTENER_PORT: u16 = 1;
const SOCKET_BUFFER_COUNT: usize = 2_000;
const MTU_BYTES: usize = 1_472;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn get_id(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

pub fn get_address(index: usize) -> SocketAddr {
    ([10, 0, 0, index as u8], LISTENER_PORT).into()
}

fn get_host(address: SocketAddr) -> usize {
    match address.ip() {
        IpAddr::V4(ip) => ip.octets()[3].into(),
        IpAddr::V6(_) => unreachable!(),
    }
}

pub fn create_credentials(index: usize) -> Credentials {
    Credentials {
        replica: get_id(index),
        signing_seed: [index as u8; 32],
        public_keys: std::array::from_fn(|index| {
            SigningKey::from_seed([index as u8; 32]).public_key()
        }),
        protocol: "test".into(),
    }
}

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// Added at random to each datagram, which reorders them.
    pub jitter: Duration,
    pub loss_rate: f64,
    /// The rate and the longest queue of the line into each host, which its senders share.
    pub bottleneck: Option<(f64, Duration)>,
}

type Packet = (SocketAddr, Vec<u8>);
/// A local address, and the remote one unless it is a listener.
type SocketKey = (SocketAddr, Option<SocketAddr>);

pub struct Wire {
    pub now: Instant,
    pub conditions: Conditions,
    pub sent_bytes: usize,
    pub packet_count: usize,
    pub dropped_bytes: usize,
    /// The first datagrams of all dials, with their destinations.
    pub dials: Vec<Packet>,
    random: ChaCha8Rng,
    in_flight: BTreeMap<(Instant, usize), (SocketAddr, Packet)>,
    sockets: BTreeMap<SocketKey, (Option<ReplicaId>, VecDeque<Packet>)>,
    filters: BTreeMap<SocketKey, ConnectionTag>,
    line_idle_times: BTreeMap<usize, Instant>,
    last_port: u16,
}

impl Wire {
    pub fn send_packet(&mut self, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        let Conditions {
            round_trip,
            jitter,
            loss_rate,
            bottleneck,
        } = self.conditions;
        if get_host(source) < REPLICA_COUNT && parse_dial_id(bytes).is_some() {
            self.dials.push((destination, bytes.to_vec()));
        }
        if !self.sockets.keys().any(|key| key.0 == destination) {
            return;
        }
        self.sent_bytes += bytes.len();
        self.packet_count += 1;
        let mut departure = self.now;
        if let Some((bytes_per_s, max_queue)) = bottleneck {
            let idle_time = self
                .line_idle_times
                .entry(get_host(destination))
                .or_insert(self.now);
            if *idle_time > self.now + max_queue {
                self.dropped_bytes += bytes.len();
                return;
            }
            *idle_time = self.now.max(*idle_time)
                + Duration::from_secs_f64(bytes.len() as f64 / bytes_per_s);
            departure = *idle_time;
        }
        if bytes.len() <= MTU_BYTES && !self.random.random_bool(loss_rate) {
            let arrival = departure + round_trip / 2 + jitter.mul_f64(self.random.random());
            (self.in_flight).insert(
                (arrival, self.sent_bytes),
                (destination, (source, bytes.to_vec())),
            );
        }
    }
}

pub struct Socket(Rc<RefCell<Wire>>, SocketKey);

impl Drop for Socket {
    fn drop(&mut self) {
        self.0.borrow_mut().sockets.remove(&self.1);
        self.0.borrow_mut().filters.remove(&self.1);
    }
}

fn open_socket(wire: &Rc<RefCell<Wire>>, key: SocketKey, peer: Option<ReplicaId>) -> Socket {
    wire.borrow_mut()
        .sockets
        .insert(key, (peer, VecDeque::new()));
    Socket(Rc::clone(wire), key)
}

/// Holds the listener.
pub struct Host(Socket);

impl Network for Host {
    type Socket = Socket;

    fn dial_peer(&mut self, peer: ReplicaId, remote: SocketAddr) -> io::Result<Socket> {
        let Socket(wire, (listener, _)) = &self.0;
        wire.borrow_mut().last_port += 1;
        let local = SocketAddr::new(listener.ip(), wire.borrow().last_port);
        Ok(open_socket(wire, (local, Some(remote)), Some(peer)))
    }

    fn accept_peer(
        &mut self,
        peer: ReplicaId,
        remote: SocketAddr,
        _: Option<IpAddr>,
    ) -> io::Result<Socket> {
        let Socket(wire, (listener, _)) = &self.0;
        Ok(open_socket(wire, (*listener, Some(remote)), Some(peer)))
    }

    fn filter_datagrams(&mut self, Socket(wire, key): &Socket, tag: ConnectionTag) {
        wire.borrow_mut().filters.insert(*key, tag);
    }

    fn send_datagrams(&mut self, socket: &Socket, bytes: &[u8], segment_bytes: usize) {
        let Socket(wire, (local, remote)) = socket;
        for bytes in bytes.chunks(segment_bytes) {
            wire.borrow_mut()
                .send_packet(*local, remote.unwrap(), bytes);
        }
    }

    fn send_reply(&mut self, request: Datagram<'_>, bytes: &[u8]) {
        let Socket(wire, (listener, _)) = &self.0;
        (wire.borrow_mut()).send_packet(*listener, request.source, bytes);
    }

    fn receive_datagrams(
        &mut self,
        socket: Option<&Socket>,
        mut deliver: impl FnMut(Datagram<'_>),
    ) -> bool {
        let Socket(wire, key) = socket.unwrap_or(&self.0);
        let mut wire = wire.borrow_mut();
        let queue = &mut wire.sockets.get_mut(key).unwrap().1;
        for (source, bytes) in queue.drain(..queue.len().min(8)) {
            deliver(Datagram {
                arrived_at: None,
                source,
                local_ip: None,
                bytes: &bytes,
            });
        }
        !queue.is_empty()
    }
}

/// A message of [`World::send_message`].
pub struct Transfer {
    pub sender: usize,
    pub priority: Priority,
    pub byte_count: usize,
    pub sent_at: Instant,
    pub delay: Option<Duration>,
}

pub struct World {
    pub wire: Rc<RefCell<Wire>>,
    pub replicas: BTreeMap<usize, Transport<Host>>,
    pub paused: Option<usize>,
    pub transfers: Vec<Transfer>,
    /// The replica, its peer, and whether the link is up.
    pub link_events: Vec<(usize, usize, bool)>,
}

fn create_content(index: usize, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    ChaCha8Rng::seed_from_u64(index as u64).fill(&mut bytes[..]);
    bytes[..8].copy_from_slice(&index.to_le_bytes());
    bytes
}

impl World {
    pub fn new(conditions: Conditions) -> Self {
        let wire = Wire {
            now: Instant::now(),
            conditions,
            sent_bytes: 0,
            packet_count: 0,
            dropped_bytes: 0,
            dials: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(1),
            in_flight: BTreeMap::new(),
            sockets: BTreeMap::new(),
            filters: BTreeMap::new(),
            line_idle_times: BTreeMap::new(),
            last_port: LISTENER_PORT,
        };
        Self {
            wire: Rc::new(RefCell::new(wire)),
            replicas: BTreeMap::new(),
            paused: None,
            transfers: Vec::new(),
            link_events: Vec::new(),
        }
    }

    /// Returns `replica_count` replicas whose links have been up for a while.
    pub fn connect(replica_count: usize, conditions: Conditions) -> Self {
        let mut world = Self::new(conditions);
        (0..replica_count).for_each(|index| world.start_replica(&create_credentials(index)));
        world.run_for(ms(1_000));
        world.link_events.clear();
        world
    }

    pub fn read_clock(&self) -> Instant {
        self.wire.borrow().now
    }

    /// Replaces any running replica with the same index.
    pub fn start_replica(&mut self, credentials: &Credentials) {
        let index = credentials.replica.index();
        self.replicas.remove(&index);
        let host = Host(open_socket(&self.wire, (get_address(index), None), None));
        let addresses = std::array::from_fn(get_address);
        let transport = Transport::new(
            self.read_clock(),
            host,
            credentials,
            addresses,
            MAX_MESSAGE_BYTES,
        );
        self.replicas.insert(index, transport.unwrap());
    }

    pub fn get_replica(&mut self, index: usize) -> &mut Transport<Host> {
        self.replicas.get_mut(&index).unwrap()
    }

    pub fn send_message(
        &mut self,
        sender: usize,
        recipient: usize,
        priority: Priority,
        byte_count: usize,
    ) {
        let (sent_at, bytes) = (
            self.read_clock(),
            create_content(self.transfers.len(), byte_count),
        );
        let recipients = ReplicaMask::of(get_id(recipient));
        (self.get_replica(sender)).send_message(sent_at, recipients, priority, &bytes.into());
        self.transfers.push(Transfer {
            sender,
            priority,
            byte_count,
            sent_at,
            delay: None,
        });
    }

    /// Checks that every delivery is intact, from its sender, and the first of its message.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.read_clock() + duration;
        loop {
            let now = self.read_clock();
            let ready = self.deliver_packets(now);
            let mut next = end;
            for (&index, transport) in &mut self.replicas {
                let tokens = ready.iter().filter(|(host, _)| *host == index);
                tokens.for_each(|&(_, peer)| transport.mark_readable(peer));
                if self.paused == Some(index) {
                    continue;
                }
                if transport.get_deadline() <= now {
                    transport.receive_events(now, |event| {
                        match event {
                            Event::Up(peer) => self.link_events.push((index, peer.index(), true)),
                            Event::Down(peer) => {
                                self.link_events.push((index, peer.index(), false))
                            }
                            Event::Message(peer, bytes) => {
                                let index = usize::from_le_bytes(*bytes.first_chunk().unwrap());
                                let transfer = &mut self.transfers[index];
                                assert!(bytes == create_content(index, transfer.byte_count));
                                assert_eq!(peer.index(), transfer.sender);
                                assert_eq!(transfer.delay.replace(now - transfer.sent_at), None);
                            }
                        }
                        Duration::ZERO
                    });
                    transport.flush_links(now);
                }
                next = next.min(transport.get_deadline());
            }
            if now >= end {
                return;
            }
            let mut wire = self.wire.borrow_mut();
            let arrival = wire.in_flight.keys().next().map_or(end, |key| key.0);
            wire.now = next
                .min(arrival)
                .max(now + Duration::from_micros(20))
                .min(end);
        }
    }

    /// Returns the host and the peer of each socket that has received a datagram.
    fn deliver_packets(&mut self, now: Instant) -> Vec<(usize, Option<ReplicaId>)> {
        let wire = &mut *self.wire.borrow_mut();
        let mut ready = Vec::new();
        while let Some(entry) = wire
            .in_flight
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            let (destination, packet) = entry.remove();
            let remote = Some(packet.0)
                .filter(|&source| wire.sockets.contains_key(&(destination, Some(source))));
            if let Some((peer, queue)) = wire.sockets.get_mut(&(destination, remote))
                && queue.len() < SOCKET_BUFFER_COUNT
                && (wire.filters.get(&(destination, remote))).is_none_or(|tag| tag.is_in(&packet.1))
            {
                queue.push_back(packet);
                ready.push((get_host(destination), *peer));
            }
        }
        ready
    }

    /// Every 8 ms, sends 3 votes and a set on each of `routes`.
    pub fn run_ticks(&mut self, routes: &[(usize, usize)], set_bytes: usize, duration: Duration) {
        for step in 0..duration.as_millis() / 2 {
            for &(from, to) in routes {
                match step % 4 {
                    0 => self.send_message(from, to, Priority::Set, set_bytes),
                    _ => self.send_message(from, to, Priority::Vote, 200),
                }
            }
            self.run_for(ms(2));
        }
    }

    /// Returns the delay that `fraction` of the messages kept, or `Duration::MAX` if they are lost.
    pub fn find_delay(&self, priority: Priority, since: Instant, fraction: f64) -> Duration {
        let mut delays: Vec<_> = (self.transfers.iter())
            .filter(|transfer| transfer.priority == priority && transfer.sent_at >= since)
            .map(|transfer| transfer.delay.unwrap_or(Duration::MAX))
            .collect();
        delays.sort();
        delays[((delays.len() - 1) as f64 * fraction) as usize]
    }

    /// Returns the bytes from `sender` that arrived at or after `since`.
    pub fn count_delivered_bytes(&self, sender: usize, since: Instant) -> usize {
        (self
            .transfers
            .iter()
            .filter(|transfer| transfer.sender == sender))
        .filter(|transfer| {
            transfer
                .delay
                .is_some_and(|delay| transfer.sent_at + delay >= since)
        })
        .map(|transfer| transfer.byte_count)
        .sum()
    }
}
