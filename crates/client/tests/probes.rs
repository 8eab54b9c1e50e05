//! A device whose inputs go unanswered on live connections.

mod support;

use support::*;
use vumara_authority::{Encoding, SensorState};
use vumara_client::{DeviceHandle, Event, SessionStatus, TrainHandle};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{Answer, Input, InputKind, Outcome, REPORT_STATE_MASK};

fn list_probes(mock: &MockCluster) -> Vec<Input> {
    let inputs = mock.inputs[6].iter();
    (inputs
        .filter(|input| input.header.session == u32::MAX)
        .cloned())
    .collect()
}

fn answer_probe(
    mock: &mut MockCluster,
    probe: &Input,
    voters: &[usize],
    outcome: Outcome,
    session: u32,
) {
    let mut template = probe.clone();
    template.header.session = 0;
    if probe.header.device.0 < ROSTER.sensor_count {
        let contents = Acknowledgement {
            outcome,
            session,
            ..create_acknowledgement(&template)
        };
        mock.send_acknowledgement(voters, probe, contents);
    } else {
        let input_digest = probe.compute_digest();
        let answer = Answer {
            outcome,
            session,
            input_digest,
            ..create_answer(&template, Vec::new())
        };
        mock.send_answer(voters, &answer);
    }
}

fn wait_for_probe(mock: &mut MockCluster) -> Input {
    mock.run_for(4500 * MS);
    assert_eq!(list_probes(mock), []);
    mock.run_for(1500 * MS);
    let [probe] = list_probes(mock).try_into().unwrap();
    probe
}

#[test]
fn a_train_reopens_a_lost_session_on_3_answers_and_repeats_its_request() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0, 2]);
    let probe = wait_for_probe(&mut mock);
    answer_probe(&mut mock, &probe, &[0, 1], Outcome::SessionMismatch, 0);
    assert_eq!(mock.get_last_input().header.kind, InputKind::Request);
    answer_probe(&mut mock, &probe, &[2], Outcome::SessionMismatch, 0);
    let open = mock.get_last_input().header;
    assert_eq!((open.kind, open.session), (InputKind::Open, 0));
    mock.answer_last_input(&create_grant(&[]));
    assert_eq!(
        mock.get_last_input().payload(),
        create_move(&[0, 2]).encode()
    );
    mock.take_events();
    mock.answer_last_input(&create_grant(&[0, 2]));
    assert!(matches!(mock.take_events()[..], [Event::Answered { ticket, .. }] if ticket.0 == 1));
}

/// The new session can have the number of the lost one, in which a delayed input then executes.
#[test]
fn sequence_numbers_of_a_lost_session_are_not_reused() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0, 2]);
    let lost = mock.get_last_input().header;
    let probe = wait_for_probe(&mut mock);
    answer_probe(&mut mock, &probe, &[0, 1, 2], Outcome::SessionMismatch, 0);
    assert_eq!(mock.get_last_input().header.sequence, 0);
    mock.answer_last_input(&create_grant(&[]));
    let repeated = mock.get_last_input().header;
    assert_eq!(repeated.session, lost.session);
    assert!(repeated.sequence > lost.sequence);
}

#[test]
fn a_session_that_is_intact_or_was_taken_over_is_not_reopened() {
    for current_session in [1, 2] {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        let answer = mock.request_path(train, &[0]);
        let probe = wait_for_probe(&mut mock);
        mock.inputs[6].clear();
        answer_probe(
            &mut mock,
            &probe,
            &[0, 1, 2],
            Outcome::SessionMismatch,
            current_session,
        );
        mock.run_for(500 * MS);
        assert_eq!(mock.get_last_input().compute_digest(), answer.input_digest);
        mock.send_answer(&[0, 1, 2], &answer);
        assert_eq!(mock.take_certificates().len(), 1);
    }
}

#[test]
fn a_device_learns_that_its_keys_were_revoked() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0]);
    let probe = wait_for_probe(&mut mock);
    answer_probe(&mut mock, &probe, &[0, 1, 2], Outcome::KeysRevoked, 0);
    let open = mock.get_last_input();
    answer_probe(&mut mock, &open, &[0, 1, 2], Outcome::KeysRevoked, 0);
    assert_eq!(
        mock.client.get_session_status(DeviceHandle::Train(train)),
        SessionStatus::KeysRevoked
    );
}

#[test]
fn an_unacknowledged_occupation_survives_the_reopening() {
    for (states, expected) in [
        (&[SensorState::Occupied][..], SensorState::Occupied as u8),
        (
            &[SensorState::Occupied, SensorState::Clear],
            vumara_protocol::REPORT_CLEAR_AFTER_OCCUPIED,
        ),
    ] {
        let mut mock = MockCluster::new();
        let sensor = mock.add_sensor(0);
        for &state in states {
            mock.client.report_state(mock.now, sensor, state);
        }
        let probe = wait_for_probe(&mut mock);
        answer_probe(&mut mock, &probe, &[0, 1, 2], Outcome::SessionMismatch, 0);
        assert_eq!(mock.acknowledge_last_input().header.kind, InputKind::Open);
        assert_eq!(
            mock.get_last_input().header.value & REPORT_STATE_MASK,
            expected
        );
    }
}

