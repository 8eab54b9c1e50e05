//! Repetitions after notifications, with replicas that withhold, forge and flood them.

mod support;

use std::io::ErrorKind;

use support::*;
use vumara_authority::{
    AuthorityEnd, BlockId, Encoding, Obstacle, Outcome, Request, RequestRefusal, SegmentId,
    SensorState, TrainId, TrainReply,
};
use vumara_client::{
    ConnectionError, DeviceHandle, Endpoint, Event, GroupId, SensorHandle, TrainHandle,
};
use vumara_protocol::frame::{Acknowledgement, NotificationFrame, OccupationFrame};
use vumara_protocol::{Answer, DeviceId, Input, InputKind, REPORT_CHANGED_FLAG, ReplicaMask};

const TRAIN: DeviceId = DeviceId(ROSTER.sensor_count);
const SENSOR: DeviceId = DeviceId(0);
const LIARS: [usize; 2] = [0, 1];
const CORRECT: [usize; 3] = [4, 5, 6];

fn encode_notification(devices: &[DeviceId], height: u64, is_urgent: bool) -> Vec<u8> {
    let mut bytes = Vec::new();
    NotificationFrame::write_frames(&mut bytes, height, is_urgent, devices);
    bytes
}

/// Returns the requests and reports that replica 6 has received since the last call.
fn take_inputs(mock: &mut MockCluster) -> Vec<Input> {
    mock.run_for(0);
    let inputs = std::mem::take(&mut mock.inputs[6]).into_iter();
    Vec::from_iter(inputs.filter(|input| input.header.kind != InputKind::Open))
}

/// Sends an urgent notification from `indexes`, and returns the inputs that it causes.
fn notify(mock: &mut MockCluster, indexes: &[usize], device: DeviceId, height: u64) -> Vec<Input> {
    take_inputs(mock);
    for &index in indexes {
        mock.send_bytes(index, &encode_notification(&[device], height, true));
    }
    take_inputs(mock)
}

fn answer_request(mock: &mut MockCluster, input: &Input, reply: &TrainReply, height: u64) {
    let answer = create_answer(input, reply.encode());
    mock.send_answer(&CORRECT, &Answer { height, ..answer });
}

fn acknowledge_report(mock: &mut MockCluster, input: &Input, height: u64) {
    let contents = create_acknowledgement(input);
    mock.send_acknowledgement(&CORRECT, input, Acknowledgement { height, ..contents });
}

/// Returns a train on segment 0 whose `request` got `reply` at height 20.
fn start_train_with(request: &Request, reply: &TrainReply) -> (MockCluster, TrainHandle) {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.client.send_request(mock.now, train, request).unwrap();
    let input = mock.get_last_input();
    answer_request(&mut mock, &input, reply, 20);
    (mock, train)
}

/// Returns a train that has asked for segments 0 and 2, and holds only the first.
fn start_train() -> (MockCluster, TrainHandle) {
    start_train_with(&create_move(&[0, 2]), &create_grant(&[0]))
}

/// Returns a sensor whose `state` was acknowledged at height 20.
fn start_sensor(state: SensorState) -> (MockCluster, SensorHandle) {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.client.report_state(mock.now, sensor, state);
    let input = mock.get_last_input();
    acknowledge_report(&mut mock, &input, 20);
    mock.take_events();
    (mock, sensor)
}

fn count_permitted(mock: &MockCluster, train: TrainHandle) -> usize {
    (mock
        .client
        .get_permitted_blocks(mock.now, train, &[SegmentId(0)]))
    .len()
}

fn send_occupation(mock: &mut MockCluster, indexes: &[usize], segment: u32, height: u64) {
    let mut bytes = Vec::new();
    OccupationFrame::write_frames(&mut bytes, height, &[(TRAIN, segment)]);
    (indexes.iter()).for_each(|&index| mock.send_bytes(index, &bytes));
}

