//! Closures, stops and speed limits (rules 13 to 15), and their queries.

use vumara_authority::CommandRefusal::*;
use vumara_authority::*;

use crate::fixture::*;

fn build_speed_limit(blocks: impl IntoIterator<Item = u32>, speed_kmh: u16) -> Restriction {
    Restriction::SpeedLimit {
        blocks: build_blocks(blocks),
        speed_kmh,
    }
}

fn build_block_stop(blocks: impl IntoIterator<Item = u32>) -> Restriction {
    Restriction::StopBlocks {
        blocks: build_blocks(blocks),
    }
}

#[test]
fn imposition_checks_run_in_order() {
    let mut fixture = Fixture::new();
    assert_eq!(
        fixture
            .impose_restriction(1, build_closure(0..4_096))
            .block_count,
        4_096
    );
    let block = BlockId(BLOCK_COUNT);
    for (restriction, refusal) in [
        (build_speed_limit([], 0), EmptyBlockList),
        (build_closure([0; 4_097]), TooManyBlocks),
        (
            build_block_stop([1, BLOCK_COUNT, BLOCK_COUNT]),
            UnsortedBlocks,
        ),
        (build_closure([2, 1]), UnsortedBlocks),
        (
            build_closure([0, BLOCK_COUNT, u32::MAX]),
            UnknownBlock { block },
        ),
        (
            Restriction::StopTrain {
                train: TrainId(TRAIN_COUNT),
            },
            UnknownTrain,
        ),
        (build_speed_limit([0], 0), ZeroSpeed),
        (Restriction::StopAll, IdentifierInUse),
    ] {
        fixture.assert_refused(&build_impose(1, restriction), refusal);
    }
    fixture.assert_refused(&Command::ShowBlock { block }, UnknownBlock { block });
    let id = RestrictionId(2);
    fixture.assert_refused(&Command::Lift { id }, UnknownRestriction);
    fixture.assert_refused(&Command::ShowRestriction { id }, UnknownRestriction);
}

#[test]
fn restriction_quota_is_per_owner() {
    let mut fixture = Fixture::with_parameters(Parameters {
        max_restrictions_per_dispatcher: 2,
        ..Parameters::default()
    });
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.impose_restriction(2, Restriction::StopAll);
    let command = build_impose(3, Restriction::StopAll);
    fixture.assert_refused(&command, TooManyRestrictions);
    assert!(matches!(
        fixture.send_command(1, &command),
        CommandReply::Imposed(_)
    ));
    let lift = Command::Lift {
        id: RestrictionId(1),
    };
    fixture.advance_time(1);
    fixture.assert_deferred(1, &lift);
    assert_eq!(fixture.send_command(2, &lift), CommandReply::Applied);
    fixture.impose_restriction(4, Restriction::StopAll);
    fixture.assert_refused(&build_impose(5, Restriction::StopAll), TooManyRestrictions);
}

#[test]
fn overlapping_restrictions_combine_and_lift_separately() {
    // The blocks are at both ends of the table and on both sides of a page boundary.
    for block in [0, 255, 256, BLOCK_COUNT - 2] {
        let mut fixture = Fixture::new();
        fixture.register_train(2, block..block + 1);
        fixture.impose_restriction(0, build_closure([block + 1]));
        fixture.impose_restriction(1, build_closure([block]));
        fixture.impose_restriction(2, build_closure([block]));
        fixture.impose_restriction(3, build_speed_limit([block, block + 1], 80));
        fixture.impose_restriction(4, build_speed_limit([block], 40));
        fixture.impose_restriction(5, build_speed_limit([block], 40));
        fixture.impose_restriction(6, build_block_stop([block]));
        fixture.impose_restriction(7, build_block_stop([block, block + 1]));
        for (lifted_id, closure, speed_limit_kmh, is_stopped) in [
            (4, Some(1), Some(40), true),
            (1, Some(2), Some(40), true),
            (5, Some(2), Some(80), true),
            (6, Some(2), Some(80), true),
            (2, None, Some(80), true),
            (7, None, Some(80), false),
            (3, None, None, false),
        ] {
            fixture.lift_restriction(lifted_id);
            let expected = CommandReply::Block {
                holder: Some(TrainId(2)),
                detection: Detection::Occupied,
                closure: closure.map(RestrictionId),
                speed_limit_kmh,
                is_stopped,
            };
            let query = Command::ShowBlock {
                block: BlockId(block),
            };
            assert_eq!(fixture.send_command(0, &query), expected);
            let held = fixture.authority.open_session(TrainId(2)).authority[0];
            assert_eq!(
                (held.speed_limit_kmh, held.is_stopped),
                (speed_limit_kmh, is_stopped)
            );
        }
    }
}

