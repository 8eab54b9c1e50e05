//! The one definition of a closure that is in force, for the console and the control room.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vumara_authority::{BlockId, Detection, Passage, RestrictionId, TrainId};

/// The state of a closure's live blocks at one height. It is in force only if `Clear`.
/// The first three variants are in descending order of precedence, and each names the lowest such block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(tag = "state", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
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
    /// It would be `Clear`, but an unused passage admits `train` to `block`. Consoles of 0.5.0 cannot
    /// decode this, so a reply has `Clear`, and its reader calls [`Self::apply_passages`].
    Passage { train: TrainId, block: BlockId },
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

    /// Replaces `Clear` if one of `passages` admits its train to the closure `id`, whose live `blocks` ascend.
    pub fn apply_passages(
        self,
        id: RestrictionId,
        blocks: &[BlockId],
        passages: &[Passage],
    ) -> Self {
        let admits =
            |it: &&Passage| it.closure == Some(id) && blocks.binary_search(&it.block).is_ok();
        match self {
            Self::Clear
                if let Some(&Passage { train, block, .. }) = passages.iter().find(admits) =>
            {
                Self::Passage { train, block }
            }
            _ => self,
        }
    }
}
