//! Switch reports, commands, proofs and clamps (rules 31 to 34).

use vumara_authority::{
    BlockId, CLAMP_SPEED_KMH, CommandRefusal, Detection, HeldBlock, SegmentId, SwitchCommand,
    SwitchDetection, SwitchObservation, SwitchPosition, SwitchRecord, SwitchReply, SwitchReport,
    SwitchReportHeader, TrainId,
};

use crate::Tables;
use crate::requests::limit_speed;

impl Tables {
    pub(crate) fn execute_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        let block = header.block;
        if !self.has_controller(block) {
            return SwitchReply::Mismatch;
        }
        let is_match = matches_switches(report, self.switches.get_position_counts(block));
        let was_observed = (self.switches.get_record(block)).is_some_and(|it| {
            self.switches
                .get_observation(it, self.batch_time_ms)
                .is_some()
        });
        let record = self.switches.get_writable_record(block);
        let previous = record.observation.take();
        if !is_match {
            return SwitchReply::Mismatch;
        }
        let lead_ms = header.timestamp_ms.saturating_sub(self.batch_time_ms);
        if lead_ms <= self.configuration.parameters.report_max_lead_ms {
            // Reusing the buffer avoids an allocation per report.
            let mut detections = previous.map_or(Vec::new(), |previous| previous.detections);
            detections.clone_from(&report.detections);
            record.observation = Some(SwitchObservation {
                date_ms: header.timestamp_ms.min(self.batch_time_ms),
                detections,
            });
        }
        (record.command).take_if(|command| report.executed_serial == Some(command.serial));
        (record.clamps).retain(|clamp| match get_detection(report, clamp) {
            SwitchDetection::Position(index) => index == clamp.position_index,
            SwitchDetection::Undetected | SwitchDetection::Trailed => true,
        });

