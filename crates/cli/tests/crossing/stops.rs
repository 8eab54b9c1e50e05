//! Stop orders near a border, and what else a train stores.

use std::time::Duration;

use vumara_authority::{
    BlockId, Command, CommandReply, Outcome, Restriction, RestrictionId, TrainId,
};
use vumara_client::{NetworkClientError, NetworkReply, NetworkRequest, NetworkTrainClient};
use vumara_layout::AreaId;

use crate::network::{RunningNetwork, create_line};
use crate::support::{TIMEOUT, wait_until};
use crate::train::Train;

const STOP: Command = Command::Impose {
    id: RestrictionId(1),
    restriction: Restriction::StopTrain { train: TrainId(0) },
};
const LIFT: Command = Command::Lift {
    id: RestrictionId(1),
};

#[test]
fn answer_to_an_earlier_equal_request_does_not_answer_the_call() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=2, u64::MAX);
    train.wait_for_permission_end(Some(2));
    train.send_move(TIMEOUT).unwrap();
    train.send_move(Duration::ZERO);
    // The train's answer is sent before this one, and waits in its sockets.
    network.send_command(0, 0, &STOP);
    let has_stop = |it: NetworkReply| it.replies[&AreaId(0)].reply.stop_order.is_some();
    assert!(train.send_move(Duration::ZERO).is_none_or(has_stop));
    assert!(train.send_move(TIMEOUT).is_some_and(has_stop));
}

fn wait_for_stop(train: &mut Train, area: u32) {
    wait_until("the train has received the stop", || {
        train.run_cycle();
        train.client.get_planner().find_stopping_area() == Some(AreaId(area))
    });
    assert_eq!(train.find_permission_end(), None);
}

#[test]
fn stop_applies_after_braking_across_the_border_and_after_a_restart() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    train.wait_for_permission_end(Some(4));
    assert!(matches!(
        network.send_command(0, 0, &STOP),
        CommandReply::Imposed(_)
    ));
    wait_for_stop(&mut train, 0);
    train.route = network.build_path(0..=5);
    train.set_position(&network, 2..3);
    train.wait_for_holdings(&network, &[1, 2]);
    train.assert_permission_limit(None, Duration::from_secs(1));
    train.restart(&network);
    wait_for_stop(&mut train, 0);
    train.assert_permission_limit(None, Duration::from_secs(1));
    assert_eq!(network.send_command(0, 0, &LIFT), CommandReply::Applied);
    train.wait_for_permission_end(Some(5));
    train.wait_for_holdings(&network, &[0, 3]);
}

#[test]
fn stop_of_a_dead_area_applies_after_a_restart_until_the_area_certifies_its_end() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    train.wait_for_permission_end(Some(4));
    network.send_command(0, 0, &STOP);
    wait_for_stop(&mut train, 0);
    train.set_position(&network, 2..3);
    network.kill_area(0);
    train = train.restart_after_exit(&network);
    train.assert_permission_limit(None, Duration::from_secs(3));

    network.start_area(0);
    assert_eq!(network.send_command(0, 0, &LIFT), CommandReply::Applied);
    train.wait_for_permission_end(Some(4));
    train.wait_for_holdings(&network, &[0, 2]);
    // A dispatcher can see the release before the train does, which keeps its stored stop until then.
    wait_until("the area has answered the train's release", || {
        train.run_cycle();
        train.client.get_planner().find_stop_to_store(AreaId(0)) == Some(false)
    });
    network.kill_area(0);
    train = train.restart_after_exit(&network);
    train.wait_for_permission_end(Some(4));
}

#[test]
fn guest_stops_a_train_that_approaches_its_area() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=3, u64::MAX);
    train.wait_for_permission_end(Some(3));
    assert!(matches!(
        network.send_command(1, 0, &STOP),
        CommandReply::Imposed(_)
    ));
    wait_for_stop(&mut train, 0);
    assert_eq!(network.send_command(1, 0, &LIFT), CommandReply::Applied);
    train.wait_for_permission_end(Some(3));
}

