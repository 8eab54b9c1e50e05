//! Signed answers to trains and dispatchers, and the certificate that 3 of them form.

use crate::{
    CertificateError, Cluster, DeviceId, Digest, HashDomain, HashList, MATCH_QUORUM, ReplicaId,
    Signature, SignatureDomain, SignedMessage,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;

/// The longest Merkle path that a client accepts.
pub const MAX_MERKLE_PATH_LENGTH: usize = 32;
/// The length of an answer's encoding without its decision.
const FIXED_ANSWER_BYTES: usize = 61;
/// The messages that are hashed together, which then stay in the first-level cache.
const HASHED_CHUNK_LENGTH: usize = 128;

/// What the session layer did with an input.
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
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Outcome {
    /// The report, request or command was executed.
    Executed = 0,
    /// The open succeeded, and `session` is the new session.
    SessionOpened = 1,
    /// The open named another session than the current one, which is in `session`.
    SessionMismatch = 2,
    /// The open used keys of a revoked generation.
    KeysRevoked = 3,
    /// The open stated no layout, or one that is not the cluster's.
    LayoutMismatch = 4,
}

/// The contents that 3 replicas must sign identically.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Answer {
    /// The device that sent the input.
    pub device: DeviceId,
    /// [`crate::Input::compute_digest`] of the input.
    pub input_digest: Digest,
    /// What the session layer did with the input.
    pub outcome: Outcome,
    /// The device's session after the input.
    pub session: u32,
    /// The height of the batch that executed the input.
    pub height: u64,
    /// The wall-clock label of that batch.
    pub batch_time_ms: u64,
    /// The encoded reply of the movement-authority logic. Empty where there is none.
    #[serde(with = "hex")]
    pub decision: Vec<u8>,
}

impl Answer {
    /// The Merkle leaf: the digest of the answer's encoding.
    pub fn compute_leaf(&self) -> Digest {
        let mut bytes = Vec::with_capacity(FIXED_ANSWER_BYTES + self.decision.len());
        self.append_encoding(&mut bytes);
        HashDomain::ANSWER.hash_bytes(&bytes)
    }

    /// Returns [`Self::compute_leaf`] of each of `answers`, several times faster.
    pub fn compute_leaves(answers: &[impl Borrow<Self>]) -> Vec<Digest> {
        let mut leaves = Vec::with_capacity(answers.len());
        Self::append_leaves(answers, &mut HashList::default(), &mut leaves);
        leaves
    }

    /// Appends [`Self::compute_leaves`] to `leaves`. `list` is an empty buffer.
    pub fn append_leaves(
        answers: &[impl Borrow<Self>],
        list: &mut HashList,
        leaves: &mut Vec<Digest>,
    ) {
        for chunk in answers.chunks(HASHED_CHUNK_LENGTH) {
            for answer in chunk {
                list.push_message(|bytes| answer.borrow().append_encoding(bytes));
            }
            list.drain_digests(&HashDomain::ANSWER, leaves);
        }
    }

    #[inline]
    fn append_encoding(&self, bytes: &mut Vec<u8>) {
        borsh::to_writer(bytes, self).expect("writing to a Vec cannot fail");
    }
}

/// Two nodes are hashed in ascending order, so that a path needs no directions.
#[inline]
fn sort_nodes(first: &Digest, second: &Digest) -> [[u8; 32]; 2] {
    [first.min(second).0, first.max(second).0]
}

pub(crate) fn combine_nodes(first: &Digest, second: &Digest) -> Digest {
    HashDomain::MERKLE_NODE.hash_bytes(sort_nodes(first, second).as_flattened())
}

/// A Merkle tree over answers. A node without a sibling moves up unchanged.
#[derive(Clone, Debug)]
pub struct AnswerTree {
    /// From the leaves up to the level that holds only the root.
    levels: Vec<Vec<Digest>>,
}

