//! Session openings, changes and recoveries (rules 23, 27 and 28).

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    AuthorityEnd, BlockId, ChangeConflict, Command, CommandRefusal as Refusal, CommandReply,
    Detection, Layout, Obstacle, Recovery, RequestRefusal, Restriction, RestrictionId, TrainId,
};

use super::{
    BEGIN_REMOVAL, build_junction, build_succession, close_blocks, extend_line, lift_restriction,
    obstruct_by_closure, obstruct_by_train, permit_on_sight,
};
use crate::fixture::{Fixture, START_MS, Subject, build_blocks, build_move};

fn show_restriction(fixture: &mut Fixture, id: u32) -> (Restriction, bool) {
    match fixture.send_command(
        0,
        &Command::ShowRestriction {
            id: RestrictionId(id),
        },
    ) {
        CommandReply::Restriction {
            summary,
            restriction,
        } => (restriction, summary.is_in_force),
        reply => panic!("reply={reply:?}"),
    }
}

fn stop_blocks(blocks: impl IntoIterator<Item = u32>) -> Restriction {
    Restriction::StopBlocks {
        blocks: build_blocks(blocks),
    }
}

/// Rule 23: a block that is held at an opening reaches no other train or position until the wait ends.
pub fn session_opening_withholds_the_held_blocks(subject: Subject) {
    let mut fixture = subject.start(build_junction());
    fixture.register(0, &[0]);
    fixture.register(1, &[9]);
    fixture.expect_grant(0, &[0, 2]);
    assert_eq!(
        fixture.open_session(0).authority[1].detection,
        Detection::Unknown
    );
    fixture.expect_grant(0, &[0]);
    fixture.advance_time(1);
    fixture.report([1], Clear);
    fixture.expect_move(1, &[9, 5], 1, obstruct_by_train(1, 0));
    fixture.expect_move(0, &[0, 4], 1, obstruct_by_train(1, 0));
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_grant(0, &[0]);
    fixture.begin_batch(START_MS + 121_001);
    fixture.report_at([1], Clear, START_MS + 121_000);
    fixture.expect_move(1, &[9, 5], 1, obstruct_by_train(1, 0));
    fixture.report([1], Clear);
    fixture.expect_grant(1, &[9, 5]);
    for (time_ms, expected_count) in [(127_000, 1), (127_001, 0)] {
        fixture.begin_batch(START_MS + time_ms);
        assert_eq!(fixture.export_snapshot().withholdings.len(), expected_count);
    }
}

/// Rule 13: a closure is in force only while its track is reported clear.
pub fn closure_on_occupied_track_is_not_in_force(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(1, close_blocks([4, 5]));
    for (state, expected) in [(Occupied, false), (Disturbed, false), (Clear, true)] {
        fixture.report([5], state);
        assert_eq!(
            show_restriction(&mut fixture, 1).1,
            expected,
            "state={state:?}"
        );
    }
    let query = Command::ShowRestriction {
        id: RestrictionId(1),
    };
    let reply = fixture.send_command_at(0, START_MS + 6_001, &query);
    assert!(matches!(reply, CommandReply::Restriction { summary, .. } if !summary.is_in_force));
}

/// Rule 27: only closed track without a holder is retired, and then no longer exists.
pub fn change_retires_only_protected_blocks(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.open_session(0);
    fixture.expect_grant(0, &[0]);
    let retire_block = |fixture: &mut Fixture| {
        fixture.apply_change(extend_line(fixture, 100), &[build_succession(1, [], false)])
    };
    let (block, holder) = (BlockId(1), TrainId(0));
    assert_eq!(
        retire_block(&mut fixture),
        Err(ChangeConflict::BlockNotClosed { block })
    );
    fixture.impose_restriction(1, close_blocks([1]));
    assert_eq!(
        retire_block(&mut fixture),
        Err(ChangeConflict::BlockHeld { block, holder })
    );
    fixture.advance_time(127_001);
    fixture.report([1], Clear);
    assert_eq!(retire_block(&mut fixture), Ok(()));
    assert_eq!(
        show_restriction(&mut fixture, 1),
        (close_blocks([1]), false)
    );
    fixture.expect_request_refusal(
        0,
        &build_move(&[0, 2]),
        RequestRefusal::UnknownSegment { index: 1 },
    );
    fixture.expect_command_refusal(
        0,
        &Command::ShowBlock { block },
        Refusal::UnknownBlock { block },
    );
    assert_eq!(
        fixture.apply_change(
            extend_line(&fixture, 101),
            &[build_succession(1, [100], true)]
        ),
        Ok(())
    );
    assert_eq!(show_restriction(&mut fixture, 1).0, close_blocks([100]));
}

