//! The fence of each block (rule 28).

use crate::replay::authority::{BlockId, Configuration, Fence, Report, Snapshot};

use crate::paged_vec::PagedVec;

#[derive(Clone)]
pub struct FenceStore {
    /// Per block. An element is valid only while its bit in `presence_bits` is set.
    ends_at_ms: PagedVec<Option<u64>, 256>,
    /// One bit per block, set if it has a fence.
    presence_bits: Vec<u64>,
    fence_count: usize,
    /// `fence_duration_ms` in the rule.
    pub duration_ms: u64,
}

impl FenceStore {
    pub fn import(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let block_count = configuration.layout.block_count() as usize;
        let mut store = Self {
            ends_at_ms: PagedVec::new(block_count),
            presence_bits: vec![0; block_count.div_ceil(64)],
            fence_count: 0,
            duration_ms: snapshot.fence_duration_ms,
        };
        for fence in &snapshot.fences {
            store.insert_fence(fence.block, fence.ends_at_ms);
        }
        store
    }

    pub fn export(&self) -> Vec<Fence> {
        (0..self.ends_at_ms.len() as u32)
            .map(BlockId)
            .filter(|&block| self.has_fence(block))
            .take(self.fence_count)
            .map(|block| Fence {
                block,
                ends_at_ms: self.ends_at_ms[block.index()],
            })
            .collect()
    }

    /// Adds the blocks of `next`, which are fenced after a recovery.
    pub fn reconfigure(&mut self, next: &Configuration) {
        let (previous_count, block_count) =
            (self.ends_at_ms.len(), next.layout.block_count() as usize);
        self.ends_at_ms.grow_to(block_count);
        self.presence_bits.resize(block_count.div_ceil(64), 0);
        if self.duration_ms != 0 {
            for index in previous_count..block_count {
                self.insert_fence(BlockId(index as u32), None);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fence_count == 0
    }

    fn has_fence(&self, block: BlockId) -> bool {
        self.presence_bits[block.index() / 64] & (1 << (block.0 % 64)) != 0
    }

    /// Replaces any earlier fence of `block`.
    pub fn insert_fence(&mut self, block: BlockId, ends_at_ms: Option<u64>) {
        self.fence_count += usize::from(!self.has_fence(block));
        self.presence_bits[block.index() / 64] |= 1 << (block.0 % 64);
        self.ends_at_ms[block.index()] = ends_at_ms;
    }

    /// Dates or deletes the fence of the reported block. Returns whether the block still has one.
    pub fn apply_report(&mut self, report: &Report, time_ms: u64) -> bool {
        let block = report.block;
        if !self.has_fence(block) {
            return false;
        }
        match self.ends_at_ms[block.index()] {
            None => self.insert_fence(block, Some(time_ms.saturating_add(self.duration_ms))),
            Some(end_ms) if end_ms < report.timestamp_ms && report.timestamp_ms <= time_ms => {
                self.presence_bits[block.index() / 64] &= !(1 << (block.0 % 64));
                self.fence_count -= 1;
                return false;
            }
            Some(_) => {}
        }
        true
    }
}
