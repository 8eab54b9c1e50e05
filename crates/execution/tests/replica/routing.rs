//! Which connection gets which answer, and when.

use crate::driver::{Connection, Replica, get_tables};
use crate::inputs::*;
use vumara_authority::SensorState::Clear;
use vumara_authority::{Command, Device, TrainId};
use vumara_consensus::ExecutionEvent;
use vumara_execution::{MAX_ROUTES_PER_DEVICE, RESIGN_INTERVAL_US};
use vumara_protocol::{DeviceRoster, Input, Outcome};

/// A report, a request and two successful opens, for a populated replica.
fn list_next_inputs() -> [Input; 4] {
    [
        create_report(1, 2, Clear),
        create_open(2, 1, 5),
        create_move(TRAINS[0], 2, &[0, 1]),
        create_open(TRAINS[1], 1, 5),
    ]
}

fn read_heights(replica: &mut Replica, connection: Connection) -> Vec<u64> {
    let replies = replica.read_replies(connection);
    replies.iter().map(|reply| reply.height).collect()
}

#[test]
fn answer_goes_only_to_the_connection_that_carried_the_input() {
    let mut replica = Replica::start().populate();
    let inputs = list_next_inputs();
    let connections = inputs.each_ref().map(|_| replica.connect());
    for (connection, input) in connections.iter().zip(&inputs) {
        replica.send_input(*connection, input);
    }
    replica.execute_batch(inputs.clone());
    for (connection, input) in connections.into_iter().zip(inputs) {
        let replies = replica.read_replies(connection);
        assert_eq!((replies.len(), &replies[0].input), (1, &input));
    }
    assert_eq!(replica.executor.statistics().signature_count, 1);
}

#[test]
fn input_that_arrives_after_its_execution_is_answered_from_the_state() {
    let mut replica = Replica::start().populate();
    let connection = replica.connect();
    replica.execute_batch(list_next_inputs());
    replica.execute_batch([]);
    for input in list_next_inputs() {
        replica.send_input(connection, &input);
    }
    assert_eq!(read_heights(&mut replica, connection), [4; 4]);
    assert_eq!(replica.executor.statistics().signature_count, 1);
}

#[test]
fn replays_on_older_connections_do_not_divert_an_answer() {
    for input in list_next_inputs() {
        let mut replica = Replica::start().populate();
        let old_links = [(); 2 * MAX_ROUTES_PER_DEVICE].map(|()| replica.connect());
        let new_link = replica.connect();
        replica.send_input(new_link, &input);
        for connection in old_links {
            replica.send_input(connection, &input);
            replica.send_input(connection, &create_open(input.header.device.0, 7, 1));
        }
        replica.execute_batch([input]);
        assert_eq!(read_heights(&mut replica, new_link), [4]);
    }
}

#[test]
fn device_that_moves_to_an_older_connection_is_answered_there() {
    for input in list_next_inputs() {
        let mut replica = Replica::start().populate();
        let gateway = replica.connect();
        for _ in 0..2 * MAX_ROUTES_PER_DEVICE {
            let connection = replica.connect();
            replica.send_input(connection, &create_open(input.header.device.0, 7, 1));
        }
        assert!(replica.exchange_input(gateway, &input).is_some());
    }
}

#[test]
fn revoked_keys_do_not_divert_an_answer() {
    let mut replica = Replica::start().populate();
    let (train, device) = (TRAINS[0], Device::Train(TrainId(0)));
    replica.execute_batch(create_confirmed_command(1, &Command::RevokeKeys { device }));
    let gateway = replica.connect();
    for input in [create_open(train, 0, 5), create_move(train, 1, &[0])] {
        let input = edit_header(&input, |header| header.generation = 1);
        replica.send_input(gateway, &input);
        let newer_links = [(); 2 * MAX_ROUTES_PER_DEVICE].map(|()| replica.connect());
        for connection in newer_links.into_iter().chain([gateway]) {
            replica.send_input(connection, &create_move(train, u32::MAX, &[0]));
            replica.send_input(connection, &create_open(train, u32::MAX, 1));
        }
        replica.execute_batch([input.clone()]);
        assert_eq!(replica.read_replies(gateway)[0].input, input);
        for connection in newer_links {
            assert_eq!(replica.read_replies(connection), []);
        }
    }
}

#[test]
fn failed_open_is_answered_at_every_execution() {
    for device in [1, TRAINS[0]] {
        let mut replica = Replica::start().populate();
        let (connection, open) = (replica.connect(), create_open(device, 0, 5));
        replica.send_input(connection, &open);
        for _ in 0..3 {
            replica.execute_batch([open.clone()]);
        }
        let replies = replica.read_replies(connection);
        let results: Vec<_> = (replies.iter().map(|reply| (reply.outcome, reply.height))).collect();
        assert_eq!(
            results,
            [4, 5, 6].map(|height| (Outcome::SessionMismatch, height))
        );
    }
}

