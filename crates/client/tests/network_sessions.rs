//! A network train's sessions, and what a takeover does to its deregistration.

#[path = "support/network.rs"]
mod network;
mod support;

use network::{MockNetwork, create_description};
use support::*;
use vumara_authority::{Encoding, Request, SegmentId};
use vumara_client::{NetworkRequest, NetworkTrainHandle, SessionId};
use vumara_layout::{AreaId, NetworkSegment};
use vumara_protocol::{Answer, Outcome};

/// Returns a network with a train that holds a block in area 0, where it has session 1.
fn open_first_area() -> (MockNetwork, NetworkTrainHandle) {
    let mut network = MockNetwork::new();
    let group = network.client.add_group();
    let keys = [0, 1].map(|area| (AreaId(area), derive_keys(ROSTER.sensor_count, 0)));
    let train = (network.client.add_train(network.now, group, keys.into())).unwrap();
    network.drive_area(0, |mock| {
        mock.state_session(0);
        mock.answer_last_input(&create_description(&[0]));
    });
    (network, train)
}

#[test]
fn a_late_first_open_follows_a_confirmation_or_its_timeout() {
    // The session that area 0 then shows, and whether area 1 gets the open.
    for (other_session, expected) in [(Some(1), true), (Some(2), false), (None, true)] {
        let (mut network, _) = open_first_area();
        network.now += 1_000 * MS;
        network.drive_area(1, |mock| mock.state_session(1));
        let has_open = |mock: &mut MockCluster| {
            (mock.inputs.iter().flatten()).any(|it| it.header.session == 1)
        };
        assert!(!network.drive_area(1, has_open));
        network.drive_area(0, |mock| match other_session {
            Some(session) => mock.state_session(session),
            None => mock.run_for(5_000 * MS),
        });
        assert_eq!(network.drive_area(1, has_open), expected);
    }
}

#[test]
fn a_late_first_open_that_follows_the_stored_session_needs_no_confirmation() {
    let (mut network, train) = open_first_area();
    let stored = SessionId {
        epoch: EPOCH - 1,
        generation: 0,
        number: 3,
    };
    network.client.restore_session(train, AreaId(1), stored);
    network.now += 1_000 * MS;
    network.drive_area(1, |mock| mock.state_session(3));
    let open = network.drive_area(1, |mock| mock.get_last_input());
    assert_eq!(open.header.session, 3);
}

fn refuse_input(mock: &mut MockCluster, input: &vumara_protocol::Input, session: u32) {
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session,
        ..create_answer(input, Vec::new())
    };
    mock.send_answer(&[4, 5, 6], &answer);
}

#[test]
fn block_under_the_rear_needs_an_unlapsed_permission() {
    let mut network = MockNetwork::new();
    let group = network.client.add_group();
    let keys = [0, 1].map(|area| (AreaId(area), derive_keys(ROSTER.sensor_count, 0)));
    let train = (network.client.add_train(network.now, group, keys.into())).unwrap();
    let path = [(0, 2), (1, 0)].map(|it| NetworkSegment::from((AreaId(it.0), SegmentId(it.1))));
    for (area, segment) in [(0, 2), (1, 0)] {
        network.drive_area(area, |mock| {
            mock.state_session(0);
            mock.answer_last_input(&create_description(&[segment]));
        });
    }
    let request = NetworkRequest::Move {
        path: path.into(),
        marks: 0b10,
    };
    (network.client.send_request(network.now, train, &request)).unwrap();
    network.drive_area(0, |mock| mock.answer_last_input(&create_grant(&[2])));
    // Area 0 answers no further request.
    network.drive_area(1, |mock| mock.answer_last_input(&create_grant(&[0])));
    for silence_ms in (3_000..=24_000).step_by(3_000) {
        network.now += 3_000 * MS;
        (network.client.send_request(network.now, train, &request)).unwrap();
        network.drive_area(1, |mock| mock.answer_last_input(&create_grant(&[0])));
        let count_blocks = |it| (network.client.get_permitted_blocks(network.now, train, it)).len();
        assert_eq!(count_blocks(&path[1..]), 1, "the front is permitted");
        let expected = if silence_ms < 20_000 { 2 } else { 0 };
        assert_eq!(count_blocks(&path), expected, "silence_ms={silence_ms}");
    }
}

/// Lets area 1 answer the opens under the keys of `generation` with each of `sessions`.
fn replace_keys(
    network: &mut MockNetwork,
    train: NetworkTrainHandle,
    generation: u16,
    sessions: &[u32],
) {
    let keys = derive_keys(ROSTER.sensor_count, generation);
    (network
        .client
        .replace_keys(network.now, train, AreaId(1), keys))
    .unwrap();
    for &session in sessions {
        network.drive_area(1, |mock| {
            let open = mock.get_last_input();
            refuse_input(mock, &open, session)
        });
    }
}

/// Returns whether area 1 gets its pending deregistration under new keys, whose opens show `sessions`
/// and then the held `segments`.
fn is_deregistration_sent(sessions: &[u32], segments: &[u32]) -> bool {
    let (mut network, train) = open_first_area();
    network.drive_area(1, |mock| {
        mock.state_session(0);
        mock.answer_last_input(&create_description(&[]));
    });
    let send_move = |network: &mut MockNetwork, path| {
        let request = NetworkRequest::Move { path, marks: 0 };
        (network.client.send_request(network.now, train, &request)).unwrap();
    };
    send_move(&mut network, Vec::new());
    network.drive_area(0, |mock| mock.answer_last_input(&create_grant(&[])));
    let path = vec![(AreaId(1), SegmentId(0)).into()];
    send_move(&mut network, path.clone());
    replace_keys(&mut network, train, 1, sessions);
    send_move(&mut network, path);
    network.drive_area(1, |mock| {
        mock.answer_last_input(&create_description(segments))
    });
    network.drive_area(1, |mock| {
        let mut inputs = mock.inputs[6].iter().filter(|it| it.header.generation == 1);
        inputs.any(|it| it.payload() == Request::Deregister.encode())
    })
}

/// A refused continuation also follows a revocation, after which the journey's passages must end.
#[test]
fn deregistration_outlasts_a_rotation_and_a_revocation() {
    assert!(is_deregistration_sent(&[0], &[0]));
    assert!(is_deregistration_sent(&[0, 0], &[]));
    assert!(is_deregistration_sent(&[0, 0], &[0]));
}

/// Known issue: `journal/bugs/bug-retaken-train-sends-old-deregistration.md`.
#[test]
#[should_panic(expected = "the later journey is deregistered")]
fn deregistration_spares_the_blocks_of_a_process_that_has_taken_over() {
    let is_sent = is_deregistration_sent(&[0, 1], &[0]);
    assert!(!is_sent, "the later journey is deregistered");
}

#[test]
fn an_idle_process_reconnects_to_confirm_its_session_before_a_late_open() {
    let (mut network, train) = open_first_area();
    let request = NetworkRequest::Move {
        path: Vec::new(),
        marks: 0,
    };
    (network.client.send_request(network.now, train, &request)).unwrap();
    network.drive_area(0, |mock| mock.answer_last_input(&create_grant(&[])));
    network.drive_area(0, |mock| mock.run_for(30_000 * MS));
    network.drive_area(1, |mock| mock.state_session(1));
    network.drive_area(0, |mock| mock.state_session(2));
    network.now += 10_000 * MS;
    network.drive_area(0, |_| ());
    let open = network.drive_area(1, |mock| mock.get_last_input());
    assert_eq!(open.header.session, u32::MAX);
}
