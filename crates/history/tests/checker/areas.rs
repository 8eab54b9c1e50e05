//! Seeded violations of rules 29 and 30, on a line with a border at each end.

use crate::degraded_working::build_passage;
use crate::script::{
    BLOCK_COUNT, CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN,
};
use crate::seeded_violations::assert_detected_from;
use crate::workload::add_borders;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, CommandReply, Encoding, Layout, Obstacle,
    Outcome, Request, Restriction, RestrictionId, SegmentId, TrainId, TrainReply,
};
use vumara_history::Promise;
use vumara_protocol::InputKind;

const GUEST: u32 = DISPATCHER + 2;
const HELD_BY_EASTBOUND: Obstacle = Obstacle::Held { holder: TrainId(0) };

fn assert_detected(promise: Promise, expected: &str, scenario: impl Fn(&mut Script)) {
    let create_script = |is_faulty| {
        let layout = add_borders(&Layout::straight_line(BLOCK_COUNT), &[0, BLOCK_COUNT]);
        Script::with_layout(is_faulty, layout)
    };
    assert_detected_from(create_script, promise, expected, scenario);
}

fn build_path(segments: impl IntoIterator<Item = u32>) -> Vec<SegmentId> {
    segments.into_iter().map(SegmentId).collect()
}

fn execute_request(script: &mut Script, train: u32, request: Request) {
    let input = script.send_input(train, InputKind::Request, 0, &request.encode());
    script.execute_input(input);
}

/// The eastbound train asks for blocks 1 to 4, or the westbound one for blocks 6 to 4.
fn request_block_4(
    script: &mut Script,
    train: u32,
    create_request: fn(Vec<SegmentId>, u64) -> Request,
) {
    let path = match train {
        EASTBOUND_TRAIN => build_path([0, 2, 4, 6, 8]),
        _ => build_path([15, 13, 11, 9]),
    };
    let marks = 1 << (path.len() - 1);
    execute_request(script, train, create_request(path, marks));
}

fn create_claim(path: Vec<SegmentId>, marks: u64) -> Request {
    Request::Claim { path, marks }
}

fn alter_end(script: &mut Script, end: AuthorityEnd) {
    script.alter_decision(|reply: &mut TrainReply| reply.outcome = Outcome::Accepted(end));
}

fn build_release(segments: &[u32], unused: &[u32]) -> Request {
    Request::Release {
        path: build_path(segments.iter().copied()),
        unused: build_path(unused.iter().copied()),
    }
}

/// The eastbound train enters at the border, and asks for blocks 0 and 1.
fn request_block_1(script: &mut Script) {
    let path = build_path([0, 2]);
    execute_request(script, EASTBOUND_TRAIN, Request::Enter { path, marks: 3 });
}

#[test]
fn passage_that_outlives_a_deregistration_breaks_the_rules() {
    assert_detected(Promise::Rules, "contradicts the permit", |script| {
        execute_request(script, EASTBOUND_TRAIN, build_release(&[], &[]));
        script.execute_report(0, CLEAR);
        script.confirm_command(&build_passage(1, None, None));
        let payload = Request::Deregister.encode();
        let input = script.send_input(EASTBOUND_TRAIN, InputKind::Request, 0, &payload);
        script.execute_and_forget(input);
        request_block_1(script);
    });
}

#[test]
fn withdrawn_passage_that_a_release_revives_breaks_the_rules() {
    assert_detected(Promise::Rules, "contradicts the permit", |script| {
        script.execute_report(1, OCCUPIED);
        script.confirm_command(&build_passage(1, None, None));
        request_block_1(script);
        if script.is_faulty {
            script.execute_and_forget_command(&Command::WithdrawPassages { train: TrainId(0) });
        }
        execute_request(script, EASTBOUND_TRAIN, build_release(&[0], &[2]));
        request_block_1(script);
    });
}

#[test]
fn yield_order_that_a_release_deletes_breaks_durability() {
    assert_detected(Promise::Durability, "block=1 is ignored", |script| {
        let order = Command::Yield {
            train: TrainId(0),
            block: BlockId(1),
            leader: None,
        };
        script.execute_and_forget_command(&order);
        execute_request(script, EASTBOUND_TRAIN, build_release(&[], &[]));
        script.execute_report(0, CLEAR);
        request_block_1(script);
    });
}

#[test]
fn claim_that_takes_a_block_breaks_the_rules() {
    assert_detected(Promise::Rules, "exactly the retained path", |script| {
        request_block_4(script, EASTBOUND_TRAIN, create_claim);
        script.alter_decision(|reply: &mut TrainReply| {
            reply.authority.push(reply.authority[0]);
            reply.authority[1].segment = SegmentId(2);
        });
    });
}

