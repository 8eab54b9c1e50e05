//! Compares track by the straight lines between its boundaries, which is all that a layout records.

use std::cell::Cell;
use std::collections::HashSet;

use super::Track;
use super::extent::{Extent, ExtentTree};
use vumara_layout::BlockId;

/// Covers the rounding of two layouts and the conversion between them. No block is shorter than 10 dm.
pub const TOLERANCE_DM: i32 = 4;

/// The positions of a link's boundaries, in decimetres.
pub type Line = [[i32; 2]; 2];

/// The most pairs of near lines that replicas compare to check one change.
pub const MAX_CHANGE_COMPARISON_COUNT: u64 = 1 << 21;

/// The branches of an [`ExtentTree`] that each search visits without a cost: several times its depth.
const FREE_BRANCH_COUNT: u64 = 128;
/// A comparison of two lines takes about as long as the visits of this many branches.
const BRANCHES_PER_COMPARISON: u64 = 8;

/// Counts the pairs of near lines that are compared, and the searches for them. Once it is exceeded,
/// no further pair is compared, and every result that was computed with it must be discarded.
pub struct ComparisonBudget {
    max_count: u64,
    count: Cell<u64>,
    /// The branches that searches have visited beyond [`FREE_BRANCH_COUNT`] each.
    branch_count: Cell<u64>,
}

impl ComparisonBudget {
    /// Allows `max_count` comparisons, and searches that take as long.
    pub fn new(max_count: u64) -> Self {
        Self {
            max_count,
            count: Cell::new(0),
            branch_count: Cell::new(0),
        }
    }

    /// Creates a budget that is never exceeded.
    pub fn unlimited() -> Self {
        Self::new(u64::MAX)
    }

    /// Returns whether more than `max_count` comparisons, or longer searches, were needed.
    pub fn is_exceeded(&self) -> bool {
        self.count.get() > self.max_count
            || self.branch_count.get() / BRANCHES_PER_COMPARISON > self.max_count
    }

    pub fn record_search(&self, branch_count: u64) {
        let excess_count = branch_count.saturating_sub(FREE_BRANCH_COUNT);
        (self.branch_count).set(self.branch_count.get() + excess_count);
    }
}

/// The lines of some blocks, indexed by position.
pub struct Drawing {
    lines: Vec<(BlockId, Line)>,
    tree: ExtentTree,
    /// Finds an unchanged line without comparing it with all near ones.
    line_set: HashSet<Line>,
}

/// Two distances from the start of a line, in decimetres.
type Interval = [i128; 2];

fn compute_vector([start, end]: Line) -> [i128; 2] {
    [0, 1].map(|axis| i128::from(end[axis]) - i128::from(start[axis]))
}

fn measure_length_dm(line: Line) -> i128 {
    let [x_dm, y_dm] = compute_vector(line);
    (x_dm.pow(2) + y_dm.pow(2)).isqrt()
}

/// Returns whether `point` is within [`TOLERANCE_DM`] of the unbounded extension of `line`.
fn is_collinear(line: Line, point: [i32; 2]) -> bool {
    let [[line_x, line_y], [point_x, point_y]] = [line, [line[0], point]].map(compute_vector);
    let max_area = i128::from(TOLERANCE_DM) * measure_length_dm(line);
    (line_x * point_y - line_y * point_x).abs() <= max_area
}

/// Returns the part of `line` beside `other`, if both its ends are within [`TOLERANCE_DM`] of `other`.
fn find_shared_interval(line: Line, other: Line) -> Option<Interval> {
    let ([line_x, line_y], length_dm) = (compute_vector(line), measure_length_dm(line));
    let mut ends = other.map(|point| {
        let [point_x, point_y] = compute_vector([line[0], point]);
        (
            (line_x * point_x + line_y * point_y) / length_dm.max(1),
            point,
        )
    });
    ends.sort_unstable();
    let is_near = |index: usize| match ends[index] {
        (1.., point) if ends[index].0 < length_dm => is_collinear(line, point),
        (distance_dm, _) => is_collinear(other, line[usize::from(distance_dm > 0)]),
    };
    (is_near(0) && is_near(1)).then(|| ends.map(|it| it.0.clamp(0, length_dm)))
}

