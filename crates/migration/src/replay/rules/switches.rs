//! The observation, command and clamps of each block with switches (rules 31 to 34).
//!
//! Expired observations stay stored, and readers filter them.

use std::sync::Arc;

use crate::replay::authority::{
    BlockId, CommandRefusal, Configuration, Layout, SegmentId, SwitchCommand, SwitchDetection,
    SwitchObservation, SwitchPosition, SwitchRecord, SwitchReply, SwitchReport, SwitchReportHeader,
    Version,
};
use smallvec::SmallVec;

use super::sensors::Reading;
use super::state::{Change, State};
use super::switch_index::SwitchIndex;
use crate::paged_vec::PagedVec;

/// A [`SwitchRecord`] that needs no allocation for a typical block without a command or clamp.
#[derive(Clone, Default)]
struct BlockSwitches {
    /// The number of positions of each switch, from the layout.
    position_counts: SmallVec<[u32; 4]>,
    /// The date of the observation. `detections` is valid only while this is present.
    date_ms: Option<u64>,
    detections: SmallVec<[SwitchDetection; 4]>,
    command: Option<SwitchCommand>,
    /// By ascending switch.
    clamps: Vec<SwitchPosition>,
}

impl BlockSwitches {
    fn has_position(&self, switch_index: usize, position_index: u16) -> bool {
        (self.position_counts.get(switch_index))
            .is_some_and(|&count| u32::from(position_index) < count)
    }

    fn matches_detections(&self, detections: &[SwitchDetection]) -> bool {
        detections.len() == self.position_counts.len()
            && (detections.iter().enumerate()).all(|(index, detection)| match *detection {
                SwitchDetection::Position(position) => self.has_position(index, position),
                SwitchDetection::Undetected | SwitchDetection::Trailed => true,
            })
    }

    /// Returns the position in which the switch is clamped.
    fn find_clamp(&self, switch_index: u16) -> Option<u16> {
        let index = (self.clamps).binary_search_by_key(&switch_index, |clamp| clamp.switch_index);
        index.ok().map(|index| self.clamps[index].position_index)
    }
}

/// Evaluates one segment of a controlled block.
pub struct SegmentView<'a> {
    record: &'a BlockSwitches,
    needed_positions: &'a [SwitchPosition],
    max_age_ms: u64,
}

impl SegmentView<'_> {
    pub fn needs_clamped_switch(&self) -> bool {
        self.iter_clamped_positions().next().is_some()
    }

    /// Tests whether the segment needs another position of a clamped switch.
    pub fn has_clamp_conflict(&self) -> bool {
        (self.iter_clamped_positions()).any(|(needed, clamp)| needed.position_index != clamp)
    }

    /// Applies rule 33 with `T = time_ms` and `J = judged_at_ms`.
    pub fn is_proven(&self, time_ms: u64, judged_at_ms: u64) -> bool {
        let record = self.record;
        let is_clamp_valid = |(needed, clamp): (SwitchPosition, u16)| {
            let detection = (self.find_detections(time_ms))
                .map(|detections| detections[usize::from(needed.switch_index)]);
            needed.position_index == clamp
                && !matches!(detection, Some(SwitchDetection::Position(other)) if other != clamp)
        };
        self.iter_clamped_positions().all(is_clamp_valid)
            && (record.clamps.len() == record.position_counts.len()
                || (record.command.is_none() && self.shows_free_positions(judged_at_ms)))
    }

    /// Tests whether a switch that is neither clamped nor commanded is detected in the wrong position.
    pub fn has_wrong_position(&self, time_ms: u64) -> bool {
        let detections = (self.find_detections(time_ms)).filter(|_| self.record.command.is_none());
        detections.is_some_and(|detections| {
            (self.iter_free_positions()).any(|needed| {
                match detections[usize::from(needed.switch_index)] {
                    SwitchDetection::Position(index) => index != needed.position_index,
                    _ => false,
                }
            })
        })
    }

    /// Returns the positions of the command that taking the segment issues, if any (rule 32).
    fn plan_command(&self, judged_at_ms: u64) -> Option<Vec<SwitchPosition>> {
        let is_redundant = match &self.record.command {
            Some(command) => (command.positions.iter().copied()).eq(self.iter_free_positions()),
            None => self.shows_free_positions(judged_at_ms),
        };
        (!is_redundant).then(|| self.iter_free_positions().collect())
    }

    fn find_detections(&self, judged_at_ms: u64) -> Option<&[SwitchDetection]> {
        is_fresh(self.record.date_ms?, judged_at_ms, self.max_age_ms)
            .then_some(&self.record.detections)
    }

    /// Tests whether an observation is fresh at `judged_at_ms`, and shows each free position.
    fn shows_free_positions(&self, judged_at_ms: u64) -> bool {
        self.find_detections(judged_at_ms)
            .is_some_and(|detections| {
                self.iter_free_positions().all(|needed| {
                    detections[usize::from(needed.switch_index)]
                        == SwitchDetection::Position(needed.position_index)
                })
            })
    }

    fn iter_free_positions(&self) -> impl Iterator<Item = SwitchPosition> {
        (self.needed_positions.iter().copied())
            .filter(|needed| self.record.find_clamp(needed.switch_index).is_none())
    }

    /// Returns each needed position of a clamped switch, with the position of its clamp.
    fn iter_clamped_positions(&self) -> impl Iterator<Item = (SwitchPosition, u16)> {
        (self.needed_positions.iter())
            .filter_map(|&needed| Some((needed, self.record.find_clamp(needed.switch_index)?)))
    }
}

