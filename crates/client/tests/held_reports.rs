//! In an area with many sensors, the unchanged reports of a small group share writes.

mod support;

use support::*;
use vumara_authority::SensorState;
use vumara_client::SensorHandle;
use vumara_protocol::DeviceRoster;

/// Returns a group of 100 sensors with open sessions, which has just renewed its nonces.
fn start_group(area_sensor_count: u32) -> (MockCluster, Vec<SensorHandle>) {
    let mut mock = MockCluster::with_roster(DeviceRoster {
        sensor_count: area_sensor_count,
        ..ROSTER
    });
    let sensors = Vec::from_iter((0..100).map(|block| mock.add_sensor(block)));
    mock.run_for(300 * MS);
    (mock.client).report_state(mock.now, sensors[99], SensorState::Occupied);
    mock.run_for(0);
    mock.inputs = Default::default();
    (mock, sensors)
}

/// Makes one report of `states` every 10 ms. Returns the reports that a replica has after each.
fn count_received_reports(area_sensor_count: u32, states: &[SensorState]) -> Vec<usize> {
    let (mut mock, sensors) = start_group(area_sensor_count);
    Vec::from_iter(sensors.iter().zip(states).map(|(&sensor, &state)| {
        mock.run_for(10 * MS);
        mock.client.report_state(mock.now, sensor, state);
        mock.run_for(0);
        assert!(mock.inputs.iter().all(|it| *it == mock.inputs[0]));
        mock.inputs[0].len()
    }))
}

#[test]
fn unchanged_reports_wait_25_ms_for_others_at_3_times_the_required_load() {
    let counts = count_received_reports(180_000, &[SensorState::Clear; 7]);
    assert_eq!(counts, [0, 0, 0, 3, 3, 3, 6]);
}

#[test]
fn no_report_waits_at_the_required_load() {
    let counts = count_received_reports(60_000, &[SensorState::Clear; 3]);
    assert_eq!(counts, [1, 2, 3]);
}

#[test]
fn changed_report_never_waits_and_takes_the_others_along() {
    use SensorState::{Clear, Occupied};
    let counts = count_received_reports(180_000, &[Clear, Occupied, Clear, Clear, Clear, Clear]);
    assert_eq!(counts, [0, 2, 2, 2, 2, 5]);
}
