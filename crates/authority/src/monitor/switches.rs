//! Checks that no switch moves under a permission, and none is permitted unproven (rules 31 to 34).
//!
//! The monitor does not predict commands. It follows those that replies have carried.

use super::{SafetyMonitor, Violation};
use crate::{
    BlockId, Detection, SegmentId, Serial, Snapshot, SwitchCommand, SwitchDetection,
    SwitchObservation, SwitchPosition, SwitchReply, SwitchReport, SwitchReportHeader, TrainId,
    prefetch_value,
};

#[derive(Clone, Default)]
pub(super) struct SwitchBlock {
    /// It may have expired.
    observation: Option<SwitchObservation>,
    clamps: Vec<SwitchPosition>,
    /// The newest command that may be moving a switch.
    outstanding_serial: Option<Serial>,
    /// Whether the train that holds the block may have been permitted to move in it.
    is_locked: bool,
}

impl SwitchBlock {
    fn find_clamp(&self, switch_index: u16) -> Option<&SwitchPosition> {
        (self.clamps.iter()).find(|it| it.switch_index == switch_index)
    }
}

impl SafetyMonitor {
    /// Like [`Self::prefetch_request`], for a report of the controller of `block`, which must exist.
    #[inline]
    pub fn prefetch_switch_report(&self, level: usize, block: BlockId) {
        let layout = &self.configuration.layout;
        match level {
            0 => {
                self.prefetch_block(block);
                self.prefetch_switch_numbers(block);
            }
            1 => {
                self.prefetch_switch_entry(block);
                self.find_holder(block)
                    .inspect(|&train| self.prefetch_train(train));
            }
            2 => {
                prefetch_value(layout.block_switches(block));
                let entry = self.switch_blocks.get_entry(block);
                (entry.and_then(|it| it.observation.as_ref()))
                    .inspect(|it| prefetch_value(it.detections.as_slice()));
                self.find_holder(block)
                    .inspect(|&train| prefetch_value(self.get_path(train)));
            }
            _ => {
                let path = self.find_holder(block).map(|train| self.get_path(train));
                path.inspect(|path| self.configuration.prefetch_layout(path));
            }
        }
    }

    #[inline]
    pub(super) fn prefetch_switch_numbers(&self, block: BlockId) {
        self.switch_blocks.prefetch_number(block);
        self.configuration.layout.prefetch_switch_index(block);
    }

    /// Follows [`Self::prefetch_switch_numbers`].
    #[inline]
    pub(super) fn prefetch_switch_entry(&self, block: BlockId) {
        if let Some(entry) = self.switch_blocks.get_entry(block) {
            prefetch_value(entry);
            self.configuration.layout.prefetch_switch_list(block);
        }
    }

