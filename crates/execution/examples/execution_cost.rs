//! Measures one replica's cost per input outside ordering, and the cost of a checkpoint.
//!
//! `cargo run --release -p vumara-execution --example execution_cost`
//!
//! Every device sends once per 2 s of batch time, in a random order, over gateway connections with groups, seals and
//! notifications. A train changes its path in every fourth request. One
//! thread runs the device and execution stages alternately, and times each. There are no sockets.

#[path = "../tests/replica/keys.rs"]
mod keys;

use clap::Parser;
use keys::{Deployment, get_master_secret};
use rand::{SeedableRng, seq::SliceRandom};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vumara_authority::{Encoding, Request, SegmentId};
use vumara_consensus::{ExecutionCommand, ExecutionEvent};
use vumara_execution::{ConnectionId, DeviceEndpoint, Executor, Implementation, Received};
use vumara_protocol::frame::{Grouping, InputGroup, NonceFrame, Subscription, compute_input_tags};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Challenge, DeviceClass, DeviceId, DeviceRoster, Input, InputHeader, InputKind,
    LayoutTag, MacTag, ReplicaId, SnapshotImage, get_layout_tag,
};

const PERIOD_MS: u64 = 2_000;
const BLOCKS_PER_TRAIN: u32 = 15;
const CONNECTION_COUNT: usize = 64;
const CHALLENGE: Challenge = Challenge([7; 8]);
const REPLICA: ReplicaId = ReplicaId::FIRST;

#[derive(Parser)]
struct Arguments {
    /// Multiples of 4,000 trains and 60,000 sensors.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=500))]
    load_factor: u32,
    /// Further trains that only open a session, like those of a network's other areas.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=2_000_000))]
    idle_train_count: u32,
    /// The batch time between two batches.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=PERIOD_MS))]
    batch_interval_ms: u64,
    /// The implementation of the movement-authority logic.
    #[arg(long, default_value = "tables", value_parser = Implementation::find)]
    implementation: Implementation,
}

#[derive(Default)]
struct Durations {
    receive: Duration,
    arrive: Duration,
    execute: Duration,
    send: Duration,
}

fn time_call<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    *total += start.elapsed();
    result
}

struct Benchmark {
    roster: DeviceRoster,
    batch_interval_ms: u64,
    endpoint: DeviceEndpoint,
    executor: Executor,
    connections: Vec<ConnectionId>,
    last_batch: BatchId,
    /// The sequence number of every input in the current round. Round 0 opens the sessions.
    round: u32,
    /// The heights before the last two rounds with reports. Requests count both as fresh.
    reference_heights: [u64; 2],
    layout_tag: LayoutTag,
}

impl Benchmark {
    /// A train stands on the first of its blocks, and alternately extends and shortens its path.
    fn create_input(&self, device: DeviceId) -> Input {
        let mut header = InputHeader {
            device,
            session: self.round.min(1),
            sequence: self.round,
            reference_height: self.reference_heights[1],
            ..InputHeader::default()
        };
        let mut payload = Vec::new();
        match self.roster.classify_device(device) {
            _ if self.round == 0 => {
                header.reference_height = rand::random();
                payload = self.layout_tag.to_vec();
            }
            Some(DeviceClass::Train(train)) => {
                (header.kind, header.reference_height) =
                    (InputKind::Request, self.reference_heights[0]);
                let blocks = train * BLOCKS_PER_TRAIN..;
                let mut path: Vec<_> = (blocks.take(7 + (self.round + train) as usize / 4 % 2))
                    .map(|block| SegmentId(2 * block))
                    .collect();
                let request = if self.round == 2 {
                    path.truncate(1);
                    Request::Register { path }
                } else {
                    let marks = u64::MAX;
                    Request::Move { path, marks }
                };
                payload = request.encode();
            }
            _ => {
                header.kind = InputKind::Report;
                header.value = device.0.is_multiple_of(BLOCKS_PER_TRAIN).into();
            }
        }
        Input::new(header, &payload)
    }

