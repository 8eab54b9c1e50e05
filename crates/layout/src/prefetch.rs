//! Hints that load memory ahead of its use. Unlike a plain load, one does not hold up later instructions.

use crate::{BlockId, Layout, SegmentId};
use std::sync::Arc;

const CACHE_LINE_BYTES: usize = 64;

/// Prefetches the cache lines of `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
    if size_of_val(value) > align_of_val(value) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(size_of_val(value) - 1));
    }
}

/// Prefetches the reference counts of `shared`, which precede its value, and which a write checks.
#[inline(always)]
pub fn prefetch_counts<T: ?Sized>(shared: &Arc<T>) {
    let start = Arc::as_ptr(shared).cast::<u8>();
    branches::prefetch_read_data::<u8, 0>(start.wrapping_sub(2 * size_of::<usize>()));
}

impl Layout {
    /// Prefetches the range of the segments of `block`, which must exist.
    #[inline]
    pub fn prefetch_block_segments(&self, block: BlockId) {
        prefetch_value(&self.link_ends[block.index().saturating_sub(1)..=block.index()]);
    }

    /// Prefetches whether `block` has switches.
    #[inline]
    pub fn prefetch_switch_index(&self, block: BlockId) {
        self.switches.prefetch_position(block.index());
    }

    /// Prefetches where the switches of `block` are stored. It follows [`Self::prefetch_switch_index`].
    #[inline]
    pub fn prefetch_switch_list(&self, block: BlockId) {
        self.switches.prefetch_length(block.index());
    }

    /// Prefetches the line speed of `segment`, if it has one.
    #[inline]
    pub fn prefetch_line_speed(&self, segment: SegmentId) {
        if let Some(speed_kmh) = self.line_speeds_kmh.get(segment.index()) {
            branches::prefetch_read_data::<_, 0>(speed_kmh);
        }
    }

    /// Prefetches the block and the boundaries of `segment`, if it exists.
    #[inline]
    pub fn prefetch_segment(&self, segment: SegmentId) {
        if let Some(entry) = self.segment_entries.get(segment.index()) {
            prefetch_value(entry);
            prefetch_value(&self.link_blocks[segment.index() / 2]);
        }
    }
}
