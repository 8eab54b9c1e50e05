//! The union and the intersection of lists that are sorted by slot.

use vumara_protocol::{INPUT_HEADER_BYTES, InputList, InputRecord, InputRecords, ReplicaId};

/// One per bit of a mask.
const CURSOR_COUNT: usize = u8::BITS as usize;
/// Greater than every slot.
const END_SLOT: u64 = u64::MAX;

/// The inputs of one set that are not merged yet.
#[derive(Default)]
struct Cursor<'a> {
    head: Option<InputRecord<'a>>,
    rest: InputRecords<'a>,
}

impl Cursor<'_> {
    /// Moves to the next input, and returns its slot.
    #[inline]
    fn advance(&mut self) -> u64 {
        self.head = self.rest.next();
        (self.head).map_or(END_SLOT, |head| head.to_input().header.slot())
    }
}

/// Iterates over the indexes of the set bits of `mask`.
#[inline]
fn iter_bits(mut mask: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = std::num::NonZero::new(mask)?.trailing_zeros() as usize;
        mask &= mask - 1;
        Some(index)
    })
}

/// Returns each distinct input once, in voting order, and the masks of the signers that list it.
/// Each list is in strictly ascending slot order, and has another signer.
pub(crate) fn merge_lists(lists: &[(ReplicaId, &InputList)]) -> (InputList, Vec<u8>) {
    let byte_counts = lists.iter().map(|(_, list)| list.as_bytes().len());
    let byte_capacity = byte_counts.max().unwrap_or(0) * 3 / 2;
    let mut cursors: [Cursor<'_>; CURSOR_COUNT] = Default::default();
    let mut slots = [END_SLOT; CURSOR_COUNT];
    for (signer, list) in lists {
        let cursor = &mut cursors[signer.index()];
        cursor.rest = list.iter_records();
        slots[signer.index()] = cursor.advance();
    }
    let mut inputs = InputList::with_byte_capacity(byte_capacity);
    let mut masks = Vec::with_capacity(byte_capacity / INPUT_HEADER_BYTES);
    loop {
        let lowest_slot = slots.iter().copied().fold(END_SLOT, u64::min);
        let candidates = (slots.iter().enumerate()).fold(0, |mask, (index, slot)| {
            mask | u8::from(*slot == lowest_slot) << index
        });
        let mut heads =
            iter_bits(candidates).filter_map(|index| Some((cursors[index].head?, 1 << index)));
        let Some((mut lowest, mut mask)) = heads.next() else {
            return (inputs, masks);
        };
        for (head, bit) in heads {
            if head == lowest {
                mask |= bit;
            } else if (head.to_input().compare_for_voting(&lowest.to_input())).is_lt() {
                (lowest, mask) = (head, bit);
            }
        }
        inputs.push_record(lowest);
        masks.push(mask);
        iter_bits(mask).for_each(|index| slots[index] = cursors[index].advance());
    }
}

/// Iterates over the items of `first` that are also in `second`. Both are strictly ascending by
/// `get_slot`.
pub(crate) fn intersect_sorted<T: PartialEq>(
    first: impl IntoIterator<Item = T>,
    second: &[T],
    get_slot: impl Fn(&T) -> u64,
) -> impl Iterator<Item = T> {
    let mut second = second.iter().peekable();
    first.into_iter().filter(move |item| {
        while (second.next_if(|other| get_slot(other) < get_slot(item))).is_some() {}
        second.peek() == Some(&item)
    })
}
