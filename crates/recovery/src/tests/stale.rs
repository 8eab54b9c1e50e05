//! Data directories that their replicas have left behind.

use vumara_change::ReplicaChange;
use vumara_consensus::HorizonRecord;
use vumara_consensus::timing::FIRST_TICK;
use vumara_protocol::{Claim, TickStatement};

use super::*;

const HORIZON_TICK: u64 = 100;

impl Fixture {
    /// Writes the directories of replicas 0 to 2. The last one also has `extra_records`.
    fn write_reserved_quorum(&self, extra_records: &[LogRecord]) -> [PathBuf; 3] {
        let mut records = self.list_records(1..=4);
        records.push(LogRecord::Horizon(HorizonRecord {
            horizon_tick: HORIZON_TICK,
            ..HorizonRecord::default()
        }));
        [0, 1, 2].map(|index| {
            let replica = ReplicaId::new(index).unwrap();
            let identity = get_storage_identity(&self.cluster.config, replica);
            let records = [&records[..], if index == 2 { extra_records } else { &[] }].concat();
            self.write_survivor_as(identity, &index.to_string(), &records, &[])
        })
    }
}

#[test]
fn a_directory_is_not_intact_if_its_replica_signed_above_its_horizon() {
    for (tick, is_forged, expected_count) in [
        (HORIZON_TICK, false, 3),
        (HORIZON_TICK + 1, true, 3),
        (HORIZON_TICK + 1, false, 2),
    ] {
        let fixture = Fixture::create();
        let signer = fixture.list_identities(1 + usize::from(is_forged)).last();
        let statement = TickStatement {
            signer: ReplicaId::FIRST,
            ..TickStatement::sign(&signer.unwrap(), tick, Claim::from_digests([None; 7]))
        };
        let survivors =
            fixture.write_reserved_quorum(&[LogRecord::Statements(vec![statement.into()])]);
        let report = fixture.recover_without_proven_loss(&survivors.each_ref());
        assert_eq!(report.intact_count, expected_count, "tick={tick}");
        assert_eq!(report.survivors[0].is_intact, expected_count == 3);
    }
}

#[test]
fn a_directory_is_not_intact_if_it_last_ran_with_a_replaced_key() {
    for is_restarted in [false, true] {
        let fixture = Fixture::create();
        let survivors = fixture.write_reserved_quorum(&[]);
        let changed = fixture.publish_change(4);
        (changed.write_changes(&survivors[1].join("changes.bin"))).unwrap();
        let started = [&fixture.cluster.config, &changed][usize::from(is_restarted)];
        let key = serde_json::to_string(&started.replicas[0].public_key).unwrap();
        let text = format!("format_version = 1\nconfiguration_number = 0\npublic_key = {key}\n");
        fs::write(survivors[0].join("last-move.toml"), text).unwrap();
        let report = fixture.recover_from(&survivors.each_ref(), true).unwrap();
        assert_eq!(report.intact_count, 2 + usize::from(is_restarted));
    }
}

#[test]
fn a_directory_of_an_earlier_release_is_intact_only_if_it_shows_a_start_after_its_change() {
    for (is_move, has_new_signature, expected) in [
        (false, false, false),
        (false, true, true),
        (true, false, false),
    ] {
        let fixture = Fixture::create();
        let mut amendment = fixture.create_amendment();
        let change = amendment.replica.as_mut().unwrap();
        change.index = ReplicaId::new(2).unwrap();
        if is_move {
            let mut addresses = fixture.cluster.config.replicas[2].addresses;
            addresses.peer.set_port(7);
            (change.public_key, change.addresses) = (None, Some(addresses));
        }
        let changed = fixture.publish_amendment(amendment, 4);
        let tick = changed.to_chain().iter_links().next().unwrap().first_tick;
        let mut signer = fixture.list_identities(3).last().unwrap();
        if has_new_signature {
            signer.signer = Arc::new(super::losses::create_new_key());
        }
        let statement = TickStatement::sign(&signer, tick, Claim::from_digests([None; 7]));
        let survivors = fixture.write_reserved_quorum(&[
            LogRecord::Horizon(HorizonRecord {
                horizon_tick: tick,
                ..HorizonRecord::default()
            }),
            LogRecord::Statements(vec![statement.into()]),
        ]);
        (changed.write_changes(&survivors[2].join("changes.bin"))).unwrap();
        let report = fixture.recover_from(&survivors.each_ref(), true).unwrap();
        let actual = Vec::from_iter(report.survivors.iter().map(|it| it.is_intact));
        assert_eq!(actual, [true, true, expected], "is_move={is_move}");
    }
}

