//! Inputs that prove more than the logs hold: changes, later epochs and damaged audit logs.

use vumara_change::{
    Amendment, Change, ClusterCommand, ClusterReply, Link, ReplicaChange, SignedLink,
};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, KEY_ACTIVATION_TICKS, Release, SignatureDomain,
    SigningKey, UpgradeCertificate, UpgradeStatement, UpgradeVote,
};
use vumara_service::upgrade::{Installation, UpgradeRecord};

use super::*;

pub(super) const NEW_KEY_SEED: [u8; 32] = [9; 32];

pub(super) fn create_new_key() -> SigningKey {
    SigningKey::from_seed(NEW_KEY_SEED)
}

impl Fixture {
    /// Returns the first change, which adds a train and replaces the key of replica 0.
    pub(super) fn create_amendment(&self) -> Amendment {
        let config = &self.cluster.config;
        let [sensor_count, train_count, dispatcher_count] = config.roster.counts();
        Amendment {
            cluster_id: config.cluster_id,
            number: 1,
            layout_digest: config.layout_digest,
            device_counts: [sensor_count, train_count + 1, dispatcher_count],
            parameters: config.parameters,
            replica: Some(ReplicaChange {
                index: ReplicaId::FIRST,
                public_key: Some(create_new_key().public_key()),
                implementation: None,
                addresses: None,
            }),
        }
    }

    /// Returns the cluster file with that change, which was applied and certified at `height`.
    pub(super) fn publish_change(&self, height: u64) -> ClusterConfig {
        self.publish_amendment(self.create_amendment(), height)
    }

    pub(super) fn publish_amendment(&self, amendment: Amendment, height: u64) -> ClusterConfig {
        let link = Link {
            amendment,
            epoch: 0,
            height,
            first_tick: 10 * height + KEY_ACTIVATION_TICKS + 1,
        };
        let answer = Answer {
            device: Default::default(),
            input_digest: Default::default(),
            outcome: vumara_protocol::Outcome::Executed,
            session: 1,
            height,
            batch_time_ms: 0,
            decision: ClusterReply::Current { link }.encode(),
        };
        let sign = |identity: Identity| AnswerProof {
            replica: identity.replica,
            signature: identity.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
            path: Default::default(),
        };
        let proofs = self.list_identities(3).map(sign).collect();
        let certificate = AnswerCertificate { answer, proofs };
        let mut config = self.cluster.config.clone();
        (config.add_change(
            SignedLink {
                epoch: 0,
                certificate,
            }
            .into(),
        ))
        .unwrap();
        config
    }

    /// Returns the batches of heights 7 and 8, in which 2 dispatchers confirm that change.
    pub(super) fn confirm_change(&self) -> [Arc<Batch>; 2] {
        self.propose_change([1, 2])
    }

    /// Returns the batches of heights 7 and 8, in which each of `dispatchers` proposes that change.
    fn propose_change<const N: usize>(&self, dispatchers: [u32; N]) -> [Arc<Batch>; 2] {
        let change = Change {
            amendment: self.create_amendment(),
            layout: Default::default(),
            roles: Default::default(),
            upgrade: None,
        };
        let tag = vumara_protocol::get_layout_tag(&self.cluster.config.layout_digest.0);
        let command = ClusterCommand::split_change(&change).remove(0).encode();
        let create_child = |parent: BatchId, kind, payload: &[u8]| {
            let inputs = dispatchers.map(|index| {
                let class = DeviceClass::Dispatcher(index);
                let number = u32::from(kind == InputKind::Command);
                let header = InputHeader {
                    device: self.cluster.config.roster.get_device_id(class).unwrap(),
                    kind,
                    session: number,
                    sequence: number,
                    reference_height: parent.height,
                    ..InputHeader::default()
                };
                Input::new(header, payload)
            });
            let (tick, inputs) = (parent.tick + 10, EncodedInputs::encode(&inputs));
            Arc::new(Batch::new(parent, tick, tick, Vec::new(), inputs))
        };
        let first = create_child(self.get_id(6), InputKind::Open, &tag);
        let second = create_child(first.id(), InputKind::Command, &command);
        [first, second]
    }

    /// Writes the directories of replicas 0 to 2, each with `records`.
    pub(super) fn write_quorum(&self, name: &str, records: &[LogRecord]) -> [PathBuf; 3] {
        self.write_survivors(name, records)
    }

    /// Writes the directories of the first `N` replicas, each with `records`.
    pub(super) fn write_survivors<const N: usize>(
        &self,
        name: &str,
        records: &[LogRecord],
    ) -> [PathBuf; N] {
        std::array::from_fn(|index| {
            let replica = ReplicaId::new(index).unwrap();
            let identity = get_storage_identity(&self.cluster.config, replica);
            self.write_survivor_as(identity, &format!("{name}-{index}"), records, &[])
        })
    }

