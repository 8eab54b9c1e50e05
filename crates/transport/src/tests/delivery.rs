//! Delay and throughput under loss, reordering and congestion.

use super::*;

#[test]
fn lost_packets_cost_no_round_trip() {
    for (loss_rate, set_bytes) in [(0.002, 400), (0.002, 35_000), (0.01, 4_000), (0.01, 35_000)] {
        let mut world = World::connect(
            2,
            Conditions {
                loss_rate,
                ..DISTANT
            },
        );
        world.run_ticks(BOTH_WAYS, set_bytes, ms(1_000));
        let start = world.read_clock();
        world.run_ticks(BOTH_WAYS, set_bytes, ms(10_000));
        world.run_for(ms(300));
        for priority in [Vote, Set] {
            // A retransmission would take 75 ms or more.
            assert_below(world.find_delay(priority, start, 0.998), ms(31));
            assert_below(world.find_delay(priority, start, 1.0), ms(200));
        }
    }
}

#[test]
fn redundancy_is_small_on_a_distant_link_and_absent_on_a_clean_near_one() {
    let near = Conditions {
        round_trip: Duration::from_micros(200),
        ..DISTANT
    };
    for (conditions, max_ratio) in [(DISTANT, 1.17), (near, 1.07)] {
        let mut world = World::connect(2, conditions);
        let start = world.read_clock();
        world.wire.borrow_mut().sent_bytes = 0;
        world.run_ticks(BOTH_WAYS, 35_000, ms(3_000));
        let payload_bytes =
            world.count_delivered_bytes(0, start) + world.count_delivered_bytes(1, start);
        assert_below(
            world.wire.borrow().sent_bytes as f64 / payload_bytes as f64,
            max_ratio,
        );
    }
}

#[test]
fn messages_of_every_size_arrive_once_despite_heavy_loss_and_reordering() {
    let mut world = World::connect(
        2,
        Conditions {
            jitter: ms(10),
            ..DISTANT
        },
    );
    world.wire.borrow_mut().conditions.loss_rate = 0.1;
    let start = world.read_clock();
    for byte_count in (1_160..1_210).chain([8, 2_352, 2_353, 20_000, 400_000]) {
        for priority in [Vote, Set, Bulk] {
            world.send_message(0, 1, priority, byte_count);
        }
        world.run_for(ms(5));
    }
    world.run_for(ms(5_000));
    for priority in [Vote, Set, Bulk] {
        assert_below(world.find_delay(priority, start, 1.0), ms(5_000));
    }
}

#[test]
fn random_loss_and_jitter_do_not_limit_throughput() {
    let mut world = World::connect(
        2,
        Conditions {
            loss_rate: 0.01,
            jitter: ms(5),
            ..DISTANT
        },
    );
    let start = world.read_clock();
    // 100 Mbit/s, where loss-based congestion control would allow 3.
    world.run_ticks(&[(0, 1)], 100_000, ms(4_000));
    world.run_for(ms(300));
    assert_below(world.find_delay(Set, start + ms(1_000), 0.98), ms(45));
}

#[test]
fn a_transfer_uses_the_idle_capacity_without_delaying_votes_or_sets() {
    // One long response, and responses with pauses between them.
    for (byte_count, interval) in [(8 << 20, ms(400)), (1 << 20, ms(120))] {
        let mut world = World::connect(
            2,
            Conditions {
                loss_rate: 0.002,
                ..DISTANT
            },
        );
        let start = world.read_clock();
        while world.read_clock() < start + ms(6_000) {
            world.send_message(0, 1, Bulk, byte_count);
            world.run_ticks(BOTH_WAYS, 17_000, interval);
        }
        world.run_for(ms(200));
        assert_below(world.find_delay(Vote, start, 0.99), ms(36));
        assert_below(world.find_delay(Set, start, 0.99), ms(36));
        assert_below(6 * 9_000_000, world.count_delivered_bytes(0, start));
    }
}

#[test]
fn overloaded_links_share_a_bottleneck_and_keep_its_queue_short() {
    for (bytes_per_s, max_queue, max_vote_delay) in [
        (LINE_BYTES_PER_S, ms(500), ms(50)),
        (LINE_BYTES_PER_S, ms(4), ms(35)),
        (LINE_BYTES_PER_S / 5.0, ms(500), ms(120)),
    ] {
        let bottleneck = Some((bytes_per_s, max_queue));
        let mut world = World::connect(
            3,
            Conditions {
                bottleneck,
                ..DISTANT
            },
        );
        world.run_ticks(&[(1, 0)], 200_000, ms(1_000));
        world.run_ticks(&[(1, 0), (2, 0)], 200_000, ms(2_000));
        let start = world.read_clock();
        world.wire.borrow_mut().dropped_bytes = 0;
        world.run_ticks(&[(1, 0), (2, 0)], 200_000, ms(4_000));
        let capacity_bytes = 4.0 * bytes_per_s;
        for sender in [1, 2] {
            assert_below(
                0.33,
                world.count_delivered_bytes(sender, start) as f64 / capacity_bytes,
            );
            let status = world
                .get_replica(sender)
                .get_link_status(get_id(0))
                .unwrap();
            assert_below(ms(300), status.queue_delay);
            let estimated_share = status.bytes_per_s as f64 / bytes_per_s;
            assert!((0.2..1.0).contains(&estimated_share), "{estimated_share}");
        }
        assert_below(
            world.wire.borrow().dropped_bytes as f64 / capacity_bytes,
            0.1,
        );
        assert_below(world.find_delay(Vote, start, 0.9), max_vote_delay);
    }
}
