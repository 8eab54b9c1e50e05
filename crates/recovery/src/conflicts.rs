//! Compares the batches that the inputs prove final.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use vumara_consensus::LogRecord;
use vumara_protocol::{BatchId, Cluster, MATCH_QUORUM, Statement};

use super::AuditTail;
use super::survivor::Survivor;

/// Fails if two final batches cannot be of one history. `cluster` must know the keys of every tick.
pub(super) fn check_histories(
    cluster: &Cluster,
    survivors: &[Survivor],
    audit_tail: Option<&AuditTail>,
) -> Result<()> {
    let mut sources: BTreeMap<_, _> = (list_final_batches(cluster, survivors).into_iter())
        .map(|(batch, survivor)| (batch, survivor.path.to_string_lossy()))
        .collect();
    if let Some(tail) = audit_tail {
        let start = tail.snapshot.checkpoint.batch;
        let heights = sources.keys().map(|batch| batch.height);
        let earlier = (tail.read_batch_ids)(&heights.filter(|it| *it < start.height).collect());
        let later = tail.batches.iter().map(|batch| batch.id());
        let recorded = earlier.into_iter().chain([start]).chain(later);
        sources.extend(recorded.map(|batch| (batch, "the audit log".into())));
    }
    for ((first, first_source), (second, second_source)) in
        sources.iter().zip(sources.iter().skip(1))
    {
        ensure!(
            first.tick < second.tick && first.height < second.height,
            "the inputs hold conflicting histories: final batch={first:?} in {first_source} is no \
             ancestor of final batch={second:?} in {second_source}. Recover from only one history"
        );
    }
    Ok(())
}

/// Returns each batch that has a finalization or that 3 replicas logged as final, and its known
/// ancestors, with a survivor that holds the evidence.
fn list_final_batches<'a>(
    cluster: &Cluster,
    survivors: &'a [Survivor],
) -> BTreeMap<BatchId, &'a Survivor> {
    let (mut sources, mut parents) = (BTreeMap::new(), BTreeMap::new());
    let mut replica_indexes = BTreeMap::<BatchId, BTreeSet<u8>>::new();
    for survivor in survivors {
        for record in &survivor.records {
            if let LogRecord::Batch(batch) | LogRecord::Version1Batch(batch) = record {
                parents.insert(batch.id(), batch.parent());
            }
            if let LogRecord::Batch(batch) = record {
                let indexes = replica_indexes.entry(batch.id()).or_default();
                indexes.extend(survivor.replica_index);
                if indexes.len() >= MATCH_QUORUM {
                    sources.insert(batch.id(), survivor);
                }
            }
        }
        for certificate in survivor.iter_certificates() {
            if let Statement::Finalize(batch) = certificate.statement
                && !sources.contains_key(&batch)
                && certificate.verify(cluster).is_ok()
            {
                sources.insert(batch, survivor);
            }
        }
    }
    // Identifiers sort by tick, so a genuine parent precedes its children.
    for (batch, parent) in parents.into_iter().rev() {
        if let Some(&survivor) = sources.get(&batch) {
            sources.entry(parent).or_insert(survivor);
        }
    }
    sources
}