impl Drawing {
    pub fn new(lines: Vec<(BlockId, Line)>) -> Self {
        let extents = lines.iter().map(|it| compute_extent(it.1, TOLERANCE_DM));
        let tree = ExtentTree::new(&mut Vec::from_iter(extents.enumerate()));
        let line_set = HashSet::from_iter(lines.iter().map(|it| it.1));
        Self {
            lines,
            tree,
            line_set,
        }
    }

    /// Draws `blocks` of `layout`, except the retired ones.
    pub fn from_blocks(layout: &Track, blocks: impl IntoIterator<Item = BlockId>) -> Self {
        let live_blocks = blocks.into_iter().filter(|&it| !layout.is_retired(it));
        let lines = live_blocks.flat_map(|it| layout.iter_lines(it).map(move |line| (it, line)));
        Self::new(lines.collect())
    }

    /// Passes the lines near `line` to `is_match` until it holds, and returns whether it did. Returns
    /// true early if `budget` is exceeded.
    fn compare_near_lines(
        &self,
        line: Line,
        budget: &ComparisonBudget,
        mut is_match: impl FnMut((BlockId, Line)) -> bool,
    ) -> bool {
        let mut compare_line = |index: usize| {
            budget.count.set(budget.count.get() + 1);
            budget.is_exceeded() || is_match(self.lines[index])
        };
        budget.is_exceeded()
            || (self
                .tree
                .find_overlap(&compute_extent(line, 0), budget, &mut compare_line))
            .is_some()
    }

    /// Returns the parts of `line` that run along this drawing, with their blocks, in ascending order.
    fn list_shared_intervals(
        &self,
        line: Line,
        budget: &ComparisonBudget,
    ) -> Vec<(Interval, BlockId)> {
        let mut intervals = Vec::new();
        self.compare_near_lines(line, budget, |(block, other)| {
            intervals.extend(find_shared_interval(line, other).map(|interval| (interval, block)));
            false
        });
        intervals.sort_unstable();
        intervals
    }

    /// Returns a block along which a part of `line` runs. Touching or crossing does not count.
    pub fn find_overlapping_block(&self, line: Line, budget: &ComparisonBudget) -> Option<BlockId> {
        let mut intervals = self.list_shared_intervals(line, budget).into_iter();
        let (_, block) = intervals.find(|([start, end], _)| end - start > TOLERANCE_DM.into())?;
        Some(block)
    }

    /// Returns whether all of `line` runs along this drawing.
    pub fn covers_line(&self, line: Line, budget: &ComparisonBudget) -> bool {
        if self.line_set.contains(&line) {
            return true;
        }
        // A layout without coordinates has all its lines at one point, so the first match must do.
        if line[0] == line[1] {
            return self
                .compare_near_lines(line, budget, |(_, other)| is_collinear(other, line[0]));
        }
        let (intervals, tolerance_dm) = (
            self.list_shared_intervals(line, budget),
            i128::from(TOLERANCE_DM),
        );
        let covered_dm = intervals.iter().fold(0, |covered_dm, &([start, end], _)| {
            if start <= covered_dm + tolerance_dm {
                end.max(covered_dm)
            } else {
                covered_dm
            }
        });
        !intervals.is_empty() && covered_dm + tolerance_dm >= measure_length_dm(line)
    }

    /// Returns the indexes of the lines whose bounding boxes are near that of `line`.
    pub fn list_near_lines(&self, line: Line, budget: &ComparisonBudget) -> Vec<usize> {
        let mut indexes = Vec::new();
        self.tree
            .find_overlap(&compute_extent(line, 0), budget, &mut |index| {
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
pub fn subtract_lines(
    lines: &[(BlockId, Line)],
    others: &[(BlockId, Line)],
    budget: &ComparisonBudget,
) -> Vec<(BlockId, Line)> {
    if lines.is_empty() || (lines.iter().map(|it| it.1)).eq(others.iter().map(|it| it.1)) {
        return Vec::new();
    }
    let drawing = Drawing::new(others.to_vec());
    Vec::from_iter((lines.iter().copied()).filter(|it| !drawing.covers_line(it.1, budget)))
}

impl Track {
    pub fn iter_lines(&self, block: BlockId) -> impl Iterator<Item = Line> {
        (self.block_links(block))
            .map(|(from, to)| [from, to].map(|it| self.positions_dm[it as usize]))
    }
}
