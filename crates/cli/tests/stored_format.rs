//! Opens a committed data directory, so that a change of any stored format is noticed.
//!
//! After a deliberate change, raise `vumara_storage::FORMAT_VERSION` and record a new fixture with
//! `VUMARA_RECORD_FIXTURE=1 cargo test -p vumara-cli --test stored_format`.

mod support;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use support::{GRANTED_PATH, LocalCluster, copy_directory};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_consensus::LogRecord;
use vumara_execution::{Implementation, StateMachine};
use vumara_launcher::Signal;
use vumara_protocol::{ReplicaId, SnapshotImage};
use vumara_recovery::{AuditTail, RecoveryOptions, recover_cluster};
use vumara_server::{ReplicaConfig, get_storage_identity, read_data_directory};
use vumara_storage::{DataDirectory, FORMAT_VERSION, LogOptions, OsFileSystem};

/// Saves the public files and the data directory of replica 0, after a grant and a checkpoint.
fn record_fixture(fixture: &Path) {
    let mut cluster = LocalCluster::create();
    let data_path = cluster.get_replica_path(0, "data");
    fs::remove_dir_all(&data_path).unwrap();
    let options = LogOptions {
        segment_bytes: 16 << 10,
        ..LogOptions::default()
    };
    DataDirectory::initialize(
        Arc::new(OsFileSystem),
        &data_path,
        get_storage_identity(&cluster.config, support::create_id(0)),
        options,
    )
    .unwrap();
    // Long ticks keep the log small, and a long interval leaves batches after the checkpoint.
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 16_000;
            config.consensus.checkpoint_interval_ms = 2_000;
        })
        .unwrap();
    }
    cluster.start_replicas(0..7);
    cluster.grant_path();
    let granted_height =
        vumara_server::fetch_status(cluster.config.replicas[0].addresses.http, support::TIMEOUT)
            .unwrap()
            .node
            .final_height;
    cluster.wait_for_status(0, "the grant is in a stable checkpoint", |status| {
        status.node.stable_height > granted_height
    });
    cluster.assert_path_is_held();
    cluster.wait_for_status(0, "batches follow the checkpoint", |status| {
        status.node.final_height > status.node.stable_height + 1
    });
    cluster.stop_replica(0, Signal::TERM);
    let _ = fs::remove_dir_all(fixture);
    copy_directory(&data_path, &fixture.join("data"));
    fs::remove_dir_all(fixture.join("data/archive")).unwrap();
    for name in [
        ClusterDirectory::CLUSTER_FILE,
        ClusterDirectory::LAYOUT_FILE,
    ] {
        fs::copy(cluster.directory.0.join(name), fixture.join(name)).unwrap();
    }
}

#[test]
fn the_fixture_of_each_format_version_is_restored_by_every_implementation() {
    let get_path = |version: u32| {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{version}"))
    };
    if std::env::var_os("VUMARA_RECORD_FIXTURE").is_some() {
        record_fixture(&get_path(FORMAT_VERSION));
    }
    (1..=FORMAT_VERSION).for_each(|version| check_fixture(&get_path(version)));
    assert!(
        !get_path(FORMAT_VERSION + 1).exists(),
        "FORMAT_VERSION={FORMAT_VERSION} is below the newest fixture's"
    );
}

/// A recovery without an upgrade executes the survivor's batches after an audit log that ends at `snapshot`.
fn check_recovery(config: &ClusterConfig, data_directory: &Path, snapshot: &SnapshotImage) {
    let tail = AuditTail {
        snapshot: snapshot.clone(),
        batches: Vec::new(),
        finalizations: Vec::new(),
        read_batch_ids: Arc::new(|_| Vec::new()),
        damage: None,
        changes: Vec::new(),
        later_links: Vec::new(),
        highest_epoch: 0,
        statements: Vec::new(),
    };
    let directory = tempfile::tempdir().unwrap();
    copy_directory(data_directory, &directory.path().join("data"));
    // The fixture has no secrets, and a recovery writes its key records beside the cluster file.
    let copy = ClusterDirectory(directory.path().to_owned());
    for name in [
        ClusterDirectory::CLUSTER_FILE,
        ClusterDirectory::LAYOUT_FILE,
    ] {
        fs::copy(config.path.with_file_name(name), copy.0.join(name)).unwrap();
    }
    let config = &ClusterConfig::load(&copy.0).unwrap();
    let secret = vumara_protocol::MasterSecret(vumara_protocol::MacKey([1; 16]));
    (vumara_config::ProvisioningKeys::new(config.cluster_id, [secret; 7], secret))
        .save(&copy.get_provisioning_file())
        .unwrap();
    let options = RecoveryOptions {
        survivors: vec![directory.path().join("data")],
        audit_tail: Some(tail),
        accepts_data_loss: true,
        ..RecoveryOptions::default()
    };
    let report = recover_cluster(config, &options, &directory.path().join("new")).unwrap();
    let new = report.cluster;
    assert!(new.genesis.batch.height > snapshot.checkpoint.batch.height);
    let state = StateMachine::restore(
        &new.to_cluster(),
        &new.to_authority_configuration(new.load_layout().unwrap()),
        &Implementation::list_all()[0],
        &new.load_genesis().unwrap(),
    );
    assert_eq!(
        state.unwrap().export_snapshot().unwrap().trains[0].path,
        GRANTED_PATH
    );
}

fn check_fixture(fixture: &Path) {
    let config = ClusterConfig::load(fixture).unwrap();
    let copy = tempfile::tempdir().unwrap();
    copy_directory(&fixture.join("data"), copy.path());
    let directory = DataDirectory::open(
        Arc::new(OsFileSystem),
        copy.path(),
        get_storage_identity(&config, support::create_id(0)),
    )
    .unwrap();
    let stored = read_data_directory(&directory).unwrap();
    let (snapshot, (_, records)) = (stored.snapshot.unwrap(), stored.log.unwrap());

    let cluster = config.to_cluster();
    let (mut batches, mut vote_count, mut certificate_count) = (Vec::new(), 0, 0);
    for record in records {
        match record {
            LogRecord::Version1Vote(vote) => vote_count += usize::from(vote.is_valid(&cluster)),
            LogRecord::Statements(statements) => {
                vote_count += statements
                    .iter()
                    .filter(|held| held.is_valid(&cluster))
                    .count()
            }
            LogRecord::Certificate(certificate) => {
                certificate_count += usize::from(certificate.verify(&cluster).is_ok())
            }
            LogRecord::Batch(batch) | LogRecord::Version1Batch(batch) => batches.push(batch),
            _ => {}
        }
    }
    assert!(vote_count > 0 && certificate_count > 0);
    check_recovery(&config, &fixture.join("data"), &snapshot);

    let configuration = config.to_authority_configuration(config.load_layout().unwrap());
    for implementation in Implementation::list_all() {
        let mut state =
            StateMachine::restore(&cluster, &configuration, &implementation, &snapshot).unwrap();
        while let Some(batch) = batches
            .iter()
            .find(|batch| batch.parent() == state.last_batch())
        {
            state.execute_batch(batch).unwrap();
        }
        assert!(state.last_batch().height > snapshot.checkpoint.batch.height);
        assert_eq!(
            state.export_snapshot().unwrap().trains[0].path,
            GRANTED_PATH
        );
    }
}
