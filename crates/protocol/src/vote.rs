//! Votes on batches, and the certificates that prove a batch final.

use crate::{
    AGREEMENT_QUORUM, BatchId, CertificateError, Cluster, Identity, ReplicaId, Signature,
    SignatureDomain,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// What a vote says.
#[derive(
    Clone,
    Copy,
    Debug,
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
#[serde(rename_all = "snake_case")]
pub enum Statement {
    /// Only in stored data of version 1: the batch may have become final.
    Notarize(BatchId),
    /// The batch is final, and the signer's disk holds what leads to it.
    Finalize(BatchId),
    /// Only in stored data of version 1: this view has no batch.
    Nullify(u64),
}

impl Statement {
    /// The tick that the statement is about.
    pub const fn tick(&self) -> u64 {
        match self {
            Self::Notarize(batch) | Self::Finalize(batch) => batch.tick,
            Self::Nullify(tick) => *tick,
        }
    }
}

/// One replica's signed statement.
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
pub struct Vote {
    /// The signed statement.
    pub statement: Statement,
    /// The claimed signer.
    pub signer: ReplicaId,
    /// The signature in [`SignatureDomain::Vote`].
    pub signature: Signature,
}

impl Vote {
    /// Signs `statement` as `identity`.
    pub fn sign(identity: &Identity, statement: Statement) -> Self {
        Self {
            statement,
            signer: identity.replica,
            signature: identity.sign_payload(SignatureDomain::Vote, &statement),
        }
    }

    /// Returns whether the signature is the signer's.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        cluster.verify_signature(
            SignatureDomain::Vote,
            self.statement.tick(),
            &self.statement,
            self.signer,
            &self.signature,
        )
    }
}

/// Five votes for one statement.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Certificate {
    /// The statement that all signers signed.
    pub statement: Statement,
    /// The signers and their signatures.
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl Certificate {
    /// Checks that at least 5 distinct replicas of `cluster` signed the statement.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), CertificateError> {
        self.verify_at_tick(cluster, self.statement.tick())
    }

    /// Like [`Self::verify`], under the keys of `tick`.
    pub fn verify_at_tick(&self, cluster: &Cluster, tick: u64) -> Result<(), CertificateError> {
        cluster.verify_certificate(
            SignatureDomain::Vote,
            tick,
            &self.statement,
            &self.signatures,
            AGREEMENT_QUORUM,
        )
    }

    /// Iterates over the votes that the certificate consists of.
    pub fn iter_votes(&self) -> impl Iterator<Item = Vote> {
        self.signatures.iter().map(|&(signer, signature)| Vote {
            statement: self.statement,
            signer,
            signature,
        })
    }
}
