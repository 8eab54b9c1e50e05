//! Finds the batches whose time labels cannot be trusted.
//!
//! A label is the replicas' wall clock, which can be wrong. The evidence against it is the
//! observer's own clock, and a later step backwards.
//!
//! The observer disputes:
//!
//! - Labels over 2 s ahead of its clock, or over 2 s behind for 5 s while it has no backlog.
//! - Labels after a step back of over 2 s, until they agree with its clock. If it shared or missed
//!   the error, the dispute starts at the last equal jump forwards, or else at the log's start.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use vumara_protocol::BatchId;

use crate::format_time;

/// Covers the delay until the observer has a batch, and the offsets of synchronized clocks.
pub const LABEL_TOLERANCE_MS: u64 = 2_000;
/// An old label may only be a delay, unless the observer keeps up for this long and these many runs.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(5);
const MIN_SLOW_RUN_COUNT: u32 = 3;

/// A batch's height and time label.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "BatchId documents the fields")]
pub struct Label {
    pub height: u64,
    pub time_ms: u64,
}

impl From<BatchId> for Label {
    fn from(batch: BatchId) -> Self {
        Self {
            height: batch.height,
            time_ms: batch.time_ms,
        }
    }
}

/// The batches strictly between two trusted labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputedRange {
    /// The last trusted label before the range.
    pub after: Label,
    /// The first trusted label after the range, once there is one.
    pub before: Option<Label>,
}

impl DisputedRange {
    /// Returns the earliest and the latest time at which its batches can have been decided.
    pub fn get_time_bounds(&self) -> (u64, u64) {
        let end_ms = self.before.map_or(u64::MAX, |label| label.time_ms);
        (
            self.after.time_ms.min(end_ms),
            self.after.time_ms.max(end_ms),
        )
    }
}

impl fmt::Display for DisputedRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first_height = self.after.height.saturating_add(1);
        match self.before {
            Some(end) => write!(
                formatter,
                "the clocks were wrong from height {first_height} until height {} ({})",
                end.height,
                format_time(end.time_ms)
            ),
            None => write!(
                formatter,
                "the clocks have been wrong since height {first_height}"
            ),
        }
    }
}

/// The observer's findings about one epoch's labels: the file `EPOCH.labels`. Nobody signs them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelRecord {
    /// Disjoint, in ascending height.
    pub disputed: Vec<DisputedRange>,
    /// The label before each jump forwards that exceeds all later ones, and the jump's size in ms.
    forward_jumps: Vec<(Label, u64)>,
}

impl LabelRecord {
    pub(super) fn get_path(directory: &Path, epoch: u32) -> PathBuf {
        directory.join(format!("{epoch:010}.labels"))
    }

    /// Reads the record in `directory`. A log without one has no findings.
    pub fn load(directory: &Path, epoch: u32) -> Result<Self> {
        let path = Self::get_path(directory, epoch);
        let decode = |bytes: Vec<u8>| {
            serde_json::from_slice(&bytes).with_context(|| format!("{} is invalid", path.display()))
        };
        super::read_optional_file(&path)?.map_or(Ok(Self::default()), decode)
    }

    /// Returns the range that contains `height`.
    pub fn find_dispute(&self, height: u64) -> Option<&DisputedRange> {
        let index = self
            .disputed
            .partition_point(|range| range.after.height < height)
            .checked_sub(1)?;
        Some(&self.disputed[index])
            .filter(|range| range.before.is_none_or(|end| height < end.height))
    }

    /// Returns the earliest and the latest time at which the batch can have been decided.
    pub fn get_time_bounds(&self, label: Label) -> (u64, u64) {
        (self.find_dispute(label.height)).map_or(
            (label.time_ms, label.time_ms),
            DisputedRange::get_time_bounds,
        )
    }

    /// Returns whether the newest labels are disputed.
    pub fn is_dispute_open(&self) -> bool {
        self.disputed
            .last()
            .is_some_and(|range| range.before.is_none())
    }

