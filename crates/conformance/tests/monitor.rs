//! The safety monitor vetoes each kind of wrong reply. That it accepts right ones is checked by every
//! vector and generated history.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::*;
use vumara_conformance::fixture::{
    Fixture, START_MS, Subject, add_borders, build_blocks, build_move, build_registration,
};
use vumara_conformance::model;

const SUBJECT: Subject = Subject {
    restore: model::restore,
    restarts: false,
};
const TRAIN: TrainId = TrainId(0);
const BLOCK: BlockId = BlockId(1);
const ACCEPTED: Outcome = Outcome::Accepted(AuthorityEnd::PathEnd);

/// Returns a reply that shows block 0 occupied and all other blocks clear.
fn forge_reply(outcome: Outcome, segments: &[u32]) -> TrainReply {
    let describe_segment = |&segment: &u32| HeldBlock {
        segment: SegmentId(segment),
        detection: if segment < 2 {
            Detection::Occupied
        } else {
            Detection::Clear
        },
        speed_limit_kmh: None,
        is_stopped: false,
        is_on_sight: false,
    };
    TrainReply {
        outcome,
        is_removed: false,
        stop_order: None,
        authority: segments.iter().map(describe_segment).collect(),
        unconfirmed_mask: 0,
    }
}

/// Expects both the running monitor and one restored from the snapshot to veto `reply`.
#[track_caller]
fn expect_veto(
    fixture: &Fixture,
    train: u32,
    request: &Request,
    reply: &TrainReply,
    expected: &Violation,
) {
    for mut monitor in [
        fixture.monitor.clone(),
        SafetyMonitor::restore(&fixture.configuration, &fixture.export_snapshot()),
    ] {
        let result = monitor.check_request(TrainId(train), fixture.time_ms, request, reply);
        assert_eq!(result.as_ref(), Err(expected));
    }
}

#[track_caller]
fn expect_grant_veto(fixture: &Fixture, segments: &[u32], expected: Violation) {
    expect_veto(
        fixture,
        0,
        &build_move(segments),
        &forge_reply(ACCEPTED, segments),
        &expected,
    );
}

/// Returns a passage of `train` on `BLOCK`.
fn build_passage(train: u32, speed_kmh: u16, closure: Option<u32>, giver: Option<u32>) -> Command {
    Command::PermitPassage {
        train: TrainId(train),
        blocks: vec![BLOCK],
        speed_kmh,
        closure: closure.map(RestrictionId),
        giver: giver.map(TrainId),
    }
}

fn build_undetected_grant(detection: Detection) -> Violation {
    Violation::UndetectedGrant {
        train: TRAIN,
        block: BLOCK,
        detection,
    }
}

#[test]
fn double_grant_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.register(1, &[5]);
    fixture.expect_grant(1, &[5, 3]);
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::DoubleGrant {
            train: TRAIN,
            block: BLOCK,
            holder: TrainId(1),
        },
    );
    let expected = Violation::DoubleGrant {
        train: TrainId(2),
        block: BlockId(0),
        holder: TRAIN,
    };
    expect_veto(
        &fixture,
        2,
        &build_registration(&[0]),
        &forge_reply(ACCEPTED, &[0]),
        &expected,
    );
}

#[test]
fn grant_of_a_block_that_is_not_clear_is_vetoed() {
    for (state, timestamp_ms, detection) in [
        (Occupied, START_MS, Detection::Occupied),
        (Disturbed, START_MS, Detection::Unknown),
        (Clear, START_MS - 6001, Detection::Unknown),
        (Clear, START_MS + 1001, Detection::Unknown),
    ] {
        let mut fixture = SUBJECT.start_line();
        fixture.report_at([1], state, timestamp_ms);
        expect_grant_veto(&fixture, &[0, 2], build_undetected_grant(detection));
    }
    let expected = Violation::UndetectedGrant {
        train: TrainId(1),
        block: BLOCK,
        detection: Detection::Clear,
    };
    expect_veto(
        &SUBJECT.start_line(),
        1,
        &build_registration(&[2]),
        &forge_reply(ACCEPTED, &[2]),
        &expected,
    );
}

#[test]
fn permit_does_not_excuse_an_occupied_block() {
    let mut fixture = SUBJECT.start_line();
    fixture.report([1], Disturbed);
    fixture.confirm_command(&Command::PermitOnSight {
        train: TRAIN,
        blocks: vec![BLOCK],
    });
    fixture.report([1], Occupied);
    expect_grant_veto(
        &fixture,
        &[0, 2],
        build_undetected_grant(Detection::Occupied),
    );
}

#[test]
fn grant_before_a_later_clear_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_grant(0, &[0]);
    fixture.advance_time(6000);
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::EarlyGrant {
            train: TRAIN,
            block: BLOCK,
        },
    );
}

