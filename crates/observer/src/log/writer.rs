//! Appends to the audit log, recovers it after a crash, and applies the retention limits.

use std::fs::{File, OpenOptions};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use vumara_config::ClusterConfig;
use vumara_protocol::{BatchId, Certificate, SnapshotImage};
use vumara_storage::{FileSystem, LockGuard, OsFileSystem};

use super::labels::LabelMonitor;
use super::record::{Extent, FORMAT_VERSION, write_preamble, write_record};
use super::retention::Pruner;
use super::segment::decode_record;
use super::{
    ForkEvidence, Gap, Label, LabelRecord, Receipt, Retention, SegmentFile, SegmentHeader,
    list_missed_epochs, list_segments,
};
use crate::evidence::get_finalized_batch;
use crate::keys::ReplicaKeys;
use crate::{CertifiedCheckpoint, FinalRun};

/// Unsynced batches are fetched again.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const RETENTION_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Retention deletes whole segments, so each is a small part of the limits.
const MIN_SEGMENT_COUNT: u32 = 16;
/// These two bound the replay that a query or a restart needs.
const MAX_SEGMENT_BYTES: u64 = 128 << 20;
const MAX_SEGMENT_DURATION: Duration = Duration::from_secs(300);
const TEMPORARY_FILE: &str = "segment.tmp";

/// The extent of the log.
#[derive(Clone, Debug, Default)]
pub struct LogPosition {
    /// The newest segment of the current epoch, and the length of its complete records.
    pub end: Option<(SegmentFile, u64)>,
    /// The batch of the current epoch's oldest snapshot.
    pub first_batch: Option<BatchId>,
    /// The size of the segments of all epochs.
    pub byte_count: u64,
    /// The gaps in the current epoch, and the missed epochs before it, that follow a retained segment.
    pub gaps: Vec<Gap>,
    /// Describes the evidence of a fork in the current epoch.
    pub fork: Option<String>,
    /// Whether the log is near its size limit, or near the end of its disk.
    pub is_space_low: bool,
    /// Whether the newest labels cannot be trusted.
    pub are_labels_disputed: bool,
}

struct OpenSegment {
    file: SegmentFile,
    output: File,
    start_batch: BatchId,
    snapshot_end: u64,
    length: u64,
    last_finalization: Option<Certificate>,
    /// A resumed segment is completed in its own format.
    version: u32,
    /// Whether its snapshot is in the format of a later release, from which the cluster has gone back.
    has_later_state: bool,
}

impl OpenSegment {
    /// The extent follows the data, and becomes durable with the next sync.
    fn sync(&self, has_successor: bool) -> Result<()> {
        let extent = Extent {
            synced_length: self.length,
            has_successor,
        };
        (self.output.sync_data())
            .and_then(|()| {
                if self.version == 1 {
                    Ok(())
                } else {
                    extent.overwrite(&self.output, self.version)
                }
            })
            .with_context(|| format!("cannot sync {}", self.file.path.display()))
    }
}

