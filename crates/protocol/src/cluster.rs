//! The public facts of a cluster, and one replica's identity in it.

use crate::{
    Checkpoint, DeviceRoster, Inheritance, RecoveryKeys, RecoveryState, ReplicaId, ReplicaMask,
    Signature, SignatureDomain, SignedMessage, Signer, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::RangeInclusive, sync::Arc};

/// The random identifier that `init` gives a cluster.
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
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Why a set of signatures proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// Fewer signers than the quorum.
    #[error("signer_count={signer_count} must be at least quorum={quorum}")]
    TooFewSigners {
        /// The number of distinct signers.
        signer_count: usize,
        /// The number required.
        quorum: usize,
    },
    /// One replica is listed twice.
    #[error("replica={0} is listed more than once")]
    DuplicateSigner(ReplicaId),
    /// At least one signature does not verify.
    #[error("a signature does not verify under its replica's public key")]
    InvalidSignature,
    /// The two votes of an equivocation proof are compatible.
    #[error("the two votes do not conflict")]
    NoConflict,
}

/// Everything needed to verify what a cluster signs.
#[derive(Clone)]
pub struct Cluster {
    /// Signed into every message.
    pub id: ClusterId,
    /// Raised by disaster recovery, so that older signatures do not count.
    pub epoch: u32,
    /// How many configuration changes `roster` and `verifier` reflect.
    pub configuration_number: u32,
    /// The devices that may send inputs.
    pub roster: DeviceRoster,
    /// The state that this epoch starts from. Its batch has tick 0.
    pub genesis: Checkpoint,
    /// `None` in epoch 0, and in an epoch whose cluster file has no such table.
    pub inheritance: Option<Inheritance>,
    /// The keys that sign later manifests, as the cluster file has them.
    pub recovery_keys: Option<RecoveryKeys>,
    /// [`crate::Ed25519Verifier`] over the replicas' public keys.
    pub verifier: Arc<dyn Verifier>,
}

impl Cluster {
    /// Returns what verifies the next recovery statement, or `None` without recovery keys.
    pub fn to_recovery_state(&self) -> Option<RecoveryState> {
        Some(RecoveryState {
            cluster_id: self.id,
            epoch: self.epoch,
            keys: self.recovery_keys?,
        })
    }

    /// Returns the bytes to sign for `payload`: domain, cluster identifier, epoch and payload.
    ///
    /// Two recoveries can give one epoch different genesis states. So after one, what replicas sign
    /// for each other ends with the genesis, and at most one of those states has a quorum.
    pub fn encode_message(
        &self,
        domain: SignatureDomain,
        payload: &impl BorshSerialize,
    ) -> Vec<u8> {
        let message = (domain as u8, self.id, self.epoch, payload);
        let is_for_devices = matches!(
            domain,
            SignatureDomain::AnswerRoot | SignatureDomain::DeviceKey | SignatureDomain::SecretId
        );
        match self.inheritance.is_some() && !is_for_devices {
            true => borsh::to_vec(&(message, self.genesis)),
            false => borsh::to_vec(&message),
        }
        .expect("writing to a Vec cannot fail")
    }

    /// Returns whether `signer` signed `payload` in `domain`, with its key of `tick`.
    pub fn verify_signature(
        &self,
        domain: SignatureDomain,
        tick: u64,
        payload: &impl BorshSerialize,
        signer: ReplicaId,
        signature: &Signature,
    ) -> bool {
        let item = SignedMessage {
            signer,
            message: &self.encode_message(domain, payload),
            signature,
        };
        self.verifier.verify_at_tick(tick, &[item])
    }

    /// Checks that at least `quorum` distinct replicas signed `payload` in `domain`, with their
    /// keys of `tick`.
    pub fn verify_certificate(
        &self,
        domain: SignatureDomain,
        tick: u64,
        payload: &impl BorshSerialize,
        signatures: &[(ReplicaId, Signature)],
        quorum: usize,
    ) -> Result<(), CertificateError> {
        let message = self.encode_message(domain, payload);
        let items: Vec<_> = (signatures.iter())
            .map(|(signer, signature)| SignedMessage {
                signer: *signer,
                message: &message,
                signature,
            })
            .collect();
        self.verify_quorum(tick, &items, quorum)
    }

    /// Checks that `items` are valid signatures of at least `quorum` distinct replicas.
    pub(crate) fn verify_quorum(
        &self,
        tick: u64,
        items: &[SignedMessage<'_>],
        quorum: usize,
    ) -> Result<(), CertificateError> {
        let mut signers = ReplicaMask::default();
        if let Some(item) = items.iter().find(|item| !signers.insert(item.signer)) {
            return Err(CertificateError::DuplicateSigner(item.signer));
        }
        if signers.len() < quorum {
            return Err(CertificateError::TooFewSigners {
                signer_count: signers.len(),
                quorum,
            });
        }
        if !self.verifier.verify_at_tick(tick, items) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(())
    }
}

impl fmt::Debug for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Cluster({}, epoch={})", self.id, self.epoch)
    }
}

/// One replica's index and signing key in a cluster.
#[derive(Clone)]
pub struct Identity {
    /// The cluster that the replica belongs to.
    pub cluster: Arc<Cluster>,
    /// The replica's index.
    pub replica: ReplicaId,
    /// The replica's [`crate::SigningKey`].
    pub signer: Arc<dyn Signer>,
}

impl Identity {
    /// Returns the ticks at which the key counts, if it is that of the cluster's configuration.
    pub fn find_key_ticks(&self) -> RangeInclusive<u64> {
        (self.cluster.verifier).find_key_ticks(self.replica, self.cluster.configuration_number)
    }

    /// Signs `payload` in `domain`.
    pub fn sign_payload(
        &self,
        domain: SignatureDomain,
        payload: &impl BorshSerialize,
    ) -> Signature {
        self.signer
            .sign_message(&self.cluster.encode_message(domain, payload))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity(replica={})", self.replica)
    }
}
