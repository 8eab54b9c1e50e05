//! Recovery from constructed survivors, so that each test controls exactly what they hold.

mod conflicts;
mod fences;
mod keys;
mod limits;
mod losses;
mod machines;
mod manifest;
mod owners;
mod stale;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use vumara_authority::{
    Authority, BlockId, Command, CommandHeader, Configuration, Creation, DispatcherId, Encoding,
    Passage, Recovery, Restriction, RestrictionId, RestrictionRecord, Snapshot, TrainId,
};
use vumara_config::ClusterConfig;
use vumara_consensus::{BatchChain, LogRecord, MissingHistory};
use vumara_execution::{Implementation, StateMachine};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Certificate, CheckpointVote, DeviceClass, Identity, Input, InputHeader,
    InputKind, ReplicaId, SnapshotImage, Statement, Vote,
};
use vumara_server::{TestCluster, get_storage_identity, save_snapshot};
use vumara_storage::{DataDirectory, LogOptions, LogState, OsFileSystem};

use super::{
    AuditTail, DataLoss, OnSightStop, RecoveryOptions, RecoveryReport, Stops, genesis,
    recover_cluster,
};

/// A cluster whose batch of height 1 opens a dispatcher's session, and whose batch of each height
/// `h` from 2 to 6 imposes closure `h`. A batch's tick is 10 times its height.
struct Fixture {
    cluster: TestCluster,
    configuration: Configuration,
    /// By height minus 1.
    batches: Vec<Arc<Batch>>,
}

impl Fixture {
    fn create() -> Self {
        Self::create_for_cluster(TestCluster::create())
    }

    fn create_for_cluster(cluster: TestCluster) -> Self {
        let layout = cluster.config.load_layout().unwrap();
        let mut fixture = Self {
            configuration: cluster.config.to_authority_configuration(layout),
            cluster,
            batches: Vec::new(),
        };
        for height in 1..=6 {
            let batch = fixture.create_batch(height - 1, 10 * height, height as u32);
            fixture.batches.push(batch);
        }
        fixture
    }

    fn get_id(&self, height: u64) -> BatchId {
        match height {
            0 => self.cluster.config.genesis.batch,
            _ => self.batches[height as usize - 1].id(),
        }
    }

    fn create_batch(&self, parent_height: u64, tick: u64, closure_id: u32) -> Arc<Batch> {
        let roster = self.cluster.config.roster;
        let open = InputHeader {
            device: roster.get_device_id(DeviceClass::Dispatcher(0)).unwrap(),
            kind: InputKind::Open,
            ..InputHeader::default()
        };
        let command = Command::Impose {
            id: RestrictionId(closure_id),
            restriction: Restriction::Closure {
                blocks: vec![BlockId(0)],
            },
        };
        let header = InputHeader {
            kind: InputKind::Command,
            session: 1,
            sequence: closure_id,
            ..open
        };
        let input = match parent_height {
            0 => Input::new(
                open,
                &vumara_protocol::get_layout_tag(&self.cluster.config.layout_digest.0),
            ),
            _ => Input::new(header, &command.encode()),
        };
        let (parent, inputs) = (self.get_id(parent_height), EncodedInputs::encode([&input]));
        Arc::new(Batch::new(parent, tick, tick, Vec::new(), inputs))
    }

    fn list_identities(&self, count: usize) -> impl Iterator<Item = Identity> {
        ReplicaId::all().take(count).map(|replica| Identity {
            cluster: self.cluster.config.to_cluster(),
            replica,
            signer: Arc::new(self.cluster.load_keys(replica).to_signing_key()),
        })
    }

    fn certify_statement(&self, statement: Statement, signer_count: usize) -> LogRecord {
        let signatures = (self.list_identities(signer_count))
            .map(|identity| (identity.replica, Vote::sign(&identity, statement).signature))
            .collect();
        LogRecord::Certificate(Certificate {
            statement,
            signatures,
        })
    }

