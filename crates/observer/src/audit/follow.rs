//! Reads an audit log while an observer writes it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vumara_execution::StateMachine;
use vumara_protocol::{BatchId, SnapshotImage};

use super::feed::{Feed, FeedChange, FeedLine};
use super::{AuditLog, check_succession};
use crate::log::{ForkEvidence, Gap, SegmentReader, list_segments};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Where a follower starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedStart {
    /// With a reset, at the end of the log.
    End,
    /// With the changes of this height. The reader has all earlier ones.
    Height(u64),
}

struct Follower<'a, Visit> {
    log: &'a AuditLog,
    feed: Feed<'a>,
    state: StateMachine,
    /// The lowest height whose lines are due, once it is known.
    first_height: Option<u64>,
    progress_height: Option<u64>,
    visit: Visit,
}

impl AuditLog {
    /// Passes each change from `start` on to `visit`, until that fails, or the epoch has ended. It
    /// then returns the log's next epoch. A [`FeedChange::Progress`] precedes every call of
    /// `wait`, which takes the time until the log is read again, and its last height.
    pub fn follow_changes(
        &self,
        start: FeedStart,
        visit: impl FnMut(&FeedLine) -> Result<()>,
        wait: impl Fn(Duration, u64) -> Result<()>,
    ) -> Result<u32> {
        self.check_fork()?;
        let first_height = match start {
            FeedStart::End => None,
            FeedStart::Height(height) => Some(height),
        };
        let older_count = (self.segments).partition_point(|(_, start)| {
            first_height.is_none_or(|height| start.batch.height < height)
        });
        let (file, _) = &self.segments[older_count.saturating_sub(1)];
        let (mut reader, image) = SegmentReader::open(file, &self.config)?;
        let mut follower = Follower {
            log: self,
            feed: Feed::new(self),
            state: self.restore_state(&image)?,
            first_height,
            progress_height: None,
            visit,
        };
        follower.reset_state()?;
        loop {
            // The observer completes a segment before it creates the next.
            let later_files = Vec::from_iter(
                list_segments(&self.path)?
                    .into_iter()
                    .filter(|it| (it.epoch, it.height) > (reader.file.epoch, reader.file.height)),
            );
            let path = &reader.file.path;
            (reader.records.reopen_file(path))
                .with_context(|| format!("cannot continue to read {}", path.display()))?;
            follower.execute_runs(&mut reader)?;
            self.check_fork()?;
            match later_files.first() {
                Some(file) if file.epoch == self.config.epoch => {
                    let (next_reader, image) = SegmentReader::open(file, &self.config)?;
                    check_succession(&reader, &next_reader)?;
                    reader = next_reader;
                    follower.cross_gap(&image)?;
                }
                Some(file) => {
                    follower.report_progress()?;
                    return Ok(file.epoch);
                }
                None => {
                    follower.report_progress()?;
                    wait(POLL_INTERVAL, follower.state.last_batch().height)?;
                }
            }
        }
    }

    fn check_fork(&self) -> Result<()> {
        let directory = self.segments[0].0.path.with_file_name(".");
        let fork = ForkEvidence::describe_saved(&directory, &self.config)?;
        ensure!(fork.is_none(), "{}", fork.unwrap_or_default());
        Ok(())
    }
}

impl<Visit: FnMut(&FeedLine) -> Result<()>> Follower<'_, Visit> {
    fn emit_changes(&mut self, batch: BatchId, changes: Vec<FeedChange>) -> Result<()> {
        if self.first_height.is_none_or(|height| batch.height < height) {
            return Ok(());
        }
        let epoch = self.log.config.epoch;
        (changes.into_iter()).try_for_each(|it| (self.visit)(&FeedLine::new(epoch, batch, it)))
    }

    fn reset_state(&mut self) -> Result<()> {
        let changes = self.feed.describe_state(&self.state)?;
        self.emit_changes(self.state.last_batch(), changes)
    }

    fn report_expiries(&mut self) -> Result<()> {
        let batch = self.state.last_batch();
        if self.first_height.is_none_or(|height| batch.height < height) {
            return Ok(());
        }
        let changes = self.feed.describe_expiries(&self.state)?;
        self.emit_changes(batch, changes)
    }

    /// Continues from `image` if the observer has missed the batches before it.
    fn cross_gap(&mut self, image: &SnapshotImage) -> Result<()> {
        if Gap::find_between(self.state.last_batch(), image.checkpoint.batch).is_some() {
            self.state = self.log.restore_state(image)?;
            self.reset_state()?;
        }
        Ok(())
    }

    fn execute_runs(&mut self, reader: &mut SegmentReader) -> Result<()> {
        while let Some(run) = reader.read_run()? {
            for batch in &run.batches {
                // A segment repeats the batches that its predecessor has beyond the snapshot.
                if batch.id().height <= self.state.last_batch().height {
                    continue;
                }
                if self.first_height == Some(batch.id().height) {
                    self.feed.forget_unconfirmed_states(&self.state)?;
                }
                let previous_time_s = self.state.last_batch().time_ms / 1_000;
                let layout = self.state.configuration().layout.clone();
                let configuration_number = self.state.chain().number();
                let executed = (self.state.execute_batch(batch))
                    .with_context(|| self.log.describe_failure(batch.id()))?;
                let changes = self.feed.describe_batch(&layout, &executed)?;
                self.emit_changes(batch.id(), changes)?;
                if self.state.chain().number() > configuration_number {
                    self.reset_state()?;
                } else if batch.id().time_ms / 1_000 != previous_time_s {
                    self.report_expiries()?;
                }
            }
        }
        Ok(())
    }

    fn report_progress(&mut self) -> Result<()> {
        let batch = self.state.last_batch();
        if self.first_height.is_none() {
            self.first_height = Some(batch.height);
            self.reset_state()?;
        }
        if self.progress_height.replace(batch.height) != Some(batch.height) {
            // A reader that resumes from here would never learn of an earlier expiry.
            self.report_expiries()?;
            self.emit_changes(batch, vec![FeedChange::Progress])?;
        }
        Ok(())
    }
}
