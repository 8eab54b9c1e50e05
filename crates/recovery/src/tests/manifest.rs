//! Which links and keys of the old epoch are valid in the new one.

use vumara_change::{Amendment, ChainError, ChangeLog, Link, SignedLink, StoredClusterCommand};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_protocol::{AnswerProof, PublicKey, SignatureDomain, SigningKey};

use super::losses::create_new_key;
use super::*;

fn get_first_link(config: &ClusterConfig) -> SignedLink {
    config.published_changes()[0].signed_link.clone()
}

impl Fixture {
    /// Recovers from a survivor at height 4 that has the links of `known`.
    pub(super) fn recover_lagging(&self, name: &str, known: &ClusterConfig) -> RecoveryReport {
        let survivor = self.write_survivor(name, &self.list_records(1..=4), &[]);
        (known.write_changes(&survivor.join(ClusterDirectory::CHANGES_FILE))).unwrap();
        self.recover_from(&[&survivor], true).unwrap()
    }
}

#[test]
fn a_lost_link_is_refused_on_the_wire_and_ignored_in_a_file() {
    let fixture = Fixture::create();
    let new = fixture
        .recover_lagging("lagging", &fixture.cluster.config)
        .cluster;
    // A second recovery can begin above the height of a link that the first one lost.
    for height in [9, 2] {
        let lost = fixture.publish_change(height);
        let error = get_first_link(&lost).verify(&new.to_cluster()).unwrap_err();
        assert_eq!(error, ChainError::NotInherited { epoch: 0 });
        (lost.write_changes(&new.path.with_file_name(ClusterDirectory::CHANGES_FILE))).unwrap();
        assert_eq!(ClusterConfig::load(&new.path).unwrap(), new);
    }
}

#[test]
fn a_cluster_file_without_the_table_inherits_the_links_up_to_its_genesis() {
    let fixture = Fixture::create();
    let new = ClusterConfig {
        inheritance: None,
        replicas: fixture.cluster.config.replicas.clone(),
        ..fixture
            .recover_lagging("lagging", &fixture.cluster.config)
            .cluster
    };
    for (height, expected) in [(4, true), (5, false)] {
        let link = get_first_link(&fixture.publish_change(height));
        assert_eq!(link.verify(&new.to_cluster()).is_ok(), expected);
    }
}

/// Asserts that `key` signs for no replica in any configuration of `config`, and that no change can
/// install it.
#[track_caller]
fn assert_key_is_retired(fixture: &Fixture, config: &ClusterConfig, key: PublicKey) {
    assert!(!config.get_public_keys().contains(&key));
    assert_eq!(config.replicas, config.initial().replicas);
    let mut link = get_first_link(&fixture.publish_change(6))
        .decode_link()
        .unwrap();
    link.amendment.number = config.number() + 1;
    for (key, expected) in [
        (key, false),
        (SigningKey::from_seed([77; 32]).public_key(), true),
    ] {
        link.amendment.replica.as_mut().unwrap().public_key = Some(key);
        for mut chain in [
            config.to_chain(),
            fixture.restore_genesis(config).chain().clone(),
        ] {
            assert_eq!(chain.append_link(link.clone()).is_ok(), expected);
        }
    }
}

#[test]
fn a_lost_change_leaves_its_address_and_implementation_and_no_key() {
    let fixture = Fixture::create();
    let mut amendment = fixture.create_amendment();
    let mut addresses = fixture.cluster.config.replicas[0].addresses;
    addresses.peer.set_port(1000);
    let implementation = fixture.cluster.config.replicas[3].implementation.clone();
    let change = amendment.replica.as_mut().unwrap();
    (change.addresses, change.implementation) = (Some(addresses), Some(implementation.clone()));
    let lost = fixture.publish_amendment(amendment, 9);
    let mut new = fixture.recover_lagging("lagging", &lost).cluster;
    let entry = &new.replicas[0];
    assert_eq!(
        (entry.addresses, &entry.implementation),
        (addresses, &implementation)
    );
    assert_eq!(
        (new.number(), new.roster),
        (0, fixture.cluster.config.roster)
    );
    let error = new.add_change(get_first_link(&lost).into()).unwrap_err();
    assert_eq!(error, ChainError::NotInherited { epoch: 0 });

    let options = RecoveryOptions {
        audit_tail: Some(AuditTail {
            snapshot: new.load_genesis().unwrap(),
            ..fixture.create_audit_tail(4, 4)
        }),
        accepts_data_loss: true,
        provisioning_file: Some(fixture.cluster.directory.get_provisioning_file()),
        ..RecoveryOptions::default()
    };
    let next = recover_cluster(&new, &options, &fixture.cluster.directory.0.join("next")).unwrap();
    let ancestors = &next.cluster.inheritance.as_ref().unwrap().ancestors;
    let ends = Vec::from_iter(ancestors.iter().map(|it| (it.epoch, it.height, it.digest)));
    assert_eq!(
        ends,
        [0, 1].map(|epoch| (epoch, 4, Some(fixture.get_id(4).digest)))
    );
    for config in [new, next.cluster] {
        for key in [lost.get_public_keys(), lost.initial().get_public_keys()].concat() {
            assert_key_is_retired(&fixture, &config, key);
        }
    }
}

