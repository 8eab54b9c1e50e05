//! Ed25519 keys and signatures, verified by the ZIP-215 rules so that single and batch
//! verification always agree. `journal/signatures.md` compares the libraries.

mod key_table;

use crate::{REPLICA_COUNT, ReplicaId};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::EdwardsPoint;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use key_table::KeyTable;
use serde::{Deserialize, Serialize};
use std::{fmt, ops::RangeInclusive, sync::Arc};

/// Precedes every signed message, so that no other use of a replica's key can yield one.
const SIGNATURE_PREFIX: &[u8] = b"\x09vumara-v1";

/// A replica key that is ordered at tick `t` counts for the ticks above `t` plus this many. So no
/// replica knows the keys further than this above a change that it has not executed.
pub const KEY_ACTIVATION_TICKS: u64 = 2_048;

fn add_prefix(message: &[u8]) -> Vec<u8> {
    [SIGNATURE_PREFIX, message].concat()
}

/// What a signature is for. The value is part of the signed bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum SignatureDomain {
    /// The Merkle root of a group of answers.
    AnswerRoot = 1,
    /// A vote on a batch.
    Vote = 3,
    /// A checkpoint.
    Checkpoint = 4,
    /// The digest of a key that the replica shares with a device.
    DeviceKey = 5,
    /// The name of the replica's master secret.
    SecretId = 15,
    /// A claim about a tick of the agreement.
    TickStatement = 16,
    /// A statement of the recovery keys. No replica signs it.
    RecoveryStatement = 32,
    /// A [`crate::TrialStatement`].
    Trial = 40,
    /// An [`crate::UpgradeStatement`].
    Upgrade = 41,
}

/// An Ed25519 signature.
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// An encoded Ed25519 public key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Returns whether anyone can sign for this key. The ZIP-215 rules allow a point of small
    /// order, such as the all-zero encoding, under which the all-zero signature is always valid.
    pub fn has_small_order(&self) -> bool {
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&[0; 64].into(), &[]).is_ok())
    }

    /// Returns whether this key has signed `message`.
    pub(crate) fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .is_ok_and(|key| (key.verify(&signature.0.into(), &add_prefix(message))).is_ok())
    }
}

/// One signature to verify.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The claimed signer.
    pub signer: ReplicaId,
    /// The output of [`crate::Cluster::encode_message`].
    pub message: &'a [u8],
    /// The claimed signature.
    pub signature: &'a Signature,
}

/// Signs for one replica. The deterministic simulator substitutes a cheaper scheme.
pub trait Signer: Send + Sync {
    /// Signs the output of [`crate::Cluster::encode_message`].
    fn sign_message(&self, message: &[u8]) -> Signature;
}

/// Verifies the signatures of all replicas of one cluster.
pub trait Verifier: Send + Sync {
    /// Returns whether every signature is valid.
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool;

    /// Returns whether every signature is valid under the keys of `tick`. Ordering statements and
    /// checkpoints use it, because a replica's key changes at a tick that all know in advance.
    fn verify_at_tick(&self, _tick: u64, items: &[SignedMessage<'_>]) -> bool {
        self.verify_signatures(items)
    }

    /// Returns the ticks of the key that `replica` has in configuration `number`, as far as known.
    fn find_key_ticks(&self, _replica: ReplicaId, _number: u32) -> RangeInclusive<u64> {
        0..=u64::MAX
    }

    /// Returns whether 2 keys of `tick` are known to have been replaced. More than 2 of its keys may
    /// then be hostile, so a replica accepts no new evidence about it.
    fn is_tick_obsolete(&self, _tick: u64) -> bool {
        false
    }

    /// Returns whether a replica has a new key that can be learned only from the replicated state.
    fn has_unpublished_key(&self) -> bool {
        false
    }

    /// Returns whether executing a command with `payload` may replace a key or schedule an upgrade.
    fn may_replace_key(&self, _payload: &[u8]) -> bool {
        false
    }

    /// Returns whether `replica` has another key than in the cluster file.
    fn is_key_replaced(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// Returns the verifier in which `replica` has `key`, or `None` if that key is invalid or has
    /// been in use, or if the scheme's keys are fixed.
    fn replace_key(&self, _replica: ReplicaId, _key: &PublicKey) -> Option<Arc<dyn Verifier>> {
        None
    }
}

/// A replica's Ed25519 private key.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// Expands an RFC 8032 private key.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// The matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKey::from(&self.0).into())
    }
}

