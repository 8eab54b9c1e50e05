//! Opens, duplicates, fencing, revocation and the order within a batch.

use crate::driver::{Replica, get_tables};
use crate::inputs::*;
use vumara_authority::SensorState::{Clear, Occupied};
use vumara_authority::{
    BlockId, BlockRecord, Command, Device, DispatcherId, RequestRefusal, Restriction,
    RestrictionId, TrainId,
};
use vumara_execution::StateMachine;
use vumara_protocol::{DeviceId, Input, InputKind, Outcome};

const ONE_OF_EACH_CLASS: [u32; 3] = [2, TRAINS[0], DISPATCHERS[0]];

fn get_block_record(replica: &Replica, block: usize) -> BlockRecord {
    let state = replica.executor.state().unwrap();
    state.export_snapshot().unwrap().blocks[block]
}

/// An input other than an open, for a device of [`ONE_OF_EACH_CLASS`].
fn create_any_input(device: u32, sequence: u32) -> Input {
    match device {
        2 => create_report(device, sequence, Occupied),
        8 => create_move(device, sequence, &[0]),
        _ => create_command(device, sequence, &Command::ShowBlock { block: BlockId(0) }),
    }
}

#[test]
fn open_is_a_compare_and_swap() {
    let mut replica = Replica::start();
    let connection = replica.connect();
    for device in ONE_OF_EACH_CLASS {
        for (session, nonce, expected) in [
            (5, 1, (Outcome::SessionMismatch, 0)),
            (0, 2, (Outcome::SessionOpened, 1)),
            (0, 3, (Outcome::SessionMismatch, 1)),
            (2, 4, (Outcome::SessionMismatch, 1)),
            (1, 5, (Outcome::SessionOpened, 2)),
        ] {
            let open = create_open(device, session, nonce);
            let reply = replica.exchange_input(connection, &open).unwrap();
            assert_eq!((reply.outcome, reply.session), expected, "{open:?}");
            let is_described = device == TRAINS[0] && reply.outcome == Outcome::SessionOpened;
            assert_eq!(reply.decision.is_empty(), !is_described);
        }
    }
}

#[test]
fn resent_input_gets_its_original_answer_even_after_a_failed_open() {
    let mut replica = Replica::start();
    let connection = replica.connect();
    for device in ONE_OF_EACH_CLASS {
        for (input, nonce) in [
            (create_open(device, 0, 7), 8),
            (create_any_input(device, 1), 9),
        ] {
            let original = replica.exchange_input(connection, &input).unwrap();
            let failed = replica.exchange_input(connection, &create_open(device, 0, nonce));
            assert_eq!(failed.unwrap().outcome, Outcome::SessionMismatch);
            assert_eq!(replica.exchange_input(connection, &input), Some(original));
        }
    }
    assert_eq!(replica.executor.statistics().ignored_input_count, 6);
}

#[test]
fn inputs_outside_the_current_session_are_ignored() {
    for device in ONE_OF_EACH_CLASS {
        let mut replica = Replica::start();
        let connection = replica.connect();
        let unopened = edit_header(&create_any_input(device, 1), |header| header.session = 0);
        assert_eq!(replica.exchange_input(connection, &unopened), None);
        replica.exchange_input(connection, &create_open(device, 0, 1));
        let executed = create_any_input(device, 5);
        assert!(replica.exchange_input(connection, &executed).is_some());

        let next = create_any_input(device, 6);
        for input in [
            create_any_input(device, 4),
            edit_header(&executed, |header| header.reference_height += 1),
            edit_header(&next, |header| header.session = 0),
            edit_header(&next, |header| header.session = 2),
            edit_header(&next, |header| header.generation = 1),
        ] {
            let connection = replica.connect();
            assert_eq!(
                replica.exchange_input(connection, &input),
                None,
                "{input:?}"
            );
        }
        assert!(replica.exchange_input(connection, &next).is_some());
    }
}

#[test]
fn delayed_clear_report_does_not_replace_a_newer_one() {
    let mut replica = Replica::start().populate();
    replica.execute_batch([create_report(1, 3, Occupied)]);
    replica.execute_batch([create_report(1, 2, Clear)]);
    assert_eq!(get_block_record(&replica, 1), BlockRecord::Occupied);
}

