//! Rules 29 and 30, and unconfirmed blocks.

use vumara_authority::AuthorityEnd::{PathEnd, Ready};
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, CommandReply, Configuration, DispatcherId,
    Layout, Obstacle, Outcome, Request, RequestRefusal, Restriction, RestrictionId, TrainId,
};

use super::{close_blocks, lift_restriction, obstruct, obstruct_by_train, permit_on_sight};
use crate::fixture::{
    Fixture, Subject, add_borders, assert_reply, build_blocks, build_move, build_path,
};

/// Starts with two lines, of blocks 0 to 2 and 3 to 5. Only the end of block 5 is no border.
fn start_area(subject: Subject) -> Fixture {
    let links = [(0, 1), (1, 2), (2, 3), (4, 5), (5, 6), (6, 7)].map(|link| [link]);
    let layout = Layout::from_links(&links.each_ref().map(|it| &it[..]));
    subject.start(add_borders(
        &layout.expect("the layout is valid"),
        &[0, 3, 4],
    ))
}

/// Each builder marks only the last segment.
macro_rules! define_builder {
    ($name:ident, $variant:ident) => {
        fn $name(segments: &[u32]) -> Request {
            Request::$variant {
                path: build_path(segments),
                marks: 1 << segments.len().saturating_sub(1),
            }
        }
    };
}
define_builder!(build_entry, Enter);
define_builder!(build_claim, Claim);
define_builder!(build_wait, Wait);

#[track_caller]
fn expect_end(
    fixture: &mut Fixture,
    train: u32,
    request: &Request,
    end: AuthorityEnd,
    held_segments: &[u32],
) {
    let reply = fixture.send_request(train, request);
    assert_reply(&reply, Outcome::Accepted(end), held_segments);
}

fn build_due(block: u32, holder: u32) -> AuthorityEnd {
    AuthorityEnd::Due {
        block: BlockId(block),
        obstacle: Obstacle::Held {
            holder: TrainId(holder),
        },
    }
}

/// Rule 9.
pub fn only_a_working_sensor_is_unconfirmed(subject: Subject) {
    let mut fixture = subject.start_line();
    let request = build_move(&[0, 2, 4, 6]);
    assert_eq!(fixture.send_request(0, &request).unconfirmed_mask, 0);
    fixture.run_seconds(6);
    fixture.report([1, 2], Clear);
    fixture.report([2], Disturbed);
    let reply = fixture.send_request_at(0, u64::MAX, &request);
    assert_eq!(reply.unconfirmed_mask, 0b1010);
    fixture.advance_time(1);
    let reply = fixture.send_request_at(0, u64::MAX, &request);
    assert_eq!(reply.unconfirmed_mask, 0b0010);
    assert_eq!(fixture.open_session(0).unconfirmed_mask, 0);
}

/// Rule 29.
pub fn train_enters_only_at_a_border(subject: Subject) {
    let mut fixture = start_area(subject);
    fixture.expect_request_refusal(0, &build_move(&[0]), RequestRefusal::NotRegistered);
    for segments in [&[2, 4][..], &[11]] {
        for build_request in [build_entry, build_claim, build_wait] {
            let request = build_request(segments);
            fixture.expect_request_refusal(0, &request, RequestRefusal::FirstBlockNotHeld);
        }
    }
    fixture.report([1], Occupied);
    let occupied = obstruct(1, Obstacle::Occupied);
    expect_end(&mut fixture, 0, &build_entry(&[0, 2]), occupied, &[]);
    assert_eq!(fixture.export_snapshot().tickets.len(), 1);
    fixture.report([1], Clear);
    let queued = obstruct_by_train(1, 0);
    expect_end(&mut fixture, 1, &build_entry(&[5, 3]), queued, &[]);
    expect_end(&mut fixture, 0, &build_entry(&[0, 2]), PathEnd, &[0, 2]);
    expect_end(&mut fixture, 1, &build_entry(&[]), PathEnd, &[]);
    assert_eq!(fixture.export_snapshot().tickets, []);
    // The train has left, and returns at another border.
    expect_end(&mut fixture, 0, &build_entry(&[6]), PathEnd, &[6]);
    let released = obstruct(0, Obstacle::AwaitingClear);
    expect_end(&mut fixture, 1, &build_entry(&[0]), released, &[]);
    fixture.register(1, &[0]);
    assert_eq!(fixture.export_snapshot().tickets, []);
}

