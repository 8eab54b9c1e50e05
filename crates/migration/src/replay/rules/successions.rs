//! The succession of each retired block (rule 27).

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::replay::authority::{BlockId, Configuration, Succession};

use crate::paged_vec::PagedVec;

#[derive(Clone)]
pub struct SuccessionStore {
    records: PagedVec<Option<Arc<Succession>>, 512>,
}

/// What a stop order that may name retired blocks covers. Both lists ascend.
pub struct Resolution {
    pub existing_blocks: Vec<BlockId>,
    pub removed_blocks: Vec<BlockId>,
}

impl SuccessionStore {
    pub fn import(configuration: &Configuration, successions: &[Succession]) -> Self {
        let mut store = Self {
            records: PagedVec::new(0),
        };
        store.merge_successions(configuration, successions);
        store
    }

    pub fn export(&self) -> Vec<Succession> {
        self.records
            .iter()
            .flatten()
            .map(|record| Succession::clone(record))
            .collect()
    }

    pub fn merge_successions(&mut self, next: &Configuration, successions: &[Succession]) {
        self.records.grow_to(next.layout.block_count() as usize);
        for succession in successions {
            let record = &mut self.records[succession.retired.index()];
            let mut merged = succession.clone();
            if let Some(stored) = record {
                merged.successors.extend(&stored.successors);
                merged.successors.sort_unstable();
            }
            *record = Some(Arc::new(merged));
        }
    }

    /// `block` must be in the layout.
    pub fn is_retired(&self, block: BlockId) -> bool {
        self.records[block.index()].is_some()
    }

    /// Follows the successions of `named_blocks`, which must ascend and be in the layout.
    pub fn resolve_blocks(&self, named_blocks: &[BlockId]) -> Resolution {
        // Successors exceed their retired block, so ascending order is topological.
        let mut pending_blocks: BTreeSet<_> = named_blocks.iter().copied().collect();
        let mut existing_blocks = Vec::new();
        let mut visited_records = Vec::new();
        while let Some(block) = pending_blocks.pop_first() {
            if let Some(record) = &self.records[block.index()] {
                pending_blocks.extend(&record.successors);
                visited_records.push(record);
            } else {
                existing_blocks.push(block);
            }
        }
        let mut incomplete_blocks = BTreeSet::new();
        for record in visited_records.into_iter().rev() {
            if !record.is_complete
                || record
                    .successors
                    .iter()
                    .any(|block| incomplete_blocks.contains(block))
            {
                incomplete_blocks.insert(record.retired);
            }
        }
        let mut removed_blocks = named_blocks.to_vec();
        removed_blocks.retain(|block| incomplete_blocks.contains(block));
        Resolution {
            existing_blocks,
            removed_blocks,
        }
    }
}