    pub(super) fn recover_with(&self, options: &RecoveryOptions) -> anyhow::Result<RecoveryReport> {
        let output_directory = tempfile::tempdir().unwrap();
        recover_cluster(
            &self.cluster.config,
            options,
            &output_directory.path().join("new"),
        )
    }
}

#[test]
fn a_published_change_beyond_the_last_batch_is_a_loss() {
    let fixture = Fixture::create();
    let lagging = fixture.write_survivor("lagging", &fixture.list_records(1..=4), &[]);
    let emptied = fixture.write_survivor("emptied", &[], &[]);
    let changes_file = emptied.join(ClusterDirectory::CHANGES_FILE);
    fixture
        .publish_change(9)
        .write_changes(&changes_file)
        .unwrap();
    fixture.assert_refused(&[&lagging, &emptied], "configuration_number=1 is certified");
    let report = fixture.assert_closures(&[&lagging, &emptied], true, &[2, 3, 4]);
    assert_eq!(
        report.losses,
        [DataLoss::Change {
            number: 1,
            height: 9
        }]
    );
}

#[test]
fn a_key_that_only_the_batches_show_verifies_later_certificates() {
    let fixture = Fixture::create();
    let [first, second] = fixture.confirm_change();
    let tick = second.id().tick + KEY_ACTIVATION_TICKS + 1;
    let last = Arc::new(Batch::new(
        second.id(),
        tick,
        tick,
        Vec::new(),
        Default::default(),
    ));
    let statement = Statement::Finalize(last.id());
    let mut identities: Vec<_> = fixture.list_identities(5).collect();
    identities[0].signer = Arc::new(create_new_key());
    let sign = |identity: &Identity| (identity.replica, Vote::sign(identity, statement).signature);
    let mut records = fixture.list_records(1..=6);
    records.extend([
        fixture.certify_statement(Statement::Finalize(second.id()), 5),
        LogRecord::Certificate(Certificate {
            statement,
            signatures: identities.iter().map(sign).collect(),
        }),
    ]);
    records.extend([first, second, last].map(LogRecord::Batch));
    let survivor = fixture.write_survivor("survivor", &records, &[]);
    fs::write(survivor.join(ClusterDirectory::CHANGES_FILE), "damaged").unwrap();
    let report = fixture.recover_without_proven_loss(&[&survivor]);
    assert_eq!(report.cluster.genesis.batch.height, 9);
    assert_eq!(report.survivors[0].errors.len(), 1);
}

#[test]
fn a_later_epoch_is_discarded_only_on_request_and_its_number_is_not_reused() {
    let fixture = Fixture::create();
    let old = fixture.write_survivor("old", &fixture.list_records(1..=4), &[]);
    let identity = vumara_storage::Identity {
        epoch: 2,
        ..get_storage_identity(&fixture.cluster.config, ReplicaId::FIRST)
    };
    let later = fixture.write_survivor_as(identity, "later", &[], &[]);
    let later = fixture.write_manifest(later, 2);
    fixture.assert_refused(&[&old, &later], "an input is of epoch=2");
    let report = fixture.assert_closures(&[&old, &later], true, &[2, 3, 4]);
    assert_eq!(report.cluster.epoch, 3);
    let options = RecoveryOptions {
        survivors: vec![old, later],
        epoch: Some(2),
        accepts_data_loss: true,
        ..RecoveryOptions::default()
    };
    let message = fixture.recover_with(&options).unwrap_err().to_string();
    assert!(
        message.contains("greater than the old epoch=2"),
        "{message}"
    );
}

#[test]
fn a_damaged_audit_log_is_a_loss_unless_3_distinct_replicas_are_intact() {
    let fixture = Fixture::create();
    let write_log = |name: &str, index, extra_records: &[LogRecord]| {
        let replica = ReplicaId::new(index).unwrap();
        let identity = get_storage_identity(&fixture.cluster.config, replica);
        let records = [extra_records, &fixture.list_records(1..=4)].concat();
        fixture.write_survivor_as(identity, name, &records, &[])
    };
    let damaged = write_log("damaged", 3, &[]);
    fs::write(damaged.join("log-0-1"), [0; 1536]).unwrap();
    let mut options = RecoveryOptions {
        survivors: vec![
            write_log("first", 0, &[]),
            write_log("second", 1, &[]),
            write_log("copy", 1, &[]),
            write_log("rejoined", 2, &[LogRecord::create_history_lost()]),
            damaged,
        ],
        audit_tail: Some(AuditTail {
            damage: Some("it was truncated".into()),
            ..fixture.create_audit_tail(2, 2)
        }),
        ..RecoveryOptions::default()
    };
    let message = fixture.recover_with(&options).unwrap_err().to_string();
    assert!(message.contains("it was truncated"), "{message}");
    options.survivors.push(write_log("third", 4, &[]));
    let report = fixture.recover_with(&options).unwrap();
    assert_eq!(
        (report.intact_count, report.cluster.genesis.batch.height),
        (3, 4)
    );
}

