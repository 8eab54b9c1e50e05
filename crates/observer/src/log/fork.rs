//! Evidence that the replicas certified a history other than the recorded one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_config::ClusterConfig;
use vumara_protocol::BatchId;

use crate::keys::ReplicaKeys;
use crate::{CertifiedCheckpoint, FinalRun};

/// Proves that a batch is final.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ForkProof {
    /// A run whose parent is that batch.
    Run(FinalRun),
    /// A checkpoint after that batch.
    Checkpoint(CertifiedCheckpoint),
}

/// The file `EPOCH.fork`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForkEvidence {
    /// A batch that the log proves final.
    pub recorded: BatchId,
    /// Proves another batch of the same height.
    pub conflicting: ForkProof,
}

impl ForkEvidence {
    pub(super) fn get_path(directory: &Path, epoch: u32) -> PathBuf {
        directory.join(format!("{epoch:010}.fork"))
    }

    /// Verifies the evidence in `directory`, if there is any, and returns its description.
    pub fn describe_saved(directory: &Path, config: &ClusterConfig) -> Result<Option<String>> {
        let path = Self::get_path(directory, config.epoch);
        let describe = |bytes: Vec<u8>| -> Result<String> {
            let evidence: Self = borsh::from_slice(&bytes)?;
            let conflicting = evidence.verify(ReplicaKeys::load(directory, config)?)?;
            Ok(format!(
                "the cluster has forked: height={} is final with digest={} in the log, and with digest={} in {}",
                conflicting.height,
                evidence.recorded.digest,
                conflicting.digest,
                path.display()
            ))
        };
        (super::read_optional_file(&path)?.map(describe).transpose())
            .with_context(|| format!("{} is invalid", path.display()))
    }

    fn verify(&self, mut keys: ReplicaKeys) -> Result<BatchId> {
        let conflicting = match &self.conflicting {
            ForkProof::Run(run) => {
                let parent = run
                    .batches
                    .first()
                    .context("the run has no batch")?
                    .parent();
                keys.verify_run(run, parent).map(|_| parent)
            }
            ForkProof::Checkpoint(start) => start
                .verify(keys.cluster())
                .map(|()| start.checkpoint.batch),
        }?;
        ensure!(
            conflicting.height == self.recorded.height && conflicting != self.recorded,
            "batch={conflicting:?} does not conflict with recorded={:?}",
            self.recorded
        );
        Ok(conflicting)
    }
}
