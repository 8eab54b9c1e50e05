//! The audit log: a directory of self-contained segments.
//!
//! # Format
//!
//! `EPOCH-HEIGHT.audit` ends at the first checkpoint after 5 minutes, 128 MiB or a sixteenth of
//! a retention limit, and may repeat its predecessor's last batches. It is synced every second. After a
//! crash an incomplete record is fetched again, and damaged ones move to a `.discarded` file.
//! `EPOCH.labels` holds the disputes as unsigned JSON, and `EPOCH.fork` the evidence.
//!
//! A segment starts with `VUMARAAL`, the `u32` version 5, and the extent: a `u64` that holds twice
//! the synced length, plus 1 if a successor exists, and its complement XOR (version - 2). A record
//! is a `u32` length, its complement, the payload, and 8 bytes of its BLAKE3 hash with the
//! zero-padded key `vumara audit record`. Integers are little-endian, and structures Borsh.
//!
//! The records have these payloads, in this order:
//!
//! - **First:** Cluster identifier, epoch, layout and rules digests; the checkpoint with 3
//!   signatures (none for the genesis); the previous segment's last proof; a recovered epoch's
//!   cluster file, as an optional string
//! - **Second:** The checkpoint's snapshot
//! - **Others:** A parent, a `u32` count, that many batches without their parents, and the last
//!   one's proof of finality
//!
//! Version 4 has the same framing. Versions 1 to 3 have no manifest, and version 3 lists the ancestors in
//! `EPOCH.ancestors`. Version 1 has no extent, and stores every parent.

mod ancestors;
mod fork;
mod labels;
pub mod record;
mod retention;
mod segment;
mod span;
mod writer;

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use vumara_protocol::BatchId;

pub(crate) use ancestors::{list_missed_epochs, to_batch};
pub use fork::{ForkEvidence, ForkProof};
pub use labels::{DisputedRange, LABEL_TOLERANCE_MS, Label, LabelRecord, Receipt};
pub use retention::Retention;
pub use segment::{SegmentHeader, SegmentReader};
pub use span::SegmentSpan;
pub use writer::{LogPosition, LogWriter};

use crate::format_time;

const SEGMENT_EXTENSION: &str = "audit";
/// Bytes that were cut from the end of a segment, because their checksum was wrong.
const DISCARDED_EXTENSION: &str = "discarded";

/// A segment's file. The order is that of the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentFile {
    /// The cluster's epoch.
    pub epoch: u32,
    /// The height of the segment's snapshot.
    pub height: u64,
    /// The file.
    pub path: PathBuf,
}

impl SegmentFile {
    fn new(directory: &Path, epoch: u32, height: u64) -> Self {
        let path = directory.join(format!("{epoch:010}-{height:020}.{SEGMENT_EXTENSION}"));
        Self {
            epoch,
            height,
            path,
        }
    }

    /// Returns the segment at `path`, if that has a segment's name.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let (epoch, height) = path.file_stem()?.to_str()?.split_once('-')?;
        let file = Self::new(path.parent()?, epoch.parse().ok()?, height.parse().ok()?);
        (file.path == path).then_some(file)
    }

    /// Returns the file that receives damaged bytes from the end of this segment.
    pub fn get_discarded_path(&self) -> PathBuf {
        self.path.with_extension(DISCARDED_EXTENSION)
    }
}

/// Lists the segments of all epochs in the directory `path`, or the one segment that it names.
pub fn list_segments(path: &Path) -> Result<Vec<SegmentFile>> {
    if path.is_file() {
        let file = SegmentFile::parse_path(path).with_context(|| {
            format!(
                "{} must be named EPOCH-HEIGHT.audit, as written",
                path.display()
            )
        })?;
        return Ok(vec![file]);
    }
    let describe_error = || format!("cannot list the audit log {}", path.display());
    let mut files = Vec::new();
    for entry in fs::read_dir(path).with_context(describe_error)? {
        let path = entry.with_context(describe_error)?.path();
        files.extend(SegmentFile::parse_path(&path));
    }
    files.sort();
    Ok(files)
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => result
            .map(Some)
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Final batches that the log lacks, because no replica had them any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    /// The first missing height.
    pub first_height: u64,
    /// The last missing height.
    pub last_height: u64,
    /// The time of the last batch before the gap.
    pub from_time_ms: u64,
    /// The time of the last missing batch.
    pub to_time_ms: u64,
}

impl Gap {
    /// Returns the gap between the log's `last_batch` and the batch of the next snapshot.
    pub fn find_between(last_batch: BatchId, snapshot_batch: BatchId) -> Option<Self> {
        (snapshot_batch.height > last_batch.height).then(|| Self {
            first_height: last_batch.height + 1,
            last_height: snapshot_batch.height,
            from_time_ms: last_batch.time_ms,
            to_time_ms: snapshot_batch.time_ms,
        })
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "heights {} to {} ({} to {})",
            self.first_height,
            self.last_height,
            format_time(self.from_time_ms),
            format_time(self.to_time_ms)
        )
    }
}
