//! Seven nodes on a virtual clock with steady delays, so that a wait shows only the attack's cost.
//! Execution takes no time, and a wait ends when 3 correct replicas have executed the input.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vumara_adversary::FaultSwitch;
use vumara_adversary::peer::{Adversary, PeerFault, Transmission};
use vumara_consensus::message::Message;
use vumara_consensus::{
    Action, ExecutionCommand, ExecutionEvent, Micros, Node, Settings, StartState,
};
use vumara_protocol::{
    Batch, BatchId, Cluster, ClusterId, DeviceId, DeviceRoster, HashDomain, Identity, Input,
    InputHeader, InputKind, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature,
    SignedMessage, Signer, SnapshotImage, Verifier,
};

const INPUT_INTERVAL_US: Micros = 1_000;
const INPUT_START_US: Micros = 700_000;
const FAULT_START_US: Micros = 1_200_000;
const FAULT_END_US: Micros = 4_200_000;
const DRAIN_US: Micros = 1_000_000;
const SYNC_US: Micros = 400;
/// Includes the receiver's signature checks.
const LOCAL_DELAY_US: Micros = 150;
const JITTER_US: Micros = 100;
/// Capped links take turns in chunks of this duration, as in the harness's proxy.
const CHUNK_US: Micros = 500;
/// The length prefix of a frame, and the header and tag of a TLS record.
const FRAME_OVERHEAD_BYTES: u64 = 4 + 22;
const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 16_000,
    train_count: 0,
    dispatcher_count: 0,
    ..DeviceRoster::EMPTY
};

/// A digest in place of a signature, which would take most of a test's time.
struct DigestKey(ReplicaId);

impl Signer for DigestKey {
    fn sign_message(&self, message: &[u8]) -> Signature {
        let mut bytes = [self.0.index() as u8; 64];
        bytes[..32].copy_from_slice(&HashDomain::INPUT.hash_bytes(message).0);
        Signature(bytes)
    }
}

struct DigestVerifier;

impl Verifier for DigestVerifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        (items.iter())
            .all(|item| DigestKey(item.signer).sign_message(item.message) == *item.signature)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// Sites of 2, 2, 2 and 1 replicas, 20 ms apart, and 10 ms from the devices.
    pub has_four_sites: bool,
    /// Every 50th input reaches only replicas 2, 4 and 6. The waits then cover only those inputs.
    pub has_partial_reach: bool,
    /// Caps what each replica sends, and what it receives. Busy links share the rate chunk by chunk.
    pub replica_mbit_s: Option<u64>,
}

#[derive(Debug)]
pub struct Waits {
    pub p50_ms: f64,
    pub max_ms: f64,
}

enum Event {
    Message(ReplicaId, Message),
    Input(Input),
}

#[derive(Default)]
struct CappedLink {
    /// Each message, with its unsent bits.
    queue: VecDeque<(Message, u64)>,
    next_chunk_at: Micros,
}

struct Replica {
    node: Node,
    adversary: Adversary,
    /// By arrival time and order of sending.
    inbox: BTreeMap<(Micros, u64), Event>,
    busy_until: Micros,
    /// Per recipient, what waits for a capped link.
    links: [CappedLink; REPLICA_COUNT],
    /// When the replica's line has carried the chunks so far, in each direction.
    egress_idle_at: Micros,
    ingress_idle_at: Micros,
    /// Per recipient, the last arrival, since a link does not reorder.
    arrivals: [Micros; REPLICA_COUNT],
}

impl Replica {
    fn get_wake_time(&self) -> Micros {
        let arrival = self.inbox.keys().next().map_or(Micros::MAX, |key| key.0);
        let deadline = self
            .node
            .next_deadline()
            .min(self.adversary.next_deadline());
        arrival.min(deadline).max(self.busy_until)
    }
}

struct Simulation {
    conditions: Conditions,
    replicas: Vec<Replica>,
    random: ChaCha8Rng,
    event_count: u64,
    /// When each correct replica executed each input, by its device.
    executions: HashMap<DeviceId, Vec<Micros>>,
    faulty: ReplicaMask,
}

impl Simulation {
    fn deliver_event(&mut self, recipient: ReplicaId, time: Micros, event: Event) {
        self.event_count += 1;
        (self.replicas[recipient.index()].inbox).insert((time, self.event_count), event);
    }

