//! Decides what the survivors' unverified records prove.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use super::LoggedTicks;
use crate::LogRecord;
use crate::ledger::is_period_end;
use crate::timing::FIRST_TICK;
use vumara_protocol::{
    Batch, BatchId, Certificate, CertificateError, Checkpoint, Cluster, MATCH_QUORUM, ReplicaMask,
    Statement, UpgradeCertificate,
};

/// The union of the survivors' logs. It does not matter who supplied a record: a body counts only
/// if a certificate or a counted child names its digest.
pub struct Evidence<'a> {
    cluster: &'a Cluster,
    bodies: BTreeMap<BatchId, Arc<Batch>>,
    /// Per survivor, its unverified notarizations and finalizations, highest tick first.
    certificates: Vec<Vec<(BatchId, Certificate)>>,
    /// The unverified sets and statements, from which the batches after a certificate follow.
    tick_records: Vec<LogRecord>,
    certified_checkpoints: HashSet<Checkpoint>,
}

/// A path from a trusted snapshot to a notarized batch.
pub struct BatchChain {
    /// The last batch that the snapshot reflects.
    pub base: BatchId,
    /// In ascending height. Empty if `base` is the end.
    pub batches: Vec<Arc<Batch>>,
}

impl BatchChain {
    /// Returns the last batch.
    pub fn get_tip(&self) -> BatchId {
        self.batches.last().map_or(self.base, |batch| batch.id())
    }
}

/// Two final batches are on different branches, which takes more than 2 faulty replicas.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the survivors hold conflicting histories, so more than 2 replicas were faulty: \
     final batch={final_batch:?} is no ancestor of notarized batch={tip:?}"
)]
pub struct ConflictingHistories {
    final_batch: BatchId,
    tip: BatchId,
}

/// A part of the history that the logs prove, and do not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MissingHistory {
    /// The highest certified batch, which no snapshot, bodies and ticks lead to.
    #[error("height={} of tick={} is certified, but no input leads to it", .0.height, .0.tick)]
    Batch(BatchId),
    /// The first decided tick whose outcome is unknown.
    #[error("tick={0} was decided, but no survivor has logged its outcome")]
    Tick(u64),
}

