//! Exclusive access to the provisioning file and its public records.

use std::fs::File;
use std::path::{Path, PathBuf};

use crate::file::lock_file;
use crate::{ClusterConfig, ClusterDirectory, ConfigError, ProvisioningKeys};

/// The provisioning file, which no other process changes until this one has saved it.
pub struct ProvisioningFile {
    /// With the records of `key-records.toml`.
    pub keys: ProvisioningKeys,
    path: PathBuf,
    records_path: PathBuf,
    /// Of the cluster file, which guards the key records, and of `path`.
    _locks: [File; 2],
}

impl ProvisioningFile {
    /// Returns the path that the file has by default: beside the cluster file.
    pub fn get_default_path(config: &ClusterConfig) -> PathBuf {
        ClusterDirectory(config.path.with_file_name("")).get_provisioning_file()
    }

    /// Locks and reads the provisioning file of `config` at `path`.
    pub fn open(config: &ClusterConfig, path: &Path) -> Result<Self, ConfigError> {
        // If `path` names the cluster file, its second lock would wait forever.
        ProvisioningKeys::load(path, config.cluster_id)?;
        let locks = [lock_file(&config.path)?, lock_file(path)?];
        let mut keys = ProvisioningKeys::load(path, config.cluster_id)?;
        let records_path = (config.path).with_file_name(ClusterDirectory::KEY_RECORDS_FILE);
        keys.merge_records(&records_path)?;
        Ok(Self {
            keys,
            path: path.to_owned(),
            records_path,
            _locks: locks,
        })
    }

    /// Saves both files. No key that depends on a new record may be written before.
    pub fn save_keys(&self) -> Result<(), ConfigError> {
        (self.keys.save(&self.path))
            .and_then(|()| self.keys.save_records(&self.records_path))
            .map_err(|error| {
                let message = format!(
                    "cannot record the keys, so none were written: {}",
                    error.message
                );
                ConfigError::new(&error.path, message)
            })
    }
}
