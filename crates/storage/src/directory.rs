use std::io;
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use crate::envelope::{TEMPORARY_SUFFIX, Volume};
use crate::error::{IoContext, ReadError};
use crate::pacer::SyncPacer;
use crate::{
    FileSystem, Identity, LockGuard, LogOptions, LogRecord, SnapshotStore, StorageError,
    WriteAheadLog, log, snapshot, upgrade,
};

const METADATA_NAME: &str = "metadata";
/// The metadata must be readable under any identity, to name the owner of a foreign directory.
const METADATA_SEED: u64 = 0;

/// What [`DataDirectory::open_log`] found.
#[allow(clippy::large_enum_variant, reason = "one value exists per start")]
pub enum LogState {
    /// Every synced record that was not pruned is present. A torn last write has been erased.
    Intact {
        /// The log, positioned after its last record.
        log: WriteAheadLog,
        /// The records, in the order in which they were appended. All are durable.
        records: Vec<LogRecord>,
    },
    /// Records may be missing. Continue with [`DataDirectory::replace_log`].
    Lost(LogLoss),
}

/// Why a log cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogLoss {
    /// The directory was missing or held none of a replica's files.
    #[error("the data directory is empty")]
    Empty,
    /// A file is missing or damaged.
    #[error("the data directory is corrupt: {0}")]
    Corrupt(String),
}

/// An exclusively locked data directory. The lock lasts until this value, its log and its
/// snapshot stores have been dropped.
pub struct DataDirectory {
    volume: Arc<Volume>,
    metadata_loss: Option<LogLoss>,
}

impl DataDirectory {
    /// Locks the directory at `path`, creating it if it is missing.
    ///
    /// Refuses a directory of another identity or format version, and leaves it unchanged.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        identity: Identity,
    ) -> Result<Self, StorageError> {
        let volume = lock_volume(file_system, path, identity)?;
        let mut names = volume.list_names()?;
        names.retain(|name| is_storage_file(name));
        let metadata_loss = match check_metadata(&volume) {
            Ok(()) => None,
            Err(ReadError::Fatal(error)) => return Err(error),
            Err(ReadError::Corrupt(_)) if names.is_empty() => Some(LogLoss::Empty),
            Err(ReadError::Corrupt(reason)) => Some(LogLoss::Corrupt(reason)),
        };
        for name in names.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX)) {
            volume.remove_file(name)?;
        }
        // A killed process can leave a rename that is visible but not yet durable.
        volume.sync_names()?;
        Ok(Self {
            volume,
            metadata_loss,
        })
    }

    /// Locks a directory that has a pending [`crate::UpgradeFile`], and deletes the outgoing
    /// release's files, whatever their format. Continue with [`Self::convert_for_upgrade`].
    pub fn clear_for_upgrade(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        identity: Identity,
    ) -> Result<Self, StorageError> {
        let volume = lock_volume(file_system, path, identity)?;
        let names = volume.list_names()?;
        if !names.iter().any(|name| name == upgrade::PENDING_NAME) {
            // Another process had the lock, and has completed the record.
            let path = path.to_owned();
            return Err(StorageError::Locked { path });
        }
        // The record must be durable before the files that it replaces are gone.
        volume.sync_names()?;
        (names.iter().filter(|name| is_storage_file(name)))
            .try_for_each(|name| volume.remove_file(name))?;
        Ok(Self {
            volume,
            metadata_loss: Some(LogLoss::Empty),
        })
    }

    /// Creates the directory of a replica of a new cluster or epoch, with an intact, empty log.
    pub fn initialize(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        identity: Identity,
        options: LogOptions,
    ) -> Result<Self, StorageError> {
        let mut directory = Self::open(file_system, path, identity)?;
        if directory.metadata_loss != Some(LogLoss::Empty) {
            return Err(StorageError::NotEmpty {
                path: path.to_owned(),
            });
        }
        log::create_log(&directory.volume, options, 0, &[])?;
        directory.write_metadata()?;
        Ok(directory)
    }

    /// Verifies and reads the whole log. At most one log of a directory may be open at a time.
    pub fn open_log(&self, options: LogOptions) -> Result<LogState, StorageError> {
        if let Some(loss) = &self.metadata_loss {
            return Ok(LogState::Lost(loss.clone()));
        }
        match WriteAheadLog::open(&self.volume, options) {
            Ok((log, records)) => Ok(LogState::Intact { log, records }),
            Err(ReadError::Corrupt(reason)) => Ok(LogState::Lost(LogLoss::Corrupt(reason))),
            Err(ReadError::Fatal(error)) => Err(error),
        }
    }

    /// Sets a lost log aside and begins a new one whose first record is `record`.
    ///
    /// After a crash at any point the log is either still lost or begins with `record`.
    pub fn replace_log(
        &mut self,
        options: LogOptions,
        tick: u64,
        record: &[u8],
    ) -> Result<WriteAheadLog, StorageError> {
        log::create_log(&self.volume, options, tick, &[record])?;
        self.write_metadata()?;
        match self.open_log(options)? {
            LogState::Intact { log, .. } => Ok(log),
            LogState::Lost(loss) => Err(StorageError::LogFailed {
                cause: loss.to_string(),
            }),
        }
    }

    /// Creates a log with `records`, and calls `write_record` meanwhile. Devices wait for these
    /// syncs, and the pending record makes their order irrelevant, so they run in parallel.
    pub fn convert_for_upgrade(
        &mut self,
        tick: u64,
        records: &[&[u8]],
        write_record: impl FnOnce() -> Result<(), StorageError> + Send,
    ) -> Result<(), StorageError> {
        thread::scope(|scope| {
            let writers = [
                scope.spawn(write_record),
                scope.spawn(|| write_metadata(&self.volume)),
            ];
            let result = log::create_log(&self.volume, LogOptions::default(), tick, records);
            (writers.into_iter())
                .map(|writer| writer.join().unwrap_or_else(|it| resume_unwind(it)))
                .fold(result, Result::and)
        })?;
        self.metadata_loss = None;
        Ok(())
    }

    /// Returns a handle to the snapshots, which may be used from another thread.
    pub fn get_snapshot_store(&self) -> SnapshotStore {
        SnapshotStore::new(Arc::clone(&self.volume))
    }

    fn write_metadata(&mut self) -> Result<(), StorageError> {
        write_metadata(&self.volume)?;
        self.metadata_loss = None;
        Ok(())
    }
}

