//! A cluster with fixed keys.

use std::sync::Arc;
use vumara_protocol::{
    Answer, BatchId, Cluster, ClusterId, DeviceId, DeviceRoster, Digest, Ed25519Verifier, Identity,
    Outcome, ReplicaId, SigningKey, SnapshotImage,
};

pub const BATCH_ID: BatchId = BatchId {
    tick: 9,
    height: 7,
    time_ms: 1_000,
    digest: Digest([0xbb; 32]),
};

pub fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).unwrap()
}

pub fn get_signing_key(index: usize) -> SigningKey {
    SigningKey::from_seed([index as u8 + 1; 32])
}

pub fn create_cluster() -> Cluster {
    let public_keys = std::array::from_fn(|index| get_signing_key(index).public_key());
    Cluster {
        id: ClusterId([0xc1; 16]),
        epoch: 1,
        inheritance: None,
        recovery_keys: None,
        configuration_number: 0,
        roster: DeviceRoster {
            sensor_count: 4,
            train_count: 2,
            dispatcher_count: 1,
            ..DeviceRoster::EMPTY
        },
        genesis: SnapshotImage::new(BatchId::default(), Vec::new()).checkpoint,
        verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
    }
}

/// The same keys, under another identifier and in another epoch.
pub fn list_foreign_clusters() -> [Cluster; 2] {
    let mut clusters = [create_cluster(), create_cluster()];
    clusters[0].id.0[15] ^= 1;
    clusters[1].epoch += 1;
    clusters
}

pub fn create_identity(index: usize) -> Identity {
    Identity {
        cluster: Arc::new(create_cluster()),
        replica: get_replica(index),
        signer: Arc::new(get_signing_key(index)),
    }
}

pub fn create_answer(device: u32) -> Answer {
    Answer {
        device: DeviceId(device),
        input_digest: Digest([0xdd; 32]),
        outcome: Outcome::Executed,
        session: 1,
        height: 7,
        batch_time_ms: 1_000,
        decision: vec![1, 2, 3],
    }
}
