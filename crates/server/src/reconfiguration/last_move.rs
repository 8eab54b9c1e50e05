//! Keeps a moved replica from starting again on its old machine, where two processes would then vote
//! with one key. Without `listen.peer` it cannot bind the new address there.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{ClusterConfig, FormatVersion, Visibility, read_toml, write_toml};

use crate::ReplicaConfig;

/// What the data directory records of the last start.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LastMoveFile {
    format_version: FormatVersion,
    /// The last change that moved the replica, or 0.
    configuration_number: u32,
    listen_address: SocketAddr,
}

pub(super) struct LastMove {
    path: PathBuf,
    current: LastMoveFile,
}

impl LastMove {
    /// Returns `None` for a replica that listens on its published address.
    pub fn find(config: &ReplicaConfig, cluster: &ClusterConfig) -> Option<Self> {
        let chain = cluster.to_chain();
        let mut amendments = chain.iter_links().map(|link| &link.amendment);
        let last_move = amendments.rfind(|amendment| {
            (amendment.replica.as_ref())
                .is_some_and(|it| it.index == config.replica_index && it.addresses.is_some())
        });
        Some(Self {
            path: config.data_directory.join("last-move.toml"),
            current: LastMoveFile {
                format_version: FormatVersion,
                configuration_number: last_move.map_or(0, |amendment| amendment.number),
                listen_address: config.listen.peer?,
            },
        })
    }

    /// A missing or damaged file is a new disk.
    pub fn check_stored(&self) -> Result<()> {
        let stored = read_toml::<LastMoveFile>(&self.path, Visibility::Public);
        let (number, address) = (
            self.current.configuration_number,
            self.current.listen_address,
        );
        ensure!(
            !stored
                .is_ok_and(|it| it.configuration_number < number && it.listen_address == address),
            "configuration_number={number} has moved this replica since it last ran with \
             listen.peer={address}: only if this is its new machine, delete {}",
            self.path.display()
        );
        Ok(())
    }

    /// The data directory must be locked.
    pub fn write_file(&self) -> Result<()> {
        let temporary_path = self.path.with_extension("new");
        // Only an interrupted call leaves this file.
        _ = fs::remove_file(&temporary_path);
        write_toml(&temporary_path, Visibility::Public, &self.current)?;
        fs::rename(&temporary_path, &self.path)?;
        Ok(File::open(self.path.with_file_name("."))?.sync_all()?)
    }
}
