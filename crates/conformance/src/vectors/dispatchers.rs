//! Rules 16 to 19.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    CommandRefusal as Refusal, CommandReply, Detection, Device, DispatcherId, RequestRefusal,
    TrainRecord, TrainStatus,
};

use super::*;
use crate::fixture::{Fixture, START_MS, build_path, build_registration};

fn get_permit(fixture: &Fixture) -> Vec<u32> {
    fixture.export_snapshot().trains[0]
        .permit
        .iter()
        .map(|block| block.0)
        .collect()
}

fn list_proposals(fixture: &Fixture) -> Vec<(u32, Command)> {
    fixture
        .export_snapshot()
        .proposals
        .into_iter()
        .map(|proposal| (proposal.dispatcher.0, proposal.command))
        .collect()
}

fn revoke_sensor(block: u32) -> Command {
    Command::RevokeKeys {
        device: Device::Sensor(BlockId(block)),
    }
}

/// Rule 16: each command also fails a later check than the one that refuses it.
pub fn permit_checks_run_in_order(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report(1..65, Disturbed);
    fixture.confirm_command(&Command::BeginRemoval { train: TrainId(2) });
    for (command, reason) in [
        (permit_on_sight(8, []), Refusal::UnknownTrain),
        (permit_on_sight(2, []), Refusal::EmptyBlockList),
        (permit_on_sight(2, 0..65), Refusal::TooManyBlocks),
        (permit_on_sight(2, [1, 1]), Refusal::UnsortedBlocks),
        (
            permit_on_sight(2, [100]),
            Refusal::UnknownBlock {
                block: BlockId(100),
            },
        ),
        (permit_on_sight(2, [0]), Refusal::TrainRemoved),
        (permit_on_sight(1, [0]), Refusal::NotRegistered),
        (
            permit_on_sight(0, [0, 1]),
            Refusal::BlockNotUnknown { block: BlockId(0) },
        ),
        (
            permit_on_sight(0, [1, 70, 71]),
            Refusal::BlockNotUnknown { block: BlockId(70) },
        ),
        (
            Command::WithdrawOnSight { train: TrainId(8) },
            Refusal::UnknownTrain,
        ),
        (
            Command::ShowTrain { train: TrainId(8) },
            Refusal::UnknownTrain,
        ),
    ] {
        fixture.expect_command_refusal(0, &command, reason);
    }
    fixture.confirm_command(&permit_on_sight(0, 1..65));
}

/// Rule 16: a permit is for one train, and removes no obstacle but an unknown state.
pub fn permit_overrides_only_unknown(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.register(1, &[5]);
    fixture.report([1], Disturbed);
    fixture.confirm_command(&permit_on_sight(0, [1]));
    fixture.expect_move(1, &[5, 3], 1, obstruct(1, Obstacle::Unknown));
    fixture.register(2, &[2]);
    fixture.report([1], Disturbed);
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_train(1, 2));
    fixture.expect_grant(2, &[]);
    fixture.impose_restriction(1, close_blocks([1]));
    fixture.expect_move(0, &[0, 2], 1, obstruct_by_closure(1, 1));
    fixture.expect_applied(0, &lift_restriction(1));
    for (state, obstacle) in [
        (Occupied, Obstacle::Occupied),
        (Clear, Obstacle::AwaitingClear),
    ] {
        fixture.report([1], state);
        fixture.expect_move(0, &[0, 2], 1, obstruct(1, obstacle));
    }
    for (state, is_on_sight) in [(Disturbed, true), (Occupied, false), (Clear, false)] {
        fixture.report([1], state);
        assert_eq!(
            fixture.expect_grant(0, &[0, 2]).authority[1].is_on_sight,
            is_on_sight
        );
    }
}

/// Rule 16: every way in which a permit shrinks.
pub fn permit_is_good_for_one_passage(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report(1..9, Disturbed);
    fixture.confirm_command(&permit_on_sight(0, [8]));
    fixture.confirm_command(&permit_on_sight(0, 1..5));
    fixture.expect_grant(0, &[0, 2, 4]);
    fixture.expect_grant(0, &[4]);
    assert_eq!(get_permit(&fixture), [2, 3, 4]);
    fixture.expect_move(0, &[5, 3], 1, obstruct(1, Obstacle::Unknown));
    fixture.expect_proposal(0, &permit_on_sight(0, [7]));
    fixture.expect_applied(2, &Command::WithdrawOnSight { train: TrainId(0) });
    assert!(fixture.expect_grant(0, &[5]).authority[0].is_on_sight);
    assert_eq!(get_permit(&fixture), [2]);
    fixture.expect_applied(1, &permit_on_sight(0, [7]));
    fixture.expect_grant(0, &[]);
    assert_eq!(get_permit(&fixture), [0; 0]);
    fixture.register(0, &[4]);
    fixture.confirm_command(&permit_on_sight(0, [3]));
    fixture.confirm_command(&BEGIN_REMOVAL);
    assert_eq!(get_permit(&fixture), [0; 0]);
}

