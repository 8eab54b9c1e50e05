//! Follows changes and recoveries (rules 27 and 28).

use std::collections::BTreeSet;

use super::{Block, NO_HOLDER, SafetyMonitor, Violation};
use crate::{BlockId, Configuration, Recovery, SensorState, Succession, TrainId};

impl SafetyMonitor {
    /// Checks a change that the implementation has accepted, and applies it to the tables.
    pub fn check_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), Violation> {
        for succession in successions {
            self.retire_block(succession.retired)?;
        }
        let is_live = |block: BlockId| !self.blocks[block.index()].is_retired;
        for (train, record) in (0..).map(TrainId).zip(&mut self.trains) {
            record.permit.retain(|&block| is_live(block));
            self.passages.retain_passages(train, is_live);
        }
        self.extend_closures(successions);
        self.fence_added_blocks(&next.layout);
        self.prune_withholdings();
        self.prune_switches();
        if next.parameters.report_max_age_ms > self.configuration.parameters.report_max_age_ms {
            self.invalidate_expired_reports();
        }
        let silent_block = Block {
            date_ms: 0,
            holder: NO_HOLDER,
            state: None,
            is_retired: false,
            has_release: false,
        };
        self.blocks
            .resize(next.layout.block_count() as usize, silent_block);
        self.release_times_ms.resize(self.blocks.len(), 0);
        self.trains
            .resize_with(next.train_count as usize, Default::default);
        let newly_controlled = (next.layout.blocks())
            .filter(|&it| self.blocks[it.index()].holder != NO_HOLDER && !self.is_controlled(it));
        let newly_controlled = Vec::from_iter(newly_controlled);
        self.configuration = next.clone();
        (newly_controlled.into_iter()).for_each(|block| self.set_switch_lock(block, true));
        Ok(())
    }

    /// Applies a recovery to the tables.
    pub fn apply_recovery(&mut self, recovery: Recovery) {
        self.fence_blocks(recovery.fence_duration_ms);
        self.recover_switches(recovery.may_have_lost_answers);
        if recovery.may_have_lost_answers {
            for train in (0..self.configuration.train_count).map(TrainId) {
                self.withdraw_permit(train);
                self.withdraw_passages(train);
            }
        }
    }

    fn retire_block(&mut self, block: BlockId) -> Result<(), Violation> {
        let is_protected = self.closure_counts.contains_key(&block)
            && self.blocks[block.index()].holder == NO_HOLDER
            && self.passages.get_receiver(block).is_none()
            && self.find_withholding(block).is_none();
        let was_retired = std::mem::replace(&mut self.blocks[block.index()].is_retired, true);
        (was_retired || is_protected)
            .then_some(())
            .ok_or(Violation::UnsafeRetirement { block })
    }

    fn extend_closures(&mut self, successions: &[Succession]) {
        for (id, blocks) in self.closures.clone() {
            let matches: Vec<_> = (blocks.iter())
                .filter(|block| self.blocks[block.index()].is_retired)
                .filter_map(|block| {
                    successions
                        .binary_search_by_key(block, |it| it.retired)
                        .ok()
                })
                .map(|index| &successions[index])
                .collect();
            if matches.is_empty() {
                continue;
            }
            let mut covered = BTreeSet::from_iter(blocks.iter().copied());
            for succession in matches {
                for &successor in &succession.successors {
                    *self.closure_counts.entry(successor).or_default() +=
                        u32::from(covered.insert(successor));
                }
                if succession.is_complete {
                    covered.remove(&succession.retired);
                    self.closure_counts.remove(&succession.retired);
                }
            }
            self.closures.insert(id, covered.into_iter().collect());
        }
    }

    /// Keeps a higher age limit from reviving an expired report, or one from before a pruned release.
    fn invalidate_expired_reports(&mut self) {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        let Some(expired_ms) = self.batch_time_ms.checked_sub(max_age_ms + 1) else {
            return;
        };
        for block in self.configuration.layout.blocks() {
            let entry = self.blocks[block.index()];
            if entry.state == Some(SensorState::Clear)
                && !self.is_fresh(entry.date_ms, self.batch_time_ms)
            {
                self.blocks[block.index()].state = None;
            }
            let released_at_ms = self.find_release_time(block).unwrap_or(0);
            self.store_release(block, expired_ms.max(released_at_ms));
        }
    }
}
