//! Commands and answers that take seconds to cross a link.

mod support;

use std::collections::VecDeque;

use support::*;
use vumara_authority::{BlockId, Command, Restriction, RestrictionId};
use vumara_client::{DeviceHandle, GroupId};
use vumara_protocol::{Input, InputKind};

/// Sends `command` to replicas that have `behaviour` from then on.
fn start_command(command: &Command, behaviour: Behaviour) -> (MockCluster, Input) {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.device_count() - 1, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let open = mock.get_last_input();
    mock.send_answer(&[0, 1, 2, 3, 4, 5, 6], &create_answer(&open, Vec::new()));
    mock.behaviours.fill(behaviour);
    (mock.client.send_command(mock.now, dispatcher, command)).unwrap();
    let input = mock.get_last_input();
    (mock, input)
}

fn create_area_stop() -> Command {
    Command::Impose {
        id: RestrictionId(1),
        restriction: Restriction::StopBlocks {
            blocks: (0..4_096).map(BlockId).collect(),
        },
    }
}

fn count_copies(mock: &MockCluster) -> usize {
    let kinds = mock.inputs[6].iter().map(|input| input.header.kind);
    kinds.filter(|&kind| kind == InputKind::Command).count()
}

#[test]
fn long_command_replaces_its_connection_once_per_transfer_timeout() {
    let (mut mock, _) = start_command(&create_area_stop(), Behaviour::Backlogged);
    for (duration_ms, expected) in [(500, 2), (19_000, 2), (2_000, 3)] {
        mock.run_for(duration_ms * MS);
        assert_eq!(mock.connect_counts, [expected; 7]);
        assert_eq!(count_copies(&mock), expected);
    }
}

#[test]
fn long_command_is_resent_as_usual_on_a_fast_link() {
    let (mut mock, _) = start_command(&create_area_stop(), Behaviour::Responsive);
    mock.run_for(900 * MS);
    assert_eq!(count_copies(&mock), 4);
}

#[test]
fn long_answer_that_outlasts_the_vote_lifetime_is_requested_once_and_certified() {
    let query = Command::ShowRestriction {
        id: RestrictionId(1),
    };
    let (mut mock, input) = start_command(&query, Behaviour::Backlogged);
    let answer = create_answer(&input, vec![0; 16_000]);
    let frames = [4, 5, 6].map(|index| {
        let frame = mock.encode_answer(index, &answer, &[]);
        (index, mock.seal_for_replica(index, &frame))
    });
    for chunk_index in 0..frames[0].1.len().div_ceil(400) {
        mock.run_for(100 * MS);
        for (index, frame) in &frames {
            mock.send_raw_bytes(*index, frame.chunks(400).nth(chunk_index).unwrap());
        }
    }
    (0..7).for_each(|index| mock.send_receipts(index));
    assert_eq!(count_copies(&mock), 1);
    assert_eq!(mock.take_certificates().last().unwrap().answer, answer);
}

#[test]
fn pause_of_a_replica_does_not_delay_the_next_copy() {
    let (mut mock, _) = start_command(&create_area_stop(), Behaviour::Backlogged);
    mock.run_for(200 * MS);
    let connection = mock.connections[&(GroupId(0), 6)];
    mock.now += 2_500 * MS;
    mock.behaviours.fill(Behaviour::Responsive);
    (0..7).for_each(|index| mock.send_receipts(index));
    mock.run_for(600 * MS);
    assert_eq!(mock.connections[&(GroupId(0), 6)], connection);
    assert_eq!(count_copies(&mock), 4);
}

#[test]
fn pause_during_a_repeated_copy_does_not_delay_the_next_one() {
    let (mut mock, _) = start_command(&create_area_stop(), Behaviour::Responsive);
    mock.run_for(300 * MS);
    mock.behaviours.fill(Behaviour::Backlogged);
    mock.run_for(300 * MS);
    assert_eq!(count_copies(&mock), 2);
    mock.now += 2_500 * MS;
    mock.behaviours.fill(Behaviour::Responsive);
    (0..7).for_each(|index| mock.send_receipts(index));
    mock.run_for(600 * MS);
    assert_eq!(count_copies(&mock), 4);
}

#[test]
fn slow_copy_delays_the_next_one_by_its_time_in_the_queue() {
    let (mut mock, _) = start_command(&create_area_stop(), Behaviour::Backlogged);
    mock.run_for(140 * MS);
    (0..7).for_each(|index| mock.send_receipts(index));
    mock.behaviours.fill(Behaviour::Responsive);
    for (duration_ms, expected) in [(200, 1), (250, 2)] {
        mock.run_for(duration_ms * MS);
        assert_eq!(count_copies(&mock), expected);
    }
}

#[test]
fn input_is_not_resent_while_the_queues_grow_and_is_resent_once_they_have_drained() {
    let query = Command::ShowRestriction {
        id: RestrictionId(1),
    };
    let (mut mock, _) = start_command(&query, Behaviour::Backlogged);
    let mut queue = VecDeque::new();
    for step in 0..400 {
        mock.run_for(50 * MS);
        for ((_, index), connection) in mock.connections.clone() {
            queue.push_back((index, mock.take_receipts(connection)));
        }
        for (index, bytes) in queue.drain(..7 * (step % 2)) {
            mock.send_raw_bytes(index, &bytes);
        }
    }
    let copy_count = count_copies(&mock);
    assert!(copy_count <= 4, "copy_count={copy_count}");
    mock.behaviours.fill(Behaviour::Responsive);
    for (index, bytes) in queue {
        mock.send_raw_bytes(index, &bytes);
    }
    (0..7).for_each(|index| mock.send_receipts(index));
    mock.run_for(500 * MS);
    assert!(count_copies(&mock) > copy_count);
}
