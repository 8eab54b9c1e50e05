//! The client's duties in the movement-authority rules.

mod support;

use support::*;
use vumara_authority::{
    Command, CommandReply, Detection, Encoding, Outcome, RequestRefusal, RestrictionId, TrainReply,
};
use vumara_client::{DeviceHandle, Event, GroupId, SessionStatus, Ticket, TrainHandle, UsageError};
use vumara_protocol::{Answer, DeviceId};

fn list_permitted_segments(mock: &MockCluster, train: TrainHandle, occupied: &[u32]) -> Vec<u32> {
    let blocks = mock
        .client
        .get_permitted_blocks(mock.now, train, &create_path(occupied));
    blocks.iter().map(|held| held.segment.0).collect()
}

#[test]
fn train_releases_blocks_before_sending_and_ignores_a_superseded_grant() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2, 4]);
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0; 0]);
    mock.send_answer(&[0, 1, 2], &answer);
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0, 2, 4]);

    let superseded = mock.request_path(train, &[0, 2, 4, 6]);
    mock.request_path(train, &[0, 2]);
    let newest = mock.request_path(train, &[0, 2, 4]);
    assert_eq!(
        list_permitted_segments(&mock, train, &[0]),
        [0, 2],
        "naming a block again does not restore it"
    );
    mock.take_events();
    mock.send_answer(&[0, 1, 2], &superseded);
    assert!(matches!(
        mock.take_events()[..],
        [Event::Answered {
            is_superseded: true,
            ticket: Ticket(2),
            ..
        }]
    ));
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0, 2]);
    mock.send_answer(&[0, 1, 2], &newest);
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0, 2, 4]);

    let reversal = mock.request_path(train, &[3, 1]);
    assert_eq!(
        list_permitted_segments(&mock, train, &[3]),
        [0; 0],
        "the limits are those of the other direction"
    );
    mock.send_answer(&[0, 1, 2], &reversal);
    assert_eq!(list_permitted_segments(&mock, train, &[3]), [3, 1]);
}

#[test]
fn permission_lapses_from_the_first_transmission_and_no_refusal_renews_it() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    mock.run_for(5000 * MS);
    mock.send_answer(&[0, 1, 2], &answer);
    mock.run_for(14_999 * MS);
    mock.request_path(train, &[0, 2]);
    let outcome = Outcome::Refused(RequestRefusal::PathTooLong);
    mock.answer_last_input(&TrainReply {
        outcome,
        ..create_grant(&[0, 2])
    });
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0, 2]);
    mock.run_for(MS);
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0; 0]);
}

#[test]
fn session_reply_describes_the_authority_but_permits_nothing() {
    let mut mock = MockCluster::new();
    let train = mock
        .client
        .add_train(GroupId(0), derive_keys(ROSTER.sensor_count, 0))
        .unwrap();
    mock.client
        .send_request(mock.now, train, &create_move(&[0]))
        .unwrap();
    let reply = TrainReply {
        outcome: Outcome::Described,
        ..create_grant(&[0, 2])
    };
    mock.answer_last_input(&reply);
    assert_eq!(mock.client.get_train_reply(train), Some(&reply));
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0; 0]);
    assert_eq!(mock.get_last_input().payload(), create_move(&[0]).encode());
}

#[test]
fn train_stops_as_rule_12_requires() {
    type Change = fn(&mut TrainReply);
    let cases: [(Change, &[u32]); 12] = [
        (|_| {}, &[2, 4, 6, 8]),
        (
            |reply| {
                reply.authority[..3]
                    .iter_mut()
                    .for_each(|held| held.detection = Detection::Occupied)
            },
            &[2, 4, 6, 8],
        ),
        (
            |reply| reply.authority[3].detection = Detection::Occupied,
            &[2, 4],
        ),
        (
            |reply| reply.authority[4].detection = Detection::Unknown,
            &[2, 4, 6],
        ),
        (
            |reply| {
                (reply.authority[3].detection, reply.authority[3].is_on_sight) =
                    (Detection::Unknown, true)
            },
            &[2, 4, 6, 8],
        ),
        (
            |reply| {
                (reply.authority[3].detection, reply.authority[3].is_on_sight) =
                    (Detection::Occupied, true)
            },
            &[2, 4, 6, 8],
        ),
        (
            |reply| {
                (
                    reply.authority[3].is_stopped,
                    reply.authority[3].is_on_sight,
                ) = (true, true)
            },
            &[2, 4],
        ),
        (|reply| reply.authority[0].is_stopped = true, &[2, 4, 6, 8]),
        (|reply| reply.authority[1].is_stopped = true, &[]),
        (|reply| reply.authority[4].is_stopped = true, &[2, 4, 6]),
        (|reply| reply.stop_order = Some(RestrictionId(1)), &[]),
        (|reply| reply.is_removed = true, &[]),
    ];
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    for (index, (change, expected)) in cases.into_iter().enumerate() {
        let mut reply = create_grant(&[0, 2, 4, 6, 8]);
        change(&mut reply);
        mock.request_path(train, &[0, 2, 4, 6, 8]);
        mock.answer_last_input(&reply);
        assert_eq!(
            list_permitted_segments(&mock, train, &[2, 4]),
            expected,
            "case={index}"
        );
    }
}

