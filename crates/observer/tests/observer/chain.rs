//! A signed chain of 30 batches, one a second, on a straight line of 8 blocks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use tempfile::TempDir;
use vumara_authority::{
    BlockId, Command, Encoding, Layout, Recovery, Request, Restriction, RestrictionId, SegmentId,
};
use vumara_config::{ClusterConfig, ReplicaAddresses, Visibility, write_toml};
use vumara_execution::{Implementation, StateMachine};
use vumara_observer::audit::{AuditLog, Interval, ReplaySummary};
use vumara_observer::log::{LogWriter, Retention};
use vumara_observer::{CertifiedCheckpoint, FinalRun};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    AnswerCertificate, Batch, Certificate, CheckpointVote, DeviceId, Identity, Input, InputHeader,
    InputKind, OwnerStatements, ReplicaId, SigningKey, SnapshotImage, Statement, Vote,
};
use vumara_server::{InitOptions, initialize_cluster};

pub const LAST_HEIGHT: u64 = 30;
pub const UNLIMITED: Retention = Retention::UNLIMITED;
pub const BLOCK_COUNT: u32 = 8;

pub fn get_time_ms(height: u64) -> u64 {
    1_700_000_000_000 + height * 1_000
}

pub fn create_input(height: u64, device: u32, kind: InputKind, value: u8, payload: &[u8]) -> Input {
    let is_open = kind == InputKind::Open;
    let header = InputHeader {
        device: DeviceId(device),
        generation: 0,
        kind,
        value,
        session: (!is_open).into(),
        sequence: if is_open { 0 } else { height as u32 },
        reference_height: if kind == InputKind::Report {
            height - 1
        } else {
            height.saturating_sub(5)
        },
    };
    let layout_tag = vumara_protocol::get_layout_tag(&Layout::straight_line(BLOCK_COUNT).digest());
    Input::new(header, if is_open { &layout_tag } else { payload })
}

/// Trains 0 and 1 stand in blocks 0 and 7. Train 0 holds block 2 from height 5 to 22, and train 1
/// from height 26. The block is closed from height 14 to 24.
pub fn list_inputs(height: u64) -> Vec<Input> {
    let create_input =
        |device, kind, value, payload: &[u8]| create_input(height, device, kind, value, payload);
    if height == 1 {
        return (0..BLOCK_COUNT + 3)
            .map(|device| create_input(device, InputKind::Open, 0, &[]))
            .collect();
    }
    let create_request = |train, segments: &[u32]| {
        let path = segments.iter().copied().map(SegmentId).collect();
        let request = match height {
            3 => Request::Register { path },
            _ => Request::Move {
                path,
                marks: u64::MAX,
            },
        };
        create_input(
            BLOCK_COUNT + train,
            InputKind::Request,
            0,
            &request.encode(),
        )
    };
    let create_command =
        |command: Command| create_input(BLOCK_COUNT + 2, InputKind::Command, 0, &command.encode());
    let (id, blocks) = (RestrictionId(9), vec![BlockId(2)]);
    let others = match height {
        3 => vec![create_request(0, &[0]), create_request(1, &[15])],
        5 => vec![create_request(0, &[0, 2, 4])],
        12 | 26 => vec![create_request(1, &[15, 13, 11, 9, 7, 5])],
        14 => vec![create_command(Command::Impose {
            id,
            restriction: Restriction::Closure { blocks },
        })],
        22 => vec![create_request(0, &[0])],
        24 => vec![create_command(Command::Lift { id })],
        _ => Vec::new(),
    };
    (0..BLOCK_COUNT)
        .map(|block| {
            create_input(
                block,
                InputKind::Report,
                [0, 7].contains(&block).into(),
                &[],
            )
        })
        .chain(others)
        .collect()
}

/// As [`list_inputs`], but the sensor of block 2 is silent from height 3. Dispatchers 0 and 1 permit
/// train 0 on sight at heights 15 and 16, and it gets the block at height 20.
pub fn list_on_sight_inputs(height: u64) -> Vec<Input> {
    let [train, first, second] = [0, 2, 3].map(|offset| BLOCK_COUNT + offset);
    let permit = Command::PermitOnSight {
        train: vumara_authority::TrainId(0),
        blocks: vec![BlockId(2)],
    };
    let request = Request::Move {
        path: [0, 2, 4].map(SegmentId).into(),
        marks: u64::MAX,
    };
    let mut inputs = list_inputs(height);
    inputs.retain(|input| {
        height < 3 || (input.header.device.0 != 2 && (height == 3 || input.header.device.0 < train))
    });
    inputs.extend(match height {
        1 => Some(create_input(height, second, InputKind::Open, 0, &[])),
        15 => Some(create_input(
            height,
            first,
            InputKind::Command,
            0,
            &permit.encode(),
        )),
        16 => Some(create_input(
            height,
            second,
            InputKind::Command,
            0,
            &permit.encode(),
        )),
        20 => Some(create_input(
            height,
            train,
            InputKind::Request,
            0,
            &request.encode(),
        )),
        _ => None,
    });
    inputs
}

