//! A replica whose execution lags answers with the results of its peers.

use crate::driver::{Connection, REPLICA, Replica};
use crate::inputs::*;
use vumara_authority::SensorState::Clear;
use vumara_consensus::message::{InputResult, RelayMessage};
use vumara_consensus::{ExecutionEvent, RelayCommand};
use vumara_execution::VOTE_LIFETIME_US;
use vumara_protocol::{Input, ReplicaId};

/// A report, a request, and a failed open, whose answer is not stored.
fn list_inputs() -> [Input; 3] {
    [
        create_report(1, 2, Clear),
        create_move(TRAINS[0], 2, &[0, 1]),
        create_open(TRAINS[1], 7, 5),
    ]
}

pub fn deliver_message(replica: &mut Replica, sender: usize, message: RelayMessage) {
    let command = RelayCommand::Message {
        sender: ReplicaId::new(sender).unwrap(),
        received_at: replica.now,
        message,
    };
    replica.executor.handle_relay_command(replica.now, command);
}

/// Returns the messages to replica 1.
pub fn take_messages(replica: &mut Replica) -> Vec<RelayMessage> {
    replica.poll_executor();
    let messages = replica.events.drain(..).filter_map(|event| match event {
        ExecutionEvent::Relay(peer, message) => {
            assert_ne!(peer, REPLICA);
            (peer.index() == 1).then_some(message)
        }
        _ => None,
    });
    messages.collect()
}

fn start_lagging_replica() -> (Replica, Connection) {
    let mut replica = Replica::start().populate();
    (replica.executor).handle_relay_command(replica.now, RelayCommand::ReportLag);
    let connection = replica.connect();
    (replica, connection)
}

/// Returns a replica that has asked for `input`, and a correct peer's results.
fn request_result(input: &Input, batch_count: usize) -> (Replica, Connection, Vec<InputResult>) {
    let (mut lagging, connection) = start_lagging_replica();
    lagging.send_input(connection, input);
    lagging.send_input(connection, input);
    let mut current = Replica::start().populate();
    for request in take_messages(&mut lagging) {
        deliver_message(&mut current, 1, request);
    }
    (1..batch_count).for_each(|_| current.execute_batch([]));
    current.execute_batch([input.clone()]);
    match &take_messages(&mut current)[..] {
        [RelayMessage::Results(results)] => (lagging, connection, results.clone()),
        messages => panic!("messages={messages:?}"),
    }
}

#[test]
fn third_equal_result_gives_the_answer_that_execution_would() {
    for input in list_inputs() {
        let (mut replica, connection, results) = request_result(&input, 1);
        let (_, _, wrong_results) = request_result(&input, 2);
        for (peer, results) in [
            (5, &wrong_results),
            (6, &wrong_results),
            (6, &wrong_results),
        ]
        .into_iter()
        .chain([(1, &results), (2, &results), (2, &results)])
        {
            deliver_message(&mut replica, peer, RelayMessage::Results(results.clone()));
        }
        assert_eq!(replica.read_replies(connection), []);
        deliver_message(&mut replica, 3, RelayMessage::Results(results));
        let mut current = Replica::start().populate();
        let current_link = current.connect();
        let expected = current.exchange_input(current_link, &input).unwrap();
        assert_eq!(replica.read_replies(connection), [expected]);
    }
}

#[test]
fn results_of_a_repaired_peer_expire() {
    let (mut replica, connection, results) = request_result(&list_inputs()[1], 1);
    deliver_message(&mut replica, 4, RelayMessage::Results(results.clone()));
    replica.now += VOTE_LIFETIME_US;
    for peer in [5, 6] {
        deliver_message(&mut replica, peer, RelayMessage::Results(results.clone()));
    }
    assert_eq!(replica.read_replies(connection), []);
}

#[test]
fn replica_that_is_not_replying_relays_nothing() {
    let (mut replica, connection, results) = request_result(&list_inputs()[0], 1);
    replica.set_replying(false);
    for peer in 1..7 {
        deliver_message(&mut replica, peer, RelayMessage::Results(results.clone()));
    }
    assert_eq!(replica.read_replies(connection), []);
}

#[test]
fn only_inputs_of_connections_that_resend_are_requested() {
    let [report, request, open] = list_inputs();
    let (mut replica, connection) = start_lagging_replica();
    let other_link = replica.connect();
    replica.send_input(connection, &report);
    replica.send_input(connection, &request);
    replica.send_input(other_link, &open);
    assert_eq!(take_messages(&mut replica), []);
    replica.send_input(connection, &request);
    let [RelayMessage::Request { inputs, .. }] = &mut take_messages(&mut replica)[..] else {
        panic!("expected one request");
    };
    inputs.sort_unstable();
    assert_eq!(*inputs, [report.header, request.header]);
}

#[test]
fn replica_without_a_lag_requests_nothing() {
    let mut replica = Replica::start().populate();
    let connection = replica.connect();
    (0..2).for_each(|_| replica.send_input(connection, &list_inputs()[1]));
    assert_eq!(take_messages(&mut replica), []);
}

#[test]
fn a_peer_cannot_have_more_results_copied_than_its_budget() {
    let mut replica = Replica::start().populate();
    let input = create_move(TRAINS[0], 2, &[0, 1]);
    replica.execute_batch([input.clone()]);
    let request = RelayMessage::Request {
        configuration_number: 0,
        inputs: vec![input.header; 30_000],
    };
    deliver_message(&mut replica, 1, request);
    let byte_count = borsh::object_length(&take_messages(&mut replica)).unwrap();
    assert!(
        (600_000..700_000).contains(&byte_count),
        "byte_count={byte_count}"
    );
}
