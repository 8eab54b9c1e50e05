//! The offline secrets, from which all key files are issued.
//!
//! A device can obtain the key of every master secret, whichever of the two is created first. A later
//! table covers the default range and all that `issued_ranges` records. A later key file outside the
//! default range has its own wrapped keys, for the secrets that `renewals` records or the chain has
//! installed. A secret follows from its public key, so an older copy of the file derives the latter too.
//! It takes all other records from [`KeyRecords`], which hold no secret and stay with the cluster file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};
use vumara_protocol::{
    ClusterId, DeviceId, DeviceKeys, DeviceRoster, DeviceSecrets, Digest, HashDomain, KeyRange,
    KeyTable, MacKey, MasterSecret, PublicKey, REPLICA_COUNT, ReplicaId, SecretSource, SigningKey,
    WrappedKey, WrappingKey,
};

use crate::file::replace_toml;
use crate::keys::check_cluster_id;
use crate::{
    ClusterConfig, ConfigError, FormatVersion, IssuedGenerations, ReplicaKeys, Visibility,
    read_toml,
};

/// An observer's keys are those of this identifier, which no roster reaches, in the generation
/// that equals its index.
pub const OBSERVER_DEVICE: DeviceId = DeviceId(u32::MAX);

/// Every table has at least this many generations of each device, so most issues need no record.
const DEFAULT_GENERATION_COUNT: u16 = 8;

const RENEWED_SECRET_DOMAIN: HashDomain = HashDomain::new("vumara renewed secret");
const KEY_RECORDS_DOMAIN: HashDomain = HashDomain::new("vumara key records");

fn get_default_generation_count() -> u16 {
    DEFAULT_GENERATION_COUNT
}

/// A master secret that `vumara keys renew-replica` has created, whether or not it came into use.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Renewal {
    replica: ReplicaId,
    /// The public key of the same key file.
    public_key: PublicKey,
    master_secret: MasterSecret,
}

impl Renewal {
    fn derive(wrapping_secret: &MasterSecret, replica: ReplicaId, public_key: PublicKey) -> Self {
        let message = [wrapping_secret.0.0.as_slice(), &public_key.0].concat();
        let digest = RENEWED_SECRET_DOMAIN.hash_bytes(&message);
        Self {
            replica,
            public_key,
            master_secret: MasterSecret(MacKey(std::array::from_fn(|index| digest.0[index]))),
        }
    }

    /// Returns a function that encrypts the new key of a device for the holder of its key file.
    fn create_wrapper(
        &self,
        epochs: &[(DeviceRoster, u32)],
    ) -> impl Fn(&DeviceKeys) -> WrappedKey + use<> {
        let (replica, secret_id) = (self.replica, self.master_secret.compute_id());
        let secrets = DeviceSecrets::new(self.master_secret, epochs);
        move |keys| {
            let key = (secrets.get_secret(keys.device)).derive_key(keys.device, keys.generation);
            keys.get_wrapping_key().wrap_key(replica, &secret_id, key)
        }
    }
}

/// The public part of the records of every copy of the provisioning file (`key-records.toml`).
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyRecords {
    format_version: FormatVersion,
    /// Authenticates the other fields under the wrapping secret.
    check_value: Digest,
    /// The replica and public key of each renewal.
    renewals: Vec<(ReplicaId, PublicKey)>,
    issued_ranges: Vec<KeyRange>,
    #[serde(default, skip_serializing_if = "IssuedGenerations::is_empty")]
    issued_generations: IssuedGenerations,
    #[serde(default, skip_serializing_if = "RecoveryRecord::is_empty")]
    recovery: RecoveryRecord,
}

/// What a recovery must know even if no replica's disk shows it. No field ever decreases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryRecord {
    /// The highest epoch that `vumara recover` has built, except in a rehearsal.
    pub built_epoch: u32,
    /// The highest one that 2 recovery keys have signed in the same run.
    pub signed_epoch: u32,
    /// The longest fence of those epochs, if it exceeds that of the cluster file's parameters.
    pub fence_duration_ms: u64,
    /// The configuration number and the fence duration of each prepared change that raises the latter.
    pub prepared_fences: BTreeSet<(u32, u64)>,
}

impl RecoveryRecord {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Raises each field to that of `other`.
    pub fn merge_record(&mut self, other: &Self) {
        self.built_epoch = self.built_epoch.max(other.built_epoch);
        self.signed_epoch = self.signed_epoch.max(other.signed_epoch);
        self.fence_duration_ms = self.fence_duration_ms.max(other.fence_duration_ms);
        self.prepared_fences.extend(&other.prepared_fences);
    }