/// Rules 9 and 16: a held block of a permit stays on sight, or has a ceiling while it is `Occupied`.
pub fn held_block_stays_on_sight_until_its_release(subject: Subject) {
    let triggers: [fn(&mut Fixture); 4] = [
        |fixture| fixture.confirm_command(&permit_on_sight(0, [2])),
        |fixture| fixture.expect_applied(2, &Command::WithdrawOnSight { train: TrainId(0) }),
        |fixture| fixture.report([1], Occupied),
        |fixture| {
            fixture.confirm_command(&BEGIN_REMOVAL);
            fixture.confirm_command(&REINSTATE_TRAIN);
        },
    ];
    for trigger in triggers {
        let mut fixture = subject.start_line();
        fixture.report(1..3, Disturbed);
        fixture.confirm_command(&permit_on_sight(0, [1]));
        fixture.expect_grant(0, &[0, 2]);
        trigger(&mut fixture);
        let held = fixture.expect_grant(0, &[0, 2]).authority[1];
        let expected = match held.detection {
            Detection::Occupied => (false, Some(40)),
            _ => (true, None),
        };
        assert_eq!((held.is_on_sight, held.speed_limit_kmh), expected);
        fixture.expect_grant(0, &[0]);
        assert!(!get_permit(&fixture).contains(&1));
    }
}

/// Rule 16: the held blocks that stay in a permit count toward its limit, each once.
pub fn permit_limit_includes_held_blocks(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report(1..66, Disturbed);
    fixture.confirm_command(&permit_on_sight(0, [1, 2]));
    fixture.expect_grant(0, &[0, 2]);
    fixture.expect_command_refusal(0, &permit_on_sight(0, 2..66), Refusal::TooManyBlocks);
    fixture.confirm_command(&permit_on_sight(0, 1..65));
    fixture.confirm_command(&permit_on_sight(0, 3..66));
    assert_eq!(
        get_permit(&fixture),
        Vec::from_iter([1].into_iter().chain(3..66))
    );
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.run_seconds(120);
    assert_eq!(get_permit(&fixture), [1]);
    fixture.confirm_command(&COMPLETE_REMOVAL);
    assert_eq!(get_permit(&fixture), [0; 0]);
}

/// Rule 19: a command that is older than the window confirms nothing.
pub fn delayed_command_confirms_no_newer_proposal(subject: Subject) {
    for (age_ms, is_applied) in [(60_000, true), (60_001, false)] {
        let mut fixture = subject.start_line();
        fixture.expect_proposal(0, &BEGIN_REMOVAL);
        let reply = fixture.send_command_at(1, START_MS - age_ms, &BEGIN_REMOVAL);
        assert_eq!(
            reply == CommandReply::Applied,
            is_applied,
            "reply={reply:?}"
        );
        assert_eq!(list_proposals(&fixture).len(), usize::from(!is_applied));
    }
}

/// Rule 17: both steps, the exact end of the wait, and the release under rule 8.
pub fn removal_takes_two_steps(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.register(1, &[5]);
    let train = TrainId(8);
    for command in [
        Command::BeginRemoval { train },
        Command::CompleteRemoval { train },
        Command::ReinstateTrain { train },
    ] {
        fixture.expect_command_refusal(0, &command, Refusal::UnknownTrain);
    }
    fixture.expect_command_refusal(0, &COMPLETE_REMOVAL, Refusal::NoRemoval);
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.expect_command_refusal(2, &BEGIN_REMOVAL, Refusal::TrainRemoved);
    fixture.run_seconds(119);
    fixture.advance_time(999);
    let record = TrainRecord {
        status: TrainStatus::Removing {
            since_counted_ms: 1000,
        },
        path: build_path(&[0, 2]),
        permit: Vec::new(),
    };
    assert_eq!(
        fixture.send_command(2, &Command::ShowTrain { train: TrainId(0) }),
        CommandReply::Train {
            record,
            remaining_wait_ms: 1
        }
    );
    fixture.expect_command_refusal(
        0,
        &COMPLETE_REMOVAL,
        Refusal::RemovalTooEarly {
            remaining_wait_ms: 1,
        },
    );
    fixture.advance_time(1);
    fixture.report([1], Clear);
    fixture.confirm_command(&COMPLETE_REMOVAL);
    fixture.expect_move(1, &[5, 3], 1, obstruct(1, Obstacle::AwaitingClear));
    fixture.expect_command_refusal(2, &COMPLETE_REMOVAL, Refusal::NoRemoval);
    fixture.expect_command_refusal(2, &BEGIN_REMOVAL, Refusal::TrainRemoved);
    fixture.expect_request_refusal(0, &build_registration(&[0]), RequestRefusal::TrainRemoved);
    fixture.confirm_command(&REINSTATE_TRAIN);
    fixture.register(0, &[0]);
}

