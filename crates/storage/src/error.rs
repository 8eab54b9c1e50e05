use std::io;
use std::path::{Path, PathBuf};

use crate::{FORMAT_VERSION, Identity};

/// A failure after which the replica must stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and fields")]
pub enum StorageError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("data directory {} is locked by another process", path.display())]
    Locked { path: PathBuf },
    #[error("data directory {} belongs to {found}, expected {expected}", path.display())]
    ForeignDirectory {
        path: PathBuf,
        found: Identity,
        expected: Identity,
    },
    #[error("{} has format_version={found}, expected 1 to {FORMAT_VERSION}", path.display())]
    UnsupportedVersion { path: PathBuf, found: u32 },
    #[error("data directory {} is not empty", path.display())]
    NotEmpty { path: PathBuf },
    #[error("the write-ahead log is unusable after an earlier failure: {cause}")]
    LogFailed { cause: String },
}

/// Why stored data could not be read.
#[derive(Debug)]
pub(crate) enum ReadError {
    /// The data is missing or damaged, and can be recovered from peers.
    Corrupt(String),
    Fatal(StorageError),
}

impl From<StorageError> for ReadError {
    fn from(error: StorageError) -> Self {
        Self::Fatal(error)
    }
}

pub(crate) trait IoContext<T> {
    fn describe_failure(self, operation: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn describe_failure(self, operation: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| StorageError::Io {
            operation,
            path: path.to_owned(),
            cause,
        })
    }
}
