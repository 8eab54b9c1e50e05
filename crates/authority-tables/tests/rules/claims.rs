//! Withholdings, the queue and yield orders (rules 23, 25 and 26).

use vumara_authority::SensorState::Clear;
use vumara_authority::*;

use crate::fixture::*;

fn build_held(block: u32, holder: u32) -> Outcome {
    let holder = TrainId(holder);
    build_obstruction(block, Obstacle::Held { holder })
}

/// Trains 0 and 1 stand on both sides of block 1, for which train 0 has a ticket.
fn build_queue_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.register_train(1, 2..3);
    fixture.send_move(0, build_path(0..2));
    fixture
}

/// Reports block 1 clear, and requests it for train 1.
fn send_competing_move(fixture: &mut Fixture) -> Outcome {
    fixture.send_reports([1], Clear);
    fixture.send_move(1, build_segments([5, 3])).outcome
}

#[test]
fn withholding_ends_with_a_report_dated_after_the_wait() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..2);
    fixture.register_train(1, 2..3);
    fixture.authority.open_session(TrainId(0));
    fixture.send_move(0, build_path(0..1));
    fixture.advance_time(121_000);
    assert_eq!(send_competing_move(&mut fixture), build_held(1, 0));
    fixture.advance_time(1);
    assert_eq!(send_competing_move(&mut fixture), PATH_END);
}

#[test]
fn ticket_delays_a_later_train_until_it_expires() {
    let mut fixture = build_queue_fixture();
    fixture.advance_time(TICKET_LIFETIME_MS);
    assert_eq!(send_competing_move(&mut fixture), build_held(1, 0));
    fixture.advance_time(1);
    assert_eq!(send_competing_move(&mut fixture), PATH_END);
    assert_eq!(fixture.authority.export_snapshot().tickets, []);
}

#[test]
fn claim_of_a_renewed_ticket_expires_once() {
    let mut fixture = build_queue_fixture();
    send_competing_move(&mut fixture);
    fixture.send_reports([1], SensorState::Occupied);
    for step_count in 1..=40 {
        fixture.advance_time(5_000);
        fixture.send_move(0, build_path(0..2));
        let ticket = &fixture.authority.export_snapshot().tickets[0];
        let expected = if step_count <= 12 {
            (Some(START_MS), 0)
        } else {
            (None, 1)
        };
        assert_eq!((ticket.claimed_at_ms, ticket.expiry_count), expected);
    }
}

#[test]
fn yield_order_lets_the_leader_overtake_and_then_ends() {
    let mut fixture = build_queue_fixture();
    let command = Command::Yield {
        train: TrainId(0),
        block: BlockId(1),
        leader: Some(TrainId(1)),
    };
    assert_eq!(fixture.send_command(0, &command), CommandReply::Applied);
    assert_eq!(send_competing_move(&mut fixture), PATH_END);
    let snapshot = fixture.authority.export_snapshot();
    assert_eq!(snapshot.yield_orders, []);
    assert!(snapshot.tickets[0].entries[0].is_overtaken);
}
