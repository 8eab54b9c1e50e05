//! Offline verification of an audit log, and questions about it. Only public files are needed.
//!
//! Verification reports a torn, unsynced end as not verified. A replaced key counts for up to 2,048
//! batches after its link's certificate, and as one of a finalization's 5 signatures until the log
//! publishes that link.
//!
//! Each segment of a recovered epoch has its manifest, which states where its ancestors end. If an
//! earlier version recorded no ancestors, and the log lacks the batch that such an epoch continues,
//! verification names that epoch, and a query is incomplete. The batches after the end that the newest
//! epoch has kept are lost: they were certified, but no later state has their effects.

mod events;
mod feed;
mod follow;
mod holder;
mod interval;
mod successors;
mod switches;
mod tail;
mod timeline;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vumara_authority::{BlockId, BlockRecord, Configuration, Layout, Snapshot};
use vumara_config::ClusterConfig;
use vumara_execution::{ExecutedBatch, Implementation, StateMachine};
use vumara_protocol::{Batch, BatchId, Checkpoint, DeviceRoster, SnapshotImage};

pub use events::{
    Event, EventDetail, EventFilter, LoggedClusterCommand, describe_answer, get_restricted_blocks,
};
pub use feed::{FEED_VERSION, FeedChange, FeedLine};
pub use follow::FeedStart;
pub use holder::HolderReport;
pub use interval::{Interval, UNCERTAIN_TIME_ADVICE};
pub use switches::{SwitchChange, SwitchEvent};
pub use tail::LogTail;

use self::successors::Successors;
use crate::format_time;
use crate::log::{
    DisputedRange, ForkEvidence, Gap, LABEL_TOLERANCE_MS, LabelRecord, SegmentFile, SegmentHeader,
    SegmentReader, list_missed_epochs, list_segments,
};

/// What a replay passes to its caller.
pub enum Step<'a> {
    /// The state at the start, after a gap, or after a configuration change.
    Restored(&'a StateMachine),
    /// The next batch.
    Executed(&'a ExecutedBatch),
}

/// What a replay has verified.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ReplaySummary {
    /// The epoch of the segments.
    pub epoch: u32,
    /// The segments read.
    pub segment_count: usize,
    /// The batch of the first snapshot.
    pub first_batch: BatchId,
    /// The last executed or restored batch.
    pub last_batch: BatchId,
    /// Whether the log continues without a gap after `last_batch`, beyond the requested interval.
    pub has_later_batch: bool,
    /// The executed batches.
    pub batch_count: u64,
    /// The answers to trains and dispatchers.
    pub answer_count: u64,
    /// The configuration changes that those batches applied.
    pub change_count: u32,
    /// The certified checkpoints that the replayed state reproduced.
    pub matched_checkpoint_count: usize,
    /// The batches that the observer missed.
    pub gaps: Vec<Gap>,
    /// The batches of the epochs that the observer missed entirely before this one.
    pub missed_epochs: Vec<Gap>,
    /// The height after which the log starts, if that is within its epoch and no start was requested.
    #[serde(skip)]
    pub late_start_height: Option<u64>,
    /// The first height that a recovery has lost, if the replay reached it.
    pub lost_from_height: Option<u64>,
    /// The batches after the log's end that a recovery carried into a later epoch.
    pub missing_end: Option<Gap>,
    /// A later epoch whose origin is not recorded, and through which recoveries may have carried
    /// batches after the log's end, and after `missing_end`, into a recorded epoch.
    pub unrecorded_epoch: Option<u32>,
    /// A height at which a later epoch has kept another batch than the log's.
    pub diverged_height: Option<u64>,
    /// Whether the last segment had a successor that is not in the directory.
    pub lacks_newest_segment: bool,
    /// The batches whose labels cannot be trusted, in the whole epoch.
    pub disputed_labels: Vec<DisputedRange>,
    /// Each reason for which the replay does not cover the requested interval.
    pub omissions: Vec<String>,
    /// The bytes of a record at the end of the log that is being written, or was during a crash.
    pub incomplete_byte_count: u64,
    /// Files of damaged bytes that an observer cut from a segment when it started.
    pub discarded_files: Vec<PathBuf>,
    /// The segments of other epochs.
    pub other_epoch_segment_count: usize,
}