    /// Returns the label before the last jump forwards that a step back by `step_ms` can correct.
    fn find_origin(&self, step_ms: u64) -> Label {
        (self.forward_jumps.iter())
            .rfind(|(_, size_ms)| size_ms.saturating_add(LABEL_TOLERANCE_MS) >= step_ms)
            .map_or(Label::default(), |(label, _)| *label)
    }

    fn open_dispute(&mut self, after: Label) {
        let after = self
            .find_dispute(after.height)
            .map_or(after, |range| range.after);
        self.disputed
            .retain(|range| range.after.height < after.height);
        self.disputed.push(DisputedRange {
            after,
            before: None,
        });
    }
}

/// When a run arrived.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// The observer's wall clock.
    pub unix_time_ms: u64,
    /// Its monotonic clock.
    pub instant: Instant,
    /// Whether the replica may have had later batches.
    pub is_backlog: bool,
}

pub(super) struct LabelMonitor {
    pub record: LabelRecord,
    /// The newest label that agreed with the observer's clock, or that the log had at the start.
    trusted: Label,
    previous: Label,
    /// The start and the number of the consecutive current runs with old labels.
    slow_runs: Option<(Instant, u32)>,
}

impl LabelMonitor {
    pub fn new(record: LabelRecord, last: Label) -> Self {
        Self {
            record,
            trusted: last,
            previous: last,
            slow_runs: None,
        }
    }

    /// Judges ascending `labels`. Without a `receipt` it finds only steps.
    pub fn check_labels(&mut self, labels: impl Iterator<Item = Label>, receipt: Option<Receipt>) {
        let (start, mut origin) = (self.previous, None::<Label>);
        let mut peak_ms = start.time_ms;
        for label in labels.filter(|label| label.height > start.height) {
            let jump_ms = label.time_ms.saturating_sub(self.previous.time_ms);
            if jump_ms > LABEL_TOLERANCE_MS && !self.record.is_dispute_open() {
                self.record
                    .forward_jumps
                    .retain(|&(_, size_ms)| size_ms > jump_ms);
                self.record.forward_jumps.push((self.previous, jump_ms));
            }
            peak_ms = peak_ms.max(label.time_ms);
            // Later jumps must not count: after a pause, labels step back and then forwards again.
            if peak_ms - label.time_ms > LABEL_TOLERANCE_MS {
                let found = self.record.find_origin(peak_ms - label.time_ms);
                origin = origin.filter(|it| it.height < found.height).or(Some(found));
            }
            self.previous = label;
        }
        let last = self.previous;
        if last == start {
            return;
        }
        let is_ahead =
            receipt.is_some_and(|receipt| peak_ms > receipt.unix_time_ms + LABEL_TOLERANCE_MS);
        let current = receipt.filter(|receipt| !receipt.is_backlog);
        let is_confirmed = current.is_some_and(|receipt| {
            last.time_ms.abs_diff(receipt.unix_time_ms) <= LABEL_TOLERANCE_MS
        });
        let slow = current.filter(|_| !is_confirmed);
        self.slow_runs = slow.map(|receipt| {
            self.slow_runs
                .map_or((receipt.instant, 1), |(since, count)| {
                    (since, count.saturating_add(1))
                })
        });
        let is_behind = slow
            .zip(self.slow_runs)
            .is_some_and(|(receipt, (since, count))| {
                count >= MIN_SLOW_RUN_COUNT && receipt.instant >= since + MIN_SLOW_DURATION
            });
        if !self.record.is_dispute_open() {
            if let Some(origin) = origin.filter(|_| slow.is_none()) {
                // The observer's clock shared the error, or it was not watching. The error can have
                // begun at the last jump of that size, or else before the log, unless the labels
                // returned to their peak and the observer's clock confirms it.
                let is_transient = origin.height == 0 && is_confirmed && last.time_ms == peak_ms;
                (self.record).open_dispute(if is_transient { start } else { origin });
            } else if origin.is_some() || is_ahead || is_behind {
                self.record.open_dispute(self.trusted);
            }
        }
        if is_confirmed {
            self.trusted = last;
            if let Some(range) = self.record.disputed.last_mut() {
                range.before.get_or_insert(last);
            }
        }
    }
}
