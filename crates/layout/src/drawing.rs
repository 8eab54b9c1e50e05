//! Compares track by the straight lines between its boundaries, which is all that a layout records.

use crate::extent::ExtentTree;
use crate::{BlockId, Layout};

/// Covers the rounding of two layouts and the conversion between them. No block is shorter than 10 dm.
pub(crate) const TOLERANCE_DM: i32 = 4;

/// The positions of a link's boundaries, in decimetres.
pub(crate) type Line = [[i32; 2]; 2];

/// The lines of some blocks, indexed by position.
pub(crate) struct Drawing {
    lines: Vec<(BlockId, Line)>,
    tree: ExtentTree,
}

/// Returns whether `point` is within [`TOLERANCE_DM`] of the unbounded extension of `line`.
fn is_collinear([start, end]: Line, point: [i32; 2]) -> bool {
    let [[line_x, line_y], [point_x, point_y]] =
        [end, point].map(|it| [0, 1].map(|axis| i128::from(it[axis]) - i128::from(start[axis])));
    let length_dm = (line_x.pow(2) + line_y.pow(2)).isqrt();
    (line_x * point_y - line_y * point_x).abs() <= i128::from(TOLERANCE_DM) * length_dm
}

impl Drawing {
    pub(crate) fn new(lines: Vec<(BlockId, Line)>) -> Self {
        let extents = lines.iter().map(|(_, [start, end])| {
            [0, 1].map(|axis| {
                let [min, max] = [i32::min, i32::max].map(|select| select(start[axis], end[axis]));
                min.saturating_sub(TOLERANCE_DM)..=max.saturating_add(TOLERANCE_DM)
            })
        });
        let tree = ExtentTree::new(&mut Vec::from_iter(extents.enumerate()));
        Self { lines, tree }
    }

    /// Draws `blocks` of `layout`, except the retired ones.
    pub(crate) fn from_blocks(layout: &Layout, blocks: impl IntoIterator<Item = BlockId>) -> Self {
        let live_blocks = blocks.into_iter().filter(|&it| !layout.is_retired(it));
        let lines = live_blocks.flat_map(|it| layout.iter_lines(it).map(move |line| (it, line)));
        Self::new(lines.collect())
    }

    /// Returns a block at the middle of `line`, if that and both its ends are on this drawing.
    pub(crate) fn find_covering_block(&self, [start, end]: Line) -> Option<BlockId> {
        let find_block = |point: [i32; 2]| {
            let is_match = |index: usize| is_collinear(self.lines[index].1, point);
            let index = (self.tree).find_overlap(&point.map(|it| it..=it), &is_match)?;
            Some(self.lines[index].0)
        };
        find_block(start)?;
        find_block(end)?;
        find_block([0, 1].map(|axis| start[axis].midpoint(end[axis])))
    }

    /// Returns whether every line of `other` is on this drawing.
    pub(crate) fn covers_drawing(&self, other: &Self) -> bool {
        (other.lines.iter()).all(|&(_, line)| self.find_covering_block(line).is_some())
    }
}

impl Layout {
    pub(crate) fn iter_lines(&self, block: BlockId) -> impl Iterator<Item = Line> {
        (self.block_links(block))
            .map(|(from, to)| [from, to].map(|it| self.positions_dm[it as usize]))
    }
}