#[test]
fn probes_are_rare_during_an_outage_and_frequent_after_a_lost_session() {
    let mut mock = MockCluster::new();
    let sensors: Vec<_> = (0..8).map(|block| mock.add_sensor(block)).collect();
    for sensor in sensors {
        mock.client
            .report_state(mock.now, sensor, SensorState::Clear);
    }
    mock.run_for(7500 * MS);
    let probes = list_probes(&mock);
    assert_eq!(probes.len(), 2);
    answer_probe(
        &mut mock,
        &probes[1],
        &[0, 1, 2],
        Outcome::SessionMismatch,
        0,
    );
    mock.run_for(500 * MS);
    assert_eq!(list_probes(&mock).len(), 8);
}

#[test]
fn a_train_whose_requests_supersede_each_other_before_any_resend_probes() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    for _ in 0..30 {
        mock.request_path(train, &[0, 2]);
        mock.run_for(200 * MS);
    }
    assert_eq!(list_probes(&mock).len(), 1);
}

#[test]
fn fenced_sensors_leave_a_probe_for_each_other_sensor() {
    let mut mock = MockCluster::new();
    for sensor in Vec::from_iter((0..8).map(|block| mock.add_sensor(block))) {
        (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    }
    let mut probed_devices = std::collections::BTreeSet::new();
    for _ in 0..200 {
        mock.run_for(100 * MS);
        for probe in list_probes(&mock) {
            probed_devices.insert(probe.header.device);
            answer_probe(&mut mock, &probe, &[0, 1, 2], Outcome::SessionMismatch, 2);
        }
        mock.inputs[6].clear();
    }
    assert_eq!(probed_devices.len(), 8);
}

/// Returns a train that has been idle for `duration_ms`, and its unanswered probes.
fn start_idle_train(duration_ms: u64) -> (MockCluster, TrainHandle, Vec<Input>) {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.inputs[6].clear();
    mock.run_for(duration_ms * MS);
    let mut probes = list_probes(&mock);
    // The receipts show each copy as lost after their margin of 200 ms.
    let (copy_count, max_copy_count) = (probes.len() as u64, 1 + (duration_ms - 3_000) / 200);
    assert!(copy_count <= max_copy_count, "copy_count={copy_count}");
    probes.dedup();
    assert_eq!(probes.len() as u64, duration_ms / 3_000);
    (mock, train, probes)
}

fn send_probe_height(mock: &mut MockCluster, probe: &Input, voters: &[usize], height: u64) {
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session: 1,
        height,
        ..create_answer(probe, Vec::new())
    };
    mock.send_answer(voters, &answer);
}

#[test]
fn idle_probe_counts_after_the_next_one_and_dates_its_own_height() {
    // The probes of 3 s and 6 s leave the window at 10 s and 13 s.
    for (request_ms, expected) in [(9_900, 500), (10_100, 600), (13_100, u64::MAX)] {
        let (mut mock, train, probes) = start_idle_train(6_500);
        send_probe_height(&mut mock, &probes[0], &[0, 1, 2], 500);
        send_probe_height(&mut mock, &probes[1], &[0, 1, 2], 600);
        mock.run_for((request_ms - 6_500) * MS);
        mock.request_path(train, &[0]);
        assert_eq!(mock.get_last_input().header.reference_height, expected);
    }
}

#[test]
fn idle_probe_ends_with_its_window_and_with_its_session() {
    let (mut mock, train, probes) = start_idle_train(12_500);
    let (device, lost) = (DeviceHandle::Train(train), Outcome::SessionMismatch);
    answer_probe(&mut mock, &probes[0], &[0, 1, 2], lost, 0);
    assert_eq!(mock.client.get_session_status(device), SessionStatus::Open);
    answer_probe(&mut mock, &probes[1], &[0, 1, 2], lost, 0);
    assert_eq!(
        mock.client.get_session_status(device),
        SessionStatus::Opening
    );
    mock.answer_last_input(&create_grant(&[]));
    answer_probe(&mut mock, &probes[2], &[0, 1, 2], lost, 0);
    assert_eq!(mock.client.get_session_status(device), SessionStatus::Open);
}

fn reset_last_connection(mock: &mut MockCluster) {
    let connection = mock.connections[&(vumara_client::GroupId(0), 6)];
    let error = vumara_client::ConnectionError::Io(std::io::ErrorKind::ConnectionReset);
    vumara_client::Endpoint::handle_disconnect(&mut mock.client, mock.now, connection, error);
    mock.run_for(1_000 * MS);
}

#[test]
fn idle_probe_is_resent_on_a_new_connection_until_it_is_answered() {
    let (mut mock, _, probes) = start_idle_train(3_500);
    for expected in [&probes[..], &[]] {
        mock.inputs[6].clear();
        reset_last_connection(&mut mock);
        let mut copies = list_probes(&mock);
        assert!(copies.len() <= 6, "copy_count={}", copies.len());
        copies.dedup();
        assert_eq!(copies, expected);
        send_probe_height(&mut mock, &probes[0], &[0, 1, 2], 500);
    }
}

#[test]
fn idle_probe_reaches_3_replicas_together_after_a_connection_returns() {
    let (mut mock, _, probes) = start_idle_train(3_900);
    mock.inputs.iter_mut().for_each(Vec::clear);
    reset_last_connection(&mut mock);
    let recipients = mock.inputs.iter().filter(|it| it.contains(&probes[0]));
    assert!(
        recipients.count() >= 3,
        "3 replicas must get the probe together"
    );
}
