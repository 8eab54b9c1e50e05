//! Executes generated batches in an earlier release, and records their digests.
//! `scripts/record_histories.py` compiles it as an example of that release's `conformance` crate.
//!
//! Usage: `record VERSION SEED... <EARLIER_HISTORIES >HISTORIES`. Version 4 records the even seeds.
//! Version 5 continues those, as after an upgrade, and records the odd ones.

mod changes;
mod history;
mod inputs;

use history::{DigestChain, Epoch, History, RecordedBatch, get_signing_key};
use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Write};
use std::sync::Arc;
use vumara_authority::{Configuration, DispatcherId, Layout, Recovery};
use vumara_conformance::generator::Generator;
use vumara_conformance::model::Model;
use vumara_execution::{Implementation, StateMachine, create_genesis};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchVersion, Cluster, ClusterId, DeviceRoster, Ed25519Verifier, Input, OwnerClocks,
    OwnerStatements, ReplicaMask, SnapshotImage,
};

const BATCH_COUNT: u32 = 300;
const CONTINUED_BATCH_COUNT: u32 = 30;
/// Larger layouts add bytes, and no case.
const MAX_BLOCK_COUNT: u32 = 200;
/// From this seed on, more trains queue at one border than count in a block.
const FIRST_QUEUE_SEED: u64 = 1_000;

struct Recorder {
    generator: Generator,
    is_version_5: bool,
    has_long_queue: bool,
    initial: Configuration,
    cluster: Arc<Cluster>,
    machine: StateMachine,
    /// The state before the batch that is being generated.
    model: Model,
    /// The payloads that each dispatcher sends next.
    queued_commands: BTreeMap<u32, VecDeque<Vec<u8>>>,
    step_probability: f64,
    opening_probability: f64,
    change_probability: f64,
    /// The probability of an unusual header or payload.
    fault_probability: f64,
    clock_readings_ms: [u64; 7],
}

fn restore_machine(cluster: &Arc<Cluster>, initial: &Configuration, epoch: &Epoch) -> StateMachine {
    let image = SnapshotImage::new(epoch.genesis.0, epoch.genesis.1.clone());
    let implementation = Implementation::find("tables").unwrap();
    StateMachine::restore(cluster, initial, &implementation, &image).unwrap()
}

fn create_epoch(genesis: SnapshotImage) -> Epoch {
    Epoch {
        genesis: (genesis.checkpoint.batch, genesis.bytes),
        batches: Vec::new(),
        digests: Vec::new(),
    }
}

fn generate_history(seed: u64) -> History {
    let mut generator = Generator::new(seed);
    let mut initial = std::iter::repeat_with(|| generator.generate_configuration())
        .find(|it| it.layout.block_count() <= MAX_BLOCK_COUNT)
        .unwrap();
    if generator.draw_bool(0.4) {
        initial.parameters.confirmation_window_ms = generator.choose(&[9_000, 14_000, 130_000]);
    }
    if seed >= FIRST_QUEUE_SEED {
        initial.train_count = 100;
    }
    let layout = initial.layout.clone();
    let blocks = (layout.blocks()).filter(|&it| !layout.block_switches(it).is_empty());
    let controllers = Vec::from_iter((initial.dispatcher_count..).map(DispatcherId).zip(blocks));
    initial.dispatcher_count += controllers.len() as u32;
    History {
        seed,
        layout_bytes: layout.to_bytes(),
        parameters: initial.parameters,
        train_count: initial.train_count,
        dispatcher_count: initial.dispatcher_count,
        controls_switches: initial.controls_switches,
        controllers,
        epochs: vec![create_epoch(create_genesis(&initial))],
        guest_dispatchers: initial.guest_dispatchers,
    }
}

impl Recorder {
    fn new(history: &History, is_version_5: bool) -> Self {
        let initial = Configuration {
            layout: Arc::new(Layout::from_bytes(&history.layout_bytes).unwrap()),
            parameters: history.parameters,
            train_count: history.train_count,
            dispatcher_count: history.dispatcher_count,
            guest_dispatchers: history.guest_dispatchers.clone(),
            controls_switches: history.controls_switches,
            controllers: history.controllers.iter().copied().collect(),
        };
        let public_keys = std::array::from_fn(|index| get_signing_key(index).public_key());
        let cluster = Arc::new(Cluster {
            id: ClusterId([0xc1; 16]),
            epoch: 1,
            inheritance: None,
            recovery_keys: None,
            configuration_number: 0,
            roster: DeviceRoster {
                sensor_count: initial.layout.block_count(),
                train_count: initial.train_count,
                dispatcher_count: initial.dispatcher_count,
                ..DeviceRoster::EMPTY
            },
            genesis: create_genesis(&initial).checkpoint,
            verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
        });
        let mut generator = Generator::new(history.seed);
        Self {
            step_probability: generator.choose(&[0.1, 0.3, 0.6, 1.0]),
            opening_probability: generator.choose(&[0.0, 0.005, 0.02, 0.2]),
            change_probability: generator.choose(&[0.0, 0.01, 0.03, 0.1]),
            fault_probability: generator.choose(&[0.003, 0.02, 0.1]),
            generator,
            is_version_5,
            has_long_queue: history.seed >= FIRST_QUEUE_SEED,
            machine: restore_machine(&cluster, &initial, history.epochs.last().unwrap()),
            model: Model {
                configuration: initial.clone(),
                state: Default::default(),
            },
            initial,
            cluster,
            queued_commands: BTreeMap::new(),
            clock_readings_ms: [0; 7],
        }
    }