#[test]
fn release_from_before_a_restart_does_not_execute_after_the_open() {
    for is_same_batch in [false, true] {
        let mut replica = Replica::start().populate();
        let (connection, train) = (replica.connect(), TRAINS[0]);
        replica.execute_batch([create_move(train, 2, &[0, 1, 2])]);
        let (release, open) = (create_move(train, 3, &[0]), create_open(train, 1, 9));
        replica.send_input(connection, &open);
        if is_same_batch {
            replica.execute_batch([open, release]);
        } else {
            replica.execute_batch([open]);
            replica.execute_batch([release]);
        }
        assert_eq!(
            replica.read_replies(connection)[0].list_held_blocks(),
            [0, 1, 2]
        );
        let reopened = replica.exchange_input(connection, &create_open(train, 2, 10));
        assert_eq!(reopened.unwrap().list_held_blocks(), [0, 1, 2]);
    }
}

#[test]
fn open_of_a_removed_train_renews_no_permission() {
    let mut replica = Replica::start().populate();
    let (connection, train) = (replica.connect(), TrainId(0));
    replica.execute_batch(create_confirmed_command(
        1,
        &Command::BeginRemoval { train },
    ));
    let opened = replica.exchange_input(connection, &create_open(TRAINS[0], 1, 9));
    let reply = opened.unwrap().decode_train_reply();
    assert_eq!(reply.outcome, vumara_authority::Outcome::Described);
    assert!(reply.is_removed);

    let request = edit_header(&create_move(TRAINS[0], 1, &[0]), |header| {
        header.session = 2
    });
    let reply = replica.exchange_input(connection, &request).unwrap();
    let refusal = vumara_authority::Outcome::Refused(RequestRefusal::TrainRemoved);
    assert_eq!(reply.decode_train_reply().outcome, refusal);
}

#[test]
fn revocation_fences_the_old_keys_and_admits_the_next_generation() {
    let targets = [
        Device::Sensor(BlockId(2)),
        Device::Train(TrainId(0)),
        Device::Dispatcher(DispatcherId(0)),
    ];
    for (device, target) in ONE_OF_EACH_CLASS.into_iter().zip(targets) {
        let mut replica = Replica::start().populate();
        let (connection, last_input) = (replica.connect(), create_any_input(device, 2));
        let new_open = edit_header(&create_open(device, 0, 3), |header| header.generation = 1);
        let final_open = edit_header(&new_open, |header| header.generation = u16::MAX);
        let refused = replica.exchange_input(connection, &final_open).unwrap();
        assert_eq!(refused.outcome, Outcome::KeysRevoked);
        assert!(replica.exchange_input(connection, &last_input).is_some());

        let command = Command::RevokeKeys { device: target };
        replica.execute_batch(create_confirmed_command(3, &command));
        let state = replica.executor.state().unwrap();
        assert_eq!(state.get_session(DeviceId(device)), Some((1, 0)));
        for input in [last_input, create_any_input(device, 9)] {
            assert_eq!(replica.exchange_input(connection, &input), None);
        }
        let revoked = (replica.exchange_input(connection, &create_open(device, 0, 2))).unwrap();
        assert_eq!(
            (revoked.outcome, revoked.session),
            (Outcome::KeysRevoked, 0)
        );

        let opened = replica.exchange_input(connection, &new_open).unwrap();
        assert_eq!(
            (opened.outcome, opened.session),
            (Outcome::SessionOpened, 1)
        );
        let input = edit_header(&create_any_input(device, 1), |header| header.generation = 1);
        assert!(replica.exchange_input(connection, &input).is_some());
    }
}

