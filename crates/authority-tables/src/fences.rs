//! The blocks that an earlier epoch may still permit (rule 28).

use vumara_authority::{BlockId, Fence, Report, Snapshot};

use crate::paged::PagedArray;

#[derive(Clone)]
pub(crate) struct FenceTable {
    pub duration_ms: u64,
    /// Indexed by block. It has no page while it is empty, so a report then reads no row.
    rows: PagedArray<Fence>,
    row_count: usize,
}

impl FenceTable {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let mut rows = PagedArray::default();
        for &fence in &snapshot.fences {
            rows.insert(fence.block.0, fence);
        }
        Self {
            duration_ms: snapshot.fence_duration_ms,
            rows,
            row_count: snapshot.fences.len(),
        }
    }

    /// Gives `block` a fence without an end, in place of any earlier one.
    pub fn store_fence(&mut self, block: BlockId) {
        let ends_at_ms = None;
        let previous = (self.rows.get_slot(block.0)).replace(Fence { block, ends_at_ms });
        self.row_count += usize::from(previous.is_none());
    }

    /// Starts or ends the fence of the block of `report`. Returns whether the block then has one.
    #[inline]
    pub fn apply_report(&mut self, report: &Report, batch_time_ms: u64) -> bool {
        let Some(&Fence { block, ends_at_ms }) = self.rows.get(report.block.0) else {
            return false;
        };
        let Some(ends_at_ms) = ends_at_ms else {
            let ends_at_ms = Some(batch_time_ms.saturating_add(self.duration_ms));
            self.rows.insert(block.0, Fence { block, ends_at_ms });
            return true;
        };
        if report.timestamp_ms <= ends_at_ms || report.timestamp_ms > batch_time_ms {
            return true;
        }
        self.rows.remove(block.0);
        self.row_count -= 1;
        if self.row_count == 0 {
            self.rows = PagedArray::default();
        }
        false
    }

    /// Returns all fences, by ascending block.
    pub fn export_records(&self) -> Vec<Fence> {
        self.rows.iter().copied().collect()
    }
}
