//! Appends to the audit log, recovers it after a crash, and applies the retention limits.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use vumara_config::ClusterConfig;
use vumara_protocol::{BatchId, Certificate, SnapshotImage};
use vumara_storage::{FileSystem, LockGuard, OsFileSystem};

use super::record::{write_preamble, write_record};
use super::{Gap, SegmentFile, SegmentHeader, list_segments};
use crate::evidence::get_finalized_batch;
use crate::{CertifiedCheckpoint, FinalRun};

/// Replicas retain batches for at least one checkpoint interval, so unsynced ones can be refetched.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const RETENTION_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Retention deletes whole segments, so each is a small part of the limits.
const MIN_SEGMENT_COUNT: u32 = 16;
/// These two bound the replay that a query or a restart needs.
const MAX_SEGMENT_BYTES: u64 = 128 << 20;
const MAX_SEGMENT_DURATION: Duration = Duration::from_secs(300);
const TEMPORARY_FILE: &str = "segment.tmp";

/// The oldest segments are deleted when either limit is exceeded. The newest is always kept.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The total size of the segments.
    pub max_bytes: u64,
    /// The time since a segment was last written.
    pub max_age: Duration,
}

/// The extent of the log.
#[derive(Clone, Debug, Default)]
pub struct LogPosition {
    /// The newest segment of the current epoch, and the length of its complete records.
    pub end: Option<(SegmentFile, u64)>,
    /// The batch of the current epoch's oldest snapshot.
    pub first_batch: Option<BatchId>,
    /// The size of the segments of all epochs.
    pub byte_count: u64,
    /// The gaps between the retained segments of the current epoch.
    pub gaps: Vec<Gap>,
}

struct OpenSegment {
    file: SegmentFile,
    output: File,
    start_batch: BatchId,
    snapshot_end: u64,
    length: u64,
    last_finalization: Option<Certificate>,
}

/// The only writer of a log directory. The caller verifies what it passes.
pub struct LogWriter {
    directory: PathBuf,
    config: ClusterConfig,
    retention: Retention,
    segment: Option<OpenSegment>,
    last_batch: BatchId,
    position: LogPosition,
    unsynced_since: Option<Instant>,
    retention_checked_at: Instant,
    _lock: LockGuard,
}

