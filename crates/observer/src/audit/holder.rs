//! Who held a block at a time, and why.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use vumara_authority::{
    BlockId, BlockRecord, Command, CommandReply, HeldBlock, Layout, Passage, RestrictionRecord,
    TrainId,
};
use vumara_execution::StateMachine;
use vumara_protocol::BatchId;

use super::events::{EventDecoder, get_restricted_blocks};
use super::{AuditLog, Event, EventDetail, EventFilter, Interval, ReplaySummary};
use crate::format_time;

/// The state of a block after a batch, and the inputs that led to it.
#[derive(Clone, Debug, Serialize)]
pub struct HolderReport {
    /// The block's name.
    pub block_name: String,
    /// The last batch at or before the requested time.
    pub batch: BatchId,
    /// The train that held the block, or for which it was reserved.
    pub holder: Option<TrainId>,
    /// Its name at that time.
    pub holder_name: Option<String>,
    /// Whether the block was handed over to `holder`, and not yet in its path.
    pub is_reserved: bool,
    /// The passage of `holder` on the block.
    pub passage: Option<Passage>,
    /// The block's newest report.
    pub sensor: BlockRecord,
    /// The restrictions that listed the block.
    pub restrictions: Vec<RestrictionRecord>,
    /// Their reasons, by identifier.
    pub reasons: BTreeMap<u32, String>,
    /// The request by which `holder` got the block. Absent if that was before `searched_from`.
    pub grant: Option<Event>,
    /// The sensor's last report before `grant`, unless that was on sight.
    pub report: Option<Event>,
    /// Whether `grant` rested on a permit or passage instead of a report.
    pub is_on_sight: bool,
    /// The two dispatchers' commands that gave it, or the reservation, as far as they
    /// follow `searched_from`.
    pub permit: Vec<Event>,
    /// Whether the clocks were wrong, so that the time of `batch` is not the true time.
    pub is_time_disputed: bool,
    /// The block's last release, if it was after `searched_from`.
    pub release: Option<Event>,
    /// The batch of the oldest snapshot from which the log was searched.
    pub searched_from: BatchId,
}

impl AuditLog {
    /// Reports on `block` at `time_ms`, or at the end of the log. Fails if the log does not cover
    /// that time.
    pub fn find_holder(&self, block: BlockId, time_ms: Option<u64>) -> Result<HolderReport> {
        let Some(time_ms) = time_ms else {
            return self.find_last_holder(block, Interval::ALL, "the end");
        };
        let position = format!("time={}", format_time(time_ms));
        for range in &self.labels.disputed {
            let (earliest_ms, latest_ms) = range.get_time_bounds();
            ensure!(
                !(earliest_ms..latest_ms).contains(&time_ms),
                "{position} names no batch: {range}, so ask for a height"
            );
        }
        self.find_last_holder(
            block,
            Interval {
                to_ms: time_ms,
                ..Interval::ALL
            },
            &position,
        )
    }

    /// Reports on `block` after the batch at `height`. Fails if the log lacks that batch.
    pub fn find_holder_at_height(&self, block: BlockId, height: u64) -> Result<HolderReport> {
        self.find_last_holder(
            block,
            Interval {
                to_height: height,
                ..Interval::ALL
            },
            &format!("height={height}"),
        )
    }

