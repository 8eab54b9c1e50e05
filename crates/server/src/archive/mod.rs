//! Keeps recent final batches on disk, from which an observer fills a gap in its audit log.
//!
//! The archive follows the node like an observer, on its own thread. Only pruning waits for it, and
//! it may be deleted at any time. It serves no damaged record: an observer would take that for a lie,
//! and could then never establish a gap.

mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vumara_change::KeySchedule;
use vumara_consensus::message::{Request, Response};
use vumara_protocol::{Batch, Certificate, Cluster, DeviceRoster};
use vumara_service::{Shutdown, read_available_bytes};

use crate::metrics::Metrics;
use crate::node_requester::NodeRequester;
use file::{FileName, FileWriter};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A sync commits the file system's journal, for which the log of a slow disk waits. So the archive
/// syncs only when pruning needs that, or after this many bytes.
const MAX_UNSYNCED_BYTES: usize = 4 << 20;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A copy of one response that takes longer hangs.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A series of I/O errors that lasts longer is permanent. A successful retry, or a pause of this
/// length, ends a series.
const TRANSIENT_ERROR_TIMEOUT: Duration = Duration::from_secs(30);
/// How often failed reads are retried.
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A lookup scans one file's record headers.
const MAX_FILE_BYTES: u64 = 8 << 20;
/// Whole files are deleted, so each is a small part of the budget.
const MIN_FILE_COUNT: u64 = 16;
/// The archive shrinks to leave this much of its file system to the log and the snapshots.
const MIN_AVAILABLE_BYTES: u64 = 1 << 30;
/// At one input every 2 s, a device adds about 12 KiB an hour.
const DEFAULT_BYTES_PER_DEVICE: u64 = 32 << 10;
/// Empty batches take up to about 100 MiB an hour.
const DEFAULT_BASE_BYTES: u64 = 256 << 20;

/// The `[archive]` section of `replica.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveSettings {
    /// By default `archive` in the data directory.
    pub directory: Option<PathBuf>,
    /// The disk budget. By default it holds more than an hour. 0 keeps nothing.
    pub max_mib: Option<u32>,
}

impl ArchiveSettings {
    pub(crate) fn choose_max_bytes(&self, roster: &DeviceRoster) -> u64 {
        let default_bytes =
            DEFAULT_BASE_BYTES + u64::from(roster.device_count()) * DEFAULT_BYTES_PER_DEVICE;
        self.max_mib
            .map_or(default_bytes, |mib| u64::from(mib) << 20)
    }
}

/// The batches that the archive no longer needs from the node or its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ArchiveProgress {
    pub copied_height: u64,
    pub synced_height: u64,
}

impl ArchiveProgress {
    /// Of an archive that is disabled, has failed or hangs.
    const INACTIVE: Self = Self {
        copied_height: u64::MAX,
        synced_height: u64::MAX,
    };
}

#[derive(Clone, Copy)]
struct FileExtent {
    byte_count: u64,
    /// The last height that was appended, or 0 for a file of an earlier writer.
    written_height: u64,
}

/// Consecutive I/O errors of one file, or of the listing.
#[derive(Clone, Copy)]
struct ErrorSeries {
    first_at: Instant,
    last_at: Instant,
    /// The height whose read failed last, or 0 for the listing. A read of another height proves
    /// nothing, because the error can be that of one sector.
    height: u64,
}

pub(crate) struct Archive {
    directory: PathBuf,
    cluster: Arc<Cluster>,
    max_bytes: u64,
    min_available_bytes: u64,
    /// The lock is never held during I/O.
    files: Mutex<BTreeMap<FileName, FileExtent>>,
    /// Whether `files` was listed, or that has failed permanently.
    is_listed: AtomicBool,
    progress: Mutex<ArchiveProgress>,
    /// Pruning waits until this height is synced.
    awaited_height: AtomicU64,
    /// The newest file that could not be read.
    damaged_file: Mutex<Option<FileName>>,
    /// By file, or `None` for the listing.
    error_series: Mutex<BTreeMap<Option<FileName>, ErrorSeries>>,
    /// When the archive thread last began an iteration or a copy.
    progressed_at: Mutex<Instant>,
}

impl Archive {
    /// `schedule` verifies stored finalizations, each with the keys of its tick.
    pub fn new(directory: PathBuf, schedule: &Arc<KeySchedule>, max_bytes: u64) -> Self {
        Self {
            directory,
            cluster: schedule.create_ordering_cluster(None),
            max_bytes,
            min_available_bytes: MIN_AVAILABLE_BYTES,
            files: Mutex::default(),
            is_listed: AtomicBool::new(false),
            progress: Mutex::default(),
            awaited_height: AtomicU64::new(0),
            damaged_file: Mutex::default(),
            error_series: Mutex::default(),
            progressed_at: Mutex::new(Instant::now()),
        }
    }

