//! The empty files that keep a replica from running, from `vumara recover collect` until the end of
//! `vumara recover install`. They are beside its key file, since its data directory may be damaged.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use vumara_config::sync_parent_directory;

use crate::ReplicaConfig;

/// States that a replica has stopped for good in `epoch`.
#[derive(Clone, Debug)]
pub struct StopMarker {
    /// Only the installation of a later epoch removes the marker.
    pub epoch: u32,
    /// The file.
    pub path: PathBuf,
}

fn get_name_prefix(config: &ReplicaConfig) -> String {
    format!("stopped-replica-{}-epoch-", config.replica_index)
}

impl StopMarker {
    /// Durably creates the marker of `epoch` for the replica of `config`, unless it exists.
    pub fn create(config: &ReplicaConfig, epoch: u32) -> io::Result<Self> {
        let path = (config.key_file).with_file_name(format!("{}{epoch}", get_name_prefix(config)));
        if !path.exists() {
            File::create(&path)?;
        }
        sync_parent_directory(&path)?;
        Ok(Self { epoch, path })
    }

    /// Returns the markers of the replica of `config`.
    pub fn list_all(config: &ReplicaConfig) -> io::Result<Vec<Self>> {
        let (prefix, mut markers) = (get_name_prefix(config), Vec::new());
        for entry in fs::read_dir(config.key_file.with_file_name("."))? {
            let name = entry?.file_name();
            let suffix = name.to_str().and_then(|name| name.strip_prefix(&prefix));
            if let Some(epoch) = suffix.and_then(|suffix| suffix.parse().ok()) {
                let path = config.key_file.with_file_name(name);
                markers.push(Self { epoch, path });
            }
        }
        Ok(markers)
    }
}
