//! Switches and line speeds (rules 31 to 34).

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::SwitchDetection::{Position, Trailed, Undetected};
use vumara_authority::{
    BlockId, Command, CommandRefusal as Refusal, Configuration, Detection, DispatcherId, Recovery,
    Restriction, Serial, SwitchDetection, SwitchPosition, SwitchReply, SwitchReport,
    SwitchReportHeader, TrainId,
};
use vumara_layout::{BlockDetails, LinkDetails, Switch};

use super::{build_junction, close_blocks, lift_restriction, obstruct_by_train};
use crate::fixture::{Fixture, Subject, add_details, build_blocks, build_move};

/// The block whose switch leads from segment 0 to segment 2 in position 0, and to segment 4 in position 1.
pub const JUNCTION: BlockId = BlockId(1);

fn start_without_control(subject: Subject) -> Fixture {
    let create_link = |position_index, line_speeds_kmh| LinkDetails {
        curve_dm: Vec::new(),
        line_speeds_kmh,
        switch_positions: vec![build_position(position_index)],
    };
    let mut fixture = subject.start(add_details(&build_junction(), |block| match block {
        JUNCTION => BlockDetails {
            switches: vec![Switch {
                name: "S1".into(),
                positions: vec!["normal".into(), "reverse".into()],
            }],
            links: vec![
                create_link(0, [None; 2]),
                create_link(1, [Some(60), Some(50)]),
            ],
        },
        _ => BlockDetails::default(),
    }));
    fixture.register(0, &[0]);
    fixture
}

fn start_control(fixture: &mut Fixture) {
    let next = Configuration {
        controls_switches: true,
        ..fixture.configuration.clone()
    };
    assert_eq!(fixture.apply_change(next, &[]), Ok(()));
}

/// Starts with control on, train 0 before the junction, and its switch detected in position 0.
pub fn start_junction(subject: Subject) -> Fixture {
    let mut fixture = start_without_control(subject);
    start_control(&mut fixture);
    assert_eq!(
        report_switch(&mut fixture, Position(0), None),
        SwitchReply::Idle
    );
    fixture
}

/// Returns a position of the junction's switch.
pub fn build_position(position_index: u16) -> SwitchPosition {
    SwitchPosition {
        switch_index: 0,
        position_index,
    }
}

fn build_switch_move(position_index: u16) -> Command {
    Command::MoveSwitch {
        block: JUNCTION,
        switch_index: 0,
        position_index,
    }
}

/// Returns a `ClampSwitch` for the junction's switch.
pub fn build_clamp(position_index: Option<u16>) -> Command {
    Command::ClampSwitch {
        block: JUNCTION,
        switch_index: 0,
        position_index,
    }
}

/// Sends a report of the junction's controller.
#[track_caller]
pub fn report_switch(
    fixture: &mut Fixture,
    detection: SwitchDetection,
    executed_serial: Option<Serial>,
) -> SwitchReply {
    let header = SwitchReportHeader {
        block: JUNCTION,
        timestamp_ms: fixture.time_ms,
        detection_timestamp_ms: fixture.time_ms,
    };
    let report = SwitchReport {
        detections: vec![detection],
        executed_serial,
    };
    fixture.send_switch_report(&header, &report)
}

/// Reports `detection`, expects a command for `position_indexes`, and returns its serial.
#[track_caller]
fn expect_command(
    fixture: &mut Fixture,
    detection: SwitchDetection,
    position_indexes: &[u16],
) -> Option<Serial> {
    let reply = report_switch(fixture, detection, None);
    let SwitchReply::Execute(command) = reply else {
        panic!("expected a command, got reply={reply:?}");
    };
    let expected = Vec::from_iter(position_indexes.iter().map(|&it| build_position(it)));
    assert_eq!(command.positions, expected);
    Some(command.serial)
}

/// Expects train 0 to be granted `segment` of the junction, and returns whether it must stop before it.
#[track_caller]
fn is_stopped_before(fixture: &mut Fixture, segment: u32) -> bool {
    fixture.expect_grant(0, &[0, segment]).authority[1].is_stopped
}

/// Expects train 0 to keep segment 4 of the junction, with a stop and a recall.
#[track_caller]
fn expect_recall(fixture: &mut Fixture) {
    let end = obstruct_by_train(JUNCTION.0, TrainId::RECALL.0);
    assert!(fixture.expect_move(0, &[0, 4], 2, end).authority[1].is_stopped);
}

