//! Seeded violations in histories that span a recovery.

use crate::degraded_working::build_closure;
use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use crate::service::OtherEpoch;
use vumara_authority::{
    BlockId, Command, CommandReply, Parameters, Recovery, RestrictionId, TrainId, TrainReply,
};
use vumara_execution::StateMachine;
use vumara_history::Promise;

const HOLD: RestrictionId = RestrictionId(u32::MAX);
const FENCE_S: u32 = 130;

impl Script {
    fn recover_from(&mut self, kept: StateMachine, may_have_lost_answers: bool) -> OtherEpoch {
        let duration_ms = Recovery::compute_fence_duration_ms(&Parameters::default());
        (self.service).recover(kept, may_have_lost_answers, duration_ms)
    }

    pub fn recover_all(&mut self) -> OtherEpoch {
        self.recover_from(self.service.clone_machine(), true)
    }

    fn report_line(&mut self) {
        (1..7).for_each(|block| self.execute_report(block, CLEAR));
    }

    fn lift_hold_and_wait(&mut self, duration_s: u32) {
        self.report_line();
        self.execute_report(0, OCCUPIED);
        self.confirm_command(&Command::Lift { id: HOLD });
        self.report_for(duration_s);
        self.report_line();
    }
}

#[test]
fn answer_that_is_lost_without_a_warning_breaks_durability() {
    assert_detected(Promise::Durability, "was to lose no answer", |script| {
        let kept = script.service.clone_machine();
        script.execute_move(EASTBOUND_TRAIN, 3);
        script.recover_from(kept, !script.is_faulty);
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}

#[test]
fn kept_grant_that_the_genesis_lacks_breaks_durability() {
    assert_detected(Promise::Durability, "block=1, granted by", |script| {
        let input = script.send_move(EASTBOUND_TRAIN, 3);
        script.execute_and_forget(input);
        script.recover_all();
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}

#[test]
fn kept_closure_that_the_genesis_lacks_breaks_durability() {
    assert_detected(Promise::Durability, "restriction=7", |script| {
        script.execute_and_forget_command(&build_closure(7, 1));
        script.recover_all();
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}

#[test]
fn reply_without_the_hold_breaks_durability() {
    assert_detected(Promise::Durability, "restriction=4294967295", |script| {
        script.recover_all();
        script.execute_move(EASTBOUND_TRAIN, 1);
        script.alter_decision(|reply: &mut TrainReply| reply.stop_order = None);
        script.service.options.recoveries[0].unrecorded_lift_us = Some(script.service.now_us + 1);
        script.execute_report(1, CLEAR);
        let recorded_count = script.service.entries.len();
        script.confirm_command(&Command::Lift { id: HOLD });
        script.service.entries.truncate(recorded_count);
        script.execute_move(EASTBOUND_TRAIN, 1);
    });
}

#[test]
fn grant_of_a_fenced_block_breaks_exclusion() {
    assert_detected(Promise::Exclusion, "sensor's first report", |script| {
        let duration_ms = if script.is_faulty { 100_000 } else { 130_000 };
        (script.service).recover(script.service.clone_machine(), false, duration_ms);
        script.lift_hold_and_wait(FENCE_S - 5);
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}

#[test]
fn fence_that_does_not_end_breaks_freshness() {
    assert_detected(Promise::Freshness, "said to be unknown", |script| {
        let duration_ms = if script.is_faulty { 1_000_000 } else { 130_000 };
        (script.service).recover(script.service.clone_machine(), false, duration_ms);
        script.lift_hold_and_wait(4 * FENCE_S + 30);
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}

#[test]
fn block_that_a_cut_off_epoch_also_permits_breaks_exclusion() {
    assert_detected(Promise::Exclusion, "while epoch=2 permits", |script| {
        let mut other = script.recover_all();
        script.lift_hold_and_wait(FENCE_S + 40);
        script.service.swap_epoch(&mut other);
        script.report_for(12);
        // A sensor must never return to an earlier epoch.
        if script.is_faulty {
            script.report_line();
        }
        script.execute_move(WESTBOUND_TRAIN, 5);
        script.service.swap_epoch(&mut other);
        script.report_line();
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.report_for(1);
    });
}

#[test]
fn answer_of_the_old_epoch_is_no_certificate_after_the_adoption() {
    assert_detected(Promise::Certificate, "is invalid", |script| {
        script.recover_all();
        script.service.epoch -= u32::from(script.is_faulty);
        script.execute_move(EASTBOUND_TRAIN, 1);
    });
}

#[test]
fn permit_that_survives_lost_answers_breaks_the_rules() {
    assert_detected(Promise::Rules, "contradicts the permit", |script| {
        let (train, blocks) = (TrainId(0), vec![BlockId(1)]);
        script.execute_report(1, 2);
        script.confirm_command(&Command::PermitOnSight { train, blocks });
        script.recover_from(script.service.clone_machine(), !script.is_faulty);
        script.service.options.recoveries[0].may_have_lost_answers = true;
        script.lift_hold_and_wait(0);
        script.execute_report(1, 2);
        script.execute_move(EASTBOUND_TRAIN, 2);
    });
}

#[test]
fn confirmation_without_a_request_since_the_recovery_breaks_durability() {
    for has_request in [false, true] {
        assert_detected(Promise::Durability, "is_confirmed contradicts", |script| {
            script.recover_all();
            if has_request {
                script.execute_move(EASTBOUND_TRAIN, 1);
            }
            script.execute_command(DISPATCHER, &Command::ShowTrainHolding { train: TrainId(0) });
            script.alter_decision(|reply| {
                if let CommandReply::TrainHolding { is_confirmed, .. } = reply {
                    *is_confirmed = !has_request;
                }
            });
        });
    }
}

#[test]
fn second_recovery_may_discard_the_first() {
    assert_detected(Promise::Order, "begins after", |script| {
        let kept = script.service.clone_machine();
        script.execute_move(EASTBOUND_TRAIN, 3);
        script.recover_all();
        script.lift_hold_and_wait(1);
        script.recover_from(kept, true);
        script.service.options.recoveries[1].last_kept_height += u64::from(script.is_faulty);
        script.execute_move(EASTBOUND_TRAIN, 3);
    });
}
