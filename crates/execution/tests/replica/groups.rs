//! Group frames: what they authenticate, and that they stand for the same single frames.

use crate::driver::{Connection, REPLICA, Replica};
use crate::inputs::*;
use crate::keys::get_master_secret;
use vumara_authority::SensorState;
use vumara_consensus::ExecutionCommand;
use vumara_execution::{ConnectionError, Outbox, Received};
use vumara_protocol::frame::{
    Grouping, InputGroup, ReplicaFrame, sum_input_tags, write_answer_frame,
};
use vumara_protocol::{Input, MacTag};

/// Returns the frame of `inputs`, with the tags of only `tagged_inputs`.
fn encode_group(connection: Connection, inputs: &[Input], tagged_inputs: &[Input]) -> Vec<u8> {
    let (mut group, mut frame) = (InputGroup::default(), Vec::new());
    (inputs.iter().cloned()).for_each(|input| group.push_input(input));
    let (tagged_inputs, secret) = (tagged_inputs.iter().collect(), get_master_secret(REPLICA));
    group.write_frame(
        &mut frame,
        sum_input_tags(&tagged_inputs, &secret, connection.challenge),
    );
    frame
}

fn connect_gateway(replica: &mut Replica, grouping: Grouping) -> Connection {
    let (connection, mut frame) = (replica.connect(), Vec::new());
    grouping.write_frame(&mut frame);
    replica.send_bytes(connection, &frame).unwrap();
    connection
}

fn list_reports(sequence: u32) -> Vec<Input> {
    Vec::from_iter((0..8).map(|block| create_report(block, sequence, SensorState::Occupied)))
}

/// Returns the single frames that `bytes` stand for, and the number of frames in `bytes`.
fn split_groups(mut bytes: &[u8], epoch: u32) -> (Vec<u8>, usize) {
    let (mut output, mut frame_count) = (Vec::new(), 0);
    while let (start, Some(frame)) = (bytes, ReplicaFrame::parse(&mut bytes).unwrap()) {
        frame_count += 1;
        match frame {
            ReplicaFrame::AnswerGroup(frame) => {
                let group = frame.decode().unwrap();
                for (answer, path) in group.answers.iter().zip(group.compute_paths().unwrap()) {
                    write_answer_frame(&mut output, answer, REPLICA, &group.signature, path.iter());
                }
            }
            ReplicaFrame::AcknowledgementGroup(frame) => {
                let mut tag_sum = MacTag::default();
                for report in frame.decode().unwrap() {
                    let key = get_master_secret(REPLICA).derive_key(report.header.device, 0);
                    let contents = report.to_acknowledgement();
                    tag_sum = tag_sum + contents.compute_tag(&key, epoch, &report.header);
                    contents.write_frame(&mut output, &key, epoch, &report.header);
                }
                assert_eq!(tag_sum, frame.tag_sum);
            }
            _ => output.extend_from_slice(&start[..start.len() - bytes.len()]),
        }
    }
    (output, frame_count)
}

#[test]
fn groups_carry_the_same_answers_as_single_frames() {
    let mut inputs = list_reports(2);
    inputs.extend([create_move(8, 2, &[0, 1]), create_move(10, 2, &[6])]);
    for (groups_acknowledgements, groups_answers, expected_count) in
        [(true, true, 2), (false, true, 9), (true, false, 3)]
    {
        let grouping = Grouping {
            groups_acknowledgements,
            groups_answers,
            interval_ms: 0,
        };
        let mut replica = Replica::start().populate();
        let (single, grouped) = (replica.connect(), connect_gateway(&mut replica, grouping));
        (replica.send_bytes(grouped, &encode_group(grouped, &inputs, &inputs))).unwrap();
        assert_eq!(replica.pool, inputs);
        (inputs.iter()).for_each(|input| replica.send_input(single, input));
        replica.execute_batch(inputs.iter().cloned().chain([create_move(9, 2, &[4])]));
        let actual = split_groups(
            &replica.read_bytes(grouped),
            replica.deployment.cluster.epoch,
        );
        assert_eq!(actual, (replica.read_bytes(single), expected_count));
    }
}

#[test]
fn gateway_without_a_key_cannot_add_an_input() {
    let inputs = list_reports(2);
    for copy_count in [1, 2, 128] {
        let mut replica = Replica::start().populate();
        let connection = replica.connect();
        let forged = [&inputs[..7], &vec![inputs[7].clone(); copy_count]].concat();
        let result =
            replica.send_bytes(connection, &encode_group(connection, &forged, &inputs[..7]));
        assert!(matches!(result, Err(ConnectionError::InvalidTagSum(_))));
        assert_eq!(replica.pool, []);
    }
}

#[test]
fn busy_connection_gets_one_write_per_interval() {
    let mut replica = Replica::start().populate();
    let connection = connect_gateway(&mut replica, Grouping::with_interval(4));
    let epoch = replica.deployment.cluster.epoch;
    let mut run_step = |now, inputs: Vec<Input>| {
        (inputs.iter()).for_each(|input| replica.send_input(connection, input));
        let (batch, is_checkpoint) = (replica.create_batch(inputs), false);
        (replica.executor).handle_command(ExecutionCommand::Execute {
            batch,
            is_checkpoint,
        });
        let mut outbox = Outbox::default();
        outbox.append(&mut replica.executor.poll(now).outboxes[connection.id.thread_index()]);
        let deadline = replica
            .get_endpoint(connection)
            .write_paced_answers(now, &mut outbox);
        let writable = replica.get_endpoint(connection).pop_writable();
        let bytes = writable.map_or(Vec::new(), |_| replica.read_bytes(connection));
        (split_groups(&bytes, epoch).1, deadline)
    };
    let due_us = 4_000;
    assert_eq!(run_step(0, list_reports(2)), (1, None));
    assert_eq!(run_step(1, list_reports(3)), (0, Some(due_us)));
    assert_eq!(run_step(2, list_reports(4)), (0, Some(due_us)));
    assert_eq!(
        run_step(3, vec![create_move(8, 2, &[0])]),
        (0, Some(due_us))
    );
    assert_eq!(run_step(due_us, Vec::new()), (2, None));
    for sequence in [3, 4] {
        assert_eq!(
            run_step(2 * due_us, vec![create_move(8, sequence, &[0])]),
            (1, None)
        );
    }
}

#[test]
fn only_unchanged_reports_are_shed() {
    let mut replica = Replica::start().populate();
    let (connection, mut inputs) = (replica.connect(), list_reports(2));
    inputs[7].header.value |= vumara_protocol::REPORT_CHANGED_FLAG;
    inputs.push(create_move(8, 2, &[0]));
    let mut received = Received {
        is_shedding: true,
        ..Received::default()
    };
    let (frame, endpoint) = (
        encode_group(connection, &inputs, &inputs),
        replica.get_endpoint(connection),
    );
    (endpoint.handle_bytes(connection.id, 0, &frame, &mut received)).unwrap();
    assert_eq!(received.inputs.to_vec(), inputs[7..]);
    assert_eq!(endpoint.statistics().shed_input_count, 7);
}