/// Releases the junction, and reports it clear afterwards.
pub fn release_junction(fixture: &mut Fixture) {
    fixture.expect_grant(0, &[0]);
    fixture.advance_time(1);
    fixture.report([1], Clear);
}

/// Rule 9: a reply has the lowest of the line speed and the restrictions, also without control.
pub fn reply_has_the_line_speed(subject: Subject) {
    let mut fixture = start_without_control(subject);
    for (id, speed_kmh, expected_kmh) in [(1, 70, 60), (2, 55, 55)] {
        let blocks = build_blocks([1]);
        fixture.impose_restriction(id, Restriction::SpeedLimit { blocks, speed_kmh });
        let held = fixture.expect_grant(0, &[0, 4]).authority[1];
        assert_eq!(
            (held.speed_limit_kmh, held.is_stopped),
            (Some(expected_kmh), false)
        );
    }
    let reversed = fixture.expect_grant(0, &[5, 1]);
    assert_eq!(reversed.authority[0].speed_limit_kmh, Some(50));
    fixture.expect_command_refusal(0, &build_clamp(Some(0)), Refusal::NoSwitchControl);
}

/// Rules 31 to 33: a grant moves the switch, and only a report of that command proves it.
pub fn train_is_permitted_once_its_switch_is_proven(subject: Subject) {
    let mut fixture = start_junction(subject);
    assert!(!is_stopped_before(&mut fixture, 2));
    release_junction(&mut fixture);
    assert!(is_stopped_before(&mut fixture, 4));
    let serial = expect_command(&mut fixture, Position(0), &[1]);
    assert_eq!(expect_command(&mut fixture, Position(1), &[1]), serial);
    assert!(is_stopped_before(&mut fixture, 4));
    assert_eq!(
        report_switch(&mut fixture, Position(1), serial),
        SwitchReply::Idle
    );
    assert!(!is_stopped_before(&mut fixture, 4));
    // The train may be moving, so no fault and no restart of the controller moves the switch again.
    for detection in [Undetected, Trailed, Position(0)] {
        assert_eq!(
            report_switch(&mut fixture, detection, None),
            SwitchReply::Idle
        );
        match detection {
            Position(_) => expect_recall(&mut fixture),
            _ => assert!(is_stopped_before(&mut fixture, 4)),
        }
    }
    report_switch(&mut fixture, Position(1), None);
    assert!(!is_stopped_before(&mut fixture, 4));
    assert_eq!(
        report_switch(&mut fixture, Position(2), None),
        SwitchReply::Mismatch
    );
    assert!(is_stopped_before(&mut fixture, 4));
}

/// Rule 32: a switch that still lies right is not proven while an earlier command may move it.
pub fn command_in_transit_prevents_a_proof(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.expect_grant(0, &[0, 4]);
    let first_serial = expect_command(&mut fixture, Position(0), &[1]);
    release_junction(&mut fixture);
    assert!(is_stopped_before(&mut fixture, 2));
    report_switch(&mut fixture, Position(0), first_serial);
    assert!(is_stopped_before(&mut fixture, 2));
    let second_serial = expect_command(&mut fixture, Position(0), &[0]);
    assert!(second_serial > first_serial);
    report_switch(&mut fixture, Position(0), second_serial);
    assert!(!is_stopped_before(&mut fixture, 2));
}

/// Rule 31: no answer moves a switch unless its block is vacant.
pub fn command_waits_for_a_vacant_block(subject: Subject) {
    let mut fixture = start_junction(subject);
    let expect_deferral = |fixture: &mut Fixture, detection| {
        assert_eq!(
            report_switch(fixture, detection, None),
            SwitchReply::Deferred
        );
    };
    fixture.expect_grant(0, &[0, 2]);
    let holder = TrainId(0);
    fixture.expect_command_refusal(0, &build_switch_move(1), Refusal::BlockHeld { holder });
    fixture.expect_command_refusal(0, &build_switch_move(2), Refusal::UnknownSwitch);
    fixture.expect_grant(0, &[0]);
    fixture.confirm_command(&build_switch_move(1));
    expect_deferral(&mut fixture, Position(0));
    fixture.advance_time(1);
    for state in [Occupied, Disturbed] {
        fixture.report([1], state);
        expect_deferral(&mut fixture, Position(0));
    }
    fixture.report([1], Clear);
    expect_deferral(&mut fixture, Trailed);
    let serial = expect_command(&mut fixture, Position(0), &[1]);
    report_switch(&mut fixture, Position(1), serial);
    fixture.expect_grant(0, &[0, 4]);
    fixture.open_session(0);
    release_junction(&mut fixture);
    report_switch(&mut fixture, Position(0), None);
    fixture.expect_grant(0, &[0, 4]);
    expect_deferral(&mut fixture, Position(0));
}

