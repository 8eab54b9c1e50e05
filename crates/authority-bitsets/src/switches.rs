//! Switches (rules 31 to 34). `Plane::Switched` guards every lookup, and the rank of a block's bit
//! in that plane is the index of its state.

use crate::BitsetAuthority;
use crate::mask::{build_mask, build_prefix, filter_bits, iter_bits};
use crate::planes::{Plane, locate_block};
use crate::refusals::require;
use std::sync::Arc;
use vumara_authority::{
    BlockId, CommandRefusal as Refusal, SegmentId, SwitchCommand, SwitchDetection,
    SwitchObservation, SwitchPosition, SwitchRecord, SwitchReply, SwitchReport, SwitchReportHeader,
};

/// The state of one block's switches. Clones share its lists, so that a checkpoint copies none.
#[derive(Clone, Default)]
struct BlockSwitches {
    /// The last stored observation, which may have expired.
    detections: Option<Arc<[SwitchDetection]>>,
    date_ms: u64,
    /// Bit `i` is set if `detections` show all positions that link `i` of the block needs. It
    /// covers the first 64 links, and saves a renewal the lookups in the layout.
    shown_links: u64,
    /// Half the index of the block's first segment.
    first_link: u32,
    command: Option<Arc<SwitchCommand>>,
    /// By ascending switch, and never empty.
    clamps: Option<Arc<[SwitchPosition]>>,
}

impl BlockSwitches {
    fn get_detections(&self, oldest_ms: u64) -> Option<&[SwitchDetection]> {
        (self.detections.as_deref()).filter(|_| self.date_ms >= oldest_ms)
    }

    fn list_commanded(&self) -> &[SwitchPosition] {
        (self.command.as_ref()).map_or(&[], |command| &command.positions)
    }

    fn list_clamps(&self) -> &[SwitchPosition] {
        self.clamps.as_deref().unwrap_or_default()
    }

    fn find_clamp(&self, switch_index: u16) -> Option<SwitchPosition> {
        let clamps = self.list_clamps();
        let index = clamps.binary_search_by_key(&switch_index, |clamp| clamp.switch_index);
        index.ok().map(|index| clamps[index])
    }

    /// The positions in `needed` whose switches are not clamped.
    fn iter_free(&self, needed: &[SwitchPosition]) -> impl Iterator<Item = SwitchPosition> {
        (needed.iter().copied()).filter(|it| self.find_clamp(it.switch_index).is_none())
    }
}

#[derive(Clone, Default)]
pub(crate) struct Switches {
    /// Per word of `Plane::Switched`, the number of set bits in the words before it.
    word_ranks: Vec<u32>,
    /// By ascending block.
    states: Vec<BlockSwitches>,
}

fn shows_position(detections: &[SwitchDetection], position: SwitchPosition) -> bool {
    detections[usize::from(position.switch_index)]
        == SwitchDetection::Position(position.position_index)
}

fn shows_other_position(detections: &[SwitchDetection], position: SwitchPosition) -> bool {
    let detection = detections[usize::from(position.switch_index)];
    matches!(detection, SwitchDetection::Position(index) if index != position.position_index)
}

impl BitsetAuthority {
    /// Requires that `block` is in `Plane::Switched`.
    fn compute_switch_rank(&self, block: BlockId) -> usize {
        let (word_index, bit) = locate_block(block);
        let lower = self.planes.get_word(Plane::Switched, word_index) & build_prefix(bit);
        (self.switches.word_ranks[word_index] + lower.count_ones()) as usize
    }

    fn get_switches(&self, block: BlockId) -> &BlockSwitches {
        &self.switches.states[self.compute_switch_rank(block)]
    }

    fn get_switches_mut(&mut self, block: BlockId) -> &mut BlockSwitches {
        let rank = self.compute_switch_rank(block);
        &mut self.switches.states[rank]
    }

    fn list_switched_blocks(&self) -> Vec<BlockId> {
        Vec::from_iter((self.iter_plane(Plane::Switched)).map(|index| BlockId(index as u32)))
    }

    /// Indexes the existing blocks that have switches in the layout. Each keeps its state.
    pub(crate) fn index_switches(&mut self) {
        let layout = Arc::clone(&self.configuration.layout);
        let mut previous_states = std::mem::take(&mut self.switches).states.into_iter();
        for block in (0..layout.block_count()).map(BlockId) {
            if locate_block(block).1 == 0 {
                (self.switches.word_ranks).push(self.switches.states.len() as u32);
            }
            let is_indexed = self.planes.get_bit(Plane::Switched, block);
            let previous = is_indexed.then(|| previous_states.next()).flatten();
            if !self.has_block(block) {
                if is_indexed {
                    self.planes.set_bit(Plane::Switched, block, false);
                    self.planes.set_bit(Plane::Clamped, block, false);
                }
            } else if is_indexed || !layout.block_switches(block).is_empty() {
                self.planes.set_bit(Plane::Switched, block, true);
                let first_segment = layout.block_segments(block).next();
                self.switches.states.push(BlockSwitches {
                    first_link: first_segment.map_or(0, |segment| segment.0 / 2),
                    ..previous.unwrap_or_default()
                });
            }
        }
    }

