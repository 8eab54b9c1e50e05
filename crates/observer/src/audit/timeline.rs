//! Finds the heights of an interval from the labels alone, which need not ascend.
//!
//! A batch is labelled when its sets are sent, and decided later. If ordering pauses in between, its
//! label is early by the length of the pause, and can be below those of the batches before it.
//!
//! `export` and `replay` select by each batch's own label. `holder --at` takes the state before the
//! first label above that time. If labels jump by over 2 s (2.56 s on an idle cluster), ordering
//! may have paused, and the batches of the preceding 32 ticks were decided at unknown times.
//! Shorter jumps add up while a batch can be undecided. A query that starts or ends within such a
//! pause is refused, and the error names the heights. So is one that ends within 32 ticks before
//! the log's last 2 batches. Other answers are exact to within these limits. For batches of
//! version 0.2.0, both limits are 128 ticks, and shorter jumps are detected only
//! once those ticks average over 20 ms.

use std::collections::VecDeque;
use std::fmt;

use anyhow::Result;
use vumara_consensus::timing::{FIRST_TICK, MAX_OPEN_TICKS, MAX_TICK_INTERVAL, PERIOD_TICKS};
use vumara_protocol::BatchId;

use super::{AuditLog, Interval};
use crate::format_time;
use crate::log::{LABEL_TOLERANCE_MS, Label, SegmentReader};

/// An idle cluster has one batch per period, which can exceed the tolerance without a pause.
const MAX_TICK_MS: u64 = MAX_TICK_INTERVAL / 1_000 * 5 / 4;

/// [`MAX_OPEN_TICKS`] and [`MAX_TICK_MS`] of the release that formed batches of version 2.
const VERSION_2_OPEN_TICKS: u64 = 128;
const VERSION_2_TICK_MS: u64 = 16 * 5 / 4;

/// The batches from `first.height` to `last_height` were decided at unknown times from
/// `first.time_ms` to `end_ms`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pause {
    pub first: Label,
    pub last_height: u64,
    pub end_ms: u64,
    /// A query can name the times from this one on.
    refused_end_ms: u64,
}

impl fmt::Display for Pause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "heights {} to {} were decided at unknown times from {} to {}, because ordering paused or the clocks jumped",
            self.first.height,
            self.last_height,
            format_time(self.first.time_ms),
            format_time(self.end_ms)
        )
    }
}

/// The heights that an interval needs.
#[derive(Debug)]
pub(super) struct Selection {
    /// Every batch below it is before the interval.
    pub first_height: u64,
    /// Every batch above it is after the interval.
    pub last_height: u64,
    /// The first height that is after the interval. So were all later ones, whatever their labels.
    pub later_height: Option<u64>,
    /// The pause that contains the start of the interval, and the one that contains its end.
    pub pauses: [Option<Pause>; 2],
    /// Whether the log continues far enough to show a pause that contains the end of the interval.
    pub is_end_settled: bool,
}

/// Finds the pauses in a sequence of batches.
#[derive(Default)]
struct PauseDetector {
    /// The batch that first had the highest label.
    peak: Option<BatchId>,
    /// The batches that can have been undecided at that time. A tick with under 5 sets repeats the
    /// previous tick's label, so that time can be from any tick after the peak's parent.
    open_batches: VecDeque<BatchId>,
    last_version_2_tick: Option<u64>,
}

