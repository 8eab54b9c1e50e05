//! Opens a whole cluster that ran under version 3, and upgrades or recovers it.
//!
//! Its keys protect nothing. On a line of 16 blocks, epoch 0 split `B11` under speed limit 2, added a
//! train, removed `B15`, raised the report age and replaced the key of replica 2. In epoch 1, a second
//! session of train 1 released `B4`, train 2 got a passage on `B8`, the removal of train 3 began, and
//! identifier 1 was reused. Change 4, which splits `B14` and gives replica 3 `renewed-3.key`, is applied
//! and unpublished, and dispatcher 1 has proposed to lift limit 2. Replicas 6 and 5 were killed before
//! the last commands. Each `answers.jsonl` is what that version printed for `audit replay`.

mod support;

use std::fs;
use std::path::Path;

use support::{LocalCluster, extract_fixture, run_vumara};
use vumara_authority::{BlockId, SegmentId, Snapshot, TrainId, TrainStatus};
use vumara_config::ClusterConfig;
use vumara_execution::{Implementation, StateMachine, read_snapshot_version};
use vumara_layout::Succession;
use vumara_observer::log::{SegmentReader, list_segments};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, SnapshotImage};
use vumara_server::ReplicaConfig;

const ARCHIVE: &str = "released-version-3/cluster.tar.xz";

