//! The recovery keys, and the key generations of the genesis.

use vumara_config::{
    ProvisioningFile, RecoveryKey, StatementLog, read_statements, write_statements,
};
use vumara_protocol::{DeviceId, RecoveryState, SignedStatement};

use super::machines::assert_error;
use super::*;
use crate::{
    DeviceName, Revocation, create_first_keys, install_epoch, install_public_files,
    replace_recovery_keys, sign_last_statement,
};

pub(super) fn describe_error<T>(result: anyhow::Result<T>) -> Result<(), String> {
    result.map(drop).map_err(|error| format!("{error:#}"))
}

impl Fixture {
    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.0.join(name)
    }

    pub(super) fn list_key_files(&self, directory: &str, indexes: &[usize]) -> Vec<PathBuf> {
        let get_file = |index| {
            self.get_path(directory)
                .join(format!("recovery-{index}.key"))
        };
        indexes.iter().map(get_file).collect()
    }

    /// Returns options whose evidence supplies all key files, with one survivor at `height`.
    pub(super) fn create_options(
        &self,
        name: &str,
        height: u64,
        key_files: Vec<PathBuf>,
    ) -> RecoveryOptions {
        let mut survivors =
            Vec::from_iter((0..7).map(|it| self.collect_as(it, &format!("{name}-evidence"))));
        let records = self.list_records(1..=height);
        survivors.push(self.write_survivor(&format!("{name}-survivor"), &records, &[]));
        RecoveryOptions {
            survivors,
            accepts_data_loss: true,
            recovery_key_files: key_files,
            ..RecoveryOptions::default()
        }
    }

    pub(super) fn recover_into(
        &self,
        name: &str,
        options: &RecoveryOptions,
    ) -> anyhow::Result<RecoveryReport> {
        recover_cluster(&self.cluster.config, options, &self.get_path(name))
    }

    /// Returns the state of a device with the first cluster file, after the statements in `name`.
    pub(super) fn follow_statements(&self, name: &str) -> RecoveryState {
        let mut log = StatementLog::new(self.cluster.config.to_recovery_state().unwrap());
        log.add_verified(read_statements(&self.get_path(name).join("recovery.bin")).unwrap());
        log.state()
    }

    /// Returns a manifest of `epoch` with the first epoch's keys. The recovery keys get no record of it.
    pub(super) fn sign_manifest(&self, epoch: u32) -> SignedStatement {
        let config = ClusterConfig {
            epoch,
            ..self.cluster.config.clone()
        };
        let mut signed = SignedStatement::from(config.create_manifest().unwrap());
        let copies = tempfile::tempdir().unwrap();
        for path in self.list_key_files("", &[0, 1]) {
            let copy = copies.path().join("recovery.key");
            fs::copy(path, &copy).unwrap();
            let mut key = RecoveryKey::load(&copy, config.cluster_id).unwrap();
            key.sign_statement(&mut signed).unwrap();
        }
        signed
    }

    /// Gives the survivor in `directory` that manifest.
    pub(super) fn write_manifest(&self, directory: PathBuf, epoch: u32) -> PathBuf {
        write_statements(
            &directory.join("recovery.bin"),
            &[self.sign_manifest(epoch)],
        )
        .unwrap();
        directory
    }

    fn install_replica(&self, name: &str) -> Result<(), String> {
        let source = self.get_path(name).join("replica-0");
        describe_error(install_epoch(
            &self.get_path("replica-0/replica.toml"),
            &source,
        ))
    }
}

#[test]
fn a_key_file_that_has_signed_its_replacement_holds_no_private_key() {
    let fixture = Fixture::create();
    let (config, key_files) = (&fixture.cluster.config, fixture.list_key_files("", &[0, 1]));
    let read_seed = |path: &PathBuf| {
        let text = fs::read_to_string(path).unwrap();
        text.split_once("signing_seed = \"").unwrap().1[..64].to_owned()
    };
    let seeds = Vec::from_iter(key_files.iter().map(read_seed));
    let log = StatementLog::load(config).unwrap().unwrap();
    let draft_file = fixture.get_path("new/recovery.bin");
    replace_recovery_keys(config, &log, &[], &fixture.get_path("new")).unwrap();
    let draft = fs::read(&draft_file).unwrap();
    // The second round repeats a signing whose output was lost.
    for _ in 0..2 {
        fs::write(&draft_file, &draft).unwrap();
        sign_last_statement(&draft_file, &key_files).unwrap();
        assert_eq!(fixture.follow_statements("new").keys.key_set, 1);
        for (path, seed) in key_files.iter().zip(&seeds) {
            let has_seed = fs::read_to_string(path).unwrap().contains(seed);
            assert!(!has_seed, "{} can still sign a manifest", path.display());
        }
    }
}

