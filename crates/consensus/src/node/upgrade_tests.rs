//! Which statements end the release of replica 0, and what it then exports.

use crate::message::{Heartbeat, Message};
use crate::test_support::{create_identities, get_replica};
use crate::timing::{FIRST_TICK, PERIOD_TICKS, SILENCE_TIMEOUT};
use crate::{
    Action, ExecutionCommand, ExecutionEvent, HorizonRecord, LogRecord, Micros, Node, Phase,
    SECOND, Settings, StartState, UpgradeStart,
};
use std::sync::Arc;
use vumara_protocol::{
    BatchId, Digest, KEY_ACTIVATION_TICKS, Release, ScheduledUpgrade, SnapshotImage,
    UpgradeCertificate, UpgradeStatement, UpgradeVote,
};

const LAST_TICK: u64 = FIRST_TICK + 100 * PERIOD_TICKS;
const LATER: Micros = 10 * SECOND;

fn create_image(tick: u64, content: u8) -> Arc<SnapshotImage> {
    let batch = BatchId {
        tick,
        height: tick - FIRST_TICK,
        ..BatchId::default()
    };
    Arc::new(SnapshotImage::new(batch, vec![content]))
}

fn create_statement(tick: u64, content: u8) -> UpgradeStatement {
    UpgradeStatement {
        number: 1,
        checkpoint: create_image(tick, content).checkpoint,
        release: Release {
            program_digest: Digest([7; 32]),
            version: "9.0.0".into(),
            state_version: 4,
        },
    }
}

fn create_schedule() -> UpgradeStart {
    let scheduled = ScheduledUpgrade {
        number: 1,
        last_tick: LAST_TICK,
        release: create_statement(LAST_TICK, 0).release,
    };
    UpgradeStart {
        scheduled: Some(scheduled),
        ..UpgradeStart::default()
    }
}

fn sign_vote(index: usize, statement: &UpgradeStatement) -> UpgradeVote {
    UpgradeVote::sign(&create_identities()[index], statement.clone())
}

fn sign_certificate(indexes: &[usize], statement: UpgradeStatement) -> UpgradeCertificate {
    let votes = indexes.iter().map(|&index| sign_vote(index, &statement));
    UpgradeCertificate {
        signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
        statement,
    }
}

fn start_node(snapshot_tick: u64, upgrade: UpgradeStart, horizon_record: HorizonRecord) -> Node {
    let start = StartState {
        snapshot: Some(create_image(snapshot_tick, 0)),
        older_snapshots: Vec::new(),
        records: vec![LogRecord::Horizon(horizon_record)],
        has_version_1_genesis: false,
        upgrade,
        restart_nonce: 1,
        wall_clock_ms: 0,
    };
    Node::new(create_identities().remove(0), Settings::default(), start, 0)
}

fn list_messages(node: &mut Node, now: Micros) -> Vec<Message> {
    let find_message = |action| match action {
        Action::Send { message, .. } => Some(message),
        _ => None,
    };
    node.poll(now)
        .into_iter()
        .filter_map(find_message)
        .collect()
}

#[test]
fn five_equal_votes_form_a_certificate_which_is_passed_on() {
    let mut node = start_node(LAST_TICK, create_schedule(), HorizonRecord::default());
    let statement = create_statement(LAST_TICK, 0);
    for now in [0, SECOND] {
        let expected = Message::UpgradeVote(sign_vote(0, &statement).into());
        assert!(list_messages(&mut node, now).contains(&expected));
    }
    let forged = UpgradeVote {
        signer: get_replica(6),
        ..sign_vote(5, &statement)
    };
    let other_state = sign_vote(5, &create_statement(LAST_TICK, 1));
    let votes = [1, 2, 3, 3].map(|index| sign_vote(index, &statement));
    for vote in votes.into_iter().chain([forged, other_state]) {
        node.handle_message(SECOND, vote.signer, Message::UpgradeVote(vote.into()));
    }
    assert!(node.export_upgrade(LATER, 0).is_none());

    let vote = Message::UpgradeVote(sign_vote(4, &statement).into());
    node.handle_message(SECOND, get_replica(4), vote);
    let export = node.export_upgrade(SECOND, 0).unwrap();
    assert_eq!(
        export.certificate,
        sign_certificate(&[0, 1, 2, 3, 4], statement)
    );
    assert_eq!(export.snapshot, Some(create_image(LAST_TICK, 0)));
    assert!(!export.is_history_lost && !export.is_admitted);
    let expected = Message::UpgradeCertificate(export.certificate.into());
    assert!(list_messages(&mut node, SECOND).contains(&expected));
}

