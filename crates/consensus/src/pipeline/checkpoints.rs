//! Checkpoint votes, and the snapshots that this replica has synced and serves.

use crate::Micros;
use crate::live_votes::{LiveVotes, VoteId, compute_vote_id};
use crate::timing::SERVING_GRACE;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, Checkpoint, CheckpointVote, Digest, MATCH_QUORUM, REPLICA_COUNT, ReplicaId,
    ReplicaMask, SnapshotImage,
};

/// A replica resends the votes of all its images, which must not displace its 4 newest.
const MAX_VOTES_PER_REPLICA: usize = 4 + MAX_IMAGE_COUNT;
const NEWEST_IMAGE_COUNT: usize = 3;
/// The most snapshots that a replica keeps: the stable one, its 3 newest, and one between them.
pub const MAX_IMAGE_COUNT: usize = NEWEST_IMAGE_COUNT + 2;

#[derive(Debug)]
struct HeldImage {
    image: Arc<SnapshotImage>,
    vote: CheckpointVote,
}

#[derive(Debug)]
struct HeldVote {
    vote: CheckpointVote,
    id: VoteId,
    /// Whether the signer had the same key at the checkpoint's tick, so that the vote is a proof.
    is_verifiable: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Checkpoints {
    /// Per replica, its last votes in order of arrival, at most one per height. Keeping the
    /// highest would let a faulty process displace the votes of its repaired successor for ever.
    votes: [VecDeque<HeldVote>; REPLICA_COUNT],
    images: BTreeMap<u64, HeldImage>,
    /// By peer, the snapshot that it fetches, and when that is released. No other peer can displace it.
    served_images: [Option<(Arc<SnapshotImage>, Micros)>; REPLICA_COUNT],
    stable_height: u64,
    /// The votes of 5 or more replicas for the stable checkpoint.
    pub(crate) stable_votes: Vec<CheckpointVote>,
    /// By peer, the last checkpoint for which it has shown the valid votes of 4 replicas.
    proven_ids: [Option<VoteId>; REPLICA_COUNT],
    /// The highest checkpoint for which 3 replicas voted, so that its state is right.
    pub(crate) certified: Option<Checkpoint>,
    /// The highest checkpoint for which 5 replicas voted, so that 3 correct ones have synced it.
    pub(crate) replicated: Option<Checkpoint>,
}

impl Checkpoints {
    pub(crate) fn has_vote(&self, vote: &CheckpointVote) -> bool {
        self.votes[vote.signer.index()]
            .iter()
            .any(|held| held.vote == *vote)
    }

    /// Holds `vote` for the next [`Self::count_votes`].
    pub(crate) fn add_vote(&mut self, vote: &CheckpointVote, is_verifiable: bool) {
        let votes = &mut self.votes[vote.signer.index()];
        votes.retain(|held| held.vote.checkpoint.batch.height != vote.checkpoint.batch.height);
        votes.push_back(HeldVote {
            vote: *vote,
            id: compute_vote_id(&vote.checkpoint),
            is_verifiable,
        });
        // The fifth vote for a held snapshot may come many checkpoints after the first four.
        let has_image = |held: &HeldVote| {
            let image = self.images.get(&held.vote.checkpoint.batch.height);
            image.is_some_and(|image| image.vote.checkpoint == held.vote.checkpoint)
        };
        if votes.len() > MAX_VOTES_PER_REPLICA
            && let Some(index) = votes.iter().position(|held| !has_image(held))
        {
            votes.remove(index);
        }
    }

    /// Records that `peer` has shown the valid votes of 4 replicas for `checkpoint`.
    pub(crate) fn record_proof(&mut self, peer: ReplicaId, checkpoint: &Checkpoint) {
        self.proven_ids[peer.index()] = Some(compute_vote_id(checkpoint));
    }

    /// Raises `certified` and `replicated`. Unless this replica has the same snapshot, only the
    /// votes among `live_votes` count. A voter's proof replaces the third vote, which may need a key
    /// that only the snapshot names.
    pub(crate) fn count_votes(&mut self, now: Micros, live_votes: &LiveVotes<Vec<VoteId>>) {
        let is_above = |checkpoint: Checkpoint, highest: Option<Checkpoint>| {
            highest.is_none_or(|other| other.batch.height < checkpoint.batch.height)
        };
        for HeldVote { vote, id, .. } in self.votes.iter().flatten() {
            let checkpoint = vote.checkpoint;
            if !is_above(checkpoint, self.replicated) {
                continue;
            }
            let equal = self.votes.iter().flatten().filter(|held| held.id == *id);
            let mut signers: ReplicaMask = equal.map(|held| held.vote.signer).collect();
            let own_image = self.images.get(&checkpoint.batch.height);
            if own_image.is_none_or(|held| held.vote.checkpoint != checkpoint) {
                signers = live_votes.find_signers(now, |ids| ids.contains(id));
            }
            let is_proven = (signers.iter()).any(|peer| self.proven_ids[peer.index()] == Some(*id));
            for (highest, quorum) in [
                (&mut self.certified, MATCH_QUORUM - usize::from(is_proven)),
                (&mut self.replicated, AGREEMENT_QUORUM),
            ] {
                if signers.len() >= quorum && is_above(checkpoint, *highest) {
                    *highest = Some(checkpoint);
                }
            }
        }
    }

