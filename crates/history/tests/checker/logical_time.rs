//! Batches that share a logical time, because repeated restarts have delayed a step.

use crate::script::{CLEAR, EASTBOUND_TRAIN, OCCUPIED, Script};
use crate::seeded_violations::assert_detected;
use vumara_authority::{AuthorityEnd, Encoding, Obstacle, Outcome, TrainReply};
use vumara_history::Promise;
use vumara_protocol::DeviceId;

/// No further step happens. Only the correct service has an outage that explains it.
pub fn stop_logical_time(script: &mut Script) {
    let service = &mut script.service;
    service.aging_interval_us = u64::MAX / 2;
    if !script.is_faulty {
        let outage = service.now_us..u64::MAX;
        service.options.excluded_intervals.push(outage);
    }
}

/// Executes 1,000 batches in 3 s without a step.
fn exhaust_step(script: &mut Script) {
    stop_logical_time(script);
    for index in 0..1_000 {
        script.service.now_us += 2_500;
        script.service.execute_batch(Vec::new());
        if index % 20 == 0 {
            let input = script.send_report(0, OCCUPIED);
            script.execute_input(input);
        }
    }
}

/// Reports block 1 as clear, and returns its obstacle for the eastbound train.
fn request_cleared_block(script: &mut Script) -> Obstacle {
    let input = script.send_report(1, CLEAR);
    script.execute_input(input);
    script.execute_move(EASTBOUND_TRAIN, 2);
    let answer = (script.service.machine).get_last_answer(DeviceId(EASTBOUND_TRAIN));
    match TrainReply::decode(&answer.unwrap().decision)
        .unwrap()
        .outcome
    {
        Outcome::Accepted(AuthorityEnd::Obstructed { obstacle, .. }) => obstacle,
        outcome => panic!("outcome={outcome:?}"),
    }
}

#[test]
fn clear_with_the_time_of_the_release_needs_a_delayed_step() {
    assert_detected(Promise::Justification, "dated after a release", |script| {
        script.execute_move(EASTBOUND_TRAIN, 2);
        exhaust_step(script);
        script.execute_move(EASTBOUND_TRAIN, 1);
        assert_eq!(request_cleared_block(script), Obstacle::AwaitingClear);
    });
}

#[test]
fn clear_with_the_time_of_the_request_s_height_needs_a_delayed_step() {
    assert_detected(
        Promise::Freshness,
        "block=1 is said to be unknown",
        |script| {
            exhaust_step(script);
            script.min_reference_height = script.service.find_height(0);
            assert_eq!(request_cleared_block(script), Obstacle::Unknown);
        },
    );
}