/// The only writer of a log directory. The caller verifies what it passes.
pub struct LogWriter {
    directory: PathBuf,
    config: ClusterConfig,
    pruner: Pruner,
    labels: LabelMonitor,
    segment: Option<OpenSegment>,
    last_batch: BatchId,
    highest_finalization: Option<Certificate>,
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
            pruner: Pruner {
                retention,
                alarm_since: None,
                is_waiting_for_space: false,
            },
            labels: LabelMonitor::new(LabelRecord::default(), Label::default()),
            segment: None,
            last_batch: config.genesis.batch,
            highest_finalization: None,
            position: LogPosition::default(),
            unsynced_since: None,
            retention_checked_at: Instant::now(),
            _lock: lock,
        };
        if let Some(file) = list_segments(directory)?.pop() {
            (writer.resume_segment(file)).with_context(|| format!("cannot continue {name}"))?;
        }
        config.pin_public_keys(directory)?;
        writer.labels = LabelMonitor::new(
            LabelRecord::load(directory, config.epoch)?,
            writer.last_batch.into(),
        );
        writer.position.are_labels_disputed = writer.labels.record.is_dispute_open();
        writer.load_fork()?;
        writer.apply_retention()?;
        Ok(writer)
    }

    /// The batch that the next run must extend.
    pub fn last_batch(&self) -> BatchId {
        self.last_batch
    }

    /// Returns the epoch's highest recorded finalization. It is above [`Self::last_batch`] while a new
    /// segment records batches again.
    pub fn get_highest_finalization(&self) -> Option<&Certificate> {
        self.highest_finalization.as_ref()
    }

    fn record_finalization(&mut self, certificate: &Certificate) {
        if (self.highest_finalization.as_ref())
            .is_none_or(|it| it.statement < certificate.statement)
        {
            self.highest_finalization = Some(certificate.clone());
        }
    }

    /// The extent of the log.
    pub fn position(&self) -> &LogPosition {
        &self.position
    }

    /// Returns whether nothing should be appended until [`Self::run_maintenance`] has freed space. A
    /// failed write would end the process, and each start begins the alarm's duration again.
    pub fn is_waiting_for_space(&self) -> bool {
        self.pruner.is_waiting_for_space
    }

    /// Returns the height of the newest segment's snapshot if that segment is full.
    pub fn get_full_segment_height(&self) -> Option<u64> {
        let segment = self.segment.as_ref()?;
        let max_bytes = self.pruner.retention.max_bytes / u64::from(MIN_SEGMENT_COUNT);
        let max_duration =
            MAX_SEGMENT_DURATION.min(self.pruner.retention.max_age / MIN_SEGMENT_COUNT);
        let duration_ms = self
            .last_batch
            .time_ms
            .abs_diff(segment.start_batch.time_ms);
        let is_old = Duration::from_millis(duration_ms) >= max_duration;
        let is_large = segment.length - segment.snapshot_end >= max_bytes.min(MAX_SEGMENT_BYTES);
        let is_foreign = segment.version < FORMAT_VERSION || segment.has_later_state;
        (is_old || is_large || is_foreign).then_some(segment.file.height)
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
        let mut payload = Vec::new();
        match segment.version == 1 {
            true => borsh::to_writer(&mut payload, run),
            false => vumara_service::encode_run(&mut payload, &run.batches, &run.finalization),
        }?;
        write_record(&mut bytes, &payload)?;
        (segment.output.write_all(&bytes))
            .with_context(|| format!("cannot write {}", segment.file.path.display()))?;
        segment.length += bytes.len() as u64;
        segment.last_finalization = Some(run.finalization.clone());
        self.last_batch = get_finalized_batch(&run.finalization)?;
        self.position.end = Some((segment.file.clone(), segment.length));
        self.position.byte_count += bytes.len() as u64;
        self.unsynced_since.get_or_insert_with(Instant::now);
        self.record_finalization(&run.finalization);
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
            layout_digest: self.config.initial().layout_digest,
            rules_digest: self.config.initial().rules_digest,
            start,
            previous_end: (self.segment.as_ref())
                .and_then(|segment| segment.last_finalization.clone()),
            manifest: (self.config.inheritance.is_some())
                .then(|| toml::to_string(self.config.initial()))
                .transpose()?,
        };
        self.check_labels([start_batch.into()].into_iter(), None)?;
        let mut output = self.replace_file(&file.path, |output| {
            write_preamble(output)?;
            write_record(output, &borsh::to_vec(&header)?)?;
            write_record(output, &image.bytes)
        })?;
        let length = output.stream_position()?;
        if let Some(previous) = &self.segment {
            previous.sync(true)?;
        }
        if let (Some(_), Some(gap)) = (
            &self.segment,
            Gap::find_between(self.last_batch, start_batch),
        ) {
            tracing::error!(%gap, "the audit log has a gap: no replica has these batches");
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
            version: FORMAT_VERSION,
            has_later_state: false,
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
        (self.segment.as_ref()).map_or(Ok(()), |segment| segment.sync(false))
    }

    pub(crate) fn read_keys(&self) -> Result<ReplicaKeys> {
        ReplicaKeys::load(&self.directory, &self.config)
    }

    /// Returns the recorded batch at `height`, which it reads from the disk.
    pub fn find_batch(&self, height: u64) -> Result<Option<BatchId>> {
        let mut files = list_segments(&self.directory)?.into_iter();
        let Some(file) =
            files.rfind(|file| file.epoch == self.config.epoch && file.height <= height)
        else {
            return Ok(None);
        };
        let (header, mut records) = SegmentHeader::read(&file)?;
        if file.height == height {
            return Ok(Some(header.start_batch()));
        }
        records.read_record()?;
        while let Some(payload) = records.read_record()? {
            let run = decode_record(&records, &payload)?;
            if let Some(batch) = run.batches.iter().find(|batch| batch.id().height == height) {
                return Ok(Some(batch.id()));
            }
        }
        Ok(None)
    }

    /// Saves `evidence`. The epoch's log must not be extended afterwards.
    pub fn record_fork(&mut self, evidence: &ForkEvidence) -> Result<()> {
        self.sync()?;
        let path = ForkEvidence::get_path(&self.directory, self.config.epoch);
        self.replace_file(&path, |output| borsh::to_writer(output, evidence))?;
        self.load_fork()
    }

    fn load_fork(&mut self) -> Result<()> {
        self.position.fork = ForkEvidence::describe_saved(&self.directory, &self.config)?;
        if let Some(fork) = &self.position.fork {
            tracing::error!(fork, "the observer follows no history until the next epoch");
        }
        Ok(())
    }

    /// Judges the labels of the next run, which must precede [`Self::append_run`].
    pub fn record_receipt(&mut self, run: &FinalRun, receipt: Receipt) -> Result<()> {
        self.check_labels(
            run.batches.iter().map(|batch| batch.id().into()),
            Some(receipt),
        )
    }

    fn check_labels(
        &mut self,
        labels: impl Iterator<Item = Label>,
        receipt: Option<Receipt>,
    ) -> Result<()> {
        let previous = self.labels.record.clone();
        self.labels.check_labels(labels, receipt);
        let record = &self.labels.record;
        if *record != previous {
            let path = LabelRecord::get_path(&self.directory, self.config.epoch);
            self.replace_file(&path, |output| Ok(serde_json::to_writer(output, record)?))?;
        }
        if let Some(range) = record
            .disputed
            .last()
            .filter(|_| record.disputed != previous.disputed)
        {
            tracing::warn!(%range, "batch times are disputed");
        }
        self.position.are_labels_disputed = record.is_dispute_open();
        Ok(())
    }

    /// Creates or replaces `path` atomically and durably.
    fn replace_file(
        &self,
        path: &Path,
        write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
    ) -> Result<File> {
        // With one name, interrupted snapshots do not accumulate.
        let temporary_path = self.directory.join(TEMPORARY_FILE);
        File::create(&temporary_path)
            .and_then(|file| {
                vumara_durable::replace_file_through(file, &temporary_path, path, write_content)
            })
            .with_context(|| format!("cannot create {}", path.display()))
    }

    /// Checks only checksums, because every reader verifies the signatures.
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
        let state = (records.read_record().ok().flatten()).with_context(|| {
            format!("{path} has a damaged snapshot: move it out of the directory")
        })?;
        let has_later_state = state.first() > Some(vumara_execution::STATE_VERSIONS.end());
        let snapshot_end = records.offset();
        let mut output = OpenOptions::new().read(true).write(true).open(&file.path)?;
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
        let (length, is_current_epoch) = (records.offset(), file.epoch == self.config.epoch);
        if let Some(extent) = records
            .extent
            .filter(|extent| extent.synced_length > length || extent.has_successor)
        {
            tracing::error!(%path, length, ?extent, "the end of the audit log was removed");
            // What is fetched again replaces it, and the rest becomes a gap.
            if is_current_epoch {
                Extent::default().overwrite(&output, records.version)?;
            }
        }
        output.set_len(length)?;
        let synced_length = records.extent.unwrap_or_default().synced_length;
        rewrite_bytes(&output, synced_length.max(snapshot_end)..length)?;
        output.seek(SeekFrom::Start(length))?;
        output.sync_all()?;
        if !is_current_epoch {
            tracing::warn!(
                previous_epoch = file.epoch,
                epoch = self.config.epoch,
                "the audit log continues in a new epoch"
            );
            return Ok(());
        }
        let last_run = last_payload.map(|payload| decode_record(&records, &payload));
        let last_finalization = last_run.transpose()?.map(|run| run.finalization);
        (header.previous_end.iter().chain(&last_finalization))
            .for_each(|it| self.record_finalization(it));
        self.last_batch =
            (last_finalization.as_ref()).map_or(Ok(header.start_batch()), get_finalized_batch)?;
        self.segment = Some(OpenSegment {
            file,
            output,
            start_batch: header.start_batch(),
            snapshot_end,
            length,
            version: records.version,
            has_later_state,
            last_finalization,
        });
        Ok(())
    }

    /// Applies the retention limits, and recomputes the position.
    fn apply_retention(&mut self) -> Result<()> {
        self.retention_checked_at = Instant::now();
        let (retained, byte_count) = self
            .pruner
            .delete_segments(&self.directory, self.last_batch.time_ms)?;
        let headers: Vec<_> = (retained.iter())
            .filter(|file| file.epoch == self.config.epoch)
            .filter_map(|file| Some(SegmentHeader::read(file).ok()?.0))
            .collect();
        let gaps = headers.array_windows().filter_map(|[previous, next]| {
            let last_batch = next.get_previous_end().unwrap_or(previous.start_batch());
            Gap::find_between(last_batch, next.start_batch())
        });
        let initial_gap = (headers.first())
            .filter(|_| retained.iter().any(|file| file.epoch < self.config.epoch))
            .and_then(|first| Gap::find_between(self.config.genesis.batch, first.start_batch()));
        self.position = LogPosition {
            end: (self.segment.as_ref()).map(|segment| (segment.file.clone(), segment.length)),
            first_batch: headers.first().map(SegmentHeader::start_batch),
            byte_count,
            gaps: (list_missed_epochs(&self.config, &retained).into_iter())
                .chain(initial_gap)
                .chain(gaps)
                .collect(),
            is_space_low: self.pruner.alarm_since.is_some(),
            ..std::mem::take(&mut self.position)
        };
        Ok(())
    }
}

/// After a failed sync Linux keeps the pages and marks them clean, so they must be written again.
fn rewrite_bytes(file: &File, offsets: Range<u64>) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    for offset in offsets.clone().step_by(buffer.len()) {
        buffer.truncate((offsets.end - offset) as usize);
        file.read_exact_at(&mut buffer, offset)?;
        file.write_all_at(&buffer, offset)?;
    }
    Ok(())
}