    /// Returns the fence that covers the recorded epochs, and the changes after `known_number`. An earlier
    /// change is either in the known chain, or can never apply.
    pub fn compute_fence_duration_ms(&self, known_number: u32) -> u64 {
        (self
            .prepared_fences
            .iter()
            .filter(|(number, _)| *number > known_number))
        .fold(self.fence_duration_ms, |longest_ms, (_, it)| {
            longest_ms.max(*it)
        })
    }
}

fn append_range(message: &mut Vec<u8>, range: &KeyRange) {
    message.extend(range.devices.start().to_le_bytes());
    message.extend(range.devices.end().to_le_bytes());
    message.extend(range.generations.start().to_le_bytes());
    message.extend(range.generations.end().to_le_bytes());
}

impl KeyRecords {
    fn compute_check_value(&self, wrapping_secret: &MasterSecret) -> Digest {
        let mut message = wrapping_secret.0.0.to_vec();
        message.extend((self.renewals.len() as u64).to_le_bytes());
        for (replica, public_key) in &self.renewals {
            message.push(replica.index() as u8);
            message.extend(public_key.0);
        }
        (self.issued_ranges.iter()).for_each(|range| append_range(&mut message, range));
        if !self.issued_generations.is_empty() {
            message.extend((self.issued_ranges.len() as u64).to_le_bytes());
            for range in Vec::from(self.issued_generations.clone()) {
                append_range(&mut message, &range);
            }
        }
        if !self.recovery.is_empty() {
            let record = &self.recovery;
            let epochs = (record.built_epoch, record.signed_epoch);
            let fields = (epochs, record.fence_duration_ms, &record.prepared_fences);
            borsh::to_writer(&mut message, &fields).expect("writing to a Vec cannot fail");
            // The odd length distinguishes this from a range.
            message.push(0);
        }
        KEY_RECORDS_DOMAIN.hash_bytes(&message)
    }
}

/// The secrets from which any device's keys follow (`provisioning.key`). No replica needs this file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvisioningKeys {
    /// The file's format.
    pub format_version: FormatVersion,
    /// The cluster that the secrets belong to.
    pub cluster_id: ClusterId,
    /// The initial master secrets, by replica index.
    pub master_secrets: [MasterSecret; REPLICA_COUNT],
    /// Derives the wrapping keys and later master secrets. A file from before version 0.4.0 gets it
    /// with its first record.
    wrapping_secret: Option<MasterSecret>,
    /// Versions before 0.4.0 may have issued the generations below this, without a wrapping key.
    #[serde(default = "get_default_generation_count")]
    legacy_generation_count: u16,
    /// The links that precede `wrapping_secret`, whose new keys kept one of `master_secrets`.
    #[serde(default)]
    legacy_link_count: u32,
    /// Includes all issued keys outside the default range.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    issued_ranges: Vec<KeyRange>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    renewals: Vec<Renewal>,
    /// What a recovery knows about revocations that it has lost.
    #[serde(default, skip_serializing_if = "IssuedGenerations::is_empty")]
    pub issued_generations: IssuedGenerations,
    /// What it knows about lost changes and epochs.
    #[serde(default, skip_serializing_if = "RecoveryRecord::is_empty")]
    pub recovery: RecoveryRecord,
}

impl ProvisioningKeys {
    /// Returns the secrets of a new cluster. No replica may get `wrapping_secret`.
    pub fn new(
        cluster_id: ClusterId,
        master_secrets: [MasterSecret; REPLICA_COUNT],
        wrapping_secret: MasterSecret,
    ) -> Self {
        Self {
            format_version: FormatVersion,
            cluster_id,
            master_secrets,
            wrapping_secret: Some(wrapping_secret),
            legacy_generation_count: 0,
            legacy_link_count: 0,
            issued_ranges: Vec::new(),
            renewals: Vec::new(),
            issued_generations: IssuedGenerations::default(),
            recovery: RecoveryRecord::default(),
        }
    }

