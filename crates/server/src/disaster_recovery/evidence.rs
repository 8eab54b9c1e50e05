//! Decides what the survivors' unverified records prove. No I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_consensus::{LogRecord, replay_ticks};
use vumara_protocol::{
    Batch, BatchId, Certificate, Checkpoint, Cluster, MATCH_QUORUM, ReplicaMask, Statement,
};

/// The union of the survivors' logs. It does not matter who supplied a record: a body counts only
/// if a certificate or a counted child names its digest.
pub(super) struct Evidence<'a> {
    cluster: &'a Cluster,
    bodies: BTreeMap<BatchId, Arc<Batch>>,
    /// Per survivor, its unverified notarizations and finalizations, highest view first.
    certificates: Vec<Vec<(BatchId, Certificate)>>,
    /// The unverified sets and statements, from which the batches after a certificate follow.
    tick_records: Vec<LogRecord>,
    /// The verified signers.
    checkpoint_signers: HashMap<Checkpoint, ReplicaMask>,
}

/// A path from a trusted snapshot to a notarized batch.
pub(super) struct Chain {
    pub base: BatchId,
    /// In ascending height. Empty if `base` is the end.
    pub batches: Vec<Arc<Batch>>,
}

impl Chain {
    pub fn get_tip(&self) -> BatchId {
        self.batches.last().map_or(self.base, |batch| batch.id())
    }
}

impl<'a> Evidence<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            bodies: BTreeMap::new(),
            certificates: Vec::new(),
            tick_records: Vec::new(),
            checkpoint_signers: HashMap::new(),
        }
    }

    /// Adds one survivor's records, and returns the highest batch that it proves notarized.
    pub fn add_survivor(&mut self, records: impl Iterator<Item = LogRecord>) -> Option<BatchId> {
        let mut certificates = Vec::new();
        for record in records {
            match record {
                LogRecord::Batch(batch) | LogRecord::Version1Batch(batch) => {
                    drop(self.bodies.insert(batch.id(), batch))
                }
                LogRecord::Certificate(certificate) => {
                    if let Statement::Notarize(batch) | Statement::Finalize(batch) =
                        certificate.statement
                    {
                        certificates.push((batch, certificate));
                    }
                }
                LogRecord::CheckpointVotes(votes) => {
                    for vote in votes.iter().filter(|vote| vote.is_valid(self.cluster)) {
                        let signers = self.checkpoint_signers.entry(vote.checkpoint);
                        signers.or_default().insert(vote.signer);
                    }
                }
                LogRecord::Set(_) | LogRecord::Statements(_) => self.tick_records.push(record),
                _ => {}
            }
        }
        certificates.sort_by_key(|(batch, _)| std::cmp::Reverse(*batch));
        let highest = self.find_verified(&certificates, |_, _| true);
        self.certificates.push(certificates);
        highest
    }

    /// Returns whether 3 replicas signed `checkpoint`, of which one is correct.
    pub fn is_certified(&self, checkpoint: &Checkpoint) -> bool {
        (self.checkpoint_signers.get(checkpoint))
            .is_some_and(|signers| signers.len() >= MATCH_QUORUM)
    }

    /// Returns the batch of the highest view that is proven notarized and that `is_usable` accepts.
    ///
    /// Views decide, not heights: every batch that is notarized at or above a final batch's view
    /// extends that batch, whereas a higher batch of an earlier view may be on an abandoned branch.
    pub fn find_highest(&self, is_usable: impl Fn(&BatchId) -> bool) -> Option<BatchId> {
        let notarized = (self.certificates.iter())
            .filter_map(|list| self.find_verified(list, |batch, _| is_usable(batch)));
        let checkpoints = (self.checkpoint_signers.keys())
            .filter(|checkpoint| self.is_certified(checkpoint))
            .chain([&self.cluster.genesis])
            .map(|checkpoint| checkpoint.batch);
        notarized.chain(checkpoints.filter(&is_usable)).max()
    }

    /// Returns the chain to the highest notarized batch that bodies connect to one of `bases`,
    /// from the highest such base.
    pub fn find_chain(&self, bases: &BTreeSet<BatchId>) -> Result<Option<Chain>> {
        let mut connected = bases.clone();
        // Identifiers sort by view, so a genuine parent precedes its children.
        for (id, batch) in &self.bodies {
            if connected.contains(&batch.parent()) {
                connected.insert(*id);
            }
        }
        let Some(mut base) = self.find_highest(|batch| connected.contains(batch)) else {
            return Ok(None);
        };
        let mut batches = Vec::new();
        while !bases.contains(&base) {
            batches.push(Arc::clone(&self.bodies[&base]));
            base = self.bodies[&base].parent();
        }
        batches.reverse();
        let chain = Chain { base, batches };
        self.check_finalizations(&chain)?;
        Ok(Some(chain))
    }

    /// Extends `chain` by the batches of the ticks that the survivors logged after its tip.
    pub fn extend_chain(&self, chain: &mut Chain) {
        for batch in replay_ticks(self.cluster, chain.get_tip(), self.tick_records.iter()) {
            if batch.parent() == chain.get_tip() {
                chain.batches.push(batch);
            }
        }
    }

    /// Refuses to choose between histories, which exist only after more than 2 faults.
    fn check_finalizations(&self, chain: &Chain) -> Result<()> {
        let ids: BTreeSet<_> = chain.batches.iter().map(|batch| batch.id()).collect();
        let views = chain.base.view..=chain.get_tip().view;
        let is_conflicting = |batch: &BatchId, certificate: &Certificate| {
            matches!(certificate.statement, Statement::Finalize(_))
                && views.contains(&batch.view)
                && *batch != chain.base
                && !ids.contains(batch)
        };
        for list in &self.certificates {
            let conflicting = self.find_verified(list, is_conflicting);
            ensure!(
                conflicting.is_none(),
                "the survivors hold conflicting histories, so more than 2 replicas were faulty: \
                 final batch={conflicting:?} is no ancestor of notarized batch={:?}",
                chain.get_tip()
            );
        }
        Ok(())
    }

    fn find_verified(
        &self,
        certificates: &[(BatchId, Certificate)],
        is_relevant: impl Fn(&BatchId, &Certificate) -> bool,
    ) -> Option<BatchId> {
        (certificates.iter())
            .filter(|(batch, certificate)| is_relevant(batch, certificate))
            .find(|(_, certificate)| certificate.verify(self.cluster).is_ok())
            .map(|(batch, _)| *batch)
    }
}