    /// Stores `detections` if they fit the switches of `block`, and returns whether they do.
    fn store_observation(
        &mut self,
        block: BlockId,
        detections: &[SwitchDetection],
        date_ms: u64,
    ) -> bool {
        let rank = self.compute_switch_rank(block);
        let (layout, state) = (&self.configuration.layout, &mut self.switches.states[rank]);
        state.date_ms = date_ms;
        if state.detections.as_deref() == Some(detections) {
            return true;
        }
        let switches = layout.block_switches(block);
        let is_valid = switches.len() == detections.len()
            && (switches.iter().zip(detections)).all(|(switch, detection)| match *detection {
                SwitchDetection::Position(index) => usize::from(index) < switch.positions.len(),
                SwitchDetection::Undetected | SwitchDetection::Trailed => true,
            });
        state.detections = is_valid.then(|| detections.into());
        state.shown_links = build_mask(layout.block_segments(block).step_by(2), |segment| {
            let needed = layout.segment_switch_positions(segment);
            is_valid && needed.iter().all(|it| shows_position(detections, *it))
        });
        is_valid
    }

    fn store_clamps(&mut self, block: BlockId, clamps: &[SwitchPosition]) {
        (self.planes).set_bit(Plane::Clamped, block, !clamps.is_empty());
        self.get_switches_mut(block).clamps = (!clamps.is_empty()).then(|| clamps.into());
    }