/// Rule 29.
pub fn path_leaves_and_returns_at_borders(subject: Subject) {
    let mut fixture = start_area(subject);
    fixture.register(0, &[2]);
    let disconnected = |index| RequestRefusal::Disconnected { index };
    fixture.expect_request_refusal(0, &build_move(&[2, 4, 6]), disconnected(2));
    fixture.expect_request_refusal(0, &build_entry(&[2, 6]), disconnected(1));
    fixture.expect_request_refusal(0, &build_entry(&[2, 4, 11]), disconnected(2));
    let path = [2, 4, 6, 8];
    expect_end(&mut fixture, 0, &build_entry(&path), PathEnd, &path);
    let gap = RequestRefusal::HeldBlockAfterGap { index: 1 };
    fixture.expect_request_refusal(0, &build_entry(&[0, 2]), gap);
    expect_end(&mut fixture, 0, &build_entry(&[7, 5]), PathEnd, &[7, 5]);
    expect_end(&mut fixture, 0, &build_entry(&[]), PathEnd, &[]);
    fixture.register(1, &[1, 6]);
}

/// Rule 29.
pub fn claim_delays_later_trains_and_wait_does_not(subject: Subject) {
    let mut fixture = start_area(subject);
    let (forward, backward) = ([0, 2, 4], [5, 3, 1]);
    expect_end(&mut fixture, 0, &build_claim(&forward), Ready, &[]);
    let queued = obstruct_by_train(2, 0);
    expect_end(&mut fixture, 1, &build_entry(&backward), queued, &[]);
    let (block, obstacle) = queued.get_obstruction().expect("the end is obstructed");
    expect_end(
        &mut fixture,
        2,
        &build_wait(&backward),
        AuthorityEnd::Queued { block, obstacle },
        &[],
    );
    expect_end(&mut fixture, 0, &build_wait(&forward), Ready, &[]);
    expect_end(&mut fixture, 1, &build_entry(&backward), PathEnd, &backward);
    // Train 1 asked after train 0 and before train 2.
    expect_end(
        &mut fixture,
        0,
        &build_claim(&forward),
        build_due(0, 1),
        &[],
    );
    let held = obstruct_by_train(2, 1);
    expect_end(&mut fixture, 2, &build_claim(&backward), held, &[]);
    // The claim expires although it has delayed no train of this area.
    for _ in 0..60 {
        fixture.advance_time(1000);
        expect_end(
            &mut fixture,
            0,
            &build_claim(&forward),
            build_due(0, 1),
            &[],
        );
    }
    fixture.advance_time(1);
    let held = obstruct_by_train(0, 1);
    expect_end(&mut fixture, 0, &build_claim(&forward), held, &[]);
}

/// Rule 29: a train takes block 3 while a claim omits it.
pub fn widened_claim_takes_the_holders_to_be_passing(subject: Subject) {
    let (short, long) = ([0, 2, 4], [0, 2, 4, 6]);
    for (request, expected) in [
        (build_claim(&long), build_due(3, 1)),
        (build_wait(&long), build_due(3, 1)),
        (build_entry(&long), obstruct_by_train(3, 1)),
    ] {
        let mut fixture = start_area(subject);
        expect_end(&mut fixture, 0, &build_claim(&short), Ready, &[]);
        expect_end(&mut fixture, 1, &build_entry(&[6]), PathEnd, &[6]);
        expect_end(&mut fixture, 0, &request, expected, &[]);
        let ticket = &fixture.export_snapshot().tickets[0];
        assert_eq!(ticket.entries[3].is_overtaken, expected == build_due(3, 1));
        // A new ticket has no overtaken entry.
        let held = obstruct_by_train(3, 1);
        expect_end(&mut fixture, 2, &build_claim(&long), held, &[]);
    }
}