impl LogWriter {
    /// Creates or locks `directory`, and continues after its last intact record.
    pub fn open(directory: &Path, config: &ClusterConfig, retention: Retention) -> Result<Self> {
        let name = directory.display();
        (OsFileSystem.create_directory(directory))
            .with_context(|| format!("cannot create {name}"))?;
        let lock = match OsFileSystem.lock_directory(directory) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                bail!("{name} is in use by another observer")
            }
            result => result.with_context(|| format!("cannot lock {name}"))?,
        };
        let mut writer = Self {
            directory: directory.to_owned(),
            config: config.clone(),
            retention,
            segment: None,
            last_batch: config.genesis.batch,
            position: LogPosition::default(),
            unsynced_since: None,
            retention_checked_at: Instant::now(),
            _lock: lock,
        };
        if let Some(file) = list_segments(directory)?.pop() {
            (writer.resume_segment(file)).with_context(|| format!("cannot continue {name}"))?;
        }
        config.pin_public_keys(directory)?;
        writer.apply_retention()?;
        Ok(writer)
    }

    /// The batch that the next run must extend.
    pub fn last_batch(&self) -> BatchId {
        self.last_batch
    }

    /// The extent of the log.
    pub fn position(&self) -> &LogPosition {
        &self.position
    }

    /// Returns the height of the newest segment's snapshot if that segment is full.
    pub fn get_full_segment_height(&self) -> Option<u64> {
        let segment = self.segment.as_ref()?;
        let max_bytes = self.retention.max_bytes / u64::from(MIN_SEGMENT_COUNT);
        let max_duration = MAX_SEGMENT_DURATION.min(self.retention.max_age / MIN_SEGMENT_COUNT);
        let duration_ms = self
            .last_batch
            .time_ms
            .saturating_sub(segment.start_batch.time_ms);
        let is_old = Duration::from_millis(duration_ms) >= max_duration;
        let is_large = segment.length - segment.snapshot_end >= max_bytes.min(MAX_SEGMENT_BYTES);
        (is_old || is_large).then_some(segment.file.height)
    }

    /// Appends a `run` that extends [`Self::last_batch`].
    pub fn append_run(&mut self, run: &FinalRun) -> Result<()> {
        if self.segment.is_none() {
            let image = self.config.load_genesis()?;
            let start = CertifiedCheckpoint {
                checkpoint: image.checkpoint,
                signatures: Vec::new(),
            };
            self.start_segment(start, &image)?;
        }
        let segment = self.segment.as_mut().expect("a segment was started");
        let mut bytes = Vec::new();
        write_record(&mut bytes, &borsh::to_vec(run)?)?;
        (segment.output.write_all(&bytes))
            .with_context(|| format!("cannot write {}", segment.file.path.display()))?;
        segment.length += bytes.len() as u64;
        segment.last_finalization = Some(run.finalization.clone());
        self.last_batch = get_finalized_batch(&run.finalization)?;
        self.position.end = Some((segment.file.clone(), segment.length));
        self.position.byte_count += bytes.len() as u64;
        self.unsynced_since.get_or_insert_with(Instant::now);
        Ok(())
    }

    /// Starts a segment at a checkpoint above the newest segment's. If it is below
    /// [`Self::last_batch`], the batches between them are recorded again. If above, they are a gap.
    pub fn start_segment(
        &mut self,
        start: CertifiedCheckpoint,
        image: &SnapshotImage,
    ) -> Result<()> {
        self.sync()?;
        let start_batch = start.checkpoint.batch;
        let file = SegmentFile::new(&self.directory, self.config.epoch, start_batch.height);
        let header = SegmentHeader {
            cluster_id: self.config.cluster_id,
            epoch: self.config.epoch,
            layout_digest: self.config.layout_digest,
            rules_digest: self.config.rules_digest,
            start,
            previous_end: (self.segment.as_ref())
                .and_then(|segment| segment.last_finalization.clone()),
        };
        let create_file = || -> io::Result<_> {
            let temporary_path = self.directory.join(TEMPORARY_FILE);
            let mut output = BufWriter::new(File::create(&temporary_path)?);
            write_preamble(&mut output)?;
            write_record(&mut output, &borsh::to_vec(&header)?)?;
            write_record(&mut output, &image.bytes)?;
            let mut output = output.into_inner()?;
            output.sync_all()?;
            fs::rename(&temporary_path, &file.path)?;
            OsFileSystem.sync_directory(&self.directory)?;
            Ok((output.stream_position()?, output))
        };
        let (length, output) =
            create_file().with_context(|| format!("cannot create {}", file.path.display()))?;
        if let (Some(_), Some(gap)) = (
            &self.segment,
            Gap::find_between(self.last_batch, start_batch),
        ) {
            tracing::error!(%gap, "the audit log has a gap: the replicas have pruned these batches");
        }
        tracing::info!(file = %file.path.display(), "started a segment");
        self.last_batch = start_batch;
        self.segment = Some(OpenSegment {
            file,
            output,
            start_batch,
            snapshot_end: length,
            length,
            last_finalization: None,
        });
        self.apply_retention()
    }

    /// Syncs and applies the retention limits when either is due. Call it several times a second.
    pub fn run_maintenance(&mut self) -> Result<()> {
        if self
            .unsynced_since
            .is_some_and(|time| time.elapsed() >= SYNC_INTERVAL)
        {
            self.sync()?;
        }
        if self.retention_checked_at.elapsed() >= RETENTION_CHECK_INTERVAL {
            self.apply_retention()?;
        }
        Ok(())
    }

    /// Makes every appended run durable.
    pub fn sync(&mut self) -> Result<()> {
        self.unsynced_since = None;
        self.segment.as_ref().map_or(Ok(()), |segment| {
            (segment.output.sync_data())
                .with_context(|| format!("cannot sync {}", segment.file.path.display()))
        })
    }

    /// Checks only checksums, because the replicas prune the next batches within seconds.
    fn resume_segment(&mut self, file: SegmentFile) -> Result<()> {
        let (header, mut records) = SegmentHeader::read(&file)?;
        header.check_cluster_id(&self.config)?;
        ensure!(
            file.epoch <= self.config.epoch,
            "it has epoch={}, but {} has the older epoch={}",
            file.epoch,
            self.config.path.display(),
            self.config.epoch
        );
        let path = file.path.display();
        (records.read_record().ok().flatten()).with_context(|| {
            format!("{path} has a damaged snapshot: move it out of the directory")
        })?;
        let snapshot_end = records.offset();
        let mut output = OpenOptions::new()
            .read(true)
            .append(true)
            .open(&file.path)?;
        let mut last_payload = None;
        loop {
            match records.read_record() {
                Ok(Some(payload)) => last_payload = Some(payload),
                Ok(None) => break,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    // A power loss leaves this, but so does tampering: the bytes are kept.
                    let (offset, copy_path) = (records.offset(), file.get_discarded_path());
                    let mut copy = OpenOptions::new()
                        .create(true)
                        .append(true)
                        .open(&copy_path)?;
                    output.seek(SeekFrom::Start(offset))?;
                    io::copy(&mut output, &mut copy)?;
                    copy.sync_all()?;
                    OsFileSystem.sync_directory(&self.directory)?;
                    tracing::error!(%path, offset, %error, copy = %copy_path.display(), "moved the damaged end of a segment");
                    break;
                }
                Err(error) => return Err(error).with_context(|| format!("cannot read {path}")),
            }
        }
        output.set_len(records.offset())?;
        output.sync_all()?;
        if file.epoch < self.config.epoch {
            tracing::warn!(
                previous_epoch = file.epoch,
                epoch = self.config.epoch,
                "the audit log continues in a new epoch"
            );
            return Ok(());
        }
        let last_run = last_payload.map(|payload| borsh::from_slice::<FinalRun>(&payload));
        let last_finalization = last_run.transpose()?.map(|run| run.finalization);
        self.last_batch =
            (last_finalization.as_ref()).map_or(Ok(header.start_batch()), get_finalized_batch)?;
        self.segment = Some(OpenSegment {
            file,
            output,
            start_batch: header.start_batch(),
            snapshot_end,
            length: records.offset(),
            last_finalization,
        });
        Ok(())
    }

    /// Deletes the oldest segments while a limit is exceeded, and recomputes the position.
    fn apply_retention(&mut self) -> Result<()> {
        self.retention_checked_at = Instant::now();
        let mut files = Vec::new();
        for file in list_segments(&self.directory)? {
            // An operator may move old segments to an archive at any time.
            files.extend(fs::metadata(&file.path).map(|metadata| (file, metadata)));
        }
        let mut byte_count: u64 = files.iter().map(|(_, metadata)| metadata.len()).sum();
        let mut retained = files.as_slice();
        while let [(file, metadata), newer @ ..] = retained
            && !newer.is_empty()
            && (byte_count > self.retention.max_bytes
                || metadata
                    .modified()?
                    .elapsed()
                    .is_ok_and(|age| age > self.retention.max_age))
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
            retained = newer;
        }
        let headers: Vec<_> = (retained.iter())
            .filter(|(file, _)| file.epoch == self.config.epoch)
            .filter_map(|(file, _)| Some(SegmentHeader::read(file).ok()?.0))
            .collect();
        let gaps = headers.array_windows().filter_map(|[previous, next]| {
            let last_batch = next.get_previous_end().unwrap_or(previous.start_batch());
            Gap::find_between(last_batch, next.start_batch())
        });
        self.position = LogPosition {
            end: (self.segment.as_ref()).map(|segment| (segment.file.clone(), segment.length)),
            first_batch: headers.first().map(SegmentHeader::start_batch),
            byte_count,
            gaps: gaps.collect(),
        };
        Ok(())
    }
}
