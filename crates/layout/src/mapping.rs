//! Finds the track of an earlier layout's blocks in a later layout, after any number of changes.

use std::collections::BTreeSet;

use crate::drawing::{ComparisonBudget, Drawing};
use crate::replacement::pair_groups;
use crate::{BlockId, Layout, LayoutChange, Replacement, list_successors};

/// Compares two layouts of a cluster as if one change had led from the first to the second. So it
/// also follows track that one change removed and another restored.
pub struct LayoutMapping<'a> {
    earlier: &'a Layout,
    later: &'a Layout,
    change: LayoutChange,
    replacements: Vec<Replacement>,
    /// The retired blocks whose group may have lost track.
    removed_blocks: BTreeSet<BlockId>,
}

impl<'a> LayoutMapping<'a> {
    /// The time is linear in the sizes of both layouts.
    pub fn new(earlier: &'a Layout, later: &'a Layout) -> Self {
        let change = earlier.compute_change(later);
        let budget = ComparisonBudget::unlimited();
        let groups = earlier.list_groups(&change, &budget);
        let incomplete_groups = groups.iter().filter(|it| !it.is_complete());
        Self {
            earlier,
            later,
            replacements: pair_groups(&groups, &budget),
            removed_blocks: BTreeSet::from_iter(incomplete_groups.flat_map(|it| it.iter_retired())),
            change,
        }
    }

    /// Returns the live blocks of the later layout that can be the track of the earlier `blocks`.
    pub fn list_successors(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let is_retired = |block| self.change.retired_blocks.contains(&block);
        let get_name = |block: BlockId| match block.0.checked_sub(self.earlier.block_count()) {
            Some(index) => &self.change.added_blocks[index as usize].name,
            None => self.earlier.block_name(block),
        };
        let successors = list_successors(blocks, &self.replacements, is_retired).into_iter();
        (successors.filter_map(|block| self.later.find_block(get_name(block)))).collect()
    }

    /// Returns the live blocks that only the later layout has, and draws on the earlier `blocks`.
    pub fn list_overlying_blocks(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let drawing = Drawing::from_blocks(self.earlier, blocks.iter().copied());
        let budget = ComparisonBudget::unlimited();
        let is_overlying = |&block: &BlockId| {
            (self.later.iter_lines(block)).any(|line| {
                line[0] != line[1] && drawing.find_overlapping_block(line, &budget).is_some()
            })
        };
        let added_blocks = (self.later.blocks()).skip(self.earlier.block_count() as usize);
        added_blocks.filter(is_overlying).collect()
    }

    /// Whether the successors of the earlier `block` differ from it in ends, length or course.
    pub fn is_removed(&self, block: BlockId) -> bool {
        self.removed_blocks.contains(&block)
    }
}
