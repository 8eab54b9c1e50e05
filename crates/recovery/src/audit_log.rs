//! Joins the ends of audit logs with what the survivors prove. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_authority::Configuration;
use vumara_change::{PublishedChange, SignedLink};
use vumara_consensus::BatchChain;
use vumara_execution::Implementation;
use vumara_protocol::{Batch, BatchId, Certificate, Cluster, SignedStatement, SnapshotImage};

use super::genesis::execute_chain;

type BatchIdReader = dyn Fn(&BTreeSet<u64>) -> Vec<BatchId>;

/// The end of an audit log, which the caller has verified.
#[derive(Clone)]
pub struct AuditTail {
    /// A certified snapshot.
    pub snapshot: SnapshotImage,
    /// The consecutive final batches after it.
    pub batches: Vec<Arc<Batch>>,
    /// The newest proofs of finality.
    pub finalizations: Vec<Certificate>,
    /// Returns the final batches that the whole log has at the given heights.
    pub read_batch_ids: Arc<BatchIdReader>,
    /// The damage because of which the log ends before a batch that it once held.
    pub damage: Option<String>,
    /// The changes that the observer has stored.
    pub changes: Vec<Arc<PublishedChange>>,
    /// The unverified links that it has stored for later epochs.
    pub later_links: Vec<SignedLink>,
    /// The highest epoch of any segment.
    pub highest_epoch: u32,
    /// The unverified statements of the recovery keys that it has stored.
    pub statements: Vec<SignedStatement>,
}

impl AuditTail {
    /// The last final batch.
    pub fn get_last_batch(&self) -> BatchId {
        (self.batches.last()).map_or(self.snapshot.checkpoint.batch, |batch| batch.id())
    }

    /// Returns the batches before the last one, from that of the snapshot on.
    pub(super) fn list_ancestors(&self) -> Vec<BatchId> {
        self.batches.iter().map(|batch| batch.parent()).collect()
    }
}

/// Adds the state at the end of `tail` to `snapshots`, so that survivors' batches can extend it.
pub(super) fn add_final_state(
    cluster: &Arc<Cluster>,
    configuration: &Configuration,
    tail: &AuditTail,
    snapshots: &mut BTreeMap<BatchId, SnapshotImage>,
) -> Result<()> {
    let chain = BatchChain {
        base: tail.snapshot.checkpoint.batch,
        batches: tail.batches.clone(),
    };
    let image = execute_chain(
        cluster,
        configuration,
        &Implementation::list_all(),
        &tail.snapshot,
        &chain,
    )?;
    snapshots.insert(tail.get_last_batch(), image);
    Ok(())
}

/// Returns the survivors' chain if it continues beyond the audit log, and otherwise the log's end.
/// [`super::conflicts`] compares the final batches below that end.
pub(super) fn choose_chain(
    survivor_chain: Option<BatchChain>,
    tail: &AuditTail,
) -> Result<BatchChain> {
    let end = tail.get_last_batch();
    let Some(chain) = survivor_chain.filter(|chain| chain.get_tip() > end) else {
        return Ok(BatchChain {
            base: end,
            batches: Vec::new(),
        });
    };
    // A chain through `end` would have started there, because that state is a base.
    ensure!(
        chain.base == end || chain.base.height > end.height,
        "the audit log and the survivors hold conflicting histories: final batch={end:?} is no \
         ancestor of batch={:?}. Recover from only one of them",
        chain.get_tip()
    );
    Ok(chain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_history_wins_unless_they_conflict() {
        let create_child =
            |parent, tick| Arc::new(Batch::new(parent, tick, 0, Vec::new(), Default::default()));
        let root = BatchId::default();
        let recorded = create_child(root, 2);
        let end = recorded.id();
        let tail = AuditTail {
            snapshot: SnapshotImage::new(root, vec![0]),
            batches: vec![recorded],
            finalizations: Vec::new(),
            read_batch_ids: Arc::new(|_| Vec::new()),
            damage: None,
            changes: Vec::new(),
            later_links: Vec::new(),
            highest_epoch: 0,
            statements: Vec::new(),
        };
        let choose_tip = |base, tick| {
            let chain = BatchChain {
                base,
                batches: vec![create_child(base, tick)],
            };
            choose_chain(Some(chain), &tail)
                .ok()
                .map(|chain| chain.get_tip())
        };
        assert_eq!(choose_tip(root, 1), Some(end));
        assert_eq!(choose_tip(end, 3), Some(create_child(end, 3).id()));
        assert_eq!(choose_tip(root, 3), None);
    }
}
