use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use vumara_protocol::{
    ClusterId, DeviceId, DeviceKeys, DeviceSecrets, MasterSecret, REPLICA_COUNT, SecretSource,
    SigningKey,
};

use crate::file::{create_redacted_error, read_text};
use crate::{ClusterConfig, ConfigError, FormatVersion, Visibility, read_toml};

/// One replica's secrets (`replica.key`).
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaKeys {
    /// The file's format.
    pub format_version: FormatVersion,
    /// The RFC 8032 private key, for signatures and for peer links.
    #[serde(with = "hex")]
    pub signing_seed: [u8; 32],
    /// Derives the key that this replica shares with each device.
    pub master_secret: MasterSecret,
}

impl ReplicaKeys {
    /// Reads a replica's key file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        read_toml(path, Visibility::Secret)
    }

    /// Expands `signing_seed`.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self.signing_seed)
    }
}

/// The master secrets of all replicas (`provisioning.key`), from which any device's keys follow.
/// No replica needs this file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvisioningKeys {
    /// The file's format.
    pub format_version: FormatVersion,
    /// The cluster that the secrets belong to.
    pub cluster_id: ClusterId,
    /// By replica index.
    pub master_secrets: [MasterSecret; REPLICA_COUNT],
}

impl ProvisioningKeys {
    /// Reads the provisioning file of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let keys: Self = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, keys.cluster_id, cluster_id)?;
        Ok(keys)
    }

    /// Returns a function that derives the keys of any device of `config`, in a key generation.
    pub fn create_issuer(
        &self,
        config: &ClusterConfig,
    ) -> impl Fn(DeviceId, u16) -> DeviceKeys + use<> {
        let epochs = config.to_chain().list_key_epochs();
        let secrets = (self.master_secrets).map(|secret| DeviceSecrets::new(secret, &epochs));
        move |device, generation| {
            let secrets = secrets.each_ref().map(|it| it.get_secret(device));
            DeviceKeys::derive(&secrets, device, generation)
        }
    }

    /// Derives the keys of `device`, which no recovered epoch has added, in key generation `generation`.
    pub fn derive_keys(&self, device: DeviceId, generation: u16) -> DeviceKeys {
        DeviceKeys::derive(&self.master_secrets, device, generation)
    }
}

/// The first line of a device key file. Each further line is one [`DeviceKeys`] as JSON.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DeviceKeyHeader {
    format_version: FormatVersion,
    cluster_id: ClusterId,
}

pub(crate) fn check_cluster_id(
    path: &Path,
    found: ClusterId,
    expected: ClusterId,
) -> Result<(), ConfigError> {
    if found != expected {
        return Err(ConfigError::new(
            path,
            format!("cluster_id={found} is another cluster's, expected {expected}"),
        ));
    }
    Ok(())
}

/// Writes the content of a device key file.
pub fn write_device_keys(
    writer: &mut impl Write,
    cluster_id: ClusterId,
    devices: impl IntoIterator<Item = DeviceKeys>,
) -> io::Result<()> {
    serde_json::to_writer(
        &mut *writer,
        &DeviceKeyHeader {
            format_version: FormatVersion,
            cluster_id,
        },
    )?;
    // Serde would allocate a string per key, and a file can have 21 million.
    let mut digits = [0; 32];
    for DeviceKeys {
        device,
        generation,
        keys,
    } in devices
    {
        write!(
            writer,
            "\n{{\"device\":{device},\"generation\":{generation},\"keys\":[\""
        )?;
        for (index, key) in keys.iter().enumerate() {
            hex::encode_to_slice(key.0, &mut digits).map_err(io::Error::other)?;
            writer.write_all(&digits)?;
            writer.write_all(if index + 1 < keys.len() {
                b"\",\""
            } else {
                b"\"]}"
            })?;
        }
    }
    writer.write_all(b"\n")
}

/// Reads a device key file of the cluster `cluster_id`. It lists at least one device.
pub fn read_device_keys(
    path: &Path,
    cluster_id: ClusterId,
) -> Result<Vec<DeviceKeys>, ConfigError> {
    let text = read_text(path, Visibility::Secret)?;
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    let header = DeviceKeyHeader::deserialize(&mut deserializer)
        .map_err(|error| create_redacted_error(path, error))?;
    check_cluster_id(path, header.cluster_id, cluster_id)?;
    let devices: Vec<DeviceKeys> = deserializer
        .into_iter()
        .collect::<Result<_, _>>()
        .map_err(|error| create_redacted_error(path, error))?;
    if devices.is_empty() {
        return Err(ConfigError::new(path, "device_count=0 must be at least 1"));
    }
    Ok(devices)
}
