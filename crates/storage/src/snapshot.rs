//! Snapshot files and their pruning.
//!
//! So that log syncs never queue behind much of a snapshot, each MiB is passed to the device before
//! the next is written, and every 4 MiB are synced. Once 5 replicas, including this one, have
//! synced a checkpoint, older snapshots are deleted. Earlier segments are recycled once the archive
//! has also synced their batches, unless it is disabled, has failed, has hung for 30 s, or lags by
//! more than the replica keeps in memory or in its log.

use std::sync::Arc;

use crate::envelope::Volume;
use crate::error::ReadError;
use crate::{FORMAT_VERSION, StorageError};

const NAME_PREFIX: &str = "snapshot-";

/// A snapshot whose checksum was verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredSnapshot {
    /// The height under which it was written.
    pub height: u64,
    /// Its content.
    pub bytes: Vec<u8>,
}

/// The snapshot files of a data directory, by height.
#[derive(Clone)]
pub struct SnapshotStore {
    volume: Arc<Volume>,
}

impl SnapshotStore {
    pub(crate) fn new(volume: Arc<Volume>) -> Self {
        Self { volume }
    }

    /// Atomically writes or replaces the snapshot at `height` with the concatenated `parts`. It is
    /// durable on return.
    pub fn write_snapshot(&self, height: u64, parts: &[&[u8]]) -> Result<(), StorageError> {
        self.write_versioned_snapshot(height, FORMAT_VERSION, parts)
    }

    /// Like [`Self::write_snapshot`], for content that a program of format `version` can read.
    pub fn write_versioned_snapshot(
        &self,
        height: u64,
        version: u32,
        parts: &[&[u8]],
    ) -> Result<(), StorageError> {
        let (name, version) = (format_name(height), version.clamp(1, FORMAT_VERSION));
        self.volume.pacer.begin_snapshot();
        self.volume
            .write_versioned_envelope(&name, self.volume.derive_seed(&name), version, parts)
    }

    /// Stops delaying syncs on a slow disk, because devices will wait for the next snapshot.
    pub fn stop_pacing(&self) {
        self.volume.pacer.stop_pacing();
    }

    /// The same, until a call without `is_suspended`.
    pub fn suspend_pacing(&self, is_suspended: bool) {
        self.volume.pacer.suspend_pacing(is_suspended);
    }

    /// Returns the heights of all snapshot files, valid or not, in ascending order.
    pub fn list_heights(&self) -> Result<Vec<u64>, StorageError> {
        Ok(self
            .volume
            .list_names()?
            .iter()
            .filter_map(|name| parse_height(name))
            .collect())
    }

    /// Returns the snapshot at `height`, or `None` if it is missing or damaged.
    pub fn load_snapshot(&self, height: u64) -> Result<Option<StoredSnapshot>, StorageError> {
        let name = format_name(height);
        match self
            .volume
            .read_envelope(&name, self.volume.derive_seed(&name))
        {
            Ok((bytes, _)) => Ok(Some(StoredSnapshot { height, bytes })),
            Err(ReadError::Corrupt(reason)) => {
                tracing::warn!(height, reason, "ignoring an unreadable snapshot");
                Ok(None)
            }
            Err(ReadError::Fatal(error)) => Err(error),
        }
    }

    /// Returns the valid snapshot with the greatest height.
    pub fn load_newest_snapshot(&self) -> Result<Option<StoredSnapshot>, StorageError> {
        let mut heights = self.list_heights()?.into_iter().rev();
        heights
            .find_map(|height| self.load_snapshot(height).transpose())
            .transpose()
    }

    /// Deletes every snapshot whose height `should_delete` accepts.
    pub fn delete_snapshots(
        &self,
        should_delete: impl Fn(u64) -> bool,
    ) -> Result<(), StorageError> {
        let mut heights = self
            .list_heights()?
            .into_iter()
            .filter(|&height| should_delete(height));
        heights.try_for_each(|height| self.volume.remove_file(&format_name(height)))
    }
}

/// Zero padding makes the order of names the order of heights.
pub(crate) fn format_name(height: u64) -> String {
    format!("{NAME_PREFIX}{height:020}")
}

pub(crate) fn parse_height(name: &str) -> Option<u64> {
    name.strip_prefix(NAME_PREFIX)?
        .parse()
        .ok()
        .filter(|&height| format_name(height) == name)
}