#[test]
fn occupation_from_3_replicas_shrinks_the_permission_without_a_request() {
    let path = [0, 2, 4];
    let (mut mock, train) = start_train_with(&create_move(&path), &create_grant(&path));
    take_inputs(&mut mock);
    mock.take_events();
    send_occupation(&mut mock, &[0, 1, 0, 1], 4, u64::MAX);
    send_occupation(&mut mock, &CORRECT, 4, 20);
    send_occupation(&mut mock, &[2], 2, 21);
    assert_eq!(count_permitted(&mock, train), 3);
    send_occupation(&mut mock, &[3, 4], 2, 21);
    assert_eq!(count_permitted(&mock, train), 1);
    let segment = SegmentId(2);
    assert_eq!(
        mock.take_events(),
        [Event::BlockOccupied { train, segment }]
    );
    let permitted = (mock.client).get_permitted_blocks(mock.now, train, &create_path(&[0, 2]));
    assert_eq!(permitted.len(), 3);
    assert_eq!(take_inputs(&mut mock), []);
}

#[test]
fn occupation_outlasts_an_earlier_reply_and_ends_with_a_later_one() {
    let (mut mock, train) = start_train();
    let request = create_move(&[0, 2]);
    for (reply_height, expected_count) in [(30, 1), (40, 2)] {
        mock.client.send_request(mock.now, train, &request).unwrap();
        let input = mock.get_last_input();
        send_occupation(&mut mock, &CORRECT, 2, 31);
        answer_request(&mut mock, &input, &create_grant(&[0, 2]), reply_height);
        assert_eq!(count_permitted(&mock, train), expected_count);
    }
}

#[test]
fn occupations_beyond_the_limit_of_8_cause_a_repetition() {
    let (mut mock, _) = start_train();
    take_inputs(&mut mock);
    (0..8).for_each(|index| send_occupation(&mut mock, &CORRECT, 2 * index, 21));
    assert_eq!(take_inputs(&mut mock), []);
    send_occupation(&mut mock, &CORRECT, 16, 21);
    assert_eq!(take_inputs(&mut mock).len(), 1);
}

#[test]
fn waiting_train_renews_its_ticket_every_4_s_until_its_request_lapses() {
    let (block, renewals_s) = (BlockId(1), &[4, 8, 12, 16][..]);
    let obstruct = |holder| AuthorityEnd::Obstructed {
        block,
        obstacle: Obstacle::Held { holder },
    };
    let obstacle = Obstacle::Occupied;
    for (end, expected_times_s) in [
        (obstruct(TrainId(1)), renewals_s),
        (AuthorityEnd::Due { block, obstacle }, renewals_s),
        (obstruct(TrainId::RECALL), &[]),
        (AuthorityEnd::Unmarked, &[]),
    ] {
        let (request, outcome) = (create_move(&[0, 2]), Outcome::Accepted(end));
        let reply = TrainReply {
            outcome,
            ..create_grant(&[0])
        };
        let (mut mock, train) = start_train_with(&request, &reply);
        take_inputs(&mut mock);
        let mut times_s = Vec::new();
        for time_s in 1..=30 {
            mock.run_for(1_000 * MS);
            for input in take_inputs(&mut mock) {
                assert_eq!(input.payload(), request.encode());
                answer_request(&mut mock, &input, &reply, 20 + time_s);
                times_s.push(time_s);
            }
            assert_eq!(count_permitted(&mock, train), usize::from(time_s < 20));
        }
        assert_eq!(times_s, expected_times_s, "end={end:?}");
    }
}

#[test]
fn each_connection_subscribes_once_unless_that_is_disabled() {
    for is_enabled in [true, false] {
        let mut mock = MockCluster::new();
        mock.client.set_notifications_enabled(is_enabled);
        let train = mock.add_train(0);
        mock.request_path(train, &[0]);
        mock.run_for(1_000 * MS);
        assert_eq!(mock.subscription_counts, [usize::from(is_enabled); 7]);
    }
}

#[test]
fn repetition_extends_and_shrinks_the_permission_although_4_replicas_withhold() {
    let (mut mock, train) = start_train();
    let stop = TrainReply {
        stop_order: Some(vumara_authority::RestrictionId(1)),
        ..create_grant(&[0, 2])
    };
    for (sequence, reply, expected_count) in [(2, create_grant(&[0, 2]), 2), (3, stop, 0)] {
        let height = 10 * u64::from(sequence);
        let [repetition] = &notify(&mut mock, &CORRECT, TRAIN, height)[..] else {
            panic!("expected one repetition at height={height}");
        };
        assert_eq!(repetition.header.sequence, sequence);
        assert_eq!(repetition.payload(), create_move(&[0, 2]).encode());
        answer_request(&mut mock, repetition, &reply, height + 1);
        assert_eq!(count_permitted(&mock, train), expected_count);
        assert_eq!(take_inputs(&mut mock), []);
    }
}

