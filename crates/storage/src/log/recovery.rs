//! Reads a log, and tells a torn last write from corruption.

use std::ops::Range;

use super::manifest::Manifest;
use super::sector::{FILL_BYTE, SECTOR_BYTES, Sector, decode_records, decode_sector};
use super::{LogRecord, SegmentIndex};
use crate::envelope::{NamedFile, Volume};
use crate::error::ReadError;

/// The disk reads this many segments while one is verified. Writes leave none in the page cache.
const PREFETCHED_SEGMENT_COUNT: usize = 4;

pub(super) struct RecoveredLog {
    pub records: Vec<LogRecord>,
    pub index: SegmentIndex,
    /// The position after the last complete write.
    pub end_position: u64,
    /// One file per entry of the manifest.
    pub files: Vec<NamedFile>,
    last_write: Range<u64>,
    /// The sectors of a torn last write.
    torn_positions: Vec<u64>,
}

/// Returns the records of the log if provably none is missing. It writes nothing.
pub(crate) fn verify_log(volume: &Volume) -> Result<Vec<LogRecord>, ReadError> {
    let manifest = Manifest::read(volume)?;
    if manifest.is_zero_filled() {
        return Err(ReadError::Corrupt(format!(
            "in a log of format_version={}, a zeroed end cannot be told from an unwritten one",
            manifest.stored_version
        )));
    }
    Ok(scan_log(volume, &manifest)?.records)
}

/// Verifies every sector.
fn scan_log(volume: &Volume, manifest: &Manifest) -> Result<RecoveredLog, ReadError> {
    let seed = manifest.derive_sector_seed(volume);
    let mut log = RecoveredLog {
        records: Vec::new(),
        index: SegmentIndex::new(manifest.sectors_per_segment),
        end_position: manifest.first_position,
        files: Vec::new(),
        last_write: 0..0,
        torn_positions: Vec::new(),
    };
    // The sectors found so far of the write that starts at `log.end_position`.
    let mut write_payload = Vec::new();
    let mut segment = vec![0; manifest.get_segment_bytes()];
    let names = Vec::from_iter((manifest.file_ids.iter()).map(|id| manifest.format_file_name(*id)));
    let files: Vec<_> =
        (names.iter().map(|name| volume.open_file(name))).collect::<Result<_, _>>()?;
    (files.iter().take(PREFETCHED_SEGMENT_COUNT)).for_each(NamedFile::prefetch_content);
    for (index, (name, file)) in names.iter().zip(&files).enumerate() {
        if let Some(later_file) = files.get(index + PREFETCHED_SEGMENT_COUNT) {
            later_file.prefetch_content();
        }
        let segment_index = manifest.get_first_segment() + index as u64;
        let size = file.get_size()?;
        if size != segment.len() as u64 {
            return Err(ReadError::Corrupt(format!(
                "{name} has {size} bytes, expected {}",
                segment.len()
            )));
        }
        file.read_at(0, &mut segment)?;
        let segment_position = segment_index * manifest.sectors_per_segment;
        for (position, sector) in (segment_position..).zip(segment.as_chunks::<SECTOR_BYTES>().0) {
            if position < manifest.first_position {
                continue;
            }
            let describe_corruption = |problem: &str| {
                let offset = (position - segment_position) * SECTOR_BYTES as u64;
                ReadError::Corrupt(format!("the sector at offset={offset} of {name} {problem}"))
            };
            let (index, sector_count, payload) = match decode_sector(seed, position, sector) {
                Sector::Unwritten => continue,
                Sector::Zeroed if manifest.is_zero_filled() => continue,
                Sector::Zeroed => return Err(describe_corruption("reads as zeros")),
                Sector::Damaged => return Err(describe_corruption("has a wrong checksum")),
                Sector::Valid {
                    index,
                    sector_count,
                    payload,
                } => (index, sector_count, payload),
            };
            // A write starts only after the previous one was synced, so a gap before it is not a tear.
            if log.end_position + u64::from(index) != position {
                return Err(describe_corruption("follows an incomplete write"));
            }
            write_payload.extend_from_slice(payload);
            log.torn_positions.push(position);
            if log.torn_positions.len() == sector_count as usize {
                let first_record = log.records.len();
                decode_records(&write_payload, &mut log.records)
                    .ok_or_else(|| describe_corruption("ends a write with a truncated record"))?;
                let ticks = log.records[first_record..].iter().map(|record| record.tick);
                log.index
                    .record_write(log.end_position, ticks.max().unwrap_or(0));
                log.last_write = log.end_position..position + 1;
                log.end_position = position + 1;
                write_payload.clear();
                log.torn_positions.clear();
            }
        }
    }
    log.files = files;
    // Pruning keeps the newest write.
    if manifest.first_position > 0 && log.last_write.is_empty() {
        return Err(ReadError::Corrupt(format!(
            "the log has no write at first_position={}",
            manifest.first_position
        )));
    }
    Ok(log)
}

/// Verifies every sector, erases a torn last write and makes the remaining records durable.
pub(super) fn recover_log(volume: &Volume, manifest: &Manifest) -> Result<RecoveredLog, ReadError> {
    let log = scan_log(volume, manifest)?;
    if !log.torn_positions.is_empty() {
        tracing::warn!(
            sector_count = log.torn_positions.len(),
            "erasing a torn last write from the log"
        );
    }
    let locate_sector = |position: u64| {
        let segment_index = position / manifest.sectors_per_segment - manifest.get_first_segment();
        let offset = position % manifest.sectors_per_segment * SECTOR_BYTES as u64;
        (&log.files[segment_index as usize], offset)
    };
    for (file, offset) in log.torn_positions.iter().copied().map(locate_sector) {
        file.write_at(offset, &[FILL_BYTE; SECTOR_BYTES])?;
    }
    // The last write can be visible but not durable: its process was killed, or its sync failed.
    // After a failure Linux keeps the pages and marks them clean, so they must be written again.
    let mut sector = [0; SECTOR_BYTES];
    for (file, offset) in log.last_write.clone().map(locate_sector) {
        file.read_at(offset, &mut sector)?;
        file.write_at(offset, &sector)?;
    }
    // Earlier writes were synced before the next one began, and a slow disk makes each sync count.
    let positions = (log.last_write.clone()).chain(log.torn_positions.iter().copied());
    let mut files: Vec<_> = positions
        .map(|position| locate_sector(position).0)
        .collect();
    files.dedup_by(|file, other| std::ptr::eq(*file, *other));
    files.into_iter().try_for_each(NamedFile::sync)?;
    Ok(log)
}
