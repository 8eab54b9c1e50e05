//! Rule 24, and the expiry of rule 19.

use vumara_authority::{
    Command, CommandHeader, CommandRefusal as Refusal, CommandReply, DispatcherId, Recovery,
    Restriction, Serial,
};

use super::{BEGIN_REMOVAL, REINSTATE_TRAIN, close_blocks, lift_restriction};
use crate::fixture::{Fixture, START_MS, Subject};

/// Sends `command` as it is, in a later session of dispatcher 0.
fn send_from_new_session(fixture: &mut Fixture, wait_s: u8, command: &Command) -> CommandReply {
    let mut header = CommandHeader {
        wait_s,
        ..CommandHeader::new(DispatcherId(0), fixture.time_ms)
    };
    header.session.number = 2;
    fixture.send_command_with(&header, command)
}

/// Rule 24: a serial names one object, also if a recovery has lost another with its number.
pub fn serial_names_one_object(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.impose_restriction(1, close_blocks([5]));
    fixture.expect_applied(0, &lift_restriction(1));
    fixture.apply_recovery(Recovery {
        epoch: 3,
        may_have_lost_answers: true,
        fence_duration_ms: 0,
    });
    fixture.advance_time(1);
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.confirm_command(&BEGIN_REMOVAL);
    let refusal = CommandReply::Refused(Refusal::UnknownRestriction);
    for (command, epoch, number, expected) in [
        (lift_restriction(1), 0, 0, refusal.clone()),
        (lift_restriction(1), 0, 2, refusal),
        (lift_restriction(1), 3, 2, CommandReply::Applied),
        (
            REINSTATE_TRAIN,
            3,
            2,
            CommandReply::Refused(Refusal::NoRemoval),
        ),
        (
            REINSTATE_TRAIN,
            3,
            3,
            CommandReply::AwaitingConfirmation {
                expires_at_ms: START_MS + 60_001,
            },
        ),
    ] {
        let command = command.with_serial(Serial { epoch, number });
        assert_eq!(send_from_new_session(&mut fixture, 7, &command), expected);
    }
    let header = CommandHeader::new(DispatcherId(1), fixture.time_ms);
    assert_eq!(
        fixture.send_command_with(&header, &REINSTATE_TRAIN),
        CommandReply::Applied
    );
}

/// Rule 24: without a serial, the wait counts if the identifier was lifted, however long ago.
pub fn command_without_a_serial_needs_an_older_object(subject: Subject) {
    let mut fixture = subject.start_line();
    let (lift, refusal) = (
        lift_restriction(1),
        CommandReply::Refused(Refusal::UnknownRestriction),
    );
    for (wait_s, margin_ms) in [(2, 0), (0, 0), (1, 3_000), (7, 9_000)] {
        fixture.impose_restriction(1, Restriction::StopAll);
        fixture.advance_time(margin_ms);
        assert_eq!(send_from_new_session(&mut fixture, wait_s, &lift), refusal);
        fixture.advance_time(1);
        assert_eq!(
            send_from_new_session(&mut fixture, wait_s, &lift),
            CommandReply::Applied
        );
        fixture.advance_time(1 << 32);
    }
    fixture.impose_restriction(1, Restriction::StopAll);
    let own_header = CommandHeader::new(DispatcherId(0), 0);
    assert_eq!(
        fixture.send_command_with(&own_header, &lift),
        CommandReply::Applied
    );
}

/// Rule 24: a wait of over 2 s counts for an identifier that was never used.
pub fn stalled_command_applies_to_no_later_object(subject: Subject) {
    let mut fixture = subject.start_line();
    for (id, wait_s, margin_ms) in [(1, 3, 5_000), (2, 7, 9_000)] {
        fixture.impose_restriction(id, Restriction::StopAll);
        fixture.advance_time(margin_ms);
        let (lift, refusal) = (
            lift_restriction(id),
            CommandReply::Refused(Refusal::UnknownRestriction),
        );
        assert_eq!(send_from_new_session(&mut fixture, wait_s, &lift), refusal);
        fixture.advance_time(1);
        assert_eq!(
            send_from_new_session(&mut fixture, wait_s, &lift),
            CommandReply::Applied
        );
    }
}

/// Rule 19: an outage expires proposals and delayed confirmations, but no stop.
pub fn outage_expires_proposals(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_proposal(0, &BEGIN_REMOVAL);
    fixture.expire_commands(START_MS);
    assert_eq!(fixture.export_snapshot().proposals.len(), 1);
    fixture.expire_commands(START_MS + 1);
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.advance_time(1);
    fixture.expect_proposal(1, &BEGIN_REMOVAL);
    fixture.expire_commands(0);
    assert_eq!(
        fixture.send_command_at(2, START_MS, &BEGIN_REMOVAL),
        CommandReply::AwaitingConfirmation { expires_at_ms: 0 }
    );
    fixture.expect_applied(2, &BEGIN_REMOVAL);
}
