//! Finds overlapping rectangles without comparing all pairs.

use std::ops::RangeInclusive;

use super::ComparisonBudget;

/// The lowest and the highest position on each axis.
pub type Extent = [RangeInclusive<i32>; 2];

/// A bounding volume hierarchy of extents, each with its owner's index.
pub enum ExtentTree {
    Empty,
    Leaf(usize, Extent),
    Branch(Extent, Box<[Self; 2]>),
}

fn is_overlapping(first: &Extent, second: &Extent) -> bool {
    (first.iter().zip(second)).all(|(a, b)| a.start() <= b.end() && b.start() <= a.end())
}

impl ExtentTree {
    pub fn new(entries: &mut [(usize, Extent)]) -> Self {
        match entries {
            [] => return Self::Empty,
            [(owner, extent)] => return Self::Leaf(*owner, extent.clone()),
            _ => {}
        }
        let bounds = [0, 1].map(|axis| {
            let ranges = entries.iter().map(|it| &it.1[axis]);
            let min = (ranges.clone()).fold(i32::MAX, |min, it| min.min(*it.start()));
            min..=ranges.fold(i32::MIN, |max, it| max.max(*it.end()))
        });
        // The split is on the axis where fewer extents cover an average position. The longer side
        // of the bounds would not separate long parallel ones.
        let measure_range =
            |it: &RangeInclusive<i32>| u128::from(it.end().abs_diff(*it.start())) + 1;
        let [width, height] = bounds.each_ref().map(measure_range);
        let [total_width, total_height]: [u128; 2] =
            [0, 1].map(|axis| entries.iter().map(|it| measure_range(&it.1[axis])).sum());
        let axis = usize::from(total_height * width < total_width * height);
        let middle = entries.len() / 2;
        // The key has no ties, because replicas must count equal costs with any standard library.
        entries.select_nth_unstable_by_key(middle, |(owner, extent)| {
            (*extent[axis].start(), *extent[1 - axis].start(), *owner)
        });
        let (first, second) = entries.split_at_mut(middle);
        Self::Branch(bounds, Box::new([Self::new(first), Self::new(second)]))
    }

    /// Returns whether `extent` overlaps one that is not of `excluded_owner`.
    pub fn has_overlap(
        &self,
        extent: &Extent,
        excluded_owner: usize,
        budget: &ComparisonBudget,
    ) -> bool {
        (self.find_overlap(extent, budget, &mut |owner| owner != excluded_owner)).is_some()
    }

    /// Returns the owner of an extent that overlaps `extent`, among those for which `is_match` holds.
    /// Returns `None` at once if `budget` is exceeded.
    pub fn find_overlap(
        &self,
        extent: &Extent,
        budget: &ComparisonBudget,
        is_match: &mut impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        if budget.is_exceeded() {
            return None;
        }
        let mut branch_count = 0;
        let owner = self.search_subtree(extent, &mut branch_count, is_match);
        budget.record_search(branch_count);
        owner
    }

    fn search_subtree(
        &self,
        extent: &Extent,
        branch_count: &mut u64,
        is_match: &mut impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        match self {
            Self::Leaf(owner, other) if is_overlapping(extent, other) && is_match(*owner) => {
                Some(*owner)
            }
            Self::Branch(bounds, children) if is_overlapping(extent, bounds) => {
                *branch_count += 1;
                (children.iter()).find_map(|it| it.search_subtree(extent, branch_count, is_match))
            }
            _ => None,
        }
    }
}
