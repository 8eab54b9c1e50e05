//! Rules 13 to 15, and the queries.

use vumara_authority::{
    CommandRefusal as Refusal, CommandReply, Detection, DispatcherId, Parameters, RestrictionKind,
    RestrictionSummary,
};

use super::*;

fn build_imposition(id: u32, restriction: Restriction) -> Command {
    Command::Impose {
        id: RestrictionId(id),
        restriction,
    }
}

fn build_summary(
    id: u32,
    kind: RestrictionKind,
    block_count: u16,
    is_in_force: bool,
) -> RestrictionSummary {
    RestrictionSummary {
        id: RestrictionId(id),
        owner: DispatcherId(0),
        kind,
        block_count,
        is_in_force,
    }
}

/// Each command also fails a later check than the one that refuses it.
pub fn imposition_checks_run_in_order(subject: Subject) {
    let parameters = Parameters {
        max_restrictions_per_dispatcher: 2,
        ..Parameters::default()
    };
    let mut fixture = subject.start_at_genesis(Layout::straight_line(4100), parameters);
    assert_eq!(
        fixture.impose_restriction(1, close_blocks(4..4100)),
        build_summary(1, RestrictionKind::Closure, 4096, false)
    );
    fixture.impose_restriction(u32::MAX, Restriction::StopAll);
    for (id, restriction, reason) in [
        (1, limit_speed([], 0), Refusal::EmptyBlockList),
        (1, close_blocks([7; 4097]), Refusal::TooManyBlocks),
        (1, close_blocks([9000, 9000]), Refusal::UnsortedBlocks),
        (
            1,
            Restriction::StopBlocks {
                blocks: build_blocks([2, 1]),
            },
            Refusal::UnsortedBlocks,
        ),
        (
            1,
            limit_speed([4099, 4100, 4101], 0),
            Refusal::UnknownBlock {
                block: BlockId(4100),
            },
        ),
        (
            1,
            Restriction::StopTrain { train: TrainId(8) },
            Refusal::UnknownTrain,
        ),
        (1, limit_speed([0], 0), Refusal::ZeroSpeed),
        (u32::MAX, Restriction::StopAll, Refusal::IdentifierInUse),
        (2, Restriction::StopAll, Refusal::TooManyRestrictions),
    ] {
        fixture.expect_command_refusal(0, &build_imposition(id, restriction), reason);
    }
    let summary = RestrictionSummary {
        owner: DispatcherId(1),
        ..build_summary(2, RestrictionKind::StopAll, 0, true)
    };
    assert_eq!(
        fixture.send_command(1, &build_imposition(2, Restriction::StopAll)),
        CommandReply::Imposed(summary)
    );
    // Other dispatchers' lift frees the owner's quota.
    fixture.expect_proposal(1, &lift_restriction(1));
    fixture.expect_applied(2, &lift_restriction(1));
    fixture.impose_restriction(3, Restriction::StopAll);
}

/// Rule 13: the holder keeps its blocks, and the closure is in force once it has left.
pub fn closure_is_in_force_without_holders(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    let restriction = close_blocks([1, 3]);
    assert_eq!(
        fixture.impose_restriction(6, restriction.clone()),
        build_summary(6, RestrictionKind::Closure, 2, false)
    );
    fixture.expect_move(0, &[2, 4, 6], 2, obstruct_by_closure(3, 6));
    for is_in_force in [false, true] {
        let summary = build_summary(6, RestrictionKind::Closure, 2, is_in_force);
        let reply = fixture.send_command(
            2,
            &Command::ShowRestriction {
                id: RestrictionId(6),
            },
        );
        assert_eq!(
            reply,
            CommandReply::Restriction {
                summary,
                restriction: restriction.clone()
            }
        );
        fixture.expect_grant(0, &[4]);
    }
}