#[test]
fn an_unpublished_change_is_inherited_without_its_key() {
    let fixture = Fixture::create();
    let [first, second] = fixture.confirm_change();
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let survivor = fixture.write_survivor("survivor", &records, &[]);
    let report = fixture.recover_without_proven_loss(&[&survivor]);
    let new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert_key_is_retired(&fixture, &new, create_new_key().public_key());
    assert_eq!(
        new.roster.counts(),
        fixture.create_amendment().device_counts
    );
    // Only the manifest makes a link without signatures valid.
    let old_cluster = fixture.cluster.config.to_cluster();
    assert!(get_first_link(&new).verify(&old_cluster).is_err());
}

#[test]
fn two_genesis_states_of_one_epoch_accept_no_votes_of_each_other() {
    let fixture = Fixture::create();
    let clusters = [3, 4].map(|height| {
        let records = fixture.list_records(1..=height);
        let survivor = fixture.write_survivor(&height.to_string(), &records, &[]);
        let report = fixture.recover_without_proven_loss(&[&survivor]);
        // Two runs on the same evidence list the same keys.
        let replicas = fixture.cluster.config.replicas.clone();
        ClusterConfig {
            replicas,
            ..report.cluster
        }
        .to_cluster()
    });
    let identity = Identity {
        cluster: clusters[0].clone(),
        ..fixture.list_identities(1).next().unwrap()
    };
    let vote = Vote::sign(&identity, Statement::Finalize(BatchId::default()));
    assert_eq!(
        clusters.map(|cluster| vote.is_valid(&cluster)),
        [true, false]
    );
}

/// Returns the link of `amendment` as replicas 0 to 2 sign it in epoch 1, with `first_key` for replica 0.
fn sign_later_link(
    fixture: &Fixture,
    amendment: Amendment,
    first_key: Option<SigningKey>,
) -> SignedLink {
    sign_link(fixture, 1, amendment, first_key)
}

fn sign_link(
    fixture: &Fixture,
    epoch: u32,
    amendment: Amendment,
    first_key: Option<SigningKey>,
) -> SignedLink {
    let link = Link {
        amendment,
        epoch,
        height: 9,
        first_tick: 90,
    };
    let mut signed = SignedLink::create_unsigned(link, epoch, 9);
    let leaf = signed.certificate.answer.compute_leaf();
    let mut identities = Vec::from_iter(fixture.list_identities(3));
    if let Some(key) = first_key {
        identities[0].signer = Arc::new(key);
    }
    for mut identity in identities {
        Arc::make_mut(&mut identity.cluster).epoch = epoch;
        signed.certificate.proofs.push(AnswerProof {
            replica: identity.replica,
            signature: identity.sign_payload(SignatureDomain::AnswerRoot, &leaf),
            path: Default::default(),
        });
    }
    signed
}

#[test]
fn no_key_of_a_discarded_epoch_stays_valid() {
    let fixture = Fixture::create();
    let keys = [create_new_key(), SigningKey::from_seed([8; 32])];
    // Epoch 2 replaces the key of epoch 1, and epoch 3 installs it again under a higher number.
    let links = [(1, 0, None), (2, 1, Some(create_new_key())), (3, 0, None)].map(
        |(epoch, index, signer)| {
            let mut amendment = fixture.create_amendment();
            amendment.number = epoch;
            amendment.parameters.removal_wait_ms = 200_000;
            amendment.replica.as_mut().unwrap().public_key = Some(keys[index].public_key());
            sign_link(&fixture, epoch, amendment, signer)
        },
    );
    let options = RecoveryOptions {
        audit_tail: Some(AuditTail {
            highest_epoch: 3,
            statements: [1, 3].map(|epoch| fixture.sign_manifest(epoch)).into(),
            later_links: links.into(),
            ..fixture.create_audit_tail(4, 4)
        }),
        accepts_data_loss: true,
        ..RecoveryOptions::default()
    };
    let (report, old) = (
        recover_cluster(
            &fixture.cluster.config,
            &options,
            &fixture.cluster.directory.0.join("new"),
        )
        .unwrap(),
        &fixture.cluster.config,
    );
    let new = &report.cluster;
    for key in keys
        .iter()
        .map(SigningKey::public_key)
        .chain(old.get_public_keys())
    {
        assert_key_is_retired(&fixture, new, key);
    }
    assert_eq!(
        (new.epoch, new.roster, new.parameters),
        (4, old.roster, old.parameters)
    );
    assert_eq!(report.fence_duration_ms, 210_000);
}

