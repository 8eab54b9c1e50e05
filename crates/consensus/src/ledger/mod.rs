//! Input voting: turns the included sets of consecutive ticks into batches.
//!
//! An input enters the batch of the tick in which a third owner has listed it identically, so a
//! correct replica received it. Listings are forgotten at the end of each period. A replica can
//! therefore continue from any period's last batch, and an input that 5 correct replicas list still
//! has 3 listings on one side of that end.
//!
//! Liars can keep up to 2 late owners out of every tick. So a replica also lists an input that it has
//! not received, once 3 owners have listed it in included or excluded sets of a recent period. An
//! excluded set that arrives after its tick counts with the next one.
//!
//! An epoch's first batch needs 5 sets, unless 2,048 ticks have passed without one. An epoch that
//! began under version 1 always needs them (see `first_batch_budget`), and a late replica skips the
//! ticks that 3 peers have applied.
//!
//! A set and a batch state their version. A batch has the highest version of the sets that formed
//! it, and a program rejects later ones. So the ticks that were open when a release before 0.4.0
//! stopped give the same batches, and all replicas switch their rules at the first batch of the new
//! version. Later upgrades leave no tick open.

mod job;
mod listings;
mod merge;
mod set_statistics;
mod statements;

pub(crate) use job::{CountedTick, DecidedSets};
pub use job::{FinishedLedgerJob, LedgerJob};

use crate::message::InputSet;
use crate::revocations::collect_revocations;
use crate::timing::{FIRST_TICK, LAST_PREDECESSOR_TICK, PERIOD_TICKS};
use listings::Listings;
use merge::{MergedInput, merge_sets};
use set_statistics::SetStatistics;
use statements::{collect_link_signatures, record_readings, screen_commands};
use std::sync::Arc;
use vumara_protocol::input_codec::{EncodedInputs, InputEncoder};
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchHeader, BatchId, BatchVersion, Cluster, InputHeader, InputKind,
    InputList, MATCH_QUORUM, OwnerClocks, OwnerStatements, PackedInput, ReplicaId, ReplicaMask,
    Statement,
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
    /// Those of the batch's inputs, which so need not be decoded again.
    pub(crate) headers: Vec<InputHeader>,
    /// At the end of a period, the inputs that this replica listed without 2 others.
    pub(crate) unmatched_inputs: Vec<InputHeader>,
    /// The inputs that need 3 new listings, because another one of their slot matched in this tick,
    /// and the commands whose listing by this replica did not count.
    pub(crate) displaced_inputs: Vec<InputHeader>,
}

/// What the included sets have stated. Like the listings, it is forgotten at the end of each period.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    clocks: OwnerClocks,
    statistics: SetStatistics,
    /// The highest version of those sets, if that is at least 4.
    version: Option<BatchVersion>,
}

#[derive(Debug)]
pub(crate) struct Ledger {
    applied_tick: u64,
    /// The newest batch. Before the epoch's first one, it is not yet agreed.
    tip: BatchId,
    time_ms: u64,
    period: Period,
    listings: Listings,
    /// Those of the excluded sets that came from their owners. No batch depends on them.
    excluded_listings: Listings,
    /// See [`crate::StartState::has_version_1_genesis`].
    has_version_1_genesis: bool,
}

impl Ledger {
    /// Continues after `tip`, which ends a period or precedes the first tick. `seed` is secret.
    pub(crate) fn new(tip: BatchId, seed: u64, has_version_1_genesis: bool) -> Self {
        let mut ledger = Self {
            applied_tick: 0,
            tip,
            time_ms: 0,
            period: Period::default(),
            has_version_1_genesis,
            listings: Listings::new(seed),
            excluded_listings: Listings::new(seed),
        };
        ledger.skip_to(tip);
        ledger
    }

    /// Continues after `tip`, which ends a period or precedes the first tick.
    pub(crate) fn skip_to(&mut self, tip: BatchId) {
        self.applied_tick = tip.tick.max(FIRST_TICK - 1);
        (self.tip, self.time_ms) = (tip, tip.time_ms);
        self.period = Period::default();
        self.listings.clear();
        self.excluded_listings.clear();
    }

    /// Continues after `tick`, which precedes the epoch's first batch.
    pub(crate) fn skip_empty_ticks(&mut self, tick: u64) {
        self.applied_tick = tick;
    }

    pub(crate) fn get_applied_tick(&self) -> u64 {
        self.applied_tick
    }

    /// Returns the newest batch, once the epoch has one.
    pub(crate) fn get_tip(&self) -> Option<BatchId> {
        (self.tip.tick >= FIRST_TICK).then_some(self.tip)
    }

