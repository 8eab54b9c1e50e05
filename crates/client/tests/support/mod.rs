//! Seven scripted replicas on a virtual clock. They answer only what a test tells them to.

#![allow(dead_code, reason = "each test file uses a part")]

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use vumara_authority::{
    AuthorityEnd, Detection, Encoding, HeldBlock, Parameters, Request, SegmentId, TrainReply,
};
use vumara_client::{
    Action, Client, ConnectionError, ConnectionId, ControllerHandle, DeviceHandle, Endpoint, Event,
    GroupId, Micros, SensorHandle, TrainHandle,
};
use vumara_protocol::frame::{
    Acknowledgement, DeviceFrame, Hello, KeyName, KeyResponseFrame, NonceFrame, PROTOCOL_VERSION,
    Receipt, RecoveryPart, RecoveryRequest, Sealer, SignedSecretId, write_answer_frame,
};
use vumara_protocol::*;

pub const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 5000,
    train_count: 2000,
    dispatcher_count: 2,
    ..DeviceRoster::EMPTY
};
/// It has the last identifier of the dispatchers' class.
pub const CONTROLLER: DeviceId = DeviceId(ROSTER.sensor_count + ROSTER.train_count + 1);
pub const MS: Micros = 1000;
/// The batch time of every answer that a test does not alter.
pub const BATCH_TIME_MS: u64 = 5_000_000;
pub const LAYOUT_DIGEST: [u8; 32] = [7; 32];
pub const EPOCH: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Behaviour {
    /// Accepts connections, reads inputs and sends receipts.
    Responsive,
    /// Refuses connections.
    Refusing,
    /// Loses everything.
    Silent,
    /// Takes no bytes.
    NotReading,
    /// Reads inputs, and holds back its receipts.
    Backlogged,
}

struct CountingVerifier(Ed25519Verifier, Arc<AtomicUsize>);

impl Verifier for CountingVerifier {
    fn replace_key(
        &self,
        replica: ReplicaId,
        key: &vumara_protocol::PublicKey,
    ) -> Option<Arc<dyn Verifier>> {
        self.0.replace_key(replica, key)
    }

    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        self.1.fetch_add(items.len(), Ordering::Relaxed);
        self.0.verify_signatures(items)
    }
}

pub struct MockCluster {
    pub client: Client,
    pub cluster: Arc<Cluster>,
    pub now: Micros,
    pub behaviours: [Behaviour; REPLICA_COUNT],
    /// The authenticated inputs that each replica has received.
    pub inputs: [Vec<Input>; REPLICA_COUNT],
    pub subscription_counts: [usize; REPLICA_COUNT],
    pub shown_certificates: Vec<AnswerCertificate>,
    pub connect_counts: [usize; REPLICA_COUNT],
    pub receipt_request_counts: [usize; REPLICA_COUNT],
    /// What each replica's receipts state.
    pub delays_ms: [u16; REPLICA_COUNT],
    pub report_shares: [u8; REPLICA_COUNT],
    /// The timestamps of the requests that have had no receipt.
    receipt_requests: BTreeMap<ConnectionId, Vec<u64>>,
    pub link_request_counts: [usize; REPLICA_COUNT],
    /// The established connections.
    pub connections: BTreeMap<(GroupId, usize), ConnectionId>,
    /// The first and the newest nonce frame of each connection.
    pub nonces: BTreeMap<ConnectionId, [NonceFrame; 2]>,
    /// The number that seals state.
    pub configuration_number: u32,
    /// The replicas' present master secrets. One that has changed drops inputs with a wrong tag.
    pub master_secrets: [MasterSecret; REPLICA_COUNT],
    /// The requested keys that a test has not taken.
    pub key_requests: [Vec<Vec<KeyName>>; REPLICA_COUNT],
    /// Whether replicas answer requests for keys by themselves, under [`get_new_key`].
    pub serves_keys: bool,
    /// The epoch in each replica's Hello.
    pub hello_epochs: [u32; REPLICA_COUNT],
    /// What each replica responds to a request for a statement, whatever the request names.
    pub statements: [Option<SignedStatement>; REPLICA_COUNT],
    pub recovery_requests: [Vec<RecoveryRequest>; REPLICA_COUNT],
    verification_count: Arc<AtomicUsize>,
}

