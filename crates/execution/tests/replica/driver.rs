//! A replica with two device threads, whose batches the test chooses.

use crate::inputs::*;
use crate::keys::{Deployment, get_master_secret};
use std::sync::Arc;
use vumara_authority::{Encoding, SensorState, TrainReply};
use vumara_consensus::{ExecutionCommand, ExecutionEvent, Micros};
use vumara_execution::{
    CheckpointJob, ConnectionError, ConnectionId, DeviceEndpoint, Executor, Implementation,
    RESIGN_INTERVAL_US, Received,
};
use vumara_protocol::frame::{ReplicaFrame, write_input_frame};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, BatchVersion, Challenge, DeviceRoster, Input, Outcome, ReplicaId,
    SignatureDomain, SnapshotImage,
};

pub const REPLICA: ReplicaId = ReplicaId::FIRST;

#[derive(Clone, Copy)]
pub struct Connection {
    pub id: ConnectionId,
    pub challenge: Challenge,
}

impl Connection {
    pub fn encode_frame(&self, input: &Input) -> Vec<u8> {
        let header = &input.header;
        let key = get_master_secret(REPLICA).derive_key(header.device, header.generation);
        let mut frame = Vec::new();
        write_input_frame(&mut frame, input, &key, self.challenge);
        frame
    }
}

/// An acknowledgement or an answer whose tag or signature is valid for `input`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub input: Input,
    pub outcome: Outcome,
    pub session: u32,
    pub height: u64,
    pub decision: Vec<u8>,
}

impl Reply {
    pub fn decode_train_reply(&self) -> TrainReply {
        TrainReply::decode(&self.decision).unwrap()
    }

    pub fn list_held_blocks(&self) -> Vec<u32> {
        let authority = self.decode_train_reply().authority;
        authority.iter().map(|held| held.segment.0 / 2).collect()
    }
}

/// Encodes the genesis of version 2, which the earlier releases gave a new cluster.
pub fn create_released_genesis(deployment: &Deployment) -> Arc<SnapshotImage> {
    let roster = deployment.cluster.roster;
    let (header, clock) = ((2_u8, roster, [0_u64; 2]), ([0_u64; 2], vec![0_u64]));
    let sessions = vec![0; roster.device_count() as usize];
    let blocks = vec![0_u8; roster.sensor_count as usize];
    let trains = vec![[0_u8; 9]; roster.train_count as usize];
    let snapshot = (1_u8, [0_u64; 2], blocks, 0_u32, trains, [0_u32; 2]);
    let parts = [
        borsh::to_vec(&(header, clock)).unwrap(),
        sessions,
        borsh::to_vec(&snapshot).unwrap(),
    ];
    Arc::new(SnapshotImage::new(
        deployment.genesis.checkpoint.batch,
        parts.concat(),
    ))
}

pub struct Replica {
    pub deployment: Deployment,
    pub endpoints: [DeviceEndpoint; 2],
    pub executor: Executor,
    pub last_batch: BatchId,
    /// The version of new batches.
    pub batch_version: BatchVersion,
    pub now: Micros,
    /// What ordering would have received.
    pub pool: Vec<Input>,
    pub events: Vec<ExecutionEvent>,
    connection_count: u64,
}

impl Replica {
    /// Creates a replica without state.
    pub fn create(roster: DeviceRoster, implementation: Implementation) -> Self {
        let deployment = Deployment::new(roster);
        let (identity, secret) = (deployment.get_identity(REPLICA), get_master_secret(REPLICA));
        Self {
            endpoints: [0, 1]
                .map(|thread_index| DeviceEndpoint::new(identity.clone(), secret, thread_index)),
            executor: Executor::new(
                identity,
                deployment.configuration.clone(),
                implementation,
                2,
            ),
            deployment,
            last_batch: BatchId::default(),
            batch_version: BatchVersion::V6,
            now: 0,
            pool: Vec::new(),
            events: Vec::new(),
            connection_count: 0,
        }
    }

