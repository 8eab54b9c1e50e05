//! The datagrams between two replicas, in memory: dials, challenges, proofs and QUIC packets. The
//! input drops, alters and forges them. TLS draws its own keys, so a finding may not repeat at once.

#![no_main]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::{Duration, Instant};

use vumara_fuzz::signed_cluster::CONFIG;
use vumara_fuzz::{encode_step, iter_steps};
use vumara_protocol::{Priority, ReplicaId, ReplicaMask};
use vumara_transport::{Credentials, Datagram, Event, Network, Transport};

const MESSAGE: &[u8] = &[7; 3_000];
const STEP_DURATION: Duration = Duration::from_millis(10);
const MAX_STEP_COUNT: usize = 64;
const MAX_RECOVERY_STEP_COUNT: usize = 3_000;
const OUTSIDER_INDEX: usize = 9;

/// A local address, and the remote one unless it is a listener.
type SocketKey = (SocketAddr, Option<SocketAddr>);

#[derive(Default)]
struct Wire {
    /// Each datagram's source, destination and bytes.
    in_flight: Vec<(SocketAddr, SocketAddr, Vec<u8>)>,
    queues: BTreeMap<SocketKey, Vec<(SocketAddr, Vec<u8>)>>,
    dial_count: u16,
}

struct Socket(Rc<RefCell<Wire>>, SocketKey);

impl Socket {
    fn open(wire: &Rc<RefCell<Wire>>, key: SocketKey) -> Self {
        wire.borrow_mut().queues.insert(key, Vec::new());
        Self(wire.clone(), key)
    }

    fn send_datagram(&self, destination: SocketAddr, bytes: &[u8]) {
        let Self(wire, (source, _)) = self;
        if [0, 1]
            .map(|index| get_address(index).ip())
            .contains(&destination.ip())
        {
            (wire.borrow_mut().in_flight).push((*source, destination, bytes.to_vec()));
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.0.borrow_mut().queues.remove(&self.1);
    }
}

/// A replica's listener is its network.
impl Network for Socket {
    type Socket = Self;

    fn dial_peer(&mut self, _: ReplicaId, remote: SocketAddr) -> io::Result<Self> {
        let Self(wire, (listener, _)) = self;
        wire.borrow_mut().dial_count += 1;
        let local = SocketAddr::new(listener.ip(), listener.port() + wire.borrow().dial_count);
        Ok(Self::open(wire, (local, Some(remote))))
    }

    fn accept_peer(
        &mut self,
        _: ReplicaId,
        remote: SocketAddr,
        _: Option<IpAddr>,
    ) -> io::Result<Self> {
        let Self(wire, (listener, _)) = self;
        Ok(Self::open(wire, (*listener, Some(remote))))
    }

    fn send_datagrams(&mut self, socket: &Self, bytes: &[u8], segment_bytes: usize) {
        let Self(_, (_, remote)) = socket;
        (bytes.chunks(segment_bytes))
            .for_each(|bytes| socket.send_datagram(remote.unwrap(), bytes));
    }

    fn send_reply(&mut self, request: Datagram<'_>, bytes: &[u8]) {
        self.send_datagram(request.source, bytes);
    }

    fn receive_datagrams(
        &mut self,
        socket: Option<&Self>,
        mut deliver: impl FnMut(Datagram<'_>),
    ) -> bool {
        let Self(wire, key) = socket.unwrap_or(self);
        let queue = std::mem::take(wire.borrow_mut().queues.get_mut(key).unwrap());
        for (source, bytes) in queue {
            deliver(Datagram {
                source,
                local_ip: None,
                arrived_at: None,
                bytes: &bytes,
            });
        }
        false
    }
}

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, index as u8 + 1], 1).into()
}

fn create_transport(wire: &Rc<RefCell<Wire>>, now: Instant, index: usize) -> Transport<Socket> {
    let credentials = Credentials {
        replica: ReplicaId::new(index).unwrap(),
        signing_seed: [index as u8; 32],
        public_keys: std::array::from_fn(|index| CONFIG.replicas[index].public_key),
        protocol: "fuzz".into(),
    };
    let listener = Socket::open(wire, (get_address(index), None));
    let addresses = std::array::from_fn(get_address);
    Transport::new(now, listener, &credentials, addresses, MESSAGE.len()).unwrap()
}

/// Applies one step to the datagrams in flight, and delivers the result.
fn deliver_datagrams(wire: &mut Wire, (selector, input): (u8, &[u8])) {
    for (source, destination, bytes) in std::mem::take(&mut wire.in_flight) {
        let mut altered = bytes.clone();
        (altered.iter_mut().zip(input)).for_each(|(byte, mask)| *byte ^= mask);
        let outsider = get_address(OUTSIDER_INDEX);
        let datagrams = match selector % 7 {
            0 => vec![(source, bytes)],
            1 => Vec::new(),
            2 => vec![(source, altered)],
            3 => vec![(source, altered), (source, bytes)],
            4 => vec![(outsider, altered), (source, bytes)],
            5 => vec![(source, input.to_vec()), (source, bytes)],
            _ => vec![(outsider, input.to_vec()), (source, bytes)],
        };
        for (source, bytes) in datagrams {
            let keys = [(destination, Some(source)), (destination, None)];
            if let Some(key) = keys.iter().find(|key| wire.queues.contains_key(key)) {
                wire.queues.get_mut(key).unwrap().push((source, bytes));
            }
        }
    }
}

/// No other message arrives, and both replicas receive messages once the input has ended.
fn run_input(data: &[u8]) {
    let (wire, mut now) = (Rc::default(), Instant::now());
    let mut transports = [0, 1].map(|index| create_transport(&wire, now, index));
    let mut run_step = |step| {
        now += STEP_DURATION;
        deliver_datagrams(&mut wire.borrow_mut(), step);
        let mut recipients = ReplicaMask::default();
        for (id, transport) in ReplicaId::all().zip(&mut transports) {
            (ReplicaId::all().map(Some).chain([None]))
                .for_each(|peer| transport.mark_readable(peer));
            transport.receive_events(now, |event| {
                if let Event::Message(sender, message) = event {
                    assert_eq!((sender.index(), message), (1 - id.index(), MESSAGE));
                    recipients.insert(id);
                }
                Duration::ZERO
            });
            transport.send_message(now, ReplicaMask::ALL, Priority::Set, &MESSAGE.into());
            transport.flush_links(now);
        }
        recipients.len() == 2
    };
    for step in iter_steps(data).take(MAX_STEP_COUNT) {
        run_step(step);
    }
    assert!((0..MAX_RECOVERY_STEP_COUNT).any(|_| run_step((0, &[]))));
}

fn list_seeds() -> Vec<Vec<u8>> {
    let inputs = [
        vec![0, 0, 0, 0, 1],
        [&b"\0challenge"[..], &[1; 32]].concat(),
        [&b"\0proof\0"[..], &[1; 32]].concat(),
        [&[0xc0, 0, 0, 0, 1, 20][..], &[0; 1_200]].concat(),
    ];
    (0..7)
        .flat_map(|selector| {
            (inputs.iter()).map(move |input| encode_step(selector, input).repeat(8))
        })
        .collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("peer_datagrams", list_seeds()),
    |data: &[u8]| run_input(data)
);
