//! Splits a plan into parts that share no train and no block.

use std::ops::Range;

use vumara_layout::BlockId;

use crate::Plan;

/// Trains, and blocks that include every block that those trains can enter. Regions can be
/// simulated in separate threads or processes without missing a collision.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Region {
    /// Train indexes.
    pub trains: Range<u32>,
    /// Blocks in ascending order.
    pub blocks: Vec<BlockId>,
}

impl Plan {
    /// Returns `region_count` regions (at least 1) that together have every train and block once.
    ///
    /// Routes that share track stay together, so sizes are equal only to within one such group: at
    /// most one hub of a generated layout, or those that long-distance routes join. Regions of a small layout may be empty.
    pub fn split_regions(&self, region_count: usize) -> Vec<Region> {
        let region_count = region_count.max(1);
        let mut regions = vec![Region::default(); region_count];
        let mut block_regions: Vec<Option<u32>> = vec![None; self.layout().block_count() as usize];
        for group in self.groups.iter().filter(|group| !group.trains.is_empty()) {
            let middle = (group.trains.start as usize).midpoint(group.trains.end as usize - 1);
            let index = middle * region_count / self.train_count() as usize;
            let trains = &mut regions[index].trains;
            let start = if Range::is_empty(trains) {
                group.trains.start
            } else {
                trains.start
            };
            *trains = start..group.trains.end;
            for step in self.circuits[group.circuits.clone()]
                .iter()
                .flat_map(|circuit| &circuit.steps)
            {
                block_regions[step.block.index()] = Some(index as u32);
            }
        }
        for (block, index) in self.layout().blocks().zip(&block_regions) {
            // Blocks that no train enters are spread evenly.
            let default_index = block.index() * region_count / block_regions.len();
            regions[index.map_or(default_index, |index| index as usize)]
                .blocks
                .push(block);
        }
        regions
    }
}
