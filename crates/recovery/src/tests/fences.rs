//! The fence outlasts every earlier permission, and no faulty machine raises it or the epoch.

use vumara_authority::Parameters;
use vumara_change::{PublishedChange, SignedLink};
use vumara_config::write_statements;

use super::keys::describe_error;
use super::machines::assert_error;
use super::*;
use crate::record_fence_duration;

const DEFAULT_FENCE_MS: u64 = 130_000;
const RAISED_FENCE_MS: u64 = 210_000;

impl Fixture {
    fn raise_parameters(&self) -> Parameters {
        Parameters {
            removal_wait_ms: 200_000,
            ..self.cluster.config.parameters
        }
    }

    /// Returns the cluster file with a change that raises the removal wait at height 9.
    pub(super) fn publish_raise(&self) -> ClusterConfig {
        let mut amendment = self.create_amendment();
        amendment.parameters = self.raise_parameters();
        self.publish_amendment(amendment, 9)
    }

    /// Returns options for a recovery of `config` from only its genesis, without key records.
    pub(super) fn create_genesis_options(&self, config: &ClusterConfig) -> RecoveryOptions {
        let provisioning_file = self.get_path("other-provisioning.key");
        RecoveryOptions {
            audit_tail: Some(AuditTail {
                snapshot: config.load_genesis().unwrap(),
                ..self.create_audit_tail(4, 4)
            }),
            accepts_data_loss: true,
            provisioning_file: Some(provisioning_file),
            ..RecoveryOptions::default()
        }
    }
}

#[test]
fn a_second_recovery_keeps_the_fence_of_a_lost_change_and_names_the_first_stop() {
    let fixture = Fixture::create();
    let copies = ["provisioning.key", "other-provisioning.key"].map(|it| fixture.get_path(it));
    fs::copy(&copies[0], &copies[1]).unwrap();
    let first = fixture.recover_lagging("lagging", &fixture.publish_raise());
    let options = fixture.create_genesis_options(&first.cluster);
    let second = recover_cluster(&first.cluster, &options, &fixture.get_path("second")).unwrap();
    assert_eq!(
        [first.fence_duration_ms, second.fence_duration_ms],
        [RAISED_FENCE_MS; 2]
    );
    assert_eq!(second.stops.earlier_stops, [first.stops.stop_order]);
}

#[test]
fn a_raise_that_no_input_shows_is_in_the_key_records() {
    let fixture = Fixture::create();
    let (config, raised) = (&fixture.cluster.config, fixture.raise_parameters());
    let (file, missing_file) = (
        fixture.get_path("provisioning.key"),
        fixture.get_path("no.key"),
    );
    let record_fence = |config, parameters| {
        describe_error(record_fence_duration(
            config,
            parameters,
            Some(&missing_file),
        ))
    };
    assert_error(record_fence(config, &raised), "to 210000");
    record_fence(config, &config.parameters).unwrap();
    let published = fixture.publish_raise();
    record_fence(&published, &raised).unwrap();

    // The public records update an older copy of the file.
    let backup = fs::read(&file).unwrap();
    record_fence_duration(config, &raised, None).unwrap();
    fs::write(&file, backup).unwrap();
    let survivors = fixture.write_survivors::<5>("survivor", &fixture.list_records(1..=4));
    let compute_fence_ms = |count| {
        let report = fixture.recover_from(&survivors.each_ref()[..count], true);
        report.unwrap().fence_duration_ms
    };
    assert_eq!(compute_fence_ms(5), DEFAULT_FENCE_MS);
    // Another change has taken the number of the prepared one.
    let changes_file = survivors[0].join("changes.bin");
    fixture
        .publish_change(9)
        .write_changes(&changes_file)
        .unwrap();
    assert_eq!(compute_fence_ms(4), DEFAULT_FENCE_MS);
    fs::remove_file(changes_file).unwrap();
    assert_eq!(compute_fence_ms(4), RAISED_FENCE_MS);

    let result = record_fence_duration(config, &raised, None);
    assert_error(describe_error(result), "first install epoch=1");
}