        let Some(mut command) = record.command.clone() else {
            return SwitchReply::Idle;
        };
        let judged_at_ms = header.detection_timestamp_ms.max(self.batch_time_ms);
        let is_trailed = (command.positions.iter())
            .any(|position| get_detection(report, position) == SwitchDetection::Trailed);
        let is_executable = !is_trailed && self.may_move(block, judged_at_ms);
        if !(was_observed && is_executable)
            && self.restrictions.get_effect(block).closure.is_some()
            && self.trains.get_holder(block).is_none()
        {
            self.clear_commanded_positions(block);
            command.positions.clear();
        }
        let is_in_position = command.positions.iter().all(|position| {
            get_detection(report, position) == SwitchDetection::Position(position.position_index)
        });
        if is_executable {
            SwitchReply::Execute(command)
        } else if is_in_position {
            SwitchReply::Execute(SwitchCommand {
                serial: command.serial,
                positions: Vec::new(),
            })
        } else {
            SwitchReply::Deferred
        }
    }

    /// Whether `block` exists and has a switch.
    pub(crate) fn has_controller(&self, block: BlockId) -> bool {
        self.contains_block(block) && !self.switches.get_position_counts(block).is_empty()
    }

    /// Whether `block` is `Clear` at `judged_at_ms` and since its last release, and not withheld.
    fn may_move(&self, block: BlockId, judged_at_ms: u64) -> bool {
        self.blocks.get_detection(block, judged_at_ms) == Detection::Clear
            && !self.blocks.is_awaiting_clear(block)
            && !self.restrictions.has_recovery_stop()
            && (self.withholdings.get_withholding(block, self.batch_time_ms)).is_none()
    }

    /// Replaces the pending command of `block`, which has a switch.
    pub(crate) fn issue_switch_command(&mut self, block: BlockId, positions: Vec<SwitchPosition>) {
        let serial = self.issue_serial();
        self.switches.get_writable_record(block).command =
            Some(SwitchCommand { serial, positions });
    }

    /// Commands the free positions of `segments`, which an extension takes.
    pub(crate) fn command_extension(&mut self, segments: &[SegmentId], judged_at_ms: u64) {
        for &segment in segments {
            let block = self.get_block(segment);
            if !self.switches.is_controlled(block) {
                continue;
            }
            let empty_record = SwitchRecord::new(block);
            let record = self.switches.get_record(block).unwrap_or(&empty_record);
            let free_positions = self.list_free_positions(record, segment);
            let is_redundant = match &record.command {
                Some(command) => free_positions.eq(command.positions.iter().copied()),
                None => self.shows_positions(record, free_positions, judged_at_ms),
            };
            if !is_redundant {
                let positions = self.list_free_positions(record, segment).collect();
                self.issue_switch_command(block, positions);
            }
        }
    }

    /// Returns the positions of the pending command of `block`, if it has one.
    pub(crate) fn get_commanded_positions(&self, block: BlockId) -> &[SwitchPosition] {
        let command = (self.switches.get_record(block)).and_then(|record| record.command.as_ref());
        command.map_or(&[], |command| &command.positions)
    }

    /// Deletes the positions of the pending command of `block`, if it has one.
    pub(crate) fn clear_commanded_positions(&mut self, block: BlockId) {
        if (self.switches.get_record(block)).is_some_and(|record| record.command.is_some())
            && let Some(command) = &mut self.switches.get_writable_record(block).command
        {
            command.positions.clear();
        }
    }

    fn list_free_positions(
        &self,
        record: &SwitchRecord,
        segment: SegmentId,
    ) -> impl Iterator<Item = SwitchPosition> {
        let positions = self.switches.get_needed_positions(segment).iter().copied();
        positions.filter(|position| find_clamp(record, position.switch_index).is_none())
    }

    /// Whether `record` has an observation at `time_ms` that shows each of `positions`.
    fn shows_positions(
        &self,
        record: &SwitchRecord,
        mut positions: impl Iterator<Item = SwitchPosition>,
        time_ms: u64,
    ) -> bool {
        (self.switches.get_observation(record, time_ms)).is_some_and(|observation| {
            positions.all(|position| {
                observation.detections[usize::from(position.switch_index)]
                    == SwitchDetection::Position(position.position_index)
            })
        })
    }

    /// Returns the first of `blocks` whose segment in `segments` is misaligned (rule 32).
    pub(crate) fn find_misaligned_block(
        &self,
        segments: &[SegmentId],
        blocks: &[BlockId],
    ) -> Option<BlockId> {
        for (&segment, &block) in segments.iter().zip(blocks) {
            if self.switches.is_controlled(block)
                && let Some(record) = self.switches.get_record(block)
                && record.command.is_none()
                && let Some(observation) = self.switches.get_observation(record, self.batch_time_ms)
                && self.list_free_positions(record, segment).any(|needed| {
                    matches!(observation.detections[usize::from(needed.switch_index)],
                        SwitchDetection::Position(index) if index != needed.position_index)
                })
                && self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear
            {
                return Some(block);
            }
        }
        None
    }

    /// Whether `segment`, in the controlled block of `record`, is proven at `judged_at_ms`.
    fn is_proven(&self, record: &SwitchRecord, segment: SegmentId, judged_at_ms: u64) -> bool {
        if !record.clamps.is_empty() {
            let observation = self.switches.get_observation(record, self.batch_time_ms);
            for needed in self.switches.get_needed_positions(segment) {
                let Some(clamped_index) = find_clamp(record, needed.switch_index) else {
                    continue;
                };
                let detection = observation
                    .map(|observation| observation.detections[usize::from(needed.switch_index)]);
                if clamped_index != needed.position_index
                    || matches!(detection, Some(SwitchDetection::Position(index)) if index != clamped_index)
                {
                    return false;
                }
            }
            if record.clamps.len() == self.switches.get_position_counts(record.block).len() {
                return true;
            }
        }
        let free_positions = self.list_free_positions(record, segment);
        record.command.is_none() && self.shows_positions(record, free_positions, judged_at_ms)
    }

    /// Applies the clamps and the proof of the controlled `block` to `held_block`, which `train`
    /// holds. Returns whether rule 33 makes it unconfirmed.
    pub(crate) fn apply_proof(
        &self,
        train: TrainId,
        block: BlockId,
        judged_at_ms: u64,
        held_block: &mut HeldBlock,
    ) -> bool {
        let segment = held_block.segment;
        let Some(record) = self.switches.get_record(block) else {
            held_block.is_stopped = true;
            return false;
        };
        let mut needed_positions = self.switches.get_needed_positions(segment).iter();
        if needed_positions.any(|needed| find_clamp(record, needed.switch_index).is_some()) {
            limit_speed(held_block, CLAMP_SPEED_KMH);
        }
        if self.is_proven(record, segment, judged_at_ms) {
            return false;
        }
        let is_proof_old = self.is_proven(record, segment, self.batch_time_ms);
        if is_proof_old
            && self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear
            && !self.trains.is_in_permit(train, block)
            && self.passages.get_passage(train, block).is_none()
        {
            held_block.detection = Detection::Unknown;
            return true;
        }
        let has_block_stop = std::mem::replace(&mut held_block.is_stopped, true);
        is_proof_old && held_block.detection == Detection::Occupied && !has_block_stop
    }

    /// Whether `segment`, which is in `block`, needs another position of a clamped switch.
    pub(crate) fn has_conflicting_clamp(&self, block: BlockId, segment: SegmentId) -> bool {
        self.switches.is_controlled(block)
            && self.switches.get_record(block).is_some_and(|record| {
                (self.switches.get_needed_positions(segment).iter()).any(|needed| {
                    find_clamp(record, needed.switch_index)
                        .is_some_and(|clamped_index| clamped_index != needed.position_index)
                })
            })
    }

    /// Runs checks 1 to 3 of rule 34.
    pub(crate) fn check_switch(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Result<(), CommandRefusal> {
        if !self.configuration.controls_switches {
            return Err(CommandRefusal::NoSwitchControl);
        }
        self.check_existing_blocks(&[block], 1)?;
        let position_counts = self.switches.get_position_counts(block);
        let exists = (position_counts.get(usize::from(switch_index)))
            .is_some_and(|&count| position_index.is_none_or(|index| usize::from(index) < count));
        exists.then_some(()).ok_or(CommandRefusal::UnknownSwitch)
    }

    /// Runs checks 4 and 5 of rule 34.
    pub(crate) fn check_switch_movement(
        &self,
        block: BlockId,
        switch_index: u16,
    ) -> Result<(), CommandRefusal> {
        let record = self.switches.get_record(block);
        if record.is_some_and(|record| find_clamp(record, switch_index).is_some()) {
            return Err(CommandRefusal::SwitchClamped);
        }
        match self.find_holder(block) {
            Some(holder) => Err(CommandRefusal::BlockHeld { holder }),
            None => Ok(()),
        }
    }

    /// Replaces the clamp of a switch, or deletes it if `position_index` is `None`.
    pub(crate) fn set_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        self.proposals.delete_by_switch(block, switch_index);
        let record = self.switches.get_writable_record(block);
        let is_other_switch = |position: &SwitchPosition| position.switch_index != switch_index;
        record.clamps.retain(is_other_switch);
        if let Some(position_index) = position_index {
            record.clamps.push(SwitchPosition {
                switch_index,
                position_index,
            });
            record.clamps.sort_unstable();
            if let Some(command) = &mut record.command {
                command.positions.retain(is_other_switch);
            }
        }
    }

    /// Applies step 1 of rule 28 to all switch records.
    pub(crate) fn recover_switches(&mut self, may_have_lost_answers: bool) {
        for SwitchRecord { block, command, .. } in self.switches.export_records(self.batch_time_ms)
        {
            let record = self.switches.get_writable_record(block);
            record.observation = None;
            if may_have_lost_answers {
                record.clamps.clear();
            }
            if let Some(command) = command {
                self.issue_switch_command(block, command.positions);
            }
        }
    }
}

/// Returns the index of the position in which switch `switch_index` is clamped.
fn find_clamp(record: &SwitchRecord, switch_index: u16) -> Option<u16> {
    let index = (record.clamps).binary_search_by_key(&switch_index, |clamp| clamp.switch_index);
    Some(record.clamps[index.ok()?].position_index)
}

/// Returns what `report` shows of the switch of `position`.
fn get_detection(report: &SwitchReport, position: &SwitchPosition) -> SwitchDetection {
    report.detections[usize::from(position.switch_index)]
}

/// Whether `report` has one valid detection per element of `position_counts`.
fn matches_switches(report: &SwitchReport, position_counts: &[usize]) -> bool {
    report.detections.len() == position_counts.len()
        && (report.detections.iter().zip(position_counts)).all(|(detection, &count)| {
            !matches!(*detection, SwitchDetection::Position(index) if usize::from(index) >= count)
        })
}
