//! The final batches that a replica holds, and those that it knows of and lacks.

use crate::finality::is_interim_tick;
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, Certificate};

#[derive(Debug)]
pub(crate) struct Chain {
    /// By height. They are consecutive up to `committed`.
    batches: BTreeMap<u64, Arc<Batch>>,
    /// By height, final batches above `committed` whose bodies are not here.
    missing: BTreeMap<u64, BatchId>,
    /// By height, verified finalizations.
    certificates: BTreeMap<u64, Certificate>,
    certified_tick: u64,
    /// Stored batches of version 1, which are final only if a final batch descends from them.
    candidates: BTreeMap<BatchId, Arc<Batch>>,
    /// The highest batch that bodies connect to this replica's state.
    committed: BatchId,
    highest: BatchId,
    byte_count: usize,
}

impl Chain {
    pub(crate) fn new(base: BatchId) -> Self {
        Self {
            batches: BTreeMap::new(),
            missing: BTreeMap::new(),
            certificates: BTreeMap::new(),
            certified_tick: 0,
            candidates: BTreeMap::new(),
            committed: base,
            highest: base,
            byte_count: 0,
        }
    }

    pub(crate) fn get_committed(&self) -> BatchId {
        self.committed
    }

    pub(crate) fn get_highest(&self) -> BatchId {
        self.highest
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// The lowest height from which all batches up to the committed one are here.
    pub(crate) fn get_retained_height(&self) -> u64 {
        let first_height = self.batches.keys().next().copied();
        first_height
            .unwrap_or(u64::MAX)
            .min(self.committed.height + 1)
    }

    pub(crate) fn get_batch(&self, height: u64) -> Option<&Arc<Batch>> {
        self.batches.get(&height)
    }

    pub(crate) fn find_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        (self.get_batch(id.height).filter(|batch| batch.id() == *id)).or(self.candidates.get(id))
    }

    pub(crate) fn get_certificates(&self) -> &BTreeMap<u64, Certificate> {
        &self.certificates
    }

    /// The tick of the highest certificate that is held, or that [`Self::get_certified_tick`] counts.
    pub(crate) fn get_last_certificate_tick(&self) -> u64 {
        let last = self.certificates.values().next_back();
        (last.map_or(0, |certificate| certificate.statement.tick())).max(self.certified_tick)
    }

    /// The tick of the highest batch that has had a certificate, other than an interim one.
    pub(crate) fn get_certified_tick(&self) -> u64 {
        self.certified_tick
    }

    pub(crate) fn has_final_batch(&self, id: &BatchId) -> bool {
        (self.get_batch(id.height)).is_some_and(|batch| batch.id() == *id)
    }

    pub(crate) fn is_missing(&self, id: &BatchId) -> bool {
        self.missing.get(&id.height) == Some(id)
    }

    /// Iterates upwards over the known missing batches, each with the lowest height of its gap.
    pub(crate) fn iter_gaps(&self) -> impl Iterator<Item = (BatchId, u64)> {
        self.missing.iter().map(|(height, id)| {
            let held_height = self
                .batches
                .range(..height)
                .next_back()
                .map(|entry| *entry.0);
            let known_height = self
                .missing
                .range(..height)
                .next_back()
                .map(|entry| *entry.0);
            let lower_height = held_height.max(known_height).unwrap_or(0);
            (*id, lower_height.max(self.committed.height) + 1)
        })
    }

    pub(crate) fn add_candidate(&mut self, batch: Arc<Batch>) {
        self.candidates.insert(batch.id(), batch);
    }

    pub(crate) fn add_certificate(&mut self, batch: BatchId, certificate: Certificate) {
        self.certificates.insert(batch.height, certificate);
        if !is_interim_tick(batch.tick) {
            self.certified_tick = self.certified_tick.max(batch.tick);
        }
        self.mark_final(batch);
    }

    pub(crate) fn mark_final(&mut self, mut id: BatchId) {
        if id.height > self.highest.height {
            self.highest = id;
        }
        while id.height > self.committed.height && !self.batches.contains_key(&id.height) {
            let Some(batch) = self.candidates.get(&id).cloned() else {
                self.missing.insert(id.height, id);
                return;
            };
            id = batch.parent();
            self.insert_batch(batch);
        }
    }

