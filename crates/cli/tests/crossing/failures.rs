//! Dead areas, and restarts of the train.

use std::collections::BTreeSet;
use std::time::Duration;

use vumara_client::{NetworkRequest, NetworkTrainClient};
use vumara_layout::AreaId;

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
    train.assert_permission_limit(Some(3), LIFETIME);
    train.route = network.build_path(0..=4);
    train.wait_for_permission_end(Some(4));
    train.restart(&network);
    train.route = network.build_path(0..=5);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    network.start_area(0);
    train.wait_for_holdings(&network, &[0, 1]);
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