    fn execute_batch(
        &mut self,
        batch: &RecordedBatch,
        chain: &mut DigestChain,
    ) -> history::Digests {
        let parent = self.machine.last_batch();
        // Each release forms its own version by default.
        let own_version = Batch::new(parent, 0, 0, Vec::new(), batch.inputs.clone()).version();
        let version = [BatchVersion::V4, own_version][usize::from(batch.is_version_5)];
        let executed = (self
            .machine
            .execute_batch(&batch.create_batch(parent, version)))
        .unwrap();
        let image = self.machine.begin_checkpoint().unwrap().run().unwrap();
        chain.add_results(&executed, &self.machine, &image)
    }

    fn extend_history(mut self, history: &mut History, batch_count: u32) {
        let mut chain = DigestChain::default();
        let last_epoch = history.epochs.last().unwrap();
        for (batch, &expected) in last_epoch.batches.iter().zip(&last_epoch.digests) {
            let digests = self.execute_batch(batch, &mut chain);
            assert_eq!(
                digests, expected,
                "the releases differ in seed={}",
                history.seed
            );
        }
        for _ in 0..batch_count {
            self.model.configuration = self.machine.configuration().clone();
            self.model.state = self.machine.export_snapshot().unwrap();
            let batch = self.generate_batch();
            let epoch = history.epochs.last_mut().unwrap();
            epoch.digests.push(self.execute_batch(&batch, &mut chain));
            epoch.batches.push(batch);
            if self
                .generator
                .draw_bool(self.change_probability.min(0.02) / 4.0)
            {
                let recovery = Recovery {
                    epoch: self.model.state.next_serial.epoch + 1,
                    may_have_lost_answers: self.generator.draw_bool(0.7),
                    fence_duration_ms: self.generator.choose(&[0, 1_000, 20_000]),
                };
                let epoch = create_epoch(self.machine.create_epoch_genesis(recovery).unwrap());
                self.machine = restore_machine(&self.cluster, &self.initial, &epoch);
                history.epochs.push(epoch);
                chain = DigestChain::default();
            }
        }
    }

    fn generate_batch(&mut self) -> RecordedBatch {
        if self.generator.draw_bool(self.change_probability) {
            self.queue_change();
        }
        let mut inputs = self.generate_inputs();
        inputs.sort_by(Input::compare_for_voting);
        inputs.dedup_by_key(|input| input.header.slot());
        let is_aged = self.generator.draw_bool(self.step_probability);
        RecordedBatch {
            is_version_5: self.is_version_5 && self.generator.draw_bool(0.97),
            tick_count: if self.generator.draw_bool(0.03) {
                1_000
            } else {
                1
            },
            is_aged,
            statements: OwnerStatements {
                clocks: self.generate_clocks(is_aged).map(Box::new),
                link_signatures: self.generate_link_signatures().map(Box::new),
                ..OwnerStatements::default()
            },
            inputs: EncodedInputs::encode(&inputs),
        }
    }

    /// Real time mostly follows logical time, but has outages and restarts.
    fn generate_clocks(&mut self, is_aged: bool) -> Option<OwnerClocks> {
        let generator = &mut self.generator;
        let step_ms = match generator.draw_bool(0.01) {
            true => generator.choose(&[8_192, 53_248, 131_072]),
            false => 1_024 * u64::from(is_aged),
        };
        self.clock_readings_ms
            .iter_mut()
            .for_each(|it| *it += step_ms);
        if generator.draw_bool(0.01) {
            self.clock_readings_ms[generator.draw_below(7) as usize] += 1 << 40;
        }
        generator.draw_bool(0.3).then(|| OwnerClocks {
            readings_ms: (self.clock_readings_ms).map(|it| generator.draw_bool(0.98).then_some(it)),
            stalled_listers: ReplicaMask(generator.choose(&[0, 0, 0, 0, 0, 0, 1, 6])),
        })
    }
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|it| it.parse().unwrap());
    let is_version_5 = numbers.next() == Some(5);
    let mut bytes = Vec::new();
    std::io::stdin().read_to_end(&mut bytes).unwrap();
    let mut histories: Vec<History> = borsh::from_slice(&bytes).unwrap();
    for history in &mut histories {
        Recorder::new(history, is_version_5).extend_history(history, CONTINUED_BATCH_COUNT);
    }
    for seed in numbers.filter(|seed| seed % 2 == u64::from(is_version_5)) {
        let mut history = generate_history(seed);
        Recorder::new(&history, is_version_5).extend_history(&mut history, BATCH_COUNT);
        histories.push(history);
    }
    (std::io::stdout().write_all(&borsh::to_vec(&histories).unwrap())).unwrap();
}