/// Rule 13: a block is closed until its last closure is lifted.
pub fn closures_overlap(subject: Subject) {
    let mut fixture = subject.start_line();
    for id in [u32::MAX, 0, 5] {
        fixture.impose_restriction(id, close_blocks([1]));
    }
    for id in [0, 5, u32::MAX] {
        fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, id));
        fixture.expect_applied(0, &lift_restriction(id));
    }
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_command_refusal(0, &lift_restriction(5), Refusal::UnknownRestriction);
}

/// Rules 12 and 14: stops appear in replies, and change no grant.
pub fn stops_take_no_block_from_a_train(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    let train = TrainId(0);
    assert_eq!(
        fixture.impose_restriction(5, Restriction::StopTrain { train }),
        build_summary(5, RestrictionKind::StopTrain { train }, 0, true)
    );
    fixture.impose_restriction(7, Restriction::StopAll);
    fixture.impose_restriction(9, Restriction::StopTrain { train });
    for id in [1, 2] {
        let summary = fixture.impose_restriction(
            id,
            Restriction::StopBlocks {
                blocks: build_blocks([1]),
            },
        );
        assert_eq!(
            summary,
            build_summary(id, RestrictionKind::StopBlocks, 1, true)
        );
    }
    assert_eq!(fixture.open_session(1).stop_order, Some(RestrictionId(7)));
    for (stop_order, is_stopped, lifted_id) in [
        (Some(5), true, 5),
        (Some(7), true, 1),
        (Some(7), true, 7),
        (Some(9), true, 2),
        (Some(9), false, 9),
    ] {
        let reply = fixture.expect_grant(0, &[0, 2]);
        assert_eq!(reply.stop_order, stop_order.map(RestrictionId));
        assert_eq!(
            [reply.authority[0].is_stopped, reply.authority[1].is_stopped],
            [false, is_stopped]
        );
        fixture.expect_applied(0, &lift_restriction(lifted_id));
    }
    assert_eq!(fixture.open_session(0).stop_order, None);
}

/// Rule 15: equal limits count separately, and 65,535 is an ordinary limit.
pub fn lowest_speed_limit_applies(subject: Subject) {
    let mut fixture = subject.start_line();
    for (id, speed_kmh) in [(1, 80), (2, 40), (3, 40), (4, u16::MAX)] {
        let summary = fixture.impose_restriction(id, limit_speed([0], speed_kmh));
        assert_eq!(
            summary,
            build_summary(id, RestrictionKind::SpeedLimit { speed_kmh }, 1, true)
        );
    }
    for (lifted_id, expected) in [(2, Some(40)), (3, Some(80)), (1, Some(u16::MAX)), (4, None)] {
        fixture.expect_applied(0, &lift_restriction(lifted_id));
        assert_eq!(
            fixture.open_session(0).authority[0].speed_limit_kmh,
            expected
        );
    }
}

/// Rule 19: a proposal to lift one restriction cannot lift a later one with the same identifier.
pub fn lift_deletes_its_proposals(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.expect_proposal(1, &lift_restriction(1));
    fixture.expect_applied(0, &lift_restriction(1));
    fixture.impose_restriction(1, close_blocks([1]));
    fixture.expect_proposal(2, &lift_restriction(1));
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, 1));
}

/// Queries: a page has 32 entries.
pub fn restrictions_are_listed_in_pages(subject: Subject) {
    let mut fixture = subject.start_line();
    for id in (0..34).rev() {
        fixture.impose_restriction(2 * id, Restriction::StopAll);
    }
    for (first_id, indexes, next_id) in [
        (0, 0..32, Some(64)),
        (1, 1..33, Some(66)),
        (4, 2..34, None),
        (67, 0..0, None),
    ] {
        let entries = indexes
            .map(|index| build_summary(2 * index, RestrictionKind::StopAll, 0, true))
            .collect();
        let reply = fixture.send_command(
            1,
            &Command::ListRestrictions {
                first_id: RestrictionId(first_id),
            },
        );
        assert_eq!(
            reply,
            CommandReply::Restrictions {
                entries,
                next_id: next_id.map(RestrictionId)
            }
        );
    }
    fixture.expect_command_refusal(
        1,
        &Command::ShowRestriction {
            id: RestrictionId(1),
        },
        Refusal::UnknownRestriction,
    );
}

