//! Opens a whole cluster that ran under the rules of version 2, and upgrades it.
//!
//! Its keys protect nothing. Its history has an input for each rule that version 3 changed: a permit
//! for a block that becomes occupied and is withdrawn, a confirmation after a key rotation and one
//! without a height, and a report, query, stop order and passage for retired block 5. Replicas 6 and
//! 5 were killed before its last commands. `answers.jsonl` is what that version printed for
//! `audit replay`.

mod support;

use std::path::Path;

use support::{LocalCluster, TIMEOUT, extract_fixture, run_vumara};
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, RestrictionId, SegmentId, TrainId,
};
use vumara_client::DispatcherClient;
use vumara_config::read_device_keys;
use vumara_protocol::REPLICA_COUNT;

const ANSWERS: &str = include_str!("fixtures/released-version-2/answers.jsonl");

const ARCHIVE: &str = "released-version-2/cluster.tar.xz";

fn replay_audit_log(directory: &Path, implementation: &str) -> String {
    let output = run_vumara(
        directory,
        [
            "audit",
            "replay",
            "--cluster=.",
            "--implementation",
            implementation,
        ],
    );
    assert!(output.status.success(), "output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_implementation_replays_the_audit_log_to_the_certified_answers() {
    let directory = extract_fixture(ARCHIVE);
    for name in ["tables", "records", "bitsets", "relations"] {
        assert_eq!(
            replay_audit_log(directory.path(), name),
            ANSWERS,
            "implementation={name}"
        );
    }
}

fn run_query(directory: &Path, line: &str) -> String {
    let output = run_vumara(directory, format!("audit {line} --cluster=.").split(' '));
    assert!(output.status.success(), "output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_audit_log_verifies_and_answers_queries() {
    let directory = extract_fixture(ARCHIVE);
    run_query(directory.path(), "verify");
    let text = run_query(directory.path(), "holder --block=B2");
    for expected in [
        "was held by train 0 at height 115",
        "dispatcher 0 permitted train 0 on sight",
        "dispatcher 1 permitted train 0 on sight",
        "Grant:        height 10 ",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    assert_eq!(run_query(directory.path(), "export").lines().count(), 44);
}

/// That release wrote this log while 4 replicas were paused for 2.5 s, and then refused it: "the batch
/// time steps back" at height 928. Restriction 7 was imposed at height 5, and lifted at height 1,131.
#[test]
fn an_audit_log_that_a_pause_made_unverifiable_verifies_and_answers_queries() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/released-pause");
    let text = run_query(&directory, "verify");
    assert!(text.contains("from genesis to height 1601"), "{text}");
    for (height, expected) in [(1_130, true), (1_131, false)] {
        let text = run_query(&directory, &format!("holder --block=B5 --height={height}"));
        assert_eq!(
            text.contains("7, a stop by dispatcher 0"),
            expected,
            "{text}"
        );
    }
    let text = run_query(&directory, "export --block=B5");
    assert!(text.contains(r#""command":{"lift":{"id":7}}"#), "{text}");
}

#[test]
fn an_export_from_0_is_incomplete_without_the_first_segment() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/released-pause");
    let log = "--log=audit/0000000000-00000000000000000001.audit";
    for (log, is_late) in [(log, true), ("--log=audit", false)] {
        let output = run_vumara(&directory, ["audit", "export", "--cluster=.", log]);
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{text}");
        assert_eq!(text.contains("starts after height 1"), is_late, "{text}");
    }
    for start in ["--from-height=0", "--from=0"] {
        run_query(&directory, &format!("export {start}"));
        let output = run_vumara(&directory, ["audit", "export", "--cluster=.", log, start]);
        support::assert_refused(&output, &["the log starts after height 1"]);
    }
}

#[test]
fn replicas_with_different_last_batches_agree_where_the_new_rules_begin() {
    let mut cluster = LocalCluster::open(extract_fixture(ARCHIVE));
    cluster.start_replicas(0..REPLICA_COUNT);
    let _observer = cluster.start_observer();
    let key_file = cluster.directory.0.join("devices/dispatcher-4.keys");
    let keys = read_device_keys(&key_file, cluster.config.cluster_id)
        .unwrap()
        .remove(0);
    let mut console =
        DispatcherClient::connect(&cluster.create_service_config(), keys, TIMEOUT).unwrap();
    let mut send_command = |command| console.send_command(&command, TIMEOUT).unwrap().reply;

    let reply = send_command(Command::ShowTrain { train: TrainId(0) });
    let CommandReply::Train { record, .. } = reply else {
        panic!("reply={reply:?}");
    };
    assert_eq!(
        (record.path, record.permit),
        (vec![SegmentId(2), SegmentId(4)], vec![BlockId(3)])
    );
    let reply = send_command(Command::ShowRestriction {
        id: RestrictionId(9),
    });
    assert!(
        matches!(reply, CommandReply::Restriction { .. }),
        "reply={reply:?}"
    );
    let block = BlockId(5);
    assert_eq!(
        send_command(Command::ShowBlock { block }),
        CommandReply::Refused(CommandRefusal::UnknownBlock { block })
    );

    let last_answer = console
        .send_command(&Command::ShowBlock { block }, TIMEOUT)
        .unwrap()
        .certificate
        .answer;
    for index in 0..REPLICA_COUNT {
        cluster.wait_for_status(index, "a new checkpoint is stable", |status| {
            assert_eq!(status.node.execution_alarm_count, 0, "replica={index}");
            status.node.stable_height >= last_answer.height
        });
    }
    support::wait_until("the audit log has the new answers", || {
        let output = run_vumara(&cluster.directory.0, ["audit", "replay", "--cluster=."]);
        output.status.success()
            && (output.stdout.strip_prefix(ANSWERS.as_bytes()))
                .is_some_and(|later| !later.is_empty())
    });
}
