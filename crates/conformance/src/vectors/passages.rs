//! Rules 20 and 21.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    CommandRefusal as Refusal, CommandReply, Encoding, Outcome, RequestRefusal, TrainReply,
};

use super::*;
use crate::fixture::{Fixture, assert_reply, build_move, build_registration};

fn build_passage(
    train: u32,
    blocks: impl IntoIterator<Item = u32>,
    speed_kmh: u16,
    closure: Option<u32>,
    giver: Option<u32>,
) -> Command {
    Command::PermitPassage {
        train: TrainId(train),
        blocks: build_blocks(blocks),
        speed_kmh,
        closure: closure.map(RestrictionId),
        giver: giver.map(TrainId),
    }
}

fn permit_passage(train: u32, blocks: impl IntoIterator<Item = u32>) -> Command {
    build_passage(train, blocks, 25, None, None)
}

fn hand_over(giver: u32, receiver: u32, blocks: impl IntoIterator<Item = u32>) -> Command {
    build_passage(receiver, blocks, 10, None, Some(giver))
}

fn withdraw_passages(train: u32) -> Command {
    Command::WithdrawOnSight {
        train: TrainId(train),
    }
}

fn list_limits(reply: &TrainReply) -> Vec<(Option<u16>, bool)> {
    (reply.authority.iter())
        .map(|held| (held.speed_limit_kmh, held.is_on_sight))
        .collect()
}

/// Returns each passage's block and `is_handover`.
fn list_passages(fixture: &mut Fixture, train: u32) -> Vec<(u32, bool)> {
    match fixture.send_command(
        2,
        &Command::ListPassages {
            train: TrainId(train),
        },
    ) {
        CommandReply::Passages { entries } => (entries.iter())
            .map(|passage| (passage.block.0, passage.is_handover))
            .collect(),
        reply => panic!("expected Passages, got {reply:?}"),
    }
}

fn get_holder(fixture: &mut Fixture, block: u32) -> Option<u32> {
    match fixture.send_command(
        2,
        &Command::ShowBlock {
            block: BlockId(block),
        },
    ) {
        CommandReply::Block { holder, .. } => holder.map(|train| train.0),
        reply => panic!("expected Block, got {reply:?}"),
    }
}

#[track_caller]
fn expect_registration(fixture: &mut Fixture, train: u32, segments: &[u32]) -> TrainReply {
    let reply = fixture.send_request(train, &build_registration(segments));
    assert_reply(&reply, Outcome::Accepted(AuthorityEnd::PathEnd), segments);
    reply
}

/// Rule 20: most commands also fail a later check than the one that refuses them.
pub fn passage_checks_run_in_order(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    fixture.confirm_command(&Command::BeginRemoval { train: TrainId(2) });
    fixture.confirm_command(&hand_over(0, 3, [1, 2]));
    fixture.impose_restriction(1, limit_speed([1], 80));
    for (command, reason) in [
        (build_passage(8, [], 0, None, None), Refusal::UnknownTrain),
        (build_passage(2, [], 0, None, None), Refusal::EmptyBlockList),
        (
            build_passage(2, 0..65, 0, None, None),
            Refusal::TooManyBlocks,
        ),
        (
            build_passage(2, [1, 1], 0, None, None),
            Refusal::UnsortedBlocks,
        ),
        (
            build_passage(2, [100], 0, None, None),
            Refusal::UnknownBlock {
                block: BlockId(100),
            },
        ),
        (build_passage(2, [1], 0, None, None), Refusal::ZeroSpeed),
        (build_passage(2, [1], 41, None, None), Refusal::SpeedTooHigh),
        (
            build_passage(2, [1], 40, Some(9), None),
            Refusal::TrainRemoved,
        ),
        (
            build_passage(1, [1], 40, Some(9), Some(1)),
            Refusal::UnknownClosure,
        ),
        (
            build_passage(1, [1], 40, Some(1), Some(1)),
            Refusal::UnknownClosure,
        ),
        (hand_over(1, 1, [5]), Refusal::InvalidGiver),
        (hand_over(8, 1, [5]), Refusal::InvalidGiver),
        (
            hand_over(0, 1, [1, 5, 6]),
            Refusal::BlockNotHeld { block: BlockId(5) },
        ),
        (
            hand_over(0, 1, 0..3),
            Refusal::HandoverPending {
                block: BlockId(1),
                receiver: TrainId(3),
            },
        ),
        (
            Command::ListPassages { train: TrainId(8) },
            Refusal::UnknownTrain,
        ),
    ] {
        fixture.expect_command_refusal(0, &command, reason);
    }
    fixture.confirm_command(&hand_over(0, 3, [0, 1]));
    assert_eq!(list_passages(&mut fixture, 3), [(0, true), (1, true)]);
    fixture.confirm_command(&build_passage(1, 0..64, 40, None, None));
}