    /// Returns whether the archive thread hangs, or a file that could not be read is still kept.
    pub fn is_hung_or_damaged(&self, now: Instant) -> bool {
        let damaged_file = *self.damaged_file.lock();
        damaged_file.is_some_and(|name| self.files.lock().contains_key(&name)) || self.is_hung(now)
    }

    /// Returns whether the archive may hold batches that [`Self::read_batches`] cannot find yet.
    pub fn is_opening(&self, now: Instant) -> bool {
        !self.is_listed.load(Ordering::Acquire) && !self.is_hung(now)
    }

    fn is_hung(&self, now: Instant) -> bool {
        now > *self.progressed_at.lock() + COPY_TIMEOUT
    }

    pub fn get_progress(&self, now: Instant) -> ArchiveProgress {
        match self.max_bytes == 0 || self.is_hung(now) {
            true => ArchiveProgress::INACTIVE,
            false => *self.progress.lock(),
        }
    }

    /// Makes the archive sync once it has copied the batch at `height`.
    pub fn request_sync(&self, height: u64) {
        self.awaited_height.store(height, Ordering::Relaxed);
    }

    fn record_read_error(&self, name: FileName, error: &io::Error) {
        // The archive may be deleted at any time.
        if error.kind() == io::ErrorKind::NotFound {
            self.damaged_file.lock().take_if(|it| *it == name);
        } else if *self.damaged_file.lock() < Some(name) {
            *self.damaged_file.lock() = Some(name);
            tracing::error!(%error, path = %self.get_path(name).display(), "cannot read the archive");
        }
    }

    /// Records `error` of a read of `height` from the file `name`, or else of the listing. Returns
    /// whether a retry may find the batches that it hides.
    fn check_transient_error(
        &self,
        name: Option<FileName>,
        height: u64,
        error: &io::Error,
        now: Instant,
    ) -> bool {
        use io::ErrorKind::{AlreadyExists, NotADirectory, NotFound};
        // Damaged bytes have no error number, and these kinds mean that nothing is stored.
        if error.raw_os_error().is_none()
            || matches!(error.kind(), NotFound | NotADirectory | AlreadyExists)
        {
            return false;
        }
        let mut series = self.error_series.lock();
        let first_at = (series.get(&name))
            .filter(|it| now < it.last_at + TRANSIENT_ERROR_TIMEOUT)
            .map_or(now, |it| it.first_at);
        let extended = ErrorSeries {
            first_at,
            last_at: now,
            height,
        };
        series.insert(name, extended);
        now < first_at + TRANSIENT_ERROR_TIMEOUT
    }

    /// Ends the file's error series if this read is a successful retry.
    fn read_file(&self, name: FileName, height: u64) -> io::Result<Option<file::Run>> {
        let run = file::read_batches(&self.get_path(name), height)?;
        (self.error_series.lock()).retain(|key, it| (*key, it.height) != (Some(name), height));
        Ok(run)
    }

    /// Detects the end of an error although no request repeats the read: an observer may have got
    /// the batches from another replica.
    fn retry_failed_reads(&self, now: Instant) {
        (self.error_series.lock()).retain(|_, it| now < it.last_at + TRANSIENT_ERROR_TIMEOUT);
        let error_series = self.error_series.lock().clone();
        for (name, series) in error_series {
            if let Some(name) = name {
                // A failure leaves the series as it is.
                _ = self.read_file(name, series.height);
            }
        }
    }

    /// Runs the retry thread. A read of a bad sector can hang, for which the writer must not wait.
    pub fn run_read_retries(&self, shutdown: &Shutdown) {
        let mut retried_at = Instant::now();
        while !shutdown.is_requested() {
            thread::sleep(POLL_INTERVAL);
            if retried_at.elapsed() >= READ_RETRY_INTERVAL {
                self.retry_failed_reads(Instant::now());
                retried_at = Instant::now();
            }
        }
    }

    /// Returns the final batches from `first_height` on, if the archive has that one. Fails if a
    /// transient error may hide it.
    pub fn read_batches(&self, first_height: u64, now: Instant) -> io::Result<Option<Response>> {
        let mut transient_error = None;
        let run = [false, true].into_iter().find_map(|lacks_cluster_id| {
            let (name, extent) = self.find_file(first_height, lacks_cluster_id)?;
            let result = match self.read_file(name, first_height) {
                Ok(None) if first_height <= extent.written_height => {
                    Err(io::Error::other(format!("height={first_height} is lost")))
                }
                result => result,
            };
            result.unwrap_or_else(|error| {
                self.record_read_error(name, &error);
                if self.check_transient_error(Some(name), first_height, &error, now) {
                    transient_error = Some(error);
                }
                None
            })
        });
        let Some((batches, finalization)) = run else {
            return transient_error.map_or(Ok(None), Err);
        };
        Ok(Some(Response::FinalBatches {
            retained_height: first_height,
            batches,
            finalization,
        }))
    }

