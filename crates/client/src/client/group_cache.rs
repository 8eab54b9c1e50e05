//! Keeps decoded group frames. Correct replicas send equal ones, apart from tags and signatures.
//!
//! An entry holds no vote, and only an equal encoding finds it. So a faulty replica can only evict entries.

use std::collections::VecDeque;

use vumara_protocol::REPLICA_COUNT;

/// A shorter group is decoded faster than it is looked up.
const MIN_ITEM_COUNT: usize = 8;
/// Covers about 100 ms between the fastest and the slowest replica.
const MAX_ENTRY_COUNT: usize = 64;
/// So a faulty replica cannot make a small client hold many entries.
const DEVICES_PER_ENTRY: usize = 128;

pub(super) struct CachedGroup<T> {
    encoding: Vec<u8>,
    use_count: usize,
    pub(super) contents: T,
}

impl<T> CachedGroup<T> {
    /// The encoding is the concatenation of `parts`.
    pub(super) fn new(parts: [&[u8]; 2], contents: T) -> Self {
        Self {
            encoding: parts.concat(),
            use_count: 0,
            contents,
        }
    }
}

/// From the least recently used entry.
pub(super) struct GroupCache<T>(VecDeque<CachedGroup<T>>);

impl<T> Default for GroupCache<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> GroupCache<T> {
    /// Removes the entry of a group of `item_count` answers, whose encoding is `head` and then `tail`.
    pub(super) fn take_group(
        &mut self,
        item_count: usize,
        [head, tail]: [&[u8]; 2],
    ) -> Option<CachedGroup<T>> {
        if item_count < MIN_ITEM_COUNT {
            return None;
        }
        let index = (self.0.iter()).rposition(|it| it.encoding.strip_prefix(head) == Some(tail))?;
        self.0.remove(index)
    }

    /// Keeps `group` in a client of `device_count` devices, unless all replicas have sent it.
    pub(super) fn store_group(
        &mut self,
        item_count: usize,
        device_count: usize,
        mut group: CachedGroup<T>,
    ) {
        group.use_count += 1;
        if item_count >= MIN_ITEM_COUNT && group.use_count < REPLICA_COUNT {
            self.0.push_back(group);
            if self.0.len() > MAX_ENTRY_COUNT.min(device_count / DEVICES_PER_ENTRY) {
                self.0.pop_front();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_groups_of_all_replicas_are_decoded_once() {
        let (mut cache, mut decoded) = (GroupCache::default(), Vec::new());
        let groups: [[&[u8]; 2]; 3] = [[b"a", b"bc"], [b"a", b"bd"], [b"b", b"bc"]];
        for (index, parts) in (0..REPLICA_COUNT).flat_map(|_| groups.into_iter().enumerate()) {
            let group = cache.take_group(100, parts).unwrap_or_else(|| {
                decoded.push(index);
                CachedGroup::new(parts, index)
            });
            assert_eq!(group.contents, index);
            cache.store_group(100, 1_000, group);
        }
        assert_eq!((decoded, cache.0.len()), (vec![0, 1, 2], 0));
    }

    #[test]
    fn entries_are_limited_by_the_device_count() {
        for (device_count, expected) in [(1, 0), (1_000, 7), (1_000_000, MAX_ENTRY_COUNT)] {
            let mut cache = GroupCache::default();
            for byte in 0..=u8::MAX {
                cache.store_group(100, device_count, CachedGroup::new([&[], &[byte]], ()));
            }
            assert_eq!(cache.0.len(), expected, "device_count={device_count}");
        }
    }
}
