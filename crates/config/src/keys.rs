use std::io::{self, Write};
use std::path::Path;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use vumara_protocol::{ClusterId, DeviceKeys, KeyTable, MasterSecret, SigningKey};

use crate::file::{create_redacted_error, read_text};
use crate::key_table::stream_replica_keys;
use crate::{ConfigError, FormatVersion, Visibility, read_toml};

/// One replica's secrets (`replica.key`).
///
/// After a replacement, the key table takes 2 MiB for observers, 256 bytes per device for
/// generations 0 to 7, and 32 more per later generation.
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
    /// Those keys, encrypted for the devices, unless `master_secret` is the initial one.
    #[serde(default, skip_serializing_if = "KeyTable::is_empty")]
    pub key_table: KeyTable,
}

impl ReplicaKeys {
    /// Reads a replica's key file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        stream_replica_keys(path).map_or_else(|| read_toml(path, Visibility::Secret), Ok)
    }

    /// Expands `signing_seed`.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self.signing_seed)
    }
}

/// The first line of a section of a device key file. Each further line is one [`DeviceKeys`] as JSON.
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

/// Writes one section of a device key file.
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
    for keys in devices {
        let (device, generation) = (keys.device, keys.generation);
        write!(
            writer,
            "\n{{\"device\":{device},\"generation\":{generation},\"keys\":["
        )?;
        write_hex_strings(writer, keys.keys.map(|key| key.0))?;
        writer.write_all(b"]")?;
        if let Some(wrapping_key) = keys.wrapping_key {
            writer.write_all(b",\"wrapping_key\":")?;
            write_hex_strings(writer, [wrapping_key.0.0])?;
        }
        if !keys.wrapped_keys.is_empty() {
            writer.write_all(b",\"wrapped_keys\":[")?;
            write_hex_strings(writer, keys.wrapped_keys.iter().map(|key| key.0))?;
            writer.write_all(b"]")?;
        }
        writer.write_all(b"}")?;
    }
    writer.write_all(b"\n")
}

/// Writes `values` with commas between them. Serde would allocate a string for each, and a file can
/// have 24 million.
fn write_hex_strings(
    writer: &mut impl Write,
    values: impl IntoIterator<Item = [u8; 16]>,
) -> io::Result<()> {
    let mut text = [b'"'; 35];
    text[0] = b',';
    for (index, value) in values.into_iter().enumerate() {
        hex::encode_to_slice(value, &mut text[2..34]).map_err(io::Error::other)?;
        writer.write_all(&text[usize::from(index == 0)..])?;
    }
    Ok(())
}

/// What tells a header from a device's line.
#[derive(Deserialize)]
struct LineKind {
    cluster_id: Option<IgnoredAny>,
}

/// Reads the sections of a device key file that belong to the cluster `cluster_id`. They list at least
/// one device.
pub fn read_device_keys(
    path: &Path,
    cluster_id: ClusterId,
) -> Result<Vec<DeviceKeys>, ConfigError> {
    let text = read_text(path, Visibility::Secret)?;
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    let describe_error = |error| create_redacted_error(path, error);
    let (mut section_ids, mut devices) = (Vec::new(), Vec::new());
    for kind in serde_json::Deserializer::from_str(&text).into_iter::<LineKind>() {
        let kind = kind.map_err(describe_error)?;
        if section_ids.is_empty() || kind.cluster_id.is_some() {
            let header = DeviceKeyHeader::deserialize(&mut deserializer).map_err(describe_error)?;
            section_ids.push(header.cluster_id);
        } else {
            let keys = DeviceKeys::deserialize(&mut deserializer).map_err(describe_error)?;
            devices.extend((section_ids.last() == Some(&cluster_id)).then_some(keys));
        }
    }
    if let Some(&found) = section_ids
        .first()
        .filter(|_| !section_ids.contains(&cluster_id))
    {
        check_cluster_id(path, found, cluster_id)?;
    }
    if devices.is_empty() {
        return Err(ConfigError::new(path, "device_count=0 must be at least 1"));
    }
    Ok(devices)
}
