//! A change of the layout, and the geometry from which replicas inferred each retired block's successors.

mod drawing;
mod extent;
mod replacement;

pub use drawing::{ComparisonBudget, MAX_CHANGE_COMPARISON_COUNT};
pub use replacement::{ChangeGroups, Replacement, list_removed_blocks, list_successors};

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use vumara_layout::{BlockId, BoundaryId, Layout, SegmentId};

/// What the authority rules ignore about a block. It changes without retiring the block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockLabels {
    /// See [`Layout::is_platform`].
    pub is_platform: bool,
    /// See [`Layout::block_station`].
    pub station: Option<String>,
}

/// One block, with links between boundary numbers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockDefinition {
    /// See [`Layout::block_name`].
    pub name: String,
    /// See [`Layout::block_length_m`].
    pub length_m: u32,
    /// See [`Layout::block_links`].
    pub links: Vec<(u32, u32)>,
    /// Its platform flag and station.
    pub labels: BlockLabels,
}

/// The difference between two layouts. Added elements get the next identifiers, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutChange {
    /// The blocks that cease to exist.
    pub retired_blocks: BTreeSet<BlockId>,
    /// The positions of the new boundaries, in decimetres.
    pub added_boundaries_dm: Vec<[i32; 2]>,
    /// The new blocks.
    pub added_blocks: Vec<BlockDefinition>,
    /// New labels of blocks that stay.
    pub relabeled_blocks: BTreeMap<BlockId, BlockLabels>,
    /// Indexes into [`Layout::routes`].
    pub removed_routes: BTreeSet<u32>,
    /// The names and segments of the new routes.
    pub added_routes: Vec<(String, Vec<SegmentId>)>,
}

/// The blocks and boundary positions of a layout.
pub struct Track {
    positions_dm: Vec<[i32; 2]>,
    blocks: Vec<BlockDefinition>,
    retired_blocks: BTreeSet<BlockId>,
}

impl Track {
    pub fn new(layout: &Layout) -> Self {
        let get_position_dm = |number| {
            let point = layout.boundary_position(BoundaryId(2 * number));
            [point.x_m, point.y_m].map(|value_m| (10.0 * value_m).round() as i32)
        };
        let define_block = |block| BlockDefinition {
            name: layout.block_name(block).into(),
            length_m: layout.block_length_m(block),
            links: layout.block_links(block).collect(),
            labels: BlockLabels::default(),
        };
        Self {
            positions_dm: (0..layout.boundary_count()).map(get_position_dm).collect(),
            blocks: layout.blocks().map(define_block).collect(),
            retired_blocks: layout
                .blocks()
                .filter(|&it| layout.is_retired(it))
                .collect(),
        }
    }

    fn block_count(&self) -> u32 {
        self.blocks.len() as u32
    }

    fn blocks(&self) -> impl Iterator<Item = BlockId> {
        (0..self.block_count()).map(BlockId)
    }

    fn block_links(&self, block: BlockId) -> impl Iterator<Item = (u32, u32)> {
        self.blocks[block.index()].links.iter().copied()
    }

    fn is_retired(&self, block: BlockId) -> bool {
        self.retired_blocks.contains(&block)
    }

    /// `change` must be valid. Each retired block gets two boundaries of its own.
    fn apply_change(&mut self, change: &LayoutChange) {
        self.positions_dm.extend(&change.added_boundaries_dm);
        for block in &change.retired_blocks {
            let first_number = self.positions_dm.len() as u32;
            let links = &mut self.blocks[block.index()].links;
            self.positions_dm
                .extend([self.positions_dm[links[0].0 as usize]; 2]);
            links.fill((first_number, first_number + 1));
        }
        self.retired_blocks.extend(&change.retired_blocks);
        self.blocks.extend_from_slice(&change.added_blocks);
    }
}
