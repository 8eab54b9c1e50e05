//! Rules 31 to 34: switch reports, commands, proof and the dispatchers' switch commands.

use std::sync::Arc;

use vumara_authority::{
    BlockId, CLAMP_SPEED_KMH, CommandRefusal as Refusal, Detection, HeldBlock, Recovery, SegmentId,
    SwitchCommand, SwitchDetection, SwitchObservation, SwitchPosition, SwitchRecord, SwitchReply,
    SwitchReport, SwitchReportHeader, TrainId,
};

use crate::{
    relation::refuse_first,
    schema::{Database, PathTuple},
};

fn get_detection(
    detections: &[SwitchDetection],
    position: SwitchPosition,
) -> Option<SwitchDetection> {
    detections.get(usize::from(position.switch_index)).copied()
}

fn is_detected(detections: &[SwitchDetection], position: SwitchPosition) -> bool {
    get_detection(detections, position) == Some(SwitchDetection::Position(position.position_index))
}

impl Database {
    pub fn is_controlled(&self, block: BlockId) -> bool {
        self.configuration.controls_switches && self.switch_layout.has_switches(block)
    }

    /// Returns the detections of the observation of `block`, if it is fresh at `judged_at_ms`.
    fn select_switch_detections(
        &self,
        block: BlockId,
        judged_at_ms: u64,
    ) -> Option<&[SwitchDetection]> {
        let (date, detections) = self.switches.get_observation(block)?;
        self.is_fresh(date, judged_at_ms).then_some(detections)
    }