    /// Creates a replica that replies, in the genesis state.
    pub fn start_with(roster: DeviceRoster, implementation: Implementation) -> Self {
        let mut replica = Self::create(roster, implementation);
        replica.restore_image(replica.deployment.genesis.clone());
        replica.set_replying(true);
        replica
    }

    pub fn start() -> Self {
        Self::start_with(ROSTER, get_tables())
    }

    /// Restarts from the genesis of the release that formed batches of `version`.
    pub fn with_version(mut self, version: BatchVersion) -> Self {
        if version < BatchVersion::V6 {
            self.restore_image(create_released_genesis(&self.deployment));
        }
        self.batch_version = version;
        self
    }

    /// Executes heights 1 to 3. Every device is then in session 1, trains 0 and 1 hold blocks 0 and
    /// 4, the other blocks are clear, and all sensors and these trains have used sequence 1.
    pub fn populate(mut self) -> Self {
        let opens = (0..ROSTER.device_count()).map(|device| create_open(device, 0, 1));
        self.execute_batch(opens);
        self.execute_batch((0..ROSTER.sensor_count).map(|block| match block % 4 {
            0 => create_report(block, 1, SensorState::Occupied),
            _ => create_report(block, 1, SensorState::Clear),
        }));
        self.execute_batch(
            [0, 1].map(|train| create_registration(TRAINS[0] + train, 1, 4 * train)),
        );
        self
    }

    /// Opens a connection, alternating between the threads, and leaves its `Hello` unread.
    pub fn connect_with(&mut self, challenge: Challenge) -> Connection {
        let serial = self.connection_count;
        self.connection_count += 1;
        let id = self.endpoints[serial as usize % 2].open_connection(serial, challenge);
        let id = id.unwrap();
        Connection { id, challenge }
    }

    pub fn connect(&mut self) -> Connection {
        let connection = self.connect_with(Challenge(self.connection_count.to_le_bytes()));
        self.read_bytes(connection);
        connection
    }

    pub fn get_endpoint(&mut self, connection: Connection) -> &mut DeviceEndpoint {
        &mut self.endpoints[connection.id.thread_index()]
    }

    pub fn send_bytes(
        &mut self,
        connection: Connection,
        bytes: &[u8],
    ) -> Result<(), ConnectionError> {
        let (mut received, now) = (Received::default(), self.now);
        let result =
            (self.get_endpoint(connection)).handle_bytes(connection.id, now, bytes, &mut received);
        self.pool.extend(received.inputs.to_vec());
        self.executor.add_arrivals(&mut received.arrivals);
        result
    }

    pub fn send_input(&mut self, connection: Connection, input: &Input) {
        self.send_bytes(connection, &connection.encode_frame(input))
            .unwrap();
    }

    pub fn set_replying(&mut self, is_enabled: bool) {
        (self.executor).handle_command(ExecutionCommand::SetReplying(is_enabled));
    }

    pub fn restore_image(&mut self, image: Arc<SnapshotImage>) {
        self.last_batch = image.checkpoint.batch;
        (self.executor).handle_command(ExecutionCommand::Restore(image));
        self.poll_executor();
    }

    pub fn create_batch(&mut self, inputs: impl IntoIterator<Item = Input>) -> Arc<Batch> {
        let mut inputs: Vec<_> = inputs.into_iter().collect();
        inputs.sort_by(Input::compare_for_voting);
        let (parent, inputs) = (self.last_batch, EncodedInputs::encode(&inputs));
        let time_ms = START_TIME_MS + 2 * parent.height;
        let batch = Batch::new(parent, parent.tick + 1, time_ms, Vec::new(), inputs);
        let batch = batch.into_version(self.batch_version);
        self.last_batch = batch.id();
        Arc::new(batch)
    }