#[test]
fn unused_data_directories_are_not_intact_survivors() {
    let fixture = Fixture::create();
    let [first, second, third] = &fixture.write_quorum("unused", &[]);
    fixture.assert_refused(&[first, second, third], "holds a certificate");
    let used = fixture.write_survivor("used", &fixture.list_records(1..=4), &[]);
    let report = fixture.assert_closures(&[&used, second, third], false, &[2, 3, 4]);
    assert_eq!(report.intact_count, 1);
}

#[test]
fn fewer_than_3_intact_survivors_are_refused_unless_the_loss_is_accepted() {
    let fixture = Fixture::create();
    let [first, second, third] = &fixture.write_quorum("survivor", &fixture.list_records(1..=4));
    fixture.assert_refused(&[first, second], "survivor_count=2 with an intact log");
    fixture.assert_closures(&[first, second], false, &[2, 3, 4]);
    fixture
        .recover_from(&[first, second, third], false)
        .unwrap();

    // An audit log lags behind the replicas.
    let mut options = RecoveryOptions {
        audit_tail: Some(fixture.create_audit_tail(2, 2)),
        ..RecoveryOptions::default()
    };
    let message = fixture.recover_with(&options).unwrap_err().to_string();
    assert!(message.contains("survivor_count=0"), "{message}");
    options.accepts_data_loss = true;
    let report = fixture.recover_with(&options).unwrap();
    assert_eq!(report.cluster.genesis.batch.height, 2);
}

#[test]
fn directories_that_decided_nothing_are_refused_unless_the_loss_is_accepted() {
    let fixture = Fixture::create();
    let records = [LogRecord::Version1Horizon([0; 2], false)];
    let survivors = fixture.write_quorum("started", &records);
    fixture.assert_refused(&survivors.each_ref(), "no input has a batch of epoch=0");
    let report = fixture.assert_closures(&survivors.each_ref(), false, &[]);
    assert_eq!(report.intact_count, 3);
}

#[test]
fn a_proposed_change_is_withdrawn_if_batches_may_be_lost() {
    let fixture = Fixture::create();
    let [first, second] = fixture.propose_change([1]);
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let survivors = fixture.write_survivors::<5>("survivor", &records);
    for (survivor_count, is_withdrawn) in [(5, false), (4, true), (3, true), (2, true)] {
        let inputs = &survivors.each_ref()[..survivor_count];
        let report = fixture.recover_from(inputs, survivor_count < 3).unwrap();
        assert_eq!(report.may_have_lost_answers, is_withdrawn);
        let state = fixture.restore_genesis(&report.cluster);
        assert_eq!(state.change_log().is_empty(), is_withdrawn);
    }
}

#[test]
fn a_recovery_that_discards_or_skips_an_epoch_may_have_lost_batches() {
    let fixture = Fixture::create();
    let [first, second] = fixture.propose_change([1]);
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let quorum = fixture.write_survivors::<5>("survivor", &records);
    let identity = vumara_storage::Identity {
        epoch: 1,
        ..get_storage_identity(&fixture.cluster.config, ReplicaId::FIRST)
    };
    let later = fixture.write_survivor_as(identity, "later", &[], &[]);
    let later = fixture.write_manifest(later, 1);
    for (later, epoch) in [(Some(later), None), (None, Some(2))] {
        let options = RecoveryOptions {
            accepts_data_loss: later.is_some(),
            survivors: quorum.iter().cloned().chain(later).collect(),
            epoch,
            ..RecoveryOptions::default()
        };
        let output_directory = fixture.cluster.directory.0.join(format!("{epoch:?}"));
        let report = recover_cluster(&fixture.cluster.config, &options, &output_directory).unwrap();
        assert!(
            fixture
                .restore_genesis(&report.cluster)
                .change_log()
                .is_empty()
        );
        assert_eq!(report.losses, [DataLoss::Epoch(1)]);
    }
}

