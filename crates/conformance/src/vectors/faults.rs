//! Faults that railways have had, and schedules that break simpler rules.

use vumara_authority::SensorState::{Clear, Occupied};
use vumara_authority::{CommandRefusal, CommandReply, Detection, Outcome, RequestRefusal};

use super::*;
use crate::fixture::{START_MS, assert_reply, build_move, build_registration};

/// Cambrian line, 2017: a restart lost speed restrictions while the display still showed them.
pub fn cambrian_restart_keeps_restrictions(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.impose_restriction(1, limit_speed([1], 30));
    fixture.impose_restriction(2, close_blocks([2]));
    fixture.impose_restriction(3, Restriction::StopAll);
    let listing = Command::ListRestrictions {
        first_id: RestrictionId(0),
    };
    let displayed = fixture.send_command(1, &listing);
    fixture.restart();
    assert_eq!(fixture.send_command(1, &listing), displayed);
    let reply = fixture.expect_move(0, &[0, 2, 4], 2, obstruct_by_closure(2, 2));
    assert_eq!(
        (reply.authority[1].speed_limit_kmh, reply.stop_order),
        (Some(30), Some(RestrictionId(3)))
    );
}

/// Hong Kong MTR, 2019: a standby controller lacked the conflict data of a crossover.
pub fn hong_kong_failover_keeps_crossing_conflicts(subject: Subject) {
    let mut fixture = subject.start(build_junction());
    fixture.register(0, &[14]);
    fixture.register(1, &[20]);
    fixture.expect_grant(0, &[14, 16]);
    fixture.restart();
    fixture.expect_move(1, &[20, 18], 1, obstruct_by_train(6, 0));
}

/// WMATA, 2009: a track circuit reported clear under a stopped train.
pub fn wmata_false_clear_under_a_train_frees_nothing(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[4]);
    for _ in 0..100 {
        fixture.advance_time(2000);
        fixture.report([1, 2], Clear);
        fixture.expect_move(0, &[0, 2, 4], 2, obstruct_by_train(2, 1));
    }
}

/// Sellheim, 2020: a driver released a block that the rear wagons still occupied.
pub fn sellheim_release_of_an_occupied_block_frees_nothing(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[2, 4]);
    fixture.expect_grant(1, &[4]);
    fixture.run_seconds(600);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Occupied));
    fixture.expect_command_refusal(
        0,
        &permit_on_sight(0, [1]),
        CommandRefusal::BlockNotUnknown { block: BlockId(1) },
    );
    fixture.report([1], Clear);
    fixture.expect_grant(0, &[0, 2]);
}

/// SUMO issue 7534: two conflicting signals cleared in one step.
pub fn sumo_conflicting_requests_in_one_batch_get_one_grant(subject: Subject) {
    let paths = [[6, 10], [8, 12]];
    for (first, second) in [(0, 1), (1, 0)] {
        let mut fixture = subject.start(build_junction());
        fixture.register(0, &[6]);
        fixture.register(1, &[8]);
        fixture.advance_time(1);
        fixture.expect_grant(first, &paths[first as usize]);
        fixture.expect_move(
            second,
            &paths[second as usize],
            1,
            obstruct_by_train(4, first),
        );
    }
}

/// After a 10-minute stall, old clock readings keep the batch time 10 minutes behind.
pub fn stalled_batch_time_does_not_make_an_old_clear_fresh(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.advance_time(1);
    let reply = fixture.send_request_at(0, START_MS + 600_000, &build_move(&[0, 2]));
    assert_reply(
        &reply,
        Outcome::Accepted(obstruct(1, Obstacle::Unknown)),
        &[0],
    );
}

/// A stopped train that keeps asking gets no renewal, so its permission lapses before its blocks
/// are released.
pub fn train_under_removal_gets_no_renewal(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.confirm_command(&BEGIN_REMOVAL);
    for _ in 0..120 {
        let reply = fixture.send_request(0, &build_move(&[0]));
        assert_reply(&reply, Outcome::Refused(RequestRefusal::TrainRemoved), &[0]);
        fixture.advance_time(1000);
    }
    fixture.expect_request_refusal(0, &build_move(&[]), RequestRefusal::TrainRemoved);
    fixture.confirm_command(&COMPLETE_REMOVAL);
}

/// A restarted train learns its authority, and a release from before the restart executes later.
/// Sessions fence that release. If it did execute, the train's next request would expose the loss.
pub fn authority_from_before_a_release_cannot_be_renewed(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    assert_reply(&fixture.open_session(0), Outcome::Described, &[0, 2, 4]);
    fixture.expect_grant(0, &[2]);
    fixture.expect_request_refusal(
        0,
        &build_move(&[0, 2, 4]),
        RequestRefusal::FirstBlockNotHeld,
    );
    fixture.expect_move(0, &[2, 4], 1, obstruct(2, Obstacle::AwaitingClear));
}

/// A removed train restarts. Neither its session opening nor a registration is accepted.
pub fn session_opening_does_not_renew_a_removed_train(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.confirm_command(&BEGIN_REMOVAL);
    let reply = fixture.open_session(0);
    assert_reply(&reply, Outcome::Described, &[0]);
    assert!(reply.is_removed);
    fixture.run_seconds(120);
    fixture.confirm_command(&COMPLETE_REMOVAL);
    let reply = fixture.open_session(0);
    assert_reply(&reply, Outcome::Described, &[]);
    assert!(reply.is_removed);
    fixture.expect_request_refusal(0, &build_registration(&[0]), RequestRefusal::TrainRemoved);
}

/// A jump of the batch time counts for 1 s, and even a wait that fast batches exhaust releases
/// nothing without two dispatchers' confirmation.
pub fn fast_batch_time_does_not_complete_a_removal(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.advance_time(86_400_000);
    let reply = fixture.send_command_at(0, u64::MAX, &COMPLETE_REMOVAL);
    assert_eq!(
        reply,
        CommandReply::Refused(CommandRefusal::RemovalTooEarly {
            remaining_wait_ms: 119_000
        })
    );
    fixture.run_seconds(1000);
    fixture.expect_proposal(0, &COMPLETE_REMOVAL);
    fixture.report([0, 1], Occupied);
    fixture.register(1, &[3]);
    fixture.expect_move(1, &[3, 1], 1, obstruct_by_train(0, 0));
}

/// A sensor sends a clear dated in the future and dies. The block never becomes clear later.
pub fn future_clear_from_a_dead_sensor_never_matures(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2, 4]);
    fixture.report_at([1], Clear, START_MS + 1000);
    fixture.report_at([2], Clear, START_MS + 6001);
    fixture.advance_time(6001);
    let reply = fixture.open_session(0);
    assert_eq!(
        [reply.authority[1].detection, reply.authority[2].detection],
        [Detection::Unknown; 2]
    );
}