    fn sign_checkpoint(&self, image: &SnapshotImage, signer_count: usize) -> Vec<CheckpointVote> {
        (self.list_identities(signer_count))
            .map(|identity| CheckpointVote::sign(&identity, image.checkpoint))
            .collect()
    }

    /// Returns the bodies and finalizations of `heights`.
    fn list_records(&self, heights: impl IntoIterator<Item = u64>) -> Vec<LogRecord> {
        let list_pair = |height| {
            [
                LogRecord::Batch(self.batches[height as usize - 1].clone()),
                self.certify_statement(Statement::Finalize(self.get_id(height)), 5),
            ]
        };
        heights.into_iter().flat_map(list_pair).collect()
    }

    fn execute_through(
        &self,
        height: usize,
        implementations: &[Implementation],
    ) -> anyhow::Result<SnapshotImage> {
        let chain = BatchChain {
            base: self.get_id(0),
            batches: self.batches[..height].to_vec(),
        };
        let base = self.cluster.config.load_genesis().unwrap();
        let cluster = self.cluster.config.to_cluster();
        genesis::execute_chain(
            &cluster,
            &self.configuration,
            implementations,
            &base,
            &chain,
        )
    }

    fn create_snapshot(&self, height: usize) -> SnapshotImage {
        self.execute_through(height, &Implementation::list_all())
            .unwrap()
    }

    /// Returns a log from the genesis to `last_height`, whose last segment starts at `snapshot_height`.
    fn create_audit_tail(&self, snapshot_height: usize, last_height: usize) -> AuditTail {
        let ids = Vec::from_iter((0..=last_height as u64).map(|height| self.get_id(height)));
        AuditTail {
            snapshot: self.create_snapshot(snapshot_height),
            batches: self.batches[snapshot_height..last_height].to_vec(),
            finalizations: Vec::new(),
            read_batch_ids: Arc::new(move |heights| {
                Vec::from_iter((ids.iter().copied()).filter(|id| heights.contains(&id.height)))
            }),
            damage: None,
            changes: Vec::new(),
            later_links: Vec::new(),
            highest_epoch: 0,
            statements: Vec::new(),
        }
    }

    /// Writes each record separately, into segments of 3 sectors.
    fn write_survivor(
        &self,
        name: &str,
        records: &[LogRecord],
        snapshots: &[&SnapshotImage],
    ) -> PathBuf {
        let identity = get_storage_identity(&self.cluster.config, ReplicaId::FIRST);
        self.write_survivor_as(identity, name, records, snapshots)
    }

    fn write_survivor_as(
        &self,
        identity: vumara_storage::Identity,
        name: &str,
        records: &[LogRecord],
        snapshots: &[&SnapshotImage],
    ) -> PathBuf {
        let path = self.cluster.directory.0.join(name);
        let options = LogOptions {
            segment_bytes: 1536,
            use_maintenance_thread: false,
        };
        let directory =
            DataDirectory::initialize(Arc::new(OsFileSystem), &path, identity, options).unwrap();
        let LogState::Intact { mut log, .. } = directory.open_log(options).unwrap() else {
            panic!("a new log must be intact");
        };
        for record in records {
            log.append(0, &borsh::to_vec(record).unwrap());
            log.sync().unwrap();
        }
        for image in snapshots {
            save_snapshot(&directory.get_snapshot_store(), image).unwrap();
        }
        path
    }

    fn recover_from(
        &self,
        survivors: &[&PathBuf],
        accepts_data_loss: bool,
    ) -> anyhow::Result<RecoveryReport> {
        let options = RecoveryOptions {
            survivors: survivors.iter().copied().cloned().collect(),
            accepts_data_loss,
            ..RecoveryOptions::default()
        };
        let output_directory = self.cluster.directory.0.join("recovered");
        let _ = fs::remove_dir_all(&output_directory);
        let result = recover_cluster(&self.cluster.config, &options, &output_directory);
        assert_eq!(output_directory.exists(), result.is_ok());
        result
    }