impl<'a> Evidence<'a> {
    /// Creates the evidence of no survivor. `cluster` must know the keys of every tick.
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            bodies: BTreeMap::new(),
            certificates: Vec::new(),
            tick_records: Vec::new(),
            certified_checkpoints: HashSet::new(),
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
                    let Some(checkpoint) = votes.first().map(|vote| vote.checkpoint) else {
                        continue;
                    };
                    let signers = (votes.iter())
                        .filter(|vote| vote.checkpoint == checkpoint && vote.is_valid(self.cluster))
                        .map(|vote| vote.signer);
                    if signers.collect::<ReplicaMask>().len() >= MATCH_QUORUM {
                        self.certified_checkpoints.insert(checkpoint);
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

    /// Counts the checkpoint of `certificate` as certified, if that is valid.
    pub fn add_upgrade(
        &mut self,
        certificate: &UpgradeCertificate,
    ) -> Result<(), CertificateError> {
        certificate.verify(self.cluster)?;
        self.certified_checkpoints
            .insert(certificate.statement.checkpoint);
        Ok(())
    }

    /// Returns whether one record holds the votes of 3 replicas for `checkpoint`. Those of different
    /// records may be from replicas that were faulty at different times.
    pub fn is_certified(&self, checkpoint: &Checkpoint) -> bool {
        self.certified_checkpoints.contains(checkpoint)
    }

    /// Returns the batch of the highest tick that is proven notarized and that `is_usable` accepts.
    ///
    /// Ticks decide, not heights: every batch that is notarized at or above a final batch's tick
    /// extends that batch, whereas a higher batch of an earlier tick may be on an abandoned branch.
    fn find_highest(&self, is_usable: impl Fn(&BatchId) -> bool) -> Option<BatchId> {
        let notarized = (self.certificates.iter())
            .filter_map(|list| self.find_verified(list, |batch, _| is_usable(batch)));
        notarized
            .chain(self.iter_checkpoints().filter(&is_usable))
            .max()
    }

    /// Iterates over the batches of the certified checkpoints.
    fn iter_checkpoints(&self) -> impl Iterator<Item = BatchId> {
        (self.certified_checkpoints.iter())
            .chain([&self.cluster.genesis])
            .map(|checkpoint| checkpoint.batch)
    }

    /// Returns the chain to the highest notarized batch that bodies connect to one of `bases`,
    /// from the highest such base.
    pub fn find_chain(
        &self,
        bases: &BTreeSet<BatchId>,
    ) -> Result<Option<BatchChain>, ConflictingHistories> {
        let mut connected = bases.clone();
        // Identifiers sort by tick, so a genuine parent precedes its children.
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
        let chain = BatchChain { base, batches };
        self.check_finalizations(&chain)?;
        Ok(Some(chain))
    }

    /// Extends `chain` by the batches of the ticks that the survivors logged after its tip.
    /// `intact_count` of them are distinct replicas whose logs have lost no record. If the base is
    /// within a period, `ancestors` must have the batches before it, oldest first.
    pub fn extend_chain(
        &mut self,
        chain: &mut BatchChain,
        ancestors: &[BatchId],
        intact_count: usize,
    ) -> Result<Option<MissingHistory>, ConflictingHistories> {
        let ticks = LoggedTicks::new(self.cluster, self.tick_records.iter());
        loop {
            let tip = chain.get_tip();
            // Ticks replay only from a period's end, but an interim certificate can prove a later tip.
            let parents = chain.batches.iter().map(|batch| batch.parent());
            let base = (ancestors.iter().copied().chain(parents).chain([tip]))
                .rfind(|batch| batch.tick < FIRST_TICK || is_period_end(batch.tick));
            let replayed = base.and_then(|base| {
                let (mut batches, missing_tick) = self.derive_children(&ticks, base, intact_count);
                let index = batches.iter().position(|batch| batch.parent() == tip)?;
                Some((batches.split_off(index), missing_tick))
            });
            let (batches, missing_tick) =
                replayed.unwrap_or_else(|| self.derive_children(&ticks, tip, intact_count));
            // The derived batches may connect later bodies, and a certificate of those.
            (self.bodies).extend(batches.iter().map(|batch| (batch.id(), batch.clone())));
            match self.find_chain(&[tip].into())? {
                Some(certified) if certified.get_tip() > tip => {
                    chain.batches.extend(certified.batches)
                }
                _ => {
                    chain.batches.extend(batches);
                    let unreached = self.find_highest(|batch| *batch > tip);
                    return Ok((unreached.map(MissingHistory::Batch))
                        .or(missing_tick.map(MissingHistory::Tick)));
                }
            }
        }
    }

    /// Returns the batches that `ticks` yield after `base`, and the first tick that they lack.
    fn derive_children(
        &self,
        ticks: &LoggedTicks<'_>,
        base: BatchId,
        intact_count: usize,
    ) -> (Vec<Arc<Batch>>, Option<u64>) {
        // A log is pruned only up to a checkpoint whose votes it holds.
        let has_every_vote =
            intact_count >= MATCH_QUORUM && self.iter_checkpoints().all(|batch| batch <= base);
        let missing_tick = ticks.find_missing_tick(base, has_every_vote);
        let mut batches = ticks.derive_batches(base, missing_tick.unwrap_or(u64::MAX));
        batches.truncate(match batches.first() {
            Some(first) if first.parent() == base => batches.len(),
            _ => 0,
        });
        (batches, missing_tick)
    }

    /// Refuses to choose between histories, which exist only after more than 2 faults.
    fn check_finalizations(&self, chain: &BatchChain) -> Result<(), ConflictingHistories> {
        let ids: BTreeSet<_> = chain.batches.iter().map(|batch| batch.id()).collect();
        let ticks = chain.base.tick..=chain.get_tip().tick;
        let is_conflicting = |batch: &BatchId, certificate: &Certificate| {
            matches!(certificate.statement, Statement::Finalize(_))
                && ticks.contains(&batch.tick)
                && *batch != chain.base
                && !ids.contains(batch)
        };
        for list in &self.certificates {
            if let Some(final_batch) = self.find_verified(list, is_conflicting) {
                let tip = chain.get_tip();
                return Err(ConflictingHistories { final_batch, tip });
            }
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