impl Signer for SigningKey {
    fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(&add_prefix(message)).into())
    }
}

/// The production [`Verifier`].
pub struct Ed25519Verifier {
    keys: Vec<VerificationKey>,
    tables: [Arc<KeyTable>; REPLICA_COUNT],
    /// The current keys and all that they have replaced.
    used_keys: Vec<PublicKey>,
}

impl Ed25519Verifier {
    /// Fails with the first replica whose public key is not a curve point.
    pub fn new(public_keys: &[PublicKey; REPLICA_COUNT]) -> Result<Self, ReplicaId> {
        Ok(Self {
            keys: ReplicaId::all()
                .map(|replica| public_keys[replica.index()].0.try_into().or(Err(replica)))
                .collect::<Result<_, _>>()?,
            tables: Default::default(),
            used_keys: public_keys.to_vec(),
        })
    }

    /// Makes [`Verifier::replace_key`] refuse `keys`.
    pub fn retire_keys(&mut self, keys: &[PublicKey]) {
        self.used_keys.extend_from_slice(keys);
    }

    /// Returns those of `items` that the tables do not show to be valid.
    fn list_unproven<'a>(&self, items: &[SignedMessage<'a>]) -> Vec<SignedMessage<'a>> {
        let (mut unproven, mut tabulated, mut points) = (Vec::new(), Vec::new(), Vec::new());
        for item in items {
            let index = item.signer.index();
            let key = self.keys[index].into();
            match self.tables[index].compute_commitment(key, item.message, item.signature) {
                Some(point) => {
                    tabulated.push(*item);
                    points.push(point);
                }
                None => unproven.push(*item),
            }
        }
        if !points.is_empty() {
            let commitments = EdwardsPoint::compress_batch_alloc(&points);
            let unequal = (tabulated.into_iter().zip(commitments))
                .filter(|(item, commitment)| item.signature.0[..32] != commitment.0);
            unproven.extend(unequal.map(|(item, _)| item));
        }
        unproven
    }
}

impl Verifier for Ed25519Verifier {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        let items = self.list_unproven(items);
        if items.is_empty() {
            return true;
        } else if let [item] = &items[..] {
            return self.keys[item.signer.index()]
                .verify(&item.signature.0.into(), &add_prefix(item.message))
                .is_ok();
        }
        let mut batch = batch::Verifier::new();
        for item in items {
            let key = VerificationKeyBytes::from(self.keys[item.signer.index()]);
            batch.queue((key, item.signature.0.into(), &add_prefix(item.message)));
        }
        batch.verify(rand::rng()).is_ok()
    }

    fn is_key_replaced(&self, replica: ReplicaId) -> bool {
        PublicKey(self.keys[replica.index()].into()) != self.used_keys[replica.index()]
    }

    fn replace_key(&self, replica: ReplicaId, key: &PublicKey) -> Option<Arc<dyn Verifier>> {
        if key.has_small_order() || self.used_keys.contains(key) {
            return None;
        }
        let mut keys = self.keys.clone();
        keys[replica.index()] = key.0.try_into().ok()?;
        let mut tables = self.tables.clone();
        tables[replica.index()] = Arc::default();
        Some(Arc::new(Self {
            keys,
            tables,
            used_keys: [&self.used_keys[..], &[*key]].concat(),
        }))
    }
}

#[cfg(test)]
mod tests;