#[test]
fn grant_of_a_closed_block_is_vetoed_until_its_last_closure_is_lifted() {
    let mut fixture = SUBJECT.start_line();
    for id in [1, 2] {
        fixture.impose_restriction(
            id,
            Restriction::Closure {
                blocks: vec![BLOCK],
            },
        );
    }
    fixture.expect_applied(
        0,
        &Command::Lift {
            id: RestrictionId(1),
        },
    );
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::ClosedGrant {
            train: TRAIN,
            block: BLOCK,
        },
    );
}

#[test]
fn withheld_wrong_grant_cannot_return_as_an_old_one() {
    let fixture = SUBJECT.start_line();
    let expected = Violation::WrongAuthority { train: TRAIN };
    let refusal = forge_reply(Outcome::Refused(RequestRefusal::PathTooLong), &[0, 2]);
    expect_veto(&fixture, 0, &build_move(&[0]), &refusal, &expected);
    expect_veto(
        &fixture,
        0,
        &build_move(&[0]),
        &forge_reply(ACCEPTED, &[0, 2]),
        &expected,
    );
    assert_eq!(
        fixture
            .monitor
            .clone()
            .check_opening(TRAIN, &forge_reply(Outcome::Described, &[0, 2])),
        Err(expected)
    );
    let mut snapshot = fixture.export_snapshot();
    snapshot.trains[0].path.push(SegmentId(2));
    assert_eq!(
        fixture.monitor.check_snapshot(&snapshot),
        Err(Violation::SnapshotMismatch {
            part: "train=0".into()
        })
    );
}

#[test]
fn lost_block_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.expect_grant(0, &[0, 2]);
    expect_veto(
        &fixture,
        0,
        &build_move(&[0, 2]),
        &forge_reply(ACCEPTED, &[0]),
        &Violation::LostBlock {
            train: TRAIN,
            block: BLOCK,
        },
    );
}

#[test]
fn invalid_path_is_vetoed() {
    let mut fixture = SUBJECT
        .start(Layout::from_links(&[&[(0, 1)], &[(1, 2), (1, 3)], &[(2, 4)], &[(4, 5)]]).unwrap());
    fixture.register(0, &[0]);
    fixture.expect_grant(0, &[0, 2]);
    // Unknown, disconnected, a switch moved under the authority, and a jump to other track.
    for segments in [&[0, u32::MAX][..], &[0, 2, 8], &[0, 4], &[6]] {
        expect_grant_veto(
            &fixture,
            segments,
            Violation::WrongAuthority { train: TRAIN },
        );
    }
}

#[test]
fn misstated_detection_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.report([1], Disturbed);
    let expected = Violation::WrongDetection {
        train: TRAIN,
        block: BLOCK,
    };
    let mut reply = forge_reply(ACCEPTED, &[0, 2]);
    expect_veto(&fixture, 0, &build_move(&[0, 2]), &reply, &expected);
    (reply.authority[1].detection, reply.authority[1].is_on_sight) = (Detection::Unknown, true);
    expect_veto(&fixture, 0, &build_move(&[0, 2]), &reply, &expected);
}

#[test]
fn wrong_renewal_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    let expected = || Violation::WrongOutcome { train: TRAIN };
    assert_eq!(
        fixture
            .monitor
            .check_opening(TRAIN, &forge_reply(ACCEPTED, &[0])),
        Err(expected())
    );
    expect_veto(
        &fixture,
        0,
        &build_move(&[0]),
        &forge_reply(Outcome::Described, &[0]),
        &expected(),
    );
    expect_veto(
        &fixture,
        0,
        &build_registration(&[0]),
        &forge_reply(ACCEPTED, &[0]),
        &expected(),
    );
    fixture.confirm_command(&Command::BeginRemoval { train: TRAIN });
    let renewal = TrainReply {
        is_removed: true,
        ..forge_reply(ACCEPTED, &[0])
    };
    expect_veto(&fixture, 0, &build_move(&[0]), &renewal, &expected());
    assert_eq!(
        fixture
            .monitor
            .check_opening(TRAIN, &forge_reply(Outcome::Described, &[0])),
        Err(expected())
    );
}

#[test]
fn command_effect_without_its_precondition_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.impose_restriction(
        1,
        Restriction::Closure {
            blocks: vec![BLOCK],
        },
    );
    fixture.confirm_command(&Command::BeginRemoval { train: TRAIN });
    fixture.run_seconds(119);
    fixture.advance_time(999);
    for command in [
        Command::CompleteRemoval { train: TRAIN },
        Command::CompleteRemoval { train: TrainId(1) },
        Command::BeginRemoval { train: TRAIN },
        Command::BeginRemoval {
            train: TrainId(u32::MAX),
        },
        Command::PermitOnSight {
            train: TRAIN,
            blocks: vec![BLOCK],
        },
        Command::Impose {
            id: RestrictionId(1),
            restriction: Restriction::StopAll,
        },
        Command::ShowTrain { train: TRAIN },
        build_passage(0, 20, None, None),
        build_passage(1, 0, None, None),
        build_passage(1, 41, None, None),
        build_passage(1, 20, Some(2), None),
        build_passage(1, 20, None, Some(0)),
        build_passage(1, 20, None, Some(u32::MAX)),
    ] {
        let result = fixture.monitor.clone().check_command(
            DispatcherId(2),
            &command,
            &CommandReply::Applied,
        );
        assert_eq!(
            result,
            Err(Violation::WrongCommandEffect { dispatcher: 2 }),
            "{command:?}"
        );
    }
}

