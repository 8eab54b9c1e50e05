//! Input voting: turns the included sets of consecutive ticks into batches.
//!
//! An input enters the batch of the tick in which a third owner has listed it identically, so a
//! correct replica received it. Listings are forgotten at the end of each period. A replica can
//! therefore continue from any period's last batch, and an input that 5 correct replicas list still
//! has 3 listings on one side of that end.

use crate::MAX_SET_INPUTS;
use crate::message::InputSet;
use crate::timing::{FIRST_TICK, PERIOD_TICKS};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use std::hash::{BuildHasher, Hasher};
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

/// One distinct input, and the owners that have listed it.
#[derive(Clone, Copy, Debug)]
struct Listing {
    header: InputHeader,
    payload_offset: u32,
    payload_length: u16,
    owners: ReplicaMask,
}

impl Listing {
    #[inline]
    fn to_input(self, payloads: &[u8]) -> InputRef<'_> {
        InputRef {
            header: self.header,
            payload: &payloads[self.payload_offset as usize..][..self.payload_length.into()],
        }
    }
}

#[inline]
fn hash_input(state: &foldhash::fast::SeedableRandomState, input: InputRef<'_>) -> u64 {
    let mut hasher = state.build_hasher();
    for word in input.header.to_bytes().as_chunks().0 {
        hasher.write_u64(u64::from_le_bytes(*word));
    }
    if !input.payload.is_empty() {
        hasher.write(input.payload);
    }
    hasher.finish()
}

/// What one tick yields.
#[derive(Debug, Default)]
pub(crate) struct AppliedTick {
    /// The owners whose listings were counted.
    pub(crate) counted_owners: ReplicaMask,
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
    /// In order of their first listing, so that those still in flight share cache lines.
    listings: Vec<Listing>,
    payloads: Vec<u8>,
    /// Indexes of `listings`. No result depends on their order.
    table: HashTable<u32>,
    hash_state: foldhash::fast::SeedableRandomState,
}

impl Ledger {
    /// Continues after `tip`, which ends a period or precedes the first tick. `seed` is secret, so
    /// that a faulty owner cannot list inputs whose hashes collide.
    pub(crate) fn new(tip: BatchId, seed: u64) -> Self {
        let shared_seed = foldhash::SharedSeed::global_fixed();
        let mut ledger = Self {
            applied_tick: 0,
            tip,
            time_ms: 0,
            listings: Vec::new(),
            payloads: Vec::new(),
            table: HashTable::new(),
            hash_state: foldhash::fast::SeedableRandomState::with_seed(seed, shared_seed),
        };
        ledger.skip_to(tip);
        ledger
    }

    /// Continues after `tip`, which ends a period or precedes the first tick.
    pub(crate) fn skip_to(&mut self, tip: BatchId) {
        self.applied_tick = tip.view.max(FIRST_TICK - 1);
        (self.tip, self.time_ms) = (tip, tip.time_ms);
        self.listings.clear();
        self.payloads.clear();
        self.table.clear();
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
            for input in inputs.iter() {
                matched_indexes.extend(self.add_listing(set.owner, input));
            }
        }
        let mut applied = AppliedTick {
            counted_owners: sets.iter().map(|set| set.owner).collect(),
            ..AppliedTick::default()
        };
        let ends_period = is_period_end(self.applied_tick);
        if ends_period || is_first_batch || !matched_indexes.is_empty() {
            let batch = self.create_batch(sets, &matched_indexes);
            self.tip = batch.id();
            applied.batch = Some(Arc::new(batch));
        }
        if ends_period {
            let is_unmatched = |listing: &&Listing| {
                listing.owners.len() < MATCH_QUORUM
                    && own.is_some_and(|id| listing.owners.contains(id))
            };
            let unmatched = self.listings.iter().filter(is_unmatched);
            applied.unmatched_inputs = unmatched.map(|listing| listing.header).collect();
            self.skip_to(self.tip);
        }
        applied
    }

    /// Returns the listing's index if `owner` is the third to list `input`.
    #[inline]
    fn add_listing(&mut self, owner: ReplicaId, input: InputRef<'_>) -> Option<u32> {
        let (listings, payloads, state) = (&self.listings, &self.payloads, &self.hash_state);
        let is_equal = |index: &u32| {
            let listing = &listings[*index as usize];
            listing.header == input.header
                && usize::from(listing.payload_length) == input.payload.len()
                && (input.payload.is_empty() || listing.to_input(payloads).payload == input.payload)
        };
        let rehash = |index: &u32| hash_input(state, listings[*index as usize].to_input(payloads));
        match self.table.entry(hash_input(state, input), is_equal, rehash) {
            Entry::Occupied(entry) => {
                let owners = &mut self.listings[*entry.get() as usize].owners;
                (owners.insert(owner) && owners.len() == MATCH_QUORUM).then_some(*entry.get())
            }
            Entry::Vacant(entry) => {
                let payload_offset = u32::try_from(self.payloads.len()).ok()?;
                entry.insert(self.listings.len() as u32);
                self.listings.push(Listing {
                    header: input.header,
                    payload_offset,
                    payload_length: input.payload.len() as u16,
                    owners: ReplicaMask::of(owner),
                });
                self.payloads.extend_from_slice(input.payload);
                None
            }
        }
    }

    fn create_batch(&self, sets: &[&Arc<InputSet>], matched_indexes: &[u32]) -> Batch {
        let mut inputs: Vec<_> = (matched_indexes.iter())
            .map(|index| self.listings[*index as usize].to_input(&self.payloads))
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
