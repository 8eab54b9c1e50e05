//! Measures what an input costs ordering: 7 nodes on one thread, in virtual time and without I/O.
//!
//! Usage: `cargo run --release -p vumara-consensus --example ordering_cost -- [LOAD_FACTOR]`

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vumara_consensus::message::Message;
use vumara_consensus::{
    Action, ExecutionCommand, ExecutionEvent, Micros, Node, Settings, StartState,
};
use vumara_protocol::{
    BatchId, Cluster, ClusterId, DeviceId, DeviceRoster, Ed25519Verifier, Identity, InputHeader,
    InputKind, InputList, InputRef, REPLICA_COUNT, ReplicaId, SigningKey, SnapshotImage,
};

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

const STEP_US: Micros = 2_000;
/// The cluster starts, and its pace adapts to the load.
const WARM_UP_US: Micros = 3_000_000;
/// It ends before the first checkpoint, which would need a snapshot.
const END_US: Micros = 7_000_000;
/// Per step at 1x. Releases and handovers double the periodic requests.
const REPORT_COUNT: u64 = 60;
const REQUEST_COUNT: u64 = 8;
/// A prime, so that consecutive inputs come from distant devices.
const DEVICE_STRIDE: u64 = 1_299_709;

fn start_nodes(roster: DeviceRoster) -> Vec<Node> {
    let keys: [_; REPLICA_COUNT] =
        std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let verifier = Ed25519Verifier::new(&keys.each_ref().map(SigningKey::public_key));
    let genesis = Arc::new(SnapshotImage::new(BatchId::default(), Vec::new()));
    let cluster = Arc::new(Cluster {
        id: ClusterId([1; 16]),
        epoch: 0,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster,
        genesis: genesis.checkpoint,
        verifier: Arc::new(verifier.expect("the keys are valid")),
    });
    let start_node = |(replica, key): (ReplicaId, SigningKey)| {
        let identity = Identity {
            cluster: cluster.clone(),
            replica,
            signer: Arc::new(key),
        };
        let start = StartState {
            snapshot: Some(genesis.clone()),
            older_snapshots: Vec::new(),
            records: Vec::new(),
            has_version_1_genesis: false,
            upgrade: Default::default(),
            restart_nonce: 1 + replica.index() as u64,
            wall_clock_ms: 0,
        };
        Node::new(identity, Settings::default(), start, 0)
    };
    ReplicaId::all().zip(keys).map(start_node).collect()
}

fn create_inputs(roster: &DeviceRoster, load_factor: u64, step: u64) -> InputList {
    let mut inputs = InputList::default();
    for (kind, first_device, device_count, input_count) in [
        (InputKind::Report, 0, roster.sensor_count, REPORT_COUNT),
        (
            InputKind::Request,
            roster.sensor_count,
            roster.train_count,
            REQUEST_COUNT,
        ),
    ] {
        let input_count = input_count * load_factor;
        for number in step * input_count..(step + 1) * input_count {
            let device = first_device + (number * DEVICE_STRIDE % u64::from(device_count)) as u32;
            let header = InputHeader {
                device: DeviceId(device),
                kind,
                session: 1,
                sequence: 1 + (number / u64::from(device_count)) as u32,
                reference_height: step / 8 + number % 29,
                ..InputHeader::default()
            };
            let length = 12 + device % 9;
            let path = (0..length).flat_map(|it| (device + it + it / 5 * 90).to_le_bytes());
            let payload = [1].into_iter().chain(length.to_le_bytes()).chain(path);
            let payload = &Vec::from_iter(payload.take(kind.max_payload_bytes()));
            inputs.push(InputRef { header, payload });
        }
    }
    inputs
}

/// Performs the actions of `node` at once, and returns the number of inputs in its new batches.
fn poll_node(
    node: &mut Node,
    now: Micros,
    mut send_message: impl FnMut(ReplicaId, Message),
) -> u64 {
    let mut input_count = 0;
    for action in node.poll(now) {
        match action {
            Action::Send {
                recipients,
                message,
            } => (recipients.iter()).for_each(|peer| send_message(peer, message.clone())),
            Action::Persist(sequence) => node.handle_persisted(sequence),
            Action::Execution(ExecutionCommand::Restore(image)) => {
                node.handle_execution_event(now, ExecutionEvent::Restored(image.checkpoint.batch))
            }
            Action::Execution(ExecutionCommand::Execute { batch, .. }) => {
                input_count += u64::from(batch.inputs().input_count);
                let (batch, result) = (batch.id(), None);
                node.handle_execution_event(now, ExecutionEvent::Executed { batch, result });
            }
            _ => {}
        }
    }
    input_count
}

fn main() {
    vumara_allocator::configure_allocator();
    let argument = std::env::args().nth(1);
    let load_factor: u32 = argument.map_or(16, |it| it.parse().expect("LOAD_FACTOR is an integer"));
    let roster = DeviceRoster {
        sensor_count: 60_000 * load_factor,
        train_count: 4_000 * load_factor,
        ..DeviceRoster::EMPTY
    };
    let mut nodes = start_nodes(roster);
    let mut inboxes = [const { VecDeque::new() }; REPLICA_COUNT];
    let (mut duration, mut offered_count, mut ordered_count) = (Duration::ZERO, 0, 0);
    for now in (0..END_US).step_by(STEP_US as usize) {
        if now == WARM_UP_US {
            (duration, offered_count, ordered_count) = (Duration::ZERO, 0, 0);
        }
        let inputs = create_inputs(&roster, load_factor.into(), now / STEP_US);
        offered_count += (REPLICA_COUNT * inputs.len()) as u64;
        let start = Instant::now();
        for (own, node) in ReplicaId::all().zip(&mut nodes) {
            for (sender, message) in inboxes[own.index()].drain(..) {
                node.handle_message(now, sender, message);
            }
            node.add_inputs(&inputs);
            ordered_count += poll_node(node, now, |peer, message| {
                inboxes[peer.index()].push_back((own, message))
            });
        }
        duration += start.elapsed();
    }
    println!(
        "ns_per_input={} ordered_percent={}",
        duration.as_nanos() / u128::from(ordered_count.max(1)),
        100 * ordered_count / offered_count
    );
}
