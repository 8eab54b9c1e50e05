//! Opens a whole cluster that release 0.5.0 ran until all its processes were killed.
//!
//! Its keys protect nothing. `vumara dev` moved trains over 200 blocks with controlled switches.
//! Dispatchers imposed 4 restrictions, named train 0, began the removal of train 2, and added a train.
//! Each `replica.toml` revokes observer 1. `answers.jsonl` is what that release printed for `audit replay`.

mod support;

use std::fs;
use std::path::Path;

use support::{LocalCluster, extract_fixture, run_vumara};
use vumara_authority::TrainStatus;
use vumara_config::{ClusterConfig, ObserverKeys};
use vumara_execution::{Implementation, STATE_VERSIONS, StateMachine, read_snapshot_version};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaConfig;
use vumara_service::follower::FollowerClient;

const ARCHIVE: &str = "released-version-5/cluster.tar.xz";
const RESTRICTION_IDS: [u32; 4] = [236_107, 602_221, 641_231, 833_654];

fn run_command(directory: &Path, line: &str) -> String {
    let output = run_vumara(directory, line.split(' '));
    assert!(output.status.success(), "line={line:?} output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_audit_log_replays_to_the_certified_answers() {
    let directory = extract_fixture(ARCHIVE);
    let expected = fs::read_to_string(directory.path().join("answers.jsonl")).unwrap();
    assert!(run_command(directory.path(), "audit replay --cluster=.") == expected);
}

#[test]
fn a_recovery_converts_the_state() {
    let directory = extract_fixture(ARCHIVE);
    let survivors = String::from_iter((0..5).map(|index| format!(" replica-{index}/data")));
    let line = format!("recover --cluster=. --audit-log=audit --output=epoch-1{survivors}");
    run_command(directory.path(), &line);
    let config = ClusterConfig::load(&directory.path().join("epoch-1")).unwrap();
    let (initial, genesis) = (config.initial(), config.load_genesis().unwrap());
    assert_eq!(read_snapshot_version(&genesis), Some(*STATE_VERSIONS.end()));
    let state = StateMachine::restore(
        &initial.to_cluster(),
        &initial.to_authority_configuration(initial.load_layout().unwrap()),
        &Implementation::list_all()[0],
        &genesis,
    );
    let snapshot = state.unwrap().export_snapshot().unwrap();
    let ids = Vec::from_iter(snapshot.restrictions.iter().map(|it| it.id.0));
    assert_eq!(ids[..4], RESTRICTION_IDS);
    assert_eq!(
        (snapshot.trains.len(), &*snapshot.names[0].name),
        (23, "IC204")
    );
    assert!(matches!(
        snapshot.trains[2].status,
        TrainStatus::Removing { .. }
    ));
    assert!(!snapshot.trains[2].path.is_empty());
}

#[test]
fn the_replicas_continue_from_their_data_directories_and_the_observer_from_its_log() {
    let mut cluster = LocalCluster::open(extract_fixture(ARCHIVE));
    let directory = cluster.directory.0.clone();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.checkpoint_interval_ms = 500
        })
        .unwrap();
    }
    // Without two of them, the other five must all complete their stored ticks.
    cluster.start_replicas(0..5);
    let _observer = cluster.start_observer();
    let text = run_command(&directory, "dispatch --cluster=. --json list");
    for id in RESTRICTION_IDS {
        assert!(text.contains(&id.to_string()), "id={id}, text={text}");
    }
    for index in 5..REPLICA_COUNT {
        let edit = |config: &mut ReplicaConfig| config.revoked_observers.clear();
        ReplicaConfig::edit_file(&cluster.directory, support::create_id(index), edit).unwrap();
    }
    cluster.start_replicas(5..REPLICA_COUNT);
    let (config, replica) = (&cluster.config, support::create_id(6));
    let keys = ObserverKeys::load(&directory.join("observer-1.key"), config.cluster_id).unwrap();
    let (address, identity) = (
        config.get_replica(replica).addresses.follower,
        config.to_cluster(),
    );
    support::wait_until("the revocation of release 0.5.0 is replicated", || {
        let error =
            FollowerClient::connect(address, &identity, replica, &keys, support::TIMEOUT).err();
        error
            .expect("observer 1 was admitted")
            .to_string()
            .contains("Revoked")
    });

    let result: serde_json::Value = serde_json::from_str(&text).unwrap();
    let height = result["results"][0]["height"].as_u64().expect(&text);
    for index in 0..REPLICA_COUNT {
        cluster.wait_for_status(index, "a new checkpoint is stable", |status| {
            assert_eq!(status.node.execution_alarm_count, 0, "replica={index}");
            status.node.stable_height >= height
        });
    }
    cluster.wait_for_audit_height(height);
    let answers = fs::read_to_string(directory.join("answers.jsonl")).unwrap();
    let replayed = run_command(&directory, "audit replay --cluster=.");
    assert!(replayed.starts_with(&answers) && replayed.len() > answers.len());
}
