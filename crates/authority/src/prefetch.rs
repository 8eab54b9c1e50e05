//! Tells the rules and the monitor which blocks to load ahead of their use. No result depends on it.

use crate::{BlockId, Configuration, Report, SegmentId};

/// The levels of pointers that are prefetched for a request, each one request ahead of the next level.
/// A processor drops prefetches that come in long bursts, and between requests they also cost no wait.
pub const PREFETCH_LEVEL_COUNT: usize = 4;
/// The entries of this many adjacent blocks share a cache line, if each has up to 16 bytes.
const ADJACENT_COUNT: u32 = 4;
/// A path with more groups of adjacent blocks is prefetched in part.
const MAX_GROUP_COUNT: usize = 16;
/// How many reports ahead a block is prefetched.
const REPORT_DISTANCE: usize = 16;

/// Iterates over `reports`, each with the block of a later one, which the caller prefetches.
#[inline]
pub fn iter_with_later_block(reports: &[Report]) -> impl Iterator<Item = (&Report, BlockId)> {
    let get_later_block =
        move |index| reports[(reports.len() - 1).min(index + REPORT_DISTANCE)].block;
    (reports.iter().enumerate()).map(move |(index, report)| (report, get_later_block(index)))
}

/// Calls `visit` with each of `numbers` that leaves its predecessor's group of `GROUP_LENGTH`. Paths
/// leave one unpredictably, so the selection has no branches.
#[inline(always)]
fn visit_group_starts<const GROUP_LENGTH: u32>(
    numbers: impl Iterator<Item = u32>,
    visit: impl FnMut(u32),
) {
    let (mut selected, mut count, mut previous_group) = ([0; MAX_GROUP_COUNT], 0, u32::MAX);
    for number in numbers {
        selected[count % MAX_GROUP_COUNT] = number;
        count += usize::from(number / GROUP_LENGTH != previous_group);
        previous_group = number / GROUP_LENGTH;
    }
    selected.into_iter().take(count).for_each(visit);
}

impl Configuration {
    /// Prefetches the layout along `path`.
    #[inline]
    pub fn prefetch_layout(&self, path: &[SegmentId]) {
        // A segment has 4 bytes in each table.
        visit_group_starts::<{ 4 * ADJACENT_COUNT }>(path.iter().map(|it| it.0), |number| {
            self.layout.prefetch_segment(SegmentId(number));
            self.layout.prefetch_line_speed(SegmentId(number));
        });
    }

    /// Calls `prefetch_block` with one of each 4 adjacent blocks of `path`. It follows [`Self::prefetch_layout`].
    #[inline]
    pub fn prefetch_blocks(&self, path: &[SegmentId], mut prefetch_block: impl FnMut(BlockId)) {
        let layout = &*self.layout;
        let segments = path.iter().take_while(|&&it| layout.contains_segment(it));
        let numbers = segments.map(|&it| layout.segment_block(it).0);
        visit_group_starts::<ADJACENT_COUNT>(numbers, |number| prefetch_block(BlockId(number)));
    }
}
