//! Peer links over loopback sockets. One thread drives both ends, in turn.

use mio::{Events, Poll};
use vumara_consensus::message::Response;
use vumara_launcher::PortReservations;
use vumara_protocol::Digest;

use super::*;
use crate::test_cluster::TestCluster;

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

struct Endpoint {
    poll: Poll,
    links: PeerLinks,
    events: Vec<LinkEvent>,
}

struct Fixture {
    cluster: TestCluster,
    addresses: [SocketAddr; REPLICA_COUNT],
    endpoints: Vec<Endpoint>,
    _ports: PortReservations,
}

fn get_id(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

impl Fixture {
    /// Starts replicas 0 and 1.
    fn new() -> Self {
        let mut ports = PortReservations::default();
        let mut fixture = Self {
            cluster: TestCluster::create(),
            addresses: std::array::from_fn(|_| ports.reserve_peer_address().unwrap()),
            endpoints: Vec::new(),
            _ports: ports,
        };
        fixture.endpoints = [0, 1]
            .map(|index| fixture.start_endpoint(index).unwrap())
            .into();
        fixture
    }

    fn start_endpoint(&self, index: usize) -> Result<Endpoint> {
        self.start_endpoint_at(index, self.addresses[index], self.addresses)
    }

    fn start_endpoint_at(
        &self,
        index: usize,
        listen_address: SocketAddr,
        dial_addresses: [SocketAddr; REPLICA_COUNT],
    ) -> Result<Endpoint> {
        let endpoint = PeerEndpoint {
            upgrade_number: 0,
            cluster: &self.cluster.config,
            replica: get_id(index),
            signing_seed: self.cluster.load_keys(get_id(index)).signing_seed,
            listen_address,
            dial_addresses,
            max_message_bytes: 4 << 20,
        };
        let poll = Poll::new()?;
        let links = PeerLinks::new(endpoint, poll.registry(), Arc::default())?;
        Ok(Endpoint {
            poll,
            links,
            events: Vec::new(),
        })
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut [Endpoint]) -> bool) {
        let (deadline, mut socket_events) =
            (Instant::now() + TEST_TIMEOUT, Events::with_capacity(32));
        while !is_done(&mut self.endpoints) {
            assert!(Instant::now() < deadline, "timeout");
            for Endpoint {
                poll,
                links,
                events,
            } in &mut self.endpoints
            {
                poll.poll(&mut socket_events, Some(Duration::from_millis(1)))
                    .unwrap();
                socket_events
                    .iter()
                    .for_each(|event| links.record_event(event));
                links.receive_events(Instant::now(), events).unwrap();
                links.flush_links();
            }
        }
    }

    /// Delivery is best effort, so this sends `message` again every 100 iterations.
    fn deliver_message(&mut self, sender: usize, message: Message) {
        let (expected, mut iteration_count) =
            (LinkEvent::Message(get_id(sender), message.clone()), 0);
        self.run_until(|endpoints| {
            if iteration_count % 100 == 0 {
                endpoints[sender]
                    .links
                    .send_message(ReplicaMask::ALL, &message);
            }
            iteration_count += 1;
            endpoints[1 - sender].events.contains(&expected)
        });
    }
}

fn create_chunk(byte_count: usize) -> Message {
    Message::Response(Response::Chunk {
        root: Digest::default(),
        index: 0,
        bytes: (0..byte_count).map(|index| (index % 251) as u8).collect(),
    })
}

#[test]
fn short_and_long_messages_pass_both_ways_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.deliver_message(0, create_chunk(1));
    fixture.endpoints.pop();
    fixture.endpoints.push(fixture.start_endpoint(1).unwrap());
    for sender in [0, 1] {
        fixture.deliver_message(sender, create_chunk(0));
        fixture.deliver_message(sender, create_chunk(3 << 20));
    }
}

#[test]
fn a_wildcard_listener_accepts_a_peer_that_it_cannot_dial() {
    let mut fixture = Fixture::new();
    fixture.endpoints.pop();
    let wildcard = SocketAddr::from(([0, 0, 0, 0], fixture.addresses[1].port()));
    let endpoint = fixture.start_endpoint_at(1, wildcard, [fixture.addresses[6]; REPLICA_COUNT]);
    fixture.endpoints.push(endpoint.unwrap());
    fixture.deliver_message(1, create_chunk(100_000));
}

#[test]
fn a_second_replica_cannot_share_the_address() {
    let error = Fixture::new().start_endpoint(0).err().unwrap();
    assert!(error.to_string().contains("cannot listen on peer address"));
}

#[test]
fn an_undecodable_message_is_dropped_and_counted() {
    let mut fixture = Fixture::new();
    fixture.run_until(|endpoints| {
        endpoints[0].links.send_bytes(ReplicaMask::ALL, &[0xff; 10]);
        endpoints[1].links.metrics.peer_penalty_count.get() > 0
    });
    let events = &fixture.endpoints[1].events;
    assert!(
        !events
            .iter()
            .any(|event| matches!(event, LinkEvent::Message(..)))
    );
    fixture.deliver_message(0, create_chunk(0));
}

#[test]
fn a_message_with_too_many_batches_is_refused_before_decoding() {
    let message = Message::Response(Response::Ancestors(Vec::new()));
    let mut bytes = borsh::to_vec(&message).unwrap();
    assert_eq!(decode_message(&bytes).unwrap(), message);
    bytes[2..].copy_from_slice(&(MAX_BATCHES_PER_MESSAGE + 1).to_le_bytes());
    assert!(
        decode_message(&bytes)
            .unwrap_err()
            .to_string()
            .contains("batch_count=4097")
    );
}

#[test]
fn an_update_replaces_a_peer_key() {
    let mut fixture = Fixture::new();
    fixture.deliver_message(1, create_chunk(0));
    let key = fixture.cluster.config.get_public_keys()[2];
    let update = LinkUpdate::Peer(get_id(1), key, fixture.addresses[1]);
    fixture.endpoints[0]
        .links
        .get_update_sender()
        .send(update)
        .unwrap();
    fixture.run_until(|endpoints| endpoints[0].events.last() == Some(&LinkEvent::Down(get_id(1))));
}
