//! The write-ahead log: one sequence of sectors, stored in segment files of equal size.
//!
//! The log holds the horizon, statements, notarized sets, batches and certificates since the last
//! stable checkpoint, and that checkpoint's votes. A tick's sets of up to 2,048 inputs are stored
//! as differences from the first. One sync writes all buffered records to the next free 512-byte
//! sectors, with one `pwrite` and one `fdatasync` per segment. The records of a write survive
//! together or not at all. Where Linux states that the disk takes direct I/O of 512 bytes, writes
//! bypass the page cache, which would write whole pages.
//!
//! At least 2 segments are kept ready, and up to 128 more that were pruned. They are filled or
//! recycled, and listed in the manifest before use. A sync therefore waits for no file system
//! metadata, and a missing segment is always noticed.
//!
//! Data whose sync failed can stay readable without being on the disk, so every start rewrites and
//! syncs the log's last write.

mod maintenance;
mod manifest;
mod recovery;
pub(crate) mod sector;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use self::maintenance::{Demand, Maintenance};
use self::manifest::{MANIFEST_NAME, MAX_SECTORS_PER_SEGMENT, Manifest, parse_segment_name};
pub(crate) use self::recovery::verify_log;
use self::sector::WriteBuffer;
pub use self::sector::{FILL_BYTE, LogRecord, SECTOR_BYTES};
use crate::StorageError;
use crate::envelope::{NamedFile, Volume};
use crate::error::ReadError;

/// Prefixes the segment files of the most recent lost log, which are kept for diagnosis.
const CORRUPT_PREFIX: &str = "corrupt-";
/// Background syncs are paced once the average log sync takes longer than this.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(5);
/// A log that stays below the disk's limit syncs fast until the next checkpoint, so pacing lasts
/// longer than a checkpoint interval.
const PACING_HOLD_DURATION: Duration = Duration::from_secs(10);
const AVERAGE_WEIGHT: u32 = 32;

/// How a log is laid out and maintained.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The segment size of a new log, in whole sectors and at most 128 MiB. An existing log keeps
    /// its own.
    pub segment_bytes: usize,
    /// Whether a thread prepares and prunes segments. Without it, `sync` and `prune` do that work,
    /// and the sequence of file operations is deterministic.
    pub use_maintenance_thread: bool,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 4 << 20,
            use_maintenance_thread: true,
        }
    }
}

/// For each segment in which a write starts: the first such position, and the greatest tick.
struct SegmentIndex {
    sectors_per_segment: u64,
    entries: VecDeque<(u64, u64)>,
}

impl SegmentIndex {
    fn new(sectors_per_segment: u64) -> Self {
        Self {
            sectors_per_segment,
            entries: VecDeque::new(),
        }
    }

    fn record_write(&mut self, position: u64, tick: u64) {
        match self.entries.back_mut() {
            Some((first, maximum_tick))
                if *first / self.sectors_per_segment == position / self.sectors_per_segment =>
            {
                *maximum_tick = tick.max(*maximum_tick);
            }
            _ => self.entries.push_back((position, tick)),
        }
    }

    /// Drops leading entries below `tick`, never the last one, and returns the new first position.
    fn prune_entries(&mut self, tick: u64) -> Option<u64> {
        let mut first_position = None;
        while self.entries.len() > 1 && self.entries[0].1 < tick {
            self.entries.pop_front();
            first_position = Some(self.entries[0].0);
        }
        first_position
    }
}

/// An append-only log of opaque records.
pub struct WriteAheadLog {
    /// Present until [`Self::raise_format_version`].
    unraised_volume: Option<Arc<Volume>>,
    seed: u64,
    sectors_per_segment: u64,
    buffer: WriteBuffer,
    index: SegmentIndex,
    /// The position of the next write.
    end_position: u64,
    /// The files of consecutive segments, from the one that contains `end_position`.
    files: VecDeque<NamedFile>,
    demand: Demand,
    maintenance: Maintenance,
    average_sync_duration: Duration,
    /// When that average last exceeded [`SLOW_SYNC_DURATION`].
    slow_at: Option<Instant>,
    failure: Option<String>,
}