    pub fn execute_batch(&mut self, inputs: impl IntoIterator<Item = Input>) {
        let batch = self.create_batch(inputs);
        self.submit_batch(batch, false);
    }

    /// Executes an empty batch that is a checkpoint.
    pub fn begin_checkpoint(&mut self) -> CheckpointJob {
        let batch = self.create_batch([]);
        self.submit_batch(batch, true);
        self.executor.poll(self.now).checkpoint_jobs.remove(0)
    }

    pub fn take_snapshot(&mut self) -> Arc<SnapshotImage> {
        Arc::new(self.begin_checkpoint().run().unwrap())
    }

    pub fn submit_batch(&mut self, batch: Arc<Batch>, is_checkpoint: bool) {
        self.executor.handle_command(ExecutionCommand::Execute {
            batch,
            is_checkpoint,
        });
        self.poll_executor();
    }

    pub fn poll_executor(&mut self) {
        let output = self.executor.poll(self.now);
        self.events.append(&mut output.events);
        for (endpoint, outbox) in self.endpoints.iter_mut().zip(&mut output.outboxes) {
            endpoint.write_answers(outbox);
        }
    }

    pub fn read_bytes(&mut self, connection: Connection) -> Vec<u8> {
        let endpoint = self.get_endpoint(connection);
        let bytes = endpoint.get_output(connection.id).to_vec();
        endpoint.consume_output(connection.id, bytes.len());
        bytes
    }

    /// Waits for the next signature on stored answers, then reads and verifies all replies.
    pub fn read_replies(&mut self, connection: Connection) -> Vec<Reply> {
        self.now += RESIGN_INTERVAL_US;
        self.poll_executor();
        let bytes = self.read_bytes(connection);
        let mut remainder = &bytes[..];
        let frames = std::iter::from_fn(|| ReplicaFrame::parse(&mut remainder).unwrap());
        frames.map(|frame| self.verify_frame(frame)).collect()
    }

    /// Sends `input`, executes it alone, and returns its reply if there is one.
    pub fn exchange_input(&mut self, connection: Connection, input: &Input) -> Option<Reply> {
        self.send_input(connection, input);
        self.execute_batch([input.clone()]);
        let mut replies = self.read_replies(connection);
        assert!(replies.len() <= 1, "replies={replies:?}");
        replies
            .pop()
            .inspect(|reply| assert_eq!(reply.input, *input))
    }

    fn verify_frame(&self, frame: ReplicaFrame<'_>) -> Reply {
        let (cluster, mut inputs) = (&self.deployment.cluster, self.pool.iter().rev());
        match frame {
            ReplicaFrame::Acknowledgement(acknowledgement, tag) => Reply {
                input: (inputs.find(|Input { header, .. }| {
                    let secret = get_master_secret(REPLICA);
                    let key = secret.derive_key(header.device, header.generation);
                    acknowledgement.compute_tag(&key, cluster.epoch, header) == tag
                }))
                .expect("the tag is valid for a received input")
                .clone(),
                outcome: acknowledgement.outcome,
                session: acknowledgement.session,
                height: acknowledgement.height,
                decision: Vec::new(),
            },
            ReplicaFrame::Answer(frame) => {
                let (answer, proof) = frame.decode().unwrap();
                let root = proof.compute_root(answer.compute_leaf());
                let domain = SignatureDomain::AnswerRoot;
                assert!(cluster.verify_signature(domain, 0, &root, REPLICA, &proof.signature));
                Reply {
                    input: (inputs.filter(|input| input.header.device == answer.device))
                        .find(|input| input.compute_digest() == answer.input_digest)
                        .expect("the answer names a received input")
                        .clone(),
                    outcome: answer.outcome,
                    session: answer.session,
                    height: answer.height,
                    decision: answer.decision,
                }
            }
            frame => panic!("unexpected frame={frame:?}"),
        }
    }
}

pub fn get_tables() -> Implementation {
    Implementation::find("tables").unwrap()
}