/// Rule 32: a registration moves nothing, and is proven once earlier movements have ended.
pub fn registration_cancels_a_movement(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.confirm_command(&build_switch_move(1));
    fixture.register(1, &[2]);
    assert!(fixture.expect_grant(1, &[2]).authority[0].is_stopped);
    let serial = expect_command(&mut fixture, Position(0), &[]);
    report_switch(&mut fixture, Position(0), serial);
    assert!(!fixture.expect_grant(1, &[2]).authority[0].is_stopped);
}

/// Rule 33: a proof expires like a `Clear`, and one that is too old only for the request is unconfirmed.
pub fn old_proof_is_unconfirmed(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.expect_grant(0, &[0, 2]);
    fixture.advance_time(6_000);
    for (state, lead_ms, expected) in [
        (Clear, 0, (Detection::Clear, false, 0)),
        (Clear, 1, (Detection::Unknown, false, 0b10)),
        (Occupied, 1, (Detection::Occupied, true, 0b10)),
    ] {
        fixture.report([1], state);
        let reply = fixture.send_request_at(0, fixture.time_ms + lead_ms, &build_move(&[0, 2]));
        let held = reply.authority[1];
        assert_eq!(
            (held.detection, held.is_stopped, reply.unconfirmed_mask),
            expected
        );
    }
    fixture.advance_time(1);
    fixture.report([1], Clear);
    assert!(is_stopped_before(&mut fixture, 2));
}

/// Rule 34: trains pass a clamped switch slowly and in its position.
pub fn clamp_replaces_the_detection(subject: Subject) {
    let mut fixture = start_junction(subject);
    report_switch(&mut fixture, Undetected, None);
    assert!(is_stopped_before(&mut fixture, 4));
    fixture.confirm_command(&build_clamp(Some(1)));
    expect_command(&mut fixture, Undetected, &[]);
    let held = fixture.expect_grant(0, &[0, 4]).authority[1];
    assert_eq!((held.is_stopped, held.speed_limit_kmh), (false, Some(20)));
    release_junction(&mut fixture);
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_train(1, TrainId::CLAMP.0));
    fixture.expect_command_refusal(0, &build_switch_move(0), Refusal::SwitchClamped);
    fixture.confirm_command(&build_clamp(None));
    assert!(is_stopped_before(&mut fixture, 2));
    expect_command(&mut fixture, Position(0), &[0]);
}

/// Rule 31: a report that contradicts a clamp stops trains also after it has expired.
pub fn contradicted_clamp_is_deleted(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.confirm_command(&build_clamp(Some(1)));
    assert!(is_stopped_before(&mut fixture, 4));
    for detection in [Position(1), Trailed, Undetected] {
        report_switch(&mut fixture, detection, None);
        assert!(!is_stopped_before(&mut fixture, 4));
    }
    report_switch(&mut fixture, Position(0), None);
    expect_recall(&mut fixture);
    fixture.advance_time(6_001);
    fixture.report([1], Clear);
    assert!(is_stopped_before(&mut fixture, 4));
}

/// Rule 34: a delayed confirmation cannot restore a clamp that has been removed.
pub fn clamp_deletes_the_proposals_for_its_switch(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.send_command(0, &build_clamp(Some(0)));
    fixture.send_command(0, &build_switch_move(1));
    fixture.confirm_command(&build_clamp(None));
    let proposals = fixture.export_snapshot().proposals;
    let commands = Vec::from_iter(proposals.into_iter().map(|it| it.command));
    assert_eq!(commands, [build_switch_move(1)]);
}

/// Rule 32: the command of a grant moves nothing once the block is released.
pub fn release_cancels_a_movement(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.expect_grant(0, &[0, 4]);
    let serial = expect_command(&mut fixture, Position(0), &[1]);
    release_junction(&mut fixture);
    assert_eq!(expect_command(&mut fixture, Position(0), &[]), serial);
}