/// Rule 27: both limits on inherited blocks.
pub fn change_limits_inherited_blocks(subject: Subject) {
    let mut fixture = subject.start(Layout::straight_line(1));
    (0..256).for_each(|id| _ = fixture.impose_restriction(id, close_blocks([0])));
    for (successor_count, expected) in [
        (4096, Err(ChangeConflict::TooManyInheritedBlocks)),
        (4095, Ok(())),
    ] {
        let successions = [build_succession(0, 1..=successor_count, true)];
        assert_eq!(
            fixture.apply_change(extend_line(&fixture, 5000), &successions),
            expected
        );
    }
    let mut fixture = subject.start(Layout::straight_line(1));
    let id = fixture.impose_restriction(3, close_blocks([0])).id;
    for (is_complete, expected) in [
        (false, Err(ChangeConflict::RestrictionTooLarge { id })),
        (true, Ok(())),
    ] {
        let successions = [build_succession(0, 1..=4992, is_complete)];
        assert_eq!(
            fixture.apply_change(extend_line(&fixture, 5000), &successions),
            expected
        );
    }
}

/// Rule 27: a stop order from an old layout reaches the successors, and names removed track.
pub fn stop_order_follows_successions(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(1, close_blocks(3..6));
    let successions = [
        build_succession(3, [100], true),
        build_succession(4, [101], true),
        build_succession(5, [], false),
    ];
    assert_eq!(
        fixture.apply_change(extend_line(&fixture, 102), &successions),
        Ok(())
    );
    assert_eq!(
        fixture.apply_change(
            extend_line(&fixture, 103),
            &[build_succession(101, [102], false)]
        ),
        Ok(())
    );
    let impose_stop = |blocks| Command::Impose {
        id: RestrictionId(2),
        restriction: stop_blocks(blocks),
    };
    fixture.expect_command_refusal(
        0,
        &impose_stop(5..6),
        Refusal::UnknownBlock { block: BlockId(5) },
    );
    let reply = fixture.send_command(0, &impose_stop(2..6));
    assert!(
        matches!(&reply, CommandReply::PartlyImposed { removed_blocks, .. } if *removed_blocks == build_blocks([4, 5])),
        "reply={reply:?}"
    );
    assert_eq!(
        show_restriction(&mut fixture, 2).0,
        stop_blocks([2, 100, 102])
    );
}

/// Rule 28: two dispatchers lift the stop, and after a loss also that of the blocks held on sight.
pub fn recovery_stops_all_trains(subject: Subject) {
    for may_have_lost_answers in [false, true] {
        let mut fixture = subject.start_line();
        fixture.report(1..3, Disturbed);
        fixture.confirm_command(&permit_on_sight(0, 1..3));
        fixture.expect_grant(0, &[0, 2]);
        fixture.impose_restriction(u32::MAX, close_blocks([9]));
        fixture.expect_proposal(0, &BEGIN_REMOVAL);
        fixture.apply_recovery(Recovery {
            epoch: 1,
            may_have_lost_answers,
            fence_duration_ms: 0,
        });
        fixture.advance_time(1);
        fixture.expect_proposal(1, &BEGIN_REMOVAL);
        fixture.expect_move(
            0,
            &[0, 2, 4],
            2,
            obstruct_by_closure(2, u32::MAX - 1 - u32::from(may_have_lost_answers)),
        );
        fixture.confirm_command(&lift_restriction(u32::MAX - 1));
        let reply = fixture.expect_grant(0, &[0, 2]);
        assert_eq!(
            (
                reply.stop_order,
                reply.authority[1].is_stopped,
                reply.authority[1].is_on_sight
            ),
            (None, may_have_lost_answers, true)
        );
        let expected_permit = build_blocks(if may_have_lost_answers { 1..2 } else { 1..3 });
        assert_eq!(fixture.export_snapshot().trains[0].permit, expected_permit);
    }
}

