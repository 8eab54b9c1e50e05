//! One bit per block and property. The dense planes of 64 neighbouring blocks share one cache line.
//! The sparse planes are stored separately, so that a report reads only that line.

use crate::mask::{build_mask, has_bit};
use vumara_authority::{BlockId, prefetch_value};

#[derive(Clone, Copy)]
pub(crate) enum Plane {
    ReportedClear,
    ReportedOccupied,
    ReportedDisturbed,
    /// A train holds the block, or it is reserved.
    Held,
    Released,
    Closed,
    Stopped,
    Limited,
    // The sparse planes start here.
    Withheld,
    /// A ticket has an entry in the block.
    Awaited,
    Fenced,
    /// Meaningful where `Fenced` is set: the fence has an end.
    FenceEnding,
    /// The block exists and has switches.
    Switched,
    /// A switch of the block is clamped.
    Clamped,
    Retired,
}

const DENSE_PLANE_COUNT: usize = Plane::Withheld as usize;
const SPARSE_PLANE_COUNT: usize = Plane::Retired as usize + 1 - DENSE_PLANE_COUNT;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct DenseWords([u64; DENSE_PLANE_COUNT]);

const _: () = assert!(size_of::<DenseWords>() == 64);

#[derive(Clone, Default)]
pub(crate) struct Planes {
    dense: Vec<DenseWords>,
    /// Per plane, the words up to the last one that has been written.
    sparse: [Vec<u64>; SPARSE_PLANE_COUNT],
}

/// The index of the word of `block`, and of its bit in that word.
pub(crate) fn locate_block(block: BlockId) -> (usize, usize) {
    (block.index() / 64, block.index() % 64)
}

impl Planes {
    #[inline]
    pub(crate) fn prefetch_block(&self, block: BlockId) {
        prefetch_value(&self.dense[locate_block(block).0]);
    }

    pub(crate) fn new(block_count: usize) -> Self {
        let mut planes = Self::default();
        planes.resize(block_count);
        planes
    }

    pub(crate) fn resize(&mut self, block_count: usize) {
        self.dense
            .resize(block_count.div_ceil(64), DenseWords::default());
    }

    #[inline]
    pub(crate) fn get_word(&self, plane: Plane, word_index: usize) -> u64 {
        match (plane as usize).checked_sub(DENSE_PLANE_COUNT) {
            None => self.dense[word_index].0[plane as usize],
            Some(index) => self.sparse[index].get(word_index).copied().unwrap_or(0),
        }
    }

    #[inline]
    pub(crate) fn set_word(&mut self, plane: Plane, word_index: usize, word: u64) {
        let Some(index) = (plane as usize).checked_sub(DENSE_PLANE_COUNT) else {
            self.dense[word_index].0[plane as usize] = word;
            return;
        };
        let words = &mut self.sparse[index];
        if words.len() <= word_index {
            words.resize(word_index + 1, 0);
        }
        words[word_index] = word;
    }

    #[inline]
    pub(crate) fn get_bit(&self, plane: Plane, block: BlockId) -> bool {
        let (word_index, bit) = locate_block(block);
        has_bit(self.get_word(plane, word_index), bit)
    }

    #[inline]
    pub(crate) fn set_bit(&mut self, plane: Plane, block: BlockId, value: bool) {
        let (word_index, bit) = locate_block(block);
        let others = self.get_word(plane, word_index) & !(1 << bit);
        self.set_word(plane, word_index, others + (u64::from(value) << bit));
    }

    /// Frees the sparse `plane` if clearing the bit of `block` has emptied it, and returns whether it did.
    pub(crate) fn release_if_empty(&mut self, plane: Plane, block: BlockId) -> bool {
        let words = &mut self.sparse[plane as usize - DENSE_PLANE_COUNT];
        let is_empty = words[locate_block(block).0] == 0 && words.iter().all(|word| *word == 0);
        if is_empty {
            *words = Vec::new();
        }
        is_empty
    }

    /// The mask of the `blocks` whose bit is set in `plane`.
    pub(crate) fn gather_mask(&self, plane: Plane, blocks: &[BlockId]) -> u64 {
        build_mask(blocks, |block| self.get_bit(plane, *block))
    }
}
