//! Counts that describe a layout.

use serde::Serialize;

use crate::{BlockId, Layout};

/// Counts that describe a layout, without its retired blocks.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LayoutSummary {
    /// Blocks, and therefore sensors.
    pub block_count: u32,
    /// Directed segments.
    pub segment_count: u32,
    /// Blocks with more than one link: switches and crossings.
    pub junction_block_count: usize,
    /// Blocks with a station stop.
    pub platform_count: usize,
    /// Boundaries with a block on one side only.
    pub track_end_count: usize,
    /// Groups of blocks that no boundary connects with each other.
    pub component_count: usize,
    /// Blocks in the largest such group.
    pub largest_component_block_count: usize,
    /// The sum of the block lengths.
    pub total_length_m: u64,
    /// Declared routes.
    pub route_count: usize,
    /// [`Layout::digest`] in hexadecimal.
    pub digest: String,
}

impl Layout {
    /// Computes the summary, in linear time.
    pub fn summarize(&self) -> LayoutSummary {
        let component_sizes = self.list_component_sizes();
        let is_live = |block| self.contains_block(block) && !self.is_retired(block);
        let is_track_end =
            |sides: &&[u32]| sides.iter().filter(|&&it| is_live(BlockId(it))).count() == 1;
        let blocks = || self.iter_live_blocks();
        LayoutSummary {
            block_count: blocks().count() as u32,
            segment_count: blocks().flat_map(|it| self.block_segments(it)).count() as u32,
            junction_block_count: blocks()
                .filter(|&it| self.block_links(it).len() > 1)
                .count(),
            platform_count: blocks().filter(|&it| self.is_platform(it)).count(),
            track_end_count: self.entered_blocks.chunks(2).filter(is_track_end).count(),
            component_count: component_sizes.len(),
            largest_component_block_count: component_sizes.into_iter().max().unwrap_or(0),
            total_length_m: blocks()
                .map(|it| u64::from(self.lengths_m[it.index()]))
                .sum(),
            route_count: self.routes.len(),
            digest: blake3::Hash::from(self.digest()).to_string(),
        }
    }

    fn list_component_sizes(&self) -> Vec<usize> {
        let mut is_visited = vec![false; self.block_count() as usize];
        let mut sizes = Vec::new();
        let mut stack = Vec::new();
        for start in self.iter_live_blocks() {
            let mut size = 0;
            stack.push(start);
            while let Some(block) = stack.pop() {
                if !std::mem::replace(&mut is_visited[block.index()], true) {
                    size += 1;
                    stack.extend(
                        self.block_segments(block)
                            .filter_map(|segment| self.entered_block(self.segment_exit(segment))),
                    );
                }
            }
            sizes.extend((size > 0).then_some(size));
        }
        sizes
    }
}