impl Fixture {
    /// Returns the first link of epoch 1, which replaces the key of `replica` and raises the removal wait.
    fn sign_later_replacement(&self, replica: ReplicaId, key: SigningKey) -> SignedLink {
        let mut amendment = self.create_amendment();
        amendment.parameters.removal_wait_ms = 200_000;
        let change = amendment.replica.as_mut().unwrap();
        (change.index, change.public_key) = (replica, Some(key.public_key()));
        sign_later_link(self, amendment, None)
    }

    /// Writes a directory of epoch 1 without a file of changes. Its snapshot has `links`.
    fn write_later_survivor(&self, records: &[LogRecord], links: &[SignedLink]) -> PathBuf {
        let identity = vumara_storage::Identity {
            epoch: 1,
            ..get_storage_identity(&self.cluster.config, ReplicaId::new(6).unwrap())
        };
        let mut log = ChangeLog::default();
        (links.iter()).for_each(|it| log.append_inherited(it.decode_link().unwrap(), it.clone()));
        let image = vumara_execution::replace_snapshot_changes(&self.create_snapshot(1), &log);
        let path = self.write_survivor_as(identity, "later", records, &[&image.unwrap()]);
        self.write_manifest(path, 1)
    }

    /// Recovers from `later` and 3 intact directories of epoch 0.
    fn recover_beside(
        &self,
        later: &PathBuf,
        accepts_data_loss: bool,
    ) -> anyhow::Result<RecoveryReport> {
        let name = format!("old-{accepts_data_loss}");
        let quorum = self.write_quorum(&name, &self.list_records(1..=4));
        self.recover_from(
            &Vec::from_iter(quorum.iter().chain([later])),
            accepts_data_loss,
        )
    }
}

#[test]
fn the_links_of_a_discarded_epoch_need_no_file_of_changes() {
    for is_in_snapshot in [true, false] {
        let fixture = Fixture::create();
        let link = fixture.sign_later_replacement(ReplicaId::FIRST, create_new_key());
        let later = if is_in_snapshot {
            fixture.write_later_survivor(&[], &[link])
        } else {
            let header = InputHeader {
                kind: InputKind::Command,
                ..InputHeader::default()
            };
            let certificate = link.certificate;
            let input = Input::new(
                header,
                &StoredClusterCommand::PublishLink { certificate }.encode(),
            );
            let inputs = EncodedInputs::encode([&input]);
            let batch = Batch::new(fixture.get_id(6), 70, 70, Vec::new(), inputs).into_version_2();
            fixture.write_later_survivor(&[LogRecord::Batch(Arc::new(batch))], &[])
        };
        let report = fixture.recover_beside(&later, true).unwrap();
        assert_eq!(report.fence_duration_ms, 210_000);
    }
}

#[test]
fn a_discarded_epoch_proves_the_changes_that_it_inherited() {
    let fixture = Fixture::create();
    let later = fixture.write_later_survivor(&[], &[get_first_link(&fixture.publish_change(6))]);
    let report = fixture.recover_beside(&later, true).unwrap();
    assert_eq!(
        report.losses[0],
        DataLoss::Change {
            number: 1,
            height: 6
        }
    );
    assert_key_is_retired(&fixture, &report.cluster, create_new_key().public_key());
}

#[test]
fn the_log_manifest_or_a_snapshot_shows_a_later_epoch_without_its_metadata() {
    for has_manifest in [true, false] {
        let fixture = Fixture::create();
        let link = fixture.sign_later_replacement(ReplicaId::FIRST, create_new_key());
        let later = fixture.write_later_survivor(&[], (!has_manifest).then_some(link).as_slice());
        fs::remove_file(later.join("metadata")).unwrap();
        if !has_manifest {
            fs::remove_file(later.join("log-manifest")).unwrap();
        }
        let error = fixture.recover_beside(&later, false).unwrap_err();
        assert!(
            error.to_string().contains("an input is of epoch=1"),
            "{error}"
        );
        let report = fixture.recover_beside(&later, true).unwrap();
        assert_eq!(
            (report.cluster.epoch, report.losses),
            (2, vec![DataLoss::Epoch(1)])
        );
    }
}

#[test]
fn a_later_epoch_without_metadata_manifest_and_links_is_not_reused() {
    for (has_records, has_snapshot) in [(true, true), (false, true), (true, false)] {
        let fixture = Fixture::create();
        let mut records = fixture.list_records(1..=2);
        records.retain(|_| has_records);
        let later = fixture.write_later_survivor(&records, &[]);
        for entry in fs::read_dir(&later).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if ["metadata", "log-manifest"].contains(&&*name)
                || (name.starts_with("snapshot-") && !has_snapshot)
            {
                fs::remove_file(later.join(name)).unwrap();
            }
        }
        let epoch = fixture.recover_beside(&later, true).unwrap().cluster.epoch;
        assert_eq!(epoch, 2, "the new epoch must be above that of every input");
        let error = fixture.recover_beside(&later, false).unwrap_err();
        assert!(error.to_string().contains("is of epoch=1"), "{error}");
    }
}

