//! The steps on the replicas' machines.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use vumara_config::{ReplicaKeys, Visibility, replace_toml};
use vumara_storage::Salvage;

use super::losses::NEW_KEY_SEED;
use super::*;
use crate::machine::get_new_key_name;
use crate::{collect_evidence, install_epoch, sign_last_statement};

impl Fixture {
    /// Collects the evidence of the replica `index` into the directory `NAME-INDEX`.
    pub(super) fn collect_as(&self, index: usize, name: &str) -> PathBuf {
        let directory = &self.cluster.directory;
        let config_path = directory.get_replica_file(ReplicaId::new(index).unwrap());
        let output_directory = directory.0.join(format!("{name}-{index}"));
        collect_evidence(&config_path, &output_directory).unwrap();
        output_directory
    }

    /// Signs the manifest in `name` with copies of the recovery keys, whose files keep no record.
    fn sign_output(&self, name: &str) {
        let (directory, copies) = (&self.cluster.directory, tempfile::tempdir().unwrap());
        let key_files = [0, 1].map(|index| {
            let copy = copies.path().join(index.to_string());
            fs::copy(directory.get_recovery_key_file(index), &copy).unwrap();
            copy
        });
        sign_last_statement(&directory.0.join(name), &key_files).unwrap();
    }

    /// Signs the output, and installs that for `source_index` on the machine of `index`.
    pub(super) fn install_output(&self, index: usize, source_index: usize) -> Result<(), String> {
        self.sign_output("recovered");
        let directory = &self.cluster.directory;
        let config_path = directory.get_replica_file(ReplicaId::new(index).unwrap());
        let source = directory
            .0
            .join(format!("recovered/replica-{source_index}"));
        (install_epoch(&config_path, &source).map(drop)).map_err(|error| format!("{error:#}"))
    }
}