#[test]
fn two_liars_cause_no_repetition_and_choose_no_height() {
    let (mut mock, _) = start_train();
    assert_eq!(notify(&mut mock, &LIARS, TRAIN, u64::MAX), []);
    assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 19), []);

    let (mut mock, sensor) = start_sensor(SensorState::Clear);
    assert_eq!(notify(&mut mock, &LIARS, SENSOR, u64::MAX), []);
    let repetition = notify(&mut mock, &[2], SENSOR, 30);
    assert_eq!(repetition[0].header.reference_height, 30);
    (mock.client).report_state(mock.now, sensor, SensorState::Clear);
    assert_eq!(mock.get_last_input().header.reference_height, 30);
}

#[test]
fn notification_counts_only_under_a_valid_seal_and_on_a_live_connection() {
    let (mut mock, _) = start_train();
    assert_eq!(notify(&mut mock, &LIARS, TRAIN, 30), []);
    let frame = encode_notification(&[TRAIN], 30, true);
    mock.send_raw_bytes(2, &frame);
    let sealed_by_another = mock.seal_for_replica(0, &frame);
    mock.send_raw_bytes(3, &sealed_by_another);
    assert_eq!(take_inputs(&mut mock), []);

    let error = ConnectionError::Io(ErrorKind::ConnectionReset);
    (mock.client).handle_disconnect(mock.now, mock.connections[&(GroupId(0), 0)], error);
    assert_eq!(notify(&mut mock, &[4], TRAIN, 30), []);
    assert_eq!(notify(&mut mock, &[5], TRAIN, 30).len(), 1);
}

#[test]
fn notification_for_a_device_of_another_group_ends_the_connection() {
    let (mut mock, _) = start_train();
    let group = mock.client.add_group(ReplicaMask::ALL);
    mock.client.add_sensor(group, derive_keys(0, 0)).unwrap();
    for (index, device) in [SENSOR, DeviceId(u32::MAX)].into_iter().enumerate() {
        notify(&mut mock, &[index], device, 30);
        let error = &mock.client.get_replica_statuses()[index].last_error;
        assert_eq!(error, &Some(ConnectionError::UnexpectedFrame));
    }
}

#[test]
fn connection_of_another_group_casts_no_vote() {
    let mut mock = MockCluster::new();
    let (train, sensor) = (mock.add_train(0), mock.add_sensor(0));
    let answer = mock.request_path(train, &[0]);
    (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    let report = mock.get_last_input();
    let group = mock.client.add_group(ReplicaMask::ALL);
    mock.client.add_sensor(group, derive_keys(1, 0)).unwrap();
    (mock.client).report_state(mock.now, SensorHandle(1), SensorState::Clear);
    mock.run_for(100 * MS);
    for expected_count in [0, 2] {
        for index in CORRECT {
            let other = mock.connections[&(group, index)];
            let own = mock.connections.insert((GroupId(0), index), other).unwrap();
            mock.connections.insert((group, index), own);
        }
        mock.send_answer(&CORRECT, &answer);
        acknowledge_report(&mut mock, &report, 20);
        assert_eq!(mock.take_events().len(), expected_count);
    }
}

#[test]
fn notification_waits_for_the_unanswered_request() {
    for (answer_height, expected_count) in [(30, 1), (31, 0)] {
        let (mut mock, train) = start_train();
        mock.request_path(train, &[0, 2]);
        let request = mock.get_last_input();
        assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 30), []);
        answer_request(&mut mock, &request, &create_grant(&[0]), answer_height);
        assert_eq!(take_inputs(&mut mock).len(), expected_count);
    }
}