/// Rule 20: a passage needs two dispatchers, is for one train, and ends with the release.
pub fn stuck_sensor_is_passed_once(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report([1], Occupied);
    fixture.register(1, &[5]);
    fixture.expect_proposal(0, &permit_passage(0, [1]));
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Occupied));
    fixture.expect_applied(1, &permit_passage(0, [1]));
    fixture.expect_move(1, &[5, 3], 1, obstruct(1, Obstacle::Occupied));
    assert_eq!(
        list_limits(&fixture.expect_grant(0, &[0, 2])),
        [(None, false), (Some(25), true)]
    );
    for (id, limit_kmh, expected_kmh) in [(1, 80, 25), (2, 20, 20)] {
        fixture.impose_restriction(id, limit_speed([1], limit_kmh));
        fixture.report([1], Clear);
        assert_eq!(
            list_limits(&fixture.open_session(0))[1],
            (Some(expected_kmh), true)
        );
    }
    fixture.report([1], Occupied);
    fixture.expect_grant(0, &[0]);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Occupied));
}

/// Rule 20 removes obstacles 3 and 4, but not 1 and 5.
pub fn passage_overrides_no_holder_and_no_early_clear(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[2]);
    fixture.confirm_command(&permit_passage(0, [1]));
    fixture.confirm_command(&permit_passage(2, [1]));
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_train(1, 1));
    let reason = RequestRefusal::BlockHeld {
        block: BlockId(1),
        holder: TrainId(1),
    };
    fixture.expect_request_refusal(2, &build_registration(&[2]), reason);
    fixture.expect_grant(1, &[]);
    assert_eq!(get_holder(&mut fixture, 1), None);
    fixture.report([1], Clear);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::AwaitingClear));
    fixture.report([1], Disturbed);
    fixture.expect_grant(0, &[0, 2]);
}

/// Rules 4 and 20: any detection will do, on the permitted blocks only.
pub fn train_registers_on_a_failed_sensor(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report([5], Disturbed);
    fixture.confirm_command(&permit_passage(1, [5, 6, 9]));
    let refuse_block = |block| RequestRefusal::BlockNotOccupied {
        block: BlockId(block),
    };
    fixture.expect_request_refusal(2, &build_registration(&[10]), refuse_block(5));
    fixture.expect_request_refusal(1, &build_registration(&[10, 12, 14]), refuse_block(7));
    assert_eq!(
        list_limits(&expect_registration(&mut fixture, 1, &[10, 12])),
        [(Some(25), true); 2]
    );
    fixture.expect_grant(1, &[]);
    assert_eq!(list_passages(&mut fixture, 1), []);
    fixture.expect_request_refusal(1, &build_registration(&[10]), refuse_block(5));
}

/// Rule 13: an unused passage lets its train enter without a further command.
pub fn closure_is_not_in_force_while_a_passage_admits_a_train(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(4, close_blocks([5, 6]));
    fixture.impose_restriction(7, close_blocks([6]));
    let list_forces = |fixture: &mut Fixture| {
        [4, 7].map(|id| {
            let query = Command::ShowRestriction { id: RestrictionId(id) };
            matches!(fixture.send_command(0, &query), CommandReply::Restriction { summary, .. } if summary.is_in_force)
        })
    };
    for (block, closure, expected) in [
        (6, None, [true, true]),
        (5, Some(7), [true, true]),
        (6, Some(7), [true, false]),
        (6, Some(4), [false, true]),
    ] {
        fixture.confirm_command(&build_passage(1, [block], 15, closure, None));
        assert_eq!(
            list_forces(&mut fixture),
            expected,
            "block={block}, closure={closure:?}"
        );
    }
    fixture.expect_applied(0, &withdraw_passages(1));
    assert_eq!(list_forces(&mut fixture), [true, true]);
    fixture.confirm_command(&build_passage(1, [5], 15, Some(4), None));
    fixture.expect_applied(0, &lift_restriction(4));
    assert!(fixture.impose_restriction(4, close_blocks([5])).is_in_force);
}

