//! The record of the last upgrade and its state, which are the only files that two releases both
//! read. Their names and their trailers must never change.

use std::path::Path;
use std::sync::Arc;

use crate::envelope::Volume;
use crate::error::{IoContext, ReadError};
use crate::pacer::SyncPacer;
use crate::{FileSystem, Identity, StorageError, snapshot};

pub(crate) const PENDING_NAME: &str = "upgrade-pending";
const COMPLETE_NAME: &str = "upgrade";
/// The last imported record. It has the certificate of the complete one, and the state.
const SOURCE_NAME: &str = "upgrade-source";
/// A second name of the snapshot file at an upgrade, which outlasts the conversion.
const STATE_NAME: &str = "upgrade-state";
const ENVELOPE_VERSION: u32 = 1;

/// The content of an [`UpgradeFile`].
pub struct StoredUpgrade {
    /// What was written.
    pub bytes: Vec<u8>,
    /// Whether the directory's other files may still be those of the outgoing release.
    pub is_pending: bool,
    /// Whether it is the complete record, which has only the certificate.
    pub is_complete: bool,
}

/// Accesses the record without the directory's lock. One of another identity counts as absent.
pub struct UpgradeFile(Volume);

impl UpgradeFile {
    /// The names of the files that can hold a record, newest first.
    const NAMES: [&str; 3] = [PENDING_NAME, COMPLETE_NAME, SOURCE_NAME];

    /// Returns whether the file `name` holds a record or its state.
    pub fn is_upgrade_file(name: &str) -> bool {
        name == STATE_NAME || Self::NAMES.contains(&name)
    }

    /// Accesses no file.
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path, identity: Identity) -> Self {
        Self(Volume {
            file_system,
            path: directory.to_owned(),
            identity,
            pacer: SyncPacer::default(),
            _lock: Box::new(()),
        })
    }

    /// Returns the newest valid record.
    pub fn read_record(&self) -> Result<Option<StoredUpgrade>, StorageError> {
        for name in Self::NAMES {
            let (is_pending, is_complete) = (name == PENDING_NAME, name == COMPLETE_NAME);
            match self.0.read_envelope(name, self.derive_seed()) {
                Ok((bytes, _)) => {
                    return Ok(Some(StoredUpgrade {
                        bytes,
                        is_pending,
                        is_complete,
                    }));
                }
                Err(ReadError::Corrupt(_)) => {}
                Err(ReadError::Fatal(error)) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Returns every record that can be read.
    pub fn salvage_records(&self) -> Vec<Vec<u8>> {
        let read_file = |name| Some(self.0.read_envelope(name, self.derive_seed()).ok()?.0);
        Self::NAMES.into_iter().filter_map(read_file).collect()
    }

    /// Durably keeps the snapshot file at `height` for [`Self::read_linked_snapshot`], without writing it
    /// again. Returns `false` if the file is gone, or the file system has no hard links.
    pub fn link_snapshot(&self, height: u64) -> Result<bool, StorageError> {
        if self.0.list_names()?.iter().any(|name| name == STATE_NAME) {
            self.0.remove_file(STATE_NAME)?;
        }
        let [source, link] =
            [&snapshot::format_name(height), STATE_NAME].map(|it| self.0.path.join(it));
        let is_linked = self.0.file_system.link_file(&source, &link).is_ok();
        self.0.sync_names()?;
        Ok(is_linked)
    }

    /// Returns the content of the linked snapshot, if it is intact and of `height`.
    pub fn read_linked_snapshot(&self, height: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let seed = self.0.derive_seed(&snapshot::format_name(height));
        match self.0.read_envelope(STATE_NAME, seed) {
            Ok((bytes, _)) => Ok(Some(bytes)),
            Err(ReadError::Corrupt(_)) => Ok(None),
            Err(ReadError::Fatal(error)) => Err(error),
        }
    }

    /// Atomically and durably writes a pending record.
    pub fn write_pending_record(&self, bytes: &[u8]) -> Result<(), StorageError> {
        let Volume {
            file_system, path, ..
        } = &self.0;
        (file_system.create_directory(path)).describe_failure("create", path)?;
        self.write_file(PENDING_NAME, bytes)
    }

    /// Durably writes a complete record, and keeps a pending one as the source. The pending one still
    /// takes precedence, until [`Self::delete_pending_record`].
    pub fn write_complete_record(&self, bytes: &[u8]) -> Result<(), StorageError> {
        let names = self.0.list_names()?;
        let has_file = |expected| names.iter().any(|name| name == expected);
        if has_file(PENDING_NAME) {
            if has_file(SOURCE_NAME) {
                self.0.remove_file(SOURCE_NAME)?;
            }
            // Unlike a rename, this cannot lose both names.
            let [pending, source] = [PENDING_NAME, SOURCE_NAME].map(|it| self.0.path.join(it));
            if self.0.file_system.link_file(&pending, &source).is_err() {
                // The file system may have no hard links.
                if let Some(record) = self.read_record()?.filter(|it| it.is_pending) {
                    self.write_file(SOURCE_NAME, &record.bytes)?;
                }
            }
        }
        self.write_file(COMPLETE_NAME, bytes)
    }

    /// Durably makes the complete record the newest.
    pub fn delete_pending_record(&self) -> Result<(), StorageError> {
        self.0.remove_file(PENDING_NAME)?;
        self.0.sync_names()
    }

    fn write_file(&self, name: &str, bytes: &[u8]) -> Result<(), StorageError> {
        (self.0).write_versioned_envelope(name, self.derive_seed(), ENVELOPE_VERSION, &[bytes])
    }

    fn derive_seed(&self) -> u64 {
        self.0.derive_seed(COMPLETE_NAME)
    }
}