/// As [`list_inputs`], but train 1 is named, and dispatchers 0 and 1 hand block 2 over to it at
/// heights 16 and 17.
pub fn list_handover_inputs(height: u64) -> Vec<Input> {
    let (train, second) = (vumara_authority::TrainId(1), BLOCK_COUNT + 3);
    let passage = Command::PermitPassage {
        train,
        blocks: vec![BlockId(2)],
        speed_kmh: 20,
        closure: None,
        giver: Some(vumara_authority::TrainId(0)),
    };
    let naming = Command::NameTrain {
        train,
        name: "IC 7".into(),
    };
    let create_command = |device, command: Command| {
        create_input(height, device, InputKind::Command, 0, &command.encode())
    };
    let mut inputs = list_inputs(height);
    inputs.extend(match height {
        1 => Some(create_input(height, second, InputKind::Open, 0, &[])),
        2 => Some(create_command(second, naming)),
        16 => Some(create_command(second - 1, passage)),
        17 => Some(create_command(second, passage)),
        _ => None,
    });
    inputs
}

pub struct Chain {
    pub config: ClusterConfig,
    pub identities: Vec<Identity>,
    /// The batch at height 1 has index 0.
    pub batches: Vec<Arc<Batch>>,
    /// The state after each height.
    pub images: BTreeMap<u64, SnapshotImage>,
    pub log_directory: PathBuf,
    /// New batches up to this height are of version 2.
    pub last_version_2_height: u64,
    /// The height of a batch, and the signatures of a link that it has.
    pub publication: Option<(u64, AnswerCertificate)>,
    /// The state after this height is that of a recovery, with a fence of 130 s.
    pub recovery_height: Option<u64>,
    _directory: TempDir,
}

impl Chain {
    /// Creates a chain whose replicas are never contacted.
    pub fn create() -> Self {
        Self::create_at(std::array::from_fn(|index| {
            ([127, 0, 0, 1], index as u16 + 1).into()
        }))
    }

    pub fn create_at(addresses: [SocketAddr; 7]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let addresses = addresses.map(|address| ReplicaAddresses {
            peer: address,
            device: address,
            follower: address,
            http: address,
        });
        let layout = Arc::new(Layout::straight_line(BLOCK_COUNT));
        let mut config =
            initialize_cluster(directory.path(), &InitOptions::new(layout, 2, addresses)).unwrap();
        for entry in &mut config.replicas {
            entry.public_key = create_key(entry.index).public_key();
        }
        let mut chain = Self {
            config,
            identities: Vec::new(),
            batches: Vec::new(),
            images: BTreeMap::new(),
            log_directory: directory.path().join("audit"),
            last_version_2_height: 0,
            publication: None,
            recovery_height: None,
            _directory: directory,
        };
        chain.set_epoch(0);
        chain.build_batches(get_time_ms, list_inputs);
        chain
    }

    /// Replaces all batches and their snapshots.
    pub fn build_batches(
        &mut self,
        get_time_ms: impl Fn(u64) -> u64,
        list_inputs: impl Fn(u64) -> Vec<Input>,
    ) {
        let stamps = (1..=LAST_HEIGHT).map(|height| (height, get_time_ms(height)));
        self.build_stamped_batches(stamps, list_inputs);
    }