/// Rule 17: reinstating cancels a removal with its proposals, and the next removal waits again.
pub fn reinstatement_cancels_a_removal(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_command_refusal(0, &REINSTATE_TRAIN, Refusal::NoRemoval);
    fixture.report([1], Disturbed);
    fixture.expect_proposal(2, &permit_on_sight(0, [1]));
    fixture.confirm_command(&BEGIN_REMOVAL);
    assert_eq!(list_proposals(&fixture), [(2, permit_on_sight(0, [1]))]);
    fixture.run_seconds(120);
    let other_removal = Command::BeginRemoval { train: TrainId(1) };
    fixture.expect_proposal(2, &other_removal);
    fixture.expect_proposal(2, &COMPLETE_REMOVAL);
    fixture.confirm_command(&REINSTATE_TRAIN);
    assert_eq!(list_proposals(&fixture), [(2, other_removal)]);
    assert!(!fixture.expect_grant(0, &[0]).is_removed);
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.expect_command_refusal(
        0,
        &COMPLETE_REMOVAL,
        Refusal::RemovalTooEarly {
            remaining_wait_ms: 120_000,
        },
    );
}

/// Rule 18: a revocation changes nothing but a revoked dispatcher's proposals.
pub fn key_revocation_frees_no_block(subject: Subject) {
    let mut fixture = subject.start_line();
    for device in [
        Device::Sensor(BlockId(100)),
        Device::Train(TrainId(8)),
        Device::Dispatcher(DispatcherId(3)),
    ] {
        fixture.expect_command_refusal(0, &Command::RevokeKeys { device }, Refusal::UnknownDevice);
    }
    fixture.impose_restriction(1, Restriction::StopAll);
    fixture.expect_proposal(1, &lift_restriction(1));
    let expected = fixture.export_snapshot();
    fixture.expect_proposal(0, &BEGIN_REMOVAL);
    for device in [
        Device::Sensor(BlockId(1)),
        Device::Train(TrainId(0)),
        Device::Dispatcher(DispatcherId(0)),
    ] {
        fixture.expect_proposal(1, &Command::RevokeKeys { device });
        assert_eq!(
            fixture.send_command(2, &Command::RevokeKeys { device }),
            CommandReply::KeysRevoked { device }
        );
    }
    assert_eq!(fixture.export_snapshot(), expected);
}

/// Rule 19: the same dispatcher cannot confirm, and the window is inclusive.
pub fn confirmation_needs_another_dispatcher_within_the_window(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_proposal(0, &BEGIN_REMOVAL);
    fixture.advance_time(10);
    fixture.expect_proposal(0, &BEGIN_REMOVAL);
    fixture.expect_proposal(1, &Command::BeginRemoval { train: TrainId(1) });
    fixture.advance_time(60_001);
    assert_eq!(list_proposals(&fixture), []);
    fixture.expect_proposal(1, &BEGIN_REMOVAL);
    fixture.advance_time(60_000);
    fixture.expect_applied(2, &BEGIN_REMOVAL);
    assert_eq!(list_proposals(&fixture), []);
}

/// Rule 19: a proposal is dated at the earlier time, and a confirmation is judged at the later one.
pub fn command_timestamps_only_shorten_the_window(subject: Subject) {
    let mut fixture = subject.start_line();
    for (dispatcher, timestamp_ms, expires_at_ms, proposal_count) in [
        (0, u64::MAX, START_MS + 60_000, 1),
        (0, START_MS - 60_001, START_MS - 1, 0),
        (1, START_MS - 59_000, START_MS + 1000, 1),
        (2, START_MS + 1001, START_MS + 60_000, 2),
    ] {
        assert_eq!(
            fixture.send_command_at(dispatcher, timestamp_ms, &BEGIN_REMOVAL),
            CommandReply::AwaitingConfirmation { expires_at_ms }
        );
        assert_eq!(list_proposals(&fixture).len(), proposal_count);
    }
    assert_eq!(
        fixture.send_command_at(0, START_MS + 60_000, &BEGIN_REMOVAL),
        CommandReply::Applied
    );
    assert_eq!(list_proposals(&fixture), []);
}

/// Rule 19: a dispatcher at its quota can still repeat and confirm, and expiry frees the quota.
pub fn proposals_have_a_quota(subject: Subject) {
    let mut fixture = subject.start_line();
    for block in 0..16 {
        fixture.expect_proposal(1, &revoke_sensor(block));
    }
    fixture.expect_command_refusal(1, &revoke_sensor(16), Refusal::TooManyProposals);
    fixture.expect_proposal(1, &revoke_sensor(0));
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.advance_time(60_000);
    fixture.expect_command_refusal(1, &revoke_sensor(16), Refusal::TooManyProposals);
    fixture.advance_time(1);
    fixture.expect_proposal(1, &revoke_sensor(16));
}

/// Snapshot: proposals are ordered by value, not by their little-endian encoding.
pub fn proposals_are_ordered_by_value(subject: Subject) {
    let mut fixture = subject.start(Layout::straight_line(300));
    fixture.register(0, &[0]);
    fixture.report(1..300, Disturbed);
    let expected = [
        (0, revoke_sensor(5)),
        (1, permit_on_sight(0, [1])),
        (1, permit_on_sight(0, [1, 9])),
        (1, permit_on_sight(0, [2])),
        (1, permit_on_sight(0, [256])),
        (1, BEGIN_REMOVAL),
    ];
    for (dispatcher, command) in expected.iter().rev() {
        fixture.expect_proposal(*dispatcher, command);
    }
    assert_eq!(list_proposals(&fixture), expected);
}
