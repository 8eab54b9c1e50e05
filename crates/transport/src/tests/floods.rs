//! What a faulty peer or an outsider can cost.

use std::net::SocketAddr;

use bytes::Bytes;

use super::*;
use crate::connection::Connection;

const NEAR: Conditions = Conditions {
    round_trip: Duration::from_millis(1),
    bottleneck: None,
    ..DISTANT
};

fn find_connection(world: &mut World, index: usize, peer: usize) -> &mut Connection<Socket> {
    let mut peers = world.get_replica(index).peers.iter_mut();
    let peer = peers
        .find(|candidate| candidate.id == get_id(peer))
        .unwrap();
    &mut peer.active.as_mut().unwrap().connection
}

fn get_connection(world: &mut World, index: usize, peer: usize) -> &mut quinn_proto::Connection {
    &mut find_connection(world, index, peer).quic
}

/// Returns a packet that has the connection ID of replica 0 for `peer`, and does not decrypt.
fn forge_tagged_packet(world: &mut World, peer: usize) -> [u8; 1_400] {
    let (mut packet, tag) = ([0x40; _], find_connection(world, 0, peer).tag);
    let id = tag.create_id_generator().generate_cid();
    packet[1..=id.len()].copy_from_slice(&id);
    packet
}

/// Replica 2 floods replica 0 for 1 s. Checks that replica 1 is not delayed, and that replica 2 is
/// served again after a restart. Returns what replica 0 has decrypted of the flood.
fn run_flood(mut send_flood: impl FnMut(&mut World)) -> quinn_proto::ConnectionStats {
    let mut world = World::connect(3, NEAR);
    let start = world.read_clock();
    for _ in 0..1_000 {
        send_flood(&mut world);
        world.send_message(1, 0, Vote, 200);
        world.send_message(2, 0, Set, 8);
        world.run_for(ms(1));
    }
    assert_below(world.find_delay(Vote, start, 1.0), ms(1));
    let statistics = get_connection(&mut world, 0, 2).stats();
    world.start_replica(&create_credentials(2));
    world.run_for(ms(100));
    let repair_time = world.read_clock();
    world.run_ticks(&[(2, 0)], 400, ms(100));
    assert_below(world.find_delay(Set, repair_time, 1.0), ms(1));
    statistics
}

#[test]
fn a_flood_of_short_messages_is_throttled() {
    let statistics = run_flood(|world| (0..100).for_each(|_| world.send_message(2, 0, Set, 8)));
    assert_below(5_000, statistics.frame_rx.datagram);
    assert_below(statistics.frame_rx.datagram, 16_000);
}

/// Few bytes, but each frame costs a step of the decoder and holds no message.
#[test]
fn a_flood_of_empty_frames_is_throttled() {
    let statistics = run_flood(|world| {
        let mut datagrams = get_connection(world, 2, 0).datagrams();
        (0..3_750).for_each(|_| datagrams.send(Bytes::new(), true).unwrap());
    });
    assert_below(statistics.udp_rx.bytes, 750_000);
}

#[test]
fn a_flood_of_bytes_that_do_not_decrypt_is_throttled() {
    let statistics = run_flood(|world| {
        let source = get_connection(world, 0, 2).remote_address();
        let destination = get_connection(world, 2, 0).remote_address();
        let packet = forge_tagged_packet(world, 2);
        (0..20).for_each(|_| (world.wire.borrow_mut()).send_packet(source, destination, &packet));
    });
    assert_below(1_000_000, statistics.udp_rx.bytes);
    assert_below(statistics.udp_rx.bytes, 3_700_000);
}

#[test]
fn packets_with_the_forged_address_of_a_peer_do_not_delay_that_peer() {
    run_impersonation(|_| [0x40; _]);
}

/// Only decrypting a packet shows its sender. See `journal/rollback-and-forged-addresses.md`.
#[test]
#[should_panic(expected = "a vote of the impersonated peer is late")]
fn forged_packets_of_a_host_that_reads_the_link_do_not_delay_the_peer() {
    run_impersonation(|world| forge_tagged_packet(world, 1));
}

/// Floods replica 0 from the address of replica 1.
fn run_impersonation(forge_packet: fn(&mut World) -> [u8; 1_400]) {
    let mut world = World::connect(2, NEAR);
    let packet = forge_packet(&mut world);
    let source = get_connection(&mut world, 0, 1).remote_address();
    let destination = get_connection(&mut world, 1, 0).remote_address();
    let start = world.read_clock();
    for _ in 0..200 {
        (0..20).for_each(|_| (world.wire.borrow_mut()).send_packet(source, destination, &packet));
        world.send_message(1, 0, Vote, 200);
        world.run_for(ms(1));
    }
    world.run_for(ms(1_000));
    let delay = world.find_delay(Vote, start, 1.0);
    assert!(
        delay < ms(5),
        "a vote of the impersonated peer is late: delay={delay:?}"
    );
}