impl WriteAheadLog {
    pub(crate) fn open(
        volume: &Arc<Volume>,
        options: LogOptions,
    ) -> Result<(Self, Vec<LogRecord>), ReadError> {
        let manifest = Manifest::read(volume)?;
        let recovered = recovery::recover_log(volume, &manifest)?;
        remove_unlisted_segments(volume, &manifest)?;
        let current_segment = recovered.end_position / manifest.sectors_per_segment;
        let full_count = (current_segment - manifest.get_first_segment()) as usize;
        let mut log = Self {
            unraised_volume: Some(Arc::clone(volume)),
            seed: manifest.derive_sector_seed(volume),
            sectors_per_segment: manifest.sectors_per_segment,
            buffer: WriteBuffer::default(),
            index: recovered.index,
            end_position: recovered.end_position,
            files: (recovered.files.into_iter().skip(full_count))
                .map(NamedFile::into_uncached)
                .collect(),
            demand: Demand {
                first_position: manifest.first_position,
                end_segment: current_segment + 1,
                write_segment_count: 1,
            },
            maintenance: Maintenance::start(volume, manifest, options.use_maintenance_thread)?,
            average_sync_duration: Duration::ZERO,
            slow_at: None,
            failure: None,
        };
        log.maintenance.submit_demand(log.demand);
        Ok((log, recovered.records))
    }

    /// Makes programs of earlier format versions refuse the directory. Call it before appending a
    /// record that they cannot decode. Only the first call accesses the disk. Later writes are compressed.
    pub fn raise_format_version(&mut self) -> Result<(), StorageError> {
        if let Some(volume) = &self.unraised_volume {
            crate::directory::raise_metadata_version(volume)?;
            self.unraised_volume = None;
            self.buffer.may_compress = true;
        }
        Ok(())
    }

    /// Buffers a record. `tick` only decides when [`Self::prune`] may drop it.
    pub fn append(&mut self, tick: u64, record: &[u8]) {
        self.buffer.append_record(tick, record);
    }

    /// Makes the buffered records durable, all or none, with one write and one `fdatasync` per
    /// segment that they touch. After a failure every later call fails, because the operating
    /// system may have discarded the data and would report a retry as successful.
    pub fn sync(&mut self) -> Result<(), StorageError> {
        if let Some(cause) = &self.failure {
            return Err(StorageError::LogFailed {
                cause: cause.clone(),
            });
        }
        if self.buffer.is_empty() {
            return Ok(());
        }
        self.write_buffer()
            .inspect_err(|error| self.failure = Some(error.to_string()))
    }

    /// Drops the longest prefix of whole segments whose records all have a tick below `tick`,
    /// keeping at least the newest write. The files are recycled asynchronously, so pruned records
    /// can reappear after a crash.
    pub fn prune(&mut self, tick: u64) {
        if self.failure.is_none()
            && let Some(first_position) = self.index.prune_entries(tick)
        {
            self.demand.first_position = first_position;
            self.maintenance.submit_demand(self.demand);
        }
    }

    /// Returns the number of bytes between the first unpruned write and the end of the log.
    pub fn get_retained_bytes(&self) -> u64 {
        (self.end_position - self.demand.first_position) * SECTOR_BYTES as u64
    }

    fn write_buffer(&mut self) -> Result<(), StorageError> {
        let mut remaining = self.buffer.seal_sectors(self.seed, self.end_position);
        let new_end_position = self.end_position + (remaining.len() / SECTOR_BYTES) as u64;
        let first_segment = self.end_position / self.sectors_per_segment;
        let end_segment = new_end_position.div_ceil(self.sectors_per_segment);
        let segment_count = (end_segment - first_segment) as usize;
        if end_segment > self.demand.end_segment {
            self.demand.end_segment = end_segment;
            self.demand.write_segment_count =
                (new_end_position - self.end_position).div_ceil(self.sectors_per_segment);
            self.maintenance.submit_demand(self.demand);
        }
        for file in self.maintenance.ready_files.try_iter() {
            self.files.push_back(file?.into_uncached());
        }
        // Without a spare segment, a delay in preparing one could block this or the next write.
        let has_spare = self.files.len() > segment_count;
        let is_slow = (self.slow_at).is_some_and(|time| time.elapsed() < PACING_HOLD_DURATION);
        self.maintenance
            .update_pacing(is_slow && has_spare, remaining.len());
        while self.files.len() < segment_count {
            let ready_file =
                self.maintenance
                    .ready_files
                    .recv()
                    .map_err(|_| StorageError::LogFailed {
                        cause: "the maintenance thread has stopped".into(),
                    })?;
            self.files.push_back(ready_file?.into_uncached());
        }

        let start = Instant::now();
        let segment_bytes = self.sectors_per_segment as usize * SECTOR_BYTES;
        let mut offset = (self.end_position % self.sectors_per_segment) as usize * SECTOR_BYTES;
        for file in self.files.range(..segment_count) {
            let (piece, rest) = remaining.split_at(remaining.len().min(segment_bytes - offset));
            file.write_at(offset as u64, piece)?;
            (remaining, offset) = (rest, 0);
        }
        self.files
            .range(..segment_count)
            .try_for_each(NamedFile::sync)?;
        self.average_sync_duration =
            (self.average_sync_duration * (AVERAGE_WEIGHT - 1) + start.elapsed()) / AVERAGE_WEIGHT;
        if self.average_sync_duration > SLOW_SYNC_DURATION {
            self.slow_at = Some(Instant::now());
        }

        self.files
            .drain(..(new_end_position / self.sectors_per_segment - first_segment) as usize);
        self.index
            .record_write(self.end_position, self.buffer.maximum_tick);
        self.end_position = new_end_position;
        self.buffer.clear();
        Ok(())
    }
}

