//! Registration and movement (rules 4 to 10).

use vumara_authority::RequestRefusal::*;
use vumara_authority::SensorState::{Clear, Occupied};
use vumara_authority::*;

use crate::fixture::*;

#[test]
fn common_checks_run_in_order() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    for (train, path, refusal) in [
        (0, build_path(0..65), PathTooLong),
        (0, vec![], AlreadyRegistered),
        (1, vec![], EmptyPath),
        (
            1,
            build_path([5, 9, BLOCK_COUNT, BLOCK_COUNT]),
            UnknownSegment { index: 2 },
        ),
        (1, build_segments([u32::MAX]), UnknownSegment { index: 0 }),
        (1, build_path([5, 6, 5, 9]), Disconnected { index: 2 }),
        (1, build_segments([10, 11]), Disconnected { index: 1 }),
    ] {
        assert_eq!(
            fixture.send_register(train, path).outcome,
            Outcome::Refused(refusal)
        );
    }
    assert_eq!(
        fixture.send_move(1, vec![]).outcome,
        Outcome::Refused(NotRegistered)
    );
}

#[test]
fn ring_path_may_not_repeat_block_but_may_rotate() {
    let ring = Layout::from_links(&[&[(0, 1)], &[(1, 2)], &[(2, 0)]]).unwrap();
    let mut fixture = Fixture::at_genesis(ring, Parameters::default());
    fixture.register_train(0, 0..3);
    let reply = fixture.send_move(0, build_path([0, 1, 2, 0, 1]));
    assert_eq!(reply.outcome, Outcome::Refused(RepeatedBlock { index: 3 }));
    let reply = fixture.send_move(0, build_path([2, 0]));
    assert_eq!(list_segments(&reply), build_path([2, 0]));
    let reply = fixture.send_move(0, build_path([0, 1, 2]));
    assert_eq!(
        reply.outcome,
        Outcome::Refused(HeldBlockAfterGap { index: 2 })
    );
}

#[test]
fn registration_checks_one_block_before_the_next() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 2..3);
    fixture.impose_restriction(7, build_closure(1..3));
    fixture.send_reports([0], Clear);
    for (first_block, refusal) in [
        (0, BlockNotOccupied { block: BlockId(0) }),
        (
            1,
            BlockClosed {
                block: BlockId(1),
                id: RestrictionId(7),
            },
        ),
        (
            2,
            BlockHeld {
                block: BlockId(2),
                holder: TrainId(0),
            },
        ),
        (3, BlockNotOccupied { block: BlockId(3) }),
    ] {
        let reply = fixture.send_register(1, build_path(first_block..4));
        assert_eq!(reply.outcome, Outcome::Refused(refusal));
    }
}

#[test]
fn move_must_start_on_held_segment_or_its_reverse() {
    // Block 1 is a switch with the links 1 and 2.
    let layout = Layout::from_links(&[&[(0, 1)], &[(1, 2), (1, 3)], &[(2, 4)]]).unwrap();
    let mut fixture = Fixture::at_genesis(layout, Parameters::default());
    fixture.register_train(0, 0..2);
    for (segments, refusal) in [
        ([7, 3], FirstBlockNotHeld),
        ([0, 4], SegmentMismatch { index: 1 }),
        ([5, 1], SegmentMismatch { index: 0 }),
    ] {
        let reply = fixture.send_move(0, build_segments(segments));
        assert_eq!(reply.outcome, Outcome::Refused(refusal));
        assert_eq!(list_segments(&reply), build_path(0..2));
    }
    let reply = fixture.send_move(0, build_segments([3, 1]));
    assert_eq!(reply.outcome, PATH_END);
    assert_eq!(list_segments(&reply), build_segments([3, 1]));
    assert_eq!(fixture.authority.export_snapshot().releases, []);
}

#[test]
fn extension_ends_at_last_mark_before_obstacle() {
    let unmarked = Outcome::Accepted(AuthorityEnd::Unmarked);
    let obstructed = build_obstruction(5, Obstacle::Unknown);
    for (path_length, marks, granted_count, outcome) in [
        (2, 0, 2, PATH_END),
        (5, 0b10000, 5, PATH_END),
        (5, 0b100101, 3, unmarked),
        (5, 0b11, 2, unmarked),
        (7, 0b1101100, 4, obstructed),
        (7, 0b1100000, 2, obstructed),
    ] {
        let mut fixture = Fixture::new();
        fixture.register_train(0, 0..2);
        fixture.send_reports([2, 3, 4, 6], Clear);
        let request = Request::Move {
            path: build_path(0..path_length),
            marks,
        };
        let reply = fixture.send_request_at(0, START_MS, request);
        assert_eq!(reply.outcome, outcome, "marks={marks:b}");
        assert_eq!(list_segments(&reply), build_path(0..granted_count));
    }
}

#[test]
fn longest_path_uses_highest_mark_and_never_times_out() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.send_reports(1..64, Clear);
    let request = Request::Move {
        path: build_path(0..64),
        marks: 1 << 63,
    };
    assert_eq!(fixture.send_request_at(0, 0, request).outcome, PATH_END);
    fixture.advance_time(1 << 60);
    let reply = fixture.authority.open_session(TrainId(0));
    assert_eq!(
        (reply.outcome, reply.is_removed),
        (Outcome::Described, false)
    );
    assert_eq!(list_segments(&reply), build_path(0..64));
    assert_eq!(reply.authority[63].detection, Detection::Unknown);
}

#[test]
fn obstacles_have_precedence_over_permit() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.confirm_command(&build_permit(0, [1]));
    fixture.register_train(1, 1..2);
    fixture.impose_restriction(4, build_closure([1]));
    let assert_obstacle = |fixture: &mut Fixture, obstacle| {
        let reply = fixture.send_move(0, build_path(0..2));
        assert_eq!(reply.outcome, build_obstruction(1, obstacle));
    };
    assert_obstacle(&mut fixture, Obstacle::Held { holder: TrainId(1) });
    fixture.send_move(1, vec![]);
    assert_obstacle(
        &mut fixture,
        Obstacle::Closed {
            id: RestrictionId(4),
        },
    );
    fixture.lift_restriction(4);
    assert_obstacle(&mut fixture, Obstacle::Occupied);
    fixture.send_reports([1], Clear);
    assert_obstacle(&mut fixture, Obstacle::AwaitingClear);
    fixture.advance_time(6_001);
    assert_eq!(fixture.send_move(0, build_path(0..2)).outcome, PATH_END);
}

#[test]
fn permit_is_valid_for_one_passage() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.confirm_command(&build_permit(0, [7]));
    fixture.confirm_command(&build_permit(0, [1, 2, 3, 9]));
    fixture.send_move(0, build_path(0..4));
    fixture.send_reports([0], SensorState::Disturbed);
    fixture.send_reports([2], Occupied);
    let reply = fixture.send_move(0, build_path(0..5));
    assert_eq!(reply.outcome, build_obstruction(4, Obstacle::Unknown));
    let flags: Vec<_> = reply
        .authority
        .iter()
        .map(|held| held.is_on_sight)
        .collect();
    assert_eq!(flags, [false, true, false, true]);
    assert_eq!(reply.authority[2].speed_limit_kmh, Some(40));
    fixture.send_move(0, build_path([2]));
    assert_eq!(fixture.get_train_record(0).permit, build_blocks([2, 9]));
    assert_eq!(fixture.send_move(0, vec![]).outcome, PATH_END);
    assert_eq!(fixture.get_train_record(0), TrainRecord::default());
}
