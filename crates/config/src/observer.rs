use std::path::Path;

use serde::{Deserialize, Serialize};
use vumara_protocol::{ClusterId, DeviceKeys, MacKey, MasterSecret, REPLICA_COUNT, WrappingKey};

use crate::keys::check_cluster_id;
use crate::{ConfigError, FormatVersion, OBSERVER_DEVICE, ProvisioningKeys, Visibility, read_toml};

/// Derives the key that `observer` shares with the replica of `master_secret`.
pub fn derive_observer_key(master_secret: &MasterSecret, observer: u16) -> MacKey {
    master_secret.derive_key(OBSERVER_DEVICE, observer)
}

/// The keys with which an observer authenticates to the replicas (`observer.key`).
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObserverKeys {
    /// The file's format.
    pub format_version: FormatVersion,
    /// The cluster that the keys belong to.
    pub cluster_id: ClusterId,
    /// The index by which replicas limit and revoke the observer.
    pub observer: u16,
    /// By replica index.
    pub keys: [MacKey; REPLICA_COUNT],
    /// Decrypts the keys of later master secrets. If absent, it follows from `keys`.
    pub wrapping_key: Option<WrappingKey>,
}

impl ObserverKeys {
    /// Derives the keys of `observer`.
    pub fn derive(provisioning: &ProvisioningKeys, observer: u16) -> Self {
        let derived = provisioning.derive_keys(OBSERVER_DEVICE, observer);
        Self {
            format_version: FormatVersion,
            cluster_id: provisioning.cluster_id,
            observer,
            keys: derived.keys,
            wrapping_key: derived.wrapping_key,
        }
    }

    /// Returns the keys in the form that unwraps those of later master secrets.
    pub fn to_device_keys(&self) -> DeviceKeys {
        DeviceKeys {
            device: OBSERVER_DEVICE,
            generation: self.observer,
            keys: self.keys,
            wrapping_key: self.wrapping_key,
            wrapped_keys: Box::default(),
        }
    }

    /// Reads an observer's key file of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let keys: Self = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, keys.cluster_id, cluster_id)?;
        Ok(keys)
    }
}
