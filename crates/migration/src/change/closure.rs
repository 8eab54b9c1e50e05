//! When a closure is in force.

use crate::authority::{BlockId, Detection};
use borsh::{BorshDeserialize, BorshSerialize};

/// The state of a closure's live blocks at one height. It is in force only if `Clear`.
/// The variants are in descending order of precedence, and each names the lowest such block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TrackState {
    /// `block` has a holder.
    Held { block: BlockId },
    /// `block` is occupied. A removed or unregistered train holds nothing.
    Occupied { block: BlockId },
    /// `block` has no valid report.
    Unknown { block: BlockId },
    /// No block has a holder, and each is reported clear.
    Clear,
    /// Every block is retired, so no sensor reports on the track.
    Retired,
}

impl TrackState {
    /// Takes each live block, whether it has a holder, and its detection, all of one height.
    pub fn evaluate(blocks: impl IntoIterator<Item = (BlockId, bool, Detection)>) -> Self {
        let states = blocks
            .into_iter()
            .map(|(block, has_holder, detection)| match detection {
                _ if has_holder => Self::Held { block },
                Detection::Occupied => Self::Occupied { block },
                Detection::Unknown => Self::Unknown { block },
                Detection::Clear => Self::Clear,
            });
        states.min().unwrap_or(Self::Retired)
    }
}
