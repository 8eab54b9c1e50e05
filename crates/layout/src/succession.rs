//! What a layout change states about the track of the blocks that it retires.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::BlockId;

/// The blocks that take over the track of a retired block, and with it its restrictions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Succession {
    /// A block that the change retires, or that an earlier change has retired incompletely.
    pub retired: BlockId,
    /// Blocks that the change adds, in ascending order. Empty if all of the track is removed.
    pub successors: Vec<BlockId>,
    /// Whether all of the track now belongs to successors. Otherwise a restriction keeps `retired`,
    /// so that a later change which restores the track can name its successors.
    pub is_complete: bool,
}
