//! Hints that load memory ahead of its use.
//!
//! Per-device state is read at random from tables far larger than any cache. A prefetch overlaps
//! such a miss with other work, and unlike a plain load it does not hold up later instructions.

const CACHE_LINE_BYTES: usize = 64;
/// How many items ahead of the current one a loop should prefetch.
pub const PREFETCH_DISTANCE: usize = 24;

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

/// Prefetches `items[index]`, if there is one.
#[inline(always)]
pub fn prefetch_item<T>(items: &[T], index: usize) {
    if let Some(item) = items.get(index) {
        prefetch_value(item);
    }
}

/// Iterates over `items`, and calls `prefetch` on each of them some steps before it is yielded.
#[inline]
pub fn iter_prefetched<I: Iterator + Clone>(
    items: I,
    prefetch: impl FnMut(I::Item),
) -> impl Iterator<Item = I::Item> {
    let mut prefetches = items.clone().map(prefetch);
    prefetches.by_ref().take(PREFETCH_DISTANCE).for_each(drop);
    items.inspect(move |_| prefetches.next().unwrap_or(()))
}

/// Like [`iter_prefetched`], for a loop whose body `visit` mutates the `state` that `prefetch`
/// reads. An iterator would keep `state` borrowed.
#[inline]
pub fn visit_prefetched<S, I: Iterator + Clone>(
    state: &mut S,
    items: I,
    prefetch: impl Fn(&S, I::Item),
    mut visit: impl FnMut(&mut S, I::Item),
) {
    let mut later_items = items.clone();
    (later_items.by_ref().take(PREFETCH_DISTANCE)).for_each(|item| prefetch(state, item));
    for item in items {
        if let Some(later_item) = later_items.next() {
            prefetch(state, later_item);
        }
        visit(state, item);
    }
}
