//! What replicas send to a live client: raw bytes, and arbitrary answers that any of them sign.

#![no_main]

use vumara_client::{Action, Client, ConnectionId, Endpoint, Event};
use vumara_execution::{Implementation, StateMachine};
use vumara_fuzz::fixture::{self, CLUSTER, CONFIGURATION, GENESIS, derive_keys};
use vumara_fuzz::{encode_step, encode_value, iter_steps};
use vumara_protocol::frame::{
    DeviceFrame, ExecutedReport, Hello, PROTOCOL_VERSION, Sealer,
    write_acknowledgement_group_frame, write_answer_frame, write_answer_group_frames,
};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Answer, AnswerTree, Challenge, Input, ReplicaId, ReplicaMask, SignatureDomain,
};

/// In a step's selector. The low 3 bits are the replica.
const SIGNED_FLAG: u8 = 8;
const CHALLENGE: Challenge = Challenge([3; 8]);

struct Driver {
    client: Client,
    connections: [Option<ConnectionId>; 7],
    sealers: [Option<Sealer>; 7],
    sent_inputs: Vec<Input>,
    now: u64,
}

impl Driver {
    fn start() -> Self {
        let mut client = Client::new(
            CLUSTER.clone(),
            &CONFIGURATION.parameters,
            &CONFIGURATION.layout.digest(),
            [0; 32],
        );
        let group = client.add_group(ReplicaMask::ALL);
        let sensor = client.add_sensor(group, derive_keys(0)).unwrap();
        let train = client.add_train(group, derive_keys(4)).unwrap();
        let dispatcher = client.add_dispatcher(group, derive_keys(6)).unwrap();
        client.report_state(0, sensor, vumara_authority::SensorState::Occupied);
        client
            .send_request(0, train, &fixture::list_requests()[0])
            .unwrap();
        client
            .send_command(0, dispatcher, &fixture::list_commands()[0])
            .unwrap();
        let mut driver = Self {
            client,
            connections: [None; 7],
            sealers: [None; 7],
            sent_inputs: Vec::new(),
            now: 0,
        };
        driver.perform_actions();
        driver
    }

    fn perform_actions(&mut self) {
        self.client.handle_timeout(self.now);
        while let Some(action) = self.client.poll_action() {
            match action {
                Action::Connect(connection) => {
                    self.connections[connection.replica.index()] = Some(connection);
                    self.sealers[connection.replica.index()] = None;
                    let hello = Hello {
                        version: PROTOCOL_VERSION,
                        cluster_id: CLUSTER.id,
                        epoch: CLUSTER.epoch,
                        replica: connection.replica,
                        challenge: CHALLENGE,
                    };
                    let mut frame = Vec::new();
                    hello.write_frame(&mut frame);
                    self.client.handle_bytes(self.now, connection, &frame);
                }
                Action::Flush(connection) => {
                    let (index, mut output) = (
                        connection.replica.index(),
                        self.client.get_output(connection),
                    );
                    let byte_count = output.len();
                    while let Some(frame) = DeviceFrame::parse(&mut output).unwrap() {
                        if let DeviceFrame::Nonce(frame) = frame {
                            let key = derive_keys(frame.device.0).keys[index];
                            self.sealers[index] = Some(Sealer {
                                key: self.sealers[index].map_or(key, |sealer| sealer.key),
                                challenge: CHALLENGE,
                                nonce: frame.nonce,
                            });
                        }
                    }
                    self.client.consume_output(self.now, connection, byte_count);
                }
                Action::Close(_) => {}
            }
        }
        while let Some(event) = self.client.poll_event() {
            if let Event::Sent { input, .. } = event {
                self.sent_inputs.push(input);
            }
        }
    }

