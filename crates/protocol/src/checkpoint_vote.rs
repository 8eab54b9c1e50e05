//! A replica's signature on a checkpoint.

use crate::{Checkpoint, Cluster, Identity, ReplicaId, Signature, SignatureDomain};
use borsh::{BorshDeserialize, BorshSerialize};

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
            self.checkpoint.batch.tick,
            &self.checkpoint,
            self.signer,
            &self.signature,
        )
    }
}
