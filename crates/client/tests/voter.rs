//! The output voter against faulty replicas.

mod support;

use support::*;
use vumara_authority::{Encoding, SensorState};
use vumara_client::{ConnectionError, DeviceHandle, Event, GroupId, SessionStatus};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{Answer, AnswerTree, Digest, Outcome};

#[test]
fn repeated_wrong_answers_neither_win_nor_displace_correct_ones() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let correct = mock.request_path(train, &[0, 2]);
    let initial_count = mock.get_verification_count();
    mock.send_answer(&[2, 3, 3, 2], &correct);
    for height in 100..150 {
        let wrong = Answer {
            height,
            decision: create_grant(&[0, 2, 4]).encode(),
            ..correct.clone()
        };
        mock.send_answer(&[0, 1, 0, 1], &wrong);
    }
    assert_eq!(mock.take_events(), []);
    assert_eq!(mock.get_verification_count(), initial_count);

    mock.send_answer(&[4, 5], &correct);
    mock.send_answer(
        &[6],
        &Answer {
            height: 11,
            ..correct.clone()
        },
    );
    assert_eq!(mock.get_verification_count(), initial_count + 3);
    let certificates = mock.take_certificates();
    assert_eq!(
        certificates
            .iter()
            .map(|found| &found.answer)
            .collect::<Vec<_>>(),
        [&correct]
    );
    assert_eq!(mock.get_outvoted_counts(), [1, 1, 0, 0, 0, 0, 1]);
}

#[test]
fn invalid_signature_closes_its_connection_and_does_not_count() {
    for order in [[0, 1, 2], [1, 2, 0]] {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        let answer = mock.request_path(train, &[0]);
        for index in order {
            let mut frame = mock.encode_answer(index, &answer, &[]);
            let signature_index = frame.len() - 20;
            frame[signature_index] ^= u8::from(index == 0);
            mock.send_bytes(index, &frame);
        }
        assert_eq!(mock.take_events(), []);
        let errors = mock
            .client
            .get_replica_statuses()
            .each_ref()
            .map(|status| status.last_error.clone());
        assert_eq!(
            errors[..3],
            [Some(ConnectionError::InvalidSignature), None, None]
        );
        mock.send_answer(&[3], &answer);
        assert_eq!(mock.take_certificates().len(), 1);
    }
}

#[test]
fn replica_cannot_impersonate_another() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0]);
    mock.send_answer(&[0, 1], &answer);
    mock.send_bytes(0, &mock.encode_answer(2, &answer, &[]));
    assert_eq!(mock.take_events(), []);
    assert_eq!(
        mock.client.get_replica_statuses()[0].last_error,
        Some(ConnectionError::UnexpectedFrame)
    );
}

#[test]
fn one_root_is_verified_once_and_does_not_vouch_for_other_signature_bytes() {
    let mut mock = MockCluster::new();
    let trains: Vec<_> = (0..20).map(|index| mock.add_train(index)).collect();
    let answers: Vec<_> = trains
        .iter()
        .map(|&train| mock.request_path(train, &[2 * train.0]))
        .collect();
    let tree = AnswerTree::new(answers.iter().map(Answer::compute_leaf).collect()).unwrap();
    let encode_frame = |mock: &MockCluster, replica_index, leaf_index: usize| {
        let path: Vec<_> = tree.iter_path(leaf_index).copied().collect();
        (
            mock.encode_answer(replica_index, &answers[leaf_index], &path),
            path.len(),
        )
    };
    let initial_count = mock.get_verification_count();
    for replica_index in 0..7 {
        for leaf_index in 1..20 {
            mock.send_bytes(
                replica_index,
                &encode_frame(&mock, replica_index, leaf_index).0,
            );
        }
    }
    assert_eq!(mock.get_verification_count(), initial_count + 3);
    assert_eq!(mock.take_certificates().len(), 19);

    for replica_index in 0..4 {
        let (mut frame, path_length) = encode_frame(&mock, replica_index, 0);
        let signature_index = frame.len() - 32 * path_length - 20;
        frame[signature_index] ^= u8::from(replica_index == 0);
        mock.send_bytes(replica_index, &frame);
    }
    assert_eq!(mock.take_certificates().len(), 1);
}

#[test]
fn separately_signed_answers_are_rate_limited_until_the_input_is_resent() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let send_mixed_roots = |mock: &mut MockCluster, answer: &Answer| {
        mock.send_bytes(0, &mock.encode_answer(0, answer, &[Digest([7; 32])]));
        mock.send_answer(&[1, 2], answer);
        mock.take_events().len()
    };
    let mut certified_count = 0;
    let answer = loop {
        let answer = mock.request_path(train, &[0]);
        if send_mixed_roots(&mut mock, &answer) == 0 {
            break answer;
        }
        certified_count += 1;
        assert!(certified_count <= 500);
    };
    assert_eq!(certified_count, 500);
    mock.send_answer(&[3], &answer);
    assert_eq!(
        mock.take_certificates().len(),
        1,
        "3 answers under one root are never limited"
    );

    let answer = mock.request_path(train, &[0]);
    assert_eq!(send_mixed_roots(&mut mock, &answer), 0);
    mock.run_for(300 * MS);
    assert_eq!(send_mixed_roots(&mut mock, &answer), 1);
}