#[test]
fn an_open_with_a_later_generation_revokes_the_earlier_ones_but_a_probe_does_not() {
    for (device, generation) in [1, 3]
        .into_iter()
        .flat_map(|it| ONE_OF_EACH_CLASS.map(|device| (device, it)))
    {
        let mut replica = Replica::start().populate();
        let connection = replica.connect();
        for (session, outcome, is_old_answered) in [
            (u32::MAX, Outcome::SessionMismatch, true),
            (0, Outcome::SessionOpened, false),
        ] {
            let open = edit_header(&create_open(device, session, 3), |header| {
                header.generation = generation
            });
            assert_eq!(
                replica.exchange_input(connection, &open).unwrap().outcome,
                outcome
            );
            let old_input = create_any_input(device, 2 + u32::from(!is_old_answered));
            assert_eq!(
                replica.exchange_input(connection, &old_input).is_some(),
                is_old_answered
            );
        }
        let skipped = edit_header(&create_open(device, 0, 4), |it| {
            it.generation = generation - 1
        });
        let outcome = replica
            .exchange_input(connection, &skipped)
            .unwrap()
            .outcome;
        assert_eq!(outcome, Outcome::KeysRevoked);
    }
}

#[test]
fn revocation_applies_to_a_request_of_the_same_batch() {
    let mut replica = Replica::start().populate();
    let (connection, request) = (replica.connect(), create_move(TRAINS[0], 2, &[0, 1]));
    let device = Device::Train(TrainId(0));
    let commands = create_confirmed_command(1, &Command::RevokeKeys { device });
    replica.send_input(connection, &request);
    replica.execute_batch(commands.into_iter().chain([request]));
    assert_eq!(replica.read_replies(connection), []);
}

#[test]
fn reports_and_commands_precede_the_requests_of_their_batch() {
    let closure = Command::Impose {
        id: RestrictionId(1),
        restriction: Restriction::Closure {
            blocks: vec![BlockId(2)],
        },
    };
    for obstacle in [
        create_report(2, 2, Occupied),
        create_command(DISPATCHERS[0], 1, &closure),
    ] {
        let mut replica = Replica::start().populate();
        let (connection, request) = (replica.connect(), create_move(TRAINS[0], 2, &[0, 1, 2]));
        replica.send_input(connection, &request);
        replica.execute_batch([request, obstacle]);
        assert_eq!(
            replica.read_replies(connection)[0].list_held_blocks(),
            [0, 1]
        );
    }
}

#[test]
fn observer_sees_every_answer_and_requests_rotate_with_the_height() {
    let mut source = Replica::start().populate();
    let image = source.take_snapshot();
    let configuration = &source.deployment.configuration;
    let mut observer = StateMachine::restore(
        &source.deployment.cluster,
        configuration,
        &get_tables(),
        &image,
    )
    .unwrap();
    // 2,654,435,761 mod 3 is 1, so the offset is the height mod 3.
    for (height, expected_order) in [(5, [10, 8, 9]), (6, [8, 9, 10]), (7, [9, 10, 8])] {
        let report = create_report(3, height, Clear);
        let requests = TRAINS.map(|train| create_move(train, height, &[1]));
        let batch = source.create_batch(requests.into_iter().chain([report.clone()]));
        let executed = observer.execute_batch(&batch).unwrap();
        let devices = executed.iter_answers().map(|(input, answer)| {
            assert_eq!(answer.input_digest, input.compute_digest());
            answer.device.0
        });
        assert_eq!(devices.collect::<Vec<_>>(), expected_order);
        let acknowledged: Vec<_> = (executed.iter_acknowledgements())
            .map(|(input, acknowledgement)| (input, acknowledgement.height))
            .collect();
        assert_eq!(acknowledged, [((&report).into(), height.into())]);
    }
}

#[test]
fn invalid_inputs_in_a_batch_are_ignored() {
    let mut replica = Replica::start().populate();
    replica.execute_batch([
        create_report(1, 3, Occupied),
        create_report(1, 2, Clear),
        create_report(TRAINS[1], 2, Clear),
        create_input(TRAINS[0], 2, InputKind::Request, &[9]),
        create_input(DISPATCHERS[0], 2, InputKind::Command, &[99]),
        create_open(ROSTER.device_count(), 0, 1),
    ]);
    assert_eq!(replica.executor.statistics().ignored_input_count, 5);
    assert_eq!(get_block_record(&replica, 1), BlockRecord::Occupied);
}
