//! Seeded violations of rules 31 to 34, on a line whose block 2 needs its switch in position 1.

use crate::degraded_working::build_closure;
use crate::script::{BLOCK_COUNT, CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script};
use crate::seeded_violations::assert_detected_from;
use crate::service::Entry;
use crate::switch_workload::add_switches;
use crate::takeovers::release_in_new_session;
use vumara_authority::SwitchDetection::{Position, Trailed, Undetected};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, CommandReply, ControllerPayload, Detection,
    Encoding, Layout, Obstacle, Outcome, Request, SegmentId, Serial, SwitchCommand,
    SwitchDetection, SwitchPosition, SwitchReply, SwitchReport, TrainId, TrainReply,
};
use vumara_history::Promise;
use vumara_protocol::{DeviceId, Input, InputHeader, InputKind};

const BLOCK: BlockId = BlockId(2);
const CONTROLLER: u32 = DISPATCHER + 3;
const DISTURBED: u8 = 2;
const NEEDED: SwitchDetection = Position(1);
const OTHER: SwitchDetection = Position(0);
/// That of the first command.
const SERIAL: Serial = Serial {
    epoch: 0,
    number: 0,
};

#[track_caller]
fn assert_detected(promise: Promise, expected: &str, scenario: impl Fn(&mut Script)) {
    let create_script = |is_faulty| {
        let layout = add_switches(
            &Layout::straight_line(BLOCK_COUNT),
            &[(BLOCK.0, &[&[Some(1)]])],
        );
        Script::with_layout(is_faulty, layout)
    };
    assert_detected_from(create_script, promise, expected, scenario);
}

fn build_move(position_index: u16) -> Command {
    Command::MoveSwitch {
        block: BLOCK,
        switch_index: 0,
        position_index,
    }
}

fn build_clamp(position_index: Option<u16>) -> Command {
    Command::ClampSwitch {
        block: BLOCK,
        switch_index: 0,
        position_index,
    }
}

fn build_execute(number: u64, position_index: u16) -> SwitchReply {
    SwitchReply::Execute(SwitchCommand {
        serial: Serial { number, ..SERIAL },
        positions: vec![SwitchPosition {
            switch_index: 0,
            position_index,
        }],
    })
}

impl Script {
    fn send_switch_report(
        &mut self,
        detection: SwitchDetection,
        executed_serial: Option<Serial>,
    ) -> Input {
        let report = SwitchReport {
            detections: vec![detection],
            executed_serial,
        };
        let payload = ControllerPayload {
            observation_height: self.service.find_height(0),
            report,
        }
        .encode();
        self.send_input(CONTROLLER, InputKind::Request, 0, &payload)
    }

    fn report_switch(&mut self, detection: SwitchDetection, executed_serial: Option<Serial>) {
        let input = self.send_switch_report(detection, executed_serial);
        self.execute_input(input);
    }

    /// A faulty service answers a report of `detection` with `reply`.
    fn alter_switch_reply(&mut self, detection: SwitchDetection, reply: SwitchReply) {
        self.report_switch(detection, None);
        self.alter_decision(|actual| *actual = reply);
    }

    /// The eastbound train asks for the block. A faulty service shows it with `is_stopped`.
    fn alter_stop(&mut self, is_stopped: bool) {
        self.execute_move(EASTBOUND_TRAIN, 4);
        self.alter_decision(|reply: &mut TrainReply| reply.authority[2].is_stopped = is_stopped);
    }

    /// A faulty service forgets the confirmation of `command`.
    fn confirm_and_forget(&mut self, command: &Command) {
        self.execute_command(DISPATCHER + 1, command);
        self.execute_and_forget_command(command);
    }
}

#[test]
fn command_while_the_block_is_not_clear_breaks_the_switches() {
    let causes: [fn(&mut Script); 4] = [
        |script| script.execute_report(BLOCK.0, OCCUPIED),
        |script| script.execute_report(BLOCK.0, DISTURBED),
        |script| script.min_reference_height = script.service.find_height(0),
        |script| script.service.now_us += 9_000_000,
    ];
    for (index, apply_cause) in causes.into_iter().enumerate() {
        assert_detected(
            Promise::Switches,
            "said to let its switches move",
            |script| {
                script.execute_move(EASTBOUND_TRAIN, 4);
                // Only real time shows the last cause, so a correct service needs a correct controller.
                if index < 3 || script.is_faulty {
                    apply_cause(script);
                }
                script.alter_switch_reply(OTHER, build_execute(0, 1));
            },
        );
    }
}