fn is_fresh(date_ms: u64, judged_at_ms: u64, max_age_ms: u64) -> bool {
    judged_at_ms.saturating_sub(date_ms) <= max_age_ms
}

#[derive(Clone)]
pub struct SwitchStore {
    /// The blocks that have switches, ascending. The record of a retired one is empty.
    blocks: Arc<[BlockId]>,
    /// One for each of `blocks`.
    records: PagedVec<BlockSwitches, 16>,
    index: Arc<SwitchIndex>,
    controls_switches: bool,
    max_age_ms: u64,
}

impl SwitchStore {
    pub fn import(configuration: &Configuration, records: &[SwitchRecord]) -> Self {
        let layout = &configuration.layout;
        let blocks: Arc<[BlockId]> = (layout.blocks())
            .filter(|&block| !layout.block_switches(block).is_empty())
            .collect();
        let mut store = Self {
            records: PagedVec::new(blocks.len()),
            index: Arc::new(SwitchIndex::new(layout, &blocks)),
            blocks,
            controls_switches: configuration.controls_switches,
            max_age_ms: configuration.parameters.report_max_age_ms,
        };
        for (index, &block) in store.blocks.iter().enumerate() {
            store.records[index].position_counts = (layout.block_switches(block).iter())
                .map(|switch| switch.positions.len() as u32)
                .collect();
        }
        for source in records {
            let record = store.get_record_mut(source.block);
            if let Some(observation) = &source.observation {
                record.date_ms = Some(observation.date_ms);
                record.detections = SmallVec::from_slice(&observation.detections);
            }
            record.command.clone_from(&source.command);
            record.clamps.clone_from(&source.clamps);
        }
        store
    }

    pub fn export(&self, time_ms: u64) -> Vec<SwitchRecord> {
        (self.blocks.iter())
            .map(|&block| self.export_record(block, time_ms))
            .filter(|record| *record != SwitchRecord::new(record.block))
            .collect()
    }

    /// Returns an empty record if `block` has no switch.
    pub fn export_record(&self, block: BlockId, time_ms: u64) -> SwitchRecord {
        let Some(record) = self.find_record(block) else {
            return SwitchRecord::new(block);
        };
        let observation = (record.date_ms)
            .filter(|&date_ms| is_fresh(date_ms, time_ms, self.max_age_ms))
            .map(|date_ms| SwitchObservation {
                date_ms,
                detections: record.detections.to_vec(),
            });
        SwitchRecord {
            block,
            observation,
            command: record.command.clone(),
            clamps: record.clamps.clone(),
        }
    }

    /// `block` must be in the layout.
    pub fn has_switches(&self, block: BlockId) -> bool {
        self.index.find_record_index(block).is_some()
    }

