//! Rules 1 and 2: occupations that no later report may hide, and reference heights.

mod support;

use support::*;
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_client::{DeviceHandle, Event, GroupId, SessionStatus};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{Answer, InputKind, Outcome, REPORT_CHANGED_FLAG};

const CHANGED_TO_OCCUPIED: u8 = Occupied as u8 | REPORT_CHANGED_FLAG;
const CLEAR_AFTER_OCCUPIED: u8 = 7;

fn acknowledge_at_height(mock: &mut MockCluster, height: u64) {
    let input = mock.get_last_input();
    let contents = Acknowledgement {
        height,
        ..create_acknowledgement(&input)
    };
    mock.send_acknowledgement(&[4, 5, 6], &input, contents);
}

#[test]
fn clear_is_sent_at_once_and_states_each_unacknowledged_occupation() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.client.report_state(mock.now, sensor, Occupied);
    let first = mock.get_last_input();
    mock.client.report_state(mock.now, sensor, Occupied);
    // The acknowledgement of the first occupation does not cover the second one.
    mock.send_acknowledgement(&[0, 1, 2], &first, create_acknowledgement(&first));
    for expected in [CLEAR_AFTER_OCCUPIED, Clear as u8] {
        mock.client.report_state(mock.now, sensor, Clear);
        assert_eq!(mock.acknowledge_last_input().header.value, expected);
    }
}

#[test]
fn disturbance_waits_for_an_unacknowledged_occupation() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    for state in [Occupied, Clear, Disturbed, Disturbed] {
        mock.client.report_state(mock.now, sensor, state);
    }
    let values = [(); 2].map(|()| mock.acknowledge_last_input().header.value);
    assert_eq!(
        values,
        [CHANGED_TO_OCCUPIED, Disturbed as u8 | REPORT_CHANGED_FLAG]
    );
    let get_ticket = |event| match event {
        Event::Acknowledged { ticket, .. } => ticket.0,
        _ => panic!("event={event:?}"),
    };
    assert!(mock.take_events().into_iter().map(get_ticket).eq([1, 4]));
}

#[test]
fn occupation_before_the_session_opens_is_reported() {
    let mut mock = MockCluster::new();
    let sensor = mock
        .client
        .add_sensor(GroupId(0), derive_keys(0, 0))
        .unwrap();
    for state in [Occupied, Clear, Clear] {
        mock.client.report_state(mock.now, sensor, state);
    }
    assert_eq!(mock.acknowledge_last_input().header.kind, InputKind::Open);
    assert_eq!(mock.get_last_input().header.value, CLEAR_AFTER_OCCUPIED);
}

#[test]
fn unacknowledged_occupation_survives_replace_keys() {
    for (last_state, generation, expected) in [
        (Occupied, 1, CHANGED_TO_OCCUPIED),
        (Clear, 0, CLEAR_AFTER_OCCUPIED),
        (Clear, 1, CHANGED_TO_OCCUPIED),
    ] {
        let mut mock = MockCluster::new();
        let sensor = mock.add_sensor(0);
        mock.client.report_state(mock.now, sensor, Occupied);
        mock.client.report_state(mock.now, sensor, last_state);
        let device = DeviceHandle::Sensor(sensor);
        mock.client
            .replace_keys(mock.now, device, derive_keys(0, generation))
            .unwrap();
        if generation == 0 {
            let open = mock.get_last_input();
            let mismatch = Acknowledgement {
                outcome: Outcome::SessionMismatch,
                session: 1,
                ..create_acknowledgement(&open)
            };
            mock.send_acknowledgement(&[0, 1, 2], &open, mismatch);
        }
        assert_eq!(mock.acknowledge_last_input().header.kind, InputKind::Open);
        assert_eq!(mock.get_last_input().header.value, expected);
    }
}

#[test]
fn unacknowledged_clear_is_abandoned_with_its_key_generation() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.client.report_state(mock.now, sensor, Clear);
    let device = DeviceHandle::Sensor(sensor);
    (mock
        .client
        .replace_keys(mock.now, device, derive_keys(0, 1)))
    .unwrap();
    assert_eq!(mock.acknowledge_last_input().header.kind, InputKind::Open);
    assert!(!mock.client.has_outstanding_input(device));
    mock.client.report_state(mock.now, sensor, Clear);
    assert_eq!(mock.get_last_input().header.kind, InputKind::Report);
}

#[test]
fn height_dates_an_observation_only_if_it_arrives_within_an_eighth_of_the_age_limit() {
    for (delay_us, expected) in [(1_000 * MS, 50), (1_000 * MS + 1, 0)] {
        let mut mock = MockCluster::new();
        let sensor = mock
            .client
            .add_sensor(GroupId(0), derive_keys(0, 0))
            .unwrap();
        mock.client.report_state(mock.now, sensor, Clear);
        mock.run_for(delay_us);
        acknowledge_at_height(&mut mock, 50);
        assert_eq!(mock.get_last_input().header.reference_height, expected);
    }
}

