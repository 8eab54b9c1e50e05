//! Verifies each signed Merkle root once for all devices of a client.

use std::collections::HashSet;
use std::sync::Arc;

use smallvec::SmallVec;
use vumara_protocol::{
    Cluster, Digest, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask, RootCache, Signature,
    SignatureDomain, SignedMessage,
};

use crate::Micros;

/// The cache holds between one and two times this many of the newest valid signatures.
const CACHE_GENERATION_LENGTH: usize = 512;
/// Per replica, one check of a root that 2 other replicas do not share is admitted per interval.
/// Without the limit, a replica that signed each answer separately would cost a check per answer.
const UNSHARED_ROOT_INTERVAL_US: Micros = 2_000;
const UNSHARED_ROOT_BURST: u64 = 500;

/// Includes the signature, so that a cached root never vouches for other signature bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SignedRoot {
    pub(super) replica: ReplicaId,
    pub(super) root: Digest,
    pub(super) signature: Signature,
}

pub(crate) struct SignatureChecker {
    cluster: Arc<Cluster>,
    /// The current generation of the cache, and the previous one.
    valid: [HashSet<SignedRoot>; 2],
    /// Per replica, the last signature that was verified. Most answers repeat it.
    newest_valid: [Option<SignedRoot>; REPLICA_COUNT],
    pub(super) roots: RootCache,
    /// Per replica, the time up to which its budget for unshared roots has been spent.
    spent_until_us: [Micros; REPLICA_COUNT],
    /// The replicas that sent an invalid signature since the client last cleared this.
    pub(crate) invalid_signers: ReplicaMask,
}

impl SignatureChecker {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            valid: Default::default(),
            newest_valid: [None; REPLICA_COUNT],
            roots: RootCache::default(),
            spent_until_us: [0; REPLICA_COUNT],
            invalid_signers: ReplicaMask::default(),
        }
    }

    fn is_cached(&self, item: &SignedRoot) -> bool {
        self.newest_valid[item.replica.index()].as_ref() == Some(item)
            || (self.valid.iter()).any(|generation| generation.contains(item))
    }

    /// Returns whether `item` is cached or within its signer's budget, which it then charges.
    pub(super) fn admit_root(&mut self, now: Micros, item: &SignedRoot) -> bool {
        if self.is_cached(item) {
            return true;
        }
        let spent_until_us = &mut self.spent_until_us[item.replica.index()];
        let is_admitted = *spent_until_us < now + UNSHARED_ROOT_BURST * UNSHARED_ROOT_INTERVAL_US;
        if is_admitted {
            *spent_until_us = now.max(*spent_until_us) + UNSHARED_ROOT_INTERVAL_US;
        }
        is_admitted
    }

    /// Verifies the `items` that are not cached, and returns the signers of the invalid ones.
    pub(super) fn find_invalid_signers(&mut self, items: &[SignedRoot]) -> ReplicaMask {
        let uncached: SmallVec<[_; MATCH_QUORUM]> = (items.iter())
            .filter(|item| !self.is_cached(item))
            .map(|item| {
                (
                    item,
                    self.cluster
                        .encode_message(SignatureDomain::AnswerRoot, &item.root),
                )
            })
            .collect();
        let messages: SmallVec<[_; MATCH_QUORUM]> = (uncached.iter())
            .map(|(item, message)| SignedMessage {
                signer: item.replica,
                message,
                signature: &item.signature,
            })
            .collect();
        let verifier = &self.cluster.verifier;
        let mut invalid = ReplicaMask::default();
        if !messages.is_empty() && !verifier.verify_signatures(&messages) {
            invalid = (messages.iter())
                .filter(|&&message| messages.len() == 1 || !verifier.verify_signatures(&[message]))
                .map(|message| message.signer)
                .collect();
        }
        for (item, _) in uncached
            .iter()
            .filter(|(item, _)| !invalid.contains(item.replica))
        {
            if self.valid[0].len() == CACHE_GENERATION_LENGTH {
                self.valid.swap(0, 1);
                self.valid[0].clear();
            }
            self.valid[0].insert(**item);
            self.newest_valid[item.replica.index()] = Some(**item);
        }
        self.invalid_signers = self.invalid_signers.union(invalid);
        invalid
    }
}
