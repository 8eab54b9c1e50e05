//! Domain-separated BLAKE3 digests.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A BLAKE3 digest. Hexadecimal in text formats.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

/// The key of a keyed BLAKE3 hash: an ASCII label padded with zero bytes to 32.
#[derive(Clone, Copy, Debug)]
pub struct HashDomain([u8; 32]);

impl HashDomain {
    /// An input's canonical encoding.
    pub const INPUT: Self = Self::new("vumara input");
    /// An answer's encoding, which is a Merkle leaf.
    pub const ANSWER: Self = Self::new("vumara answer");
    /// Two Merkle nodes in ascending byte order.
    pub const MERKLE_NODE: Self = Self::new("vumara merkle node");
    /// The inputs of an input set.
    pub const INPUT_SET: Self = Self::new("vumara input set");
    /// The compact encoding of a batch's inputs.
    pub const BATCH_INPUTS: Self = Self::new("vumara batch inputs");
    /// A batch's header and the digest of its inputs.
    pub const BATCH: Self = Self::new("vumara batch");
    /// One chunk of a snapshot.
    pub const SNAPSHOT_CHUNK: Self = Self::new("vumara snapshot chunk");
    /// The concatenated chunk digests of a snapshot.
    pub const SNAPSHOT_ROOT: Self = Self::new("vumara snapshot root");

    /// Creates a domain from a `label` of at most 32 bytes.
    pub const fn new(label: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(label.len())
            .0
            .copy_from_slice(label.as_bytes());
        Self(key)
    }

    pub(crate) fn key(&self) -> &[u8; 32] {
        &self.0
    }

    /// Hashes `bytes` in this domain.
    #[inline]
    pub fn hash_bytes(&self, bytes: &[u8]) -> Digest {
        blake3::keyed_hash(&self.0, bytes).into()
    }

    /// Creates an incremental hasher for this domain.
    pub fn create_hasher(&self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.0)
    }
}