    /// Returns `None` unless `block`, which contains `segment`, is controlled.
    #[inline]
    pub fn find_controlled_segment(
        &self,
        block: BlockId,
        segment: SegmentId,
    ) -> Option<SegmentView<'_>> {
        if !self.controls_switches {
            return None;
        }
        Some(SegmentView {
            record: self.find_record(block)?,
            needed_positions: self.index.get_needed_positions(segment),
            max_age_ms: self.max_age_ms,
        })
    }

    /// Returns the positions of the pending command of `block`, if any.
    pub fn get_pending_positions(&self, block: BlockId) -> &[SwitchPosition] {
        (self
            .find_record(block)
            .and_then(|record| record.command.as_ref()))
        .map_or(&[], |command| &command.positions)
    }

    pub fn replace_command(&mut self, block: BlockId, command: SwitchCommand) {
        self.get_record_mut(block).command = Some(command);
    }

    /// Removes all positions from the pending command of `block`, if any (rule 32).
    pub fn clear_command_positions(&mut self, block: BlockId) {
        if (self.find_record(block)).is_some_and(|record| record.command.is_some())
            && let Some(command) = &mut self.get_record_mut(block).command
        {
            command.positions.clear();
        }
    }

    /// Applies rule 32 to the blocks that a train releases when `next_path` replaces `path`.
    pub fn record_releases(
        &mut self,
        layout: &Layout,
        path: &[SegmentId],
        next_path: &[SegmentId],
    ) {
        if !self.controls_switches {
            return;
        }
        for block in path.iter().map(|&segment| layout.segment_block(segment)) {
            if (self.find_record(block)).is_some_and(|record| record.command.is_some())
                && (next_path.iter()).all(|&segment| layout.segment_block(segment) != block)
            {
                self.clear_command_positions(block);
            }
        }
    }

    /// Replaces the clamp of a switch, or deletes it if `position_index` is absent (rule 34).
    pub fn replace_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        let record = self.get_record_mut(block);
        let is_other_switch = |position: &SwitchPosition| position.switch_index != switch_index;
        record.clamps.retain(is_other_switch);
        if let Some(position_index) = position_index {
            record.clamps.push(SwitchPosition {
                switch_index,
                position_index,
            });
            record.clamps.sort_by_key(|clamp| clamp.switch_index);
            if let Some(command) = &mut record.command {
                command.positions.retain(is_other_switch);
            }
        }
    }

    fn find_record(&self, block: BlockId) -> Option<&BlockSwitches> {
        Some(&self.records[self.index.find_record_index(block)?])
    }

    fn get_record_mut(&mut self, block: BlockId) -> &mut BlockSwitches {
        let index = self.index.find_record_index(block);
        &mut self.records[index.expect("the caller has checked that the block has switches")]
    }
}

/// Executes rule 31.
pub fn execute_report(
    state: &mut State,
    header: &SwitchReportHeader,
    report: &SwitchReport,
) -> SwitchReply {
    let (block, time_ms) = (header.block, state.time_ms);
    if !state.contains_block(block) || !state.switches.has_switches(block) {
        return SwitchReply::Mismatch;
    }
    let max_age_ms = state.switches.max_age_ms;
    let record = state.switches.get_record_mut(block);
    let was_silent = (record.date_ms).is_none_or(|date_ms| !is_fresh(date_ms, time_ms, max_age_ms));
    if !record.matches_detections(&report.detections) {
        record.date_ms = None;
        return SwitchReply::Mismatch;
    }
    let lead_ms = header.timestamp_ms.saturating_sub(time_ms);
    record.date_ms = (lead_ms <= state.configuration.parameters.report_max_lead_ms)
        .then_some(header.timestamp_ms.min(time_ms));
    record.detections.clear();
    record.detections.extend_from_slice(&report.detections);
    (record.command).take_if(|command| Some(command.serial) == report.executed_serial);
    let get_detection =
        |position: &SwitchPosition| report.detections[usize::from(position.switch_index)];
    record.clamps.retain(|clamp| {
        !matches!(get_detection(clamp), SwitchDetection::Position(other) if other != clamp.position_index)
    });

    let Some(mut command) = record.command.clone() else {
        return SwitchReply::Idle;
    };
    let is_trailed =
        |position: &SwitchPosition| get_detection(position) == SwitchDetection::Trailed;
    let is_shown = |position: &SwitchPosition| {
        get_detection(position) == SwitchDetection::Position(position.position_index)
    };
    let is_free = is_free_for_movement(state, block, header.detection_timestamp_ms.max(time_ms))
        && !state.restrictions.has_recovery_stop();
    if state.configuration.version >= Version::V5
        && has_unheld_movement(state, block)
        && state.restrictions.find_closure(block, None).is_some()
        && (was_silent || !is_free || command.positions.iter().any(is_trailed))
    {
        state.commit_change(Change::ClearSwitchPositions(block));
        command.positions.clear();
    }
    if is_free && !command.positions.iter().any(is_trailed) {
        SwitchReply::Execute(command)
    } else if command.positions.iter().all(is_shown) {
        command.positions.clear();
        SwitchReply::Execute(command)
    } else {
        SwitchReply::Deferred
    }
}

