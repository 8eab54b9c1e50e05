//! The fences of rule 28.

use vumara_authority::{BlockId, BlockRecord, Fence, Layout, Report};

use super::Model;

impl Model {
    pub fn is_fenced(&self, block: BlockId) -> bool {
        self.state.fences.iter().any(|it| it.block == block)
    }

    fn restart_fence(&mut self, block: BlockId) {
        let fence = Fence {
            block,
            ends_at_ms: None,
        };
        match (self.state.fences).binary_search_by_key(&block, |it| it.block) {
            Ok(index) => self.state.fences[index] = fence,
            Err(index) => self.state.fences.insert(index, fence),
        }
    }

    pub(super) fn fence_blocks(&mut self, duration_ms: u64) {
        self.state.fence_duration_ms = duration_ms;
        for block in self.configuration.layout.blocks() {
            if let record @ BlockRecord::Clear { .. } = &mut self.state.blocks[block.index()] {
                *record = BlockRecord::Disturbed;
            }
            if self.block_exists(block) {
                self.restart_fence(block);
            }
        }
    }

    pub(super) fn fence_added_blocks(&mut self, next: &Layout) {
        for block in next.blocks() {
            if self.state.fence_duration_ms > 0 && !self.configuration.layout.contains_block(block)
            {
                self.restart_fence(block);
            }
        }
    }

    pub(super) fn update_fence(&mut self, report: &Report) {
        let (time_ms, duration_ms) = (self.state.batch_time_ms, self.state.fence_duration_ms);
        self.state.fences.retain_mut(|fence| {
            fence.block != report.block || {
                let end_ms = *(fence.ends_at_ms).get_or_insert(time_ms.saturating_add(duration_ms));
                !(end_ms < report.timestamp_ms && report.timestamp_ms <= time_ms)
            }
        });
    }
}