fn run_command(directory: &Path, line: &str) -> String {
    let output = run_vumara(directory, line.split(' '));
    assert!(output.status.success(), "line={line:?} output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn restore_state(
    config: &ClusterConfig,
    implementation: &Implementation,
    image: &SnapshotImage,
) -> StateMachine {
    let initial = config.initial();
    let configuration = initial.to_authority_configuration(initial.load_layout().unwrap());
    StateMachine::restore(&initial.to_cluster(), &configuration, implementation, image).unwrap()
}

fn assert_state_is_whole(snapshot: &Snapshot) {
    let paths = Vec::from_iter(snapshot.trains.iter().map(|it| it.path.first().copied()));
    assert_eq!(
        paths,
        [Some(0), None, Some(14), Some(18), None].map(|it| it.map(SegmentId))
    );
    assert!(matches!(
        snapshot.trains[3].status,
        TrainStatus::Removing { .. }
    ));
    let names = Vec::from_iter(snapshot.names.iter().map(|it| it.name.as_str()));
    assert_eq!(names, ["IC204", "RE7", "RB25"]);
    let ids = Vec::from_iter(snapshot.restrictions.iter().map(|it| it.id.0));
    assert_eq!(ids[..4], [1, 2, 5, 6]);
    assert_eq!(snapshot.reasons[0].reason, "Bridge");
    let passages = Vec::from_iter(snapshot.passages.iter().map(|it| (it.train, it.block)));
    assert_eq!(passages, [(TrainId(2), BlockId(8))]);
    let withholdings = snapshot.withholdings.iter().map(|it| (it.train, it.block));
    assert_eq!(Vec::from_iter(withholdings), [(TrainId(1), BlockId(4))]);
    let successions =
        (snapshot.successions.iter()).map(|it| (it.retired.0, it.successors.len(), it.is_complete));
    assert_eq!(
        Vec::from_iter(successions),
        [(11, 2, true), (14, 2, true), (15, 0, false)]
    );
    let reuses = snapshot.restrictions.iter().map(|it| it.creation.is_reused);
    assert_eq!(Vec::from_iter(reuses)[..4], [true, false, false, false]);
    assert!(snapshot.lifted_buckets.contains(&3) && snapshot.proposals.is_empty());
}

#[test]
fn both_epochs_replay_to_the_certified_answers() {
    let directory = extract_fixture(ARCHIVE);
    for cluster in ["epoch-0", "."] {
        let expected = fs::read_to_string(directory.path().join(cluster).join("answers.jsonl"));
        let line = format!("audit replay --cluster={cluster} --log=audit");
        assert!(
            run_command(directory.path(), &line) == expected.unwrap(),
            "cluster={cluster}"
        );
    }
}

#[test]
fn a_query_of_the_present_is_refused_under_an_outdated_cluster_file() {
    let directory = extract_fixture(ARCHIVE);
    for query in ["holder --block=B0", "export", "journey --train=0"] {
        let line = format!("audit {query} --cluster=epoch-0 --log=audit");
        let output = support::run_vumara(directory.path(), line.split(' '));
        support::assert_refused(&output, &["the log continues in epoch=1"]);
        run_command(directory.path(), &format!("{line} --epoch=0"));
    }
}

/// Returns each retired block with its successors, and whether they are complete.
fn list_entries(successions: &[Succession]) -> Vec<(u32, Vec<u32>, bool)> {
    let list_successors = |it: &Succession| it.successors.iter().map(|block| block.0).collect();
    Vec::from_iter(
        successions
            .iter()
            .map(|it| (it.retired.0, list_successors(it), it.is_complete)),
    )
}

#[test]
fn the_file_of_changes_gets_its_successions_also_after_it_is_written_again() {
    let directory = extract_fixture(ARCHIVE);
    let path = directory.path().join("changes.bin");
    for version in [1, 2] {
        assert_eq!(fs::read(&path).unwrap()[8], version);
        let config = ClusterConfig::load(directory.path()).unwrap();
        let differences = config.load_differences().unwrap().into_iter();
        let successions = Vec::from_iter(differences.flat_map(|it| it.successions));
        assert_eq!(
            list_entries(&successions),
            [(11, vec![16, 17], true), (15, vec![], false)]
        );
        config.write_changes(&path).unwrap();
    }
}

#[test]
fn the_replay_reproduces_each_stored_snapshot_and_every_implementation_converts_it_alike() {
    let directory = extract_fixture(ARCHIVE);
    let config = ClusterConfig::load(directory.path()).unwrap();
    let segments = list_segments(&directory.path().join("audit")).unwrap();
    let create_image = |state: &StateMachine| state.begin_checkpoint().unwrap().run().unwrap();
    let mut images = Vec::new();
    for implementation in Implementation::list_all() {
        let (mut reader, genesis) = SegmentReader::open(&segments[2], &config).unwrap();
        let mut state = restore_state(&config, &implementation, &genesis);
        let mut matched_count = 0;
        while let Some(run) = reader.read_run().unwrap() {
            for batch in &run.batches {
                state.execute_batch(batch).unwrap();
                let (image, height) = (create_image(&state), batch.id().height);
                for index in 0..REPLICA_COUNT {
                    let path = format!("replica-{index}/data/snapshot-{height:020}");
                    if let Ok(bytes) = fs::read(directory.path().join(&path)) {
                        assert!(bytes.starts_with(&image.bytes), "path={path}");
                        state = restore_state(&config, &implementation, &image);
                        matched_count += 1;
                    }
                }
            }
        }
        assert!(
            matched_count >= REPLICA_COUNT,
            "matched_count={matched_count}"
        );
        assert_eq!(state.export_snapshot().unwrap().proposals.len(), 1);
        state.upgrade_state().unwrap();
        assert_state_is_whole(&state.export_snapshot().unwrap());
        assert_eq!(
            (state.chain().number(), state.chain().published_number()),
            (4, 3)
        );
        let expected = [
            (11, vec![16, 17], true),
            (15, vec![], false),
            (14, vec![18, 19], true),
        ];
        assert_eq!(list_entries(state.successions()), expected);
        images.push(create_image(&state));
    }
    images.dedup();
    assert_eq!(
        Vec::from_iter(images.iter().map(read_snapshot_version)),
        [Some(*vumara_execution::STATE_VERSIONS.end())]
    );
}

#[test]
fn a_recovery_converts_the_state() {
    let directory = extract_fixture(ARCHIVE);
    let survivors = String::from_iter((0..5).map(|index| format!(" replica-{index}/data")));
    run_command(
        directory.path(),
        &format!("recover --cluster=. --audit-log=audit --output=epoch-2{survivors}"),
    );
    let config = ClusterConfig::load(&directory.path().join("epoch-2")).unwrap();
    let state = restore_state(
        &config,
        &Implementation::list_all()[0],
        &config.load_genesis().unwrap(),
    );
    assert_state_is_whole(&state.export_snapshot().unwrap());
    assert_eq!(state.chain().published_number(), 4);
}

#[test]
fn the_upgraded_cluster_keeps_its_state_and_completes_the_unpublished_change() {
    let mut cluster = LocalCluster::open(extract_fixture(ARCHIVE));
    let directory = cluster.directory.0.clone();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 2_000
        })
        .unwrap();
    }
    // It exits when the change replaces its key, perhaps before it is seen to be ready.
    cluster.spawn_replica(3);
    cluster.start_replicas([0, 1, 2, 4, 5, 6]);
    let _observer = cluster.start_observer();
    run_command(&directory, "change sync --cluster=.");
    assert_eq!(
        ClusterConfig::load(&directory)
            .unwrap()
            .published_changes()
            .len(),
        4
    );
    let text = run_command(&directory, "dispatch --cluster=. --json show-block B4");
    let result: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(
        result["results"][0]["reply"]["block"]["holder"], 1,
        "{text}"
    );
    let text = run_command(&directory, "dispatch --cluster=. show-restriction 6");
    assert!(text.contains("B14a") && text.contains("B14b"), "{text}");

    let height = result["results"][0]["height"].as_u64().expect(&text);
    for index in (0..REPLICA_COUNT).filter(|&index| index != 3) {
        cluster.wait_for_status(index, "a new checkpoint is stable", |status| {
            assert_eq!(status.node.execution_alarm_count, 0, "replica={index}");
            status.node.stable_height >= height
        });
    }
    let answers = fs::read(directory.join("answers.jsonl")).unwrap();
    support::wait_until("the audit log has the new answers", || {
        let output = run_vumara(&directory, ["audit", "replay", "--cluster=."]);
        output.status.success()
            && output.stdout.starts_with(&answers)
            && output.stdout.len() > answers.len()
    });
}