#[test]
fn closure_covers_only_its_own_block() {
    let mut fixture = Fixture::new();
    fixture.impose_restriction(0, build_closure([300]));
    for block in 0..BLOCK_COUNT {
        let query = Command::ShowBlock {
            block: BlockId(block),
        };
        let reply = fixture
            .authority
            .apply_command(&CommandHeader::new(DispatcherId(0), START_MS), &query);
        let is_closed = matches!(
            reply,
            CommandReply::Block {
                closure: Some(_),
                ..
            }
        );
        assert_eq!(is_closed, block == 300, "block={block}");
    }
}

#[test]
fn stop_order_is_lowest_applicable_identifier() {
    let mut fixture = Fixture::new();
    let list_stop_orders = |fixture: &mut Fixture| {
        [0, 1, 2].map(|train| Some(fixture.authority.open_session(TrainId(train)).stop_order?.0))
    };
    fixture.impose_restriction(0, Restriction::StopTrain { train: TrainId(1) });
    fixture.impose_restriction(9, Restriction::StopTrain { train: TrainId(2) });
    assert_eq!(list_stop_orders(&mut fixture), [None, Some(0), Some(9)]);
    fixture.impose_restriction(5, Restriction::StopAll);
    fixture.impose_restriction(6, Restriction::StopAll);
    assert_eq!(list_stop_orders(&mut fixture), [Some(5), Some(0), Some(5)]);
    fixture.lift_restriction(0);
    fixture.lift_restriction(5);
    assert_eq!(list_stop_orders(&mut fixture), [Some(6); 3]);
}

#[test]
fn closure_comes_into_force_when_its_blocks_are_released_and_clear() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..2);
    assert!(
        fixture
            .impose_restriction(2, build_block_stop([1]))
            .is_in_force
    );
    assert!(
        !fixture
            .impose_restriction(1, build_closure(1..3))
            .is_in_force
    );
    assert_eq!(fixture.send_move(0, build_path(0..2)).outcome, PATH_END);
    fixture.send_move(0, build_path(0..1));
    assert!(
        !fixture
            .impose_restriction(3, build_closure(1..3))
            .is_in_force
    );
    fixture.send_reports(1..3, SensorState::Clear);
    let id = RestrictionId(1);
    let summary = RestrictionSummary {
        id,
        owner: DispatcherId(0),
        kind: RestrictionKind::Closure,
        block_count: 2,
        is_in_force: true,
    };
    let expected = CommandReply::Restriction {
        summary,
        restriction: build_closure(1..3),
    };
    assert_eq!(
        fixture.send_command(1, &Command::ShowRestriction { id }),
        expected
    );
}

#[test]
fn restriction_list_has_pages_of_32() {
    let mut fixture = Fixture::new();
    let summaries: Vec<_> = (0..33)
        .map(|index| fixture.impose_restriction(2 * index, Restriction::StopAll))
        .collect();
    for (first_id, entries, next_id) in [
        (0, &summaries[..32], Some(RestrictionId(64))),
        (1, &summaries[1..], None),
        (64, &summaries[32..], None),
        (u32::MAX, &[], None),
    ] {
        let query = Command::ListRestrictions {
            first_id: RestrictionId(first_id),
        };
        let expected = CommandReply::Restrictions {
            entries: entries.to_vec(),
            next_id,
        };
        assert_eq!(fixture.send_command(0, &query), expected);
    }
}

#[test]
fn lift_by_owner_deletes_proposals_to_lift() {
    let mut fixture = Fixture::new();
    let lift = Command::Lift {
        id: RestrictionId(1),
    };
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.advance_time(1);
    fixture.assert_deferred(1, &lift);
    fixture.lift_restriction(1);
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.advance_time(1);
    fixture.assert_deferred(2, &lift);
}