pub fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

fn get_signing_key(index: usize) -> SigningKey {
    SigningKey::from_seed([index as u8; 32])
}

/// Returns the signing key that a link gives replica `index`.
pub fn get_new_key(index: usize) -> SigningKey {
    SigningKey::from_seed([100 + index as u8; 32])
}

pub fn get_recovery_key(key_set: u32, index: usize) -> SigningKey {
    SigningKey::from_seed([200 + 3 * key_set as u8 + index as u8; 32])
}

pub fn get_recovery_keys(key_set: u32) -> RecoveryKeys {
    let public_keys = std::array::from_fn(|index| get_recovery_key(key_set, index).public_key());
    RecoveryKeys {
        key_set,
        public_keys,
    }
}

pub fn get_initial_secret(index: usize) -> MasterSecret {
    MasterSecret(MacKey([index as u8; 16]))
}

pub fn derive_keys(device: u32, generation: u16) -> DeviceKeys {
    let secrets = std::array::from_fn(get_initial_secret);
    DeviceKeys::derive(&secrets, DeviceId(device), generation)
}

fn get_challenge(connection: ConnectionId) -> Challenge {
    Challenge((u64::from(connection.attempt) << 32 | connection.slot_index() as u64).to_le_bytes())
}

pub fn encode_hello(cluster_id: ClusterId, connection: ConnectionId) -> Vec<u8> {
    encode_hello_of_epoch(cluster_id, EPOCH, connection)
}

fn encode_hello_of_epoch(cluster_id: ClusterId, epoch: u32, connection: ConnectionId) -> Vec<u8> {
    let (replica, challenge) = (connection.replica, get_challenge(connection));
    let mut bytes = Vec::new();
    Hello {
        version: PROTOCOL_VERSION,
        cluster_id,
        epoch,
        replica,
        challenge,
    }
    .write_frame(&mut bytes);
    bytes
}

/// Returns the answer of a correct replica. An open succeeds.
pub fn create_answer(input: &Input, decision: Vec<u8>) -> Answer {
    let is_open = input.header.kind == InputKind::Open;
    Answer {
        device: input.header.device,
        input_digest: input.compute_digest(),
        outcome: if is_open {
            Outcome::SessionOpened
        } else {
            Outcome::Executed
        },
        session: input.header.session.saturating_add(is_open.into()),
        height: 10,
        batch_time_ms: BATCH_TIME_MS,
        decision,
    }
}

pub fn create_acknowledgement(input: &Input) -> Acknowledgement {
    let Answer {
        device,
        outcome,
        session,
        height,
        batch_time_ms,
        ..
    } = create_answer(input, Vec::new());
    Acknowledgement {
        device,
        sequence: input.header.sequence,
        outcome,
        session,
        height,
        batch_time_ms,
    }
}

pub fn create_path(segments: &[u32]) -> Vec<SegmentId> {
    segments.iter().copied().map(SegmentId).collect()
}

pub fn create_move(segments: &[u32]) -> Request {
    Request::Move {
        path: create_path(segments),
        marks: u64::MAX,
    }
}

/// Returns an accepting reply whose blocks are clear and unrestricted.
pub fn create_grant(segments: &[u32]) -> TrainReply {
    let hold_block = |&segment| HeldBlock {
        segment: SegmentId(segment),
        detection: Detection::Clear,
        speed_limit_kmh: None,
        is_stopped: false,
        is_on_sight: false,
    };
    TrainReply {
        outcome: vumara_authority::Outcome::Accepted(AuthorityEnd::PathEnd),
        is_removed: false,
        stop_order: None,
        authority: segments.iter().map(hold_block).collect(),
        unconfirmed_mask: 0,
    }
}

impl MockCluster {
    /// Returns a client with one connected group.
    pub fn new() -> Self {
        Self::with_roster(ROSTER)
    }

