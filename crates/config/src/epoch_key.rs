//! The signing key with which a replica starts a recovered epoch.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vumara_protocol::{PublicKey, SigningKey};

use crate::{
    ConfigError, FormatVersion, ReplicaKeys, Visibility, read_toml, replace_file,
    sync_parent_directory, write_toml,
};

/// A secret file that is named after its public key, and that waits for a manifest with that key.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochKey {
    format_version: FormatVersion,
    #[serde(with = "hex")]
    signing_seed: [u8; 32],
}

impl EpochKey {
    /// `signing_seed` must be random.
    pub fn new(signing_seed: [u8; 32]) -> Self {
        Self {
            format_version: FormatVersion,
            signing_seed,
        }
    }

    /// The key that a manifest lists.
    pub fn public_key(&self) -> PublicKey {
        SigningKey::from_seed(self.signing_seed).public_key()
    }

    /// Returns the path that the file of `public_key` has in `directory`.
    pub fn get_path(directory: &Path, public_key: PublicKey) -> PathBuf {
        directory.join(format!("signing-{}.key", hex::encode(&public_key.0[..8])))
    }

    /// Creates the file in `directory`.
    pub fn save(&self, directory: &Path) -> Result<(), ConfigError> {
        let path = Self::get_path(directory, self.public_key());
        write_toml(&path, Visibility::Secret, self)
    }

    /// Reads the file of `public_key` in `directory`, if it exists.
    pub fn find(directory: &Path, public_key: PublicKey) -> Result<Option<Self>, ConfigError> {
        let path = Self::get_path(directory, public_key);
        if !path.exists() {
            return Ok(None);
        }
        let key: Self = read_toml(&path, Visibility::Secret)?;
        match key.public_key() == public_key {
            true => Ok(Some(key)),
            false => Err(ConfigError::new(
                &path,
                "signing_seed does not match the file's name",
            )),
        }
    }

    /// If `directory` has the file of `public_key`, moves its key into the replica's `key_file`.
    /// The master secret stays, so a recovery cannot undo its replacement.
    pub fn activate(
        directory: &Path,
        public_key: PublicKey,
        key_file: &Path,
    ) -> Result<(), ConfigError> {
        let Some(key) = Self::find(directory, public_key)? else {
            return Ok(());
        };
        let mut keys = ReplicaKeys::load(key_file)?;
        keys.signing_seed = key.signing_seed;
        let text =
            toml::to_string_pretty(&keys).map_err(|error| ConfigError::new(key_file, error))?;
        replace_file(key_file, Visibility::Secret, |writer| {
            writer.write_all(text.as_bytes())
        })?;
        let path = Self::get_path(directory, public_key);
        (fs::remove_file(&path).and_then(|()| sync_parent_directory(&path)))
            .map_err(|error| ConfigError::new(&path, error))
    }
}

/// Names the key files that one replica must not take into a recovered epoch. [`EpochKey::activate`]
/// would make any key file valid, and so revive a replaced master secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefusedKeys {
    format_version: FormatVersion,
    public_keys: Vec<PublicKey>,
}

impl RefusedKeys {
    const FILE_NAME: &str = "refused-keys.toml";

    /// Creates the list in a replica's output `directory`.
    pub fn write_list(directory: &Path, public_keys: Vec<PublicKey>) -> Result<(), ConfigError> {
        let list = Self {
            format_version: FormatVersion,
            public_keys,
        };
        write_toml(&directory.join(Self::FILE_NAME), Visibility::Public, &list)
    }

    /// Fails if `directory` has a list with the public key of `key_file`.
    pub fn check_key_file(directory: &Path, key_file: &Path) -> Result<(), ConfigError> {
        let path = directory.join(Self::FILE_NAME);
        if !path.exists() {
            return Ok(());
        }
        let list: Self = read_toml(&path, Visibility::Public)?;
        let public_key = ReplicaKeys::load(key_file)?.to_signing_key().public_key();
        if !list.public_keys.contains(&public_key) {
            return Ok(());
        }
        let message = format!(
            "public_key={} was replaced, or is another replica's: use this replica's newest key file, \
             or create one with `vumara keys renew-replica`",
            hex::encode(public_key.0)
        );
        Err(ConfigError::new(key_file, message))
    }
}