/// Ordering matches the open only once per period, so no further execution would answer it.
#[test]
fn failed_open_is_answered_again_on_a_new_connection() {
    for device in [1, TRAINS[0]] {
        let mut replica = Replica::start().populate();
        let (connection, open) = (replica.connect(), create_open(device, 0, 5));
        let original = replica.exchange_input(connection, &open).unwrap();
        assert_eq!(original.outcome, Outcome::SessionMismatch);
        let new_link = replica.connect();
        replica.send_input(new_link, &open);
        assert_eq!(replica.read_replies(new_link), [original]);
        replica.send_input(new_link, &create_open(device, 0, 6));
        assert_eq!(replica.read_replies(new_link), []);
    }
}

#[test]
fn failed_open_is_answered_again_on_the_same_connection() {
    for device in [1, TRAINS[0]] {
        let mut replica = Replica::start().populate();
        let (connection, open) = (replica.connect(), create_open(device, 0, 5));
        let original = replica.exchange_input(connection, &open).unwrap();
        replica.send_input(connection, &open);
        assert_eq!(replica.read_replies(connection), [original]);
    }
}

#[test]
fn failed_open_is_answered_once_replies_are_enabled() {
    for device in [1, TRAINS[0]] {
        let mut replica = Replica::start().populate();
        let (connection, open) = (replica.connect(), create_open(device, 0, 5));
        replica.set_replying(false);
        assert_eq!(replica.exchange_input(connection, &open), None);
        replica.set_replying(true);
        assert_eq!(read_heights(&mut replica, connection), [4]);
    }
}

#[test]
fn input_is_answered_although_a_newer_one_has_arrived() {
    let mut replica = Replica::start().populate();
    let connection = replica.connect();
    let reports = [2, 3].map(|sequence| create_report(1, sequence, Clear));
    for report in [&reports[0], &reports[1], &reports[0]] {
        replica.send_input(connection, report);
    }
    for report in reports {
        replica.execute_batch([report]);
    }
    assert_eq!(read_heights(&mut replica, connection), [4, 5]);
}

#[test]
fn reused_slot_does_not_receive_the_answers_of_a_closed_connection() {
    let mut replica = Replica::start().populate();
    let (closed, report) = (replica.connect(), create_report(1, 2, Clear));
    replica.send_input(closed, &report);
    replica.get_endpoint(closed).close_connection(closed.id);
    let [_, connection] = [(); 2].map(|()| replica.connect());
    assert_eq!(connection.id.slot_index(), closed.id.slot_index());
    assert!(connection.id > closed.id);
    replica.execute_batch([report]);
    assert_eq!(replica.read_replies(connection), []);
    let statistics = replica.get_endpoint(connection).statistics();
    assert_eq!(statistics.dropped_answer_count, 1);
}

#[test]
fn stopped_replica_answers_nothing_until_it_starts() {
    let mut replica = Replica::start().populate();
    let (connection, inputs) = (replica.connect(), list_next_inputs());
    replica.set_replying(false);
    for input in &inputs[1..3] {
        replica.send_input(connection, input);
    }
    replica.execute_batch(inputs.clone());
    for input in [&inputs[0], &inputs[3]] {
        replica.send_input(connection, input);
    }
    assert_eq!(replica.read_replies(connection), []);
    assert_eq!(replica.executor.statistics().signature_count, 0);
    replica.set_replying(true);
    assert_eq!(read_heights(&mut replica, connection), [4; 4]);
}

#[test]
fn inputs_that_arrived_before_a_restore_are_answered_from_the_snapshot() {
    let mut source = Replica::start().populate();
    source.execute_batch(list_next_inputs());
    let mut replica = Replica::create(ROSTER, get_tables());
    let connection = replica.connect();
    replica.set_replying(true);
    for input in list_next_inputs() {
        replica.send_input(connection, &input);
    }
    assert_eq!(replica.read_replies(connection), []);
    replica.restore_image(source.take_snapshot());
    assert_eq!(read_heights(&mut replica, connection), [4; 4]);
}

#[test]
fn batch_result_does_not_depend_on_routes_or_replying() {
    let list_results = |replica: Replica| -> Vec<_> {
        let results = replica.events.iter().filter_map(|event| match event {
            ExecutionEvent::Executed { result, .. } => Some(*result),
            _ => None,
        });
        results.collect()
    };
    let (mut routed, mut stopped) = (Replica::start().populate(), Replica::start());
    stopped.set_replying(false);
    stopped = stopped.populate();
    let (connection, request) = (routed.connect(), create_move(TRAINS[0], 2, &[0, 1]));
    routed.send_input(connection, &create_registration(TRAINS[1], 1, 4));
    routed.send_input(connection, &request);
    routed.execute_batch([request.clone()]);
    stopped.execute_batch([request]);
    let results = list_results(routed);
    let presence: Vec<_> = results.iter().map(Option::is_some).collect();
    assert_eq!(presence, [true, false, true, true]);
    assert_eq!(results, list_results(stopped));
}

