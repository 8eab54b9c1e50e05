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
    /// One bit per block, set if it has a row. Most lookups find none, and avoid a cache miss on `rows`.
    row_bits: Vec<u64>,
}

impl WithholdingTable {
    pub fn from_records(parameters: &Parameters, records: &[Withholding]) -> Self {
        let wait_ms = parameters.removal_wait_ms + parameters.max_batch_step_ms;
        let mut table = Self {
            wait_ms,
            lifetime_ms: wait_ms + parameters.report_max_age_ms,
            rows: PagedArray::default(),
            row_bits: Vec::new(),
        };
        for &withholding in records {
            table.store_withholding(withholding);
        }
        table
    }

    fn get_row(&self, block: BlockId) -> Option<&Withholding> {
        let (word_index, mask) = locate_bit(block);
        if self.row_bits.get(word_index)? & mask == 0 {
            return None;
        }
        self.rows.get(block.0)
    }

    fn is_live(&self, withholding: &Withholding, batch_time_ms: u64) -> bool {
        batch_time_ms.saturating_sub(withholding.since_ms) <= self.lifetime_ms
    }

    pub fn get_withholding(&self, block: BlockId, batch_time_ms: u64) -> Option<&Withholding> {
        self.get_row(block)
            .filter(|row| self.is_live(row, batch_time_ms))
    }

    pub fn store_withholding(&mut self, withholding: Withholding) {
        let (word_index, mask) = locate_bit(withholding.block);
        if word_index >= self.row_bits.len() {
            self.row_bits.resize(word_index + 1, 0);
        }
        self.row_bits[word_index] |= mask;
        self.rows.insert(withholding.block.0, withholding);
    }

    pub fn delete_withholding(&mut self, block: BlockId) {
        if self.rows.remove(block.0).is_some() {
            let (word_index, mask) = locate_bit(block);
            self.row_bits[word_index] &= !mask;
        }
    }

    /// Deletes the withholding of the block of `report`, if the report is dated after the wait.
    pub fn apply_report(&mut self, report: &Report, batch_time_ms: u64) {
        if let Some(withholding) = self.get_row(report.block)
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

/// Returns the word index and the mask of `block` in `row_bits`.
fn locate_bit(block: BlockId) -> (usize, u64) {
    (block.index() / 64, 1 << (block.0 % 64))
}
