//! Dense copies of the layout's switch data, which the layout keeps in maps.

use crate::replay::authority::{BlockId, Layout, SegmentId, SwitchPosition};

pub struct SwitchIndex {
    /// One bit per block, set if it has switches. Most held blocks read only this.
    presence_bits: Vec<u64>,
    /// Per block: its index among the blocks with switches. Valid only if its presence bit is set.
    record_indexes: Vec<u32>,
    /// Link `i`, of segments `2i` and `2i + 1`, needs `positions[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    positions: Vec<SwitchPosition>,
}

impl SwitchIndex {
    /// Indexes `blocks`, which ascend and have switches.
    pub fn new(layout: &Layout, blocks: &[BlockId]) -> Self {
        let block_count = layout.block_count() as usize;
        let mut index = Self {
            presence_bits: vec![0; block_count.div_ceil(64)],
            record_indexes: vec![0; block_count],
            offsets: vec![0],
            positions: Vec::new(),
        };
        for (record_index, block) in (0..).zip(blocks) {
            index.presence_bits[block.index() / 64] |= 1 << (block.0 % 64);
            index.record_indexes[block.index()] = record_index;
        }
        for segment in (0..layout.segment_count()).step_by(2).map(SegmentId) {
            if index
                .find_record_index(layout.segment_block(segment))
                .is_some()
            {
                index
                    .positions
                    .extend(layout.segment_switch_positions(segment));
            }
            index.offsets.push(index.positions.len() as u32);
        }
        index
    }

    /// `block` must be in the layout.
    pub fn find_record_index(&self, block: BlockId) -> Option<usize> {
        let is_present = self.presence_bits[block.index() / 64] & (1 << (block.0 % 64)) != 0;
        is_present.then(|| self.record_indexes[block.index()] as usize)
    }

    pub fn get_needed_positions(&self, segment: SegmentId) -> &[SwitchPosition] {
        let link = segment.index() / 2;
        &self.positions[self.offsets[link] as usize..self.offsets[link + 1] as usize]
    }
}
