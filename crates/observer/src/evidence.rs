//! What the observer accepts from replicas, and from its own disk.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_protocol::{
    Batch, BatchId, Certificate, Checkpoint, Cluster, MATCH_QUORUM, ReplicaId, Signature,
    SignatureDomain, Statement,
};

/// Consecutive batches, and the finalization that proves all of them final.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FinalRun {
    /// In ascending height.
    pub batches: Vec<Arc<Batch>>,
    /// The finalization of the last batch.
    pub finalization: Certificate,
}

impl FinalRun {
    /// Checks that the run extends `parent` and is final. Returns its last batch.
    pub fn verify(&self, cluster: &Cluster, parent: BatchId) -> Result<BatchId> {
        ensure!(!self.batches.is_empty(), "the run has no batch");
        let mut last_batch = parent;
        for batch in &self.batches {
            ensure!(
                batch.parent() == last_batch,
                "the batch at height={} has parent={:?}, expected {last_batch:?}",
                batch.id().height,
                batch.parent()
            );
            // Otherwise keys that have been replaced could extend the log at their own ticks.
            ensure!(
                batch.id().tick > last_batch.tick,
                "the batch at height={} has tick={}, expected more than {}",
                batch.id().height,
                batch.id().tick,
                last_batch.tick
            );
            last_batch = batch.id();
        }
        let finalized = verify_finalization(cluster, &self.finalization)?;
        ensure!(
            finalized == last_batch,
            "the finalization names batch={finalized:?}, expected {last_batch:?}"
        );
        Ok(last_batch)
    }
}

/// Returns the batch that `certificate` claims to finalize.
pub(crate) fn get_finalized_batch(certificate: &Certificate) -> Result<BatchId> {
    match certificate.statement {
        Statement::Finalize(batch) => Ok(batch),
        statement => anyhow::bail!("statement={statement:?} is not a finalization"),
    }
}

/// Returns the batch that `certificate` proves final.
pub(crate) fn verify_finalization(cluster: &Cluster, certificate: &Certificate) -> Result<BatchId> {
    let batch = get_finalized_batch(certificate)?;
    (certificate.verify(cluster))
        .with_context(|| format!("the finalization of height={} is invalid", batch.height))?;
    Ok(batch)
}

/// A checkpoint with the signatures of 3 replicas. The epoch's genesis has none.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedCheckpoint {
    /// Names a snapshot.
    pub checkpoint: Checkpoint,
    /// The signers' checkpoint votes.
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl CertifiedCheckpoint {
    /// Checks that a correct replica reached this state, or that the cluster file names it.
    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        if self.signatures.is_empty() && self.checkpoint == cluster.genesis {
            return Ok(());
        }
        let height = self.checkpoint.batch.height;
        cluster
            .verify_certificate(
                SignatureDomain::Checkpoint,
                self.checkpoint.batch.tick,
                &self.checkpoint,
                &self.signatures,
                MATCH_QUORUM,
            )
            .with_context(|| format!("the checkpoint at height={height} is not certified"))
    }
}