    /// Reads the provisioning file of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let keys: Self = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, keys.cluster_id, cluster_id)?;
        Ok(keys)
    }

    /// Atomically replaces the provisioning file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        replace_toml(path, Visibility::Secret, self)
    }

    /// Atomically replaces the public records at `path`. Call [`Self::merge_records`] first.
    pub fn save_records(&self, path: &Path) -> Result<(), ConfigError> {
        let Some(wrapping_secret) = &self.wrapping_secret else {
            return Ok(());
        };
        let mut records = KeyRecords {
            format_version: FormatVersion,
            check_value: Digest::default(),
            renewals: (self.renewals.iter().map(|it| (it.replica, it.public_key))).collect(),
            issued_ranges: self.issued_ranges.clone(),
            issued_generations: self.issued_generations.clone(),
            recovery: self.recovery.clone(),
        };
        records.check_value = records.compute_check_value(wrapping_secret);
        replace_toml(path, Visibility::Public, &records)
    }

    /// Adds what other copies of this file have recorded at `path`, if that exists.
    pub fn merge_records(&mut self, path: &Path) -> Result<(), ConfigError> {
        if !path
            .try_exists()
            .map_err(|error| ConfigError::new(path, error))?
        {
            return Ok(());
        }
        let records: KeyRecords = read_toml(path, Visibility::Public)?;
        let Some(secret) = (self.wrapping_secret)
            .filter(|it| records.compute_check_value(it) == records.check_value)
        else {
            let message = "check_value does not match: the file was altered, or the provisioning \
                           file lacks the wrapping_secret of a newer copy. Use that copy";
            return Err(ConfigError::new(path, message));
        };
        for (replica, public_key) in records.renewals {
            if self.renewals.iter().all(|it| it.public_key != public_key) {
                (self.renewals).push(Renewal::derive(&secret, replica, public_key));
            }
        }
        self.recovery.merge_record(&records.recovery);
        for (device, range) in records.issued_generations.iter_ranges() {
            self.issued_generations.raise_range(device, range);
        }
        records
            .issued_ranges
            .into_iter()
            .for_each(|it| self.add_range(it));
        Ok(())
    }

    fn add_range(&mut self, range: KeyRange) {
        match (self.issued_ranges.iter_mut()).find(|it| it.generations == range.generations) {
            Some(KeyRange { devices, .. }) => {
                *devices = *devices.start().min(range.devices.start())
                    ..=*devices.end().max(range.devices.end());
            }
            None => self.issued_ranges.push(range),
        }
    }

    /// Returns a function that derives the keys of any device of `config`, in a key generation.
    /// Pass those that go into a file to [`Self::record_issue`] first.
    pub fn create_issuer(
        &self,
        config: &ClusterConfig,
    ) -> impl Fn(DeviceId, u16) -> DeviceKeys + use<> {
        let chain = config.to_chain();
        let epochs = chain.list_key_epochs();
        let mut renewals = self.renewals.clone();
        let new_keys = (chain.iter_links().skip(self.legacy_link_count as usize))
            .filter_map(|link| link.amendment.get_new_key());
        for (replica, public_key) in new_keys {
            renewals.retain(|renewal| renewal.public_key != public_key);
            if let Some(secret) = &self.wrapping_secret
                && config.get_replica(replica).public_key == public_key
            {
                renewals.push(Renewal::derive(secret, replica, public_key));
            }
        }
        let wrappers: Vec<_> = (renewals.iter())
            .map(|renewal| renewal.create_wrapper(&epochs))
            .collect();
        let default_range = self.get_default_range(&config.initial().roster);
        let derive_keys = self.create_deriver(&epochs);
        move |device, generation| {
            let mut keys = derive_keys(device, generation);
            if !default_range.contains(device, generation) {
                keys.wrapped_keys = wrappers.iter().map(|wrap_key| wrap_key(&keys)).collect();
            }
            keys
        }
    }

    /// Derives the keys of an observer, or of a device of the cluster file in an early `generation`.
    pub fn derive_keys(&self, device: DeviceId, generation: u16) -> DeviceKeys {
        self.create_deriver(&[])(device, generation)
    }

    fn create_deriver(
        &self,
        epochs: &[(DeviceRoster, u32)],
    ) -> impl Fn(DeviceId, u16) -> DeviceKeys + use<> {
        let master_secrets = (self.master_secrets).map(|secret| DeviceSecrets::new(secret, epochs));
        let wrapping_secrets =
            (self.wrapping_secret).map(|secret| DeviceSecrets::new(secret, epochs));
        let legacy_generation_count = self.legacy_generation_count;
        move |device, generation| {
            let is_legacy = match device {
                OBSERVER_DEVICE => legacy_generation_count > 0,
                _ => generation < legacy_generation_count,
            };
            let secrets = master_secrets.each_ref().map(|it| it.get_secret(device));
            DeviceKeys {
                wrapping_key: (wrapping_secrets.as_ref().filter(|_| !is_legacy))
                    .map(|it| WrappingKey(it.get_secret(device).derive_key(device, generation))),
                ..DeviceKeys::derive(&secrets, device, generation)
            }
        }
    }

    fn get_default_range(&self, roster: &DeviceRoster) -> KeyRange {
        KeyRange {
            devices: 0..=roster.device_count().saturating_sub(1),
            generations: 0..=self.legacy_generation_count.max(DEFAULT_GENERATION_COUNT) - 1,
        }
    }

    /// Adopts the random `secret` if the file has no wrapping secret yet.
    pub fn ensure_wrapping_secret(&mut self, config: &ClusterConfig, secret: MasterSecret) {
        if self.wrapping_secret.is_none() {
            self.wrapping_secret = Some(secret);
            self.legacy_link_count = config.number();
        }
    }

    /// Makes later tables cover `device` in `generation`. Returns whether the file must be saved.
    #[must_use]
    pub fn record_issue(
        &mut self,
        config: &ClusterConfig,
        device: DeviceId,
        generation: u16,
    ) -> bool {
        let default_range = self.get_default_range(&config.initial().roster);
        if (self.issued_ranges.iter().chain([&default_range]))
            .any(|it| it.contains(device, generation))
        {
            return false;
        }
        self.add_range(KeyRange {
            devices: device.0..=device.0,
            generations: generation..=generation,
        });
        true
    }

    /// Records and returns a new key file for `replica`, with a table for all devices and observers.
    /// `signing_seed` must be random. Panics if the file has no wrapping secret.
    pub fn renew_replica(
        &mut self,
        config: &ClusterConfig,
        replica: ReplicaId,
        signing_seed: [u8; 32],
    ) -> ReplicaKeys {
        (self.renew_replicas(config, &[(replica, signing_seed)].into())).remove(0)
    }

    /// Like [`Self::renew_replica`] for each of `signing_seeds`, in parallel.
    pub fn renew_replicas(
        &mut self,
        config: &ClusterConfig,
        signing_seeds: &BTreeMap<ReplicaId, [u8; 32]>,
    ) -> Vec<ReplicaKeys> {
        let (renewals, key_files): (Vec<_>, _) = std::thread::scope(|scope| {
            let keys = &*self;
            let threads = Vec::from_iter(signing_seeds.iter().map(|(&replica, &seed)| {
                scope.spawn(move || keys.create_renewal(config, replica, seed))
            }));
            (threads
                .into_iter()
                .map(|it| it.join().expect("the wrapping secret exists")))
            .unzip()
        });
        self.renewals.extend(renewals);
        key_files
    }

    fn create_renewal(
        &self,
        config: &ClusterConfig,
        replica: ReplicaId,
        signing_seed: [u8; 32],
    ) -> (Renewal, ReplicaKeys) {
        let wrapping_secret = (self.wrapping_secret).expect("ensure_wrapping_secret() was called");
        let public_key = SigningKey::from_seed(signing_seed).public_key();
        let renewal = Renewal::derive(&wrapping_secret, replica, public_key);
        let master_secret = renewal.master_secret;
        let epochs = config.to_chain().list_key_epochs();
        let create_wrapper = |epochs: &[(DeviceRoster, u32)]| {
            let derive_keys = self.create_deriver(epochs);
            let wrap_key = renewal.create_wrapper(epochs);
            move |device, generation| wrap_key(&derive_keys(device, generation))
        };
        // An observer is in no roster, but its keys do not depend on the epoch as an added device's do.
        let (wrap_device_key, wrap_observer_key) = (create_wrapper(&epochs), create_wrapper(&[]));
        let observers = KeyRange {
            devices: OBSERVER_DEVICE.0..=OBSERVER_DEVICE.0,
            generations: 0..=u16::MAX,
        };
        let ranges = [self.get_default_range(&config.roster), observers];
        let key_table = KeyTable::new(
            ranges.into_iter().chain(self.issued_ranges.clone()),
            |device, generation| match device {
                OBSERVER_DEVICE => wrap_observer_key(device, generation),
                _ => wrap_device_key(device, generation),
            },
        );
        let keys = ReplicaKeys {
            format_version: FormatVersion,
            signing_seed,
            master_secret,
            key_table,
        };
        (renewal, keys)
    }
}
