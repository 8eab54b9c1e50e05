//! The packets that a tick's messages take.

use super::*;

const TICK_COUNT: usize = 1_000;

/// Sends a set, an echo and a vote both ways in each tick of 8 ms. Returns the packets and the bytes
/// per tick and direction.
fn measure_ticks(world: &mut World, set_bytes: usize) -> (f64, usize) {
    world.wire.borrow_mut().packet_count = 0;
    let first_bytes = world.wire.borrow().sent_bytes;
    for _ in 0..TICK_COUNT {
        for (priority, byte_count, gap_ms) in [(Set, set_bytes, 3), (Vote, 300, 3), (Vote, 80, 2)] {
            (BOTH_WAYS.iter())
                .for_each(|&(from, to)| world.send_message(from, to, priority, byte_count));
            world.run_for(ms(gap_ms));
        }
    }
    let wire = world.wire.borrow();
    (
        wire.packet_count as f64 / (2 * TICK_COUNT) as f64,
        (wire.sent_bytes - first_bytes) / (2 * TICK_COUNT),
    )
}

#[test]
fn a_link_without_recent_loss_sends_no_redundancy() {
    let mut world = World::connect(2, DISTANT);
    for _ in 0..2 {
        let (packet_count, byte_count) = measure_ticks(&mut world, 2_000);
        assert_below(packet_count, 4.4);
        assert_below(byte_count, 2_700);
        world.wire.borrow_mut().conditions.loss_rate = 0.002;
        assert_below(3_600, measure_ticks(&mut world, 2_000).1);
        world.wire.borrow_mut().conditions.loss_rate = 0.0;
        world.run_for(ms(31_000));
    }
}

#[test]
fn repeats_on_a_lossy_link_take_no_packets_of_their_own() {
    let conditions = Conditions {
        round_trip: ms(20),
        loss_rate: 0.002,
        ..DISTANT
    };
    let mut world = World::connect(2, conditions);
    measure_ticks(&mut world, 400);
    let (packet_count, byte_count) = measure_ticks(&mut world, 400);
    assert_below(1_500, byte_count);
    assert_below(packet_count, 3.1);
}

#[test]
fn a_received_message_causes_no_attempt_to_send() {
    let mut world = World::connect(2, DISTANT);
    let mut attempt_count = 0;
    for _ in 0..100 {
        world.send_message(1, 0, Vote, 80);
        world.run_for(Duration::from_micros(24_900));
        world.paused = Some(0);
        world.run_for(Duration::from_micros(200));
        let now = world.read_clock();
        let (transport, mut message_count) = (world.get_replica(0), 0);
        transport.receive_events(now, |_| {
            message_count += 1;
            Duration::ZERO
        });
        assert_eq!(message_count, 1);
        attempt_count += usize::from(transport.peers[0].get_deadline() <= Some(now));
        world.paused = None;
    }
    // Feedback can be due at that moment.
    assert_below(attempt_count, 10);
}

/// Each poll moves empty slots of this size for every peer.
#[test]
fn a_connection_keeps_its_large_parts_on_the_heap() {
    assert_below(size_of::<crate::connection::Connection<Socket>>(), 256);
}