#[test]
fn a_log_whose_zeroed_end_looks_unwritten_is_not_intact() {
    for (version, expected) in [(1, false), (2, false), (3, true)] {
        let fixture = PathBuf::from(env!("CARGO_MANIFEST_DIR"))
            .join(format!("../cli/tests/fixtures/format-{version}"));
        let directory = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(fixture.join("data"))
            .unwrap()
            .map(Result::unwrap)
        {
            fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let config = ClusterConfig::load(&fixture).unwrap();
        let survivor = crate::Survivor::read(directory.path(), &config).unwrap();
        assert_eq!(
            survivor.intact_index.is_some(),
            expected,
            "version={version}"
        );
        assert_eq!(survivor.errors.concat().contains("zeroed end"), !expected);
        assert!(!survivor.records.is_empty());
    }
}

#[test]
fn a_log_with_a_record_of_another_release_is_not_intact() {
    let fixture = Fixture::create();
    let write_log = |index| {
        let replica = ReplicaId::new(index).unwrap();
        let identity = get_storage_identity(&fixture.cluster.config, replica);
        let records = fixture.list_records(1..=4);
        let path = fixture.write_survivor_as(identity, &format!("log-{index}"), &records, &[]);
        (path, identity)
    };
    let logs = [0, 1, 2].map(write_log);
    let survivors = logs.each_ref().map(|(path, _)| path);
    assert_eq!(
        fixture
            .recover_from(&survivors, false)
            .unwrap()
            .intact_count,
        3
    );

    let (path, identity) = &logs[2];
    let options = LogOptions {
        segment_bytes: 1536,
        use_maintenance_thread: false,
    };
    let directory = DataDirectory::open(Arc::new(OsFileSystem), path, *identity).unwrap();
    let LogState::Intact { mut log, .. } = directory.open_log(options).unwrap() else {
        panic!("the log must be intact");
    };
    log.append(0, &[200]);
    log.sync().unwrap();
    drop((log, directory));
    let message = fixture
        .recover_from(&survivors, false)
        .unwrap_err()
        .to_string();
    assert!(message.contains("the release that wrote it"), "{message}");
}

#[test]
fn logs_of_a_later_format_are_partial_and_are_not_discarded_for_fewer_others() {
    let fixture = Fixture::create();
    let survivors = fixture.write_survivors::<5>("survivor", &fixture.list_records(1..=4));
    survivors[3..]
        .iter()
        .for_each(|path| raise_format_version(path));
    let report = fixture.recover_from(&survivors.each_ref(), false).unwrap();
    assert_eq!(report.intact_count, 3);
    let error = (fixture.recover_from(&survivors.each_ref()[2..], true)).unwrap_err();
    assert!(
        error.to_string().contains("the release that wrote"),
        "{error}"
    );

    raise_format_version(&fixture.get_path("replica-0/data"));
    let evidence = fixture.collect_as(0, "evidence");
    fixture.recover_without_proven_loss(&[&survivors[0], &evidence]);
    fixture.install_output(0, 0).unwrap();
}

#[test]
fn an_epoch_without_any_batch_is_recovered_from_its_genesis_on_request() {
    let fixture = Fixture::create();
    let unused = fixture.write_survivor("unused", &[], &[]);
    fixture.assert_refused(
        &[&unused],
        "--accept-data-loss if that epoch never answered",
    );
    assert!(
        fixture
            .assert_closures(&[&unused], false, &[])
            .may_have_lost_answers
    );
    let empty = fixture.get_path("empty");
    fs::create_dir(&empty).unwrap();
    assert!(fixture.recover_from(&[&empty], true).is_err());
}

/// Replaces the metadata in `directory` with that of a later release.
fn raise_format_version(directory: &std::path::Path) {
    let mut metadata = b"any payload VMRA\xff\0\0\0".to_vec();
    metadata.extend(xxhash_rust::xxh3::xxh3_128(&metadata).to_le_bytes());
    fs::write(directory.join("metadata"), metadata).unwrap();
}

#[test]
fn a_certified_state_that_only_another_release_can_read_is_never_discarded() {
    let fixture = Fixture::create();
    let image = SnapshotImage::new(fixture.get_id(5), vec![200; 64]);
    let statement = UpgradeStatement {
        number: 1,
        checkpoint: image.checkpoint,
        release: Release {
            program_digest: Default::default(),
            version: "1".into(),
            state_version: 4,
        },
    };
    for (signer_count, is_refused) in [(5, true), (2, false)] {
        let sign_upgrade = |it| (UpgradeVote::sign(&it, statement.clone()).signature, it);
        let signatures = fixture.list_identities(signer_count).map(sign_upgrade);
        let record = UpgradeRecord {
            certificate: UpgradeCertificate {
                statement: statement.clone(),
                signatures: signatures
                    .map(|(signature, it)| (it.replica, signature))
                    .collect(),
            },
            is_history_lost: false,
            snapshot: None,
            original_snapshot: Some(image.bytes.clone()),
            batches: Vec::new(),
        };
        let path =
            fixture.write_survivor(&signer_count.to_string(), &fixture.list_records([1]), &[]);
        let identity = get_storage_identity(&fixture.cluster.config, ReplicaId::FIRST);
        let installation = Installation::new(Arc::new(OsFileSystem), &path, &path, identity);
        installation.write_record(&record).unwrap();
        let error = fixture.recover_from(&[&path], true).err();
        let names_release = error.map(|it| it.to_string().contains("the release that ran before"));
        assert_eq!(names_release, is_refused.then_some(true));
    }
}