/// Queries: a block is evaluated at the batch time, whatever the command's timestamp.
pub fn block_query_shows_all_restrictions(subject: Subject) {
    let mut fixture = subject.start_line();

    fixture.impose_restriction(3, close_blocks([0]));
    fixture.impose_restriction(2, limit_speed([0], 30));
    fixture.impose_restriction(
        1,
        Restriction::StopBlocks {
            blocks: build_blocks([0]),
        },
    );
    let restricted = CommandReply::Block {
        holder: Some(TrainId(0)),
        detection: Detection::Occupied,
        closure: Some(RestrictionId(3)),
        speed_limit_kmh: Some(30),
        is_stopped: true,
    };
    let free = CommandReply::Block {
        holder: None,
        detection: Detection::Clear,
        closure: None,
        speed_limit_kmh: None,
        is_stopped: false,
    };
    let unknown = CommandReply::Refused(Refusal::UnknownBlock {
        block: BlockId(100),
    });
    // Detection is judged at the later of the timestamp and the batch time.
    let expired = CommandReply::Block {
        holder: None,
        detection: Detection::Unknown,
        closure: None,
        speed_limit_kmh: None,
        is_stopped: false,
    };
    for (block, timestamp_ms, expected) in [
        (0, 0, restricted),
        (99, 0, free),
        (99, u64::MAX, expired),
        (100, 0, unknown),
    ] {
        assert_eq!(
            fixture.send_command_at(
                2,
                timestamp_ms,
                &Command::ShowBlock {
                    block: BlockId(block)
                }
            ),
            expected
        );
    }
}

/// After a change, each restriction applies to exactly its new blocks, until it is lifted.
pub fn restrictions_follow_a_reconfiguration(subject: Subject) {
    let create_restrictions = |blocks: [u32; 3]| {
        let stop = Restriction::StopBlocks {
            blocks: build_blocks(blocks),
        };
        [close_blocks(blocks), stop, limit_speed(blocks, 30)]
    };
    let mut fixture = subject.start_line();
    for (id, restriction) in (0..).zip(create_restrictions([1, 2, 70])) {
        fixture.impose_restriction(id, restriction);
    }
    fixture.impose_restriction(3, limit_speed([1, 3], 50));
    fixture.impose_restriction(4, Restriction::StopAll);
    let mut next = super::extend_line(&fixture, 700);
    next.dispatcher_count += 1;
    let successions = [
        super::build_succession(1, [100], true),
        super::build_succession(70, [699], true),
    ];
    assert_eq!(fixture.apply_change(next, &successions), Ok(()));
    assert_eq!(fixture.open_session(0).stop_order, Some(RestrictionId(4)));
    for covered_blocks in [&[2, 100, 699][..], &[]] {
        for block in [2, 3, 100, 698, 699] {
            let reply = fixture.send_command(
                3,
                &Command::ShowBlock {
                    block: BlockId(block),
                },
            );
            let CommandReply::Block {
                closure,
                speed_limit_kmh,
                is_stopped,
                ..
            } = reply
            else {
                panic!("reply={reply:?}");
            };
            let expected = match covered_blocks.contains(&block) {
                true => (Some(RestrictionId(0)), Some(30), true),
                false => (None, [3, 100].contains(&block).then_some(50), false),
            };
            assert_eq!(
                (closure, speed_limit_kmh, is_stopped),
                expected,
                "block={block}"
            );
        }
        for id in 0..covered_blocks.len() as u32 {
            fixture.expect_applied(0, &lift_restriction(id));
        }
    }
    let (id, restriction) = (RestrictionId(5), close_blocks([699]));
    let reply = fixture.send_command(3, &Command::Impose { id, restriction });
    assert!(matches!(reply, CommandReply::Imposed(_)), "reply={reply:?}");
}