#[test]
fn a_manifest_is_signed_one_key_at_a_time_and_installed_only_with_two() {
    let fixture = Fixture::create();
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[2]));
    let report = fixture.recover_into("a", &options).unwrap();
    assert_eq!(report.signing.unwrap().missing_count, 1);
    let sign_file = |name: &str, indexes: &[usize]| {
        sign_last_statement(
            &fixture.get_path(name),
            &fixture.list_key_files("", indexes),
        )
    };
    assert_eq!(sign_file("a", &[2]).unwrap().missing_count, 1);
    assert_error(describe_error(sign_file("a", &[1, 1])), "repeats another");
    assert_eq!(fixture.follow_statements("a").epoch, 0);
    assert_error(fixture.install_replica("a"), "signer_count=1");

    // The second holder needs only this file.
    fs::create_dir(fixture.get_path("holder")).unwrap();
    let [original, copy] = ["a/recovery.bin", "holder/recovery.bin"].map(|it| fixture.get_path(it));
    fs::copy(&original, &copy).unwrap();
    assert_eq!(
        sign_file("holder/recovery.bin", &[0])
            .unwrap()
            .missing_count,
        0
    );
    fs::copy(&copy, &original).unwrap();
    sign_file("a", &[]).unwrap();
    assert_eq!(fixture.follow_statements("a/replica-6").epoch, 1);

    let cluster_file = fixture.get_path("a/replica-0/cluster.toml");
    let text = fs::read_to_string(&cluster_file).unwrap();
    fs::write(&cluster_file, text.replacen("127.0.0.1", "127.0.0.2", 1)).unwrap();
    assert_error(fixture.install_replica("a"), "differs from the manifest");
    fs::write(&cluster_file, text).unwrap();
    fixture.install_replica("a").unwrap();
}

#[test]
fn no_two_quorums_sign_different_manifests_of_one_epoch() {
    let fixture = Fixture::create();
    // The key records miss a signature that is added later.
    let first = fixture.create_options("a", 3, fixture.list_key_files("", &[0]));
    fixture.recover_into("a", &first).unwrap();
    sign_last_statement(&fixture.get_path("a"), &fixture.list_key_files("", &[1])).unwrap();
    let mut second = fixture.create_options("b", 4, fixture.list_key_files("", &[1, 2]));
    assert_error(
        describe_error(fixture.recover_into("b", &second)),
        "pass --epoch 2",
    );
    assert!(!fixture.get_path("b").exists());

    second.recovery_key_files.remove(0);
    fixture.recover_into("b", &second).unwrap();
    for index in [0, 1] {
        let result = sign_last_statement(
            &fixture.get_path("b"),
            &fixture.list_key_files("", &[index]),
        );
        assert_error(describe_error(result), "has signed another manifest");
    }
    assert_eq!(fixture.follow_statements("b").epoch, 0);

    (second.epoch, second.recovery_key_files) = (Some(2), fixture.list_key_files("", &[1, 2]));
    let report = fixture.recover_into("c", &second).unwrap();
    assert!(report.may_have_lost_answers && report.losses == [DataLoss::Epoch(1)]);
    assert_eq!(fixture.follow_statements("c").epoch, 2);
    fixture.install_replica("c").unwrap();
    assert_error(fixture.install_replica("a"), "another manifest, of epoch=2");
}

