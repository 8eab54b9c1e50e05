//! The identities of a small cluster.

use std::sync::Arc;
use vumara_protocol::{
    BatchId, Checkpoint, Cluster, ClusterId, DeviceRoster, Digest, Ed25519Verifier, Identity,
    ReplicaId, SigningKey,
};

pub fn create_identities() -> Vec<Identity> {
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