impl ReplaySummary {
    /// Adds the missed epochs within `interval` to the omissions, for a query of several epochs.
    pub fn include_missed_epochs(&mut self, interval: Interval) {
        let gaps = (self.missed_epochs.iter()).filter(|gap| {
            gap.from_time_ms.min(gap.to_time_ms) <= interval.to_ms
                && interval.from_ms <= gap.from_time_ms.max(gap.to_time_ms)
        });
        let epoch = self.epoch;
        (self.omissions).extend(
            gaps.map(|gap| format!("the log lacks {gap}, a whole epoch before epoch={epoch}, or the manifest of that one")),
        );
    }

    /// Returns why a later epoch may have the effects of batches after the log's end.
    fn describe_missing_end(&self) -> Option<String> {
        let gap = (self.missing_end)
            .map(|gap| format!("the log lacks {gap}, which precede a later epoch's first segment"));
        let epoch = self.unrecorded_epoch.map(|epoch| {
            format!(
                "the log lacks the origin of epoch={epoch}, which may have kept batches after height {}",
                self.get_known_end_height()
            )
        });
        (gap.into_iter().chain(epoch)).reduce(|gap, epoch| format!("{gap}, and {epoch}"))
    }

    fn get_known_end_height(&self) -> u64 {
        (self.missing_end).map_or(self.last_batch.height, |gap| gap.last_height)
    }
}

/// Returns the greatest height of the epoch of `config` that recoveries can have kept, or `None` if
/// neither the log at `directory`, which may be absent, nor the stored manifests show one.
pub fn find_kept_height(config: &ClusterConfig, directory: &Path) -> Result<Option<u64>> {
    let files = (directory.exists().then(|| list_segments(directory))).transpose()?;
    let manifests = crate::epochs::list_later_manifests(config, directory);
    let successors = Successors::read(&files.unwrap_or_default(), &manifests, config.epoch);
    Ok(successors.find_kept_height(config.epoch, config.genesis.batch.height))
}

/// The segments of one epoch.
pub struct AuditLog {
    path: PathBuf,
    config: ClusterConfig,
    labels: LabelRecord,
    /// Describes the verified evidence that the epoch has a second history.
    pub fork: Option<String>,
    /// The initial track and parameters. The log has the changes.
    pub configuration: Configuration,
    implementation: Implementation,
    /// Each file with the checkpoint that its header claims.
    segments: Vec<(SegmentFile, Checkpoint)>,
    other_epoch_segment_count: usize,
    /// The batches before the first segment, if a segment of an earlier epoch shows that they were
    /// missed instead of deleted.
    initial_gap: Option<Gap>,
    missed_epochs: Vec<Gap>,
    successors: Successors,
}

impl AuditLog {
    /// Opens a log directory, or one segment of it, to be replayed through `implementation`.
    pub fn open(
        path: &Path,
        config: &ClusterConfig,
        implementation: Implementation,
    ) -> Result<Self> {
        let (files, other_files): (Vec<_>, Vec<_>) =
            (list_segments(path)?.into_iter()).partition(|file| file.epoch == config.epoch);
        ensure!(
            !files.is_empty(),
            "{} has no segment of epoch={} (other_epoch_segment_count={})",
            path.display(),
            config.epoch,
            other_files.len()
        );
        let directory = files[0].path.with_file_name(".");
        let config = &crate::changes::add_stored_changes(config, &directory)?;
        let segments = read_checkpoints(files)?;
        let manifests = crate::epochs::list_later_manifests(config, &directory);
        let initial_gap = Gap::find_between(config.genesis.batch, segments[0].1.batch)
            .filter(|_| other_files.iter().any(|file| file.epoch < config.epoch));
        Ok(Self {
            path: path.to_owned(),
            labels: LabelRecord::load(&directory, config.epoch)?,
            fork: ForkEvidence::describe_saved(&directory, config)?,
            config: config.clone(),
            configuration: config.load_initial_configuration()?,
            implementation,
            segments,
            initial_gap,
            missed_epochs: list_missed_epochs(config, &other_files),
            successors: Successors::read(&other_files, &manifests, config.epoch),
            other_epoch_segment_count: other_files.len(),
        })
    }

    /// Adds the changes that the log itself publishes, which a copy of it may have no file of.
    /// Returns the last batch.
    pub fn load_logged_changes(&mut self) -> Result<BatchId> {
        let (_, state) = self.replay_from(self.segments.len() - 1, |_| true, |_| Ok(()))?;
        (state.change_log().iter_published()).try_for_each(|it| self.config.add_change(it))?;
        Ok(state.last_batch())
    }

    /// Returns the next epoch that has segments in the log's directory.
    pub fn get_next_epoch(&self) -> Option<u32> {
        self.successors.next_epoch
    }