    /// Reports on `block` at the end of `interval`, which errors call `position`.
    fn find_last_holder(
        &self,
        block: BlockId,
        interval: Interval,
        position: &str,
    ) -> Result<HolderReport> {
        let is_included = |batch: BatchId| !self.is_after(batch.into(), interval);
        let older_count = (self.segments).partition_point(|(_, start)| is_included(start.batch));
        let Some(mut index) = older_count.checked_sub(1) else {
            let start = self.segments[0].1.batch;
            bail!(
                "{position} is before the log's start={} at height={}",
                format_time(start.time_ms),
                start.height
            );
        };
        let (causes, (summary, state)) = self.collect_causes(index, block, is_included)?;
        let end = summary.last_batch;
        if interval == Interval::ALL {
            ensure!(
                !summary.lacks_newest_segment,
                "the log lacks the segments after height {}",
                end.height
            );
        } else if !summary.has_later_batch && end.height != interval.to_height {
            match summary.gaps.last() {
                Some(gap) => bail!("{position} is in a gap of the log: {gap}"),
                None => bail!(
                    "{position} is not before the log's end={} at height={}",
                    format_time(end.time_ms),
                    end.height
                ),
            }
        }
        let (layout, snapshot) = (&state.configuration().layout, state.export_snapshot()?);
        let Some(block) = self.find_namesake(block, layout) else {
            bail!("no block has this name at {position}");
        };
        let holding = snapshot.list_holders(layout)[block.index()];
        let holder = holding.map(|holding| holding.train);
        let restrictions = || {
            (snapshot.restrictions.iter())
                .filter(|record| get_restricted_blocks(&record.restriction).contains(&block))
        };
        let mut report = HolderReport {
            block_name: layout.block_name(block).to_owned(),
            batch: summary.last_batch,
            holder,
            holder_name: holder
                .and_then(|train| snapshot.find_name(train))
                .map(str::to_owned),
            is_reserved: holding.is_some_and(|holding| holding.is_reserved),
            passage: (snapshot.passages.iter().copied())
                .find(|passage| (Some(passage.train), passage.block) == (holder, block)),
            sensor: snapshot.blocks[block.0 as usize],
            restrictions: restrictions().cloned().collect(),
            reasons: restrictions()
                .filter_map(|record| {
                    Some((record.id.0, snapshot.find_reason(record.id)?.to_owned()))
                })
                .collect(),
            grant: None,
            report: None,
            is_on_sight: false,
            permit: Vec::new(),
            is_time_disputed: self.labels.find_dispute(end.height).is_some(),
            release: None,
            searched_from: summary.first_batch,
        };
        report.add_earlier_causes(layout, block, causes);
        let is_explained = |report: &HolderReport| match report.is_reserved
            || report.find_on_sight_grant(layout, block).is_some()
        {
            true => report.permit.len() == 2,
            false => report.holder.is_none() || report.report.is_some(),
        };
        while !is_explained(&report) && index > 0 {
            index -= 1;
            let end = report.searched_from;
            let (causes, (summary, _)) =
                self.collect_causes(index, block, |batch| batch.height <= end.height)?;
            // The block may have had other holders in a gap, so an older grant would prove nothing.
            if summary
                .gaps
                .first()
                .is_some_and(|gap| gap.first_height <= end.height)
            {
                break;
            }
            report.searched_from = summary.first_batch;
            report.add_earlier_causes(layout, block, causes);
        }
        report.is_on_sight = report.find_on_sight_grant(layout, block).is_some();
        match report.is_on_sight || report.is_reserved {
            true => report.report = None,
            false => report.permit.clear(),
        }
        Ok(report)
    }

    fn collect_causes(
        &self,
        first_index: usize,
        block: BlockId,
        is_included: impl Fn(BatchId) -> bool,
    ) -> Result<(Vec<Event>, (ReplaySummary, StateMachine))> {
        let filter = EventFilter {
            block: Some(block),
            ..EventFilter::default()
        };
        let mut decoder = EventDecoder::new(self, filter);
        let mut causes = Vec::new();
        let replay = self.replay_from(first_index, is_included, |step| {
            causes.extend(decoder.decode_step(step)?);
            Ok(())
        })?;
        Ok((causes, replay))
    }
}

impl HolderReport {
    /// Adds `events`, which precede all that were added before.
    fn add_earlier_causes(&mut self, layout: &Layout, block: BlockId, events: Vec<Event>) {
        for event in events.into_iter().rev() {
            if event.released.contains(&self.block_name) && self.release.is_none() {
                self.release = Some(event.clone());
            }
            let Some(holder) = self.holder else { continue };
            // A passage lasts while the block is held, and puts its ceiling into the grant.
            let grant = self.find_on_sight_grant(layout, block);
            let is_by_passage =
                self.passage.is_some() && grant.is_none_or(|held| held.speed_limit_kmh.is_some());
            match &event.detail {
                _ if self.grant.is_none() && !self.is_reserved => {
                    self.grant = event.granted.contains(&self.block_name).then_some(event)
                }
                EventDetail::Report { .. } => _ = self.report.get_or_insert(event),
                EventDetail::Command {
                    command:
                        command @ (Command::PermitOnSight { train, blocks }
                        | Command::PermitPassage { train, blocks, .. }),
                    dispatcher,
                    reply,
                } if *train == holder
                    && blocks.contains(&block)
                    && is_by_passage == matches!(command, Command::PermitPassage { .. }) =>
                {
                    let is_cause = match self.permit.as_slice() {
                        [] => *reply == CommandReply::Applied,
                        [
                            Event {
                                detail:
                                    EventDetail::Command {
                                        command: confirmed,
                                        dispatcher: confirmer,
                                        ..
                                    },
                                ..
                            },
                        ] => {
                            matches!(reply, CommandReply::AwaitingConfirmation { .. })
                                && command == confirmed
                                && dispatcher != confirmer
                        }
                        _ => false,
                    };
                    if is_cause {
                        self.permit.insert(0, event);
                    }
                }
                _ => {}
            }
        }
    }

    /// Returns the entry of `block` in the reply of `grant`, if it is on sight.
    fn find_on_sight_grant(&self, layout: &Layout, block: BlockId) -> Option<HeldBlock> {
        let Some(Event {
            detail: EventDetail::Request { reply, .. },
            ..
        }) = &self.grant
        else {
            return None;
        };
        (reply.authority.iter().copied())
            .find(|held| held.is_on_sight && layout.segment_block(held.segment) == block)
    }
}