    /// Checks the reply to a report of the controller of `header.block`, which must be in range.
    pub fn check_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
        reply: &SwitchReply,
    ) -> Result<(), Violation> {
        let (block, time_ms) = (header.block, self.batch_time_ms);
        let switches = self.configuration.layout.block_switches(block);
        let is_matching = !self.blocks[block.index()].is_retired
            && !switches.is_empty()
            && report.detections.len() == switches.len()
            && (report.detections.iter().zip(switches)).all(|(detection, switch)| {
                !matches!(*detection, SwitchDetection::Position(index)
                    if usize::from(index) >= switch.positions.len())
            });
        let latest_ms = time_ms.saturating_add(self.configuration.parameters.report_max_lead_ms);
        let entry = self.switch_blocks.open_entry(block);
        let previous = entry.observation.take();
        let mut detections = previous.map_or_else(Vec::new, |it| it.detections);
        detections.clone_from(&report.detections);
        entry.observation =
            (is_matching && header.timestamp_ms <= latest_ms).then(|| SwitchObservation {
                date_ms: header.timestamp_ms.min(time_ms),
                detections,
            });
        if is_matching {
            entry.clamps.retain(|clamp| {
                !matches!(report.detections[usize::from(clamp.switch_index)],
                    SwitchDetection::Position(index) if index != clamp.position_index)
            });
        }
        if is_matching && report.executed_serial >= entry.outstanding_serial {
            entry.outstanding_serial = None;
        }
        match reply {
            SwitchReply::Execute(command) if !command.positions.is_empty() => {
                if !is_matching || !self.may_move_switches(header, command) {
                    return Err(Violation::UnsafeSwitchCommand { block });
                }
                let entry = self.switch_blocks.open_entry(block);
                entry.outstanding_serial = Some(command.serial);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn may_move_switches(&self, header: &SwitchReportHeader, command: &SwitchCommand) -> bool {
        let (block, layout) = (header.block, &self.configuration.layout);
        let track = &self.blocks[block.index()];
        let entry = (self.switch_blocks.get_entry(block)).expect("the report has opened it");
        let judged_at_ms = header.detection_timestamp_ms.max(self.batch_time_ms);
        let needed_positions = (self.get_path(TrainId(track.holder)).iter())
            .find(|&&it| layout.segment_block(it) == block)
            .map(|&it| layout.segment_switch_positions(it));
        self.configuration.controls_switches
            && !entry.is_locked
            && self.get_detection(block, judged_at_ms) == Detection::Clear
            && self
                .find_release_time(block)
                .is_none_or(|it| it < track.date_ms)
            && self.find_withholding(block).is_none()
            && command.positions.iter().all(|position| {
                entry.find_clamp(position.switch_index).is_none()
                    && needed_positions.is_none_or(|it| it.contains(position))
            })
    }

    pub(super) fn is_controlled(&self, block: BlockId) -> bool {
        self.configuration.controls_switches
            && !self.configuration.layout.block_switches(block).is_empty()
    }

    /// Whether reports and clamps allow `segment`, in a controlled block, to count as proven.
    pub(super) fn may_be_proven(&self, segment: SegmentId, judged_at_ms: u64) -> bool {
        let layout = &self.configuration.layout;
        let block = layout.segment_block(segment);
        let Some(entry) = self.switch_blocks.get_entry(block) else {
            return false;
        };
        let observation = (entry.observation.as_ref()).filter(|it| {
            entry.outstanding_serial.is_none() && self.is_fresh(it.date_ms, judged_at_ms)
        });
        let is_set = |needed: &SwitchPosition| match entry.find_clamp(needed.switch_index) {
            Some(clamp) => clamp == needed,
            None => observation.is_some_and(|it| {
                it.detections[usize::from(needed.switch_index)]
                    == SwitchDetection::Position(needed.position_index)
            }),
        };
        (observation.is_some() || entry.clamps.len() == layout.block_switches(block).len())
            && layout.segment_switch_positions(segment).iter().all(is_set)
    }

    /// Returns the first batch time at which the observation of `block` is too old, if it has one.
    pub fn find_observation_expiry(&self, block: BlockId) -> Option<u64> {
        let observation = self.switch_blocks.get_entry(block)?.observation.as_ref()?;
        Some(self.compute_expiry_ms(observation.date_ms))
    }

    /// Whether an unexpired observation shows a switch of `segment` in another position than it needs.
    pub fn shows_other_position(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        let entry = self.switch_blocks.get_entry(layout.segment_block(segment));
        let observation = (entry.and_then(|it| it.observation.as_ref()))
            .filter(|it| self.is_fresh(it.date_ms, self.batch_time_ms));
        observation.is_some_and(|observation| {
            layout
                .segment_switch_positions(segment)
                .iter()
                .any(|needed| {
                    matches!(observation.detections[usize::from(needed.switch_index)],
                    SwitchDetection::Position(index) if index != needed.position_index)
                })
        })
    }

    /// Returns the number of clamped switches in `block`.
    #[inline]
    pub fn count_clamps(&self, block: BlockId) -> usize {
        (self.switch_blocks.get_entry(block)).map_or(0, |entry| entry.clamps.len())
    }

    /// Whether `segment` needs a clamped switch.
    pub(super) fn needs_clamp(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        (self.switch_blocks.get_entry(layout.segment_block(segment))).is_some_and(|entry| {
            (layout.segment_switch_positions(segment).iter())
                .any(|it| entry.find_clamp(it.switch_index).is_some())
        })
    }

    /// Whether the train that holds `block` may have been permitted to move in it.
    pub(super) fn may_be_permitted(&self, block: BlockId) -> bool {
        !self.is_controlled(block)
            || self
                .switch_blocks
                .get_entry(block)
                .is_none_or(|it| it.is_locked)
    }

    pub(super) fn set_switch_lock(&mut self, block: BlockId, is_locked: bool) {
        if self.is_controlled(block) {
            self.switch_blocks.open_entry(block).is_locked = is_locked;
        }
    }

    /// Returns `None` if the switch or the position does not exist, or is not controlled.
    pub(super) fn check_switch(
        &self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) -> Option<()> {
        let switches = self.configuration.layout.block_switches(block);
        let position_count = switches.get(usize::from(switch_index))?.positions.len();
        (self.configuration.controls_switches
            && !self.blocks[block.index()].is_retired
            && position_index.is_none_or(|it| usize::from(it) < position_count))
        .then_some(())
    }

    pub(super) fn replace_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        let clamps = &mut self.switch_blocks.open_entry(block).clamps;
        clamps.retain(|it| it.switch_index != switch_index);
        clamps.extend(position_index.map(|position_index| SwitchPosition {
            switch_index,
            position_index,
        }));
        clamps.sort_unstable();
    }

    pub(super) fn restore_switches(&mut self, snapshot: &Snapshot) {
        for &segment in snapshot.trains.iter().flat_map(|it| &it.path) {
            self.set_switch_lock(self.configuration.layout.segment_block(segment), true);
        }
        for record in &snapshot.switches {
            let command = record.command.as_ref();
            let entry = self.switch_blocks.open_entry(record.block);
            entry.observation.clone_from(&record.observation);
            entry.clamps.clone_from(&record.clamps);
            entry.outstanding_serial = command.map(|it| it.serial);
            entry.is_locked &= command.is_none_or(|it| it.positions.is_empty());
        }
    }

    /// Deletes the entries of retired blocks, and the observations that have expired.
    pub(super) fn prune_switches(&mut self) {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        self.switch_blocks.retain_entries(|block, entry| {
            (entry.observation).take_if(|it| self.batch_time_ms - it.date_ms > max_age_ms);
            !self.blocks[block.index()].is_retired
        });
    }

    pub(super) fn recover_switches(&mut self, may_have_lost_answers: bool) {
        self.switch_blocks.retain_entries(|_, entry| {
            entry.observation = None;
            if may_have_lost_answers {
                entry.clamps.clear();
            }
            true
        });
    }

    /// Whether `snapshot` has exactly the monitor's observations and clamps.
    pub(super) fn has_equal_switches(&self, snapshot: &Snapshot) -> bool {
        let is_fresh = |it: &&SwitchObservation| self.is_fresh(it.date_ms, self.batch_time_ms);
        let expected = (self.switch_blocks.iter_entries())
            .map(|(block, it)| (block, it.observation.as_ref().filter(is_fresh), &it.clamps));
        let actual =
            (snapshot.switches.iter()).map(|it| (it.block, it.observation.as_ref(), &it.clamps));
        (expected.filter(|it| it.1.is_some() || !it.2.is_empty()))
            .eq(actual.filter(|it| it.1.is_some() || !it.2.is_empty()))
    }
}
