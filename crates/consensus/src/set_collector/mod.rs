//! The leader's choice of input sets: which to merge, and whether to wait for more.

#[cfg(test)]
mod tests;

use crate::input_voting::{DecodedSet, MergedSets, VotingError};
use crate::merge::intersect_sorted;
use crate::message::InputSet;
use crate::parallel::map_in_parallel;
use crate::{Limits, MILLISECOND, Micros};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, Cluster, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId, ReplicaMask,
};

/// In most views, a wait for votes lasts at most a view's duration divided by this.
const SHORT_WAIT_DIVISOR: Micros = 8;
/// The views between two full waits last at least this many times as long as one such wait.
const FULL_WAIT_SPACING: Micros = 4;
/// A set is oversized above twice the third largest size plus this many bytes.
const SIZE_TOLERANCE_BYTES: usize = 4 << 10;
/// From this size on, merging the sets is a large part of a view.
const LARGE_SET_INPUT_COUNT: u32 = 4_096;
/// With large sets, at most one in this many views has a full wait. It is a power of two.
const LARGE_SET_WAIT_PERIOD: u64 = 4;

#[derive(Debug)]
struct ReceivedSet {
    encoded: Arc<InputSet>,
    /// Present once the set is decoded and its signature verified.
    verified: Option<DecodedSet>,
}

#[derive(Debug, Default)]
struct Wait {
    view: u64,
    /// When the fifth set was present.
    started_at: Micros,
    /// `None` unless the leader is waiting.
    deadline: Option<Micros>,
    /// The sets that were present at the last attempt.
    present: ReplicaMask,
    /// Whether the sets left an input short of votes again.
    is_for_votes: bool,
}

/// What the leader knows of its peers.
pub(crate) struct WaitPolicy {
    pub(crate) voting_peers: ReplicaMask,
    pub(crate) max_wait: Micros,
    pub(crate) view_duration: Micros,
}

impl WaitPolicy {
    /// Returns whether the leader of `view` waits longest for the votes of an input, and looks for
    /// them in oversized sets too.
    ///
    /// Faulty replicas can both demand a wait and prolong it, so nothing that they send affects
    /// which views get the full one. A power of two is coprime with the number of leaders, and
    /// replicas that compute different periods still share the views of the longer period.
    fn has_full_wait(&self, view: u64, are_sets_large: bool) -> bool {
        let period =
            (FULL_WAIT_SPACING * self.max_wait).div_ceil(self.view_duration.max(MILLISECOND));
        let min_period = if are_sets_large {
            LARGE_SET_WAIT_PERIOD
        } else {
            1
        };
        view.is_multiple_of(period.next_power_of_two().max(min_period))
    }
}

#[derive(Debug, Default)]
pub(crate) struct SetCollector {
    /// The newest set of each replica, for a view that this replica leads.
    sets: [Option<ReceivedSet>; REPLICA_COUNT],
    wait: Wait,
    previous_rejected_slots: Vec<u64>,
}

/// Returns those of the ascending `slots` whose newest input in `merged` has fewer than 3 votes.
fn find_starved_slots(merged: &MergedSets, slots: &[u64]) -> Vec<u64> {
    intersect_sorted(merged.find_rejected_slots(), slots, |slot| *slot).collect()
}

impl SetCollector {
    /// Stores a set that came from its signer. A set of the same view replaces the earlier one,
    /// because a stalled replica resends a fresh one.
    pub(crate) fn add_set(&mut self, encoded: Arc<InputSet>, own: Option<DecodedSet>) {
        let index = encoded.header.signer.index();
        self.sets[index] = Some(ReceivedSet {
            encoded,
            verified: own,
        });
    }

    /// Records the slots that the last proposal, by any leader, left short of votes.
    pub(crate) fn record_rejected_slots(&mut self, slots: Vec<u64>) {
        self.previous_rejected_slots = slots;
    }

    /// The time at which a wait for late sets in `view` ends.
    pub(crate) fn get_deadline(&self, view: u64) -> Option<Micros> {
        self.wait.deadline.filter(|_| self.wait.view == view)
    }

    /// Returns the sets to propose in `view`, or `None` to wait. Invalid sets are dropped and
    /// added to `violations`.
    pub(crate) fn choose_sets(
        &mut self,
        now: Micros,
        view: u64,
        (cluster, limits): (&Cluster, &Limits),
        policy: &WaitPolicy,
        violations: &mut Vec<(ReplicaId, VotingError)>,
    ) -> Option<MergedSets> {
        loop {
            let violation_count = violations.len();
            let merged = self.try_choose_sets(now, view, (cluster, limits), policy, violations);
            if violations.len() == violation_count {
                return merged;
            }
        }
    }

