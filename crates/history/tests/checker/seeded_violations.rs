//! One short history per violation. Each also passes without its fault.

use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN};
use crate::service::{Entry, Service};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Encoding, Obstacle, Outcome, RequestRefusal,
    Restriction, RestrictionId, TrainId, TrainReply,
};
use vumara_history::{History, Promise, Recorder, check_history, export_history};
use vumara_protocol::{AnswerCertificate, InputHeader, InputKind};

/// Asserts that `scenario` passes on a correct service, and breaks `promise` on a faulty one with a
/// message that contains `expected`, in one pass as in many.
#[track_caller]
pub fn assert_detected(promise: Promise, expected: &str, scenario: impl Fn(&mut Script)) {
    assert_detected_from(Script::new, promise, expected, scenario);
}

/// Like [`assert_detected`], with the script that `create_script` returns for `is_faulty`.
pub fn assert_detected_from(
    create_script: fn(bool) -> Script,
    promise: Promise,
    expected: &str,
    scenario: impl Fn(&mut Script),
) {
    let [correct, faulty] = [false, true].map(|is_faulty| {
        let mut script = create_script(is_faulty);
        scenario(&mut script);
        let violations = script.service.check_history().violations;
        script.service.options.max_pass_bytes = 1;
        assert_eq!(script.service.check_history().violations, violations);
        violations
    });
    assert_eq!(correct, []);
    let is_found = (faulty.iter()).any(|it| it.promise == promise && it.message.contains(expected));
    assert!(
        is_found,
        "expected {promise:?} with {expected:?}, found {faulty:#?}"
    );
}

#[test]
fn double_grant_breaks_exclusion() {
    assert_detected(
        Promise::Exclusion,
        "block=4, which train=0 has held",
        |script| {
            let input = script.send_move(EASTBOUND_TRAIN, 5);
            script.execute_and_forget(input);
            script.execute_move(WESTBOUND_TRAIN, 4);
        },
    );
}

#[test]
fn double_grant_after_a_lost_answer_breaks_exclusion() {
    assert_detected(
        Promise::Exclusion,
        "block=4, which train=1 has held",
        |script| {
            let input = script.send_move(EASTBOUND_TRAIN, 5);
            let mut other_machine = script.service.clone_machine();
            script.execute_unrecorded(vec![input]);
            let input = script.send_move(WESTBOUND_TRAIN, 4);
            if script.is_faulty {
                std::mem::swap(&mut script.service.machine, &mut other_machine);
                script.service.execute_batch(Vec::new());
            }
            script.execute_input(input);
            if script.is_faulty {
                script.service.machine = other_machine;
                script.service.execute_batch(Vec::new());
            }
            script.execute_move(EASTBOUND_TRAIN, 5);
        },
    );
}

#[test]
fn trains_share_a_pass_once_a_block_or_a_command_connects_them() {
    let mut script = Script::new(false);
    script.service.options.max_pass_bytes = 1;
    let count_passes = |script: &Script| script.service.check_history().statistics.pass_count;
    // The dispatchers, 2 trains with their blocks, and 6 other blocks
    assert_eq!(count_passes(&script), 9);
    script.execute_move(EASTBOUND_TRAIN, 4);
    script.execute_move(WESTBOUND_TRAIN, 4);
    assert_eq!(count_passes(&script), 3);
    script.send_move(EASTBOUND_TRAIN, 5);
    assert_eq!(count_passes(&script), 2);
    script.send_command(DISPATCHER, Command::ShowBlock { block: BlockId(1) });
    assert_eq!(count_passes(&script), 1);
}