#[test]
fn evidence_of_a_replacement_decides_which_keys_sign() {
    let fixture = Fixture::create();
    let config = &fixture.cluster.config;
    let old_keys = fixture.list_key_files("", &[0, 1]);
    let backups = ["backup-0.key", "backup-1.key"].map(|name| fixture.get_path(name));
    (old_keys.iter().zip(&backups)).for_each(|(key, backup)| _ = fs::copy(key, backup).unwrap());
    let log = StatementLog::load(config).unwrap().unwrap();
    let replace_keys =
        |name, key_files| replace_recovery_keys(config, &log, key_files, &fixture.get_path(name));
    assert_eq!(
        replace_keys("new", &old_keys[..1]).unwrap().missing_count,
        1
    );
    assert_eq!(fixture.follow_statements("new").keys.key_set, 0);
    sign_last_statement(&fixture.get_path("new"), &old_keys[1..]).unwrap();
    assert_error(
        describe_error(replace_keys("other", &old_keys[1..])),
        "has signed the replacement",
    );

    // Without evidence, the records of the keys show it.
    let mut options = fixture.create_options("a", 4, old_keys.clone());
    assert_error(
        describe_error(fixture.recover_into("a", &options)),
        "has signed the replacement",
    );
    let statements = read_statements(&fixture.get_path("new/recovery.bin")).unwrap();
    write_statements(
        &fixture.get_path("replica-5/data/recovery.bin"),
        &statements,
    )
    .unwrap();
    options = fixture.create_options("b", 4, backups.into());
    assert_error(
        describe_error(fixture.recover_into("b", &options)),
        "not in key_set=1",
    );
    options.recovery_key_files = fixture.list_key_files("new", &[0, 2]);
    let report = fixture.recover_into("b", &options).unwrap();
    fixture.install_replica("b").unwrap();
    let expected = report.cluster.to_recovery_state().unwrap();
    assert_eq!((expected.epoch, expected.keys.key_set), (1, 1));
    assert_eq!(fixture.follow_statements("replica-0"), expected);
}

#[test]
fn statements_that_a_faulty_machine_forges_change_nothing() {
    let (fixture, other) = (Fixture::create(), Fixture::create());
    let mut options = other.create_options("a", 4, other.list_key_files("", &[0, 1]));
    options.epoch = Some(9);
    other.recover_into("a", &options).unwrap();
    let mut statements = read_statements(&other.get_path("a/recovery.bin")).unwrap();
    statements[0].statement.cluster_id = fixture.cluster.config.cluster_id;
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[0, 1]));
    write_statements(&options.survivors[0].join("recovery.bin"), &statements).unwrap();
    fs::write(options.survivors[1].join("recovery.bin"), "damaged").unwrap();
    assert_eq!(
        fixture.recover_into("a", &options).unwrap().cluster.epoch,
        1
    );
    assert_eq!(
        read_statements(&fixture.get_path("a/recovery.bin"))
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn a_cluster_gets_its_first_keys_once_and_only_with_the_provisioning_file() {
    let mut fixture = Fixture::create();
    let config = &mut fixture.cluster.config;
    config.recovery_keys = None;
    vumara_config::replace_toml(&config.path, vumara_config::Visibility::Public, &config).unwrap();
    let options = fixture.create_options("a", 4, Vec::new());
    assert!(
        fixture
            .recover_into("a", &options)
            .unwrap()
            .signing
            .is_none()
    );

    let create_keys = |provisioning: &str, name: &str| {
        let config = &fixture.cluster.config;
        create_first_keys(
            config,
            &fixture.get_path(provisioning),
            &fixture.get_path(name),
        )
    };
    assert_error(
        describe_error(create_keys("missing.key", "first")),
        "missing.key",
    );
    let keys = create_keys("provisioning.key", "first").unwrap();
    assert_error(
        describe_error(create_keys("provisioning.key", "second")),
        "has recovery_keys",
    );
    fixture.cluster.config = ClusterConfig::load(&fixture.get_path("")).unwrap();
    assert_eq!(fixture.cluster.config.recovery_keys, Some(keys));
    let options = fixture.create_options("b", 4, fixture.list_key_files("first", &[1, 2]));
    fixture.recover_into("b", &options).unwrap();
    assert_eq!(fixture.follow_statements("b").epoch, 1);
    // The replicas' cluster files still have the keys of `init`.
    let [config_path, source] =
        ["replica-0/replica.toml", "b/replica-0"].map(|it| fixture.get_path(it));
    assert!(
        install_epoch(&config_path, &source)
            .unwrap()
            .has_other_recovery_keys
    );
}

#[test]
fn a_reader_keeps_its_own_address_of_a_replica_that_never_moved() {
    let fixture = Fixture::create();
    let mut options = fixture.create_options("a", 4, fixture.list_key_files("", &[0, 1]));
    let mut moved = fixture.cluster.config.replicas[1].addresses;
    moved.peer.set_port(1000);
    moved.device.set_port(1001);
    options.addresses.insert(ReplicaId::new(1).unwrap(), moved);
    let report = fixture.recover_into("a", &options).unwrap();
    assert_eq!(report.kept_address_count, 6);
    let mut own = fixture.cluster.config.clone();
    (own.replicas.iter_mut()).for_each(|entry| entry.addresses.device.set_port(2000));
    let adopted = own
        .adopt_manifest(&report.signing.unwrap().statement)
        .unwrap();
    let ports = adopted.get_device_addresses().map(|address| address.port());
    assert_eq!(ports, [2000, 1001, 2000, 2000, 2000, 2000, 2000]);
    assert_eq!(adopted.get_public_keys(), report.cluster.get_public_keys());
}

#[test]
fn public_files_are_installed_beside_a_cluster_file_but_not_for_a_replica() {
    let fixture = Fixture::create();
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[0, 1]));
    let report = fixture.recover_into("a", &options).unwrap();
    let install_files =
        |name, source| install_public_files(&fixture.get_path(name), &fixture.get_path(source));
    for (name, source) in [
        ("replica-0/cluster.toml", "a"),
        ("cluster.toml", "a/replica-0"),
    ] {
        assert_error(describe_error(install_files(name, source)), "pass --config");
    }
    for _ in 0..2 {
        assert!(
            !install_files("cluster.toml", "a")
                .unwrap()
                .has_other_recovery_keys
        );
        let [new, old] =
            ["", "before-epoch-1"].map(|it| ClusterConfig::load(&fixture.get_path(it)).unwrap());
        assert_eq!(
            new.load_genesis().unwrap().checkpoint,
            report.cluster.genesis
        );
        assert_eq!(
            old.load_genesis().unwrap().checkpoint,
            fixture.cluster.config.genesis
        );
    }
}

