//! Turns failed checks into refusals.

use crate::mask::find_lowest;
use vumara_authority::{BlockId, CommandRefusal as Refusal};

pub(crate) fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    condition.then_some(()).ok_or(refusal)
}

/// Refuses with the first of the `blocks` that `failures` selects, if there is one.
pub(crate) fn refuse_first_block(
    blocks: &[BlockId],
    failures: u64,
    refuse: impl Fn(BlockId) -> Refusal,
) -> Result<(), Refusal> {
    let block = find_lowest(failures).and_then(|index| blocks.get(usize::from(index)));
    block.map_or(Ok(()), |block| Err(refuse(*block)))
}