/// Rules 16, 26 and 29.
pub fn dispatchers_direct_a_train_that_waits_at_a_border(subject: Subject) {
    let mut fixture = start_area(subject);
    fixture.report([1], Disturbed);
    let permit = permit_on_sight(0, [1]);
    fixture.expect_command_refusal(0, &permit, CommandRefusal::NotRegistered);
    let (request, unknown) = (build_entry(&[0, 2]), obstruct(1, Obstacle::Unknown));
    expect_end(&mut fixture, 0, &request, unknown, &[]);
    fixture.confirm_command(&permit);
    let order = Command::Yield {
        train: TrainId(0),
        block: BlockId(0),
        leader: None,
    };
    fixture.expect_applied(0, &order);
    expect_end(&mut fixture, 0, &request, obstruct_by_train(0, 0), &[]);
    expect_end(&mut fixture, 0, &build_entry(&[]), PathEnd, &[]);
    expect_end(&mut fixture, 0, &request, obstruct_by_train(0, 0), &[]);
    fixture.expect_applied(0, &Command::WithdrawYield { train: TrainId(0) });
    expect_end(&mut fixture, 0, &request, PathEnd, &[0, 2]);
    fixture.expect_applied(0, &order);
    let recall = obstruct_by_train(0, TrainId::RECALL.0);
    expect_end(&mut fixture, 0, &request, recall, &[0, 2]);
    fixture.report([0], Occupied);
    expect_end(&mut fixture, 0, &request, PathEnd, &[0, 2]);
    assert_eq!(fixture.export_snapshot().yield_orders, []);
}

fn build_release(segments: &[u32], unused: &[u32]) -> Request {
    Request::Release {
        path: build_path(segments),
        unused: build_path(unused),
    }
}

fn build_passage(blocks: impl IntoIterator<Item = u32>) -> Command {
    Command::PermitPassage {
        train: TrainId(0),
        blocks: build_blocks(blocks),
        speed_kmh: 20,
        closure: None,
        giver: None,
    }
}

/// Returns the permit of train 0, and the blocks of all passages.
fn list_on_sight_blocks(fixture: &Fixture) -> [Vec<u32>; 2] {
    let snapshot = fixture.export_snapshot();
    [
        Vec::from_iter(snapshot.trains[0].permit.iter().map(|it| it.0)),
        Vec::from_iter(snapshot.passages.iter().map(|it| it.block.0)),
    ]
}

/// Starts with train 0 waiting at the border, with a permit for block 1 and a passage on block 2.
fn start_with_on_sight_orders(subject: Subject) -> Fixture {
    let mut fixture = start_area(subject);
    fixture.report([1], Disturbed);
    fixture.report([2], Occupied);
    let unknown = obstruct(1, Obstacle::Unknown);
    expect_end(&mut fixture, 0, &build_entry(&[0, 2, 4]), unknown, &[]);
    fixture.confirm_command(&permit_on_sight(0, [1]));
    fixture.confirm_command(&build_passage([2]));
    fixture
}

/// Makes train 0 yield block 0 to train 1, and train 1 yield block 5 to train 0.
fn impose_yield_orders(fixture: &mut Fixture) {
    fixture.register(1, &[6]);
    for (train, block, leader) in [(0, 0, 1), (1, 5, 0)] {
        let order = Command::Yield {
            train: TrainId(train),
            block: BlockId(block),
            leader: Some(TrainId(leader)),
        };
        fixture.expect_applied(0, &order);
    }
}

/// Rule 29: nothing of a journey admits a later one.
pub fn deregistration_needs_no_held_block(subject: Subject) {
    let mut fixture = start_with_on_sight_orders(subject);
    impose_yield_orders(&mut fixture);
    expect_end(&mut fixture, 0, &Request::Deregister, PathEnd, &[]);
    let snapshot = fixture.export_snapshot();
    assert_eq!((snapshot.yield_orders, snapshot.tickets), (vec![], vec![]));
    assert_eq!(list_on_sight_blocks(&fixture), [[0; 0]; 2]);
    expect_end(&mut fixture, 1, &Request::Deregister, PathEnd, &[]);
}