    /// Returns the newest epoch if the log's directory has its manifest, but no segment after this epoch.
    pub fn find_absent_epoch(&self) -> Option<u32> {
        let is_last = self.path.is_dir() && self.successors.next_epoch.is_none();
        self.successors.newest_epoch.filter(|_| is_last)
    }

    /// Counts each earlier epoch that is not among `epochs` as missed, for a query that reads only those.
    pub fn restrict_epochs(&mut self, epochs: &[u32]) -> Result<()> {
        let mut files = list_segments(&self.path)?;
        files.retain(|it| it.epoch != self.config.epoch);
        // Epochs before the query's first are no part of it, but show that later ones were not deleted.
        files.retain(|it| epochs.contains(&it.epoch) || Some(&it.epoch) < epochs.first());
        self.missed_epochs = list_missed_epochs(&self.config, &files);
        Ok(())
    }

    /// Returns the first height that a recovery has lost, if the log reaches `height` and that is lost.
    fn find_lost_height(&self, height: u64) -> Option<u64> {
        let (epoch, genesis) = (self.config.epoch, self.config.genesis.batch);
        let kept_height = self.successors.find_kept_height(epoch, genesis.height)?;
        (height > kept_height).then(|| kept_height + 1)
    }

    /// The roster after the newest known change.
    pub fn roster(&self) -> DeviceRoster {
        self.config.roster
    }

    /// Iterates over the names that all blocks had when they were added, by identifier.
    fn iter_block_names(&self) -> impl Iterator<Item = &str> {
        let layout = &self.configuration.layout;
        let changes = (self.config.published_changes().iter()).map_while(|it| it.layout.as_ref());
        let added_names = changes
            .flat_map(|change| &change.added_blocks)
            .map(|it| it.name.as_str());
        (layout.blocks().map(|block| layout.block_name(block))).chain(added_names)
    }

    /// Finds the last block that got `name`, also if it is retired.
    pub fn find_block(&self, name: &str) -> Option<BlockId> {
        let name = vumara_layout::normalize_name(name);
        let blocks = (0..).map(BlockId).zip(self.iter_block_names());
        Some(blocks.filter(|(_, other)| *other == name).last()?.0)
    }

    /// Finds the block of `layout` that has the name with which `block` was added.
    fn find_namesake(&self, block: BlockId, layout: &Layout) -> Option<BlockId> {
        layout.find_block(self.iter_block_names().nth(block.index())?)
    }

    /// Fails if a file of changes has another layout difference than `state`. The file's are unsigned.
    fn check_stored_layouts(&self, state: &StateMachine) -> Result<()> {
        let pairs =
            (self.config.published_changes().iter()).zip(state.change_log().iter_published());
        for (number, (stored, mut logged)) in (1u32..).zip(pairs) {
            // A file has no difference for a change that keeps the layout's digest.
            let layout = (stored.layout.as_ref()).filter(|it| **it != Default::default());
            // A difference from a file of version 1 has no successions.
            if let Some(logged) = &mut logged.layout
                && layout.is_some_and(|it| it.successions.is_empty())
            {
                logged.successions.clear();
            }
            ensure!(
                layout.is_none() || layout == logged.layout.as_ref(),
                "the stored layout of configuration_number={number} differs from the logged one: \
                 changes.bin, or {}-changes.bin in the log's directory, is damaged",
                self.config.epoch
            );
        }
        Ok(())
    }

