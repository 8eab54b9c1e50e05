//! The statements of the recovery keys that a device, console or observer has adopted and stored.
//!
//! Each has its own file, so processes that share a directory need no lock.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use vumara_change::PublishedChange;
use vumara_protocol::{Cluster, ClusterId, SignedStatement, StatementError};

use crate::{
    ClusterConfig, ClusterDirectory, ConfigError, create_missing_directory, read_statements,
    sync_parent_directory, write_statements,
};

const MANIFEST_EXTENSION: &str = "manifest";
const REPLACEMENT_EXTENSION: &str = "replacement";

/// A file `CLUSTER_ID-KEY_SET-EPOCH.manifest`, or `.replacement` for the next recovery keys. Files
/// compare in the order in which their statements apply.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StatementFile {
    key_set: u32,
    is_replacement: bool,
    /// The epoch in its name. A reader has adopted that epoch, even if the file is damaged.
    pub epoch: u32,
    /// The file.
    pub path: PathBuf,
}

impl StatementFile {
    /// Lists the files of `cluster_id` in `directory`, which may be missing, in order.
    pub fn list_files(directory: &Path, cluster_id: ClusterId) -> Result<Vec<Self>, ConfigError> {
        let entries = match fs::read_dir(directory).and_then(Iterator::collect) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.map_err(|error| ConfigError::new(directory, error))?,
        };
        let prefix = format!("{cluster_id}-");
        let parse_name = |entry: &fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (stem, extension) = name.strip_prefix(&prefix)?.split_once('.')?;
            let (key_set, epoch) = stem.split_once('-')?;
            let file = Self {
                key_set: key_set.parse().ok()?,
                is_replacement: extension == REPLACEMENT_EXTENSION,
                epoch: epoch.parse().ok()?,
                path: entry.path(),
            };
            (file.is_replacement || extension == MANIFEST_EXTENSION).then_some(file)
        };
        let mut files = Vec::from_iter(entries.iter().filter_map(parse_name));
        files.sort();
        Ok(files)
    }

    /// Returns the unverified statements of the readable files, in order. A fault of the disk must not
    /// prevent a stop order, so it is left to a device's client to refuse one.
    pub fn read_intact_statements(directory: &Path, cluster_id: ClusterId) -> Vec<SignedStatement> {
        let files = Self::list_files(directory, cluster_id).unwrap_or_default();
        Vec::from_iter(files.iter().filter_map(|file| file.read_statement().ok()))
    }

    /// Returns whether the name is that of a statement which would advance `cluster`.
    pub fn follows(&self, cluster: &Cluster) -> bool {
        cluster.recovery_keys.map(|keys| keys.key_set) == Some(self.key_set)
            && (self.is_replacement || self.epoch > cluster.epoch)
    }

    /// Reads the statement, without verifying it.
    pub fn read_statement(&self) -> Result<SignedStatement, ConfigError> {
        (read_statements(&self.path)?.pop())
            .ok_or_else(|| ConfigError::new(&self.path, "the file has no statement"))
    }

    /// Makes `signed` durable in `directory`, which is created if it is missing.
    pub fn write_statement(directory: &Path, signed: &SignedStatement) -> Result<(), ConfigError> {
        let (statement, statements) = (&signed.statement, std::slice::from_ref(signed));
        let extension = match statement.get_manifest() {
            Some(_) => MANIFEST_EXTENSION,
            None => REPLACEMENT_EXTENSION,
        };
        let (cluster_id, key_set, epoch) =
            (statement.cluster_id, statement.key_set, statement.epoch);
        let path = directory.join(format!("{cluster_id}-{key_set}-{epoch}.{extension}"));
        let describe_error = |error| ConfigError::new(&path, error);
        create_missing_directory(directory).map_err(describe_error)?;
        match read_statements(&path).is_ok_and(|stored| stored == statements) {
            // Its writer has synced the content, but perhaps not the directory yet.
            true => sync_parent_directory(&path).map_err(describe_error),
            false => write_statements(&path, statements),
        }
    }
}

impl ClusterConfig {
    /// Returns where clients store links and statements: `VUMARA_LINK_DIRECTORY`, or `links` beside
    /// the cluster file.
    pub fn get_link_directory(&self) -> PathBuf {
        (std::env::var_os("VUMARA_LINK_DIRECTORY").filter(|it| !it.is_empty()))
            .map_or_else(|| self.path.with_file_name("links"), PathBuf::from)
    }

    /// Verifies `signed`, and takes its recovery keys or its epoch. Call it before changes are added.
    pub fn adopt_statement(&mut self, signed: &SignedStatement) -> Result<(), StatementError> {
        let state = (self.to_recovery_state()).ok_or(StatementError::TooFewSigners(0))?;
        let next = state.verify_statement(signed)?;
        if next.epoch > state.epoch {
            *self = (self.adopt_manifest(&signed.statement)).or(Err(StatementError::Malformed))?;
        }
        self.recovery_keys = Some(next.keys);
        Ok(())
    }

    /// Returns the configuration after those of `statements` that are valid, with the changes that
    /// it inherits, or `None` if none is.
    pub fn follow_statements(&self, statements: &[SignedStatement]) -> Option<Self> {
        let mut next = self.initial().clone();
        (statements.iter()).for_each(|signed| _ = next.adopt_statement(signed));
        if next == *self.initial() {
            return None;
        }
        for change in self.published_changes() {
            if next.add_change(PublishedChange::clone(change)).is_err() {
                break;
            }
        }
        // A reader in the new epoch may have saved more. Loading has reported a damaged file.
        _ = next.read_changes(&self.path.with_file_name(ClusterDirectory::CHANGES_FILE));
        Some(next)
    }

    /// Adopts the valid statements in `directory`.
    pub fn adopt_stored_statements(&mut self, directory: &Path) {
        for signed in StatementFile::read_intact_statements(directory, self.cluster_id) {
            _ = self.adopt_statement(&signed);
        }
    }
}