#[test]
#[should_panic(expected = "the unconfirmed raise has lengthened the fence")]
fn a_raise_that_nobody_confirms_does_not_lengthen_the_fence() {
    let fixture = Fixture::create();
    record_fence_duration(&fixture.cluster.config, &fixture.raise_parameters(), None).unwrap();
    let survivors = fixture.write_survivors::<4>("survivor", &fixture.list_records(1..=4));
    let report = fixture.recover_from(&survivors.each_ref(), true).unwrap();
    assert_eq!(
        report.fence_duration_ms, DEFAULT_FENCE_MS,
        "the unconfirmed raise has lengthened the fence"
    );
}

#[test]
fn an_unsigned_link_does_not_lengthen_the_fence() {
    let fixture = Fixture::create();
    let link = fixture.publish_raise().published_changes()[0]
        .signed_link
        .decode_link();
    let forged = SignedLink::create_unsigned(link.unwrap(), 0, 9);
    // Only a cluster file that names the link can write it.
    let mut writer = fixture.cluster.config.clone();
    writer.inheritance = Some(vumara_protocol::Inheritance {
        first_epoch: 0,
        link_digests: vec![forged.compute_digest()],
        retired_keys: Vec::new(),
        ancestors: Vec::new(),
    });
    writer.add_change(PublishedChange::from(forged)).unwrap();
    let liar = fixture.get_path("liar");
    fs::create_dir(&liar).unwrap();
    writer.write_changes(&liar.join("changes.bin")).unwrap();
    let mut options = RecoveryOptions {
        survivors: (fixture.write_quorum("survivor", &fixture.list_records(1..=4))).into(),
        ..RecoveryOptions::default()
    };
    options.survivors.push(liar);
    let report = fixture.recover_with(&options).unwrap();
    assert_eq!(report.fence_duration_ms, DEFAULT_FENCE_MS);

    // The link might be that of a discarded epoch whose manifest is missing.
    options.epoch = Some(2);
    let result = describe_error(fixture.recover_with(&options));
    assert_error(result, "liar needs fence_duration_ms=210000");
    options.min_fence_duration_ms = RAISED_FENCE_MS;
    let report = fixture.recover_with(&options).unwrap();
    assert_eq!(report.fence_duration_ms, RAISED_FENCE_MS);
}

#[test]
fn an_unsigned_epoch_is_not_believed() {
    let fixture = Fixture::create();
    let old = fixture.write_survivor("old", &fixture.list_records(1..=4), &[]);
    let write_later = |epoch: u32| {
        let identity = vumara_storage::Identity {
            epoch,
            ..get_storage_identity(&fixture.cluster.config, ReplicaId::FIRST)
        };
        fixture.write_survivor_as(identity, &format!("later-{epoch}"), &[], &[])
    };
    let (near, far) = (write_later(2), write_later(u32::MAX - 1));
    let recover_epoch = |later: &PathBuf, epoch| {
        let options = RecoveryOptions {
            survivors: vec![old.clone(), later.clone()],
            epoch,
            accepts_data_loss: true,
            ..RecoveryOptions::default()
        };
        fixture.recover_with(&options).map(|it| it.cluster.epoch)
    };
    for (later, epoch) in [(&near, None), (&far, None), (&far, Some(u32::MAX))] {
        assert_error(
            describe_error(recover_epoch(later, epoch)),
            "no signature shows",
        );
    }
    assert_error(
        describe_error(recover_epoch(&near, Some(u32::MAX))),
        "at most 1025",
    );
    assert_eq!(recover_epoch(&near, Some(3)).unwrap(), 3);
    write_statements(&near.join("recovery.bin"), &[fixture.sign_manifest(2)]).unwrap();
    assert_eq!(recover_epoch(&near, None).unwrap(), 3);
}
