//! Which links and keys of the old epoch are valid in the new one.

use vumara_change::{ChainError, SignedLink};
use vumara_config::{ClusterConfig, ClusterDirectory};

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