/// Returns whether `name` is a segment of the current log, or of one that was set aside.
pub(crate) fn is_segment_file(name: &str) -> bool {
    parse_segment_name(name.strip_prefix(CORRUPT_PREFIX).unwrap_or(name)).is_some()
}

/// Returns the name from which the seed of the sectors in the segment file `name` is derived.
pub(crate) fn get_seed_name(name: &str) -> Option<String> {
    let (generation, _) = parse_segment_name(name.strip_prefix(CORRUPT_PREFIX).unwrap_or(name))?;
    Some(manifest::format_seed_name(generation))
}

pub(crate) fn is_log_file(name: &str) -> bool {
    name == MANIFEST_NAME || parse_segment_name(name).is_some()
}

/// Returns whether the manifest has the checksum for `volume.identity`.
pub(crate) fn has_valid_manifest(volume: &Volume) -> bool {
    (volume.read_envelope(MANIFEST_NAME, volume.derive_seed(MANIFEST_NAME))).is_ok()
}

/// Writes a log of a new generation, and switches to it by replacing the manifest.
pub(crate) fn create_log(
    volume: &Volume,
    options: LogOptions,
    tick: u64,
    records: &[&[u8]],
) -> Result<(), StorageError> {
    let names = volume.list_names()?;
    let is_set_aside = |name: &&String| name.strip_prefix(CORRUPT_PREFIX).is_some_and(is_log_file);
    names
        .iter()
        .filter(is_set_aside)
        .try_for_each(|name| volume.remove_file(name))?;
    // The old manifest must never name a new file, even if all of its own files are missing.
    let listed_generation = Manifest::read(volume)
        .ok()
        .map(|manifest| manifest.generation);
    let generations = names
        .iter()
        .filter_map(|name| Some(parse_segment_name(name)?.0));
    let mut manifest = Manifest {
        generation: generations
            .chain(listed_generation)
            .max()
            .map_or(0, |generation| generation.wrapping_add(1)),
        sectors_per_segment: (options.segment_bytes.div_ceil(SECTOR_BYTES) as u64)
            .clamp(1, MAX_SECTORS_PER_SEGMENT),
        first_position: 0,
        file_ids: Vec::new(),
        zero_filled_end: 0,
        stored_version: crate::FORMAT_VERSION,
    };
    let mut buffer = WriteBuffer::default();
    for record in records {
        buffer.append_record(tick, record);
    }
    let mut pieces = buffer
        .seal_sectors(manifest.derive_sector_seed(volume), 0)
        .chunks(manifest.get_segment_bytes());
    for file_id in 0..pieces.len().max(1) as u64 {
        manifest.create_segment(volume, file_id, pieces.next().unwrap_or_default())?;
        manifest.file_ids.push(file_id);
    }
    volume.sync_names()?;
    manifest.write(volume)
}

/// Sets earlier generations aside, and deletes files that a crash left unlisted.
fn remove_unlisted_segments(volume: &Volume, manifest: &Manifest) -> Result<(), StorageError> {
    for name in volume.list_names()? {
        match parse_segment_name(&name) {
            Some((generation, _)) if generation != manifest.generation => {
                volume.rename_file(&name, &format!("{CORRUPT_PREFIX}{name}"))?;
            }
            Some((_, file_id)) if !manifest.file_ids.contains(&file_id) => {
                volume.remove_file(&name)?
            }
            _ => {}
        }
    }
    Ok(())
}