#[test]
fn acknowledgement_needs_three_authentic_matching_replicas() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(7);
    let ticket = mock
        .client
        .report_state(mock.now, sensor, SensorState::Clear);
    let input = mock.get_last_input();
    let correct = create_acknowledgement(&input);
    mock.send_acknowledgement(&[2, 3, 2], &input, correct);
    for height in 100..150 {
        mock.send_acknowledgement(&[0, 1, 1], &input, Acknowledgement { height, ..correct });
    }
    let mut other_input = input.clone();
    other_input.header.reference_height += 1;
    mock.send_acknowledgement(&[4], &other_input, correct);
    assert_eq!(mock.take_events(), []);

    mock.send_acknowledgement(&[5, 4], &input, correct);
    mock.send_acknowledgement(
        &[6],
        &input,
        Acknowledgement {
            height: 9,
            ..correct
        },
    );
    let voters = [2, 3, 5].map(get_replica).into_iter().collect();
    let expected = Event::Acknowledged {
        sensor,
        ticket,
        input: input.header,
        acknowledgement: correct,
        voters,
    };
    assert_eq!(mock.take_events(), [expected]);
    assert_eq!(mock.get_outvoted_counts(), [1, 1, 0, 0, 0, 0, 1]);
}

#[test]
fn failed_open_is_counted_across_heights_and_retried_with_a_new_nonce() {
    for device in [0, ROSTER.sensor_count] {
        let mut mock = MockCluster::new();
        let handle = match device {
            0 => DeviceHandle::Sensor(
                mock.client
                    .add_sensor(GroupId(0), derive_keys(device, 0))
                    .unwrap(),
            ),
            _ => DeviceHandle::Train(
                mock.client
                    .add_train(GroupId(0), derive_keys(device, 0))
                    .unwrap(),
            ),
        };
        mock.client.open_session(mock.now, handle);
        let open = mock.get_last_input();
        let (outcome, session) = (Outcome::SessionMismatch, 41);
        for (index, height) in [
            (0, 10),
            (0, 11),
            (0, 12),
            (1, 11),
            (1, 12),
            (2, 10),
            (3, 11),
        ] {
            assert_eq!(mock.get_last_input(), open);
            if device == 0 {
                let contents = Acknowledgement {
                    outcome,
                    session,
                    height,
                    ..create_acknowledgement(&open)
                };
                mock.send_acknowledgement(&[index], &open, contents);
            } else {
                mock.send_answer(
                    &[index],
                    &Answer {
                        outcome,
                        session,
                        height,
                        ..create_answer(&open, Vec::new())
                    },
                );
            }
        }
        let retry = mock.get_last_input().header;
        assert_eq!(
            (open.header.session, retry.session, retry.sequence),
            (if device == 0 { 0 } else { u32::MAX }, 41, 0)
        );
        assert_ne!(retry.reference_height, open.header.reference_height);
        assert_eq!(
            mock.client.get_session_status(handle),
            SessionStatus::Opening
        );
        assert_eq!(mock.get_outvoted_counts(), [0; 7]);
    }
}

#[test]
fn frames_may_be_split_anywhere() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0]);
    for (index, chunk_length) in [(0, 1), (1, 7), (2, 150)] {
        let frames = mock.encode_answer(index, &answer, &[]).repeat(2);
        for chunk in mock.seal_for_replica(index, &frames).chunks(chunk_length) {
            mock.send_raw_bytes(index, chunk);
        }
    }
    assert_eq!(mock.take_certificates().len(), 1);
}

#[test]
fn corrupted_answer_never_completes_a_certificate() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[1, 2], &answer);
    let frame = mock.encode_answer(0, &answer, &[Digest([7; 32])]);
    for index in 0..frame.len() {
        let mut corrupted = frame.clone();
        corrupted[index] ^= 0x11;
        mock.send_bytes(0, &corrupted);
        assert_eq!(mock.take_certificates(), [], "index={index}");
        // A fresh connection has no partial frame.
        if mock.connections.contains_key(&(GroupId(0), 0)) {
            mock.send_bytes(0, &[0; 70_000]);
        }
        mock.run_for(2000 * MS);
    }
    mock.send_bytes(0, &frame);
    assert_eq!(mock.take_certificates().len(), 1);
}

#[test]
fn votes_from_before_a_reconnection_do_not_complete_a_certificate() {
    let mut mock = MockCluster::new();
    let (sensor, train) = (mock.add_sensor(0), mock.add_train(0));
    mock.client
        .report_state(mock.now, sensor, SensorState::Clear);
    let report = mock.get_last_input();
    let answer = mock.request_path(train, &[0, 2]);
    let send_votes = |mock: &mut MockCluster, indexes: &[usize]| {
        mock.send_acknowledgement(indexes, &report, create_acknowledgement(&report));
        mock.send_answer(indexes, &answer);
        let events = mock.take_events().into_iter();
        events
            .filter(|event| !matches!(event, Event::ReplicaCurrent { .. }))
            .count()
    };
    assert_eq!(send_votes(&mut mock, &[0, 1]), 0);
    let connection = mock.connections[&(vumara_client::GroupId(0), 1)];
    let error = ConnectionError::Io(std::io::ErrorKind::ConnectionReset);
    vumara_client::Endpoint::handle_disconnect(&mut mock.client, mock.now, connection, error);
    mock.run_for(200 * MS);
    assert_eq!(send_votes(&mut mock, &[2]), 0);
    assert_eq!(send_votes(&mut mock, &[1]), 2);
}
