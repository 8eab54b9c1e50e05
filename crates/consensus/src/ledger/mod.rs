//! Input voting: turns the included sets of consecutive ticks into batches.
//!
//! An input enters the batch of the tick in which a third owner has listed it identically, so a
//! correct replica received it. Listings are forgotten at the end of each period. A replica can
//! therefore continue from any period's last batch, and an input that 5 correct replicas list still
//! has 3 listings on one side of that end.

mod listings;

use crate::MAX_SET_INPUTS;
use crate::message::InputSet;
use crate::timing::{FIRST_TICK, PERIOD_TICKS};
use listings::Listings;
use std::sync::Arc;
use vumara_protocol::input_codec::InputEncoder;
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchId, Cluster, InputHeader, InputRef, MATCH_QUORUM, ReplicaId,
    ReplicaMask, Statement,
};

/// Returns whether `tick` is the last of its period.
pub(crate) fn is_period_end(tick: u64) -> bool {
    tick >= FIRST_TICK && tick.is_multiple_of(PERIOD_TICKS)
}

/// What one tick yields.
#[derive(Debug, Default)]
pub(crate) struct AppliedTick {
    /// The owners whose listings were counted.
    pub(crate) counted_owners: ReplicaMask,
    /// Those of them that take a share of the unchanged reports.
    pub(crate) sharing_owners: ReplicaMask,
    pub(crate) batch: Option<Arc<Batch>>,
    /// At the end of a period, the inputs that this replica listed without 2 others.
    pub(crate) unmatched_inputs: Vec<InputHeader>,
}

#[derive(Debug)]
pub(crate) struct Ledger {
    applied_tick: u64,
    /// The newest batch. Before the epoch's first one, it is not yet agreed.
    tip: BatchId,
    time_ms: u64,
    listings: Listings,
}

impl Ledger {
    /// Continues after `tip`, which ends a period or precedes the first tick. `seed` is secret.
    pub(crate) fn new(tip: BatchId, seed: u64) -> Self {
        let mut ledger = Self {
            applied_tick: 0,
            tip,
            time_ms: 0,
            listings: Listings::new(seed),
        };
        ledger.skip_to(tip);
        ledger
    }

    /// Continues after `tip`, which ends a period or precedes the first tick.
    pub(crate) fn skip_to(&mut self, tip: BatchId) {
        self.applied_tick = tip.view.max(FIRST_TICK - 1);
        (self.tip, self.time_ms) = (tip, tip.time_ms);
        self.listings.clear();
    }

    pub(crate) fn get_applied_tick(&self) -> u64 {
        self.applied_tick
    }

    /// Returns the newest batch, once the epoch has one.
    pub(crate) fn get_tip(&self) -> Option<BatchId> {
        (self.tip.view >= FIRST_TICK).then_some(self.tip)
    }

    /// Applies the next tick, whose included sets are `sets`.
    pub(crate) fn apply_tick(
        &mut self,
        cluster: &Cluster,
        own: Option<ReplicaId>,
        sets: &[&Arc<InputSet>],
    ) -> AppliedTick {
        self.applied_tick += 1;
        let is_first_batch = self.get_tip().is_none();
        if sets.len() >= AGREEMENT_QUORUM {
            if is_first_batch {
                self.tip = find_predecessor(cluster, sets);
            }
            self.time_ms = select_ranked(sets, sets.len() / 2, |set| set.wall_clock_ms);
        } else if is_first_batch {
            return AppliedTick::default();
        }
        let mut matched_indexes = Vec::new();
        for set in sets {
            // Only a faulty owner's set is malformed, and all replicas then take it as empty.
            let inputs = set.inputs.unpack(MAX_SET_INPUTS).unwrap_or_default();
            self.listings
                .add_inputs(set.owner, &inputs, &mut matched_indexes);
        }
        let mut applied = AppliedTick {
            counted_owners: sets.iter().map(|set| set.owner).collect(),
            sharing_owners: (sets.iter().filter(|set| set.takes_share))
                .map(|set| set.owner)
                .collect(),
            ..AppliedTick::default()
        };
        let ends_period = is_period_end(self.applied_tick);
        if ends_period || is_first_batch || !matched_indexes.is_empty() {
            let batch = self.create_batch(sets, &matched_indexes);
            self.tip = batch.id();
            applied.batch = Some(Arc::new(batch));
        }
        if ends_period {
            applied.unmatched_inputs =
                own.map_or_else(Vec::new, |own| self.listings.list_unmatched(own));
            self.skip_to(self.tip);
        }
        applied
    }

    fn create_batch(&self, sets: &[&Arc<InputSet>], matched_indexes: &[u32]) -> Batch {
        let mut inputs: Vec<_> = (matched_indexes.iter())
            .map(|index| self.listings.get_input(*index))
            .collect();
        // There is one ascending run per set, which the stable sort merges in linear time.
        inputs.sort_by(InputRef::compare_for_voting);
        inputs.dedup_by_key(|input| input.header.slot());
        let mut encoder = InputEncoder::default();
        inputs.into_iter().for_each(|input| encoder.push(input));
        let aged_height = select_ranked(sets, MATCH_QUORUM - 1, |set| set.aged_height);
        let (tick, inputs) = (self.applied_tick, encoder.finish());
        Batch::with_aged_height(
            self.tip,
            tick,
            self.time_ms,
            aged_height,
            Vec::new(),
            inputs,
        )
    }
}

/// Returns the value of `sets` that has `rank` higher ones, or 0 if there are too few.
fn select_ranked(
    sets: &[&Arc<InputSet>],
    rank: usize,
    get_value: impl Fn(&InputSet) -> u64,
) -> u64 {
    let mut values: Vec<_> = sets.iter().map(|set| get_value(set)).collect();
    values.sort_unstable();
    values.into_iter().nth_back(rank).unwrap_or(0)
}

/// Returns the batch that the epoch's first tick extends: the genesis, or the highest notarized
/// batch of version 1. Any 5 `sets` include one from a correct replica that voted to finalize the
/// last final batch of version 1, and every batch that was notarized since then extends that one.
fn find_predecessor(cluster: &Cluster, sets: &[&Arc<InputSet>]) -> BatchId {
    let certificates = sets.iter().filter_map(|set| set.predecessor.as_ref());
    let batches = certificates.filter_map(|certificate| match certificate.statement {
        Statement::Notarize(batch) | Statement::Finalize(batch) if batch.view < FIRST_TICK => {
            certificate.verify(cluster).is_ok().then_some(batch)
        }
        _ => None,
    });
    batches.max().unwrap_or(cluster.genesis.batch)
}

#[cfg(test)]
mod tests;