    /// Accepts that `survivors` are too few, and asserts that they prove no loss.
    #[track_caller]
    fn recover_without_proven_loss(&self, survivors: &[&PathBuf]) -> RecoveryReport {
        let report = self.recover_from(survivors, true).unwrap();
        assert_eq!((&report.losses[..], report.cluster.epoch), (&[][..], 1));
        report
    }

    fn restore_genesis(&self, config: &ClusterConfig) -> StateMachine {
        let cluster = config.initial().to_cluster();
        StateMachine::restore(
            &cluster,
            &self.configuration,
            &Implementation::list_all()[0],
            &config.load_genesis().unwrap(),
        )
        .unwrap()
    }

    #[track_caller]
    fn assert_closures(
        &self,
        survivors: &[&PathBuf],
        is_loss_proven: bool,
        expected: &[u32],
    ) -> RecoveryReport {
        let report = match is_loss_proven {
            true => self.recover_from(survivors, true).unwrap(),
            false => self.recover_without_proven_loss(survivors),
        };
        let state = self.restore_genesis(&report.cluster);
        let mut restrictions = state.export_snapshot().unwrap().restrictions;
        assert_eq!(restrictions.pop().unwrap().id, report.stops.stop_order);
        let ids: Vec<_> = restrictions.iter().map(|record| record.id.0).collect();
        assert_eq!(ids, expected);
        report
    }