#[test]
fn a_flood_of_handshakes_is_throttled() {
    let mut world = World::connect(
        2,
        Conditions {
            round_trip: Duration::ZERO,
            ..NEAR
        },
    );
    for _ in 0..500 {
        world.start_replica(&create_credentials(1));
        world.run_for(ms(1));
    }
    let link_count = (world.link_events.iter())
        .filter(|&&event| event == (0, 1, true))
        .count();
    assert_below(10, link_count);
    assert_below(link_count, 90);
}

#[test]
fn a_flooded_listener_delays_neither_a_link_nor_a_restart() {
    let mut world = World::connect(2, NEAR);
    let start = world.read_clock();
    // A long header with the connection ID of a dial by replica 1.
    let mut datagram = [1; 1_200];
    datagram[..6].copy_from_slice(&[0xc0, 0, 0, 0, 1, 20]);
    for step in 0..500 {
        for _ in 0..300 {
            world
                .wire
                .borrow_mut()
                .send_packet(get_address(9), get_address(0), &datagram);
        }
        match step {
            200 => world.start_replica(&create_credentials(2)),
            _ => world.send_message(1, 0, Vote, 200),
        }
        world.run_for(ms(1));
    }
    assert_below(world.find_delay(Vote, start, 1.0), ms(1));
    assert!(world.get_replica(0).get_link_status(get_id(2)).is_some());
}

#[test]
fn work_that_the_caller_reports_is_charged() {
    let mut world = World::connect(2, NEAR);
    let start = world.read_clock();
    world
        .get_replica(0)
        .charge_peer(get_id(1), Duration::from_secs(10));
    world.send_message(1, 0, Vote, 200);
    world.run_for(ms(100));
    assert_below(ms(40), world.find_delay(Vote, start, 1.0));
    assert_below(world.find_delay(Vote, start, 1.0), ms(66));
}

/// Returns several dials of each of the replicas 0 and 1 to the other, as an outsider can record them.
fn record_dials() -> Vec<(SocketAddr, Vec<u8>)> {
    let mut dials = Vec::new();
    for index in [0, 1] {
        let mut world = World::connect(0, DISTANT);
        world.start_replica(&create_credentials(index));
        world.run_for(ms(20_000));
        dials.append(&mut world.wire.borrow_mut().dials);
    }
    dials.retain(|dial| [0, 1].map(get_address).contains(&dial.0));
    dials.dedup();
    dials
}

/// Each millisecond, sends both replicas a dial from another port, and some bytes to the sockets
/// that those dials may have opened.
fn replay_dials(
    world: &mut World,
    dials: &[(SocketAddr, Vec<u8>)],
    byte_count: usize,
    step: usize,
) {
    let mut wire = world.wire.borrow_mut();
    for destination in [0, 1].map(get_address) {
        let own_dials = Vec::from_iter(dials.iter().filter(|dial| dial.0 == destination));
        let bytes = &own_dials[step % own_dials.len()].1;
        let get_source = |step| SocketAddr::new(get_address(9).ip(), (step % 50) as u16);
        wire.send_packet(
            get_source(step),
            destination,
            &bytes[..byte_count.min(bytes.len())],
        );
        (0..4).for_each(|it| wire.send_packet(get_source(it), destination, &[0x40; 1_200]));
    }
}

#[test]
fn replayed_dials_delay_no_link() {
    let dials = record_dials();
    for byte_count in [26, usize::MAX] {
        let mut world = World::connect(2, NEAR);
        let start = world.read_clock();
        for step in 0..1_000 {
            replay_dials(&mut world, &dials, byte_count, step);
            world.send_message(1, 0, Vote, 200);
            world.run_for(ms(1));
        }
        world.run_for(ms(1));
        assert_below(world.find_delay(Vote, start, 1.0), ms(1));
        assert_eq!(world.link_events, []);
    }
}

#[test]
fn replayed_dials_delay_a_restart_by_one_round_trip() {
    let (dials, mut world) = (record_dials(), World::connect(2, DISTANT));
    for step in 0..5_000 {
        replay_dials(&mut world, &dials, usize::MAX, step);
        match step % 500 {
            100 => world.start_replica(&create_credentials(step / 500 % 2)),
            255 => {
                (BOTH_WAYS.iter()).for_each(|&(from, to)| world.send_message(from, to, Vote, 200))
            }
            _ => {}
        }
        world.run_for(ms(1));
    }
    let start = world.transfers[0].sent_at;
    assert_below(world.find_delay(Vote, start, 1.0), ms(30));
}
