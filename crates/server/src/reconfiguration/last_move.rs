//! Keeps a moved replica from starting again on its old machine, where two processes would then vote
//! with one key. Without `listen.peer` it cannot bind the new address there. It also tells disaster
//! recovery that the replica has left a data directory behind.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{ClusterConfig, FormatVersion, Visibility, read_toml, replace_toml};
use vumara_protocol::{PublicKey, ReplicaId};

use crate::ReplicaConfig;

/// Records, in the data directory, the address and key of the last start.
pub const LAST_MOVE_FILE: &str = "last-move.toml";

/// What the data directory records of the last start.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LastMoveFile {
    format_version: FormatVersion,
    /// The last change that moved the replica, or 0.
    configuration_number: u32,
    /// Absent for a replica that listens on its published address.
    listen_address: Option<SocketAddr>,
    public_key: Option<PublicKey>,
}

pub(super) struct LastMove {
    path: PathBuf,
    current: LastMoveFile,
}

/// Returns the number of the last change that gave `replica` other addresses, or 0.
fn find_move_number(cluster: &ClusterConfig, replica: ReplicaId) -> u32 {
    let (mut number, mut addresses) = (0, cluster.initial().get_replica(replica).addresses);
    for link in cluster.to_chain().iter_links() {
        let change = (link.amendment.replica.as_ref()).filter(|it| it.index == replica);
        if let Some(next) = change
            .and_then(|it| it.addresses)
            .filter(|it| *it != addresses)
        {
            (number, addresses) = (link.amendment.number, next);
        }
    }
    number
}

/// Returns the oldest configuration that `replica` can have started with before it signed `tick`.
fn infer_last_start(cluster: &ClusterConfig, replica: ReplicaId, tick: u64) -> LastMoveFile {
    let mut inferred = LastMoveFile {
        format_version: FormatVersion,
        configuration_number: 0,
        listen_address: None,
        public_key: Some(cluster.initial().get_replica(replica).public_key),
    };
    for link in cluster.to_chain().iter_links() {
        let key = link.amendment.get_new_key().filter(|it| it.0 == replica);
        if link.epoch < cluster.epoch || (key.is_some() && link.first_tick <= tick) {
            inferred.configuration_number = link.amendment.number;
            inferred.public_key = key.map(|it| it.1).or(inferred.public_key);
        }
    }
    inferred
}

/// Returns the number of a change that has moved `replica` or replaced its key since it last started
/// on `data_directory`. Either ends its process, and the next one may have used another disk.
///
/// Earlier releases did not record their starts. Only `signed_tick`, the last one that the replica
/// signed there, then shows that it has started since a change.
pub fn find_later_change(
    data_directory: &Path,
    cluster: &ClusterConfig,
    replica: ReplicaId,
    signed_tick: u64,
) -> Option<u32> {
    let stored =
        read_toml::<LastMoveFile>(&data_directory.join(LAST_MOVE_FILE), Visibility::Public)
            .unwrap_or_else(|_| infer_last_start(cluster, replica, signed_tick));
    let move_number = find_move_number(cluster, replica);
    if move_number > stored.configuration_number {
        return Some(move_number);
    }
    let mut key = cluster.initial().get_replica(replica).public_key;
    for link in cluster.to_chain().iter_links() {
        if let Some((_, next)) = link.amendment.get_new_key().filter(|it| it.0 == replica)
            && Some(std::mem::replace(&mut key, next)) == stored.public_key
        {
            return Some(link.amendment.number);
        }
    }
    None
}

impl LastMove {
    pub fn find(config: &ReplicaConfig, cluster: &ClusterConfig, public_key: PublicKey) -> Self {
        Self {
            path: config.data_directory.join(LAST_MOVE_FILE),
            current: LastMoveFile {
                format_version: FormatVersion,
                configuration_number: find_move_number(cluster, config.replica_index),
                listen_address: config.listen.peer,
                public_key: Some(public_key),
            },
        }
    }

    /// A missing or damaged file is a new disk.
    pub fn check_stored(&self) -> Result<()> {
        let stored = read_toml::<LastMoveFile>(&self.path, Visibility::Public);
        let number = self.current.configuration_number;
        let Some(address) = self.current.listen_address else {
            return Ok(());
        };
        ensure!(
            !stored.is_ok_and(
                |it| it.configuration_number < number && it.listen_address == Some(address)
            ),
            "configuration_number={number} has moved this replica since it last ran with \
             listen.peer={address}: only if this is its new machine, delete {}",
            self.path.display()
        );
        Ok(())
    }

    /// The data directory must be open, which has also synced its names.
    pub fn write_file(&self) -> Result<()> {
        // A slow disk needs its syncs for catching up.
        if read_toml::<LastMoveFile>(&self.path, Visibility::Public)
            .is_ok_and(|it| it == self.current)
        {
            return Ok(());
        }
        Ok(replace_toml(&self.path, Visibility::Public, &self.current)?)
    }
}
