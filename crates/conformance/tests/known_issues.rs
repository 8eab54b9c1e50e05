//! Expected failures of the rules themselves, on the reference model.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::*;
use vumara_conformance::fixture::Subject;
use vumara_conformance::model;
use vumara_conformance::vectors::{build_clamp, report_switch, start_junction};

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

#[test]
#[should_panic(expected = "the switch gets no command")]
fn unclamped_switch_in_a_held_block_is_commanded() {
    let mut fixture = start_junction(SUBJECT);
    fixture.confirm_command(&build_clamp(Some(1)));
    fixture.expect_grant(0, &[0, 4]);
    fixture.confirm_command(&build_clamp(None));
    let reply = report_switch(&mut fixture, SwitchDetection::Position(0), None);
    assert_ne!(reply, SwitchReply::Idle, "the switch gets no command");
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
    fixture.send_request(0, &vumara_conformance::fixture::build_move(&[2, 4, 6]));
    assert!(
        fixture.export_snapshot().yield_orders.is_empty(),
        "the recall lasts"
    );
}
