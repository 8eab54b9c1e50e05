//! A restarted device learns its session number from hints, without waiting for a failed open.

mod support;

use support::*;
use vumara_authority::SensorState;
use vumara_client::{DeviceHandle, GroupId, SessionStatus};
use vumara_protocol::frame::{Acknowledgement, SessionHint};
use vumara_protocol::{DeviceId, InputKind, Outcome};

/// Sends a hint from `indexes`, and returns the session that the newest input then names.
fn send_hints(mock: &mut MockCluster, indexes: &[usize], device: u32, session: u32) -> u32 {
    let (device, generation, mut frame) = (DeviceId(device), 0, Vec::new());
    SessionHint {
        device,
        generation,
        session,
    }
    .write_frame(&mut frame);
    indexes
        .iter()
        .for_each(|&index| mock.send_bytes(index, &frame));
    mock.get_last_input().header.session
}

fn start_sensor() -> (MockCluster, DeviceHandle) {
    let mut mock = MockCluster::new();
    let sensor = mock
        .client
        .add_sensor(GroupId(0), derive_keys(0, 0))
        .unwrap();
    (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    (mock, DeviceHandle::Sensor(sensor))
}

#[test]
fn three_equal_hints_replace_the_first_guess_once() {
    let (mut mock, sensor) = start_sensor();
    assert_eq!(send_hints(&mut mock, &[0, 1, 0, 1], 0, 9), 0);
    assert_eq!(send_hints(&mut mock, &[2, 3], 0, 5), 0);
    assert_eq!(send_hints(&mut mock, &[4], 0, 5), 5);
    assert_eq!(send_hints(&mut mock, &[0, 1, 5], 0, 6), 5);
    mock.acknowledge_last_input();
    assert_eq!(mock.client.get_session_status(sensor), SessionStatus::Open);
    let report = mock.get_last_input().header;
    assert_eq!((report.kind, report.session), (InputKind::Report, 6));
}

#[test]
fn outdated_hint_is_not_taken_for_a_later_process() {
    let (mut mock, _) = start_sensor();
    send_hints(&mut mock, &[0, 1, 2], 0, 5);
    let open = mock.get_last_input();
    let mismatch = Acknowledgement {
        outcome: Outcome::SessionMismatch,
        session: 8,
        ..create_acknowledgement(&open)
    };
    mock.send_acknowledgement(&[4, 5, 6], &open, mismatch);
    assert_eq!(send_hints(&mut mock, &[0, 1, 2], 0, 6), 8);
}

#[test]
fn device_without_a_waiting_input_takes_only_a_certified_number() {
    let mut mock = MockCluster::new();
    let device = ROSTER.device_count() - 1;
    let dispatcher = mock
        .client
        .add_dispatcher(GroupId(0), derive_keys(device, 0))
        .unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    assert_eq!(send_hints(&mut mock, &[0, 1, 2], device, 5), 0);
}
