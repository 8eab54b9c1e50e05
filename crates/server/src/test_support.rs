//! Signing identities for unit tests.

use std::sync::Arc;

use vumara_protocol::{
    BatchId, Cluster, ClusterId, DeviceRoster, Ed25519Verifier, Identity, ReplicaId, SigningKey,
    SnapshotImage,
};

/// Returns the replicas of a cluster whose identifier is filled with `seed`.
pub(crate) fn create_identities(seed: u8) -> Vec<Identity> {
    let keys: [_; 7] = std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
    let public_keys = keys.each_ref().map(SigningKey::public_key);
    let cluster = Arc::new(Cluster {
        id: ClusterId([seed; 16]),
        epoch: 0,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: DeviceRoster::EMPTY,
        genesis: SnapshotImage::new(BatchId::default(), vec![0]).checkpoint,
        verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
    });
    (ReplicaId::all().zip(keys))
        .map(|(replica, key)| Identity {
            cluster: cluster.clone(),
            replica,
            signer: Arc::new(key),
        })
        .collect()
}