#[test]
fn flood_causes_bounded_repetitions_that_end_with_the_lifetime_of_the_request() {
    let (mut mock, train) = start_train();
    let deadline_us = mock.client.get_permission_deadline(train);
    let (started_us, mut times) = (mock.now, Vec::new());
    let mut inputs = Vec::new();
    for height in (30..).step_by(2).take(500) {
        inputs.extend(notify(&mut mock, &CORRECT, TRAIN, height));
        for input in inputs.drain(..) {
            times.push(mock.now);
            answer_request(&mut mock, &input, &create_grant(&[0, 2]), height + 1);
        }
        mock.run_for(50 * MS);
        inputs = take_inputs(&mut mock);
        assert_eq!(mock.client.get_permission_deadline(train), deadline_us);
    }
    let max_count = 4 + (deadline_us - started_us) / (100 * MS);
    let count = times.len() as u64;
    assert!(
        (max_count - 5..=max_count).contains(&count),
        "count={count}"
    );
    assert!(times.iter().all(|&time_us| time_us <= deadline_us));
    assert_eq!(count_permitted(&mock, train), 0);
}

#[test]
fn last_notification_of_a_burst_is_answered_after_the_rate_limit() {
    let (mut mock, _) = start_train();
    for height in [30, 40, 50, 60] {
        let repetition = notify(&mut mock, &CORRECT, TRAIN, height);
        answer_request(&mut mock, &repetition[0], &create_grant(&[0]), height + 1);
    }
    assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 70), []);
    mock.run_for(100 * MS);
    assert_eq!(take_inputs(&mut mock).len(), 1);
}

#[test]
fn flooding_replica_spends_only_its_own_limit() {
    let (mut mock, _) = start_train();
    for _ in 0..100 {
        mock.send_bytes(0, &encode_notification(&[TRAIN; 1_024], 0, true));
    }
    assert_eq!(notify(&mut mock, &[0, 1, 2], TRAIN, 30), []);
    assert_eq!(notify(&mut mock, &[3], TRAIN, 30).len(), 1);
}

#[test]
fn registration_is_repeated_as_a_move_and_a_deregistration_is_not_repeated() {
    let path = vec![SegmentId(0)];
    let request = Request::Register { path: path.clone() };
    let (mut mock, _) = start_train_with(&request, &create_grant(&[0]));
    let repetition = notify(&mut mock, &CORRECT, TRAIN, 30);
    assert_eq!(
        repetition[0].payload(),
        Request::Move { path, marks: 0 }.encode()
    );

    let (mut mock, _) = start_train_with(&create_move(&[]), &create_grant(&[]));
    assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 30), []);
}

/// The train relies on segment 2 again, which an accepted repetition would release.
#[test]
fn refused_request_is_not_repeated_without_a_permission() {
    let refusal = TrainReply {
        outcome: Outcome::Refused(RequestRefusal::FirstBlockNotHeld),
        ..create_grant(&[0, 2])
    };
    let (mut mock, _) = start_train_with(&create_move(&[0]), &refusal);
    assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 30), []);
}

#[test]
fn refused_request_is_repeated_unchanged_while_the_train_is_permitted() {
    let registration = Request::Register {
        path: create_path(&[0]),
    };
    for request in [create_move(&[0, 4]), registration] {
        let (mut mock, train) = start_train();
        mock.client.send_request(mock.now, train, &request).unwrap();
        let refusal = TrainReply {
            outcome: Outcome::Refused(RequestRefusal::AlreadyRegistered),
            ..create_grant(&[0])
        };
        let input = mock.get_last_input();
        answer_request(&mut mock, &input, &refusal, 21);
        assert_eq!(count_permitted(&mock, train), 1);
        let repetitions = notify(&mut mock, &CORRECT, TRAIN, 30);
        assert_eq!(repetitions[0].payload(), request.encode());
    }
}

#[test]
fn new_session_gets_a_repetition_that_renews_no_permission() {
    for is_repetition_unanswered in [false, true] {
        let (mut mock, train) = start_train();
        let deadline_us = mock.client.get_permission_deadline(train);
        mock.run_for(100 * MS);
        if is_repetition_unanswered {
            assert_eq!(notify(&mut mock, &CORRECT, TRAIN, 30).len(), 1);
        }
        let keys = derive_keys(TRAIN.0, 1);
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Train(train), keys))
        .unwrap();
        mock.state_session(0);
        mock.answer_last_input(&TrainReply {
            outcome: Outcome::Described,
            ..create_grant(&[0])
        });
        let repetition = take_inputs(&mut mock).pop().unwrap();
        assert_eq!(repetition.header.generation, 1);
        answer_request(&mut mock, &repetition, &create_grant(&[0, 2]), 40);
        assert_eq!(count_permitted(&mock, train), 2);
        assert_eq!(mock.client.get_permission_deadline(train), deadline_us);
        assert_eq!(take_inputs(&mut mock), []);
    }
}

