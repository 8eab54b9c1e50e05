//! Measures the CPU time of the client's logic per input, without sockets, on one thread that
//! carries an eighth of the 50x load.
//!
//! `cargo run --release -p vumara-client --example client_cost`

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Duration;

use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};
use support::{
    EPOCH, MockCluster, create_acknowledgement, create_answer, create_grant, create_move,
    derive_keys,
};
use vumara_authority::{Encoding, SensorState};
use vumara_client::{Action, Client, Endpoint, Event, GroupId};
use vumara_protocol::frame::{DeviceFrame, write_answer_frame};
use vumara_protocol::{AnswerTree, DeviceRoster, Input, ReplicaId};

const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 375_000,
    train_count: 25_000,
    dispatcher_count: 0,
    ..DeviceRoster::EMPTY
};
const BATCH_INTERVAL_US: u64 = 20_000;
const BATCHES_PER_PERIOD: usize = 100;
const PATH: [u32; 12] = [0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22];

fn measure_cpu_time(total: &mut Duration, run: impl FnOnce()) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    run();
    *total += read_clock() - start;
}

/// Discards the output and the events, and collects the inputs that were sent.
fn drain_client(mock: &mut MockCluster, inputs: &mut Vec<Input>) {
    let (client, now) = (&mut mock.client, mock.now);
    client.handle_timeout(now);
    while let Some(action) = client.poll_action() {
        if let Action::Flush(connection) = action {
            // A due nonce precedes the inputs.
            if let Ok(Some(DeviceFrame::Nonce(frame))) =
                DeviceFrame::parse(&mut client.get_output(connection))
            {
                mock.nonces.entry(connection).or_insert([frame; 2])[1] = frame;
            }
            client.consume_output(now, connection, client.get_output(connection).len());
        }
    }
    while let Some(event) = client.poll_event() {
        if let Event::Sent { input, .. } = event {
            inputs.push(input);
        }
    }
}

/// Returns what each replica sends for one batch of `inputs`, which are all of one class.
fn encode_answers(mock: &MockCluster, inputs: &mut Vec<Input>) -> Vec<Vec<u8>> {
    inputs.sort_by_key(|input| input.header.device);
    let mut outputs = vec![Vec::new(); 7];
    if inputs[0].header.device.0 < ROSTER.sensor_count {
        for input in inputs.drain(..) {
            for (output, key) in outputs
                .iter_mut()
                .zip(derive_keys(input.header.device.0, 0).keys)
            {
                create_acknowledgement(&input).write_frame(output, &key, EPOCH, &input.header);
            }
        }
        return outputs;
    }
    let answers: Vec<_> = inputs
        .drain(..)
        .map(|input| create_answer(&input, create_grant(&PATH).encode()))
        .collect();
    // The batch also has the answers to the other 7 threads.
    let leaves = answers.iter().map(|answer| answer.compute_leaf()).cycle();
    let tree = AnswerTree::new(leaves.take(8 * answers.len()).collect()).unwrap();
    for (output, replica) in outputs.iter_mut().zip(ReplicaId::all()) {
        let signature = mock.sign_root(replica.index(), tree.root());
        for (index, answer) in answers.iter().enumerate() {
            write_answer_frame(output, answer, replica, &signature, tree.iter_path(index));
        }
    }
    outputs
}

/// Runs one period, in which `send_input` is called for each of `handles`.
fn measure_period<T: Copy>(
    mock: &mut MockCluster,
    handles: &[T],
    send_input: impl Fn(&mut Client, u64, T),
) -> String {
    let (mut send_time, mut vote_time, mut inputs) = (Duration::ZERO, Duration::ZERO, Vec::new());
    for batch in handles.chunks(handles.len() / BATCHES_PER_PERIOD) {
        mock.now += BATCH_INTERVAL_US;
        measure_cpu_time(&mut send_time, || {
            batch
                .iter()
                .for_each(|&handle| send_input(&mut mock.client, mock.now, handle));
            drain_client(mock, &mut inputs);
        });
        while !inputs.is_empty() {
            let mut outputs = encode_answers(mock, &mut inputs);
            for (index, output) in outputs.iter_mut().enumerate() {
                *output = mock.seal_frames(mock.connections[&(GroupId(0), index)], output);
            }
            measure_cpu_time(&mut vote_time, || {
                for (index, output) in outputs.iter().enumerate() {
                    mock.client.handle_bytes(
                        mock.now,
                        mock.connections[&(GroupId(0), index)],
                        output,
                    );
                    drain_client(mock, &mut inputs);
                }
            });
        }
    }
    let [send_ns, vote_ns] =
        [send_time, vote_time].map(|time| time.as_nanos() / handles.len() as u128);
    format!("send_ns={send_ns} vote_ns={vote_ns}")
}

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

fn main() {
    vumara_allocator::configure_allocator();
    let mut mock = MockCluster::with_roster(ROSTER);
    let mut devices: Vec<u32> = (0..ROSTER.device_count()).collect();
    devices.shuffle(&mut rand::rng());
    let (mut sensors, mut trains) = (Vec::new(), Vec::new());
    for device in devices {
        let keys = derive_keys(device, 0);
        if device < ROSTER.sensor_count {
            sensors.push(mock.client.add_sensor(GroupId(0), keys).unwrap());
        } else {
            trains.push(mock.client.add_train(GroupId(0), keys).unwrap());
        }
    }
    let request = create_move(&PATH);
    for period in [
        "with opens",
        "without opens",
        "without opens",
        "without opens",
    ] {
        let reports = measure_period(&mut mock, &sensors, |client, now, sensor| {
            client.report_state(now, sensor, SensorState::Clear);
        });
        let requests = measure_period(&mut mock, &trains, |client, now, train| {
            client.send_request(now, train, &request).unwrap();
        });
        println!("{period:10}  per report: {reports}  per request: {requests}");
    }
}
