//! Fences (rule 28). `Plane::Fenced` guards every lookup.

use crate::BitsetAuthority;
use crate::planes::Plane;
use vumara_authority::{BlockId, Fence, Report, SensorState};

impl BitsetAuthority {
    pub(crate) fn store_fence(&mut self, Fence { block, ends_at_ms }: Fence) {
        self.planes.set_bit(Plane::Fenced, block, true);
        (self.planes).set_bit(Plane::FenceEnding, block, ends_at_ms.is_some());
        if let Some(ends_at_ms) = ends_at_ms {
            self.fence_ends_ms.resize(self.owners.len(), 0);
            self.fence_ends_ms[block.index()] = ends_at_ms;
        }
    }

    fn store_endless_fence(&mut self, block: BlockId) {
        let ends_at_ms = None;
        self.store_fence(Fence { block, ends_at_ms });
    }

    /// Requires that `block` has a fence.
    pub(crate) fn get_fence(&self, block: BlockId) -> Fence {
        let has_end = self.planes.get_bit(Plane::FenceEnding, block);
        let ends_at_ms = has_end.then(|| self.fence_ends_ms[block.index()]);
        Fence { block, ends_at_ms }
    }

    pub(crate) fn fence_all_blocks(&mut self, duration_ms: u64) {
        self.fence_duration_ms = duration_ms;
        for block in (0..self.configuration.layout.block_count()).map(BlockId) {
            if self.has_block(block) {
                self.store_endless_fence(block);
            }
            if self.is_clear_at_batch_time(block) {
                self.store_report(block, SensorState::Disturbed, self.time_ms);
            }
        }
    }

    /// Fences the blocks from `first_index` on, if a recovery has stored a duration.
    pub(crate) fn fence_added_blocks(&mut self, first_index: u32) {
        if self.fence_duration_ms > 0 {
            let indexes = first_index..self.configuration.layout.block_count();
            indexes.for_each(|index| self.store_endless_fence(BlockId(index)));
        }
    }

    /// Applies `report` to the fence of its block, and returns whether the fence remains.
    #[cold]
    pub(crate) fn advance_fence(&mut self, report: &Report) -> bool {
        let mut fence = self.get_fence(report.block);
        let ends_at_ms =
            *(fence.ends_at_ms).get_or_insert(self.time_ms.saturating_add(self.fence_duration_ms));
        if ends_at_ms < report.timestamp_ms && report.timestamp_ms <= self.time_ms {
            self.planes.set_bit(Plane::Fenced, report.block, false);
            if self.planes.release_if_empty(Plane::Fenced, report.block) {
                self.fence_ends_ms = Vec::new();
            }
            return false;
        }
        self.store_fence(fence);
        true
    }
}
