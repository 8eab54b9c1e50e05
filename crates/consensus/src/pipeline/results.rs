//! Compares the replicas' execution results, so that one that is outvoted is noticed at once.

use crate::Micros;
use crate::live_votes::LiveVotes;
use std::collections::BTreeMap;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// Results are compared within this many heights of the final height.
const WINDOW_HEIGHTS: u64 = 1_024;
pub(crate) const MAX_RESULTS_PER_HEARTBEAT: usize = 64;

#[derive(Debug, Default)]
struct HeightResults {
    results: LiveVotes<u64>,
    /// The result that had 3 live votes.
    majority: Option<u64>,
    outvoted: ReplicaMask,
}

#[derive(Debug, Default)]
pub(crate) struct ResultComparison {
    heights: BTreeMap<u64, HeightResults>,
    pub(crate) outvoted_counts: [u64; REPLICA_COUNT],
}

impl ResultComparison {
    /// Records the `result` of `replica` at `height`, which counts toward a majority before
    /// `expires_at`, and returns the replicas that it newly shows to differ from 3 others.
    pub(crate) fn add_result(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        expires_at: Micros,
        height: u64,
        result: u64,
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
        let HeightResults {
            results,
            majority,
            outvoted,
        } = self.heights.entry(height).or_default();
        results.record_vote(replica, expires_at, result);
        if results.find_signers(now, |other| *other == result).len() >= MATCH_QUORUM {
            majority.get_or_insert(result);
        }
        let Some(majority) = *majority else {
            return ReplicaMask::default();
        };
        // A result that has expired was still wrong.
        let newly_outvoted: ReplicaMask =
            (results.find_signers(0, |other| *other != majority).iter())
                .filter(|id| outvoted.insert(*id))
                .collect();
        (newly_outvoted.iter()).for_each(|id| self.outvoted_counts[id.index()] += 1);
        newly_outvoted
    }
}