    fn send_transmissions(&mut self, sender: ReplicaId, now: Micros) {
        let replica = &mut self.replicas[sender.index()];
        for (recipients, transmission) in replica.adversary.poll(now, &replica.node) {
            let Transmission::Message(message) = transmission else {
                continue;
            };
            for recipient in recipients.iter() {
                if self.conditions.replica_mbit_s.is_none() {
                    self.deliver_message(sender, recipient, now, message.clone());
                    continue;
                }
                let byte_count =
                    borsh::object_length(&message).unwrap() as u64 + FRAME_OVERHEAD_BYTES;
                let link = &mut self.replicas[sender.index()].links[recipient.index()];
                if link.queue.is_empty() {
                    link.next_chunk_at = link.next_chunk_at.max(now);
                }
                link.queue.push_back((message.clone(), 8 * byte_count));
            }
        }
    }

    fn deliver_message(
        &mut self,
        sender: ReplicaId,
        recipient: ReplicaId,
        departure: Micros,
        message: Message,
    ) {
        let is_remote =
            self.conditions.has_four_sites && sender.index() / 2 != recipient.index() / 2;
        let delay = LOCAL_DELAY_US + self.random.random_range(0..JITTER_US);
        let arrival = &mut self.replicas[sender.index()].arrivals[recipient.index()];
        *arrival = (departure + delay + 10_000 * u64::from(is_remote)).max(*arrival);
        let time = *arrival;
        self.deliver_event(recipient, time, Event::Message(sender, message));
    }

    /// Returns the time, sender and recipient of the next chunk on any capped link.
    fn find_next_chunk(&self) -> Option<(Micros, ReplicaId, ReplicaId)> {
        self.conditions.replica_mbit_s?;
        let pairs = ReplicaId::all()
            .flat_map(|sender| ReplicaId::all().map(move |recipient| (sender, recipient)));
        pairs
            .filter_map(|(sender, recipient)| {
                let link = &self.replicas[sender.index()].links[recipient.index()];
                (!link.queue.is_empty()).then_some((link.next_chunk_at, sender, recipient))
            })
            .min()
    }

    /// Queues a chunk on the lines of both replicas. Like the proxy, it reads one chunk ahead.
    fn send_chunk(&mut self, now: Micros, sender: ReplicaId, recipient: ReplicaId) {
        let bits_per_us = self.conditions.replica_mbit_s.unwrap();
        let queue = &mut self.replicas[sender.index()].links[recipient.index()].queue;
        let (mut bit_count, mut completed) = (0, Vec::new());
        while let Some((_, unsent_bits)) = queue.front_mut()
            && bit_count < CHUNK_US * bits_per_us
        {
            let taken_bits = (*unsent_bits).min(CHUNK_US * bits_per_us - bit_count);
            bit_count += taken_bits;
            *unsent_bits -= taken_bits;
            completed.extend(queue.pop_front_if(|(_, unsent_bits)| *unsent_bits == 0));
        }
        let occupy_line = |idle_at: &mut Micros| {
            *idle_at = now.max(*idle_at) + bit_count.div_ceil(bits_per_us);
            *idle_at
        };
        let departure = occupy_line(&mut self.replicas[sender.index()].egress_idle_at).max(
            occupy_line(&mut self.replicas[recipient.index()].ingress_idle_at),
        );
        self.replicas[sender.index()].links[recipient.index()].next_chunk_at =
            now.max(departure.saturating_sub(CHUNK_US));
        for (message, _) in completed {
            self.deliver_message(sender, recipient, departure, message);
        }
    }

    fn record_execution(&mut self, id: ReplicaId, now: Micros, batch: &Batch) {
        for input in batch.inputs().decode().unwrap() {
            assert_eq!(input.header.sequence, 1, "a forged input was ordered");
            if !self.faulty.contains(id) {
                (self.executions.entry(input.header.device).or_default()).push(now);
            }
        }
    }

    fn run_replica(&mut self, id: ReplicaId, mut now: Micros) {
        let Replica {
            node,
            adversary,
            inbox,
            ..
        } = &mut self.replicas[id.index()];
        while let Some(entry) = inbox.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                Event::Message(sender, message) => {
                    adversary.handle_incoming(now, node, sender, message)
                }
                Event::Input(input) => node.add_inputs(&vec![input].into()),
            }
        }
        for action in node.poll(now) {
            let Replica {
                node, adversary, ..
            } = &mut self.replicas[id.index()];
            match action {
                Action::Send {
                    recipients,
                    message,
                } => {
                    adversary.handle_outgoing(now, node, recipients, message);
                    self.send_transmissions(id, now);
                }
                Action::Sync => now += SYNC_US,
                Action::Execution(ExecutionCommand::Restore(image)) => {
                    node.handle_execution_event(
                        now,
                        ExecutionEvent::Restored(image.checkpoint.batch),
                    );
                }
                Action::Execution(ExecutionCommand::Execute { batch, .. }) => {
                    let event = ExecutionEvent::Executed {
                        batch: batch.id(),
                        result: None,
                    };
                    node.handle_execution_event(now, event);
                    self.record_execution(id, now, &batch);
                }
                _ => {}
            }
        }
        self.send_transmissions(id, now);
        self.replicas[id.index()].busy_until = now + 10;
    }

    fn run_until(&mut self, end: Micros) {
        loop {
            let wake_times = self.replicas.iter().map(Replica::get_wake_time);
            let (wake_at, id) = wake_times.zip(ReplicaId::all()).min().unwrap();
            match self.find_next_chunk() {
                Some((time, sender, recipient)) if time < wake_at.min(end) => {
                    self.send_chunk(time, sender, recipient)
                }
                _ if wake_at < end => self.run_replica(id, wake_at),
                _ => return,
            }
        }
    }
}

