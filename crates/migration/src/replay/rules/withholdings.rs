//! The withholding of each block (rule 23). Expired records stay stored, and readers filter them.

use crate::replay::authority::{BlockId, Configuration, Report, Withholding};

use crate::paged_vec::PagedVec;

#[derive(Clone)]
pub struct WithholdingStore {
    /// Per block. An element is valid only while its bit in `presence_bits` is set.
    records: PagedVec<Option<Withholding>, 256>,
    /// One bit per block, set if it has a record. Most reports read only this.
    presence_bits: Vec<u64>,
    /// `E - since_ms` in the rule.
    wait_ms: u64,
    /// The greatest age of an unexpired record.
    lifetime_ms: u64,
}

impl WithholdingStore {
    pub fn import(configuration: &Configuration, records: &[Withholding]) -> Self {
        let block_count = configuration.layout.block_count() as usize;
        let parameters = &configuration.parameters;
        let wait_ms = parameters.removal_wait_ms + parameters.max_batch_step_ms;
        let mut store = Self {
            records: PagedVec::new(block_count),
            presence_bits: vec![0; block_count.div_ceil(64)],
            wait_ms,
            lifetime_ms: wait_ms + parameters.report_max_age_ms,
        };
        for &record in records {
            store.insert_record(record);
        }
        store
    }

    pub fn export(&self, time_ms: u64) -> Vec<Withholding> {
        (0..)
            .zip(&self.presence_bits)
            .filter(|&(_, &word)| word != 0)
            .flat_map(|(word_index, _)| word_index * 64..=word_index * 64 + 63)
            .filter_map(|block| self.find_record(BlockId(block), time_ms))
            .collect()
    }

    /// Returns the withholding of `block`, unless it is expired at `time_ms`.
    pub fn find_record(&self, block: BlockId, time_ms: u64) -> Option<Withholding> {
        if self.presence_bits[block.index() / 64] & (1 << (block.0 % 64)) == 0 {
            return None;
        }
        self.records[block.index()]
            .filter(|record| time_ms.saturating_sub(record.since_ms) <= self.lifetime_ms)
    }

    pub fn insert_record(&mut self, record: Withholding) {
        self.presence_bits[record.block.index() / 64] |= 1 << (record.block.0 % 64);
        self.records[record.block.index()] = Some(record);
    }

    pub fn delete_record(&mut self, block: BlockId) {
        self.presence_bits[block.index() / 64] &= !(1 << (block.0 % 64));
    }

    /// Deletes the withholding of the reported block if `E < ts <= T`.
    pub fn apply_report(&mut self, report: &Report, time_ms: u64) {
        if let Some(record) = self.find_record(report.block, time_ms)
            && record.since_ms.saturating_add(self.wait_ms) < report.timestamp_ms
            && report.timestamp_ms <= time_ms
        {
            self.delete_record(report.block);
        }
    }
}