#[test]
fn invalid_certificates_are_detected() {
    type Alteration = fn(&Service, &mut AnswerCertificate);
    let alterations: [(&str, Alteration); 6] = [
        ("signer_count=2", |_, it| it.proofs.truncate(2)),
        ("more than once", |_, it| {
            it.proofs[2] = it.proofs[0].clone()
        }),
        ("is invalid", |_, it| {
            it.proofs[1].signature = it.proofs[0].signature
        }),
        ("is invalid", |_, it| it.proofs[2].path[0].0[0] ^= 1),
        ("is invalid", |_, it| it.answer.height += 1),
        ("names no input", |service, it| {
            it.answer.input_digest.0[0] ^= 1;
            *it = service.certify_answer(it.answer.clone());
        }),
    ];
    for (expected, alter) in alterations {
        assert_detected(Promise::Certificate, expected, |script| {
            script.execute_move(EASTBOUND_TRAIN, 3);
            script.alter_certificate(alter);
        });
    }
}

#[test]
fn certificate_of_another_epoch_is_invalid() {
    assert_detected(Promise::Certificate, "is invalid", |script| {
        script.service.header.epoch += u32::from(script.is_faulty);
    });
}

#[test]
fn lost_grant_breaks_durability() {
    for has_unanswered_request in [false, true] {
        assert_detected(
            Promise::Durability,
            "block=2, granted by height=",
            |script| {
                let input = script.send_move(EASTBOUND_TRAIN, 3);
                script.execute_and_forget(input);
                if has_unanswered_request {
                    script.send_move(EASTBOUND_TRAIN, 4);
                }
                let input = script.send_report(2, OCCUPIED);
                script.execute_input(input);
                script.execute_move(EASTBOUND_TRAIN, 3);
            },
        );
    }
}

#[test]
fn lost_restriction_breaks_durability() {
    let blocks = || vec![BlockId(2)];
    for restriction in [
        Restriction::Closure { blocks: blocks() },
        Restriction::StopBlocks { blocks: blocks() },
        Restriction::SpeedLimit {
            blocks: blocks(),
            speed_kmh: 40,
        },
        Restriction::StopTrain { train: TrainId(0) },
        Restriction::StopAll,
    ] {
        for starts_at_genesis in [true, false] {
            assert_detected(Promise::Durability, "ignores restriction=7", |script| {
                script.service.header.starts_at_genesis = starts_at_genesis;
                let (id, restriction) = (RestrictionId(7), restriction.clone());
                let input = script.send_command(DISPATCHER, Command::Impose { id, restriction });
                script.execute_and_forget(input);
                script.execute_move(EASTBOUND_TRAIN, 4);
            });
        }
    }
}

#[test]
fn lost_restriction_is_detected_by_queries() {
    let id = RestrictionId(7);
    for (query, expected) in [
        (Command::ShowRestriction { id }, "UnknownRestriction"),
        (
            Command::ListRestrictions { first_id: id },
            "restriction=7 is not listed",
        ),
    ] {
        assert_detected(Promise::Durability, expected, |script| {
            let restriction = Restriction::StopAll;
            let input = script.send_command(DISPATCHER, Command::Impose { id, restriction });
            script.execute_and_forget(input);
            let input = script.send_command(DISPATCHER, query.clone());
            script.execute_input(input);
        });
    }
}

#[test]
fn lost_session_breaks_durability() {
    assert_detected(Promise::Durability, "found session=1", |script| {
        for nonce in [1, 2] {
            let header = InputHeader {
                session: 1,
                reference_height: nonce,
                ..InputHeader::default()
            };
            let open = script.service.create_open(header);
            script.service.log_entry(Entry::Input(open.clone()));
            script.execute_and_forget(open);
        }
    });
}

#[test]
fn removal_by_one_dispatcher_breaks_the_rules() {
    assert_detected(Promise::Rules, "no other dispatcher", |script| {
        let input = script.send_command(DISPATCHER, Command::BeginRemoval { train: TrainId(0) });
        script.execute_input(input);
        script.alter_decision(|reply| *reply = CommandReply::Applied);
    });
}

#[test]
fn stale_answer_breaks_freshness() {
    assert_detected(
        Promise::Freshness,
        "block=2 is said to be clear",
        |script| {
            let input = script.send_report(2, OCCUPIED);
            script.execute_and_forget(input);
            script.execute_move(EASTBOUND_TRAIN, 4);
        },
    );
}

