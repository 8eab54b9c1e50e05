//! The blocks that trains held when they opened a session (rule 23).

use vumara_authority::{BlockId, Parameters, Report, Withholding};

use crate::paged::PagedArray;

/// An expired withholding stays stored until its block's next report, and is skipped on reading.
#[derive(Clone)]
pub(crate) struct WithholdingTable {
    /// A report deletes a withholding if it is dated more than this after `since_ms`.
    wait_ms: u64,
    /// The greatest age of a withholding.
    lifetime_ms: u64,
    /// Indexed by block.
    rows: PagedArray<Withholding>,
}

impl WithholdingTable {
    pub fn from_records(parameters: &Parameters, records: &[Withholding]) -> Self {
        let wait_ms = parameters.removal_wait_ms + parameters.max_batch_step_ms;
        let mut table = Self {
            wait_ms,
            lifetime_ms: wait_ms + parameters.report_max_age_ms,
            rows: PagedArray::default(),
        };
        for &withholding in records {
            table.store_withholding(withholding);
        }
        table
    }

    fn is_live(&self, withholding: &Withholding, batch_time_ms: u64) -> bool {
        batch_time_ms.saturating_sub(withholding.since_ms) <= self.lifetime_ms
    }

    pub fn get_withholding(&self, block: BlockId, batch_time_ms: u64) -> Option<&Withholding> {
        self.rows
            .get(block.0)
            .filter(|row| self.is_live(row, batch_time_ms))
    }

    pub fn store_withholding(&mut self, withholding: Withholding) {
        self.rows.insert(withholding.block.0, withholding);
    }

    pub fn delete_withholding(&mut self, block: BlockId) {
        self.rows.remove(block.0);
    }

    /// Deletes the withholding of the block of `report`, if the report is dated after the wait.
    pub fn apply_report(&mut self, report: &Report, batch_time_ms: u64) {
        if let Some(withholding) = self.rows.get(report.block.0)
            && report.timestamp_ms <= batch_time_ms
            && report.timestamp_ms.saturating_sub(withholding.since_ms) > self.wait_ms
        {
            self.delete_withholding(report.block);
        }
    }

    /// Returns the unexpired withholdings, by ascending block.
    pub fn export_records(&self, batch_time_ms: u64) -> Vec<Withholding> {
        let rows = self.rows.iter().copied();
        rows.filter(|row| self.is_live(row, batch_time_ms))
            .collect()
    }
}
