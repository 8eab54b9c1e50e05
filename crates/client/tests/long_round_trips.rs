//! A lone sensor whose acknowledgements take several report intervals.

mod support;

use std::collections::VecDeque;

use support::*;
use vumara_authority::SensorState;
use vumara_client::{Event, Micros};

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
