//! The state of each block's switches, with a dense copy of the layout's switch data.

use std::sync::Arc;

use vumara_authority::{
    BlockId, Configuration, Layout, SegmentId, SwitchObservation, SwitchPosition, SwitchRecord,
    prefetch_value,
};

use crate::paged::PagedArray;

/// The row index of a block without switches.
const NO_ROW: u32 = u32::MAX;

/// Replaces the layout's map lookups with array reads.
#[derive(Default)]
struct LayoutIndex {
    /// Indexed by block. The blocks with switches have consecutive row indexes.
    row_indexes: Vec<u32>,
    /// Indexed by row, and then by switch.
    position_counts: Vec<Box<[usize]>>,
    /// The positions of link `k` (segments `2k` and `2k + 1`) are at
    /// `link_offsets[k]..link_offsets[k + 1]` in `needed_positions`.
    link_offsets: Vec<u32>,
    needed_positions: Vec<SwitchPosition>,
}

impl LayoutIndex {
    fn from_layout(layout: &Layout) -> Self {
        let mut index = Self::default();
        index.link_offsets.push(0);
        for block in layout.blocks() {
            let switches = layout.block_switches(block);
            if switches.is_empty() {
                index.row_indexes.push(NO_ROW);
            } else {
                index.row_indexes.push(index.position_counts.len() as u32);
                let counts = switches.iter().map(|switch| switch.positions.len());
                index.position_counts.push(counts.collect());
            }
            // Links are numbered in block order.
            for segment in layout.block_segments(block).step_by(2) {
                if !switches.is_empty() {
                    let positions = layout.segment_switch_positions(segment);
                    index.needed_positions.extend(positions);
                }
                index.link_offsets.push(index.needed_positions.len() as u32);
            }
        }
        index
    }
}

/// An expired observation stays stored until its block's next report, and is skipped on reading.
#[derive(Clone)]
pub(crate) struct SwitchTable {
    controls_switches: bool,
    report_max_age_ms: u64,
    index: Arc<LayoutIndex>,
    /// Indexed by row. A block's first write creates its record.
    rows: PagedArray<SwitchRecord>,
}

impl SwitchTable {
    pub fn from_records(configuration: &Configuration, records: Vec<SwitchRecord>) -> Self {
        let mut table = Self {
            controls_switches: configuration.controls_switches,
            report_max_age_ms: configuration.parameters.report_max_age_ms,
            index: Arc::new(LayoutIndex::from_layout(&configuration.layout)),
            rows: PagedArray::default(),
        };
        for record in records {
            let block = record.block;
            *table.get_writable_record(block) = record;
        }
        table
    }

    pub fn prefetch_row_index(&self, block: BlockId) {
        if self.controls_switches {
            prefetch_value(&self.index.row_indexes[block.index()]);
        }
    }

    fn get_row_index(&self, block: BlockId) -> Option<u32> {
        let row_index = *self.index.row_indexes.get(block.index())?;
        (row_index != NO_ROW).then_some(row_index)
    }

    pub fn is_controlled(&self, block: BlockId) -> bool {
        self.controls_switches && self.get_row_index(block).is_some()
    }

    /// Returns the number of positions of each switch of `block`.
    pub fn get_position_counts(&self, block: BlockId) -> &[usize] {
        self.get_row_index(block).map_or(&[], |row_index| {
            &self.index.position_counts[row_index as usize]
        })
    }

    pub fn get_needed_positions(&self, segment: SegmentId) -> &[SwitchPosition] {
        let offsets = &self.index.link_offsets[segment.index() / 2..];
        &self.index.needed_positions[offsets[0] as usize..offsets[1] as usize]
    }

    /// Returns the stored record of `block`. Read its observation with [`Self::get_observation`].
    pub fn get_record(&self, block: BlockId) -> Option<&SwitchRecord> {
        // Without control there is no record, and `row_indexes` is in no cache.
        (!self.rows.is_unused()).then(|| self.rows.get(self.get_row_index(block)?))?
    }

    /// Returns the record of `block`, which must have a switch.
    pub fn get_writable_record(&mut self, block: BlockId) -> &mut SwitchRecord {
        let slot = self.rows.get_slot(self.index.row_indexes[block.index()]);
        slot.get_or_insert_with(|| SwitchRecord::new(block))
    }

    /// Returns the observation of `record`, unless it has expired at `time_ms`.
    pub fn get_observation<'a>(
        &self,
        record: &'a SwitchRecord,
        time_ms: u64,
    ) -> Option<&'a SwitchObservation> {
        (record.observation.as_ref()).filter(|observation| {
            time_ms.saturating_sub(observation.date_ms) <= self.report_max_age_ms
        })
    }

    /// Returns the record of `block` without an expired observation. It may be empty.
    pub fn export_record(&self, block: BlockId, batch_time_ms: u64) -> SwitchRecord {
        let Some(record) = self.get_record(block) else {
            return SwitchRecord::new(block);
        };
        SwitchRecord {
            block,
            observation: self.get_observation(record, batch_time_ms).cloned(),
            command: record.command.clone(),
            clamps: record.clamps.clone(),
        }
    }

    /// Returns the records that are not empty, by ascending block.
    pub fn export_records(&self, batch_time_ms: u64) -> Vec<SwitchRecord> {
        (self.rows.iter())
            .map(|record| self.export_record(record.block, batch_time_ms))
            .filter(|record| *record != SwitchRecord::new(record.block))
            .collect()
    }
}