#[test]
fn command_before_a_clear_report_after_the_release_breaks_the_switches() {
    assert_detected(
        Promise::Switches,
        "dated after its last release",
        |script| {
            script.execute_move(EASTBOUND_TRAIN, 4);
            script.execute_move(EASTBOUND_TRAIN, 1);
            script.confirm_command(&build_move(0));
            script.alter_switch_reply(NEEDED, build_execute(1, 0));
        },
    );
}

#[test]
fn command_in_a_withheld_block_breaks_the_switches() {
    assert_detected(Promise::Switches, "withheld for train=0", |script| {
        script.report_switch(NEEDED, None);
        release_in_new_session(script, 4);
        script.execute_report(BLOCK.0, CLEAR);
        script.alter_switch_reply(OTHER, build_execute(0, 1));
    });
}

#[test]
fn move_that_a_closure_has_cancelled_breaks_the_switches() {
    assert_detected(Promise::Switches, "asks for these positions", |script| {
        script.confirm_command(&build_move(1));
        script.execute_command(DISPATCHER, &build_closure(1, BLOCK.0));
        script.alter_switch_reply(OTHER, build_execute(0, 1));
    });
}

#[test]
fn unconfirmed_stop_without_an_old_proof_breaks_freshness() {
    assert_detected(Promise::Freshness, "said to be unconfirmed", |script| {
        script.report_switch(NEEDED, None);
        script.execute_move(EASTBOUND_TRAIN, 3);
        script.execute_report(BLOCK.0, OCCUPIED);
        if script.is_faulty {
            script.report_switch(Undetected, None);
        }
        script.execute_report(0, OCCUPIED);
        script.min_reference_height = script.service.find_height(0);
        let request = Request::Move {
            path: vec![SegmentId(4)],
            marks: 0,
        };
        let input = script.send_input(EASTBOUND_TRAIN, InputKind::Request, 1, &request.encode());
        script.execute_input(input);
        script.alter_decision(|reply: &mut TrainReply| reply.unconfirmed_mask = 1);
    });
}

#[test]
fn command_in_a_permitted_block_breaks_the_switches() {
    assert_detected(Promise::Switches, "was permitted to its holder", |script| {
        script.report_switch(NEEDED, None);
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_switch_reply(Undetected, build_execute(0, 1));
    });
}

#[test]
fn command_that_nobody_asked_for_breaks_the_switches() {
    let preparations: [fn(&mut Script); 4] = [
        |_| {},
        |script| script.execute_move(EASTBOUND_TRAIN, 4),
        |script| script.confirm_command(&build_move(1)),
        |script| {
            script.confirm_command(&build_move(0));
            script.execute_move(EASTBOUND_TRAIN, 4);
            script.execute_move(EASTBOUND_TRAIN, 1);
            script.execute_report(BLOCK.0, CLEAR);
        },
    ];
    for prepare in preparations {
        assert_detected(Promise::Switches, "asks for these positions", |script| {
            prepare(script);
            script.alter_switch_reply(Undetected, build_execute(0, 0));
        });
    }
}

#[test]
fn command_for_a_trailed_or_clamped_switch_breaks_the_switches() {
    assert_detected(Promise::Switches, "is trailed", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_switch_reply(Trailed, build_execute(0, 1));
    });
    assert_detected(Promise::Switches, "is clamped", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.confirm_and_forget(&build_clamp(Some(1)));
        script.report_switch(Undetected, None);
    });
}

#[test]
fn skipped_position_check_breaks_the_switches() {
    for detection in [OTHER, Undetected, Trailed] {
        assert_detected(Promise::Switches, "no fresh report shows", |script| {
            script.report_switch(NEEDED, None);
            script.execute_move(EASTBOUND_TRAIN, 4);
            script.report_switch(detection, None);
            script.alter_stop(false);
        });
    }
}

#[test]
fn proof_by_an_old_or_deleted_observation_breaks_the_switches() {
    let causes: [fn(&mut Script); 3] = [
        |script| {
            script.min_reference_height = script.service.find_height(0);
            script.execute_report(BLOCK.0, OCCUPIED);
        },
        |script| script.report_switch(Position(2), None),
        |script| _ = script.recover_all(),
    ];
    for apply_cause in causes {
        assert_detected(Promise::Switches, "no fresh report shows", |script| {
            script.report_switch(NEEDED, None);
            script.execute_move(EASTBOUND_TRAIN, 4);
            apply_cause(script);
            script.alter_stop(false);
        });
    }
}

#[test]
fn permission_while_a_command_is_pending_breaks_the_switches() {
    assert_detected(Promise::Switches, "a command is pending", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_switch(NEEDED, None);
        script.alter_stop(false);
    });
    assert_detected(Promise::Switches, "a command is pending", |script| {
        script.report_switch(NEEDED, None);
        script.confirm_and_forget(&build_move(0));
        script.execute_move(EASTBOUND_TRAIN, 4);
    });
}

