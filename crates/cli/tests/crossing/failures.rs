//! Dead areas, and restarts of the train.

use std::collections::BTreeSet;
use std::time::Duration;

use vumara_client::{NetworkRequest, NetworkTrainClient};
use vumara_layout::AreaId;

use crate::console::Console;
use crate::network::{LIFETIME, RunningNetwork, create_line};
use crate::support::{TIMEOUT, wait_until};
use crate::train::{Train, run_to_ends};

#[test]
fn train_before_a_dead_area_stops_at_a_mark_and_stays_renewed() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 0, 1, 1]), 1);
    network.kill_area(1);
    let mut train = Train::register(&network, 0, 1, 0..=5, 0b10011);
    train.wait_for_permission_end(Some(2));
    train.assert_permission_limit(Some(2), LIFETIME);
    let reply = train.send_move(TIMEOUT).unwrap();
    assert_eq!(reply.unanswered_areas, BTreeSet::from([AreaId(1)]));
    train.wait_for_permission_end(Some(2));

    network.start_area(1);
    train.wait_for_permission_end(Some(5));
    network.kill_area(1);
    train.wait_for_permission_end(Some(2));

    let request = NetworkRequest::Move {
        path: Vec::new(),
        marks: 0,
    };
    let error = train
        .client
        .send_request(&request, Duration::from_secs(2))
        .unwrap_err();
    assert!(
        error.to_string().contains("no 3 matching answers"),
        "{error}"
    );
    network.kill_area(0);
    let (keys, timeout) = (network.read_train_keys(0), Duration::from_millis(100));
    let error = NetworkTrainClient::connect(&network.config, keys, timeout)
        .err()
        .unwrap();
    assert!(
        error.to_string().starts_with("area=area-0: no 3 matching"),
        "{error}"
    );
}

#[test]
fn train_that_leaves_a_dead_area_keeps_running_and_releases_later() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1, 1, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 2, 0..=3, u64::MAX);
    train.wait_for_permission_end(Some(3));
    network.kill_area(0);
    // Its rear is still in the dead area.
    train.wait_for_permission_end(None);
    train.set_position(&network, 1..2);
    train.assert_permission_limit(Some(3), LIFETIME);
    train.route = network.build_path(0..=4);
    train.wait_for_permission_end(Some(4));
    train.restart(&network);
    train.route = network.build_path(0..=5);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    network.start_area(0);
    train.wait_for_holdings(&network, &[0, 1]);
}

/// The procedure of `docs/areas.md`, for a train that draws forward and for one that sets back.
#[test]
fn dispatchers_move_a_train_that_stands_across_the_border_of_a_dead_area() {
    for is_reversing in [false, true] {
        let (dead_area, live_area) = (u32::from(is_reversing), u32::from(!is_reversing));
        let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
        let mut train = Train::register(&network, 0, 2, 1..=3, u64::MAX);
        network.kill_area(dead_area);
        train.wait_for_permission_end(None);

        // It obtains the track for the movement without the dead area.
        let (boundaries, blocks) = match is_reversing {
            true => ([3, 2, 1, 0], "B1 B0"),
            false => ([1, 2, 3, 4], "B2 B3"),
        };
        train.route = network.build_path(boundaries);
        wait_until("the train holds its path in the live area", || {
            assert_eq!(train.run_cycle(), None);
            let mut held = train.client.get_planner().iter_held_segments();
            held.any(|it| it == train.route[2])
        });
        let consoles = [0, 1].map(|index| Console(&network, live_area, index));
        let text = consoles[0].run_text(&format!("show-train 0 --area area-{live_area}"), 0);
        assert!(blocks.split(' ').all(|it| text.contains(it)), "{text}");
        let passage = format!("permit-passage 0 --speed-kmh 10 {blocks} --area area-{live_area}");
        consoles[0].run_text(&passage, 4);
        consoles[1].run_text(&passage, 0);

        // No order of the live area stands in for the dead one's permission.
        train.assert_permission_limit(None, Duration::from_secs(1));
        train.set_position(&network, 1..3);
        wait_until("the train is permitted at the passage's speed", || {
            train.run_cycle();
            let blocks = train.client.get_permitted_path(&train.route[1..]);
            let terms = blocks
                .iter()
                .map(|it| (it.held.speed_limit_kmh, it.held.is_on_sight));
            terms.eq([(Some(10), true); 2])
        });
        network.start_area(dead_area);
        let mut expected = [2, 2];
        expected[dead_area as usize] = 0;
        train.wait_for_holdings(&network, &expected);
    }
}

#[test]
fn restart_at_each_step_of_a_crossing_strands_no_block() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=4, 0b1001);
    // Each process ends one reply later than the previous one, until one has the whole stretch.
    let mut reply_count = 0;
    wait_until("the stretch is held", || {
        reply_count += 1;
        train.restart(&network);
        train.send_move(Duration::ZERO);
        let list_replies =
            |it: &Train| [0, 1].map(|area| it.client.get_reply(AreaId(area)).cloned());
        for _ in 0..reply_count {
            let replies = list_replies(&train);
            for _ in 0..500 {
                train.client.run_for(Duration::from_millis(1)).unwrap();
                assert!([None, Some(1), Some(4)].contains(&train.find_permission_end()));
                if list_replies(&train) != replies {
                    break;
                }
            }
        }
        network.count_held_blocks(0) == [2, 2]
    });
    let mut position = 0..0;
    wait_until("the train has arrived", || {
        if std::mem::replace(&mut position, train.position.clone()) != train.position {
            train.restart(&network);
        }
        train.advance(&network)
    });
    train.restart(&network);
    train.wait_for_holdings(&network, &[0, 1]);
}

#[test]
fn crash_of_either_area_during_a_crossing_loses_and_strands_no_block() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 0, 0]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=1, 0b101001);
    // These crashes interrupt a request for a stretch, and the later ones a release.
    for (area, boundary, end) in [(1, 4, 4), (0, 6, 6)] {
        train.route = network.build_path(0..=boundary);
        train.send_move(Duration::from_millis(30));
        network.kill_area(area);
        train.run_cycle();
        network.start_area(area);
        train.wait_for_permission_end(Some(end));
    }
    for (area, position, expected) in [(0, 2..3, [2, 2]), (1, 4..5, [2, 0])] {
        train.set_position(&network, position);
        train.send_move(Duration::from_millis(10));
        network.kill_area(area);
        train.run_cycle();
        network.start_area(area);
        train.wait_for_holdings(&network, &expected);
        train.wait_for_permission_end(Some(6));
    }
}
