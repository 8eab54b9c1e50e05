//! Which links and keys of the old epoch are valid in the new one.

use vumara_change::{Amendment, ChainError, ChangeLog, ClusterCommand, Link, SignedLink};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_protocol::{AnswerProof, SignatureDomain, SigningKey};

use super::super::inheritance::list_repeatable_changes;
use super::losses::create_new_key;
use super::*;

fn get_first_link(config: &ClusterConfig) -> SignedLink {
    config.published_changes()[0].signed_link.clone()
}

impl Fixture {
    /// Recovers from a survivor at height 4 that has the links of `known`.
    fn recover_lagging(&self, name: &str, known: &ClusterConfig) -> RecoveryReport {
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
        ..fixture
            .recover_lagging("lagging", &fixture.cluster.config)
            .cluster
    };
    for (height, expected) in [(4, true), (5, false)] {
        let link = get_first_link(&fixture.publish_change(height));
        assert_eq!(link.verify(&new.to_cluster()).is_ok(), expected);
    }
}

#[test]
fn a_lost_change_does_not_revive_a_replaced_key() {
    let fixture = Fixture::create();
    let lost = fixture.publish_change(9);
    let report = fixture.recover_lagging("lagging", &lost);
    let mut new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert_eq!(new.replicas[0].public_key, create_new_key().public_key());
    assert_eq!(
        (new.number(), new.roster),
        (1, fixture.cluster.config.roster)
    );
    let error = new.add_change(get_first_link(&lost).into()).unwrap_err();
    assert_eq!(error, ChainError::NotInherited { epoch: 0 });
    assert_eq!(fixture.restore_genesis(&new).chain().published_number(), 1);
    // Only the cluster file makes a link without signatures valid.
    assert!(
        get_first_link(&new)
            .verify(&fixture.cluster.config.to_cluster())
            .is_err()
    );
}

#[test]
fn a_pending_key_replacement_is_finished() {
    let fixture = Fixture::create();
    let [first, second] = fixture.confirm_change();
    let mut records = fixture.list_records(1..=6);
    records.push(fixture.certify_statement(Statement::Finalize(second.id()), 5));
    records.extend([first, second].map(LogRecord::Batch));
    let survivor = fixture.write_survivor("survivor", &records, &[]);
    let report = fixture.recover_without_proven_loss(&[&survivor]);
    let new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert_eq!(new.replicas[0].public_key, create_new_key().public_key());
    assert_eq!(
        new.roster.counts(),
        fixture.create_amendment().device_counts
    );
    assert_eq!(report.completed_changes.len(), 1);
}

