//! Derives batches from the logs of surviving replicas, for disaster recovery.
//!
//! A log shows a tick's decisions only from its next sync on, so a tick may have been decided
//! without any survivor having logged that. But any 3 logs hold one of the 5 votes of a deciding
//! ballot, with its evidence. [`crate::agreement::Instance::is_inclusion_presumed`] therefore
//! gives the decision if there was one. If there was none, no answer depends on the tick.

mod evidence;
#[cfg(test)]
mod tests;

pub use evidence::{BatchChain, ConflictingHistories, Evidence, MissingHistory};

use crate::LogRecord;
use crate::ledger::{Ledger, is_period_end};
use crate::message::InputSet;
use crate::tick::Tick;
use crate::timing::{FIRST_TICK, MAX_OPEN_TICKS};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vumara_protocol::{
    Batch, BatchId, Claim, Cluster, MATCH_QUORUM, ReplicaId, ReplicaMask, TickStatement,
};

/// The unverified records of one tick.
#[derive(Default)]
struct TickRecords<'a> {
    statements: Vec<&'a Arc<TickStatement>>,
    sets: Vec<&'a Arc<InputSet>>,
}

/// The union of any number of logs, by tick.
struct LoggedTicks<'a> {
    cluster: &'a Cluster,
    records: BTreeMap<u64, TickRecords<'a>>,
    /// Whether a log has a verified certificate of version 1, which the first batch must extend.
    has_predecessor: bool,
}

impl<'a> LoggedTicks<'a> {
    fn new(cluster: &'a Cluster, log: impl Iterator<Item = &'a LogRecord>) -> Self {
        let mut records = BTreeMap::<u64, TickRecords<'a>>::new();
        let mut has_predecessor = false;
        for record in log {
            match record {
                LogRecord::Certificate(held)
                    if !has_predecessor && held.statement.tick() < FIRST_TICK =>
                {
                    has_predecessor = held.verify(cluster).is_ok();
                }
                LogRecord::Set(set) => records.entry(set.tick).or_default().sets.push(set),
                LogRecord::Statements(statements) => {
                    for statement in statements {
                        let held = &mut records.entry(statement.tick).or_default().statements;
                        if !held.contains(&statement) {
                            held.push(statement);
                        }
                    }
                }
                _ => {}
            }
        }
        Self {
            cluster,
            records,
            has_predecessor,
        }
    }

    fn iter_verified(&self, number: u64) -> impl Iterator<Item = &'a Arc<TickStatement>> {
        (self.records.get(&number).into_iter())
            .flat_map(|records| records.statements.iter().copied())
            .filter(|held| held.claim != Claim::Abstain && held.is_well_formed())
            .filter(|held| held.is_valid(self.cluster))
    }

    /// Returns the ticks after `base` up to the last one that a correct replica has signed.
    fn find_signed_ticks(&self, base: BatchId) -> RangeInclusive<u64> {
        let first_tick = base.tick.max(FIRST_TICK - 1).saturating_add(1);
        let mut numbers = self.records.range(first_tick..).map(|(number, _)| *number);
        let last_tick = numbers.rfind(|number| {
            let signers = self.iter_verified(*number).map(|held| held.signer);
            signers.collect::<ReplicaMask>().len() >= MATCH_QUORUM
        });
        first_tick..=last_tick.unwrap_or(0)
    }

    fn restore_tick(&self, number: u64) -> Tick {
        let mut tick = Tick::new(number, ReplicaId::FIRST);
        (self.iter_verified(number)).for_each(|held| tick.add_logged_statement(held.clone()));
        let sets = self.records.get(&number).map_or(&[][..], |it| &it.sets);
        (sets.iter()).for_each(|set| tick.add_notarized_set(Arc::clone(set)));
        tick
    }

    /// Returns the first tick after `base` that was certainly decided, and whose outcome the logs
    /// do not determine. `has_every_vote` states that 3 of them are complete from `base` on.
    fn find_missing_tick(&self, base: BatchId, has_every_vote: bool) -> Option<u64> {
        let (first_tick, last_tick) = self.find_signed_ticks(base).into_inner();
        (first_tick..=last_tick.saturating_sub(MAX_OPEN_TICKS)).find(|number| {
            let tick = self.restore_tick(*number);
            match has_every_vote {
                true => tick.list_likely_sets().is_none(),
                false => tick.list_included_sets().is_none(),
            }
        })
    }

    /// Returns the batches of the ticks after `base` and below `end_tick`.
    fn derive_batches(&self, base: BatchId, end_tick: u64) -> Vec<Arc<Batch>> {
        if base.tick >= FIRST_TICK && !is_period_end(base.tick) {
            return Vec::new();
        }
        let (mut ledger, mut batches) = (Ledger::new(base, 0, self.has_predecessor), Vec::new());
        for number in (self.find_signed_ticks(base)).take_while(|number| *number < end_tick) {
            let tick = self.restore_tick(number);
            let Some(sets) = tick.list_likely_sets() else {
                break;
            };
            batches.extend(ledger.apply_tick(self.cluster, None, &sets).batch);
        }
        batches
    }
}

/// Returns the batches after `base`, which ends a period, as far as the unverified `records` of
/// 3 complete logs reach.
pub fn replay_ticks<'a>(
    cluster: &'a Cluster,
    base: BatchId,
    records: impl Iterator<Item = &'a LogRecord>,
) -> Vec<Arc<Batch>> {
    LoggedTicks::new(cluster, records).derive_batches(base, u64::MAX)
}