    #[track_caller]
    fn assert_refused(&self, survivors: &[&PathBuf], expected: &str) {
        let message = self.recover_from(survivors, false).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn one_survivor_yields_its_certified_snapshot_and_every_later_notarized_batch() {
    let fixture = Fixture::create();
    let snapshot = fixture.create_snapshot(3);
    let mut records = fixture.list_records([4]);
    records.extend([
        LogRecord::CheckpointVotes(fixture.sign_checkpoint(&snapshot, 3)),
        LogRecord::Batch(fixture.batches[4].clone()),
        fixture.certify_statement(Statement::Notarize(fixture.get_id(5)), 5),
        LogRecord::Batch(fixture.batches[5].clone()),
    ]);
    let survivor = fixture.write_survivor("survivor", &records, &[&snapshot]);
    let report = fixture.assert_closures(&[&survivor], false, &[2, 3, 4, 5]);
    let expected = BatchId {
        tick: 0,
        ..fixture.get_id(5)
    };
    assert_eq!(
        (
            report.cluster.epoch,
            report.cluster.genesis.batch,
            report.base_height
        ),
        (1, expected, 3)
    );
    let dispatcher = report
        .cluster
        .roster
        .get_device_id(DeviceClass::Dispatcher(0))
        .unwrap();
    let state = fixture.restore_genesis(&report.cluster);
    assert_eq!(state.get_session(dispatcher), Some((0, 1)));
}

#[test]
fn a_lying_survivor_changes_nothing() {
    let fixture = Fixture::create();
    let correct = fixture.write_survivor("correct", &fixture.list_records(1..=4), &[]);
    let forged_batch = fixture.create_batch(4, 99, 99);
    let statement = Statement::Finalize(forged_batch.id());
    let LogRecord::Certificate(two_votes) = fixture.certify_statement(statement, 2) else {
        unreachable!()
    };
    let LogRecord::Certificate(other_votes) = fixture.certify_statement(Statement::Nullify(99), 5)
    else {
        unreachable!()
    };
    let forged_snapshot = SnapshotImage::new(fixture.get_id(4), fixture.create_snapshot(2).bytes);
    let votes = fixture.sign_checkpoint(&forged_snapshot, 2);
    let impersonated = CheckpointVote {
        signer: ReplicaId::new(2).unwrap(),
        ..votes[0]
    };
    let records = [
        LogRecord::Batch(forged_batch),
        LogRecord::Batch(fixture.create_batch(3, 40, 98)),
        LogRecord::Certificate(Certificate {
            statement,
            signatures: two_votes.signatures.repeat(3),
        }),
        LogRecord::Certificate(two_votes),
        LogRecord::Certificate(Certificate {
            statement,
            ..other_votes
        }),
        LogRecord::CheckpointVotes([&votes[..], &votes[..], &[impersonated]].concat()),
    ];
    let liar = fixture.write_survivor("liar", &records, &[&forged_snapshot]);
    let report = fixture.assert_closures(&[&liar, &correct], false, &[2, 3, 4]);
    let lies = &report.survivors[0];
    assert_eq!((lies.highest_batch, lies.snapshot_height), (None, None));
    fixture.assert_refused(&[&liar], "holds a certificate");
}

#[test]
fn the_highest_view_wins_over_a_longer_abandoned_branch() {
    let fixture = Fixture::create();
    let notarize = |batch: &Arc<Batch>| {
        [
            LogRecord::Batch(batch.clone()),
            fixture.certify_statement(Statement::Notarize(batch.id()), 5),
        ]
    };
    let mut records = fixture.list_records(1..=2);
    records.extend(fixture.batches[2..5].iter().flat_map(notarize));
    let abandoned = fixture.write_survivor("abandoned", &records, &[]);
    let newest = fixture.write_survivor("newest", &notarize(&fixture.create_batch(2, 70, 7)), &[]);
    fixture.assert_closures(&[&abandoned, &newest], false, &[2, 7]);
    let conflicting = fixture.write_survivor("conflicting", &fixture.list_records([3]), &[]);
    fixture.assert_refused(
        &[&abandoned, &newest, &conflicting],
        "conflicting histories",
    );
}

#[test]
fn a_gap_is_refused_unless_another_survivor_fills_it_or_the_loss_is_accepted() {
    let fixture = Fixture::create();
    let first = fixture.write_survivor("first", &fixture.list_records([1, 2, 3, 5, 6]), &[]);
    fixture.assert_refused(&[&first], "height=6 of tick=60 is certified");
    let report = fixture.assert_closures(&[&first], true, &[2, 3]);
    let expected = DataLoss::History(MissingHistory::Batch(fixture.get_id(6)));
    assert_eq!(report.losses, [expected]);
    let second = fixture.write_survivor("second", &fixture.list_records([4]), &[]);
    fixture.assert_closures(&[&first, &second], false, &[2, 3, 4, 5, 6]);
}

#[test]
fn a_certified_checkpoint_without_its_snapshot_is_a_gap() {
    let fixture = Fixture::create();
    let mut snapshot = fixture.create_snapshot(4);
    let mut records = fixture.list_records(1..=2);
    records.push(LogRecord::CheckpointVotes(
        fixture.sign_checkpoint(&snapshot, 5),
    ));
    snapshot.bytes[40] ^= 1;
    let survivor = fixture.write_survivor("survivor", &records, &[&snapshot]);
    fixture.assert_refused(&[&survivor], "height=4 of tick=40 is certified");
}

#[test]
fn a_majority_of_the_implementations_decides_the_state() {
    let fixture = Fixture::create();
    let create_implementations = |defective_count| {
        let mut implementations = Implementation::list_all();
        for implementation in &mut implementations[..defective_count] {
            *implementation = implementation
                .clone()
                .wrap(|mut inner: Box<dyn Authority>, _| {
                    let command = Command::Impose {
                        id: RestrictionId(9),
                        restriction: Restriction::StopAll,
                    };
                    inner.apply_command(&CommandHeader::new(DispatcherId(1), 0), &command);
                    inner
                });
        }
        implementations
    };
    let image = fixture
        .execute_through(6, &create_implementations(1))
        .unwrap();
    assert_eq!(image, fixture.create_snapshot(6));
    let error = fixture
        .execute_through(6, &create_implementations(2))
        .unwrap_err();
    assert!(error.to_string().contains("no majority"), "{error}");
}

/// Recovers from the genesis of `fixture`, after `amend` has changed its snapshot.
fn recover_snapshot(
    fixture: &Fixture,
    may_have_lost_answers: bool,
    amend: impl FnOnce(&mut Snapshot),
) -> (Snapshot, Stops) {
    let (initial, config) = (&fixture.configuration, &fixture.cluster.config);
    let restore_state = |image: &_| {
        StateMachine::restore(
            &config.to_cluster(),
            initial,
            &Implementation::list_all()[0],
            image,
        )
        .unwrap()
    };
    let (mut bytes, mut snapshot) = (
        config.load_genesis().unwrap().bytes,
        Snapshot::genesis(initial),
    );
    bytes.truncate(bytes.len() - snapshot.encode().len());
    amend(&mut snapshot);
    snapshot.encode_into(&mut bytes);
    let image = &SnapshotImage::new(config.genesis.batch, bytes);
    let recovered = genesis::RecoveredState {
        generations: &[],
        initial,
        state: &restore_state(image),
        image,
    };
    let (genesis, stops) = recovered
        .stop_trains(
            &mut Default::default(),
            vumara_authority::Recovery {
                epoch: 1,
                may_have_lost_answers,
                fence_duration_ms: 0,
            },
        )
        .unwrap();
    (restore_state(&genesis).export_snapshot().unwrap(), stops)
}

#[test]
fn the_stop_order_avoids_used_identifiers_and_needs_no_quota() {
    let mut fixture = Fixture::create();
    (fixture.configuration.parameters).max_restrictions_per_dispatcher = 1;
    let count = fixture.configuration.dispatcher_count;
    let (snapshot, stops) = recover_snapshot(&fixture, false, |snapshot| {
        for index in (0..count).rev() {
            snapshot.restrictions.push(RestrictionRecord {
                id: RestrictionId(u32::MAX - index),
                owner: DispatcherId(index),
                restriction: Restriction::StopAll,
                creation: Creation {
                    serial: snapshot.next_serial,
                    ..Creation::default()
                },
            });
            snapshot.next_serial.number += 1;
        }
    });
    let record = &snapshot.restrictions[0];
    assert_eq!(stops.stop_order, RestrictionId(u32::MAX - count));
    assert_eq!(
        (record.id, record.owner, &record.restriction),
        (stops.stop_order, Recovery::OWNER, &Restriction::StopAll)
    );
}

#[test]
fn permits_and_passages_are_withdrawn_or_their_held_blocks_stopped_if_batches_may_be_lost() {
    let fixture = Fixture::create();
    let create_passage = |(train, block)| Passage {
        train: TrainId(train),
        block: BlockId(block),
        speed_kmh: 20,
        closure: None,
        is_handover: false,
    };
    let amend = |snapshot: &mut Snapshot| {
        for (train, block) in snapshot.trains.iter_mut().zip([0, 1].map(BlockId)) {
            train
                .path
                .extend(fixture.configuration.layout.block_segments(block).next());
        }
        snapshot.trains[0].permit = [0, 2].map(BlockId).into();
        snapshot.passages = [(0, 1), (1, 1), (1, 3)].map(create_passage).into();
    };
    let (snapshot, stops) = recover_snapshot(&fixture, false, amend);
    assert_eq!(snapshot.trains[0].permit, [0, 2].map(BlockId));
    assert_eq!(
        snapshot.passages,
        [(0, 1), (1, 1), (1, 3)].map(create_passage)
    );
    assert_eq!(
        (stops.on_sight_stops.len(), snapshot.restrictions.len()),
        (0, 1)
    );

    let (snapshot, stops) = recover_snapshot(&fixture, true, amend);
    assert_eq!(snapshot.trains[0].permit, [BlockId(0)]);
    assert_eq!(snapshot.passages, [create_passage((1, 1))]);
    let expected = [0, 1].map(|index| OnSightStop {
        blocks: vec![BlockId(index)],
        train: TrainId(index),
        id: RestrictionId(u32::MAX - 1 - index),
    });
    assert_eq!(stops.on_sight_stops, expected);
    for (record, stop) in snapshot.restrictions[..2].iter().rev().zip(expected) {
        let blocks = vec![BlockId(stop.train.0)];
        assert_eq!(
            (record.id, &record.restriction),
            (stop.id, &Restriction::StopBlocks { blocks })
        );
    }
}
