//! What a layout change states about the track of the blocks that it retires.
//!
//! If some of a block's track is removed, a restriction also keeps the retired block, and a later
//! change that restores the track names its successors. Replicas check that every retired block has
//! an entry that agrees with the connections. They compare no positions.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, BoundaryId, Layout, LayoutChange, LayoutError};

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

/// Returns the live blocks that have the track of `blocks`, in ascending order. `successions` are
/// those of all changes, oldest first.
pub fn list_successors(
    blocks: &[BlockId],
    successions: &[Succession],
    is_retired: impl Fn(BlockId) -> bool,
) -> Vec<BlockId> {
    let mut covered = BTreeSet::from_iter(blocks.iter().copied());
    for succession in successions {
        if covered.contains(&succession.retired) {
            covered.extend(&succession.successors);
        }
    }
    Vec::from_iter(covered.into_iter().filter(|&block| !is_retired(block)))
}

/// Returns those of `blocks` whose track is partly missing from their [successors](list_successors).
pub fn list_removed_blocks(
    blocks: &[BlockId],
    successions: &[Succession],
    is_retired: impl Fn(BlockId) -> bool,
) -> Vec<BlockId> {
    let (mut replaced, mut reduced) = (BTreeSet::new(), BTreeSet::new());
    let is_removed = |block: &BlockId, replaced: &BTreeSet<_>, reduced: &BTreeSet<_>| {
        is_retired(*block) && (!replaced.contains(block) || reduced.contains(block))
    };
    for succession in successions.iter().rev() {
        if (succession.successors.iter()).any(|block| is_removed(block, &replaced, &reduced)) {
            reduced.insert(succession.retired);
        }
        replaced.extend(succession.is_complete.then_some(succession.retired));
    }
    Vec::from_iter((blocks.iter().copied()).filter(|block| is_removed(block, &replaced, &reduced)))
}

impl Layout {
    /// Returns the layout after a new `change`, whose successions must be total and agree with the
    /// topology, and which alters no remaining switch. The checks read no position.
    pub fn apply_checked_change(&self, change: &LayoutChange) -> Result<Self, LayoutError> {
        let next = self.apply_changes([change])?;
        self.check_successions(change, &next)?;
        let mut relabeled_blocks = change.relabeled_blocks.keys();
        if let Some(&block) =
            relabeled_blocks.find(|&&it| !self.keeps_switches(it, &next.block_details(it)))
        {
            let reason = "must keep its switches and its links' positions, or be retired";
            return Err(LayoutError::new(
                "relabeled_blocks",
                self.block_name(block),
                reason,
            ));
        }
        Ok(next)
    }

    fn check_successions(&self, change: &LayoutChange, next: &Self) -> Result<(), LayoutError> {
        let refuse = |block: BlockId, reason: &str| {
            let name = self.contains_block(block).then(|| self.block_name(block));
            let name = name.map_or_else(|| block.to_string(), String::from);
            Err(LayoutError::new("successions.retired", name, reason))
        };
        let is_invalid = |it: &&(BlockId, BlockId)| it.0 <= it.1 || !next.contains_block(it.0);
        if let Some(pair) = change.separate_blocks.iter().find(is_invalid) {
            let reason = "must be two different blocks of the layout, in descending order";
            return Err(LayoutError::new("separate_blocks", pair, reason));
        }
        let mut missing_blocks = change.retired_blocks.clone();
        let mut previous_block = None;
        for succession in &change.successions {
            let (block, successors) = (succession.retired, &succession.successors);
            let is_added = |&it: &BlockId| next.contains_block(it) && !self.contains_block(it);
            let was_retired = self.contains_block(block) && self.is_retired(block);
            if previous_block.replace(block) >= Some(block) {
                return refuse(block, "must be in ascending order");
            } else if !missing_blocks.remove(&block) && !was_retired {
                return refuse(block, "is not retired");
            } else if !successors.is_sorted_by(|a, b| a < b) || !successors.iter().all(is_added) {
                return refuse(
                    block,
                    "its successors must be added blocks in ascending order",
                );
            } else if succession.is_complete && successors.is_empty() {
                return refuse(block, "is replaced completely, but has no successor");
            } else if let Some(omitted) = self.find_omitted_successor(succession, next) {
                let reason = format!(
                    "is replaced completely, so its successors must include {:?}, which takes over \
                     its boundary with a remaining block",
                    next.block_name(omitted)
                );
                return refuse(block, &reason);
            }
        }
        match missing_blocks.first() {
            Some(&block) => refuse(block, "is missing, although the change retires it"),
            None => Ok(()),
        }
    }

    /// Returns a block of `next` that a complete `succession` omits, although a train enters it where
    /// it used to enter the retired block.
    pub(crate) fn find_omitted_successor(
        &self,
        succession: &Succession,
        next: &Self,
    ) -> Option<BlockId> {
        let find_entered_block = |segment| {
            let number = self.segment_entry(segment).number();
            let [first, second] = [0, 1].map(|it| next.entered_block(BoundaryId(2 * number + it)));
            let (kept, added) = (first?.min(second?), first?.max(second?));
            (self.contains_block(kept) && !self.contains_block(added)).then_some(added)
        };
        (self.block_segments(succession.retired))
            .filter_map(find_entered_block)
            .find(|it| succession.is_complete && succession.successors.binary_search(it).is_err())
    }
}