impl PauseDetector {
    /// Returns the pause that ends with `batch`.
    fn add_batch(&mut self, batch: BatchId, follows_gap: bool) -> Option<Pause> {
        let peak = *self.peak.get_or_insert(batch);
        let tick_count = match follows_gap {
            true => 0,
            false => batch.tick.saturating_sub(peak.tick).min(PERIOD_TICKS),
        };
        let max_jump_ms = LABEL_TOLERANCE_MS.max(tick_count * MAX_TICK_MS);
        let is_pause = batch.time_ms.abs_diff(peak.time_ms) > max_jump_ms;
        let pause = if batch.time_ms > peak.time_ms {
            let pause = match is_pause {
                true => self.close_pause(batch.time_ms),
                false => self.find_consecutive_pauses(batch, peak, max_jump_ms),
            };
            self.peak = Some(batch);
            let parent = self.open_batches.back().filter(|_| !follows_gap);
            let first_open_tick =
                self.get_first_open_tick(parent.map_or(batch.tick, |it| it.tick + 1));
            while (self
                .open_batches
                .pop_front_if(|it| it.tick < first_open_tick))
            .is_some()
            {}
            pause
        } else {
            is_pause.then_some(Pause {
                first: batch.into(),
                last_height: batch.height,
                end_ms: peak.time_ms,
                refused_end_ms: peak.time_ms,
            })
        };
        self.open_batches.push_back(batch);
        pause
    }

    /// Returns a pause if a batch can have been open for over `max_jump_ms` when `batch` was labelled,
    /// although no single jump is that long. The last `max_jump_ms` of it are within the tolerance.
    fn find_consecutive_pauses(
        &self,
        batch: BatchId,
        peak: BatchId,
        max_jump_ms: u64,
    ) -> Option<Pause> {
        let is_overdue = |open: &BatchId| {
            let tick_ms = if open.tick < self.get_first_open_tick(peak.tick) {
                // The batches of an idle cluster are so far apart that an older one is always listed.
                MAX_TICK_MS
            } else if peak.tick.saturating_sub(open.tick) > MAX_OPEN_TICKS {
                // The open ticks of version 2 exceed the tolerance without a pause.
                VERSION_2_TICK_MS
            } else {
                0
            };
            let tick_count = batch.tick.saturating_sub(open.tick);
            batch.time_ms - open.time_ms > max_jump_ms.max(tick_count.saturating_mul(tick_ms))
        };
        if !self.open_batches.iter().any(is_overdue) {
            return None;
        }
        Some(Pause {
            refused_end_ms: batch.time_ms - max_jump_ms,
            ..self.close_pause(batch.time_ms)?
        })
    }

    /// Returns whether a later label shows that the batch at `height` was decided.
    fn is_decided(&self, height: u64) -> bool {
        (self.open_batches.front()).is_none_or(|first| height < first.height)
    }

    fn close_pause(&self, end_ms: u64) -> Option<Pause> {
        Some(Pause {
            first: Label {
                height: self.open_batches.front()?.height,
                time_ms: self.open_batches.iter().map(|it| it.time_ms).min()?,
            },
            last_height: self.open_batches.back()?.height,
            end_ms,
            refused_end_ms: end_ms,
        })
    }

    /// Returns how many earlier ticks can have been undecided when `tick` was labelled. Version 1 decided
    /// one batch at a time. Version 2 also labelled ticks after its last batch, before the upgrade.
    fn count_open_ticks(&self, tick: u64) -> u64 {
        match self.last_version_2_tick {
            _ if tick < FIRST_TICK => 0,
            Some(last_tick)
                if tick.saturating_sub(last_tick) < PERIOD_TICKS + VERSION_2_OPEN_TICKS =>
            {
                VERSION_2_OPEN_TICKS
            }
            _ => MAX_OPEN_TICKS,
        }
    }

    fn get_first_open_tick(&self, tick: u64) -> u64 {
        tick - self.count_open_ticks(tick)
    }
}

