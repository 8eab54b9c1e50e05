//! Peer links over loopback sockets. One thread drives every end, in turn.

mod compression;
mod large_messages;
mod probation;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::thread;

use mio::Events;
use vumara_config::ClusterConfig;
use vumara_consensus::Phase;
use vumara_consensus::message::Response;
use vumara_protocol::{Batch, BatchId, Digest};

use super::allowance::Allowance;
use super::penalty::Penalty;
use super::receiver::{
    BURST_FRAME_COUNT, FRAMES_PER_PERIOD, MAX_BATCHES_PER_MESSAGE, MIN_BYTES_PER_S,
    MIN_FRAMES_PER_S,
};
use super::*;
use crate::lifecycle::{Shutdown, ThreadGroup};
use crate::socket::bind_listener;
use crate::test_cluster::TestCluster;

const MAX_FRAME_BYTES: usize = 1 << 20;
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

fn create_id(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

struct Endpoint {
    poll: Poll,
    links: PeerLinks,
    address: SocketAddr,
    events: Vec<LinkEvent>,
    _threads: ThreadGroup,
}

impl Endpoint {
    /// Starts replica `index` with the key of `key_index`. It dials replica 6 at `dial_address`.
    fn start_as(
        cluster: &TestCluster,
        config: &ClusterConfig,
        index: usize,
        key_index: usize,
        dial_address: Option<SocketAddr>,
    ) -> Self {
        let keys = cluster.load_keys(create_id(key_index));
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        // An endpoint that dials itself fails the handshake, like any peer that is down.
        let mut dial_addresses = [address; REPLICA_COUNT];
        dial_addresses[6] = dial_address.unwrap_or(address);
        let replica = create_id(index);
        let tls = TlsContext::new(config, replica, keys.signing_seed).unwrap();
        let endpoint = PeerEndpoint {
            replica,
            listener,
            tls,
            dial_addresses,
            limits: LinkLimits::new(MAX_FRAME_BYTES),
        };
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN).unwrap());
        let (links, connector) =
            PeerLinks::new(endpoint, poll.registry(), waker, Arc::default()).unwrap();
        let mut threads = ThreadGroup::new(Shutdown::default());
        threads
            .spawn_thread("connector", |shutdown| Ok(connector.run(shutdown)?))
            .unwrap();
        Self {
            poll,
            links,
            address,
            events: Vec::new(),
            _threads: threads,
        }
    }

    fn start(cluster: &TestCluster, index: usize, dial_address: Option<SocketAddr>) -> Self {
        Self::start_as(cluster, &cluster.config, index, index, dial_address)
    }

    fn run_iteration(&mut self) {
        self.run_iteration_at(Instant::now);
    }

    fn run_iteration_at(&mut self, read_clock: impl FnOnce() -> Instant) {
        let mut events = Events::with_capacity(32);
        self.poll
            .poll(&mut events, Some(Duration::from_millis(1)))
            .unwrap();
        events
            .iter()
            .for_each(|event| self.links.record_event(event));
        self.links
            .receive_events(read_clock(), &mut self.events)
            .unwrap();
        self.links.flush_links();
    }

    fn send_nonce(&mut self, nonce: u64) {
        self.links
            .send_message(ReplicaMask::ALL, &Message::Start { nonce });
    }

    fn has_nonce(&self, sender: usize, nonce: u64) -> bool {
        self.events.contains(&LinkEvent::Message(
            create_id(sender),
            Message::Start { nonce },
        ))
    }

    fn count_events(&self, expected: LinkEvent) -> usize {
        self.events
            .iter()
            .filter(|event| **event == expected)
            .count()
    }
}

fn run_until(endpoints: &mut [Endpoint], mut is_done: impl FnMut(&mut [Endpoint]) -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_done(endpoints) {
        assert!(Instant::now() < deadline, "timeout");
        endpoints.iter_mut().for_each(Endpoint::run_iteration);
    }
}

fn run_for(
    endpoints: &mut [Endpoint],
    duration: Duration,
    mut before_iteration: impl FnMut(&mut [Endpoint]),
) {
    let end = Instant::now() + duration;
    run_until(endpoints, |endpoints| {
        before_iteration(endpoints);
        Instant::now() >= end
    });
}

/// Returns replica 6, followed by the connected replicas `0..dialer_count`.
fn connect_endpoints(
    cluster: &TestCluster,
    dialer_count: usize,
    create_route: impl Fn(SocketAddr) -> SocketAddr,
) -> Vec<Endpoint> {
    let mut endpoints = vec![Endpoint::start(cluster, 6, None)];
    let address = create_route(endpoints[0].address);
    endpoints.extend((0..dialer_count).map(|index| Endpoint::start(cluster, index, Some(address))));
    exchange_nonces(&mut endpoints, 0);
    endpoints
}

