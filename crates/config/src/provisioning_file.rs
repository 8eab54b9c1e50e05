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

/// Returns the directory of the cluster file, or the one from which a recovery has moved that file.
fn get_machine_directory(config: &ClusterConfig) -> PathBuf {
    let directory = config.path.with_file_name("");
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    match name.starts_with(ClusterDirectory::EPOCH_BACKUP_PREFIX) {
        true => directory.with_file_name(""),
        false => directory,
    }
}

impl ProvisioningFile {
    /// Returns the path that the file has by default: beside the cluster file.
    pub fn get_default_path(config: &ClusterConfig) -> PathBuf {
        ClusterDirectory(get_machine_directory(config)).get_provisioning_file()
    }

    /// Locks and reads the provisioning file of `config` at `path`.
    pub fn open(config: &ClusterConfig, path: &Path) -> Result<Self, ConfigError> {
        // If `path` names the cluster file, its second lock would wait forever.
        ProvisioningKeys::load(path, config.cluster_id)?;
        let locks = [lock_file(&config.path)?, lock_file(path)?];
        let mut keys = ProvisioningKeys::load(path, config.cluster_id)?;
        let records_path = get_machine_directory(config).join(ClusterDirectory::KEY_RECORDS_FILE);
        keys.merge_records(&records_path)?;
        Ok(Self {
            keys,
            path: path.to_owned(),
            records_path,
            _locks: locks,
        })
    }

    /// Fails if a recovery has ended the epoch of `config`.
    pub fn check_epoch(&self, config: &ClusterConfig) -> Result<(), ConfigError> {
        let (epoch, signed_epoch) = (config.epoch, self.keys.recovery.signed_epoch);
        if epoch >= signed_epoch {
            return Ok(());
        }
        let message = format!(
            "epoch={epoch} has ended, since the recovery keys have signed epoch={signed_epoch}: first run \
             `vumara recover install --cluster FILE DIRECTORY` with the output of that recovery"
        );
        Err(ConfigError::new(&config.path, message))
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
