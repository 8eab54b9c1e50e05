use std::path::Path;

use serde::{Deserialize, Serialize};
use vumara_protocol::{ClusterId, DeviceId, MacKey, MasterSecret, REPLICA_COUNT};

use crate::keys::check_cluster_id;
use crate::{ConfigError, FormatVersion, ProvisioningKeys, Visibility, read_toml};

/// Derives the key that `observer` shares with the replica of `master_secret`.
pub fn derive_observer_key(master_secret: &MasterSecret, observer: u16) -> MacKey {
    // No roster reaches this identifier, so no device has the same key.
    master_secret.derive_key(DeviceId(u32::MAX), observer)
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
}

impl ObserverKeys {
    /// Derives the keys of `observer`.
    pub fn derive(provisioning: &ProvisioningKeys, observer: u16) -> Self {
        Self {
            format_version: FormatVersion,
            cluster_id: provisioning.cluster_id,
            observer,
            keys: (provisioning.master_secrets)
                .map(|secret| derive_observer_key(&secret, observer)),
        }
    }

    /// Reads an observer's key file of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let keys: Self = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, keys.cluster_id, cluster_id)?;
        Ok(keys)
    }
}
