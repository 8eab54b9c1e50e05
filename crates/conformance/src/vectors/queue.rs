//! Rules 25 and 26, and the stops of rule 7.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal as Refusal, CommandReply, Layout, Obstacle,
    Outcome, Request, Restriction, TrainId,
};

use super::{close_blocks, lift_restriction, obstruct, obstruct_by_closure, obstruct_by_train};
use crate::fixture::{Fixture, Subject, build_blocks, build_move, build_path};

/// Train 0 runs over both crossings, which are blocks 0 and 1.
const MAIN_ROUTE: [u32; 4] = [12, 0, 6, 14];
/// Trains 1 and 2 run over crossing 0, and trains 3 and 4 over crossing 1.
const ROUTES: [&[u32]; 5] = [
    &MAIN_ROUTE,
    &[16, 2, 18],
    &[20, 4, 22],
    &[24, 8, 26],
    &[28, 10, 30],
];

/// Starts with each train at the beginning of its route.
fn start_crossings(subject: Subject) -> Fixture {
    let layout = Layout::from_links(&[
        &[(1, 2), (6, 7), (10, 11)],
        &[(2, 3), (14, 15), (18, 19)],
        &[(0, 1)],
        &[(3, 4)],
        &[(5, 6)],
        &[(7, 8)],
        &[(9, 10)],
        &[(11, 12)],
        &[(13, 14)],
        &[(15, 16)],
        &[(17, 18)],
        &[(19, 20)],
    ]);
    let mut fixture = subject.start(layout.expect("the layout is valid"));
    (0..)
        .zip(ROUTES)
        .for_each(|(train, route)| fixture.register(train, &route[..1]));
    fixture
}

/// Asks for the whole route of `train`, with one mark at its end.
#[track_caller]
fn expect_route(fixture: &mut Fixture, train: u32, expected: AuthorityEnd) {
    let route = ROUTES[train as usize];
    let request = Request::Move {
        path: build_path(route),
        marks: 1 << (route.len() - 1),
    };
    assert_eq!(
        fixture.send_request(train, &request).outcome,
        Outcome::Accepted(expected)
    );
}

/// Advances by `step_ms`, and reports every block clear.
fn advance_with_reports(fixture: &mut Fixture, step_ms: u64) {
    fixture.advance_time(step_ms);
    fixture.report(0..fixture.configuration.layout.block_count(), Clear);
}

fn finish_route(fixture: &mut Fixture, train: u32) {
    let route = ROUTES[train as usize];
    fixture.expect_grant(train, &route[route.len() - 1..]);
    advance_with_reports(fixture, 1);
}

fn get_queue_position(fixture: &mut Fixture, train: u32) -> u32 {
    match fixture.send_command(
        0,
        &Command::ShowTrainDetails {
            train: TrainId(train),
        },
    ) {
        CommandReply::TrainDetails(details) => details.queue_position,
        reply => panic!("reply={reply:?}"),
    }
}

/// Train 0 waits for train 1. Train 3 then overtakes it on the other crossing, and train 1 leaves.
fn start_overtaken(subject: Subject) -> Fixture {
    let mut fixture = start_crossings(subject);
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
    expect_route(&mut fixture, 0, obstruct_by_train(0, 1));
    expect_route(&mut fixture, 3, AuthorityEnd::PathEnd);
    finish_route(&mut fixture, 1);
    fixture
}

/// Rule 25: the first to ask gets a released block, however often a later train asks.
pub fn released_block_goes_to_the_oldest_ticket(subject: Subject) {
    let mut fixture = start_crossings(subject);
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
    expect_route(&mut fixture, 2, obstruct_by_train(0, 1));
    expect_route(&mut fixture, 0, obstruct_by_train(0, 1));
    assert_eq!(
        [0, 1, 2].map(|it| get_queue_position(&mut fixture, it)),
        [2, 0, 1]
    );
    finish_route(&mut fixture, 1);
    for _ in 0..10 {
        advance_with_reports(&mut fixture, 200);
        expect_route(&mut fixture, 0, obstruct_by_train(0, 2));
    }
    expect_route(&mut fixture, 2, AuthorityEnd::PathEnd);
    assert_eq!(get_queue_position(&mut fixture, 0), 1);
}

/// Rule 25: a train that is silent, or that can prove no report fresh, delays others for 8 s.
pub fn ticket_lapses_unless_it_is_renewed(subject: Subject) {
    let mut fixture = start_crossings(subject);
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
    expect_route(&mut fixture, 2, obstruct_by_train(0, 1));
    finish_route(&mut fixture, 1);
    advance_with_reports(&mut fixture, 7_999);
    let reply = fixture.send_request_at(2, u64::MAX, &build_move(ROUTES[2]));
    assert_eq!(
        reply.outcome,
        Outcome::Accepted(obstruct(0, Obstacle::Unknown))
    );
    expect_route(&mut fixture, 0, obstruct_by_train(0, 2));
    advance_with_reports(&mut fixture, 1);
    expect_route(&mut fixture, 0, AuthorityEnd::PathEnd);
}