/// Returns once `nonce` has passed both ways between replica 6 and each other endpoint.
fn exchange_nonces(endpoints: &mut [Endpoint], nonce: u64) {
    run_until(endpoints, |endpoints| {
        endpoints
            .iter_mut()
            .for_each(|endpoint| endpoint.send_nonce(nonce));
        endpoints[1..].iter().all(|dialer| {
            dialer.has_nonce(6, nonce)
                && endpoints[0].has_nonce(dialer.links.replica.index(), nonce)
        })
    });
}

fn create_chunk(byte_count: usize) -> Message {
    Message::Response(Response::Chunk {
        root: Digest::default(),
        index: 0,
        bytes: (0..byte_count).map(|index| index as u8).collect(),
    })
}

/// Forwards to `target`. Connections that were accepted before `generation` last rose are
/// black holes: they stay open and forward nothing.
fn start_proxy(target: SocketAddr, generation: &Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, generation) = (listener.local_addr().unwrap(), Arc::clone(generation));
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else {
                return;
            };
            for (mut source, mut sink) in [
                (client.try_clone().unwrap(), server.try_clone().unwrap()),
                (server, client),
            ] {
                let (generation, initial) =
                    (Arc::clone(&generation), generation.load(Ordering::SeqCst));
                thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(length @ 1..) = source.read(&mut buffer) {
                        if generation.load(Ordering::SeqCst) == initial {
                            let _ = sink.write_all(&buffer[..length]);
                        }
                    }
                });
            }
        }
    });
    address
}

#[test]
fn a_message_near_the_frame_limit_arrives_intact() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    let message = create_chunk(MAX_FRAME_BYTES - 100);
    endpoints[1].links.send_message(ReplicaMask::ALL, &message);
    let expected = LinkEvent::Message(create_id(0), message);
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].events.contains(&expected)
    });
}

#[test]
fn a_wrong_key_or_epoch_gets_no_link_at_either_end() {
    let (cluster, other_cluster) = (TestCluster::create(), TestCluster::create());
    let next_epoch = ClusterConfig {
        epoch: 1,
        ..cluster.config.clone()
    };
    let acceptor = Endpoint::start(&cluster, 6, None);
    let impostor = Endpoint::start_as(&cluster, &cluster.config, 6, 5, None);
    let mut endpoints = vec![
        Endpoint::start_as(
            &other_cluster,
            &cluster.config,
            0,
            0,
            Some(acceptor.address),
        ),
        Endpoint::start_as(&cluster, &next_epoch, 1, 1, Some(acceptor.address)),
        Endpoint::start(&cluster, 2, Some(impostor.address)),
        acceptor,
        impostor,
    ];
    run_for(&mut endpoints, Duration::from_secs(1), |_| {});
    assert!(endpoints.iter().all(|endpoint| endpoint.events.is_empty()));
}

#[test]
fn a_silently_partitioned_link_is_replaced() {
    let generation = Arc::default();
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| {
        start_proxy(address, &generation)
    });
    for nonce in 1..4 {
        generation.fetch_add(1, Ordering::SeqCst);
        endpoints[0].events.clear();
        exchange_nonces(&mut endpoints, nonce);
        assert!(endpoints[0].count_events(LinkEvent::Up(create_id(0))) >= 1);
    }
}

#[test]
fn replicas_that_stall_in_turn_keep_their_link_and_lose_no_message() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    endpoints[1].send_nonce(7);
    run_for(&mut endpoints[1..], 3 * SILENCE_TIMEOUT, |_| {});
    endpoints[0].events.clear();
    run_for(&mut endpoints[..1], 3 * SILENCE_TIMEOUT, |_| {});
    assert_eq!(endpoints[0].count_events(LinkEvent::Up(create_id(0))), 0);
    endpoints[0].send_nonce(8);
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].has_nonce(0, 7) && endpoints[1].has_nonce(6, 8)
    });
}

#[test]
fn a_link_comes_up_although_loop_iterations_outlast_the_silence_timeout() {
    let cluster = TestCluster::create();
    let acceptor = Endpoint::start(&cluster, 6, None);
    let dialer = Endpoint::start(&cluster, 0, Some(acceptor.address));
    run_until(&mut [acceptor, dialer], |endpoints| {
        thread::sleep(2 * SILENCE_TIMEOUT);
        endpoints
            .iter_mut()
            .for_each(|endpoint| endpoint.send_nonce(1));
        endpoints[0].has_nonce(0, 1) && endpoints[1].has_nonce(6, 1)
    });
}