    fn run_step(&mut self, (selector, bytes): (u8, &[u8])) {
        self.now += u64::from(selector >> 4) * 20_000;
        let replica = ReplicaId::new(usize::from(selector & 7) % 7).unwrap();
        let answer = borsh::from_slice(bytes)
            .ok()
            .filter(|_| selector & SIGNED_FLAG != 0);
        let frame = answer.map(|answer| sign_answer(replica, &answer));
        if let Some(connection) = self.connections[replica.index()] {
            let (frames, mut sealed) = (frame.as_deref().unwrap_or(bytes), Vec::new());
            // The longest pause marks a step whose bytes stay as they are, with any seals of their own.
            match self.sealers[replica.index()].filter(|_| selector >> 4 != 15) {
                Some(sealer) => sealer.write_frames(0, frames, &mut sealed),
                None => sealed.extend_from_slice(frames),
            }
            self.client.handle_bytes(self.now, connection, &sealed);
        }
        self.perform_actions();
    }
}

fn sign_answer(replica: ReplicaId, answer: &Answer) -> Vec<u8> {
    let signature = fixture::create_identity(replica)
        .sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf());
    let mut frame = Vec::new();
    write_answer_frame(&mut frame, answer, replica, &signature, [].iter());
    frame
}

fn sign_group(replica: ReplicaId, answers: &[&Answer]) -> Vec<u8> {
    let leaves = answers.iter().map(|answer| answer.compute_leaf());
    let tree = AnswerTree::new(leaves.chain([Default::default()]).collect()).unwrap();
    let signature =
        fixture::create_identity(replica).sign_payload(SignatureDomain::AnswerRoot, &tree.root());
    let (mut frame, padded) = (Vec::new(), [answers, &answers[..1]].concat());
    let leaf_indexes = Vec::from_iter(0..answers.len());
    write_answer_group_frames(
        &mut frame,
        &padded,
        &tree,
        &leaf_indexes,
        replica,
        &signature,
    );
    frame
}

fn run_input(data: &[u8]) {
    let mut driver = Driver::start();
    iter_steps(data).for_each(|step| driver.run_step(step));
}

/// Records the correct answers to the client's opens, and then to its inputs.
fn list_seeds() -> Vec<Vec<u8>> {
    let (mut driver, mut seed) = (Driver::start(), Vec::new());
    let mut state = StateMachine::restore(
        &CLUSTER,
        &CONFIGURATION,
        &Implementation::list_all()[0],
        &GENESIS,
    )
    .unwrap();
    for _ in 0..2 {
        let mut inputs = std::mem::take(&mut driver.sent_inputs);
        assert_eq!(inputs.len(), 3);
        inputs.sort_by_key(|input| input.header.slot());
        let batch = fixture::create_batch(state.last_batch(), EncodedInputs::encode(&inputs));
        let (executed, start) = (state.execute_batch(&batch).unwrap(), seed.len());
        for (selector, replica) in (0..).zip(ReplicaId::all().take(4)) {
            for (input, acknowledgement) in executed.iter_acknowledgements() {
                let (mut frame, key) = (Vec::new(), derive_keys(0).keys[replica.index()]);
                acknowledgement.write_frame(&mut frame, &key, CLUSTER.epoch, &input.header);
                let report = ExecutedReport {
                    header: input.header,
                    height: acknowledgement.height,
                    batch_time_ms: acknowledgement.batch_time_ms,
                };
                if input.header.sequence > 0 {
                    let tag = acknowledgement.compute_tag(&key, CLUSTER.epoch, &input.header);
                    write_acknowledgement_group_frame(&mut frame, &[report; 2], tag + tag);
                }
                seed.extend(encode_step(selector, &frame));
            }
            if selector == 2 {
                let answers = Vec::from_iter(executed.iter_answers().map(|(_, answer)| answer));
                seed.extend(encode_step(selector, &sign_group(replica, &answers)));
            }
            for (_, answer) in executed.iter_answers() {
                seed.extend(match selector {
                    0 | 1 => encode_step(selector | SIGNED_FLAG, &encode_value(answer)),
                    _ => encode_step(selector, &sign_answer(replica, answer)),
                });
            }
        }
        iter_steps(&seed[start..]).for_each(|step| driver.run_step(step));
    }
    vec![seed]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("replica_frames", list_seeds()),
    |data: &[u8]| run_input(data)
);