/// Rule 25: a train that needs two busy crossings is overtaken only while it waits for earlier trains.
pub fn overtaken_train_claims_its_free_blocks(subject: Subject) {
    let mut fixture = start_overtaken(subject);
    expect_route(&mut fixture, 2, obstruct_by_train(0, 0));
    expect_route(&mut fixture, 0, obstruct_by_train(1, 3));
    finish_route(&mut fixture, 3);
    expect_route(&mut fixture, 4, obstruct_by_train(1, 0));
    expect_route(&mut fixture, 0, AuthorityEnd::PathEnd);
}

/// Rule 25: if the overtaker stays, the claim expires after 60 s, and the ticket keeps its number.
pub fn claim_expires_behind_a_parked_train(subject: Subject) {
    let mut fixture = start_overtaken(subject);
    for step_ms in [0].into_iter().chain([5_000; 12]) {
        advance_with_reports(&mut fixture, step_ms);
        expect_route(&mut fixture, 0, obstruct_by_train(1, 3));
        expect_route(&mut fixture, 2, obstruct_by_train(0, 0));
    }
    advance_with_reports(&mut fixture, 1);
    expect_route(&mut fixture, 2, AuthorityEnd::PathEnd);
    finish_route(&mut fixture, 3);
    for step_ms in [0].into_iter().chain([5_000; 24]) {
        advance_with_reports(&mut fixture, step_ms);
        expect_route(&mut fixture, 0, obstruct_by_train(0, 2));
        expect_route(&mut fixture, 4, obstruct_by_train(1, 0));
    }
    advance_with_reports(&mut fixture, 1);
    expect_route(&mut fixture, 4, AuthorityEnd::PathEnd);
}

/// Rule 25: a train that waits for a closure or a stop delays nobody.
pub fn restricted_train_claims_nothing(subject: Subject) {
    for restriction in [
        close_blocks([3]),
        close_blocks([1]),
        Restriction::StopBlocks {
            blocks: build_blocks([3]),
        },
        Restriction::StopTrain { train: TrainId(3) },
        Restriction::StopTrain { train: TrainId(0) },
    ] {
        let mut fixture = start_overtaken(subject);
        fixture.impose_restriction(1, restriction);
        expect_route(&mut fixture, 2, AuthorityEnd::PathEnd);
    }
}

/// Rule 25: an overtaker that stands on the awaited track may leave over the claimed blocks.
pub fn claim_does_not_apply_to_an_awaited_train(subject: Subject) {
    let layout = Layout::from_links(&[&[(0, 1)], &[(2, 3)], &[(1, 4), (3, 4)], &[(4, 5)]]);
    let mut fixture = subject.start(layout.expect("the layout is valid"));
    fixture.register(0, &[0]);
    fixture.register(1, &[2]);
    fixture.impose_restriction(1, close_blocks([3]));
    fixture.send_request(
        0,
        &Request::Move {
            path: build_path(&[0, 4, 8]),
            marks: 4,
        },
    );
    fixture.expect_grant(1, &[2, 6]);
    fixture.expect_applied(0, &lift_restriction(1));
    assert!(fixture.export_snapshot().tickets[0].entries[0].is_overtaken);
    fixture.expect_grant(1, &[6, 8]);
}

/// Rule 7: every kind of stop prevents an extension, but no renewal, release or registration.
pub fn stopped_train_gets_no_extension(subject: Subject) {
    for stop in [
        Restriction::StopAll,
        Restriction::StopTrain { train: TrainId(0) },
        Restriction::StopBlocks {
            blocks: build_blocks([1, 9]),
        },
    ] {
        let mut fixture = subject.start_line();
        fixture.expect_grant(0, &[0, 2]);
        fixture.impose_restriction(7, stop);
        fixture.expect_grant(0, &[0, 2]);
        fixture.expect_move(0, &[2, 4], 1, obstruct_by_closure(2, 7));
        fixture.register(1, &[18]);
        fixture.expect_applied(0, &lift_restriction(7));
        fixture.expect_grant(0, &[2, 4]);
    }
}

/// Rule 7: a train that must halt before a stopped block takes neither it nor the track beyond.
pub fn no_extension_enters_a_stopped_block(subject: Subject) {
    let mut fixture = subject.start_line();
    for id in [8, 7] {
        fixture.impose_restriction(
            id,
            Restriction::StopBlocks {
                blocks: build_blocks([2]),
            },
        );
    }
    fixture.expect_move(0, &[0, 2, 4, 6], 2, obstruct_by_closure(2, 7));
}

/// Rule 26: the opposite order replaces one, so the two trains do not wait for each other.
pub fn opposite_yield_order_replaces_the_first(subject: Subject) {
    let mut fixture = start_crossings(subject);
    fixture.expect_applied(0, &build_yield(1, 0, Some(2)));
    fixture.expect_applied(0, &build_yield(2, 0, Some(1)));
    expect_route(&mut fixture, 2, obstruct_by_train(0, 1));
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
}

