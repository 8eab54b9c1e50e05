//! Rules 31 to 34.

use vumara_authority::{
    BlockId, BlockRecord, CommandRefusal as Refusal, Detection, Recovery, Restriction, SegmentId,
    SwitchCommand, SwitchDetection, SwitchObservation, SwitchPosition, SwitchRecord, SwitchReply,
    SwitchReport, SwitchReportHeader,
};

use super::{Model, refuse_if};

fn find_position(positions: &[SwitchPosition], switch_index: u16) -> Option<u16> {
    let position = positions.iter().find(|it| it.switch_index == switch_index);
    Some(position?.position_index)
}

fn find_detected_position(observation: &SwitchObservation, switch_index: u16) -> Option<u16> {
    match observation.detections[usize::from(switch_index)] {
        SwitchDetection::Position(position_index) => Some(position_index),
        _ => None,
    }
}

fn shows_positions(observation: &SwitchObservation, positions: &[SwitchPosition]) -> bool {
    (positions.iter())
        .all(|it| find_detected_position(observation, it.switch_index) == Some(it.position_index))
}

impl Model {
    pub fn has_switches(&self, block: BlockId) -> bool {
        self.block_exists(block) && !self.configuration.layout.block_switches(block).is_empty()
    }

    pub fn is_controlled(&self, block: BlockId) -> bool {
        self.configuration.controls_switches && self.has_switches(block)
    }

    pub fn get_switch_record(&self, block: BlockId) -> SwitchRecord {
        let record = self.state.switches.iter().find(|it| it.block == block);
        record.cloned().unwrap_or(SwitchRecord::new(block))
    }

    fn store_switch_record(&mut self, record: SwitchRecord) {
        self.state.switches.retain(|it| it.block != record.block);
        self.state.switches.push(record);
        self.state.switches.sort_by_key(|it| it.block);
        self.expire_observations();
    }

    pub(super) fn expire_observations(&mut self) {
        let time_ms = self.state.batch_time_ms;
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        self.state.switches.retain_mut(|record| {
            (record.observation).take_if(|it| time_ms - it.date_ms > max_age_ms);
            *record != SwitchRecord::new(record.block)
        });
    }

    fn issue_switch_command(&mut self, block: BlockId, positions: Vec<SwitchPosition>) {
        let serial = self.issue_creation(None, false).serial;
        self.store_switch_record(SwitchRecord {
            command: Some(SwitchCommand { serial, positions }),
            ..self.get_switch_record(block)
        });
    }

    /// The effect of `MoveSwitch`.
    pub(super) fn move_switch(&mut self, block: BlockId, position: SwitchPosition) {
        let pending = self.get_switch_record(block).command;
        let mut positions = pending.map(|it| it.positions).unwrap_or_default();
        positions.retain(|it| it.switch_index != position.switch_index);
        positions.push(position);
        positions.sort();
        self.issue_switch_command(block, positions);
    }

    /// The needed positions of `segment`, each with the position of its switch's clamp.
    pub(super) fn list_needs(&self, segment: SegmentId) -> Vec<(SwitchPosition, Option<u16>)> {
        let clamps = self.get_switch_record(self.get_block(segment)).clamps;
        let needs = self.configuration.layout.segment_switch_positions(segment);
        Vec::from_iter((needs.iter()).map(|&it| (it, find_position(&clamps, it.switch_index))))
    }

    fn list_free_needs(&self, segment: SegmentId) -> Vec<SwitchPosition> {
        let needs = self.list_needs(segment).into_iter();
        Vec::from_iter(needs.filter(|it| it.1.is_none()).map(|it| it.0))
    }

    pub fn is_clamped_otherwise(&self, segment: SegmentId) -> bool {
        (self.list_needs(segment).iter())
            .any(|(needed, clamp)| clamp.is_some_and(|it| it != needed.position_index))
    }

    /// Rule 32, as an extension that is judged `lead_ms` after the batch time takes `segment`.
    pub(super) fn set_route(&mut self, segment: SegmentId, lead_ms: u64) {
        let (block, positions) = (self.get_block(segment), self.list_free_needs(segment));
        let record = self.get_switch_record(block);
        let is_set = match &record.command {
            Some(command) => command.positions == positions,
            None => self.is_detected(segment, lead_ms),
        };
        if self.is_controlled(block) && !is_set {
            self.issue_switch_command(block, positions);
        }
    }

    /// Rule 32, for a retained `segment`.
    pub fn is_misaligned(&self, segment: SegmentId) -> bool {
        let block = self.get_block(segment);
        let record = self.get_switch_record(block);
        let is_elsewhere = |needed: &SwitchPosition| {
            (record.observation.as_ref())
                .and_then(|it| find_detected_position(it, needed.switch_index))
                .is_some_and(|it| it != needed.position_index)
        };
        self.is_controlled(block)
            && self.get_detection(block, 0) == Detection::Clear
            && record.command.is_none()
            && self.list_free_needs(segment).iter().any(is_elsewhere)
    }

    /// Rule 32, as `block` is released or closed, or a registration takes it.
    pub(super) fn cancel_movements(&mut self, block: BlockId) {
        let mut record = self.get_switch_record(block);
        if let Some(command) = &mut record.command {
            command.positions.clear();
            self.store_switch_record(record);
        }
    }

    /// Whether an observation that is fresh `lead_ms` after the batch time shows each free position.
    fn is_detected(&self, segment: SegmentId, lead_ms: u64) -> bool {
        let record = self.get_switch_record(self.get_block(segment));
        record.observation.is_some_and(|it| {
            (self.state.batch_time_ms - it.date_ms).saturating_add(lead_ms)
                <= self.configuration.parameters.report_max_age_ms
                && shows_positions(&it, &self.list_free_needs(segment))
        })
    }

