//! Finds a checkpoint that 3 replicas signed, and downloads its snapshot.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use vumara_consensus::Micros;
use vumara_consensus::live_votes::LiveVotes;
use vumara_consensus::message::{Request, Response};
use vumara_consensus::timing::VOTE_LIFETIME;
use vumara_consensus::transfer::SnapshotTransfer;
use vumara_protocol::{
    Checkpoint, CheckpointVote, Cluster, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, SnapshotImage,
};

use super::sources::Sources;
use crate::CertifiedCheckpoint;

const VOTE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A transfer that stalls for this long has lost its snapshot to a newer one.
const STALL_TIMEOUT: Micros = 3_000_000;
/// A correct replica serves at most 5 snapshots.
const MAX_VOTE_COUNT: usize = 8;

pub struct SnapshotFetcher {
    created_at: Instant,
    votes: LiveVotes<Vec<CheckpointVote>>,
    /// By replica, the time of the last request for votes. It owed no response then.
    requested_at: [Micros; REPLICA_COUNT],
    votes_due_at: Instant,
    transfer: Option<(CertifiedCheckpoint, SnapshotTransfer)>,
}

impl SnapshotFetcher {
    pub fn new() -> Self {
        Self {
            created_at: Instant::now(),
            votes: Default::default(),
            requested_at: [0; REPLICA_COUNT],
            votes_due_at: Instant::now(),
            transfer: None,
        }
    }

    /// Sends the next requests, and returns a snapshot within `heights` once it has one.
    pub fn poll_snapshot(
        &mut self,
        sources: &mut Sources,
        heights: RangeInclusive<u64>,
    ) -> Option<(CertifiedCheckpoint, SnapshotImage)> {
        let now = self.read_clock();
        let abandoned = self.transfer.take_if(|(start, transfer)| {
            !heights.contains(&start.checkpoint.batch.height)
                || transfer.is_unavailable(REPLICA_COUNT)
                || now > transfer.progressed_at() + STALL_TIMEOUT
        });
        if abandoned.is_some() {
            // Votes that arrived during the transfer are as old as it is. Their snapshot may be
            // pruned too, and then every further transfer would start from outdated votes.
            self.votes = Default::default();
        }
        if self.transfer.is_none() {
            self.request_votes(sources);
            let start = self.find_certified(&heights)?;
            self.votes = Default::default();
            let transfer = SnapshotTransfer::new(now, start.checkpoint);
            self.transfer = Some((start, transfer));
        }
        self.poll_transfer(now, sources)
    }

    /// Like [`Self::poll_snapshot`], for the `genesis` that the cluster file names. Replicas keep it.
    pub fn poll_genesis(
        &mut self,
        sources: &mut Sources,
        genesis: Checkpoint,
    ) -> Option<(CertifiedCheckpoint, SnapshotImage)> {
        let now = self.read_clock();
        if (self.transfer.as_ref()).is_none_or(|(start, _)| start.checkpoint != genesis) {
            let start = CertifiedCheckpoint {
                checkpoint: genesis,
                signatures: Vec::new(),
            };
            self.transfer = Some((start, SnapshotTransfer::new(now, genesis)));
        }
        self.poll_transfer(now, sources)
    }

    fn poll_transfer(
        &mut self,
        now: Micros,
        sources: &mut Sources,
    ) -> Option<(CertifiedCheckpoint, SnapshotImage)> {
        let (_, transfer) = self.transfer.as_mut()?;
        for (replica, request) in transfer.poll_requests(now, sources.list_usable()) {
            sources.send_request(replica, request);
        }
        let (start, transfer) = self
            .transfer
            .take_if(|(_, transfer)| transfer.is_complete())?;
        Some((start, transfer.into_image()?))
    }

    /// Asks every idle replica for its checkpoints, unless it did so recently.
    pub fn request_votes(&mut self, sources: &mut Sources) {
        if Instant::now() >= self.votes_due_at {
            self.votes_due_at = Instant::now() + VOTE_POLL_INTERVAL;
            for replica in sources.list_idle().iter() {
                self.requested_at[replica.index()] = self.read_clock();
                sources.send_request(replica, Request::Checkpoints);
            }
        }
    }