    pub fn with_roster(roster: DeviceRoster) -> Self {
        let mut mock = Self::without_group(roster, ClusterId([9; 16]));
        mock.client.add_group(ReplicaMask::ALL);
        mock.run_for(0);
        mock
    }

    pub fn without_group(roster: DeviceRoster, id: ClusterId) -> Self {
        let public_keys = std::array::from_fn(|index| get_signing_key(index).public_key());
        let verification_count = Arc::new(AtomicUsize::new(0));
        let verifier = CountingVerifier(
            Ed25519Verifier::new(&public_keys).unwrap(),
            verification_count.clone(),
        );
        let cluster = Arc::new(Cluster {
            id,
            epoch: EPOCH,
            inheritance: None,
            recovery_keys: Some(get_recovery_keys(0)),
            configuration_number: 0,
            roster,
            genesis: SnapshotImage::new(BatchId::default(), vec![0]).checkpoint,
            verifier: Arc::new(verifier),
        });
        let client = Client::new(
            cluster.clone(),
            &Parameters::default(),
            &LAYOUT_DIGEST,
            [1; 32],
        );
        Self {
            client,
            cluster,
            now: 1000 * MS,
            behaviours: [Behaviour::Responsive; REPLICA_COUNT],
            inputs: Default::default(),
            subscription_counts: [0; REPLICA_COUNT],
            shown_certificates: Vec::new(),
            connect_counts: [0; REPLICA_COUNT],
            receipt_request_counts: [0; REPLICA_COUNT],
            delays_ms: [0; REPLICA_COUNT],
            report_shares: [u8::MAX; REPLICA_COUNT],
            receipt_requests: BTreeMap::new(),
            link_request_counts: [0; REPLICA_COUNT],
            connections: BTreeMap::new(),
            nonces: BTreeMap::new(),
            configuration_number: 0,
            master_secrets: std::array::from_fn(get_initial_secret),
            key_requests: Default::default(),
            serves_keys: true,
            hello_epochs: [EPOCH; REPLICA_COUNT],
            statements: Default::default(),
            recovery_requests: Default::default(),
            verification_count,
        }
    }

    pub fn get_verification_count(&self) -> usize {
        self.verification_count.load(Ordering::Relaxed)
    }

    /// Advances the clock from deadline to deadline, as a transport does.
    pub fn run_for(&mut self, duration_us: Micros) {
        let end_us = self.now + duration_us;
        loop {
            self.perform_actions();
            match self
                .client
                .next_deadline()
                .filter(|&deadline| deadline <= end_us)
            {
                Some(deadline) => self.now = self.now.max(deadline),
                None => break,
            }
            self.client.handle_timeout(self.now);
        }
        self.now = end_us;
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.client.poll_action() {
            match action {
                Action::Connect(connection) => self.accept_connection(connection),
                Action::Flush(connection) => self.read_output(connection),
                Action::Close(connection) => {
                    let key = (connection.group, connection.replica.index());
                    if self.connections.get(&key) == Some(&connection) {
                        self.connections.remove(&key);
                    }
                }
            }
        }
    }

    fn accept_connection(&mut self, connection: ConnectionId) {
        let index = connection.replica.index();
        self.connect_counts[index] += 1;
        match self.behaviours[index] {
            Behaviour::Silent => {}
            Behaviour::Refusing => {
                let error = ConnectionError::Io(ErrorKind::ConnectionRefused);
                self.client.handle_disconnect(self.now, connection, error);
            }
            Behaviour::Responsive | Behaviour::NotReading | Behaviour::Backlogged => {
                let key = (connection.group, index);
                let previous = self.connections.insert(key, connection);
                self.client.handle_bytes(
                    self.now,
                    connection,
                    &encode_hello_of_epoch(self.cluster.id, self.hello_epochs[index], connection),
                );
                // The client has ignored the Hello, since it has just kept an earlier attempt.
                if let Some(previous) =
                    previous.filter(|&it| !self.client.get_output(it).is_empty())
                {
                    self.connections.insert(key, previous);
                }
            }
        }
    }

