//! The messages of 2 Byzantine replicas, fed into a running cluster of 5 correct `Node`s.

#![no_main]

use std::collections::BTreeMap;

use vumara_consensus::message::{Message, Request};
use vumara_consensus::timing::MAX_TICK_INTERVAL;
use vumara_consensus::{
    Action, ExecutionCommand, ExecutionEvent, LogRecord, Node, Settings, StartState,
};
use vumara_fuzz::fixture::{self, BYZANTINE_INDEXES, GENESIS};
use vumara_fuzz::{decode_canonical, encode_step, encode_value, iter_steps};
use vumara_protocol::{BatchId, ReplicaId, SnapshotImage};

/// A step without bytes advances the clock by its selector times this, or restarts a replica. In
/// any other step, bit 7 of the selector chooses the sender, and the other bits are the recipients.
const TIME_UNIT_US: u64 = 5_000;
/// From this selector on, a step without bytes restarts the replica with that offset.
const FIRST_RESTART_SELECTOR: u8 = 128;
const MAX_ROUND_COUNT: usize = 48;

struct Network {
    nodes: BTreeMap<ReplicaId, Node>,
    logs: BTreeMap<ReplicaId, Vec<LogRecord>>,
    final_batches: BTreeMap<u64, BatchId>,
    /// The steps that reproduce what the Byzantine replicas' nodes sent, if they have any.
    recorded_steps: Vec<u8>,
    now: u64,
}

impl Network {
    fn start(replicas: impl Iterator<Item = ReplicaId>) -> Self {
        let mut network = Self {
            nodes: BTreeMap::new(),
            logs: BTreeMap::new(),
            final_batches: BTreeMap::new(),
            recorded_steps: Vec::new(),
            now: 0,
        };
        replicas.for_each(|replica| network.start_node(replica));
        network
    }

    fn start_node(&mut self, replica: ReplicaId) {
        let start = StartState {
            upgrade: Default::default(),
            has_version_1_genesis: false,
            snapshot: Some(GENESIS.clone()),
            records: self.logs.entry(replica).or_default().clone(),
            older_snapshots: Vec::new(),
            restart_nonce: self.now << 8 | replica.index() as u64,
            wall_clock_ms: 1000,
        };
        let settings = Settings {
            min_tick_interval_us: MAX_TICK_INTERVAL,
            checkpoint_interval_ms: 100,
            ..Settings::default()
        };
        let mut node = Node::new(fixture::create_identity(replica), settings, start, self.now);
        node.add_inputs(&fixture::list_rounds().remove(1).into());
        self.nodes.insert(replica, node);
    }

    /// Polls every node once, and then delivers what they sent.
    fn run_round(&mut self, time_step: u8) {
        self.now += u64::from(time_step) * TIME_UNIT_US;
        self.recorded_steps.extend(encode_step(time_step, &[]));
        let mut messages = Vec::new();
        for (&sender, node) in &mut self.nodes {
            for action in node.poll(self.now) {
                let mut report = |event| node.handle_execution_event(self.now, event);
                match action {
                    Action::Send {
                        recipients,
                        message,
                    } => messages.push((sender, recipients, message)),
                    Action::Append { record, .. } => {
                        self.logs.entry(sender).or_default().push(record)
                    }
                    Action::Persist(sequence) => node.handle_persisted(sequence),
                    Action::SaveSnapshot(image) => report(ExecutionEvent::SnapshotSynced(image)),
                    Action::Execution(ExecutionCommand::Restore(image)) => {
                        report(ExecutionEvent::Restored(image.checkpoint.batch));
                    }
                    Action::Execution(ExecutionCommand::Execute {
                        batch,
                        is_checkpoint,
                    }) => {
                        let batch = batch.id();
                        assert_eq!(
                            *self.final_batches.entry(batch.height).or_insert(batch),
                            batch
                        );
                        report(ExecutionEvent::Executed {
                            batch,
                            result: Some(batch.height),
                        });
                        if is_checkpoint {
                            let image = SnapshotImage::new(batch, GENESIS.bytes.clone());
                            report(ExecutionEvent::SnapshotSynced(image.into()));
                        }
                    }
                    _ => {}
                }
            }
        }
        for (sender, recipients, message) in messages {
            let mask = recipients.iter().map(|replica| 1 << replica.index()).sum();
            if let Some(index) = BYZANTINE_INDEXES
                .iter()
                .position(|index| *index == sender.index())
            {
                self.recorded_steps.extend(encode_step(
                    mask | (index as u8) << 7,
                    &encode_value(&message),
                ));
            }
            self.deliver_message(sender, mask, &message);
        }
    }

    fn deliver_message(&mut self, sender: ReplicaId, mask: u8, message: &Message) {
        for (_, node) in
            (self.nodes.iter_mut()).filter(|(replica, _)| mask >> replica.index() & 1 == 1)
        {
            node.handle_message(self.now, sender, message.clone());
        }
    }
}

fn run_input(data: &[u8]) {
    let mut network = Network::start(
        ReplicaId::all().filter(|replica| !BYZANTINE_INDEXES.contains(&replica.index())),
    );
    let mut round_count = 0;
    for (selector, bytes) in iter_steps(data) {
        if bytes.is_empty() && round_count < MAX_ROUND_COUNT {
            round_count += 1;
            match selector.checked_sub(FIRST_RESTART_SELECTOR) {
                None => network.run_round(selector),
                Some(offset) => {
                    let replica = network.nodes.keys().cycle().nth(offset.into());
                    network.start_node(*replica.unwrap());
                }
            }
        } else if let Some(message) = decode_canonical(bytes) {
            let sender = ReplicaId::new(BYZANTINE_INDEXES[usize::from(selector >> 7)]).unwrap();
            network.deliver_message(sender, selector, &message);
        }
    }
    network.run_round(1);
    for node in network.nodes.values() {
        let peers = node.get_status(network.now).peers;
        for replica in network.nodes.keys() {
            assert_eq!(peers[replica.index()].equivocation, None);
        }
    }
}

/// Records what the 2 replicas send when they are correct, and adds each kind of request.
fn list_seeds() -> Vec<Vec<u8>> {
    let (mut network, mut seeds) = (Network::start(ReplicaId::all()), Vec::new());
    for time_step in [0, 4, 20, 16].into_iter().chain([2, 0, 0, 0].repeat(6)) {
        network.run_round(time_step);
        seeds.push(network.recorded_steps.clone());
    }
    let restart =
        [FIRST_RESTART_SELECTOR, 0, 20, 20, 2, 0, 0].map(|selector| encode_step(selector, &[]));
    seeds.push([network.recorded_steps.clone(), restart.concat()].concat());
    let (batch, checkpoint) = (network.final_batches[&1], GENESIS.checkpoint);
    for request in [
        Request::Certificates { min_height: 0 },
        Request::Ancestors {
            batch,
            min_height: 1,
        },
        Request::FinalBatches { first_height: 1 },
        Request::Checkpoints,
        Request::Manifest(checkpoint),
        Request::Chunk {
            root: checkpoint.root,
            index: 0,
        },
    ] {
        let response = network
            .nodes
            .values()
            .next()
            .unwrap()
            .serve_request(&request);
        let steps = [Message::Request(request), Message::Response(response)]
            .map(|message| encode_step(0x7f, &encode_value(&message)));
        seeds.push([network.recorded_steps.clone(), steps.concat()].concat());
    }
    seeds
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("peer_messages", list_seeds()),
    |data: &[u8]| run_input(data)
);