/// Rule 28: the train may have left a path that a recovery restores.
pub fn recovered_path_is_unconfirmed_until_an_accepted_request(subject: Subject) {
    let is_confirmed = |fixture: &mut Fixture, train| match fixture.send_command(
        0,
        &Command::ShowTrainHolding {
            train: TrainId(train),
        },
    ) {
        CommandReply::TrainHolding { is_confirmed, .. } => is_confirmed,
        reply => panic!("expected TrainHolding, got reply={reply:?}"),
    };
    for may_have_lost_answers in [false, true] {
        let mut fixture = subject.start_line();
        fixture.apply_recovery(Recovery {
            epoch: 1,
            may_have_lost_answers,
            fence_duration_ms: 0,
        });
        fixture.open_session(0);
        fixture.expect_request_refusal(0, &build_move(&[8]), RequestRefusal::FirstBlockNotHeld);
        assert_eq!(is_confirmed(&mut fixture, 0), !may_have_lost_answers);
        assert!(is_confirmed(&mut fixture, 1));
        fixture.expect_grant(0, &[0]);
        assert!(is_confirmed(&mut fixture, 0));
    }
}

/// Rule 23: a continuation neither adds a withholding nor ends or prolongs one.
pub fn continued_session_withholds_nothing(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.open_session(0);
    fixture.expect_grant(0, &[0, 2]);
    fixture.advance_time(1);
    let before = fixture.export_snapshot();
    let reply = fixture.continue_session(0);
    assert_eq!(
        (before.withholdings.len(), &before),
        (1, &fixture.export_snapshot())
    );
    assert_eq!(reply, fixture.open_session(0));
}

/// Rule 28: an earlier epoch may permit a block until its sensor has been in this one for the duration.
pub fn recovery_fences_each_block_from_its_first_report(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.apply_recovery(Recovery {
        epoch: 1,
        may_have_lost_answers: true,
        fence_duration_ms: 30_000,
    });
    fixture.advance_time(1);
    fixture.confirm_command(&lift_restriction(u32::MAX));
    let expect_detections = |fixture: &mut Fixture, held_detection, is_extended: bool| {
        let unknown = AuthorityEnd::Obstructed {
            block: BlockId(2),
            obstacle: Obstacle::Unknown,
        };
        let reply = match is_extended {
            true => fixture.expect_grant(0, &[0, 2, 4]),
            false => fixture.expect_move(0, &[0, 2, 4], 2, unknown),
        };
        let detections = [0, 1].map(|index| reply.authority[index].detection);
        assert_eq!(detections, [Detection::Occupied, held_detection]);
    };
    expect_detections(&mut fixture, Detection::Unknown, false);
    fixture.report([1], Clear);
    fixture.advance_time(30_000);
    fixture.report([1, 2], Clear);
    fixture.advance_time(1);
    fixture.report_at([1], Clear, fixture.time_ms + 1);
    expect_detections(&mut fixture, Detection::Unknown, false);
    fixture.report([1, 2], Clear);
    expect_detections(&mut fixture, Detection::Clear, false);
    fixture.advance_time(30_000);
    fixture.report([1, 2], Clear);
    expect_detections(&mut fixture, Detection::Clear, true);

    fixture.report([9], Occupied);
    fixture.advance_time(30_001);
    fixture.report([9], Occupied);
    fixture.impose_restriction(1, close_blocks(8..10));
    let successions = [
        build_succession(8, [100], true),
        build_succession(9, [101], true),
    ];
    assert_eq!(
        fixture.apply_change(extend_line(&fixture, 103), &successions),
        Ok(())
    );
    let fences = fixture.export_snapshot().fences;
    let is_fenced = |block| fences.iter().any(|it| it.block == BlockId(block));
    assert_eq!(
        [8, 9, 100, 101, 102].map(is_fenced),
        [true, false, true, true, true]
    );
}
