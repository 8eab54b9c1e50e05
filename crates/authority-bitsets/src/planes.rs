//! One bit per block and property. The words of 64 neighbouring blocks share two cache lines.

use crate::mask::{build_mask, has_bit};
use vumara_authority::BlockId;

#[derive(Clone, Copy)]
pub(crate) enum Plane {
    ReportedClear,
    ReportedOccupied,
    ReportedDisturbed,
    Withheld,
    /// A train holds the block, or it is reserved.
    Held,
    Released,
    Closed,
    Stopped,
    Limited,
    /// A ticket has an entry in the block.
    Awaited,
    Retired,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Words([u64; Plane::Retired as usize + 1]);

#[derive(Clone)]
pub(crate) struct Planes(Vec<Words>);

/// The index of the word of `block`, and of its bit in that word.
pub(crate) fn locate_block(block: BlockId) -> (usize, usize) {
    (block.index() / 64, block.index() % 64)
}

impl Planes {
    pub(crate) fn new(block_count: usize) -> Self {
        Self(vec![Words::default(); block_count.div_ceil(64)])
    }

    pub(crate) fn resize(&mut self, block_count: usize) {
        self.0.resize(block_count.div_ceil(64), Words::default());
    }

    pub(crate) fn get_word(&self, plane: Plane, word_index: usize) -> u64 {
        self.0[word_index].0[plane as usize]
    }

    pub(crate) fn set_word(&mut self, plane: Plane, word_index: usize, word: u64) {
        self.0[word_index].0[plane as usize] = word;
    }

    pub(crate) fn get_bit(&self, plane: Plane, block: BlockId) -> bool {
        let (word_index, bit) = locate_block(block);
        has_bit(self.get_word(plane, word_index), bit)
    }

    pub(crate) fn set_bit(&mut self, plane: Plane, block: BlockId, value: bool) {
        let (word_index, bit) = locate_block(block);
        let others = self.get_word(plane, word_index) & !(1 << bit);
        self.set_word(plane, word_index, others + (u64::from(value) << bit));
    }

    /// The mask of the `blocks` whose bit is set in `plane`.
    pub(crate) fn gather_mask(&self, plane: Plane, blocks: &[BlockId]) -> u64 {
        build_mask(blocks, |block| self.get_bit(plane, *block))
    }
}