/// Tests whether `block` has a pending `MoveSwitch`. A reserved block has none, since its release.
pub fn has_unheld_movement(state: &State, block: BlockId) -> bool {
    !state.switches.get_pending_positions(block).is_empty()
        && state.trains.find_holder_or_receiver(block).is_none()
}

/// Tests whether `block` is not withheld, and is `Clear` by a report dated after its last release.
fn is_free_for_movement(state: &State, block: BlockId, judged_at_ms: u64) -> bool {
    let Reading::Clear { date_ms } = state.sensors.read_block(block, judged_at_ms) else {
        return false;
    };
    (state.trains.get_release_time(block)).is_none_or(|released_at_ms| released_at_ms < date_ms)
        && (state.withholdings.find_record(block, state.time_ms)).is_none()
}

/// Applies rule 32 to `segment` of `block`, which an extension has taken.
pub fn record_extension(state: &mut State, block: BlockId, segment: SegmentId, judged_at_ms: u64) {
    let judged_at_ms = if state.configuration.version >= Version::V5 {
        judged_at_ms
    } else {
        state.time_ms
    };
    let view = state.switches.find_controlled_segment(block, segment);
    if let Some(positions) = view.and_then(|view| view.plan_command(judged_at_ms)) {
        state.commit_change(Change::ReplaceSwitchCommand(block, positions));
    }
}

/// Checks a `MoveSwitch`, and returns its effect (rule 34).
pub fn plan_switch_move(
    state: &State,
    block: BlockId,
    switch_index: u16,
    position_index: u16,
) -> Result<Change, CommandRefusal> {
    let record = validate_switch(state, block, switch_index, Some(position_index))?;
    if record.find_clamp(switch_index).is_some() {
        return Err(CommandRefusal::SwitchClamped);
    }
    if let Some(holder) = state.find_holder(block) {
        return Err(CommandRefusal::BlockHeld { holder });
    }
    let position = SwitchPosition {
        switch_index,
        position_index,
    };
    let pending = if state.configuration.version >= Version::V5 {
        state.switches.get_pending_positions(block)
    } else {
        &[]
    };
    let lower = pending
        .iter()
        .filter(|other| other.switch_index < switch_index);
    let higher = pending
        .iter()
        .filter(|other| other.switch_index > switch_index);
    let positions = lower.chain([&position]).chain(higher).copied().collect();
    Ok(Change::ReplaceSwitchCommand(block, positions))
}

/// Checks a `ClampSwitch`, and returns its effect (rule 34).
pub fn plan_clamp(
    state: &State,
    block: BlockId,
    switch_index: u16,
    position_index: Option<u16>,
) -> Result<Change, CommandRefusal> {
    validate_switch(state, block, switch_index, position_index)?;
    Ok(Change::ReplaceClamp {
        block,
        switch_index,
        position_index,
    })
}

/// Runs checks 1 to 3 of rule 34.
fn validate_switch(
    state: &State,
    block: BlockId,
    switch_index: u16,
    position_index: Option<u16>,
) -> Result<&BlockSwitches, CommandRefusal> {
    if !state.configuration.controls_switches {
        return Err(CommandRefusal::NoSwitchControl);
    }
    if !state.contains_block(block) {
        return Err(CommandRefusal::UnknownBlock { block });
    }
    // Every switch has position 0.
    (state.switches.find_record(block))
        .filter(|record| record.has_position(switch_index.into(), position_index.unwrap_or(0)))
        .ok_or(CommandRefusal::UnknownSwitch)
}