#[test]
fn ready_needs_blocks_without_a_holder_or_an_earlier_claim() {
    assert_detected(Promise::Durability, "which train=0 has held", |script| {
        script.execute_move(EASTBOUND_TRAIN, 5);
        request_block_4(script, WESTBOUND_TRAIN, create_claim);
        alter_end(script, AuthorityEnd::Ready);
    });
    assert_detected(Promise::Rules, "train=0 had asked earlier", |script| {
        request_block_4(script, EASTBOUND_TRAIN, create_claim);
        request_block_4(script, WESTBOUND_TRAIN, create_claim);
        alter_end(script, AuthorityEnd::Ready);
    });
}

#[test]
fn paused_ticket_queues_no_block() {
    assert_detected(Promise::Justification, "not queued for train=0", |script| {
        request_block_4(script, EASTBOUND_TRAIN, |path, marks| Request::Wait {
            path,
            marks,
        });
        request_block_4(script, WESTBOUND_TRAIN, create_claim);
        let (block, obstacle) = (BlockId(4), HELD_BY_EASTBOUND);
        alter_end(script, AuthorityEnd::Queued { block, obstacle });
    });
}

#[test]
fn train_behind_an_earlier_holder_is_not_due() {
    assert_detected(
        Promise::Justification,
        "no train that asked later",
        |script| {
            script.execute_move(EASTBOUND_TRAIN, 5);
            request_block_4(script, WESTBOUND_TRAIN, create_claim);
            request_block_4(script, WESTBOUND_TRAIN, create_claim);
            let (block, obstacle) = (BlockId(4), HELD_BY_EASTBOUND);
            alter_end(script, AuthorityEnd::Due { block, obstacle });
        },
    );
}

#[test]
fn train_that_widens_its_claim_may_be_due_behind_an_earlier_holder_but_not_ready() {
    assert_detected(Promise::Durability, "which train=0 has held", |script| {
        script.execute_move(EASTBOUND_TRAIN, 5);
        request_block_4(script, WESTBOUND_TRAIN, |path, _| create_claim(path, 0b10));
        for _ in 0..3 {
            request_block_4(script, WESTBOUND_TRAIN, create_claim);
        }
        alter_end(script, AuthorityEnd::Ready);
    });
}

#[test]
fn gap_is_accepted_only_between_borders_and_in_no_move() {
    let requests = [
        Request::Move {
            path: build_path([15, 1]),
            marks: 0,
        },
        Request::Enter {
            path: build_path([15, 0]),
            marks: 0,
        },
    ];
    for request in requests {
        assert_detected(Promise::Rules, "Disconnected", |script| {
            execute_request(script, WESTBOUND_TRAIN, request.clone());
            alter_end(script, AuthorityEnd::Unmarked);
        });
    }
}

#[test]
fn block_beyond_a_gap_is_exclusive() {
    assert_detected(Promise::Exclusion, "block=0", |script| {
        let create_enter = |segments: &[u32]| Request::Enter {
            path: build_path(segments.to_vec()),
            marks: u64::MAX,
        };
        execute_request(script, EASTBOUND_TRAIN, create_enter(&[]));
        script.execute_report(0, CLEAR);
        let input = script.send_input(
            WESTBOUND_TRAIN,
            InputKind::Request,
            0,
            &create_enter(&[14, 0]).encode(),
        );
        script.execute_and_forget(input);
        execute_request(script, EASTBOUND_TRAIN, create_enter(&[0]));
    });
}

#[test]
fn guest_may_impose_only_stops_and_lift_only_its_own() {
    let id = RestrictionId(1);
    let impose = |restriction| Command::Impose { id, restriction };
    for command in [
        Command::WithdrawYield { train: TrainId(0) },
        Command::Lift { id },
    ] {
        assert_detected(Promise::Rules, "NotAuthorized", |script| {
            script.execute_command(DISPATCHER, &impose(Restriction::StopAll));
            script.execute_command(GUEST, &command);
            script.alter_decision(|reply| *reply = CommandReply::Applied);
        });
    }
    assert_detected(Promise::Justification, "NotAuthorized", |script| {
        script.execute_command(GUEST, &impose(Restriction::StopAll));
        script
            .alter_decision(|reply| *reply = CommandReply::Refused(CommandRefusal::NotAuthorized));
    });
}

#[test]
fn release_by_the_request_itself_can_make_a_ticket_due() {
    let layout = add_borders(&Layout::straight_line(BLOCK_COUNT), &[0, BLOCK_COUNT]);
    let script = &mut Script::with_layout(false, layout);
    let build_enter = |path, marks| Request::Enter { path, marks };
    // Each train leaves the area, and asks to enter it at the other end.
    execute_request(
        script,
        EASTBOUND_TRAIN,
        build_enter(build_path([15, 13]), 1 << 1),
    );
    [0, 7]
        .into_iter()
        .for_each(|block| script.execute_report(block, CLEAR));
    let path = build_path((0..7).map(|block| 2 * block));
    execute_request(script, WESTBOUND_TRAIN, build_enter(path, 1 << 6));
    let report = script.service.check_history();
    assert_eq!(
        (report.violations, report.statistics.queued_block_count),
        (vec![], 1)
    );
}
