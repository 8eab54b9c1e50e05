//! Retired blocks and their successors (rule 27).

use std::collections::BTreeSet;
use std::sync::Arc;

use vumara_authority::{BlockId, Succession};

use crate::paged::PagedArray;

#[derive(Clone, Default)]
pub(crate) struct SuccessionTable {
    /// Indexed by the retired block.
    rows: PagedArray<Arc<Succession>>,
}

/// A block list after its retired blocks are replaced. Both lists ascend.
pub(crate) struct Resolution {
    pub existing_blocks: Vec<BlockId>,
    /// The listed blocks from which an incomplete succession is reachable.
    pub removed_blocks: Vec<BlockId>,
}

impl SuccessionTable {
    pub fn from_records(successions: &[Succession]) -> Self {
        let mut table = Self::default();
        for succession in successions {
            table.merge_succession(succession);
        }
        table
    }

    pub fn is_retired(&self, block: BlockId) -> bool {
        self.rows.get(block.0).is_some()
    }

    /// Stores `succession`, together with the successors that its block already has.
    pub fn merge_succession(&mut self, succession: &Succession) {
        let mut merged = succession.clone();
        if let Some(stored) = self.rows.get(succession.retired.0) {
            merged.successors = [&stored.successors[..], &succession.successors].concat();
        }
        self.rows.insert(succession.retired.0, Arc::new(merged));
    }

    /// Follows the successions of `blocks`, which ascend.
    pub fn resolve_blocks(&self, blocks: &[BlockId]) -> Resolution {
        // A successor is greater than its predecessor, so ascending order is a topological order.
        let mut pending_blocks = BTreeSet::from_iter(blocks.iter().copied());
        let mut existing_blocks = Vec::new();
        let mut visited = Vec::new();
        while let Some(block) = pending_blocks.pop_first() {
            if let Some(succession) = self.rows.get(block.0) {
                pending_blocks.extend(&succession.successors);
                visited.push(succession);
            } else {
                existing_blocks.push(block);
            }
        }
        let mut incomplete_blocks = BTreeSet::new();
        for succession in visited.into_iter().rev() {
            let mut successors = succession.successors.iter();
            if !succession.is_complete || successors.any(|block| incomplete_blocks.contains(block))
            {
                incomplete_blocks.insert(succession.retired);
            }
        }
        let mut removed_blocks = blocks.to_vec();
        removed_blocks.retain(|block| incomplete_blocks.contains(block));
        Resolution {
            existing_blocks,
            removed_blocks,
        }
    }

    /// Returns all successions, by ascending retired block.
    pub fn export_records(&self) -> Vec<Succession> {
        self.rows.iter().map(|row| Succession::clone(row)).collect()
    }
}
