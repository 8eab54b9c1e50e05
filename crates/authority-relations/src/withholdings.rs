//! The relation `withholdings(block, train, segment, since_ms)` of rule 23.

use std::{collections::BTreeSet, sync::Arc};

use vumara_authority::{BlockId, Parameters, Report, Withholding};

use crate::relation::UniqueRelation;

/// Withholdings, with at most one tuple per block.
#[derive(Clone, Default)]
pub struct Withholdings {
    by_block: UniqueRelation<BlockId, Withholding>,
    by_time: Arc<BTreeSet<(u64, BlockId)>>,
}

/// Returns `E` for a withholding that began at `since_ms`.
fn compute_end_ms(since_ms: u64, parameters: &Parameters) -> u64 {
    (since_ms.saturating_add(parameters.removal_wait_ms))
        .saturating_add(parameters.max_batch_step_ms)
}

impl Withholdings {
    pub fn get(&self, block: BlockId) -> Option<&Withholding> {
        self.by_block.get(block)
    }

    pub fn upsert(&mut self, tuple: Withholding) {
        self.delete(tuple.block);
        self.by_block.upsert(tuple.block, tuple);
        Arc::make_mut(&mut self.by_time).insert((tuple.since_ms, tuple.block));
    }

    pub fn delete(&mut self, block: BlockId) {
        if let Some(tuple) = self.by_block.delete(block) {
            Arc::make_mut(&mut self.by_time).remove(&(tuple.since_ms, block));
        }
    }

    /// Deletes the tuples that join with one of `reports` for which `E < ts <= time_ms`.
    pub fn delete_reported(&mut self, reports: &[Report], time_ms: u64, parameters: &Parameters) {
        let oldest = self.by_time.first();
        if oldest.is_none_or(|&(since_ms, _)| compute_end_ms(since_ms, parameters) >= time_ms) {
            return;
        }
        for report in reports {
            if let Some(tuple) = self.get(report.block)
                && compute_end_ms(tuple.since_ms, parameters) < report.timestamp_ms
                && report.timestamp_ms <= time_ms
            {
                self.delete(report.block);
            }
        }
    }

    /// Deletes the tuples for which `time_ms > E + report_max_age_ms`.
    pub fn delete_expired(&mut self, time_ms: u64, parameters: &Parameters) {
        let min_end_ms = time_ms.saturating_sub(parameters.report_max_age_ms);
        while let Some(&(since_ms, block)) = self.by_time.first()
            && compute_end_ms(since_ms, parameters) < min_end_ms
        {
            self.delete(block);
        }
    }
}
