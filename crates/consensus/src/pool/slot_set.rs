//! A set of pool slots that yields its members in ascending order.

use vumara_protocol::prefetch::prefetch_item;

const WORD_BITS: usize = u64::BITS as usize;

/// One bit per slot.
#[derive(Debug, Default)]
pub(super) struct SlotSet {
    words: Vec<u64>,
    length: usize,
}

impl SlotSet {
    pub(super) fn grow_to(&mut self, slot_count: usize) {
        self.words.resize(slot_count.div_ceil(WORD_BITS), 0);
    }

    pub(super) fn len(&self) -> usize {
        self.length
    }

    pub(super) fn clear(&mut self) {
        self.words.fill(0);
        self.length = 0;
    }

    #[inline]
    pub(super) fn prefetch_slot(&self, slot: usize) {
        prefetch_item(&self.words, slot / WORD_BITS);
    }

    #[inline]
    pub(super) fn contains(&self, slot: usize) -> bool {
        self.words[slot / WORD_BITS] >> (slot % WORD_BITS) & 1 == 1
    }

    /// Returns whether `slot` is new.
    #[inline]
    pub(super) fn insert(&mut self, slot: usize) -> bool {
        let (word, bit) = (&mut self.words[slot / WORD_BITS], 1 << (slot % WORD_BITS));
        let is_new = *word & bit == 0;
        if is_new {
            *word |= bit;
            self.length += 1;
        }
        is_new
    }

    /// Returns whether `slot` was a member.
    #[inline]
    pub(super) fn remove(&mut self, slot: usize) -> bool {
        let (word, bit) = (&mut self.words[slot / WORD_BITS], 1 << (slot % WORD_BITS));
        let was_member = self.length > 0 && *word & bit != 0;
        // Rust 1.95 miscompiles `length -= usize::from(was_member)`: see `scripts/check_mir.py`.
        if was_member {
            *word &= !bit;
            self.length -= 1;
        }
        was_member
    }

    /// Removes and returns up to `limit` members, in ascending order from `fraction` / 2^32 of the
    /// slots, and wrapping around.
    pub(super) fn take_slots(&mut self, fraction: u32, limit: usize) -> Vec<usize> {
        let limit = limit.min(self.length);
        let mut slots = Vec::with_capacity(limit);
        if limit == 0 {
            return slots;
        }
        let start = ((u64::from(fraction) * self.words.len() as u64) >> 32) as usize;
        for range in [start..self.words.len(), 0..start] {
            for (index, word) in range.clone().zip(&mut self.words[range]) {
                while *word != 0 {
                    let slot = index * WORD_BITS + word.trailing_zeros() as usize;
                    if slots.len() == limit {
                        return slots;
                    }
                    *word &= *word - 1;
                    self.length -= 1;
                    slots.push(slot);
                }
            }
        }
        slots
    }
}