#[test]
fn a_second_process_with_the_same_key_waits_until_the_first_is_gone() {
    let cluster = TestCluster::create();
    let mut endpoints = connect_endpoints(&cluster, 1, |address| address);
    endpoints[0].events.clear();
    endpoints[1].send_nonce(1);
    endpoints.push(Endpoint::start(&cluster, 0, Some(endpoints[0].address)));
    run_for(&mut endpoints, Duration::from_secs(1), |endpoints| {
        endpoints[1].send_nonce(1)
    });
    assert_eq!(endpoints[0].count_events(LinkEvent::Up(create_id(0))), 0);
    assert_eq!(endpoints[2].events, []);
    endpoints.remove(1);
    exchange_nonces(&mut endpoints, 2);
}

#[test]
fn an_invalid_frame_costs_only_the_link_of_its_sender() {
    let oversized = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    for bytes in [oversized.as_slice(), b"\x01\0\0\0\xff"] {
        let mut endpoints = connect_endpoints(&TestCluster::create(), 2, |address| address);
        endpoints[1].links.send_bytes(ReplicaMask::ALL, bytes);
        endpoints[2].send_nonce(5);
        run_until(&mut endpoints, |endpoints| {
            endpoints[0].links.metrics.peer_penalty_count.get() == 1 && endpoints[0].has_nonce(1, 5)
        });
        assert!(endpoints[0].count_events(LinkEvent::Down(create_id(0))) >= 1);
        exchange_nonces(&mut endpoints, 6);
    }
}

#[test]
fn a_flooding_peer_gets_only_its_budget_per_iteration() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 2, |address| address);
    (0..10_000).for_each(|_| endpoints[1].send_nonce(1));
    endpoints[1].send_nonce(2);
    run_until(&mut endpoints, |endpoints| {
        assert!(
            endpoints[0].count_events(LinkEvent::Message(
                create_id(0),
                Message::Start { nonce: 1 }
            )) <= FRAMES_PER_PERIOD
        );
        let is_done = endpoints[0].has_nonce(0, 2);
        endpoints[0].events.clear();
        is_done
    });
}

#[test]
fn a_peer_that_does_not_read_is_dropped_at_the_queue_limit() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    let message = create_chunk(MAX_FRAME_BYTES / 2);
    // Flushing alone applies no timeout, so only the queue limit can close the link.
    for _ in 0..200 {
        endpoints[1].links.send_message(ReplicaMask::ALL, &message);
        endpoints[1].links.flush_links();
    }
    assert_eq!(endpoints[1].links.events, [LinkEvent::Down(create_id(6))]);
    exchange_nonces(&mut endpoints, 1);
}