    /// Like [`Self::build_batches`], with one batch per `(tick, time_ms)` of `stamps`.
    pub fn build_stamped_batches(
        &mut self,
        stamps: impl Iterator<Item = (u64, u64)>,
        list_inputs: impl Fn(u64) -> Vec<Input>,
    ) {
        self.batches.clear();
        let config = &self.config;
        let configuration = config.to_authority_configuration(config.load_layout().unwrap());
        let restore_state = |image: &SnapshotImage| {
            let implementation = find_implementation();
            StateMachine::restore(&config.to_cluster(), &configuration, &implementation, image)
                .unwrap()
        };
        let mut state = restore_state(&config.load_genesis().unwrap());
        for (height, (tick, time_ms)) in (1..).zip(stamps) {
            let inputs = EncodedInputs::encode(&list_inputs(height));
            let mut batch = Batch::with_aged_height(
                state.last_batch(),
                tick,
                time_ms,
                height - 1,
                Vec::new(),
                inputs,
            );
            if height <= self.last_version_2_height {
                batch = batch.into_version_2();
            }
            if let Some((_, signatures)) = self.publication.clone().filter(|it| it.0 == height) {
                batch = batch.with_statements(OwnerStatements {
                    link_signatures: Some(signatures.into()),
                    ..OwnerStatements::default()
                });
            }
            state.execute_batch(&batch).unwrap();
            if self.recovery_height == Some(height) {
                let genesis = state.create_epoch_genesis(Recovery {
                    epoch: 1,
                    may_have_lost_answers: false,
                    fence_duration_ms: 130_000,
                });
                state = restore_state(&genesis.unwrap());
            }
            self.batches.push(Arc::new(batch));
            self.images
                .insert(height, state.begin_checkpoint().unwrap().run().unwrap());
        }
    }

    /// Rewrites the cluster file, and signs everything in `epoch` from now on.
    pub fn set_epoch(&mut self, epoch: u32) {
        self.config.epoch = epoch;
        std::fs::remove_file(&self.config.path).unwrap();
        write_toml(&self.config.path, Visibility::Public, &self.config).unwrap();
        let cluster = self.config.to_cluster();
        self.identities = ReplicaId::all()
            .map(|replica| Identity {
                cluster: Arc::clone(&cluster),
                replica,
                signer: Arc::new(create_key(replica)),
            })
            .collect();
    }

    pub fn sign_statement(&self, statement: Statement, signer_count: usize) -> Certificate {
        let votes = self.identities[..signer_count]
            .iter()
            .map(|identity| Vote::sign(identity, statement));
        Certificate {
            statement,
            signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
        }
    }

    pub fn create_run(&self, heights: RangeInclusive<u64>) -> FinalRun {
        let batches = self.batches[*heights.start() as usize - 1..*heights.end() as usize].to_vec();
        let finalization =
            self.sign_statement(Statement::Finalize(batches.last().unwrap().id()), 5);
        FinalRun {
            batches,
            finalization,
        }
    }

    pub fn open_writer(&self, retention: Retention) -> LogWriter {
        LogWriter::open(&self.log_directory, &self.config, retention).unwrap()
    }

    /// Appends runs of 2 batches up to `last_height`.
    pub fn append_batches(&self, writer: &mut LogWriter, last_height: u64) {
        for height in (writer.last_batch().height + 1..=last_height).step_by(2) {
            writer
                .append_run(&self.create_run(height..=last_height.min(height + 1)))
                .unwrap();
        }
    }

    pub fn start_segment(&self, writer: &mut LogWriter, height: u64) {
        self.start_segment_from(writer, &self.images[&height]);
    }

    pub fn start_segment_from(&self, writer: &mut LogWriter, image: &SnapshotImage) {
        let checkpoint = image.checkpoint;
        let votes = self.identities[..3]
            .iter()
            .map(|identity| CheckpointVote::sign(identity, checkpoint));
        let signatures = votes.map(|vote| (vote.signer, vote.signature)).collect();
        writer
            .start_segment(
                CertifiedCheckpoint {
                    checkpoint,
                    signatures,
                },
                image,
            )
            .unwrap();
    }

    /// Writes one segment per `(snapshot_height, last_height)`.
    pub fn write_log(&self, segments: &[(u64, u64)]) -> LogWriter {
        let mut writer = self.open_writer(UNLIMITED);
        for &(snapshot_height, last_height) in segments {
            if snapshot_height > 0 {
                self.start_segment(&mut writer, snapshot_height);
            }
            self.append_batches(&mut writer, last_height);
        }
        writer
    }

    pub fn open_log(&self) -> anyhow::Result<AuditLog> {
        AuditLog::open(&self.log_directory, &self.config, find_implementation())
    }

    pub fn verify_log(&self) -> anyhow::Result<ReplaySummary> {
        self.open_log()?.replay(Interval::ALL, |_| Ok(()))
    }
}

fn create_key(replica: ReplicaId) -> SigningKey {
    SigningKey::from_seed([replica.index() as u8; 32])
}

pub fn find_implementation() -> Implementation {
    Implementation::find("tables").unwrap()
}

#[track_caller]
pub fn assert_error<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect("expected an error"));
    assert!(
        message.contains(expected),
        "expected {expected:?} in: {message}"
    );
}