fn lock_volume(
    file_system: Arc<dyn FileSystem>,
    path: &Path,
    identity: Identity,
) -> Result<Arc<Volume>, StorageError> {
    file_system
        .create_directory(path)
        .describe_failure("create", path)?;
    let lock = lock_directory(&*file_system, path)?;
    Ok(Arc::new(Volume {
        file_system,
        path: path.to_owned(),
        identity,
        pacer: SyncPacer::default(),
        _lock: lock,
    }))
}

pub(crate) fn lock_directory(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<LockGuard, StorageError> {
    match file_system.lock_directory(path) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(StorageError::Locked {
            path: path.to_owned(),
        }),
        result => result.describe_failure("lock", path),
    }
}

pub(crate) fn is_storage_file(name: &str) -> bool {
    let name = name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name);
    name == METADATA_NAME || log::is_log_file(name) || snapshot::parse_height(name).is_some()
}

fn write_metadata(volume: &Volume) -> Result<(), StorageError> {
    let payload = borsh::to_vec(&volume.identity).expect("encoding into a vector cannot fail");
    volume.write_envelope(METADATA_NAME, METADATA_SEED, &[&payload])
}

/// Gives the metadata the current format version, unless it has that.
pub(crate) fn raise_metadata_version(volume: &Volume) -> Result<(), StorageError> {
    match volume.read_envelope(METADATA_NAME, METADATA_SEED) {
        Ok((_, crate::FORMAT_VERSION)) => Ok(()),
        _ => write_metadata(volume),
    }
}

/// Returns the owner of the directory, whatever `volume.identity` is.
pub(crate) fn read_metadata(volume: &Volume) -> Result<Identity, ReadError> {
    let (payload, _) = volume.read_envelope(METADATA_NAME, METADATA_SEED)?;
    borsh::from_slice(&payload)
        .map_err(|error| ReadError::Corrupt(format!("{METADATA_NAME} cannot be decoded: {error}")))
}

fn check_metadata(volume: &Volume) -> Result<(), ReadError> {
    let found = read_metadata(volume)?;
    if found != volume.identity {
        return Err(StorageError::ForeignDirectory {
            path: volume.path.clone(),
            found,
            expected: volume.identity,
        }
        .into());
    }
    Ok(())
}
