//! Summarizes the sets of one period, so that all replicas choose the same checkpoints.

use super::select_ranked;
use crate::message::{InputSet, SetVersion};
use crate::set_sizes::compute_max_accepted_bytes;
use std::sync::Arc;
use vumara_protocol::{AGREEMENT_QUORUM, MATCH_QUORUM, PeriodSummary, REPLICA_COUNT};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SetStatistics {
    checkpoint_interval_ms: u16,
    included_byte_count: u64,
    excluded_set_count: u64,
    /// The most bytes of inputs in a tick's third largest set, if its excluded sets were the largest.
    reference_byte_count: u64,
}

impl SetStatistics {
    /// Adds a tick whose included sets are `sets`.
    pub(super) fn record_tick(&mut self, sets: &[&Arc<InputSet>]) {
        if sets.len() >= AGREEMENT_QUORUM {
            let get_interval_ms = |set: &InputSet| match &set.version {
                SetVersion::V5(statement) | SetVersion::V6(statement) => {
                    statement.checkpoint_interval_ms.into()
                }
                _ => 0,
            };
            self.checkpoint_interval_ms =
                select_ranked(sets, sets.len() / 2, get_interval_ms) as u16;
        }
        let byte_counts = sets
            .iter()
            .map(|set| borsh::object_length(set).unwrap_or(0));
        self.included_byte_count += byte_counts.sum::<usize>() as u64;
        let excluded_count = REPLICA_COUNT - sets.len();
        self.excluded_set_count += excluded_count as u64;
        let rank = (MATCH_QUORUM - 1).saturating_sub(excluded_count);
        let byte_count = select_ranked(sets, rank, |set| set.inputs.bytes.len() as u64);
        self.reference_byte_count = self.reference_byte_count.max(byte_count);
    }

    /// Faulty owners can show the notarization of an excluded set to some replicas, which then log
    /// that set. Its size is not agreed, so it counts as the largest one that replicas echo.
    pub(super) fn to_summary(self) -> PeriodSummary {
        let max_set_bytes = compute_max_accepted_bytes(self.reference_byte_count);
        let byte_count = self.included_byte_count + self.excluded_set_count * max_set_bytes;
        PeriodSummary {
            checkpoint_interval_ms: self.checkpoint_interval_ms,
            set_size_kib: byte_count.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX),
        }
    }
}