    /// Returns whether only a tick with 5 sets can form the next batch, however many pass.
    pub(crate) fn awaits_predecessor(&self) -> bool {
        self.has_version_1_genesis && self.get_tip().is_none()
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
        } else if self.awaits_predecessor()
            || (is_first_batch && self.applied_tick <= LAST_PREDECESSOR_TICK)
        {
            return AppliedTick::default();
        } else if is_first_batch {
            self.tip = cluster.genesis.batch;
            self.time_ms = self.tip.time_ms;
        }
        self.period.statistics.record_tick(sets);
        let stalled_owners = record_readings(&mut self.period.clocks, sets);
        let mut displaced_inputs = Vec::new();
        let mut inputs = merge_sets(sets.iter().map(|set| &***set));
        for set in sets {
            let commands = screen_commands(
                &mut self.period.clocks,
                stalled_owners,
                set.owner,
                &mut inputs,
            );
            if own == Some(set.owner) {
                displaced_inputs.extend(commands);
            }
        }
        for listings in [&mut self.listings, &mut self.excluded_listings] {
            listings.reserve_devices(cluster.roster.device_count() as usize);
        }
        self.listings.add_inputs(&inputs);
        let version = self.find_version(sets);
        self.period.version = (version >= BatchVersion::V4).then_some(version);
        let matches =
            (self.listings).take_matches(version >= BatchVersion::V3, &mut displaced_inputs);
        let mut headers = Vec::with_capacity(matches.len());
        let matches = matches.inspect(|input| headers.push(input.get_header()));
        let inputs = encode_matches(matches, version);
        let has_command = (headers.iter()).any(|header| header.kind == InputKind::Command);
        let mut applied = AppliedTick {
            headers,
            displaced_inputs,
            counted_owners: sets.iter().map(|set| set.owner).collect(),
            sharing_owners: (sets.iter().filter(|set| set.takes_share))
                .map(|set| set.owner)
                .collect(),
            ..AppliedTick::default()
        };
        let ends_period = is_period_end(self.applied_tick);
        let link_signatures = collect_link_signatures(sets);
        let requests =
            (sets.iter().filter_map(|set| set.get_statement())).filter(|it| it.requests_batch);
        let revoked_observers = collect_revocations(sets);
        let is_batch_due =
            ends_period || requests.count() >= MATCH_QUORUM || !revoked_observers.is_empty();
        if is_batch_due || is_first_batch || inputs.input_count > 0 || link_signatures.is_some() {
            let has_clocks = ends_period || has_command || !stalled_owners.is_empty();
            let header = BatchHeader {
                parent: self.tip,
                tick: self.applied_tick,
                time_ms: self.time_ms,
                version,
                aged_height: select_ranked(sets, MATCH_QUORUM - 1, |set| set.aged_height),
                statements: OwnerStatements {
                    clocks: has_clocks.then(|| self.period.clocks.into()),
                    link_signatures,
                    period: ends_period.then(|| self.period.statistics.to_summary().into()),
                    revoked_observers,
                },
            };
            let batch = Batch::from_header(header, inputs);
            self.tip = batch.id();
            applied.batch = Some(Arc::new(batch));
        }
        if ends_period {
            self.period = Period::default();
            applied.unmatched_inputs =
                own.map_or_else(Vec::new, |own| self.listings.list_unmatched(own));
            self.listings.clear();
            self.excluded_listings.clear();
        }
        applied
    }

    /// Counts `set`, which the last applied tick excluded, and returns its inputs that `own` should
    /// list too. Three owners have listed them, so a correct one has authenticated them.
    fn add_excluded_set(&mut self, own: ReplicaId, set: &InputSet) -> InputList {
        let (mut unmatched, mut adopted) = (merge_sets([set].into_iter()), InputList::default());
        unmatched.retain(|&MergedInput { input, owners }| {
            let counted_owners = self.listings.find_owners(input);
            let is_unmatched = counted_owners.len() < MATCH_QUORUM && !counted_owners.contains(own);
            if is_unmatched {
                let excluded_owners = owners.union(self.excluded_listings.find_owners(input));
                if counted_owners.union(excluded_owners).len() >= MATCH_QUORUM {
                    adopted.push((&input.unpack()).into());
                }
            }
            is_unmatched
        });
        self.excluded_listings.add_inputs(&unmatched);
        adopted
    }

    /// A program rejects a set of a later version than its own. So it can have applied neither a tick
    /// with one nor a later tick, and a replica that applies its ticks after the upgrade forms the
    /// same batches. Versions from 4 on last for the period, so that no batch omits its clocks or summary.
    fn find_version(&self, sets: &[&Arc<InputSet>]) -> BatchVersion {
        let min_version = self.period.version.unwrap_or(BatchVersion::V2);
        (sets.iter().map(|set| set.version.to_batch_version())).fold(min_version, Ord::max)
    }
}

fn encode_matches<'a>(
    inputs: impl ExactSizeIterator<Item = PackedInput<'a>>,
    version: BatchVersion,
) -> EncodedInputs {
    if version >= BatchVersion::V4 {
        return EncodedInputs::from_packed(inputs);
    }
    let mut encoder = InputEncoder::default();
    inputs.for_each(|input| encoder.push((&input.unpack()).into()));
    encoder.finish()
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
        Statement::Notarize(batch) | Statement::Finalize(batch) if batch.tick < FIRST_TICK => {
            certificate.verify(cluster).is_ok().then_some(batch)
        }
        _ => None,
    });
    batches.max().unwrap_or(cluster.genesis.batch)
}

#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod tests;
