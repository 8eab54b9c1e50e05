//! Maps a query's times and heights to batches, and finds what an answer lacks.

use anyhow::{Result, ensure};

use super::timeline::Selection;
use super::{AuditLog, ReplaySummary};
use crate::format_time;
use crate::log::Label;

/// Ends each omission of batches whose times do not tell whether they are within the interval.
pub const UNCERTAIN_TIME_ADVICE: &str = ", so select those batches by height";

/// The batches that are within both closed ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    /// The earliest time.
    pub from_ms: u64,
    /// The latest time.
    pub to_ms: u64,
    /// The lowest height.
    pub from_height: u64,
    /// The greatest height.
    pub to_height: u64,
}

impl Interval {
    /// The whole log.
    pub const ALL: Self = Self {
        from_ms: 0,
        to_ms: u64::MAX,
        from_height: 0,
        to_height: u64::MAX,
    };

    /// Fails if the bounds are reversed, or look like Unix seconds.
    pub fn validate(self) -> Result<()> {
        for time_ms in [self.from_ms, self.to_ms] {
            // As seconds these are the years 1973 to 5138, and as milliseconds 1970 to 1973.
            ensure!(
                !(100_000_000..100_000_000_000).contains(&time_ms),
                "time={time_ms} looks like Unix seconds, but must be Unix milliseconds: append 000"
            );
        }
        ensure!(
            self.from_ms <= self.to_ms,
            "from={} must not be after to={}",
            format_time(self.from_ms),
            format_time(self.to_ms)
        );
        ensure!(
            self.from_height <= self.to_height,
            "from_height={} must not exceed to_height={}",
            self.from_height,
            self.to_height
        );
        Ok(())
    }

    pub(super) fn has_start(self) -> bool {
        self.from_ms > 0 || self.from_height > 0
    }

    /// Returns whether it ends before the log does.
    pub fn has_end(self) -> bool {
        self.to_ms < u64::MAX || self.to_height < u64::MAX
    }
}

impl AuditLog {
    /// Returns whether the batch is certainly in `interval`.
    pub fn is_within(&self, label: Label, interval: Interval) -> bool {
        let (earliest_ms, latest_ms) = self.labels.get_time_bounds(label);
        (interval.from_height..=interval.to_height).contains(&label.height)
            && interval.from_ms <= earliest_ms
            && latest_ms <= interval.to_ms
    }

    pub(super) fn is_before(&self, label: Label, interval: Interval) -> bool {
        label.height < interval.from_height
            || self.labels.get_time_bounds(label).1 < interval.from_ms
    }

    pub(super) fn is_after(&self, label: Label, interval: Interval) -> bool {
        label.height > interval.to_height || self.labels.get_time_bounds(label).0 > interval.to_ms
    }

    /// Returns each reason for which the replay of `summary` is no complete answer for `interval`.
    pub(super) fn list_omissions(
        &self,
        interval: Interval,
        selection: &Selection,
        summary: &ReplaySummary,
    ) -> Vec<String> {
        let (first, last) = (
            Label::from(summary.first_batch),
            Label::from(summary.last_batch),
        );
        let mut omissions = Vec::new();
        let is_start_requested = interval.has_start() || self.is_after(first, interval);
        if first.height > 0 && is_start_requested && !self.is_before(first, interval) {
            let advice = match summary.first_batch == self.config.genesis.batch {
                true => {
                    ", as does the epoch, so query earlier batches with their epoch's --cluster file"
                }
                false => "",
            };
            omissions.push(format!(
                "the log starts after height {} ({}){advice}",
                first.height,
                format_time(first.time_ms)
            ));
        }
        for gap in &summary.gaps {
            if gap.first_height <= interval.to_height
                && !self.is_before(
                    Label {
                        height: gap.last_height,
                        time_ms: gap.to_time_ms,
                    },
                    interval,
                )
            {
                omissions.push(format!("the log lacks {gap}"));
            }
        }
        for range in &self.labels.disputed {
            let (earliest_ms, latest_ms) = range.get_time_bounds();
            let overlaps = earliest_ms <= interval.to_ms && interval.from_ms < latest_ms;
            if overlaps && (earliest_ms < interval.from_ms || interval.to_ms < latest_ms) {
                omissions.push(format!("{range}{UNCERTAIN_TIME_ADVICE}"));
            }
        }
        for pause in selection.pauses.iter().flatten() {
            omissions.push(format!("{pause}{UNCERTAIN_TIME_ADVICE}"));
        }
        omissions.dedup();
        let has_end_batch = match selection.later_height {
            Some(_) => selection.is_end_settled,
            None => interval.to_ms == u64::MAX && summary.has_later_batch,
        };
        if !has_end_batch && last.height < interval.to_height {
            if interval.has_end() || self.is_before(last, interval) {
                omissions.push(format!(
                    "the output ends with height {} ({})",
                    last.height,
                    format_time(last.time_ms)
                ));
            } else if summary.lacks_newest_segment {
                omissions.push(format!(
                    "the log lacks the segments after height {}",
                    last.height
                ));
            }
        }
        omissions
    }
}