#[test]
fn snapshot_that_differs_from_the_tables_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_grant(0, &[2]);
    fixture.impose_restriction(
        1,
        Restriction::Closure {
            blocks: build_blocks([7, 8]),
        },
    );
    fixture.confirm_command(&build_passage(1, 20, None, None));
    type Corruption = fn(&mut Snapshot);
    let cases: [(&str, Corruption); 8] = [
        ("the clocks", |snapshot| snapshot.counted_time_ms += 1),
        ("block=5", |snapshot| {
            snapshot.blocks[5] = BlockRecord::Clear { age_ms: 1 }
        }),
        ("train=0", |snapshot| snapshot.trains[0].path.clear()),
        ("the releases", |snapshot| snapshot.releases.clear()),
        ("the releases", |snapshot| {
            snapshot.releases[0].released_at_ms -= 1
        }),
        ("the closures", |snapshot| snapshot.restrictions.clear()),
        ("the passages", |snapshot| snapshot.passages.clear()),
        ("block_count=0", |snapshot| snapshot.blocks.clear()),
    ];
    for (expected, corrupt) in cases {
        let mut snapshot = fixture.export_snapshot();
        corrupt(&mut snapshot);
        let message = fixture
            .monitor
            .check_snapshot(&snapshot)
            .expect_err(expected)
            .to_string();
        assert!(
            message.contains(expected),
            "expected {expected:?} in {message:?}"
        );
    }
}

#[test]
fn passage_excuses_only_its_train_and_only_once() {
    let mut fixture = SUBJECT.start_line();
    let expect_occupied_veto = |fixture: &Fixture| {
        expect_grant_veto(
            fixture,
            &[0, 2],
            build_undetected_grant(Detection::Occupied),
        );
    };
    fixture.report([1], Occupied);
    fixture.confirm_command(&build_passage(1, 20, None, None));
    expect_occupied_veto(&fixture);
    fixture.confirm_command(&build_passage(0, 20, None, None));
    fixture.expect_applied(0, &Command::WithdrawOnSight { train: TRAIN });
    expect_occupied_veto(&fixture);
    fixture.confirm_command(&build_passage(0, 20, None, None));
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_grant(0, &[0]);
    expect_occupied_veto(&fixture);
}

#[test]
fn reply_without_the_ceiling_or_the_on_sight_flag_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.confirm_command(&build_passage(0, 20, None, None));
    let (train, block) = (TRAIN, BLOCK);
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::WrongDetection { train, block },
    );
    for speed_limit_kmh in [None, Some(21)] {
        let mut reply = forge_reply(ACCEPTED, &[0, 2]);
        reply.authority[1].is_on_sight = true;
        reply.authority[1].speed_limit_kmh = speed_limit_kmh;
        let expected = Violation::CeilingExceeded {
            train,
            block,
            ceiling_kmh: 20,
        };
        expect_veto(&fixture, 0, &build_move(&[0, 2]), &reply, &expected);
    }
}

#[test]
fn passage_excuses_only_the_closure_that_it_names() {
    let (train, block) = (TRAIN, BLOCK);
    let build_closure = |block| Restriction::Closure {
        blocks: build_blocks([block]),
    };
    // Closure 1, which the passage names, covers the block or another one.
    for exempt_block in [1, 7] {
        let mut fixture = SUBJECT.start_line();
        fixture.impose_restriction(1, build_closure(exempt_block));
        fixture.confirm_command(&build_passage(0, 20, Some(1), None));
        let command = Command::ImposeWithReason {
            id: RestrictionId(2),
            restriction: build_closure(1),
            reason: "flooding".into(),
        };
        fixture.send_command(0, &command);
        expect_grant_veto(&fixture, &[0, 2], Violation::ClosedGrant { train, block });
        for id in [1, 2].map(RestrictionId) {
            fixture.expect_applied(0, &Command::Lift { id });
        }
        fixture.impose_restriction(1, build_closure(1));
        expect_grant_veto(&fixture, &[0, 2], Violation::ClosedGrant { train, block });
    }
}

