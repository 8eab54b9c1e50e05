//! Checkpoints: signed digests of the replicated state after a batch.

use crate::{
    BatchId, Cluster, Digest, HashDomain, Identity, ReplicaId, Signature, SignatureDomain,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The length of every snapshot chunk but the last.
pub const CHUNK_BYTES: usize = 64 * 1024;

/// Names the snapshot of the state after `batch`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// The last executed batch.
    pub batch: BatchId,
    /// The snapshot's length.
    pub byte_count: u64,
    /// [`Checkpoint::compute_root`] of the snapshot's chunk digests.
    pub root: Digest,
}

impl Checkpoint {
    /// The digest of the concatenated `chunk_digests`.
    pub fn compute_root(chunk_digests: &[Digest]) -> Digest {
        let bytes: Vec<u8> = chunk_digests.iter().flat_map(|digest| digest.0).collect();
        HashDomain::SNAPSHOT_ROOT.hash_bytes(&bytes)
    }
}

/// One replica's statement that it has synced the snapshot that `checkpoint` names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CheckpointVote {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// The claimed signer.
    pub signer: ReplicaId,
    /// The signature in [`SignatureDomain::Checkpoint`].
    pub signature: Signature,
}

impl CheckpointVote {
    /// Signs `checkpoint` as `identity`.
    pub fn sign(identity: &Identity, checkpoint: Checkpoint) -> Self {
        Self {
            checkpoint,
            signer: identity.replica,
            signature: identity.sign_payload(SignatureDomain::Checkpoint, &checkpoint),
        }
    }

    /// Returns whether the signature is the signer's.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        cluster.verify_signature(
            SignatureDomain::Checkpoint,
            self.checkpoint.batch.view,
            &self.checkpoint,
            self.signer,
            &self.signature,
        )
    }
}

/// A snapshot in memory, with the digests that let a peer verify it chunk by chunk.
#[derive(Clone, PartialEq, Eq)]
pub struct SnapshotImage {
    /// Names `bytes`.
    pub checkpoint: Checkpoint,
    /// The digest of each [`CHUNK_BYTES`] of `bytes`.
    pub chunk_digests: Vec<Digest>,
    /// The canonical encoding of the replicated state.
    pub bytes: Vec<u8>,
}

impl SnapshotImage {
    /// Hashes `bytes`, the state after `batch`.
    pub fn new(batch: BatchId, bytes: Vec<u8>) -> Self {
        let chunk_digests: Vec<_> = (bytes.chunks(CHUNK_BYTES))
            .map(|chunk| HashDomain::SNAPSHOT_CHUNK.hash_bytes(chunk))
            .collect();
        Self {
            checkpoint: Checkpoint {
                batch,
                byte_count: bytes.len() as u64,
                root: Checkpoint::compute_root(&chunk_digests),
            },
            chunk_digests,
            bytes,
        }
    }
}

impl std::fmt::Debug for SnapshotImage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.checkpoint.fmt(formatter)
    }
}