    pub fn read_output(&mut self, connection: ConnectionId) {
        let index = connection.replica.index();
        if self.behaviours[index] == Behaviour::NotReading {
            return;
        }
        let output = self.client.get_output(connection).to_vec();
        self.client
            .consume_output(self.now, connection, output.len());
        if !matches!(
            self.behaviours[index],
            Behaviour::Responsive | Behaviour::Backlogged
        ) {
            // TCP would now back off, so the connection is useless even after a heal.
            self.connections.remove(&(connection.group, index));
        }
        if self.connections.get(&(connection.group, index)) != Some(&connection) {
            return;
        }
        let mut bytes = &output[..];
        while let Some(frame) = DeviceFrame::parse(&mut bytes).unwrap() {
            let (secret, challenge) = (self.master_secrets[index], get_challenge(connection));
            let is_renewed = secret.0 != get_initial_secret(index).0;
            let mut inputs = InputList::default();
            match frame {
                DeviceFrame::Input(input) => {
                    let key = secret.derive_key(input.header.device, input.header.generation);
                    match input.verify_tag(&key, challenge) {
                        Some(input) => inputs.push((&input).into()),
                        None => assert!(is_renewed),
                    }
                }
                DeviceFrame::InputGroup(group) => {
                    group.decode_into(&mut inputs).unwrap();
                    if frame::sum_input_tags(&inputs, &secret, challenge) != group.tag_sum {
                        assert!(is_renewed);
                        continue;
                    }
                }
                DeviceFrame::KeyRequest(request) => {
                    let names = Vec::from_iter(request.iter_names());
                    if self.serves_keys {
                        let response =
                            self.encode_key_response(index, secret, &get_new_key(index), &names);
                        self.client.handle_bytes(self.now, connection, &response);
                    }
                    self.key_requests[index].push(names);
                }
                DeviceFrame::ReceiptRequest(timestamp) => {
                    self.receipt_request_counts[index] += 1;
                    (self.receipt_requests.entry(connection).or_default()).push(timestamp);
                    if self.behaviours[index] == Behaviour::Responsive {
                        let receipts = self.take_receipts(connection);
                        self.client.handle_bytes(self.now, connection, &receipts);
                    }
                }
                DeviceFrame::Subscribe(subscription) => {
                    assert!(self.nonces.contains_key(&connection));
                    self.subscription_counts[index] += usize::from(subscription.has_notifications);
                }
                DeviceFrame::RecoveryRequest(request) => {
                    self.recovery_requests[index].push(request);
                    let encoding = self.statements[index].as_ref().map(SignedStatement::encode);
                    let encoding = encoding.unwrap_or_default();
                    if let Some(part) = RecoveryPart::from_statement(&encoding, request.offset) {
                        let mut frame = Vec::new();
                        part.write_frame(&mut frame);
                        self.client.handle_bytes(self.now, connection, &frame);
                    }
                }
                DeviceFrame::Certificate(frame) => {
                    self.shown_certificates.push(frame.decode().unwrap())
                }
                DeviceFrame::LinkRequest { .. } => self.link_request_counts[index] += 1,
                DeviceFrame::Nonce(frame) => {
                    self.nonces.entry(connection).or_insert([frame; 2])[1] = frame;
                }
                _ => {}
            }
            for input in inputs.iter() {
                input.validate(&ROSTER).unwrap();
                self.inputs[index].push(input.into());
            }
        }
    }

    /// Returns the sealed receipts that `connection` has held back.
    pub fn take_receipts(&mut self, connection: ConnectionId) -> Vec<u8> {
        let (index, mut frames) = (connection.replica.index(), Vec::new());
        for timestamp in self
            .receipt_requests
            .remove(&connection)
            .unwrap_or_default()
        {
            let receipt = Receipt {
                timestamp,
                delay_ms: self.delays_ms[index],
                report_share: self.report_shares[index],
            };
            receipt.write_frame(&mut frames);
        }
        self.seal_frames(connection, &frames)
    }

    /// Delivers the receipts that replica `index` has held back from group 0.
    pub fn send_receipts(&mut self, index: usize) {
        let receipts = self.take_receipts(self.connections[&(GroupId(0), index)]);
        self.send_raw_bytes(index, &receipts);
    }