    /// Verifies and executes the log, from the last snapshot before `interval` to its end.
    pub fn replay(
        &self,
        interval: Interval,
        visit: impl FnMut(Step<'_>) -> Result<()>,
    ) -> Result<ReplaySummary> {
        let mut summary = self.replay_recorded(interval, visit)?;
        let missing_end = summary
            .describe_missing_end()
            .filter(|_| !interval.has_end());
        (summary.omissions).extend(missing_end);
        Ok(summary)
    }

    /// Verifies and executes the whole log. [`ReplaySummary::missing_end`] is no omission of that,
    /// because the last batches before a halt have no proof of finality that an observer could record.
    pub fn verify_batches(&self) -> Result<ReplaySummary> {
        self.replay_recorded(Interval::ALL, |_| Ok(()))
    }

    fn replay_recorded(
        &self,
        interval: Interval,
        visit: impl FnMut(Step<'_>) -> Result<()>,
    ) -> Result<ReplaySummary> {
        let selection = self.select_batches(interval)?;
        let older_count = (self.segments)
            .partition_point(|(_, start)| start.batch.height < selection.first_height);
        let is_included = |batch: BatchId| batch.height <= selection.last_height;
        let (mut summary, _) =
            self.replay_from(older_count.saturating_sub(1), is_included, visit)?;
        summary.omissions = self.list_omissions(interval, &selection, &summary);
        summary.late_start_height = Some(summary.first_batch.height)
            .filter(|&height| !interval.has_start() && height > self.config.genesis.batch.height);
        (summary.omissions).extend(summary.diverged_height.map(|height| {
            format!("a later epoch has kept another batch of height {height} than the log's")
        }));
        Ok(summary)
    }

    /// Checks that `reader`, which was read to its end, was not truncated. Returns whether its
    /// successor is missing from the log's directory.
    fn check_last_segment(&self, reader: &SegmentReader) -> Result<bool> {
        check_synced_length(reader)?;
        let extent = reader.records.extent.unwrap_or_default();
        // A running observer may have created the successor since the log was opened.
        let is_successor = |file: &SegmentFile| {
            file.epoch == reader.file.epoch && file.height > reader.file.height
        };
        Ok(extent.has_successor
            && self.path.is_dir()
            && !list_segments(&self.path)?.iter().any(is_successor))
    }

    /// Fails if the label of `batch` steps back, and the observer's findings do not reach that far.
    /// An earlier release could begin the dispute after the step that a pause had caused.
    fn check_label(&self, batch: &Batch) -> Result<()> {
        let (parent, id) = (batch.parent(), batch.id());
        ensure!(
            parent.time_ms.saturating_sub(id.time_ms) <= LABEL_TOLERANCE_MS
                || (self.labels.disputed.last())
                    .is_some_and(|range| range.before.is_none_or(|end| end.height >= id.height)),
            "the batch time steps back from {} to {} at height={}, which the epoch's .labels file must record: copy it with the segments",
            format_time(parent.time_ms),
            format_time(id.time_ms),
            id.height
        );
        Ok(())
    }

    /// Replays from the segment at `first_index` up to the first batch that is not included.
    fn replay_from(
        &self,
        first_index: usize,
        is_included: impl Fn(BatchId) -> bool,
        mut visit: impl FnMut(Step<'_>) -> Result<()>,
    ) -> Result<(ReplaySummary, StateMachine)> {
        let segments = &self.segments[first_index..];
        let (mut reader, image) = SegmentReader::open(&segments[0].0, &self.config)?;
        let mut state = self.restore_state(&image)?;
        visit(Step::Restored(&state))?;
        let mut summary = ReplaySummary {
            epoch: self.config.epoch,
            first_batch: state.last_batch(),
            other_epoch_segment_count: self.other_epoch_segment_count,
            gaps: Vec::from_iter(self.initial_gap.filter(|_| first_index == 0)),
            missed_epochs: self.missed_epochs.clone(),
            disputed_labels: self.labels.disputed.clone(),
            ..ReplaySummary::default()
        };
        summary.has_later_batch = 'segments: loop {
            summary.segment_count += 1;
            let discarded_path = reader.file.get_discarded_path();
            summary
                .discarded_files
                .extend(Some(discarded_path).filter(|path| path.exists()));
            let next_segment = segments.get(summary.segment_count);
            while let Some(run) = reader.read_intact_run()? {
                // A segment repeats the batches that its predecessor has beyond the snapshot.
                let executed_height = state.last_batch().height;
                for batch in run
                    .batches
                    .iter()
                    .filter(|batch| batch.id().height > executed_height)
                {
                    if !is_included(batch.id()) {
                        break 'segments true;
                    }
                    self.check_label(batch)?;
                    if self.successors.contradicts_batch(batch.id()) {
                        summary.diverged_height = Some(batch.id().height);
                    }
                    let configuration_number = state.chain().number();
                    let executed = state
                        .execute_batch(batch)
                        .with_context(|| self.describe_failure(batch.id()))?;
                    summary.batch_count += 1;
                    summary.answer_count += executed.iter_answers().count() as u64;
                    visit(Step::Executed(&executed))?;
                    if state.chain().number() > configuration_number {
                        summary.change_count += 1;
                        visit(Step::Restored(&state))?;
                    }
                    if let Some((file, checkpoint)) =
                        next_segment.filter(|(_, start)| start.batch == batch.id())
                    {
                        self.compare_state(&state, file, checkpoint)?;
                        summary.matched_checkpoint_count += 1;
                    }
                }
            }
            summary.incomplete_byte_count = reader.records.remaining_bytes();
            let Some((next_file, _)) = next_segment else {
                summary.lacks_newest_segment = self.check_last_segment(&reader)?;
                break false;
            };
            let (next_reader, image) = SegmentReader::open(next_file, &self.config)?;
            check_succession(&reader, &next_reader)?;
            reader = next_reader;
            if let Some(gap) = Gap::find_between(state.last_batch(), image.checkpoint.batch) {
                summary.gaps.push(gap);
                if !is_included(image.checkpoint.batch) {
                    break false;
                }
                state = self.restore_state(&image)?;
                visit(Step::Restored(&state))?;
            }
        };
        self.check_stored_layouts(&state)?;
        summary.last_batch = state.last_batch();
        summary.lost_from_height = self.find_lost_height(summary.last_batch.height);
        if !summary.has_later_batch && self.path.is_dir() {
            summary.missing_end = self.successors.find_missing_end(summary.last_batch);
            summary.unrecorded_epoch =
                (self.successors).find_unrecorded_epoch(summary.get_known_end_height());
        }
        Ok((summary, state))
    }

    fn restore_state(&self, image: &SnapshotImage) -> Result<StateMachine> {
        let cluster = self.config.initial().to_cluster();
        Ok(StateMachine::restore(
            &cluster,
            &self.configuration,
            &self.implementation,
            image,
        )?)
    }

    /// `file` starts with `expected`, in the format of the release that the replicas ran then.
    fn compare_state(
        &self,
        state: &StateMachine,
        file: &SegmentFile,
        expected: &Checkpoint,
    ) -> Result<()> {
        let mut image = state.begin_checkpoint()?.run();
        if let Some(own) = image
            .as_ref()
            .filter(|it| it.checkpoint.root != expected.root)
            && let (_, stored) = SegmentReader::open(file, &self.config)?
            && let Some(&version) = stored
                .bytes
                .first()
                .filter(|it| Some(*it) != own.bytes.first())
        {
            let converted = vumara_execution::export_snapshot(own, version);
            image = Some(converted.with_context(|| {
                format!("{} needs another release's program", file.path.display())
            })?);
        }
        let root = image.map(|image| image.checkpoint.root);
        ensure!(
            root == Some(expected.root),
            "{}: snapshot_root={root:?}, but the next segment starts with {:?}",
            self.describe_failure(expected.batch),
            expected.root
        );
        Ok(())
    }

    fn describe_failure(&self, batch: BatchId) -> String {
        format!(
            "the replay through implementation={} failed at height={}",
            self.implementation.name(),
            batch.height
        )
    }
}

/// Returns each of `files` with the checkpoint that its header claims. A damaged header before the
/// newest gets the height in its name and its successor's time, so only a query that needs it fails.
fn read_checkpoints(files: Vec<SegmentFile>) -> Result<Vec<(SegmentFile, Checkpoint)>> {
    let mut segments: Vec<(SegmentFile, Checkpoint)> = Vec::new();
    for file in files.into_iter().rev() {
        let checkpoint = match (SegmentHeader::read(&file), segments.last()) {
            (Ok((header, _)), _) => header.start.checkpoint,
            (Err(error), None) => return Err(error),
            (Err(_), Some(&(_, mut next))) => {
                next.batch.height = file.height;
                next
            }
        };
        segments.push((file, checkpoint));
    }
    segments.reverse();
    Ok(segments)
}

/// Returns whether a recovery's fence hides the newest report of `block` (rule 28).
fn is_fenced(snapshot: &Snapshot, block: BlockId) -> bool {
    snapshot.blocks[block.index()] == BlockRecord::Disturbed
        && (snapshot.fences.binary_search_by_key(&block, |it| it.block)).is_ok()
}

/// Checks that `reader`, which was read to its end, had every record that was synced.
fn check_synced_length(reader: &SegmentReader) -> Result<()> {
    let synced_length = reader.records.extent.unwrap_or_default().synced_length;
    let length = reader.records.offset();
    ensure!(
        length >= synced_length,
        "{} was truncated: its records end at offset={length}, but synced_length={synced_length}",
        reader.file.path.display()
    );
    Ok(())
}

/// Checks that `previous`, which was read to its end, ends where `next` says.
fn check_succession(previous: &SegmentReader, next: &SegmentReader) -> Result<()> {
    let expected = next
        .header
        .get_previous_end()
        .unwrap_or(previous.header.start_batch());
    ensure!(
        previous.last_batch == expected && previous.records.remaining_bytes() == 0,
        "{} ends at height={} with incomplete_byte_count={}, but {} follows height={}: a segment was truncated, extended or removed",
        previous.file.path.display(),
        previous.last_batch.height,
        previous.records.remaining_bytes(),
        next.file.path.display(),
        expected.height
    );
    Ok(())
}
