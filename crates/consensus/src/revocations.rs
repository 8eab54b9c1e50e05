//! Orders the revocations of observers, which each owner takes from its own settings.

use crate::message::InputSet;
use std::sync::Arc;
use vumara_protocol::MATCH_QUORUM;

/// The most observers that one set revokes.
pub(crate) const MAX_STATED_REVOCATION_COUNT: usize = 16;

/// Returns those of the ascending `pending` that the set of `tick` states. The first one rotates, so
/// that observers which no other owner revokes cannot displace the rest for good.
pub(crate) fn select_revocations(pending: &[u16], tick: u64) -> Vec<u16> {
    let first_observer = (tick as u16).wrapping_mul(MAX_STATED_REVOCATION_COUNT as u16);
    let (lower, higher) = pending.split_at(pending.partition_point(|&it| it < first_observer));
    let observers = higher.iter().chain(lower).copied();
    observers.take(MAX_STATED_REVOCATION_COUNT).collect()
}

/// Returns the observers that 3 of `sets` revoke, ascending. One of those owners is correct.
pub(crate) fn collect_revocations(sets: &[&Arc<InputSet>]) -> Vec<u16> {
    let lists = (sets.iter()).filter_map(|set| Some(&set.get_statement()?.revoked_observers));
    let mut observers = Vec::from_iter(lists.clone().flatten().copied());
    observers.sort_unstable();
    observers.dedup();
    observers.retain(|it| lists.clone().filter(|list| list.contains(it)).count() >= MATCH_QUORUM);
    observers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_state_a_common_observer_in_one_tick_whatever_else_they_revoke() {
        let lists = [0..900, 1_000..40_000, 50_000..50_020].map(|others| {
            let observers = std::collections::BTreeSet::from_iter(others.chain([45_001]));
            Vec::from_iter(observers)
        });
        let is_stated_by_all = |tick| {
            (lists.iter()).all(|pending| select_revocations(pending, tick).contains(&45_001))
        };
        assert!((0..4_096).any(is_stated_by_all));
        assert!((0..4_096).all(|tick| select_revocations(&lists[1], tick).len() == 16));
    }
}
