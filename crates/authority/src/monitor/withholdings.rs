//! Follows the blocks on which an earlier process of a train may still rely (rule 23).

use super::SafetyMonitor;
use crate::{BlockId, Report, SegmentId, TrainId, Withholding};

impl SafetyMonitor {
    /// Returns the time until which the earlier process may move.
    fn compute_wait_end_ms(&self, withholding: &Withholding) -> u64 {
        let parameters = &self.configuration.parameters;
        (withholding.since_ms)
            .saturating_add(parameters.removal_wait_ms + parameters.max_batch_step_ms)
    }

    fn is_unexpired(&self, withholding: &Withholding) -> bool {
        let end_ms = self.compute_wait_end_ms(withholding);
        self.is_fresh(end_ms.min(self.batch_time_ms), self.batch_time_ms)
    }

    /// Iterates over the unexpired withholdings, in snapshot order.
    fn iter_withholdings(&self) -> impl Iterator<Item = &Withholding> {
        self.withholdings
            .values()
            .filter(|it| self.is_unexpired(it))
    }

    /// Whether `actual` has the monitor's withholdings. The monitor does not predict commands, so
    /// the rules may also withhold a controlled block that no reply has permitted.
    pub(super) fn matches_withholdings(&self, actual: &[Withholding]) -> bool {
        let is_covered = |expected: &Withholding| {
            (actual.binary_search_by_key(&expected.block, |it| it.block)).is_ok_and(|index| {
                actual[index].train == expected.train && actual[index].since_ms >= expected.since_ms
            })
        };
        self.iter_withholdings().all(is_covered)
            && (actual.iter()).all(|it| {
                self.is_controlled(it.block) || self.find_withholding(it.block) == Some(it)
            })
    }

    pub(super) fn find_withholding(&self, block: BlockId) -> Option<&Withholding> {
        self.withholdings
            .get(&block)
            .filter(|it| self.is_unexpired(it))
    }

    /// Returns the train whose withholding keeps `train` off `segment`.
    pub(super) fn find_withholding_rival(
        &self,
        train: TrainId,
        segment: SegmentId,
    ) -> Option<TrainId> {
        let layout = &self.configuration.layout;
        let withholding = self.find_withholding(layout.segment_block(segment))?;
        let is_same_position =
            [segment, layout.segment_reverse(segment)].contains(&withholding.segment);
        (withholding.train != train || !is_same_position).then_some(withholding.train)
    }

    pub(super) fn prune_withholdings(&mut self) {
        self.withholdings = self.iter_withholdings().map(|&it| (it.block, it)).collect();
    }

    /// Deletes the withholdings of the blocks whose `reports` are dated after the wait.
    pub(super) fn end_withholdings(&mut self, reports: &[Report]) {
        if self.withholdings.is_empty() {
            return;
        }
        for report in reports {
            if let Some(withholding) = self.withholdings.get(&report.block)
                && self.compute_wait_end_ms(withholding) < report.timestamp_ms
                && report.timestamp_ms <= self.batch_time_ms
            {
                self.withholdings.remove(&report.block);
            }
        }
    }
}