#[track_caller]
pub(super) fn assert_error(result: Result<(), String>, expected: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_collected_key_stays_on_its_machine_and_is_installed_once() {
    let (fixture, replica) = (Fixture::create(), ReplicaId::FIRST);
    let (root, old_keys) = (
        &fixture.cluster.directory.0,
        fixture.cluster.load_keys(replica),
    );
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let evidence = fixture.collect_as(0, "evidence");
    // A later run does not invalidate the first one's key.
    fixture.collect_as(0, "unused");
    let report = fixture.recover_without_proven_loss(&[&survivor, &evidence]);
    let public_key = report.cluster.replicas[0].public_key;
    assert_eq!(
        report.renewed_replicas,
        Vec::from_iter(ReplicaId::all().skip(1))
    );
    for directory in [evidence, root.join("recovered/replica-0")] {
        assert!(!directory.join(get_new_key_name(public_key)).exists());
    }

    let data_directory = root.join("replica-0/data");
    assert_error(fixture.install_output(0, 1), "is for replica=1");
    let running_replica = Salvage::open(&data_directory).unwrap();
    assert_error(fixture.install_output(0, 0), "locked");
    drop(running_replica);
    assert_eq!(
        ClusterConfig::load(&root.join("replica-0")).unwrap().epoch,
        0
    );
    fixture.install_output(0, 0).unwrap();
    let keys = fixture.cluster.load_keys(replica);
    assert_eq!(keys.to_signing_key().public_key(), public_key);
    assert_eq!(keys.master_secret.0.0, old_keys.master_secret.0.0);
    let epochs = [
        data_directory.join("before-epoch-1"),
        data_directory.clone(),
    ]
    .map(|path| Salvage::open(&path).unwrap().identity.unwrap().epoch);
    assert_eq!(epochs, [0, 1]);
    let old_cluster = ClusterConfig::load(&root.join("replica-0/before-epoch-1")).unwrap();
    assert_eq!(
        old_cluster.load_genesis().unwrap().checkpoint.batch.height,
        0
    );

    // Another empty log would let the replica vote twice.
    fs::remove_dir_all(&data_directory).unwrap();
    assert_error(fixture.install_output(0, 0), "already installed");
    assert!(!data_directory.exists());
}

#[test]
fn an_interrupted_installation_can_be_repeated() {
    let fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    fixture.recover_without_proven_loss(&[&survivor]);
    for (index, name) in ["data/metadata.tmp", "data/public-keys-1.toml"]
        .iter()
        .enumerate()
    {
        let machine = fixture.cluster.directory.0.join(format!("replica-{index}"));
        fs::create_dir(machine.join(name)).unwrap();
        fixture.install_output(index, index).unwrap_err();
        fs::remove_dir(machine.join(name)).unwrap();
        fixture.install_output(index, index).unwrap();
        let old_data = Salvage::open(&machine.join("data/before-epoch-1")).unwrap();
        assert_eq!(old_data.read_intact_log(), Ok(Vec::new()));
        assert_eq!(
            ClusterConfig::load(&machine.join("before-epoch-1"))
                .unwrap()
                .epoch,
            0
        );
    }
}

#[test]
fn a_new_machine_needs_no_file_and_gets_a_new_master_secret_once() {
    let (fixture, replica) = (Fixture::create(), ReplicaId::new(3).unwrap());
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let report = fixture.recover_without_proven_loss(&[&survivor]);
    let (machine, old_keys) = (
        fixture.cluster.directory.get_replica_directory(replica),
        fixture.cluster.load_keys(replica),
    );
    fs::remove_dir_all(&machine).unwrap();
    fixture.install_output(3, 3).unwrap();
    let keys = fixture.cluster.load_keys(replica);
    assert_eq!(
        keys.to_signing_key().public_key(),
        report.cluster.replicas[3].public_key
    );
    assert!(keys.master_secret.0 != old_keys.master_secret.0 && !keys.key_table.is_empty());
    assert!(machine.join("replica.toml").exists());

    // A second machine would give the replica another empty log.
    fs::remove_dir_all(&machine).unwrap();
    assert_error(fixture.install_output(3, 3), "--renew-replica 3");
    assert!(!machine.exists());
}

#[test]
fn a_lost_key_file_needs_the_provisioning_file() {
    let fixture = Fixture::create();
    let directory = &fixture.cluster.directory;
    let mut survivors = vec![fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[])];
    fs::remove_file(directory.0.join("replica-2/replica.key")).unwrap();
    survivors.extend((0..7).map(|index| fixture.collect_as(index, "evidence")));
    let provisioning_file = directory.0.join("offline.key");
    fs::rename(directory.get_provisioning_file(), &provisioning_file).unwrap();
    let mut options = RecoveryOptions {
        survivors,
        accepts_data_loss: true,
        accepts_missing_key_records: true,
        renewed_replicas: [ReplicaId::FIRST].into(),
        ..RecoveryOptions::default()
    };
    let error = fixture.recover_with(&options).unwrap_err().to_string();
    assert!(
        error.contains("replicas [0, 2] have supplied no usable key file"),
        "{error}"
    );
    options.provisioning_file = Some(provisioning_file);
    let report = fixture.recover_with(&options).unwrap();
    assert_eq!(
        report.renewed_replicas,
        [0, 2].map(|it| ReplicaId::new(it).unwrap())
    );
}

#[test]
fn evidence_cannot_give_a_key_to_a_second_epoch_or_two_keys_to_a_replica() {
    let mut fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let [stale, repeated] = ["stale", "repeated"].map(|name| fixture.collect_as(0, name));
    fixture.assert_refused(&[&survivor, &stale, &repeated], "both of replica=0");
    fixture.recover_without_proven_loss(&[&survivor, &stale]);
    fixture.install_output(1, 1).unwrap();
    let discarded = fixture.collect_as(1, "discarded");
    let error = fixture
        .recover_from(&[&survivor, &stale, &discarded], true)
        .unwrap_err();
    assert!(error.to_string().contains("has used the key"), "{error}");

    let tail = fixture.create_audit_tail(4, 4);
    fixture.cluster.config =
        ClusterConfig::load(&fixture.cluster.directory.0.join("replica-1")).unwrap();
    let options = RecoveryOptions {
        survivors: vec![stale],
        audit_tail: Some(AuditTail {
            snapshot: fixture.cluster.config.load_genesis().unwrap(),
            ..tail
        }),
        accepts_data_loss: true,
        provisioning_file: Some(fixture.cluster.directory.get_provisioning_file()),
        ..RecoveryOptions::default()
    };
    let cluster = fixture.recover_with(&options).unwrap().cluster;
    let used_key = fixture.cluster.config.replicas[0].public_key;
    assert!(!cluster.get_public_keys().contains(&used_key));
}

