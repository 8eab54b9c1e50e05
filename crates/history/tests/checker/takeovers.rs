//! Rule 23: only an open explains a holder that has released its block.

use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use crate::service::Entry;
use vumara_authority::{
    BlockId, Command, CommandReply, Encoding, Request, Restriction, RestrictionId, SegmentId,
    TrainId,
};
use vumara_history::Promise;
use vumara_protocol::{DeviceId, Input, InputHeader, InputKind};

const BLOCK: BlockId = BlockId(4);

fn execute_logged(script: &mut Script, input: Input) {
    script.service.log_entry(Entry::Input(input.clone()));
    script.execute_input(input);
}

/// The eastbound train holds `length` blocks at an open, then takes 5, and releases all but one.
fn release_in_new_session(script: &mut Script, length: u32) {
    script.execute_move(EASTBOUND_TRAIN, length);
    let header = InputHeader {
        device: DeviceId(EASTBOUND_TRAIN),
        session: 1,
        reference_height: 1,
        ..InputHeader::default()
    };
    execute_logged(script, script.service.create_open(header));
    for (sequence, length) in [(1, 5), (2, 1)] {
        let header = InputHeader {
            kind: InputKind::Request,
            session: 2,
            sequence,
            ..header
        };
        let request = Request::Move {
            path: (0..length).map(|block| SegmentId(2 * block)).collect(),
            marks: u64::MAX,
        };
        execute_logged(script, Input::new(header, &request.encode()));
    }
}

/// A faulty service shows the eastbound train as the holder. Returns what a correct one shows.
fn query_holder(script: &mut Script) -> Option<TrainId> {
    let input = script.send_command(DISPATCHER, Command::ShowBlock { block: BLOCK });
    script.execute_input(input);
    script.alter_decision(|reply| {
        if let CommandReply::Block { holder, .. } = reply {
            *holder = Some(TrainId(0));
        }
    });
    let answer = script.service.machine.get_last_answer(DeviceId(DISPATCHER));
    match CommandReply::decode(&answer.unwrap().decision).unwrap() {
        CommandReply::Block { holder, .. } => holder,
        reply => panic!("reply={reply:?}"),
    }
}

fn request_from_west(script: &mut Script) {
    script.min_reference_height = script.service.find_height(0);
    for block in 4..7 {
        let input = script.send_report(block, CLEAR);
        script.execute_input(input);
    }
    script.execute_move(WESTBOUND_TRAIN, 4);
}

#[test]
fn an_open_explains_a_holder_only_until_another_train_has_held_the_block() {
    assert_detected(Promise::Justification, "block=4", |script| {
        release_in_new_session(script, 5);
        request_from_west(script);
        assert_eq!(query_holder(script), Some(TrainId(0)));
        let closure = Command::Impose {
            id: RestrictionId(1),
            restriction: Restriction::Closure {
                blocks: vec![BlockId(2)],
            },
        };
        let input = script.send_command(DISPATCHER, closure);
        script.execute_input(input);
        for _ in 0..25 {
            script.service.now_us += 1_000_000;
            script.service.execute_batch(Vec::new());
        }
        request_from_west(script);
        script.execute_move(WESTBOUND_TRAIN, 1);
        assert_eq!(query_holder(script), None);
    });
}

#[test]
fn an_open_does_not_explain_the_holder_of_a_later_grant() {
    assert_detected(Promise::Justification, "block=4", |script| {
        release_in_new_session(script, 4);
        assert_eq!(query_holder(script), None);
    });
}