#[test]
fn grant_of_a_reserved_block_and_a_second_receiver_are_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.register(1, &[2]);
    fixture.confirm_command(&build_passage(2, 20, None, Some(1)));
    let second_handover = build_passage(3, 20, None, Some(1));
    assert_eq!(
        (fixture.monitor.clone()).check_command(
            DispatcherId(2),
            &second_handover,
            &CommandReply::Applied
        ),
        Err(Violation::WrongCommandEffect { dispatcher: 2 })
    );
    fixture.expect_grant(1, &[]);
    fixture.confirm_command(&build_passage(0, 20, None, None));
    let expected = Violation::DoubleGrant {
        train: TRAIN,
        block: BLOCK,
        holder: TrainId(2),
    };
    expect_grant_veto(&fixture, &[0, 2], expected);
}

#[test]
fn grant_or_retirement_of_a_withheld_block_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    fixture.register(1, &[5]);
    fixture.expect_grant(1, &[5, 3]);
    fixture.open_session(1);
    fixture.expect_grant(1, &[5]);
    fixture.advance_time(121_000);
    fixture.report([1], Clear);
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::DoubleGrant {
            train: TRAIN,
            block: BLOCK,
            holder: TrainId(1),
        },
    );
    let snapshot = Snapshot {
        withholdings: Vec::new(),
        ..fixture.export_snapshot()
    };
    let part = "the withholdings".into();
    assert_eq!(
        fixture.monitor.check_snapshot(&snapshot),
        Err(Violation::SnapshotMismatch { part })
    );
    fixture.impose_restriction(
        1,
        Restriction::Closure {
            blocks: vec![BLOCK],
        },
    );
    assert_eq!(
        fixture
            .monitor
            .check_change(&fixture.configuration, &[REMOVAL_OF_BLOCK]),
        Err(Violation::UnsafeRetirement { block: BLOCK })
    );
}

const REMOVAL_OF_BLOCK: Succession = Succession {
    retired: BLOCK,
    successors: Vec::new(),
    is_complete: false,
};

#[test]
fn grant_of_a_retired_block_is_vetoed() {
    let mut fixture = SUBJECT.start_line();
    let id = fixture
        .impose_restriction(
            1,
            Restriction::Closure {
                blocks: vec![BLOCK],
            },
        )
        .id;
    fixture
        .apply_change(fixture.configuration.clone(), &[REMOVAL_OF_BLOCK])
        .unwrap();
    fixture.expect_applied(0, &Command::Lift { id });
    expect_grant_veto(
        &fixture,
        &[0, 2],
        Violation::RetiredGrant {
            train: TRAIN,
            block: BLOCK,
        },
    );
}

#[test]
fn entry_must_start_at_a_border_and_claims_take_nothing() {
    let fixture = SUBJECT.start(add_borders(&Layout::straight_line(4), &[4]));
    let wrong_authority = Violation::WrongAuthority { train: TRAIN };
    let (entering, inner, marks) = (vec![SegmentId(7)], vec![SegmentId(2)], 1);
    let gap = vec![SegmentId(7), SegmentId(2)];
    for request in [
        Request::Enter { path: inner, marks },
        Request::Enter { path: gap, marks },
        Request::Claim {
            path: entering.clone(),
            marks,
        },
        Request::Wait {
            path: entering,
            marks,
        },
    ] {
        let segments = Vec::from_iter(request.get_path().iter().map(|it| it.0));
        let reply = forge_reply(ACCEPTED, &segments);
        expect_veto(&fixture, 0, &request, &reply, &wrong_authority);
    }
}

#[test]
fn disturbed_block_is_not_unconfirmed() {
    let mut fixture = SUBJECT.start_line();
    let request = build_move(&[0, 2]);
    fixture.send_request(0, &request);
    fixture.report([1], Disturbed);
    let mut reply = fixture.send_request(0, &request);
    reply.unconfirmed_mask = 0b10;
    let expected = Violation::WrongOutcome { train: TRAIN };
    expect_veto(&fixture, 0, &request, &reply, &expected);
}

#[test]
fn guest_cannot_lift_a_closure_or_remove_a_train() {
    let mut fixture = SUBJECT.start_line();
    let blocks = vec![BLOCK];
    let id = fixture
        .impose_restriction(0, Restriction::Closure { blocks })
        .id;
    let configuration = Configuration {
        guest_dispatchers: vec![DispatcherId(2)],
        ..fixture.configuration.clone()
    };
    for command in [Command::Lift { id }, Command::BeginRemoval { train: TRAIN }] {
        for (dispatcher, is_vetoed) in [(1, false), (2, true)] {
            let mut monitor = SafetyMonitor::restore(&configuration, &fixture.export_snapshot());
            let result =
                monitor.check_command(DispatcherId(dispatcher), &command, &CommandReply::Applied);
            assert_eq!(result.is_err(), is_vetoed, "{command:?}");
        }
    }
}