#[test]
fn a_state_that_differs_from_the_certified_one_is_not_exported() {
    let mut node = start_node(LAST_TICK, create_schedule(), HorizonRecord::default());
    let certificate = sign_certificate(&[1, 2, 3, 4, 5], create_statement(LAST_TICK, 1));
    node.handle_message(
        0,
        get_replica(1),
        Message::UpgradeCertificate(certificate.into()),
    );
    assert_eq!(node.export_upgrade(LATER, 0).unwrap().snapshot, None);
}

fn serve_certificate(
    node: &mut Node,
    now: Micros,
    peer_indexes: &[usize],
    certificate: &UpgradeCertificate,
) {
    for index in peer_indexes {
        node.add_upgrade_certificate(now, get_replica(*index), certificate.clone());
    }
}

#[test]
fn an_unscheduled_upgrade_needs_3_peers_that_serve_it_within_1_s() {
    let [certificate, other] = [LAST_TICK, LAST_TICK + PERIOD_TICKS]
        .map(|tick| sign_certificate(&[1, 2, 3, 4, 5], create_statement(tick, 0)));
    let mut node = start_node(
        FIRST_TICK,
        UpgradeStart::default(),
        HorizonRecord::default(),
    );
    serve_certificate(&mut node, 0, &[1, 2, 2], &certificate);
    serve_certificate(&mut node, 0, &[3], &other);
    serve_certificate(&mut node, SECOND, &[4, 5], &certificate);
    assert!(node.export_upgrade(SECOND + LATER, 0).is_none());
    serve_certificate(&mut node, SECOND, &[6], &certificate);
    assert!(node.export_upgrade(SECOND + LATER, 0).is_some());
}

#[test]
fn no_certificate_counts_that_contradicts_the_state_or_lacks_a_quorum() {
    let snapshot_tick = LAST_TICK - PERIOD_TICKS;
    let mut other_program = create_statement(LAST_TICK, 0);
    other_program.release.program_digest = Digest([8; 32]);
    let known_tick = snapshot_tick + KEY_ACTIVATION_TICKS;
    for certificate in [
        sign_certificate(&[1, 2, 3, 4], create_statement(LAST_TICK, 0)),
        sign_certificate(&[1, 2, 3, 4, 4], create_statement(LAST_TICK, 0)),
        sign_certificate(&[1, 2, 3, 4, 5], other_program),
        sign_certificate(&[1, 2, 3, 4, 5], create_statement(snapshot_tick, 0)),
        sign_certificate(&[1, 2, 3, 4, 5], create_statement(known_tick, 0)),
    ] {
        let mut node = start_node(snapshot_tick, create_schedule(), HorizonRecord::default());
        serve_certificate(&mut node, 0, &[1, 2, 3], &certificate);
        let message = Message::UpgradeCertificate(certificate.clone().into());
        node.handle_message(0, get_replica(1), message);
        assert!(node.export_upgrade(LATER, 0).is_none(), "{certificate:?}");
    }
}