/// Rule 31: a switch that lies right is proven in an occupied block, without a movement.
pub fn deferred_command_ends_if_its_positions_are_shown(subject: Subject) {
    let mut fixture = start_junction(subject);
    report_switch(&mut fixture, Undetected, None);
    assert!(is_stopped_before(&mut fixture, 4));
    fixture.report([1], Occupied);
    let reply = report_switch(&mut fixture, Position(0), None);
    assert_eq!(reply, SwitchReply::Deferred);
    let serial = expect_command(&mut fixture, Position(1), &[]);
    assert!(is_stopped_before(&mut fixture, 4));
    report_switch(&mut fixture, Position(1), serial);
    assert!(!is_stopped_before(&mut fixture, 4));
}

/// Rule 14: a controller confirms nothing, so the only dispatcher lifts any restriction alone.
pub fn controller_is_no_second_dispatcher(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.impose_restriction(0, Restriction::StopAll);
    let next = Configuration {
        guest_dispatchers: vec![DispatcherId(0)],
        controllers: [(DispatcherId(2), JUNCTION)].into_iter().collect(),
        ..fixture.configuration.clone()
    };
    assert_eq!(fixture.apply_change(next, &[]), Ok(()));
    fixture.expect_applied(1, &lift_restriction(0));
}

/// Rule 31: an earlier epoch may still permit a train on sight, until dispatchers lift the recovery's stop.
pub fn stop_of_a_recovery_defers_switch_commands(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.impose_restriction(0, Restriction::StopAll);
    fixture.confirm_command(&build_switch_move(1));
    expect_command(&mut fixture, Position(0), &[1]);
    fixture.apply_recovery(Recovery {
        epoch: 1,
        may_have_lost_answers: true,
        fence_duration_ms: 0,
    });
    for _ in 0..2 {
        fixture.advance_time(1);
        fixture.report([1], Clear);
    }
    let reply = report_switch(&mut fixture, Position(0), None);
    assert_eq!(reply, SwitchReply::Deferred);
    fixture.confirm_command(&lift_restriction(u32::MAX));
    expect_command(&mut fixture, Position(0), &[1]);
}

/// Rule 27: control begins without a movement under a train that is permitted.
pub fn control_begins_without_a_movement(subject: Subject) {
    for (position_index, is_stopped) in [(0, true), (1, false)] {
        let mut fixture = start_without_control(subject);
        report_switch(&mut fixture, Position(position_index), None);
        assert!(!is_stopped_before(&mut fixture, 4));
        start_control(&mut fixture);
        match is_stopped {
            true => expect_recall(&mut fixture),
            false => assert!(!is_stopped_before(&mut fixture, 4)),
        }
        let reply = report_switch(&mut fixture, Position(position_index), None);
        assert_eq!(reply, SwitchReply::Idle);
    }
}

/// Rule 28: a recovery forgets observations and doubtful clamps, and renumbers a pending command.
pub fn recovery_renumbers_switch_commands(subject: Subject) {
    for may_have_lost_answers in [false, true] {
        let mut fixture = start_junction(subject);
        fixture.confirm_command(&build_switch_move(1));
        fixture.confirm_command(&build_clamp(Some(1)));
        fixture.apply_recovery(Recovery {
            epoch: 1,
            may_have_lost_answers,
            fence_duration_ms: 0,
        });
        fixture.advance_time(1);
        fixture.confirm_command(&lift_restriction(u32::MAX));
        let record = &fixture.export_snapshot().switches[0];
        assert_eq!(record.observation, None);
        assert_eq!(record.clamps.is_empty(), may_have_lost_answers);
        let expected = Serial {
            epoch: 1,
            number: 1,
        };
        assert_eq!(
            expect_command(&mut fixture, Undetected, &[]),
            Some(expected)
        );
    }
}

/// Rule 33: the train may keep its earlier permission, unless anything else stops it.
pub fn old_proof_of_an_occupied_block_is_an_unconfirmed_stop(subject: Subject) {
    let mut fixture = start_junction(subject);
    assert!(!is_stopped_before(&mut fixture, 2));
    let expect_stop = |fixture: &mut Fixture, expected_mask| {
        let reply = fixture.send_request_at(0, u64::MAX, &build_move(&[2]));
        assert_eq!(
            (reply.authority[0].is_stopped, reply.unconfirmed_mask),
            (true, expected_mask)
        );
    };
    fixture.report([1], Disturbed);
    expect_stop(&mut fixture, 0);
    fixture.report([1], Occupied);
    expect_stop(&mut fixture, 1);
    let blocks = build_blocks([1]);
    fixture.impose_restriction(1, Restriction::StopBlocks { blocks });
    expect_stop(&mut fixture, 0);
    fixture.expect_applied(0, &lift_restriction(1));
    report_switch(&mut fixture, Undetected, None);
    expect_stop(&mut fixture, 0);
}

