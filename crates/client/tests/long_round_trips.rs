//! A lone device whose answers take several intervals between its inputs.

mod support;

use std::collections::VecDeque;

use support::*;
use vumara_authority::{Encoding, RestrictionId, SensorState, TrainReply};
use vumara_client::{Event, Micros};
use vumara_protocol::Answer;

/// Reports every 100 ms for 20 s. An eighth of the default `report_max_age_ms` is 1,000 ms.
fn assert_report_is_acknowledged(round_trip_us: Micros) {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    let mut in_flight = VecDeque::new();
    for _ in 0..200 {
        (mock.client).report_state(mock.now, sensor, SensorState::Clear);
        in_flight.push_back((mock.now + round_trip_us, mock.get_last_input()));
        mock.run_for(100 * MS);
        while let Some((_, input)) = in_flight.pop_front_if(|it| it.0 <= mock.now) {
            mock.send_acknowledgement(&[4, 5, 6], &input, create_acknowledgement(&input));
        }
    }
    assert!(
        (mock.take_events().iter()).any(|event| matches!(event, Event::Acknowledged { .. })),
        "no report is acknowledged at round_trip_us={round_trip_us}"
    );
}

#[test]
fn sensor_is_acknowledged_within_an_eighth_of_the_age_limit() {
    assert_report_is_acknowledged(900 * MS);
}

#[test]
fn sensor_is_acknowledged_beyond_an_eighth_of_the_age_limit() {
    for round_trip_ms in [1_200, 2_500, 6_000] {
        assert_report_is_acknowledged(round_trip_ms * MS);
    }
}

#[test]
fn stop_reaches_a_train_that_requests_faster_than_it_is_answered() {
    for (period_us, round_trip_us) in [(250 * MS, 1_000 * MS), (2_000 * MS, 10_000 * MS)] {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        let grant = mock.request_path(train, &[0, 2]);
        mock.send_answer(&[4, 5, 6], &grant);
        let is_permitted = |mock: &MockCluster| {
            !(mock
                .client
                .get_permitted_blocks(mock.now, train, &create_path(&[0])))
            .is_empty()
        };
        let stop = TrainReply {
            stop_order: Some(RestrictionId(1)),
            ..create_grant(&[0, 2])
        };
        let first_answer = Answer {
            decision: stop.encode(),
            ..mock.request_path(train, &[0, 2])
        };
        for _ in 0..round_trip_us / period_us {
            mock.run_for(period_us);
            mock.request_path(train, &[0, 2]);
        }
        assert!(is_permitted(&mock));
        mock.send_answer(&[4, 5, 6], &first_answer);
        assert!(!is_permitted(&mock), "round_trip_us={round_trip_us}");
    }
}
