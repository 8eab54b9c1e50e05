//! Rules 4 to 10.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{Encoding, Outcome, Request, RequestRefusal as Refusal, TrainReply};

use super::*;
use crate::fixture::{START_MS, assert_reply, build_move, build_path, build_registration};

/// Four blocks in a ring, with the segment numbers of a straight line.
fn build_ring() -> Layout {
    Layout::from_links(&[&[(0, 1)], &[(1, 2)], &[(2, 3)], &[(3, 0)]]).expect("the layout is valid")
}

/// Each request also fails a later check than the one that refuses it.
pub fn request_checks_run_in_order(subject: Subject) {
    let mut fixture = subject.start(build_ring());
    fixture.register(0, &[0]);
    fixture.confirm_command(&Command::BeginRemoval { train: TrainId(2) });
    for (train, request, reason) in [
        (2, build_move(&[99; 65]), Refusal::TrainRemoved),
        (0, build_registration(&[99; 65]), Refusal::PathTooLong),
        (1, build_move(&[99; 65]), Refusal::PathTooLong),
        (0, build_registration(&[]), Refusal::AlreadyRegistered),
        (1, build_move(&[]), Refusal::NotRegistered),
        (1, build_move(&[99]), Refusal::NotRegistered),
        (1, build_registration(&[]), Refusal::EmptyPath),
        (
            0,
            build_move(&[0, 0, 8, u32::MAX]),
            Refusal::UnknownSegment { index: 2 },
        ),
        (
            1,
            build_registration(&[u32::MAX]),
            Refusal::UnknownSegment { index: 0 },
        ),
        (
            0,
            build_move(&[0, 2, 4, 6, 0, 4, 0]),
            Refusal::Disconnected { index: 5 },
        ),
        (0, build_move(&[0, 1]), Refusal::Disconnected { index: 1 }),
        (
            0,
            build_move(&[2, 4, 6, 0, 2, 4]),
            Refusal::RepeatedBlock { index: 4 },
        ),
        (
            1,
            build_registration(&[0, 2, 4, 6, 0]),
            Refusal::RepeatedBlock { index: 4 },
        ),
        (0, build_move(&[6, 0]), Refusal::FirstBlockNotHeld),
    ] {
        fixture.expect_request_refusal(train, &request, reason);
    }
}

/// Rule 4: all three checks apply to one block before the next.
pub fn registration_checks_blocks_in_path_order(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(7, close_blocks([0, 2]));
    fixture.impose_restriction(5, close_blocks([2]));
    fixture.report([3], Occupied);
    fixture.report([5], Disturbed);
    for (segments, reason) in [
        (
            &[0, 2][..],
            Refusal::BlockHeld {
                block: BlockId(0),
                holder: TrainId(0),
            },
        ),
        (&[3, 1], Refusal::BlockNotOccupied { block: BlockId(1) }),
        (
            &[7, 5, 3],
            Refusal::BlockClosed {
                block: BlockId(2),
                id: RestrictionId(5),
            },
        ),
        (&[10], Refusal::BlockNotOccupied { block: BlockId(5) }),
    ] {
        fixture.expect_request_refusal(1, &build_registration(segments), reason);
    }
    fixture.register(1, &[9, 7]);
}

/// Rule 5: a path has up to 64 segments, and bit 63 marks the last one.
pub fn longest_path_is_granted(subject: Subject) {
    let mut fixture = subject.start_line();
    let segments = list_forward_segments(0..64);
    let reply = fixture.send_request(
        0,
        &Request::Move {
            path: build_path(&segments),
            marks: 1 << 63,
        },
    );
    assert_reply(&reply, Outcome::Accepted(AuthorityEnd::PathEnd), &segments);
    fixture.expect_grant(0, &segments);
    fixture.expect_request_refusal(
        0,
        &build_move(&list_forward_segments(0..65)),
        Refusal::PathTooLong,
    );
    fixture.expect_grant(0, &list_forward_segments(30..94));
    fixture.expect_grant(0, &[]);
    fixture.register(1, &segments);
}

/// Rules 5 and 6: one request kind shortens, reroutes, reverses and deregisters.
pub fn move_shortens_reroutes_and_reverses(subject: Subject) {
    let mut fixture = subject.start(build_junction());
    fixture.register(0, &[0]);
    fixture.expect_grant(0, &[0, 2, 6]);
    fixture.expect_request_refusal(
        0,
        &build_move(&[0, 4, 8]),
        Refusal::SegmentMismatch { index: 1 },
    );
    fixture.expect_request_refusal(
        0,
        &build_move(&[7, 3, 1, 0]),
        Refusal::Disconnected { index: 3 },
    );
    fixture.expect_request_refusal(0, &build_move(&[3, 4]), Refusal::Disconnected { index: 1 });
    fixture.expect_grant(0, &[0]);
    fixture.advance_time(1);
    fixture.report([1, 2], Clear);
    fixture.expect_grant(0, &[0, 4, 8, 12]);
    fixture.expect_request_refusal(
        0,
        &build_move(&[11, 7, 3]),
        Refusal::HeldBlockAfterGap { index: 2 },
    );
    fixture.expect_request_refusal(
        0,
        &build_move(&[11, 7]),
        Refusal::SegmentMismatch { index: 0 },
    );
    fixture.expect_grant(0, &[9, 5]);
    let released: Vec<_> = fixture
        .export_snapshot()
        .releases
        .iter()
        .map(|release| release.block.0)
        .collect();
    assert_eq!(released, [0, 1, 2, 4]);
    fixture.expect_grant(0, &[]);
    fixture.expect_request_refusal(0, &build_move(&[9]), Refusal::NotRegistered);
    fixture.register(0, &[14]);
}