    /// Rule 31.
    pub(crate) fn run_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        let (block, date_ms) = (header.block, header.timestamp_ms.min(self.time_ms));
        if !self.planes.get_bit(Plane::Switched, block) {
            return SwitchReply::Mismatch;
        }
        let oldest_ms = self.compute_oldest_fresh_date(self.time_ms);
        let was_silent = self.get_switches(block).get_detections(oldest_ms).is_none();
        if !self.store_observation(block, &report.detections, date_ms) {
            return SwitchReply::Mismatch;
        }
        let is_in_future =
            header.timestamp_ms - date_ms > self.configuration.parameters.report_max_lead_ms;
        let state = self.get_switches_mut(block);
        state.detections.take_if(|_| is_in_future);
        (state.command).take_if(|command| report.executed_serial == Some(command.serial));
        if let Some(clamps) = state.clamps.clone() {
            let is_kept =
                |clamp: &SwitchPosition| !shows_other_position(&report.detections, *clamp);
            self.store_clamps(
                block,
                &Vec::from_iter(clamps.iter().copied().filter(is_kept)),
            );
        }
        let is_trailed = |position: &SwitchPosition| {
            report.detections[usize::from(position.switch_index)] == SwitchDetection::Trailed
        };
        if self.get_switches(block).command.is_none() {
            return SwitchReply::Idle;
        }
        let judged_ms = self.time_ms.max(header.detection_timestamp_ms);
        let may_move = self.detect_blocks(&[block], judged_ms).clear != 0
            && !self.is_awaiting_clear(block)
            && !self.planes.get_bit(Plane::Withheld, block)
            && !self.restrictions.has_recovery_stop();
        if self.planes.get_bit(Plane::Closed, block)
            && (was_silent
                || !may_move
                || self
                    .get_switches(block)
                    .list_commanded()
                    .iter()
                    .any(is_trailed))
        {
            self.cancel_unheld_movement(block);
        }
        let command = (self.get_switches(block).command.as_deref())
            .expect("a cancelled command stays pending");
        let is_executable = (command.positions.iter()).all(|it| may_move && !is_trailed(it));
        if is_executable {
            SwitchReply::Execute(command.clone())
        } else if (command.positions.iter()).all(|it| shows_position(&report.detections, *it)) {
            SwitchReply::Execute(SwitchCommand {
                serial: command.serial,
                positions: Vec::new(),
            })
        } else {
            SwitchReply::Deferred
        }
    }

    /// Replaces the pending command of `block`.
    fn issue_switch_command(&mut self, block: BlockId, positions: Vec<SwitchPosition>) {
        let serial = self.issue_serial();
        self.get_switches_mut(block).command = Some(Arc::new(SwitchCommand { serial, positions }));
    }

    /// The effect of `MoveSwitch`.
    pub(crate) fn move_switch(&mut self, block: BlockId, position: SwitchPosition) {
        let pending = self.get_switches(block).list_commanded().iter().copied();
        let others = pending.filter(|other| other.switch_index != position.switch_index);
        let mut positions = Vec::from_iter(others.chain([position]));
        positions.sort_unstable();
        self.issue_switch_command(block, positions);
    }

    /// The mask of the `blocks` whose pending command has positions.
    pub(crate) fn gather_commanded(&self, blocks: &[BlockId]) -> u64 {
        filter_bits(self.gather_controlled(blocks), |index| {
            !self.get_switches(blocks[index]).list_commanded().is_empty()
        })
    }

    /// Rules 31 and 32, for a closed `block`. A reserved block has an owner too, but its release
    /// has already removed the positions.
    pub(crate) fn cancel_unheld_movement(&mut self, block: BlockId) {
        if self.get_owner(block).is_none() {
            self.cancel_switch_movements(&[block]);
        }
    }

    /// The mask of the controlled `blocks`.
    pub(crate) fn gather_controlled(&self, blocks: &[BlockId]) -> u64 {
        if !self.configuration.controls_switches {
            return 0;
        }
        self.planes.gather_mask(Plane::Switched, blocks)
    }

    /// Rule 32, for an extension that takes `segments`, which are in `blocks`.
    pub(crate) fn command_granted_switches(
        &mut self,
        segments: &[SegmentId],
        blocks: &[BlockId],
        judged_ms: u64,
    ) {
        let oldest_ms = self.compute_oldest_fresh_date(judged_ms);
        for index in iter_bits(self.gather_controlled(blocks)) {
            let state = self.get_switches(blocks[index]);
            let needed = (self.configuration.layout).segment_switch_positions(segments[index]);
            let is_redundant = match (&state.command, state.get_detections(oldest_ms)) {
                (Some(command), _) => command
                    .positions
                    .iter()
                    .copied()
                    .eq(state.iter_free(needed)),
                (None, Some(detections)) => state
                    .iter_free(needed)
                    .all(|it| shows_position(detections, it)),
                (None, None) => false,
            };
            if !is_redundant {
                let positions = state.iter_free(needed).collect();
                self.issue_switch_command(blocks[index], positions);
            }
        }
    }

    /// The mask of the misaligned ones among `blocks`, in which a train retains `segments` (rule 32).
    pub(crate) fn gather_misaligned(&self, segments: &[SegmentId], blocks: &[BlockId]) -> u64 {
        let oldest_ms = self.compute_oldest_fresh_date(self.time_ms);
        filter_bits(self.gather_controlled(blocks), |index| {
            let state = self.get_switches(blocks[index]);
            let link_mask = 1u64.unbounded_shl(segments[index].0 / 2 - state.first_link);
            let is_contradicted = |detections| {
                let needed = (self.configuration.layout).segment_switch_positions(segments[index]);
                (state.iter_free(needed)).any(|it| shows_other_position(detections, it))
            };
            state.shown_links & link_mask == 0
                && state.command.is_none()
                && state.get_detections(oldest_ms).is_some_and(is_contradicted)
                && self.is_clear_at_batch_time(blocks[index])
        })
    }

    /// Rule 32, for `blocks` that are released or that a registration takes.
    pub(crate) fn cancel_switch_movements(&mut self, blocks: &[BlockId]) {
        for index in iter_bits(self.gather_controlled(blocks)) {
            if let Some(command) = &mut self.get_switches_mut(blocks[index]).command {
                Arc::make_mut(command).positions.clear();
            }
        }
    }

    /// Rule 33, for a `segment` of the controlled `block`.
    pub(crate) fn is_proven(&self, segment: SegmentId, block: BlockId, judged_ms: u64) -> bool {
        let (layout, state) = (&self.configuration.layout, self.get_switches(block));
        let settled_detections = (state.get_detections(self.compute_oldest_fresh_date(judged_ms)))
            .filter(|_| state.command.is_none());
        let link_mask = 1u64.unbounded_shl(segment.0 / 2 - state.first_link);
        if state.clamps.is_none() && link_mask != 0 {
            return settled_detections.is_some() && state.shown_links & link_mask != 0;
        }
        let needed = layout.segment_switch_positions(segment);
        let observed = state.get_detections(self.compute_oldest_fresh_date(self.time_ms));
        let are_clamps_valid = needed.iter().all(|position| {
            state.find_clamp(position.switch_index).is_none_or(|clamp| {
                clamp == *position && !observed.is_some_and(|it| shows_other_position(it, clamp))
            })
        });
        are_clamps_valid
            && (state.list_clamps().len() == layout.block_switches(block).len()
                || settled_detections.is_some_and(|detections| {
                    (state.iter_free(needed)).all(|it| shows_position(detections, it))
                }))
    }

    /// The mask of the `segments` that need a clamped switch for which `predicate` holds. It gets
    /// the needed position and the clamp.
    pub(crate) fn gather_clamped(
        &self,
        segments: &[SegmentId],
        blocks: &[BlockId],
        predicate: impl Fn(SwitchPosition, SwitchPosition) -> bool,
    ) -> u64 {
        if !self.configuration.controls_switches {
            return 0;
        }
        filter_bits(self.planes.gather_mask(Plane::Clamped, blocks), |index| {
            let state = self.get_switches(blocks[index]);
            let needed = (self.configuration.layout).segment_switch_positions(segments[index]);
            needed.iter().any(|&position| {
                (state.find_clamp(position.switch_index)).is_some_and(|it| predicate(position, it))
            })
        })
    }

    /// The first three checks of rule 34.
    pub(crate) fn check_switch(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Result<(), Refusal> {
        require(
            self.configuration.controls_switches,
            Refusal::NoSwitchControl,
        )?;
        self.check_blocks(&[block], 1)?;
        let switch = (self.configuration.layout.block_switches(block))
            .get(usize::from(switch_index))
            .ok_or(Refusal::UnknownSwitch)?;
        require(
            position_index.is_none_or(|index| usize::from(index) < switch.positions.len()),
            Refusal::UnknownSwitch,
        )
    }

    /// All checks of `MoveSwitch`.
    pub(crate) fn check_switch_move(
        &self,
        block: BlockId,
        position: SwitchPosition,
    ) -> Result<(), Refusal> {
        self.check_switch(block, position.switch_index, Some(position.position_index))?;
        let clamp = self.get_switches(block).find_clamp(position.switch_index);
        require(clamp.is_none(), Refusal::SwitchClamped)?;
        (self.get_holder(block)).map_or(Ok(()), |holder| Err(Refusal::BlockHeld { holder }))
    }

    pub(crate) fn set_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        let state = self.get_switches_mut(block);
        let is_other_switch = |position: &SwitchPosition| position.switch_index != switch_index;
        let mut clamps =
            Vec::from_iter(state.list_clamps().iter().copied().filter(is_other_switch));
        if let Some(position_index) = position_index {
            clamps.push(SwitchPosition {
                switch_index,
                position_index,
            });
            clamps.sort_unstable();
            if let Some(command) = &mut state.command {
                Arc::make_mut(command).positions.retain(is_other_switch);
            }
        }
        self.store_clamps(block, &clamps);
        self.delete_clamp_proposals(block, switch_index);
    }

    /// Deletes the observations dated at or before `expired_ms`.
    pub(crate) fn discard_observations(&mut self, expired_ms: u64) {
        for state in &mut self.switches.states {
            state.detections.take_if(|_| state.date_ms <= expired_ms);
        }
    }

    /// The part of step 1 of rule 28 that concerns switches.
    pub(crate) fn recover_switches(&mut self, may_have_lost_answers: bool) {
        self.discard_observations(u64::MAX);
        for block in self.list_switched_blocks() {
            if may_have_lost_answers {
                self.store_clamps(block, &[]);
            }
            if let Some(command) = &self.get_switches(block).command {
                self.issue_switch_command(block, command.positions.clone());
            }
        }
    }

    pub(crate) fn build_switch_record(&self, block: BlockId) -> SwitchRecord {
        if !self.planes.get_bit(Plane::Switched, block) {
            return SwitchRecord::new(block);
        }
        let state = self.get_switches(block);
        let detections = state.get_detections(self.compute_oldest_fresh_date(self.time_ms));
        SwitchRecord {
            block,
            observation: detections.map(|detections| SwitchObservation {
                date_ms: state.date_ms,
                detections: detections.to_vec(),
            }),
            command: state.command.as_deref().cloned(),
            clamps: state.list_clamps().to_vec(),
        }
    }

    pub(crate) fn export_switches(&self) -> Vec<SwitchRecord> {
        (self.list_switched_blocks().into_iter())
            .map(|block| self.build_switch_record(block))
            .filter(|record| *record != SwitchRecord::new(record.block))
            .collect()
    }

    /// Requires that `Plane::Retired` is restored.
    pub(crate) fn restore_switches(&mut self, records: &[SwitchRecord]) {
        self.index_switches();
        for record in records {
            if let Some(observation) = &record.observation {
                self.store_observation(record.block, &observation.detections, observation.date_ms);
            }
            self.get_switches_mut(record.block).command = record.command.clone().map(Arc::new);
            self.store_clamps(record.block, &record.clamps);
        }
    }
}
