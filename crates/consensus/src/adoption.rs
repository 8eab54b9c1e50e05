//! Finds the inputs that this replica has not received, but 3 other owners have listed.
//!
//! The fast phase can exclude 2 correct owners, so an input that only 3 have needs further listings.
//! The ledger finds such inputs when it applies their tick. While ticks are slow, that would double their
//! wait, so sets are then also counted here as they arrive. Unchanged reports are left to the ledger.

use crate::MAX_SET_INPUTS;
use crate::message::InputSet;
use std::collections::HashMap;
use vumara_protocol::{Input, InputList, MATCH_QUORUM, ReplicaId, ReplicaMask};

/// Listings are dropped in steps of this many ticks.
const EXPIRY_STEP_TICKS: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct Adoption {
    /// By input, the tick of its first counted listing, and its owners.
    listings: HashMap<Input, (u64, ReplicaMask)>,
    /// No listing is from an earlier tick.
    first_tick: u64,
}

impl Adoption {
    /// Drops most listings before `tick`, and returns the lowest tick that can have any.
    pub(crate) fn expire_before(&mut self, tick: u64) -> u64 {
        if tick >= self.first_tick + EXPIRY_STEP_TICKS {
            self.first_tick = tick;
            self.listings
                .retain(|_, (listed_tick, _)| *listed_tick >= tick);
        }
        self.first_tick
    }

    /// Counts `set`, which came from its owner, and appends the inputs that `own` should list to
    /// `adopted`. Of their 3 owners, a correct one has authenticated them.
    pub(crate) fn count_set(&mut self, own: ReplicaId, set: &InputSet, adopted: &mut InputList) {
        let inputs = set.inputs.unpack(MAX_SET_INPUTS).unwrap_or_default();
        for input in inputs.iter().filter(|it| !it.header.is_unchanged_report()) {
            let entry = self.listings.entry(Input::new(input.header, input.payload));
            let (first_tick, owners) = entry.or_insert((set.tick, ReplicaMask::default()));
            *first_tick = set.tick.min(*first_tick);
            if owners.insert(set.owner) && owners.len() == MATCH_QUORUM && !owners.contains(own) {
                adopted.push(input);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_report, create_set, get_replica};
    use vumara_protocol::REPORT_CHANGED_FLAG;

    /// Returns how many inputs replica 0 adopts after each listing of one input, by owner and tick.
    fn count_adopted(flags: u8, listings: &[(usize, u64)]) -> Vec<usize> {
        let mut report = create_report(1, 1);
        report.header.value |= flags;
        let (mut adoption, mut adopted) = (Adoption::default(), InputList::default());
        let count = |&(owner, tick): &(usize, u64)| {
            let set = InputSet {
                tick,
                ..create_set(owner, &[report.clone()])
            };
            adoption.expire_before(tick);
            adoption.count_set(get_replica(0), &set, &mut adopted);
            adopted.len()
        };
        listings.iter().map(count).collect()
    }

    #[test]
    fn third_other_owner_causes_one_adoption() {
        let listings = [(1, 0), (2, 0), (2, 1), (3, 1), (4, 1)];
        assert_eq!(
            count_adopted(REPORT_CHANGED_FLAG, &listings),
            [0, 0, 0, 1, 1]
        );
        assert_eq!(count_adopted(0, &listings), [0; 5]);
    }

    #[test]
    fn own_and_expired_listings_cause_none() {
        for listings in [
            [(0, 0), (1, 0), (2, 0)],
            [(1, 0), (2, 0), (3, EXPIRY_STEP_TICKS)],
        ] {
            assert_eq!(count_adopted(REPORT_CHANGED_FLAG, &listings), [0; 3]);
        }
    }
}