#[test]
fn train_that_restarts_with_its_rear_in_a_dead_area_waits_for_that_area() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 2, 1..=5, u64::MAX);
    let impose = |id, restriction| Command::Impose {
        id: RestrictionId(id),
        restriction,
    };
    let (blocks, speed_kmh) = (vec![BlockId(1)], 60);
    network.send_command(
        0,
        0,
        &impose(
            1,
            Restriction::StopBlocks {
                blocks: blocks.clone(),
            },
        ),
    );
    network.send_command(
        0,
        0,
        &impose(2, Restriction::SpeedLimit { blocks, speed_kmh }),
    );
    let wait_for_rear = |train: &mut Train, is_stopped| {
        wait_until("the train knows the state of its rear's block", || {
            train.run_cycle();
            let reply =
                (train.client.get_reply(AreaId(0))).filter(|it| it.outcome != Outcome::Described);
            let rear = reply.and_then(|it| it.authority.first());
            rear.is_some_and(|it| it.is_stopped == is_stopped && it.speed_limit_kmh.is_some())
        });
    };
    wait_for_rear(&mut train, true);
    network.kill_area(0);
    train = train.restart_after_exit(&network);
    train.assert_permission_limit(None, Duration::from_secs(3));

    network.start_area(0);
    assert_eq!(network.send_command(0, 0, &LIFT), CommandReply::Applied);
    wait_for_rear(&mut train, false);
    network.kill_area(0);
    train = train.restart_after_exit(&network);
    train.assert_permission_limit(None, Duration::from_secs(3));
    network.start_area(0);
    train.wait_for_permission_end(Some(4));
    let blocks = (train.client).get_permitted_path(&train.route[..2]);
    assert_eq!(blocks[0].held.speed_limit_kmh, Some(speed_kmh));
}

#[test]
fn stored_stop_applies_without_the_keys_of_its_area() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 1]), 2);
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    train.wait_for_permission_end(Some(4));
    network.send_command(0, 0, &STOP);
    wait_for_stop(&mut train, 0);
    train.set_position(&network, 2..3);
    drop(train.client);
    let mut keys = network.read_train_keys(0);
    keys.remove(&AreaId(0));
    train.client = NetworkTrainClient::connect(&network.config, keys, TIMEOUT).unwrap();
    train.assert_permission_limit(None, Duration::from_secs(3));
    let other_keys = network.read_train_keys(1).remove(&AreaId(0)).unwrap();
    let error = train.client.replace_keys(AreaId(0), other_keys);
    assert!(matches!(
        error,
        Err(NetworkClientError::DifferentTrains { .. })
    ));
}

#[test]
fn deregistration_ends_a_passage_in_a_dead_area_after_a_restart() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=1, u64::MAX);
    let passage = Command::PermitPassage {
        train: TrainId(0),
        blocks: vec![BlockId(0)],
        speed_kmh: 20,
        closure: None,
        giver: None,
    };
    let has_passage = |network: &RunningNetwork| {
        let reply = network.send_command(1, 1, &Command::ListPassages { train: TrainId(0) });
        reply
            != CommandReply::Passages {
                entries: Vec::new(),
            }
    };
    for dispatcher in [0, 1] {
        network.send_command_as(dispatcher, 1, 1, &passage);
    }
    assert!(has_passage(&network));
    network.kill_area(1);
    let (path, marks) = (Vec::new(), 0);
    (train
        .client
        .send_request(&NetworkRequest::Move { path, marks }, TIMEOUT))
    .unwrap();
    train = train.restart_after_exit(&network);
    network.start_area(1);
    wait_until("the passage has ended", || {
        train.client.run_for(Duration::from_millis(100)).unwrap();
        !has_passage(&network)
    });
}