    /// Returns the bytes that each connection carries for `devices`.
    fn encode_streams(&self, devices: &[DeviceId]) -> Vec<Vec<u8>> {
        let mut streams: Vec<(Vec<u8>, InputGroup, MacTag)> = Vec::new();
        streams.resize_with(CONNECTION_COUNT, Default::default);
        for &device in devices {
            let index = device.0 as usize * CONNECTION_COUNT / self.roster.device_count() as usize;
            let ((stream, group, tag_sum), input) =
                (&mut streams[index], self.create_input(device));
            if !group.has_room_for(&input) {
                group.write_frame(stream, std::mem::take(tag_sum));
                group.clear();
            }
            let key = get_master_secret(REPLICA).derive_key(device, 0);
            *tag_sum = *tag_sum + compute_input_tags(&input, &[(key, CHALLENGE)])[0];
            group.push_input(input);
        }
        for (stream, group, tag_sum) in streams.iter_mut().filter(|it| !it.1.is_empty()) {
            group.write_frame(stream, *tag_sum);
        }
        streams.into_iter().map(|(stream, ..)| stream).collect()
    }

    fn run_batch(&mut self, devices: &[DeviceId], durations: &mut Durations) {
        let streams = self.encode_streams(devices);
        let time_ms = self.last_batch.time_ms + self.batch_interval_ms;
        let mut received = Received {
            is_shedding: false,
            inputs: Default::default(),
            arrivals: Vec::with_capacity(devices.len()),
        };
        time_call(&mut durations.receive, || {
            for (&id, stream) in self.connections.iter().zip(&streams) {
                let result =
                    (self.endpoint).handle_bytes(id, time_ms * 1000, stream, &mut received);
                result.expect("every frame is valid");
            }
        });
        let mut inputs = received.inputs.to_vec();
        inputs.sort_by(Input::compare_for_voting);
        let inputs = EncodedInputs::encode(&inputs);
        let tick = self.last_batch.tick + 1;
        // Logical time takes one step per second.
        let aged_height =
            self.last_batch.height * u64::from(time_ms % 1000 < self.batch_interval_ms);
        let batch =
            Batch::with_aged_height(self.last_batch, tick, time_ms, aged_height, vec![], inputs);
        let batch = Arc::new(batch);
        self.last_batch = batch.id();

        time_call(&mut durations.arrive, || {
            self.executor.add_arrivals(&mut received.arrivals);
        });
        time_call(&mut durations.execute, || self.execute_batch(batch, false));
        let outbox = &mut self.executor.poll(time_ms * 1000).outboxes[0];
        assert_eq!(outbox.len(), devices.len(), "every input is answered");
        time_call(&mut durations.send, || {
            self.endpoint.write_answers(outbox);
            while let Some(id) = self.endpoint.pop_writable() {
                let byte_count = self.endpoint.get_output(id).len();
                self.endpoint.consume_output(id, byte_count);
            }
        });
    }

    fn execute_batch(&mut self, batch: Arc<Batch>, is_checkpoint: bool) {
        let now = batch.id().time_ms * 1000;
        self.executor.handle_command(ExecutionCommand::Execute {
            batch,
            is_checkpoint,
        });
        let event = self.executor.poll(now).events.pop();
        let is_executed = matches!(event, Some(ExecutionEvent::Executed { .. }));
        assert!(is_executed, "event={event:?}");
    }

    /// Lets each of `devices` send once, and prints the nanoseconds per input.
    fn run_round(&mut self, label: &str, devices: &[DeviceId]) {
        let mut durations = Durations::default();
        if devices.iter().any(|it| it.0 < self.roster.sensor_count) {
            self.reference_heights = [self.reference_heights[1], self.last_batch.height];
        }
        let batch_count = (PERIOD_MS / self.batch_interval_ms) as usize;
        for chunk in devices.chunks(devices.len().div_ceil(batch_count)) {
            self.run_batch(chunk, &mut durations);
        }
        self.round += 1;
        let [receive, send, arrive, execute] = [
            durations.receive,
            durations.send,
            durations.arrive,
            durations.execute,
        ]
        .map(|total| total.as_nanos() / devices.len() as u128);
        println!(
            "{label:<9} device {:>5} ns (receive {receive:>4}, send {send:>4})   \
             execution {:>5} ns (arrive {arrive:>4}, execute {execute:>4})",
            receive + send,
            arrive + execute,
        );
    }

