//! Expected failures of the rules themselves, on the reference model.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::*;
use vumara_conformance::fixture::{Fixture, Subject, build_move, build_path};
use vumara_conformance::model;

const SUBJECT: Subject = Subject {
    restore: model::restore,
    restarts: false,
};

/// The lift was called 2 s before its first height, and the stop was imposed 1 s before it.
#[test]
#[should_panic(expected = "the later stop was lifted")]
fn lift_that_waits_2_s_spares_the_first_use_of_its_identifier() {
    let mut fixture = SUBJECT.start_line();
    fixture.impose_restriction(7, Restriction::StopAll);
    fixture.advance_time(1_000);
    let mut header = CommandHeader::new(DispatcherId(0), fixture.time_ms);
    (header.wait_s, header.session.number) = (2, 2);
    let lift = Command::Lift {
        id: RestrictionId(7),
    };
    let reply = fixture.send_command_with(&header, &lift);
    assert_ne!(reply, CommandReply::Applied, "the later stop was lifted");
}

/// No sensor can show that the front is in block 2, and the rear is still in block 1.
#[test]
#[should_panic(expected = "the recall lasts")]
fn recall_ends_in_a_block_with_a_failed_sensor() {
    let mut fixture = SUBJECT.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    let order = Command::Yield {
        train: TrainId(0),
        block: BlockId(2),
        leader: None,
    };
    fixture.expect_applied(0, &order);
    for (block, state) in (0..).zip([Clear, Occupied, Disturbed]) {
        fixture.report([block], state);
    }
    fixture.send_request(0, &build_move(&[2, 4, 6]));
    assert!(
        fixture.export_snapshot().yield_orders.is_empty(),
        "the recall lasts"
    );
}

/// Train 1 waits for blocks 3 to 1, and train 2 overtakes it in block 3. Block 1 is then queued against train 0.
fn start_claim() -> (Fixture, impl Fn(&mut Fixture) -> TrainReply) {
    let mut fixture = SUBJECT.start_line();
    fixture.register(1, &[9]);
    fixture.register(2, &[4]);
    let renew_claim = |fixture: &mut Fixture| {
        let (path, marks) = (build_path(&[9, 7, 5, 3]), 1 << 3);
        fixture.send_request(1, &Request::Move { path, marks })
    };
    renew_claim(&mut fixture);
    fixture.expect_grant(2, &[4, 6]);
    fixture.expect_grant(2, &[6]);
    fixture.advance_time(1);
    fixture.report([2], Clear);
    assert_eq!(
        fixture
            .send_request(0, &build_move(&[0, 2]))
            .authority
            .len(),
        1
    );
    (fixture, renew_claim)
}

/// Train 2 is parked until train 0 has passed, which no ticket shows.
#[test]
#[should_panic(expected = "the claim lasts")]
fn claim_behind_a_parked_train_ends_within_20_s() {
    let (mut fixture, renew_claim) = start_claim();
    for _ in 0..10 {
        fixture.run_seconds(2);
        fixture.report(1..4, Clear);
        renew_claim(&mut fixture);
    }
    let reply = fixture.send_request(0, &build_move(&[0, 2]));
    assert_eq!(reply.authority.len(), 2, "the claim lasts");
}

#[test]
#[should_panic(expected = "the added block is fenced")]
fn block_that_is_added_an_hour_after_a_recovery_has_no_fence() {
    let mut fixture = SUBJECT.start(Layout::straight_line(4));
    fixture.apply_recovery(Recovery {
        epoch: 1,
        may_have_lost_answers: true,
        fence_duration_ms: 130_000,
    });
    fixture.report(0..4, Clear);
    fixture.run_seconds(3_600);
    fixture.report(0..4, Clear);
    assert_eq!(fixture.export_snapshot().fences, []);
    let next = Configuration {
        layout: Layout::straight_line(5).into(),
        ..fixture.configuration.clone()
    };
    assert_eq!(fixture.apply_change(next, &[]), Ok(()));
    assert_eq!(
        fixture.export_snapshot().fences,
        [],
        "the added block is fenced"
    );
}