/// Rule 25: a claim does not apply to the leader for which the claimant's overtaker must wait.
pub fn claim_does_not_apply_to_an_awaited_leader(subject: Subject) {
    let mut fixture = start_crossings(subject);
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
    expect_route(&mut fixture, 0, obstruct_by_train(0, 1));
    fixture.expect_applied(0, &build_yield(3, 9, Some(2)));
    fixture.expect_move(3, ROUTES[3], 2, obstruct_by_train(9, 2));
    finish_route(&mut fixture, 1);
    expect_route(&mut fixture, 2, AuthorityEnd::PathEnd);
}

fn build_yield(train: u32, block: u32, leader: Option<u32>) -> Command {
    Command::Yield {
        train: TrainId(train),
        block: BlockId(block),
        leader: leader.map(TrainId),
    }
}

/// Rule 26: the leader passes an older ticket without a speed ceiling, which ends the order.
pub fn yield_order_puts_the_leader_first(subject: Subject) {
    let mut fixture = start_crossings(subject);
    expect_route(&mut fixture, 1, AuthorityEnd::PathEnd);
    for (command, reason) in [
        (build_yield(2, 12, Some(8)), Refusal::UnknownTrain),
        (
            build_yield(2, 12, Some(7)),
            Refusal::UnknownBlock { block: BlockId(12) },
        ),
        (build_yield(7, 0, Some(7)), Refusal::NotRegistered),
        (build_yield(2, 0, Some(2)), Refusal::InvalidLeader),
        (build_yield(2, 0, Some(1)), Refusal::InvalidLeader),
    ] {
        fixture.expect_command_refusal(0, &command, reason);
    }
    expect_route(&mut fixture, 2, obstruct_by_train(0, 1));
    fixture.expect_applied(0, &build_yield(2, 0, Some(0)));
    finish_route(&mut fixture, 1);
    expect_route(&mut fixture, 2, obstruct_by_train(0, 0));
    let reply = fixture.expect_grant(0, &MAIN_ROUTE);
    assert!(
        reply
            .authority
            .iter()
            .all(|it| it.speed_limit_kmh.is_none() && !it.is_on_sight)
    );
    finish_route(&mut fixture, 0);
    expect_route(&mut fixture, 2, AuthorityEnd::PathEnd);
}

/// Rule 26: a recall takes nothing, and the released block stays refused until the withdrawal.
pub fn only_the_train_releases_a_recalled_block(subject: Subject) {
    let mut fixture = subject.start_line();
    let authority = fixture.expect_grant(0, &[0, 2, 4]).authority;
    fixture.expect_applied(0, &build_yield(0, 1, None));
    let reply = fixture.expect_move(0, &[0, 2, 4, 6], 3, obstruct_by_train(1, u32::MAX));
    assert_eq!(
        (reply.find_recalled_block(), reply.authority),
        (Some(BlockId(1)), authority)
    );
    fixture.expect_grant(0, &[0]);
    advance_with_reports(&mut fixture, 1);
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_train(1, 0));
    fixture.expect_applied(1, &Command::WithdrawYield { train: TrainId(0) });
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_applied(0, &build_yield(0, 1, None));
    // A client keeps one block of an area that has stopped the train, which need not be in it.
    fixture.expect_move(0, &[2, 4], 1, obstruct_by_train(1, u32::MAX));
    fixture.report([1], Disturbed);
    fixture.expect_grant(0, &[2, 4]);
    assert_eq!(fixture.export_snapshot().yield_orders, []);
}

/// Rule 26: the rear of a long train cannot reach the block without an extension.
pub fn recall_ends_when_the_front_enters_the_block(subject: Subject) {
    for (states, has_passage, has_entered) in [
        ([Occupied, Occupied, Clear], false, true),
        ([Disturbed, Occupied, Clear], false, true),
        ([Occupied, Disturbed, Occupied], false, true),
        ([Occupied, Occupied, Occupied], true, true),
        ([Occupied, Occupied, Clear], true, false),
        ([Occupied, Disturbed, Clear], false, false),
        ([Occupied, Clear, Occupied], false, false),
        ([Clear, Occupied, Occupied], false, false),
    ] {
        let mut fixture = subject.start_line();
        fixture.expect_grant(0, &[0, 2, 4, 6]);
        if has_passage {
            fixture.confirm_command(&Command::PermitPassage {
                train: TrainId(0),
                blocks: vec![BlockId(2)],
                speed_kmh: 20,
                closure: None,
                giver: None,
            });
        }
        fixture.expect_applied(0, &build_yield(0, 2, None));
        (1..)
            .zip(states)
            .for_each(|(block, state)| fixture.report([block], state));
        let path = [0, 2, 4, 6, 8];
        match has_entered {
            true => fixture.expect_grant(0, &path),
            false => fixture.expect_move(0, &path, 4, obstruct_by_train(2, u32::MAX)),
        };
        assert_eq!(
            fixture.export_snapshot().yield_orders.is_empty(),
            has_entered
        );
    }
}
