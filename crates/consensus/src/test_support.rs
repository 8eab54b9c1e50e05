//! The identities and inputs of a small cluster, for unit tests.

use std::sync::Arc;
use vumara_protocol::{
    BatchId, Checkpoint, Cluster, ClusterId, DeviceId, DeviceRoster, Digest, Ed25519Verifier,
    Identity, Input, InputHeader, InputKind, ReplicaId, SigningKey,
};

pub(crate) fn create_identities() -> Vec<Identity> {
    let keys: [_; 7] = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let cluster = Arc::new(Cluster {
        id: ClusterId([1; 16]),
        epoch: 0,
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
