//! Seeded violations in histories with a configuration change.

use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use vumara_authority::{BlockId, Command, Restriction, RestrictionId, TrainId};
use vumara_change::{Amendment, Link};
use vumara_history::Promise;
use vumara_layout::LayoutChange;
use vumara_protocol::Digest;

#[test]
fn a_retirement_after_the_deadline_does_not_excuse_an_unanswered_report() {
    assert_detected(Promise::Deadline, "exceeds deadline_us", |script| {
        script.send_report(4, CLEAR);
        script.service.now_us += if script.is_faulty { 1_100_000 } else { 100_000 };
        script.execute_move(EASTBOUND_TRAIN, 1);
        script.service.now_us += 2_000_000;
        let difference = LayoutChange {
            retired_blocks: [BlockId(4)].into(),
            ..LayoutChange::default()
        };
        let header = &mut script.service.header;
        let amendment = Amendment {
            cluster_id: header.cluster_id,
            number: 1,
            layout_digest: Digest(header.layout.apply_changes([&difference]).unwrap().digest()),
            device_counts: header.roster.counts(),
            parameters: header.parameters,
            replica: None,
        };
        let link = Link {
            amendment,
            epoch: 0,
            height: script.service.machine.last_batch().height,
            first_tick: 0,
        };
        header.add_change(link, &difference).unwrap();
    });
}

#[test]
fn a_lowered_quota_applies() {
    assert_detected(Promise::Rules, "TooManyRestrictions", |script| {
        script.change_parameters(|it| it.max_restrictions_per_dispatcher = 1);
        for id in [1, 2].map(RestrictionId) {
            let restriction = Restriction::StopAll;
            let input = script.send_command(DISPATCHER, Command::Impose { id, restriction });
            script.execute_input(input);
        }
    });
}

#[test]
fn a_raised_report_age_applies() {
    assert_detected(
        Promise::Freshness,
        "block=1 is said to be unknown",
        |script| {
            script.change_parameters(|it| it.report_max_age_ms = 30_000);
            let input = script.send_report(1, CLEAR);
            script.execute_input(input);
            script.report_for(15);
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
}

#[test]
fn a_lowered_confirmation_window_applies() {
    assert_detected(Promise::Rules, "wrong expiry", |script| {
        script.change_parameters(|it| it.confirmation_window_ms = 30_000);
        let input = script.send_command(DISPATCHER, Command::BeginRemoval { train: TrainId(0) });
        script.execute_input(input);
    });
}

#[test]
fn a_raised_removal_wait_applies() {
    assert_detected(Promise::Rules, "RemovalTooEarly", |script| {
        script.change_parameters(|it| it.removal_wait_ms = 200_000);
        let train = TrainId(0);
        for command in [
            Command::BeginRemoval { train },
            Command::CompleteRemoval { train },
        ] {
            for dispatcher in [DISPATCHER, DISPATCHER + 1] {
                script.min_reference_height = script.service.find_height(0);
                let input = script.send_command(dispatcher, command.clone());
                script.execute_input(input);
            }
            script.report_for(130);
        }
    });
}