    fn try_choose_sets(
        &mut self,
        now: Micros,
        view: u64,
        context: (&Cluster, &Limits),
        policy: &WaitPolicy,
        violations: &mut Vec<(ReplicaId, VotingError)>,
    ) -> Option<MergedSets> {
        let present: ReplicaMask = ReplicaId::all()
            .filter(|id| {
                (self.sets[id.index()].as_ref()).is_some_and(|set| set.encoded.view == view)
            })
            .collect();
        let previous_deadline = self.wait.deadline.take().filter(|_| self.wait.view == view);
        if present.len() < AGREEMENT_QUORUM {
            return None;
        }
        if self.wait.view != view {
            self.wait = Wait {
                view,
                started_at: now,
                ..Wait::default()
            };
        }
        let is_set_awaited = (policy.voting_peers.iter()).any(|id| !present.contains(id));
        let get_open_deadline =
            |deadline: Micros| (is_set_awaited && now < deadline).then_some(deadline);
        let started_at = self.wait.started_at;
        let is_unchanged = std::mem::replace(&mut self.wait.present, present) == present;

        // Padded sets would fill the leader's link, so oversized sets are used only where needed.
        let regular = self.find_regular_sets(present);
        let large = self.find_large_sets(regular);
        self.wait.deadline = if regular.len() < AGREEMENT_QUORUM {
            get_open_deadline(started_at + policy.max_wait)
        } else {
            previous_deadline
                .filter(|_| is_unchanged || large.is_some())
                .and_then(get_open_deadline)
        };
        if self.wait.deadline.is_some() {
            return None;
        }
        let chosen = match large {
            Some(_) if self.wait.is_for_votes => regular,
            Some(large) => large,
            None if regular.len() >= AGREEMENT_QUORUM => regular,
            None => present,
        };
        let merged = self.merge_sets(chosen, context, violations)?;
        let has_full_wait = policy.has_full_wait(view, large.is_some());
        // Large sets get no short wait, because a late set would have to be merged again.
        if large.is_some() && !has_full_wait {
            return Some(merged);
        }
        let starved = find_starved_slots(&merged, &self.previous_rejected_slots);
        if starved.is_empty() {
            return Some(merged);
        }
        // Decoding 2 padded sets takes as long as a whole view, so it needs a full wait too.
        let (wait_duration, candidates) = if has_full_wait {
            (policy.max_wait, present)
        } else {
            (
                policy
                    .max_wait
                    .min(policy.view_duration / SHORT_WAIT_DIVISOR),
                regular,
            )
        };
        self.wait.is_for_votes = true;
        self.wait.deadline = get_open_deadline(started_at + wait_duration);
        if self.wait.deadline.is_some() {
            return None;
        }
        if candidates.len() > chosen.len() {
            let extended = self.merge_sets(candidates, context, violations)?;
            if find_starved_slots(&extended, &starved).len() < starved.len() {
                return Some(extended);
            }
        }
        Some(merged)
    }

    /// Returns the 5 largest sets of `signers`, if they are large. Every voter hashes each set of a
    /// proposal, so only those are proposed.
    fn find_large_sets(&self, signers: ReplicaMask) -> Option<ReplicaMask> {
        let count_inputs = |id: &ReplicaId| {
            (self.sets[id.index()].as_ref()).map_or(0, |set| set.encoded.inputs.input_count)
        };
        let mut by_size: Vec<_> = signers.iter().collect();
        by_size.sort_by_key(|id| std::cmp::Reverse(count_inputs(id)));
        let largest = by_size.first_chunk::<AGREEMENT_QUORUM>()?;
        (largest
            .iter()
            .all(|id| count_inputs(id) >= LARGE_SET_INPUT_COUNT))
        .then(|| largest.iter().copied().collect())
    }

    /// The third largest size is at most that of a correct set, so at most 2 sets are oversized.
    fn find_regular_sets(&self, present: ReplicaMask) -> ReplicaMask {
        let get_size = |id: ReplicaId| {
            (self.sets[id.index()].as_ref()).map_or(0, |set| set.encoded.inputs.bytes.len())
        };
        let mut sizes: Vec<_> = present.iter().map(get_size).collect();
        sizes.sort_unstable();
        let limit = 2 * sizes[sizes.len() - 1 - MAX_FAULTY_COUNT] + SIZE_TOLERANCE_BYTES;
        present.iter().filter(|id| get_size(*id) <= limit).collect()
    }

    /// Returns `None` after dropping an invalid set.
    fn merge_sets(
        &mut self,
        signers: ReplicaMask,
        (cluster, limits): (&Cluster, &Limits),
        violations: &mut Vec<(ReplicaId, VotingError)>,
    ) -> Option<MergedSets> {
        let violation_count = violations.len();
        let encoded: Vec<&InputSet> = (signers.iter())
            .filter_map(|signer| self.sets[signer.index()].as_ref())
            .filter_map(|set| set.verified.is_none().then_some(&*set.encoded))
            .collect();
        let input_count = encoded
            .first()
            .map_or(0, |set| set.inputs.input_count as usize);
        let results = map_in_parallel(&encoded, input_count, |set| {
            DecodedSet::decode(cluster, limits, set).map_err(|error| (set.header.signer, error))
        });
        let decoded: Vec<_> = (results.into_iter())
            .filter_map(|result| result.map_err(|violation| violations.push(violation)).ok())
            .collect();
        let items: Vec<_> = decoded.iter().map(DecodedSet::signed_message).collect();
        let are_all_valid = items.is_empty() || cluster.verifier.verify_signatures(&items);
        for set in decoded {
            let signer = set.header.signer;
            if are_all_valid || cluster.verifier.verify_signatures(&[set.signed_message()]) {
                self.sets[signer.index()].as_mut()?.verified = Some(set);
            } else {
                violations.push((signer, VotingError::InvalidSignature));
            }
        }
        for (signer, _) in &violations[violation_count..] {
            self.sets[signer.index()] = None;
        }
        let sets = (signers.iter()).map(|id| self.sets[id.index()].as_ref()?.verified.as_ref());
        Some(MergedSets::merge(&sets.collect::<Option<Vec<_>>>()?))
    }
}
