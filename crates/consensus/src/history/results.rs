//! Compares the replicas' execution results, so that one that is outvoted is noticed at once.

use std::collections::BTreeMap;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// Results are compared within this many heights of the final height.
const WINDOW_HEIGHTS: u64 = 1_024;
pub(crate) const MAX_RESULTS_PER_HEARTBEAT: usize = 64;

#[derive(Debug, Default)]
struct HeightResults {
    results: [Option<u64>; REPLICA_COUNT],
    outvoted: ReplicaMask,
}

#[derive(Debug, Default)]
pub(crate) struct ResultComparison {
    heights: BTreeMap<u64, HeightResults>,
    pub(crate) outvoted_counts: [u64; REPLICA_COUNT],
}

impl ResultComparison {
    /// Records the first `result` of `replica` at `height`, and returns the replicas that it
    /// newly shows to differ from 3 others.
    pub(crate) fn add_result(
        &mut self,
        replica: ReplicaId,
        (height, result): (u64, u64),
        final_height: u64,
    ) -> ReplicaMask {
        while let Some(entry) = self.heights.first_entry()
            && entry.key() + WINDOW_HEIGHTS < final_height
        {
            entry.remove();
        }
        if height.abs_diff(final_height) > WINDOW_HEIGHTS {
            return ReplicaMask::default();
        }
        let HeightResults { results, outvoted } = self.heights.entry(height).or_default();
        results[replica.index()].get_or_insert(result);
        let count_matches = |result: &u64| {
            results
                .iter()
                .filter(|other| **other == Some(*result))
                .count()
        };
        let majority = results.iter().flatten().copied().max_by_key(count_matches);
        let Some(majority) = majority.filter(|result| count_matches(result) >= MATCH_QUORUM) else {
            return ReplicaMask::default();
        };
        let newly_outvoted: ReplicaMask = ReplicaId::all()
            .filter(|id| results[id.index()].is_some_and(|result| result != majority))
            .filter(|id| outvoted.insert(*id))
            .collect();
        (newly_outvoted.iter()).for_each(|id| self.outvoted_counts[id.index()] += 1);
        newly_outvoted
    }
}