#[test]
fn a_move_in_a_discarded_epoch_is_reported_unless_an_address_option_repeats_it() {
    for is_repeated in [false, true] {
        let fixture = Fixture::create();
        let initial = fixture.cluster.config.replicas[0].addresses;
        let (mut moved, mut amendment) = (initial, fixture.create_amendment());
        moved.peer.set_port(1000);
        amendment.replica.as_mut().unwrap().addresses = Some(moved);
        let link = sign_later_link(&fixture, amendment, None);
        let mut survivors = (fixture.write_quorum("old", &fixture.list_records(1..=4))).to_vec();
        survivors.push(fixture.write_later_survivor(&[], &[link]));
        let options = RecoveryOptions {
            survivors,
            addresses: is_repeated
                .then_some((ReplicaId::FIRST, moved))
                .into_iter()
                .collect(),
            accepts_data_loss: true,
            ..RecoveryOptions::default()
        };
        let report = fixture.recover_with(&options).unwrap();
        let expected = if is_repeated { moved } else { initial };
        assert_eq!(report.cluster.replicas[0].addresses, expected);
        assert_eq!(report.unverified_changes.is_empty(), is_repeated);
    }
}

#[test]
fn a_file_of_changes_from_the_old_epoch_keeps_the_links_that_the_recovery_has_rewritten() {
    let fixture = Fixture::create();
    let [first, second] = fixture.confirm_change();
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let survivor = fixture.write_survivor("survivor", &records, &[]);
    let new = fixture.recover_without_proven_loss(&[&survivor]).cluster;
    let path = new.path.with_file_name(ClusterDirectory::CHANGES_FILE);
    for (height, expected_number) in [(8, 1), (9, 0)] {
        fixture.publish_change(height).write_changes(&path).unwrap();
        let loaded = ClusterConfig::load(&new.path).unwrap();
        assert_eq!(
            (loaded.number(), &loaded.replicas),
            (expected_number, &new.replicas)
        );
    }
}

#[test]
fn an_installation_keeps_the_changes_that_the_machine_has_of_the_new_epoch() {
    let fixture = Fixture::create();
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[0, 1]));
    let mut new = fixture.recover_into("a", &options).unwrap().cluster;
    let link = Link {
        amendment: fixture.create_amendment(),
        epoch: 1,
        height: 9,
        first_tick: 90,
    };
    let mut signed = SignedLink::create_unsigned(link, 1, 9);
    let leaf = signed.certificate.answer.compute_leaf();
    for replica in ReplicaId::all().take(3) {
        let name = crate::machine::get_new_key_name(new.get_replica(replica).public_key);
        let path = fixture
            .cluster
            .directory
            .get_replica_directory(replica)
            .join(name);
        let identity = Identity {
            cluster: new.to_cluster(),
            replica,
            signer: Arc::new(
                vumara_config::ReplicaKeys::load(&path)
                    .unwrap()
                    .to_signing_key(),
            ),
        };
        signed.certificate.proofs.push(AnswerProof {
            replica,
            signature: identity.sign_payload(SignatureDomain::AnswerRoot, &leaf),
            path: Default::default(),
        });
    }
    new.add_change(signed.into()).unwrap();
    new.write_changes(&fixture.get_path("changes.bin")).unwrap();
    crate::install_public_files(&fixture.get_path("cluster.toml"), &fixture.get_path("a")).unwrap();
    let installed = ClusterConfig::load(&fixture.get_path("")).unwrap();
    assert_eq!((installed.epoch, installed.number()), (1, 1));
}

#[test]
fn a_key_file_of_a_discarded_epoch_is_renewed_if_the_old_epoch_has_added_devices() {
    let fixture = Fixture::create();
    let [first, second] = fixture.confirm_change();
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let complete = fixture.write_survivor("complete", &records, &[]);
    let lagging = fixture.write_survivor("lagging", &fixture.list_records(1..=4), &[]);
    fixture.recover_without_proven_loss(&[&lagging]);
    fixture.install_output(1, 1).unwrap();
    let [discarded, untouched] = [1, 2].map(|index| fixture.collect_as(index, "evidence"));
    let report = (fixture.recover_from(&[&complete, &discarded, &untouched], true)).unwrap();
    let is_renewed = |index| (report.renewed_replicas).contains(&ReplicaId::new(index).unwrap());
    assert_eq!([1, 2].map(is_renewed), [true, false]);
}