#[test]
fn the_genesis_has_the_revocations_of_the_key_records_and_of_the_operator() {
    let fixture = Fixture::create();
    let config = &fixture.cluster.config;
    let [revoked, rotating, stolen, overridden] = [
        DeviceClass::Dispatcher(0),
        DeviceClass::Train(0),
        DeviceClass::Train(1),
        DeviceClass::Sensor(2),
    ]
    .map(|class| config.roster.get_device_id(class).unwrap());
    let provisioning_file = fixture.get_path("provisioning.key");
    let backup = fs::read(&provisioning_file).unwrap();
    let mut provisioning = ProvisioningFile::open(config, &provisioning_file).unwrap();
    let lost_device = DeviceId(config.roster.device_count() + 1);
    for (device, range) in [
        (revoked, 2..=3),
        (rotating, 0..=4),
        (stolen, 0..=1),
        (overridden, 5..=5),
        (lost_device, 1..=1),
    ] {
        provisioning
            .keys
            .issued_generations
            .raise_range(device, range);
    }
    provisioning.save_keys().unwrap();
    drop(provisioning);
    // The public records update it.
    fs::write(&provisioning_file, backup).unwrap();

    let layout = &fixture.configuration.layout;
    let mut options = fixture.create_options("a", 4, Vec::new());
    options.revocations = [
        (DeviceName::Train(1), None),
        (
            DeviceName::Sensor(layout.block_name(BlockId(2)).into()),
            Some(1),
        ),
    ]
    .map(|(device, generation)| Revocation { device, generation })
    .into();
    let report = fixture.recover_into("a", &options).unwrap();
    let state = fixture.restore_genesis(&report.cluster);
    let sessions = [revoked, rotating, stolen, overridden].map(|it| state.get_session(it).unwrap());
    assert_eq!(sessions, [(2, 0), (0, 0), (2, 0), (1, 0)]);
    assert_eq!(report.raised_generations.len(), 3);

    options.revocations[0].device = DeviceName::Train(1000);
    assert_error(
        describe_error(fixture.recover_into("b", &options)),
        "--revoke train:1000",
    );
}

