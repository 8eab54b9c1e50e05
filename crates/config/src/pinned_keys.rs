//! Detects an edit of the cluster file's public keys, after which old and new signatures would
//! verify under no single file.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vumara_protocol::{Digest, HashDomain, PublicKey, REPLICA_COUNT};

use crate::{ClusterConfig, ConfigError, FormatVersion, Visibility, replace_toml};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PinnedKeys {
    format_version: FormatVersion,
    public_keys: [PublicKey; REPLICA_COUNT],
    /// Tells a damaged file from an edited cluster file.
    checksum: Digest,
}

fn compute_checksum(public_keys: &[PublicKey; REPLICA_COUNT]) -> Digest {
    HashDomain::new("vumara pinned keys").hash_bytes(public_keys.map(|key| key.0).as_flattened())
}

/// A damaged file counts as missing, so that a replica recovers from it as from a lost disk.
fn read_pinned_keys(path: &Path) -> Result<Option<PinnedKeys>, ConfigError> {
    match fs::read(path) {
        Ok(bytes) => Ok(toml::from_slice::<PinnedKeys>(&bytes)
            .ok()
            .filter(|pinned| pinned.checksum == compute_checksum(&pinned.public_keys))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(ConfigError::new(path, error)),
    }
}

impl ClusterConfig {
    /// Returns the file in which [`Self::pin_public_keys`] records the keys of `epoch`.
    pub fn get_pinned_keys_file(directory: &Path, epoch: u32) -> PathBuf {
        directory.join(format!("public-keys-{epoch}.toml"))
    }

    /// Records this epoch's initial public keys in `directory`, which the caller has locked, or checks them
    /// against those that are recorded there.
    pub fn pin_public_keys(&self, directory: &Path) -> Result<(), ConfigError> {
        let path = Self::get_pinned_keys_file(directory, self.epoch);
        let public_keys = self.initial().get_public_keys();
        let Some(pinned) = read_pinned_keys(&path)? else {
            let checksum = compute_checksum(&public_keys);
            let pinned = PinnedKeys {
                format_version: FormatVersion,
                public_keys,
                checksum,
            };
            return replace_toml(&path, Visibility::Public, &pinned);
        };
        let Some(index) =
            (0..REPLICA_COUNT).find(|&index| pinned.public_keys[index] != public_keys[index])
        else {
            return Ok(());
        };
        let [actual, expected] =
            [public_keys, pinned.public_keys].map(|keys| hex::encode(keys[index].0));
        let message = format!(
            "replicas[{index}].public_key={actual} must not be edited: {} records {expected}",
            path.display()
        );
        Err(ConfigError::new(&self.path, message))
    }
}