#[test]
fn permission_against_a_clamp_breaks_the_switches() {
    assert_detected(Promise::Switches, "clamped in another position", |script| {
        script.report_switch(NEEDED, None);
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.confirm_and_forget(&build_clamp(Some(0)));
        script.execute_move(EASTBOUND_TRAIN, 4);
    });
}

#[test]
fn clamp_that_has_ended_proves_nothing() {
    let endings: [fn(&mut Script); 3] = [
        |script| script.confirm_command(&build_clamp(None)),
        |script| script.report_switch(OTHER, None),
        |script| _ = script.recover_all(),
    ];
    for end_clamp in endings {
        assert_detected(Promise::Switches, "is not stopped", |script| {
            script.confirm_command(&build_clamp(Some(1)));
            script.execute_move(EASTBOUND_TRAIN, 4);
            end_clamp(script);
            script.alter_stop(false);
        });
    }
}

#[test]
fn command_that_a_fence_rules_out_breaks_exclusion() {
    assert_detected(Promise::Exclusion, "sensor's first report", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        let duration_ms = if script.is_faulty { 1_000 } else { 130_000 };
        (script.service).recover(script.service.clone_machine(), false, duration_ms);
        for _ in 0..2 {
            script.report_for(3);
            script.execute_report(BLOCK.0, CLEAR);
        }
        let id = vumara_authority::RestrictionId(u32::MAX);
        script.confirm_command(&Command::Lift { id });
        script.report_switch(OTHER, None);
    });
}

#[test]
fn command_under_the_stop_of_a_recovery_is_detected() {
    assert_detected(Promise::Switches, "a recovery's stop", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        (script.service).recover(script.service.clone_machine(), false, 130_000);
        script.alter_switch_reply(OTHER, build_execute(1, 1));
    });
}

#[test]
fn lost_repeated_or_altered_command_breaks_durability() {
    assert_detected(Promise::Durability, "pending command is lost", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_switch_reply(OTHER, SwitchReply::Idle);
    });
    assert_detected(Promise::Durability, "has been executed", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_switch(OTHER, None);
        let input = script.send_switch_report(Undetected, Some(SERIAL));
        script.execute_and_forget(input);
        script.report_switch(Undetected, None);
    });
    for reply in [build_execute(0, 0), build_execute(1, 0)] {
        assert_detected(Promise::Durability, "contradicts the earlier", |script| {
            script.confirm_command(&build_move(0));
            script.confirm_command(&build_move(1));
            script.report_switch(OTHER, None);
            script.alter_switch_reply(OTHER, reply.clone());
        });
    }
}

#[test]
fn lost_clamp_breaks_durability() {
    for (position_index, expected) in [
        (0, "rules out segment=4 is ignored"),
        (1, "ignores a clamp"),
    ] {
        assert_detected(Promise::Durability, expected, |script| {
            script.confirm_and_forget(&build_clamp(Some(position_index)));
            script.execute_move(EASTBOUND_TRAIN, 4);
        });
    }
}

#[test]
fn record_that_contradicts_the_history_breaks_durability() {
    let losses: [fn(&mut Script); 5] = [
        |script| script.confirm_and_forget(&build_clamp(Some(0))),
        |script| script.confirm_and_forget(&build_move(0)),
        |script| script.invent_command(&build_clamp(Some(0))),
        |script| script.invent_command(&build_move(0)),
        |script| {
            let input = script.send_switch_report(OTHER, None);
            script.execute_and_forget(input);
        },
    ];
    for lose_state in losses {
        assert_detected(Promise::Durability, "record contradicts", |script| {
            lose_state(script);
            script.execute_command(DISPATCHER, &Command::ShowSwitches { block: BLOCK });
        });
    }
}

#[test]
fn stop_deferral_or_obstacle_without_a_cause_breaks_justification() {
    assert_detected(Promise::Justification, "explains BlockStop", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_switch(OTHER, None);
        script.report_switch(NEEDED, Some(SERIAL));
        script.alter_stop(true);
    });
    assert_detected(Promise::Justification, "said to defer", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_switch_reply(OTHER, SwitchReply::Deferred);
    });
    assert_detected(Promise::Justification, "no command is pending", |script| {
        script.alter_switch_reply(Trailed, SwitchReply::Deferred);
    });
    assert_detected(Promise::Justification, "no clamp rules out", |script| {
        script.execute_report(BLOCK.0, OCCUPIED);
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_decision(|reply: &mut TrainReply| {
            let obstacle = Obstacle::Held {
                holder: TrainId::CLAMP,
            };
            reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed {
                block: BLOCK,
                obstacle,
            });
        });
    });
}

