//! Permits, removal, revocation and confirmation (rules 16 to 19).

use vumara_authority::CommandRefusal::*;
use vumara_authority::CommandReply::Applied;
use vumara_authority::*;

use crate::fixture::*;

const TRAIN: TrainId = TrainId(0);
const BEGIN_REMOVAL: Command = Command::BeginRemoval { train: TRAIN };
const COMPLETE_REMOVAL: Command = Command::CompleteRemoval { train: TRAIN };
const REINSTATE_TRAIN: Command = Command::ReinstateTrain { train: TRAIN };

fn build_sensor_revocation(block: u32) -> Command {
    Command::RevokeKeys {
        device: Device::Sensor(BlockId(block)),
    }
}

#[test]
fn commands_refuse_unknown_train() {
    let mut fixture = Fixture::new();
    let train = TrainId(TRAIN_COUNT);
    for command in [
        build_permit(TRAIN_COUNT, []),
        Command::WithdrawOnSight { train },
        Command::BeginRemoval { train },
        Command::CompleteRemoval { train },
        Command::ReinstateTrain { train },
        Command::ShowTrain { train },
    ] {
        fixture.assert_refused(&command, UnknownTrain);
    }
}

#[test]
fn permit_checks_run_in_order() {
    let mut fixture = Fixture::new();
    fixture.register_train(1, 2..3);
    fixture.send_reports([1], SensorState::Clear);
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.assert_refused(&build_permit(0, 0..65), TooManyBlocks);
    fixture.assert_refused(&build_permit(0, 0..64), TrainRemoved);
    fixture.assert_refused(&build_permit(2, 0..3), NotRegistered);
    fixture.assert_refused(
        &build_permit(1, 0..3),
        BlockNotUnknown { block: BlockId(1) },
    );
    fixture.assert_refused(&build_permit(1, [2]), BlockNotUnknown { block: BlockId(2) });
    assert_eq!(fixture.confirm_command(&build_permit(1, [3])), Applied);
    assert_eq!(fixture.get_train_record(1).permit, [BlockId(3)]);
    let withdrawal = Command::WithdrawOnSight { train: TrainId(1) };
    assert_eq!(fixture.send_command(2, &withdrawal), Applied);
    assert_eq!(fixture.get_train_record(1).permit, []);
}

#[test]
fn removal_waits_for_counted_time_and_then_releases_blocks() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..2);
    fixture.confirm_command(&build_permit(0, [5]));
    fixture.assert_refused(&COMPLETE_REMOVAL, NoRemoval);
    fixture.assert_refused(&REINSTATE_TRAIN, NoRemoval);
    assert_eq!(fixture.confirm_command(&BEGIN_REMOVAL), Applied);
    fixture.assert_refused(&BEGIN_REMOVAL, TrainRemoved);
    let reply = fixture.send_move(0, build_path(0..65));
    assert_eq!(
        reply.outcome,
        Outcome::Refused(RequestRefusal::TrainRemoved)
    );
    assert!(reply.is_removed);

    for _ in 0..119 {
        fixture.advance_time(1_000_000);
    }
    fixture.advance_time(999);
    fixture.assert_refused(
        &COMPLETE_REMOVAL,
        RemovalTooEarly {
            remaining_wait_ms: 1,
        },
    );
    let record = TrainRecord {
        status: TrainStatus::Removing {
            since_counted_ms: 1_000,
        },
        path: build_path(0..2),
        permit: vec![],
    };
    let expected = CommandReply::Train {
        record,
        remaining_wait_ms: 1,
    };
    assert_eq!(
        fixture.send_command(0, &Command::ShowTrain { train: TRAIN }),
        expected
    );

    fixture.advance_time(1);
    fixture.assert_deferred(2, &REINSTATE_TRAIN);
    assert_eq!(fixture.confirm_command(&COMPLETE_REMOVAL), Applied);
    assert_eq!(fixture.list_proposals(), []);
    let record = TrainRecord {
        status: TrainStatus::Removed,
        ..TrainRecord::default()
    };
    let expected = CommandReply::Train {
        record,
        remaining_wait_ms: 0,
    };
    assert_eq!(
        fixture.send_command(0, &Command::ShowTrain { train: TRAIN }),
        expected
    );
    assert_eq!(fixture.authority.export_snapshot().releases.len(), 2);
    fixture.assert_refused(&COMPLETE_REMOVAL, NoRemoval);
    assert_eq!(fixture.confirm_command(&REINSTATE_TRAIN), Applied);
    fixture.register_train(0, 0..2);
}