#[test]
fn train_stays_on_sight_in_a_permitted_block_that_becomes_occupied() {
    use Detection::{Clear, Occupied, Unknown};
    let (permit, ceiling) = ((Unknown, None, true), (Occupied, Some(40), false));
    // The successive states of segment 2, and whether a train inside it is then on sight.
    let cases: [(&[_], bool); 7] = [
        (&[permit, ceiling], true),
        (&[permit, ceiling, (Occupied, Some(20), false)], true),
        (&[(Clear, None, false), permit, ceiling], true),
        (&[ceiling], true),
        (&[(Occupied, Some(41), false)], false),
        (&[(Clear, Some(40), false), ceiling, ceiling], false),
        (&[permit, (Clear, None, false), ceiling], false),
    ];
    for (states, expected) in cases {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        for &state in states {
            let mut reply = create_grant(&[0, 2, 4]);
            let held = &mut reply.authority[1];
            (held.detection, held.speed_limit_kmh, held.is_on_sight) = state;
            mock.request_path(train, &[0, 2, 4]);
            mock.answer_last_input(&reply);
        }
        assert_eq!(list_permitted_segments(&mock, train, &[0]), [0]);
        let blocks = (mock.client).get_permitted_blocks(mock.now, train, &create_path(&[0, 2]));
        let flags = Vec::from_iter(blocks.iter().map(|held| held.is_on_sight));
        assert_eq!(flags, [false, expected, false], "states={states:?}");
    }
}

#[test]
fn open_that_hides_an_old_clear_does_not_end_on_sight_movement() {
    use Detection::{Clear, Occupied, Unknown};
    for (later_state, expected) in [((Occupied, Some(40)), true), ((Clear, None), false)] {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        let is_on_sight = |mock: &MockCluster| {
            (mock.client).get_permitted_blocks(mock.now, train, &create_path(&[2]))[0].is_on_sight
        };
        let mut reply = create_grant(&[0, 2]);
        (reply.authority[1].detection, reply.authority[1].is_on_sight) = (Unknown, true);
        mock.request_path(train, &[0, 2]);
        mock.answer_last_input(&reply);

        let keys = derive_keys(ROSTER.sensor_count, 1);
        (mock
            .client
            .replace_keys(mock.now, DeviceHandle::Train(train), keys))
        .unwrap();
        mock.state_session(0);
        (reply.outcome, reply.authority[1].is_on_sight) = (Outcome::Described, false);
        mock.answer_last_input(&reply);
        assert!(is_on_sight(&mock));
        assert_eq!(list_permitted_segments(&mock, train, &[0]), [0]);

        let mut reply = create_grant(&[0, 2]);
        let held = &mut reply.authority[1];
        (held.detection, held.speed_limit_kmh) = later_state;
        mock.request_path(train, &[0, 2]);
        mock.answer_last_input(&reply);
        assert_eq!(is_on_sight(&mock), expected);
    }
}

#[test]
fn dispatcher_has_one_command_at_a_time() {
    let mut mock = MockCluster::new();
    let device = ROSTER.device_count() - 1;
    let dispatcher = mock
        .client
        .add_dispatcher(GroupId(0), derive_keys(device, 0))
        .unwrap();
    let command = Command::Lift {
        id: RestrictionId(1),
    };
    let send_command =
        |mock: &mut MockCluster| mock.client.send_command(mock.now, dispatcher, &command);
    let refusal = Err(UsageError::CommandOutstanding(DeviceId(device)));
    assert_eq!(send_command(&mut mock), Ok(Ticket(1)));
    assert_eq!(send_command(&mut mock), refusal);
    let open = mock.get_last_input();
    mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
    assert_eq!(send_command(&mut mock), refusal);
    mock.answer_last_input(&CommandReply::Applied);
    assert_eq!(send_command(&mut mock), Ok(Ticket(2)));
}