    /// Fails if no correct replica sends `response`. A vote must verify under all `clusters`.
    pub fn handle_response<'a>(
        &mut self,
        clusters: impl Iterator<Item = &'a Cluster> + Clone,
        replica: ReplicaId,
        response: Response,
    ) -> Result<()> {
        let now = self.read_clock();
        if let Response::Checkpoints(votes) = response {
            let is_valid = |vote: &CheckpointVote| {
                vote.signer == replica && clusters.clone().all(|it| vote.is_valid(it))
            };
            ensure!(
                votes.len() <= MAX_VOTE_COUNT && votes.iter().all(is_valid),
                "the vote_count={} checkpoint votes are not all its own",
                votes.len()
            );
            let expires_at = self.requested_at[replica.index()] + VOTE_LIFETIME;
            self.votes.record_vote(replica, expires_at, votes);
        } else if let Some((start, transfer)) = &mut self.transfer {
            ensure!(
                transfer.handle_response(now, replica, response),
                "the snapshot at height={} differs from the certified one",
                start.checkpoint.batch.height
            );
        }
        Ok(())
    }

    /// Returns the highest checkpoint within `heights` that the live votes certify.
    pub fn find_certified(&self, heights: &RangeInclusive<u64>) -> Option<CertifiedCheckpoint> {
        let now = self.read_clock();
        let collect_signatures = |candidate: &CheckpointVote| CertifiedCheckpoint {
            checkpoint: candidate.checkpoint,
            signatures: (self.votes.iter_live(now))
                .filter_map(|(_, votes)| {
                    votes
                        .iter()
                        .find(|vote| vote.checkpoint == candidate.checkpoint)
                })
                .map(|vote| (vote.signer, vote.signature))
                .collect(),
        };
        (self.votes.iter_live(now).flat_map(|(_, votes)| votes))
            .filter(|vote| heights.contains(&vote.checkpoint.batch.height))
            .map(collect_signatures)
            .filter(|start| start.signatures.len() >= MATCH_QUORUM)
            .max_by_key(|start| start.checkpoint.batch.height)
    }

    fn read_clock(&self) -> Micros {
        self.created_at.elapsed().as_micros() as Micros
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use vumara_protocol::{BatchId, ClusterId, DeviceRoster, Signature, SignedMessage, Verifier};

    struct AcceptingVerifier;

    impl Verifier for AcceptingVerifier {
        fn verify_signatures(&self, _: &[SignedMessage<'_>]) -> bool {
            true
        }
    }

    #[test]
    fn votes_certify_a_checkpoint_only_if_they_were_requested_within_one_lifetime() {
        let checkpoint = SnapshotImage::new(BatchId::default(), vec![0]).checkpoint;
        let cluster = Cluster {
            id: ClusterId([0; 16]),
            epoch: 0,
            inheritance: None,
            recovery_keys: None,
            configuration_number: 0,
            roster: DeviceRoster::EMPTY,
            genesis: checkpoint,
            verifier: Arc::new(AcceptingVerifier),
        };
        // The requests are dated a day ahead, so that the test's own duration does not matter.
        let recent_time = 86_400 * VOTE_LIFETIME;
        for (first_request_time, expected) in [(recent_time, true), (0, false)] {
            let mut fetcher = SnapshotFetcher::new();
            fetcher.created_at -= Duration::from_micros(VOTE_LIFETIME);
            fetcher.requested_at = [recent_time; REPLICA_COUNT];
            fetcher.requested_at[0] = first_request_time;
            for signer in ReplicaId::all().take(MATCH_QUORUM) {
                let response = Response::Checkpoints(vec![CheckpointVote {
                    checkpoint,
                    signer,
                    signature: Signature([0; 64]),
                }]);
                fetcher
                    .handle_response([&cluster].into_iter(), signer, response)
                    .unwrap();
            }
            assert_eq!(fetcher.find_certified(&(0..=0)).is_some(), expected);
        }
    }
}
