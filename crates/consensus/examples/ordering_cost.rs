//! Measures the CPU time of ordering: 7 nodes on one thread, without sockets, disks or execution.
//!
//! Usage: `ordering_cost [LOAD_FACTOR] [VIEW_MS]`. A load factor of 1 is 64,000 devices.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vumara_consensus::message::Message;
use vumara_consensus::{Action, ExecutionCommand, ExecutionEvent, Node, Settings, StartState};
use vumara_protocol::{
    BatchId, Cluster, ClusterId, DeviceId, DeviceRoster, Ed25519Verifier, Identity, Input,
    InputHeader, InputKind, ReplicaId, SigningKey, SnapshotImage,
};

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

const PERIOD_MS: u64 = 2_000;
const START_UP_MS: u64 = 1_000;

fn create_nodes(roster: DeviceRoster, view_ms: u64) -> Vec<Node> {
    let keys: [_; 7] = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let public_keys = keys.each_ref().map(SigningKey::public_key);
    let genesis = Arc::new(SnapshotImage::new(BatchId::default(), vec![0]));
    let cluster = Arc::new(Cluster {
        id: ClusterId([0; 16]),
        epoch: 0,
        configuration_number: 0,
        roster,
        genesis: genesis.checkpoint,
        verifier: Arc::new(Ed25519Verifier::new(&public_keys).expect("the keys are valid")),
    });
    let settings = Settings {
        view_interval_us: view_ms * 1_000,
        min_timeout_ms: 300,
        ..Settings::default()
    };
    let create_node = |(replica, key): (ReplicaId, SigningKey)| {
        let identity = Identity {
            cluster: cluster.clone(),
            replica,
            signer: Arc::new(key),
        };
        let start = StartState {
            snapshot: Some(genesis.clone()),
            records: Vec::new(),
            restart_nonce: replica.index() as u64,
            wall_clock_ms: 0,
        };
        Node::new(identity, settings, start, 0)
    };
    ReplicaId::all().zip(keys).map(create_node).collect()
}

/// Creates the inputs of one millisecond, from devices that are scattered over the roster.
fn create_inputs(roster: &DeviceRoster, time_ms: u64) -> Vec<Input> {
    let device_count = u64::from(roster.device_count());
    let input_count = device_count / PERIOD_MS;
    let create_input = |serial: u64| {
        let device = (serial * 2_654_435_761 % device_count) as u32;
        let (kind, payload) = if device < roster.sensor_count {
            (InputKind::Report, &[][..])
        } else {
            (InputKind::Request, &[1; 64][..])
        };
        let sequence = (serial / device_count + 1) as u32;
        let header = InputHeader {
            device: DeviceId(device),
            kind,
            session: 1,
            sequence,
            reference_height: time_ms,
            ..InputHeader::default()
        };
        Input::new(header, payload)
    };
    (time_ms * input_count..(time_ms + 1) * input_count)
        .map(create_input)
        .collect()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    vumara_allocator::configure_allocator();
    let mut arguments = std::env::args().skip(1);
    let load_factor: u32 = arguments.next().map_or(Ok(50), |text| text.parse())?;
    let view_ms: u64 = arguments.next().map_or(Ok(10), |text| text.parse())?;
    let roster = DeviceRoster {
        sensor_count: 60_000 * load_factor,
        train_count: 4_000 * load_factor,
        dispatcher_count: 0,
        ..DeviceRoster::EMPTY
    };
    let mut nodes = create_nodes(roster, view_ms);
    let mut queues: [VecDeque<(ReplicaId, Vec<u8>)>; 7] = Default::default();
    let (mut input_count, mut batch_count) = (0u64, 0u64);
    let (mut total, mut slowest_sum) = (Duration::ZERO, Duration::ZERO);
    for time_ms in 0..START_UP_MS + PERIOD_MS {
        let now = time_ms * 1_000;
        if time_ms < START_UP_MS {
            (batch_count, total, slowest_sum) = (0, Duration::ZERO, Duration::ZERO);
        } else {
            nodes
                .iter_mut()
                .for_each(|node| node.add_inputs(&create_inputs(&roster, time_ms).into()));
        }
        // Each round is one message delay, and real replicas would run it in parallel.
        loop {
            let mut slowest = Duration::ZERO;
            let received = std::mem::take(&mut queues);
            for ((replica, node), messages) in ReplicaId::all().zip(&mut nodes).zip(received) {
                let start = Instant::now();
                for (sender, bytes) in messages {
                    node.handle_message(now, sender, borsh::from_slice::<Message>(&bytes)?);
                }
                for action in node.poll(now) {
                    match action {
                        Action::Send {
                            recipients,
                            message,
                        } => {
                            let bytes = borsh::to_vec(&message)?;
                            (recipients.iter()).for_each(|peer| {
                                queues[peer.index()].push_back((replica, bytes.clone()))
                            });
                        }
                        Action::Execution(ExecutionCommand::Restore(image)) => {
                            node.handle_execution_event(
                                now,
                                ExecutionEvent::Restored(image.checkpoint.batch),
                            );
                        }
                        Action::Execution(ExecutionCommand::Execute { batch, .. }) => {
                            input_count += u64::from(batch.inputs().input_count);
                            batch_count += 1;
                            node.handle_execution_event(
                                now,
                                ExecutionEvent::Executed {
                                    batch: batch.id(),
                                    result: None,
                                },
                            );
                        }
                        _ => {}
                    }
                }
                total += start.elapsed();
                slowest = slowest.max(start.elapsed());
            }
            slowest_sum += slowest;
            if queues.iter().all(VecDeque::is_empty) {
                break;
            }
        }
    }
    println!("inputs per batch: {}", input_count / batch_count);
    for (name, duration) in [("per replica", total), ("critical path", slowest_sum * 7)] {
        let nanoseconds = duration.as_nanos() as u64;
        println!(
            "{name}: {} ns per input, {} us per batch",
            nanoseconds / input_count,
            nanoseconds / batch_count / 1_000
        );
    }
    Ok(())
}
