//! A set of pool slots that yields its members in ascending order.

use vumara_protocol::prefetch::prefetch_item;

const WORD_BITS: usize = u64::BITS as usize;

/// One bit per slot.
#[derive(Debug, Default)]
pub(super) struct SlotSet {
    words: Vec<u64>,
    /// One bit per word that is not zero, so that a scan skips the others.
    summary: Vec<u64>,
    length: usize,
}

/// Iterates over the indexes of the set bits of `word`, which is at `word_index` in its bit set.
#[inline]
fn iter_bits(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit_index = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(word_index * WORD_BITS + bit_index)
    })
}

impl SlotSet {
    pub(super) fn grow_to(&mut self, slot_count: usize) {
        self.words.resize(slot_count.div_ceil(WORD_BITS), 0);
        self.summary.resize(self.words.len().div_ceil(WORD_BITS), 0);
    }

    pub(super) fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub(super) fn prefetch_slot(&self, slot: usize) {
        prefetch_item(&self.words, slot / WORD_BITS);
    }

    /// Adds `slot`, which is no member.
    #[inline]
    pub(super) fn insert(&mut self, slot: usize) {
        let index = slot / WORD_BITS;
        debug_assert_eq!(
            self.words[index] >> (slot % WORD_BITS) & 1,
            0,
            "slot={slot}"
        );
        self.words[index] |= 1 << (slot % WORD_BITS);
        self.summary[index / WORD_BITS] |= 1 << (index % WORD_BITS);
        self.length += 1;
    }

    /// Removes `slot`, which is a member.
    #[inline]
    pub(super) fn remove(&mut self, slot: usize) {
        let index = slot / WORD_BITS;
        debug_assert_eq!(
            self.words[index] >> (slot % WORD_BITS) & 1,
            1,
            "slot={slot}"
        );
        self.words[index] &= !(1 << (slot % WORD_BITS));
        self.summary[index / WORD_BITS] &=
            !(u64::from(self.words[index] == 0) << (index % WORD_BITS));
        self.length -= 1;
    }

    /// Appends up to `limit` members to `slots`, in ascending order from `fraction` / 2^32 of all
    /// slots, and wrapping around.
    pub(super) fn list_slots(&self, fraction: u32, limit: usize, slots: &mut Vec<u32>) {
        let limit = limit.min(self.length);
        if limit == 0 {
            return;
        }
        let end_length = slots.len() + limit;
        slots.reserve(limit + WORD_BITS);
        let start = ((u64::from(fraction) * self.words.len() as u64) >> 32) as usize;
        for range in [start..self.words.len(), 0..start] {
            for summary_index in range.start / WORD_BITS..range.end.div_ceil(WORD_BITS) {
                let indexes = iter_bits(summary_index, self.summary[summary_index]);
                for index in indexes.filter(|index| range.contains(index)) {
                    iter_bits(index, self.words[index]).for_each(|slot| slots.push(slot as u32));
                    if slots.len() >= end_length {
                        return slots.truncate(end_length);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_members_from_the_start_and_wraps_around() {
        let mut set = SlotSet::default();
        set.grow_to(12_800);
        [3, 5, 70, 6_399, 6_400, 6_401, 12_799]
            .into_iter()
            .for_each(|slot| set.insert(slot));
        [5, 70].into_iter().for_each(|slot| set.remove(slot));
        let expected = [6_400, 6_401, 12_799, 3, 6_399];
        for limit in 0..7 {
            let mut slots = Vec::new();
            set.list_slots(1 << 31, limit, &mut slots);
            assert_eq!(slots, expected[..limit.min(5)]);
        }
    }
}
