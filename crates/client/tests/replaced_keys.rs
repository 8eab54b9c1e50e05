//! What `replace_keys` repeats.

mod support;

use support::*;
use vumara_authority::{Command, Encoding, Request, RestrictionId, SegmentId};
use vumara_client::{DeviceHandle, GroupId, SessionStatus};
use vumara_protocol::{Answer, InputKind, Outcome, encode_continued_session};

/// The command may have executed, and the next session would execute it again.
#[test]
fn unanswered_command_is_not_repeated_under_the_next_keys() {
    for is_revoked in [false, true] {
        let (mut mock, device) = (MockCluster::new(), ROSTER.device_count() - 1);
        let dispatcher = (mock
            .client
            .add_dispatcher(GroupId(0), derive_keys(device, 0)))
        .unwrap();
        let handle = DeviceHandle::Dispatcher(dispatcher);
        let command = Command::Lift {
            id: RestrictionId(7),
        };
        mock.client
            .send_command(mock.now, dispatcher, &command)
            .unwrap();
        let open = mock.get_last_input();
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        let sent = mock.get_last_input();
        assert_eq!(sent.header.kind, InputKind::Command);
        if is_revoked {
            let outcome = Outcome::KeysRevoked;
            mock.send_answer(
                &[0, 1, 2],
                &Answer {
                    outcome,
                    ..create_answer(&sent, Vec::new())
                },
            );
            assert_eq!(
                mock.client.get_session_status(handle),
                SessionStatus::KeysRevoked
            );
        }

        mock.client
            .replace_keys(mock.now, handle, derive_keys(device, 1))
            .unwrap();
        let open = mock.get_last_input();
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        assert_eq!(mock.client.get_session_status(handle), SessionStatus::Open);
        mock.run_for(3_000 * MS);
        let mut inputs = mock.inputs.iter().flatten();
        let repeated =
            inputs.find(|it| it.header.generation == 1 && it.payload() == sent.payload());
        assert_eq!(repeated, None);
    }
}

#[test]
fn rotation_continues_only_the_session_of_this_process() {
    // The new generation, its current session, and whether the open continues one.
    for (generation, stated_session, expected) in [
        (1, 0, true),
        (8, 0, true),
        (1, 1, false),
        (8, 1, false),
        (0, 1, false),
    ] {
        let mut mock = MockCluster::new();
        let handle = DeviceHandle::Train(mock.add_train(0));
        let keys = derive_keys(ROSTER.sensor_count, generation);
        mock.client.replace_keys(mock.now, handle, keys).unwrap();
        mock.state_session(stated_session);
        let header = mock.get_last_input().header;
        // Replicas of 0.4.0 close the connection after any other value.
        assert_eq!(header.value, 0);
        assert_eq!(
            header.reference_height == encode_continued_session(0, 1),
            expected
        );
    }
}

#[test]
fn executed_registration_is_repeated_as_a_move_under_the_next_keys() {
    let path = vec![SegmentId(0), SegmentId(2)];
    let registration = Request::Register { path: path.clone() };
    let repetition = Request::Move { path, marks: 0 };
    // Whether the registration precedes the rotation, and the path that the open shows.
    let cases: [(bool, &[u32], &Request); 4] = [
        (true, &[0, 2], &repetition),
        (true, &[], &registration),
        (true, &[0, 2, 4], &registration),
        (false, &[0, 2], &registration),
    ];
    for (is_sent, held_segments, expected) in cases {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        if is_sent {
            (mock.client.send_request(mock.now, train, &registration)).unwrap();
        }
        let keys = derive_keys(ROSTER.sensor_count, 1);
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Train(train), keys))
        .unwrap();
        if !is_sent {
            (mock.client.send_request(mock.now, train, &registration)).unwrap();
        }
        mock.state_session(0);
        let mut reply = create_grant(held_segments);
        reply.outcome = vumara_authority::Outcome::Described;
        mock.answer_last_input(&reply);
        assert_eq!(mock.get_last_input().payload(), expected.encode());
    }
}

#[test]
fn rotation_keeps_the_permission_unless_its_continuation_is_refused() {
    for (generation, is_refused) in [(1, false), (8, false), (1, true), (8, true)] {
        let mut mock = MockCluster::new();
        let (train, path) = (mock.add_train(0), vec![SegmentId(0)]);
        (mock
            .client
            .send_request(mock.now, train, &Request::Move { path, marks: 1 }))
        .unwrap();
        let mut reply = create_grant(&[0]);
        mock.answer_last_input(&reply);
        let keys = derive_keys(ROSTER.sensor_count, generation);
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Train(train), keys))
        .unwrap();
        mock.state_session(0);
        if is_refused {
            let refusal = Answer {
                outcome: Outcome::SessionMismatch,
                session: 0,
                ..create_answer(&mock.get_last_input(), Vec::new())
            };
            mock.send_answer(&[4, 5, 6], &refusal);
        }
        let nonce = mock.get_last_input().header.reference_height;
        assert_eq!(nonce != encode_continued_session(0, 1), is_refused);
        reply.outcome = vumara_authority::Outcome::Described;
        mock.answer_last_input(&reply);
        let blocks = (mock.client).get_permitted_blocks(mock.now, train, &[SegmentId(0)]);
        assert_eq!(blocks.is_empty(), is_refused, "generation={generation}");
    }
}