#[test]
fn idle_unauthenticated_connections_do_not_keep_a_peer_out() {
    let cluster = TestCluster::create();
    let acceptor = Endpoint::start(&cluster, 6, None);
    let mut idle_streams: Vec<_> = (0..100)
        .map(|_| TcpStream::connect(acceptor.address).unwrap())
        .collect();
    let dialer = Endpoint::start(&cluster, 0, Some(acceptor.address));
    let mut endpoints = [acceptor, dialer];
    exchange_nonces(&mut endpoints, 1);
    idle_streams[0]
        .set_read_timeout(Some(TEST_TIMEOUT))
        .unwrap();
    assert_eq!(idle_streams[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_response_with_too_many_batches_is_refused_before_it_is_decoded() {
    let batch = Arc::new(Batch::new(
        BatchId::default(),
        1,
        0,
        vec![],
        Default::default(),
    ));
    let batches = vec![batch; MAX_BATCHES_PER_MESSAGE as usize + 1];
    let final_batches = Response::FinalBatches {
        retained_height: 0,
        batches: batches.clone(),
        finalization: None,
    };
    for response in [Response::Ancestors(batches), final_batches] {
        let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
        (endpoints[1].links).send_message(ReplicaMask::ALL, &Message::Response(response));
        run_until(&mut endpoints, |endpoints| {
            endpoints[0].links.metrics.peer_penalty_count.get() > 0
        });
    }
}

/// Returns the bytes that each peer gets read in 1 s, if it offers `offered_per_s`.
fn measure_allowances(offered_per_s: [usize; REPLICA_COUNT]) -> [usize; REPLICA_COUNT] {
    let start = Instant::now();
    let mut allowances =
        [(); REPLICA_COUNT].map(|()| Allowance::new(MIN_BYTES_PER_S, MAX_FRAME_BYTES, start));
    let mut totals = [0; REPLICA_COUNT];
    for period in 0..1_000 {
        for index in 0..REPLICA_COUNT {
            let rates = allowances.each_ref().map(|allowance| allowance.rate);
            let credit =
                allowances[index].renew_credit(start + period * Duration::from_millis(1), rates);
            let byte_count = credit.min(offered_per_s[index] / 1_000);
            allowances[index].spend_credit(byte_count);
            totals[index] += byte_count;
        }
    }
    totals
}

#[test]
fn two_flooding_peers_are_limited_but_a_common_load_is_not() {
    const MEGABYTE: usize = 1_000_000;
    let totals = measure_allowances([0, 1, 1, 1, 1, 500, 500].map(|rate| rate * MEGABYTE));
    assert_eq!(totals[1..5], [MEGABYTE; 4]);
    assert!(totals[5] < 14 * MEGABYTE, "{totals:?}");
    let totals = measure_allowances([0, 0, 0, 200, 200, 200, 200].map(|rate| rate * MEGABYTE));
    assert!(totals[3] > 170 * MEGABYTE, "{totals:?}");
}

#[test]
fn a_steady_replica_disconnects_only_the_flooding_peer() {
    for (message, count) in [
        (Message::Start { nonce: 1 }, 1_000),
        (create_chunk(MAX_FRAME_BYTES / 2), 1),
    ] {
        let mut endpoints = connect_endpoints(&TestCluster::create(), 2, |address| address);
        endpoints[0].links.is_steady = true;
        run_until(&mut endpoints, |endpoints| {
            (0..count).for_each(|_| endpoints[1].links.send_message(ReplicaMask::ALL, &message));
            endpoints[0].events.clear();
            endpoints[0].links.metrics.peer_penalty_count.get() > 0
        });
        let penalized = (endpoints[0].links.peers.each_ref())
            .map(|peer| peer.penalty.is_active(Instant::now() - TEST_TIMEOUT, true));
        assert_eq!(penalized[..2], [true, false]);
    }
}

#[test]
fn a_replica_without_the_links_for_a_quorum_is_not_steady() {
    let status = NodeStatus {
        phase: Phase::Voting,
        view: 1,
        final_height: 0,
        final_time_ms: 0,
        final_age_ms: 0,
        clock_offset_ms: 0,
        executed_height: 0,
        stable_height: 0,
        is_transferring: false,
        transfer_count: 0,
        timeout_us: 0,
        timeout_count: 0,
        pending_input_count: 0,
        execution_alarm: None,
        execution_alarm_count: 0,
        peers: Vec::new(),
    };
    let mut endpoints = connect_endpoints(&TestCluster::create(), 4, |address| address);
    let links = &mut endpoints[0].links;
    links.record_status(&status);
    assert!(links.is_steady);
    links.close_link(create_id(0), "the peer restarts");
    links.record_status(&status);
    assert!(!links.is_steady);
}

#[test]
fn the_backlog_of_one_stalled_link_is_within_the_allowance() {
    const RATE: usize = 1_500;
    let start = Instant::now();
    let mut allowance = Allowance::new(MIN_FRAMES_PER_S, BURST_FRAME_COUNT, start);
    let mut backlog_count = 0;
    for period in 0..2_000 {
        backlog_count += RATE / 200;
        if period >= 900 {
            let frame_count = backlog_count.min(FRAMES_PER_PERIOD);
            backlog_count -= frame_count;
            allowance.spend_credit(frame_count);
        }
        let now = start + period * Duration::from_millis(5);
        let credit = allowance.renew_credit(now, [RATE as f64; REPLICA_COUNT]);
        assert!(credit > 0, "period={period}");
    }
}

#[test]
fn a_repeated_penalty_is_longer_unless_the_replica_needs_the_peer() {
    let start = Instant::now();
    let mut penalty = Penalty::default();
    penalty.impose(start);
    let now = start + penalty::MIN_DURATION;
    assert!(!penalty.is_active(now, true));
    penalty.impose(now);
    assert!(penalty.is_active(now, false));
    assert!(penalty.is_active(now + penalty::MIN_DURATION, true));
    assert!(!penalty.is_active(now + penalty::MIN_DURATION, false));

    let now = now + Duration::from_secs(60);
    penalty.impose(now);
    assert!(!penalty.is_active(now + penalty::MIN_DURATION, true));
}

#[test]
fn an_offender_does_not_reconnect_with_the_credit_of_its_absence() {
    let start = Instant::now();
    let now = start + Duration::from_secs(5);
    let mut allowance = Allowance::new(MIN_FRAMES_PER_S, BURST_FRAME_COUNT, start);
    let rates = [0.0; REPLICA_COUNT];
    assert!(allowance.renew_credit(now, rates) > BURST_FRAME_COUNT);
    allowance.limit_credit(now, 0.1);
    assert_eq!(allowance.renew_credit(now, rates), BURST_FRAME_COUNT / 10);
}
