//! Derives batches from the logs of surviving replicas, for disaster recovery.

use crate::LogRecord;
use crate::ledger::{Ledger, is_period_end};
use crate::message::InputSet;
use crate::tick::Tick;
use crate::timing::FIRST_TICK;
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, Cluster, ReplicaId, TickStatement};

/// Returns the batches after `base`, which ends a period, as far as the unverified `records` of
/// any number of logs reach.
///
/// A log shows a tick's decisions only from its next sync on, so the last few ticks may have been
/// decided without any survivor having logged that. Their sets count as included if they are
/// notarized and not rejected, which is the outcome unless a replica or a link failed just then.
pub fn replay_ticks<'a>(
    cluster: &Cluster,
    base: BatchId,
    records: impl Iterator<Item = &'a LogRecord>,
) -> Vec<Arc<Batch>> {
    type Contents<'a> = (Vec<&'a Arc<TickStatement>>, Vec<&'a Arc<InputSet>>);
    let mut contents = BTreeMap::<u64, Contents<'a>>::new();
    for record in records {
        match record {
            LogRecord::Set(set) => contents.entry(set.tick).or_default().1.push(set),
            LogRecord::Statements(statements) => (statements.iter()).for_each(|statement| {
                contents
                    .entry(statement.tick)
                    .or_default()
                    .0
                    .push(statement)
            }),
            _ => {}
        }
    }
    if base.view >= FIRST_TICK && !is_period_end(base.view) {
        return Vec::new();
    }
    let mut ledger = Ledger::new(base, 0);
    let mut batches = Vec::new();
    for number in base.view.max(FIRST_TICK - 1) + 1.. {
        let (statements, sets) = contents.remove(&number).unwrap_or_default();
        let mut tick = Tick::new(number, ReplicaId::FIRST);
        let is_valid = |held: &&Arc<TickStatement>| held.is_well_formed() && held.is_valid(cluster);
        (statements.into_iter().filter(is_valid))
            .for_each(|held| tick.add_logged_statement(held.clone()));
        sets.into_iter()
            .for_each(|set| tick.add_notarized_set(set.clone()));
        let decided_sets = tick.list_included_sets();
        let likely_sets = || tick.list_likely_sets().filter(|sets| !sets.is_empty());
        let Some(sets) = decided_sets.or_else(likely_sets) else {
            break;
        };
        batches.extend(ledger.apply_tick(cluster, None, &sets).batch);
    }
    batches
}