    /// Rule 31.
    pub fn execute_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        let (block, detections) = (header.block, &report.detections[..]);
        if !self.is_matching_layout(block, detections) {
            self.switches.delete_observation(block);
            return SwitchReply::Mismatch;
        }
        let was_silent = self.select_switch_detections(block, self.time_ms).is_none();
        let lead_ms = header.timestamp_ms.saturating_sub(self.time_ms);
        if lead_ms > self.configuration.parameters.report_max_lead_ms {
            self.switches.delete_observation(block);
        } else {
            (self.switches).upsert_observation(block, header.timestamp_ms - lead_ms, detections);
        }
        self.switches.delete_contradicted_clamps(block, detections);
        let is_trailed = (self.switches.select_commanded(block).iter())
            .any(|&position| get_detection(detections, position) == Some(SwitchDetection::Trailed));
        let Some(command) = self.switches.commands.get(block) else {
            return SwitchReply::Idle;
        };
        if report.executed_serial == Some(command.serial) {
            self.switches.commands.delete(block);
            return SwitchReply::Idle;
        }
        let judged_at_ms = header.detection_timestamp_ms.max(self.time_ms);
        let may_move = self.select_detection(block, judged_at_ms) == Detection::Clear
            && !self.is_reported_before_release(block)
            && self.withholdings.get(block).is_none()
            && !(self.stops_all.iter()).any(|id| self.restrictions[id].owner == Recovery::OWNER)
            && !is_trailed;
        if (was_silent || !may_move)
            && self.select_closure(block, None).is_some()
            && self.held_by.get(block).is_none()
        {
            let serial = command.serial;
            self.switches.clear_command_positions(block);
            SwitchReply::Execute(SwitchCommand {
                serial,
                positions: Vec::new(),
            })
        } else if may_move {
            SwitchReply::Execute(SwitchCommand::clone(command))
        } else if (command.positions.iter()).all(|&position| is_detected(detections, position)) {
            SwitchReply::Execute(SwitchCommand {
                serial: command.serial,
                positions: Vec::new(),
            })
        } else {
            SwitchReply::Deferred
        }
    }

    /// Whether a report with `detections` passes step 1 of rule 31.
    fn is_matching_layout(&self, block: BlockId, detections: &[SwitchDetection]) -> bool {
        let position_counts = self.switch_layout.select_position_counts(block);
        let is_known = |(detection, &position_count)| match detection {
            SwitchDetection::Position(index) => usize::from(index) < position_count,
            SwitchDetection::Undetected | SwitchDetection::Trailed => true,
        };
        !self.is_retired(block)
            && !position_counts.is_empty()
            && position_counts.len() == detections.len()
            && (detections.iter().copied().zip(position_counts)).all(is_known)
    }

    /// Replaces the pending command of `block` with one that has the next serial.
    pub fn upsert_switch_command(&mut self, block: BlockId, positions: Vec<SwitchPosition>) {
        let serial = self.allocate_serial();
        let command = Arc::new(SwitchCommand { serial, positions });
        self.switches.commands.upsert(block, command);
    }

    /// The anti-join of `needs` for `segment` with `clamps` for its `block`, on the switch.
    fn select_free_positions(
        &self,
        segment: SegmentId,
        block: BlockId,
    ) -> impl Iterator<Item = SwitchPosition> {
        (self.switch_layout.needs.select(segment).iter().copied()).filter(move |needed| {
            (self.switches.select_clamp(block, needed.switch_index)).is_none()
        })
    }

    /// The join of `clamps` for `block` with `needs` for `segment`, on the switch: `(clamp, needed)`.
    fn select_needed_clamps(
        &self,
        segment: SegmentId,
        block: BlockId,
    ) -> impl Iterator<Item = (SwitchPosition, SwitchPosition)> {
        (self.switches.clamps.select(block).iter()).filter_map(move |&clamp| {
            let needs = self.switch_layout.needs.select(segment);
            let index = needs.binary_search_by_key(&clamp.switch_index, |tuple| tuple.switch_index);
            Some((clamp, needs[index.ok()?]))
        })
    }

    /// Whether `segment` needs another position of a clamped switch (obstacle 4 of rule 7).
    pub fn has_conflicting_clamp(&self, segment: SegmentId, block: BlockId) -> bool {
        (self.select_needed_clamps(segment, block)).any(|(clamp, needed)| clamp != needed)
    }

    /// Whether `block` has an observation at `judged_at_ms` with each free position of `segment`.
    fn detects_free_positions(
        &self,
        segment: SegmentId,
        block: BlockId,
        judged_at_ms: u64,
    ) -> bool {
        (self.select_switch_detections(block, judged_at_ms)).is_some_and(|detections| {
            (self.select_free_positions(segment, block))
                .all(|position| is_detected(detections, position))
        })
    }

    /// The semi-join of `retained` with the observations that contradict a free position (rule 32).
    pub fn select_misaligned_blocks(
        &self,
        retained: &[PathTuple],
    ) -> impl Iterator<Item = BlockId> {
        let is_contradicted = |tuple: &&PathTuple| {
            (self.select_switch_detections(tuple.block, self.time_ms)).is_some_and(|detections| {
                (self.select_free_positions(tuple.segment, tuple.block)).any(|position| {
                    !is_detected(detections, position)
                        && matches!(
                            get_detection(detections, position),
                            Some(SwitchDetection::Position(_))
                        )
                })
            })
        };
        (retained
            .iter()
            .filter(|tuple| self.is_controlled(tuple.block)))
        .filter(is_contradicted)
        .map(|tuple| tuple.block)
        .filter(|&block| self.switches.commands.get(block).is_none() && self.is_clear(block))
    }

    /// Rule 32, after an extension has taken `segment`, which is in `block`.
    pub fn command_extended_block(
        &mut self,
        segment: SegmentId,
        block: BlockId,
        judged_at_ms: u64,
    ) {
        if !self.is_controlled(block) {
            return;
        }
        let is_redundant = match self.switches.commands.get(block) {
            Some(command) => {
                (self.select_free_positions(segment, block)).eq(command.positions.iter().copied())
            }
            None => self.detects_free_positions(segment, block, judged_at_ms),
        };
        if !is_redundant {
            let positions = self.select_free_positions(segment, block).collect();
            self.upsert_switch_command(block, positions);
        }
    }

    /// Rule 33, for a `block` that is controlled.
    fn is_proven(&self, segment: SegmentId, block: BlockId, judged_at_ms: u64) -> bool {
        let is_violated = |(clamp, needed): (SwitchPosition, SwitchPosition)| {
            let detection = (self.select_switch_detections(block, self.time_ms))
                .and_then(|detections| get_detection(detections, needed));
            clamp != needed
                || matches!(detection, Some(SwitchDetection::Position(index)) if index != needed.position_index)
        };
        let is_observed = self.switches.commands.get(block).is_none()
            && self.detects_free_positions(segment, block, judged_at_ms);
        let is_fully_clamped = || {
            self.switches.clamps.select(block).len()
                == self.switch_layout.select_position_counts(block).len()
        };
        !self.select_needed_clamps(segment, block).any(is_violated)
            && (is_observed || is_fully_clamped())
    }

    /// Applies the clamp's speed ceiling and rule 33 to `authority`, the reply for the path of `train`.
    /// Returns the bits that rule 33 adds to `unconfirmed_mask`.
    pub fn join_switch_proofs(
        &self,
        train: TrainId,
        judged_at_ms: u64,
        authority: &mut [HeldBlock],
    ) -> u64 {
        let mut unconfirmed_mask = 0;
        let controlled = (self.holds.select(train).iter().zip(authority))
            .filter(|(tuple, _)| self.is_controlled(tuple.block));
        for (
            &PathTuple {
                index,
                segment,
                block,
            },
            held_block,
        ) in controlled
        {
            if self.select_needed_clamps(segment, block).next().is_some() {
                let limit_kmh = held_block.speed_limit_kmh.unwrap_or(CLAMP_SPEED_KMH);
                held_block.speed_limit_kmh = Some(limit_kmh.min(CLAMP_SPEED_KMH));
            }
            if self.is_proven(segment, block, judged_at_ms) {
                continue;
            }
            let is_proof_old = self.is_proven(segment, block, self.time_ms);
            let is_unconfirmed = is_proof_old
                && self.is_clear(block)
                && !self.permits.contains(train, &block)
                && self.passages.get(train, block).is_none();
            if is_unconfirmed {
                unconfirmed_mask |= 1 << index;
                held_block.detection = Detection::Unknown;
            } else {
                let is_entered = held_block.detection == Detection::Occupied;
                unconfirmed_mask |=
                    u64::from(is_proof_old && is_entered && !self.is_stopped(block)) << index;
                held_block.is_stopped = true;
            }
        }
        unconfirmed_mask
    }

    /// Checks 1 to 3 of rule 34.
    pub fn check_switch(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Result<(), Refusal> {
        let is_controlling = self.configuration.controls_switches;
        refuse_first([(!is_controlling, Refusal::NoSwitchControl)])?;
        self.check_block_list(&[block], 1)?;
        let position_counts = self.switch_layout.select_position_counts(block);
        let is_known = (position_counts.get(usize::from(switch_index)))
            .is_some_and(|&count| position_index.is_none_or(|index| usize::from(index) < count));
        refuse_first([(!is_known, Refusal::UnknownSwitch)])
    }

    /// Checks 4 and 5 of rule 34.
    pub fn check_switch_movement(&self, block: BlockId, switch_index: u16) -> Result<(), Refusal> {
        let is_clamped = self.switches.select_clamp(block, switch_index).is_some();
        refuse_first([(is_clamped, Refusal::SwitchClamped)])?;
        (self.select_holder(block)).map_or(Ok(()), |holder| Err(Refusal::BlockHeld { holder }))
    }

    pub fn select_switch_record(&self, block: BlockId) -> SwitchRecord {
        let observation = (self.switches.get_observation(block))
            .filter(|&(date, _)| self.is_fresh(date, self.time_ms))
            .map(|(date, detections)| SwitchObservation {
                date_ms: date.to_ms(),
                detections: detections.to_vec(),
            });
        SwitchRecord {
            block,
            observation,
            command: (self.switches.commands.get(block)).map(|tuple| SwitchCommand::clone(tuple)),
            clamps: self.switches.clamps.select(block).to_vec(),
        }
    }

    /// The effect on switches of step 1 of rule 28, after `next_serial` has the new epoch.
    pub fn recover_switches(&mut self, may_have_lost_answers: bool) {
        let previous = std::mem::take(&mut self.switches);
        if !may_have_lost_answers {
            self.switches.clamps = previous.clamps;
        }
        for block in self.configuration.layout.blocks() {
            if let Some(command) = previous.commands.get(block) {
                self.upsert_switch_command(block, command.positions.clone());
            }
        }
    }
}