    pub(crate) fn iter_verifiable_votes(
        &self,
        checkpoint: &Checkpoint,
    ) -> impl Iterator<Item = &CheckpointVote> {
        (self.votes.iter().flatten())
            .filter(move |held| held.is_verifiable && held.vote.checkpoint == *checkpoint)
            .map(|held| &held.vote)
    }

    /// Stores a synced snapshot with this replica's `vote` for it, and returns the height of the one
    /// that it displaces.
    pub(crate) fn add_image(
        &mut self,
        image: Arc<SnapshotImage>,
        vote: CheckpointVote,
        is_verifiable: bool,
    ) -> Option<u64> {
        self.add_vote(&vote, is_verifiable);
        let held = HeldImage { image, vote };
        self.images.insert(vote.checkpoint.batch.height, held);
        if self.images.len() <= MAX_IMAGE_COUNT {
            return None;
        }
        let older = (self.images.values()).take(self.images.len() - NEWEST_IMAGE_COUNT);
        let mut batches = older.map(|held| held.vote.checkpoint.batch).peekable();
        // The stable snapshot may be the only one that 3 running replicas have in common. After a
        // restart it is the first, or the one whose votes the log holds.
        batches.next_if(|batch| batch.height >= self.stable_height);
        let logged = self.stable_votes.first().map(|vote| vote.checkpoint.batch);
        // Replicas that cannot save every checkpoint prefer the lowest digest, so that one stays.
        let dropped = (batches.filter(|batch| Some(*batch) != logged)).max_by_key(|batch| {
            (
                batch.height < self.stable_height,
                batch.digest,
                Reverse(batch.height),
            )
        })?;
        self.images.remove(&dropped.height).map(|_| dropped.height)
    }

    /// Drops the snapshot at the certified height if it differs from the certified one, and
    /// returns that height.
    pub(crate) fn take_diverged_height(&mut self) -> Option<u64> {
        let certified = self.certified?;
        let height = certified.batch.height;
        if self.images.get(&height)?.vote.checkpoint == certified {
            return None;
        }
        self.images.remove(&height).map(|_| height)
    }

    /// The highest snapshot of this replica above `height` that 5 replicas signed. It allows pruning.
    pub(crate) fn find_stable(&self, height: u64) -> Option<Checkpoint> {
        (self.images.range(height + 1..).rev())
            .map(|(_, held)| held.vote.checkpoint)
            .find(|checkpoint| self.iter_verifiable_votes(checkpoint).count() >= AGREEMENT_QUORUM)
    }

    pub(crate) fn release_images(&mut self, now: Micros, stable_height: u64) {
        self.stable_height = stable_height;
        self.images.retain(|height, _| *height >= stable_height);
        for served in &mut self.served_images {
            served.take_if(|(_, released_at)| *released_at <= now);
        }
    }

    /// Omits images below the stable one. Such a vote can be so old that a peer would take the
    /// newer ones to be from before a repair, and drop the newest.
    pub(crate) fn list_own_votes(&self) -> Vec<CheckpointVote> {
        let images = self.images.range(self.stable_height..);
        images.map(|(_, held)| held.vote).collect()
    }

    pub(crate) fn iter_own_vote_ids(&self) -> impl Iterator<Item = VoteId> {
        let images = self.images.range(self.stable_height..);
        images.map(|(_, held)| compute_vote_id(&held.vote.checkpoint))
    }

    pub(crate) fn find_image(&self, root: &Digest) -> Option<&Arc<SnapshotImage>> {
        let served = self.served_images.iter().flatten().map(|(image, _)| image);
        (self.images.values().map(|held| &held.image).chain(served))
            .find(|image| image.checkpoint.root == *root)
    }

    pub(crate) fn find_image_at_tick(&self, tick: u64) -> Option<&Arc<SnapshotImage>> {
        (self.images.values().map(|held| &held.image)).find(|it| it.checkpoint.batch.tick == tick)
    }

    pub(crate) fn retain_served_image(&mut self, now: Micros, peer: ReplicaId, root: &Digest) {
        if let Some(image) = self.find_image(root).cloned() {
            self.served_images[peer.index()] = Some((image, now + SERVING_GRACE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vumara_protocol::{BatchId, Signature};

    #[test]
    fn vote_of_an_image_that_is_held_only_for_serving_is_not_listed() {
        let mut checkpoints = Checkpoints::default();
        for height in [1, 2] {
            let batch = BatchId {
                height,
                ..BatchId::default()
            };
            let image = Arc::new(SnapshotImage::new(batch, vec![height as u8]));
            let checkpoint = image.checkpoint;
            let vote = CheckpointVote {
                checkpoint,
                signer: ReplicaId::FIRST,
                signature: Signature([0; 64]),
            };
            checkpoints.add_image(image, vote, true);
            checkpoints.retain_served_image(
                0,
                ReplicaId::new(height as usize).unwrap(),
                &checkpoint.root,
            );
        }
        let [served, stable] = checkpoints.list_own_votes()[..] else {
            panic!("expected vote_count=2");
        };
        checkpoints.release_images(0, 2);
        assert!(checkpoints.find_image(&served.checkpoint.root).is_some());
        assert_eq!(checkpoints.list_own_votes(), [stable]);
    }
}