    /// Returns the response that the holder of `secret` and `signing_key` gives as replica `index`.
    pub fn encode_key_response(
        &self,
        index: usize,
        secret: MasterSecret,
        signing_key: &SigningKey,
        names: &[KeyName],
    ) -> Vec<u8> {
        let id = match secret.0 == get_initial_secret(index).0 {
            true => SecretId::INITIAL,
            false => secret.compute_id(),
        };
        let signature =
            signing_key.sign_message(&self.cluster.encode_message(SignatureDomain::SecretId, &id));
        let entries = names.iter().map(|&(device, generation)| {
            let key = secret.derive_key(device, generation);
            let wrapping_key = derive_keys(device.0, generation).get_wrapping_key();
            let wrapped_key = wrapping_key.wrap_key(get_replica(index), &id, key);
            ((device, generation), KeyEntry::new(&key, Some(wrapped_key)))
        });
        let mut bytes = Vec::new();
        KeyResponseFrame::write_frame(&mut bytes, &SignedSecretId { id, signature }, entries);
        bytes
    }

    /// Returns the newest input that replica 6 has received.
    pub fn get_last_input(&mut self) -> Input {
        self.perform_actions();
        self.inputs[6].last().unwrap().clone()
    }

    /// Returns `frames` with the seals that the replica of `connection` would give them now.
    pub fn seal_frames(&self, connection: ConnectionId, frames: &[u8]) -> Vec<u8> {
        let Some([first, newest]) = self.nonces.get(&connection) else {
            return frames.to_vec();
        };
        let sealer = Sealer {
            key: self.master_secrets[connection.replica.index()]
                .derive_key(first.device, first.generation),
            challenge: get_challenge(connection),
            nonce: newest.nonce,
        };
        let mut output = Vec::new();
        sealer.write_frames(self.configuration_number, frames, &mut output);
        output
    }

    /// Like [`Self::seal_frames`], for the connection of group 0 to replica `index`.
    pub fn seal_for_replica(&mut self, index: usize, frames: &[u8]) -> Vec<u8> {
        self.perform_actions();
        self.seal_frames(self.connections[&(GroupId(0), index)], frames)
    }

    /// Seals `frames`, and delivers them from replica `index` to group 0.
    pub fn send_bytes(&mut self, index: usize, frames: &[u8]) {
        let bytes = self.seal_for_replica(index, frames);
        self.send_raw_bytes(index, &bytes);
    }

    /// Delivers `bytes` from replica `index` to group 0.
    pub fn send_raw_bytes(&mut self, index: usize, bytes: &[u8]) {
        let connection = self.connections[&(GroupId(0), index)];
        self.client.handle_bytes(self.now, connection, bytes);
        self.perform_actions();
    }

    pub fn sign_root(&self, index: usize, root: Digest) -> Signature {
        let message = self
            .cluster
            .encode_message(SignatureDomain::AnswerRoot, &root);
        match self.cluster.epoch {
            EPOCH => get_signing_key(index).sign_message(&message),
            _ => get_new_key(index).sign_message(&message),
        }
    }

    /// Returns the frame of `answer`, signed by replica `index` under the root that `path` gives.
    pub fn encode_answer(&self, index: usize, answer: &Answer, path: &[Digest]) -> Vec<u8> {
        let replica = get_replica(index);
        let proof = AnswerProof {
            replica,
            signature: Signature([0; 64]),
            path: path.to_vec(),
        };
        let signature = self.sign_root(index, proof.compute_root(answer.compute_leaf()));
        let mut bytes = Vec::new();
        write_answer_frame(&mut bytes, answer, replica, &signature, path.iter());
        bytes
    }

    pub fn send_answer(&mut self, indexes: &[usize], answer: &Answer) {
        for &index in indexes {
            self.send_bytes(index, &self.encode_answer(index, answer, &[]));
        }
    }

    pub fn send_acknowledgement(
        &mut self,
        indexes: &[usize],
        input: &Input,
        contents: Acknowledgement,
    ) {
        for &index in indexes {
            let key =
                self.master_secrets[index].derive_key(input.header.device, input.header.generation);
            let mut bytes = Vec::new();
            contents.write_frame(&mut bytes, &key, self.cluster.epoch, &input.header);
            self.send_bytes(index, &bytes);
        }
    }