/// Rule 6: held blocks need not be in their old order, if the new path is valid.
pub fn retained_prefix_may_wrap_around_a_ring(subject: Subject) {
    let mut fixture = subject.start(build_ring());
    fixture.register(0, &[0, 2, 4]);
    fixture.expect_request_refusal(
        0,
        &build_move(&[4, 6, 0, 2]),
        Refusal::HeldBlockAfterGap { index: 2 },
    );
    fixture.expect_grant(0, &[0, 2, 4, 6]);
    fixture.expect_grant(0, &[6, 0, 2]);
}

/// Rule 7: the extension ends at the last mark before the first obstacle.
pub fn extension_ends_at_a_marked_segment(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report([5], Occupied);
    for (length, marks, held_count, end) in [
        (3, 0b1111_1001, 1, AuthorityEnd::Unmarked),
        (3, 0b010, 2, AuthorityEnd::Unmarked),
        (2, 0, 2, AuthorityEnd::PathEnd),
        (7, 0b110_0000, 2, obstruct(5, Obstacle::Occupied)),
        (7, 0b110_1100, 4, obstruct(5, Obstacle::Occupied)),
        (7, 0b000_0010, 4, obstruct(5, Obstacle::Occupied)),
        (5, 0b1_0000, 5, AuthorityEnd::PathEnd),
    ] {
        let segments = list_forward_segments(0..length);
        let reply = fixture.send_request(
            0,
            &Request::Move {
                path: build_path(&segments),
                marks,
            },
        );
        assert_reply(&reply, Outcome::Accepted(end), &segments[..held_count]);
    }
}

/// Rule 7: removes the obstacles of one block in their order of precedence.
pub fn obstacles_have_a_precedence(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[2]);
    fixture.impose_restriction(4, close_blocks([1]));
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_train(1, 1));
    fixture.expect_grant(1, &[]);
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, 4));
    fixture.expect_applied(0, &lift_restriction(4));
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Occupied));
    fixture.report([1], Disturbed);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Unknown));
    fixture.report([1], Clear);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::AwaitingClear));
}

/// Rule 8: the date of the report counts, not its arrival, and the newest report decides.
pub fn released_block_needs_a_later_clear(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_grant(0, &[0]);
    let awaiting = obstruct(1, Obstacle::AwaitingClear);
    fixture.report_at([1], Clear, START_MS + 500);
    fixture.expect_move(0, &[0, 2], 1, awaiting);
    fixture.advance_time(6000);
    fixture.report([1], Clear);
    fixture.report_at([1], Clear, START_MS);
    fixture.expect_move(0, &[0, 2], 1, awaiting);
    fixture.report_at([1], Clear, START_MS + 1);
    fixture.expect_grant(0, &[0, 2]);
}

/// Rule 9: the example in the specification, and the reply to an unregistered train.
pub fn reply_has_the_specified_bytes(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(7, &[4]);
    fixture.impose_restriction(1, limit_speed([1], 80));
    let request = Request::decode(&[
        1, 3, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 4, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0,
    ])
    .expect("the request is valid");
    let expected: [&[u8]; 4] = [
        &[0, 2, 2, 0, 0, 0, 0, 7, 0, 0, 0],
        &[0, 0, 2, 0, 0, 0],
        &[0, 0, 0, 0, 1, 0, 0, 0],
        &[2, 0, 0, 0, 0, 1, 80, 0, 0, 0],
    ];
    assert_eq!(
        fixture.send_request(0, &request).encode(),
        expected.concat()
    );
    let unregistered = TrainReply {
        outcome: Outcome::Described,
        is_removed: false,
        stop_order: None,
        authority: Vec::new(),
        unconfirmed_mask: 0,
    };
    assert_eq!(fixture.open_session(3), unregistered);
}

/// Rule 10: no timeout frees a block.
pub fn silent_train_keeps_its_blocks(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    fixture.run_seconds(3600);
    fixture.report(0..100, Clear);
    fixture.register(1, &[9]);
    fixture.expect_move(1, &[9, 7, 5], 2, obstruct_by_train(2, 0));
    assert_reply(&fixture.open_session(0), Outcome::Described, &[0, 2, 4]);
}
