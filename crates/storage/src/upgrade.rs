//! The record of the last upgrade, which is the only file that two releases both read. Its names
//! and its trailer must never change.

use std::path::Path;
use std::sync::Arc;

use crate::envelope::Volume;
use crate::error::{IoContext, ReadError};
use crate::pacer::SyncPacer;
use crate::{FileSystem, Identity, StorageError};

pub(crate) const PENDING_NAME: &str = "upgrade-pending";
const COMPLETE_NAME: &str = "upgrade";
/// The last imported record. It has the certificate of the complete one, and the state.
const SOURCE_NAME: &str = "upgrade-source";
const ENVELOPE_VERSION: u32 = 1;

/// The content of an [`UpgradeFile`].
pub struct StoredUpgrade {
    /// What was written.
    pub bytes: Vec<u8>,
    /// Whether the directory's other files may still be those of the outgoing release.
    pub is_pending: bool,
}

/// Accesses the record without the directory's lock. One of another identity counts as absent.
pub struct UpgradeFile(Volume);

impl UpgradeFile {
    /// The names of the files that can hold a record, newest first.
    pub const NAMES: [&str; 3] = [PENDING_NAME, COMPLETE_NAME, SOURCE_NAME];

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
            let is_pending = name == PENDING_NAME;
            match self.0.read_envelope(name, self.derive_seed()) {
                Ok((bytes, _)) => return Ok(Some(StoredUpgrade { bytes, is_pending })),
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