#[test]
fn reinstatement_keeps_path_and_permit_proposals() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..2);
    fixture.confirm_command(&BEGIN_REMOVAL);
    for _ in 0..121 {
        fixture.advance_time(1_000);
    }
    fixture.assert_deferred(2, &COMPLETE_REMOVAL);
    fixture.confirm_command(&REINSTATE_TRAIN);
    assert_eq!(fixture.get_train_record(0).path, build_path(0..2));
    fixture.assert_deferred(2, &build_permit(0, [5]));
    fixture.confirm_command(&BEGIN_REMOVAL);
    assert_eq!(fixture.list_proposals(), [(2, build_permit(0, [5]))]);
}

#[test]
fn revocation_deletes_only_revoked_dispatcher_proposals() {
    let mut fixture = Fixture::new();
    fixture.assert_deferred(1, &build_sensor_revocation(0));
    fixture.assert_deferred(2, &BEGIN_REMOVAL);
    for (build_device, count) in [
        (
            (|index| Device::Sensor(BlockId(index))) as fn(u32) -> Device,
            BLOCK_COUNT,
        ),
        (|index| Device::Train(TrainId(index)), TRAIN_COUNT),
        (
            |index| Device::Dispatcher(DispatcherId(index)),
            DISPATCHER_COUNT,
        ),
    ] {
        assert_eq!(fixture.list_proposals().len(), 2);
        for device in [build_device(count), build_device(u32::MAX)] {
            fixture.assert_refused(&Command::RevokeKeys { device }, UnknownDevice);
        }
        let device = build_device(count - 1);
        let reply = fixture.confirm_command(&Command::RevokeKeys { device });
        assert_eq!(reply, CommandReply::KeysRevoked { device });
    }
    assert_eq!(fixture.list_proposals(), [(1, build_sensor_revocation(0))]);
}

#[test]
fn confirmation_needs_other_dispatcher_within_window() {
    let mut fixture = Fixture::new();
    fixture.assert_deferred(0, &BEGIN_REMOVAL);
    fixture.assert_deferred(0, &BEGIN_REMOVAL);
    fixture.advance_time(60_000);
    assert_eq!(fixture.list_proposals(), [(0, BEGIN_REMOVAL)]);
    let reply = fixture.send_command_at(1, START_MS + 60_001, &BEGIN_REMOVAL);
    assert_eq!(
        reply,
        CommandReply::AwaitingConfirmation {
            expires_at_ms: START_MS + 120_000
        }
    );
    assert_eq!(fixture.send_command(1, &BEGIN_REMOVAL), Applied);

    fixture.advance_time(1);
    fixture.assert_deferred(0, &REINSTATE_TRAIN);
    fixture.advance_time(60_001);
    let reply = fixture.send_command_at(1, 0, &REINSTATE_TRAIN);
    assert_eq!(
        reply,
        CommandReply::AwaitingConfirmation {
            expires_at_ms: 60_000
        }
    );
    assert_eq!(fixture.list_proposals(), []);
}

#[test]
fn proposal_expiry_saturates() {
    let mut fixture = Fixture::new();
    fixture.advance_time(u64::MAX - START_MS);
    assert_eq!(fixture.confirm_command(&BEGIN_REMOVAL), Applied);
}

#[test]
fn proposal_quota_counts_distinct_live_commands() {
    let mut fixture = Fixture::with_parameters(Parameters {
        max_proposals_per_dispatcher: 2,
        ..Parameters::default()
    });
    let [first, second, third] = [1, 2, 3].map(build_sensor_revocation);
    fixture.assert_deferred(1, &first);
    fixture.assert_deferred(0, &third);
    fixture.assert_deferred(0, &second);
    fixture.assert_deferred(0, &second);
    assert_eq!(
        fixture.list_proposals(),
        [(0, second), (0, third), (1, first.clone())]
    );
    fixture.advance_time(60_000);
    fixture.assert_refused(&BEGIN_REMOVAL, TooManyProposals);
    assert!(matches!(
        fixture.send_command(0, &first),
        CommandReply::KeysRevoked { .. }
    ));
    fixture.advance_time(1);
    fixture.assert_deferred(0, &BEGIN_REMOVAL);
}