#[test]
fn revoked_device_stays_silent_until_it_gets_new_keys() {
    let mut mock = MockCluster::new();
    let train = mock
        .client
        .add_train(GroupId(0), derive_keys(ROSTER.sensor_count, 0))
        .unwrap();
    let handle = DeviceHandle::Train(train);
    mock.client
        .send_request(mock.now, train, &create_move(&[0]))
        .unwrap();
    let (open, outcome) = (mock.get_last_input(), vumara_protocol::Outcome::KeysRevoked);
    mock.send_answer(
        &[0, 1, 2],
        &Answer {
            outcome,
            session: 0,
            ..create_answer(&open, Vec::new())
        },
    );
    mock.run_for(5000 * MS);
    assert_eq!(
        (mock.client.get_session_status(handle), mock.inputs[6].len()),
        (SessionStatus::KeysRevoked, 1)
    );

    assert_eq!(
        mock.client
            .replace_keys(mock.now, handle, derive_keys(0, 1)),
        Err(UsageError::WrongDevice(DeviceId(0)))
    );
    mock.client
        .replace_keys(mock.now, handle, derive_keys(ROSTER.sensor_count, 1))
        .unwrap();
    mock.state_session(0);
    mock.answer_last_input(&TrainReply {
        outcome: Outcome::Described,
        ..create_grant(&[])
    });
    assert_eq!(mock.get_last_input().header.version(), (1, 1, 1));
}

#[test]
fn invalid_calls_are_refused_and_change_nothing() {
    let mut mock = MockCluster::new();
    let (_, train) = (mock.add_sensor(0), mock.add_train(0));
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[0, 1, 2], &answer);
    let client = &mut mock.client;
    assert_eq!(
        client.add_sensor(GroupId(0), derive_keys(0, 0)),
        Err(UsageError::DuplicateDevice(DeviceId(0)))
    );
    assert_eq!(
        client.add_train(GroupId(0), derive_keys(1, 0)),
        Err(UsageError::WrongClass(DeviceId(1), "train"))
    );
    let result = client.send_request(mock.now, train, &create_move(&[8; 200]));
    assert_eq!(result, Err(UsageError::PayloadTooLong(813, 512)));
    assert_eq!(list_permitted_segments(&mock, train, &[0]), [0, 2]);
}

#[test]
fn permitted_distance_runs_from_the_front_to_the_first_block_that_is_not_permitted() {
    let layout = vumara_authority::Layout::straight_line(4);
    let length_m = f64::from(layout.block_length_m(vumara_authority::BlockId(0)));
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0, 2, 4, 6]);
    let mut reply = create_grant(&[0, 2, 4, 6]);
    reply.authority[3].is_stopped = true;
    mock.answer_last_input(&reply);
    let get_distance_m = |now, occupied: &[u32], offset_m| {
        (mock.client).get_permitted_distance_m(
            now,
            train,
            &layout,
            &create_path(occupied),
            offset_m,
        )
    };
    for (occupied, offset_m, expected_m) in [
        (&[0][..], 10.0, 3.0 * length_m - 10.0),
        (&[0, 2], 10.0, 2.0 * length_m - 10.0),
        (&[4], -10.0, length_m),
        (&[4], length_m + 1.0, 0.0),
        (&[4], f64::NAN, 0.0),
        (&[4, 6], 0.0, 0.0),
        (&[], 0.0, 0.0),
    ] {
        assert_eq!(
            get_distance_m(mock.now, occupied, offset_m),
            expected_m,
            "occupied={occupied:?}"
        );
    }
    let (earlier_layout, occupied) = (
        vumara_authority::Layout::straight_line(1),
        create_path(&[0, 2]),
    );
    assert_eq!(
        (mock.client).get_permitted_distance_m(mock.now, train, &earlier_layout, &occupied, 10.0),
        0.0,
        "the layout lacks the front's block"
    );
    let lapsed_us = mock.client.get_permission_deadline(train);
    assert_eq!(get_distance_m(lapsed_us, &[0], 0.0), 0.0);
}
