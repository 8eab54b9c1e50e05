//! Rule 23: an open withholds a released block for a bounded time, and nothing else does.

use crate::logical_time::stop_logical_time;
use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use crate::service::Entry;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Detection, Encoding, HeldBlock, Layout, Outcome,
    Request, RequestRefusal, Restriction, RestrictionId, SegmentId, TrainId, TrainReply,
};
use vumara_history::Promise;
use vumara_protocol::{DeviceId, Input, InputHeader, InputKind};

const BLOCK: BlockId = BlockId(4);

fn execute_logged(script: &mut Script, input: Input) {
    script.service.log_entry(Entry::Input(input.clone()));
    script.execute_input(input);
}

/// The eastbound train holds `length` blocks at an open, then takes 5, and releases all but one.
pub fn release_in_new_session(script: &mut Script, length: u32) {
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
        for _ in 0..125 {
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

/// The eastbound train's release loses its answer, and the train then rotates its keys.
fn release_before_rotation(script: &mut Script, has_lost_open: bool) {
    script.execute_move(EASTBOUND_TRAIN, 5);
    let header = InputHeader {
        device: DeviceId(EASTBOUND_TRAIN),
        session: 1,
        reference_height: 1,
        ..InputHeader::default()
    };
    let mut inputs = Vec::from_iter(has_lost_open.then(|| script.service.create_open(header)));
    let release = Request::Move {
        path: vec![SegmentId(0)],
        marks: 1,
    };
    let release_header = InputHeader {
        kind: InputKind::Request,
        session: 1 + u32::from(has_lost_open),
        sequence: 1_000,
        ..header
    };
    inputs.push(Input::new(release_header, &release.encode()));
    for input in inputs {
        script.service.log_entry(Entry::Input(input.clone()));
        script.execute_unrecorded(vec![input]);
    }
    let rotation = script.service.create_open(InputHeader {
        generation: 1,
        session: 0,
        ..header
    });
    execute_logged(script, rotation);
}

#[test]
fn a_key_rotation_explains_a_holder_only_after_an_open_without_an_answer() {
    assert_detected(Promise::Justification, "block=4", |script| {
        release_before_rotation(script, false);
        assert_eq!(query_holder(script), None);
    });
    let mut script = Script::new(false);
    release_before_rotation(&mut script, true);
    assert_eq!(query_holder(&mut script), Some(TrainId(0)));
    assert_eq!(script.service.check_history().violations, []);
}

#[test]
fn grant_within_the_removal_wait_after_an_open_breaks_exclusion() {
    assert_detected(
        Promise::Exclusion,
        "it holds block=4, which is withheld for train=0",
        |script| {
            release_in_new_session(script, 5);
            script.report_for(118);
            if script.is_faulty {
                script.service.aging_interval_us = 0;
            }
            (0..6).for_each(|_| _ = script.execute_unrecorded(Vec::new()));
            request_from_west(script);
        },
    );
}

/// The westbound train stands on segment 15 of a switch at an open. It then deregisters, and
/// registers on `segment`.
fn register_on_withheld_switch(is_faulty: bool, segment: SegmentId) -> Script {
    let mut links = Vec::from_iter((0..8).map(|block| vec![(block, block + 1)]));
    links[7].push((7, 9));
    let layout = Layout::from_links(&Vec::from_iter(links.iter().map(Vec::as_slice))).unwrap();
    let mut script = Script::with_layout(is_faulty, layout);
    let header = InputHeader {
        device: DeviceId(WESTBOUND_TRAIN),
        session: 1,
        reference_height: 1,
        ..InputHeader::default()
    };
    let open = script.service.create_open(header);
    execute_logged(&mut script, open);
    let requests = [
        Request::Move {
            path: Vec::new(),
            marks: 0,
        },
        Request::Register {
            path: vec![segment],
        },
    ];
    for (sequence, request) in (1..).zip(requests) {
        let header = InputHeader {
            kind: InputKind::Request,
            session: 2,
            sequence,
            ..header
        };
        execute_logged(&mut script, Input::new(header, &request.encode()));
    }
    script
}

#[test]
fn withheld_switch_in_its_other_position_breaks_exclusion() {
    assert_detected(Promise::Exclusion, "train=1 on segment=15", |script| {
        let segment = SegmentId(17);
        *script = register_on_withheld_switch(script.is_faulty, segment);
        script.alter_decision(|reply: &mut TrainReply| {
            reply.outcome = Outcome::Accepted(AuthorityEnd::PathEnd);
            reply.authority.push(HeldBlock {
                segment,
                detection: Detection::Occupied,
                speed_limit_kmh: None,
                is_stopped: false,
                is_on_sight: false,
            });
        });
    });
}

#[test]
fn an_open_does_not_keep_a_train_from_its_own_position_of_a_switch() {
    assert_detected(Promise::Justification, "the train itself", |script| {
        *script = register_on_withheld_switch(script.is_faulty, SegmentId(14));
        script.alter_decision(|reply: &mut TrainReply| {
            let (block, holder) = (BlockId(7), TrainId(1));
            reply.outcome = Outcome::Refused(RequestRefusal::BlockHeld { block, holder });
            reply.authority.clear();
        });
    });
}

#[test]
fn a_raised_wait_withholds_for_longer() {
    assert_detected(Promise::Exclusion, "withheld for train=0", |script| {
        script.change_parameters(|it| it.removal_wait_ms = 140_000);
        release_in_new_session(script, 5);
        script.report_for(130);
        request_from_west(script);
    });
}

#[test]
fn a_lowered_lifetime_does_not_shorten_the_withholding() {
    let mut script = Script::new(false);
    script.change_parameters(|it| it.permission_lifetime_ms = 1_000);
    release_in_new_session(&mut script, 5);
    script.report_for(120);
    assert_eq!(query_holder(&mut script), Some(TrainId(0)));
    assert_eq!(script.service.check_history().violations, []);
}

#[test]
fn query_without_the_holder_of_a_withheld_block_breaks_exclusion() {
    assert_detected(
        Promise::Exclusion,
        "ignores that block=4 is withheld",
        |script| {
            release_in_new_session(script, 5);
            let input = script.send_command(DISPATCHER, Command::ShowBlock { block: BLOCK });
            script.execute_input(input);
            script.alter_decision(|reply| {
                if let CommandReply::Block { holder, .. } = reply {
                    *holder = None;
                }
            });
        },
    );
}

#[test]
fn closure_over_a_withheld_block_is_not_in_force() {
    assert_detected(Promise::Justification, "is_in_force: true", |script| {
        release_in_new_session(script, 5);
        let (id, blocks) = (RestrictionId(1), vec![BLOCK]);
        let restriction = Restriction::Closure { blocks };
        let input = script.send_command(DISPATCHER, Command::Impose { id, restriction });
        script.execute_input(input);
        script.alter_decision(|reply| {
            if let CommandReply::Imposed(summary) = reply {
                summary.is_in_force = true;
            }
        });
    });
}

#[test]
fn an_open_explains_a_holder_only_for_a_bounded_time() {
    assert_detected(
        Promise::Justification,
        "train=0 does not hold block=4",
        |script| {
            release_in_new_session(script, 5);
            script.report_for(300);
            assert_eq!(query_holder(script), None);
        },
    );
}

#[test]
fn an_outage_prolongs_the_withholding() {
    assert_detected(
        Promise::Justification,
        "train=0 does not hold block=4",
        |script| {
            release_in_new_session(script, 5);
            stop_logical_time(script);
            script.report_for(300);
            script.min_reference_height = script.service.find_height(0);
            assert_eq!(query_holder(script), Some(TrainId(0)));
        },
    );
}