/// Resets the connections to `indexes`, and returns the inputs that the new ones cause.
fn reconnect_replicas(mock: &mut MockCluster, indexes: &[usize]) -> Vec<Input> {
    take_inputs(mock);
    for &index in indexes {
        let error = ConnectionError::Io(ErrorKind::ConnectionReset);
        (mock.client).handle_disconnect(mock.now, mock.connections[&(GroupId(0), index)], error);
        mock.run_for(400 * MS);
    }
    take_inputs(mock)
}

#[test]
fn new_connection_counts_as_a_notification_of_its_replica() {
    let (mut mock, _) = start_train();
    assert_eq!(reconnect_replicas(&mut mock, &[0, 1, 0, 1]), []);
    let repetition = reconnect_replicas(&mut mock, &[2]).remove(0);
    answer_request(&mut mock, &repetition, &create_grant(&[0]), 30);
    assert_eq!(reconnect_replicas(&mut mock, &[0, 1]), []);
    assert_eq!(notify(&mut mock, &[4], TRAIN, 29), []);
    assert_eq!(notify(&mut mock, &[4], TRAIN, 30).len(), 1);
}

#[test]
fn notified_height_outlasts_the_votes_that_have_reached_it() {
    let (mut mock, train) = start_train();
    let request = create_move(&[0, 2]);
    mock.client.send_request(mock.now, train, &request).unwrap();
    let input = mock.get_last_input();
    assert_eq!(notify(&mut mock, &[0, 1, 2], TRAIN, 30), []);
    let error = ConnectionError::Io(ErrorKind::ConnectionReset);
    (mock.client).handle_disconnect(mock.now, mock.connections[&(GroupId(0), 0)], error);
    answer_request(&mut mock, &input, &create_grant(&[0]), 29);
    assert_eq!(take_inputs(&mut mock).len(), 1);
}

#[test]
fn reply_to_a_repetition_is_adopted_if_only_equal_requests_have_superseded_it() {
    for (paths, expected_count) in [([&[0, 2][..], &[0, 2]], 2), ([&[0], &[0, 2]], 1)] {
        let (mut mock, train) = start_train();
        let deadline_us = mock.client.get_permission_deadline(train);
        let repetition = notify(&mut mock, &CORRECT, TRAIN, 30).remove(0);
        for path in paths {
            mock.run_for(10 * MS);
            (mock
                .client
                .send_request(mock.now, train, &create_move(path)))
            .unwrap();
        }
        answer_request(&mut mock, &repetition, &create_grant(&[0, 2]), 31);
        assert_eq!(count_permitted(&mock, train), expected_count);
        assert_eq!(mock.client.get_permission_deadline(train), deadline_us);
    }
}

#[test]
fn recent_clear_is_repeated_with_the_notified_height_and_its_urgency() {
    for (is_urgent, expected_value) in [(true, REPORT_CHANGED_FLAG), (false, 0)] {
        let (mut mock, _) = start_sensor(SensorState::Clear);
        mock.run_for(1_000 * MS);
        take_inputs(&mut mock);
        for index in 0..7 {
            mock.send_bytes(index, &encode_notification(&[SENSOR], 30, is_urgent));
        }
        let [repetition] = &take_inputs(&mut mock)[..] else {
            panic!("expected one repetition");
        };
        let header = repetition.header;
        assert_eq!(
            (header.reference_height, header.value),
            (30, expected_value)
        );
        acknowledge_report(&mut mock, repetition, 31);
        assert_eq!(take_inputs(&mut mock), []);
    }
}