fn create_replicas(faults: &[(usize, PeerFault)], switch: &Arc<FaultSwitch>) -> Vec<Replica> {
    let genesis = Arc::new(SnapshotImage::new(BatchId::default(), vec![0]));
    let cluster = Arc::new(Cluster {
        id: ClusterId([0; 16]),
        epoch: 0,
        configuration_number: 0,
        roster: ROSTER,
        genesis: genesis.checkpoint,
        verifier: Arc::new(DigestVerifier),
    });
    let create_identity = |index: usize| {
        let replica = ReplicaId::new(index).unwrap();
        Identity {
            cluster: cluster.clone(),
            replica,
            signer: Arc::new(DigestKey(replica)),
        }
    };
    let create_replica = |index: usize| {
        let colluders = faults.iter().map(|fault| create_identity(fault.0));
        let mut adversary = Adversary::new(create_identity(index), colluders.collect(), 1);
        for (_, fault) in faults.iter().filter(|fault| fault.0 == index) {
            adversary.add_fault(*fault, switch.clone());
        }
        let start = StartState {
            snapshot: Some(genesis.clone()),
            records: Vec::new(),
            restart_nonce: index as u64,
            wall_clock_ms: 0,
        };
        Replica {
            node: Node::new(create_identity(index), Settings::default(), start, 0),
            adversary,
            inbox: BTreeMap::new(),
            busy_until: 0,
            links: Default::default(),
            egress_idle_at: 0,
            ingress_idle_at: 0,
            arrivals: [0; REPLICA_COUNT],
        }
    };
    (0..REPLICA_COUNT).map(create_replica).collect()
}

/// Returns the waits from the onset of `faults`, each of which has its own replica index.
pub fn measure_waits(conditions: Conditions, faults: &[(usize, PeerFault)]) -> Waits {
    let switch = Arc::<FaultSwitch>::default();
    let mut simulation = Simulation {
        conditions,
        replicas: create_replicas(faults, &switch),
        random: ChaCha8Rng::seed_from_u64(1),
        event_count: 0,
        executions: HashMap::new(),
        faulty: faults
            .iter()
            .filter_map(|fault| ReplicaId::new(fault.0))
            .collect(),
    };
    let device_delay = if conditions.has_four_sites { 5_000 } else { 50 };
    let mut measured = Vec::new();
    let times = (INPUT_START_US..FAULT_END_US).step_by(INPUT_INTERVAL_US as usize);
    for (time, index) in times.zip(0..) {
        simulation.run_until(time);
        switch.set_active(time >= FAULT_START_US);
        let header = InputHeader {
            device: DeviceId(index),
            kind: InputKind::Report,
            session: 1,
            sequence: 1,
            ..InputHeader::default()
        };
        let is_partial = conditions.has_partial_reach && index % 50 == 0;
        let reached = if is_partial {
            ReplicaMask(0b101_0100)
        } else {
            ReplicaMask::ALL
        };
        for replica in reached.iter() {
            let event = Event::Input(Input::new(header, &[]));
            simulation.deliver_event(replica, time + device_delay, event);
        }
        if switch.is_active() && is_partial == conditions.has_partial_reach {
            measured.push((header.device, time));
        }
    }
    simulation.run_until(FAULT_END_US + DRAIN_US);
    assert_eq!(switch.get_effect_count() > 0, !faults.is_empty());
    let mut waits: Vec<_> = (measured.iter())
        .map(|(device, sent_at)| {
            let times = simulation.executions.get(device);
            let answered_at = times.and_then(|times| times.get(MATCH_QUORUM - 1));
            answered_at.map_or(Micros::MAX, |time| time + device_delay - sent_at)
        })
        .collect();
    waits.sort_unstable();
    Waits {
        p50_ms: waits[waits.len() / 2] as f64 / 1e3,
        max_ms: waits[waits.len() - 1] as f64 / 1e3,
    }
}
