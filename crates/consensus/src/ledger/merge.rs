//! Merges the sets of one tick, so that the period's table sees each input once instead of once per owner.

use crate::MAX_SET_INPUTS;
use crate::message::InputSet;
use vumara_protocol::{PackedInput, PackedReader, REPLICA_COUNT, ReplicaId, ReplicaMask};

const END_SLOT: u64 = u64::MAX;

/// An input, and the owners that list it with the same encoding.
#[derive(Clone, Copy, Debug)]
pub(super) struct MergedInput<'a> {
    pub(super) input: PackedInput<'a>,
    pub(super) owners: ReplicaMask,
}

struct Cursor<'a> {
    owner: ReplicaId,
    reader: PackedReader<'a>,
    block: Vec<PackedInput<'a>>,
    /// The current input of `block`.
    index: usize,
    is_malformed: bool,
}

impl Cursor<'_> {
    /// Moves to the next input, and returns its slot.
    #[inline]
    fn advance(&mut self) -> u64 {
        self.index += 1;
        match self.block.get(self.index) {
            Some(input) => input.get_header().slot(),
            None => self.read_block(),
        }
    }

    #[inline(never)]
    fn read_block(&mut self) -> u64 {
        self.index = 0;
        self.is_malformed = self.reader.read_block(&mut self.block).is_err();
        let first = self.block.first().filter(|_| !self.is_malformed);
        first.map_or(END_SLOT, |input| input.get_header().slot())
    }
}

/// Returns the inputs of `sets`, which have different owners, in slot order. Only a faulty owner's
/// set is malformed, and all replicas then take it as empty.
pub(super) fn merge_sets<'a>(sets: impl Iterator<Item = &'a InputSet>) -> Vec<MergedInput<'a>> {
    let open_set = |set: &'a InputSet| {
        Some(Cursor {
            owner: set.owner,
            reader: PackedReader::new(&set.inputs, MAX_SET_INPUTS).ok()?,
            block: Vec::new(),
            index: 0,
            is_malformed: false,
        })
    };
    let sets = sets.filter(|set| set.get_input_count() > 0);
    let mut cursors = Vec::from_iter(sets.filter_map(open_set));
    let listing_count: usize = cursors.iter().map(|it| it.reader.count_remaining()).sum();
    let mut merged: Vec<MergedInput<'_>> = Vec::with_capacity(listing_count * 2 / 3);
    let mut slots = [END_SLOT; REPLICA_COUNT];
    for (slot, cursor) in slots.iter_mut().zip(&mut cursors) {
        *slot = cursor.read_block();
    }
    loop {
        let slot = slots.into_iter().fold(END_SLOT, u64::min);
        if slot == END_SLOT {
            break;
        }
        let mut cursor_bits =
            (slots.iter()).rfold(0, |bits, it| bits << 1 | u32::from(*it == slot));
        let first_index = merged.len();
        while cursor_bits != 0 {
            let index = cursor_bits.trailing_zeros() as usize;
            cursor_bits &= cursor_bits - 1;
            let cursor = &mut cursors[index];
            let (input, owners) = (cursor.block[cursor.index], ReplicaMask::of(cursor.owner));
            slots[index] = cursor.advance();
            match (merged[first_index..].iter_mut()).find(|it| it.input == input) {
                Some(equal) => equal.owners = equal.owners.union(owners),
                None => merged.push(MergedInput { input, owners }),
            }
        }
    }
    for cursor in cursors.iter().filter(|cursor| cursor.is_malformed) {
        remove_listings(&mut merged, cursor.owner, |_| true);
    }
    merged
}

/// Takes `owner` from each input of `merged` that it lists and for which `is_removed` returns true.
pub(super) fn remove_listings(
    merged: &mut Vec<MergedInput<'_>>,
    owner: ReplicaId,
    mut is_removed: impl FnMut(&PackedInput<'_>) -> bool,
) {
    merged.retain_mut(|it| {
        if it.owners.contains(owner) && is_removed(&it.input) {
            it.owners.remove(owner);
        }
        !it.owners.is_empty()
    });
}