#[test]
fn two_genesis_states_of_one_epoch_accept_no_votes_of_each_other() {
    let fixture = Fixture::create();
    let clusters = [3, 4].map(|height| {
        let records = fixture.list_records(1..=height);
        let survivor = fixture.write_survivor(&height.to_string(), &records, &[]);
        let report = fixture.recover_without_proven_loss(&[&survivor]);
        report.cluster.to_cluster()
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
fn a_discarded_epoch_keeps_its_signed_key_replacements_and_lifetimes() {
    let fixture = Fixture::create();
    let (old, second_key) = (
        &fixture.cluster.config,
        SigningKey::from_seed([8; 32]).public_key(),
    );
    let (mut first, mut second) = (fixture.create_amendment(), fixture.create_amendment());
    first.parameters.permission_lifetime_ms = 100_000;
    second.number = 2;
    second.replica.as_mut().unwrap().public_key = Some(second_key);
    let mut later = ClusterConfig {
        epoch: 1,
        ..old.clone()
    };
    for (amendment, key) in [(first, None), (second, Some(create_new_key()))] {
        (later.add_change(sign_later_link(&fixture, amendment, key).into())).unwrap();
    }
    let quorum = fixture.write_quorum("old", &fixture.list_records(1..=4));
    let later_directories = ["later", "copy"].map(|name| {
        let identity = get_storage_identity(&later, ReplicaId::FIRST);
        let path = fixture.write_survivor_as(identity, name, &[], &[]);
        (later.write_changes(&path.join(ClusterDirectory::CHANGES_FILE))).unwrap();
        path
    });
    let survivors = Vec::from_iter(quorum.iter().chain(&later_directories));
    let report = fixture.recover_from(&survivors, true).unwrap();
    let new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert_eq!((new.replicas[0].public_key, new.number()), (second_key, 2));
    assert_eq!((new.roster, new.parameters), (old.roster, old.parameters));
    assert_eq!(report.longest_lifetime_ms, 100_000);
    assert!(report.unverified_changes.is_empty());

    for (proof_count, expected_counts) in [(3, (2, 0)), (2, (0, 2))] {
        let mut tail = fixture.create_audit_tail(4, 4);
        tail.highest_epoch = 1;
        (tail.later_links).extend(
            later
                .published_changes()
                .iter()
                .map(|it| it.signed_link.clone()),
        );
        tail.later_links[0].certificate.proofs.truncate(proof_count);
        let options = RecoveryOptions {
            audit_tail: Some(tail),
            accepts_data_loss: true,
            ..RecoveryOptions::default()
        };
        let report = fixture.recover_with(&options).unwrap();
        let counts = (
            report.completed_changes.len(),
            report.unverified_changes.len(),
        );
        assert_eq!(counts, expected_counts);
    }
}

impl Fixture {
    /// Returns the first link of epoch 1, which replaces the key of `replica` and raises the lifetime.
    fn sign_later_replacement(&self, replica: ReplicaId, key: SigningKey) -> SignedLink {
        let mut amendment = self.create_amendment();
        amendment.parameters.permission_lifetime_ms = 100_000;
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
        self.write_survivor_as(identity, "later", records, &[&image.unwrap()])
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
                &ClusterCommand::PublishLink { certificate }.encode(),
            );
            let inputs = EncodedInputs::encode([&input]);
            let batch = Batch::new(fixture.get_id(6), 70, 70, Vec::new(), inputs);
            fixture.write_later_survivor(&[LogRecord::Batch(Arc::new(batch))], &[])
        };
        let report = fixture.recover_beside(&later, true).unwrap();
        assert_eq!(
            (report.completed_changes.len(), report.longest_lifetime_ms),
            (1, 100_000)
        );
    }
}

#[test]
fn a_discarded_epoch_may_have_lost_or_repeated_a_key_replacement() {
    let other_key = SigningKey::from_seed([8; 32]);
    for (index, key, expected_number) in [(3, other_key, 2), (0, create_new_key(), 1)] {
        let mut fixture = Fixture::create();
        let (replica, expected_key) = (ReplicaId::new(index).unwrap(), key.public_key());
        let mut later_config = ClusterConfig {
            epoch: 1,
            ..fixture.cluster.config.clone()
        };
        (later_config.add_change(fixture.sign_later_replacement(replica, key).into())).unwrap();
        let later = fixture.write_later_survivor(&[], &[]);
        (later_config.write_changes(&later.join(ClusterDirectory::CHANGES_FILE))).unwrap();
        fixture.cluster.config = fixture.publish_change(6);
        let report = fixture.recover_beside(&later, true).unwrap();
        let new = ClusterConfig::load(&report.cluster.path).unwrap();
        assert_eq!(
            (new.number(), report.longest_lifetime_ms),
            (expected_number, 100_000)
        );
        assert_eq!(new.replicas[0].public_key, create_new_key().public_key());
        assert_eq!(new.replicas[replica.index()].public_key, expected_key);
        assert!(report.unverified_changes.is_empty());
    }
}

#[test]
fn a_discarded_epoch_proves_the_key_replacements_that_it_inherited() {
    let fixture = Fixture::create();
    let inherited = fixture.publish_change(6).published_changes()[0]
        .signed_link
        .clone();
    let mut amendment = fixture.create_amendment();
    (amendment.number, amendment.replica) = (2, None);
    amendment.parameters.permission_lifetime_ms = 100_000;
    let link = sign_later_link(&fixture, amendment, Some(create_new_key()));
    let later = fixture.write_later_survivor(&[], &[inherited, link]);
    let report = fixture.recover_beside(&later, true).unwrap();
    assert_eq!(
        (report.completed_changes.len(), report.longest_lifetime_ms),
        (1, 100_000)
    );
}

#[test]
fn the_manifest_or_a_link_shows_a_later_epoch_without_its_metadata() {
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
fn an_address_option_overrides_the_moves_of_a_discarded_epoch() {
    for is_repeated in [false, true] {
        let fixture = Fixture::create();
        let [(initial, mut unsigned), (moved, signed)] = [1, 2].map(|number| {
            let mut addresses = fixture.cluster.config.replicas[0].addresses;
            addresses.peer.set_port(1000 + number);
            let mut amendment = fixture.create_amendment();
            amendment.number = number.into();
            let change = amendment.replica.as_mut().unwrap();
            (change.public_key, change.addresses) = (None, Some(addresses));
            (addresses, sign_later_link(&fixture, amendment, None))
        });
        unsigned.certificate.proofs.clear();
        let mut survivors = (fixture.write_quorum("old", &fixture.list_records(1..=4))).to_vec();
        survivors.push(fixture.write_later_survivor(&[], &[unsigned, signed]));
        let options = RecoveryOptions {
            survivors,
            addresses: (is_repeated
                .then_some((ReplicaId::FIRST, initial))
                .into_iter())
            .collect(),
            accepts_data_loss: true,
            ..RecoveryOptions::default()
        };
        let report = recover_cluster(
            &fixture.cluster.config,
            &options,
            &fixture.cluster.directory.0.join("new"),
        )
        .unwrap();
        let new = ClusterConfig::load(&report.cluster.path).unwrap();
        let expected = if is_repeated { initial } else { moved };
        assert_eq!(new.replicas[0].addresses, expected);
        assert_eq!(report.unverified_changes.is_empty(), is_repeated);
    }
}

#[test]
fn a_key_that_a_discarded_epoch_replaced_with_the_current_one_is_not_installed() {
    let mut fixture = Fixture::create();
    let replaced_key = SigningKey::from_seed([8; 32]);
    let mut amendment = fixture.create_amendment();
    amendment.number = 2;
    let links = [
        fixture.sign_later_replacement(ReplicaId::FIRST, replaced_key.clone()),
        sign_later_link(&fixture, amendment, Some(replaced_key.clone())),
    ];
    let later = fixture.write_later_survivor(&[], &links);
    fixture.cluster.config = fixture.publish_change(6);
    let report = fixture.recover_beside(&later, true).unwrap();
    let new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert!(report.unverified_changes.is_empty());
    assert_eq!(new.replicas[0].public_key, create_new_key().public_key());

    let options = RecoveryOptions {
        audit_tail: Some(AuditTail {
            snapshot: new.load_genesis().unwrap(),
            batches: Vec::new(),
            finalizations: Vec::new(),
            read_batch_ids: Arc::new(|_| Vec::new()),
            ..fixture.create_audit_tail(4, 4)
        }),
        accepts_data_loss: true,
        ..RecoveryOptions::default()
    };
    let next = recover_cluster(&new, &options, &fixture.cluster.directory.0.join("next")).unwrap();
    let ancestors = &next.cluster.inheritance.as_ref().unwrap().ancestors;
    let ends = Vec::from_iter(ancestors.iter().map(|it| (it.epoch, it.height)));
    assert_eq!(ends, [(0, 4), (2, 4)]);
    for config in [new, ClusterConfig::load(&next.cluster.path).unwrap()] {
        for (key, expected) in [
            (&replaced_key, false),
            (&SigningKey::from_seed([77; 32]), true),
        ] {
            let signed = fixture.sign_later_replacement(ReplicaId::FIRST, key.clone());
            let mut link = signed.decode_link().unwrap();
            link.amendment.number = config.number() + 1;
            for mut chain in [
                config.to_chain(),
                fixture.restore_genesis(&config).chain().clone(),
            ] {
                let is_accepted = chain.append_link(link.clone()).is_ok();
                assert_eq!(is_accepted, expected, "epoch={}", config.epoch);
            }
        }
    }
}

#[test]
fn a_key_stays_replaced_if_a_discarded_epoch_repeated_only_its_installation() {
    let mut fixture = Fixture::create();
    let expected = SigningKey::from_seed([8; 32]).public_key();
    let repeated = fixture.sign_later_replacement(ReplicaId::FIRST, create_new_key());
    let later = fixture.write_later_survivor(&[], &[repeated]);
    let mut amendment = fixture.create_amendment();
    amendment.number = 2;
    amendment.replica.as_mut().unwrap().public_key = Some(expected);
    let second = sign_link(&fixture, 0, amendment, Some(create_new_key()));
    fixture.cluster.config = fixture.publish_change(6);
    fixture.cluster.config.add_change(second.into()).unwrap();
    let report = fixture.recover_beside(&later, true).unwrap();
    let new = ClusterConfig::load(&report.cluster.path).unwrap();
    assert_eq!(new.replicas[0].public_key, expected);
}

/// Lists every sequence of distinct key indices below `key_count`.
fn list_key_orders(key_count: usize) -> Vec<Vec<usize>> {
    let mut orders = vec![Vec::new()];
    let mut index = 0;
    while let Some(order) = orders.get(index).cloned() {
        let unused = (0..key_count).filter(|key| !order.contains(key));
        orders.extend(unused.map(|key| [&order[..], &[key]].concat()));
        index += 1;
    }
    orders
}

/// Recovers histories in which replica 0 gets some of 4 keys.
struct KeyHistories {
    chain: vumara_change::Chain,
    amendments: [Amendment; 4],
}

impl KeyHistories {
    fn create() -> Self {
        let fixture = Fixture::create();
        Self {
            chain: fixture.cluster.config.to_chain(),
            amendments: [70, 71, 72, 73].map(|seed| {
                let mut amendment = fixture.create_amendment();
                amendment.replica.as_mut().unwrap().public_key =
                    Some(SigningKey::from_seed([seed; 32]).public_key());
                amendment
            }),
        }
    }

    fn create_links(&self, epoch: u32, inherited_count: usize, keys: &[usize]) -> Vec<Link> {
        let create_link = |(number, &key): (u32, &usize)| Link {
            amendment: Amendment {
                number,
                ..self.amendments[key].clone()
            },
            epoch,
            height: 9,
            first_tick: 90,
        };
        Vec::from_iter((inherited_count as u32 + 1..).zip(keys).map(create_link))
    }

    /// Returns the new epoch's key if the state has `kept_count` of `links`. Checks that the new
    /// epoch can install none of their keys again.
    fn recover_key(&self, links: &[Link], kept_count: usize) -> Option<usize> {
        let get_key = |amendment: &Amendment| amendment.get_new_key().unwrap().1;
        let (kept, lost) = links.split_at(kept_count);
        let signed = Vec::from_iter(
            (kept.iter()).map(|link| SignedLink::create_unsigned(link.clone(), 0, 9)),
        );
        let mut cluster = vumara_protocol::Cluster::clone(self.chain.current());
        cluster.epoch = 1;
        cluster.inheritance = Some(vumara_protocol::Inheritance {
            first_epoch: 1,
            link_digests: signed.iter().map(SignedLink::compute_digest).collect(),
            ancestors: Vec::new(),
            retired_keys: Vec::new(),
        });
        let mut chain = vumara_change::Chain::new(Arc::new(cluster));
        (signed.into_iter()).for_each(|link| chain.publish_link(link).unwrap());
        let (changes, retired_keys) = list_repeatable_changes(&chain, lost.iter());
        let mut keys = Vec::from_iter(kept.iter().map(|link| get_key(&link.amendment)));
        keys.extend(changes.iter().filter_map(|change| change.public_key));
        for key in links.iter().map(|link| get_key(&link.amendment)) {
            let installation_count = keys.iter().filter(|it| **it == key).count();
            assert_eq!(
                installation_count,
                usize::from(!retired_keys.contains(&key))
            );
        }
        (self.amendments.iter()).position(|it| Some(&get_key(it)) == keys.last())
    }
}

#[test]
fn no_order_of_lost_and_discarded_keys_prefers_a_replaced_key() {
    let histories = KeyHistories::create();
    let counts = (0..=4).flat_map(|old| (0..=old).map(move |kept| (old, kept)));
    for (old_count, kept_count) in counts {
        let old = Vec::from_iter(0..old_count);
        for discarded in list_key_orders(4) {
            let max_inherited_count = discarded.iter().fold(old_count, |min, &key| min.min(key));
            for inherited_count in 0..=max_inherited_count {
                let links = [
                    histories.create_links(0, 0, &old[..kept_count]),
                    histories.create_links(1, kept_count, &old[kept_count..]),
                    histories.create_links(2, inherited_count, &discarded),
                ];
                let is_replaced = |key: &usize| {
                    [&old, &discarded]
                        .iter()
                        .any(|it| it.contains(key) && it.last() != Some(key))
                };
                // From the newest, without those that the state itself has replaced.
                let mut usable = (old.iter().chain(&discarded).rev().copied())
                    .filter(|key| key + 1 >= kept_count);
                let expected = (usable.clone().find(|key| !is_replaced(key))).or(usable.next());
                assert_eq!(
                    histories.recover_key(&links.concat(), kept_count),
                    expected,
                    "old={old:?} kept_count={kept_count} discarded={discarded:?} inherited_count={inherited_count}"
                );
            }
        }
    }
}

#[test]
fn a_key_stays_replaced_across_two_consecutive_discarded_epochs() {
    let histories = KeyHistories::create();
    // The epochs install A and B, then C, and then A. Either the second or the third loses nothing.
    for (inherited_counts, expected) in [([0, 1], 1), ([2, 0], 2)] {
        let links = [
            histories.create_links(1, 0, &[0, 1]),
            histories.create_links(2, inherited_counts[0], &[2]),
            histories.create_links(3, inherited_counts[1], &[0]),
        ];
        assert_eq!(histories.recover_key(&links.concat(), 0), Some(expected));
    }
}

#[test]
fn a_key_stays_replaced_if_a_later_discarded_epoch_repeats_its_installation() {
    let histories = KeyHistories::create();
    let links = [
        histories.create_links(0, 0, &[0]),
        histories.create_links(2, 1, &[1]),
        histories.create_links(3, 0, &[0]),
    ];
    assert_eq!(histories.recover_key(&links.concat(), 1), Some(1));
}

/// Known issue: `journal/bugs/bug-renumbered-repetition-revives-key.md`.
#[test]
#[should_panic(expected = "a replaced key must not stay valid")]
fn a_key_stays_replaced_if_its_repetition_has_a_higher_number() {
    let histories = KeyHistories::create();
    let mut last_links = histories.create_links(3, 0, &[0, 0, 0]);
    for link in &mut last_links[..2] {
        link.amendment.replica = None;
    }
    let links = [
        histories.create_links(1, 0, &[0]),
        histories.create_links(2, 1, &[1]),
        last_links,
    ]
    .concat();
    let (changes, _) = list_repeatable_changes(&histories.chain, links.iter());
    assert_eq!(
        changes.last(),
        histories.amendments[1].replica.as_ref(),
        "a replaced key must not stay valid"
    );
}
