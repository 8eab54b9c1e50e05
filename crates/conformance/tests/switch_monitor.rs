//! The safety monitor vetoes each unsafe switch command and permission, also after a restore.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::SwitchDetection::{Position, Undetected};
use vumara_authority::*;
use vumara_conformance::fixture::{Fixture, Subject, build_move};
use vumara_conformance::model;
use vumara_conformance::vectors::{
    JUNCTION, build_clamp, build_position, release_junction, report_switch, start_junction,
};

const SUBJECT: Subject = Subject {
    restore: model::restore,
    restarts: false,
};

fn list_monitors(fixture: &Fixture) -> [SafetyMonitor; 2] {
    let restored = SafetyMonitor::restore(&fixture.configuration, &fixture.export_snapshot());
    [fixture.monitor.clone(), restored]
}

/// Returns whether the monitors accept a command for `position_index`.
fn accepts_command(fixture: &Fixture, position_index: u16, lead_ms: u64) -> [bool; 2] {
    let header = SwitchReportHeader {
        block: JUNCTION,
        timestamp_ms: fixture.time_ms,
        detection_timestamp_ms: fixture.time_ms + lead_ms,
    };
    let report = SwitchReport {
        detections: vec![Undetected],
        executed_serial: None,
    };
    let reply = SwitchReply::Execute(SwitchCommand {
        serial: Serial::default(),
        positions: vec![build_position(position_index)],
    });
    list_monitors(fixture).map(|mut it| it.check_switch_report(&header, &report, &reply).is_ok())
}

#[test]
fn unsafe_command_is_vetoed() {
    let preparations: [fn(&mut Fixture); 7] = [
        |it| it.report([1], Occupied),
        |it| it.report([1], Disturbed),
        |it| it.confirm_command(&build_clamp(Some(1))),
        |it| drop(it.expect_grant(0, &[0, 2])),
        |it| drop(it.expect_grant(0, &[0, 4])),
        |it| drop([it.expect_grant(0, &[0, 2]), it.expect_grant(0, &[0])]),
        |it| {
            it.expect_grant(0, &[0, 2]);
            it.open_session(0);
            release_junction(it);
        },
    ];
    for (index, prepare) in preparations.iter().enumerate() {
        let mut fixture = start_junction(SUBJECT);
        assert_eq!(accepts_command(&fixture, 0, 0), [true; 2]);
        prepare(&mut fixture);
        assert_eq!(accepts_command(&fixture, 0, 0), [false; 2], "index={index}");
    }
    assert_eq!(
        accepts_command(&start_junction(SUBJECT), 0, 6_001),
        [false; 2]
    );
}

#[test]
fn permission_without_a_proof_is_vetoed() {
    let preparations: [fn(&mut Fixture); 5] = [
        |it| drop(report_switch(it, Undetected, None)),
        |it| drop(report_switch(it, Position(1), None)),
        |it| it.confirm_command(&build_clamp(Some(1))),
        |it| {
            it.advance_time(6_001);
            it.report([1], Clear);
        },
        |it| {
            release_junction(it);
            it.expect_grant(0, &[0, 4]);
            report_switch(it, Position(0), None);
            release_junction(it);
        },
    ];
    let expected = Violation::UnprovenSwitch {
        train: TrainId(0),
        block: JUNCTION,
    };
    for (index, prepare) in preparations.iter().enumerate() {
        let mut fixture = start_junction(SUBJECT);
        let reply = fixture.expect_grant(0, &[0, 2]);
        prepare(&mut fixture);
        for mut monitor in list_monitors(&fixture) {
            let request = build_move(&[0, 2]);
            let result = monitor.check_request(TrainId(0), fixture.time_ms, &request, &reply);
            assert_eq!(result.as_ref(), Err(&expected), "index={index}");
        }
    }
}

#[test]
fn line_speed_over_a_clamp_is_vetoed() {
    let mut fixture = start_junction(SUBJECT);
    let reply = fixture.expect_grant(0, &[0, 2]);
    fixture.confirm_command(&build_clamp(Some(0)));
    let (train, request) = (TrainId(0), build_move(&[0, 2]));
    assert_eq!(
        (fixture.monitor).check_request(train, fixture.time_ms, &request, &reply),
        Err(Violation::CeilingExceeded {
            train,
            block: JUNCTION,
            ceiling_kmh: CLAMP_SPEED_KMH,
        })
    );
}

#[test]
fn each_defect_of_a_switch_record_is_rejected() {
    let mut fixture = start_junction(SUBJECT);
    fixture.expect_grant(0, &[0, 4]);
    let corruptions: [fn(&mut SwitchRecord); 9] = [
        |it| it.block = BlockId(2),
        |it| *it = SwitchRecord::new(JUNCTION),
        |it| it.observation.as_mut().unwrap().date_ms -= 6_001,
        |it| it.observation.as_mut().unwrap().detections.clear(),
        |it| it.observation.as_mut().unwrap().detections[0] = Position(2),
        |it| it.command.as_mut().unwrap().serial.number += 1,
        |it| it.command.as_mut().unwrap().positions[0].position_index = 2,
        |it| it.clamps.push(build_position(1)),
        |it| (it.command, it.clamps) = (None, vec![build_position(0); 2]),
    ];
    for (index, corrupt) in corruptions.iter().enumerate() {
        let mut snapshot = fixture.export_snapshot();
        corrupt(&mut snapshot.switches[0]);
        let result = snapshot.validate(&fixture.configuration);
        assert!(result.is_err(), "index={index}");
    }
    let mut snapshot = fixture.export_snapshot();
    snapshot.switches[0].observation = None;
    assert!(fixture.monitor.check_snapshot(&snapshot).is_err());
}

/// Rule 33 marks the stop as unconfirmed, so the train keeps its earlier permission.
#[test]
fn old_proof_does_not_stop_a_train_inside_its_block() {
    let mut fixture = start_junction(SUBJECT);
    fixture.expect_grant(0, &[0, 2]);
    fixture.advance_time(6_000);
    fixture.report([1], Occupied);
    let reply = fixture.send_request_at(0, fixture.time_ms + 1, &build_move(&[0, 2]));
    assert_eq!(
        reply.authority[1].detection,
        vumara_authority::Detection::Occupied
    );
    assert_eq!(reply.unconfirmed_mask & 0b10, 0b10);
}