#[test]
fn unknown_block_needs_a_proof_that_is_not_fresh() {
    assert_detected(
        Promise::Freshness,
        "block=2 is said to be unknown",
        |script| {
            script.report_switch(NEEDED, None);
            script.execute_move(EASTBOUND_TRAIN, 4);
            if !script.is_faulty {
                script.min_reference_height = script.service.find_height(0);
            }
            (1..4).for_each(|block| script.execute_report(block, CLEAR));
            script.execute_move(EASTBOUND_TRAIN, 4);
            script.alter_decision(|reply: &mut TrainReply| {
                reply.authority[2].detection = Detection::Unknown
            });
        },
    );
}

#[test]
fn wrong_mismatch_breaks_the_rules() {
    for (detection, reply) in [
        (OTHER, SwitchReply::Mismatch),
        (Position(2), SwitchReply::Idle),
    ] {
        assert_detected(Promise::Rules, "is_match", |script| {
            script.alter_switch_reply(detection, reply.clone());
        });
    }
}

#[test]
fn movement_that_rule_34_forbids_breaks_the_rules() {
    type Preparation = fn(&mut Script);
    let cases: [(Preparation, u16, &str); 4] = [
        (|_| {}, 0, "no other dispatcher proposed"),
        (|_| {}, 2, "refusal=UnknownSwitch"),
        (
            |script| script.execute_move(EASTBOUND_TRAIN, 4),
            0,
            "refusal=BlockHeld",
        ),
        (
            |script| script.confirm_command(&build_clamp(Some(1))),
            0,
            "refusal=SwitchClamped",
        ),
    ];
    for (prepare, position_index, expected) in cases {
        assert_detected(Promise::Rules, expected, |script| {
            prepare(script);
            script.execute_command(DISPATCHER, &build_move(position_index));
            script.alter_decision(|reply| *reply = CommandReply::Applied);
        });
    }
    assert_detected(Promise::Justification, "does not fit", |script| {
        script.confirm_command(&build_move(0));
        script.alter_decision(|reply| {
            *reply = CommandReply::Refused(CommandRefusal::NoSwitchControl)
        });
    });
}

#[test]
fn confirmation_of_a_deleted_clamp_proposal_breaks_the_rules() {
    assert_detected(Promise::Rules, "no other dispatcher proposed", |script| {
        script.execute_command(DISPATCHER + 2, &build_clamp(Some(1)));
        script.confirm_command(&build_clamp(None));
        script.execute_command(DISPATCHER, &build_clamp(Some(1)));
        script.alter_decision(|reply| *reply = CommandReply::Applied);
    });
}

#[test]
fn open_that_names_another_block_breaks_the_switches() {
    assert_detected(Promise::Switches, "the controller's block", |script| {
        let open = script.service.create_open(InputHeader {
            device: DeviceId(CONTROLLER),
            session: 1,
            ..InputHeader::default()
        });
        script.service.log_entry(Entry::Input(open.clone()));
        script.execute_input(open);
        script.alter_certificate(|service, certificate| {
            certificate.answer.decision[0] += 1;
            *certificate = service.certify_answer(certificate.answer.clone());
        });
    });
}

#[test]
fn recall_without_an_order_needs_a_switch_in_another_position() {
    assert_detected(Promise::Justification, "explains the recall", |script| {
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_switch(OTHER, None);
        script.report_switch(OTHER, Some(SERIAL));
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_switch(Undetected, Some(SERIAL));
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_decision(|reply: &mut TrainReply| {
            let holder = TrainId::RECALL;
            reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed {
                block: BLOCK,
                obstacle: Obstacle::Held { holder },
            });
        });
    });
}

#[test]
fn shared_or_falling_serial_of_restrictions_breaks_durability() {
    for numbers in [[1, 1], [2, 1]] {
        assert_detected(Promise::Durability, "order of creation", |script| {
            for id in [1, 2] {
                script.execute_command(DISPATCHER, &crate::degraded_working::build_closure(id, 3));
            }
            let first_id = vumara_authority::RestrictionId(0);
            script.execute_command(DISPATCHER, &Command::ListRestrictionDetails { first_id });
            script.alter_decision(|reply| {
                if let CommandReply::RestrictionDetails { entries, .. } = reply {
                    for (entry, number) in entries.iter_mut().zip(numbers) {
                        entry.serial.number = number;
                    }
                }
            });
        });
    }
}