    /// Rule 33, judged `lead_ms` after the batch time.
    pub fn is_proven(&self, segment: SegmentId, lead_ms: u64) -> bool {
        let block = self.get_block(segment);
        if !self.is_controlled(block) {
            return true;
        }
        let record = self.get_switch_record(block);
        let is_contradicted = self.list_needs(segment).iter().any(|(needed, clamp)| {
            let detected = (record.observation.as_ref())
                .and_then(|it| find_detected_position(it, needed.switch_index));
            clamp.is_some() && detected.is_some_and(|it| it != needed.position_index)
        });
        let switch_count = self.configuration.layout.block_switches(block).len();
        !self.is_clamped_otherwise(segment)
            && !is_contradicted
            && (record.clamps.len() == switch_count
                || (record.command.is_none() && self.is_detected(segment, lead_ms)))
    }

    pub(super) fn execute_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        let (block, time_ms) = (header.block, self.state.batch_time_ms);
        let switches = self.configuration.layout.block_switches(block);
        let is_matching = self.has_switches(block)
            && report.detections.len() == switches.len()
            && (report.detections.iter().zip(switches)).all(
                |(detection, switch)| match detection {
                    SwitchDetection::Position(index) => {
                        usize::from(*index) < switch.positions.len()
                    }
                    _ => true,
                },
            );
        let lead_ms = header.timestamp_ms.saturating_sub(time_ms);
        let mut record = self.get_switch_record(block);
        let was_silent = record.observation.is_none();
        record.observation = (is_matching
            && lead_ms <= self.configuration.parameters.report_max_lead_ms)
            .then(|| SwitchObservation {
                date_ms: header.timestamp_ms.min(time_ms),
                detections: report.detections.clone(),
            });
        (record.command).take_if(|it| is_matching && Some(it.serial) == report.executed_serial);
        let get_detection = |it: &SwitchPosition| report.detections[usize::from(it.switch_index)];
        let is_shown =
            |it: &SwitchPosition| get_detection(it) == SwitchDetection::Position(it.position_index);
        record.clamps.retain(|it| {
            !is_matching
                || is_shown(it)
                || !matches!(get_detection(it), SwitchDetection::Position(_))
        });
        let is_trailed = |it: &SwitchPosition| get_detection(it) == SwitchDetection::Trailed;
        if let Some(command) = &mut record.command
            && is_matching
            && self.find_closure(block, None).is_some()
            && self.find_path_holder(block).is_none()
            && (was_silent || !self.is_vacant(header) || command.positions.iter().any(is_trailed))
        {
            command.positions.clear();
        }
        self.store_switch_record(record.clone());
        match record.command {
            _ if !is_matching => SwitchReply::Mismatch,
            None => SwitchReply::Idle,
            Some(command)
                if self.is_vacant(header) && !command.positions.iter().any(is_trailed) =>
            {
                SwitchReply::Execute(command)
            }
            Some(command) if command.positions.iter().all(is_shown) => {
                let positions = Vec::new();
                SwitchReply::Execute(SwitchCommand {
                    positions,
                    ..command
                })
            }
            Some(_) => SwitchReply::Deferred,
        }
    }

    fn is_vacant(&self, header: &SwitchReportHeader) -> bool {
        let (block, time_ms) = (header.block, self.state.batch_time_ms);
        let BlockRecord::Clear { age_ms } = self.state.blocks[block.index()] else {
            return false;
        };
        let lead_ms = header.detection_timestamp_ms.saturating_sub(time_ms);
        self.get_detection(block, lead_ms) == Detection::Clear
            && self.find_withholding(block).is_none()
            && !(self.state.restrictions.iter())
                .any(|it| it.owner == Recovery::OWNER && it.restriction == Restriction::StopAll)
            && (self.state.releases.iter())
                .all(|it| it.block != block || it.released_at_ms < time_ms - u64::from(age_ms))
    }

    pub(super) fn check_switch(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Result<(), Refusal> {
        refuse_if(
            !self.configuration.controls_switches,
            Refusal::NoSwitchControl,
        )?;
        self.check_block_list(&[block], 1)?;
        let switches = self.configuration.layout.block_switches(block);
        refuse_if(
            switches
                .get(usize::from(switch_index))
                .is_none_or(|switch| {
                    position_index.is_some_and(|it| usize::from(it) >= switch.positions.len())
                }),
            Refusal::UnknownSwitch,
        )
    }

    pub(super) fn check_switch_move(
        &self,
        block: BlockId,
        position: SwitchPosition,
    ) -> Result<(), Refusal> {
        self.check_switch(block, position.switch_index, Some(position.position_index))?;
        let clamps = self.get_switch_record(block).clamps;
        refuse_if(
            find_position(&clamps, position.switch_index).is_some(),
            Refusal::SwitchClamped,
        )?;
        (self.find_holder(block)).map_or(Ok(()), |holder| Err(Refusal::BlockHeld { holder }))
    }

    pub(super) fn replace_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        let mut record = self.get_switch_record(block);
        record.clamps.retain(|it| it.switch_index != switch_index);
        if let Some(position_index) = position_index {
            record.clamps.push(SwitchPosition {
                switch_index,
                position_index,
            });
            record.clamps.sort();
            if let Some(command) = &mut record.command {
                (command.positions).retain(|it| it.switch_index != switch_index);
            }
        }
        self.store_switch_record(record);
    }

    pub(super) fn recover_switches(&mut self, may_have_lost_answers: bool) {
        for mut record in self.state.switches.clone() {
            record.observation = None;
            if may_have_lost_answers {
                record.clamps.clear();
            }
            if let Some(command) = &mut record.command {
                command.serial = self.issue_creation(None, false).serial;
            }
            self.store_switch_record(record);
        }
    }
}