#[test]
fn a_directory_is_not_intact_if_its_replica_has_moved_since_its_last_start() {
    for (port_offset, started_number, expected_count) in [(1, 0, 2), (1, 1, 3), (0, 0, 3)] {
        let fixture = Fixture::create();
        let survivors = fixture.write_reserved_quorum(&[]);
        let mut addresses = fixture.cluster.config.replicas[0].addresses;
        addresses
            .peer
            .set_port(addresses.peer.port() + 1000 * port_offset);
        let mut amendment = fixture.create_amendment();
        amendment.replica = Some(ReplicaChange {
            index: ReplicaId::FIRST,
            public_key: None,
            implementation: None,
            addresses: Some(addresses),
        });
        let moved = fixture.publish_amendment(amendment, 4);
        (moved.write_changes(&survivors[1].join("changes.bin"))).unwrap();
        let text = format!("format_version = 1\nconfiguration_number = {started_number}\n");
        fs::write(survivors[0].join("last-move.toml"), text).unwrap();
        let report = fixture.recover_from(&survivors.each_ref(), true).unwrap();
        assert_eq!(
            report.intact_count, expected_count,
            "port_offset={port_offset}"
        );
    }
}

#[test]
fn a_directory_is_not_intact_if_its_replica_finalized_a_batch_beyond_its_log() {
    let fixture = Fixture::create();
    let tick = FIRST_TICK + 63;
    let batch = Arc::new(Batch::new(
        fixture.get_id(4),
        tick,
        50,
        Vec::new(),
        Default::default(),
    ));
    let reserve_through = |horizon_tick| {
        LogRecord::Horizon(HorizonRecord {
            horizon_tick,
            ..HorizonRecord::default()
        })
    };
    let finalization = fixture.certify_statement(Statement::Finalize(batch.id()), 5);
    let LogRecord::Certificate(genuine) = finalization else {
        unreachable!()
    };
    let mut forged = genuine.clone();
    forged.signatures[4].1 = forged.signatures[0].1;
    let (earlier, body) = (reserve_through(tick - 1), LogRecord::Batch(batch.clone()));
    let cases = [
        (4, vec![earlier.clone()], &genuine, false),
        (
            4,
            vec![LogRecord::Version1Horizon([0; 2], false)],
            &genuine,
            false,
        ),
        (4, vec![earlier.clone()], &forged, true),
        (5, vec![earlier.clone()], &genuine, true),
        (4, vec![reserve_through(tick)], &genuine, true),
        // A starting replica finalizes batches before it raises its horizon.
        (4, vec![earlier, body.clone()], &genuine, true),
    ];
    for (case_index, (index, records, certificate, expected)) in cases.into_iter().enumerate() {
        let identity =
            get_storage_identity(&fixture.cluster.config, ReplicaId::new(index).unwrap());
        let records = [fixture.list_records(1..=4), records].concat();
        let survivor = fixture.write_survivor_as(identity, &case_index.to_string(), &records, &[]);
        let records = [body.clone(), LogRecord::Certificate(certificate.clone())];
        let newer = fixture.write_survivor(&format!("newer-{case_index}"), &records, &[]);
        let mut tail = fixture.create_audit_tail(4, 4);
        tail.batches.push(batch.clone());
        tail.finalizations.push(certificate.clone());
        for (survivors, audit_tail) in [
            (vec![survivor.clone()], Some(tail)),
            (vec![survivor, newer], None),
        ] {
            let options = RecoveryOptions {
                survivors,
                audit_tail,
                accepts_data_loss: true,
                ..RecoveryOptions::default()
            };
            let report = fixture.recover_with(&options).unwrap();
            assert_eq!(
                report.survivors[0].is_intact, expected,
                "case_index={case_index}"
            );
        }
    }
}

/// A checkpoint has pruned the record of the lost history.
#[test]
fn a_rejoined_replica_is_intact_only_once_its_final_batches_cover_its_lost_votes() {
    for (offset, expected_count) in [(0, 3), (1, 2)] {
        let fixture = Fixture::create();
        let survivors = fixture.write_reserved_quorum(&[LogRecord::Horizon(HorizonRecord {
            horizon_tick: HORIZON_TICK,
            floor_tick: fixture.get_id(4).tick + offset,
            ..HorizonRecord::default()
        })]);
        let report = fixture.recover_without_proven_loss(&survivors.each_ref());
        assert_eq!(report.intact_count, expected_count, "offset={offset}");
    }
}
