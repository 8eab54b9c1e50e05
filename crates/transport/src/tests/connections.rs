//! Authentication, restarts, partitions and pauses.

use super::*;

/// Checks that both directions deliver everything from `recovery_time` after now.
fn assert_recovery(world: &mut World, recovery_time: Duration) {
    let start = world.read_clock() + recovery_time;
    world.run_ticks(BOTH_WAYS, 17_000, recovery_time + ms(200));
    world.run_for(ms(40));
    assert_below(world.find_delay(Vote, start, 1.0), ms(35));
    assert_below(world.find_delay(Set, start, 1.0), ms(35));
}

#[test]
fn a_restarted_replica_has_its_link_after_two_round_trips() {
    let mut world = World::connect(2, DISTANT);
    // After the longer outages the peer is dialing too, so that the handshakes cross.
    for outage_ms in [0, 100].into_iter().chain((300..360).step_by(4)) {
        for index in [0, 1] {
            world.replicas.remove(&index);
            world.run_for(ms(outage_ms));
            world.start_replica(&create_credentials(index));
            assert_recovery(&mut world, ms(102));
        }
    }
}

#[test]
fn a_link_returns_after_a_partition_without_its_backlog() {
    // The longest outlasts the connection.
    for (outage_ms, recovery_ms) in [(500, 100), (15_000, 100), (40_000, 130)] {
        let mut world = World::connect(2, DISTANT);
        world.wire.borrow_mut().conditions.loss_rate = 1.0;
        world.run_ticks(BOTH_WAYS, 17_000, ms(outage_ms));
        assert_eq!(world.link_events.len(), 2, "both sides report the outage");
        assert_eq!(world.get_replica(0).get_link_status(get_id(1)), None);
        world.wire.borrow_mut().conditions.loss_rate = 0.0;
        assert_recovery(&mut world, ms(recovery_ms));
    }
}

#[test]
fn a_link_returns_after_a_pause() {
    let mut world = World::connect(2, DISTANT);
    world.paused = Some(1);
    world.run_ticks(&[(0, 1)], 17_000, ms(15_000));
    world.paused = None;
    assert_recovery(&mut world, ms(100));
}

/// A starved replica reads its sockets that rarely.
#[test]
fn a_peer_that_runs_every_700_ms_loses_no_message() {
    let mut world = World::connect(2, DISTANT);
    let start = world.read_clock();
    for _ in 0..10 {
        world.paused = Some(1);
        world.run_ticks(&[(0, 1)], 3_000, ms(700));
        world.paused = None;
        world.run_ticks(BOTH_WAYS, 3_000, ms(2));
    }
    world.run_for(ms(100));
    assert_below(world.find_delay(Vote, start, 1.0), ms(730));
    assert_below(world.find_delay(Set, start, 1.0), ms(730));
}

/// The replies to a dial can be read together with the feedback that makes the dial needless.
#[test]
fn a_connection_that_responds_again_is_not_replaced() {
    let mut world = World::connect(2, DISTANT);
    world.paused = Some(1);
    world.run_for(ms(400));
    world.paused = None;
    world.run_for(ms(1));
    world.paused = Some(0);
    let start = world.read_clock();
    world.run_ticks(&[(1, 0)], 3_000, ms(50));
    world.paused = None;
    world.run_ticks(&[(1, 0)], 3_000, ms(200));
    world.run_for(ms(100));
    assert_below(world.find_delay(Vote, start, 1.0), ms(60));
}

#[test]
fn an_idle_link_stays_up_at_any_distance() {
    for round_trip_ms in [0, 450] {
        let mut world = World::connect(
            2,
            Conditions {
                round_trip: ms(round_trip_ms),
                ..DISTANT
            },
        );
        world.run_for(ms(40_000));
        assert_eq!(world.link_events, []);
        assert!(world.get_replica(0).get_link_status(get_id(1)).is_some());
    }
}

#[test]
fn another_key_or_protocol_gets_no_link() {
    let (mut other_key, mut other_protocol) = (create_credentials(1), create_credentials(1));
    other_key.signing_seed = create_credentials(2).signing_seed;
    other_protocol.protocol = "other".into();
    for credentials in [other_key, other_protocol] {
        let mut world = World::connect(1, DISTANT);
        world.start_replica(&credentials);
        // TLS must refuse even a sender that passes the listener's filter.
        for knows_dial_key in [false, true] {
            if knows_dial_key {
                let dial_key = world.get_replica(0).peers[0].keys.dial_key;
                world.get_replica(1).peers[5].keys.dial_key = dial_key;
            }
            world.run_for(ms(3_000));
            assert!(world.link_events.iter().all(|event| event.0 != 0));
        }
    }
}

#[test]
fn a_replaced_key_ends_its_link() {
    let mut world = World::connect(2, DISTANT);
    let mut credentials = create_credentials(1);
    let keys = credentials.public_keys;
    for (key, is_up) in [(keys[1], true), (keys[2], false)] {
        world
            .get_replica(0)
            .set_peer(get_id(1), key, get_address(1))
            .unwrap();
        world.run_for(ms(1_000));
        assert_eq!(world.link_events.is_empty(), is_up);
        assert_eq!(
            world.get_replica(0).get_link_status(get_id(1)).is_some(),
            is_up
        );
    }
    credentials.signing_seed = create_credentials(2).signing_seed;
    world.start_replica(&credentials);
    assert_recovery(&mut world, ms(102));
}

#[test]
fn a_pending_key_gets_a_link_beside_the_current_one() {
    let mut world = World::connect(2, DISTANT);
    let (old, mut new) = (create_credentials(1), create_credentials(1));
    new.signing_seed = create_credentials(2).signing_seed;
    let (id, new_key) = (get_id(1), old.public_keys[2]);
    world.get_replica(0).set_pending_key(id, new_key).unwrap();
    for credentials in [&old, &new, &old, &new] {
        world.start_replica(credentials);
        assert_recovery(&mut world, ms(102));
    }
    (world.get_replica(0).set_peer(id, new_key, get_address(1))).unwrap();
    assert_recovery(&mut world, ms(102));
    world.start_replica(&old);
    world.run_for(ms(3_000));
    assert_eq!(world.get_replica(0).get_link_status(id), None);
}

/// An ICMP error makes the dialer's socket readable, without a datagram.
#[test]
fn a_refused_dial_is_repeated_only_every_25_ms() {
    let mut world = World::connect(1, DISTANT);
    world.wire.borrow_mut().dials.clear();
    for _ in 0..500 {
        world.get_replica(0).mark_readable(Some(get_id(1)));
        world.run_for(ms(1));
    }
    let dials = &world.wire.borrow().dials;
    let count = dials.iter().filter(|it| it.0 == get_address(1)).count();
    assert!((19..=21).contains(&count), "count={count}");
}