impl AnswerTree {
    /// Returns `None` if there are no `leaves`.
    pub fn new(leaves: Vec<Digest>) -> Option<Self> {
        leaves.first()?;
        let (mut levels, mut list) = (vec![leaves], HashList::default());
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, remainder) = level.as_chunks();
            let mut parents = Vec::with_capacity(pairs.len() + 1);
            for chunk in pairs.chunks(HASHED_CHUNK_LENGTH) {
                for [first, second] in chunk {
                    let pair = sort_nodes(first, second);
                    list.push_message(|bytes| bytes.extend_from_slice(pair.as_flattened()));
                }
                list.drain_digests(&HashDomain::MERKLE_NODE, &mut parents);
            }
            parents.extend(remainder);
            levels.push(parents);
        }
        Some(Self { levels })
    }

    /// The digest that a replica signs in [`SignatureDomain::AnswerRoot`].
    pub fn root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    /// Iterates over the siblings of the leaf at `leaf_index`, from the leaf upwards.
    pub fn iter_path(&self, leaf_index: usize) -> impl Iterator<Item = &Digest> + Clone {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(move |(depth, level)| level.get((leaf_index >> depth) ^ 1))
    }

    /// Returns the siblings that the leaves at the strictly ascending `leaf_indexes` do not
    /// determine: from the leaves upwards, and in ascending order within a level.
    pub(crate) fn list_multi_proof(&self, leaf_indexes: &[usize]) -> Vec<&Digest> {
        let (mut indexes, mut siblings) = (leaf_indexes.to_vec(), Vec::new());
        for level in &self.levels {
            for children in indexes.chunk_by(|left, right| left / 2 == right / 2) {
                if let [index] = children {
                    siblings.extend(level.get(index ^ 1));
                }
            }
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
        siblings
    }
}

/// One replica's signature on an answer.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AnswerProof {
    /// The signer.
    pub replica: ReplicaId,
    /// The signature on the root that `path` leads to.
    pub signature: Signature,
    /// The siblings from the answer's leaf up to the root.
    pub path: Vec<Digest>,
}

impl AnswerProof {
    /// Returns the root that the signature must cover for `leaf` to be signed.
    pub fn compute_root(&self, leaf: Digest) -> Digest {
        self.path
            .iter()
            .fold(leaf, |node, sibling| combine_nodes(&node, sibling))
    }
}

/// Computes roots like [`AnswerProof::compute_root`], and remembers the last hash at each depth.
///
/// Replicas answer in leaf order, so consecutive paths of one tree share all but about 2 hashes.
#[derive(Default)]
pub struct RootCache {
    /// Two nodes and their parent, from the root down.
    levels: [Option<([Digest; 2], Digest)>; MAX_MERKLE_PATH_LENGTH],
}

impl RootCache {
    /// Returns the root that the signature of `proof` must cover for `leaf` to be signed.
    pub fn compute_root(&mut self, proof: &AnswerProof, leaf: Digest) -> Digest {
        let siblings = (0..proof.path.len()).rev().zip(&proof.path);
        siblings.fold(leaf, |node, (depth, &sibling)| {
            let pair = [node, sibling];
            match &mut self.levels[depth % MAX_MERKLE_PATH_LENGTH] {
                Some((cached, parent)) if *cached == pair || *cached == [sibling, node] => *parent,
                level => level.insert((pair, combine_nodes(&node, &sibling))).1,
            }
        })
    }
}

/// An answer with the signatures of 3 replicas. Anyone can verify it from the public keys.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AnswerCertificate {
    /// The signed contents.
    pub answer: Answer,
    /// One proof per signer.
    pub proofs: Vec<AnswerProof>,
}

impl AnswerCertificate {
    /// Checks that at least 3 distinct replicas of `cluster` signed the answer.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), CertificateError> {
        let leaf = self.answer.compute_leaf();
        let messages: Vec<_> = (self.proofs.iter())
            .map(|proof| {
                cluster.encode_message(SignatureDomain::AnswerRoot, &proof.compute_root(leaf))
            })
            .collect();
        let items: Vec<_> = (self.proofs.iter().zip(&messages))
            .map(|(proof, message)| SignedMessage {
                signer: proof.replica,
                message,
                signature: &proof.signature,
            })
            .collect();
        // An answer names no tick, so the newest keys count.
        cluster.verify_quorum(u64::MAX, &items, MATCH_QUORUM)
    }
}