#[test]
fn lone_sensor_repeats_a_clear_once_with_the_height_of_its_acknowledgement() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.run_for(2_000 * MS);
    mock.client.report_state(mock.now, sensor, Clear);
    acknowledge_at_height(&mut mock, 500);
    assert_eq!(mock.get_last_input().header.reference_height, 500);
    acknowledge_at_height(&mut mock, 501);
    assert!(
        !mock
            .client
            .has_outstanding_input(DeviceHandle::Sensor(sensor))
    );
}

#[test]
fn request_refers_to_the_oldest_input_that_was_first_sent_within_7_s() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let open_height = create_answer(&mock.get_last_input(), Vec::new()).height;
    mock.run_for(1_000 * MS);
    let answer = mock.request_path(train, &[0]);
    mock.run_for(1_000 * MS);
    mock.send_answer(
        &[0, 1, 2],
        &Answer {
            height: 500,
            ..answer
        },
    );
    for (delay_us, expected) in [(5_000 * MS, open_height), (1, 500), (1_000 * MS, u64::MAX)] {
        mock.now += delay_us;
        mock.request_path(train, &[0]);
        assert_eq!(mock.get_last_input().header.reference_height, expected);
    }
}

#[test]
fn idle_train_probes_for_a_reference_height() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.run_for(20_000 * MS);
    let probe = Answer {
        outcome: Outcome::SessionMismatch,
        session: 1,
        height: 500,
        ..create_answer(&mock.get_last_input(), Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &probe);
    mock.request_path(train, &[0]);
    assert_eq!(mock.get_last_input().header.reference_height, 500);
}

#[test]
fn heights_of_batches_that_the_cluster_lost_are_forgotten() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    for height in [900, 400] {
        mock.run_for(MS);
        mock.client.report_state(mock.now, sensor, Clear);
        acknowledge_at_height(&mut mock, height);
    }
    mock.client.report_state(mock.now, sensor, Clear);
    assert_eq!(mock.get_last_input().header.reference_height, 400);
}

#[test]
fn layout_mismatch_ends_the_permission() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[0, 1, 2], &answer);
    let device = DeviceHandle::Train(train);
    mock.client
        .replace_keys(mock.now, device, derive_keys(ROSTER.sensor_count, 1))
        .unwrap();
    let open = mock.get_last_input();
    assert_eq!(open.payload(), &LAYOUT_DIGEST[..8]);
    let outcome = Outcome::LayoutMismatch;
    mock.send_answer(
        &[0, 1, 2],
        &Answer {
            outcome,
            ..create_answer(&open, Vec::new())
        },
    );
    assert_eq!(
        mock.client.get_session_status(device),
        SessionStatus::LayoutMismatch
    );
    assert_eq!(
        mock.client
            .get_permitted_blocks(mock.now, train, &create_path(&[0])),
        []
    );
}

#[test]
fn repetitions_do_not_displace_a_report_whose_acknowledgement_is_on_its_way() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.client.report_state(mock.now, sensor, Clear);
    let first = mock.get_last_input();
    for _ in 0..9 {
        mock.run_for(100 * MS);
        mock.client.report_state(mock.now, sensor, Clear);
    }
    let contents = Acknowledgement {
        height: 500,
        ..create_acknowledgement(&first)
    };
    mock.send_acknowledgement(&[4, 5, 6], &first, contents);
    mock.client.report_state(mock.now, sensor, Clear);
    assert_eq!(mock.get_last_input().header.reference_height, 500);
}

#[test]
fn height_that_waited_for_a_poll_is_as_old_as_its_input() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.run_for(2_000 * MS);
    // The application polls every 900 ms, so a report is due in every third cycle.
    for height in [500, 600] {
        mock.client.report_state(mock.now, sensor, Clear);
        mock.now += 900 * MS;
        acknowledge_at_height(&mut mock, height);
        assert_eq!(mock.get_last_input().header.reference_height, height);
        mock.now += 900 * MS;
        acknowledge_at_height(&mut mock, height + 1);
        assert!(!(mock.client).has_outstanding_input(DeviceHandle::Sensor(sensor)));
        mock.now += 900 * MS;
    }
}

#[test]
fn warm_up_outlasts_an_unrepeated_height_and_a_late_report() {
    let (mut gateway, mut reader) = (MockCluster::new(), MockCluster::new());
    let sensor = gateway.add_sensor(0);
    // The reader's first height is just above the one that the gateway has.
    reader.add_train(0);
    gateway.now += 990 * MS;
    gateway.client.report_state(gateway.now, sensor, Clear);
    acknowledge_at_height(&mut gateway, 500);
    assert_eq!(gateway.get_last_input().header.reference_height, 10);
    // With a control cycle of 990 ms, the next report is due in the third cycle.
    assert!(reader.client.is_warming_up(gateway.now + 3 * 990 * MS));
}
