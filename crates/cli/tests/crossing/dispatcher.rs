//! `NetworkDispatcherClient` on a line of three areas.

use std::collections::BTreeMap;
use std::time::Duration;

use vumara_authority::{Command, Restriction, RestrictionId, TrainId};
use vumara_client::AreaStatus::{self, *};
use vumara_client::{AreaResults, NetworkDispatcherClient};
use vumara_layout::AreaId;

use crate::network::{RunningNetwork, create_line};
use crate::support::TIMEOUT;
use crate::train::Train;

const ID: RestrictionId = RestrictionId(1);

pub fn create_dispatcher(
    network: &RunningNetwork,
    area: usize,
    index: u32,
) -> NetworkDispatcherClient {
    let key_file = network.directories[area].get_dispatcher_key_file(index);
    let keys = network.config.read_dispatcher_keys(&key_file).unwrap();
    NetworkDispatcherClient::new(&network.config, keys)
}

pub fn list_statuses(results: &AreaResults) -> Vec<AreaStatus> {
    results.values().map(|it| it.status).collect()
}

#[test]
fn orders_about_a_train_state_whether_they_cover_it() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 2]), 2);
    let [mut first, mut second] = [0, 1].map(|index| create_dispatcher(&network, 0, index));
    let mut train = Train::register(&network, 0, 1, 0..=3, u64::MAX);
    train.wait_for_permission_end(Some(3));
    for (index, expected) in [(0, true), (1, false)] {
        let stop = first.stop_train(ID, TrainId(index), TIMEOUT);
        assert_eq!(
            list_statuses(&stop.areas),
            [Applied, Applied, NotAuthorized]
        );
        assert_eq!(stop.is_train_covered, expected);
        train.wait_for_permission_end((index == 1).then_some(3));
        let conflict = second.stop_train(ID, TrainId(index), TIMEOUT);
        assert_eq!(list_statuses(&conflict.areas)[..2], [Refused; 2]);
        assert_eq!(
            list_statuses(&first.lift_restriction(ID, TIMEOUT)),
            [Applied; 2]
        );
    }
    let removal = first.begin_removal(ID, TrainId(0), TIMEOUT);
    assert_eq!(
        list_statuses(&removal.areas)[..2],
        [AwaitingConfirmation, NotAuthorized]
    );
    train.wait_for_permission_end(None);
    for dispatcher in [&mut second, &mut first] {
        let removal = dispatcher.begin_removal(ID, TrainId(0), TIMEOUT);
        assert_eq!(list_statuses(&removal.areas)[0], Applied);
        assert!(!removal.is_train_covered);
    }
    let removal = first.begin_removal(RestrictionId(2), TrainId(1), TIMEOUT);
    assert_eq!(list_statuses(&removal.areas)[1], Applied);
    assert!(!removal.is_train_covered);

    // A standby fences `first`, whose queries must not take the session back.
    let mut standby = create_dispatcher(&network, 0, 0);
    let query = BTreeMap::from([(AreaId(0), Command::ShowRestriction { id: ID })]);
    standby.send_commands(&query, TIMEOUT);
    for (expected, timeout_s) in [(Unknown, 10), (NotSent, 2)] {
        let results = first.send_commands(&query, Duration::from_secs(timeout_s));
        assert_eq!(list_statuses(&results), [expected]);
    }
    for (id, dispatcher) in [(3, &mut standby), (4, &mut first)] {
        let (id, restriction) = (RestrictionId(id), Restriction::StopAll);
        let stop = BTreeMap::from([(AreaId(0), Command::Impose { id, restriction })]);
        let results = dispatcher.send_commands(&stop, TIMEOUT);
        assert_eq!(list_statuses(&results), [Applied]);
    }
}

