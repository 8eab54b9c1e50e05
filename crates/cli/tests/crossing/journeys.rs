//! What a train has stored applies only to the journey in which it was stored.

use std::fs;
use std::time::Duration;

use vumara_client::{NetworkRequest, NetworkTrainClient};
use vumara_layout::AreaId;

use crate::network::{RunningNetwork, create_line};
use crate::support::{TIMEOUT, wait_until};
use crate::train::Train;

const DEREGISTRATION: NetworkRequest = NetworkRequest::Move {
    path: Vec::new(),
    marks: 0,
};

/// Runs a process of train 0 that has its own link directory, and opens both sessions.
fn run_other_process(network: &RunningNetwork, is_deregistering: bool) {
    let (mut config, links) = (network.config.clone(), tempfile::tempdir().unwrap());
    (config.services.iter_mut()).for_each(|it| it.link_directory = links.path().into());
    let keys = network.read_train_keys(0);
    let mut client = NetworkTrainClient::connect(&config, keys, TIMEOUT).unwrap();
    for area in [AreaId(0), AreaId(1)] {
        client.wait_for_session(area, TIMEOUT).unwrap();
    }
    if is_deregistering {
        client.send_request(&DEREGISTRATION, TIMEOUT).unwrap();
    }
}

fn check_outdated_rear(is_registering: bool) {
    let mut network = RunningNetwork::start(&create_line(&[0, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 2, 0..=3, u64::MAX);
    run_other_process(&network, is_registering);
    network.kill_area(0);
    train = train.restart_after_exit(&network);
    let path = train.route[..2].to_vec();
    let request = NetworkRequest::Register { path };
    if is_registering {
        wait_until("area 1 has accepted the registration", || {
            let result = train.client.send_request(&request, Duration::from_secs(1));
            assert!(result.is_err(), "area 0 is dead");
            train.client.get_planner().has_listed_blocks(AreaId(1))
        });
    }
    wait_until("area 1 has extended the path", || {
        train.run_cycle();
        train.client.get_planner().iter_held_segments().count() == 2
    });
    train.assert_permission_limit(None, Duration::from_secs(2));
    network.start_area(0);
    if is_registering {
        wait_until("area 0 has accepted the registration", || {
            train.client.send_request(&request, TIMEOUT).unwrap();
            train.client.get_planner().has_listed_blocks(AreaId(0))
        });
    }
    train.wait_for_permission_end(Some(3));
}

#[test]
fn registration_waits_for_a_dead_area_under_the_rear() {
    check_outdated_rear(true);
}

#[test]
fn train_waits_for_a_dead_area_under_its_rear_after_a_session_of_another_process() {
    check_outdated_rear(false);
}

#[test]
fn stored_deregistration_releases_blocks_unless_another_process_has_had_the_session() {
    for (has_other_process, expected_count) in [(false, 0), (true, 1)] {
        let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
        let mut train = Train::register(&network, 0, 2, 0..=2, u64::MAX);
        network.kill_area(1);
        // This process knows the session of area 1 only from its files.
        train = train.restart_after_exit(&network);
        train.client.send_request(&DEREGISTRATION, TIMEOUT).unwrap();
        drop(train);
        network.start_area(1);
        if has_other_process {
            run_other_process(&network, false);
        }
        let keys = network.read_train_keys(0);
        let mut client = NetworkTrainClient::connect(&network.config, keys, TIMEOUT).unwrap();
        wait_until("the deregistration has ended", || {
            client.run_for(Duration::from_millis(100)).unwrap();
            !client.get_planner().is_deregistering(AreaId(1))
        });
        assert_eq!(network.count_held_blocks(0), [0, expected_count]);
    }
}

#[test]
fn deregistration_whose_deletion_is_lost_spares_the_next_journey() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=2, u64::MAX);
    train.client.wait_for_session(AreaId(1), TIMEOUT).unwrap();
    network.kill_area(1);
    train.client.send_request(&DEREGISTRATION, TIMEOUT).unwrap();
    let find_file = || {
        let files = fs::read_dir(&network.config.services[1].link_directory).ok()?;
        let mut paths = files.map(|it| it.unwrap().path());
        paths.find(|it| it.extension().is_some_and(|it| it == "deregistration"))
    };
    wait_until("the deregistration is stored", || find_file().is_some());
    let file = find_file().unwrap();
    let content = fs::read(&file).unwrap();
    network.start_area(1);
    train.set_position(&network, 1..2);
    let path = train.route[1..].to_vec();
    let request = NetworkRequest::Register { path };
    wait_until("the next journey has begun", || {
        train.client.send_request(&request, TIMEOUT).unwrap();
        train.client.get_planner().has_listed_blocks(AreaId(1))
    });
    drop(train);
    fs::write(file, content).unwrap();
    let keys = network.read_train_keys(0);
    let mut client = NetworkTrainClient::connect(&network.config, keys, TIMEOUT).unwrap();
    wait_until("the deregistration has ended", || {
        client.run_for(Duration::from_millis(100)).unwrap();
        !client.get_planner().is_deregistering(AreaId(1))
    });
    assert_eq!(network.count_held_blocks(0), [0, 1]);
}