/// Rule 32: staff may have cranked the switch in an outage, in which no observation expires.
pub fn old_observation_suppresses_no_command(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.advance_time(1);
    fixture.report([1], Clear);
    let reply = fixture.send_request_at(0, fixture.time_ms + 6_000, &build_move(&[0, 2]));
    assert!(reply.authority[1].is_stopped);
    expect_command(&mut fixture, Position(1), &[0]);
}

/// Rule 23: no earlier process can have been permitted over the switch.
pub fn block_that_awaits_its_command_is_not_withheld(subject: Subject) {
    let mut fixture = start_junction(subject);
    assert!(is_stopped_before(&mut fixture, 4));
    fixture.open_session(0);
    assert_eq!(fixture.export_snapshot().withholdings.len(), 1);
    let serial = expect_command(&mut fixture, Position(0), &[1]);
    report_switch(&mut fixture, Position(1), serial);
    fixture.open_session(0);
    assert_eq!(fixture.export_snapshot().withholdings.len(), 2);
}

/// Rule 34.
pub fn second_move_keeps_the_deferred_one(subject: Subject) {
    let create_switch = |name: &str| Switch {
        name: name.into(),
        positions: vec!["normal".into(), "reverse".into()],
    };
    let layout = add_details(&vumara_authority::Layout::straight_line(2), |_| {
        BlockDetails {
            switches: vec![create_switch("S1"), create_switch("S2")],
            links: vec![LinkDetails::default()],
        }
    });
    let mut fixture = subject.start(layout);
    start_control(&mut fixture);
    for (switch_index, position_index) in [(1, 0), (0, 1), (1, 1)] {
        fixture.confirm_command(&Command::MoveSwitch {
            block: JUNCTION,
            switch_index,
            position_index,
        });
    }
    let expected = [0, 1].map(|switch_index| SwitchPosition {
        switch_index,
        position_index: 1,
    });
    let command = fixture.export_snapshot().switches.remove(0).command;
    assert_eq!(command.map(|it| it.positions), Some(expected.to_vec()));
}

/// Rule 32: staff may enter a closure that is in force. A holder's command stays.
pub fn closure_cancels_a_deferred_move(subject: Subject) {
    let mut fixture = start_junction(subject);
    fixture.confirm_command(&build_switch_move(1));
    assert!(fixture.impose_restriction(1, close_blocks([1])).is_in_force);
    expect_command(&mut fixture, Position(0), &[]);
    fixture.expect_applied(0, &lift_restriction(1));
    assert!(is_stopped_before(&mut fixture, 4));
    fixture.impose_restriction(1, close_blocks([1]));
    assert_eq!(
        report_switch(&mut fixture, Trailed, None),
        SwitchReply::Deferred
    );
    expect_command(&mut fixture, Position(0), &[1]);
}

/// Rule 31: neither a controller that returns, a switch that is reset nor a repaired sensor moves it.
pub fn move_in_a_closure_is_never_deferred_for_a_repair(subject: Subject) {
    for (silence_ms, state, detection, position_indexes) in [
        (6_000, Clear, Position(0), &[1][..]),
        (6_001, Clear, Position(0), &[]),
        (0, Clear, Trailed, &[]),
        (0, Disturbed, Position(0), &[]),
    ] {
        let mut fixture = start_junction(subject);
        fixture.impose_restriction(1, close_blocks([1]));
        fixture.confirm_command(&build_switch_move(1));
        fixture.advance_time(silence_ms);
        fixture.report([1], state);
        expect_command(&mut fixture, detection, position_indexes);
        fixture.report([1], Clear);
        expect_command(&mut fixture, Position(0), position_indexes);
    }
}