#[test]
fn signatures_on_stored_answers_are_paced_and_starve_no_device() {
    let roster = DeviceRoster {
        train_count: 3_000,
        ..ROSTER
    };
    let mut replica = Replica::start_with(roster, get_tables());
    let trains = TRAINS[0]..TRAINS[0] + roster.train_count;
    let opens: Vec<_> = trains.map(|train| create_open(train, 0, 1)).collect();
    replica.execute_batch(opens.clone());
    let connection = replica.connect();
    let mut answered = std::collections::BTreeSet::new();
    for expected_signature_count in 1..=2 {
        opens
            .iter()
            .for_each(|open| replica.send_input(connection, open));
        let replies = replica.read_replies(connection);
        assert!(replies.len() < opens.len());
        answered.extend(replies.iter().map(|reply| reply.input.header.device));
        replica.poll_executor();
        let deadline = replica.now + RESIGN_INTERVAL_US;
        assert_eq!(replica.executor.next_deadline(), Some(deadline));
        let signature_count = replica.executor.statistics().signature_count;
        assert_eq!(signature_count, expected_signature_count);
    }
    assert_eq!(answered.len(), opens.len());
}

#[test]
fn only_the_newest_connections_wait_and_each_is_answered_once() {
    for input in list_next_inputs() {
        let mut replica = Replica::start().populate();
        let connections = [(); MAX_ROUTES_PER_DEVICE + 1].map(|()| replica.connect());
        for connection in connections {
            replica.send_input(connection, &input);
        }
        replica.execute_batch([input]);
        for expected_counts in [[0, 1, 1, 1, 1], [0; 5]] {
            let counts = connections.map(|connection| replica.read_replies(connection).len());
            assert_eq!(counts, expected_counts);
            // A start would answer any route that remained.
            replica.set_replying(false);
            replica.set_replying(true);
        }
    }
}

#[test]
fn connection_with_another_input_of_the_device_is_not_answered() {
    let report = create_report(1, 3, Clear);
    for other in [
        edit_header(&report, |header| header.reference_height += 1),
        edit_header(&create_report(1, 4, Clear), |header| header.session = 2),
        create_report(1, 2, Clear),
        create_open(1, 1, 5),
    ] {
        let mut replica = Replica::start().populate();
        let connection = replica.connect();
        replica.send_input(connection, &other);
        replica.execute_batch([report.clone()]);
        assert_eq!(replica.read_replies(connection), [], "{other:?}");
    }
}

#[test]
fn delayed_inputs_leave_the_route_of_a_pending_open() {
    let mut replica = Replica::start().populate();
    let (connection, open) = (replica.connect(), create_open(1, 0, 5));
    replica.send_input(connection, &open);
    replica.execute_batch([create_report(1, 3, Clear)]);
    replica.send_input(connection, &create_report(1, 2, Clear));
    replica.execute_batch([open]);
    assert_eq!(read_heights(&mut replica, connection), [5]);
}

#[test]
fn batch_is_answered_during_the_next_one_and_a_late_copy_after_it() {
    let mut replica = Replica::start().populate();
    let [connection, late_link] = [(); 2].map(|()| replica.connect());
    let [first, second] = [2, 3].map(|sequence| create_move(TRAINS[0], sequence, &[0, 1]));
    let report = create_report(1, 2, vumara_authority::SensorState::Clear);
    let list_inputs = |replica: &mut Replica, connection| {
        Vec::from_iter(
            replica
                .read_replies(connection)
                .into_iter()
                .map(|it| it.input),
        )
    };
    replica.send_input(connection, &first);
    let batch = replica.create_batch([first.clone(), report.clone()]);
    let job = replica.executor.begin_batch(batch, false).unwrap();
    (replica.executor).finish_batch_without_answers(replica.now, job.run());
    let batch = replica.create_batch([second.clone()]);
    let job = replica.executor.begin_batch(batch, false).unwrap();
    assert_eq!(list_inputs(&mut replica, connection), [first]);
    replica.send_input(connection, &second);
    replica.send_input(late_link, &report);
    (replica.executor).finish_batch_without_answers(replica.now, job.run());
    assert_eq!(list_inputs(&mut replica, connection), [second]);
    assert_eq!(list_inputs(&mut replica, late_link), [report]);
}