    /// Certifies the newest input of a sensor, and returns that input.
    pub fn acknowledge_last_input(&mut self) -> Input {
        let input = self.get_last_input();
        self.send_acknowledgement(&[4, 5, 6], &input, create_acknowledgement(&input));
        input
    }

    /// Certifies `reply` for the newest input of a train or a dispatcher.
    pub fn answer_last_input(&mut self, reply: &impl Encoding) {
        let answer = create_answer(&self.get_last_input(), reply.encode());
        self.send_answer(&[4, 5, 6], &answer);
    }

    /// Answers a train's first open, which asks for the current `session`, and forgets that input.
    pub fn state_session(&mut self, session: u32) {
        let query = self.get_last_input();
        assert_eq!(query.header.session, u32::MAX);
        let answer = Answer {
            outcome: Outcome::SessionMismatch,
            session,
            ..create_answer(&query, Vec::new())
        };
        self.send_answer(&[4, 5, 6], &answer);
        for inputs in &mut self.inputs {
            inputs.retain(|input| *input != query);
        }
    }

    /// Adds a sensor with an open session to group 0.
    pub fn add_sensor(&mut self, block: u32) -> SensorHandle {
        let sensor = self
            .client
            .add_sensor(GroupId(0), derive_keys(block, 0))
            .unwrap();
        self.client
            .open_session(self.now, DeviceHandle::Sensor(sensor));
        self.acknowledge_last_input();
        self.take_events();
        sensor
    }

    pub fn accept_last_open(&mut self) {
        let answer = create_answer(&self.get_last_input(), Vec::new());
        self.send_answer(&[4, 5, 6], &answer);
    }

    /// Adds [`CONTROLLER`] with an open session to group 0.
    pub fn add_controller(&mut self) -> ControllerHandle {
        let keys = derive_keys(CONTROLLER.0, 0);
        let controller = self.client.add_controller(GroupId(0), keys).unwrap();
        (self.client).open_session(self.now, DeviceHandle::Controller(controller));
        self.accept_last_open();
        self.take_events();
        controller
    }

    /// Adds an unregistered train with an open session to group 0.
    pub fn add_train(&mut self, index: u32) -> TrainHandle {
        let keys = derive_keys(ROSTER.sensor_count + index, 0);
        let train = self.client.add_train(GroupId(0), keys).unwrap();
        self.client
            .open_session(self.now, DeviceHandle::Train(train));
        self.state_session(0);
        self.answer_last_input(&TrainReply {
            outcome: vumara_authority::Outcome::Described,
            ..create_grant(&[])
        });
        self.take_events();
        train
    }

    /// Sends a request for `segments`, and returns the answer that grants them.
    pub fn request_path(&mut self, train: TrainHandle, segments: &[u32]) -> Answer {
        self.client
            .send_request(self.now, train, &create_move(segments))
            .unwrap();
        create_answer(&self.get_last_input(), create_grant(segments).encode())
    }

    /// Removes all events, and returns those that are not [`Event::Sent`].
    pub fn take_events(&mut self) -> Vec<Event> {
        let events = std::iter::from_fn(|| self.client.poll_event());
        events
            .filter(|event| !matches!(event, Event::Sent { .. }))
            .collect()
    }

    /// Removes all events, and returns the certificates after verifying them.
    pub fn take_certificates(&mut self) -> Vec<AnswerCertificate> {
        let extract_certificate = |event| match event {
            Event::Answered { certificate, .. } => Some(*certificate),
            _ => None,
        };
        let certificates: Vec<_> = self
            .take_events()
            .into_iter()
            .filter_map(extract_certificate)
            .collect();
        for certificate in &certificates {
            certificate.verify(&self.cluster).unwrap();
        }
        certificates
    }

    pub fn get_outvoted_counts(&self) -> [u64; REPLICA_COUNT] {
        self.client
            .get_replica_statuses()
            .each_ref()
            .map(|status| status.outvoted_count)
    }
}