    /// Adds a final batch, and returns whether it is new and needed.
    pub(crate) fn add_batch(&mut self, batch: Arc<Batch>) -> bool {
        let (id, parent) = (batch.id(), batch.parent());
        let extends_retained_chain = id.height + 1 == self.get_retained_height();
        let is_new = !self.batches.contains_key(&id.height)
            && (id.height > self.committed.height || extends_retained_chain);
        if is_new {
            self.insert_batch(batch);
            self.mark_final(id);
            self.mark_final(parent);
        }
        is_new
    }

    fn insert_batch(&mut self, batch: Arc<Batch>) {
        self.missing.remove(&batch.id().height);
        self.byte_count += batch.byte_count();
        self.batches.insert(batch.id().height, batch);
    }

    /// Commits and returns the next batch, if it is here.
    pub(crate) fn commit_next(&mut self) -> Option<Arc<Batch>> {
        let batch = self.batches.get(&(self.committed.height + 1))?;
        // Only more than 2 faults can fork the chain. This replica then stays behind the fork.
        (batch.parent() == self.committed).then(|| {
            self.committed = batch.id();
            batch.clone()
        })
    }

    /// Continues after `batch`, whose state comes from a snapshot.
    pub(crate) fn skip_to(&mut self, batch: BatchId) {
        if batch.height > self.committed.height {
            self.mark_final(batch);
            self.committed = batch;
            self.missing = self.missing.split_off(&(batch.height + 1));
            self.prune_through(batch.height);
        }
    }

    pub(crate) fn prune_through(&mut self, height: u64) {
        let height = height.min(self.committed.height);
        while let Some(entry) = self
            .batches
            .first_entry()
            .filter(|entry| *entry.key() <= height)
        {
            self.byte_count -= entry.remove().byte_count();
        }
        self.candidates.retain(|id, _| id.height > height);
        // The certificate at `height` may be the only proof that a lagging peer can get.
        self.certificates = self.certificates.split_off(&height);
    }

    /// Like [`Self::prune_through`], but keeps the batches that only a certificate above `height`
    /// proves. That one may be new, and the archive could not copy them without it.
    pub(crate) fn prune_proven_batches(&mut self, height: u64) {
        if let Some((&proven_height, _)) = self.certificates.range(..=height).next_back() {
            self.prune_through(proven_height);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbox::Outbox;
    use crate::pipeline::BatchPipeline;
    use crate::test_support::create_identities;
    use crate::timing::FIRST_TICK;
    use vumara_protocol::{CheckpointVote, SnapshotImage, Statement};

    #[test]
    fn batches_outlast_the_checkpoint_that_first_proves_them() {
        let identities = create_identities();
        let (identity, settings) = (identities[0].clone(), crate::Settings::default());
        let outbox = &mut Outbox::new(identity.replica);
        let mut pipeline = BatchPipeline::new(identity, &settings, vec![], None, outbox);
        // A power loss has prevented the certificate of height 2.
        for (height, expected) in [(1, 1), (2, 2), (3, 2), (4, 4)] {
            let (parent, tick) = (pipeline.chain.get_committed(), FIRST_TICK + height);
            let batch = Batch::new(parent, tick, 0, Vec::new(), Default::default());
            pipeline.chain.add_batch(Arc::new(batch));
            let id = pipeline.chain.commit_next().unwrap().id();
            let certificate = Certificate {
                statement: Statement::Finalize(id),
                signatures: Vec::new(),
            };
            if height != 2 {
                pipeline.chain.add_certificate(id, certificate);
            }
            let image = Arc::new(SnapshotImage::new(id, vec![height as u8]));
            let sign_vote = |signer| CheckpointVote::sign(signer, image.checkpoint);
            (identities.iter()).for_each(|it| pipeline.checkpoints.add_vote(&sign_vote(it), true));
            (pipeline.checkpoints).add_image(image.clone(), sign_vote(&identities[0]), true);
            assert!(pipeline.advance_checkpoints(0, outbox));
            assert_eq!(pipeline.chain.get_retained_height(), expected);
        }
    }
}
