//! What the owners of input sets state besides inputs, as a batch records it.

use crate::{Answer, AnswerCertificate, REPLICA_COUNT, ReplicaMask, Signature};
use borsh::{BorshDeserialize, BorshSerialize};

/// Readings of the owners' elapsed-time clocks, from which execution bounds the age of a command.
///
/// Such a clock counts milliseconds, also while its machine is suspended, and wraps around. Each
/// process starts it at a random value, so a restart reads as a very long time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OwnerClocks {
    /// By owner, the reading in its last included set of this period.
    pub readings_ms: [Option<u64>; REPLICA_COUNT],
    /// The owners that listed a command in this period while 3 stated a stall. The other readings
    /// may precede that stall, so each of these counts by itself.
    pub stalled_listers: ReplicaMask,
}

/// One replica's signature of the link that it has applied.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkSignature {
    /// The answer that states the link.
    pub answer: Answer,
    /// Covers the answer's leaf, as the root of a tree without other leaves.
    pub signature: Signature,
}

/// The fields that a batch has from version 4 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OwnerStatements {
    /// Present if the batch has a command, ends a period, or has a set that states a stall.
    pub clocks: Option<Box<OwnerClocks>>,
    /// The [`LinkSignature`]s of at least 3 sets of this tick, for one answer. They are unverified.
    pub link_signatures: Option<Box<AnswerCertificate>>,
}
