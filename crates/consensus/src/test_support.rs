//! The identities and inputs of a small cluster, for unit tests.

use crate::confirmation::TickReport;
use crate::message::{Heartbeat, InputSet, Message, OwnerStatement, SetVersion};
use crate::timing::FIRST_TICK;
use crate::{Action, LogRecord, Micros, Node, Settings, StartState};
use std::sync::Arc;
use vumara_protocol::{
    BatchId, Checkpoint, Cluster, ClusterId, DeviceId, DeviceRoster, Digest, Ed25519Verifier,
    Identity, Input, InputHeader, InputKind, InputRef, PackedInputs, ReplicaId, SigningKey,
};

pub(crate) fn create_identities() -> Vec<Identity> {
    let keys: [_; 7] = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let cluster = Arc::new(Cluster {
        id: ClusterId([1; 16]),
        epoch: 0,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: DeviceRoster {
            sensor_count: 100,
            train_count: 10,
            dispatcher_count: 2,
            ..DeviceRoster::EMPTY
        },
        genesis: Checkpoint {
            batch: BatchId::default(),
            byte_count: 0,
            root: Digest::default(),
        },
        verifier: Arc::new(
            Ed25519Verifier::new(&keys.each_ref().map(SigningKey::public_key)).unwrap(),
        ),
    });
    (ReplicaId::all().zip(keys))
        .map(|(replica, key)| Identity {
            cluster: cluster.clone(),
            replica,
            signer: Arc::new(key),
        })
        .collect()
}

pub(crate) fn create_input(device: u32, kind: InputKind, session: u32, sequence: u32) -> Input {
    let header = InputHeader {
        device: DeviceId(device),
        kind,
        session,
        sequence,
        ..Default::default()
    };
    Input::new(header, &[])
}

pub(crate) fn create_report(device: u32, sequence: u32) -> Input {
    create_input(device, InputKind::Report, 1, sequence)
}

pub(crate) fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

pub(crate) fn create_set_with_clock(
    owner: usize,
    inputs: &[Input],
    elapsed_clock_ms: u64,
    is_stalled: bool,
) -> InputSet {
    InputSet {
        version: SetVersion::V6(OwnerStatement {
            elapsed_clock_ms,
            is_stalled,
            ..OwnerStatement::default()
        }),
        ..create_set(owner, inputs)
    }
}

pub(crate) fn create_set(owner: usize, inputs: &[Input]) -> InputSet {
    InputSet {
        tick: 0,
        owner: get_replica(owner),
        wall_clock_ms: 0,
        aged_height: 0,
        takes_share: true,
        version: Default::default(),
        restart_nonces: Vec::new(),
        predecessor: None,
        inputs: PackedInputs::pack(inputs.iter().map(InputRef::from)),
    }
}

/// Starts replica 0 at time 0, with the restart nonce 1.
pub(crate) fn start_node(records: Vec<LogRecord>) -> Node {
    let start = StartState {
        upgrade: Default::default(),
        has_version_1_genesis: false,
        snapshot: None,
        older_snapshots: Vec::new(),
        records,
        restart_nonce: 1,
        wall_clock_ms: 0,
    };
    Node::new(
        create_identities()[0].clone(),
        Settings::default(),
        start,
        0,
    )
}

/// Returns the challenge of the heartbeats that `node` sends at `now`.
pub(crate) fn poll_challenge(node: &mut Node, now: Micros) -> u64 {
    let find_challenge = |action| match action {
        Action::Send {
            message: Message::Heartbeat(heartbeat),
            ..
        } => Some(heartbeat.challenge),
        _ => None,
    };
    node.poll(now).into_iter().find_map(find_challenge).unwrap()
}

/// Delivers an empty start answer and a heartbeat with `tick_report` from each of `peer_indices`.
pub(crate) fn deliver_reports(
    node: &mut Node,
    now: Micros,
    returned_challenge: u64,
    peer_indices: &[usize],
    tick_report: TickReport,
) {
    for peer in peer_indices
        .iter()
        .map(|index| ReplicaId::new(*index).unwrap())
    {
        let answer = Message::StartAnswer {
            nonce: 1,
            statements: Default::default(),
            aging_heights: Default::default(),
        };
        node.handle_message(now, peer, answer);
        let heartbeat = Heartbeat {
            returned_challenge,
            applied_tick: FIRST_TICK - 1,
            ..Heartbeat::default()
        };
        let heartbeat = tick_report.clone().attach_to(heartbeat);
        node.handle_message(now, peer, Message::Heartbeat(heartbeat));
    }
}
