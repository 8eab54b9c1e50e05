//! The relations of switches, and their projection of the layout.

use std::sync::Arc;

use vumara_authority::{
    BlockId, Layout, SegmentId, SwitchCommand, SwitchDetection, SwitchPosition, SwitchRecord,
};

use crate::{
    relation::{GroupedRelation, UniqueRelation},
    schema::PackedTime,
};

/// The layout's switches with dense keys, because [`Layout`] stores them in maps.
#[derive(Default)]
pub struct SwitchLayout {
    /// The keys of `position_counts`, at 1 byte per block.
    blocks: UniqueRelation<BlockId, (), 16_384>,
    /// The number of positions of each switch of a block.
    position_counts: UniqueRelation<BlockId, Arc<[usize]>>,
    pub needs: GroupedRelation<SegmentId, SwitchPosition>,
}

impl SwitchLayout {
    pub fn project_layout(layout: &Layout) -> Self {
        let mut projection = Self::default();
        for block in layout.blocks() {
            let switches = layout.block_switches(block);
            if switches.is_empty() {
                continue;
            }
            let counts = switches.iter().map(|switch| switch.positions.len());
            projection.blocks.upsert(block, ());
            projection.position_counts.upsert(block, counts.collect());
            for segment in layout.block_segments(block) {
                let positions = layout.segment_switch_positions(segment);
                projection.needs.replace_group(segment, positions);
            }
        }
        projection
    }

    pub fn has_switches(&self, block: BlockId) -> bool {
        self.blocks.get(block).is_some()
    }

    pub fn select_position_counts(&self, block: BlockId) -> &[usize] {
        self.position_counts.get(block).map_or(&[], |counts| counts)
    }
}

/// The observations, pending commands and clamps. Observations stay stored after they expire.
#[derive(Clone, Default)]
pub struct Switches {
    /// Separate from `detections`, so that a report with unchanged detections writes only its date.
    dates: UniqueRelation<BlockId, PackedTime>,
    detections: UniqueRelation<BlockId, Arc<[SwitchDetection]>>,
    pub commands: UniqueRelation<BlockId, Arc<SwitchCommand>>,
    pub clamps: GroupedRelation<BlockId, SwitchPosition>,
}

impl Switches {
    pub fn import_record(&mut self, record: &SwitchRecord) {
        let block = record.block;
        if let Some(observation) = &record.observation {
            self.upsert_observation(block, observation.date_ms, &observation.detections);
        }
        if let Some(command) = &record.command {
            self.commands.upsert(block, Arc::new(command.clone()));
        }
        self.clamps.replace_group(block, &record.clamps);
    }

    pub fn get_observation(&self, block: BlockId) -> Option<(PackedTime, &[SwitchDetection])> {
        Some((*self.dates.get(block)?, self.detections.get(block)?))
    }

    pub fn upsert_observation(
        &mut self,
        block: BlockId,
        date_ms: u64,
        detections: &[SwitchDetection],
    ) {
        self.dates.upsert(block, date_ms.into());
        if (self.detections.get(block)).is_none_or(|stored| **stored != *detections) {
            self.detections.upsert(block, detections.into());
        }
    }

    pub fn delete_observation(&mut self, block: BlockId) {
        self.dates.delete(block);
        self.detections.delete(block);
    }

    pub fn delete_record(&mut self, block: BlockId) {
        self.delete_observation(block);
        self.commands.delete(block);
        self.clamps.delete_group(block);
    }

    /// Returns the positions of the pending command of `block`.
    pub fn select_commanded(&self, block: BlockId) -> &[SwitchPosition] {
        (self.commands.get(block)).map_or(&[], |command| &command.positions)
    }

    /// The effect of a registration, release or closure of `block` on its pending command (rule 32).
    pub fn clear_command_positions(&mut self, block: BlockId) {
        if (self.commands.get(block)).is_some_and(|command| !command.positions.is_empty())
            && let Some(command) = self.commands.get_mut(block)
        {
            Arc::make_mut(command).positions.clear();
        }
    }

    /// Step 4 of rule 31. `detections` has one entry per switch of `block`.
    pub fn delete_contradicted_clamps(&mut self, block: BlockId, detections: &[SwitchDetection]) {
        let is_contradicted = |clamp: &SwitchPosition| {
            matches!(
                detections.get(usize::from(clamp.switch_index)),
                Some(&SwitchDetection::Position(index)) if index != clamp.position_index
            )
        };
        let clamps = self.clamps.select(block).iter().copied();
        for clamp in clamps.filter(is_contradicted).collect::<Vec<_>>() {
            self.clamps.delete(block, &clamp);
        }
    }

    pub fn select_clamp(&self, block: BlockId, switch_index: u16) -> Option<SwitchPosition> {
        let lower_bound = SwitchPosition {
            switch_index,
            position_index: 0,
        };
        (self
            .clamps
            .select_minimum_from(block, &lower_bound)
            .copied())
        .filter(|clamp| clamp.switch_index == switch_index)
    }

    /// The effect of `ClampSwitch` (rule 34).
    pub fn replace_clamp(
        &mut self,
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    ) {
        if let Some(previous) = self.select_clamp(block, switch_index) {
            self.clamps.delete(block, &previous);
        }
        let Some(position_index) = position_index else {
            return;
        };
        let clamp = SwitchPosition {
            switch_index,
            position_index,
        };
        self.clamps.insert(block, clamp);
        if let Some(command) = self.commands.get_mut(block) {
            (Arc::make_mut(command).positions).retain(|tuple| tuple.switch_index != switch_index);
        }
    }
}