    /// Returns the only file with that form of name that can hold `height`.
    fn find_file(&self, height: u64, lacks_cluster_id: bool) -> Option<(FileName, FileExtent)> {
        let last_name = FileName {
            epoch: self.cluster.epoch,
            first_height: height,
            lacks_cluster_id,
        };
        (self.files.lock().range(..=last_name))
            .rfind(|(name, _)| name.lacks_cluster_id == lacks_cluster_id)
            .filter(|(name, _)| name.epoch == self.cluster.epoch)
            .map(|(name, extent)| (*name, *extent))
    }

    /// Runs the archive thread. A failure raises an alarm, and is retried.
    pub fn run(&self, node: &NodeRequester, metrics: &Metrics, shutdown: &Shutdown) {
        let mut writer = None;
        while !shutdown.is_requested() {
            thread::sleep(POLL_INTERVAL);
            *self.progressed_at.lock() = Instant::now();
            let mut extend_archive = || {
                let mut open = writer
                    .take()
                    .map_or_else(|| ArchiveWriter::open(self), Ok)?;
                while self.max_bytes > 0 && !shutdown.is_requested() && open.copy_batches(node)? {}
                open.sync_if_due()?;
                writer = Some(open);
                io::Result::Ok(())
            };
            let result = extend_archive();
            if let (Err(error), 0) = (&result, metrics.archive_failed.set(result.is_err().into())) {
                tracing::error!(%error, directory = %self.directory.display(), "cannot write the archive");
            }
            metrics.archive_bytes.set(self.count_bytes() as i64);
            if let Err(error) = &result {
                self.record_writer_error(error, Instant::now());
                *self.progress.lock() = ArchiveProgress::INACTIVE;
                thread::sleep(WRITE_RETRY_INTERVAL);
            }
        }
    }

    /// Stops waiting for the first listing, unless `error` is transient.
    fn record_writer_error(&self, error: &io::Error, now: Instant) {
        if !self.is_listed.load(Ordering::Acquire)
            && !self.check_transient_error(None, 0, error, now)
        {
            self.is_listed.store(true, Ordering::Release);
        }
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        name.to_path(&self.directory, self.cluster.id)
    }

    /// Returns whether the file at `path` is this cluster's. One of an earlier release is, if this
    /// cluster signed it. Files of earlier epochs only await their deletion.
    fn adopt_file(&self, path: &Path, name: FileName) -> io::Result<bool> {
        let is_signed = |proof: Certificate| proof.verify(&self.cluster).is_ok();
        Ok(path == self.get_path(name)
            && (!name.lacks_cluster_id
                || name.epoch < self.cluster.epoch
                || file::find_finalization(path)?.is_some_and(is_signed)))
    }

    fn count_bytes(&self) -> u64 {
        self.files.lock().values().map(|it| it.byte_count).sum()
    }

    /// Deletes the oldest files, except `open_file`, until `byte_count` more bytes fit.
    fn reserve_bytes(&self, byte_count: u64, open_file: Option<FileName>) -> io::Result<()> {
        loop {
            let available_bytes = read_available_bytes(&self.directory)?;
            if self.count_bytes() + byte_count <= self.max_bytes
                && available_bytes >= self.min_available_bytes.saturating_add(byte_count)
            {
                return Ok(());
            }
            let oldest = self
                .files
                .lock()
                .keys()
                .copied()
                .find(|name| Some(*name) != open_file);
            let oldest = oldest.ok_or_else(|| io::Error::other(format!(
                "byte_count={byte_count} does not fit: max_bytes={}, available_bytes={available_bytes}, min_available_bytes={}",
                self.max_bytes, self.min_available_bytes
            )))?;
            match fs::remove_file(self.get_path(oldest)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.files.lock().remove(&oldest),
            };
        }
    }
}

struct ArchiveWriter<'a> {
    archive: &'a Archive,
    /// Each process starts a new file, so an interrupted record is always a file's last.
    file: Option<(FileName, FileWriter)>,
    next_height: u64,
    unsynced_bytes: usize,
}

