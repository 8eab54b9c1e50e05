//! Hints that load memory ahead of its use. Unlike a plain load, one does not hold up later instructions.

use crate::{Layout, SegmentId};

const CACHE_LINE_BYTES: usize = 64;

/// Prefetches one cache line per 64 bytes of `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

impl Layout {
    /// Prefetches the block and the boundaries of `segment`, if it exists.
    #[inline]
    pub fn prefetch_segment(&self, segment: SegmentId) {
        if let Some(entry) = self.segment_entries.get(segment.index()) {
            prefetch_value(entry);
            prefetch_value(&self.link_blocks[segment.index() / 2]);
        }
    }
}
