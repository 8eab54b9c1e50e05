//! The steps on the replicas' machines.

use std::os::unix::fs::MetadataExt;

use vumara_config::{EpochKey, ReplicaKeys};
use vumara_storage::Salvage;

use super::*;
use crate::{collect_evidence, install_epoch};

impl Fixture {
    /// Collects the evidence of the replica `index` into the directory `name`.
    fn collect_as(&self, index: usize, name: &str) -> PathBuf {
        let directory = &self.cluster.directory;
        let config_path = directory.get_replica_file(ReplicaId::new(index).unwrap());
        collect_evidence(&config_path, &directory.0.join(name)).unwrap();
        directory.0.join(name)
    }

    /// Installs the output for `source_index` on the machine of `index`.
    fn install_output(&self, index: usize, source_index: usize) -> Result<(), String> {
        let directory = &self.cluster.directory;
        let config_path = directory.get_replica_file(ReplicaId::new(index).unwrap());
        let source = directory
            .0
            .join(format!("recovered/replica-{source_index}"));
        (install_epoch(&config_path, &source).map(drop)).map_err(|error| format!("{error:#}"))
    }
}

#[track_caller]
fn assert_error(result: Result<(), String>, expected: &str) {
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
        report.generated_keys,
        Vec::from_iter(ReplicaId::all().skip(1))
    );
    for directory in [evidence, root.join("recovered/replica-0")] {
        assert!(!EpochKey::get_path(&directory, public_key).exists());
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
fn a_new_machine_needs_only_a_key_file() {
    let fixture = Fixture::create();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let report = fixture.recover_without_proven_loss(&[&survivor]);
    let root = &fixture.cluster.directory.0;
    fs::rename(root.join("replica-3"), root.join("lost")).unwrap();
    fs::create_dir(root.join("replica-3")).unwrap();
    assert_error(fixture.install_output(3, 3), "renew-replica --replica 3");
    let key_file = root.join("replica-3/replica.key");
    fs::rename(root.join("lost/replica.key"), &key_file).unwrap();
    fixture.install_output(3, 3).unwrap();
    let public_key = ReplicaKeys::load(&key_file)
        .unwrap()
        .to_signing_key()
        .public_key();
    assert_eq!(public_key, report.cluster.replicas[3].public_key);
    assert!(root.join("replica-3/replica.toml").exists());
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
        ..RecoveryOptions::default()
    };
    let error = fixture.recover_with(&options).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("has used the new key of replica=0"),
        "{error}"
    );
}

#[test]
fn a_replica_whose_files_share_one_mount_point_keeps_its_directory_and_its_secrets() {
    let fixture = Fixture::create();
    let directory = &fixture.cluster.directory;
    let machine = directory.get_replica_directory(ReplicaId::FIRST);
    for entry in fs::read_dir(machine.join("data"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::rename(entry.path(), machine.join(entry.file_name())).unwrap();
    }
    vumara_server::ReplicaConfig::edit_file(directory, ReplicaId::FIRST, |config| {
        config.data_directory = ".".into();
    })
    .unwrap();
    let inode = fs::metadata(&machine).unwrap().ino();
    let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
    let evidence = fixture.collect_as(0, "evidence");
    assert!(evidence.join("metadata").exists() && !evidence.join("replica.key").exists());
    fixture.recover_without_proven_loss(&[&survivor, &evidence]);
    fixture.install_output(0, 0).unwrap();
    assert_eq!(Salvage::open(&machine).unwrap().identity.unwrap().epoch, 1);
    ClusterConfig::load(&machine)
        .unwrap()
        .load_genesis()
        .unwrap();
    assert_eq!(fs::metadata(&machine).unwrap().ino(), inode);
}