    /// Runs a checkpoint job while execution continues.
    fn run_checkpoint(&mut self, devices: &[DeviceId]) -> SnapshotImage {
        let (parent, inputs) = (self.last_batch, EncodedInputs::default());
        let batch = Arc::new(Batch::new(
            parent,
            parent.tick + 1,
            parent.time_ms,
            vec![],
            inputs,
        ));
        self.last_batch = batch.id();
        let [mut pause, mut job_duration] = [Duration::ZERO; 2];
        time_call(&mut pause, || self.execute_batch(batch, true));
        let job = self.executor.poll(0).checkpoint_jobs.remove(0);
        let image = std::thread::scope(|scope| {
            let thread = scope.spawn(|| time_call(&mut job_duration, || job.run()));
            self.run_round("all + job", devices);
            thread.join().expect("the job catches panics")
        });
        let image = image.expect("the monitor accepts the export");
        let byte_count = image.bytes.len();
        println!("checkpoint: pause {pause:.1?}, job {job_duration:.1?}, {byte_count} bytes");
        image
    }
}

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

fn main() {
    vumara_allocator::configure_allocator();
    let arguments = Arguments::parse();
    let train_count = arguments.load_factor * 4_000;
    let roster = DeviceRoster {
        sensor_count: train_count * BLOCKS_PER_TRAIN,
        train_count: train_count + arguments.idle_train_count,
        dispatcher_count: 0,
        ..DeviceRoster::EMPTY
    };
    let deployment = Deployment::new(roster);
    let layout_tag = get_layout_tag(&deployment.configuration.layout.digest());
    let identity = deployment.get_identity(REPLICA);
    let mut endpoint = DeviceEndpoint::new(identity.clone(), get_master_secret(REPLICA), 0);
    let mut executor = Executor::new(
        identity,
        deployment.configuration,
        arguments.implementation,
        1,
    );
    executor.handle_command(ExecutionCommand::Restore(deployment.genesis));
    executor.handle_command(ExecutionCommand::SetReplying(true));
    let mut benchmark = Benchmark {
        roster,
        batch_interval_ms: arguments.batch_interval_ms,
        connections: (0..CONNECTION_COUNT as u64)
            .filter_map(|serial| endpoint.open_connection(serial, CHALLENGE))
            .collect(),
        endpoint,
        executor,
        last_batch: BatchId::default(),
        round: 0,
        reference_heights: [0; 2],
        layout_tag,
    };

    let mut frames = Vec::new();
    let nonce = NonceFrame {
        device: DeviceId(0),
        generation: 0,
        needs_key_proof: false,
        nonce: [1; 8],
    };
    nonce.write_frame(&mut frames);
    Grouping::with_interval(0).write_frame(&mut frames);
    Subscription::NOTIFICATIONS.write_frame(&mut frames);
    for &id in &benchmark.connections {
        let result = (benchmark.endpoint).handle_bytes(id, 0, &frames, &mut Received::default());
        result.expect("every frame is valid");
    }

    let mut devices: Vec<_> = (0..roster.device_count()).map(DeviceId).collect();
    devices.shuffle(&mut rand::rngs::ChaCha8Rng::seed_from_u64(1));
    benchmark.run_round("opens", &devices);
    devices.retain(|device| device.0 < roster.sensor_count + train_count);
    let (sensors, trains): (Vec<_>, Vec<_>) =
        (devices.iter()).partition(|device| device.0 < roster.sensor_count);
    benchmark.run_round("reports", &sensors);
    benchmark.run_round("registers", &trains);
    for _ in 0..2 {
        benchmark.run_round("reports", &sensors);
        benchmark.run_round("requests", &trains);
        benchmark.run_round("all", &devices);
        benchmark.run_checkpoint(&devices);
    }
    let command = ExecutionCommand::Restore(Arc::new(benchmark.run_checkpoint(&devices)));
    let start = Instant::now();
    benchmark.executor.handle_command(command);
    println!("restore: {:.1?}", start.elapsed());
    assert!(benchmark.executor.is_replying(), "the image is valid");
}
