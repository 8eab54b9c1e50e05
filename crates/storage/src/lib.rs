//! A replica's durable state, as opaque bytes: a locked data directory that holds a write-ahead
//! log and snapshots. `docs/storage.md` lists the files, and `envelope` and `log::sector` their formats.
//!
//! Only [`DataDirectory::initialize`] creates a log that counts as intact without having been
//! written by a running replica. An empty directory is reported as [`LogState::Lost`].

mod directory;
mod envelope;
mod error;
mod file_system;
mod identity;
mod log;
mod pacer;
mod salvage;
mod snapshot;
mod upgrade;

pub use directory::{DataDirectory, LogLoss, LogState};
pub use error::StorageError;
pub use file_system::{File, FileSystem, LockGuard, OsFileSystem, ReadOnlyFileSystem};
pub use identity::{FORMAT_VERSION, Identity};
pub use log::{FILL_BYTE, LogOptions, LogRecord, SECTOR_BYTES, WriteAheadLog};
pub use salvage::Salvage;
pub use snapshot::{SnapshotStore, StoredSnapshot};
pub use upgrade::{StoredUpgrade, UpgradeFile};
