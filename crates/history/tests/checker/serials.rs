//! Seeded violations of rules 19, 24 and 28.

use crate::degraded_working::build_closure;
use crate::script::{DISPATCHER, Script};
use crate::seeded_violations::assert_detected;
use vumara_authority::{
    Command, CommandRefusal, CommandReply, Recovery, RestrictionDetails, RestrictionId, Serial,
    TrainId,
};
use vumara_history::Promise;

const LIFT: Command = Command::Lift {
    id: RestrictionId(1),
};
const BEGIN_REMOVAL: Command = Command::BeginRemoval { train: TrainId(0) };

fn add_serial(command: Command, number: u64) -> Command {
    command.with_serial(Serial { epoch: 0, number })
}

/// Leaves restriction 1 with serial 0.1.
fn reuse_identifier(script: &mut Script) {
    for command in [build_closure(1, 3), LIFT, build_closure(1, 3)] {
        script.execute_command(DISPATCHER, &command);
    }
    script.min_reference_height = script.service.find_height(0);
}

fn list_details(script: &mut Script, alter: fn(&mut RestrictionDetails)) {
    script.execute_command(
        DISPATCHER,
        &Command::ListRestrictionDetails {
            first_id: RestrictionId(0),
        },
    );
    script.alter_decision(|reply| {
        if let CommandReply::RestrictionDetails { entries, .. } = reply {
            alter(&mut entries[0]);
        }
    });
}

#[test]
fn command_with_a_stale_serial_must_be_refused() {
    assert_detected(
        Promise::Rules,
        "expected refusal=UnknownRestriction",
        |script| {
            reuse_identifier(script);
            script.execute_command(DISPATCHER, &add_serial(LIFT, 0));
            script.alter_decision(|reply| *reply = CommandReply::Applied);
        },
    );
    assert_detected(Promise::Rules, "expected refusal=NoRemoval", |script| {
        let reinstatement = add_serial(Command::ReinstateTrain { train: TrainId(0) }, 0);
        for command in [
            &BEGIN_REMOVAL,
            &reinstatement,
            &BEGIN_REMOVAL,
            &reinstatement,
        ] {
            script.confirm_command(command);
        }
        script.alter_decision(|reply| *reply = CommandReply::Applied);
    });
}

#[test]
fn refusal_of_a_current_command_breaks_durability() {
    for command in [LIFT, add_serial(LIFT, 1)] {
        assert_detected(Promise::Durability, "the refusal contradicts", |script| {
            reuse_identifier(script);
            script.execute_command(DISPATCHER + 1, &command);
            script.alter_decision(|reply| {
                *reply = CommandReply::Refused(CommandRefusal::UnknownRestriction)
            });
        });
    }
}

#[test]
fn reused_serial_breaks_durability() {
    assert_detected(
        Promise::Durability,
        "serial=0.0 of Restriction(1)",
        |script| {
            reuse_identifier(script);
            list_details(script, |entry| entry.serial.number = 0);
        },
    );
}

#[test]
fn recovery_imposes_no_closure() {
    assert_detected(Promise::Durability, "restriction=1 contradicts", |script| {
        reuse_identifier(script);
        script.service.entries.clear();
        script.service.header.starts_at_genesis = false;
        list_details(script, |entry| entry.summary.owner = Recovery::OWNER);
    });
}

#[test]
fn confirmation_after_the_window_in_real_time_breaks_the_rules() {
    assert_detected(Promise::Rules, "had expired in real time", |script| {
        script.execute_command(DISPATCHER, &BEGIN_REMOVAL);
        script.service.now_us += if script.is_faulty {
            67_000_000
        } else {
            59_000_000
        };
        script.execute_command(DISPATCHER + 1, &BEGIN_REMOVAL);
    });
}

#[test]
fn only_a_restart_explains_the_early_end_of_a_proposal() {
    assert_detected(Promise::Durability, "proposal is ignored", |script| {
        let is_faulty = std::mem::replace(&mut script.is_faulty, true);
        script.execute_and_forget_command(&BEGIN_REMOVAL);
        let restart_us = script.service.now_us + if is_faulty { 1_000_000 } else { 0 };
        script
            .service
            .options
            .restart_intervals
            .push(restart_us..restart_us + 1);
        script.execute_command(DISPATCHER + 1, &BEGIN_REMOVAL);
    });
}
