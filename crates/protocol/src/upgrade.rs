//! What replicas sign about an upgrade. `docs/upgrades.md` has the procedure.
//!
//! Different releases exchange these types, so their encodings must never change.

use crate::{
    AGREEMENT_QUORUM, CertificateError, Checkpoint, Cluster, Digest, Identity, ReplicaId,
    Signature, SignatureDomain,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The longest [`Release::version`].
const MAX_VERSION_BYTES: usize = 64;

/// A program that a cluster can upgrade to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Release {
    /// The unkeyed BLAKE3 digest of its file.
    pub program_digest: Digest,
    /// The version that it reports.
    pub version: String,
    /// The format in which it gets the replicated state.
    pub state_version: u8,
}

impl Release {
    /// Returns whether `version` is short and printable.
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_VERSION_BYTES).contains(&self.version.len())
            && self.version.bytes().all(|byte| byte.is_ascii_graphic())
    }
}

/// States that a replica has `release`, and that it started on a copy of the replica's state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrialStatement {
    /// The configuration of that state.
    pub configuration_number: u32,
    /// The program.
    pub release: Release,
}

impl TrialStatement {
    /// Signs the statement as `identity`.
    pub fn sign(&self, identity: &Identity) -> Signature {
        identity.sign_payload(SignatureDomain::Trial, self)
    }

    /// Checks that `quorum` distinct replicas signed it with their newest keys in `cluster`.
    pub fn verify(
        &self,
        cluster: &Cluster,
        signatures: &[(ReplicaId, Signature)],
        quorum: usize,
    ) -> Result<(), CertificateError> {
        cluster.verify_certificate(SignatureDomain::Trial, u64::MAX, self, signatures, quorum)
    }
}

/// An upgrade that two dispatchers have confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduledUpgrade {
    /// The configuration number of its change.
    pub number: u32,
    /// The last tick of the outgoing release. It ends a period, and so has a batch.
    pub last_tick: u64,
    /// The incoming release.
    pub release: Release,
}

/// States that a replica has synced the outgoing release's last state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeStatement {
    /// See [`ScheduledUpgrade::number`].
    pub number: u32,
    /// That state, in the outgoing release's format.
    pub checkpoint: Checkpoint,
    /// The incoming release.
    pub release: Release,
}

impl UpgradeStatement {
    /// Returns the outgoing release's last tick.
    pub fn get_last_tick(&self) -> u64 {
        self.checkpoint.batch.tick
    }

    /// Returns whether the statement is about `upgrade`.
    pub fn matches_upgrade(&self, upgrade: &ScheduledUpgrade) -> bool {
        (self.number, self.get_last_tick(), &self.release)
            == (upgrade.number, upgrade.last_tick, &upgrade.release)
    }
}

/// One replica's signature of an [`UpgradeStatement`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeVote {
    /// The signed statement.
    pub statement: UpgradeStatement,
    /// The claimed signer.
    pub signer: ReplicaId,
    /// The signature in [`SignatureDomain::Upgrade`].
    pub signature: Signature,
}

impl UpgradeVote {
    /// Signs `statement` as `identity`.
    pub fn sign(identity: &Identity, statement: UpgradeStatement) -> Self {
        Self {
            signer: identity.replica,
            signature: identity.sign_payload(SignatureDomain::Upgrade, &statement),
            statement,
        }
    }

    /// Returns whether the signature is the signer's.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        cluster.verify_signature(
            SignatureDomain::Upgrade,
            self.statement.get_last_tick(),
            &self.statement,
            self.signer,
            &self.signature,
        )
    }
}

/// Proves that the outgoing release has ended, and that 3 correct replicas have its last state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeCertificate {
    /// The signed statement.
    pub statement: UpgradeStatement,
    /// Those of at least 5 replicas.
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl UpgradeCertificate {
    /// Checks that at least 5 distinct replicas of `cluster` signed the statement.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), CertificateError> {
        cluster.verify_certificate(
            SignatureDomain::Upgrade,
            self.statement.get_last_tick(),
            &self.statement,
            &self.signatures,
            AGREEMENT_QUORUM,
        )
    }
}

/// What a replica serves on its device port. The receiver verifies it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeReport {
    /// That of the epoch's newest upgrade.
    pub certificate: Option<UpgradeCertificate>,
    /// One per staged program that has passed its trial, with the replica's signature.
    pub trials: Vec<(TrialStatement, Signature)>,
}
