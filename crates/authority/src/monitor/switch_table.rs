//! The monitor's entries for the blocks with switches, which can be prefetched.

use super::switches::SwitchBlock;
use crate::{BlockId, prefetch_value};

#[derive(Clone, Default)]
pub(super) struct SwitchTable {
    /// By block, one more than an index into `entries`, or 0. It ends with the last block that has one.
    numbers: Vec<u32>,
    entries: Vec<SwitchBlock>,
}

impl SwitchTable {
    #[inline]
    pub(super) fn get_entry(&self, block: BlockId) -> Option<&SwitchBlock> {
        Some(&self.entries[self.numbers.get(block.index())?.checked_sub(1)? as usize])
    }

    /// Inserts the default entry if `block`, which must exist, has none.
    pub(super) fn open_entry(&mut self, block: BlockId) -> &mut SwitchBlock {
        if self.get_entry(block).is_none() {
            (self.numbers).resize(self.numbers.len().max(block.index() + 1), 0);
            self.entries.push(SwitchBlock::default());
            self.numbers[block.index()] = self.entries.len() as u32;
        }
        &mut self.entries[self.numbers[block.index()] as usize - 1]
    }

    #[inline]
    pub(super) fn prefetch_number(&self, block: BlockId) {
        self.numbers
            .get(block.index())
            .into_iter()
            .for_each(prefetch_value);
    }

    /// Iterates in ascending order of the blocks.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (BlockId, &SwitchBlock)> {
        let blocks = (0..self.numbers.len() as u32).map(BlockId);
        blocks.filter_map(|block| Some((block, self.get_entry(block)?)))
    }

    /// Keeps the entries for which `update` returns true.
    pub(super) fn retain_entries(
        &mut self,
        mut update: impl FnMut(BlockId, &mut SwitchBlock) -> bool,
    ) {
        let mut previous = std::mem::take(&mut self.entries);
        for (block, number) in (0..).map(BlockId).zip(&mut self.numbers) {
            if let Some(index) = std::mem::take(number).checked_sub(1)
                && update(block, &mut previous[index as usize])
            {
                self.entries
                    .push(std::mem::take(&mut previous[index as usize]));
                *number = self.entries.len() as u32;
            }
        }
    }
}