impl<'a> ArchiveWriter<'a> {
    fn open(archive: &'a Archive) -> io::Result<Self> {
        fs::create_dir_all(&archive.directory)?;
        let (mut files, mut foreign_count) = (BTreeMap::new(), 0);
        for entry in fs::read_dir(&archive.directory)?.collect::<io::Result<Vec<_>>>()? {
            let Some(name) = FileName::parse_path(&entry.path()) else {
                continue;
            };
            if archive.adopt_file(&entry.path(), name)? {
                let extent = FileExtent {
                    byte_count: fs::metadata(archive.get_path(name))?.len(),
                    written_height: 0,
                };
                files.insert(name, extent);
            } else {
                foreign_count += 1;
            }
        }
        if foreign_count > 0 {
            let directory = archive.directory.display();
            tracing::warn!(foreign_count, %directory, "ignoring archive files of another cluster");
        }
        let last_name = (files.keys().copied()).rfind(|name| name.epoch == archive.cluster.epoch);
        // The files are served during the sync, which may be slow or fail.
        *archive.files.lock() = files;
        archive.is_listed.store(true, Ordering::Release);
        let next_height = match last_name {
            Some(name) => {
                let path = archive.get_path(name);
                // Its writer may have been killed before a sync.
                fs::File::open(&path)?.sync_data()?;
                file::find_next_height(&path)?.unwrap_or(name.first_height)
            }
            None => 0,
        };
        archive.reserve_bytes(0, None)?;
        let mut writer = Self {
            archive,
            file: None,
            next_height,
            unsynced_bytes: 0,
        };
        writer.sync_file()?;
        Ok(writer)
    }

    fn sync_if_due(&mut self) -> io::Result<()> {
        let synced_height = self.archive.progress.lock().synced_height;
        let awaited_height = self.archive.awaited_height.load(Ordering::Relaxed);
        let is_awaited = synced_height < awaited_height && awaited_height < self.next_height;
        match is_awaited || self.unsynced_bytes >= MAX_UNSYNCED_BYTES {
            true => self.sync_file(),
            false => Ok(()),
        }
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.iter().try_for_each(|(_, file)| file.sync())?;
        let height = self.next_height.saturating_sub(1);
        *self.archive.progress.lock() = ArchiveProgress {
            copied_height: height,
            synced_height: height,
        };
        Ok(())
    }

    /// Copies one response, and returns whether the node may have more.
    fn copy_batches(&mut self, node: &NodeRequester) -> io::Result<bool> {
        *self.archive.progressed_at.lock() = Instant::now();
        let request = Request::FinalBatches {
            first_height: self.next_height,
        };
        match node.send_request(request).blocking_recv() {
            Ok(Response::FinalBatches {
                batches,
                finalization,
                ..
            }) if !batches.is_empty() => {
                self.append_run(&batches, finalization.as_ref())?;
                Ok(batches
                    .iter()
                    .map(|batch| batch.byte_count())
                    .sum::<usize>()
                    >= vumara_service::follower::BACKLOG_BYTES)
            }
            Ok(Response::FinalBatches {
                retained_height, ..
            }) if retained_height > self.next_height => {
                if self.next_height > 0 {
                    tracing::warn!(
                        first_height = self.next_height,
                        last_height = retained_height - 1,
                        "the archive lacks batches that this replica has skipped or pruned"
                    );
                }
                self.next_height = retained_height;
                self.sync_file()?;
                self.file = None;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn append_run(
        &mut self,
        batches: &[Arc<Batch>],
        finalization: Option<&Certificate>,
    ) -> io::Result<()> {
        let archive = self.archive;
        let record = file::encode_record(batches, finalization)?;
        let max_file_bytes = MAX_FILE_BYTES.min(archive.max_bytes / MIN_FILE_COUNT);
        if let Some((_, full)) = self
            .file
            .take_if(|(_, file)| file.length() >= max_file_bytes)
        {
            full.sync()?;
        }
        archive.reserve_bytes(
            record.len() as u64,
            self.file.as_ref().map(|(name, _)| *name),
        )?;
        let first_height = batches[0].id().height;
        let (name, file) = match &mut self.file {
            Some(open) => open,
            None => {
                let name = FileName {
                    epoch: archive.cluster.epoch,
                    first_height,
                    lacks_cluster_id: false,
                };
                self.file
                    .insert((name, FileWriter::create(&archive.get_path(name))?))
            }
        };
        file.append_record(&record)?;
        self.next_height = first_height + batches.len() as u64;
        let extent = FileExtent {
            byte_count: file.length(),
            written_height: self.next_height - 1,
        };
        archive.files.lock().insert(*name, extent);
        archive.progress.lock().copied_height = extent.written_height;
        self.unsynced_bytes += record.len();
        self.sync_if_due()
    }
}
