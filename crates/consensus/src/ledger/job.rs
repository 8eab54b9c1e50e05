//! Counting one decided tick, as work that another thread can do while ordering continues to vote.

use super::{AppliedTick, Ledger, Listings};
use crate::message::InputSet;
use std::sync::Arc;
use vumara_protocol::{Cluster, InputList, ReplicaId};

/// The sets of the next tick.
#[derive(Debug)]
pub(crate) struct DecidedSets {
    pub(crate) included: Vec<Arc<InputSet>>,
    /// Those for [`Ledger::add_excluded_set`].
    pub(crate) excluded: Vec<Arc<InputSet>>,
}

impl DecidedSets {
    pub(crate) fn count_listings(&self) -> usize {
        let sets = self.included.iter().chain(&self.excluded);
        sets.map(|set| set.get_input_count()).sum()
    }
}

/// What [`Ledger::count_sets`] yields.
#[derive(Debug)]
pub(crate) struct CountedTick {
    pub(crate) included_sets: Vec<Arc<InputSet>>,
    pub(crate) applied: AppliedTick,
    /// The inputs of excluded sets that this replica should list too.
    pub(crate) adopted_inputs: InputList,
}

/// A tick, and the listings that a [`crate::Node`] has lent for it.
#[derive(Debug)]
pub struct LedgerJob {
    ledger: Ledger,
    cluster: Arc<Cluster>,
    own: ReplicaId,
    sets: DecidedSets,
}

/// The argument of [`crate::Node::finish_ledger_job`].
#[derive(Debug)]
pub struct FinishedLedgerJob {
    pub(crate) ledger: Ledger,
    pub(crate) counted: CountedTick,
}

impl LedgerJob {
    /// Counts the listings and forms the batch, on any thread.
    pub fn run(mut self) -> FinishedLedgerJob {
        FinishedLedgerJob {
            counted: self.ledger.count_sets(&self.cluster, self.own, self.sets),
            ledger: self.ledger,
        }
    }
}

impl Ledger {
    /// Applies the next tick, and counts its excluded sets.
    pub(crate) fn count_sets(
        &mut self,
        cluster: &Cluster,
        own: ReplicaId,
        sets: DecidedSets,
    ) -> CountedTick {
        let applied = self.apply_tick(cluster, Some(own), &Vec::from_iter(&sets.included));
        let mut adopted_inputs = InputList::default();
        for set in &sets.excluded {
            adopted_inputs.append(&mut self.add_excluded_set(own, set));
        }
        CountedTick {
            included_sets: sets.included,
            applied,
            adopted_inputs,
        }
    }

    /// Moves the listings into a job for the next tick. This ledger stays at its tick, and may
    /// apply no other before the job's ledger replaces it, or before it skips.
    pub(crate) fn begin_job(
        &mut self,
        cluster: &Arc<Cluster>,
        own: ReplicaId,
        sets: DecidedSets,
    ) -> LedgerJob {
        let take_listings =
            |listings: &mut Listings| std::mem::replace(listings, listings.create_empty());
        LedgerJob {
            ledger: Self {
                listings: take_listings(&mut self.listings),
                excluded_listings: take_listings(&mut self.excluded_listings),
                ..*self
            },
            cluster: cluster.clone(),
            own,
            sets,
        }
    }
}