#[test]
fn a_replica_that_missed_the_change_follows_only_a_certificate_that_it_has_asked_for() {
    let certificate = sign_certificate(&[1, 2, 3, 4, 5], create_statement(LAST_TICK, 0));
    for (horizon_tick, is_history_lost, expected) in [
        (FIRST_TICK, false, false),
        (FIRST_TICK, true, true),
        (LAST_TICK + 1, false, true),
    ] {
        let horizon_record = HorizonRecord {
            horizon_tick,
            is_history_lost,
            ..HorizonRecord::default()
        };
        let mut node = start_node(FIRST_TICK, UpgradeStart::default(), horizon_record);
        let message = Message::UpgradeCertificate(certificate.clone().into());
        node.handle_message(0, get_replica(1), message);
        assert!(node.export_upgrade(LATER, 0).is_none());
        serve_certificate(&mut node, 0, &[1, 2, 3], &certificate);
        let export = node.export_upgrade(SILENCE_TIMEOUT, 0).unwrap();
        assert_eq!((export.snapshot, export.is_history_lost), (None, expected));
    }
}

#[test]
fn an_upgraded_replica_ignores_the_past_upgrade_and_an_earlier_state() {
    let upgrade = UpgradeStart {
        last_batch: Some(create_image(LAST_TICK, 0).checkpoint.batch),
        ..create_schedule()
    };
    let mut node = start_node(LAST_TICK - PERIOD_TICKS, upgrade, HorizonRecord::default());
    let is_restore = |it: &Action| matches!(it, Action::Execution(ExecutionCommand::Restore(_)));
    assert!(!node.poll(0).iter().any(is_restore));
    let status = node.get_status(0);
    assert_eq!((status.tick, status.upgrade_tick), (LAST_TICK, None));
    let certificate = sign_certificate(&[1, 2, 3, 4, 5], create_statement(LAST_TICK, 0));
    serve_certificate(&mut node, 0, &[1, 2, 3], &certificate);
    assert!(node.export_upgrade(LATER, 0).is_none());
}

/// Starts replica 0 after an upgrade at `previous_tick`, and lets it hear 4 peers for a second.
/// Returns its phase, and the highest horizon that it has logged.
fn run_after_upgrade(previous_tick: u64, is_admitted: bool, is_scheduled: bool) -> (Phase, u64) {
    let last_batch = create_image(previous_tick, 0).checkpoint.batch;
    let upgrade = UpgradeStart {
        last_batch: Some(last_batch),
        is_admitted,
        scheduled: None,
    };
    let mut node = start_node(previous_tick, upgrade, HorizonRecord::default());
    if let Some(upgrade) = create_schedule().scheduled.filter(|_| is_scheduled) {
        node.handle_execution_event(0, ExecutionEvent::UpgradeScheduled(upgrade));
    }
    node.handle_execution_event(0, ExecutionEvent::Restored(last_batch));
    let mut horizon_tick = 0;
    for now in (0..SECOND).step_by(10_000) {
        for index in 1..5 {
            let heartbeat = Heartbeat {
                applied_tick: previous_tick,
                ..Heartbeat::default()
            };
            node.handle_message(now, get_replica(index), Message::Heartbeat(heartbeat));
        }
        for action in node.poll(now) {
            match action {
                Action::Persist(sequence) => node.handle_persisted(sequence),
                Action::Append {
                    record: LogRecord::Horizon(horizon_record),
                    ..
                } => horizon_tick = horizon_tick.max(horizon_record.horizon_tick),
                _ => {}
            }
        }
    }
    (node.get_status(SECOND).phase, horizon_tick)
}

#[test]
fn only_the_direct_successor_of_an_admitted_process_skips_the_start_up_rule() {
    assert_eq!(run_after_upgrade(LAST_TICK, true, false).0, Phase::Voting);
    assert_eq!(
        run_after_upgrade(LAST_TICK, false, false),
        (Phase::Starting, 0)
    );
}

#[test]
fn the_horizon_ends_at_the_last_tick() {
    assert!(run_after_upgrade(LAST_TICK - 4, true, false).1 > LAST_TICK);
    assert_eq!(run_after_upgrade(LAST_TICK - 4, true, true).1, LAST_TICK);
}
