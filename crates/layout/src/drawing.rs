//! Compares track by the straight lines between its boundaries, which is all that a layout records.

use crate::extent::{Extent, ExtentTree};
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
        let extents = lines.iter().map(|it| compute_extent(it.1, TOLERANCE_DM));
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
            let mut is_match = |index: usize| is_collinear(self.lines[index].1, point);
            let index = (self.tree).find_overlap(&point.map(|it| it..=it), &mut is_match)?;
            Some(self.lines[index].0)
        };
        find_block(start)?;
        find_block(end)?;
        find_block([0, 1].map(|axis| start[axis].midpoint(end[axis])))
    }

    /// Returns the indexes of the lines whose bounding boxes are near that of `line`.
    pub(crate) fn list_near_lines(&self, line: Line) -> Vec<usize> {
        let mut indexes = Vec::new();
        self.tree
            .find_overlap(&compute_extent(line, 0), &mut |index| {
                indexes.push(index);
                false
            });
        indexes
    }
}

fn compute_extent([start, end]: Line, margin_dm: i32) -> Extent {
    [0, 1].map(|axis| {
        let [min, max] = [i32::min, i32::max].map(|select| select(start[axis], end[axis]));
        min.saturating_sub(margin_dm)..=max.saturating_add(margin_dm)
    })
}

/// Returns those of `lines` that do not lie on `others`.
pub(crate) fn subtract_lines(
    lines: &[(BlockId, Line)],
    others: &[(BlockId, Line)],
) -> Vec<(BlockId, Line)> {
    if lines.is_empty() || (lines.iter().map(|it| it.1)).eq(others.iter().map(|it| it.1)) {
        return Vec::new();
    }
    let drawing = Drawing::new(others.to_vec());
    Vec::from_iter((lines.iter().copied()).filter(|it| drawing.find_covering_block(it.1).is_none()))
}

impl Layout {
    pub(crate) fn iter_lines(&self, block: BlockId) -> impl Iterator<Item = Line> {
        (self.block_links(block))
            .map(|(from, to)| [from, to].map(|it| self.positions_dm[it as usize]))
    }
}