#[test]
fn old_clear_is_not_made_newer_and_the_application_is_asked_once() {
    let (mut mock, sensor) = start_sensor(SensorState::Clear);
    mock.run_for(1_001 * MS);
    for height in [30, 40] {
        assert_eq!(notify(&mut mock, &CORRECT, SENSOR, height), []);
    }
    assert_eq!(mock.take_events(), [Event::ObservationRequested { sensor }]);
    (mock.client).report_state(mock.now, sensor, SensorState::Clear);
    let header = mock.get_last_input().header;
    assert_eq!(
        (header.reference_height, header.value),
        (40, REPORT_CHANGED_FLAG)
    );
}

#[test]
fn repetition_of_a_sensor_is_not_superseded_by_the_next_one() {
    let (mut mock, _) = start_sensor(SensorState::Clear);
    let repetition = notify(&mut mock, &CORRECT, SENSOR, 30);
    assert_eq!(notify(&mut mock, &CORRECT, SENSOR, 40), []);
    acknowledge_report(&mut mock, &repetition[0], 41);
    assert_eq!(take_inputs(&mut mock)[0].header.reference_height, 41);
}

#[test]
fn low_height_from_liars_is_corrected_once_without_waiting_for_its_acknowledgement() {
    let (mut mock, _) = start_sensor(SensorState::Clear);
    assert_eq!(notify(&mut mock, &[2], SENSOR, 30), []);
    assert_eq!(notify(&mut mock, &LIARS, SENSOR, 25).len(), 1);
    assert_eq!(notify(&mut mock, &LIARS, SENSOR, 29), []);
    let repetitions = notify(&mut mock, &[3, 4], SENSOR, 30);
    assert!(
        repetitions
            .iter()
            .map(|it| it.header.reference_height)
            .eq([30])
    );
    assert_eq!(notify(&mut mock, &CORRECT, SENSOR, 40), []);
}

#[test]
fn occupancy_is_never_repeated() {
    let (mut mock, sensor) = start_sensor(SensorState::Occupied);
    assert_eq!(notify(&mut mock, &CORRECT, SENSOR, 30), []);
    for state in [SensorState::Occupied, SensorState::Clear] {
        mock.client.report_state(mock.now, sensor, state);
    }
    let clear_after_occupied = mock.get_last_input();
    assert_eq!(notify(&mut mock, &CORRECT, SENSOR, 40), []);
    acknowledge_report(&mut mock, &clear_after_occupied, 35);
    let header = take_inputs(&mut mock)[0].header;
    assert_eq!(
        (header.reference_height, header.value),
        (40, REPORT_CHANGED_FLAG)
    );
}

#[test]
fn notified_height_dates_no_request() {
    let (mut mock, train) = start_train();
    let sensor = mock
        .client
        .add_sensor(GroupId(0), derive_keys(0, 0))
        .unwrap();
    mock.client
        .open_session(mock.now, DeviceHandle::Sensor(sensor));
    mock.acknowledge_last_input();
    mock.run_for(8_000 * MS);
    notify(&mut mock, &CORRECT, SENSOR, 30);
    (mock.client).report_state(mock.now, sensor, SensorState::Clear);
    assert_eq!(mock.get_last_input().header.reference_height, 30);
    mock.request_path(train, &[0]);
    assert_eq!(mock.get_last_input().header.reference_height, u64::MAX);
}

#[test]
fn stop_before_a_switch_ends_with_the_notified_proof_and_not_with_an_open() {
    let (path, proven) = ([0, 2], create_grant(&[0, 2]));
    let mut unproven = proven.clone();
    unproven.authority[1].is_stopped = true;
    let (mut mock, train) = start_train_with(&create_move(&path), &unproven);
    assert_eq!(count_permitted(&mock, train), 1);
    let repetition = notify(&mut mock, &CORRECT, TRAIN, 21).remove(0);
    answer_request(&mut mock, &repetition, &proven, 22);
    assert_eq!(count_permitted(&mock, train), 2);

    let (mut mock, train) = start_train_with(&create_move(&path), &unproven);
    let keys = derive_keys(TRAIN.0, 1);
    (mock
        .client
        .replace_keys(mock.now, DeviceHandle::Train(train), keys))
    .unwrap();
    mock.state_session(0);
    mock.answer_last_input(&TrainReply {
        outcome: Outcome::Described,
        ..proven
    });
    assert_eq!(count_permitted(&mock, train), 1);
}
