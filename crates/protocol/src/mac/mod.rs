//! Device authentication with SipHash-2-4 and 128-bit tags.
//!
//! A replica derives a device's key for each message instead of storing it: the derivation costs
//! less than one cache miss.

mod lanes;
#[cfg(test)]
mod tests;

pub(crate) use lanes::compute_tags;

mod secrets;
mod wrapping;

pub use secrets::{DeviceSecrets, SecretSource};
pub use wrapping::{KeyEntry, KeyRange, KeyTable, SecretId, WrappedKey, WrappingKey};

use crate::{DeviceId, REPLICA_COUNT};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher24};
use std::fmt;
use std::hash::Hasher;

/// The most keys or tags that one call computes together.
pub const TAG_BATCH_LENGTH: usize = 32;

/// A random value that a replica chooses per connection, and that every input's tag covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge(pub [u8; 8]);

/// A message authentication code.
#[derive(Clone, Copy, Debug, Default)]
pub struct MacTag(pub [u8; 16]);

impl PartialEq for MacTag {
    /// Compares as one integer, so that the time taken does not depend on a matching prefix.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        std::hint::black_box(u128::from_le_bytes(self.0) ^ u128::from_le_bytes(other.0)) == 0
    }
}

impl Eq for MacTag {}

impl std::ops::Add for MacTag {
    type Output = Self;

    /// Adds modulo 2^128. With exclusive or, two copies of a forged message would cancel.
    #[inline]
    fn add(self, other: Self) -> Self {
        let sum = u128::from_le_bytes(self.0).wrapping_add(u128::from_le_bytes(other.0));
        Self(sum.to_le_bytes())
    }
}

impl std::iter::Sum for MacTag {
    #[inline]
    fn sum<I: Iterator<Item = Self>>(tags: I) -> Self {
        tags.fold(Self::default(), std::ops::Add::add)
    }
}

/// The key that one device shares with one replica.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MacKey(#[serde(with = "hex")] pub [u8; 16]);

impl MacKey {
    #[inline]
    pub(crate) fn compute_tag(&self, message: &[u8]) -> MacTag {
        MacTag(SipHasher24::new_with_key(&self.0).hash(message).as_bytes())
    }

    /// The tag of `prefix` followed by `payload`.
    #[inline]
    pub(crate) fn compute_joint_tag(&self, prefix: &[u8], payload: &[u8]) -> MacTag {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(prefix);
        hasher.write(payload);
        MacTag(hasher.finish128().as_bytes())
    }
}

impl fmt::Debug for MacKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MacKey(..)")
    }
}

/// One replica's secret, from which it derives the key of every device.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MasterSecret(pub MacKey);

impl MasterSecret {
    /// Derives the key of `device` in key generation `generation`.
    #[inline]
    pub fn derive_key(&self, device: DeviceId, generation: u16) -> MacKey {
        MacKey(self.0.compute_tag(&encode_key_name(device, generation)).0)
    }
}

#[inline]
fn encode_key_name(device: DeviceId, generation: u16) -> [u8; 6] {
    let mut message = [0; 6];
    message[..4].copy_from_slice(&device.0.to_le_bytes());
    message[4..].copy_from_slice(&generation.to_le_bytes());
    message
}

/// All that a device stores.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceKeys {
    /// The device that the keys belong to.
    pub device: DeviceId,
    /// Raised when the device's keys are revoked. Starts at 0.
    pub generation: u16,
    /// One key per replica, by replica index. A file has those of the initial master secrets.
    pub keys: [MacKey; REPLICA_COUNT],
    /// Decrypts the keys of later master secrets. If absent, it follows from `keys`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrapping_key: Option<WrappingKey>,
    /// The keys of the later master secrets whose tables may lack this device or generation.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub wrapped_keys: Box<[WrappedKey]>,
}

impl DeviceKeys {
    /// Derives the keys of `device` from the master secrets of all replicas.
    pub fn derive(
        master_secrets: &[MasterSecret; REPLICA_COUNT],
        device: DeviceId,
        generation: u16,
    ) -> Self {
        Self {
            device,
            generation,
            keys: master_secrets.map(|secret| secret.derive_key(device, generation)),
            wrapping_key: None,
            wrapped_keys: Box::default(),
        }
    }
}