#[test]
fn a_replica_whose_files_share_one_mount_point_keeps_its_directory_and_its_secrets() {
    let fixture = Fixture::create();
    let directory = &fixture.cluster.directory;
    let machine = directory.get_replica_directory(ReplicaId::new(1).unwrap());
    for entry in fs::read_dir(machine.join("data"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::rename(entry.path(), machine.join(entry.file_name())).unwrap();
    }
    vumara_server::ReplicaConfig::edit_file(directory, ReplicaId::new(1).unwrap(), |config| {
        config.data_directory = ".".into();
    })
    .unwrap();
    let inode = fs::metadata(&machine).unwrap().ino();
    let [first, second] = fixture.confirm_change();
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let survivor = fixture.write_survivor("survivor", &records, &[]);
    let evidence = fixture.collect_as(1, "evidence");
    assert!(evidence.join("metadata").exists() && !evidence.join("replica.key").exists());
    fixture.recover_without_proven_loss(&[&survivor, &evidence]);
    fixture.install_output(1, 1).unwrap();
    assert_eq!(Salvage::open(&machine).unwrap().identity.unwrap().epoch, 1);
    let installed = ClusterConfig::load(&machine).unwrap();
    installed.load_genesis().unwrap();
    assert_eq!(installed.number(), 1);
    assert_eq!(fs::metadata(&machine).unwrap().ino(), inode);
}

#[test]
fn evidence_cannot_supply_the_key_of_another_replica() {
    let fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let evidence = fixture.collect_as(1, "evidence");
    let path = evidence.join("new-key.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("replica_index = 1", "replica_index = 5")).unwrap();
    let error = fixture
        .recover_from(&[&survivor, &evidence], true)
        .unwrap_err();
    assert!(error.to_string().contains("has replica_index=5"), "{error}");
}

#[test]
fn evidence_contains_no_other_file_of_the_data_directory() {
    let fixture = Fixture::create();
    let machine = fixture.cluster.directory.0.join("replica-0");
    fs::copy(
        machine.join("replica.key"),
        machine.join("data/replica.key.bak"),
    )
    .unwrap();
    assert!(
        !fixture
            .collect_as(0, "evidence")
            .join("replica.key.bak")
            .exists()
    );
}

#[test]
fn the_master_secret_of_a_replaced_or_foreign_key_file_is_not_installed() {
    let fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    // The replacement of replica 0's key is lost.
    fixture
        .publish_change(9)
        .write_changes(&survivor.join("changes.bin"))
        .unwrap();
    let root = &fixture.cluster.directory.0;
    fs::copy(
        root.join("replica-2/replica.key"),
        root.join("replica-1/replica.key"),
    )
    .unwrap();
    let load_secret = |index| {
        (fixture.cluster.load_keys(ReplicaId::new(index).unwrap()))
            .master_secret
            .0
    };
    let old_secrets = [0, 1, 2].map(load_secret);
    let [replaced, foreign, own] = [0, 1, 2].map(|index| fixture.collect_as(index, "evidence"));
    let list_kept_replicas = |survivors: &[&PathBuf]| {
        let renewed_replicas = fixture
            .recover_from(survivors, true)
            .unwrap()
            .renewed_replicas;
        Vec::from_iter(
            (ReplicaId::all().filter(|it| !renewed_replicas.contains(it))).map(|it| it.index()),
        )
    };

    let keys = ReplicaKeys {
        signing_seed: NEW_KEY_SEED,
        ..fixture.cluster.load_keys(ReplicaId::FIRST)
    };
    replace_toml(
        &root.join("replica-0/replica.key"),
        Visibility::Secret,
        &keys,
    )
    .unwrap();
    assert_eq!(
        list_kept_replicas(&[&survivor, &fixture.collect_as(0, "newest")]),
        [0]
    );

    assert_eq!(
        list_kept_replicas(&[&survivor, &replaced, &foreign, &own]),
        [2]
    );
    for index in 0..3 {
        fixture.install_output(index, index).unwrap();
        assert_eq!(old_secrets.contains(&load_secret(index)), index == 2);
    }
    assert!(
        crate::machine::list_new_key_files(&root.join("replica-0"))
            .unwrap()
            .is_empty()
    );
}

/// Runs the start-up of the replica in `machine`, with its shutdown already requested.
fn start_replica(machine: &Path) {
    let shutdown = vumara_server::Shutdown::default();
    shutdown.request();
    vumara_server::run_replica(&machine.join("replica.toml"), Default::default(), shutdown)
        .unwrap();
}

#[test]
fn a_start_during_an_interrupted_installation_does_not_prevent_its_repetition() {
    let fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    fixture.recover_without_proven_loss(&[&survivor, &fixture.collect_as(0, "evidence")]);
    let machine = fixture.cluster.directory.0.join("replica-0");
    fs::write(machine.join("data/before-epoch-1"), "").unwrap();
    fixture.install_output(0, 0).unwrap_err();
    fs::remove_file(machine.join("data/before-epoch-1")).unwrap();
    assert!(machine.join("stopped-replica-0-epoch-0").exists());
    start_replica(&machine);
    let identity = Salvage::open(&machine.join("data")).unwrap().identity;
    assert_eq!(identity.unwrap().epoch, 0);
    fixture.install_output(0, 0).unwrap();
}

#[test]
fn a_second_manifest_from_the_same_evidence_is_not_reported_as_installed() {
    let fixture = Fixture::create();
    let evidence = fixture.collect_as(0, "evidence");
    let survivors = [3, 4].map(|height| {
        fixture.write_survivor(&height.to_string(), &fixture.list_records(1..=height), &[])
    });
    let [first, second] = survivors.map(|survivor| {
        fixture.recover_without_proven_loss(&[&survivor, &evidence]);
        fixture.install_output(0, 0)
    });
    first.unwrap();
    assert_error(second, "another manifest");
}

#[test]
fn the_keys_of_two_discarded_epochs_are_retired() {
    let fixture = Fixture::create();
    let root = &fixture.cluster.directory.0;
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let stale = fixture.collect_as(0, "stale");
    let first = fixture
        .recover_without_proven_loss(&[&survivor, &stale])
        .cluster;
    let options = RecoveryOptions {
        audit_tail: Some(AuditTail {
            snapshot: first.load_genesis().unwrap(),
            ..fixture.create_audit_tail(4, 4)
        }),
        accepts_data_loss: true,
        provisioning_file: Some(fixture.cluster.directory.get_provisioning_file()),
        ..RecoveryOptions::default()
    };
    fixture.install_output(1, 1).unwrap();
    let second = recover_cluster(&first, &options, &root.join("second"))
        .unwrap()
        .cluster;
    fixture.sign_output("second");
    install_epoch(
        &root.join("replica-1/replica.toml"),
        &root.join("second/replica-1"),
    )
    .unwrap();
    let discarded = fixture.collect_as(1, "discarded");
    let error = fixture
        .recover_from(&[&survivor, &stale, &discarded], true)
        .unwrap_err();
    assert!(error.to_string().contains("has used the key"), "{error}");

    fixture.assert_refused(&[&survivor, &discarded], "discarded-1");
    let third = fixture
        .recover_from(&[&survivor, &discarded], true)
        .unwrap()
        .cluster;
    let retired_keys = third.inheritance.unwrap().retired_keys;
    for key in [first.get_public_keys(), second.get_public_keys()].concat() {
        assert!(retired_keys.contains(&key));
    }
    fixture.install_output(1, 1).unwrap();
}

#[test]
fn an_epoch_of_a_later_release_is_not_installed() {
    let (fixture, replica) = (Fixture::create(), ReplicaId::new(3).unwrap());
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    fixture.recover_without_proven_loss(&[&survivor]);
    let source = fixture.cluster.directory.0.join("recovered/replica-3");
    let mut cluster = ClusterConfig::load_installed(&source)
        .unwrap()
        .initial()
        .clone();
    let mut bytes = cluster.load_genesis().unwrap().bytes;
    bytes[0] = 200;
    let genesis = SnapshotImage::new(cluster.genesis.batch, bytes);
    cluster.genesis = genesis.checkpoint;
    fs::write(source.join("genesis.snapshot"), &genesis.bytes).unwrap();
    replace_toml(&cluster.path, Visibility::Public, &cluster).unwrap();

    let machine = fixture.cluster.directory.get_replica_directory(replica);
    fs::remove_dir_all(&machine).unwrap();
    assert_error(fixture.install_output(3, 3), "state_version=200");
    assert!(!machine.exists());
}

#[test]
fn a_new_machine_gets_the_revoked_observers_and_the_checkpoint_interval_of_the_others() {
    let fixture = Fixture::create();
    let directory = &fixture.cluster.directory;
    let mut inputs = vec![fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[])];
    for (index, observers, interval_ms) in
        [(0, vec![7], 4_000), (1, vec![7], 4_000), (2, vec![], 9_000)]
    {
        vumara_server::ReplicaConfig::edit_file(
            directory,
            ReplicaId::new(index).unwrap(),
            |config| {
                config.revoked_observers.extend(observers);
                config.consensus.checkpoint_interval_ms = interval_ms;
            },
        )
        .unwrap();
        inputs.push(fixture.collect_as(index, "evidence"));
    }
    fixture.recover_without_proven_loss(&Vec::from_iter(&inputs));
    fs::remove_dir_all(fixture.get_path("replica-3")).unwrap();
    fixture.install_output(3, 3).unwrap();
    let config =
        vumara_server::ReplicaConfig::load(&fixture.get_path("replica-3/replica.toml")).unwrap();
    assert_eq!(
        (
            config.revoked_observers,
            config.consensus.checkpoint_interval_ms
        ),
        ([7].into(), 4_000)
    );
}

#[test]
fn one_of_3_collected_machines_revokes_no_observer_on_the_others() {
    let list_revocations = |lists: [&[u16]; 3]| {
        let machines = lists.map(|observers| crate::settings::SharedSettings {
            revoked_observers: observers.iter().copied().collect(),
            checkpoint_interval_ms: 8_000,
        });
        crate::settings::SharedSettings::merge_machines(&machines).revoked_observers
    };
    assert_eq!(list_revocations([&[0, 7], &[7], &[]]), [7].into());
}

#[test]
fn a_machine_with_restored_settings_gets_the_revoked_observers_that_the_others_confirm() {
    let fixture = Fixture::create();
    let edit_revocations = |index: usize, observers: &[u16]| {
        let (directory, replica) = (&fixture.cluster.directory, ReplicaId::new(index).unwrap());
        let config = vumara_server::ReplicaConfig::edit_file(directory, replica, |config| {
            config.revoked_observers.extend(observers)
        });
        Vec::from_iter(config.unwrap().revoked_observers)
    };
    let mut inputs = vec![fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[])];
    // Replica 0 lies about observer 0. The backups of replicas 3 and 4 precede the revocation of observer 7.
    for (index, observers) in [&[0][..], &[5, 7], &[5, 7], &[5]].into_iter().enumerate() {
        edit_revocations(index, observers);
        inputs.push(fixture.collect_as(index, "evidence"));
    }
    edit_revocations(4, &[5, 6]);
    fixture.recover_without_proven_loss(&Vec::from_iter(&inputs));
    for (index, expected) in [(3, &[5, 7][..]), (4, &[5, 6, 7])] {
        fixture.install_output(index, index).unwrap();
        assert_eq!(edit_revocations(index, &[]), expected);
    }
}
