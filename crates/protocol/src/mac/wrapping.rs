//! Delivers the keys of a new master secret to devices whose key files are older.
//!
//! The offline machine encrypts each new key under its device's [`WrappingKey`], which no replica
//! has. So a replaced replica key file reveals nothing about the keys of its successor.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{DeviceKeys, MacKey, MasterSecret};
use crate::{DeviceId, Digest, HashDomain, REPLICA_COUNT, ReplicaId};

const SECRET_ID_DOMAIN: HashDomain = HashDomain::new("vumara secret id");
const WRAPPING_KEY_DOMAIN: HashDomain = HashDomain::new("vumara wrapping key");
const PAD_DOMAIN: HashDomain = HashDomain::new("vumara key pad");
const CHECK_VALUE_DOMAIN: HashDomain = HashDomain::new("vumara key check");

fn hash_truncated(domain: HashDomain, bytes: &[u8]) -> [u8; 16] {
    let digest = domain.hash_bytes(bytes);
    std::array::from_fn(|index| digest.0[index])
}

/// The public name of a replica's master secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SecretId(pub Digest);

impl SecretId {
    /// Names the secret from `vumara init`, whose keys are in every key file.
    pub const INITIAL: Self = Self(Digest([0; 32]));
}

impl MasterSecret {
    /// Returns the name of a secret that has replaced the initial one.
    pub fn compute_id(&self) -> SecretId {
        SecretId(SECRET_ID_DOMAIN.hash_bytes(&self.0.0))
    }
}

/// An encrypted [`MacKey`]. It need not be kept secret.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct WrappedKey(#[serde(with = "hex")] pub [u8; 16]);

/// The secret of one device and generation, under which its later keys are encrypted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct WrappingKey(pub MacKey);

impl WrappingKey {
    /// Returns the wrapping key of a key file that states none.
    pub fn from_initial_keys(keys: &[MacKey; REPLICA_COUNT]) -> Self {
        let bytes = keys.map(|key| key.0);
        Self(MacKey(hash_truncated(
            WRAPPING_KEY_DOMAIN,
            bytes.as_flattened(),
        )))
    }

    /// Encrypts the `key` that `replica` derives from the secret `secret_id`.
    pub fn wrap_key(&self, replica: ReplicaId, secret_id: &SecretId, key: MacKey) -> WrappedKey {
        WrappedKey(self.apply_pad(replica, secret_id, key.0))
    }

    /// A pad encrypts only one key, since `secret_id` and the device determine it.
    fn apply_pad(&self, replica: ReplicaId, secret_id: &SecretId, bytes: [u8; 16]) -> [u8; 16] {
        let mut message = [replica.index() as u8; 49];
        message[..16].copy_from_slice(&self.0.0);
        message[17..].copy_from_slice(&secret_id.0.0);
        let pad = hash_truncated(PAD_DOMAIN, &message);
        std::array::from_fn(|index| bytes[index] ^ pad[index])
    }
}

/// What a replica tells anyone about the key of one device and generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyEntry {
    /// All zero if the replica's table lacks it.
    pub wrapped_key: WrappedKey,
    /// A hash of the key. It authenticates the entry, since a forger does not know the pad.
    pub check_value: [u8; 16],
}

impl KeyEntry {
    /// Creates the entry for `key`.
    pub fn new(key: &MacKey, wrapped_key: Option<WrappedKey>) -> Self {
        Self {
            wrapped_key: wrapped_key.unwrap_or_default(),
            check_value: hash_truncated(CHECK_VALUE_DOMAIN, &key.0),
        }
    }
}

impl DeviceKeys {
    /// Returns the stated wrapping key, or the one that follows from the keys.
    pub fn get_wrapping_key(&self) -> WrappingKey {
        (self.wrapping_key).unwrap_or_else(|| WrappingKey::from_initial_keys(&self.keys))
    }

    /// Replaces the key of `replica` by that of its secret `secret_id`. Returns `false`, and changes
    /// nothing, if neither `entry` nor `wrapped_keys` has it.
    #[must_use]
    pub fn unwrap_key(
        &mut self,
        replica: ReplicaId,
        secret_id: &SecretId,
        entry: &KeyEntry,
    ) -> bool {
        let wrapping_key = self.get_wrapping_key();
        let Some(key) = (std::iter::once(&entry.wrapped_key).chain(&self.wrapped_keys))
            .map(|wrapped| wrapping_key.apply_pad(replica, secret_id, wrapped.0))
            .find(|key| hash_truncated(CHECK_VALUE_DOMAIN, key) == entry.check_value)
        else {
            return false;
        };
        (self.wrapping_key, self.keys[replica.index()]) = (Some(wrapping_key), MacKey(key));
        true
    }
}

/// Some consecutive devices in some consecutive key generations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRange {
    /// The device identifiers.
    pub devices: RangeInclusive<u32>,
    /// The key generations.
    pub generations: RangeInclusive<u16>,
}

impl KeyRange {
    /// Returns whether the range includes `device` in `generation`.
    pub fn contains(&self, device: DeviceId, generation: u16) -> bool {
        self.devices.contains(&device.0) && self.generations.contains(&generation)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyTableSection {
    range: KeyRange,
    /// By device, and then by generation.
    #[serde(with = "hex")]
    wrapped_keys: Vec<u8>,
}

/// The wrapped keys of one master secret. That of an initial secret is empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeyTable(Vec<KeyTableSection>);

impl KeyTable {
    /// Creates the table with the result of `wrap_key` for each device and generation of `ranges`.
    pub fn new(
        ranges: impl IntoIterator<Item = KeyRange>,
        wrap_key: impl Fn(DeviceId, u16) -> WrappedKey,
    ) -> Self {
        let create_section = |range: KeyRange| {
            let mut wrapped_keys = Vec::new();
            for device in range.devices.clone().map(DeviceId) {
                for generation in range.generations.clone() {
                    wrapped_keys.extend(wrap_key(device, generation).0);
                }
            }
            KeyTableSection {
                range,
                wrapped_keys,
            }
        };
        Self(ranges.into_iter().map(create_section).collect())
    }

    /// Gives each section its wrapped keys from `contents`, unless their counts differ.
    pub fn fill_sections(mut self, contents: Vec<Vec<u8>>) -> Option<Self> {
        let is_matching = self.0.len() == contents.len();
        for (section, wrapped_keys) in self.0.iter_mut().zip(contents) {
            section.wrapped_keys = wrapped_keys;
        }
        is_matching.then_some(self)
    }

    /// Returns whether this is the table of an initial secret.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the name of the `master_secret` that the table belongs to.
    pub fn compute_secret_id(&self, master_secret: &MasterSecret) -> SecretId {
        match self.is_empty() {
            true => SecretId::INITIAL,
            false => master_secret.compute_id(),
        }
    }

    /// Returns the wrapped key of `device` in `generation`.
    pub fn find_key(&self, device: DeviceId, generation: u16) -> Option<WrappedKey> {
        let section = (self.0.iter()).find(|it| it.range.contains(device, generation))?;
        let KeyRange {
            devices,
            generations,
        } = &section.range;
        let index = (device.0 - devices.start()) as usize * generations.len()
            + usize::from(generation - generations.start());
        (section.wrapped_keys.as_chunks().0.get(index).copied()).map(WrappedKey)
    }
}