#[test]
fn keys_that_are_restored_from_copies_sign_no_second_manifest_of_an_epoch() {
    let fixture = Fixture::create();
    let key_files = fixture.list_key_files("", &[0, 1]);
    let backups = Vec::from_iter(key_files.iter().map(|path| fs::read(path).unwrap()));
    let [first, second] = ["a", "b"].map(|it| fixture.create_options(it, 4, key_files.clone()));
    fixture.recover_into("a", &first).unwrap();
    (key_files.iter().zip(backups)).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_error(
        describe_error(fixture.recover_into("b", &second)),
        "pass --epoch 2",
    );
}

#[test]
fn keys_that_signed_a_manifest_sign_no_replacement_for_an_earlier_epoch() {
    let fixture = Fixture::create();
    let (config, key_files) = (&fixture.cluster.config, fixture.list_key_files("", &[0, 1]));
    let replace_keys = |config, name, key_files| {
        let log = StatementLog::load(config).unwrap().unwrap();
        describe_error(replace_recovery_keys(
            config,
            &log,
            key_files,
            &fixture.get_path(name),
        ))
    };
    let spare_key = fixture.list_key_files("", &[2]);
    replace_keys(config, "begun", &spare_key).unwrap();
    let options = fixture.create_options("a", 4, key_files.clone());
    let report = fixture.recover_into("a", &options).unwrap();
    let expected = "has signed the manifest of epoch=1";
    assert_error(replace_keys(config, "outdated", &key_files), expected);
    let result = sign_last_statement(&fixture.get_path("begun"), &key_files[..1]);
    assert_error(describe_error(result), expected);
    replace_keys(&report.cluster, "current", &key_files).unwrap();
}

#[test]
fn keys_that_succeed_lost_ones_follow_no_statement_of_an_earlier_set() {
    let fixture = Fixture::create();
    let config = &fixture.cluster.config;
    let log = StatementLog::load(config).unwrap().unwrap();
    // Only a device has stored this replacement.
    let key_files = fixture.list_key_files("", &[0, 1]);
    replace_recovery_keys(config, &log, &key_files, &fixture.get_path("second")).unwrap();
    let mut statements = read_statements(&fixture.get_path("second/recovery.bin")).unwrap();
    let create_keys = |name| {
        let config = ClusterConfig {
            recovery_keys: None,
            ..config.clone()
        };
        vumara_config::replace_toml(&config.path, vumara_config::Visibility::Public, &config)
            .unwrap();
        let provisioning_file = fixture.get_path("provisioning.key");
        create_first_keys(&config, &provisioning_file, &fixture.get_path(name)).unwrap()
    };
    assert!(create_keys("third").key_set > 1);

    // This machine's clock is behind that of the previous creation.
    statements[0].statement.key_set = 4_000_000_000;
    write_statements(&fixture.get_path("recovery.bin"), &statements).unwrap();
    assert_eq!(create_keys("fourth").key_set, 4_000_000_002);
}

#[test]
fn a_discard_finds_the_key_records_above_the_previous_cluster_file() {
    let fixture = Fixture::create();
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[0, 1]));
    let new = fixture.recover_into("a", &options).unwrap().cluster;
    install_public_files(&fixture.get_path("cluster.toml"), &fixture.get_path("a")).unwrap();
    let train = new.roster.get_device_id(DeviceClass::Train(0)).unwrap();
    let provisioning_file = fixture.get_path("provisioning.key");
    let mut provisioning =
        ProvisioningFile::open(&fixture.cluster.config, &provisioning_file).unwrap();
    (provisioning.keys.issued_generations).raise_range(train, 1..=1);
    provisioning.save_keys().unwrap();
    drop(provisioning);

    let old = ClusterConfig::load(&fixture.get_path("before-epoch-1")).unwrap();
    let mut options = fixture.create_options("b", 4, Vec::new());
    options.epoch = Some(2);
    let report = recover_cluster(&old, &options, &fixture.get_path("b")).unwrap();
    assert_eq!(report.raised_generations[0].device, train);
    assert!(!fixture.get_path("before-epoch-1/key-records.toml").exists());

    fs::remove_file(provisioning_file).unwrap();
    let result = recover_cluster(&old, &options, &fixture.get_path("c"));
    assert_error(describe_error(result), "pass --provisioning");
    options.accepts_missing_key_records = true;
    recover_cluster(&old, &options, &fixture.get_path("c")).unwrap();
}