#[test]
fn timeout_before_the_first_probe_takes_no_session_back() {
    let network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let [mut earlier, mut later] = [0, 0].map(|index| create_dispatcher(&network, 0, index));
    let query = BTreeMap::from([(AreaId(0), Command::ShowTrain { train: TrainId(0) })]);
    let send_query = |dispatcher: &mut NetworkDispatcherClient, timeout| {
        list_statuses(&dispatcher.send_commands(&query, timeout))
    };
    assert_eq!(send_query(&mut earlier, TIMEOUT), [Applied]);
    assert_eq!(send_query(&mut later, TIMEOUT), [Applied]);
    assert_eq!(
        send_query(&mut earlier, Duration::from_millis(500)),
        [Unknown]
    );
    assert_eq!(send_query(&mut earlier, Duration::from_secs(2)), [NotSent]);
    assert_eq!(send_query(&mut later, Duration::ZERO), [Unknown]);
    assert_eq!(send_query(&mut later, TIMEOUT), [Applied]);
}

#[test]
#[should_panic(expected = "the fenced dispatcher has opened a session")]
fn fenced_dispatcher_opens_a_first_session_only_for_a_stop() {
    let network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let [mut earlier, mut later] = [0, 0].map(|index| create_dispatcher(&network, 0, index));
    let send_query = |dispatcher: &mut NetworkDispatcherClient, area| {
        let query = BTreeMap::from([(AreaId(area), Command::ShowTrain { train: TrainId(0) })]);
        list_statuses(&dispatcher.send_commands(&query, TIMEOUT))
    };
    assert_eq!(send_query(&mut earlier, 0), [Applied]);
    for area in [0, 1] {
        assert_eq!(send_query(&mut later, area), [Applied]);
    }
    let statuses = send_query(&mut earlier, 1);
    assert_eq!(
        statuses,
        [NotSent],
        "the fenced dispatcher has opened a session"
    );
    assert_eq!(list_statuses(&later.stop_all(ID, TIMEOUT)), [Applied; 2]);
    let results = earlier.stop_all(RestrictionId(2), TIMEOUT);
    assert_eq!(list_statuses(&results), [Applied; 2]);
}

#[test]
fn dead_area_prevents_no_first_session_in_another() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let mut dispatcher = create_dispatcher(&network, 0, 0);
    for area in [0, 1] {
        let query = BTreeMap::from([(AreaId(area), Command::ShowTrain { train: TrainId(0) })]);
        let results = dispatcher.send_commands(&query, TIMEOUT);
        assert_eq!(list_statuses(&results), [Applied]);
        network.kill_area(area);
    }
}

#[test]
fn repetition_completes_an_order_that_a_dead_area_missed() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let mut dispatcher = create_dispatcher(&network, 0, 0);
    let path = network.build_path(0..=2);
    let blocks = Vec::from_iter(
        path.iter()
            .map(|&it| network.config.network.segment_block(it)),
    );
    let closure = |blocks| Restriction::Closure { blocks };
    let results = dispatcher.restrict_blocks(RestrictionId(2), &blocks, closure, TIMEOUT);
    assert_eq!(list_statuses(&results), [Applied, NotAuthorized]);

    network.kill_area(1);
    let stop = |blocks| Restriction::StopBlocks { blocks };
    for expected in [Unknown, NotSent] {
        let results = dispatcher.restrict_blocks(ID, &blocks, stop, Duration::from_secs(4));
        assert_eq!(list_statuses(&results), [Applied, expected]);
    }
    network.start_area(1);
    let results = dispatcher.restrict_blocks(ID, &blocks, stop, TIMEOUT);
    assert_eq!(list_statuses(&results), [Applied; 2]);
    let results = dispatcher.broadcast_command(&Command::ShowRestriction { id: ID }, TIMEOUT);
    assert_eq!(list_statuses(&results), [Applied; 2]);
    for expected in [Applied, NotConcerned] {
        assert_eq!(
            list_statuses(&dispatcher.lift_restriction(ID, TIMEOUT)),
            [expected; 2]
        );
    }
}
