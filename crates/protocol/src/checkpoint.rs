//! Checkpoints: signed digests of the replicated state after a batch.

use crate::{BatchId, Digest, HashDomain};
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