/// Rules 26 and 32: after a jam or the deletion of a clamp, only a release allows another command.
pub fn recall_and_new_grant_command_a_held_switch(subject: Subject) {
    for has_clamp in [false, true] {
        let mut fixture = start_junction(subject);
        if has_clamp {
            fixture.confirm_command(&build_clamp(Some(1)));
            fixture.expect_grant(0, &[0, 4]);
            fixture.confirm_command(&build_clamp(None));
        } else {
            fixture.expect_grant(0, &[0, 4]);
            let serial = expect_command(&mut fixture, Position(0), &[1]);
            report_switch(&mut fixture, Undetected, serial);
        }
        assert_eq!(
            report_switch(&mut fixture, Undetected, None),
            SwitchReply::Idle
        );
        assert!(is_stopped_before(&mut fixture, 4));

        let train = TrainId(0);
        let order = Command::Yield {
            train,
            block: JUNCTION,
            leader: None,
        };
        fixture.expect_applied(0, &order);
        fixture.expect_move(0, &[0, 4], 2, obstruct_by_train(1, u32::MAX));
        release_junction(&mut fixture);
        fixture.expect_applied(0, &Command::WithdrawYield { train });
        assert!(is_stopped_before(&mut fixture, 4));
        let serial = expect_command(&mut fixture, Undetected, &[1]);
        report_switch(&mut fixture, Position(1), serial);
        assert!(!is_stopped_before(&mut fixture, 4));
    }
}

/// Rule 31: a recovery's stop, a missing report since a release and an old report cancel it too.
pub fn move_in_a_closure_waits_for_no_lift_or_report(subject: Subject) {
    for (has_recovery, has_release, lead_ms) in
        [(true, false, 0), (false, true, 0), (false, false, 6_001)]
    {
        let mut fixture = start_junction(subject);
        if has_recovery {
            fixture.apply_recovery(Recovery {
                epoch: 1,
                may_have_lost_answers: true,
                fence_duration_ms: 0,
            });
            for _ in 0..2 {
                fixture.advance_time(1_000);
                fixture.report([1], Clear);
            }
            report_switch(&mut fixture, Position(0), None);
        } else if has_release {
            fixture.expect_grant(0, &[0, 2]);
            fixture.expect_grant(0, &[0]);
        }
        fixture.impose_restriction(1, close_blocks([1]));
        fixture.confirm_command(&build_switch_move(1));
        let header = SwitchReportHeader {
            block: JUNCTION,
            timestamp_ms: fixture.time_ms,
            detection_timestamp_ms: fixture.time_ms + lead_ms,
        };
        let report = SwitchReport {
            detections: vec![Position(0)],
            executed_serial: None,
        };
        let reply = fixture.send_switch_report(&header, &report);
        assert!(
            matches!(&reply, SwitchReply::Execute(command) if command.positions.is_empty()),
            "reply={reply:?}"
        );
        fixture.advance_time(1);
        fixture.report([1], Clear);
        expect_command(&mut fixture, Position(0), &[]);
    }
}

/// Rule 32: a held block whose switch lies wrong without a command is recalled, and then commanded.
pub fn misaligned_block_is_recalled_and_then_commanded(subject: Subject) {
    let causes: [fn(Subject) -> Fixture; 3] = [
        |subject| {
            let mut fixture = start_junction(subject);
            fixture.confirm_command(&build_clamp(Some(1)));
            fixture.expect_grant(0, &[0, 4]);
            fixture.confirm_command(&build_clamp(None));
            fixture
        },
        |subject| {
            let mut fixture = start_junction(subject);
            fixture.expect_grant(0, &[0, 4]);
            let serial = expect_command(&mut fixture, Position(0), &[1]);
            report_switch(&mut fixture, Undetected, serial);
            fixture
        },
        |subject| {
            let mut fixture = start_without_control(subject);
            fixture.expect_grant(0, &[0, 4]);
            start_control(&mut fixture);
            fixture
        },
    ];
    for start_fixture in causes {
        let mut fixture = start_fixture(subject);
        report_switch(&mut fixture, Undetected, None);
        assert!(is_stopped_before(&mut fixture, 4));
        let reply = report_switch(&mut fixture, Position(0), None);
        assert_eq!(reply, SwitchReply::Idle);
        fixture.report([1], Occupied);
        assert!(is_stopped_before(&mut fixture, 4));
        fixture.report([1], Clear);
        expect_recall(&mut fixture);
        release_junction(&mut fixture);
        assert!(is_stopped_before(&mut fixture, 4));
        let serial = expect_command(&mut fixture, Position(0), &[1]);
        assert!(is_stopped_before(&mut fixture, 4));
        report_switch(&mut fixture, Position(1), serial);
        assert!(!is_stopped_before(&mut fixture, 4));
    }
}