#[test]
fn unacknowledged_report_that_an_answer_showed_cannot_be_undone() {
    assert_detected(
        Promise::Freshness,
        "block=2 is said to be clear",
        |script| {
            let report = script.send_report(2, OCCUPIED);
            let request = script.send_move(EASTBOUND_TRAIN, 4);
            let old_machine = script.service.clone_machine();
            let answer = script.execute_unrecorded(vec![report, request]).remove(1);
            script.service.log_entry(answer);
            if script.is_faulty {
                script.service.machine = old_machine;
                script.service.execute_batch(Vec::new());
            }
            script.execute_move(WESTBOUND_TRAIN, 6);
        },
    );
}

#[test]
fn grant_before_a_new_clear_report_breaks_the_rules() {
    assert_detected(
        Promise::Rules,
        "block=1 is said to be grantable",
        |script| {
            script.execute_move(EASTBOUND_TRAIN, 2);
            let input = script.send_move(EASTBOUND_TRAIN, 1);
            script.execute_and_forget(input);
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
}

/// The request is ordered before a report, although it was sent 5 ms after the acknowledgement.
fn order_request_in_the_past(script: &mut Script) {
    let request = script.send_move(EASTBOUND_TRAIN, 4);
    let request_index = script.service.entries.len() - 1;
    let answer = script.execute_unrecorded(vec![request]).remove(0);
    let report = script.send_report(2, OCCUPIED);
    script.execute_input(report);
    script.service.now_us += 5_000;
    if script.is_faulty {
        script.service.entries[request_index].0 = script.service.now_us;
    }
    script.service.log_entry(answer);
}

#[test]
fn order_that_contradicts_real_time_is_detected() {
    let expected = "before the input was sent, device=2 had an answer";
    assert_detected(Promise::Order, expected, order_request_in_the_past);
}

#[test]
fn clock_uncertainty_excuses_only_as_much_as_it_states() {
    let mut script = Script::new(true);
    order_request_in_the_past(&mut script);
    for (clock_uncertainty_us, expected_count) in [(2_499, 1), (2_500, 0)] {
        let mut recorder = Recorder::in_memory();
        recorder.set_clock_uncertainty(clock_uncertainty_us);
        (script.service.entries.iter())
            .for_each(|(time_us, it)| it.record(&mut recorder, *time_us));
        let streams = vec![recorder.finish(script.service.now_us).unwrap()];
        let history = History::new(script.service.header.clone(), streams).unwrap();
        let report = check_history(&history, &script.service.options).unwrap();
        assert_eq!(report.violation_count, expected_count);
    }
}

#[test]
fn two_batch_times_for_one_height_break_the_order() {
    assert_detected(Promise::Order, "has batch_time_ms=", |script| {
        let inputs = vec![
            script.send_report(3, CLEAR),
            script.send_move(EASTBOUND_TRAIN, 1),
        ];
        for answer in script.execute_unrecorded(inputs) {
            script.service.log_entry(answer);
        }
        script.alter_certificate(|service, certificate| {
            certificate.answer.batch_time_ms -= 1;
            *certificate = service.certify_answer(certificate.answer.clone());
        });
    });
}

/// The heights agree with the answer, so only the recorded times can show the fault.
#[test]
fn grant_on_a_report_that_is_too_old_in_real_time_breaks_freshness() {
    assert_detected(
        Promise::Freshness,
        "block=1 is said to be clear",
        |script| {
            script.service.now_us += if script.is_faulty {
                8_000_000
            } else {
                7_500_000
            };
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
}

#[test]
fn removal_within_the_permission_lifetime_in_real_time_breaks_exclusion() {
    assert_detected(Promise::Exclusion, "the train may move until", |script| {
        let batch_interval_us = if script.is_faulty { 10_000 } else { 1_000_000 };
        script.service.aging_interval_us = batch_interval_us;
        let train = TrainId(0);
        for command in [
            Command::BeginRemoval { train },
            Command::CompleteRemoval { train },
        ] {
            for dispatcher in [DISPATCHER, DISPATCHER + 1] {
                script.min_reference_height = script.service.machine.last_batch().height;
                let input = script.send_command(dispatcher, command.clone());
                script.execute_input(input);
            }
            for _ in 0..123 {
                script.service.now_us += batch_interval_us;
                script.service.execute_batch(Vec::new());
            }
        }
        assert_eq!(
            script.service.machine.export_snapshot().unwrap().trains[0].path,
            []
        );
    });
}

#[test]
fn clear_report_that_hides_an_occupation_from_its_batch_breaks_freshness() {
    assert_detected(
        Promise::Freshness,
        "block=1 is said to be clear",
        |script| {
            let report = script.send_report(1, 7);
            let mut executed = report.clone();
            executed.header.value = if script.is_faulty { CLEAR } else { 7 };
            let inputs = vec![executed, script.send_move(EASTBOUND_TRAIN, 2)];
            for answer in script.execute_unrecorded(inputs) {
                script.service.log_entry(answer);
            }
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
}

#[test]
fn jump_of_batch_time_breaks_the_drift_limit() {
    assert_detected(Promise::Order, "drifted", |script| {
        script.service.options.max_batch_time_drift_ms = Some(1_000);
        script.execute_move(EASTBOUND_TRAIN, 1);
        script.alter_certificate(|service, certificate| {
            certificate.answer.batch_time_ms += 1_100;
            *certificate = service.certify_answer(certificate.answer.clone());
        });
    });
}

#[test]
fn service_that_refuses_everything_is_detected_whatever_its_reason() {
    let block = BlockId(1);
    let obstruct = |obstacle| Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
    for (promise, outcome) in [
        (
            Promise::Justification,
            Outcome::Refused(RequestRefusal::TrainRemoved),
        ),
        (
            Promise::Justification,
            Outcome::Refused(RequestRefusal::NotRegistered),
        ),
        (
            Promise::Justification,
            Outcome::Refused(RequestRefusal::Disconnected { index: 1 }),
        ),
        (
            Promise::Justification,
            Outcome::Accepted(AuthorityEnd::Unmarked),
        ),
        (
            Promise::Justification,
            Outcome::Accepted(AuthorityEnd::PathEnd),
        ),
        (
            Promise::Justification,
            obstruct(Obstacle::Held { holder: TrainId(1) }),
        ),
        (
            Promise::Justification,
            obstruct(Obstacle::Closed {
                id: RestrictionId(0),
            }),
        ),
        (Promise::Justification, obstruct(Obstacle::AwaitingClear)),
        (Promise::Freshness, obstruct(Obstacle::Occupied)),
        (Promise::Freshness, obstruct(Obstacle::Unknown)),
    ] {
        assert_detected(promise, "train=0", |script| {
            for _ in 0..3 {
                script.execute_move(EASTBOUND_TRAIN, 4);
                script.alter_decision(|reply: &mut TrainReply| {
                    reply.outcome = outcome;
                    reply.is_removed = outcome == Outcome::Refused(RequestRefusal::TrainRemoved);
                    reply.authority.truncate(1);
                });
            }
        });
    }
}

#[test]
fn late_or_missing_answer_breaks_the_deadline_outside_excluded_intervals() {
    for is_answered in [true, false] {
        assert_detected(Promise::Deadline, "exceeds deadline_us=1000000", |script| {
            let input = script.send_move(EASTBOUND_TRAIN, 2);
            let outage_start_us =
                script.service.now_us + if script.is_faulty { 2_000_000 } else { 10 };
            let outage = outage_start_us..outage_start_us + 500_000;
            script.service.options.excluded_intervals.push(outage);
            script.service.now_us += 1_100_000;
            if is_answered {
                script.execute_input(input);
            }
        });
    }
}

#[test]
fn answer_to_a_newer_input_ends_the_wait() {
    assert_detected(Promise::Deadline, "train=0", |script| {
        script.send_move(EASTBOUND_TRAIN, 2);
        script.service.now_us += if script.is_faulty { 1_000_000 } else { 900_000 };
        script.execute_move(EASTBOUND_TRAIN, 3);
        script.service.now_us += 5_000_000;
    });
}

#[test]
fn violations_are_counted_beyond_the_listed_ones() {
    let mut script = Script::new(true);
    script.service.options.max_violation_count = 2;
    for _ in 0..5 {
        script.execute_move(EASTBOUND_TRAIN, 1);
        script.alter_certificate(|_, certificate| certificate.proofs.clear());
    }
    let report = script.service.check_history();
    assert_eq!((report.violations.len(), report.violation_count), (2, 5));
}

#[test]
fn export_has_one_line_per_block_stream_and_event() {
    let Script { service, .. } = Script::new(false);
    let mut text = Vec::new();
    export_history(&service.record_history(), &service.options, &mut text).unwrap();
    let lines: Vec<serde_json::Value> = (text.split_inclusive(|byte| *byte == b'\n'))
        .map(|line| serde_json::from_slice(line).unwrap())
        .collect();
    let filter_lines = |name| lines.iter().filter(move |line| line["type"] == name);
    let types = [
        "header",
        "block",
        "stream",
        "input",
        "acknowledgement",
        "certificate",
        "end",
    ];
    assert_eq!(
        types.map(|name| filter_lines(name).count()),
        [1, 8, 3, 23, 16, 7, 1]
    );
    let segments = &filter_lines("block").next().unwrap()["segments"];
    assert_eq!(
        segments[0]["exit"],
        filter_lines("block").nth(1).unwrap()["segments"][0]["entry"]
    );
    for line in filter_lines("certificate") {
        let exported: AnswerCertificate = serde_json::from_value(line.clone()).unwrap();
        assert_eq!(exported, service.certify_answer(exported.answer.clone()));
    }
}

#[test]
fn delayed_lift_of_a_reused_identifier_breaks_the_rules() {
    assert_detected(
        Promise::Rules,
        "expected refusal=UnknownRestriction",
        |script| {
            let id = RestrictionId(40);
            let impose = Command::Impose {
                id,
                restriction: Restriction::StopAll,
            };
            let delayed = script.send_command(DISPATCHER + 1, Command::Lift { id });
            for command in [impose.clone(), Command::Lift { id }, impose] {
                let input = script.send_command(DISPATCHER, command);
                script.execute_input(input);
            }
            script.execute_input(delayed);
            script.alter_decision(|reply| {
                *reply = CommandReply::AwaitingConfirmation { expires_at_ms: 1 }
            });
        },
    );
}

#[test]
fn lift_of_an_identifier_that_was_reused_during_its_wait_breaks_the_rules() {
    assert_detected(
        Promise::Rules,
        "expected refusal=UnknownRestriction",
        |script| {
            let id = RestrictionId(40);
            let impose = Command::Impose {
                id,
                restriction: Restriction::StopAll,
            };
            for command in [impose.clone(), Command::Lift { id }, impose] {
                let input = script.send_command(DISPATCHER, command);
                script.execute_input(input);
            }
            script.min_reference_height = script.service.find_height(0);
            let payload = Command::Lift { id }.encode();
            let delayed = script.send_input(DISPATCHER + 1, InputKind::Command, 2, &payload);
            script.execute_input(delayed);
            script.alter_decision(|reply| {
                *reply = CommandReply::AwaitingConfirmation { expires_at_ms: 1 }
            });
        },
    );
}

#[test]
fn limit_above_the_line_speed_is_detected() {
    fn create_script(is_faulty: bool) -> Script {
        let line = vumara_authority::Layout::straight_line(crate::script::BLOCK_COUNT);
        Script::with_layout(
            is_faulty,
            crate::workload::add_line_speeds(&line, &[1], [Some(60), None]),
        )
    }
    for speed_limit_kmh in [None, Some(61)] {
        assert_detected_from(
            create_script,
            Promise::Durability,
            "line_speed_kmh=60",
            |script| {
                script.execute_move(EASTBOUND_TRAIN, 2);
                script.alter_decision(|reply: &mut TrainReply| {
                    reply.authority[1].speed_limit_kmh = speed_limit_kmh;
                });
            },
        );
    }
}
