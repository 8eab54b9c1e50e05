//! Deletes old segments, and raises an alarm before one is deleted below its age limit.
//!
//! A segment's age counts by both the observer's clock and the labels. The size limit deletes only
//! after the alarm has been raised for a minute, which happens at 75% of that limit or of the
//! available disk. With under 128 MiB available, recording waits for that deletion.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result};
use vumara_service::read_available_bytes;

use super::{SegmentFile, SegmentHeader, list_segments};

/// The alarm is raised when the log exceeds this part of its size limit, or of its disk's space.
const ALARM_PERCENTAGE: u64 = 75;

/// The oldest segments are deleted when either limit is exceeded. The newest is always kept.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The total size of the segments.
    pub max_bytes: u64,
    /// The time since a segment was last written.
    pub max_age: Duration,
    /// How long the alarm must have been raised before `max_bytes` deletes anything.
    pub min_alarm_duration: Duration,
    /// With less space on the disk, recording waits until `max_bytes` has deleted what it will.
    pub min_available_bytes: u64,
}

impl Retention {
    /// Deletes nothing.
    pub const UNLIMITED: Self = Self {
        max_bytes: u64::MAX,
        max_age: Duration::MAX,
        min_alarm_duration: Duration::ZERO,
        min_available_bytes: 0,
    };
}

pub(super) struct Pruner {
    pub retention: Retention,
    /// Since when the space has been low.
    pub alarm_since: Option<Instant>,
    /// Whether the disk is nearly full, and only the alarm's duration delays a deletion.
    pub is_waiting_for_space: bool,
}

impl Pruner {
    /// Returns the remaining segments and their total size. `newest_time_ms` is the newest label.
    pub fn delete_segments(
        &mut self,
        directory: &Path,
        newest_time_ms: u64,
    ) -> Result<(Vec<SegmentFile>, u64)> {
        let Retention {
            max_bytes,
            max_age,
            min_alarm_duration,
            min_available_bytes,
        } = self.retention;
        let mut files = Vec::new();
        for file in list_segments(directory)? {
            // An operator may move old segments elsewhere at any time.
            files.extend(fs::metadata(&file.path).map(|metadata| (file, metadata)));
        }
        let mut byte_count: u64 = files.iter().map(|(_, metadata)| metadata.len()).sum();
        let available_bytes = read_available_bytes(directory)?;
        let capacity_bytes = max_bytes.min(byte_count.saturating_add(available_bytes));
        if byte_count <= capacity_bytes / 100 * ALARM_PERCENTAGE {
            self.alarm_since = None;
        } else if self.alarm_since.is_none() {
            self.alarm_since = Some(Instant::now());
            tracing::error!(
                byte_count,
                capacity_bytes,
                "the audit log is running out of space, and cannot keep segments up to their age limit"
            );
        }
        let may_delete_early = self
            .alarm_since
            .is_some_and(|since| since.elapsed() >= min_alarm_duration);
        // The observer's clock and the labels must agree, so that one wrong clock deletes nothing.
        let is_expired = |metadata: &fs::Metadata, later: &[(SegmentFile, fs::Metadata)]| {
            let mut headers = later
                .iter()
                .filter_map(|it| SegmentHeader::read(&it.0).ok());
            metadata
                .modified()
                .is_ok_and(|time| time.elapsed().is_ok_and(|age| age > max_age))
                && headers.next().is_some_and(|(header, _)| {
                    Duration::from_millis(
                        newest_time_ms.saturating_sub(header.start_batch().time_ms),
                    ) > max_age
                })
        };
        let mut retained = files.as_slice();
        while let [(file, metadata), later @ ..] = retained
            && !later.is_empty()
            && ((may_delete_early && byte_count > max_bytes) || is_expired(metadata, later))
        {
            for path in [&file.path, &file.get_discarded_path()] {
                match fs::remove_file(path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => {
                        result.with_context(|| format!("cannot delete {}", path.display()))?
                    }
                }
            }
            tracing::info!(file = %file.path.display(), "deleted a segment beyond the retention limits");
            byte_count -= metadata.len();
            retained = &retained[1..];
        }
        self.is_waiting_for_space =
            available_bytes < min_available_bytes && byte_count > max_bytes && retained.len() > 1;
        Ok((
            retained.iter().map(|(file, _)| file.clone()).collect(),
            byte_count,
        ))
    }
}