/// Rule 29: obeying a recall ends no order.
pub fn release_keeps_orders_and_unused_passages(subject: Subject) {
    let mut fixture = start_with_on_sight_orders(subject);
    expect_end(&mut fixture, 0, &build_entry(&[0]), PathEnd, &[0]);
    let request = build_release(&[0, 2], &[]);
    expect_end(&mut fixture, 0, &request, AuthorityEnd::Unmarked, &[0]);
    impose_yield_orders(&mut fixture);
    expect_end(&mut fixture, 0, &build_release(&[], &[]), PathEnd, &[]);
    assert_eq!(fixture.export_snapshot().yield_orders.len(), 2);
    assert_eq!(list_on_sight_blocks(&fixture), [[1], [2]]);
    expect_end(
        &mut fixture,
        0,
        &build_entry(&[0]),
        obstruct_by_train(0, 1),
        &[],
    );
}

/// Rule 29: a failed attempt consumes nothing, and revives nothing.
pub fn unused_block_keeps_its_passage_unless_withdrawn(subject: Subject) {
    let (train, path) = (TrainId(0), [0, 2, 4]);
    for (withdrawal, unused, expected) in [
        (None, &[2, 4][..], [&[1][..], &[2]]),
        (None, &[4], [&[], &[2]]),
        (None, &[2, 5], [&[1], &[]]),
        (Some(Command::WithdrawPermit { train }), &[2, 4], [&[], &[]]),
        (
            Some(Command::WithdrawPassages { train }),
            &[2, 4],
            [&[], &[]],
        ),
    ] {
        for retained in [&[][..], &[0]] {
            let mut fixture = start_with_on_sight_orders(subject);
            expect_end(&mut fixture, 0, &build_entry(&path), PathEnd, &path);
            withdrawal
                .iter()
                .for_each(|it| fixture.expect_applied(0, it));
            expect_end(
                &mut fixture,
                0,
                &build_release(retained, unused),
                PathEnd,
                retained,
            );
            assert_eq!(list_on_sight_blocks(&fixture), expected);
        }
    }
    let mut fixture = start_with_on_sight_orders(subject);
    fixture.register(0, &[4]);
    expect_end(&mut fixture, 0, &build_release(&[], &[4]), PathEnd, &[]);
    assert_eq!(list_on_sight_blocks(&fixture), [&[1][..], &[]]);
}

/// Rules 16 and 20.
pub fn permit_and_passages_are_withdrawn_separately(subject: Subject) {
    let train = TrainId(0);
    for (withdrawal, expected) in [
        (Command::WithdrawPermit { train }, [&[][..], &[2]]),
        (Command::WithdrawPassages { train }, [&[1], &[]]),
    ] {
        let mut fixture = start_with_on_sight_orders(subject);
        fixture.expect_applied(2, &withdrawal);
        assert_eq!(list_on_sight_blocks(&fixture), expected);
    }
}

/// Rule 30.
pub fn guest_only_queries_stops_and_lifts_its_own_stops(subject: Subject) {
    const GUEST: u32 = 3;
    let mut fixture = subject.start_line();
    let next = Configuration {
        dispatcher_count: GUEST + 1,
        guest_dispatchers: vec![DispatcherId(GUEST)],
        ..fixture.configuration.clone()
    };
    assert_eq!(fixture.apply_change(next, &[]), Ok(()));
    fixture.impose_restriction(0, Restriction::StopAll);
    let removal = Command::BeginRemoval { train: TrainId(0) };
    fixture.expect_proposal(0, &removal);
    let impose = |restriction| Command::Impose {
        id: RestrictionId(1),
        restriction,
    };
    let unknown_train = Command::WithdrawYield { train: TrainId(99) };
    for command in [
        removal,
        lift_restriction(0),
        impose(close_blocks([1])),
        unknown_train,
    ] {
        fixture.expect_command_refusal(GUEST, &command, CommandRefusal::NotAuthorized);
    }
    let lift = lift_restriction(1);
    fixture.expect_command_refusal(GUEST, &lift, CommandRefusal::UnknownRestriction);
    let reply = fixture.send_command(GUEST, &impose(Restriction::StopAll));
    assert!(matches!(reply, CommandReply::Imposed(_)), "{reply:?}");
    fixture.expect_proposal(0, &lift);
    fixture.expect_applied(GUEST, &lift);
    let reply = fixture.send_command(GUEST, &Command::ShowTrain { train: TrainId(0) });
    assert!(matches!(reply, CommandReply::Train { .. }), "{reply:?}");
}
