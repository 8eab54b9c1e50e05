//! Files that are replaced atomically: `payload`, then a trailer of format version and checksum.
//!
//! The metadata, manifest and snapshots are replaced atomically, and end with `VMRA`, the format
//! version (u32) and an XXH3-128 checksum. An older directory gets the current version before its
//! first new set or batch, and older programs then refuse it. Checksums detect accidents. What
//! comes from peers is verified against signatures.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3;

use crate::error::{IoContext, ReadError};
use crate::pacer::SyncPacer;
use crate::{FORMAT_VERSION, File, FileSystem, Identity, LockGuard, StorageError};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";

const MAGIC: &[u8; 4] = b"VMRA";
const CHECKSUM_BYTES: usize = 16;
pub(crate) const TRAILER_BYTES: usize = MAGIC.len() + 4 + CHECKSUM_BYTES;

/// A log sync waits behind whatever the device has queued, so bulk writes reach it in pieces.
pub(crate) const BULK_WRITE_BYTES: usize = 1 << 20;
/// A log sync also flushes the device's cache, so bulk writes leave at most this much there.
const BULK_SYNC_BYTES: u64 = 4 << 20;

/// The locked directory that the log and the snapshots share.
pub(crate) struct Volume {
    pub file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
    pub identity: Identity,
    /// Paces every sync except those of the log's own writes.
    pub pacer: SyncPacer,
    pub _lock: LockGuard,
}

impl Volume {
    pub fn list_names(&self) -> Result<Vec<String>, StorageError> {
        let mut names = self
            .file_system
            .list_directory(&self.path)
            .describe_failure("list", &self.path)?;
        names.sort();
        Ok(names)
    }

    pub fn sync_names(&self) -> Result<(), StorageError> {
        self.pacer
            .run_sync(|| self.file_system.sync_directory(&self.path))
            .describe_failure("sync", &self.path)
    }

    /// Creates the file `name`, and syncs it with `pieces` of at most [`BULK_WRITE_BYTES`] written
    /// consecutively from `offset`.
    pub fn write_bulk_file<'a>(
        &self,
        name: &str,
        mut offset: u64,
        pieces: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<NamedFile, StorageError> {
        let file = self.create_file(name)?;
        let pieces = Vec::from_iter(pieces);
        let byte_count: usize = pieces.iter().map(|piece| piece.len()).sum();
        let sync_count = (byte_count as u64 / BULK_SYNC_BYTES) as u32;
        let (mut written_back_offset, mut synced_offset) = (offset, offset);
        for piece in pieces {
            if offset - synced_offset >= BULK_SYNC_BYTES {
                self.pacer.run_partial_sync(sync_count, || file.sync())?;
                (written_back_offset, synced_offset) = (offset, offset);
            } else if offset - written_back_offset >= BULK_WRITE_BYTES as u64 {
                file.write_back()?;
                written_back_offset = offset;
            }
            file.write_at(offset, piece)?;
            offset += piece.len() as u64;
        }
        self.pacer.run_sync(|| file.sync())?;
        Ok(file)
    }

    pub fn remove_file(&self, name: &str) -> Result<(), StorageError> {
        let path = self.path.join(name);
        self.file_system
            .remove_file(&path)
            .describe_failure("remove", &path)
    }

    pub fn rename_file(&self, source: &str, destination: &str) -> Result<(), StorageError> {
        let path = self.path.join(source);
        self.file_system
            .rename_file(&path, &self.path.join(destination))
            .describe_failure("rename", &path)
    }

    fn create_file(&self, name: &str) -> Result<NamedFile, StorageError> {
        let path = self.path.join(name);
        let file = self
            .file_system
            .create_file(&path)
            .describe_failure("create", &path)?;
        Ok(NamedFile { file, path })
    }

    pub fn open_file(&self, name: &str) -> Result<NamedFile, ReadError> {
        let path = self.path.join(name);
        match self.file_system.open_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(ReadError::Corrupt(format!("{name} is missing")))
            }
            result => Ok(NamedFile {
                file: result.describe_failure("open", &path)?,
                path,
            }),
        }
    }

    /// Returns a checksum seed under which no other replica's or other name's data verifies.
    pub fn derive_seed(&self, name: &str) -> u64 {
        let encoded =
            borsh::to_vec(&(self.identity, name)).expect("encoding into a vector cannot fail");
        xxhash_rust::xxh3::xxh3_64(&encoded)
    }

    /// Atomically and durably replaces the file `name`. The payload is the concatenated `parts`.
    pub fn write_envelope(
        &self,
        name: &str,
        seed: u64,
        parts: &[&[u8]],
    ) -> Result<(), StorageError> {
        self.write_versioned_envelope(name, seed, FORMAT_VERSION, parts)
    }

    /// Like [`Self::write_envelope`], in the format `version`.
    pub fn write_versioned_envelope(
        &self,
        name: &str,
        seed: u64,
        version: u32,
        parts: &[&[u8]],
    ) -> Result<(), StorageError> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let mut trailer = [MAGIC.as_slice(), &version.to_le_bytes()].concat();
        let mut hasher = Xxh3::with_seed(seed);
        parts.iter().for_each(|part| hasher.update(part));
        hasher.update(&trailer);
        trailer.extend(hasher.digest128().to_le_bytes());
        let pieces = parts.iter().flat_map(|part| part.chunks(BULK_WRITE_BYTES));
        self.write_bulk_file(&temporary_name, 0, pieces.chain([trailer.as_slice()]))?;
        self.rename_file(&temporary_name, name)?;
        self.sync_names()
    }

    /// Returns the verified payload of the file `name`, and its format version.
    pub fn read_envelope(&self, name: &str, seed: u64) -> Result<(Vec<u8>, u32), ReadError> {
        let file = self.open_file(name)?;
        let mut bytes = vec![0; file.get_size()? as usize];
        file.read_at(0, &mut bytes)?;
        let Some(payload_bytes) = bytes.len().checked_sub(TRAILER_BYTES) else {
            return Err(ReadError::Corrupt(format!(
                "{name} is truncated to {} bytes",
                bytes.len()
            )));
        };
        let (content, checksum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
        if xxhash_rust::xxh3::xxh3_128_with_seed(content, seed).to_le_bytes() != checksum {
            return Err(ReadError::Corrupt(format!("{name} has a wrong checksum")));
        }
        let found = u32::from_le_bytes(*content.last_chunk().expect("the trailer holds a version"));
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(StorageError::UnsupportedVersion {
                path: file.path,
                found,
            }
            .into());
        }
        bytes.truncate(payload_bytes);
        Ok((bytes, found))
    }
}

/// A file whose errors name its path.
pub(crate) struct NamedFile {
    file: Box<dyn File>,
    path: PathBuf,
}

impl NamedFile {
    pub fn get_size(&self) -> Result<u64, StorageError> {
        self.file
            .get_size()
            .describe_failure("read the size of", &self.path)
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), StorageError> {
        self.file
            .read_at(offset, buffer)
            .describe_failure("read", &self.path)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        self.file
            .write_at(offset, bytes)
            .describe_failure("write", &self.path)
    }

    /// See [`File::prefetch_content`].
    pub fn prefetch_content(&self) {
        self.file.prefetch_content();
    }

    /// See [`File::bypass_page_cache`].
    pub fn into_uncached(self) -> Self {
        self.file.bypass_page_cache();
        self
    }

    fn write_back(&self) -> Result<(), StorageError> {
        self.file.write_back().describe_failure("write", &self.path)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.file.sync().describe_failure("sync", &self.path)
    }
}
