//! A list of at most 64 items becomes one word per predicate: bit `i` stands for item `i`.

/// The mask of the `items` that satisfy `predicate`. There are at most 64.
pub(crate) fn build_mask<T>(
    items: impl IntoIterator<Item = T>,
    mut predicate: impl FnMut(T) -> bool,
) -> u64 {
    let bits = items.into_iter().zip(0..u64::BITS);
    bits.map(|(item, index)| u64::from(predicate(item)) << index)
        .sum()
}

/// The mask of the indexes below `count`.
pub(crate) fn build_prefix(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(count as u32)
}

pub(crate) fn find_lowest(mask: u64) -> Option<u8> {
    (mask != 0).then(|| mask.trailing_zeros() as u8)
}

pub(crate) fn has_bit(mask: u64, index: usize) -> bool {
    (mask >> index) & 1 == 1
}

pub(crate) fn iter_bits(mask: u64) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(mask), |rest| Some(rest & rest.wrapping_sub(1)))
        .map_while(find_lowest)
        .map(usize::from)
}

/// The bits of `mask` whose indexes satisfy `predicate`.
pub(crate) fn filter_bits(mask: u64, predicate: impl Fn(usize) -> bool) -> u64 {
    iter_bits(mask)
        .map(|index| u64::from(predicate(index)) << index)
        .sum()
}