/// Rules 7, 13 and 20: other closures and other blocks stay closed.
pub fn engineering_train_enters_only_the_named_closure(subject: Subject) {
    let mut fixture = subject.start_line();
    assert!(
        fixture
            .impose_restriction(4, close_blocks(1..9))
            .is_in_force
    );
    fixture.impose_restriction(7, close_blocks([2]));
    fixture.confirm_command(&permit_passage(0, [1, 2]));
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, 4));
    fixture.confirm_command(&build_passage(0, [1, 2], 15, Some(4), None));
    let reply = fixture.expect_move(0, &[0, 2, 4], 2, obstruct_by_closure(2, 7));
    assert_eq!(list_limits(&reply)[1], (Some(15), true));
    let reply = fixture.send_command(
        0,
        &Command::ShowRestriction {
            id: RestrictionId(4),
        },
    );
    assert!(matches!(reply, CommandReply::Restriction { summary, .. } if !summary.is_in_force));
    fixture.expect_applied(0, &lift_restriction(7));
    fixture.expect_move(0, &[0, 2, 4, 6], 3, obstruct_by_closure(3, 4));
    fixture.confirm_command(&build_passage(1, [8], 15, Some(4), None));
    expect_registration(&mut fixture, 1, &[16]);
}

/// Rule 13: neither a passage nor a proposal applies to a later closure with the same identifier.
pub fn lift_ends_the_exemption_from_a_closure(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(4, close_blocks([1]));
    let command = build_passage(0, [1], 15, Some(4), None);
    fixture.confirm_command(&command);
    fixture.expect_proposal(2, &command);
    fixture.expect_applied(0, &lift_restriction(4));
    fixture.impose_restriction(4, close_blocks([1]));
    fixture.expect_proposal(1, &command);
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, 4));
    assert_eq!(list_passages(&mut fixture, 0), [(1, false)]);
}

/// Rule 20: every withdrawal spares the passages in the path.
pub fn ceiling_outlasts_withdrawal_until_release(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.confirm_command(&permit_passage(0, 1..65));
    fixture.expect_grant(0, &list_forward_segments(0..64));
    fixture.expect_grant(0, &list_forward_segments(1..65));
    fixture.confirm_command(&permit_passage(0, 65..100));
    assert_eq!(list_passages(&mut fixture, 0).len(), 99);
    fixture.expect_grant(0, &[2, 4]);
    fixture.confirm_command(&build_passage(0, [2, 3], 5, None, None));
    assert_eq!(
        list_passages(&mut fixture, 0),
        [(1, false), (2, false), (3, false)]
    );
    fixture.expect_applied(2, &withdraw_passages(0));
    assert_eq!(
        list_limits(&fixture.open_session(0)),
        [(Some(25), true), (Some(5), true)]
    );
    assert_eq!(list_passages(&mut fixture, 0), [(1, false), (2, false)]);
    fixture.confirm_command(&permit_passage(0, [9]));
    fixture.confirm_command(&BEGIN_REMOVAL);
    assert_eq!(list_passages(&mut fixture, 0), [(1, false), (2, false)]);
    fixture.run_seconds(120);
    fixture.confirm_command(&COMPLETE_REMOVAL);
    assert_eq!(list_passages(&mut fixture, 0), []);
}

/// Rule 21: the holder changes with the giver's release, and no other train can intervene.
pub fn split_reserves_blocks_for_the_receiver(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[10, 12, 14]);
    fixture.confirm_command(&hand_over(1, 2, [5, 6]));
    let refuse_block = |holder| RequestRefusal::BlockHeld {
        block: BlockId(5),
        holder: TrainId(holder),
    };
    let registration = build_registration(&[10, 12]);
    fixture.expect_request_refusal(2, &registration, refuse_block(1));
    assert_eq!(
        list_limits(&fixture.expect_grant(1, &[10, 12, 14])),
        [(None, false); 3]
    );
    fixture.expect_grant(1, &[14]);
    assert_eq!(
        [5, 6, 7].map(|block| get_holder(&mut fixture, block)),
        [Some(2), Some(2), Some(1)]
    );
    assert!(fixture.open_session(2).authority.is_empty());
    fixture.expect_request_refusal(3, &registration, refuse_block(2));
    fixture.expect_move(1, &[15, 13], 1, obstruct_by_train(6, 2));
    assert!(!fixture.impose_restriction(1, close_blocks([5])).is_in_force);
    let reason = RequestRefusal::BlockClosed {
        block: BlockId(5),
        id: RestrictionId(1),
    };
    fixture.expect_request_refusal(2, &registration, reason);
    fixture.expect_applied(0, &lift_restriction(1));
    assert_eq!(
        list_limits(&expect_registration(&mut fixture, 2, &[10, 12])),
        [(Some(10), true); 2]
    );
    assert_eq!(list_passages(&mut fixture, 2), [(5, false), (6, false)]);
    fixture.confirm_command(&hand_over(2, 1, [6]));
}