impl AuditLog {
    /// Maps `interval` to heights. For times, it reads the segments that can contain them.
    pub(super) fn select_batches(&self, interval: Interval) -> Result<Selection> {
        interval.validate()?;
        let mut selection = Selection {
            first_height: interval.from_height,
            last_height: interval.to_height,
            later_height: None,
            pauses: [None; 2],
            is_end_settled: true,
        };
        if (interval.from_ms, interval.to_ms) == (0, u64::MAX) {
            return Ok(selection);
        }
        let widened = Interval {
            from_ms: interval.from_ms.saturating_sub(LABEL_TOLERANCE_MS),
            to_ms: interval.to_ms.saturating_add(LABEL_TOLERANCE_MS),
            ..interval
        };
        let starts = || self.segments.iter().map(|(_, start)| start.batch);
        // A snapshot's own label can be early, so one more segment is read.
        let first_index = (starts().position(|it| !self.is_before(it.into(), widened)))
            .unwrap_or(self.segments.len())
            .saturating_sub(2);
        let mut last_near = (starts().rfind(|it| !self.is_after((*it).into(), widened)))
            .unwrap_or(self.segments[first_index].1.batch);
        let (mut first_height, mut last_batch, mut read_batch) = (None, None, last_near);
        let mut detector = PauseDetector::default();
        self.visit_batch_ids(first_index, |batch, follows_gap, is_version_2| {
            if is_version_2 {
                detector.last_version_2_tick = Some(batch.tick);
            }
            let label = Label::from(batch);
            if !self.is_before(label, interval) {
                first_height.get_or_insert(batch.height);
            }
            match self.is_after(label, interval) {
                true => _ = selection.later_height.get_or_insert(batch.height),
                false => last_batch = Some(batch),
            }
            let pause = match self.labels.find_dispute(batch.height) {
                // The dispute covers the times from its start, but not the batches that were open.
                Some(range) => std::mem::take(&mut detector).close_pause(range.after.time_ms),
                None if batch == self.config.genesis.batch => None,
                None => detector.add_batch(batch, follows_gap),
            };
            let bounds_ms = [interval.from_ms.checked_sub(1), Some(interval.to_ms)];
            for (found, bound_ms) in selection.pauses.iter_mut().zip(bounds_ms) {
                *found = found.or(pause.filter(|pause| {
                    bound_ms
                        .is_some_and(|it| (pause.first.time_ms..pause.refused_end_ms).contains(&it))
                }));
            }
            if !self.is_after(label, widened) && batch.height > last_near.height {
                last_near = batch;
            }
            read_batch = batch;
            let tick_count = PERIOD_TICKS.max(2 * detector.count_open_ticks(last_near.tick));
            batch.tick <= last_near.tick.saturating_add(tick_count)
                || last_batch.is_some_and(|last| !detector.is_decided(last.height))
        })?;
        selection.first_height = first_height.unwrap_or(read_batch.height + 1);
        if interval.to_ms < u64::MAX {
            selection.last_height = last_batch.map_or(0, |batch| batch.height);
            selection.is_end_settled = selection.later_height.is_some()
                && last_batch.is_none_or(|last| detector.is_decided(last.height));
        }
        Ok(selection)
    }

    /// Passes each verified batch and snapshot once to `visit`, with whether a gap precedes it and
    /// whether it is of version 2, until that returns false.
    fn visit_batch_ids(
        &self,
        first_index: usize,
        mut visit: impl FnMut(BatchId, bool, bool) -> bool,
    ) -> Result<()> {
        let mut last_height = None;
        let mut visit_once = |batch: BatchId, follows_gap, is_version_2| {
            let is_repeated = Some(batch.height) <= last_height;
            last_height = last_height.max(Some(batch.height));
            is_repeated || visit(batch, follows_gap, is_version_2)
        };
        let mut previous = None;
        for (file, _) in &self.segments[first_index..] {
            let (mut reader, _) = SegmentReader::open(file, &self.config)?;
            if let Some(previous) = &previous {
                super::check_succession(previous, &reader)?;
            }
            if !visit_once(reader.last_batch, true, reader.records.version == 2) {
                return Ok(());
            }
            while let Some(run) = reader.read_intact_run()? {
                for batch in &run.batches {
                    self.check_label(batch)?;
                    let is_version_2 = !batch.is_version_1() && !batch.is_version_3();
                    if !visit_once(batch.id(), false, is_version_2) {
                        return Ok(());
                    }
                }
            }
            previous = Some(reader);
        }
        Ok(())
    }
}
