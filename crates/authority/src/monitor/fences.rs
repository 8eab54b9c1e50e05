//! Follows the blocks that an earlier epoch may still permit (rule 28).

use super::SafetyMonitor;
use crate::{Detection, Fence, Layout, Report, SensorState};

impl SafetyMonitor {
    /// Iterates over the fences, in snapshot order.
    pub(super) fn iter_fences(&self) -> impl Iterator<Item = Fence> {
        (self.fence_ends_ms.iter()).map(|(&block, &ends_at_ms)| Fence { block, ends_at_ms })
    }

    pub(super) fn fence_blocks(&mut self, duration_ms: u64) {
        self.fence_duration_ms = duration_ms;
        for block in self.configuration.layout.blocks() {
            if self.get_detection(block, self.batch_time_ms) == Detection::Clear {
                self.blocks[block.index()].state = Some(SensorState::Disturbed);
            }
            if !self.blocks[block.index()].is_retired {
                self.fence_ends_ms.insert(block, None);
            }
        }
    }

    /// An earlier epoch may have the blocks that `next` adds, by a change that the recovery has lost.
    pub(super) fn fence_added_blocks(&mut self, next: &Layout) {
        if self.fence_duration_ms > 0 {
            let added = next.blocks().skip(self.blocks.len());
            (self.fence_ends_ms).extend(added.map(|block| (block, None)));
        }
    }

    /// Updates the fences of `reports`, which are stored, and discards each `Clear` that stays fenced.
    pub(super) fn apply_fences(&mut self, reports: &[Report]) {
        if self.fence_ends_ms.is_empty() {
            return;
        }
        for report in reports {
            let Some(ends_at_ms) = self.fence_ends_ms.get_mut(&report.block) else {
                continue;
            };
            let time_ms = self.batch_time_ms;
            let end_ms = *ends_at_ms.get_or_insert(time_ms.saturating_add(self.fence_duration_ms));
            if end_ms < report.timestamp_ms && report.timestamp_ms <= time_ms {
                self.fence_ends_ms.remove(&report.block);
            } else if report.state == SensorState::Clear {
                self.blocks[report.block.index()].state = Some(SensorState::Disturbed);
            }
        }
    }
}