/// Rule 21: a reserved block is neither retained nor released until the receiver extends over it.
pub fn join_survives_the_receivers_older_requests(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[5, 3]);
    fixture.confirm_command(&hand_over(1, 0, [1, 2]));
    fixture.expect_move(0, &[0, 2, 4], 1, obstruct_by_train(1, 1));
    fixture.expect_grant(1, &[]);
    fixture.expect_grant(0, &[0]);
    fixture.expect_request_refusal(0, &build_move(&[2]), RequestRefusal::FirstBlockNotHeld);
    fixture.expect_grant(0, &[0, 2]);
    assert_eq!(list_passages(&mut fixture, 0), [(1, false), (2, true)]);
    fixture.expect_grant(0, &[0, 2, 4]);
    fixture.expect_grant(0, &[4]);
    assert_eq!(get_holder(&mut fixture, 1), None);
}

/// Rules 17 and 21: a silent giver loses its blocks only when its removal is complete.
pub fn rescue_takes_the_blocks_of_a_removed_train(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.register(1, &[5]);
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.confirm_command(&hand_over(0, 1, [0]));
    fixture.run_seconds(120);
    fixture.expect_move(1, &[5, 3, 1], 1, obstruct_by_train(1, 0));
    fixture.confirm_command(&COMPLETE_REMOVAL);
    assert_eq!(
        [0, 1].map(|block| get_holder(&mut fixture, block)),
        [Some(1), None]
    );
    fixture.advance_time(1);
    fixture.report([1], Clear);
    assert_eq!(
        list_limits(&fixture.expect_grant(1, &[5, 3, 1])),
        [(None, false), (None, false), (Some(10), true)]
    );
}

/// Rule 20: each way in which a reservation ends without a grant. None records a release.
pub fn reservation_ends_with_its_passage(subject: Subject) {
    let endings: [fn(&mut Fixture); 4] = [
        |fixture| fixture.expect_applied(2, &withdraw_passages(0)),
        |fixture| fixture.confirm_command(&BEGIN_REMOVAL),
        |fixture| fixture.confirm_command(&permit_passage(0, [5])),
        |fixture| drop(fixture.expect_grant(0, &[])),
    ];
    for end_reservation in endings {
        let mut fixture = subject.start_line();
        fixture.register(1, &[10]);
        fixture.confirm_command(&hand_over(1, 0, [5]));
        fixture.expect_grant(1, &[]);
        fixture.run_seconds(7);
        assert_eq!(get_holder(&mut fixture, 5), Some(0));
        end_reservation(&mut fixture);
        assert_eq!(get_holder(&mut fixture, 5), None);
        assert!((fixture.export_snapshot().releases.iter()).all(|release| release.block.0 != 5));
    }
}

/// The encodings of the command, of its passage, and of a version 2 snapshot's last three lists.
pub fn passage_has_the_specified_bytes(subject: Subject) {
    let mut fixture = subject.start_line();
    let bytes: [&[u8]; 3] = [
        &[14, 4, 0, 0, 0],
        &[0, 1, 0, 0, 0, 0, 0, 0, 0],
        &[2, 0, 0, 0, 0xc3, 0xa9],
    ];
    let decode_command =
        |parts: &[&[u8]]| Command::decode(&parts.concat()).expect("the command decodes");
    fixture.send_command(0, &decode_command(&bytes));
    fixture.expect_applied(
        0,
        &decode_command(&[&[13, 3, 0, 0, 0], &[1, 0, 0, 0, b'A']]),
    );
    fixture.confirm_command(&decode_command(&[
        &[12, 3, 0, 0, 0],
        &[1, 0, 0, 0, 0, 0, 0, 0],
        &[15, 0],
        &[1, 4, 0, 0, 0],
        &[1, 0, 0, 0, 0],
    ]));
    let passages: &[u8] = &[1, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 15, 0, 1, 4, 0, 0, 0, 1];
    let reply = fixture.send_command(0, &decode_command(&[&[17, 3, 0, 0, 0]]));
    assert_eq!(reply.encode(), [&[11], passages].concat());
    let names = [1, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 0, b'A'];
    let reasons = [1, 0, 0, 0, 4, 0, 0, 0, 2, 0, 0, 0, 0xc3, 0xa9];
    let expected = [passages, &names, &reasons].concat();
    let snapshot = fixture.export_snapshot().encode();
    assert!(snapshot.windows(expected.len()).any(|it| it == expected));
}
