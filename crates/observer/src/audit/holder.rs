//! Who held a block at a time, and why.
//!
//! The answer has the holder, also by reservation, a train for which the block was withheld
//! (`withheld_for`), restrictions with their serials, the last release, and the grant with its
//! report, or with its permit or passage and both dispatchers. The search goes back until it has
//! all of these, but crosses no gap, and states where it ended (`searched_from`).

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use vumara_authority::{
    BlockId, BlockRecord, ClaimKind, Command, CommandReply, DispatcherId, Encoding, HeldBlock,
    Layout, Passage, RestrictionRecord, TrainId,
};
use vumara_execution::StateMachine;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Batch, BatchId, Input, InputKind};

use super::events::{EventDecoder, get_restricted_blocks};
use super::{AuditLog, Event, EventDetail, EventFilter, Interval, ReplaySummary, is_fenced};
use crate::format_time;
use crate::log::SegmentReader;
use crate::switches::BlockSwitches;

/// The state of a block after a batch, and the inputs that led to it.
#[derive(Clone, Debug, Serialize)]
pub struct HolderReport {
    /// The block's name.
    pub block_name: String,
    /// The last batch before the first one that is after the requested time.
    pub batch: BatchId,
    /// The train that held the block, or for which it was reserved.
    pub holder: Option<TrainId>,
    /// Its name at that time.
    pub holder_name: Option<String>,
    /// Whether the block was handed over to `holder`, and not yet in its path.
    pub is_reserved: bool,
    /// The train that had released the block, but whose earlier process could still rely on it.
    pub withheld_for: Option<TrainId>,
    /// The passage of `holder` on the block.
    pub passage: Option<Passage>,
    /// The block's newest report.
    pub sensor: BlockRecord,
    /// Whether a recovery's fence applied, under which `sensor` is `Disturbed` also after a `Clear`.
    pub is_fenced: bool,
    /// The name of each of its switches, with a description of its state.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub switches: Vec<(String, String)>,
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
    /// Whether `grant`, or the reservation, rested on a passage.
    pub is_by_passage: bool,
    /// The two dispatchers' commands that gave it, or the reservation, as far as they
    /// follow `searched_from`.
    pub permit: Vec<Event>,
    /// Whether the clocks were wrong, so that the time of `batch` is not the true time.
    pub is_time_disputed: bool,
    /// Whether a recovery has lost `batch`.
    pub is_lost: bool,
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
            return self.find_last_holder(block, None, "the end");
        };
        let position = format!("time={}", format_time(time_ms));
        for range in &self.labels.disputed {
            let (earliest_ms, latest_ms) = range.get_time_bounds();
            ensure!(
                !(earliest_ms..latest_ms).contains(&time_ms),
                "{position} names no batch: {range}, so ask for a height"
            );
        }
        let selection = self.select_batches(Interval {
            from_ms: time_ms,
            to_ms: time_ms,
            ..Interval::ALL
        })?;
        let start = self.segments[0].1.batch;
        let later_height = selection.later_height.filter(|_| selection.is_end_settled);
        let Some(height) = later_height.map(|height| height.saturating_sub(1)) else {
            bail!(
                "{position} is not before the log's end by enough batches to show when they were decided"
            );
        };
        ensure!(
            height >= start.height && height > self.config.genesis.batch.height,
            "{position} is before the log's start, the first batch after height={}",
            start.height
        );
        let report = self.find_last_holder(block, Some(height), &position)?;
        if let [_, Some(pause)] = selection.pauses {
            bail!("{position} names no batch: {pause}, so ask for a height");
        }
        Ok(report)
    }

    /// Reports on `block` after the batch at `height`. Fails if the log lacks that batch.
    pub fn find_holder_at_height(&self, block: BlockId, height: u64) -> Result<HolderReport> {
        self.find_last_holder(block, Some(height), &format!("height={height}"))
    }

    /// Reports on `block` at `height`, which errors call `position`, or at the end of the log.
    fn find_last_holder(
        &self,
        block: BlockId,
        height: Option<u64>,
        position: &str,
    ) -> Result<HolderReport> {
        let is_included = |batch: BatchId| height.is_none_or(|height| batch.height <= height);
        let older_count = (self.segments).partition_point(|(_, start)| is_included(start.batch));
        let Some(mut index) = older_count.checked_sub(1) else {
            let start = self.segments[0].1.batch;
            bail!(
                "{position} is before the log's start={} at height={}",
                format_time(start.time_ms),
                start.height
            );
        };
        let (mut causes, (summary, state)) = self.collect_causes(index, block, is_included)?;
        let end = summary.last_batch;
        if height.is_none() {
            ensure!(
                !summary.lacks_newest_segment,
                "the log lacks the segments after height {}",
                end.height
            );
            if let Some(reason) = summary.describe_missing_end() {
                bail!("{reason}, so ask for a height");
            }
        } else if Some(end.height) != height {
            match (summary.gaps.last()).filter(|gap| gap.first_height > end.height) {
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
            let name = self.iter_block_names().nth(block.index());
            let state = match layout.contains_block(block) {
                true => "retired",
                false => "not yet added",
            };
            bail!(
                "block={:?} is {state} at {position}: pass --at or --height for a time at which it exists",
                name.unwrap_or_default()
            );
        };
        let holding = snapshot.list_holders(layout)[block.index()]
            .filter(|holding| holding.claim != Some(ClaimKind::Withheld));
        let is_reserved = holding.is_some_and(|holding| holding.claim == Some(ClaimKind::Reserved));
        let holder = holding.map(|holding| holding.train);
        let restrictions = || {
            (snapshot.restrictions.iter())
                .filter(|record| get_restricted_blocks(&record.restriction).contains(&block))
        };
        let is_controlled = state.configuration().controls_switches;
        let switches =
            BlockSwitches::from_snapshot(layout, &snapshot, block, holder, is_controlled);
        let mut report = HolderReport {
            block_name: layout.block_name(block).to_owned(),
            batch: summary.last_batch,
            holder,
            holder_name: holder
                .and_then(|train| snapshot.find_name(train))
                .map(str::to_owned),
            is_reserved,
            withheld_for: (snapshot.withholdings.iter())
                .find(|it| it.block == block && Some(it.train) != holder)
                .map(|it| it.train),
            passage: (snapshot.passages.iter().copied())
                .find(|passage| (Some(passage.train), passage.block) == (holder, block)),
            sensor: snapshot.blocks[block.0 as usize],
            is_fenced: is_fenced(&snapshot, block),
            switches: (switches.iter_statuses())
                .map(|it| (it.name.to_owned(), it.to_string()))
                .collect(),
            restrictions: restrictions().cloned().collect(),
            reasons: restrictions()
                .filter_map(|record| {
                    Some((record.id.0, snapshot.find_reason(record.id)?.to_owned()))
                })
                .collect(),
            grant: None,
            report: None,
            is_on_sight: false,
            is_by_passage: is_reserved,
            permit: Vec::new(),
            is_time_disputed: self.labels.find_dispute(end.height).is_some(),
            is_lost: summary.lost_from_height.is_some(),
            release: None,
            searched_from: summary.first_batch,
        };
        let mut proposers = None;
        while !report.is_explained() {
            if let Some(event) = causes.pop() {
                if let Some(grant_height) = report.add_earlier_cause(
                    layout,
                    block,
                    event,
                    proposers.as_deref().unwrap_or_default(),
                ) {
                    report.is_by_passage = self.has_passage(holder, block, grant_height)?;
                }
                if let ([confirmation], None) = (report.permit.as_slice(), &proposers) {
                    proposers = Some(self.list_proposers(index, confirmation)?);
                }
                continue;
            }
            let Some(earlier_index) = index.checked_sub(1) else {
                break;
            };
            let end = report.searched_from;
            let (earlier, (summary, _)) =
                self.collect_causes(earlier_index, block, |batch| batch.height <= end.height)?;
            // The block may have had other holders in a gap, so an older grant would prove nothing.
            let start = summary.first_batch;
            if (summary.gaps.iter())
                .any(|gap| (start.height + 1..=end.height).contains(&gap.first_height))
            {
                break;
            }
            (index, causes, report.searched_from) = (earlier_index, earlier, start);
        }
        Ok(report)
    }

    /// Returns whether `train` had a passage on `block` after the batch at `height`. Commands
    /// execute before the requests of their batch, so a grant in it saw the same passages.
    fn has_passage(&self, train: Option<TrainId>, block: BlockId, height: u64) -> Result<bool> {
        let count = (self.segments).partition_point(|(_, start)| start.batch.height <= height);
        let (_, state) = self.replay_from(count - 1, |it| it.height <= height, |_| Ok(()))?;
        let block = self.find_namesake(block, &state.configuration().layout);
        Ok((state.export_snapshot()?.passages.iter())
            .any(|passage| (Some(passage.train), Some(passage.block)) == (train, block)))
    }

    /// Returns the other dispatchers that had a live proposal of the command of `confirmation` when it
    /// executed. An expired command gets the same reply as a live one, so only the state shows that.
    /// The replay starts with the segment at `index`.
    fn list_proposers(&self, index: usize, confirmation: &Event) -> Result<Vec<DispatcherId>> {
        let EventDetail::Command {
            dispatcher,
            command,
            ..
        } = &confirmation.detail
        else {
            return Ok(Vec::new());
        };
        let (command, _) = command.split_serial();
        let height = confirmation.height;
        let (_, mut state) = self.replay_from(index, |it| it.height < height, |_| Ok(()))?;
        let batch = self.read_batch(index, height)?;
        let mut inputs = batch.inputs().decode()?;
        // All opens and reports execute before the commands, and requests and cluster commands after them.
        let mut is_earlier = true;
        inputs.retain(|input: &Input| match input.header.kind {
            InputKind::Command => {
                is_earlier &= Some(input.compute_digest()) != confirmation.input_digest;
                is_earlier && Command::decode(input.payload()).is_ok()
            }
            kind => kind != InputKind::Request,
        });
        state.execute_batch(&batch.with_inputs(EncodedInputs::encode(&inputs)))?;
        let proposals = state.export_snapshot()?.proposals.into_iter();
        Ok(
            (proposals.filter(|it| it.command == *command && it.dispatcher != *dispatcher))
                .map(|proposal| proposal.dispatcher)
                .collect(),
        )
    }

    /// Reads the batch at `height` from the first segment, from `first_index` on, that has it.
    fn read_batch(&self, first_index: usize, height: u64) -> Result<Arc<Batch>> {
        for (file, _) in &self.segments[first_index..] {
            let (mut reader, _) = SegmentReader::open(file, &self.config)?;
            while let Some(run) = reader.read_intact_run()? {
                if let Some(batch) = run.batches.into_iter().find(|it| it.id().height == height) {
                    return Ok(batch);
                }
            }
        }
        bail!("the log lacks height={height}")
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
    /// Returns whether no earlier event can add anything.
    fn is_explained(&self) -> bool {
        self.release.is_some()
            && match self.is_reserved || self.is_on_sight {
                true => self.permit.len() == 2,
                false => self.holder.is_none() || self.report.is_some(),
            }
    }

    /// Adds `event`, which precedes all that were added before. Returns its height if it is the
    /// grant, and on sight. `proposers` are those of the confirmation in `permit`.
    fn add_earlier_cause(
        &mut self,
        layout: &Layout,
        block: BlockId,
        event: Event,
        proposers: &[DispatcherId],
    ) -> Option<u64> {
        if event.released.contains(&self.block_name) && self.release.is_none() {
            self.release = Some(event.clone());
        }
        let holder = self.holder?;
        let needs_permit = self.is_reserved || self.is_on_sight;
        match &event.detail {
            _ if self.grant.is_none() && !self.is_reserved => {
                self.grant = event.granted.contains(&self.block_name).then_some(event);
                self.find_on_sight_grant(layout, block)?;
                self.is_on_sight = true;
                return self.grant.as_ref().map(|grant| grant.height);
            }
            EventDetail::Report { .. } if !needs_permit => _ = self.report.get_or_insert(event),
            EventDetail::Command {
                command,
                dispatcher,
                reply,
            } if needs_permit
                && let command @ (Command::PermitOnSight { train, blocks }
                | Command::PermitPassage { train, blocks, .. }) = command.split_serial().0
                && *train == holder
                && blocks.contains(&block)
                && self.is_by_passage == matches!(command, Command::PermitPassage { .. }) =>
            {
                let is_cause = match self.permit.as_slice() {
                    [] => *reply == CommandReply::Applied,
                    [
                        Event {
                            detail:
                                EventDetail::Command {
                                    command: confirmed, ..
                                },
                            ..
                        },
                    ] => {
                        // In a batch of version 3, a command with `expires_at_ms == 0` proposed nothing.
                        matches!(
                            reply,
                            CommandReply::AwaitingConfirmation { expires_at_ms: 1.. }
                        ) && command == confirmed.split_serial().0
                            && proposers.contains(dispatcher)
                    }
                    _ => false,
                };
                if is_cause {
                    self.permit.insert(0, event);
                }
            }
            _ => {}
        }
        None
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
