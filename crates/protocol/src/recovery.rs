//! What the offline recovery keys sign: the manifest of an epoch, and their own replacement.
//!
//! `docs/protocol.md` specifies every byte, and `journal/recovery-keys.md` has the reasons.

use crate::{ClusterId, Digest, HashDomain, PublicKey, Signature, SignatureDomain};
use crate::{Signer, SigningKey};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The number of recovery keys of a cluster.
pub const RECOVERY_KEY_COUNT: usize = 3;
/// How many recovery keys must sign a statement. Any two quorums share a key.
pub const RECOVERY_QUORUM: usize = 2;
/// The longest encoded [`SignedStatement`]: a cluster file with about 14,000 inherited links and keys.
pub const MAX_STATEMENT_BYTES: usize = 1 << 20;

const STATEMENT_DOMAIN: HashDomain = HashDomain::new("vumara recovery statement");

/// The public recovery keys of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryKeys {
    /// 0 at first, and one more after each replacement. Keys that are created later begin above all earlier ones.
    pub key_set: u32,
    /// Distinct Ed25519 keys.
    pub public_keys: [PublicKey; RECOVERY_KEY_COUNT],
}

impl RecoveryKeys {
    /// Fails if fewer than [`RECOVERY_QUORUM`] private keys could sign a statement.
    pub fn validate(&self) -> Result<(), String> {
        for (index, key) in self.public_keys.iter().enumerate() {
            if key.has_small_order() || self.public_keys[..index].contains(key) {
                let key = hex::encode(key.0);
                return Err(format!(
                    "public_keys[{index}]={key} has small order, or repeats another"
                ));
            }
        }
        Ok(())
    }
}

/// What a [`RecoveryStatement`] orders.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StatementContent {
    /// The text of the cluster file of a new epoch.
    Manifest(String),
    /// The public keys of the next key set.
    KeyReplacement([PublicKey; RECOVERY_KEY_COUNT]),
}

/// An order of the holders of the recovery keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryStatement {
    /// The cluster that it concerns.
    pub cluster_id: ClusterId,
    /// The key set that must sign it.
    pub key_set: u32,
    /// The epoch that a manifest begins, or in which keys are replaced.
    pub epoch: u32,
    /// The order.
    pub content: StatementContent,
}

impl RecoveryStatement {
    /// The digest that a recovery key signs.
    pub fn compute_digest(&self) -> Digest {
        STATEMENT_DOMAIN.hash_bytes(&borsh::to_vec(self).expect("writing to a Vec cannot fail"))
    }

    /// Returns the text of the cluster file, if this is a manifest.
    pub fn get_manifest(&self) -> Option<&str> {
        match &self.content {
            StatementContent::Manifest(text) => Some(text),
            StatementContent::KeyReplacement(_) => None,
        }
    }

    /// Returns the signature of `key`.
    pub fn compute_signature(&self, key: &SigningKey) -> Signature {
        key.sign_message(&self.encode_message())
    }

    fn encode_message(&self) -> Vec<u8> {
        let domain = SignatureDomain::RecoveryStatement as u8;
        [&[domain][..], &self.compute_digest().0].concat()
    }
}

/// A statement with signatures that have not been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    /// The statement.
    pub statement: RecoveryStatement,
    /// At most [`RECOVERY_KEY_COUNT`].
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl From<RecoveryStatement> for SignedStatement {
    fn from(statement: RecoveryStatement) -> Self {
        Self {
            statement,
            signatures: Vec::new(),
        }
    }
}

impl SignedStatement {
    /// Adds the signature of `key`, or replaces its earlier one.
    pub fn add_signature(&mut self, key: &SigningKey) {
        self.insert_signature(key.public_key(), self.statement.compute_signature(key));
    }

    /// Adds `signature` without verifying it, or replaces the earlier one of `public_key`.
    pub fn insert_signature(&mut self, public_key: PublicKey, signature: Signature) {
        self.signatures.retain(|(signer, _)| *signer != public_key);
        self.signatures.push((public_key, signature));
    }

    /// Returns the bytes that frames and files carry.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to a Vec cannot fail")
    }

    /// Decodes the output of [`Self::encode`], without verifying it.
    pub fn decode(bytes: &[u8]) -> Result<Self, StatementError> {
        (Some(bytes).filter(|bytes| bytes.len() <= MAX_STATEMENT_BYTES))
            .and_then(|bytes| borsh::from_slice::<Self>(bytes).ok())
            .filter(|signed| signed.signatures.len() <= RECOVERY_KEY_COUNT)
            .ok_or(StatementError::Malformed)
    }

    /// Counts the distinct `keys` that have a valid signature.
    pub fn count_signers(&self, keys: &RecoveryKeys) -> usize {
        let message = self.statement.encode_message();
        let has_signed = |key: &&PublicKey| {
            (self.signatures.iter().find(|(signer, _)| signer == *key))
                .is_some_and(|(_, signature)| key.verify_signature(&message, signature))
        };
        keys.public_keys.iter().filter(has_signed).count()
    }
}

/// Why a statement does not advance a [`RecoveryState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    /// No correct replica sends these bytes.
    #[error("the recovery statement is malformed, or is another cluster's")]
    Malformed,
    /// It is known already, or must follow another. A correct replica's response can cross an adoption.
    #[error("the recovery statement of key_set={key_set} and epoch={epoch} is not the next")]
    NotNext {
        /// The statement's key set.
        key_set: u32,
        /// The statement's epoch.
        epoch: u32,
    },
    /// Too few current recovery keys have signed it.
    #[error("the recovery statement has signer_count={0}, expected at least {RECOVERY_QUORUM}")]
    TooFewSigners(usize),
}

/// The newest epoch and recovery keys that a reader has verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryState {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Never decreases.
    pub epoch: u32,
    /// The only keys whose signatures count.
    pub keys: RecoveryKeys,
}

impl RecoveryState {
    /// Returns the state after `signed`, which must be a manifest of any later epoch, or the
    /// replacement of the current keys.
    pub fn verify_statement(&self, signed: &SignedStatement) -> Result<Self, StatementError> {
        let RecoveryStatement { key_set, epoch, .. } = signed.statement;
        if signed.statement.cluster_id != self.cluster_id {
            return Err(StatementError::Malformed);
        }
        let mut next = *self;
        let is_next = match signed.statement.content {
            StatementContent::Manifest(_) => {
                next.epoch = epoch;
                epoch > self.epoch
            }
            // The replaced keys signed the manifest of `epoch`, so that must be accepted first.
            StatementContent::KeyReplacement(public_keys) => {
                next.keys = RecoveryKeys {
                    key_set: key_set.checked_add(1).ok_or(StatementError::Malformed)?,
                    public_keys,
                };
                epoch <= self.epoch
            }
        };
        if !is_next || key_set != self.keys.key_set {
            return Err(StatementError::NotNext { key_set, epoch });
        }
        match signed.count_signers(&self.keys) {
            signer_count @ ..RECOVERY_QUORUM => Err(StatementError::TooFewSigners(signer_count)),
            _ => (next.keys.validate().map(|()| next)).or(Err(StatementError::Malformed)),
        }
    }
}
